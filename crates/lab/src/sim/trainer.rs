//! The simulated trainer: it takes its time over each batch, and remembers what really went into each accumulator.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmstep_protocol::{AccumulatorId, Charter, Computed, Contribution, Epoch, Payload, Span};

use super::audit::Breach;
use super::symbol::{self, Makeup};

/// The peaks of poisoned gradients, in turn. That of a NaN counts as infinite.
const POISONS: [f32; 3] = [f32::INFINITY, f32::INFINITY, 1e30];

struct Batch {
    epoch: Epoch,
    span: Span,
    poison: Option<f32>,
}

/// Its times are those of its process's own clock, which stands still while that is frozen.
pub struct Trainer {
    batch_samples: u32,
    samples_per_s: f64,
    poisoned: bool,
    poisons_given: usize,
    batch: Option<Batch>,
    due: Option<Duration>,
    accumulators: BTreeMap<AccumulatorId, Vec<Batch>>,
}

impl Trainer {
    pub fn new(batch_samples: u32, samples_per_s: f64, poisoned: bool) -> Self {
        Self {
            batch_samples,
            samples_per_s,
            poisoned,
            poisons_given: 0,
            batch: None,
            due: None,
            accumulators: BTreeMap::new(),
        }
    }

    /// What is left of the current batch is done at the new speed.
    pub fn set(&mut self, now: Duration, samples_per_s: f64, poisoned: bool) {
        self.due = self.due.map(|due| now + due.saturating_sub(now).mul_f64(self.samples_per_s / samples_per_s));
        (self.samples_per_s, self.poisoned) = (samples_per_s, poisoned);
    }

    pub fn begin(
        &mut self,
        now: Duration,
        epoch: Epoch,
        first_sample: u64,
        state: swarmstep_tensor::Hash,
    ) -> Result<(), Breach> {
        let span = Span { samples: first_sample..first_sample + u64::from(self.batch_samples), state };
        self.poisons_given += usize::from(self.poisoned);
        let poison = self.poisoned.then_some(POISONS[self.poisons_given % POISONS.len()]);
        self.batch = Some(Batch { epoch, span, poison });
        let takes = Duration::from_secs_f64(f64::from(self.batch_samples) / self.samples_per_s);
        self.due.replace(now + takes).map_or(Ok(()), |_| Err(Breach::BatchOutOfTurn))
    }

    pub fn due(&self) -> Option<Duration> {
        self.due
    }

    /// The samples of the batch that has just ended, if one has.
    pub fn finish(&mut self, now: Duration) -> Option<Computed> {
        self.due.take_if(|due| *due <= now)?;
        Some(Computed::consecutive(self.batch.as_ref()?.span.samples.start, self.batch_samples))
    }

    pub fn accumulate(&mut self, accumulator: AccumulatorId) -> Result<(), Breach> {
        let batch = self.batch.take_if(|_| self.due.is_none()).ok_or(Breach::BatchOutOfTurn)?;
        self.accumulators.entry(accumulator).or_default().push(batch);
        Ok(())
    }

    pub fn discard(&mut self, accumulator: AccumulatorId) {
        self.accumulators.remove(&accumulator);
    }

    /// An accumulator's chunks, if `contribution` tells the truth about it.
    pub fn gather(
        &mut self,
        charter: &Charter,
        accumulator: AccumulatorId,
        contribution: &Contribution,
    ) -> Result<Vec<Payload>, Breach> {
        let batches = self.accumulators.remove(&accumulator).ok_or(Breach::MisdescribedPile)?;
        let spans: Vec<Span> = batches.iter().map(|batch| batch.span.clone()).collect();
        let tagged = batches.iter().all(|batch| batch.epoch == contribution.epoch);
        if !tagged || symbol::joined(&spans) != symbol::joined(&contribution.spans) {
            return Err(Breach::MisdescribedPile);
        }
        let poison = batches.iter().filter_map(|batch| batch.poison).reduce(f32::max);
        Ok(symbol::gradient(charter, Makeup::of(contribution), contribution.format, poison))
    }
}
