//! Which optimizer state a keeper goes on from.

use std::sync::Arc;

use swarmstep_tensor::{Hash, Model, Role, Tensor};

use crate::allreduce::keeper::Keeper;
use crate::fixtures::*;
use crate::runtime::context::Context;
use crate::types::chain::Chain;
use crate::*;

/// Peer 0, which keeps the first of two shards of one chunk each.
struct Rig {
    cx: Context,
    keeper: Keeper,
    chain: Chain,
}

fn state(name: &str) -> Hash {
    Hash::of(name.as_bytes())
}

impl Rig {
    /// It has one sealed step behind it, which left the state "first".
    fn new() -> Self {
        let (mut cx, genesis) = (context(peer(0)), Seal::genesis(&CHARTER));
        let tensors = vec![Tensor::new("bias", &[CHUNKS.into()], 0)];
        let model = Model::new(tensors, vec![Role::Vector.group()], *CHARTER.model.schedule());
        cx.shards = Arc::from(model.with_chunk_len(1).shards());
        let mut rig = Self { cx, keeper: Keeper::new(&genesis), chain: Chain::new(genesis) };
        assert_eq!(rig.step(rig.next_set(), 1.0, Some("first")), None);
        rig.seal(rig.next_body());
        rig
    }

    /// Its update has the chunks of value 1.
    fn next_body(&self) -> Body {
        closing(self.chain.tip(), 1, &chunks(2.0))
    }

    fn next_set(&self) -> Hash {
        self.next_body().update.unwrap().vouchers[0].set
    }

    fn seal(&mut self, body: Body) {
        self.chain.extend(vec![sealed(body)], Staleness::Zero).unwrap();
        self.leave_round();
    }

    fn leave_round(&mut self) {
        self.keeper.follow(peer(0).key, &self.chain);
    }

    /// Has a step give a chunk of this value and the state `next`, or fail. Gives the state that it began from.
    fn step(&mut self, set: Hash, value: f32, next: Option<&str>) -> Option<Hash> {
        let parts = |_: &Context, shard| Some(ShardParts { shard, columns: Vec::new(), divisor: Samples(1).into() });
        assert!(self.keeper.step(&mut self.cx, (set, None), (&[0], 1), parts).is_none());
        let Some(Action::Run(job, Work::Optimize { state: before, .. })) = self.cx.actions.pop_back() else {
            panic!("no step was begun")
        };
        let output = next.map(|next| [chunks(value).remove(0), Payload::hollow(state(next))]);
        self.keeper.on_finished(&self.cx, job, output.as_ref().map(|output| &output[..]));
        before.map(|before| before.hash())
    }

    fn goes_on_from(mut self) -> Option<Hash> {
        self.step(Hash::of(b"any set"), 1.0, Some("last"))
    }
}

#[test]
fn only_the_state_of_the_sealed_set_is_kept_though_another_was_stepped_later() {
    let mut rig = Rig::new();
    rig.step(rig.next_set(), 1.0, Some("sealed"));
    assert_eq!(rig.step(Hash::of(b"larger set"), 1.0, Some("unsealed")), Some(state("first")));
    rig.seal(rig.next_body());
    assert_eq!(rig.goes_on_from(), Some(state("sealed")));
}

#[test]
fn neither_an_abandoned_round_nor_a_skip_changes_a_keepers_state() {
    let mut rig = Rig::new();
    rig.step(rig.next_set(), 1.0, Some("abandoned"));
    rig.leave_round();
    assert_eq!(rig.step(rig.next_set(), 1.0, Some("skipped")), Some(state("first")));
    rig.seal(skipping(rig.chain.tip(), 1, Epoch(5)));
    assert_eq!(rig.goes_on_from(), Some(state("first")));
}

#[test]
fn a_keeper_whose_chunks_were_not_sealed_starts_from_zero() {
    let mut rig = Rig::new();
    rig.step(rig.next_set(), 7.0, Some("replaced"));
    rig.seal(rig.next_body());
    assert_eq!(rig.goes_on_from(), None);
}

#[test]
fn a_keeper_that_misses_an_update_starts_from_zero() {
    let mut rig = Rig::new();
    rig.seal(rig.next_body());
    assert_eq!(rig.goes_on_from(), None);
}

#[test]
fn a_keeper_takes_no_state_to_another_branch() {
    let mut rig = Rig::new();
    rig.seal(closing(&Seal::genesis(&CHARTER), 2, &chunks(3.0)));
    assert_eq!(rig.goes_on_from(), None);
}

#[test]
fn a_failed_step_is_tried_again_from_zero_before_it_is_reported() {
    let mut rig = Rig::new();
    assert_eq!((rig.step(rig.next_set(), 1.0, None), rig.keeper.report().has_failed), (Some(state("first")), false));
    assert_eq!((rig.step(rig.next_set(), 1.0, None), rig.keeper.report().has_failed), (None, true));
}

#[test]
fn a_step_that_was_begun_early_is_taken_again_if_the_true_parts_are_others() {
    let mut rig = Rig::new();
    let set = rig.next_set();
    let mut step = |value: f32| {
        let parts = |_: &Context, shard| Some(ShardParts { shard, columns: vec![chunks(value)], divisor: Samples(1).into() });
        let done = rig.keeper.step(&mut rig.cx, (set, None), (&[0], 1), parts);
        if let Some(Action::Run(job, _)) = rig.cx.actions.pop_back() {
            rig.keeper.on_finished(&rig.cx, job, Some(&[chunks(value).remove(0), Payload::hollow(state("next"))]));
        }
        done.map(|done| done[0].1.hash())
    };
    let of = |value| Some(chunks(value)[0].hash());
    assert_eq!([step(1.0), step(1.0), step(2.0), step(2.0)], [None, of(1.0), None, of(2.0)]);
}
