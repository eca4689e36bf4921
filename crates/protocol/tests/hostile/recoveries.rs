//! The old voters save a checkpoint while a recovery is on its way, and a peer that is cut off makes a longer branch.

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
    for (from, to) in [(1, 0), (0, LONER)] {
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
fn what_is_saved_while_a_recovery_is_on_its_way_is_kept_though_a_longer_branch_turns_up() {
    for (seed, cut_s) in [(0, 0), (1, 30)] {
        let (mut swarm, saved) = overruled(seed);
        wait(&mut swarm, Duration::from_secs(cut_s));
        assert!(goes_on_from(&mut swarm, &saved), "seed {seed}");
    }
}

#[test]
fn it_is_kept_though_all_who_know_of_it_are_restarted_after_the_recovery() {
    let (mut swarm, saved) = overruled(2);
    restart(&mut swarm, &[]);
    wait(&mut swarm, Duration::from_secs(5));
    assert!(goes_on_from(&mut swarm, &saved));
}

#[test]
fn those_who_saw_it_be_saved_go_on_calling_it_so_even_after_a_restart() {
    let (mut swarm, saved) = overruled(5);
    let calls_it_saved = |swarm: &Swarm| {
        (0..LONER).all(|index| swarm.peer(index).snapshot().assurance.saved >= Some(saved.checkpoint()))
    };
    assert!(calls_it_saved(&swarm));
    restart(&mut swarm, &[]);
    wait(&mut swarm, Duration::from_secs(5));
    assert!(calls_it_saved(&swarm));
    swarm.tamper = Box::new(Some);
    let is_over = |swarm: &Swarm| swarm.peers().all(|peer| peer.anchors().id().number > 2);
    assert!(swarm.run(Duration::from_secs(60), |swarm| is_over(swarm) || !calls_it_saved(swarm), |_, _| {}));
    assert!(calls_it_saved(&swarm));
}

#[test]
fn a_recovery_does_not_wait_for_a_later_floor_that_nobody_has() {
    let (mut swarm, saved) = overruled(3);
    restart(&mut swarm, &[0, 1, 2, 3]);
    assert!(!goes_on_from(&mut swarm, &saved));
}

#[test]
#[should_panic(expected = "known issue LOST 18")]
fn it_is_kept_though_its_holders_are_away_until_the_new_voters_have_made_an_anchor() {
    let (mut swarm, saved) = overruled(4);
    restart(&mut swarm, &[0, 1]);
    swarm.tamper = Box::new(|it| ([2, 3].contains(&it.from) == [2, 3].contains(&it.to)).then_some(it));
    wait(&mut swarm, Duration::from_secs(40));
    assert!(goes_on_from(&mut swarm, &saved), "known issue LOST 18: a saved checkpoint is lost");
}

/// Gives a further recovery whose voters are peers 0 and 1, and waits for its first anchor. Two never move the floor.
fn recover_with_two(swarm: &mut Swarm) {
    let (newest, tip) = (swarm.peer(0).anchors().newest().clone(), swarm.peer(0).snapshot().tip);
    let (era, voters) = (newest.id.era + 1, Voters::new((0..2).filter_map(|index| swarm.peer(index).voter())));
    let order = Order { era, floor: newest.floor, head: Some(tip.rank()), reached: newest.reached, voters };
    let body = newest.overruled(&Charter { checkpoint_every: 4, ..charter() }, order);
    let order = Anchor { proof: Proof::Organiser(FakeSigner(ORGANISER).sign(&body.hash())), body: Arc::new(body) };
    swarm.inject(Letter { from: 1, to: 0, message: Message::order(order), payload: None });
    let has_anchor = |peer: &Peer| peer.anchors().id().era == era && !peer.anchors().newest().is_order();
    assert!(swarm.run(RECOVERY, |swarm| (0..2).all(|index| has_anchor(swarm.peer(index))), |_, _| {}));
}

#[test]
fn two_voters_call_it_saved_after_many_restarts_with_no_state_and_a_further_recovery() {
    let (mut swarm, _) = overruled(6);
    let saved = swarm.peer(0).anchors().late_saved().expect("it saw that be saved");
    let call_it_saved = |swarm: &Swarm| {
        let assurances = (0..2).map(|index| swarm.peer(index).snapshot().assurance);
        assurances.into_iter().all(|assurance| assurance.has_quorum && assurance.saved == Some(saved))
    };
    swarm.tamper = Box::new(|it| ((it.from < 2) == (it.to < 2)).then_some(it));
    recover_with_two(&mut swarm);
    for restart in 0..40 {
        swarm.disk(1).states.clear();
        swarm.disk(1).updates.clear();
        swarm.reboot(1);
        wait(&mut swarm, Duration::from_secs(1));
        let closed = |swarm: &Swarm| swarm.peer(0).snapshot().tip.closed;
        let before = closed(&swarm);
        let goes_on = |swarm: &Swarm| closed(swarm) > before + 1 && call_it_saved(swarm);
        assert!(swarm.run(RECOVERY, goes_on, |_, _| {}), "restart {restart}");
    }
    assert!(!swarm.peer(0).snapshot().tip.has_behind_it(saved.rank));
    recover_with_two(&mut swarm);
    assert!(swarm.run(RECOVERY, call_it_saved, |_, _| {}));
}
