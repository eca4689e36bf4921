//! Bugs that are still open. Each test fails in its last assertion, and its file in `journal/bugs` says why.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Duration;

use serde_json::{Value, json};
use swarmstep_protocol::{
    Body, BytesPerSecond, Charter, Contribution, FakeSigner, Manifest, Peer, Roster, RoundId, Seal, Signer, Span,
    Update, Voucher,
};
use swarmstep_tensor::Hash;

use crate::histories::{Paced, descends, papers, signed};
use crate::swarm::{Letter, PEERS, Swarm, charter, id, uniform};
use crate::{RECOVERY, letter, settled};

/// Enough peers that the deciders are a minority of the voters.
const CROWD: usize = 12;
/// A member that has no seat and no vote, and never checks in.
const VISITOR: usize = 99;
const POISON: f32 = 666.0;
const MINUTE: Duration = Duration::from_secs(60);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn is_backed(peer: &Peer) -> bool {
    peer.snapshot().assurance.has_quorum
}

pub fn wait(swarm: &mut Swarm, time: Duration) {
    swarm.run(time, |_| false, |_, _| {});
}

/// A swarm in which everybody is backed, and a checkpoint has been saved.
pub fn crowd(seed: u64, charter: Charter, peers: usize, batch_time: Duration) -> Swarm {
    let mut swarm = Swarm::of(seed, charter, peers, |_| Box::new(Paced(batch_time)));
    let is_settled = |peer: &Peer| {
        8 * peer.anchors().voters().list().len() > 7 * peers && peer.anchors().saved().is_some() && is_backed(peer)
    };
    assert!(swarm.run(RECOVERY, |swarm| swarm.peers().all(is_settled), |_, _| {}), "an undisturbed swarm settles");
    swarm
}

/// Whether an honest peer adopts wrong weights meanwhile, which the swarm reports by a panic.
fn is_harmed(play: impl FnOnce()) -> bool {
    let Err(panic) = catch_unwind(AssertUnwindSafe(play)) else { return false };
    panic.downcast_ref::<String>().is_some_and(|it| it.contains("the model is harmed")) || resume_unwind(panic)
}

#[test]
#[should_panic(expected = "known issue WRONG 5")]
fn a_backed_epoch_outlasts_cuts_that_keep_its_anchor_from_those_who_voted_for_it() {
    const PEERS: usize = 20;
    fn part(swarm: &mut Swarm, side: impl Fn(usize) -> usize) {
        let sides = Vec::from_iter((0..PEERS).map(side));
        swarm.tamper = Box::new(move |it| (sides[it.from] == sides[it.to]).then_some(it));
    }
    let newest = |swarm: &Swarm| swarm.history.values().max_by_key(|seal| seal.epoch).expect("there is one").clone();
    let backed = |peer: &Peer| peer.snapshot().assurance.backed;
    let is_discarded = |seed| {
        let mut swarm = crowd(seed, charter(), PEERS, ms(2000));
        assert!(swarm.run(RECOVERY, |it| it.peers().all(|peer| backed(peer) == Some(newest(it).rank())), |_, _| {}));
        // Three fast trainers go on alone from the anchored head.
        let fork = newest(&swarm);
        let rivals = Vec::from_iter((0..PEERS).rev().filter(|&index| !fork.deciders.contains(&id(index))).take(3));
        rivals.iter().for_each(|&index| swarm.set_trainer(index, Paced(ms(50))));
        part(&mut swarm, |index| usize::from(rivals.contains(&index)));
        // The others anchor one more epoch. Before word of that has left the leader, they are cut off from it and in two.
        let leader = Cell::new(None);
        let sever = |swarm: &mut Swarm, _: &Letter| {
            leader.set((0..PEERS).find(|&index| swarm.peer(index).anchors().newest().head.closed > fork.closed));
            let side = |index| if rivals.contains(&index) { 2 } else { index % 2 };
            leader.get().into_iter().for_each(|it| part(swarm, |index| if index == it { 3 } else { side(index) }));
        };
        assert!(swarm.run(RECOVERY, |_| leader.get().is_some(), sever));
        let leader = leader.get().expect("it has run until then");
        wait(&mut swarm, ms(300));
        let Some(told) = backed(swarm.peer(leader)) else { return false };
        wait(&mut swarm, ms(30_000));
        part(&mut swarm, |index| usize::from(index == leader));
        rivals.iter().for_each(|&index| swarm.set_trainer(index, Paced(ms(2000))));
        wait(&mut swarm, 2 * MINUTE);
        let saved = &swarm.history[&swarm.peer(rivals[0]).anchors().saved().expect("it was before").rank.seal];
        told.epoch <= saved.epoch && !descends(&swarm, saved, &swarm.history[&told.seal])
    };
    assert!(!(0..6).any(is_discarded), "known issue WRONG 5: what is saved does not descend from a backed epoch");
}

