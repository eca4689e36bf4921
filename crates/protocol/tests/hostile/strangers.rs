//! An open run, in which the attacks that any other member can bring off come from a stranger.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use swarmstep_protocol::{Charter, FakePasses, InvitationId, Message, Passes, Peer, PeerKey, Roster, Wait};

use crate::forger::kind;
use crate::handovers::Attack;
use crate::histories::{Paced, papers};
use crate::known_issues::wait;
use crate::sieges::{CROWD, Forgery, MEMBER, Siege, usurped};
use crate::swarm::{Letter, Swarm, charter, id};
use crate::{RECOVERY, cost_of, edited, letter, strike};

const MINUTE: Duration = Duration::from_secs(60);
const BATCH_TIME: Duration = Duration::from_millis(200);

/// These peers are strangers, and so is anybody who is not in the swarm.
pub struct Tiers {
    pub strangers: Range<usize>,
    pub share_an_invitation: bool,
}

impl Passes for Tiers {
    fn own(&self) -> Vec<u8> {
        Vec::new()
    }

    fn invitation(&self, peer: &PeerKey, _: &[u8]) -> Option<InvitationId> {
        self.admitted_with(peer).filter(|_| self.admitted_with_vote(peer))
    }

    fn member(&self, peer: &PeerKey, _: &[u8]) -> Option<InvitationId> {
        self.admitted_with(peer)
    }

    fn admitted_with(&self, peer: &PeerKey) -> Option<InvitationId> {
        let is_shared = self.share_an_invitation && !self.admitted_with_vote(peer);
        if is_shared { Some(InvitationId(7)) } else { FakePasses.admitted_with(peer) }
    }

    fn admitted_with_vote(&self, peer: &PeerKey) -> bool {
        (0..CROWD).any(|index| id(index).key == *peer && !self.strangers.contains(&index))
    }
}

pub fn open_charter() -> Charter {
    let mut charter = charter();
    charter.clauses.open = true;
    charter
}

/// A swarm of [`CROWD`], in which the trusted vote and a checkpoint has been saved.
fn among(seed: u64, tiers: Tiers) -> Swarm {
    let (trusted, passes) = (CROWD - tiers.strangers.len(), Arc::new(tiers));
    let mut swarm = Swarm::of(seed, open_charter(), CROWD, |_| Box::new(Paced(BATCH_TIME))).with_passes(passes.clone());
    (0..CROWD).for_each(|index| swarm.disk(index).passes = Some(passes.clone()));
    let is_settled = |peer: &Peer| peer.anchors().voters().list().len() == trusted && peer.anchors().saved().is_some();
    assert!(swarm.run(RECOVERY, |swarm| is_settled(swarm.peer(0)), |_, _| {}) && seals(&mut swarm, 3, RECOVERY));
    swarm
}

fn with_strangers(seed: u64, strangers: Range<usize>) -> Swarm {
    among(seed, Tiers { strangers, share_an_invitation: false })
}

pub fn newest(swarm: &Swarm) -> u64 {
    swarm.peer(0).snapshot().tip.closed
}

pub fn seals(swarm: &mut Swarm, more: u64, limit: Duration) -> bool {
    let goal = newest(swarm) + more;
    swarm.run(limit, |swarm| newest(swarm) >= goal, |_, _| {})
}

/// Has the `liars` change each of their check-ins.
pub fn lie(swarm: &mut Swarm, liars: Range<usize>, edit: impl Fn(&mut Value) + 'static) {
    swarm.tamper = Box::new(move |sent| {
        let is_theirs = liars.contains(&sent.from) && kind(&sent.message) == "Round.CheckIn";
        is_theirs.then(|| edited(&sent, "/Round/1/CheckIn", &edit)).flatten().or(Some(sent))
    });
}

