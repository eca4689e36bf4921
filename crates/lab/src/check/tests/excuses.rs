//! What is let pass is counted under its own name, and what only an open bug excuses says so.

use super::convergence::{leave_r_behind, link};
use super::history::{FIVE, add_order, ask_at_end, blackout, end, five, go_on, skip, unbacked};
use super::*;
use crate::record::Wait;
use crate::scenario::Deed;

/// The excuses that a record needs, which must break no promise.
#[track_caller]
fn excuses(script: &Script) -> Vec<Excuse> {
    let (violations, excuses) = examine(&script.record());
    assert_eq!(violations, []);
    excuses.into_iter().map(|used| used.excuse).collect()
}

fn newcomer_whose_invitation_leads_nowhere() -> Script {
    let mut script = clean();
    script.close_all('a', 4..=12, ALL);
    script.all(1.0, ALL, link(100.0, true, false));
    script.add(5.0, "new", link(100.0, true, false));
    script.add(5.0, "new", Entry::Online);
    script
}

/// Two of five voters go in these ways, and the others train on for two minutes.
fn two_voters_gone(one: Exit, other: Exit) -> Script {
    let mut script = five();
    script.sealed("a0").checkpoint_every = Some(2);
    script.add(51.0, FIVE[3], Entry::Offline { how: one });
    script.add(51.0, FIVE[4], Entry::Offline { how: other });
    for n in 7..=19 {
        script.seal_epoch(10.0 * (n - 1) as f64, &format!("a{n}"), &format!("a{}", n - 1), ALL);
        script.all(10.0 * (n - 1) as f64, ALL, unbacked(&format!("a{n}")));
    }
    script
}

/// Peer r had told epoch 3, and tells epoch 1 on an empty disk while these others are away.
fn lower_epoch(away: &[&str]) -> Script {
    let mut script = clean();
    script.all(20.5, away, Entry::Offline { how: Exit::Sleep });
    restart(&mut script, 21.0, "r", Exit::Empty);
    script.add(23.0, "r", unbacked("a1"));
    script
}

fn blackout_whose_holder_stays_away() -> Script {
    let mut script = blackout(&FIVE[1..]);
    go_on(&mut script, 75.0, "a2");
    script
}

fn behind_on_a_full_disk() -> Script {
    let mut script = leave_r_behind(15);
    script.add(21.0, "r", Entry::DiskFull { on: true });
    script
}

/// Epoch 2 is called saved by p, q and r, five seconds after the disk of r was wiped.
fn saved_just_after_a_loss() -> Script {
    let mut script = five();
    let saved = script.lines.iter().find(|line| matches!(line.entry, Entry::Saved { .. })).unwrap().entry.clone();
    script.add(51.0, "r", Entry::Offline { how: Exit::Wipe });
    script.add(56.0, "p", saved);
    script
}

#[test]
fn an_untroubled_record_needs_no_excuse() {
    assert_eq!(excuses(&five()), []);
}

#[test]
fn each_wait_with_a_cause_is_counted_once_for_each_peer() {
    for (back, wait, excuse) in [
        (&FIVE[3..], Wait::State, Excuse::NoState),
        (&FIVE[2..4], Wait::Quorum, Excuse::NoQuorum),
        (&FIVE[2..], Wait::Quorum, Excuse::EnoughToConfirm),
    ] {
        let mut script = blackout(back);
        script.all(53.0, back, Entry::Waiting { wait: Some(wait) });
        [120.0, 130.0].into_iter().for_each(|t| end(&mut script, t));
        let (_, used) = examine(&script.record());
        assert_eq!(Vec::from_iter(used.iter().map(|it| (it.excuse, it.count))), [(excuse, back.len())]);
    }
}

#[test]
fn a_wait_for_voters_has_a_proof_only_if_they_went_without_a_word() {
    for (how, excuse) in [(Exit::Kill, Excuse::NoQuorum), (Exit::Quit, Excuse::VotersQuit)] {
        let mut script = blackout(&FIVE[2..4]);
        for line in script.lines.iter_mut().filter(|line| matches!(line.entry, Entry::Offline { .. })) {
            line.entry = Entry::Offline { how };
        }
        script.all(53.0, &FIVE[2..4], Entry::Waiting { wait: Some(Wait::Quorum) });
        end(&mut script, 130.0);
        assert_eq!(excuses(&script), [excuse]);
    }
}

