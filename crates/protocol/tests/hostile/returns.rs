//! A peer that comes back with an old or empty disk catches up before it votes (promise 7).

use std::time::Duration;

use crate::forger::kind;
use crate::swarm::{Letter, PEERS, Swarm, id};
use crate::{RECOVERY, running};

/// Longer than any seal is held back for a straggler.
const STARVED_FOR: Duration = Duration::from_secs(60);

fn is_vote_of(peer: usize, letter: &Letter) -> bool {
    letter.from == peer && kind(&letter.message) == "Round.Paxos.Vote"
}

fn is_weak(swarm: &Swarm, peer: usize) -> bool {
    let roster = swarm.peer(peer).snapshot().tip.roster.clone();
    let infos = || roster.0.iter().map(|member| &member.info);
    infos().any(|own| own.contact.id == id(peer) && infos().any(|other| own.uplink.0 < other.uplink.0 / 2))
}

/// What befell a peer while it could not catch up.
#[derive(Default)]
struct Wait {
    was_seated: bool,
    was_asked_to_vote: bool,
}

/// Restarts `peer` with a disk that is so many epochs `behind`, or empty. It must not vote while it gets no chunks, and
/// must once it does.
fn come_back(peer: usize, behind: Option<usize>) -> Wait {
    let mut swarm = running(peer as u64);
    assert!(swarm.closes(3, RECOVERY));
    let disk = behind.map(|epochs| swarm.seals.values().nth_back(epochs).unwrap().clone());
    swarm.restart(peer, disk.as_ref());
    swarm.starved = Some(peer);

    let mut wait = Wait::default();
    let watch = |swarm: &mut Swarm, letter: &Letter| {
        assert!(!is_vote_of(peer, letter), "peer {peer} voted with a disk {behind:?} epochs behind");
        wait.was_seated |= swarm.is_seated(peer);
        wait.was_asked_to_vote |= letter.to == peer && kind(&letter.message) == "Round.Paxos.Accept";
    };
    swarm.run(STARVED_FOR, |_| false, watch);

    swarm.starved = None;
    let voted = std::cell::Cell::new(false);
    let await_vote = |swarm: &mut Swarm| {
        swarm.run(RECOVERY / 2, |_| voted.get(), |_, letter| voted.set(voted.get() || is_vote_of(peer, letter)))
    };
    // Of four peers three decide, and never one with under half of the best uplink. These links have no speed to measure,
    // so that is a matter of chance. Of three that can be dialled, all decide.
    if !await_vote(&mut swarm) && is_weak(&swarm, peer) {
        swarm.hide((peer + 1) % PEERS);
    }
    assert!(await_vote(&mut swarm), "peer {peer} never voted again");
    wait
}

#[test]
fn a_decider_whose_disk_is_one_epoch_old_takes_its_seat_but_does_not_vote_until_it_has_caught_up() {
    let waits: Vec<Wait> = (0..PEERS).map(|peer| come_back(peer, Some(1))).collect();
    assert!(waits.iter().any(|wait| wait.was_seated && wait.was_asked_to_vote), "no seated peer was asked to vote");
}

#[test]
fn a_decider_with_an_older_or_empty_disk_has_no_seat_and_no_vote_until_it_has_caught_up() {
    for behind in [Some(2), None] {
        let waits: Vec<Wait> = (0..PEERS).map(|peer| come_back(peer, behind)).collect();
        assert!(waits.iter().all(|wait| !wait.was_seated), "seated with a disk {behind:?} epochs behind");
        assert!(waits.iter().any(|wait| wait.was_asked_to_vote), "none was asked to vote");
    }
}
