//! Too few voters are left, and the steward is among them. From version 3003 it signs warrants only among three, and
//! [`pins`](crate::pins) has the rest.

use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use swarmstep_protocol::{Charter, FakePasses, FileId, InvitationId, Passes, PeerKey, Refusal, Voter, WarrantError};

use crate::RECOVERY;
use crate::known_issues::wait;
use crate::swarm::{Swarm, charter, id};
use crate::warrants::{
    STALE, anchors, assert_all_rejoin, assert_one_history, at_3002, cut_off, get_backed, give, save, settled_under,
    storm, storm_seeds, strand, warrant,
};

pub const STEWARD: usize = 0;

pub fn stewarded() -> Charter {
    let mut charter = charter();
    charter.clauses.steward = Some(id(STEWARD).key);
    charter
}

fn settled(seed: u64, peers: usize) -> Swarm {
    settled_under(stewarded(), seed, peers)
}

fn settled_at_3002(seed: u64, peers: usize) -> Swarm {
    settled_under(at_3002(stewarded()), seed, peers)
}

#[test]
fn one_of_two_who_went_off_returns_and_saves_with_a_steward_that_has_had_a_quorum_and_a_newcomer() {
    for (seed, has_rebooted) in [(0, false), (1, false), (2, true)] {
        let mut swarm = Swarm::of(seed, stewarded(), 4, |_| Box::new(crate::swarm::Steady));
        cut_off(&mut swarm, &[3]);
        assert!(save(&mut swarm, &[STEWARD, 1, 2]));
        strand(&mut swarm, &[STEWARD]);
        [1].into_iter().chain(has_rebooted.then_some(STEWARD)).for_each(|index| swarm.reboot(index));
        strand(&mut swarm, &[STEWARD, 1]);
        assert!(!get_backed(&mut swarm, &[STEWARD], STALE), "the two would be the only voters");
        swarm.restart(3, None);
        cut_off(&mut swarm, &[2]);
        assert_eq!(save(&mut swarm, &[STEWARD, 1, 3]), !has_rebooted, "seed {seed}");
        assert_all_rejoin(&mut swarm);
    }
}

#[test]
fn among_five_the_steward_signs_nothing_and_the_organiser_does_not_need_it() {
    let mut swarm = settled(5, 5);
    cut_off(&mut swarm, &[STEWARD, 1, 2]);
    wait(&mut swarm, STALE);
    assert!(!get_backed(&mut swarm, &[STEWARD], RECOVERY));
    cut_off(&mut swarm, &[STEWARD, 1]);
    let warrant = warrant(&swarm, &[2, 3, 4], &[2, 3, 4]);
    give(&mut swarm, 2, &warrant);
    assert!(save(&mut swarm, &[2, 3, 4]));
    assert_all_rejoin(&mut swarm);
}

#[test]
fn two_of_four_who_went_off_return_and_save_with_the_steward() {
    for (seed, is_dialable) in [(0, true), (1, true), (2, false)] {
        let mut swarm = settled_at_3002(seed, 5);
        if !is_dialable {
            swarm.hide(STEWARD);
        }
        strand(&mut swarm, &[STEWARD]);
        wait(&mut swarm, STALE);
        swarm.tamper = Box::new(|it| (it.from < 3 && it.to < 3).then_some(it));
        [1, 2].into_iter().for_each(|index| swarm.reboot(index));
        let began = swarm.now;
        assert!(
            get_backed(&mut swarm, &[STEWARD, 1, 2], if is_dialable { Duration::from_secs(20) } else { RECOVERY }),
            "seed {seed}"
        );
        println!("seed {seed}: backed after {:?}", swarm.now - began);
        assert!(save(&mut swarm, &[STEWARD, 1, 2]), "seed {seed}");
        assert_all_rejoin(&mut swarm);
    }
}

/// The voters are the steward and peer 1, which is out of reach, as is peer 2. Peers 3 and 4 have never voted.
fn alone_among_two(seed: u64) -> Swarm {
    let mut swarm = Swarm::of(seed, at_3002(stewarded()), 5, |_| Box::new(crate::swarm::Steady));
    cut_off(&mut swarm, &[STEWARD, 1, 2]);
    assert!(save(&mut swarm, &[STEWARD, 1, 2]));
    strand(&mut swarm, &[STEWARD, 1]);
    assert!(swarm.run(STALE, |swarm| swarm.peer(1).anchors().voters().list().len() == 2, |_, _| {}));
    strand(&mut swarm, &[STEWARD]);
    swarm
}

fn let_newcomers_in(swarm: &mut Swarm) {
    cut_off(swarm, &[1, 2]);
    [3, 4].into_iter().for_each(|index| swarm.restart(index, None));
}

#[test]
fn a_steward_that_is_alone_signs_nothing_until_newcomers_come_and_then_seats_them() {
    let mut swarm = alone_among_two(0);
    assert!(!get_backed(&mut swarm, &[STEWARD], STALE) && swarm.peer(STEWARD).anchors().warrants().is_empty());
    let_newcomers_in(&mut swarm);
    assert!(get_backed(&mut swarm, &[STEWARD, 3, 4], Duration::from_secs(20)) && save(&mut swarm, &[STEWARD, 3, 4]));
    assert_all_rejoin(&mut swarm);
}

