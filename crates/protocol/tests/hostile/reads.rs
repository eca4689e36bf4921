//! A read of the floor has all that was saved before it, whatever pause or cut came first.

use std::cell::Cell;
use std::time::Duration;

use swarmstep_protocol::{Charter, Floor, READ_PATIENCE, Seal, VERSION};

use crate::RECOVERY;
use crate::forger::kind;
use crate::known_issues::{crowd, wait};
use crate::swarm::{Swarm, charter};

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn saving_often() -> Charter {
    let mut charter = Charter { checkpoint_every: 1, ..charter() };
    charter.clauses.version = VERSION;
    charter
}

fn answer(swarm: &Swarm, index: usize, number: u64) -> Option<Floor> {
    swarm.peer(index).last_read().filter(|(answered, _)| *answered == number).map(|(_, floor)| floor)
}

pub fn read(swarm: &mut Swarm, index: usize, number: u64) -> Option<Floor> {
    swarm.read(index, number);
    swarm.run(READ_PATIENCE, |swarm| answer(swarm, index, number).is_some(), |_, _| {});
    answer(swarm, index, number)
}

/// The newest seal that lacks a checkpoint which some peer knows to be saved.
fn outdated(swarm: &Swarm) -> Seal {
    let saved = swarm.peers().filter_map(|peer| peer.anchors().saved()).max().expect("something is saved");
    swarm.history[&swarm.history[&saved.rank.seal].parent].clone()
}

#[test]
fn a_read_after_a_pause_that_no_clock_shows_has_all_that_was_saved_meanwhile() {
    let mut seemed_backed = 0;
    for seed in 0..6 {
        let mut swarm = crowd(seed, saving_often(), 8, ms(20));
        for turn in 1..40 {
            let paused = turn as usize % 8;
            wait(&mut swarm, ms(1000 + 37 * turn));
            swarm.freeze(paused, ms(1350));
            swarm.run(RECOVERY, |swarm| !swarm.is_frozen(paused), |_, _| {});
            let (old, told) = (outdated(&swarm), swarm.peer(paused).snapshot());
            seemed_backed += u32::from(told.assurance.backed.is_some_and(|backed| backed.epoch <= old.epoch));
            assert!(!read(&mut swarm, paused, turn).expect("all are there").is_under(&old), "seed {seed}, turn {turn}");
        }
    }
    assert!(seemed_backed > 0, "no pause has left a peer behind what was saved");
}

#[test]
fn a_read_has_what_a_leader_saved_just_as_it_was_cut_off_and_that_leader_gets_no_answer() {
    for seed in 0..6 {
        let mut swarm = crowd(seed, saving_often(), 8, ms(500));
        assert!(swarm.closes(2, RECOVERY));
        let (before, leader) = (swarm.peers().filter_map(|peer| peer.anchors().saved()).max(), Cell::new(None));
        let has_cut = |_: &Swarm| leader.get().is_some();
        assert!(swarm.run(RECOVERY, has_cut, |swarm, _| {
            if let Some(index) = (0..8).find(|&index| swarm.peer(index).anchors().saved() > before) {
                leader.set(Some(index));
                swarm.tamper = Box::new(move |it| ((it.from == index) == (it.to == index)).then_some(it));
            }
        }));
        let (leader, old) = (leader.get().expect("it has run until then"), outdated(&swarm));
        swarm.read(leader, 1);
        let floor = (1..20).find_map(|number| read(&mut swarm, (leader + 1) % 8, number));
        assert!(!floor.expect("the others are a quorum").is_under(&old), "seed {seed}");
        assert_eq!(answer(&swarm, leader, 1), None, "seed {seed}");
    }
}

#[test]
fn the_reads_of_a_swarm_with_more_peers_than_voters_share_a_few_polls() {
    const PEERS: usize = 48;
    let mut swarm = Swarm::of(0, saving_often(), PEERS, |_| Box::new(crate::histories::Paced(ms(8000))));
    let is_calm = |swarm: &Swarm| swarm.closed() > 3 && swarm.peers().all(|peer| peer.snapshot().is_backed());
    assert!(swarm.run(RECOVERY, is_calm, |_, _| {}));
    (0..PEERS).for_each(|index| swarm.read(index, 1));
    let (mut letters, all_know) = (0, |swarm: &Swarm| (0..PEERS).all(|index| answer(swarm, index, 1).is_some()));
    assert!(
        swarm.run(ms(250), all_know, |_, it| letters += usize::from(kind(&it.message).starts_with("Anchoring.Read")))
    );
    assert!((PEERS..8 * PEERS).contains(&letters), "{letters}");
    assert!(
        (0..PEERS).all(|it| answer(&swarm, it, 1).is_some_and(|floor| floor.is_under(&swarm.peer(it).snapshot().tip)))
    );
}
