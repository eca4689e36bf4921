//! Nobody decides alone: the voters are never two, four never become fewer, and the steward is pinned when three are left.

use std::collections::BTreeSet;
use std::time::Duration;

use swarmstep_protocol::{Change, Stewardship, Voters};

use crate::RECOVERY;
use crate::blackouts::ABSENT_VOTERS_WAIT;
use crate::known_issues::wait;
use crate::reads::read;
use crate::stewards::{STEWARD, stewarded};
use crate::swarm::{Steady, Swarm, id};
use crate::warrants::{STALE, anchors, assert_all_rejoin, get_backed, give, save, strand, warrant};

const NEWCOMER: usize = 7;

fn voters(swarm: &Swarm) -> &Voters {
    swarm.peer(STEWARD).anchors().voters()
}

fn is_pinned(swarm: &Swarm) -> bool {
    voters(swarm).pinned().is_some()
}

/// The first so many of eight peers have been in touch for a while.
fn gathered(seed: u64, version: u32, count: usize) -> Swarm {
    let mut charter = stewarded();
    (charter.checkpoint_every, charter.clauses.version) = (2, version);
    let mut swarm = Swarm::of(seed, charter, NEWCOMER + 1, |_| Box::new(Steady));
    strand(&mut swarm, &Vec::from_iter(0..count));
    swarm
}

/// Peer 3 has gone without a word, and then peers 1 and 2.
fn alone_and_pinned(seed: u64) -> Swarm {
    let mut swarm = gathered(seed, 3003, 4);
    assert_eq!(voters(&swarm).stewardship(), Stewardship::Ordinary);
    strand(&mut swarm, &[STEWARD, 1, 2]);
    assert!(is_pinned(&swarm) && save(&mut swarm, &[STEWARD, 1, 2]));
    strand(&mut swarm, &[STEWARD]);
    swarm
}

/// Whether a peer that starts beside these `others` gives an answer.
fn answers_beside(swarm: &mut Swarm, starter: usize, others: &[usize]) -> bool {
    swarm.reboot(starter);
    strand(swarm, &[others, &[starter]].concat());
    swarm.run(2 * RECOVERY, |swarm| has_answered(swarm, starter), |_, _| {})
}

fn has_answered(swarm: &Swarm, index: usize) -> bool {
    let told = swarm.peer(index).snapshot();
    !told.is_held_back && told.round.is_some_and(|round| round.seated) && told.assurance.waits.is_none()
}

#[test]
fn the_founder_is_the_only_voter_until_two_others_are_there_together() {
    let mut swarm = gathered(0, 3003, 2);
    strand(&mut swarm, &[STEWARD, 2]);
    assert!(get_backed(&mut swarm, &[STEWARD, 2], STALE) && voters(&swarm).list().len() == 1);
    strand(&mut swarm, &[STEWARD, 2, 3]);
    assert!(save(&mut swarm, &[STEWARD, 2, 3]));
    swarm.quit_together(&[3]);
    wait(&mut swarm, STALE);
    let sizes = Vec::from_iter(anchors(&swarm).flat_map(|it| &it.body.voters).map(|it| it.list().len()));
    assert!(sizes.iter().all(|size| [1, 3].contains(size)) && sizes.last() == Some(&3), "{sizes:?}");
}

#[test]
fn whoever_comes_trains_beside_a_pinned_steward_and_saves_once_two_of_the_others_are_back() {
    let mut swarm = alone_and_pinned(1);
    assert!(answers_beside(&mut swarm, NEWCOMER, &[STEWARD]));
    assert!(answers_beside(&mut swarm, 3, &[STEWARD, NEWCOMER]));
    let floor = read(&mut swarm, NEWCOMER, 1).expect("the steward's word is enough");
    assert!(floor.is_under(&swarm.peer(NEWCOMER).snapshot().tip));
    assert!(!save(&mut swarm, &[STEWARD]) && anchors(&swarm).all(|it| it.warrant().is_none()));
    strand(&mut swarm, &[STEWARD, 1, 3, NEWCOMER]);
    assert!(save(&mut swarm, &[STEWARD, 1, 3, NEWCOMER]));
    assert!(swarm.run(STALE, |swarm| !is_pinned(swarm), |_, _| {}), "four are there");
    assert_all_rejoin(&mut swarm);
}

