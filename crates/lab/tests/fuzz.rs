//! The fixed fuzz seeds that every change must pass.

use std::ops::Range;
use std::sync::Mutex;

use swarmstep_lab::fuzz::{
    self, Case, FIRST_CODED_SEED, FIRST_KEEPERS_SEED, FIRST_OVERTAKING_SEED, FIRST_STRAINED_SEED,
};

#[test]
fn three_hundred_storms_break_no_promise_and_every_swarm_recovers() {
    weather(0..300, false);
}

/// No run that began before there were stewards has one.
#[test]
fn the_same_holds_for_those_storms_of_up_to_twelve_peers_with_no_steward() {
    let failures = Mutex::new(Vec::new());
    fuzz::for_each_seed(0..300, jobs(), |seed| {
        let mut case = Case::draw(seed);
        case.scenario.run.steward = false;
        let failure = (case.scenario.enrol().len() <= 12).then(|| case.play().1).flatten();
        failures.lock().unwrap().extend(failure.map(|failure| format!("seed {seed}: {failure}")));
    });
    assert_eq!(failures.into_inner().unwrap(), [""; 0]);
}

#[test]
fn the_same_holds_for_forty_storms_with_codecs() {
    weather(FIRST_CODED_SEED..FIRST_CODED_SEED + 40, false);
}

#[test]
fn the_same_holds_for_sixty_storms_in_which_peers_have_room_for_one_state() {
    weather(FIRST_CODED_SEED - 30..FIRST_CODED_SEED + 30, true);
}

#[test]
fn the_same_holds_for_150_storms_of_which_a_third_have_several_groups_and_a_third_are_short_of_uplink() {
    weather(FIRST_STRAINED_SEED..FIRST_STRAINED_SEED + 150, false);
}

#[test]
fn the_same_holds_for_forty_storms_of_runs_whose_owners_run_the_optimizer() {
    weather(FIRST_KEEPERS_SEED..FIRST_KEEPERS_SEED + 30, false);
    weather(FIRST_KEEPERS_SEED + 30..FIRST_KEEPERS_SEED + 40, true);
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
fn storms_in_which_messages_overtake_chunks_break_no_promise() {
    weather(FIRST_OVERTAKING_SEED..FIRST_OVERTAKING_SEED + 30, false);
}

fn jobs() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}

fn weather(seeds: Range<u64>, one_state: bool) {
    let failures = Mutex::new(Vec::new());
    fuzz::for_each_seed(seeds, jobs(), |seed| {
        let mut case = Case::draw(seed);
        case.options.one_state = one_state;
        if let (_, Some(failure)) = case.play() {
            let flag = if one_state { " --one-state" } else { "" };
            failures.lock().unwrap().push(format!("swarmstep lab fuzz --seeds {seed}{flag}: {failure}"));
        }
    });
    let failures = failures.into_inner().unwrap();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
