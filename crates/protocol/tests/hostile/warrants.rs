//! Too few voters are left, and the organiser signs a warrant for them.

use std::ops::Range;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmstep_protocol::{
    Anchor, Charter, FakeSigner, Message, Note, Peer, PeerKey, Proof, Refusal, Seal, Signer, Voters, Warrant,
    WarrantError,
};

use crate::RECOVERY;
use crate::histories::{Paced, descends};
use crate::known_issues::{crowd, wait};
use crate::swarm::{Letter, ORGANISER, Swarm, charter, id};

const VISITOR: usize = 99;
/// After this long without a quorum the newest anchor is stale.
pub const STALE: Duration = Duration::from_secs(30);

pub fn settled_under(charter: Charter, seed: u64, peers: usize) -> Swarm {
    let mut swarm = crowd(seed, Charter { checkpoint_every: 4, ..charter }, peers, Duration::from_millis(200));
    let have_all = |swarm: &Swarm| swarm.peers().all(|it| it.anchors().voters().list().len() == peers);
    assert!(peers > 8 || swarm.run(RECOVERY, have_all, |_, _| {}));
    swarm
}

pub fn at_3002(mut charter: Charter) -> Charter {
    charter.clauses.version = 3002;
    charter
}

fn settled(seed: u64, peers: usize) -> Swarm {
    settled_under(charter(), seed, peers)
}

/// A warrant for the voters that the first of `next` knows.
pub fn warrant(swarm: &Swarm, signers: &[usize], next: &[usize]) -> Warrant {
    let log = swarm.peer(next[0]).anchors();
    let signers = signers.iter().map(|&index| id(index).key).filter(|key| log.voters().get(key).is_some());
    let next = Voters::new(next.iter().filter_map(|&index| swarm.peer(index).voter()));
    signed(log.draft_warrant(1, signers, next), ORGANISER)
}

pub fn signed(draft: Warrant, by: PeerKey) -> Warrant {
    Warrant { signature: FakeSigner(by).sign(&draft.digest()), ..draft }
}

pub fn give(swarm: &mut Swarm, to: usize, warrant: &Warrant) {
    let inquiry = serde_json::json!({ "anchor": swarm.peer(to).anchors().id(), "widely": false, "orders": true });
    swarm.inject(crate::letter(VISITOR, to, serde_json::json!({ "Visit": { "Inquire": inquiry } })));
    swarm.inject(Letter { from: VISITOR, to, message: Message::warrant(warrant.clone()), payload: None });
}

/// Cuts the network between these peers and the others.
pub fn cut_off(swarm: &mut Swarm, side: &[usize]) {
    let side = side.to_vec();
    swarm.tamper = Box::new(move |it| (side.contains(&it.from) == side.contains(&it.to)).then_some(it));
}

pub fn anchors(swarm: &Swarm) -> impl Iterator<Item = &Anchor> {
    swarm
        .notes
        .iter()
        .filter_map(|(_, note)| if let Note::Anchored { anchor, .. } = note { Some(anchor) } else { None })
}

fn saved(swarm: &Swarm) -> Vec<&Seal> {
    let floors =
        anchors(swarm).filter(|anchor| anchor.saves()).map(|anchor| &swarm.history[&anchor.body.floor.rank.seal]);
    let mut saved = Vec::from_iter(floors);
    saved.dedup_by_key(|seal| seal.hash());
    saved
}

/// No two anchors have one place in the log, and every saved checkpoint descends from the one before.
pub fn assert_one_history(swarm: &Swarm) {
    let mut all = Vec::from_iter(anchors(swarm).map(|anchor| &anchor.body));
    all.sort_by_key(|body| body.id);
    assert!(all.windows(2).all(|pair| pair[0].id != pair[1].id || pair[0] == pair[1]), "the log has forked");
    let mut saved = saved(swarm);
    saved.sort_by_key(|seal| seal.closed);
    assert!(saved.windows(2).all(|pair| descends(swarm, pair[1], pair[0])), "a saved checkpoint is lost");
}

