//! One voter's whole disk goes back to a snapshot, beside voters who have missed all that was saved since.

use std::time::Duration;

use swarmstep_protocol::{Charter, Finish, Halt, Note, VERSION};

use crate::RECOVERY;
use crate::amendments::halt_now;
use crate::histories::descends;
use crate::known_issues::wait;
use crate::reads::read;
use crate::swarm::{Steady, Swarm, charter, id};
use crate::warrants::{get_backed, give, save, warrant};

const FIRST: usize = 0;
const PEERS: usize = 10;

fn only(swarm: &mut Swarm, online: &[usize]) {
    let online = online.to_vec();
    swarm.tamper = Box::new(move |it| (online.contains(&it.from) && online.contains(&it.to)).then_some(it));
}

/// The first so many peers are the voters, and the others have yet to come.
fn with_voters(voters: usize, has_steward: bool) -> Swarm {
    let mut charter = Charter { checkpoint_every: 1, ..charter() };
    (charter.clauses.version, charter.clauses.steward) = (VERSION, has_steward.then(|| id(FIRST).key));
    let (mut swarm, online) = (Swarm::of(0, charter, PEERS, |_| Box::new(Steady)), Vec::from_iter(0..voters));
    only(&mut swarm, &online);
    wait(&mut swarm, Duration::from_secs(60));
    assert_eq!(swarm.peer(FIRST).anchors().voters().list().len(), voters);
    swarm
}

/// Whether each checkpoint that was called saved descends from the one before.
fn has_one_saved_history(swarm: &Swarm) -> bool {
    let saved = Vec::from_iter(swarm.notes.iter().filter_map(|(_, note)| match note {
        Note::Anchored { anchor, .. } if anchor.saves() => Some(&swarm.history[&anchor.body.floor.rank.seal]),
        _ => None,
    }));
    saved.windows(2).all(|pair| descends(swarm, pair[1], pair[0]))
}

#[test]
fn one_snapshot_saves_no_second_history_with_any_number_of_voters() {
    let mut saved_apart = 0;
    for (voters, staying, has_steward) in [
        (1, 1, false),
        (1, 1, true),
        (2, 1, true),
        (3, 2, true),
        (4, 2, true),
        (5, 2, true),
        (5, 3, true),
        (6, 3, true),
    ] {
        let mut swarm = with_voters(voters, has_steward);
        let disk = swarm.disk(FIRST);
        let snapshot =
            (disk.mark, disk.states.clone(), disk.updates.clone(), disk.votes.clone(), disk.handovers.clone());
        only(&mut swarm, &Vec::from_iter((0..staying).chain([6, 7])));
        wait(&mut swarm, RECOVERY);
        saved_apart += usize::from(swarm.peer(6).anchors().voters().get(&id(6).key).is_some());

        let disk = swarm.disk(FIRST);
        (disk.mark, disk.states, disk.updates, disk.votes, disk.handovers) = snapshot;
        let back = Vec::from_iter((staying..voters).chain([FIRST, 8, 9]));
        only(&mut swarm, &back);
        // A second start must not make it forget its doubt.
        for _ in 0..2 {
            back.iter().for_each(|&index| swarm.reboot(index));
            wait(&mut swarm, RECOVERY);
        }
        assert!(has_one_saved_history(&swarm), "{staying} of {voters} had gone on, with a steward: {has_steward}");
    }
    assert!(saved_apart >= 5, "only {saved_apart} went on without the others");
}

/// Whether the first peer, restarted beside the old `voters`, answers without what peer 6 knows to be saved.
fn answers_stalely(swarm: &mut Swarm, voters: usize) -> bool {
    let saved = swarm.peer(6).anchors().saved().expect("it has saved");
    only(swarm, &Vec::from_iter(0..voters));
    wait(swarm, 3 * RECOVERY);
    let told = swarm.peer(FIRST).snapshot();
    !told.is_held_back && !descends(swarm, &told.tip, &swarm.history[&saved.rank.seal])
}

#[test]
#[should_panic(expected = "known issue WRONG 307")]
fn a_first_answer_has_what_was_saved_under_a_forced_warrant_whose_signer_has_lost_its_vote_file() {
    let (mut swarm, online) = (with_voters(3, false), [FIRST, 6, 7]);
    only(&mut swarm, &online);
    wait(&mut swarm, RECOVERY);
    let warrant = warrant(&swarm, &[FIRST], &[FIRST]);
    give(&mut swarm, FIRST, &warrant);
    assert!(save(&mut swarm, &online));
    swarm.restart(FIRST, None);
    assert!(!answers_stalely(&mut swarm, 3), "known issue WRONG 307: two of three have confirmed its round");
}

