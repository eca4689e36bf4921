//! The step at the owners: whoever sums a [`Shard`] of the gradient runs the optimizer on it, and sends the step.
//!
//! An update is then a coded step, and a state is only the weights. Replicas subtract the step in
//! [`Model::step_band`], with the same bits everywhere. The owner's side needs no such care, since only one peer works
//! it out, and its matrix products differ by processor. See journal/owners-optimizer.md.

mod defaults;
mod direction;
mod limit;
mod local;
mod newton_schulz;
mod role;
mod settings;
mod shard;
mod threads;

use self::direction::Averages;
pub use self::local::{Inner, LocalSteps};
pub use self::role::{Matrices, Role};
pub use self::settings::{Feedback, Muon, OwnersAdam};
pub use self::shard::Shard;
use crate::scratch::Scratch;
use crate::{Chunk, Clip, Coded, Format, Model, StepError, with_widest_vectors};

/// What an owner keeps of one shard from step to step. If it is lost, the shard starts from zero.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct ShardState {
    /// How many steps it has been through.
    steps: u64,
    /// For each of the shard's pieces.
    averages: Vec<Averages>,
    /// What the next step begins with: the part of earlier steps that was not sent, less the last step's lookahead.
    /// For each of the shard's chunks, as far as it is trained.
    carried: Vec<Vec<f32>>,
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
    /// Whether Muon takes no step for a matrix whose whole gradient is zero. That is so from protocol version 3004 on.
    pub holds_idle: bool,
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
        let mut averages =
            state.map_or_else(|| shard.pieces.iter().map(Averages::zeros).collect(), |it| it.averages.clone());
        if !averages.iter().map(Averages::lens).eq(shard.pieces.iter().map(Averages::lens_for)) {
            return Err(StepError::StateLayout);
        }
        let steps = 1 + state.map_or(0, ShardState::steps);
        let mut values = Scratch::new(mean.iter().map(Chunk::len).sum());
        for ((index, chunk), place) in shard.chunks().zip(mean).zip(values.chunks_mut(self.chunk_len())) {
            place.copy_from_slice(order.clip.apply(self, index, chunk).values());
        }
        for (piece, averages) in shard.pieces.iter().zip(&mut averages) {
            let rate = self.highest_rate(order.number) * piece.unit * shard.warmup(piece, steps, order.number);
            averages.turn_into_step(piece, &mut values[piece.span.clone()], rate as f32, steps, order);
        }
        let mut sent = Vec::from_iter(shard.chunks().map(|_| None));
        let chunks = shard.chunks().zip(values.chunks(self.chunk_len())).zip(&mut sent).enumerate();
        threads::for_each(order.threads, chunks, |(at, ((index, plain), sent))| {
            let carried = state.and_then(|state| state.carried.get(at)).map_or(&[][..], Vec::as_slice);
            *sent = Some(self.send_with_feedback(shard, index, plain, carried, order));
        });
        let (step, carried) = sent.into_iter().flatten().collect::<Result<_, _>>()?;
        Ok((step, ShardState { steps, averages, carried }))
    }

    /// Chunk `index` of the step, and what it carries over, given the optimizer's own step and what was carried before.
    fn send_with_feedback(
        &self,
        shard: &Shard,
        index: u32,
        plain: &[f32],
        carried: &[f32],
        order: &StepOrder,
    ) -> Result<(Coded, Vec<f32>), StepError> {
        let (pieces, mut wanted) = (shard.pieces_in(index, self.chunk_len()), plain.to_vec());
        with_widest_vectors(
            #[inline(always)]
            || {
                for (piece, span) in pieces.clone() {
                    let ahead = 1.0 + piece.feedback().lookahead as f32;
                    wanted[span].iter_mut().for_each(|wanted| *wanted *= ahead);
                }
                wanted.iter_mut().zip(carried).for_each(|(wanted, carried)| *wanted += carried);
            },
        );
        let coded = self.send_within_limit(shard, index, &mut wanted, order)?;
        let mut unsent = wanted;
        unsent.truncate(pieces.clone().last().map_or(0, |(_, span)| span.end));
        with_widest_vectors(
            #[inline(always)]
            || {
                for (piece, span) in pieces {
                    let (keep, lookahead) = (piece.feedback().keep as f32, piece.feedback().lookahead as f32);
                    for (unsent, plain) in unsent[span.clone()].iter_mut().zip(&plain[span]) {
                        *unsent = flushed(keep * *unsent - lookahead * plain);
                    }
                }
            },
        );
        unsent.shrink_to_fit();
        Ok((coded, unsent))
    }
}

/// Averages of gradients that have ceased would end as subnormal numbers, which some processors are very slow at.
#[inline(always)]
fn flushed(value: f32) -> f32 {
    if value.abs() < 1e-36 { 0.0 } else { value }
}
