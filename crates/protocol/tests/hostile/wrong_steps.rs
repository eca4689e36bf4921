//! A machine gets its steps wrong in the same way each time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use swarmstep_protocol::{Manifest, Refusal, Traffic, Work};

use crate::RECOVERY;
use crate::histories::Paced;
use crate::swarm::{Letter, Mishap, Steady, Swarm, charter, uniform};

/// One that errs alike twice has no way to know it, which is a limit (WRONG 163).
#[test]
fn a_lone_peer_seals_no_state_that_it_does_not_get_twice() {
    let (mut swarm, mut wrong) = (Swarm::of(1, charter(), 1, |_| Box::new(Steady)), 5.0);
    swarm.meddle = Box::new(move |_, work| {
        wrong += 1.0;
        matches!(work, Work::Step { .. } | Work::Rehearse { .. }).then(|| Mishap::Gives(Some(uniform(wrong))))
    });
    assert!(!swarm.run(RECOVERY, |swarm| swarm.history.values().any(|seal| seal.update.is_some()), |_, _| {}));
    assert!(swarm.refusals.contains(&(None, Refusal::UnrepeatableStep)));
}

#[test]
fn nor_does_a_sole_decider_whose_checkers_are_seconds_behind_it() {
    let mut swarm = Swarm::of(1, charter(), 3, |_| Box::new(Paced(Duration::from_secs(6))));
    (1..3).for_each(|peer| swarm.hide(peer));
    assert!(swarm.closes(3, RECOVERY));
    let wrong = Manifest::of(&uniform(5.0));
    swarm.meddle = Box::new(|peer, work| {
        let mishap = if peer == 0 { Mishap::Gives(Some(uniform(5.0))) } else { Mishap::Takes(Duration::from_secs(4)) };
        matches!(work, Work::Step { .. } | Work::Rehearse { .. }).then_some(mishap)
    });
    assert!(!swarm.run(RECOVERY, |swarm| swarm.history.values().any(|seal| seal.state == wrong), |_, _| {}));
    assert!(swarm.refusals.contains(&(None, Refusal::WrongStep)));
}

/// Runs for so long, while peer 1 gets one chunk of an update in every eight seconds.
fn run_with_a_thin_link(swarm: &mut Swarm, seconds: u64) {
    let queue = Rc::new(RefCell::new(BTreeMap::<usize, Letter>::new()));
    let (sent, mut count) = (queue.clone(), 0);
    swarm.tamper = Box::new(move |letter| {
        if letter.to != 1 || !matches!(letter.message.traffic(), Traffic::Update | Traffic::State) {
            return Some(letter);
        }
        count += 1;
        sent.borrow_mut().insert(count, letter);
        None
    });
    for _ in 0..seconds / 8 {
        swarm.run(Duration::from_secs(8), |_| false, |_, _| {});
        let next = queue.borrow_mut().pop_first();
        next.into_iter().for_each(|(_, letter)| swarm.post_later(letter));
    }
}

fn decider_and_checker() -> Swarm {
    let mut swarm = Swarm::of(1, charter(), 2, |_| Box::new(Paced(Duration::from_secs(2))));
    swarm.hide(1);
    assert!(swarm.closes(3, RECOVERY));
    swarm
}

#[test]
fn nor_does_one_whose_checker_takes_half_a_minute_to_fetch_the_update() {
    let mut swarm = decider_and_checker();
    swarm.meddle = Box::new(|peer, work| {
        (peer == 0 && matches!(work, Work::Step { .. } | Work::Rehearse { .. }))
            .then(|| Mishap::Gives(Some(uniform(5.0))))
    });
    run_with_a_thin_link(&mut swarm, 200);
    assert!(swarm.history.values().all(|seal| seal.state != Manifest::of(&uniform(5.0))));
    assert!(swarm.refusals.contains(&(None, Refusal::WrongStep)));
}

#[test]
fn a_sound_decider_closes_epochs_at_such_a_checkers_pace_and_gives_no_round_up() {
    let mut swarm = decider_and_checker();
    let (before, branch) = (swarm.closed(), swarm.peer(0).snapshot().tip.lineage.clone());
    run_with_a_thin_link(&mut swarm, 200);
    assert!(swarm.closed() >= before + 3, "{} epochs", swarm.closed() - before);
    assert_eq!(swarm.peer(0).snapshot().tip.lineage, branch);
}

#[test]
fn but_it_does_not_wait_long_for_one_that_gets_no_chunk() {
    let mut swarm = decider_and_checker();
    let goal = swarm.closed() + 1;
    swarm.starved = Some(1);
    assert!(swarm.run(RECOVERY, |swarm| swarm.history.values().any(|seal| seal.closed >= goal), |_, _| {}));
}
