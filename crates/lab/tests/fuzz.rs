//! The fixed fuzz seeds that every change must pass.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Mutex;

use swarmstep_lab::fuzz::{self, Case, Coverage, Failure, Feature};
use swarmstep_lab::record::{Entry, Line};
use swarmstep_lab::scenario::{Codec, Deed, PaddingOptimizer};
use swarmstep_lab::sim::Intervention;
use swarmstep_protocol::{OLDEST_VERSION, VERSION};

const SEEDS: Range<u64> = 0..800;
/// For each range of seeds, in how many storms each excuse is used and the organiser must help. `make storm-counts` writes it.
const COUNTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/storm-counts.txt");
/// The seeds that may fail by an open bug, and in which words. `known_issues.rs` has the case of each. 687 is LATE 1660.
const KNOWN_FAILURES: &[(u64, &str)] = &[(687, "is at epoch")];

#[test]
fn eight_hundred_storms_break_no_promise_and_every_swarm_recovers() {
    assert_storms_pass(SEEDS, "", Case::draw);
}

/// For `make quick`.
#[test]
fn forty_storms_more_break_none() {
    assert_storms_pass(SEEDS.end..SEEDS.end + 40, "", Case::draw);
}

/// Few seeds draw both by themselves.
#[test]
fn nor_do_open_runs_with_few_trusted_peers() {
    assert_storms_pass(0..150, " --add open,few-trusted --without several-groups,old-version", |seed| {
        let mut features = Feature::drawn_by(seed);
        features.extend([Feature::Open, Feature::FewTrusted]);
        features.retain(|it| !matches!(it, Feature::SeveralGroups | Feature::OldVersion));
        Case::draw_with(seed, &features)
    });
}

