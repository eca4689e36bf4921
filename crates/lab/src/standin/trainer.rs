//! The stand-in as a node's trainer, and the controls by which the lab slows and poisons it.

use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use swarmstep_node::{Batch, Computed, Gradient, Trainer};
use swarmstep_tensor::{Chunk, Hash};

use super::pace::Pace;
use super::{GradientSum, Network, StandIn};
use crate::scenario::Attack;

/// What a poisoned trainer turns in, one contribution after another.
const POISONS: [f32; 3] = [f32::NAN, f32::INFINITY, 1e30];
/// What `noise` multiplies one contribution in three by.
const NOISE: f32 = 1000.0;
/// What `flip` multiplies each by. Its node reports the true norm, and would be found out with much more.
const FLIP: f32 = -3.0;

/// Computes the small network's gradients, then sleeps for the rest of the time that the batch should take.
pub struct StandInTrainer {
    stand_in: StandIn,
    batch: u32,
    controls: Controls,
}

impl StandInTrainer {
    pub(super) fn new(stand_in: StandIn, samples_per_s: f64, batch: u32) -> Self {
        let machine = Machine { pace: Pace::new(samples_per_s), poisoned: false, poisons_given: 0, attack: None };
        let shared = Shared { full_samples_per_s: samples_per_s, machine: Mutex::new(machine), sped: Condvar::new() };
        Self { stand_in, batch, controls: Controls(Arc::new(shared)) }
    }

    /// The lab's handle on this trainer.
    pub fn controls(&self) -> Controls {
        self.controls.clone()
    }
}

impl Trainer for StandInTrainer {
    type Gradient = StandInGradient;

    fn compute(&mut self, Batch { first_sample, state, .. }: Batch) -> (Computed, StandInGradient) {
        self.controls.machine().pace.begin(self.batch, Instant::now());
        let network = Network::of_state(&state);
        // The node may step during the sleep, and should then be able to free this state.
        drop(state);
        let sum = self.stand_in.gradient(&network, first_sample..first_sample + u64::from(self.batch));
        let poisoned = self.controls.sleep_out_batch().poisoned;
        let poisoned_by = poisoned.then(|| self.controls());
        let factor = match self.controls.machine().attack {
            Some(Attack::Noise) if Hash::of_value("noise", &first_sample).prefix().is_multiple_of(3) => NOISE,
            Some(Attack::Flip) => FLIP,
            _ => 1.0,
        };
        (
            Computed::consecutive(first_sample, self.batch),
            StandInGradient { stand_in: self.stand_in.clone(), sum, poisoned_by, factor },
        )
    }
}

/// Some batches' gradients. The padding's part is only made by `into_chunks`.
pub struct StandInGradient {
    stand_in: StandIn,
    sum: GradientSum,
    poisoned_by: Option<Controls>,
    /// What all of it is multiplied by. The first batch decides.
    factor: f32,
}

impl Gradient for StandInGradient {
    fn absorb(&mut self, other: Self) {
        self.sum.absorb(other.sum);
        self.poisoned_by = self.poisoned_by.take().or(other.poisoned_by);
    }

    fn into_chunks(self) -> impl Iterator<Item = impl Into<Chunk>> + Send {
        let (count, values) = (self.stand_in.model.gradient_chunks(), Arc::new(self.sum.values(self.stand_in)));
        let (turn, factor) = (self.poisoned_by.map(|controls| controls.next_poison()), self.factor);
        (0..count).zip(std::iter::repeat(values)).map(move |(index, values)| {
            Unmade(move || {
                let mut values = values(index);
                if factor != 1.0 {
                    values.iter_mut().for_each(|value| *value *= factor);
                }
                // A single value in a single chunk is the hardest to catch: every other owner gets a sound part.
                if let Some(turn) = turn.filter(|turn| turn % count as usize == index as usize) {
                    values[0] = POISONS[turn % POISONS.len()];
                }
                values
            })
        })
    }
}

/// A chunk that is made by the thread that encodes it.
struct Unmade<F>(F);

impl<F: FnOnce() -> Vec<f32>> From<Unmade<F>> for Chunk {
    fn from(Unmade(make): Unmade<F>) -> Self {
        Self::from_values(make())
    }
}

/// Changes how a [`StandInTrainer`] behaves, from any thread.
#[derive(Clone)]
pub struct Controls(Arc<Shared>);

struct Shared {
    full_samples_per_s: f64,
    machine: Mutex<Machine>,
    /// Signalled when the speed changes, which moves the end of the sleep.
    sped: Condvar,
}

struct Machine {
    pace: Pace,
    poisoned: bool,
    poisons_given: usize,
    attack: Option<Attack>,
}

impl Controls {
    /// Makes the trainer `factor` times slower than its full speed, at once, in mid-batch too. 1 restores it.
    pub fn slow(&self, factor: f64) {
        self.set_speed(self.0.full_samples_per_s / factor);
    }

    /// The same as [`slow`](Self::slow), given the new speed.
    pub fn set_speed(&self, samples_per_s: f64) {
        self.machine().pace.set_speed(samples_per_s, Instant::now());
        self.0.sped.notify_all();
    }

    /// While `on`, each batch that ends spoils its contribution with a NaN, an infinite or an enormous value, in turn.
    pub fn poison(&self, on: bool) {
        self.machine().poisoned = on;
    }

    /// Has it lie in one of the two ways that take only a trainer.
    pub fn attack(&self, how: Option<Attack>) {
        self.machine().attack = how;
    }

    fn machine(&self) -> MutexGuard<'_, Machine> {
        self.0.machine.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn sleep_out_batch(&self) -> MutexGuard<'_, Machine> {
        let mut machine = self.machine();
        loop {
            let left = machine.pace.left(Instant::now());
            if left.is_zero() {
                return machine;
            }
            (machine, _) = self.0.sped.wait_timeout(machine, left).unwrap_or_else(PoisonError::into_inner);
        }
    }

    fn next_poison(&self) -> usize {
        let mut machine = self.machine();
        machine.poisons_given += 1;
        machine.poisons_given - 1
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use super::super::tests::batch;
    use super::*;
    use crate::scenario::PaddingOptimizer;

    #[test]
    fn speeding_up_cuts_short_the_batch_that_is_under_way() {
        let stand_in = StandIn::new(1, 0.0, PaddingOptimizer::Sgd);
        let mut trainer = stand_in.trainer(1000.0, 1);
        let controls = trainer.controls();
        controls.slow(1e7);
        let (done, is_done) = mpsc::channel();
        thread::spawn(move || done.send(trainer.compute(batch(&stand_in.initial_state(), 0)).0));
        while controls.machine().pace.left(Instant::now()).is_zero() {
            assert!(is_done.try_recv().is_err(), "the batch should take hours");
            thread::yield_now();
        }
        assert!(is_done.recv_timeout(Duration::from_millis(50)).is_err(), "the batch should take hours");
        controls.slow(1.0);
        assert_eq!(is_done.recv_timeout(Duration::from_secs(60)), Ok(Computed::consecutive(0, 1)));
    }
}
