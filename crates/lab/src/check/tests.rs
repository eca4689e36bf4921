//! Each promise's planted violations are caught, and what the design allows is let through.

mod confirmations;
mod convergence;
mod excuses;
mod first_answers;
mod history;
mod hosts;
mod progress;
mod strangers;
mod warrants;

use super::Promise::*;
use super::*;
use crate::record::script::{Script, applied, caught_up, epoch, seal, state, update};
use crate::record::{Entry, Exit, Offered, Sealed, Span};
use crate::scenario::Activity;

const ALL: &[&str] = &["p", "q", "r"];

/// Three peers close epochs 1 to 3, the last at t = 20.
fn clean() -> Script {
    let mut script = Script::new(ALL);
    script.close_all('a', 1..=3, ALL);
    script
}

#[track_caller]
fn assert_kept(script: &Script) {
    assert_eq!(check(&script.record()), []);
}

#[track_caller]
fn assert_broken(script: &Script, promise: Promise, peer: Option<&str>, evidence: &str) {
    let found = check(&script.record());
    let is_it = |v: &Violation| v.promise == promise && v.peer.as_deref() == peer && v.evidence.contains(evidence);
    assert!(found.iter().any(is_it), "{found:#?}");
}

fn restart(script: &mut Script, t: f64, peer: &str, how: Exit) {
    script.add(t, peer, Entry::Offline { how });
    script.add(t + 1.0, peer, Entry::Online);
}

fn offer(id: &str, tag: u64, first: u64, on: &str) -> Entry {
    Entry::Offered(Box::new(Offered::new(id.into(), tag, vec![Span(first, first + 5, state(on))])))
}

fn cut(partition: u32) -> Entry {
    Entry::Cut { partition, island: 0, one_way: false }
}

fn stored(label: &str) -> Entry {
    Entry::Stored { epoch: epoch(label), state: state(label) }
}

fn dropped(label: &str) -> Entry {
    Entry::Dropped { epoch: epoch(label), state: state(label) }
}

fn saved(label: &str, holders: &[&str]) -> Entry {
    Entry::Saved { epoch: epoch(label), state: state(label), holders: holders.iter().map(|h| (*h).into()).collect() }
}

#[test]
fn a_record_with_a_branch_a_skip_restarts_and_checkpoints_is_clean() {
    let mut script = clean();
    script.all(21.0, ALL, stored("a3"));
    script.add(22.0, "p", saved("a3", ALL));
    script.add(23.0, "r", cut(0));
    script.close(30.0, "b4", "a3", &["r"]);
    script.close_all('a', 4..=5, &["p", "q"]);
    script.add(41.0, "r", Entry::Healed { partition: 0 });
    script.add(42.0, "r", caught_up("a5"));
    ALL.iter().for_each(|peer| restart(&mut script, 43.0, peer, Exit::Kill));
    script.seal(45.0, Sealed::skip(6, seal("c6"), seal("a4"), 4, state("a4")));
    script.all(46.0, ALL, Entry::CaughtUp { epoch: 6, seal: seal("c6"), state: state("a4"), backed: true });
    script.close(60.0, "c7", "a4", ALL);
    script.sealed("c7").parent = Some(seal("c6"));
    script.close_all('c', 8..=20, ALL);
    script.all(191.0, ALL, stored("c20"));
    script.add(192.0, "q", saved("c20", ALL));
    script.all(193.0, ALL, dropped("a3"));
    assert_kept(&script);
}

#[test]
fn an_epoch_may_fall_after_a_wipe_if_all_who_know_better_are_away_and_after_nothing_else() {
    for how in [Exit::Wipe, Exit::Kill, Exit::Quit, Exit::Corrupt, Exit::Sleep] {
        let mut script = clean();
        restart(&mut script, 21.0, "q", how);
        script.add(23.0, "q", caught_up("a2"));
        match how {
            Exit::Wipe => assert_broken(&script, EpochsAndTags, Some("q"), "has been in reach for 23.0 s"),
            _ => assert_broken(&script, EpochsAndTags, Some("q"), "fell from 3 to 2"),
        }
        script.all(20.5, &["p", "r"], Entry::Offline { how: Exit::Sleep });
        match how {
            Exit::Wipe => assert_kept(&script),
            _ => assert_broken(&script, EpochsAndTags, Some("q"), "fell from 3 to 2"),
        }
    }
}

#[test]
fn an_old_disk_lets_an_epoch_fall_to_where_it_was_on_that_disk_and_no_further() {
    let mut script = clean();
    restart(&mut script, 21.0, "q", Exit::Kill);
    script.add(23.0, "q", caught_up("a3"));
    script.close(30.0, "a4", "a3", ALL);
    restart(&mut script, 31.0, "q", Exit::Restore);
    script.add(31.0, "q", Entry::Restored { age_s: 9.0 });
    script.add(34.0, "q", caught_up("a3"));
    assert_broken(&script, EpochsAndTags, Some("q"), "had told epoch 4");
    script.all(30.5, &["p", "r"], Entry::Offline { how: Exit::Sleep });
    assert_kept(&script);
    script.add(33.0, "q", caught_up("a2"));
    assert_broken(&script, EpochsAndTags, Some("q"), "fell from 3 to 2");
}