#[test]
fn a_pinned_steward_that_has_restarted_needs_two_of_the_others_and_no_claim() {
    for has_token in [true, false] {
        let mut swarm = alone_and_pinned(2);
        swarm.disk(STEWARD).is_claimed = has_token;
        swarm.reboot(STEWARD);
        swarm.reboot(3);
        assert!(!answers_beside(&mut swarm, NEWCOMER, &[STEWARD, 3]) && read(&mut swarm, NEWCOMER, 1).is_none());
        let awaited = BTreeSet::from_iter(swarm.peer(NEWCOMER).awaited());
        assert_eq!(awaited, [1, 2].map(|index| id(index).key).into(), "it says for whom it waits");
        strand(&mut swarm, &[STEWARD, 1, 3, NEWCOMER]);
        assert!(!get_backed(&mut swarm, &[NEWCOMER], ABSENT_VOTERS_WAIT - STALE), "they give the fourth its time");
        assert!(save(&mut swarm, &[STEWARD, 1, 3, NEWCOMER]) && !swarm.peer(STEWARD).awaits_claim());
    }
}

#[test]
fn the_other_three_wait_for_a_pinned_steward_and_no_warrant_lets_them_go_on() {
    let mut swarm = alone_and_pinned(3);
    [1, 2].into_iter().for_each(|index| swarm.reboot(index));
    assert!(!answers_beside(&mut swarm, 3, &[1, 2]) && swarm.peer(3).lacks_pinned_steward());
    let warrant = warrant(&swarm, &[1, 2, 3], &[1, 2, 3]);
    give(&mut swarm, 1, &warrant);
    assert!(!get_backed(&mut swarm, &[1], RECOVERY) && swarm.peer(1).anchors().warrants().is_empty());
    swarm.refusals.clear();
    assert_all_rejoin(&mut swarm);
}

#[test]
fn a_steward_that_quits_lifts_its_pin() {
    let mut swarm = gathered(4, 3003, 4);
    strand(&mut swarm, &[STEWARD, 1, 2]);
    assert!(is_pinned(&swarm));
    swarm.quit_together(&[STEWARD]);
    assert_eq!(swarm.peer(1).anchors().voters().stewardship(), Stewardship::Ordinary);
    strand(&mut swarm, &[1, 2, 3]);
    assert!(save(&mut swarm, &[1, 2, 3]));
}

#[test]
fn at_bedtime_the_steward_is_pinned_among_four() {
    for (count, staying) in [(4, 1), (4, 2), (5, 1), (7, 1), (7, 2), (7, 3)] {
        let mut swarm = gathered(5, 3003, count);
        swarm.quit_together(&Vec::from_iter(staying..count));
        assert!(is_pinned(&swarm), "{staying} of {count}");
        assert!((0..staying).all(|index| voters(&swarm).get(&id(index).key).is_some()));
        assert!(answers_beside(&mut swarm, NEWCOMER, &[STEWARD]), "{staying} of {count}");
    }
}

#[test]
fn an_older_run_pins_its_steward_once_it_is_upgraded() {
    let mut swarm = gathered(6, 3002, 4);
    strand(&mut swarm, &[STEWARD, 1, 2]);
    assert_eq!(voters(&swarm).stewardship(), Stewardship::Warrants);
    crate::amendments::amend_now(&mut swarm, &[Change::Version(3003)]);
    assert!(swarm.run(Duration::from_secs(30), is_pinned, |_, _| {}));
    assert_all_rejoin(&mut swarm);
}
