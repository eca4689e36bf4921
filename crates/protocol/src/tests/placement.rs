//! How shards are dealt from round to round.

use std::sync::Arc;

use swarmstep_tensor::{Codec, Hash, Model, Shard};

use crate::allreduce::placement::{Candidate, Placement};
use crate::fixtures::*;
use crate::types::ids::Seat;
use crate::types::plan::Plan;
use crate::*;

const FIBRE: u32 = 37_000_000;
const CABLE: u32 = 4_000_000;

/// A run of 300M parameters. Of its peers every fourth has fibre.
struct Swarm {
    charter: Charter,
    shards: Arc<[Shard]>,
    vouchers: Vec<Voucher>,
    rounds: u32,
    /// Who has a processor that is 30 times slower.
    slow: Option<u32>,
}

fn measured(index: u32) -> PeerInfo {
    info(index, true, if index.is_multiple_of(4) { FIBRE } else { CABLE })
}

fn moves(before: &[u32], after: &[u32]) -> usize {
    before.iter().zip(after).filter(|(before, after)| before != after).count()
}

fn shards_of(keepers: &[u32], peer: u32) -> usize {
    keepers.iter().filter(|&&keeper| keeper == peer).count()
}

impl Swarm {
    fn new() -> Self {
        let matrix = |at: u64| (format!("layer.{at}"), vec![if at.is_multiple_of(3) { 4096 } else { 1024 }, 1024]);
        let model = Model::for_owners((0..144).map(matrix), *CHARTER.model.schedule());
        let shards = model.shards().into();
        let charter = Charter { model, codec: Codec::FITTED, ..Charter::clone(&CHARTER) };
        Self { charter, shards, vouchers: Vec::new(), rounds: 0, slow: None }
    }

    /// Seals a round of these peers, and gives each shard's keeper.
    fn round(&mut self, present: impl Iterator<Item = PeerInfo>) -> Vec<u32> {
        self.rounds += 1;
        let plan = Plan::new(Hash::of_value("parent", &self.rounds), 0, Roster::default().succeed(present, Epoch(0)));
        let placement =
            Placement::new(&self.charter, self.shards.clone(), &plan, &self.vouchers).after(u64::from(self.rounds - 1));
        let index = |seat| plan.contact(seat).id.incarnation as u32;
        let candidate = |&seat: &Seat| {
            let slowness = Some(if self.slow == Some(index(seat)) { 15.0 } else { 0.5 });
            Candidate { seat, uplink: plan.info(seat).uplink, slowness }
        };
        let layout = placement.deal(&Vec::from_iter(placement.candidates.iter().map(candidate)), None);
        let voucher = |(seat, slice): (Seat, Vec<u32>)| {
            let sums = slice.into_iter().map(|chunk| (chunk, Hash::default())).collect();
            Voucher::sign(plan.contact(seat).id.key, Hash::default(), sums, VERIFIER)
        };
        self.vouchers = layout.slices().into_iter().map(voucher).collect();
        let keeper = |shard: &Shard| {
            let keeper = layout.owner(shard.chunks().start);
            assert!(shard.chunks().all(|chunk| layout.owner(chunk) == keeper), "a shard is split");
            index(keeper)
        };
        self.shards.iter().map(keeper).collect()
    }
}

#[test]
fn the_shards_whose_sums_come_last_go_to_quick_keepers_though_slow_ones_have_others() {
    let (mut swarm, is_fibre) = (Swarm::new(), |keeper: &u32| keeper.is_multiple_of(4));
    let mut keepers = swarm.round((0..64).map(measured));
    for _ in 0..3 {
        assert!(!keepers.iter().all(is_fibre) && keepers.iter().rev().take(8).all(is_fibre), "{keepers:?}");
        let leaver = keepers[keepers.len() - 1];
        let staying =
            Vec::from_iter((0..64).filter(|index| *index != leaver && (!is_fibre(index) || keepers.contains(index))));
        keepers = swarm.round(staying.into_iter().map(measured));
    }
}

#[test]
fn under_churn_and_jitter_only_the_shards_of_those_who_leave_move() {
    let mut swarm = Swarm::new();
    let mut keepers = swarm.round((0..320).map(measured));
    assert!((40..=64).contains(&swarm.vouchers.len()), "{} keepers", swarm.vouchers.len());
    for first in 1..200 {
        let jittered = |index| info(index, true, measured(index).uplink.0 / 100 * (85 + (index * 7 + first * 11) % 30));
        let next = swarm.round((first..first + 320).map(jittered));
        assert_eq!(moves(&keepers, &next), shards_of(&keepers, first - 1), "round {first}");
        keepers = next;
    }
    assert!((40..=64).contains(&swarm.vouchers.len()), "{} keepers", swarm.vouchers.len());
}

