//! Redoes the keepers' steps, in a run whose owners run the optimizer. Their bits depend on the kind of processor, so
//! this agrees with the peers only on a machine like theirs.

use swarmstep_tensor::{Chunk, Clip, Coded, Shard, ShardState, Stage, StepError, StepOrder, joint_length};

use crate::standin::StandIn;

/// Every shard, with the state that the sealed steps have left.
pub(super) struct Keepers<'a> {
    stand_in: &'a StandIn,
    shards: Vec<(Shard, Option<ShardState>)>,
}

impl<'a> Keepers<'a> {
    /// There are none where the replicas run the optimizer.
    pub fn of(stand_in: &'a StandIn) -> Option<Self> {
        let shards = || stand_in.model().shards().into_iter().map(|shard| (shard, None)).collect();
        stand_in.model().steps_at_owners().then(|| Self { stand_in, shards: shards() })
    }

    /// Step `number`, given its mean gradient, each chunk's noise, and the first chunk of each shard that started from zero.
    pub fn step(
        &mut self,
        mean: &[Chunk],
        noise: &[f64],
        resets: &[u32],
        number: u64,
    ) -> Result<Vec<Coded>, StepError> {
        let model = self.stand_in.model();
        let lengths = self.shards.iter().map(|(shard, _)| {
            let own = shard.chunks().start as usize..shard.chunks().end as usize;
            model.shard_length(shard, &mean[own.clone()], noise[own].iter().sum())
        });
        let clip = match self.stand_in.clip_norm {
            Some(most) => Clip::to_norm(most, [f64::from(joint_length(lengths)).powi(2)]),
            None => Clip::NONE,
        };
        let order = StepOrder {
            number,
            clip,
            format: self.stand_in.codec().format(Stage::Update),
            seed: 0,
            threads: 1,
            holds_idle: true,
        };
        let mut update = Vec::new();
        for (shard, state) in &mut self.shards {
            let before = state.take().filter(|_| !resets.contains(&shard.chunks().start));
            let own = shard.chunks().map(|index| mean[index as usize].clone()).collect();
            let (step, next) = model.step_shard(shard, before.as_ref(), own, &order)?;
            update.extend(step);
            *state = Some(next);
        }
        Ok(update)
    }
}
