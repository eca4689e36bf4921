//! Small swarms with a large model, which a crowd joins or most of the fast links leave.

use std::collections::HashSet;

use swarmstep_lab::record::Entry;
use swarmstep_lab::report::Report;
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{Options, Played, play};

const MODEL: &str =
    "padding_mb = 520, padding_width = 1024, padding_optimizer = 'muon', codec = 'auto', checkpoint_every = 10";

/// Ten undialable newcomers join three peers, whose uplinks alone would need 139 s to give each the state.
fn crowd(punch_share: f64) -> Report {
    let newcomers = format!(
        "count = 0, spare = 5, samples_per_s = 0.3, down_mbit = 300, reachable = false, punch_share = {punch_share}"
    );
    let text = format!(
        "seed = 1
        duration_s = 400
        run = {{ target_samples = 150, {MODEL} }}
        class = [{{ name = 'first', count = 3, samples_per_s = 3, up_mbit = 100, down_mbit = 200, latency_ms = 10 }},
                 {{ name = 'fast', up_mbit = 300, latency_ms = 10, {newcomers} }},
                 {{ name = 'slow', up_mbit = 20, latency_ms = 10, {newcomers} }}]
        event = [{{ at_s = 190, do = 'join', count = 10 }}]"
    );
    let report = play(&Scenario::parse(&text, &[]).unwrap(), &Options::default()).report;
    assert!(report.catch_up_s.count == 10 && report.catch_up_s.max < 200.0, "{report}");
    report
}

#[test]
fn a_crowd_that_punches_holes_is_in_step_sooner_than_the_dialable_uplinks_alone_allow() {
    let report = crowd(1.0);
    assert!(report.catch_up_s.max < 139.0, "{report}");
}

#[test]
fn newcomers_that_cannot_be_dialled_pass_the_state_on_through_punched_holes() {
    let report = crowd(1.0);
    assert!(report.passed() && report.catch_up_s.max < 60.0, "{report}");
}

#[test]
#[should_panic(expected = "known issue LATE 56")]
fn a_crowd_that_can_punch_no_holes_catches_up_in_a_minute_too() {
    let report = crowd(0.0);
    assert!(report.violations.iter().all(|it| it.evidence.contains("after any churn")), "{report}");
    assert!(report.passed(), "known issue LATE 56: the uplinks in reach cannot carry that many states in a minute");
}

const CABLE: &str = "samples_per_s = 3, up_mbit = 35, down_mbit = 300, latency_ms = 25";
const FIBRE: &str = "samples_per_s = 3, up_mbit = 300, down_mbit = 500, latency_ms = 10";
const HIDDEN: &str = "reachable = false, punch_share = 1.0";

/// Peers that have no state come to a model of 400M parameters, too late to replay its updates.
fn returns(target: u32, classes: &str, events: &str) -> Played {
    let text = format!(
        "seed = 1
        duration_s = 620
        run = {{ target_samples = {target}, {} }}
        class = [{classes}]
        event = [{{ at_s = 400, do = 'join', class = 'back', share = 1.0 }}, {events}]",
        MODEL.replace("520", "1600")
    );
    play(&Scenario::parse(&text, &[]).unwrap(), &Options::default())
}

/// How long links of so many Mbit/s in all, of which 85% is usable, need for so many copies of that model.
fn links_allow_s(copies: u32, mbit: u32) -> f64 {
    f64::from(copies) * 1600.0 * 8.0 / (0.85 * f64::from(mbit))
}

#[test]
fn an_early_riser_is_served_through_punched_holes_nearly_as_fast_as_the_links_allow() {
    let classes = format!(
        "{{ name = 'back', count = 0, spare = 1, {CABLE}, {HIDDEN} }}, {{ name = 'fibre', count = 1, {FIBRE} }},
         {{ name = 'cable', count = 3, {CABLE} }}, {{ name = 'nat', count = 3, {CABLE}, {HIDDEN} }},
         {{ name = 'dsl', count = 4, samples_per_s = 3, up_mbit = 10, down_mbit = 60, latency_ms = 60, {HIDDEN} }}"
    );
    let report = returns(600, &classes, "{ at_s = 300, do = 'quit', class = 'fibre' }").report;
    let limit_s = links_allow_s(1, 6 * 35 + 4 * 10);
    assert!((limit_s / 2.0..0.75 * links_allow_s(1, 3 * 35)).contains(&report.catch_up_s.max), "{report}");
    assert!(report.catch_up_s.max < 1.25 * limit_s, "{limit_s}: {report}");
}

#[test]
fn friends_who_come_back_together_share_one_copy_nearly_as_fast_as_the_links_allow() {
    let classes = format!(
        "{{ name = 'back', count = 0, spare = 3, {FIBRE}, {HIDDEN} }}, {{ name = 'cable', count = 4, {CABLE} }}"
    );
    let report = returns(300, &classes, "").report;
    let limit_s = links_allow_s(1, 4 * 35);
    assert!((limit_s / 2.0..2.0 * limit_s).contains(&report.catch_up_s.max), "{report}");
    assert!(report.catch_up_s.max < 1.25 * limit_s, "{limit_s}: {report}");
}

