//! The exact statements under "Limits of any system" in docs/limits.md, for those that no other module has the story of.

use std::collections::{BTreeMap, BTreeSet};

use swarmstep_lab::record::{Digest, Entry, History, Wait};

use crate::known_issues::{RUN, class, plays, saved, told};

/// So many of the five holders lose their disks in a blackout.
fn blackout_that_wipes(holders: usize) -> impl Iterator<Item = swarmstep_lab::sim::Played> {
    let events = format!(
        "{{ at_s = 40, do = 'join', class = 'other', count = 10 }},
         {{ at_s = 100, do = 'wipe', class = 'holder', count = {holders}, for_s = 5 }},
         {{ at_s = 100, do = 'kill', share = 1.0, for_s = 5 }}"
    );
    plays(RUN, &[class("holder", 5, 0), class("other", 0, 10)], &events, 260).take(3)
}

#[test]
fn a_saved_checkpoint_lasts_while_one_holders_disk_does() {
    for played in blackout_that_wipes(4) {
        let (history, (epoch, state)) = (History::of(&played.lines), saved(&played, 100.0));
        let checkpoint = history.checkpoint(epoch, state).unwrap();
        let answers = Vec::from_iter(told(&played, "").filter(|told| told.0 > 100.0));
        assert!(!answers.is_empty() && answers.iter().all(|told| history.descends(told.2, checkpoint)));
        assert!(played.report.passed(), "{}", played.report);
    }
}

#[test]
fn once_every_copy_is_destroyed_all_peers_say_that_they_wait_for_a_state_and_none_tells_an_older_one() {
    for played in blackout_that_wipes(5) {
        assert_eq!(told(&played, "").find(|told| told.0 > 100.0), None);
        let waits = played.lines.iter().filter_map(|line| match line.entry {
            Entry::Waiting { wait } => Some((&line.peer, wait)),
            _ => None,
        });
        assert_eq!(Vec::from_iter(BTreeMap::from_iter(waits).into_values()), [Some(Wait::State); 15]);
        assert!(played.report.passed(), "{}", played.report);
    }
}

#[test]
fn a_cut_gives_one_number_to_two_states_with_different_hashes_but_a_saved_number_names_one() {
    let events = "{ at_s = 60, do = 'partition', class = 'few', share = 1.0, for_s = 90 }";
    for played in plays(RUN, &[class("most", 7, 0), class("few", 3, 0)], events, 180).take(4) {
        let history = History::of(&played.lines);
        let (mut sealed, mut saved) = <(BTreeMap<u64, Vec<Digest>>, BTreeMap<u64, BTreeSet<Digest>>)>::default();
        for seal in history.seals().filter(|seal| seal.is_step()) {
            sealed.entry(seal.epoch).or_default().extend(seal.resulting_state());
        }
        for line in &played.lines {
            if let Entry::ToldSaved { epoch, state } = line.entry {
                saved.entry(epoch).or_default().insert(state);
            }
        }
        assert!(saved.keys().any(|epoch| sealed[epoch].len() > 1), "both sides have used a number that is saved");
        assert!(sealed.values().all(|states| BTreeSet::from_iter(states).len() == states.len()));
        assert!(saved.values().all(|states| states.len() == 1));
        assert!(played.report.passed(), "{}", played.report);
    }
}