#[test]
fn a_first_answer_may_cross_the_news_of_an_epoch_that_everybody_had_forgotten_but_not_come_long_after_it() {
    for (answers_at_s, is_blamed) in [(40.1, false), (41.5, true)] {
        let mut script = clean();
        ALL.iter().for_each(|peer| restart(&mut script, 21.0, peer, Exit::Wipe));
        script.add(40.0, "p", caught_up("a3"));
        script.add(answers_at_s, "q", caught_up("a2"));
        match is_blamed {
            true => assert_broken(&script, EpochsAndTags, Some("q"), "had told epoch 3"),
            false => assert_kept(&script),
        }
    }
}

#[test]
fn a_contribution_sealed_under_another_tag_is_caught() {
    let mut script = clean();
    script.offered("a3/q").epoch = 2;
    assert_broken(&script, EpochsAndTags, Some("q"), "tagged 2");
}

#[test]
fn a_gradient_may_be_offered_again_but_not_under_a_new_tag() {
    let mut script = clean();
    script.add(21.0, "p", offer("once", 4, 1000, "a3"));
    script.add(22.0, "p", offer("once", 4, 1000, "a3"));
    script.add(22.0, "p", offer("topped up", 4, 1002, "a3"));
    assert_kept(&script);
    script.add(23.0, "p", offer("retagged", 5, 1004, "a3"));
    assert_broken(&script, EpochsAndTags, Some("p"), "sample 1004 was offered under tag 4 and tag 5");
    script.add(24.0, "p", offer("once", 4, 2000, "a3"));
    assert_broken(&script, EpochsAndTags, Some("p"), "other contents");
}

#[test]
fn a_gradient_older_than_the_staleness_bound_is_caught() {
    for (staleness, computed_on, is_allowed) in [(0, "a1", false), (1, "a1", true), (1, "a0", false)] {
        let mut script = clean();
        script.sealed("a0").staleness = Some(staleness);
        script.offered("a3/r").on_states.push(state(computed_on));
        match is_allowed {
            true => assert_kept(&script),
            false => assert_broken(&script, EpochsAndTags, Some("r"), "beyond staleness"),
        }
    }
}

#[test]
fn an_update_that_jumps_an_epoch_or_is_applied_as_another_is_caught() {
    let mut script = clean();
    script.close(30.0, "a5", "a3", ALL);
    assert_broken(&script, EpochsAndTags, None, "follows a seal of epoch 3");
    script.add(
        31.0,
        "p",
        Entry::Applied { epoch: 6, seal: seal("a5"), update: update("a5"), state: state("a5"), backed: true },
    );
    assert_broken(&script, EpochsAndTags, Some("p"), "update of epoch 5 as that of epoch 6");
}

#[test]
fn a_sample_counted_twice_is_caught_even_on_an_abandoned_branch() {
    let mut script = clean();
    script.seal_epoch(21.0, "b3", "a2", ALL);
    let [first, past_last] = script.offered("b3/q").samples[0];
    script.offered("b3/q").samples[0] = [first - 1, past_last];
    assert_broken(&script, DistinctSamples, Some("q"), &format!("sample {} twice", first - 1));

    let mut script = clean();
    script.sealed("a2").contributions.as_mut().unwrap().push("a2/p".into());
    assert_broken(&script, DistinctSamples, Some("p"), "twice");
    assert_broken(&script, SameAverage, None, "other contributions in its groups");
}

#[test]
fn an_epoch_one_sample_short_or_padded_with_a_phantom_is_caught() {
    let mut script = clean();
    script.offered("a2/p").samples[0][1] -= 1;
    assert_broken(&script, DistinctSamples, None, "59 samples, below the target of 60");
    script.sealed("a3").contributions.as_mut().unwrap().push("ghost".into());
    assert_broken(&script, DistinctSamples, None, "nobody offered");
}

#[test]
fn a_record_without_the_target_cannot_pass() {
    let mut script = clean();
    script.sealed("a0").target_samples = None;
    assert_broken(&script, DistinctSamples, None, "cannot be checked");
}

#[test]
fn a_peer_that_applies_other_bytes_than_the_seal_names_is_caught() {
    for (of_seal, of_update, of_state, evidence) in
        [("a4", "x4", "a4", "applied update"), ("a4", "a4", "x4", "stepped to state"), ("x4", "a4", "a4", "no seal")]
    {
        let mut script = clean();
        script.close(30.0, "a4", "a3", &["p", "q"]);
        let (seal, update, state) = (seal(of_seal), update(of_update), state(of_state));
        script.add(30.0, "r", Entry::Applied { epoch: 4, seal, update, state, backed: true });
        assert_broken(&script, SameAverage, Some("r"), evidence);
    }
}

