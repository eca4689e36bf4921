//! The faults that only the simulator plays: disks over their quota, hung disks, failed reads and broken pairs.

use std::ops::Range;
use std::path::Path;

use swarmstep_lab::record::{Entry, History, Line};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Options, Played};

fn play(scenario: &str) -> impl Iterator<Item = Played> {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/faults/{scenario}.toml"));
    (1..=3).map(move |seed| {
        let played = sim::play(&Scenario::load(&file, &[format!("seed={seed}")]).unwrap(), &Options::default());
        assert_eq!((&played.halt, &played.report.events_missed[..]), (&None, &[][..]), "seed {seed}");
        played
    })
}

fn lines<'a>(played: &'a Played, class: &'a str, during_s: Range<f64>) -> impl Iterator<Item = &'a Line> {
    let is_theirs = move |line: &&Line| line.peer.as_ref().is_some_and(|peer| peer.starts_with(class));
    played.lines.iter().filter(is_theirs).filter(move |line| during_s.contains(&line.t))
}

fn is_applied(line: &Line) -> bool {
    matches!(line.entry, Entry::Applied { .. })
}

fn sealed(played: &Played, during_s: Range<f64>) -> usize {
    let history = History::of(&played.lines);
    history.last().iter().filter(|known| known.sealed.is_step() && during_s.contains(&known.t)).count()
}

#[test]
fn disks_over_their_quota_store_nothing_new_and_hold_nobody_up() {
    for played in play("disk-quota") {
        assert!(played.report.passed(), "{}", played.report);
        let history = History::of(&played.lines);
        for line in lines(&played, "cramped", 5.0..34.0) {
            let Entry::Stored { epoch, state } = line.entry else { continue };
            let seal = history.seal(history.checkpoint(epoch, state).unwrap()).unwrap();
            assert!(seal.t < 4.0, "{line:?}");
        }
        assert!(sealed(&played, 5.0..34.0) >= 3 && lines(&played, "cramped", 34.0..65.0).any(is_applied));
    }
}

#[test]
fn a_peer_whose_disk_hangs_tells_no_epoch_until_it_works_again_and_the_others_go_on() {
    for played in play("disk-hung") {
        assert!(played.report.passed(), "{}", played.report);
        assert_eq!(lines(&played, "hung", 5.0..34.0).find(|line| is_applied(line)), None);
        assert!(sealed(&played, 5.0..34.0) >= 3, "{}", played.report);
        assert!(lines(&played, "hung", 34.0..65.0).any(is_applied));
    }
}

/// The longest time without a seal in a swarm of ten, of which two can be dialled, while so many of those two have hung disks.
fn longest_stop_s(hung: usize, staleness: u8) -> f64 {
    let classes = [("open", 2 - hung, true), ("hung", hung, true), ("nat", 8, false)];
    let classes = classes.iter().filter(|(_, count, _)| *count > 0).map(|(name, count, reachable)| {
        let machine = "samples_per_s = 6, up_mbit = 50, latency_ms = 10";
        format!("{{ name = '{name}', count = {count}, reachable = {reachable}, {machine} }}")
    });
    let text = format!(
        "seed = 1\nduration_s = 220\nclass = [{}]
         run = {{ target_samples = 120, padding_mb = 0.1, checkpoint_every = 2, staleness = {staleness} }}
         event = [{{ at_s = 30, do = 'stall', class = 'hung', share = 1.0, for_s = 150 }}]",
        Vec::from_iter(classes).join(", ")
    );
    let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), &Options::default());
    assert!(
        played.report.passed_but_for(&["LIMIT 570"]) && played.report.events_missed.is_empty(),
        "{}",
        played.report
    );
    let seals = played.lines.iter().filter(|line| matches!(line.entry, Entry::Sealed(_)));
    let times_s: Vec<f64> = seals.map(|line| line.t).chain([220.0]).collect();
    times_s.windows(2).map(|pair| pair[1] - pair[0]).fold(0.0, f64::max)
}

#[test]
fn a_host_whose_disk_hangs_stops_a_swarm_for_less_than_a_minute() {
    for (hung, staleness) in [(1, 0), (2, 0), (2, 1)] {
        let stop_s = longest_stop_s(hung, staleness);
        assert!(stop_s < 60.0, "{stop_s} s, with {hung} hung at staleness {staleness}");
    }
}

#[test]
fn one_hung_disk_stops_a_swarm_with_two_dialable_peers_for_less_than_half_a_minute() {
    let stop_s = longest_stop_s(1, 1);
    assert!(stop_s < 30.0, "no epoch closes for {stop_s:.0} s");
}

/// With no broken pair, these two minutes have some 64 epochs.
#[test]
fn pairs_that_cannot_connect_cost_a_swarm_less_than_half_of_its_epochs() {
    let fewest = play("broken-pairs").map(|played| sealed(&played, 5.0..125.0)).min().unwrap();
    assert!(fewest >= 32, "{fewest} epochs in two minutes");
}

#[test]
fn one_failed_read_on_every_disk_loses_nothing() {
    for played in play("disk-misread") {
        assert!(played.report.passed(), "{}", played.report);
        assert_eq!(played.report.excuses, []);
        assert!(sealed(&played, 17.0..50.0) >= 3);
    }
}
