//! Small simulated swarms whose saved history forks, by old disks or by a recovery, and some in which it only seems to.

use std::collections::BTreeSet;

use swarmstep_lab::record::{Digest, Entry, History, Line};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Intervention, Options, Played};

const SEEDS: std::ops::Range<u64> = 1..4;

/// Each class has its name, its count and its peers' samples per second. The first has the founder.
fn play(classes: &[(&str, usize, f64)], events: &str, duration_s: u32, orders: &[(f64, Intervention)]) -> Vec<Played> {
    play_under(true, classes, events, duration_s, orders)
}

fn play_under(
    steward: bool,
    classes: &[(&str, usize, f64)],
    events: &str,
    duration_s: u32,
    orders: &[(f64, Intervention)],
) -> Vec<Played> {
    let class = |(name, count, speed): &(_, _, _)| {
        format!("{{ name = '{name}', count = {count}, samples_per_s = {speed}, up_mbit = 50, latency_ms = 10 }}")
    };
    let classes = classes.iter().map(class).collect::<Vec<_>>().join(", ");
    let play = |seed| {
        let text = format!(
            "seed = {seed}\nduration_s = {duration_s}\nclass = [{classes}]\nevent = [{events}]\n\
             run = {{ target_samples = 240, padding_mb = 0.1, checkpoint_every = 2, steward = {steward} }}"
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

type Checkpoint = (u64, Digest);

/// The newest checkpoint that was called saved and that the final history lacks.
fn abandoned(played: &Played) -> Checkpoint {
    let history = History::of(&played.lines);
    let last = history.last().last().unwrap().sealed.seal;
    let saved = played.lines.iter().filter_map(|line| match line.entry {
        Entry::Saved { epoch, state, .. } => Some((epoch, state)),
        _ => None,
    });
    let is_lacked = |&(epoch, state): &Checkpoint| !history.descends(last, history.checkpoint(epoch, state).unwrap());
    saved.filter(is_lacked).max().expect("a saved checkpoint is abandoned")
}

/// What each peer has stored and not deleted.
fn disks(played: &Played) -> BTreeSet<(&str, Checkpoint)> {
    let mut disks = BTreeSet::new();
    for (line, peer) in played.lines.iter().filter_map(|line| Some((line, &**line.peer.as_ref()?))) {
        match line.entry {
            Entry::Stored { epoch, state } => _ = disks.insert((peer, (epoch, state))),
            Entry::Dropped { epoch, state } => _ = disks.remove(&(peer, (epoch, state))),
            _ => {}
        }
    }
    disks
}

fn set_aside(played: &Played) -> BTreeSet<(&str, Checkpoint)> {
    let mut aside = BTreeSet::new();
    for line in &played.lines {
        if let (Entry::SetAside { epoch, state }, Some(peer)) = (&line.entry, &line.peer) {
            aside.insert((&**peer, (*epoch, *state)));
        }
    }
    aside
}

/// Every holder of the newest abandoned checkpoint has it still, and has said so.
fn assert_set_aside(played: &Played) {
    let ((epoch, state), disks, aside) = (abandoned(played), disks(played), set_aside(played));
    let stored = played.lines.iter().filter(|line| line.entry == Entry::Stored { epoch, state });
    let copies = BTreeSet::from_iter(stored.map(|line| (&**line.peer.as_ref().unwrap(), (epoch, state))));
    assert!(copies.len() >= 3 && copies.is_subset(&disks), "epoch {epoch} was saved, and a sound disk has deleted it");
    assert!(copies.is_subset(&aside), "a holder of epoch {epoch} has not said that it keeps it");
    assert!(aside.len() <= 2 * copies.len(), "more than the branch's end is set aside: {aside:?}");
}

#[test]
fn voters_that_were_cut_off_from_a_recovery_set_aside_what_they_had_saved_and_keep_it_across_a_restart() {
    let events = "{ at_s = 20, do = 'partition', class = 'a', share = 1.0, for_s = 100 },
                  { at_s = 180, do = 'kill', share = 1.0, for_s = 5 }";
    let played = play(&[("a", 8, 10.0), ("b", 3, 16.0)], events, 260, &[(40.0, Intervention::Recovery)]);
    played.iter().for_each(assert_set_aside);
}

#[test]
fn voters_that_were_switched_off_during_a_recovery_set_aside_what_they_had_saved() {
    let events = "{ at_s = 20, do = 'kill', class = 'b', share = 1.0, for_s = 45 },
                  { at_s = 60, do = 'kill', class = 'a', share = 1.0, for_s = 100 }";
    let played = play(&[("a", 9, 10.0), ("b", 3, 16.0)], events, 260, &[(90.0, Intervention::Recovery)]);
    played.iter().for_each(assert_set_aside);
}

/// A checkpoint's record is written beside it, and one that has no record is set aside to be safe.
fn was_stopped_as_it_stored(played: &Played, peer: &str, (epoch, state): Checkpoint) -> bool {
    let own = || played.lines.iter().filter(|line| line.peer.as_deref() == Some(peer));
    let stored = own().find(|line| line.entry == Entry::Stored { epoch, state }).expect("it has it").t;
    own().any(|line| matches!(line.entry, Entry::Offline { .. }) && (stored..stored + 0.01).contains(&line.t))
}

#[test]
fn musters_cuts_absences_and_a_rollback_set_nothing_aside_and_pile_nothing_up() {
    let events = "{ at_s = 20, do = 'partition', class = 'b', share = 1.0, for_s = 40, every_s = 70, until_s = 240 },
                  { at_s = 70, do = 'kill', class = 'a', pick = 'holder', for_s = 200 },
                  { at_s = 30, do = 'kill', class = 'b', for_s = 3, every_s = 11, until_s = 280 },
                  { at_s = 290, do = 'kill', share = 1.0, for_s = 5 }";
    let orders = &[(340.0, Intervention::Rollback { back: 2 })];
    let plays = |steward| play_under(steward, &[("a", 9, 10.0), ("b", 4, 16.0)], events, 400, orders);
    let with_no_steward = plays(false);
    with_no_steward.iter().for_each(|played| assert_eq!(set_aside(played), BTreeSet::new()));
    for played in with_no_steward.into_iter().chain(plays(true)) {
        let has_record =
            |&(peer, checkpoint): &(&str, Checkpoint)| !was_stopped_as_it_stored(&played, peer, checkpoint);
        assert_eq!(Vec::from_iter(set_aside(&played).into_iter().filter(has_record)), []);
        assert!(!played.lines.iter().any(|line| line.entry == Entry::Conflict));
        let (history, disks) = (History::of(&played.lines), disks(&played));
        let last = history.last().last().unwrap().sealed.seal;
        let is_off_branch =
            |&(epoch, state): &Checkpoint| !history.descends(last, history.checkpoint(epoch, state).unwrap());
        for (peer, _) in &disks {
            // The one is the newest that the rollback undid.
            let kept = disks.iter().filter(|(holder, it)| holder == peer && is_off_branch(it));
            assert!(kept.count() <= 1, "{peer} of {disks:?}");
        }
    }
}
