//! Small simulated swarms whose saved history forks, by old disks or by a recovery, and some in which it only seems to.

use swarmstep_lab::record::{Entry, Line};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Intervention, Options, Played};

const SEEDS: std::ops::Range<u64> = 1..4;

/// Each class has its name, its count and its peers' samples per second. The first has the founder.
fn play(classes: &[(&str, usize, f64)], events: &str, duration_s: u32, orders: &[(f64, Intervention)]) -> Vec<Played> {
    let class = |(name, count, speed): &(_, _, _)| {
        format!("{{ name = '{name}', count = {count}, samples_per_s = {speed}, up_mbit = 50, latency_ms = 10 }}")
    };
    let classes = classes.iter().map(class).collect::<Vec<_>>().join(", ");
    let play = |seed| {
        let text = format!(
            "seed = {seed}\nduration_s = {duration_s}\nclass = [{classes}]\nevent = [{events}]\n\
             run = {{ target_samples = 240, padding_mb = 0.1, checkpoint_every = 2 }}"
        );
        let options = Options { interventions: orders.into(), ..Options::default() };
        let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), &options);
        assert!(played.halt.is_none() && played.report.events_missed.is_empty(), "seed {seed}: {}", played.report);
        played
    };
    SEEDS.map(play).collect()
}

fn lines_of<'a>(played: &'a Played, class: &'a str) -> impl DoubleEndedIterator<Item = &'a Line> {
    played.lines.iter().filter(move |line| line.peer.as_ref().is_some_and(|peer| peer.starts_with(class)))
}

/// Four voters. One is off for a while, two go back to copies of that age, and the fourth is away until `back_s`.
fn two_old_disks(back_s: u32) -> Vec<Played> {
    let events = format!(
        "{{ at_s = 30, do = 'quit', class = 'away', for_s = 45 }},
         {{ at_s = 69, do = 'quit', class = 'sound', for_s = {} }},
         {{ at_s = 70, do = 'restore', class = 'old', share = 1.0, age_s = 38, for_s = 5 }}",
        back_s - 69
    );
    play(&[("old", 2, 20.0), ("away", 1, 20.0), ("sound", 1, 20.0)], &events, back_s + 70, &[])
}

#[test]
fn a_sound_holder_does_not_take_a_log_that_has_overtaken_its_own_and_both_sides_warn() {
    for played in two_old_disks(400) {
        let is_conflict = |line: &Line| line.entry == Entry::Conflict;
        assert!(lines_of(&played, "sound").any(is_conflict), "the sound holder does not warn");
        assert!(lines_of(&played, "old").chain(lines_of(&played, "away")).any(is_conflict), "the others do not warn");
        let has_yielded = |line: &Line| matches!(line.entry, Entry::Backed { on: true } | Entry::Dropped { .. });
        assert!(!lines_of(&played, "sound").filter(|line| line.t > 400.0).any(has_yielded));
    }
}
