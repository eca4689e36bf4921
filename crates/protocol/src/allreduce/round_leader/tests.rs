//! What the leader keeps for many machines of one invitation, each of whom sends as much as one may.

use std::sync::Arc;

use super::*;
use crate::fixtures::{CHARTER, CHUNKS, VERIFIER, chunks, context, info, peer, roster};
use crate::types::layout::SliceId;
use crate::types::progress::Curve;
use crate::types::receipt::{Receipt, Set};
use crate::wire::message::{Counts, Holding};
use crate::*;

const MACHINES: u32 = 20;

/// It does not tell invitations apart, so all count as one.
struct OneInvitation;

impl Passes for OneInvitation {
    fn own(&self) -> Vec<u8> {
        Vec::new()
    }

    fn invitation(&self, _: &PeerKey, _: &[u8]) -> Option<InvitationId> {
        None
    }
}

/// A leader that has had a tally from each machine, as `fill` has made it of an empty one.
fn leader_after(passes: Arc<dyn Passes>, fill: impl Fn(u32, &mut Tally)) -> RoundLeader {
    let (mut cx, parent) = (context(peer(0)), Seal::genesis(&CHARTER));
    cx.passes = passes;
    let plan = Plan::new(parent.hash(), 1, roster(MACHINES));
    let mut leader = RoundLeader::new(&cx, &plan, &parent, Seat(0), &Delegate::new(cx.now), Past::default());
    let terms = Terms { epoch: Epoch(1), bases: &[Hash([1; 32])], chunks: CHUNKS, verifier: VERIFIER };
    for index in 0..MACHINES {
        let (counts, first, extra) = (Counts::default(), Curve::default(), Curve::default());
        let group = GroupTally {
            counts,
            first,
            extra,
            next: Curve::default(),
            median_norm: None,
            is_delivered: false,
            roll: None,
            links: Vec::new(),
            receipt: None,
        };
        let mut tally = Tally { info: info(index, true, 1000), may_own: true, holding: None, group: Some(group) };
        fill(index, &mut tally);
        leader.on_tally(&mut cx, &plan, Seat(index), terms, peer(index), tally);
    }
    leader
}

/// What `count` finds if each machine has an invitation, and if all have one.
fn kept(fill: impl Fn(u32, &mut Tally), count: impl Fn(&RoundLeader) -> usize) -> [usize; 2] {
    [Arc::new(FakePasses) as Arc<dyn Passes>, Arc::new(OneInvitation)].map(|it| count(&leader_after(it, &fill)))
}

#[test]
fn one_invitations_rolls_have_no_more_lines_than_a_roster() {
    let fill = |index: u32, tally: &mut Tally| {
        let roll = (0..MAX_ENTRIES as u32).map(|line| (info(index << 16 | line, false, 0), true));
        tally.group.as_mut().unwrap().roll = Some(roll.collect());
    };
    assert_eq!(kept(fill, |leader| leader.register.present().count()), [MACHINES as usize * MAX_ENTRIES, MAX_ROSTER]);
}

#[test]
fn one_invitations_owners_report_as_many_inputs_as_four_may() {
    let fill = |_, tally: &mut Tally| {
        tally.holding = Some(Holding { slice: SliceId::of(&[0]), inputs: vec![Hash([0; 32]); 1 << 16], voucher: None });
    };
    assert_eq!(kept(fill, |leader| leader.sum.reducer.inputs_held()), [(MACHINES as usize) << 16, 4 << 16]);
}

#[test]
fn one_invitations_receipts_push_its_oldest_out() {
    let fill = |index: u32, tally: &mut Tally| {
        let key = peer(index).key;
        let spans = (0..1 << 15).map(|at| Span { samples: 2 * at..2 * at + 1, state: Hash([1; 32]) }).collect();
        let contributions =
            vec![Contribution { contributor: key, epoch: Epoch(1), spans, loss: None, weight: None, format: None }];
        let sums = Vec::from_iter((0..).zip(chunks(1.0).iter().map(|sum| sum.hash())));
        let voucher = Voucher::sign(key, Set::of_group(&contributions).id(), sums.into(), &FakeSigner(key));
        tally.group.as_mut().unwrap().receipt = Some(Receipt { contributions, vouchers: vec![voucher] });
    };
    assert_eq!(kept(fill, |leader| leader.sum.receipts.iter().count()), [MACHINES as usize, 8]);
}

#[test]
fn a_seal_waits_for_the_members_of_a_leader_that_has_stepped_down_until_they_have_found_the_next() {
    let (mut cx, parent) = (context(peer(0)), Seal::genesis(&CHARTER));
    let plan =
        Plan::new(parent.hash(), 1, Roster::default().succeed((0..8).map(|at| info(at, at < 2, 1000)), Epoch(1)));
    let seat = |index| plan.seat_of(peer(index)).unwrap();
    let mut leader = RoundLeader::new(&cx, &plan, &parent, seat(0), &Delegate::new(cx.now), Past::default());
    let terms = Terms { epoch: Epoch(1), bases: &[Hash([1; 32])], chunks: CHUNKS, verifier: VERIFIER };
    let mut waits_after = |index: u32, heads: Option<u32>| {
        cx.set_time(cx.now + HEARTBEAT);
        (1..8).for_each(|member| cx.heard(peer(member)));
        let group = heads.map(|heads| {
            let (counts, first, extra) = (Counts::default(), Curve::default(), Curve::default());
            let roll = Some((0..heads).map(|at| (info(at, at < 2, 1000), true)).collect());
            GroupTally {
                counts,
                first,
                extra,
                next: Curve::default(),
                median_norm: None,
                is_delivered: false,
                roll,
                links: Vec::new(),
                receipt: None,
            }
        });
        let tally = Tally { info: info(index, true, 1000), may_own: true, holding: None, group };
        leader.on_tally(&mut cx, &plan, seat(index), terms, peer(index), tally);
        leader.attend_stragglers(&mut cx, &plan, Epoch(1), &mut DelayBudget::default());
        leader.awaits_stragglers()
    };
    let waits = [(1, Some(8)), (1, None), (0, Some(4)), (0, Some(8))].map(|(index, heads)| waits_after(index, heads));
    assert_eq!(waits, [false, true, true, false]);
}

#[test]
fn a_successor_keeps_the_plan_that_it_was_told_or_waits_for_every_groups_means() {
    let charter = Charter { codec: swarmstep_tensor::Codec::FITTED, ..Charter::clone(&CHARTER) };
    let ladder = crate::types::schedule::Ladder::new(&charter, 64, None).unwrap();
    let planner = Planner { ladder: &ladder, target: charter.target, staleness: 1, arithmetic: Duration::ZERO };
    let none = Duration::ZERO.into();
    let means = Means {
        is_capped: false,
        speed: BytesPerSecond(1000),
        delay: none,
        serving: none,
        rate: 1.0,
        lag: none,
        tail: None,
        encoding: none,
    };
    let planned = |groups: u32, told| {
        let (mut cx, mut leader) = (context(peer(0)), leader_after(Arc::new(OneInvitation), |_, _| {}));
        (0..groups).for_each(|index| leader.on_means(peer(index), vec![means]));
        leader.forecast.set(cx.now, Outlook::Closing);
        leader.plan_next(&mut cx, &Plan::new(Hash::default(), 1, roster(64)), &planner, told);
        leader.next_schedule
    };
    let whole = planner.plan(&[means; 2]);
    assert!(whole.is_some());
    assert_eq!([planned(1, None), planned(1, whole), planned(2, None)], [None, whole, whole]);
}