pub fn is_backed(peer: &Peer) -> bool {
    peer.snapshot().assurance.has_quorum
}

pub fn get_backed(swarm: &mut Swarm, peers: &[usize], limit: Duration) -> bool {
    swarm.run(limit, |swarm| peers.iter().all(|&index| is_backed(swarm.peer(index))), |_, _| {})
}

/// Whether these peers come to know of a newer saved checkpoint than there is now.
pub fn save(swarm: &mut Swarm, peers: &[usize]) -> bool {
    let before = saved(swarm).iter().map(|seal| seal.checkpoint()).max();
    let has_saved = |peer: &Peer| is_backed(peer) && peer.anchors().saved() > before;
    swarm.run(RECOVERY, |swarm| peers.iter().all(|&index| has_saved(swarm.peer(index))), |_, _| {})
}

/// Heals every cut. Everybody must then go on to save, in the one history.
pub fn assert_all_rejoin(swarm: &mut Swarm) {
    swarm.tamper = Box::new(Some);
    let all = Vec::from_iter(0..swarm.peers().count());
    assert!(save(swarm, &all), "the swarm does not save again");
    assert_one_history(swarm);
}

fn list(range: Range<usize>) -> Vec<usize> {
    range.collect()
}

/// A swarm in which only `left` are in touch with each other, and have been without a quorum for a while.
pub fn strand(swarm: &mut Swarm, left: &[usize]) {
    let side = left.to_vec();
    swarm.tamper = Box::new(move |it| (side.contains(&it.from) && side.contains(&it.to)).then_some(it));
    wait(swarm, STALE);
}

#[test]
fn the_fewest_that_meet_every_quorum_go_on_in_the_same_log_and_the_others_rejoin() {
    for (peers, left) in [(2, 1), (3, 1), (4, 2), (5, 2), (8, 4)] {
        for restarts in [false, true] {
            println!("{left} of {peers}, restarted: {restarts}");
            // Only before version 3003 do three voters become two.
            let mut swarm =
                settled_under(if peers == 2 { at_3002(charter()) } else { charter() }, peers as u64, peers.max(3));
            if peers == 2 {
                swarm.quit_together(&[2]);
                assert_eq!(swarm.peer(0).anchors().voters().list().len(), 2);
            }
            let left = list(0..left);
            strand(&mut swarm, &left);
            left.iter().filter(|_| restarts).for_each(|&index| swarm.reboot(index));
            assert!(!get_backed(&mut swarm, &[0], STALE));
            let (before, warrant) = (swarm.peer(0).anchors().saved(), warrant(&swarm, &left, &left));
            give(&mut swarm, 0, &warrant);
            assert!(get_backed(&mut swarm, &left, if restarts { RECOVERY / 2 } else { Duration::from_secs(5) }));
            let log = swarm.peer(0).anchors();
            assert!(
                log.saved() >= before
                    && log.id().era == 0
                    && *log.voters() == warrant.next
                    && log.warrants().is_empty()
            );
            (2..3).filter(|_| peers == 2).for_each(|index| swarm.reboot(index));
            assert_all_rejoin(&mut swarm);
        }
    }
}

