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

/// The first so many peers are the voters, and the others have yet to come. Only a run before version 3003 has two.
fn with_voters(voters: usize, has_steward: bool) -> Swarm {
    at_version(if voters == 2 { 3002 } else { VERSION }, voters, has_steward)
}

fn at_version(version: u32, voters: usize, has_steward: bool) -> Swarm {
    let mut charter = Charter { checkpoint_every: 1, ..charter() };
    (charter.clauses.version, charter.clauses.steward) = (version, has_steward.then(|| id(FIRST).key));
    let (mut swarm, online) = (Swarm::of(0, charter, PEERS, |_| Box::new(Steady)), Vec::from_iter(0..voters));
    only(&mut swarm, &online);
    wait(&mut swarm, Duration::from_secs(60));
    assert_eq!(swarm.peer(FIRST).anchors().voters().list().len(), voters);
    swarm
}

/// Takes a snapshot of the first peer's disk, and gives what puts it back.
fn snapshot(swarm: &mut Swarm) -> impl FnOnce(&mut Swarm) + use<> {
    let disk = swarm.disk(FIRST);
    let kept = (disk.mark, disk.states.clone(), disk.updates.clone(), disk.votes.clone(), disk.handovers.clone());
    move |swarm| {
        let disk = swarm.disk(FIRST);
        (disk.mark, disk.states, disk.updates, disk.votes, disk.handovers) = kept;
    }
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
    assert_eq!(go_on_apart_and_return_on_a_snapshot(VERSION), 5);
}

#[test]
fn nor_does_it_in_a_run_of_version_3002() {
    assert_eq!(go_on_apart_and_return_on_a_snapshot(3002), 7);
}