#[test]
fn a_steward_that_has_had_no_quorum_since_it_started_signs_nothing() {
    let mut swarm = settled_at_3002(1, 5);
    strand(&mut swarm, &[STEWARD]);
    swarm.reboot(STEWARD);
    cut_off(&mut swarm, &[3, 4]);
    assert!(!get_backed(&mut swarm, &[STEWARD], RECOVERY));
    swarm.tamper = Box::new(Some);
    assert!(get_backed(&mut swarm, &[STEWARD, 1, 2, 3, 4], RECOVERY));
    assert!(swarm.run(RECOVERY, |swarm| swarm.peers().all(|it| it.anchors().voters().list().len() == 5), |_, _| {}));
    strand(&mut swarm, &[STEWARD, 1, 2]);
    assert!(get_backed(&mut swarm, &[STEWARD, 1, 2], STALE), "it has had a quorum by now");
    assert!(anchors(&swarm).any(|anchor| anchor.warrant().is_some()));
    assert_all_rejoin(&mut swarm);
}

/// Among three voters, only the organiser knows that a first peer without its vote file has not gone on alone.
fn assert_all_rejoin_with_a_warrant_for(swarm: &mut Swarm, others: &[usize; 2]) {
    swarm.tamper = Box::new(Some);
    wait(swarm, STALE);
    let warrant = warrant(swarm, others, &[others[0], others[1], STEWARD]);
    give(swarm, others[0], &warrant);
    assert_all_rejoin(swarm);
}

#[test]
fn a_steward_that_is_restored_from_a_backup_does_not_vote_with_the_voters_whom_it_has_replaced() {
    for keeps_log in [true, false] {
        let mut swarm = alone_among_two(2);
        let backup = (swarm.disk(STEWARD).votes.clone(), swarm.disk(STEWARD).handovers.clone());
        let_newcomers_in(&mut swarm);
        assert!(save(&mut swarm, &[STEWARD, 3, 4]));
        let restored = if keeps_log { (backup.0.map(|file| file.copied()), backup.1) } else { (None, Vec::new()) };
        (swarm.disk(STEWARD).votes, swarm.disk(STEWARD).handovers) = restored;
        cut_off(&mut swarm, &[3, 4]);
        swarm.reboot(STEWARD);
        wait(&mut swarm, RECOVERY);
        assert_one_history(&swarm);
        assert_all_rejoin_with_a_warrant_for(&mut swarm, &[3, 4]);
    }
}

/// The organiser's warrant can have one signer among three, and nobody in reach knows of it afterwards.
#[test]
fn a_sole_signer_that_is_restored_from_a_backup_does_not_vote_with_the_voters_whom_it_has_replaced() {
    for charter in [stewarded(), charter()] {
        let mut swarm = Swarm::of(2, charter, 5, |_| Box::new(crate::swarm::Steady));
        cut_off(&mut swarm, &[STEWARD, 1, 2]);
        assert!(save(&mut swarm, &[STEWARD, 1, 2]));
        strand(&mut swarm, &[STEWARD]);
        let backup = (swarm.disk(STEWARD).votes.clone(), swarm.disk(STEWARD).handovers.clone());
        let warrant = warrant(&swarm, &[STEWARD], &[STEWARD]);
        give(&mut swarm, STEWARD, &warrant);
        let_newcomers_in(&mut swarm);
        assert!(save(&mut swarm, &[STEWARD, 3, 4]));
        (swarm.disk(STEWARD).votes, swarm.disk(STEWARD).handovers) = (backup.0.map(|file| file.copied()), backup.1);
        cut_off(&mut swarm, &[3, 4]);
        [STEWARD, 1, 2].into_iter().for_each(|index| swarm.reboot(index));
        wait(&mut swarm, 2 * RECOVERY);
        assert_one_history(&swarm);
        assert_all_rejoin_with_a_warrant_for(&mut swarm, &[3, 4]);
    }
}

#[test]
fn a_lost_vote_file_is_borne_unless_its_voter_could_have_decided_alone() {
    let without_file = |peers, loser| {
        let mut swarm = settled(3, peers);
        swarm.disk(loser).votes = None;
        swarm.reboot(loser);
        swarm
    };
    assert_all_rejoin(&mut without_file(4, STEWARD));
    assert_all_rejoin(&mut without_file(3, 1));
    let mut swarm = without_file(3, STEWARD);
    assert!(!save(&mut swarm, &[1, 2]));
    assert_all_rejoin_with_a_warrant_for(&mut swarm, &[1, 2]);
}

#[test]
fn a_quorum_goes_on_without_the_steward_which_signs_nothing_with_too_few() {
    let mut swarm = settled(4, 7);
    cut_off(&mut swarm, &[STEWARD, 1]);
    wait(&mut swarm, 2 * STALE);
    assert!(save(&mut swarm, &[2, 3, 4, 5, 6]) && anchors(&swarm).all(|anchor| anchor.warrant().is_none()));
    assert_all_rejoin(&mut swarm);
}