#[test]
#[should_panic(expected = "known issue WRONG 9")]
fn after_a_short_pause_no_epoch_below_the_saved_one_is_told_as_backed() {
    let is_stale = |seed| {
        let mut swarm = crowd(seed, Charter { checkpoint_every: 1, ..charter() }, 8, ms(20));
        (0..100).any(|turn| {
            let paused = turn % 8;
            wait(&mut swarm, ms(1000 + 37 * turn as u64));
            swarm.freeze(paused, ms(1350));
            swarm.run(MINUTE, |swarm| !swarm.is_frozen(paused), |_, _| {});
            let saved = swarm.peers().filter_map(|peer| Some(peer.anchors().saved()?.rank.epoch)).max();
            // Time enough to read its clock and its letters, and to judge anew whether it is backed.
            wait(&mut swarm, ms(10));
            let told = swarm.peer(paused).snapshot();
            told.is_backed() && told.held.is_some_and(|held| Some(held.epoch) < saved)
        })
    };
    assert!(!(0..6).any(is_stale), "known issue WRONG 9: an epoch below the saved one is told as backed");
}

fn round_on(tip: &Seal, term: u32, roster: Option<&Roster>) -> RoundId {
    RoundId(Hash::of_value("round", &(tip.hash(), term, roster)))
}

/// `tip`'s roster, in which nobody but `member` can be dialled. So that is the only decider.
fn ruled_by(member: usize, tip: &Seal) -> Roster {
    let mut members = tip.roster.0.to_vec();
    for card in members.iter_mut().map(|it| &mut it.card) {
        card.contact.address.take_if(|_| card.contact.id != id(member));
        card.uplink = BytesPerSecond(u32::MAX);
    }
    Roster(members.into())
}

/// The child of `tip` that `member` alone makes, with weights of its choice, in the round that it has `mustered` or else
/// in the inherited one.
fn usurped(member: usize, tip: &Seal, mustered: Option<&Roster>) -> Seal {
    let (epoch, spans) = (tip.epoch.next(), vec![Span { samples: 0..64, state: tip.state_root() }]);
    let contribution = Contribution { contributor: id(member).key, epoch, spans, loss: None };
    let set = |inputs: Vec<Hash>, divisor: Option<u64>| Hash::of_value("set", &(inputs, divisor));
    let receipt = Hash::of_value("receipt id", &(contribution.samples(), set(vec![contribution.id()], None)));
    let set = set(vec![receipt], Some(64));
    let sums = Vec::from_iter((0_u32..).zip(uniform(POISON).iter().map(|it| it.hash())));
    let signature = FakeSigner(id(member).key).sign(&Hash::of_value("voucher", &(set, &sums)));
    let voucher = Voucher { owner: id(member).key, set, sums: sums.into(), signature };
    let round = round_on(tip, mustered.is_some().into(), mustered);
    let body = Body {
        epoch,
        closed: tip.closed + 1,
        parent: tip.hash(),
        round,
        lineage: if mustered.is_some() { tip.lineage.fork(round, tip.rank()) } else { tip.lineage.clone() },
        ancestry: tip.next_ancestry(),
        deciders: vec![id(member)],
        bases: vec![tip.state_root()],
        update: Some(Update { groups: vec![vec![contribution]], vouchers: vec![voucher] }),
        state: Manifest::of(&uniform(POISON)),
        ..Body::clone(tip)
    };
    signed(member, body)
}

