//! Blackouts after which the journals fork, or their files are not found at first.

use std::time::Duration;

use swarmstep_protocol::{Charter, Peer, Seal, Work};

use crate::RECOVERY;
use crate::histories::descends;
use crate::swarm::{Mishap, PEERS, Steady, Swarm, charter};

/// Everybody votes, and no checkpoint is due.
fn settled() -> Swarm {
    let mut swarm = Swarm::of(0, Charter { checkpoint_every: 1000, ..charter() }, PEERS, |_| Box::new(Steady));
    let is_settled = |peer: &Peer| peer.anchors().voters().list().len() == PEERS;
    assert!(swarm.run(RECOVERY, |swarm| swarm.peers().all(is_settled) && swarm.closed() > 2, |_, _| {}));
    swarm
}

/// Trains until five more updates are backed, and gives the seal before the last, which no blackout may cost.
fn back_more(swarm: &mut Swarm) -> Seal {
    let backed = |swarm: &Swarm| swarm.peer(0).snapshot().assurance.backed.unwrap_or_default();
    assert!(swarm.run(RECOVERY, |swarm| swarm.closed() > 0, |_, _| {}));
    let goal = swarm.closed() + 5;
    assert!(swarm.run(RECOVERY, |swarm| backed(swarm).closed >= goal, |_, _| {}));
    swarm.history[&swarm.history[&backed(swarm).seal].parent].clone()
}

fn goes_on_from(swarm: &mut Swarm, seal: &Seal) -> bool {
    let is_backed = |swarm: &Swarm| swarm.peers().all(|peer| peer.snapshot().assurance.has_quorum);
    assert!(swarm.run(RECOVERY, is_backed, |_, _| {}) && swarm.closes(2, RECOVERY));
    descends(swarm, &swarm.peer(0).snapshot().tip, seal)
}

#[test]
fn a_journal_that_forks_is_replayed_along_the_backed_branch() {
    let mut swarm = settled();
    // The blackout costs the newest update, so the run skips and goes on from the one before.
    let newest = swarm.closed() + 1;
    let has_it = |swarm: &mut Swarm, index| swarm.disk(index).updates.values().any(|(seal, _)| seal.closed == newest);
    while !(0..PEERS).all(|index| has_it(&mut swarm, index)) {
        swarm.run(Duration::from_millis(10), |_| false, |_, _| {});
    }
    let dead = swarm.disk(0).updates.values().find(|(seal, _)| seal.closed == newest).unwrap().0.hash();
    let files: Vec<_> = (0..PEERS).map(|index| swarm.disk(index).updates.remove(&dead).unwrap()).collect();
    (0..PEERS).for_each(|index| swarm.reboot(index));
    let backed = back_more(&mut swarm);
    for (index, file) in files.into_iter().enumerate() {
        assert!(swarm.disk(index).states.contains_key(&file.0.parent), "the fork is still in the journal");
        swarm.disk(index).updates.insert(dead, file);
        swarm.reboot(index);
    }
    assert!(goes_on_from(&mut swarm, &backed));
}

#[test]
fn a_file_that_is_not_found_for_a_moment_during_the_replay_is_looked_for_again() {
    for (is_state, times) in [(false, 1), (false, 4), (true, 1), (true, 4)] {
        let mut swarm = settled();
        let (backed, mut misses) = (back_more(&mut swarm), [times; PEERS]);
        swarm.meddle = Box::new(move |peer, work| {
            let is_read = if is_state { matches!(work, Work::Load(_)) } else { matches!(work, Work::LoadUpdate(_)) };
            let is_missed = is_read && misses[peer] > 0;
            misses[peer] -= usize::from(is_missed);
            is_missed.then(|| Mishap::Gives(Some(Vec::new())))
        });
        (0..PEERS).for_each(|index| swarm.reboot(index));
        assert!(goes_on_from(&mut swarm, &backed), "a state: {is_state}, {times} times");
    }
}

#[test]
fn so_it_is_after_many_reads_of_it_have_failed() {
    for is_state in [false, true] {
        let mut swarm = settled();
        let (backed, mut reads) = (back_more(&mut swarm), [0; PEERS]);
        swarm.meddle = Box::new(move |peer, work| {
            let is_read = if is_state { matches!(work, Work::Load(_)) } else { matches!(work, Work::LoadUpdate(_)) };
            reads[peer] += usize::from(is_read);
            (is_read && reads[peer] <= 7).then(|| Mishap::Gives((reads[peer] == 7).then(Vec::new)))
        });
        (0..PEERS).for_each(|index| swarm.reboot(index));
        swarm.run(Duration::from_secs(40), |_| false, |_, _| {});
        assert!(goes_on_from(&mut swarm, &backed), "a state: {is_state}");
    }
}

#[test]
fn an_update_that_stays_gone_is_not_waited_for_without_end() {
    let mut swarm = settled();
    back_more(&mut swarm);
    for index in 0..PEERS {
        swarm.reboot(index);
        swarm.disk(index).updates.clear();
    }
    assert!(swarm.closes(1, RECOVERY));
}