#[test]
fn the_organisers_warrant_for_the_other_side_of_a_cut_is_refused() {
    let mut swarm = settled_at_3002(5, 5);
    cut_off(&mut swarm, &[STEWARD, 1]);
    wait(&mut swarm, Duration::from_secs(5));
    let warrant = warrant(&swarm, &[2, 3, 4], &[2, 3, 4]);
    give(&mut swarm, 2, &warrant);
    assert_eq!(swarm.refusals.pop().map(|(_, reason)| reason), Some(Refusal::Warrant(WarrantError::NotBlocking)));
    assert!(get_backed(&mut swarm, &[STEWARD, 1], 2 * STALE));
    assert_all_rejoin(&mut swarm);
}

#[test]
fn two_of_three_go_on_with_the_organisers_warrant_once_the_steward_is_gone() {
    let mut swarm = settled(7, 3);
    cut_off(&mut swarm, &[STEWARD]);
    wait(&mut swarm, STALE);
    let warrant = warrant(&swarm, &[1, 2], &[1, 2]);
    give(&mut swarm, 1, &warrant);
    assert!(get_backed(&mut swarm, &[1, 2], STALE));
    assert_all_rejoin(&mut swarm);
}

/// Peer 1 leads, since the steward cannot be dialled. Whether the steward signs when that tells it `lie` of who is there.
fn signs_on(lie: fn(&mut Vec<Value>)) -> bool {
    let mut swarm = settled_at_3002(8, 5);
    [STEWARD, 2].into_iter().for_each(|index| swarm.hide(index));
    assert!(swarm.closes(4, RECOVERY));
    swarm.tamper = Box::new(move |mut letter| {
        let mut json = json!(letter.message);
        if let Some(Value::Array(willing)) =
            json.pointer_mut("/Anchoring/Call/willing").filter(|_| letter.to == STEWARD)
        {
            lie(willing);
            letter.message = serde_json::from_value(json).expect("it is still a message");
        }
        (letter.from < 3 && letter.to < 3).then_some(letter)
    });
    wait(&mut swarm, 3 * STALE);
    anchors(&swarm).any(|anchor| anchor.warrant().is_some()) || !swarm.peer(STEWARD).anchors().warrants().is_empty()
}

#[test]
fn a_leader_can_neither_slip_its_own_voters_into_the_stewards_warrant_nor_keep_a_member_out() {
    let invents = |willing: &mut Vec<Value>| {
        willing.push(json!([Voter { peer: id(9).key, file: FileId(1), invitation: InvitationId(9) }, null]));
    };
    let omits = |willing: &mut Vec<Value>| willing.retain(|it| it[0]["peer"] != json!(id(2).key));
    assert_eq!([signs_on(|_| {}), signs_on(invents), signs_on(omits)], [true, false, false]);
}

#[test]
fn among_eight_voters_the_steward_is_a_voter_like_any_other() {
    let mut swarm = settled(6, 8);
    cut_off(&mut swarm, &[STEWARD, 1, 2, 3]);
    wait(&mut swarm, STALE);
    assert!(!get_backed(&mut swarm, &[STEWARD], STALE));
    let warrant = warrant(&swarm, &[4, 5, 6, 7], &[4, 5, 6, 7]);
    give(&mut swarm, 4, &warrant);
    assert!(save(&mut swarm, &[4, 5, 6, 7]));
    assert_all_rejoin(&mut swarm);
}

#[test]
fn storms_with_a_steward_and_the_organisers_warrant_keep_one_history() {
    for charter in [stewarded(), at_3002(stewarded())] {
        let warranted = storm_seeds().filter(|&seed| storm(charter.clone(), seed)).count();
        println!("{warranted} needed a warrant");
        assert!(warranted > 0);
    }
}

struct LastHasNoVote;

impl Passes for LastHasNoVote {
    fn own(&self) -> Vec<u8> {
        Vec::new()
    }

    fn invitation(&self, peer: &PeerKey, _: &[u8]) -> Option<InvitationId> {
        self.admitted_with(peer)
    }

    fn admitted_with(&self, peer: &PeerKey) -> Option<InvitationId> {
        FakePasses.admitted_with(peer).filter(|_| *peer != id(2).key)
    }
}

#[test]
fn a_newcomer_with_no_vote_trains_beside_a_steward_that_is_alone() {
    for (charter, voters) in [(stewarded(), 1), (at_3002(stewarded()), 2)] {
        let mut swarm =
            Swarm::of(0, charter, 3, |_| Box::new(crate::swarm::Steady)).with_passes(Arc::new(LastHasNoVote));
        cut_off(&mut swarm, &[2]);
        wait(&mut swarm, STALE);
        strand(&mut swarm, &[STEWARD]);
        wait(&mut swarm, STALE);
        assert_eq!(swarm.peer(STEWARD).anchors().voters().list().len(), voters);
        cut_off(&mut swarm, &[1]);
        assert!(swarm.run(RECOVERY, |swarm| swarm.offers.iter().any(|it| it.contributor == id(2).key), |_, _| {}));
    }
}
