//! A peer that leaves or is wiped just as an epoch closes, in the simulator.

use swarmstep_lab::record::{Digest, Entry, Line};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Options, Played};

/// Trainers on good links, some online at the launch and some not.
fn class(name: &str, count: usize, spare: usize) -> String {
    format!("{{ name = '{name}', count = {count}, spare = {spare}, samples_per_s = 6, up_mbit = 50, latency_ms = 10 }}")
}

/// One play for each seed. The first class has the founder.
fn plays(run: &str, classes: &[String], events: &str, duration_s: u32) -> impl Iterator<Item = Played> + use<> {
    let classes = classes.join(", ");
    let text = format!("duration_s = {duration_s}\nrun = {{ {run} }}\nclass = [{classes}]\nevent = [{events}]");
    (1..=20).map(move |seed| {
        let played = sim::play(&Scenario::parse(&format!("seed = {seed}\n{text}"), &[]).unwrap(), &Options::default());
        assert!(played.halt.is_none() && played.report.events_missed.is_empty(), "seed {seed}: {}", played.report);
        played
    })
}

fn is_of(line: &Line, class: &str) -> bool {
    line.peer.as_ref().is_some_and(|peer| peer.starts_with(class))
}

/// What peers of a class have told their users: when, the epoch, and its seal.
fn told<'a>(played: &'a Played, class: &'a str) -> impl Iterator<Item = (f64, u64, Digest)> {
    played.lines.iter().filter(move |line| is_of(line, class)).filter_map(|line| match line.entry {
        Entry::Applied { epoch, seal, .. } | Entry::CaughtUp { epoch, seal, .. } => Some((line.t, epoch, seal)),
        _ => None,
    })
}

#[test]
fn a_trainer_that_leaves_as_it_applies_an_epoch_leaves_that_epoch_to_the_other() {
    let thin = |name| class(name, 1, 0).replace("up_mbit = 50", "up_mbit = 4");
    let run = "target_samples = 120, padding_mb = 4, checkpoint_every = 100";
    let classes = [thin("one"), thin("other")];
    let is_left = plays(run, &classes, "", 200).enumerate().all(|(index, calm)| {
        // The same play again, in which whoever is first with an epoch stops there.
        let (at_s, _, last) = told(&calm, "").find(|told| told.1 == 6).expect("it gets so far");
        let is_one = told(&calm, "one").any(|told| told.0 == at_s);
        let (leaver, stayer) = if is_one { ("one", "other") } else { ("other", "one") };
        let events = format!("{{ at_s = {}, do = 'quit', class = '{leaver}' }}", at_s + 0.01);
        let played = plays(run, &classes, &events, 300).nth(index).expect("it has the same seeds");
        assert!(told(&played, leaver).any(|(_, _, seal)| seal == last));
        told(&played, stayer).any(|(_, _, seal)| seal == last)
    });
    assert!(is_left, "the other never gets the leaver's last state");
}

/// The sleepers miss an update that the servers then lose. The others are no quorum without them, and cannot be dialled.
#[test]
fn a_swarm_goes_on_after_all_its_dialable_peers_are_wiped_while_an_update_spreads() {
    let run = "target_samples = 1200, padding_mb = 0.5, checkpoint_every = 1";
    let undialable = |name, count| class(name, count, 0).replace(" }", ", reachable = false }");
    let classes = [class("server", 3, 0), undialable("quick", 4), undialable("slow", 6)];
    let goes_on = plays(run, &classes, "", 60).enumerate().take(4).all(|(index, calm)| {
        let play = |events: &str, duration_s| plays(run, &classes, events, duration_s).nth(index).expect("same seeds");
        let (sealed_s, ..) = told(&calm, "server").find(|told| told.1 == 3).expect("it gets so far");
        let sleep = format!("{{ at_s = {}, do = 'sleep', class = 'slow', share = 1.0, for_s = 4 }}", sealed_s - 0.3);
        let (applied_s, ..) = told(&play(&sleep, 60), "quick").filter(|told| told.1 == 3).last().expect("they have it");
        let wipe = format!("{{ at_s = {}, do = 'wipe', class = 'server', share = 1.0, for_s = 1 }}", applied_s + 0.01);
        told(&play(&format!("{sleep}, {wipe}"), 200), "slow").any(|(_, epoch, _)| epoch > 4)
    });
    assert!(goes_on, "everybody is back, and in over two minutes no epoch closes");
}
