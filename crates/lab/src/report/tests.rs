//! The report's formulas, on records small enough to work out by hand.

use std::time::Duration;

use super::*;
use crate::director::MissReason;
use crate::record::Merger;
use crate::record::script::{Script, applied, caught_up, seal, state};
use crate::record::{Entry, Sealed};
use crate::scenario::Deed;

const ALL: &[&str] = &["fast-0", "fast-1", "slow-0"];
const FAST: &[&str] = &["fast-0", "fast-1"];

/// Together the three compute 10 samples a second.
fn scenario(duration_s: f64) -> Scenario {
    let text = "seed = 1\nduration_s = 1\nrun = { target_samples = 60, padding_mb = 0, checkpoint_every = 1 }\n\
        class = [{ name = 'fast', count = 2, spare = 1, samples_per_s = 4 }, { name = 'slow', count = 1, samples_per_s = 2 }]";
    Scenario::parse(text, &[format!("duration_s={duration_s}"), "run.staleness=0".into()]).unwrap()
}

fn outcome() -> Outcome {
    Outcome { first_close: Some(Duration::from_secs(10)), ended: Duration::from_secs(99), events_missed: Vec::new() }
}

fn report(script: &Script, duration_s: f64) -> Report {
    Report::new(&scenario(duration_s), &script.record(), &outcome(), &Measurements::default())
}

/// Epochs close at t = 0, 10, 20 and so on.
fn steady(epochs: u64) -> Script {
    let mut script = Script::new(ALL);
    script.close_all('a', 1..=epochs, ALL);
    script
}

fn range(spread: Spread) -> (f64, f64, usize) {
    (spread.min, spread.max, spread.count)
}

#[test]
fn percentiles_are_by_nearest_rank() {
    let spread: Spread = (1..=200).rev().map(f64::from).collect();
    assert_eq!(spread, Spread { min: 1.0, p50: 100.0, p99: 198.0, max: 200.0, count: 200 });
}

#[test]
fn epochs_count_after_the_first_and_within_the_duration() {
    let report = report(&steady(6), 45.0);
    assert_eq!((report.epochs, &report.closed_at_s[..]), (4, &[10.0, 20.0, 30.0, 40.0][..]));
    assert_eq!((report.epochs_per_hour, report.first_epoch_s), (360.0, Some(10.0)));
    assert_eq!((range(report.epoch_s), range(report.samples_per_epoch)), ((10.0, 10.0, 4), (60.0, 60.0, 4)));
    assert!(report.passed());
}

#[test]
fn a_stall_at_the_end_lowers_the_rate_and_counts_as_a_long_epoch() {
    let report = report(&steady(3), 100.0);
    assert_eq!((report.epochs_per_hour, range(report.epoch_s)), (3600.0 * 2.0 / 90.0, (10.0, 80.0, 3)));
}

#[test]
fn an_epoch_closes_when_half_of_those_who_apply_it_have() {
    let mut script = steady(1);
    script.seal_epoch(10.0, "a2", "a1", ALL);
    ALL.iter().zip([10.0, 13.0, 19.0]).for_each(|(peer, t)| script.add(t, peer, applied("a2")));
    assert_eq!(report(&script, 20.0).closed_at_s, [13.0]);
}

#[test]
fn abandoned_epochs_are_discarded_but_skips_and_seals_still_on_their_way_are_neither() {
    let mut script = steady(1);
    script.close(5.0, "b2", "a1", &["slow-0"]);
    script.close(8.0, "b3", "b2", &["slow-0"]);
    script.close_all('a', 2..=4, FAST);
    script.seal(31.0, Sealed::skip(5, seal("a5"), seal("a4"), 4, state("a4")));
    script.all(32.0, ALL, Entry::CaughtUp { epoch: 5, seal: seal("a5"), state: state("a4"), backed: true });
    script.seal_epoch(39.0, "a6", "a5", ALL);
    let report = report(&script, 40.0);
    assert_eq!((&report.closed_at_s[..], report.epochs_discarded), (&[10.0, 20.0, 30.0][..], 2));
}

#[test]
fn a_longer_branch_whose_peers_have_all_left_is_not_the_one_that_the_swarm_ends_on() {
    let mut script = steady(1);
    script.close(5.0, "b2", "a1", &["slow-0"]);
    script.close(8.0, "b3", "b2", &["slow-0"]);
    script.add(9.0, "slow-0", Entry::Offline { how: Exit::Kill });
    script.close_all('a', 2..=2, FAST);
    script.all(20.0, FAST, Entry::Offline { how: Exit::End });
    assert_eq!(report(&script, 20.0).closed_at_s, [10.0]);
}

