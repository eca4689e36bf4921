//! Finds a trainer that keeps in step with its swarm, has the time for its work, and still does not count.

use std::collections::HashMap;

use super::Failure;
use crate::record::{Entry, Exit, History, Line, Name};
use crate::scenario::{Deed, Enrolled};

/// A trainer never counts if it has missed so many epochs that it had the time for, and none counts it before it stops.
const MISSED_EPOCHS: u32 = 10;
/// It must fetch the last update, check in, and have its parts acknowledged.
const ROUND_TRIPS: f64 = 3.0;

#[derive(Default)]
struct Trainer {
    /// When it last applied a seal, unless something has befallen it since.
    applied_at_s: Option<f64>,
    /// How many faults keep it from doing its work.
    burdens: i32,
    missed: u32,
}

impl Trainer {
    fn bear(&mut self, more: i32) {
        (self.burdens, self.applied_at_s) = (self.burdens + more, None);
    }
}

/// A trainer has the time if an epoch lasts twice as long as it needs for a batch, an upload and the round trips. One that is slower need not
/// count: see LIMIT 9 in journal/bugs.
pub(super) fn judge(lines: &[Line], enrolled: &[Enrolled]) -> Result<(), Failure> {
    let history = History::of(lines);
    let update_mbit = history.start().and_then(|start| start.update_bytes).unwrap_or(0) as f64 * 8.0 / 1e6;
    let farthest_ms = enrolled.iter().map(|it| it.link.latency_ms).fold(0.0, f64::max);
    let work_s = |it: &Enrolled| {
        let round_trip_s = 2.0 * (it.link.latency_ms + farthest_ms) / 1e3;
        let upload_s = it.link.up_mbit.map_or(0.0, |mbit| update_mbit / mbit);
        f64::from(it.batch) / it.samples_per_s + upload_s + ROUND_TRIPS * round_trip_s
    };
    let mut trainers: HashMap<&Name, _> =
        enrolled.iter().map(|it| (&it.name, (work_s(it), Trainer::default()))).collect();
    for line in lines {
        let Some(name) = &line.peer else { continue };
        let Some((work_s, trainer)) = trainers.get_mut(name) else { continue };
        match line.entry {
            Entry::Applied { seal, .. } => {
                let mut counted =
                    history.seal(seal).into_iter().flat_map(|it| it.sealed.contributions.iter().flatten());
                let has_counted = counted.any(|id| history.offer(id).is_some_and(|(peer, _)| peer == name));
                let since_s = trainer.applied_at_s.replace(line.t).filter(|_| trainer.burdens == 0);
                let had_time = since_s.is_some_and(|since_s| line.t - since_s >= 2.0 * *work_s);
                trainer.missed = if has_counted { 0 } else { trainer.missed + u32::from(had_time) };
            }
            Entry::Offline { how } if how != Exit::Sleep && trainer.missed >= MISSED_EPOCHS => {
                return Err(Failure::LeftOut { peer: name.clone(), epochs: trainer.missed });
            }
            Entry::Cut { .. } => trainer.bear(1),
            Entry::Healed { .. } => trainer.bear(-1),
            Entry::Disturbed { deed: Deed::Slow | Deed::Throttle | Deed::Poison | Deed::Sever, on, .. } => {
                trainer.bear(if on { 1 } else { -1 });
            }
            Entry::Offline { .. } | Entry::CaughtUp { .. } => {
                trainer.applied_at_s = None;
            }
            _ => {}
        }
    }
    Ok(())
}
