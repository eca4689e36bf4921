//! The table, on a record small enough to work out by hand.

use super::*;
use crate::record::Usage;
use crate::record::script::Script;
use crate::scenario::Activity;

/// The second epoch runs from -1 to 9. All ten cut at 8, nine have uploaded by 8.5, and the slow one by 8.9.
fn ten_peers() -> Script {
    let peers: Vec<_> = (0..9).map(|n| format!("fast-{n}")).chain(["slow-0".into()]).collect();
    let peers: Vec<_> = peers.iter().map(String::as_str).collect();
    let mut script = Script::new(&peers);
    script.close_all('a', 1..=2, &peers);
    let link = Entry::Link { up_mbit: Some(8.0), down_mbit: None, latency_ms: 0.0, reachable: true, bootstrap: false };
    script.all(-10.0, &peers, link);
    let uploaded = Entry::Doing { activity: Activity::Contributing, on: false };
    script.all(8.5, &peers[..9], uploaded.clone());
    script.add(8.9, "slow-0", uploaded);
    script.all(-1.0, &peers, Entry::Usage(Usage::default()));
    script.all(8.0, &peers, Entry::Usage(Usage { arithmetic_ms: 900, ..Usage::default() }));
    script.all(9.0, &peers[..9], Entry::Usage(Usage { sent_kb: 500, ..Usage::default() }));
    script.add(
        9.0,
        "slow-0",
        Entry::Usage(Usage { sent_kb: 250, network_ms: 400, queued_ms: 600, ..Usage::default() }),
    );
    script
}

fn assert_has(table: &TimeTable, row: &str) {
    assert!(table.to_string().lines().any(|line| line == row), "no {row} in\n{table}");
}

#[test]
fn a_step_has_its_half_its_nine_tenths_and_its_last() {
    let mut script = ten_peers();
    let table = TimeTable::of(&script.record()).unwrap();
    assert_has(&table, "| uploaded | 10 | 9.5 | 9.5 | 9.9 | slow 100%; new or disturbed 0% |");
    script.add(3.0, "slow-0", Entry::Healed { partition: 0 });
    let table = TimeTable::of(&script.record()).unwrap();
    assert_has(&table, "| uploaded | 10 | 9.5 | 9.5 | 9.9 | slow 100%; new or disturbed 100% |");
}

#[test]
fn the_last_tenths_time_is_told_apart() {
    let table = TimeTable::of(&ten_peers().record()).unwrap();
    assert_has(&table, "| uploaded | 0 (0) | 4 (40) | 6 (60) | 48 (25) | 0 (0) | 0 (0) | 45 (0) |");
    assert_has(&table, "| fast | 9 | 0 | 0 | 5 | 0 | 0 | 86 | 81 | 5 |");
}

#[test]
fn one_epoch_makes_no_table() {
    let mut script = Script::new(&["a-0"]);
    script.close_all('a', 1..=1, &["a-0"]);
    assert!(TimeTable::of(&script.record()).is_none());
}
