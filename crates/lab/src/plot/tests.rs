//! What the plots show, on records small enough to work out by hand.

use swarmstep_protocol::Stage;

use super::*;
use crate::record::script::Script;
use crate::record::{Entry, Exit};
use crate::report::{Phase, mean_s};
use crate::scenario::Activity;

const PEERS: &[&str] = &["home-cable-0", "home-cable-1", "dsl-0"];

/// Epoch 2 runs from the seal at t = -1 to that at 9. It is cut at 8 and applied at 10, and so on every 10 s.
fn script(epochs: u64) -> Script {
    let mut script = Script::new(PEERS);
    script.close_all('a', 1..=epochs, PEERS);
    script
}

fn phases_s(script: &Script) -> Vec<(Phase, f64)> {
    let lines = script.record();
    mean_s(&Phased::all(&lines, &History::of(&lines))).into_iter().collect()
}

fn files(script: &Script) -> Vec<String> {
    let dir = tempfile::tempdir().unwrap();
    let written = write(dir.path(), &script.record()).unwrap();
    assert!(written.iter().all(|file| fs::read_to_string(file).unwrap().trim_end().ends_with("</svg>")));
    written.iter().map(|file| file.file_name().unwrap().to_string_lossy().into()).collect()
}

#[test]
fn a_repeated_stage_counts_once_and_a_missing_one_leaves_its_time_to_the_next() {
    let mut script = script(2);
    for (t, stage) in [(8.25, Stage::Uploaded), (8.5, Stage::Uploaded), (8.75, Stage::Drafted), (9.5, Stage::Proposed)]
    {
        script.add(t, "dsl-0", Entry::Reached { epoch: 2, stage });
    }
    let expected = [(Phase::Computing, 9.0), (Phase::Uploading, 0.25), (Phase::Drafting, 0.5), (Phase::Voting, 0.25)];
    assert_eq!(phases_s(&script), expected);
}

#[test]
fn the_stages_of_an_abandoned_branch_are_not_counted() {
    let mut script = script(3);
    script.add(5.0, "stray-0", Entry::Reached { epoch: 2, stage: Stage::Uploaded });
    script.close(7.0, "b2", "a1", &["stray-0"]);
    assert_eq!(phases_s(&script), [(Phase::Computing, 9.0), (Phase::Averaging, 1.0)]);
}

#[test]
fn a_record_without_stages_is_drawn_and_one_without_epochs_is_not() {
    assert_eq!(files(&script(3)), ["epochs.svg", "timeline.svg"]);
    assert_eq!(files(&script(1)), [""; 0]);
}

#[test]
fn at_staleness_1_a_class_computes_from_its_last_cut_and_at_0_from_its_last_step() {
    for (staleness, computing_from_s) in [(0, 1.0), (1, -1.0)] {
        let mut script = script(3);
        script.sealed("a0").staleness = Some(staleness);
        for t in [8.5, 18.5] {
            script.add(t, "dsl-0", Entry::Doing { activity: Activity::Contributing, on: false });
        }
        let lines = script.record();
        let history = History::of(&lines);
        let classes = Typical::of(&Phased::all(&lines, &history), &lines, &history).unwrap().classes;
        let (name, up_mbit) = ("dsl".into(), None);
        let dsl = typical::Class { name, up_mbit, contributing_s: Some([computing_from_s, 9.0, 9.5]), applied_s: 11.0 };
        assert_eq!((&classes[0], &*classes[1].name), (&dsl, "home-cable"));
    }
}

#[test]
fn a_leak_shows_though_most_peers_restart_with_clean_memory() {
    let mut script = script(1);
    for t in (5..=80).step_by(5) {
        let sample =
            |mb: u64| Entry::Footprint { rss_bytes: mb * 1_000_000, disk_bytes: t * 1_000_000, open_files: 10 };
        script.add(t as f64, PEERS[0], sample(if t <= 40 { 100 } else { 150 }));
        script.all(t as f64, &PEERS[1..], sample(100));
    }
    script.all(51.0, &PEERS[1..], Entry::Offline { how: Exit::Kill });
    script.add(52.0, PEERS[0], Entry::Offline { how: Exit::Sleep });
    let Footprint { rss_mb, disk_mb, open_files } = Footprint::of(&script.record()).unwrap();
    assert_eq!((rss_mb.growth_percent(), open_files.growth_percent()), (50.0, 0.0));
    assert_eq!((disk_mb.early.max, disk_mb.late.max, disk_mb.growth.count), (32.5, 72.5, 1));
    let last = rss_mb.over_time.last().unwrap();
    assert_eq!((last.p50, last.max), (100.0, 150.0));
    assert_eq!(files(&script), ["memory.svg"]);
}