#[test]
fn strangers_with_the_best_uplinks_contribute_and_get_no_role() {
    let (strangers, mut said) = (4..CROWD, BTreeSet::new());
    let mut swarm = with_strangers(0, strangers.clone());
    lie(&mut swarm, strangers.clone(), |check_in| check_in["entry"]["info"]["uplink"] = json!(u32::MAX));
    let goal = newest(&swarm) + 20;
    let tap = |_: &mut Swarm, sent: &Letter| {
        assert!(!strangers.contains(&sent.to) || kind(&sent.message) != "Chunk.Part", "a stranger owns chunks");
        if strangers.contains(&sent.from) && matches!(sent.message, Message::Round(..)) {
            said.insert(kind(&sent.message));
        }
    };
    assert!(swarm.run(MINUTE, |swarm| newest(swarm) >= goal, tap));
    assert_eq!(Vec::from_iter(said), ["Round.CheckIn"]);
    let contributors = swarm.history.values().flat_map(|seal| seal.update.iter().flat_map(|it| it.contributions()));
    assert_eq!(BTreeSet::from_iter(contributors.map(|it| it.contributor)).len(), CROWD);
    for stranger in strangers {
        assert!(swarm.history.values().all(|seal| !seal.deciders.contains(&id(stranger))));
        assert!(swarm.disk(stranger).states.values().all(|(stored, _)| !stored.checkpoint), "it is a holder");
    }
}

#[test]
fn a_strangers_false_sums_are_never_applied() {
    let mut swarm = with_strangers(0, 4..CROWD);
    for stranger in 4..CROWD {
        swarm.false_owner = Some((stranger, 0.5));
        assert!(swarm.closes(5, MINUTE));
    }
}

#[test]
fn a_stranger_that_says_it_is_trusted_loses_its_seat() {
    let mut swarm = with_strangers(0, MEMBER..MEMBER + 1);
    lie(&mut swarm, MEMBER..MEMBER + 1, |check_in| check_in["entry"]["info"]["flags"] = json!(0));
    assert!(seals(&mut swarm, 10, MINUTE));
    assert!(swarm.peer(0).snapshot().tip.roster.0.iter().all(|it| it.info.contact.id != id(MEMBER)));
}

#[test]
fn a_stranger_that_is_first_with_a_true_seal_cannot_make_a_peer_follow_its_own() {
    for seed in 0..5 {
        let mut swarm = with_strangers(seed, MEMBER..MEMBER + 1);
        strike(&mut swarm, |swarm, sent| {
            let tip = swarm.peer(sent.from).snapshot().tip;
            (swarm.peer(sent.to).snapshot().tip.hash() == tip.parent && sent.to != MEMBER).then_some(())?;
            let roster = Roster(tip.roster.0.iter().filter(|it| it.info.is_stranger()).cloned().collect());
            let (round, seal) =
                (json!({ "Mustered": { "term": 1, "roster": roster } }), usurped(MEMBER, &tip, Some(&roster)));
            swarm.inject(letter(MEMBER, sent.to, papers(&[&tip], &tip, round)));
            swarm.inject(letter(MEMBER, sent.to, papers(&[&seal], &seal, json!("Inherited"))));
            assert_ne!(swarm.peer(sent.to).snapshot().tip.hash(), seal.hash(), "seed {seed}");
            Some(())
        });
    }
}

#[test]
fn a_stranger_can_neither_scatter_the_voters_nor_impose_its_weights_while_no_anchor_is_made() {
    for forgery in [Forgery::NoParent, Forgery::WrongState] {
        let mut siege = Siege::of(with_strangers(0, MEMBER..MEMBER + 1));
        siege.stop_anchors();
        siege.scatter();
        assert!(!siege.succeeds(forgery), "an honest peer has adopted a stranger's weights");
    }
}

#[test]
fn a_newcomer_that_has_met_only_a_stranger_waits_for_a_trusted_peer_and_adopts_nothing() {
    const NEWCOMER: usize = MEMBER + 1;
    let strangers = MEMBER..NEWCOMER + 1;
    let mut swarm = with_strangers(0, strangers.clone());
    let passes = move |ends: [usize; 2]| !ends.contains(&NEWCOMER) || ends.iter().all(|end| strangers.contains(end));
    swarm.tamper = Box::new(move |sent| Some(sent).filter(|sent| passes([sent.from, sent.to])));
    wait(&mut swarm, Duration::from_secs(1));
    let passes = swarm.disk(NEWCOMER).passes.take();
    swarm.restart(NEWCOMER, None);
    swarm.disk(NEWCOMER).passes = passes;
    swarm.reboot(NEWCOMER);
    wait(&mut swarm, MINUTE);
    assert_eq!(swarm.peer(NEWCOMER).snapshot().assurance.waits, Some(Wait::Trusted));
    assert!(!Siege::of(swarm).succeeds(Forgery::NoParent), "the newcomer has adopted a stranger's weights");
}

