//! A keeper's work on a symbolic shard.

use std::time::Duration;

use swarmstep_protocol::{Charter, Payload, Seal, ShardParts};
use swarmstep_tensor::{Clip, Shard, Stage, joint_length};

use super::audit::{Audit, Breach};
use super::costs;
use super::symbol::{self, Symbol};

/// A shard's mean gradient.
pub struct Mean<'a> {
    charter: &'a Charter,
    shards: Vec<Shard>,
    shard: usize,
    chunks: Vec<Payload>,
    /// How long it takes to sum.
    pub summing: Duration,
}

impl<'a> Mean<'a> {
    pub fn of(charter: &'a Charter, parts: &ShardParts) -> Result<Self, Breach> {
        let format = charter.codec.format(Stage::Update);
        let sums = parts.columns.iter().map(|column| symbol::sum(column, Some(parts.divisor), format));
        let (chunks, shards) = (Vec::from_iter(sums.flatten()), charter.shards());
        let shard = parts.shard as usize;
        if !chunks.iter().map(|chunk| Symbol::of(chunk).index).eq(shards[shard].chunks()) {
            return Err(Breach::Misplaced(shards[shard].chunks().start as usize));
        }
        Ok(Self { charter, shards, shard, chunks, summing: costs::sum(charter, &parts.columns, format) })
    }

    pub fn length(&self) -> f32 {
        self.length_of(&self.shards[self.shard])
    }

    /// The length of any shard of the same gradient.
    fn length_of(&self, shard: &Shard) -> f32 {
        symbol::length(shard.chunks().start, Symbol::of(&self.chunks[0]).meaning)
    }

    /// How long it takes to sum and to step.
    pub fn stepping(&self) -> Duration {
        self.summing + costs::optimize(&self.shards[self.shard])
    }

    /// The shard's step and its next state. A `fault` picks one of three ways to go wrong.
    pub fn step(
        &self,
        audit: &Audit,
        parent: &Seal,
        state: Option<&Payload>,
        clip: Clip,
        fault: Option<u64>,
    ) -> Result<Option<Vec<Payload>>, Breach> {
        let indices = self.shards[self.shard].chunks();
        if let Some(state) = state {
            audit.resumed(parent.hash(), indices.start, state)?;
        }
        let norm = || f64::from(joint_length(self.shards.iter().map(|shard| self.length_of(shard))));
        if clip != self.charter.update_clip_norm().map_or(Clip::NONE, |most| Clip::to_norm(most, [norm().powi(2)])) {
            return Err(Breach::WrongClip(indices.start));
        }
        let share_of_limit = match fault.map(|fault| fault % 3) {
            None => 0.5,
            Some(0) => 1.5,
            Some(1) => f32::INFINITY,
            Some(_) => return Ok(None),
        };
        let limits = self.charter.model.step_peak_limits(parent.closed + 1, self.charter.codec.format(Stage::Update));
        let peaks = indices.map(|index| share_of_limit * limits[index as usize]);
        Ok(Some(symbol::optimized(&self.chunks, peaks, state)))
    }
}