#[test]
fn a_wait_beside_voters_who_have_lost_their_votes_has_a_proof_only_if_one_that_remembers_is_away() {
    for (back, excuse) in [(&FIVE[..4], Excuse::NoQuorum), (FIVE, Excuse::VotesLost)] {
        let mut script = blackout(back);
        script.all(51.5, &FIVE[1..4], Entry::Offline { how: Exit::Wipe });
        script.all(52.5, &FIVE[1..4], Entry::VoteFile { id: 2 });
        script.all(53.0, back, Entry::Waiting { wait: Some(Wait::Quorum) });
        end(&mut script, 130.0);
        assert_eq!(excuses(&script), [excuse]);
    }
}

#[test]
fn a_wait_for_voters_who_are_there_with_full_disks_has_no_proof() {
    let mut script = blackout(FIVE);
    script.all(52.5, &FIVE[3..], Entry::DiskFull { on: true });
    script.all(53.0, FIVE, Entry::Waiting { wait: Some(Wait::Quorum) });
    end(&mut script, 130.0);
    assert_eq!(excuses(&script), [Excuse::VotersCannotWrite]);
}

#[test]
fn a_hindered_peer_is_counted_only_if_it_is_behind() {
    for (entry, excuse) in
        [(link(0.5, true, true), Excuse::ThinLink), (Entry::DiskFull { on: true }, Excuse::CannotMark)]
    {
        let mut script = leave_r_behind(15);
        script.add(21.0, "r", entry.clone());
        assert_eq!(excuses(&script), [excuse]);
        let mut script = clean();
        script.close_all('a', 4..=15, ALL);
        script.add(21.0, "r", entry);
        assert_eq!(excuses(&script), []);
    }
}

#[test]
fn a_saved_checkpoint_that_an_order_gives_up_is_counted_with_that_order() {
    let mut script = five();
    add_order(&mut script, 52.0, "a1", false);
    let answer = skip(&mut script, 53.0, "c7", "a1", false);
    script.all(54.0, FIVE, answer);
    let (_, used) = examine(&script.record());
    assert!(matches!(&used[..], [it] if it.evidence.ends_with("by the recovery at 52.0 s")), "{used:?}");
}

#[test]
fn voters_who_quit_in_a_calm_and_leave_three_without_a_quorum_are_not_excused() {
    let (violations, _) = examine(&two_voters_gone(Exit::Quit, Exit::Quit).record());
    assert!(matches!(&violations[..], [it] if it.to_string().contains("without handing over")), "{violations:?}");
}

#[test]
fn they_are_excused_if_one_of_the_three_was_away_then_and_not_if_it_restarts_later() {
    for (quits_at_s, is_excused) in [(50.0, true), (55.0, true), (72.0, false)] {
        let mut script = two_voters_gone(Exit::Quit, Exit::Quit);
        script.lines.retain(|line| line.peer.as_deref() != Some("r") || !(quits_at_s..75.0).contains(&line.t));
        script.add(quits_at_s, "r", Entry::Offline { how: Exit::Quit });
        script.add(75.0, "r", Entry::Online);
        assert_eq!(ask_at_end(&script, |it, online| it.was_owed_a_handover(online)), !is_excused, "{quits_at_s}");
    }
}

#[test]
fn what_no_system_could_help_is_told_from_what_an_open_bug_causes() {
    for (script, excuse, issue) in [
        (two_voters_gone(Exit::Kill, Exit::Kill), Excuse::VotersAway, None),
        (two_voters_gone(Exit::Quit, Exit::Kill), Excuse::VotersQuit, Some("HANG 2100")),
        (lower_epoch(&["p", "q"]), Excuse::EpochForgotten, None),
        (newcomer_whose_invitation_leads_nowhere(), Excuse::NewcomerShutOut, Some("LATE 1")),
        (behind_on_a_full_disk(), Excuse::CannotMark, Some("LIMIT 570")),
        (saved_just_after_a_loss(), Excuse::CopyJustLost, Some("CHECK 2")),
    ] {
        assert_eq!((excuses(&script), excuse.known_issue()), (vec![excuse], issue));
    }
}