#[test]
fn an_update_applied_twice_or_to_another_branch_is_caught() {
    let mut script = clean();
    script.add(21.0, "p", applied("a3"));
    assert_broken(&script, SameAverage, Some("p"), "not its parent's");

    let mut script = clean();
    script.close(30.0, "b4", "a3", &["r"]);
    script.close_all('a', 4..=5, &["p", "q"]);
    script.add(40.0, "r", applied("a5"));
    assert_broken(&script, SameAverage, Some("r"), "not its parent's");
}

#[test]
fn a_seal_with_two_contents_and_a_skip_that_changes_the_state_are_caught() {
    let mut script = clean();
    let rival = Sealed { update: Some(update("x3")), ..script.sealed("a3").clone() };
    script.seal(21.0, rival);
    assert_broken(&script, SameAverage, None, "two different contents");
    script.seal(22.0, Sealed::skip(5, seal("c5"), seal("a3"), 3, state("a2")));
    assert_broken(&script, SameAverage, None, "without an update");
}

#[test]
fn catching_up_to_a_state_that_no_seal_names_is_caught() {
    let mut script = clean();
    script.add(21.0, "q", Entry::CaughtUp { epoch: 3, seal: seal("a3"), state: state("a2"), backed: true });
    assert_broken(&script, CatchingUp, Some("q"), "does not name");
}

#[test]
fn a_restarted_peer_that_works_before_it_has_caught_up_is_caught() {
    let reducing = Entry::Doing { activity: Activity::Reducing, on: true };
    for entry in [offer("early", 4, 1000, "a3"), reducing, applied("a4")] {
        for how in [Exit::Kill, Exit::Quit] {
            let mut script = clean();
            restart(&mut script, 21.0, "q", how);
            script.close(30.0, "a4", "a3", &["p", "r"]);
            script.add(31.0, "q", entry.clone());
            assert_broken(&script, CatchingUp, Some("q"), "before it had caught up");
            script.add(23.0, "q", caught_up("a3"));
            assert_kept(&script);
        }
    }
    let mut script = clean();
    restart(&mut script, 21.0, "q", Exit::Wipe);
    script.add(23.0, "q", offer("early", 4, 1000, "a3"));
    assert_broken(&script, CatchingUp, Some("q"), "had not reached");
}

#[test]
fn saved_with_fewer_than_three_distinct_matching_copies_is_caught() {
    for (third, holders) in [("a2", ALL), ("a3", &["p", "q", "q"]), ("a3", &["p", "q"])] {
        let mut script = clean();
        script.all(21.0, &["p", "q"], stored("a3"));
        script.add(21.0, "r", stored(third));
        script.add(22.0, "p", saved("a3", holders));
        script.add(23.0, "r", stored("a3"));
        assert_broken(&script, Checkpoints, Some("p"), "hold it");
    }
}

#[test]
fn a_checkpoint_of_a_state_that_no_seal_names_is_caught() {
    let mut script = clean();
    script.add(21.0, "q", stored("x3"));
    assert_broken(&script, Checkpoints, Some("q"), "no seal");
}

#[test]
fn a_lost_copy_counts_only_while_the_news_may_be_on_its_way() {
    let [wiped, corrupted, asleep] = [Exit::Wipe, Exit::Corrupt, Exit::Sleep].map(|how| Entry::Offline { how });
    for loss in [wiped, corrupted, dropped("a3")] {
        let mut script = clean();
        script.all(21.0, ALL, stored("a3"));
        script.add(22.0, "r", loss);
        script.add(22.0 + NEWS_S - 0.1, "p", saved("a3", ALL));
        assert_kept(&script);
        script.add(23.0, "q", asleep.clone());
        script.add(50.0, "q", Entry::Online);
        script.add(51.0, "q", saved("a3", ALL));
        assert_broken(&script, Checkpoints, Some("q"), "hold it");
        script.add(22.0 + NEWS_S + 0.1, "p", saved("a3", ALL));
        assert_broken(&script, Checkpoints, Some("p"), "hold it");
    }
}

#[test]
fn deleting_a_saved_checkpoint_before_a_newer_one_is_saved_is_caught() {
    let mut script = clean();
    for label in ["a1", "a2"] {
        script.all(11.0, ALL, stored(label));
        script.add(12.0, "p", saved(label, ALL));
    }
    script.all(21.0, ALL, stored("a3"));
    script.add(22.0, "q", dropped("a2"));
    assert_broken(&script, Checkpoints, Some("q"), "before a newer one was saved");
    script.add(21.5, "p", saved("a3", ALL));
    assert_kept(&script);
}