/// Gives the number of cases in which the first peer went on without the others.
fn go_on_apart_and_return_on_a_snapshot(version: u32) -> usize {
    let mut saved_apart = 0;
    let cases = [(1, 1, false), (1, 1, true), (2, 1, true), (3, 2, true), (4, 2, true), (4, 3, true)];
    let cases = cases.into_iter().chain([(5, 2, true), (5, 3, true), (5, 4, true), (6, 3, true)]);
    for (voters, staying, has_steward) in cases.filter(|(voters, ..)| *voters != 2 || version == 3002) {
        let mut swarm = at_version(version, voters, has_steward);
        let put_back = snapshot(&mut swarm);
        only(&mut swarm, &Vec::from_iter((0..staying).chain([6, 7])));
        wait(&mut swarm, RECOVERY);
        saved_apart += usize::from(swarm.peer(6).anchors().voters().get(&id(6).key).is_some());

        put_back(&mut swarm);
        let back = Vec::from_iter((staying..voters).chain([FIRST, 8, 9]));
        only(&mut swarm, &back);
        // A second start must not make it forget that it awaits a claim.
        for _ in 0..2 {
            back.iter().for_each(|&index| swarm.reboot(index));
            wait(&mut swarm, RECOVERY);
        }
        assert!(has_one_saved_history(&swarm), "{version}: {staying} of {voters}, with a steward: {has_steward}");
    }
    saved_apart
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
#[should_panic(expected = "known issue LIMIT 12")]
fn a_first_answer_has_what_was_saved_under_a_forced_warrant_whose_signer_has_lost_its_vote_file() {
    let (mut swarm, online) = (with_voters(3, false), [FIRST, 6, 7]);
    only(&mut swarm, &online);
    wait(&mut swarm, RECOVERY);
    let warrant = warrant(&swarm, &[FIRST], &[FIRST]);
    give(&mut swarm, FIRST, &warrant);
    assert!(save(&mut swarm, &online));
    swarm.restart(FIRST, None);
    assert!(!answers_stalely(&mut swarm, 3), "known issue LIMIT 12: two of three have confirmed its round");
}

#[test]
fn a_rebooted_voter_among_few_waits_and_saves_once_it_is_claimed_or_the_organiser_recovers() {
    for (voters, by_claim) in [(1, true), (2, true), (1, false), (2, false)] {
        let (mut swarm, online) = (with_voters(voters, true), [FIRST, 1, 2]);
        swarm.reboot(FIRST);
        let newest = swarm.peer(FIRST).anchors().id();
        only(&mut swarm, &online);
        wait(&mut swarm, 2 * RECOVERY);
        assert!(swarm.peer(FIRST).awaits_claim() && swarm.peer(FIRST).anchors().id().number <= newest.number + 1);
        assert!([FIRST, 2].iter().all(|&index| swarm.peer(index).snapshot().is_held_back));
        assert!(swarm.peer(2).is_beside_unclaimed_voter());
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
fn a_founders_snapshot_is_one_old_disk_among_voters_of_whom_it_then_hears() {
    let mut swarm = with_voters(1, true);
    let put_back = snapshot(&mut swarm);
    for online in [&[FIRST][..], &[FIRST, 1, 2], &[FIRST, 1, 3]] {
        only(&mut swarm, online);
        wait(&mut swarm, RECOVERY);
    }
    assert!(swarm.peer(3).anchors().saved() > swarm.peer(2).anchors().saved());

    put_back(&mut swarm);
    only(&mut swarm, &[FIRST]);
    swarm.reboot(FIRST);
    assert!(!get_backed(&mut swarm, &[FIRST], RECOVERY));
    only(&mut swarm, &[FIRST, 2, 4]);
    [2, 4].into_iter().for_each(|index| swarm.reboot(index));
    wait(&mut swarm, 3 * RECOVERY);
    assert!(has_one_saved_history(&swarm));
    assert!(swarm.peer(4).snapshot().is_held_back, "a newcomer was told a state that lacks what is saved");
    only(&mut swarm, &[FIRST, 1, 3]);
    assert!(save(&mut swarm, &[FIRST, 1, 3]), "among three it needs no claim");
}

#[test]
fn a_first_answer_beside_the_only_voters_snapshot_has_what_was_saved() {
    let mut swarm = with_voters(1, true);
    let put_back = snapshot(&mut swarm);
    only(&mut swarm, &[FIRST, 6, 7]);
    assert!(save(&mut swarm, &[FIRST, 6, 7]));
    put_back(&mut swarm);
    swarm.reboot(FIRST);
    assert!(!answers_stalely(&mut swarm, 1), "it has answered");
    assert!(swarm.peer(FIRST).snapshot().is_held_back && swarm.peer(FIRST).awaits_claim());
}

/// No peer can tell this restart from one on a snapshot.
#[test]
fn beside_a_voter_that_awaits_a_claim_no_read_passes_and_no_end_is_told() {
    for (voters, halt) in [(1, Halt::Ended), (2, Halt::Ended), (1, Halt::Closed), (2, Halt::Closed)] {
        let (mut swarm, online) = (with_voters(voters, true), [FIRST, 1]);
        let passes = |swarm: &mut Swarm, number| {
            online.map(|it| read(swarm, it, number).is_some_and(|floor| floor.is_under(&swarm.peer(it).snapshot().tip)))
        };
        let finishes = |swarm: &Swarm| online.map(|it| swarm.peer(it).snapshot().finish);
        only(&mut swarm, &online);
        assert!(get_backed(&mut swarm, &online, RECOVERY));
        swarm.reboot(FIRST);
        wait(&mut swarm, RECOVERY);
        assert_eq!(passes(&mut swarm, 1), [false; 2]);
        halt_now(&mut swarm, &[halt]);
        wait(&mut swarm, 3 * RECOVERY);
        assert_eq!(finishes(&swarm), [(halt == Halt::Closed).then_some(Finish::LeaveUnconfirmed); 2]);

        swarm.claim(FIRST);
        assert!(get_backed(&mut swarm, &online, RECOVERY));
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
fn a_forced_recovery_that_a_stale_peer_brings_again_does_not_vouch_for_a_snapshot() {
    let mut swarm = with_voters(2, true);
    let put_back = snapshot(&mut swarm);
    only(&mut swarm, &[FIRST, 6, 7]);
    swarm.reboot(FIRST);
    let warrant = warrant(&swarm, &[FIRST], &[FIRST]);
    [FIRST, 1].into_iter().for_each(|index| give(&mut swarm, index, &warrant));
    wait(&mut swarm, RECOVERY);
    assert!(save(&mut swarm, &[FIRST, 6, 7]));

    put_back(&mut swarm);
    only(&mut swarm, &[FIRST, 1, 8, 9]);
    [FIRST, 1, 8, 9].into_iter().for_each(|index| swarm.reboot(index));
    assert!(swarm.run(RECOVERY, |swarm| swarm.peer(FIRST).anchors().warrants().contains(&warrant), |_, _| {}));
    wait(&mut swarm, 3 * RECOVERY);
    assert!(has_one_saved_history(&swarm));
    assert!(swarm.peer(FIRST).snapshot().awaits_claim);
}

#[test]
fn nobody_is_backed_beside_a_voter_that_awaits_a_claim() {
    for (voters, peers) in [(1, 1), (1, 2), (2, 2), (1, 6), (2, 6)] {
        let (mut swarm, online) = (with_voters(voters, true), Vec::from_iter(0..peers));
        let relying = |swarm: &Swarm| {
            let snapshots = online.iter().map(|&index| swarm.peer(index).snapshot());
            snapshots.filter(|it| it.assurance.backed.is_some()).count()
        };
        online.iter().for_each(|&index| swarm.reboot(index));
        only(&mut swarm, &online);
        assert!(!swarm.run(RECOVERY, |swarm| relying(swarm) > 0, |_, _| {}), "{voters} voters among {peers}");
        swarm.claim(FIRST);
        assert!(swarm.run(RECOVERY, |swarm| relying(swarm) == peers, |_, _| {}), "{voters} voters among {peers}");
    }
}

#[test]
fn with_go_on_alone_a_rebooted_founder_trains_unbacked_and_seats_nobody_until_it_is_claimed() {
    let charter = Charter { checkpoint_every: 1, go_on_alone: true, ..charter() };
    let (mut swarm, online) = (Swarm::of(0, charter, 3, |_| Box::new(Steady)), [FIRST, 1, 2]);
    only(&mut swarm, &[FIRST]);
    assert!(get_backed(&mut swarm, &[FIRST], RECOVERY));
    swarm.reboot(FIRST);
    only(&mut swarm, &online);
    assert!(!get_backed(&mut swarm, &[FIRST], 2 * RECOVERY) && swarm.closes(2, RECOVERY));
    assert!(swarm.peers().all(|it| !it.snapshot().is_held_back && it.anchors().voters().list().len() == 1));
    swarm.claim(FIRST);
    assert!(save(&mut swarm, &online));
}
