//! Partitions: each side goes on by itself, and afterwards all follow the side that had a quorum, or else the
//! one that got furthest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use swarmstep_lab::record::{Entry, History, Line, Name};

use crate::play;
use crate::run::Run;

played_both_ways! {
    two_halves_both_train_and_then_become_one: "partition-even",
    a_small_side_trains_and_then_yields_to_the_large_one: "partition-lopsided",
    a_longer_branch_yields_to_a_quorum_which_then_skips_to_its_epoch: "partition-fast-few",
    peers_who_hear_but_are_not_heard_train_apart_and_come_back: "partition-one-way",
    four_islands_all_train_and_then_become_one: "partition-islands",
    sides_that_have_forgotten_each_other_meet_again: "partition-long",
}

/// When the partition held, and the peers on each island. Those who were not cut off are `None`'s.
fn sides(run: &Run) -> (Range<f64>, BTreeMap<Option<u32>, BTreeSet<&Name>>) {
    let island = |line: &Line| if let Entry::Cut { island, .. } = line.entry { Some(island) } else { None };
    let cut = run.lines.iter().find(|line| island(line).is_some()).unwrap();
    let healed = run.lines.iter().find(|line| matches!(line.entry, Entry::Healed { .. })).unwrap();
    let (mut sides, apart_s) = (BTreeMap::<_, BTreeSet<_>>::new(), cut.t..healed.t);
    for peer in run.survivors() {
        sides.entry(run.lines_of(peer, &apart_s).find_map(island)).or_default().insert(peer);
    }
    (apart_s, sides)
}

/// Gives the side whose history was kept.
fn assert_parted_and_met(run: &Run, side_count: usize) -> Option<u32> {
    let ((apart_s, sides), history, kept) = (sides(run), History::of(&run.lines), run.final_history());
    assert_eq!(sides.len(), side_count);
    let mut winners = Vec::new();
    for (side, peers) in &sides {
        let is_ours = |id: &Name| peers.contains(history.offer(id).unwrap().0);
        for peer in peers {
            let mut own = run.applied(peer, &apart_s);
            own.retain(|seal| history.seal(*seal).unwrap().sealed.groups.iter().flatten().all(is_ours));
            assert!(own.len() >= 2, "{peer} applied {} epochs of its own side's", own.len());
            let told = |line: &Line| if let Entry::Discarded { epochs } = line.entry { epochs } else { 0 };
            let told: u64 = run.lines_of(peer, &(apart_s.start..f64::MAX)).map(told).sum();
            let lost = run.applied(peer, &(0.0..f64::MAX)).iter().filter(|seal| !kept.contains(seal)).count() as u64;
            // As the sides meet, a peer of the one that wins may go over to another for a moment.
            let strays = |line: &Line| matches!(line.entry, Entry::CaughtUp { seal, .. } if !kept.contains(&seal));
            let has_left = lost > 0 || run.lines_of(peer, &(apart_s.start..f64::MAX)).any(strays);
            assert!(told >= lost && (told > 0) == has_left, "{peer} lost {lost} epochs, and told of {told}");
            winners.extend(kept.contains(own.last().unwrap()).then_some(*side));
            assert!(run.has_counted(peer, &(apart_s.end..f64::MAX)), "{peer} never counts again");
        }
    }
    winners.dedup();
    assert_eq!(winners.len(), 1, "the sides whose epochs were kept: {winners:?}");
    assert!(run.report.epochs_discarded >= 2 * (side_count - 1), "{}", run.report);
    winners[0]
}

fn two_halves_both_train_and_then_become_one(run: &Run) {
    assert_parted_and_met(run, 2);
    crate::audit::assert_folders_agree_with_the_record(run, &["abandoned"]);
    crate::audit::assert_a_restart_brings_back_no_lost_branch(run);
}

fn a_small_side_trains_and_then_yields_to_the_large_one(run: &Run) {
    assert_eq!(assert_parted_and_met(run, 2), None);
    crate::audit::assert_folders_agree_with_the_record(run, &["abandoned"]);
    // The small side has missed more seals than are ever passed on.
    crate::audit::assert_missed_seals_were_fetched(run);
}

fn a_longer_branch_yields_to_a_quorum_which_then_skips_to_its_epoch(run: &Run) {
    assert_eq!(assert_parted_and_met(run, 2), None);
    let ((apart_s, sides), history) = (sides(run), History::of(&run.lines));
    let reached = |side| {
        let seals = sides[&side].iter().flat_map(|peer| run.applied(peer, &apart_s));
        seals.map(|seal| history.seal(seal).unwrap().sealed.epoch).max().unwrap()
    };
    let few = *sides.keys().last().unwrap();
    // The first seal after the cut may have been made from a roster of before.
    let own = |peer| run.lines_of(peer, &apart_s).filter(|line| matches!(line.entry, Entry::Applied { .. })).skip(2);
    let called_backed =
        sides[&few].iter().copied().flat_map(own).find(|it| matches!(it.entry, Entry::Applied { backed: true, .. }));
    assert_eq!(called_backed, None);
    assert!(reached(few) > reached(None) + 2, "the few are meant to get further");
    assert!(history.last().iter().any(|known| !known.sealed.is_step() && known.sealed.epoch >= reached(few)));
    crate::audit::assert_folders_agree_with_the_record(run, &["abandoned", "a skip"]);
}

fn peers_who_hear_but_are_not_heard_train_apart_and_come_back(run: &Run) {
    assert_parted_and_met(run, 2);
}

fn four_islands_all_train_and_then_become_one(run: &Run) {
    assert_parted_and_met(run, 4);
}

fn sides_that_have_forgotten_each_other_meet_again(run: &Run) {
    assert_parted_and_met(run, 2);
}

/// Long enough for every peer's Kademlia to have refreshed its table twice, which is every ten minutes.
#[test]
fn sides_meet_again_after_half_an_hour() {
    let runs = play::simulated("partition-long", &["event.1.for_s=1800", "duration_s=1880"], Vec::new());
    runs.take(2).for_each(|run| sides_that_have_forgotten_each_other_meet_again(&run));
}