#[test]
fn thirteen_of_32_voters_go_on_and_save_though_only_one_can_be_dialled() {
    let mut swarm = Swarm::of(1, charter(), 40, |_| Box::new(Paced(Duration::from_secs(2))));
    (1..40).for_each(|index| swarm.hide(index));
    swarm.tamper = Box::new(|it| (it.from == 0 || it.to == 0).then_some(it));
    let is_settled = |peer: &Peer| peer.anchors().voters().list().len() == 32 && peer.anchors().saved().is_some();
    assert!(swarm.run(RECOVERY, |swarm| swarm.peers().all(is_settled), |_, _| {}));
    let is_voter = |index: &usize| swarm.peer(0).anchors().voters().get(&id(*index).key).is_some();
    let left = Vec::from_iter((0..40).filter(is_voter).take(13));
    (0..40).filter(|index| !left.contains(index)).for_each(|index| swarm.freeze(index, 10 * RECOVERY));
    wait(&mut swarm, STALE);
    let [too_few, enough] = [&left[..12], &left].map(|signers| warrant(&swarm, signers, &left));
    give(&mut swarm, 0, &too_few);
    assert!(!get_backed(&mut swarm, &[0], STALE));
    give(&mut swarm, 0, &enough);
    assert!(save(&mut swarm, &left));
    assert_one_history(&swarm);
}

#[test]
fn a_warrant_that_is_forged_altered_or_for_too_few_is_refused() {
    let mut swarm = settled(1, 5);
    strand(&mut swarm, &[0, 1]);
    let sound = warrant(&swarm, &[0, 1], &[0, 1]);
    let with_signers = |signers: [usize; 2]| Warrant { signers: signers.map(|it| id(it).key).into(), ..sound.clone() };
    let unsound = [
        (warrant(&swarm, &[0], &[0, 1]), WarrantError::NotBlocking),
        (signed(sound.clone(), id(0).key), WarrantError::Unsigned),
        (signed(Warrant { id: Warrant::BY_STEWARD, ..sound.clone() }, id(0).key), WarrantError::Unsigned),
        (Warrant { next: Voters::new(swarm.peer(0).voter()), ..sound.clone() }, WarrantError::Unsigned),
        (signed(with_signers([0, 0]), ORGANISER), WarrantError::Malformed),
        (signed(with_signers([0, VISITOR]), ORGANISER), WarrantError::Malformed),
        (signed(Warrant { next: Voters::new([]), ..sound.clone() }, ORGANISER), WarrantError::Malformed),
    ];
    for (warrant, reason) in unsound {
        give(&mut swarm, 0, &warrant);
        assert_eq!(swarm.peer(0).anchors().clone().add_warrant(warrant, &FakeSigner(ORGANISER)), Err(reason));
    }
    assert!(swarm.refusals.contains(&(Some(id(VISITOR)), Refusal::Warrant(WarrantError::NotBlocking))));
    assert!(!get_backed(&mut swarm, &[0], STALE));
}

#[test]
fn an_anchor_counts_only_with_its_own_warrant_and_the_vote_of_every_signer() {
    let mut swarm = settled(1, 5);
    strand(&mut swarm, &[0, 1]);
    let (log, sound) = (swarm.peer(0).anchors().clone(), warrant(&swarm, &[0, 1], &[0, 1]));
    let others =
        [warrant(&swarm, &[0, 1, 2], &[0, 1]), warrant(&swarm, &[0], &[0, 1]), signed(sound.clone(), id(0).key)];
    let stale = signed(Warrant { handover: charter().id(), ..sound.clone() }, ORGANISER);
    give(&mut swarm, 0, &sound);
    assert!(get_backed(&mut swarm, &[0, 1], STALE));
    let made = anchors(&swarm).find(|anchor| anchor.warrant().is_some()).expect("one needed it");
    let votes = made.certificate().expect("voters made it");
    let accepts = |proof| log.clone().accept(Anchor { proof, ..made.clone() }, &FakeSigner(ORGANISER)) == Ok(true);
    assert!(accepts(made.proof.clone()) && !accepts(Proof::Votes(votes.clone())));
    for other in others.into_iter().chain([stale]) {
        assert!(
            !accepts(Proof::Warranted(votes.clone(), other.clone().into())) && !accepts(Proof::Warrant(other.into()))
        );
    }
}

