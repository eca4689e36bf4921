//! What the fuzzer draws, that it replays, and that it can fail.

use super::*;
use crate::check::Limit;
use crate::record::Entry;
use crate::scenario::{Class, Deed, Event, Pick};

/// A case for tests to alter, which stays the same whatever the fuzzer draws.
pub fn small_case() -> Case {
    let mut case = Case::parse(include_str!("../../tests/cases/0.toml")).unwrap();
    case.options.version = VERSION;
    case
}

#[test]
fn every_seed_draws_a_valid_scenario_of_at_most_200_peers_and_always_the_same() {
    for seed in 0..2000 {
        let case = Case::draw(seed);
        assert_eq!(case.scenario.validate(), Ok(()), "seed {seed}");
        assert!((1..=200).contains(&case.scenario.enrol().len()), "seed {seed}");
        assert_eq!(format!("{case:?}"), format!("{:?}", Case::draw(seed)));
    }
}

#[test]
fn a_case_comes_back_whole_from_its_file() {
    for case in (0..300).map(Case::draw) {
        assert_eq!(format!("{:?}", Case::parse(&case.to_toml()).unwrap()), format!("{case:?}"));
    }
}

#[test]
fn a_file_that_cannot_be_played_is_refused_with_the_reason() {
    let refusal = |spoil: fn(&mut Case)| {
        let mut case = small_case();
        spoil(&mut case);
        Case::parse(&case.to_toml()).unwrap_err().to_string()
    };
    assert!(refusal(|case| case.options.version = 7).contains("and not 7"));
    assert!(refusal(|case| case.options.calm = None).contains("no calm"));
    assert!(refusal(|case| case.options.invitations = vec![999]).contains("no machine 999"));
    assert!(refusal(|case| case.scenario.run.target_samples = 0).contains("target_samples"));
}

#[test]
fn a_thousand_seeds_aim_each_way_out_at_every_phase_with_every_pick() {
    let events: Vec<_> = (0..1000).flat_map(|seed| Case::draw(seed).scenario.events).collect();
    for deed in [Deed::Quit, Deed::Kill, Deed::Reboot, Deed::Wipe, Deed::Corrupt, Deed::Sleep, Deed::Partition] {
        for phase in storm::PHASES {
            assert!(events.iter().any(|event| event.deed == deed && event.during == Some(phase)), "{deed} {phase:?}");
        }
        for pick in [Pick::Random, Pick::Busiest, Pick::Decider, Pick::Holder, Pick::Bootstrap] {
            assert!(events.iter().any(|event| event.deed == deed && event.pick == pick), "{deed} {pick:?}");
        }
    }
}

