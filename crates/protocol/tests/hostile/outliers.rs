//! A faulty peer's gradients are far too large, and within the charter's limit. The rig fails if one reaches the weights.

use std::time::Duration;

use swarmstep_protocol::{Charter, Computed, Contribution, Epoch, Peer, Samples, Staleness, Work};
use swarmstep_tensor::Hash;

use crate::RECOVERY;
use crate::swarm::{Mishap, Steady, Swarm, Trainer, charter, id, uniform};

const FAULTY: usize = 1;
/// From this epoch on, by when every peer has contributed.
const BREAKS_AT: Epoch = Epoch(6);
const FAULT: f32 = 900.0;

/// Takes so long for each batch of one sample.
struct Single(Duration);

impl Trainer for Single {
    fn compute(&mut self, _: &Peer, _: Epoch, first_sample: u64) -> (Duration, Computed) {
        (self.0, Computed::consecutive(first_sample, 1))
    }
}

fn is_faulty(contribution: &Contribution) -> bool {
    contribution.contributor == id(FAULTY).key && contribution.epoch >= BREAKS_AT
}

fn samples(contribution: &Contribution) -> f32 {
    contribution.samples().0 as f32
}

fn with_a_faulty_peer(mut swarm: Swarm) -> Swarm {
    swarm.measure = Some(|contribution| samples(contribution) * if is_faulty(contribution) { FAULT } else { 1.0 });
    swarm.meddle = Box::new(|_, work| match work {
        Work::Gather { contribution, .. } if is_faulty(contribution) => {
            Some(Mishap::Gives(Some(uniform(FAULT * samples(contribution)))))
        }
        _ => None,
    });
    swarm
}

fn steady(peers: usize, staleness: Staleness) -> Swarm {
    Swarm::of(1, Charter { target: Samples(16 * peers as u64), staleness, ..charter() }, peers, |_| Box::new(Steady))
}

fn names_the_faulty_peer(swarm: &Swarm, peer: usize) -> bool {
    swarm.peer(peer).snapshot().outliers.1 == [id(FAULTY).key]
}

#[test]
fn a_faulty_peers_gradients_are_left_out_and_every_peer_is_told_whose_they_were() {
    for (peers, staleness) in [(2, Staleness::Zero), (3, Staleness::One), (6, Staleness::One), (70, Staleness::Zero)] {
        let mut swarm = with_a_faulty_peer(steady(peers, staleness));
        assert!(swarm.closes(15, RECOVERY), "{peers} peers");
        assert!(swarm.offers.iter().filter(|offer| is_faulty(offer)).count() >= 8, "{peers} peers");
        assert!((0..peers).all(|peer| names_the_faulty_peer(&swarm, peer)), "{peers} peers");
    }
}

#[test]
fn a_faulty_peer_is_left_out_though_it_could_close_every_epoch_by_itself() {
    let period = |index| Duration::from_millis(if index == FAULTY { 5 } else { 100 });
    let mut swarm = with_a_faulty_peer(Swarm::of(1, charter(), 3, |index| Box::new(Single(period(index)))));
    assert!(swarm.closes(20, 2 * RECOVERY));
}

#[test]
fn a_faulty_peer_is_left_out_though_it_is_the_only_trainer_of_its_group() {
    let mut swarm = steady(70, Staleness::Zero);
    assert!(swarm.closes(3, RECOVERY));
    // Groups are dealt anew in each round, so three trainers among 70 peers are often apart.
    (3..70).for_each(|index| swarm.set_trainer(index, Single(Duration::from_secs(3600))));
    (0..3).for_each(|index| swarm.set_trainer(index, Single(Duration::from_millis(10))));
    let mut swarm = with_a_faulty_peer(swarm);
    assert!(swarm.closes(15, 4 * RECOVERY));
    let apart = swarm.seals.values().filter(|seal| seal.update.as_ref().is_some_and(|it| it.groups.len() == 2));
    assert!(apart.count() > 0 && names_the_faulty_peer(&swarm, 69));
}

#[test]
fn nobody_is_left_out_or_delayed_for_long_when_all_gradients_jump_at_once() {
    for peers in [1, 2, 5, 70] {
        let mut swarm = steady(peers, Staleness::One);
        swarm.measure = Some(|it| samples(it) * if it.epoch >= BREAKS_AT { 1e6 } else { 1.0 });
        assert!(swarm.closes(BREAKS_AT.0 - 1, RECOVERY));
        assert!(swarm.closes(3, Duration::from_secs(8)), "{peers} peers");
        assert!((0..peers).all(|peer| swarm.peer(peer).snapshot().outliers.1.is_empty()), "{peers} peers");
    }
}

#[test]
fn a_peer_whose_gradients_jump_goes_on_alone_once_the_other_has_stopped_training() {
    let mut swarm = steady(2, Staleness::Zero);
    swarm.measure = Some(|it| samples(it) * if it.epoch >= BREAKS_AT { 1e6 } else { 1.0 });
    assert!(swarm.closes(BREAKS_AT.0 - 2, RECOVERY));
    swarm.set_trainer(0, Single(Duration::from_secs(3600)));
    assert!(swarm.closes(4, Duration::from_secs(25)));
}

#[test]
fn rare_hard_examples_in_tiny_batches_are_counted() {
    fn is_hard(contribution: &Contribution) -> bool {
        Hash::of_value("hard", contribution).prefix().is_multiple_of(8)
    }
    let charter = Charter { target: Samples(8), ..charter() };
    let mut swarm = Swarm::of(1, charter, 4, |_| Box::new(Single(Duration::from_millis(100))));
    swarm.measure = Some(|it| if is_hard(it) { 1.0 } else { 1e-4 });
    assert!(swarm.closes(30, RECOVERY));
    let has_outliers = |swarm: &Swarm| swarm.peers().any(|peer| !peer.snapshot().outliers.1.is_empty());
    let (before, offers) = (swarm.closed(), swarm.offers.len());
    assert!(swarm.run(RECOVERY, |swarm| has_outliers(swarm) || swarm.closed() > before + 50, |_, _| {}));
    assert!(!has_outliers(&swarm) && swarm.offers[offers..].iter().any(is_hard));
}

