//! Bugs that are still open. Each test fails in its last assertion, and its file in `journal/bugs` says why.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Duration;

use serde_json::json;
use swarmstep_protocol::{Charter, Peer, Roster};

use crate::histories::{Paced, papers};
use crate::shortcuts::{HANDOVERS, age, anchors_until_backed};
use crate::sieges::usurped;
use crate::swarm::{Letter, PEERS, Swarm, charter, id};
use crate::{RECOVERY, letter, settled};

/// A member that has no seat and no vote, and never checks in.
const VISITOR: usize = 99;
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
pub fn is_harmed(play: impl FnOnce()) -> bool {
    let Err(panic) = catch_unwind(AssertUnwindSafe(play)) else { return false };
    panic.downcast_ref::<String>().is_some_and(|it| it.contains("the model is harmed")) || resume_unwind(panic)
}

/// A status asks no voter, unlike the reads in `reads.rs`. This goes on until one has been stale.
#[test]
fn after_a_short_pause_a_backed_epoch_need_not_be_the_newest_but_is_in_the_history() {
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
            let Some(held) = told.held.as_ref().filter(|_| told.is_backed()) else { return false };
            let newest = swarm.peers().map(|peer| peer.snapshot().tip).max_by_key(|tip| tip.epoch).unwrap();
            assert!(newest.descends_from(held.rank()));
            assert!(told.assurance.saved.is_none_or(|saved| newest.descends_from(saved.rank)));
            Some(held.epoch) < saved
        })
    };
    assert!((0..6).any(is_stale), "no pause has brought a stale answer, so the limit was not put to the test");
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
            own.info.contact.id = id(VISITOR);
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

/// Peer 2 reaches only peer 0, and peer 0 everybody but peer 5. So the way from 2 to 5 has two peers on it.
#[test]
#[should_panic(expected = "known issue LATE 3")]
fn a_pair_that_no_one_peer_can_join_leaves_everybody_backed() {
    let is_broken = |one, other| one == 2 && other != 0 || (one, other) == (0, 5);
    let is_unbacked = |seed| {
        let mut swarm = crowd(seed, charter(), 8, ms(500));
        swarm.tamper =
            Box::new(move |it| Some(it).filter(|it| !is_broken(it.from, it.to) && !is_broken(it.to, it.from)));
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
fn without_the_founder_a_peer_with_an_empty_disk_is_backed_before_it_has_fetched_every_handover() {
    let mut swarm = crowd(0, charter(), 7, ms(1000));
    swarm.freeze(0, 1000 * MINUTE);
    age(&mut swarm, 1..7, HANDOVERS);
    let fetched = anchors_until_backed(&mut swarm, 6);
    assert!(fetched < HANDOVERS, "known issue LATE 6: it first took {fetched} anchors");
}
