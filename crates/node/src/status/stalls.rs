//! Finds out that a run has stopped closing epochs, or saving checkpoints, or has no quorum, so that none
//! of these happens in silence.

use std::time::Duration;

use swarmstep_protocol::{HOLDERS_TO_SAVE, Time};

use super::report::Warning;

/// Neither is worth a word before it has lasted this long.
const GRACE: Duration = Duration::from_secs(60);
/// Less than this without a quorum is what it takes to replace a leader.
const UNBACKED_GRACE: Duration = Duration::from_secs(30);
/// An epoch that is forecast may take this many times as long as the longest of late.
const LONG_EPOCH: u32 = 5;
/// A checkpoint is called saved an anchor or two after it is written, so a few may be under way in a quick run.
const UNSAVED_CHECKPOINTS: u64 = 3;
const UNSAVED_EPOCHS: u64 = 3;

/// One look at a peer that is in a round.
#[derive(Clone, Copy)]
pub(super) struct Look {
    pub now: Time,
    /// How many epochs are closed in its best seal, and in the newest saved checkpoint.
    pub closed: u64,
    pub saved_closed: u64,
    pub backed: bool,
    /// Whether it is in touch with a round that does not list it.
    pub is_guest: bool,
    /// How many voters are in its round, how many make a quorum, and how many there are.
    pub present: u32,
    pub needed: u32,
    pub voters: u32,
    /// The backed epoch that its branch lacks, if the voters wait for that.
    pub awaits_backed: Option<u64>,
    /// Whether any trainer is expected to bring the epoch to its target.
    pub is_forecast: bool,
    pub longest_epoch: Option<Duration>,
}

pub(super) struct Stalls {
    checkpoint_every: u64,
    /// The two counts, each with when it was last seen to be in order. The second goes with whether voters are lacking.
    closed: Option<(u64, Time)>,
    saved: Option<((u64, bool), Time)>,
    unbacked_since: Option<Time>,
    unforecast_since: Option<Time>,
}

impl Stalls {
    pub(super) fn new(checkpoint_every: u64) -> Self {
        Self { checkpoint_every, closed: None, saved: None, unbacked_since: None, unforecast_since: None }
    }

    /// Takes what amendments have changed. A run that is halted stands still on purpose.
    pub(super) fn follow(&mut self, checkpoint_every: u64, is_halted: bool) {
        self.checkpoint_every = checkpoint_every;
        self.closed.take_if(|_| is_halted);
    }

    pub(super) fn standstill(&mut self, look: Look) -> Option<Warning> {
        let still = unchanged_for(&mut self.closed, look.closed, look.now);
        // One late batch ends the forecast for a moment, however long the epoch has been going well.
        self.unforecast_since = (!look.is_forecast).then(|| self.unforecast_since.unwrap_or(look.now));
        let still = self.unforecast_since.map_or(still, |since| still.min(look.now - since));
        let patience = if look.is_forecast { GRACE.max(LONG_EPOCH * look.longest_epoch?) } else { GRACE };
        (still >= patience).then_some(Warning::Standstill { lacks_trainers: !look.is_forecast })
    }

    pub(super) fn unsaved(&mut self, look: Look) -> Option<Warning> {
        let epochs = look.closed.saturating_sub(look.saved_closed);
        let usual = self.checkpoint_every.saturating_mul(UNSAVED_CHECKPOINTS).saturating_add(UNSAVED_EPOCHS);
        let (unbacked, lacks_voters) = (self.unbacked(look), (look.present as usize) < HOLDERS_TO_SAVE);
        // Once the voters are back, their disks are not to blame until they have had time to save.
        self.saved.take_if(|_| epochs <= usual || unbacked.is_some());
        let is_unsaved = unchanged_for(&mut self.saved, (look.saved_closed, lacks_voters), look.now) >= GRACE;
        unbacked.or(is_unsaved.then_some(Warning::NotSaved { epochs, lacks_voters }))
    }

    fn unbacked(
        &mut self,
        Look { now, backed, is_guest, present, needed, voters, awaits_backed, .. }: Look,
    ) -> Option<Warning> {
        self.unbacked_since = (!backed).then(|| self.unbacked_since.unwrap_or(now));
        (now - self.unbacked_since? >= UNBACKED_GRACE).then_some(match awaits_backed {
            Some(epoch) if present >= needed => Warning::LacksBacked { epoch },
            None if is_guest && present >= needed => Warning::NoSeat,
            _ => Warning::NotBacked { present, needed, voters },
        })
    }
}

