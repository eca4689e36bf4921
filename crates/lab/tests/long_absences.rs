//! Small simulated swarms that go on for long without a quorum, or in which a peer sleeps through a blackout. The work
//! that was done must outlast both.

use std::collections::HashMap;

use swarmstep_lab::record::{Entry, History, Line, Wait};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Options, Played};

/// Each class has its name, its count and its peers' samples per second. An epoch takes 240 samples.
fn scenario(classes: &[(&str, usize, f64)], events: &str, duration_s: u32) -> Scenario {
    let class = |(name, count, speed): &(_, _, _)| {
        format!("{{ name = '{name}', count = {count}, samples_per_s = {speed}, up_mbit = 50, latency_ms = 10 }}")
    };
    let classes = classes.iter().map(class).collect::<Vec<_>>().join(", ");
    let text = format!(
        "seed = 1\nduration_s = {duration_s}\nclass = [{classes}]\nevent = [{events}]\n\
         run = {{ target_samples = 240, padding_mb = 0.1, checkpoint_every = 4 }}"
    );
    Scenario::parse(&text, &[]).unwrap()
}

/// How many updates any history had at most before a time, and how many of those the final one lacks.
fn made_and_lost(played: &Played, before_s: f64) -> (u64, u64) {
    let closed = |line: &Line| match &line.entry {
        Entry::Sealed(sealed) if line.t < before_s => Some(sealed.closed),
        _ => None,
    };
    let history = History::of(&played.lines);
    let kept = history.last().iter().filter(|known| known.t < before_s).map(|known| known.sealed.closed).max();
    let made = played.lines.iter().filter_map(closed).max().unwrap();
    (made, made - kept.unwrap_or(0))
}

/// One of three voters leaves. Another sleeps again and again, and each time the swarm musters.
fn assert_work_outlasts_musters(absences: &str) {
    let sleeps = "{ at_s = 60, do = 'sleep', class = 'b', for_s = 20, every_s = 50, until_s = 3050 }";
    let classes = [("a", 1, 20.0), ("b", 1, 20.0), ("c", 1, 20.0)];
    let played = sim::play(&scenario(&classes, &format!("{sleeps}, {absences}"), 3400), &Options::default());
    let (made, lost) = made_and_lost(&played, 3130.0);
    assert!(made > 200 && lost <= 1, "of {made} updates, {lost} are lost");
}

#[test]
fn a_voter_that_comes_back_after_many_musters_takes_up_the_work_of_the_others() {
    assert_work_outlasts_musters("{ at_s = 40, do = 'quit', class = 'c', for_s = 3100 }");
}

#[test]
fn a_holder_that_restarts_after_many_musters_without_a_quorum_does_not_draw_the_swarm_back() {
    assert_work_outlasts_musters(
        "{ at_s = 40, do = 'quit', class = 'c' }, { at_s = 3140, do = 'quit', class = 'a', for_s = 5 }",
    );
}

/// A blackout that the holders never come back from. Only a peer that nobody can dial has the state, and it sleeps.
fn blackout_with_a_sleeper(seed: u64, wakes_at_s: f64) -> Played {
    let link = "samples_per_s = 4, up_mbit = 50, latency_ms = 10";
    let text = format!(
        "seed = {seed}
         duration_s = 200
         run = {{ target_samples = 240, padding_mb = 0.1, checkpoint_every = 1000 }}
         class = [{{ name = 'holder', count = 5, {link} }},
                  {{ name = 'other', count = 0, spare = 12, {link} }},
                  {{ name = 'sleeper', count = 0, spare = 1, reachable = false, {link} }}]
         event = [{{ at_s = 15, do = 'join', class = 'other', count = 12 }},
                  {{ at_s = 15, do = 'join', class = 'sleeper', count = 1 }},
                  {{ at_s = 80, do = 'sleep', class = 'sleeper', for_s = {} }},
                  {{ at_s = 80.01, do = 'kill', class = 'holder', share = 1.0 }},
                  {{ at_s = 80.01, do = 'kill', class = 'other', share = 1.0, for_s = 5 }}]",
        wakes_at_s - 80.0
    );
    sim::play(&Scenario::parse(&text, &[]).unwrap(), &Options::default())
}

#[test]
fn a_sleeper_that_alone_has_the_backed_epochs_is_waited_for_and_is_heard_within_ten_seconds() {
    for (seed, wakes_at_s) in (1..4).flat_map(|seed| [(seed, 100.0), (seed, 124.0)]) {
        let played = blackout_with_a_sleeper(seed, wakes_at_s);
        let (made, lost) = made_and_lost(&played, 81.0);
        assert!(made > 10 && lost <= 1, "seed {seed}: of {made} updates, {lost} are lost");
        let is_anchor = |line: &&Line| line.t > 81.0 && matches!(line.entry, Entry::Anchored(_));
        let over_s = played.lines.iter().find(is_anchor).expect("the swarm goes on").t;
        assert!(over_s > wakes_at_s, "seed {seed}: it goes on at {over_s} s");
        let lack_it = |t: f64| {
            let waits = played.lines.iter().filter(|line| line.t < t && matches!(line.entry, Entry::Waiting { .. }));
            let last = HashMap::<_, _>::from_iter(waits.map(|line| (&line.peer, &line.entry)));
            last.into_values().filter(|entry| **entry == Entry::Waiting { wait: Some(Wait::NewerState) }).count()
        };
        assert_eq!((lack_it(wakes_at_s), lack_it(wakes_at_s + 10.0)), (12, 0), "seed {seed}");
    }
}

#[test]
fn the_swarm_goes_on_without_a_few_backed_epochs_if_their_sleeper_stays_away_for_over_forty_seconds() {
    for seed in 1..4 {
        let played = blackout_with_a_sleeper(seed, 145.0);
        let is_anchor = |line: &&Line| line.t > 81.0 && matches!(line.entry, Entry::Anchored(_));
        let over_s = played.lines.iter().find(is_anchor).expect("the swarm goes on").t;
        assert!((125.0..145.0).contains(&over_s), "seed {seed}: it goes on at {over_s} s");
    }
}