#[test]
fn the_links_ceiling_leaves_out_what_cannot_arrive_in_time() {
    let ceiling = |staleness: u8, up_mbit: f64| {
        let mut scenario = scenario(40.0);
        (scenario.run.staleness, scenario.run.padding_mb, scenario.classes[1].up_mbit) =
            (staleness, 85.0, Some(up_mbit));
        Report::new(&scenario, &steady(4).record(), &outcome(), &Measurements::default()).link_ceiling_per_hour
    };
    let assert_epoch_s =
        |per_hour: f64, epoch_s: f64| assert!((3600.0 / per_hour - epoch_s).abs() < 0.01, "{per_hour}");
    // The slow peer uploads for 1 s, 8 s or 800 s. With 4.5 s lost of two epochs, compute sets the pace.
    assert_epoch_s(ceiling(1, 800.0), 6.0);
    // 8 T + 2 (2 T - 11.5) = 60.
    assert_epoch_s(ceiling(1, 100.0), 83.0 / 12.0);
    assert_epoch_s(ceiling(1, 1.0), 60.0 / 8.0);
    // 8 (T - 3.5) + 2 (T - 4.5) = 60.
    assert_epoch_s(ceiling(0, 800.0), 9.7);
}

#[test]
fn the_compute_limit_and_the_shares_used_follow_exits_and_slowdowns() {
    let mut script = steady(3);
    script.add(20.0, "fast-0", Entry::Offline { how: Exit::Sleep });
    script.add(20.0, "slow-0", Entry::Disturbed { deed: Deed::Slow, on: true, samples_per_s: Some(0.5) });
    let report = report(&script, 40.0);
    // The fast could compute 4 x 20 + 4 x 40 samples, and the slow one 2 x 20 + 0.5 x 20.
    assert_eq!(report.compute_limit_per_hour, 3600.0 * (290.0 / 40.0) / 60.0);
    assert_eq!(report.by_class["fast"].samples_used_share, 80.0 / 240.0);
    assert_eq!(report.by_class["slow"].samples_used_share, 40.0 / 50.0);
}

#[test]
fn noisy_formats_lower_the_worth_and_late_or_repeated_parts_are_uploaded_in_vain() {
    let mut script = steady(1);
    script.close(10.0, "a2", "a1", FAST);
    let coarse = swarmstep_tensor::Format::Rot(swarmstep_tensor::Bits::One);
    script.offered("a2/fast-1").format = Some(coarse);
    // The first epoch is not counted, and `fast-1` sends a fifth again in a second round.
    let sent = [("fast-0", 1, 100), ("fast-0", 2, 100), ("fast-1", 2, 100), ("fast-1", 2, 20), ("slow-0", 2, 30)];
    for (peer, epoch, bytes) in sent {
        let id = format!("a{epoch}/{peer}").into();
        script.add(10.0, peer, Entry::Uploaded { id, epoch, bytes, whole_bytes: 100 });
    }
    let report = report(&script, 10.0);
    let effective = 30.0 + 30.0 / f64::from(coarse.discount());
    assert_eq!((report.effective_samples_per_epoch, report.uploads_counted_share), (effective, Some(0.8)));
    assert!((report.worth - effective / 100.0).abs() < 1e-9, "{}", report.worth);
    assert_eq!(report.formats, BTreeMap::from([("1bit".into(), FormatUse { contributions: 1.0, samples_each: 30.0 })]));
    let shares =
        ["fast", "slow"].map(|name| &report.by_class[name]).map(|it| (it.fair_share, it.uploads_counted_share));
    assert_eq!(shares, [(1.25, Some(200.0 / 220.0)), (0.0, Some(0.0))]);
}

#[test]
fn time_behind_counts_from_the_healing_and_not_while_cut_off() {
    let mut script = steady(1);
    script.add(1.0, "slow-0", Entry::Cut { partition: 0, island: 0, one_way: false });
    script.close_all('a', 2..=5, FAST);
    script.add(31.0, "slow-0", Entry::Healed { partition: 0 });
    script.add(37.0, "slow-0", caught_up("a4"));
    let report = report(&script, 40.0);
    assert_eq!((report.in_sync_share, range(report.catch_up_s)), (84.0 / 90.0, (6.0, 6.0, 1)));
}

#[test]
fn the_rate_after_a_healing_counts_epochs_by_their_share_of_its_90_seconds() {
    let mut script = steady(3);
    script.add(25.0, "slow-0", Entry::Cut { partition: 0, island: 0, one_way: false });
    script.close(40.0, "a4", "a3", FAST);
    script.add(50.0, "slow-0", Entry::Healed { partition: 0 });
    script.close(60.0, "a5", "a4", FAST);
    script.close(220.0, "a6", "a5", FAST);
    let healing = Healing {
        cut_at_s: 25.0,
        healed_at_s: 50.0,
        epochs_per_hour_before: Some(360.0),
        epochs_per_hour_during: 3600.0 * (0.75 + 0.5) / 25.0,
        epochs_per_hour_after: 3600.0 * (0.5 + 0.5) / 90.0,
    };
    assert_eq!(report(&script, 230.0).healings, [healing]);
    // Had the last epoch never closed, its half would not count.
    assert_eq!(report(&script, 200.0).healings[0].epochs_per_hour_after, 3600.0 * 0.5 / 90.0);
}

