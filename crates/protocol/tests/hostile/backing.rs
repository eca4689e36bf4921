//! What is told as backed stays in the history, and in a calm swarm each epoch soon is.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmstep_protocol::{Charter, Epoch, Note, Peer, Traffic};

use crate::RECOVERY;
use crate::histories::{Paced, descends};
use crate::known_issues::{crowd, wait};
use crate::swarm::{Letter, Swarm, charter, id};

const MINUTE: Duration = Duration::from_secs(60);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[test]
fn an_epoch_that_was_told_as_backed_outlasts_a_cut_that_takes_its_deciders() {
    const PEERS: usize = 20;
    let is_discarded = |seed| {
        let mut swarm = crowd(seed, charter(), PEERS, ms(2000));
        let (known, mut cut) = (swarm.history.len(), BTreeSet::new());
        // The cut comes as a seal is made, before any word of it has left.
        let sever = |swarm: &mut Swarm, _: &Letter| {
            if cut.is_empty() && swarm.history.len() > known {
                let seal = swarm.history.values().max_by_key(|seal| seal.epoch).expect("there is one");
                cut.extend((0..PEERS).filter(|&index| seal.deciders.contains(&id(index))));
                let cut = cut.clone();
                swarm.tamper = Box::new(move |it| (cut.contains(&it.from) == cut.contains(&it.to)).then_some(it));
            }
        };
        assert!(swarm.run(RECOVERY, |swarm| swarm.history.len() > known, sever));
        wait(&mut swarm, ms(500));
        let told =
            Vec::from_iter(swarm.peers().map(Peer::snapshot).filter(|it| it.is_backed()).filter_map(|it| it.held));
        wait(&mut swarm, ms(60_000));
        let outside = (0..PEERS).find(|index| !cut.contains(index)).expect("not everybody decides");
        let saved = &swarm.history[&swarm.peer(outside).anchors().saved().expect("it was before").rank.seal];
        told.iter().any(|seal| seal.epoch <= saved.epoch && !descends(&swarm, saved, seal))
    };
    assert!(!(0..6).any(is_discarded), "what is saved does not descend from a backed epoch");
}

#[test]
fn a_backed_epoch_outlasts_cuts_that_keep_its_anchor_from_those_who_voted_for_it() {
    const PEERS: usize = 20;
    fn part(swarm: &mut Swarm, side: impl Fn(usize) -> usize) {
        let sides = Vec::from_iter((0..PEERS).map(side));
        swarm.tamper = Box::new(move |it| (sides[it.from] == sides[it.to]).then_some(it));
    }
    let newest = |swarm: &Swarm| swarm.history.values().max_by_key(|seal| seal.epoch).expect("there is one").clone();
    let backed = |peer: &Peer| peer.snapshot().assurance.backed;
    let is_discarded = |seed| {
        let mut swarm = crowd(seed, charter(), PEERS, ms(2000));
        assert!(swarm.run(RECOVERY, |it| it.peers().all(|peer| backed(peer) == Some(newest(it).rank())), |_, _| {}));
        // Three fast trainers go on alone from the anchored head.
        let fork = newest(&swarm);
        let rivals = Vec::from_iter((0..PEERS).rev().filter(|&index| !fork.deciders.contains(&id(index))).take(3));
        rivals.iter().for_each(|&index| swarm.set_trainer(index, Paced(ms(50))));
        part(&mut swarm, |index| usize::from(rivals.contains(&index)));
        // The others anchor one more epoch. Before word of that has left the leader, they are cut off from it and in two.
        let leader = Cell::new(None);
        let sever = |swarm: &mut Swarm, _: &Letter| {
            leader.set((0..PEERS).find(|&index| swarm.peer(index).anchors().newest().head.closed > fork.closed));
            let side = |index| if rivals.contains(&index) { 2 } else { index % 2 };
            leader.get().into_iter().for_each(|it| part(swarm, |index| if index == it { 3 } else { side(index) }));
        };
        assert!(swarm.run(RECOVERY, |_| leader.get().is_some(), sever));
        let leader = leader.get().expect("it has run until then");
        wait(&mut swarm, ms(300));
        let Some(told) = backed(swarm.peer(leader)) else { return false };
        wait(&mut swarm, ms(30_000));
        part(&mut swarm, |index| usize::from(index == leader));
        rivals.iter().for_each(|&index| swarm.set_trainer(index, Paced(ms(2000))));
        wait(&mut swarm, 2 * MINUTE);
        let saved = &swarm.history[&swarm.peer(rivals[0]).anchors().saved().expect("it was before").rank.seal];
        told.epoch <= saved.epoch && !descends(&swarm, saved, &swarm.history[&told.seal])
    };
    assert!(!(0..6).any(is_discarded), "what is saved does not descend from a backed epoch");
}