fn unchanged_for<T: PartialEq>(last: &mut Option<(T, Time)>, count: T, now: Time) -> Duration {
    last.take_if(|(was, _)| *was != count);
    now - last.get_or_insert((count, now)).1
}

#[cfg(test)]
mod tests {
    use super::*;

    type Check = fn(&mut Stalls, Look) -> Option<Warning>;

    /// The first warning in an hour, and its second. Unless amended, an epoch closes each second, and all is well.
    fn first(check: Check, amend: impl Fn(Look) -> Look) -> Option<(u64, Warning)> {
        let mut stalls = Stalls::new(10);
        (0..3600).find_map(|second| {
            let look = Look {
                now: Time(Duration::from_secs(second)),
                closed: second,
                saved_closed: second.saturating_sub(2) / 10 * 10,
                backed: true,
                is_guest: false,
                present: 3,
                needed: 3,
                voters: 3,
                awaits_backed: None,
                is_forecast: true,
                longest_epoch: Some(Duration::from_secs(1)),
            };
            Some((second, check(&mut stalls, amend(look))?))
        })
    }

    #[test]
    fn a_run_that_goes_on_and_saves_is_let_be_however_long_its_epochs() {
        let slow = |look: Look| Look {
            closed: look.closed / 1000,
            saved_closed: 0,
            longest_epoch: (look.closed >= 2000).then_some(Duration::from_secs(1000)),
            ..look
        };
        for check in [Stalls::standstill, Stalls::unsaved] {
            assert_eq!((first(check, |look| look), first(check, slow)), (None, None));
        }
    }

    #[test]
    fn a_run_that_stands_still_is_found_out_with_or_without_a_forecast() {
        for is_forecast in [false, true] {
            let found = first(Stalls::standstill, |look| Look { closed: look.closed.min(100), is_forecast, ..look });
            assert_eq!(found, Some((160, Warning::Standstill { lacks_trainers: !is_forecast })));
        }
    }

    #[test]
    fn a_late_batch_in_a_long_epoch_is_no_standstill_and_a_trainer_that_has_gone_is() {
        let lapse = |seconds: std::ops::Range<u64>| {
            let is_forecast = move |look: Look| !seconds.contains(&look.closed);
            first(Stalls::standstill, |look| Look {
                closed: 0,
                is_forecast: is_forecast(look),
                longest_epoch: None,
                ..look
            })
        };
        assert_eq!([lapse(70..80), lapse(70..200)], [None, Some((130, Warning::Standstill { lacks_trainers: true }))]);
    }

    #[test]
    fn a_run_that_goes_on_without_saving_is_found_out() {
        for present in [2, 3] {
            let found =
                first(Stalls::unsaved, |look| Look { saved_closed: look.saved_closed.min(300), present, ..look });
            assert_eq!(found, Some((393, Warning::NotSaved { epochs: 93, lacks_voters: present == 2 })));
        }
    }

    #[test]
    fn disks_are_not_blamed_the_moment_that_a_third_voter_comes() {
        let late = |look: Look| Look { saved_closed: 0, present: if look.closed < 90 { 2 } else { 3 }, ..look };
        assert_eq!(first(Stalls::unsaved, late), Some((150, Warning::NotSaved { epochs: 150, lacks_voters: false })));
    }

    #[test]
    fn a_run_that_has_lost_its_quorum_is_told_that_and_a_short_spell_passes_unmentioned() {
        let lost = |look: Look| Look { backed: !matches!(look.closed, 100..120 | 300..), present: 2, ..look };
        assert_eq!(first(Stalls::unsaved, lost), Some((330, Warning::NotBacked { present: 2, needed: 3, voters: 3 })));
    }

    #[test]
    fn a_quorum_that_waits_for_backed_epochs_is_not_said_to_be_lacking() {
        let warning =
            |present| first(Stalls::unsaved, |it| Look { backed: false, present, awaits_backed: Some(7), ..it });
        assert_eq!(warning(3), Some((30, Warning::LacksBacked { epoch: 7 })));
        assert_eq!(warning(2), Some((30, Warning::NotBacked { present: 2, needed: 3, voters: 3 })));
    }
}