#[test]
fn a_keeper_that_is_a_little_too_slow_is_relieved_after_the_first_step_and_not_later() {
    let is_relieved = |steps: u32, percent: u32| {
        let mut swarm = Swarm::new();
        let mut before = Vec::new();
        (0..steps).for_each(|_| before = swarm.round((0..320).map(measured)));
        let left = |index| if before[0] == index { percent } else { 100 };
        let after = swarm.round((0..320).map(|index| info(index, true, measured(index).uplink.0 / 100 * left(index))));
        shards_of(&after, before[0]) < shards_of(&before, before[0])
    };
    let [first, later] = [1, 3].map(|steps| (1..20).rev().find(|twentieths| is_relieved(steps, 5 * twentieths)));
    assert!(later.is_some() && first > later, "at {first:?} and {later:?} twentieths of its uplink");
}

#[test]
fn a_blind_deal_and_a_lone_founders_are_each_mended_in_one_round() {
    for first_peers in [320, 1] {
        let mut swarm = Swarm::new();
        swarm.round((0..first_peers).map(|index| info(index, true, 0)));
        let keepers = swarm.round((0..320).map(measured));
        for peer in 0..320_u32 {
            assert!(shards_of(&keepers, peer) <= if peer.is_multiple_of(4) { 6 } else { 1 }, "{peer}: {keepers:?}");
        }
        assert_eq!(moves(&keepers, &swarm.round((0..320).map(measured))), 0);
    }
}

#[test]
fn a_keeper_with_a_slow_processor_gives_its_shards_up_and_no_other_does() {
    let mut swarm = Swarm::new();
    let before = swarm.round((0..320).map(measured));
    swarm.slow = Some(before[0]);
    let after = swarm.round((0..320).map(measured));
    assert_eq!((shards_of(&after, before[0]), moves(&before, &after)), (0, shards_of(&before, before[0])));
}

#[test]
fn a_lone_peer_keeps_every_shard_though_it_cannot_be_dialled() {
    let mut swarm = Swarm::new();
    for _ in 0..2 {
        assert_eq!(swarm.round([info(9, false, 0)].into_iter()), [9; 144]);
    }
}

#[test]
fn in_a_lone_group_each_keeper_but_a_weak_one_sums_its_own_chunks() {
    let mut swarm = Swarm::new();
    let present = |count| (0..count).map(|index| info(index, true, if index == 0 { CABLE / 4 } else { CABLE }));
    let keepers = swarm.round(present(10));
    let summers = |count| {
        let plan = Plan::new(Hash::default(), 0, Roster::default().succeed(present(count), Epoch(0)));
        let layout =
            Placement::new(&swarm.charter, swarm.shards.clone(), &plan, &swarm.vouchers).for_lone_group(&plan)?;
        let owner = |shard: &Shard| plan.contact(layout.owner(shard.chunks().start)).id.incarnation as u32;
        Some(Vec::from_iter(swarm.shards.iter().map(owner)))
    };
    assert!(shards_of(&keepers, 0) > 0);
    assert!(keepers.iter().zip(summers(10).unwrap()).all(|(&keeper, summer)| (summer == keeper) == (keeper != 0)));
    assert_eq!(summers(300), None);
}

#[test]
fn members_that_cannot_be_dialled_keep_shards_only_in_a_lone_group_and_as_far_as_they_can_be_fed() {
    let hidden_share = |count: u32, dialable_uplink| {
        let present =
            (0..count).map(|index| info(index, index % 4 == 0, if index % 4 == 0 { dialable_uplink } else { CABLE }));
        Swarm::new().round(present).iter().filter(|&&keeper| keeper % 4 != 0).count() * 100 / 144
    };
    let shares = [hidden_share(12, FIBRE), hidden_share(12, CABLE), hidden_share(320, FIBRE)];
    assert!(shares[0] > 60 && (20..60).contains(&shares[1]) && shares[2] == 0, "{shares:?}");
}

#[test]
fn a_keeper_that_has_proved_three_times_as_fast_gets_more_of_a_new_deal() {
    let (swarm, roster) =
        (Swarm::new(), Roster::default().succeed((0..6).map(|index| info(index, true, FIBRE)), Epoch(0)));
    let placement = Placement::new(&swarm.charter, swarm.shards, &Plan::new(Hash::default(), 0, roster), &[]);
    let candidate = |seat| Candidate {
        seat: Seat(seat),
        uplink: BytesPerSecond(FIBRE),
        slowness: Some(if seat == 0 { 0.3 } else { 0.9 }),
    };
    let layout = placement.deal(&Vec::from_iter((0..6).map(candidate)), None);
    assert!(layout.slice_of(Seat(0)).len() > 3 * layout.slice_of(Seat(1)).len() / 2);
}