/// No more storms may need an excuse or the organiser, or leave a trainer out by LATE 2111, than [`COUNTS`] says. None may
/// fail in any other way, but for [`KNOWN_FAILURES`]. With these `flags` the command draws the same cases.
fn assert_storms_pass(seeds: Range<u64>, flags: &str, draw: fn(u64) -> Case) {
    let (range, totals) = (format!("{seeds:?}"), Mutex::new((Vec::<(u64, Failure)>::new(), Coverage::default())));
    fuzz::for_each_seed(seeds, std::thread::available_parallelism().map_or(1, usize::from).min(16), |seed| {
        let (played, failure) = draw(seed).play();
        let (failures, coverage) = &mut *totals.lock().unwrap();
        failures.extend(failure.map(|it| (seed, it)));
        coverage.add(seed, &played);
    });
    let (mut failures, coverage) = totals.into_inner().unwrap();
    failures
        .retain(|(seed, it)| !KNOWN_FAILURES.iter().any(|known| known.0 == *seed && it.to_string().contains(known.1)));
    let mut counts = coverage.shortcomings();
    let left_out = failures.extract_if(.., |(_, it)| matches!(it, Failure::LeftOut { .. })).count();
    counts.insert("left_out".into(), left_out as u64);
    counts.iter().for_each(|(what, count)| println!("storms {range} {what} {count}"));
    let mut failures =
        Vec::from_iter(failures.iter().map(|(seed, it)| format!("swarmstep lab fuzz --seeds {seed}{flags}: {it}")));
    failures.iter().for_each(|failure| println!("{failure}"));
    failures.extend(rises(&std::fs::read_to_string(COUNTS).unwrap(), &range, &counts));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// The counts that are over what a table has for this range of seeds. What it does not list must not happen.
fn rises(table: &str, range: &str, counts: &BTreeMap<String, u64>) -> Vec<String> {
    let rise = |(what, &count): (&String, &u64)| {
        let row = table.lines().find_map(|line| line.strip_prefix(&format!("storms {range} {what} ")));
        let most = row.map_or(0, |most| most.parse().expect("a row ends with a number"));
        (count > most).then(|| format!("{what} has risen from {most} to {count} of the storms {range}"))
    };
    counts.iter().filter_map(rise).collect()
}

#[test]
fn a_count_that_rises_or_is_new_fails_its_storms() {
    let table = "storms 0..9 forked 2\nstorms 0..9 no_state 2\nstorms 0..9 no_quorum 2\nstorms 9..20 thin_link 5";
    let counts = [("forked", 3), ("no_state", 2), ("no_quorum", 1), ("thin_link", 1)];
    assert_eq!(
        rises(table, "0..9", &counts.map(|(what, count)| (what.into(), count)).into()),
        ["forked has risen from 2 to 3 of the storms 0..9", "thin_link has risen from 0 to 1 of the storms 0..9"]
    );
}

const FEATURES: usize = 7;

/// What a case really has, of what most runs have.
fn features(Case { scenario, options }: &Case) -> [bool; FEATURES] {
    [
        scenario.overtaking,
        scenario.classes.iter().any(|class| class.punch_share > 0.0),
        options.one_state,
        scenario.run.codec != Codec::F32,
        scenario.run.padding_optimizer == PaddingOptimizer::Muon,
        options.interventions.iter().any(|(_, it)| matches!(it, Intervention::Amend { .. })),
        scenario.events.iter().any(|event| event.deed == Deed::Restore),
    ]
}

/// In how many of their combinations the features at these places come.
fn combinations(cases: &[[bool; FEATURES]], places: &[usize]) -> usize {
    BTreeSet::from_iter(cases.iter().map(|has| Vec::from_iter(places.iter().map(|&place| has[place])))).len()
}

#[test]
fn those_storms_mostly_have_what_ships_and_have_any_five_features_in_every_combination() {
    let cases = Vec::from_iter(SEEDS.map(Case::draw));
    let drawn = Vec::from_iter(cases.iter().map(features));
    for place in 0..FEATURES {
        assert!(2 * drawn.iter().filter(|has| has[place]).count() > drawn.len(), "feature {place}");
    }
    for set in (0..1u32 << FEATURES).filter(|set| set.count_ones() == 5) {
        let places = Vec::from_iter((0..FEATURES).filter(|place| set >> place & 1 == 1));
        assert_eq!(combinations(&drawn, &places), 32, "features {places:?}");
    }
    let has_enough = |least: usize, kind: fn(&Case) -> bool| {
        let drawn = Vec::from_iter(cases.iter().filter(|case| kind(case)).map(features));
        drawn.len() >= least && (0..FEATURES).all(|place| combinations(&drawn, &[place]) == 2)
    };
    assert!(has_enough(600, |case| case.options.version == VERSION));
    assert!(has_enough(20, |case| case.options.version == OLDEST_VERSION));
    assert!(has_enough(150, |case| !case.scenario.run.steward));
    assert!(has_enough(80, |case| case.scenario.enrol().len() >= 50));
    assert!(cases.iter().filter(|case| case.scenario.run.codec == Codec::TRELLIS).count() >= 150);
    assert!(cases.iter().filter(|case| case.scenario.run.local_steps.is_some()).count() >= 50);
    for has_attacks in [false, true] {
        let is_such = |case: &&Case| case.scenario.run.open && case.scenario.has_attacks() == has_attacks;
        assert!(cases.iter().filter(is_such).count() >= 20, "open runs, with attacks: {has_attacks}");
    }
}

/// The leader deals the shards, so a case must be played to show who keeps them.
#[test]
fn in_the_storms_that_are_drawn_for_it_peers_that_cannot_be_dialled_keep_shards() {
    let is_drawn = |seed: &u64| Feature::compatible(&Feature::drawn_by(*seed)).contains(&Feature::UndialableKeepers);
    assert!(SEEDS.filter(is_drawn).count() >= 40);
    for seed in SEEDS.filter(is_drawn).take(4) {
        let has_such_keeper = |line: &Line| match &line.entry {
            Entry::Sealed(sealed) => sealed.owners.iter().any(|(name, _)| name.contains("-nat")),
            _ => false,
        };
        assert!(Case::draw(seed).play().0.lines.iter().any(has_such_keeper), "seed {seed}");
    }
}

/// Peers punch only where that helps, so a case must be played to show that they do.
#[test]
fn in_those_storms_holes_are_punched_with_and_without_one_state_a_codec_and_muon() {
    let is_short = |seed: &u64| Feature::compatible(&Feature::drawn_by(*seed)).contains(&Feature::ShortUplinks);
    let mut cases = Vec::from_iter(SEEDS.filter(is_short).map(Case::draw));
    cases.sort_by_key(|case| case.scenario.enrol().len());
    for set in 0..8 {
        let wanted = [true, true, set & 1 > 0, set & 2 > 0, set & 4 > 0];
        let mut alike = cases.iter().filter(|case| features(case).starts_with(&wanted));
        assert!(alike.any(|case| case.play().0.holes > 0), "{wanted:?}");
    }
}

/// `only_way_in.rs` aims at their causes, which any change to the protocol may take these seeds past.
#[test]
fn the_same_holds_for_storms_in_which_peers_once_lost_each_other() {
    crate::pinned::replay(&[5_001_188, 5_004_449, 5_021_219, 5_040_817]);
}

#[test]
fn after_a_rollback_no_voter_goes_back_to_a_round_whose_seal_it_has() {
    crate::pinned::replay(&[190_011_860]);
}

#[test]
fn a_restarted_steward_and_the_other_signer_of_its_warrant_say_that_they_wait_for_a_quorum() {
    crate::pinned::replay(&[190_007_585]);
}

#[test]
fn a_straggler_that_is_held_up_by_long_round_trips_and_not_by_its_link_is_waited_for() {
    crate::pinned::replay(&[10_003_022]);
}

#[test]
fn stragglers_that_fetch_a_state_do_not_starve_those_that_need_only_an_update() {
    crate::pinned::replay(&[10_007_116]);
}

#[test]
fn a_peer_keeps_to_an_anchored_tip_though_its_only_donor_is_busy_for_long() {
    crate::pinned::replay(&[10_246_630, 10_247_738]);
}

#[test]
fn a_peer_whose_own_wait_for_a_newer_state_is_over_still_says_what_the_swarm_waits_for() {
    crate::pinned::replay(&[10_243_274, 10_248_914]);
}

#[test]
fn a_quorum_does_not_go_back_an_epoch_for_one_peer_that_has_changed_view_on_the_anchored_head() {
    crate::pinned::replay(&[79_000_020]);
}

#[test]
fn a_restarted_member_gets_the_update_for_its_first_answer_ahead_of_those_who_have_answered() {
    crate::pinned::replay(&[79_003_788]);
}

#[test]
fn voters_who_cannot_be_dialled_agree_on_a_leader_while_the_only_server_has_no_seat() {
    crate::pinned::replay(&[292]);
}
