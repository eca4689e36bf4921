//! What one replica chooses to fetch, and what it gives up.

use super::high_water_mark::Mark;
use super::{ABANDON_AFTER, Held, Replica};
use crate::fixtures::{CHARTER, chunks, closing, context, peer, sealed};
use crate::runtime::context::Context;
use crate::runtime::witnesses::Witnesses;
use crate::transfer::{Exchange, Uplink};
use crate::types::anchor::{Anchor, Guard, Order, Proof, Voter, Voters};
use crate::types::chain::Chain;
use crate::types::charter::Staleness;
use crate::types::ids::{FileId, InvitationId};
use crate::wire::message::Testimony;
use crate::{Action, Epoch, Seal};

/// A replica that holds the first state, and has nobody to fetch from.
fn at_genesis() -> (Context, Replica, Seal) {
    let (mut cx, genesis) = (context(peer(0)), Seal::genesis(&CHARTER));
    let mut replica = Replica::new(genesis.clone(), Mark::new(Epoch(0)));
    replica.resume(&mut cx, genesis.clone(), chunks(0.0).into());
    (cx, replica, genesis)
}

#[test]
fn a_state_from_the_disk_is_logged_only_once_the_peer_goes_on_from_it() {
    let (mut cx, mut replica, genesis) = at_genesis();
    let stored = sealed(closing(&genesis, 1, &chunks(1.0)));
    let next = sealed(closing(&stored, 0, &chunks(2.0)));
    let logged = |cx: &mut Context| {
        let seal = |action| if let Action::Log(seal) = action { Some(seal.epoch.0) } else { None };
        Vec::from_iter(cx.actions.drain(..).filter_map(seal))
    };
    replica.is_held_back = true;
    replica.resume(&mut cx, stored, chunks(1.0).into());
    replica.advance(&mut cx, &mut Exchange::default(), None);
    assert!(logged(&mut cx).is_empty());
    replica.chain.extend(vec![next.clone()], Staleness::Zero).unwrap();
    replica.step_to(&mut cx, Held { seal: next, state: chunks(2.0).into(), applied: None });
    assert_eq!(logged(&mut cx), [1, 2]);
}

#[test]
fn a_tip_that_nobody_serves_stays_given_up_when_its_rival_is_given_up_too() {
    let (mut cx, mut replica, genesis) = at_genesis();
    let rivals = [1, 2].map(|term| sealed(closing(&genesis, term, &chunks(term as f32))));
    for rival in &rivals {
        let mut exchange = Exchange::default();
        assert!(!replica.has_given_up(cx.now, rival.rank(), false));
        replica.chain.extend(vec![rival.clone()], Staleness::Zero).unwrap();
        let gave_up = (0..200).any(|_| {
            cx.set_time(cx.now + ABANDON_AFTER / 100);
            let gave_up = replica.fetch(&mut cx, &mut exchange, &[], true, false);
            exchange.sweep(&mut cx, &Uplink::default(), |_| None);
            gave_up
        });
        assert!(gave_up);
    }

    assert!(rivals.iter().all(|rival| replica.has_given_up(cx.now, rival.rank(), false)));
    assert!(!replica.has_given_up(cx.now, rivals[0].rank(), true), "it is worth another try once somebody has it");
}

#[test]
fn a_peer_that_has_just_started_retries_one_tip_without_a_pause_and_only_if_somebody_has_it() {
    let (mut cx, mut replica, genesis) = at_genesis();
    replica.is_held_back = true;
    let tip = sealed(closing(&genesis, 1, &chunks(1.0)));
    let is_given_up = [(); 2].map(|()| {
        replica.chain.extend(vec![tip.clone()], Staleness::Zero).unwrap();
        replica.abandon(&cx);
        cx.set_time(cx.now + ABANDON_AFTER / 100);
        [false, true].map(|has_state| replica.has_given_up(cx.now, tip.rank(), has_state))
    });
    assert_eq!(is_given_up, [[true, false], [true, true]]);
}

#[test]
fn a_straggler_replays_a_few_updates_but_takes_the_state_when_that_is_far_smaller() {
    for (has_announced, behind, downloads) in
        [(true, 3, false), (true, 7, true), (false, 1, false), (false, 3, true), (false, 7, true)]
    {
        let (mut cx, mut replica, genesis) = at_genesis();
        replica.shown = has_announced.then(|| genesis.hash());
        for epoch in 1..=behind {
            let next = sealed(closing(replica.tip(), 1, &chunks(epoch as f32)));
            replica.chain.extend(vec![next], Staleness::Zero).unwrap();
        }
        replica.fetch(&mut cx, &mut Exchange::default(), &[], true, false);
        assert_eq!(replica.target.is_some(), downloads, "{behind} behind");
    }
}

#[test]
fn a_voter_that_is_still_where_two_branches_have_yet_to_part_draws_nobody_to_either() {
    let (mut cx, mut replica, genesis) = at_genesis();
    let old = sealed(closing(&genesis, 1, &chunks(1.0)));
    let head = sealed(closing(&old, 0, &chunks(2.0)));
    let [ours, theirs] = [2, 3].map(|term| sealed(closing(&head, term, &chunks(term as f32 + 1.0))));
    let voter = |index| Voter { peer: peer(index).key, file: FileId(1), invitation: InvitationId(index.into()) };
    let (floor, voters) = (genesis.checkpoint(), Voters::new((0..5).map(voter)));
    let order = Order { era: 1, floor, head: Some(head.rank()), reached: head.epoch, voters };
    let body = cx.anchors.newest().overruled(&CHARTER, order);
    cx.anchors.restore(Anchor { body: body.into(), proof: Proof::Charter });
    replica.resume(&mut cx, head.clone(), chunks(2.0).into());
    replica.step_to(&mut cx, Held { seal: ours, state: chunks(3.0).into(), applied: None });

    let shuns = [&old, &theirs].map(|held| {
        let (newest, held) = (cx.anchors.id(), Some(held.rank()));
        let testimony = Testimony { address: None, newest, held, guard: Guard::One, answer: false };
        (1..3).for_each(|index| Witnesses::on_testimony(&mut cx, peer(index), testimony));
        replica.shuns(&cx, &Chain::new(theirs.clone()))
    });
    assert_eq!(shuns, [true, false]);
}