#[test]
fn a_restarted_voter_among_few_trains_at_once_and_saves_once_it_is_claimed_or_the_organiser_recovers() {
    for (voters, by_claim) in [(1, true), (2, true), (1, false), (2, false)] {
        let (mut swarm, online) = (with_voters(voters, true), [FIRST, 1, 2]);
        swarm.reboot(FIRST);
        only(&mut swarm, &online);
        assert!(get_backed(&mut swarm, &online, RECOVERY));
        wait(&mut swarm, RECOVERY);
        assert!(swarm.peer(FIRST).snapshot().is_in_doubt && swarm.peer(FIRST).anchors().saved().is_none());
        if by_claim {
            swarm.disk(FIRST).is_claimed = true;
            swarm.reboot(FIRST);
        } else {
            let warrant = warrant(&swarm, &[FIRST], &[FIRST]);
            give(&mut swarm, FIRST, &warrant);
        }
        assert!(save(&mut swarm, &online), "{voters} voters, by a claim: {by_claim}");
    }
}

#[test]
fn a_quorum_that_the_steward_had_in_doubt_does_not_count_among_voters_of_whom_it_then_hears() {
    let mut swarm = with_voters(1, true);
    let disk = swarm.disk(FIRST);
    let snapshot = (disk.mark, disk.states.clone(), disk.updates.clone(), disk.votes.clone(), disk.handovers.clone());
    for online in [&[FIRST][..], &[FIRST, 1, 2], &[FIRST, 1, 3]] {
        only(&mut swarm, online);
        wait(&mut swarm, RECOVERY);
    }
    assert!(swarm.peer(3).anchors().saved() > swarm.peer(2).anchors().saved());

    let disk = swarm.disk(FIRST);
    (disk.mark, disk.states, disk.updates, disk.votes, disk.handovers) = snapshot;
    only(&mut swarm, &[FIRST]);
    swarm.reboot(FIRST);
    assert!(get_backed(&mut swarm, &[FIRST], RECOVERY));
    only(&mut swarm, &[FIRST, 2, 4]);
    [2, 4].into_iter().for_each(|index| swarm.reboot(index));
    wait(&mut swarm, 3 * RECOVERY);
    assert!(has_one_saved_history(&swarm));
    assert!(swarm.peer(4).snapshot().is_held_back, "a newcomer was told a state that lacks what is saved");
}

#[test]
#[should_panic(expected = "known issue LOST 7")]
fn a_first_answer_beside_the_only_voters_snapshot_has_what_was_saved() {
    let mut swarm = with_voters(1, true);
    let disk = swarm.disk(FIRST);
    let snapshot = (disk.mark, disk.states.clone(), disk.updates.clone(), disk.votes.clone(), disk.handovers.clone());
    only(&mut swarm, &[FIRST, 6, 7]);
    assert!(save(&mut swarm, &[FIRST, 6, 7]));
    let disk = swarm.disk(FIRST);
    (disk.mark, disk.states, disk.updates, disk.votes, disk.handovers) = snapshot;
    swarm.reboot(FIRST);
    assert!(!answers_stalely(&mut swarm, 1), "known issue LOST 7: a voter in doubt lets peers train");
}

/// No peer can tell this restart from one on a snapshot.
#[test]
fn beside_a_voter_in_doubt_no_read_passes_and_no_end_is_told_until_it_is_claimed() {
    for (voters, halt) in [(1, Halt::Ended), (2, Halt::Ended), (2, Halt::Closed)] {
        let (mut swarm, online) = (with_voters(voters, true), [FIRST, 1]);
        let passes = |swarm: &mut Swarm, number| {
            online.map(|it| read(swarm, it, number).expect("it is answered").is_under(&swarm.peer(it).snapshot().tip))
        };
        let finishes = |swarm: &Swarm| online.map(|it| swarm.peer(it).snapshot().finish);
        swarm.reboot(FIRST);
        only(&mut swarm, &online);
        assert!(get_backed(&mut swarm, &online, RECOVERY));
        assert_eq!(passes(&mut swarm, 1), [false; 2]);
        assert!(swarm.peer(1).snapshot().has_met_doubt);
        halt_now(&mut swarm, &[halt]);
        wait(&mut swarm, 3 * RECOVERY);
        assert_eq!(finishes(&swarm), [(halt == Halt::Closed).then_some(Finish::LeaveUnconfirmed); 2]);

        swarm.claim(FIRST);
        assert_eq!(passes(&mut swarm, 2), [true; 2]);
        wait(&mut swarm, RECOVERY);
        assert_eq!(finishes(&swarm), [Some(if halt == Halt::Closed { Finish::Leave } else { Finish::Stay }); 2]);
    }
}

