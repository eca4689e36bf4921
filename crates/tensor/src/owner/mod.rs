//! The step at the owners: whoever sums a [`Shard`] of the gradient runs the optimizer on it, and sends the step.
//!
//! An update is then a coded step, and a state is only the weights. Replicas subtract the step in
//! [`Model::step_band`], with the same bits everywhere. The owner's side needs no such care, since only one peer works
//! it out, and its matrix products differ by processor. See journal/owners-optimizer.md.

mod defaults;
mod direction;
mod limit;
mod newton_schulz;
mod role;
mod settings;
mod shard;

use self::direction::Averages;
pub use self::role::{Matrices, Role};
pub use self::settings::{Feedback, Muon, OwnersAdam};
pub use self::shard::Shard;
use crate::{Chunk, Clip, Coded, Format, Model, StepError};

/// What an owner keeps of one shard from step to step. If it is lost, the shard starts from zero.
#[derive(Clone, Debug, PartialEq)]
pub struct ShardState {
    /// How many steps it has been through.
    steps: u64,
    /// For each of the shard's pieces.
    averages: Vec<Averages>,
    /// What the next step begins with: the part of earlier steps that was not sent, less the last step's lookahead.
    carried: Vec<f32>,
}

impl ShardState {
    /// How many steps it has been through.
    pub fn steps(&self) -> u64 {
        self.steps
    }
}

/// How one shard's step is to be taken.
#[derive(Clone, Copy, Debug)]
pub struct StepOrder {
    /// The run's step, counted from 1.
    pub number: u64,
    /// What the mean gradient is multiplied by first.
    pub clip: Clip,
    /// How the step is coded. Chunks that hold averaged buffers stay `f32`.
    pub format: Format,
    /// Of the code's rotations. The step's number and each chunk's index are mixed into it.
    pub seed: u64,
    /// How many cores may share one matrix.
    pub threads: usize,
}

impl Model {
    /// Whether owners run the optimizer, so that an update is a step and not a mean gradient.
    pub fn steps_at_owners(&self) -> bool {
        self.groups().iter().any(|group| group.optimizer.feedback().is_some())
    }

    /// One shard's chunks of the update and its next state, given its chunks of the mean gradient. Without `state` the
    /// optimizer starts from zero. Averaged buffers pass through as they are.
    pub fn step_shard(
        &self,
        shard: &Shard,
        state: Option<&ShardState>,
        mean: Vec<Chunk>,
        order: &StepOrder,
    ) -> Result<(Vec<Coded>, ShardState), StepError> {
        if !mean.iter().map(Chunk::len).eq(shard.chunks().map(|index| self.gradient_chunk_len(index))) {
            return Err(StepError::UpdateLayout);
        }
        if order.number == 0 {
            return Err(StepError::NumberZero);
        }
        let mean = crate::state::finite(shard.chunks(), mean)?;
        let mut state = state.cloned().unwrap_or_else(|| ShardState {
            steps: 0,
            averages: shard.pieces.iter().map(Averages::zeros).collect(),
            carried: vec![0.0; shard.trained_len()],
        });
        if !state.averages.iter().map(Averages::lens).eq(shard.pieces.iter().map(Averages::lens_for)) {
            return Err(StepError::StateLayout);
        }
        let mut values = Vec::with_capacity(mean.iter().map(Chunk::len).sum());
        for (index, chunk) in shard.chunks().zip(mean) {
            values.extend_from_slice(order.clip.apply(self, index, chunk).values());
        }
        state.steps += 1;
        let mut wanted = values.clone();
        for (piece, averages) in shard.pieces.iter().zip(&mut state.averages) {
            let (plain, rate) = (&mut values[piece.span.clone()], self.rate(order.number) * piece.unit);
            averages.turn_into_step(piece, plain, rate as f32, state.steps, order.threads);
            let ahead = 1.0 + piece.feedback().lookahead as f32;
            let span = piece.span.clone();
            for ((wanted, carried), plain) in wanted[span.clone()].iter_mut().zip(&state.carried[span]).zip(plain) {
                *wanted = carried + ahead * *plain;
            }
        }
        // From here on `wanted` is what was not sent.
        let send = |(index, wanted)| self.send_within_limit(shard, index, wanted, order);
        let step = shard.chunks().zip(wanted.chunks_mut(self.chunk_len())).map(send).collect::<Result<_, _>>()?;
        for piece in &shard.pieces {
            let (keep, lookahead) = (piece.feedback().keep as f32, piece.feedback().lookahead as f32);
            let parts = wanted[piece.span.clone()].iter().zip(&values[piece.span.clone()]);
            for (carried, (unsent, plain)) in state.carried[piece.span.clone()].iter_mut().zip(parts) {
                *carried = flushed(keep * unsent - lookahead * plain);
            }
        }
        Ok((step, state))
    }
}

/// Averages of gradients that have ceased would end as subnormal numbers, which some processors are very slow at.
#[inline(always)]
fn flushed(value: f32) -> f32 {
    if value.abs() < 1e-36 { 0.0 } else { value }
}