#[test]
fn voters_who_quit_do_not_hand_over_to_others_that_all_lack_the_backed_epoch() {
    const PEERS: usize = 12;
    let backed = |peer: &Peer| peer.snapshot().assurance.backed.expect("it has a quorum");
    let saved = |peer: &Peer| peer.anchors().saved().expect("it was before").rank;
    for seed in 0..3 {
        let mut swarm = crowd(seed, Charter { checkpoint_every: 5, ..charter() }, PEERS, ms(2000));
        // Four voters stay in touch, and get no more updates. The other eight back some, and quit.
        let tip = swarm.peer(0).snapshot().tip;
        let behind = Vec::from_iter((0..PEERS).rev().filter(|&index| !tip.deciders.contains(&id(index))).take(4));
        let leavers = Vec::from_iter((0..PEERS).filter(|index| !behind.contains(index)));
        let (starved, is_bulk) =
            (behind.clone(), |it: &Letter| matches!(it.message.traffic(), Traffic::State | Traffic::Update));
        swarm.tamper = Box::new(move |it| Some(it).filter(|it| !(starved.contains(&it.to) && is_bulk(it))));
        assert!(swarm.run(RECOVERY, |it| backed(it.peer(leavers[0])).closed > tip.closed + 1, |_, _| {}));
        let told = backed(swarm.peer(leavers[0]));
        swarm.quit_together(&leavers);
        swarm.tamper = Box::new(move |it| Some(it).filter(|it| behind.contains(&it.from) && behind.contains(&it.to)));
        wait(&mut swarm, 3 * MINUTE);

        swarm.tamper = Box::new(Some);
        leavers.iter().for_each(|&index| swarm.reboot(index));
        let has_gone_on =
            |swarm: &Swarm| swarm.peer(0).anchors().saved().is_some_and(|it| it.rank.closed > told.closed);
        assert!(swarm.run(2 * RECOVERY, has_gone_on, |_, _| {}), "seed {seed} is stuck");
        let last = &swarm.history[&saved(swarm.peer(0)).seal];
        assert!(descends(&swarm, last, &swarm.history[&told.seal]), "seed {seed}: a backed epoch was lost");
    }
}