#[test]
fn a_warrant_outlasts_a_restart_and_reaches_a_signer_that_comes_later() {
    let mut swarm = settled(2, 4);
    strand(&mut swarm, &[0]);
    let warrant = warrant(&swarm, &[0, 1], &[0, 1]);
    give(&mut swarm, 0, &warrant);
    assert!(!get_backed(&mut swarm, &[0], STALE));
    swarm.reboot(0);
    assert_eq!(swarm.peer(0).anchors().warrants(), [warrant]);
    strand(&mut swarm, &[0, 1]);
    assert!(get_backed(&mut swarm, &[0, 1], RECOVERY));
    assert_all_rejoin(&mut swarm);
}

#[test]
fn a_second_warrant_is_taken_only_if_it_shares_a_signer_with_the_first() {
    let mut swarm = settled(3, 5);
    strand(&mut swarm, &[0, 1, 2]);
    for signers in [[2, 4], [0, 1]] {
        let warrant = warrant(&swarm, &signers, &[0, 1, 2]);
        give(&mut swarm, 0, &warrant);
        assert!(!get_backed(&mut swarm, &[0], STALE));
    }
    let meets = warrant(&swarm, &[0, 1, 2], &[0, 1, 2]);
    give(&mut swarm, 0, &meets);
    assert!(save(&mut swarm, &[0, 1, 2]));
    assert_all_rejoin(&mut swarm);
}

#[test]
fn the_votes_are_not_handed_to_next_voters_who_are_away() {
    let mut swarm = settled(4, 5);
    let late = warrant(&swarm, &[0, 1], &[0, 4]);
    cut_off(&mut swarm, &[4]);
    wait(&mut swarm, Duration::from_secs(2));
    give(&mut swarm, 0, &late);
    wait(&mut swarm, STALE);
    assert!(save(&mut swarm, &[0, 1, 2, 3]));
}

/// The signer's anchor is known to nobody else. If it then voted with the others, they would make another in its place.
#[test]
fn a_sole_signer_that_loses_its_vote_file_does_not_vote_with_the_others() {
    let mut swarm = settled(5, 3);
    strand(&mut swarm, &[0]);
    let (warrant, before) = (warrant(&swarm, &[0], &[0, 1]), swarm.peer(0).anchors().id());
    give(&mut swarm, 0, &warrant);
    assert!(swarm.run(STALE, |swarm| swarm.peer(0).anchors().id() > before, |_, _| {}));
    swarm.disk(0).votes = None;
    swarm.reboot(0);
    swarm.tamper = Box::new(Some);
    wait(&mut swarm, RECOVERY);
    assert_one_history(&swarm);
}

/// The holders are away when the warrant comes, and a peer that was cut off has a longer branch that lacks the checkpoint.
#[test]
fn a_checkpoint_that_is_saved_while_the_warrant_is_on_its_way_is_kept() {
    for seed in 0..3 {
        let mut swarm = settled(seed, 5);
        let warrant = warrant(&swarm, &[0, 1], &[0, 1, 4]);
        assert!(swarm.closes(1, RECOVERY));
        cut_off(&mut swarm, &[4]);
        swarm.set_trainer(4, Paced(Duration::from_millis(10)));
        let closed = |swarm: &Swarm, index| swarm.peer(index).snapshot().tip.closed;
        assert!(swarm.run(RECOVERY, |swarm| closed(swarm, 4) > closed(swarm, 0) + 20, |_, _| {}));
        let late = saved(&swarm).pop().expect("it has settled").clone();
        assert!(!descends(&swarm, &swarm.peer(4).snapshot().tip, &late));
        for index in [0, 1] {
            swarm.disk(index).states.clear();
            swarm.disk(index).updates.clear();
        }
        (0..4).for_each(|index| swarm.reboot(index));
        cut_off(&mut swarm, &[2, 3]);
        [0, 1, 4].into_iter().for_each(|to| give(&mut swarm, to, &warrant));
        wait(&mut swarm, 3 * STALE);
        assert_all_rejoin(&mut swarm);
        assert!(swarm.peers().all(|it| descends(&swarm, &it.snapshot().tip, &late)), "seed {seed}");
    }
}