#[test]
fn a_batch_of_machines_feeds_itself_and_trains_before_it_is_seated() {
    let classes = format!(
        "{{ name = 'back', count = 0, spare = 10, {FIBRE}, {HIDDEN} }}, {{ name = 'first', count = 3, {FIBRE} }}"
    );
    let Played { report, lines, .. } = returns(300, &classes, "");
    let limit_s = links_allow_s(10, 13 * 300);
    assert!((limit_s / 2.0..1.25 * limit_s).contains(&report.catch_up_s.max), "{limit_s}: {report}");

    // Some first contribution has more samples than its peer can have computed since the seal that seated it.
    let (mut sealed_s, mut offered, mut has_worked_ahead) = (0.0, HashSet::new(), false);
    for line in lines.iter().filter(|line| line.t > 400.0) {
        match (&line.entry, &line.peer) {
            (Entry::Sealed(_), _) => sealed_s = line.t,
            (Entry::Offered(offer), Some(peer)) if peer.starts_with("back") && offered.insert(peer) => {
                has_worked_ahead |= offer.sample_count() as f64 > 3.0 * (line.t - sealed_s) + 4.0;
            }
            _ => {}
        }
    }
    assert!(has_worked_ahead, "{report}");
}

fn played(text: &str) -> Played {
    play(&Scenario::parse(text, &[]).unwrap(), &Options::default())
}

#[test]
fn newcomers_on_cable_are_in_step_in_a_minute_though_short_rounds_keep_the_uplinks_busy() {
    let Played { report, .. } = played(include_str!("../../../scenarios/uneven/short-rounds.toml"));
    assert!(report.epoch_s.p50 < 10.0 && report.catch_up_s.min > 0.9 * links_allow_s(1, 300), "{report}");
    assert!(report.passed() && report.catch_up_s.count == 3 && report.catch_up_s.max < 60.0, "{report}");
}

#[test]
fn newcomers_behind_a_thin_founder_share_one_copy_of_a_small_state() {
    let Played { report, .. } = played(&format!(
        "seed = 1
        duration_s = 300
        run = {{ target_samples = 50, {} }}
        class = [{{ name = 'founder', count = 1, samples_per_s = 3, up_mbit = 1, down_mbit = 500, latency_ms = 10 }},
                 {{ name = 'home', count = 0, spare = 6, {FIBRE}, {HIDDEN} }}]
        event = [{{ at_s = 40, do = 'join', count = 6 }}]",
        MODEL.replace("520", "8").replace("1024", "512")
    ));
    let one_copy_s = 8.0 * 8.0 / 0.85;
    assert!(report.catch_up_s.count == 6 && report.catch_up_s.max < 1.5 * one_copy_s, "{report}");
}

#[test]
fn one_epochs_second_uploads_do_not_cause_the_next_ones() {
    let epochs = epochs_with_second_uploads(1);
    assert!((1..=2).contains(&epochs), "{epochs} epochs have second uploads");
}

/// One seed in six has a third, so this plays until it finds one.
#[test]
#[should_panic(expected = "known issue LATE 1501")]
fn nor_do_they_on_other_seeds() {
    for seed in 2..=50 {
        let epochs = epochs_with_second_uploads(seed);
        assert!(epochs <= 3, "seed {seed}: {epochs} epochs");
        assert!(epochs <= 2, "known issue LATE 1501: seed {seed}");
    }
}

/// In how many epochs some peer uploads twice, after the only fast link has gone.
fn epochs_with_second_uploads(seed: u64) -> usize {
    let Played { report, lines, .. } = played(&format!(
        "seed = {seed}
        duration_s = 400
        run = {{ target_samples = 600, {} }}
        class = [{{ name = 'fibre', count = 1, {FIBRE} }}, {{ name = 'cable', count = 3, {CABLE} }},
                 {{ name = 'nat', count = 6, {CABLE}, {HIDDEN} }}]
        event = [{{ at_s = 60, do = 'kill', class = 'fibre', count = 1 }}]",
        MODEL.replace("520", "1600")
    ));
    let (mut offered, mut repeated_in) = (HashSet::new(), HashSet::new());
    for line in &lines {
        if let Entry::Offered(offer) = &line.entry
            && !offered.insert((&line.peer, offer.epoch))
        {
            repeated_in.insert(offer.epoch);
        }
    }
    assert!(report.passed(), "seed {seed}: {report}");
    repeated_in.len()
}

#[test]
fn a_friend_with_fibre_who_comes_back_last_is_served_first_and_feeds_the_others() {
    let Played { report, .. } = played(include_str!("../../../scenarios/uneven/friends.toml"));
    assert!(report.passed() && report.catch_up_s.count == 4, "{report}");
}