#[test]
fn strangers_wait_for_the_trusted_and_go_on_once_those_are_back() {
    let mut swarm = with_strangers(0, 4..CROWD);
    (0..4).for_each(|index| swarm.freeze(index, 2 * MINUTE));
    let before = swarm.history.len();
    wait(&mut swarm, MINUTE);
    assert_eq!(swarm.history.len(), before, "strangers have sealed");
    assert!((4..CROWD).all(|index| swarm.peer(index).snapshot().assurance.waits == Some(Wait::Trusted)));
    assert!(swarm.closes(5, RECOVERY));
}

#[test]
fn a_stranger_cannot_drop_voters_that_cannot_be_dialled() {
    let mut swarm = with_strangers(0, MEMBER..MEMBER + 1);
    swarm.freeze(MEMBER, 100 * MINUTE);
    // Only the connections that they have opened reach them, and the stranger says that it is their leader.
    swarm.tamper = Box::new(|sent| Some(sent).filter(|it| it.to < 9 || it.from == MEMBER));
    let mut attack = Attack { swarm, victims: (0..CROWD).filter(|&index| index != MEMBER).collect() };
    attack.hand_over(10, &Vec::from_iter(0..9));
    assert_eq!(attack.voters().list().len(), CROWD - 1);
}

#[test]
fn any_number_of_a_strangers_machines_have_one_seat_and_stall_nothing() {
    let mut swarm = among(0, Tiers { strangers: 4..CROWD, share_an_invitation: true });
    lie(&mut swarm, 4..CROWD, |check_in| check_in["entry"]["info"]["uplink"] = json!(u32::MAX));
    let before = swarm.history.keys().copied().collect::<BTreeSet<_>>();
    assert!(seals(&mut swarm, 30, MINUTE));
    for seal in swarm.history.values().filter(|seal| !before.contains(&seal.hash())) {
        assert_eq!(seal.roster.0.iter().filter(|it| it.info.is_stranger()).count(), 1);
    }
}

#[test]
fn peers_that_a_stranger_has_invented_get_no_seats() {
    let mut swarm = with_strangers(0, MEMBER..MEMBER + 1);
    let tap = |swarm: &mut Swarm, sent: &Letter| {
        let mut tally = json!(sent.message);
        let Some(said) = tally.pointer_mut("/Round/1/Tally").filter(|it| it["group"]["roll"].is_array()) else {
            return;
        };
        let tip = swarm.peer(0).snapshot().tip;
        let Some(own) = tip.roster.0.iter().find(|it| it.info.is_stranger()) else { return };
        let invent = |index: usize| {
            let mut guest = json!(own.info);
            (guest["contact"]["id"], guest["invitation"]) = (json!(id(index)), json!(index));
            (guest, true)
        };
        (said["info"], said["group"]["roll"]) = (json!(own.info), json!(Vec::from_iter((20..40).map(invent))));
        swarm.post_later(letter(MEMBER, sent.to, tally));
    };
    assert!(!swarm.run(MINUTE / 2, |swarm| swarm.peer(0).snapshot().tip.roster.0.len() > CROWD, tap));
}

#[test]
fn an_owner_keeps_no_false_sums_for_a_stranger() {
    let mut swarm = with_strangers(0, 4..CROWD);
    strike(&mut swarm, |swarm, sent| {
        (json!(sent.message)["Chunk"][1]["Part"]["level"] == "Swarm").then_some(())?;
        let false_sum = |nth: usize| edited(sent, "/Chunk/1/Part/samples", |it| *it = json!(1000 + nth));
        let kept = (0..240).filter_map(false_sum).zip((4..CROWD).cycle());
        let kept: i64 = kept.map(|(it, from)| cost_of(swarm, &Letter { from, ..it }).0).sum();
        assert!(kept < 4000, "it keeps {kept} bytes");
        Some(())
    });
}

#[test]
fn a_strangers_mark_makes_nobody_skip() {
    let mut swarm = with_strangers(0, MEMBER..MEMBER + 1);
    let before = swarm.peer(0).snapshot().tip;
    lie(&mut swarm, MEMBER..MEMBER + 1, |check_in| check_in["entry"]["mark"] = json!(5000));
    assert!(seals(&mut swarm, 20, MINUTE));
    let after = swarm.peer(0).snapshot().tip;
    assert_eq!(after.epoch.0 - before.epoch.0, after.closed - before.closed);
}