/// A peer's usual norm covers only its last few contributions.
fn with_large_contributions(peers: usize, staleness: Staleness) -> Swarm {
    Swarm::of(1, Charter { target: Samples(96 * peers as u64), staleness, ..charter() }, peers, |_| Box::new(Steady))
}

/// One contribution in 25 has a hard example.
fn is_rare(contribution: &Contribution) -> bool {
    Hash::of_value("rare", &(contribution.contributor, contribution.epoch)).prefix().is_multiple_of(25)
}

fn length_with_rare_examples(contribution: &Contribution) -> f32 {
    samples(contribution) * if is_rare(contribution) { FAULT } else { 1.0 }
}

/// Whether hard examples come, and nobody is left out, in the 60 epochs after the first 100.
fn counts_rare_examples(mut swarm: Swarm) -> bool {
    swarm.measure = Some(length_with_rare_examples);
    assert!(swarm.closes(100, 20 * RECOVERY));
    let has_outliers = |swarm: &Swarm| !swarm.peer(0).snapshot().outliers.1.is_empty();
    let (before, offers) = (swarm.closed(), swarm.offers.len());
    assert!(swarm.run(20 * RECOVERY, |swarm| has_outliers(swarm) || swarm.closed() > before + 60, |_, _| {}));
    assert!(swarm.offers[offers..].iter().any(is_rare) || has_outliers(&swarm));
    !has_outliers(&swarm)
}

#[test]
fn hard_examples_count_however_rare_they_are_once_other_trainers_have_met_some() {
    for (peers, staleness) in [(2, Staleness::Zero), (3, Staleness::One), (15, Staleness::Zero)] {
        assert!(counts_rare_examples(with_large_contributions(peers, staleness)), "{peers} peers");
    }
}

#[test]
#[should_panic(expected = "known issue WRONG 122")]
fn hard_examples_count_though_few_trainers_are_spread_over_several_groups() {
    let mut swarm = steady(50, Staleness::Zero);
    assert!(swarm.closes(3, RECOVERY));
    (0..50).for_each(|index| {
        swarm.set_trainer(index, Single(Duration::from_millis(if index < 6 { 20 } else { 36_000_000 })))
    });
    assert!(counts_rare_examples(swarm), "known issue WRONG 122: a group's leader knows only its members' spikes");
}

#[test]
fn a_peer_that_stays_faulty_is_left_out_though_the_others_hard_examples_are_as_large() {
    let mut swarm = with_large_contributions(6, Staleness::Zero);
    swarm.measure = Some(|it| match it.contributor == id(FAULTY).key && it.epoch > Epoch(100) {
        true => FAULT * samples(it),
        false => length_with_rare_examples(it),
    });
    assert!(swarm.closes(130, 20 * RECOVERY));
    let counted = swarm.seals.values().flat_map(|seal| &seal.update).flat_map(|update| update.contributions());
    assert!(counted.filter(|it| it.contributor == id(FAULTY).key).all(|it| it.epoch <= Epoch(103)));
}

#[test]
fn faults_that_come_now_and_then_are_left_out_while_at_most_half_of_the_trainers_have_them() {
    fn is_flaky(contribution: &Contribution) -> bool {
        [1, 3, 5].into_iter().any(|index| contribution.contributor == id(index).key)
            && contribution.epoch >= BREAKS_AT
            && is_rare(contribution)
    }
    for peers in [2, 3, 5, 7] {
        let mut swarm = steady(peers, Staleness::Zero);
        swarm.measure = Some(|it| samples(it) * if is_flaky(it) { FAULT } else { 1.0 });
        assert!(swarm.closes(120, 20 * RECOVERY) && swarm.offers.iter().filter(|it| is_flaky(it)).count() >= 3);
        let mut counted = swarm.seals.values().flat_map(|seal| &seal.update).flat_map(|update| update.contributions());
        assert!(!counted.any(is_flaky), "{peers} peers");
    }
}

fn counts_everybody(swarm: &Swarm, peers: usize) -> bool {
    let last = swarm.seals.values().last().and_then(|seal| seal.update.as_ref()).expect("an epoch has closed");
    (0..peers).all(|peer| last.contributions().any(|it| it.contributor == id(peer).key))
}

#[test]
fn the_sound_one_of_two_trainers_still_counts_when_the_others_gradients_become_tiny() {
    let mut swarm = steady(2, Staleness::Zero);
    swarm.measure = Some(|it| samples(it) * if is_faulty(it) { 1e-3 } else { 1.0 });
    assert!(swarm.closes(40, RECOVERY));
    assert!(counts_everybody(&swarm, 2));
}

#[test]
fn a_charter_can_allow_a_peer_larger_gradients() {
    for (factor, is_counted) in [(500.0, false), (1000.0, true), (f64::INFINITY, true)] {
        let mut charter = charter();
        charter.clauses.outlier_factor = Some(factor);
        let mut swarm = Swarm::of(1, charter, 4, |_| Box::new(Steady));
        swarm.measure = Some(|it| samples(it) * if is_faulty(it) { FAULT } else { 1.0 });
        assert!(swarm.closes(12, RECOVERY));
        assert_eq!(counts_everybody(&swarm, 4), is_counted, "{factor}");
    }
}