#[test]
fn unsaved_epochs_that_only_an_absent_holder_has_are_given_up_and_counted() {
    assert_eq!(excuses(&blackout_whose_holder_stays_away()), [Excuse::UnsavedGivenUp]);
}

#[test]
fn a_record_fails_if_only_an_open_bug_excuses_it() {
    for script in [
        two_voters_gone(Exit::Quit, Exit::Kill),
        newcomer_whose_invitation_leads_nowhere(),
        behind_on_a_full_disk(),
        saved_just_after_a_loss(),
    ] {
        let mut report = crate::report::tests::passing();
        (report.violations, report.excuses) = examine(&script.record());
        assert!(!report.passed() && report.to_string().contains("Failed as expected"), "{report}");
    }
}

#[test]
fn every_excuse_names_a_bug_or_a_proof_that_the_journal_has() {
    let pages = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../journal/bugs")).unwrap();
    let journal = String::from_iter(pages.filter_map(|page| std::fs::read_to_string(page.unwrap().path()).ok()));
    let quoted = include_str!("../excuses.rs").lines().filter(|line| line.trim_start().starts_with("Self::"));
    let names = Vec::from_iter(quoted.filter_map(|line| line.split('"').nth(1)));
    assert!(names.len() > 10);
    names.iter().for_each(|name| assert!(journal.contains(&format!("# {name}:")), "{name}"));
}

/// Peer r naps every 40 s, so there is no calm.
#[test]
fn a_storm_fails_if_an_epoch_could_close_and_does_not() {
    for (trainers, closes_at_s, is_allowed) in [(&ALL[..2], 140.0, true), (&ALL[..2], 160.0, false), (ALL, 160.0, true)]
    {
        let mut script = clean();
        script.all(-11.0, ALL, link(1000.0, true, true));
        for t in [25.0, 65.0, 105.0, 145.0] {
            script.add(t, "r", Entry::Offline { how: Exit::Sleep });
            script.add(t + 1.0, "r", Entry::Online);
        }
        script.seal_epoch(closes_at_s, "a4", "a3", trainers);
        let offers = script.lines.iter_mut().filter(|line| matches!(&line.entry, Entry::Offered(it) if it.epoch == 4));
        offers.for_each(|line| line.t = 30.0);
        match is_allowed {
            true => assert_kept(&script),
            false => assert_broken(&script, CatchingUp, None, "steady peers offered its target"),
        }
    }
}

#[test]
#[should_panic(expected = "known issue CHECK 2")]
fn the_record_shows_whether_a_leader_could_have_known_of_a_lost_copy() {
    let (_, used) = examine(&saved_just_after_a_loss().record());
    assert!(used.iter().all(|it| it.excuse.known_issue().is_none()), "known issue CHECK 2: neither blamed nor cleared");
}

#[test]
fn a_saved_checkpoint_that_an_order_keeps_is_not_given_up_by_it() {
    let mut script = five();
    add_order(&mut script, 52.0, "a6", false);
    let answer = skip(&mut script, 53.0, "c7", "a1", false);
    script.all(54.0, FIVE, answer);
    let (violations, used) = examine(&script.record());
    assert!(violations.iter().any(|it| it.evidence.contains("has abandoned")), "{violations:?}");
    assert!(used.iter().all(|it| it.excuse != Excuse::GivenUpByRecovery), "{used:?}");
}

#[test]
fn a_wait_for_a_sound_disk_is_not_excused_by_another_that_hangs() {
    let mut script = blackout(&FIVE[1..]);
    script.add(52.5, "q", Entry::Disturbed { deed: Deed::Stall, on: true, samples_per_s: None });
    script.all(53.0, &["q", "r"], Entry::Waiting { wait: Some(Wait::Disk) });
    end(&mut script, 130.0);
    let found = check(&script.record());
    let blamed = found.iter().filter(|it| it.evidence.contains("waits for disk without cause"));
    assert_eq!(Vec::from_iter(blamed.map(|it| it.peer.as_deref())), [Some("r")], "{found:?}");
}