#[test]
fn a_voter_that_has_lost_only_its_handovers_fetches_them_and_votes_on() {
    for index in 0..3 {
        let mut swarm = with_voters(3, true);
        let file = swarm.disk(index).votes.as_ref().map(|it| it.id());
        swarm.disk(index).handovers.clear();
        for _ in 0..2 {
            swarm.reboot(index);
            wait(&mut swarm, RECOVERY);
            assert!(save(&mut swarm, &[0, 1, 2]), "voter {index}");
            assert_eq!(swarm.disk(index).votes.as_ref().map(|it| it.id()), file);
        }
    }
}

#[test]
fn an_end_that_was_told_stands_at_the_close_though_the_steward_has_restarted_since() {
    let mut swarm = with_voters(2, true);
    halt_now(&mut swarm, &[Halt::Ended]);
    assert!(swarm.run(RECOVERY, |swarm| swarm.peer(1).snapshot().finish == Some(Finish::Stay), |_, _| {}));
    swarm.reboot(FIRST);
    wait(&mut swarm, RECOVERY);
    halt_now(&mut swarm, &[Halt::Ended, Halt::Closed]);
    wait(&mut swarm, RECOVERY);
    let finishes = [FIRST, 1].map(|it| swarm.peer(it).snapshot().finish);
    assert_eq!(finishes, [Some(Finish::LeaveUnconfirmed), Some(Finish::Leave)]);
}

#[test]
fn a_forced_recovery_that_a_stale_peer_brings_again_does_not_end_the_doubt() {
    let mut swarm = with_voters(2, true);
    let disk = swarm.disk(FIRST);
    let snapshot = (disk.mark, disk.states.clone(), disk.updates.clone(), disk.votes.clone(), disk.handovers.clone());
    only(&mut swarm, &[FIRST, 6, 7]);
    swarm.reboot(FIRST);
    let warrant = warrant(&swarm, &[FIRST], &[FIRST]);
    [FIRST, 1].into_iter().for_each(|index| give(&mut swarm, index, &warrant));
    wait(&mut swarm, RECOVERY);
    assert!(save(&mut swarm, &[FIRST, 6, 7]));

    let disk = swarm.disk(FIRST);
    (disk.mark, disk.states, disk.updates, disk.votes, disk.handovers) = snapshot;
    only(&mut swarm, &[FIRST, 1, 8, 9]);
    [FIRST, 1, 8, 9].into_iter().for_each(|index| swarm.reboot(index));
    assert!(swarm.run(RECOVERY, |swarm| swarm.peer(FIRST).anchors().warrants().contains(&warrant), |_, _| {}));
    wait(&mut swarm, 3 * RECOVERY);
    assert!(has_one_saved_history(&swarm));
    assert!(swarm.peer(FIRST).snapshot().is_in_doubt);
}

#[test]
fn everybody_knows_that_the_anchors_rest_on_a_voter_in_doubt_until_it_is_claimed() {
    for (voters, peers) in [(1, 1), (1, 2), (2, 2), (1, 6), (2, 6)] {
        let (mut swarm, online) = (with_voters(voters, true), Vec::from_iter(0..peers));
        let relying = |swarm: &Swarm| {
            let snapshots = online.iter().map(|&index| swarm.peer(index).snapshot());
            snapshots.filter(|it| it.assurance.backed.is_some() && !it.rests_on_doubt).count()
        };
        online.iter().for_each(|&index| swarm.reboot(index));
        only(&mut swarm, &online);
        assert!(!swarm.run(RECOVERY, |swarm| relying(swarm) > 0, |_, _| {}), "{voters} voters among {peers}");
        assert!(get_backed(&mut swarm, &online, RECOVERY));
        swarm.claim(FIRST);
        assert!(swarm.run(RECOVERY, |swarm| relying(swarm) == peers, |_, _| {}), "{voters} voters among {peers}");
    }
}