/// Offers everybody `seal`, and serves its update and its state.
fn impose(swarm: &mut Swarm, member: usize, seal: &Seal) {
    let victims = || (0..CROWD).filter(|&to| to != member);
    victims().for_each(|to| swarm.inject(letter(member, to, papers(&[seal], seal, json!("Inherited")))));
    for _ in 0..20 {
        wait(swarm, ms(100));
        for (index, chunk) in uniform(POISON).into_iter().enumerate() {
            let label = json!({ "Piece": { "root": seal.state_root(), "index": index, "catching_up": true } });
            let piece = Letter { payload: Some(chunk), ..letter(member, 0, json!({ "Chunk": [0, label] })) };
            victims().for_each(|to| swarm.inject(Letter { to, ..piece.clone() }));
        }
    }
}

#[test]
#[should_panic(expected = "known issue HOLE 3")]
fn a_member_that_claims_its_groups_key_and_musters_cannot_replace_the_weights() {
    let succeeds = |seed| {
        let (mut swarm, member) = (crowd(seed, charter(), CROWD, ms(200)), 5);
        assert!(swarm.closes(2, RECOVERY));
        wait(&mut swarm, ms(100));
        let tip = swarm.peer(member).snapshot().tip;
        let (roster, inherited) = (ruled_by(member, &tip), round_on(&tip, 0, None));
        let muster = papers(&[], &tip, json!({ "Mustered": { "term": 1, "roster": roster } }));
        for to in (0..CROWD).filter(|&to| to != member) {
            // One of these views is the member's turn.
            for view in 100..100 + CROWD {
                let redirect = json!({ "Round": [inherited, { "Redirect": [{ "Group": 0 }, view] }] });
                swarm.inject(letter(member, to, redirect));
                swarm.inject(letter(member, to, muster.clone()));
            }
        }
        let seal = usurped(member, &tip, Some(&roster));
        is_harmed(|| impose(&mut swarm, member, &seal))
    };
    assert!(!(0..10).any(succeeds), "known issue HOLE 3: an honest peer has adopted a member's weights");
}

#[test]
#[should_panic(expected = "known issue HOLE 3")]
fn a_member_that_sends_a_roll_of_others_cards_cannot_replace_the_weights() {
    let succeeds = |seed| {
        let (mut swarm, member) = (crowd(seed, charter(), CROWD, ms(200)), 5);
        let is_ruled = |seal: &Seal| seal.roster.0.iter().filter(|it| it.card.contact.address.is_some()).count() <= 2;
        // The member hosts no key. It follows each group's tally with one of its own.
        let tap = |swarm: &mut Swarm, sent: &Letter| {
            let mut tally = json!(sent.message);
            let group = tally.pointer_mut("/Round/1/Tally/group").filter(|it| it["roll"].is_array());
            let Some(mut group) = group.map(Value::take) else { return };
            let roster = ruled_by(member, &swarm.peer(member).snapshot().tip);
            let Some(own) = roster.0.iter().find(|it| it.card.contact.id == id(member)) else { return };
            group["roll"] = json!(Vec::from_iter(roster.0.iter().map(|it| (&it.card, true))));
            (group["first"], group["extra"]) = (json!([]), json!([]));
            ["offered", "complete", "named"].into_iter().for_each(|count| group["counts"][count] = json!(0));
            tally["Round"][1]["Tally"] = json!({ "card": own.card, "may_own": false, "group": group });
            swarm.post_later(letter(member, sent.to, tally));
        };
        swarm.run(MINUTE / 3, |swarm| swarm.peers().all(|peer| is_ruled(&peer.snapshot().tip)), tap) && {
            let seal = usurped(member, &swarm.peer(0).snapshot().tip, None);
            is_harmed(|| impose(&mut swarm, member, &seal))
        }
    };
    assert!(!(0..10).any(succeeds), "known issue HOLE 3: an honest peer has adopted a member's weights");
}

