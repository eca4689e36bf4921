//! A visit that waits for the next saved checkpoint, or for the run's end.

use std::time::Duration;

use swarmstep_protocol::{Epoch, Rank, RunEnd, VisitError};
use swarmstep_trust::{MAX_PLACES, Place};

use super::{FetchError, Visit};

/// A swarm that has answered is taken to be out of reach after this long.
const SILENCE: Duration = Duration::from_secs(30);

/// What has come of waiting.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum Next {
    /// A checkpoint that is wanted, and whether the run has ended on it.
    Saved { checkpoint: Rank, is_last: bool },
    /// The run has ended on a saved checkpoint that is not wanted.
    Ended,
    /// The run has ended at this epoch, on a state that has not come to be saved.
    EndedUnsaved(Epoch),
    /// The peers have gone out of reach.
    Silence,
}

impl Visit {
    /// Whether any peer has ever answered.
    pub fn has_answer(&self) -> bool {
        self.visitor.has_answer()
    }

    /// Some of the peers in reach, at which to begin the next visit.
    pub fn places_in_reach(&self) -> Vec<Place> {
        self.visitor.addresses_in_reach().take(MAX_PLACES).map(Place::from).collect()
    }

    /// Waits until the newest saved checkpoint is one that `is_wanted` with so many amendments in the run, or none can follow.
    pub fn next_saved(&mut self, is_wanted: impl Fn(Rank, usize) -> bool) -> Result<Next, FetchError> {
        let (clock, mut heard_at, mut ended) = (self.clock, self.clock.now(), None);
        let next = self.until(|visitor| {
            let (now, end) = (clock.now(), visitor.run_end());
            // Peers leave once it has ended, so their last word stands.
            match end {
                RunEnd::Unknown => {}
                RunEnd::NotYet => (heard_at, ended) = (now, None),
                RunEnd::At(last) => (heard_at, ended) = (now, Some((last, ended.map_or(now, |(_, since)| since)))),
            }
            let is_last = |saved: Rank| ended.is_some_and(|(last, _)| last.closed == saved.closed);
            let is_silent = now - heard_at > SILENCE;
            let has_asked = end != RunEnd::Unknown || visitor.is_deserted() || is_silent;
            Some(Ok(match (visitor.saved(), ended) {
                (Some(checkpoint), _) if is_wanted(checkpoint, visitor.amendments_in_reach()) => {
                    has_asked.then(|| Next::Saved { checkpoint, is_last: is_last(checkpoint) })?
                }
                (Some(saved), _) if is_last(saved) => Next::Ended,
                (_, Some((last, since))) => {
                    (now - since > visitor.saving_patience()).then_some(Next::EndedUnsaved(last.epoch))?
                }
                _ if visitor.is_deserted() => return Some(Err(VisitError::NoAnswer)),
                _ => (is_silent && visitor.has_answer()).then_some(Next::Silence)?,
            }))
        });
        Ok(next??)
    }
}
