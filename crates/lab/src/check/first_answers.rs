//! Checks what a first answer rests on (promise 6): an anchor since the peer's start, or the word of voters who meet every
//! quorum. Either way it is no lower than any epoch that was anchored before that start.

use std::collections::HashMap;

use super::Promise::FreshAnswers;
use super::quorums::Quorums;
use super::{Findings, Gaps};
use crate::record::{Entry, Exit, History, Keys, Line, Name};

/// A peer that has yet to answer.
struct Start<'a> {
    at_s: f64,
    confirmed_by: Option<&'a [Name]>,
}

pub(super) fn check(lines: &[Line], history: &History, gaps: &Gaps, findings: &mut Findings) {
    let (mut starts, mut exits) = (HashMap::<&Name, Start>::new(), HashMap::new());
    // After an old disk or an order, voters may go by an anchor that is not the newest.
    let (mut keys, mut is_log_sound) = (Keys::default(), true);
    for line in lines {
        keys.follow(line);
        is_log_sound &= !matches!((&line.entry, &line.peer), (Entry::Restored { .. }, _) | (Entry::Anchored(_), None));
        let Some(name) = &line.peer else { continue };
        match &line.entry {
            Entry::Offline { how } => _ = exits.insert(name, *how),
            Entry::Online if exits.remove(name) != Some(Exit::Sleep) => {
                starts.insert(name, Start { at_s: line.t, confirmed_by: None });
            }
            Entry::Confirmed { signers } => _ = starts.entry(name).and_modify(|it| it.confirmed_by = Some(signers)),
            Entry::Applied { epoch, .. } | Entry::CaughtUp { epoch, .. } => {
                let Some(start) = starts.remove(name) else { continue };
                let Some(evidence) = start.fault(history, &keys, is_log_sound, line.t, *epoch) else { continue };
                let is_blamed = findings.violations.iter().any(|it| it.t == line.t && it.peer == line.peer);
                if !is_blamed && !gaps.any_lost_between(f64::MIN, line.t) {
                    findings.blame(FreshAnswers, line, *epoch, evidence);
                }
            }
            _ => {}
        }
    }
}

impl Start<'_> {
    fn fault(&self, history: &History, keys: &Keys, is_log_sound: bool, t: f64, epoch: u64) -> Option<String> {
        let before = history.anchors(f64::MIN..=self.at_s);
        let anchored = history.seal(before.last()?.1.head)?.sealed.epoch;
        if is_log_sound && epoch < anchored {
            return Some(format!("started and answered below epoch {anchored}, which a quorum had anchored"));
        }
        // The newest anchor may be known to its leader alone.
        let newest = before.iter().map(|(_, anchor)| anchor.number).max()?;
        let mut known = before.iter().filter(|(_, anchor)| !is_log_sound || anchor.number + 1 >= newest);
        let is_confirmed = self.confirmed_by.is_some_and(|signers| {
            known.any(|(_, it)| Quorums::after(it, history, keys, t).are_blocked_by(|name| signers.contains(name)))
        });
        (!is_confirmed && history.anchors(self.at_s..=t).is_empty())
            .then(|| "answered with no anchor since its start, and no word of voters who meet every quorum".into())
    }
}
