//! What the fuzzer draws, that it replays, and that it can fail.

use super::*;
use crate::check::Limit;
use crate::record::Entry;
use crate::scenario::{Class, Codec, Deed, Event, Pick};

#[test]
fn every_seed_draws_a_valid_scenario_of_at_most_200_peers_and_always_the_same() {
    for seed in (0..1000).chain(FIRST_STRAINED_SEED..FIRST_STRAINED_SEED + 1000) {
        let case = Case::draw(seed);
        assert_eq!(case.scenario.validate(), Ok(()), "seed {seed}");
        assert!((1..=200).contains(&case.scenario.enrol().len()), "seed {seed}");
        assert_eq!(format!("{case:?}"), format!("{:?}", Case::draw(seed)));
    }
}

#[test]
fn a_case_comes_back_whole_from_its_file() {
    for case in (0..300).map(|nth| Case::draw(FIRST_AMENDED_SEED + nth)) {
        assert_eq!(format!("{:?}", Case::parse(&case.to_toml()).unwrap()), format!("{case:?}"));
    }
}

#[test]
fn a_file_that_cannot_be_played_is_refused_with_the_reason() {
    let refusal = |spoil: fn(&mut Case)| {
        let mut case = Case::draw(0);
        spoil(&mut case);
        Case::parse(&case.to_toml()).unwrap_err().to_string()
    };
    assert!(refusal(|case| case.options.version = 7).contains("and not 7"));
    assert!(refusal(|case| case.options.calm = None).contains("no calm"));
    assert!(refusal(|case| case.options.invitations = vec![999]).contains("no machine 999"));
    assert!(refusal(|case| case.scenario.run.target_samples = 0).contains("target_samples"));
}

#[test]
fn a_third_of_the_strained_swarms_have_several_groups_and_a_third_compute_faster_than_updates_spread() {
    let swarms: Vec<_> = (0..1000).map(|nth| Case::draw(FIRST_STRAINED_SEED + nth).scenario).collect();
    let count = |kind: fn(&Scenario) -> bool| swarms.iter().filter(|&scenario| kind(scenario)).count();
    let with_groups = count(|scenario| {
        let (peers, dialable) = swarm::SEVERAL_GROUPS;
        swarm::online(scenario, |_| true) >= peers && swarm::online(scenario, |class| class.reachable) >= dialable
    });
    let short = count(|scenario| {
        swarm::spreading_s(scenario) > scenario.run.target_samples as f64 / swarm::samples_per_s(scenario)
    });
    let coded = count(|scenario| scenario.run.codec != Codec::F32);
    assert!((300..380).contains(&with_groups) && (300..380).contains(&short), "{with_groups}, {short}");
    assert!((210..290).contains(&coded), "{coded}");
}

#[test]
fn a_thousand_seeds_aim_each_way_out_at_every_phase_with_every_pick() {
    let events: Vec<_> = (0..1000).flat_map(|seed| Case::draw(seed).scenario.events).collect();
    for deed in [Deed::Quit, Deed::Kill, Deed::Wipe, Deed::Corrupt, Deed::Sleep, Deed::Partition] {
        for phase in storm::PHASES {
            assert!(events.iter().any(|event| event.deed == deed && event.during == Some(phase)), "{deed} {phase:?}");
        }
        for pick in [Pick::Random, Pick::Busiest, Pick::Decider, Pick::Holder, Pick::Bootstrap] {
            assert!(events.iter().any(|event| event.deed == deed && event.pick == pick), "{deed} {pick:?}");
        }
    }
}

#[test]
fn added_faults_leave_a_seed_its_own_and_are_over_before_the_calm() {
    for seed in FIRST_STRAINED_SEED..FIRST_STRAINED_SEED + 200 {
        let (plain, mut case) = (Case::draw(seed), Case::draw(seed));
        Extra::ALL.into_iter().for_each(|extra| case.add(extra));
        assert_eq!(case.scenario.validate(), Ok(()), "seed {seed}");
        let (before, calm) = (plain.options.calm.unwrap(), case.options.calm.unwrap());
        let (own, added) = case.scenario.events.split_at(plain.scenario.events.len());
        assert!(own.iter().zip(&plain.scenario.events).all(|(now, then)| now == then || then.at_s == before.from_s));
        assert!(added.iter().all(|event| calm.last_strike_s + event.for_s.unwrap_or(0.0) < calm.from_s));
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
    let mut case = Case::draw(0);
    let (everybody, islands) = (Some(1.0), Some(2));
    case.scenario.classes = vec![Class::new("open", 4, 4.0)];
    case.scenario.run.target_samples = 64;
    case.scenario.events = vec![Event { share: everybody, islands, ..Event::new(5.0, Deed::Partition) }];
    case.options.mischief.clear();
    assert!(matches!(case.play().1, Some(Failure::Split(_))));
}

#[test]
fn a_swarm_that_closes_no_more_epochs_fails() {
    let mut case = Case::draw(0);
    case.scenario.classes = vec![Class::new("open", 4, 4.0)];
    case.scenario.run.target_samples = 64;
    case.scenario.events = vec![Event { share: Some(1.0), ..Event::new(5.0, Deed::Poison) }];
    case.scenario.duration_s = 40.0;
    case.options = Options { calm: Some(sim::Calm { last_strike_s: 10.0, from_s: 20.0 }), ..Options::default() };
    assert!(matches!(case.play().1, Some(Failure::Stalled { applied: 0, .. })));
}

/// Six peers to whom nothing happens but this, and when their calm begins.
fn undisturbed(interventions: Vec<(f64, sim::Intervention)>) -> (Played, f64) {
    let (mut case, from_s) = (Case::draw(0), 70.0);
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
fn an_order_that_gives_up_a_saved_checkpoint_fails_if_only_a_quorum_was_lacking() {
    let (mut played, calm_s) = undisturbed(vec![(60.0, sim::Intervention::Rollback { back: 2 })]);
    played.limit = Some(Limit::NoQuorum);
    assert!(matches!(verdict::judge(&played, calm_s), Err(Failure::GivenUp(_))));
}
