//! Says where a record is known to lack a peer's lines, which happens only when a whole host fails.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use crate::record::{Entry, Exit, Line, Name};

/// For each peer, the spans in which it may have written lines that no log has.
pub(super) struct Gaps<'a>(HashMap<&'a Name, Vec<RangeInclusive<f64>>>);

impl<'a> Gaps<'a> {
    pub fn of(lines: &'a [Line]) -> Self {
        let mut gaps: HashMap<_, Vec<RangeInclusive<f64>>> = HashMap::new();
        for line in lines {
            let (Some(peer), Entry::Offline { how: how @ (Exit::Lost | Exit::PowerCut) }) = (&line.peer, &line.entry)
            else {
                continue;
            };
            let spans = gaps.entry(peer).or_default();
            let from_s = spans.pop_if(|span| span.end().is_infinite()).map_or(line.t, |span| *span.start());
            // A power cut loses only the lines that were on their way to the log in that instant.
            spans.push(from_s..=if *how == Exit::Lost { f64::INFINITY } else { line.t });
        }
        Self(gaps)
    }

    /// Whether a peer may have written unrecorded lines between two times.
    pub fn has_between(&self, peer: &Name, from_s: f64, until_s: f64) -> bool {
        let overlaps = |span: &RangeInclusive<f64>| *span.start() <= until_s && from_s <= *span.end();
        self.0.get(peer).into_iter().flatten().any(overlaps)
    }

    /// Whether any peer [was lost](Self::was_lost_between) between two times.
    pub fn any_lost_between(&self, from_s: f64, until_s: f64) -> bool {
        self.0.keys().any(|peer| self.was_lost_between(peer, from_s, until_s))
    }

    /// Whether a peer may have done anything at all, unrecorded, for a while between two times.
    pub fn was_lost_between(&self, peer: &Name, from_s: f64, until_s: f64) -> bool {
        let overlaps = |span: &RangeInclusive<f64>| *span.start() <= until_s && from_s <= *span.end();
        self.0.get(peer).into_iter().flatten().any(|span| span.start() < span.end() && overlaps(span))
    }
}
