//! The old voters save a checkpoint while a forced recovery is on its way, and a peer that is cut off makes a longer branch.

use std::sync::Arc;
use std::time::Duration;

use swarmstep_protocol::{Anchor, Charter, FakeSigner, Message, Order, Peer, Proof, Seal, Signer, Voters};

use crate::RECOVERY;
use crate::histories::{Paced, descends};
use crate::known_issues::{crowd, wait};
use crate::swarm::{Letter, ORGANISER, Swarm, charter};

const PEERS: usize = 5;
const LONER: usize = 4;

/// Everybody has the order, and the loner is still cut off. Its voters are peers 0 and 1 and the loner, so no anchor can
/// follow it yet. Gives the checkpoint that was saved after it was drafted.
fn overruled(seed: u64) -> (Swarm, Seal) {
    let charter = Charter { checkpoint_every: 4, ..charter() };
    let mut swarm = crowd(seed, charter.clone(), PEERS, Duration::from_millis(200));
    let drafted = swarm.peer(0).anchors().newest().clone();
    let voters = Voters::new([0, 1, LONER].into_iter().filter_map(|index| swarm.peer(index).voter()));
    let order = Order { era: 1, floor: drafted.floor, head: Some(drafted.head), reached: drafted.reached, voters };
    let body = drafted.overruled(&charter, order);
    let order = Anchor { proof: Proof::Organiser(FakeSigner(ORGANISER).sign(&body.hash())), body: Arc::new(body) };
    assert!(swarm.closes(1, RECOVERY));

    swarm.tamper = Box::new(|it| ((it.from == LONER) == (it.to == LONER)).then_some(it));
    swarm.set_trainer(LONER, Paced(Duration::from_millis(10)));
    let closed = |swarm: &Swarm, index| swarm.peer(index).snapshot().tip.closed;
    assert!(swarm.run(RECOVERY, |swarm| closed(swarm, LONER) > closed(swarm, 0) + 20, |_, _| {}));
    let saved = swarm.history[&swarm.peer(0).anchors().saved().expect("it is settled").rank.seal].clone();
    assert!(!descends(&swarm, &swarm.peer(LONER).snapshot().tip, &saved));
    for (from, to) in [(1, 0), (0, 1), (0, LONER)] {
        swarm.inject(Letter { from, to, message: Message::order(order.clone()), payload: None });
    }
    wait(&mut swarm, Duration::from_secs(1));
    assert!(swarm.peers().all(|peer| peer.anchors().newest().is_order()));
    (swarm, saved)
}

/// Heals the cut, and says whether the swarm goes on from `saved`. It must go on within a minute in any case.
fn goes_on_from(swarm: &mut Swarm, saved: &Seal) -> bool {
    swarm.tamper = Box::new(Some);
    let is_backed = |peer: &Peer| peer.snapshot().assurance.has_quorum;
    assert!(swarm.run(Duration::from_secs(60), |swarm| swarm.peers().all(is_backed), |_, _| {}));
    assert!(swarm.closes(2, RECOVERY));
    swarm.peers().all(|peer| descends(swarm, &peer.snapshot().tip, saved))
}

/// Restarts all but the loner. The `stateless` come back as peers that are no holders do.
fn restart(swarm: &mut Swarm, stateless: &[usize]) {
    for &index in stateless {
        swarm.disk(index).states.clear();
        swarm.disk(index).updates.clear();
    }
    (0..LONER).for_each(|index| swarm.reboot(index));
}

#[test]
fn a_checkpoint_that_a_forced_recovery_leaves_out_is_no_longer_called_saved_and_stays_on_its_holders_disks() {
    for (seed, restarts) in [(0, false), (2, true)] {
        let (mut swarm, saved) = overruled(seed);
        let holders = |swarm: &mut Swarm| {
            let has_it = |index: &usize| swarm.disk(*index).states.contains_key(&saved.hash());
            Vec::from_iter((0..LONER).filter(has_it))
        };
        let before = holders(&mut swarm);
        if restarts {
            restart(&mut swarm, &[]);
            wait(&mut swarm, Duration::from_secs(5));
        }
        assert!(swarm.peers().all(|peer| peer.snapshot().assurance.saved != Some(saved.checkpoint())));
        assert!(!goes_on_from(&mut swarm, &saved), "the loner's branch is longer");
        assert!(swarm.closes(20, RECOVERY));
        assert!(before.len() >= 3 && holders(&mut swarm) == before, "seed {seed}");
    }
}

#[test]
fn a_recovery_does_not_wait_for_a_later_floor_that_nobody_has() {
    let (mut swarm, saved) = overruled(3);
    restart(&mut swarm, &[0, 1, 2, 3]);
    assert!(!goes_on_from(&mut swarm, &saved));
}