#[test]
#[should_panic(expected = "known issue HOLE 3")]
fn a_visitor_that_is_first_with_a_true_seal_cannot_make_a_peer_follow_its_own() {
    let succeeds = |seed| {
        let (mut swarm, mut is_followed) = (settled(seed), None);
        let tap = |swarm: &mut Swarm, sent: &Letter| {
            let tip = swarm.peer(sent.from).snapshot().tip;
            if is_followed.is_some() || swarm.peer(sent.to).snapshot().tip.hash() != tip.parent {
                return;
            }
            let mut own = tip.roster.0[0].clone();
            own.card.contact.id = id(VISITOR);
            let roster = Roster([own].into());
            let (round, seal) =
                (json!({ "Mustered": { "term": 1, "roster": roster } }), usurped(VISITOR, &tip, Some(&roster)));
            swarm.inject(letter(VISITOR, sent.to, papers(&[&tip], &tip, round)));
            swarm.inject(letter(VISITOR, sent.to, papers(&[&seal], &seal, json!("Inherited"))));
            is_followed = Some(swarm.peer(sent.to).snapshot().tip.hash() == seal.hash());
        };
        swarm.run(MINUTE / 12, |_| false, tap);
        is_followed.expect("a seal was made")
    };
    assert!(!(0..10).any(succeeds), "known issue HOLE 3: a peer follows a seal that a visitor alone has signed");
}

#[test]
#[should_panic(expected = "known issue HOLE 11")]
fn an_owners_false_sum_within_the_limit_is_never_applied() {
    let succeeds = |member: usize| {
        let mut swarm = settled(member as u64);
        swarm.false_owner = Some((member, 0.5));
        is_harmed(|| _ = swarm.closes(5, MINUTE))
    };
    assert!(!(0..PEERS).any(succeeds), "known issue HOLE 11: honest peers have applied a false sum");
}

#[test]
#[should_panic(expected = "known issue LATE 3")]
fn one_pair_that_cannot_connect_leaves_everybody_backed() {
    let is_unbacked = |seed| {
        let mut swarm = crowd(seed, charter(), 8, ms(500));
        swarm.tamper = Box::new(|it| Some(it).filter(|it| ![(2, 5), (5, 2)].contains(&(it.from, it.to))));
        wait(&mut swarm, MINUTE);
        (0..480).any(|_| {
            wait(&mut swarm, ms(500));
            !swarm.peers().all(is_backed)
        })
    };
    assert!(!(0..6).any(is_unbacked), "known issue LATE 3: over a minute later a peer is not backed");
}

#[test]
#[should_panic(expected = "known issue LATE 6")]
fn a_peer_with_an_empty_disk_is_backed_before_it_has_fetched_every_handover() {
    const HANDOVERS: usize = 100;
    let mut swarm = crowd(0, charter(), 6, ms(1000));
    for voters in [5, 6].into_iter().cycle().take(HANDOVERS) {
        swarm.tamper = Box::new(move |it| Some(it).filter(|it| it.from < voters && it.to < voters));
        assert!(swarm.run(RECOVERY, |swarm| swarm.peer(0).anchors().voters().list().len() == voters, |_, _| {}));
    }
    swarm.restart(5, None);
    let mut fetched = BTreeSet::new();
    let count = |_: &mut Swarm, sent: &Letter| {
        let anchors = &json!(sent.message)["Anchoring"]["News"]["anchors"];
        fetched.extend(anchors.as_array().filter(|_| sent.to == 5).into_iter().flatten().map(Value::to_string));
    };
    assert!(swarm.run(RECOVERY, |swarm| is_backed(swarm.peer(5)), count));
    assert!(fetched.len() < HANDOVERS, "known issue LATE 6: it first took {} anchors", fetched.len());
}

#[test]
#[should_panic(expected = "known issue LATE 10")]
fn two_peers_that_barely_run_cost_ten_others_less_than_four_epochs_in_five() {
    let is_slowed = |pause_ms| {
        let mut swarm = crowd(pause_ms, charter(), CROWD, ms(500));
        let closed = |swarm: &Swarm| swarm.peer(0).snapshot().tip.closed;
        let began = closed(&swarm);
        wait(&mut swarm, MINUTE / 2);
        let (before, end) = (closed(&swarm), swarm.now + MINUTE);
        while swarm.now < end {
            [10, 11].into_iter().for_each(|index| swarm.freeze(index, ms(pause_ms)));
            wait(&mut swarm, ms(pause_ms + pause_ms / 100));
        }
        5 * (closed(&swarm) - before) < 2 * (before - began)
    };
    assert!(
        ![1200, 1000, 900, 1100, 1300, 800].into_iter().any(is_slowed),
        "known issue LATE 10: the swarm is slowed fivefold"
    );
}