#[test]
fn a_peer_that_never_catches_up_counts_until_the_end() {
    let mut script = steady(4);
    script.add(12.0, "fast-2", Entry::Online);
    assert_eq!(range(report(&script, 35.0).catch_up_s), (23.0, 23.0, 1));
}

#[test]
fn groups_loss_and_checkpoints_are_summed_up() {
    let mut script = steady(3);
    for (epoch, key, size) in [(1, "x1", 1), (1, "y1", 50), (2, "x2", 30), (2, "y2", 20), (3, "x3", 9), (3, "y3", 9)] {
        script.add(21.0, "fast-0", Entry::Grouped { epoch, group: seal(key), size });
        script.add(21.0, "fast-0", Entry::Matched { epoch, found: size != 20 });
        script.add(21.0, "fast-0", Entry::Loss { epoch, value: 4.0 - epoch as f64 });
    }
    script.all(22.0, FAST, Entry::Saved { epoch: 3, state: state("a3"), holders: Vec::new() });
    let report = report(&script, 25.0);
    assert_eq!((range(report.group_imbalance), report.ungrouped_share), ((1.0, 1.5, 2), 0.25));
    assert_eq!((report.loss, report.checkpoints_saved), (Some(Loss { first: 3.0, last: 1.0 }), 1));
}

#[test]
fn measurements_are_spread_over_the_peers_that_were_online() {
    let peer = |n: u64| PeerMeasurements {
        exposure: Default::default(),
        sent_bytes: n * 3_000_000,
        state_sent_bytes: n * 1_000_000,
        dht_requests_per_s: n,
        peak_rss_bytes: Some(n * 100_000_000),
        cpu_s: Some(6.0 * n as f64),
        load: Some(PeerLoad {
            written_bytes: 0,
            bytes: n * 100_000_000,
            tensor_bytes: 98_000_000 * n.min(1),
            connections: n as usize,
            late_connections: 0,
        }),
    };
    let measurements = Measurements { peers: vec![peer(1), peer(2), peer(0), peer(3)], machine: None };
    let report = Report::new(&scenario(36.0), &steady(4).record(), &outcome(), &measurements);
    assert_eq!(report.sent_per_payload, 18.0 / (3.0 * 3.0));
    assert!((report.by_class["fast"].sent_gb_per_hour - 0.45).abs() < 1e-9);
    assert_eq!((range(report.dht_requests_per_s), range(report.state_sent_mb)), ((1.0, 3.0, 3), (1.0, 3.0, 3)));
    assert_eq!(report.peak_rss_mb.map(range), Some((100.0, 300.0, 3)));
    let load = report.load.unwrap();
    assert_eq!((load.control_share.min, range(load.connections)), (0.02, (1.0, 3.0, 3)));
    assert_eq!(report.cpu_s_per_epoch.map(range), Some((2.0, 6.0, 3)));
}

/// The report of an untroubled run.
pub(crate) fn passing() -> Report {
    Some(report(&steady(2), 20.0)).filter(Report::passed).expect("it passes")
}

#[test]
fn a_run_fails_on_a_violation_a_crash_a_missed_event_or_no_epoch() {
    for entry in [caught_up("a1"), Entry::Offline { how: Exit::Crash }] {
        let mut script = steady(2);
        script.add(11.0, "fast-0", entry);
        assert!(!report(&script, 20.0).passed());
    }
    let missed = MissedEvent { event: 0, at_s: 1.0, deed: Deed::Kill, reason: MissReason::NoVictim };
    let outcome = Outcome { events_missed: vec![missed], ..outcome() };
    assert!(!Report::new(&scenario(20.0), &steady(2).record(), &outcome, &Measurements::default()).passed());
    let idle = report(&steady(0), 20.0);
    assert!(!idle.passed() && idle.to_string().contains("No epoch closed"));
}

#[test]
fn writing_leaves_a_record_and_a_report_with_every_published_key() {
    let dir = tempfile::tempdir().unwrap();
    let mut merger = Merger::default();
    steady(3).lines.into_iter().for_each(|line| merger.push(Line { t: line.t + 10.0, ..line }));
    let merged = merger.finish(outcome().zero());
    Report::new(&scenario(25.0), &merged, &outcome(), &Measurements::default()).write(dir.path(), &merged).unwrap();

    let lines = record::read(&fs::read(dir.path().join("record.jsonl")).unwrap()[..]).unwrap();
    assert_eq!(lines, steady(3).record());
    let json: serde_json::Value = serde_json::from_slice(&fs::read(dir.path().join("report.json")).unwrap()).unwrap();
    let keys = "epochs epochs_per_hour compute_limit_per_hour closed_at_s epoch_s first_epoch_s epochs_discarded \
        samples_per_epoch in_sync_share catch_up_s group_imbalance ungrouped_share dht_requests_per_s sent_per_payload \
        state_sent_mb peak_rss_mb cpu_s_per_epoch by_class loss checkpoints_saved events_missed violations";
    keys.split(' ').for_each(|key| assert!(json.get(key).is_some(), "{key}"));
    assert_eq!(json["epoch_s"]["p50"], 10.0);
}