/// Random cuts and restarts. The organiser drafts a warrant for one side of a cut, and gives it at some later time. Says
/// whether an anchor needed a warrant.
pub fn storm(charter: Charter, seed: u64) -> bool {
    println!("seed {seed}");
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let peers = rng.random_range(3..=6);
    let mut swarm = settled_under(charter, seed, peers);
    let (mut drafted, draft_at) = (None, rng.random_range(0..3));
    for turn in 0..6 {
        let side = Vec::from_iter((0..peers).filter(|_| rng.random()));
        cut_off(&mut swarm, &side);
        (0..peers).filter(|_| rng.random_ratio(1, 5)).for_each(|index| swarm.reboot(index));
        if turn == draft_at && !side.is_empty() {
            drafted = Some((side[0], warrant(&swarm, &side, &side)));
        }
        wait(&mut swarm, Duration::from_millis(rng.random_range(100..12_000)));
        drafted.take_if(|_| rng.random_ratio(2, 3)).into_iter().for_each(|(to, it)| give(&mut swarm, to, &it));
        wait(&mut swarm, Duration::from_millis(rng.random_range(100..30_000)));
    }
    // A warrant may have left one or two voters, which seat others after a start only if they are claimed.
    for index in 0..peers {
        if swarm.peer(index).awaits_claim() {
            assert!(!swarm.peer(index).anchors().voters().can_save());
            swarm.claim(index);
        }
    }
    assert_all_rejoin(&mut swarm);
    anchors(&swarm).any(|anchor| anchor.warrant().is_some())
}

/// Set `STORMS` to try more seeds than these.
pub fn storm_seeds() -> Range<u64> {
    0..std::env::var("STORMS").map_or(12, |count| count.parse().expect("STORMS is a number"))
}

#[test]
fn storms_with_a_warrant_that_is_drafted_early_and_given_late_keep_one_history() {
    let warranted = storm_seeds().filter(|&seed| storm(charter(), seed)).count();
    println!("{warranted} needed the warrant");
    assert!(warranted > 0);
}

/// The first shift gets a warrant, which takes `--force` unless it has seven voters. Then it is off, and the others are back.
#[test]
fn a_first_answer_has_what_was_saved_under_a_warrant_that_everybody_in_reach_has_missed() {
    for (size, needs_no_force) in [(5, false), (6, false), (7, true)] {
        let mut swarm = settled(0, 12);
        assert!(swarm.run(RECOVERY, |swarm| swarm.peer(0).anchors().voters().list().len() == 12, |_, _| {}));
        let mut peers = Vec::from_iter(0..12);
        // Each shift has a holder.
        peers.sort_by_key(|&index| std::cmp::Reverse(swarm.disk(index).updates.len()));
        peers.rotate_left(2);
        let (first, second) = peers.split_at(size);
        strand(&mut swarm, first);
        let warrant = warrant(&swarm, first, first);
        assert_ne!(swarm.peer(first[0]).anchors().could_others_confirm(&warrant.signers), needs_no_force);
        give(&mut swarm, first[0], &warrant);
        assert!(save(&mut swarm, first));
        let checkpoint = saved(&swarm).pop().expect("something is saved").clone();

        cut_off(&mut swarm, first);
        second.iter().for_each(|&index| swarm.reboot(index));
        wait(&mut swarm, 4 * STALE);
        let snapshots = second.iter().map(|&index| swarm.peer(index).snapshot());
        let answering = Vec::from_iter(snapshots.filter(|it| !it.is_held_back));
        assert!(answering.iter().all(|it| descends(&swarm, &it.tip, &checkpoint)), "after a shift of {size}");
        assert!(answering.is_empty(), "after a shift of {size}");
        assert_all_rejoin(&mut swarm);
    }
}
