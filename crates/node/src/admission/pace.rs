//! How far the run has got and how fast it goes, for a stranger whose invitation does not count yet.

use std::collections::VecDeque;

use swarmstep_protocol::{Epoch, Time};
use swarmstep_trust::door::Pace;

const STEPS_KEPT: usize = 32;

#[derive(Default)]
pub(super) struct PaceMeter {
    /// The last epochs that it has been told of, each with when.
    steps: VecDeque<(Time, Epoch)>,
}

impl PaceMeter {
    pub(super) fn note(&mut self, now: Time, epoch: Epoch) {
        if self.steps.back().is_none_or(|(_, last)| *last < epoch) {
            self.steps.push_back((now, epoch));
            self.steps.drain(..self.steps.len().saturating_sub(STEPS_KEPT));
        }
    }

    /// The median step stands for the pace, since a start, a pause and a skip are steps too.
    pub(super) fn read(&self) -> Pace {
        let pairs = self.steps.iter().zip(self.steps.iter().skip(1));
        let mut times = Vec::from_iter(pairs.map(|(one, next)| (next.0 - one.0).div_f64((next.1.0 - one.1.0) as f64)));
        times.sort_unstable();
        let epoch_time = times.get(times.len() / 2).copied().filter(|_| times.len() >= 3);
        Pace { epoch: self.steps.back().map_or(Epoch(0), |(_, epoch)| *epoch), epoch_time }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn neither_a_catching_up_nor_a_pause_changes_the_pace() {
        let mut meter = PaceMeter::default();
        for (at_s, epoch) in [(0, 0), (1, 900), (5, 900), (16, 901), (46, 903), (9000, 904), (9015, 905)] {
            meter.note(Time(Duration::from_secs(at_s)), Epoch(epoch));
        }
        assert_eq!(meter.read(), Pace { epoch: Epoch(905), epoch_time: Some(Duration::from_secs(15)) });
    }
}