/// The features that are left out choose another swarm.
#[test]
fn a_feature_leaves_a_seed_its_other_faults_and_its_own_are_over_before_the_calm() {
    let of_swarms =
        [Feature::SeveralGroups, Feature::ShortUplinks, Feature::UndialableKeepers, Feature::Open, Feature::FewTrusted];
    let others = Feature::all().filter(|it| !of_swarms.contains(it));
    for (seed, feature) in others.flat_map(|feature| (0..100).map(move |seed| (seed, feature))) {
        let mut features = Feature::drawn_by(seed);
        if [Feature::OldVersion, Feature::LocalSteps].contains(&feature) {
            features.retain(|it| ![Feature::UndialableKeepers, Feature::Open].contains(it));
        }
        features.remove(&feature);
        let plain = Case::draw_with(seed, &features);
        features.insert(feature);
        let case = Case::draw_with(seed, &features);
        assert_eq!(case.scenario.validate(), Ok(()), "seed {seed} with {feature}");
        let (before, calm) = (plain.options.calm.unwrap(), case.options.calm.unwrap());
        let is_kept = |event: &Event| case.scenario.events.contains(event) || event.at_s == before.from_s;
        assert!(plain.scenario.events.iter().all(is_kept), "seed {seed} with {feature}");
        assert!(plain.options.mischief.iter().all(|it| case.options.mischief.contains(it)));
        assert!(case.scenario.events.iter().all(|event| calm.last_strike_s + event.for_s.unwrap_or(0.0) < calm.from_s));
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..8 {
        let (first, second) = (Case::draw(seed).play().0, Case::draw(seed).play().0);
        assert!(first.report.epochs > 0, "seed {seed} did nothing worth replaying");
        assert!(first.lines == second.lines && first.report == second.report, "seed {seed}");
    }
}

#[test]
fn a_swarm_that_stays_cut_up_fails() {
    let mut case = small_case();
    let (everybody, islands) = (Some(1.0), Some(2));
    case.scenario.classes = vec![Class::new("open", 4, 4.0)];
    case.scenario.run.target_samples = 64;
    case.scenario.events = vec![Event { share: everybody, islands, ..Event::new(5.0, Deed::Partition) }];
    case.options.mischief.clear();
    assert!(matches!(case.play().1, Some(Failure::Split(_))));
}

#[test]
fn a_swarm_that_closes_no_more_epochs_fails() {
    let mut case = small_case();
    case.scenario.classes = vec![Class::new("open", 4, 4.0)];
    case.scenario.run.target_samples = 64;
    case.scenario.events = vec![Event { share: Some(1.0), ..Event::new(5.0, Deed::Poison) }];
    case.scenario.duration_s = 40.0;
    case.options = Options { calm: Some(sim::Calm { last_strike_s: 10.0, from_s: 20.0 }), ..Options::default() };
    assert!(matches!(case.play().1, Some(Failure::Stalled { applied: 0, .. })));
}

/// Six peers to whom nothing happens but this, and when their calm begins.
fn undisturbed(interventions: Vec<(f64, sim::Intervention)>) -> (Played, f64) {
    let (mut case, from_s) = (small_case(), 70.0);
    (case.scenario.classes, case.scenario.events) = (vec![Class::new("open", 6, 4.0)], Vec::new());
    (case.scenario.run.target_samples, case.scenario.run.checkpoint_every) = (64, 2);
    case.scenario.duration_s = 200.0;
    case.options =
        Options { interventions, calm: Some(sim::Calm { last_strike_s: 0.0, from_s }), ..Options::default() };
    let (played, failure) = case.play();
    assert_eq!(failure, None);
    (played, from_s)
}

#[test]
fn a_swarm_whose_members_have_not_all_become_voters_fails() {
    let (mut played, calm_s) = undisturbed(Vec::new());
    for line in &mut played.lines {
        if let Entry::Anchored(anchor) = &mut line.entry {
            anchor.voters.truncate(5);
        }
    }
    assert_eq!(verdict::judge(&played, calm_s), Err(Failure::StaleVoters { present: 5, voters: 5, online: 6 }));
}

#[test]
fn a_trainer_that_has_the_time_and_never_counts_fails_and_a_slow_one_does_not() {
    let (mut played, _) = undisturbed(Vec::new());
    let mut enrolled = Scenario { classes: vec![Class::new("open", 6, 4.0)], ..small_case().scenario }.enrol();
    let name = enrolled[2].name.clone();
    played.lines.retain(|line| !(matches!(line.entry, Entry::Offered(_)) && line.peer.as_ref() == Some(&name)));
    assert!(matches!(counting::judge(&played.lines, &enrolled), Err(Failure::LeftOut { peer, .. }) if peer == name));
    enrolled[2].samples_per_s = 0.1;
    assert_eq!(counting::judge(&played.lines, &enrolled), Ok(()));
}

#[test]
fn an_order_that_gives_up_a_saved_checkpoint_fails_if_only_a_quorum_was_lacking() {
    let (mut played, calm_s) = undisturbed(vec![(60.0, sim::Intervention::Rollback { back: 2 })]);
    played.limit = Some(Limit::NoQuorum);
    assert!(matches!(verdict::judge(&played, calm_s), Err(Failure::GivenUp(_))));
}
