//! Becoming backed needs no epoch.

use std::collections::BTreeSet;

use swarmstep_lab::record::{Entry, Exit, History, Line};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Intervention, Options, Played};

const RUN: &str = "target_samples = 120, padding_mb = 0.1, checkpoint_every = 2";

/// Trainers on good links, some online at the launch and some not.
fn class(name: &str, count: usize, spare: usize) -> String {
    format!("{{ name = '{name}', count = {count}, spare = {spare}, samples_per_s = 6, up_mbit = 50, latency_ms = 10 }}")
}

/// One play for each seed. The first class has the founder.
fn plays(run: &str, classes: &[String], events: &str, duration_s: u32) -> impl Iterator<Item = Played> + use<> {
    plays_with(run, classes, events, duration_s, Options::default())
}

fn plays_with(
    run: &str,
    classes: &[String],
    events: &str,
    duration_s: u32,
    options: Options,
) -> impl Iterator<Item = Played> + use<> {
    let classes = classes.join(", ");
    let text = format!("duration_s = {duration_s}\nrun = {{ {run} }}\nclass = [{classes}]\nevent = [{events}]");
    (1..=20).map(move |seed| {
        let played = sim::play(&Scenario::parse(&format!("seed = {seed}\n{text}"), &[]).unwrap(), &options);
        assert!(played.halt.is_none() && played.report.events_missed.is_empty(), "seed {seed}: {}", played.report);
        played
    })
}

fn is_of(line: &Line, class: &str) -> bool {
    line.peer.as_ref().is_some_and(|peer| peer.starts_with(class))
}

/// Peers whose first batch outlasts the play.
fn idle(name: &str, count: usize) -> String {
    class(name, count, 0).replace("samples_per_s = 6", "samples_per_s = 0.001")
}

/// How many peers of a class are backed at a time, by their last word on it in this life.
fn backed(played: &Played, class: &str, at_s: f64) -> usize {
    let mut backed = BTreeSet::new();
    for line in played.lines.iter().filter(|line| line.t <= at_s && is_of(line, class)) {
        _ = match line.entry {
            Entry::Backed { on: true } => backed.insert(&line.peer),
            Entry::Backed { on: false } | Entry::Offline { how: Exit::Kill } => backed.remove(&line.peer),
            _ => false,
        };
    }
    backed.len()
}

#[test]
fn after_a_recovery_a_swarm_in_which_nobody_trains_is_backed() {
    let classes = [idle("kept", 4), idle("lost", 3), class("trainer", 1, 0)];
    let events = "{ at_s = 100, do = 'kill', class = 'trainer' },
                  { at_s = 100, do = 'kill', class = 'lost', share = 1.0 },
                  { at_s = 100, do = 'kill', class = 'kept', share = 1.0, for_s = 5 }";
    let options = Options { interventions: vec![(140.0, Intervention::Recovery)], ..Options::default() };
    let is_backed = plays_with(RUN, &classes, events, 300, options).all(|played| {
        assert_eq!((backed(&played, "kept", 99.0), History::of(&played.lines).warrants(f64::MAX).count()), (4, 1));
        backed(&played, "kept", 299.0) == 4
    });
    assert!(is_backed, "over two minutes after the warrant not everybody is backed");
}

#[test]
fn so_it_is_after_a_recovery_that_takes_an_order() {
    let classes = [idle("kept", 3), idle("lost", 4), class("trainer", 1, 0)];
    let events = "{ at_s = 100, do = 'kill', class = 'trainer' },
                  { at_s = 100, do = 'kill', class = 'lost', share = 1.0 },
                  { at_s = 100, do = 'kill', class = 'kept', share = 1.0, for_s = 5 }";
    let options = Options { interventions: vec![(140.0, Intervention::Recovery)], ..Options::default() };
    for played in plays_with(RUN, &classes, events, 300, options) {
        assert_eq!((backed(&played, "kept", 99.0), History::of(&played.lines).orders(f64::MAX).count()), (3, 1));
        assert_eq!(backed(&played, "kept", 299.0), 3, "over two minutes after the order");
    }
}

#[test]
fn a_peer_that_has_paused_in_a_swarm_in_which_nobody_trains_is_backed_again() {
    let classes = [idle("awake", 7), idle("paused", 1), class("trainer", 1, 0)];
    let events = "{ at_s = 100, do = 'slow', class = 'trainer', factor = 1000 },
                  { at_s = 140, do = 'sleep', class = 'paused', for_s = 1.8 }";
    let is_backed = plays(RUN, &classes, events, 300).all(|played| {
        assert_eq!((backed(&played, "paused", 139.0), backed(&played, "awake", 299.0)), (1, 7));
        backed(&played, "paused", 299.0) == 1
    });
    assert!(is_backed, "over two minutes after its pause it is not backed");
}
