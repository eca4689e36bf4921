//! A faulty peer's gradients are far too large, and within the charter's limit. The rig fails if one reaches the weights.

use std::time::Duration;

use swarmstep_protocol::{Charter, Computed, Contribution, Epoch, Peer, Samples, Staleness, Work};
use swarmstep_tensor::Hash;

use crate::RECOVERY;
use crate::swarm::{Letter, Mishap, Steady, Swarm, Trainer, charter, id, uniform};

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
fn hard_examples_count_though_few_trainers_are_spread_over_several_groups() {
    let mut swarm = steady(50, Staleness::Zero);
    assert!(swarm.closes(3, RECOVERY));
    (0..50).for_each(|index| {
        swarm.set_trainer(index, Single(Duration::from_millis(if index < 6 { 20 } else { 36_000_000 })))
    });
    assert!(counts_rare_examples(swarm));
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

/// Lets so many epochs close, and says in how many of them a peer's samples counted.
fn epochs_with(swarm: &mut Swarm, peers: &[usize], epochs: usize) -> usize {
    assert!(swarm.closes(epochs as u64, 20 * RECOVERY));
    let updates = swarm.seals.values().rev().filter_map(|seal| seal.update.as_ref()).take(epochs);
    let is_theirs = |it: &Contribution| peers.iter().any(|&peer| it.contributor == id(peer).key);
    updates.filter(|update| update.contributions().any(is_theirs)).count()
}

fn pass(swarm: &mut Swarm, seconds: u64) {
    swarm.run(Duration::from_secs(seconds), |_| false, |_, _| {});
}

/// The first peers take so many milliseconds for a sample. The others do not train.
fn with_trainers(peers: usize, periods_ms: &[u64]) -> Swarm {
    let period = |index| Duration::from_millis(periods_ms.get(index).copied().unwrap_or(36_000_000));
    Swarm::of(1, charter(), peers, |index: usize| Box::new(Single(period(index))))
}

fn length_with_a_fault(contribution: &Contribution) -> f32 {
    samples(contribution) * if is_faulty(contribution) { FAULT } else { 1.0 }
}

#[test]
fn the_faulty_one_of_two_trainers_is_left_out_again_after_it_has_trained_alone() {
    for restarted in [&[][..], &[0], &[0, 1, 2, 3, 4]] {
        let mut swarm = with_trainers(5, &[50, 50]);
        swarm.measure = Some(length_with_a_fault);
        assert!(swarm.closes(12, RECOVERY));
        restarted.iter().for_each(|&peer| swarm.reboot(peer));
        swarm.freeze(0, Duration::from_secs(120));
        pass(&mut swarm, 110);
        assert_eq!(epochs_with(&mut swarm, &[FAULTY], 1), 1, "{restarted:?}");
        pass(&mut swarm, 40);
        assert_eq!(epochs_with(&mut swarm, &[FAULTY], 10), 0, "{restarted:?}");
    }
}

#[test]
fn the_sound_one_of_two_trainers_counts_again_after_one_with_tiny_gradients_has_trained_alone() {
    let mut swarm = with_trainers(5, &[50, 50]);
    swarm.measure = Some(|it| samples(it) * if is_faulty(it) { 1e-3 } else { 1.0 });
    assert!(swarm.closes(12, RECOVERY));
    swarm.reboot(0);
    swarm.freeze(0, Duration::from_secs(60));
    pass(&mut swarm, 90);
    assert_eq!(epochs_with(&mut swarm, &[0], 10), 10);
}

#[test]
fn a_quick_faulty_trainer_closes_no_epoch_after_a_blackout() {
    let mut swarm = with_a_faulty_peer(with_trainers(4, &[1000, 1, 1000, 1000]));
    assert!(swarm.closes(10, 10 * RECOVERY));
    (0..4).for_each(|peer| swarm.reboot(peer));
    assert!(swarm.closes(15, 10 * RECOVERY));
}

#[test]
fn trainers_whose_batches_all_miss_their_epochs_outvote_a_quick_one_that_was_always_faulty() {
    assert!(outvotes_a_quick_trainer(64));
}

#[test]
#[should_panic(expected = "known issue WRONG 450")]
fn and_do_so_with_their_first_few_samples() {
    assert!(outvotes_a_quick_trainer(1), "known issue WRONG 450: they may have drawn only easy rows");
}

/// Whether three slow trainers with batches of this size do that within 30 s.
fn outvotes_a_quick_trainer(batch: u32) -> bool {
    struct Slow(u32);
    impl Trainer for Slow {
        fn compute(&mut self, _: &Peer, _: Epoch, first_sample: u64) -> (Duration, Computed) {
            (Duration::from_secs(3), Computed::consecutive(first_sample, self.0))
        }
    }
    let mut swarm = Swarm::of(1, charter(), 4, |index| match index {
        FAULTY => Box::new(Single(Duration::from_millis(1))),
        _ => Box::new(Slow(batch)),
    });
    swarm.measure = Some(|it| samples(it) * if it.contributor == id(FAULTY).key { FAULT } else { 1.0 });
    pass(&mut swarm, 30);
    epochs_with(&mut swarm, &[FAULTY], 3) == 0
}

/// Only the first peer computes enough samples to meet hard ones.
fn length_with_easy_rows(contribution: &Contribution) -> f32 {
    samples(contribution) * if contribution.contributor == id(0).key { 1.0 } else { 1e-3 }
}

#[test]
fn a_few_easy_samples_that_missed_their_epochs_outvote_nobody() {
    let mut swarm = with_trainers(3, &[5, 6000, 6000]);
    swarm.measure = Some(length_with_easy_rows);
    pass(&mut swarm, 30);
    assert!(swarm.closes(5, Duration::from_secs(30)));
}

#[test]
#[should_panic(expected = "known issue HANG 500")]
fn nor_do_a_few_that_were_in_time() {
    let mut swarm = with_trainers(3, &[300, 6000, 6000]);
    swarm.measure = Some(length_with_easy_rows);
    assert!(swarm.closes(4, Duration::from_secs(150)), "known issue HANG 500: the quick trainer looks faulty");
}

#[test]
fn trainers_whose_batches_miss_their_epochs_soon_notice_that_all_gradients_have_jumped() {
    let mut swarm = with_trainers(3, &[20, 6000, 6000]);
    swarm.measure = Some(samples);
    pass(&mut swarm, 20);
    swarm.measure = Some(|it| 30.0 * samples(it));
    assert!(swarm.closes(5, Duration::from_secs(40)));
}

#[test]
fn a_faulty_minority_is_left_out_however_it_is_spread_over_the_groups() {
    // Three of these five share a group, or more, so some pair is at least half of that group.
    for faulty in (0..5).flat_map(|one| (0..one).map(move |other| [one, other])) {
        thread_local!(static PAIR: std::cell::Cell<[usize; 2]> = const { std::cell::Cell::new([0; 2]) });
        PAIR.set(faulty);
        let mut swarm = with_trainers(50, &[50; 5]);
        swarm.measure = Some(|it| {
            let is_faulty = it.epoch >= BREAKS_AT && PAIR.get().iter().any(|&peer| it.contributor == id(peer).key);
            samples(it) * if is_faulty { FAULT } else { 1.0 }
        });
        assert!(swarm.closes(BREAKS_AT.0 - 1, 4 * RECOVERY));
        assert_eq!(epochs_with(&mut swarm, &faulty, 4), 0, "{faulty:?}");
    }
}

#[test]
fn hard_examples_count_at_once_after_a_blackout() {
    let mut swarm = with_large_contributions(6, Staleness::Zero);
    swarm.measure = Some(length_with_rare_examples);
    assert!(swarm.closes(100, 20 * RECOVERY));
    (0..6).for_each(|peer| swarm.reboot(peer));
    assert!(leaves_nobody_out(&mut swarm, 130));
}

/// Whether that is so until the run has had so many `updates`.
fn leaves_nobody_out(swarm: &mut Swarm, updates: u64) -> bool {
    let has_outliers = |swarm: &Swarm| !swarm.peer(0).snapshot().outliers.1.is_empty();
    assert!(swarm.run(100 * RECOVERY, |swarm| has_outliers(swarm) || swarm.closed() >= updates, |_, _| {}));
    !has_outliers(swarm)
}

#[test]
fn gradients_that_stay_zero_or_tiny_beside_sound_ones_are_left_out_until_they_are_sound_again() {
    let faults: [fn(&Contribution) -> f32; 3] = [
        |it| if it.contributor == id(FAULTY).key { 0.0 } else { samples(it) },
        |it| if is_faulty(it) { 0.0 } else { samples(it) },
        |it| samples(it) * if is_faulty(it) { 1e-3 } else { 1.0 },
    ];
    for (peers, fault) in [2, 3, 6].into_iter().flat_map(|peers| (0..3).map(move |fault| (peers, fault))) {
        let mut swarm = with_large_contributions(peers, Staleness::One);
        swarm.measure = Some(faults[fault]);
        assert!(swarm.closes(45, 20 * RECOVERY));
        assert_eq!(epochs_with(&mut swarm, &[FAULTY], 5), 0, "{peers} peers, fault {fault}");
        assert!(names_the_faulty_peer(&swarm, 0));
        swarm.measure = Some(samples);
        assert!(epochs_with(&mut swarm, &[FAULTY], 5) >= 3, "{peers} peers, fault {fault}");
    }
}

#[test]
fn zeros_count_where_every_trainers_gradients_are_often_zero() {
    fn one_in<const N: u64>(it: &Contribution) -> f32 {
        if Hash::of_value("sparse", it).prefix().is_multiple_of(N) { samples(it) } else { 0.0 }
    }
    let all_cease = |it: &Contribution| if it.epoch < BREAKS_AT { samples(it) } else { 0.0 };
    for (peers, measure) in
        [(2, one_in::<3> as fn(&Contribution) -> f32), (3, one_in::<10>), (5, one_in::<40>), (3, all_cease)]
    {
        let mut swarm = with_large_contributions(peers, Staleness::Zero);
        swarm.measure = Some(measure);
        assert!(leaves_nobody_out(&mut swarm, 150), "{peers} peers");
    }
}

#[test]
fn a_runs_first_hard_examples_count_if_they_are_proved() {
    let mut swarm = with_large_contributions(6, Staleness::Zero);
    swarm.measure = Some(length_with_rare_examples);
    swarm.is_proved = |_| true;
    assert!(leaves_nobody_out(&mut swarm, 30) && swarm.offers.iter().any(is_rare));
}

#[test]
fn a_trainer_that_proves_its_gradients_counts_whatever_their_size() {
    let measures: [fn(&Contribution) -> f32; 2] = [
        |it| samples(it) * if it.contributor == id(2).key { 20.0 } else { 1.0 },
        |it| samples(it) * if it.contributor == id(2).key { 1e-4 } else { 1.0 },
    ];
    for measure in measures {
        let mut swarm = with_large_contributions(4, Staleness::Zero);
        swarm.measure = Some(measure);
        swarm.is_proved = |it| it.contributor == id(2).key;
        assert!(leaves_nobody_out(&mut swarm, 50) && counts_everybody(&swarm, 4));
    }
}

#[test]
fn a_few_easy_samples_do_not_outvote_a_quick_trainer_that_proves_its_gradients() {
    let mut swarm = with_trainers(3, &[300, 6000, 6000]);
    swarm.measure = Some(length_with_easy_rows);
    swarm.is_proved = |_| true;
    assert!(swarm.closes(4, Duration::from_secs(150)));
}

#[test]
fn a_trainer_whose_proofs_cease_is_held_to_the_norms_of_those_that_prove_theirs() {
    let mut swarm = with_a_faulty_peer(steady(4, Staleness::One));
    swarm.is_proved = |it| !is_faulty(it);
    assert!(swarm.closes(15, RECOVERY) && names_the_faulty_peer(&swarm, 0));
}

#[test]
#[should_panic(expected = "known issue WRONG 122")]
fn a_runs_first_hard_examples_count() {
    let mut swarm = with_large_contributions(6, Staleness::Zero);
    swarm.measure = Some(length_with_rare_examples);
    assert!(leaves_nobody_out(&mut swarm, 30), "known issue WRONG 122: they look like a fault's first gradients");
}

#[test]
#[should_panic(expected = "known issue WRONG 450")]
fn a_fault_of_five_times_the_others_gradients_is_left_out() {
    let mut swarm = steady(4, Staleness::Zero);
    swarm.measure = Some(|it| samples(it) * if is_faulty(it) { 5.0 } else { 1.0 });
    assert!(swarm.closes(10, RECOVERY));
    assert_eq!(epochs_with(&mut swarm, &[FAULTY], 5), 0, "known issue WRONG 450: it looks like harder data");
}

#[test]
#[should_panic(expected = "known issue WRONG 451")]
fn a_volunteer_counts_whose_own_data_gives_twenty_times_the_others_gradients() {
    let mut swarm = steady(4, Staleness::Zero);
    swarm.measure = Some(|it| samples(it) * if it.contributor == id(2).key { 20.0 } else { 1.0 });
    assert!(leaves_nobody_out(&mut swarm, 10), "known issue WRONG 451: it looks like a faulty machine");
}

#[test]
fn a_run_of_an_older_version_leaves_a_faulty_peer_out_without_the_newer_messages() {
    for version in [3000, 3001] {
        let mut charter = Charter { target: Samples(800), ..charter() };
        charter.clauses.version = version;
        let mut swarm = with_a_faulty_peer(Swarm::of(1, charter, 50, |_| Box::new(Steady)));
        let is_old = |_: &mut Swarm, letter: &Letter| {
            let text = format!("{:?}", letter.message);
            assert!(!["Census", "Standard", "WithRange"].iter().any(|new| text.contains(new)), "{text}");
        };
        assert!(swarm.run(RECOVERY, |swarm| swarm.closed() >= 9, is_old));
    }
}