/// Cuts a swarm again and again, most often just as an anchor is made, and then heals it. Gives the backed epochs that
/// are not in the history at the end.
fn lost_in_cuts(seed: u64) -> Vec<Epoch> {
    const CUTS: usize = 11;
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let peers = *[5, 8, 12].choose(&mut rng).expect("there are some");
    let mut swarm = crowd(seed, charter(), peers, ms(2000));
    let (mut sides, mut told) = (vec![0; peers], BTreeSet::new());
    // Those who have made an anchor that nobody else has heard of. Each is alone, until everybody meets.
    let mut exiles = BTreeSet::new();
    for cut in 1..=CUTS {
        let makes = |(index, note): &(usize, Note)| matches!(note, Note::Anchored { .. }).then_some(*index);
        // Mostly in this order, which is the worst: a few go on alone, the rest lose their quorum, and both meet.
        let kind = if rng.random_ratio(1, 5) { rng.random_range(0..4) } else { cut % 4 };
        let (seen, skipped) = (swarm.notes.len(), rng.random_range(0..4));
        let is_aimed = kind == 2 || rng.random_ratio(1, 5);
        let maker = |swarm: &Swarm| swarm.notes[seen..].iter().filter_map(makes).nth(skipped);
        match kind {
            0 => (sides, exiles) = (vec![0; peers], BTreeSet::new()),
            1 => (0..rng.random_range(1..=peers / 4)).for_each(|_| sides[rng.random_range(0..peers)] = cut),
            2 => sides.iter_mut().filter(|side| **side == 0).step_by(2).for_each(|side| *side = cut),
            _ => sides.fill(0),
        }
        let parted = |exiles: &BTreeSet<usize>| {
            Vec::from_iter(
                (0..peers).map(|index| if exiles.contains(&index) { CUTS + 1 + index } else { sides[index] }),
            )
        };
        let part = |swarm: &mut Swarm, sides: Vec<usize>| {
            swarm.tamper = Box::new(move |it| (sides[it.from] == sides[it.to]).then_some(it));
        };
        // The tap sees each letter before it is sent, so no word of the anchor gets out.
        let sever = |swarm: &mut Swarm, _: &Letter| {
            if maker(swarm).is_some_and(|maker| exiles.insert(maker)) {
                part(swarm, parted(&exiles));
            }
        };
        swarm.run(ms(if is_aimed { 10_000 } else { 0 }), |swarm| maker(swarm).is_some(), sever);
        part(&mut swarm, parted(&exiles));
        for index in 0..peers {
            let is_few = 4 * sides.iter().filter(|&&side| side == sides[index]).count() <= peers;
            swarm.set_trainer(index, Paced(ms(if is_few { 100 } else { 2000 })));
        }
        let usual_ms = [15_000, 0, 30_000, 100_000][kind];
        let lasts_ms = if rng.random_ratio(1, 5) { rng.random_range(0..40_000) } else { usual_ms };
        for _ in 0..lasts_ms / 250 {
            wait(&mut swarm, ms(250));
            told.extend(swarm.peers().filter_map(|peer| peer.snapshot().assurance.backed));
        }
    }
    swarm.tamper = Box::new(Some);
    let newest = told.iter().map(|it| it.epoch).max();
    let saved = |swarm: &Swarm| swarm.peer(0).anchors().saved().map(|it| it.rank);
    assert!(
        swarm.run(2 * RECOVERY, |swarm| saved(swarm).map(|it| it.epoch) > newest, |_, _| {}),
        "seed {seed} is stuck"
    );
    let last = &swarm.history[&saved(&swarm).expect("it has run until then").seal];
    told.iter().filter(|it| !descends(&swarm, last, &swarm.history[&it.seal])).map(|it| it.epoch).collect()
}

#[test]
fn no_backed_epoch_is_lost_in_a_series_of_cuts() {
    (0..8).for_each(|seed| assert_eq!(lost_in_cuts(seed), [], "seed {seed}"));
}

#[test]
#[ignore = "takes minutes"]
fn no_backed_epoch_is_lost_in_very_many_series_of_cuts() {
    (8..500).for_each(|seed| assert_eq!(lost_in_cuts(seed), [], "seed {seed}"));
}

#[test]
fn in_a_calm_swarm_the_backed_epoch_keeps_up_and_never_falls() {
    for batch_ms in [100, 4000] {
        let (mut swarm, mut backed, mut hits) = (crowd(0, charter(), 8, ms(batch_ms)), None, 0);
        for _ in 0..10 {
            let told = swarm.peer(3).snapshot().held.map(|held| held.epoch);
            for _ in 0..100 {
                wait(&mut swarm, ms(20));
                let now = swarm.peer(3).snapshot();
                let before = std::mem::replace(&mut backed, now.assurance.backed.map(|rank| rank.epoch));
                assert!(backed.is_some() && backed >= before, "{before:?}, and then {backed:?}");
                hits += u32::from(now.is_backed());
            }
            assert!(backed >= told, "two seconds later {told:?} is not backed");
        }
        println!("with batches of {batch_ms} ms the newest epoch is backed at {hits} of 1000 looks");
        assert!(batch_ms < 1000 || hits > 500, "{hits}");
    }
}

#[test]
fn in_an_idle_swarm_the_last_epoch_is_backed_again_after_a_restart_and_after_a_blackout() {
    const PEERS: usize = 8;
    let is_backed = |swarm: &Swarm| swarm.peers().all(|peer| peer.snapshot().is_backed());
    for seed in 0..4 {
        let mut swarm = crowd(seed, charter(), PEERS, ms(500));
        (0..PEERS).for_each(|index| swarm.set_trainer(index, Paced(1000 * MINUTE)));
        wait(&mut swarm, ms(10_000));
        let closed = swarm.closed();
        for restarted in [0..0, 0..1, PEERS - 1..PEERS, 0..PEERS] {
            restarted.clone().for_each(|index| swarm.reboot(index));
            assert!(swarm.run(MINUTE, is_backed, |_, _| {}), "seed {seed}: not backed after restarting {restarted:?}");
        }
        assert_eq!(swarm.closed(), closed);
    }
}
