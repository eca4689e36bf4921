//! A peer with a monthly cap sends little but its own samples, unless the run needs it.

use swarmstep_lab::report::Report;
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{Options, play};

/// `classes` all have the same machines and links.
fn club(classes: &[&str], events: &str, optimizer: &str) -> Report {
    let peer = "samples_per_s = 10, up_mbit = 100, down_mbit = 300, latency_ms = 15";
    let classes = Vec::from_iter(classes.iter().map(|class| format!("{{ {class}, {peer} }}"))).join(", ");
    let text = format!(
        "seed = 1
        duration_s = 300
        class = [{classes}]
        event = [{events}]
        [run]
        target_samples = 600
        padding_mb = 100
        padding_width = 256
        padding_optimizer = '{optimizer}'
        codec = 'fitted'
        checkpoint_every = 5"
    );
    let report = play(&Scenario::parse(&text, &[]).unwrap(), &Options { one_state: true, ..Options::default() }).report;
    assert!(report.passed() && report.excuses.is_empty(), "{report}");
    report
}

const FREE: &str = "name = 'free', count = 2";
const CAPPED: &str = "name = 'capped', count = 2, capped = true";
const HIDDEN: &str = "name = 'hidden', count = 2, spare = 2, reachable = false";
const JOIN: &str = "{ at_s = 150, do = 'join', class = 'hidden', count = 2 }";

#[test]
fn a_capped_peer_sends_one_small_format_and_leaves_sums_updates_and_newcomers_to_the_others() {
    for optimizer in ["muon", "adamw"] {
        let report = club(&[FREE, CAPPED, HIDDEN], JOIN, optimizer);
        let [capped, hidden] = ["capped", "hidden"].map(|name| &report.by_class[name]);
        assert!(capped.sent_gb_per_hour < hidden.sent_gb_per_hour / 2.0, "{optimizer}: {report}");
        assert!(capped.formats.len() == 1 && hidden.formats.len() > 1, "{optimizer}: {report}");
        assert!(capped.samples_used_share > 0.5 * capped.fair_share, "{optimizer}: {report}");
    }
}

#[test]
fn capped_peers_carry_the_run_once_no_other_can_be_dialled() {
    let events = format!("{{ at_s = 100, do = 'quit', class = 'free', share = 1.0 }}, {JOIN}");
    let report = club(&[FREE, CAPPED, HIDDEN], &events, "muon");
    let late = report.closed_at_s.iter().filter(|&&at_s| at_s > 200.0).count();
    assert!(late >= 6 && report.catch_up_s.count == 2, "{report}");
}

#[test]
fn capped_peers_that_have_the_only_copies_hand_the_saved_state_on() {
    let events = "{ at_s = 100, do = 'kill', share = 1.0, class = 'capped', for_s = 10 },
                  { at_s = 100, do = 'wipe', share = 1.0, class = 'free', for_s = 10 }";
    let report = club(&["name = 'free', count = 1", "name = 'capped', count = 4, capped = true"], events, "muon");
    assert!(report.closed_at_s.iter().filter(|&&at_s| at_s > 200.0).count() >= 5, "{report}");
    assert_eq!(report.catch_up_s.count, 5, "{report}");
}

#[test]
fn one_friend_with_no_cap_and_a_thin_uplink_neither_sets_the_pace_nor_keeps_a_newcomer_waiting() {
    // In long epochs that friend can carry the round, and still not the state.
    for (target, duration_s) in [(120, 300), (4000, 1500)] {
        let (peer, join_s) = ("samples_per_s = 10, down_mbit = 300, latency_ms = 15", duration_s - 100);
        let text = format!(
            "seed = 1
            duration_s = {duration_s}
            run = {{ target_samples = {target}, padding_mb = 12, codec = 'fitted', checkpoint_every = 10 }}
            class = [{{ name = 'capped', count = 4, spare = 1, capped = true, up_mbit = 100, {peer} }},
                     {{ name = 'friend', count = 1, up_mbit = 1, {peer} }}]
            event = [{{ at_s = {join_s}, do = 'join', class = 'capped', count = 1 }}]"
        );
        let report = play(&Scenario::parse(&text, &[]).unwrap(), &Options::default()).report;
        assert!(report.passed() && report.epoch_s.p50 < 2.0 * f64::from(target) / 40.0, "{report}");
        assert!(report.catch_up_s.count == 1 && report.catch_up_s.max < 30.0, "{report}");
    }
}
