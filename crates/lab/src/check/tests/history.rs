//! Nothing saved is abandoned, nobody answers from the past, and only what the record shows excuses either.

use super::*;
use crate::check::holdings::Holdings;
use crate::record::{Anchored, History, Line, Name, Wait};
use crate::scenario::Deed;

pub(super) const FIVE: &[&str] = &["p", "q", "r", "s", "u"];

/// All these voters sign it, and each has vote file 1.
pub(super) fn anchor(number: u64, head: &str, floor: &str, voters: &[&str]) -> Anchored {
    Anchored {
        stewardship: Default::default(),
        era: 0,
        number,
        anchor: state(&format!("{number} {head} {floor}")),
        head: seal(head),
        floor: seal(floor),
        rollback: 0,
        voters: voters.iter().map(|name| ((*name).into(), 1)).collect(),
        signers: voters.iter().map(|name| (*name).into()).collect(),
    }
}

pub(super) fn signed_by(signers: &[&str], anchor: Anchored) -> Anchored {
    Anchored { signers: signers.iter().map(|name| (*name).into()).collect(), ..anchor }
}

pub(super) fn add_anchor(script: &mut Script, t: f64, anchor: Anchored) {
    script.add(t, "p", Entry::Anchored(Box::new(anchor)));
}

pub(super) fn add_order(script: &mut Script, t: f64, floor: &str, is_rollback: bool) {
    let order = Anchored { era: 1, rollback: is_rollback.into(), ..signed_by(&[], anchor(0, floor, floor, FIVE)) };
    script.lines.push(Line { t, entry: Entry::Anchored(Box::new(order)), peer: None });
}

pub(super) fn unbacked(label: &str) -> Entry {
    Entry::CaughtUp { epoch: epoch(label), seal: seal(label), state: state(label), backed: false }
}

/// A skip, which keeps its parent's state, and the answer of a peer that takes it.
pub(super) fn skip(script: &mut Script, t: f64, label: &str, parent: &str, backed: bool) -> Entry {
    script.seal(t, Sealed::skip(epoch(label), seal(label), seal(parent), epoch(parent), state(parent)));
    Entry::CaughtUp { epoch: epoch(label), seal: seal(label), state: state(parent), backed }
}

fn save(script: &mut Script, t: f64, label: &str) {
    script.all(t, ALL, stored(label));
    script.add(t + 0.5, "p", saved(label, ALL));
}

/// Five voters close epochs 1 to 6, the last at t = 50. Epoch 2 is saved by p, q and r, and epoch 6 is anchored.
pub(super) fn five() -> Script {
    let mut script = Script::new(FIVE);
    script.all(-10.0, FIVE, Entry::VoteFile { id: 1 });
    add_anchor(&mut script, -9.0, anchor(1, "a0", "a0", FIVE));
    script.close_all('a', 1..=6, FIVE);
    add_anchor(&mut script, 11.2, anchor(2, "a2", "a2", FIVE));
    save(&mut script, 11.0, "a2");
    add_anchor(&mut script, 50.5, anchor(3, "a6", "a2", FIVE));
    script
}

/// With `p` as the steward, two of the others are not blocking. It has just restarted, so it signs no warrant.
fn five_with_a_steward() -> Script {
    let mut script = five();
    script.sealed("a0").has_steward = true;
    // The founder is known by its first vote file.
    script.add(-11.0, "p", Entry::VoteFile { id: 0 });
    restart(&mut script, 49.8, "p", Exit::Kill);
    script.add(50.9, "p", Entry::VoteFile { id: 1 });
    script
}

/// Everybody is killed at t = 51, when p has journaled epoch 6, and these are back at t = 52.
pub(super) fn blackout(back: &[&str]) -> Script {
    let mut script = five();
    script.add(50.6, "p", Entry::Journaled { epoch: 6, seal: seal("a6") });
    script.all(51.0, FIVE, Entry::Offline { how: Exit::Kill });
    script.all(52.0, back, Entry::Online);
    if back.contains(&"p") {
        script.add(52.1, "p", Entry::Journaled { epoch: 6, seal: seal("a6") });
    }
    script
}

pub(super) fn end(script: &mut Script, t: f64) {
    script.add(t, "q", Entry::Decider { on: false });
}

#[track_caller]
pub(super) fn assert_only(script: &Script, promise: Promise, evidence: &str) {
    let found = check(&script.record());
    assert!(
        !found.is_empty() && found.iter().all(|it| it.promise == promise && it.evidence.contains(evidence)),
        "{found:#?}"
    );
}

#[test]
fn a_saved_checkpoint_that_a_longer_branch_replaces_is_caught() {
    let mut script = clean();
    save(&mut script, 21.0, "a3");
    script.seal_epoch(22.0, "b3", "a2", &["r"]);
    script.add(22.0, "r", caught_up("b3"));
    script.close(32.0, "b4", "b3", &["r"]);
    script.all(33.0, ALL, caught_up("b4"));
    assert_only(&script, Checkpoints, "the final history, at epoch 4, has abandoned");
    save(&mut script, 34.0, "b4");
    assert_broken(&script, Checkpoints, Some("p"), "does not descend from that of epoch 3");
}

#[test]
fn a_minority_that_is_ahead_at_the_end_is_not_the_final_history() {
    let mut script = five();
    script.add(51.0, "u", cut(0));
    script.close(53.0, "b7", "a6", &["u"]);
    script.close(56.0, "b8", "b7", &["u"]);
    script.close(60.0, "a7", "a6", ALL);
    add_anchor(&mut script, 61.2, signed_by(&FIVE[..4], anchor(4, "a7", "a7", FIVE)));
    save(&mut script, 61.0, "a7");
    assert_kept(&script);
}

#[test]
fn only_an_order_releases_the_swarm_from_a_saved_checkpoint_and_its_holders_from_their_copies() {
    let mut script = five();
    let answer = skip(&mut script, 53.0, "c7", "a1", false);
    script.all(54.0, FIVE, answer);
    script.all(55.0, ALL, dropped("a2"));
    assert_broken(&script, Checkpoints, Some("p"), "has abandoned");
    assert_broken(&script, Checkpoints, Some("q"), "before a newer one was saved");
    add_order(&mut script, 52.0, "a1", true);
    assert_kept(&script);
}

#[test]
fn a_sound_disk_deletes_a_saved_checkpoint_only_for_a_saved_descendant_or_after_a_rollback() {
    // The order's floor and whether it is a rollback, and the parent of what is saved next.
    for (order, parent, is_allowed) in [
        (None, "a2", true),
        (Some(("a2", false)), "a2", true),
        (Some(("a1", false)), "a1", false),
        (Some(("a1", true)), "a1", true),
    ] {
        let mut script = five();
        order.iter().for_each(|(floor, is_rollback)| add_order(&mut script, 52.0, floor, *is_rollback));
        script.seal(53.0, Sealed::skip(7, seal("b7"), seal(parent), epoch(parent), state(parent)));
        script.seal(54.0, Sealed::step(8, seal("b8"), seal("b7"), 3, Vec::new(), update("b8"), state("b8")));
        save(&mut script, 55.0, "b8");
        script.all(56.0, ALL, dropped("a2"));
        let deletions = check(&script.record()).into_iter().filter(|it| it.evidence.contains("deleted saved"));
        assert_eq!(deletions.count(), if is_allowed { 0 } else { 3 }, "{order:?}");
    }
}

#[test]
fn a_voter_whose_folder_was_emptied_is_gone_though_its_peer_is_back() {
    for (how, limit) in [(Exit::Wipe, None), (Exit::Empty, Some(Limit::NoQuorum))] {
        let mut script = five_with_a_steward();
        FIVE[3..].iter().for_each(|peer| restart(&mut script, 51.0, peer, how));
        script.all(53.0, &FIVE[3..], Entry::VoteFile { id: 2 });
        assert_eq!(limit_reached(&script.record()), limit);
    }
}

#[test]
fn a_vote_file_that_is_reported_before_an_emptied_peer_is_back_does_not_bring_its_key_back() {
    for (reported_at_s, limit) in [(51.0, Some(Limit::NoQuorum)), (52.5, None)] {
        let mut script = five_with_a_steward();
        FIVE[3..].iter().for_each(|peer| restart(&mut script, 51.0, peer, Exit::Empty));
        script.all(reported_at_s, &FIVE[3..], Entry::VoteFile { id: 1 });
        script.all(53.0, &FIVE[3..], Entry::VoteFile { id: 2 });
        assert_eq!(limit_reached(&script.record()), limit);
    }
}

#[test]
fn nobody_may_wait_out_the_minute_for_a_voter_or_a_holder_that_is_away_has_lost_its_key_or_hangs() {
    let stall = Entry::Disturbed { deed: Deed::Stall, on: true, samples_per_s: None };
    let troubles = [Exit::Kill, Exit::Empty, Exit::Wipe].map(|how| Entry::Offline { how });
    for trouble in troubles.into_iter().chain([stall]) {
        for wait in [Wait::Voters, Wait::NewerState] {
            let mut script = blackout(FIVE);
            script.add(52.5, "p", trouble.clone());
            script.all(54.0, &FIVE[1..], Entry::Waiting { wait: Some(wait) });
            end(&mut script, 115.0);
            assert_only(&script, CatchingUp, "without cause");
        }
    }
}

#[test]
fn three_restarted_voters_of_four_may_wait_five_minutes_for_the_fourth_and_four_may_not() {
    for (back, end_s, is_allowed) in [(3, 350.0, true), (3, 370.0, false), (4, 115.0, false)] {
        let mut script = blackout(&FIVE[..back]);
        add_anchor(&mut script, 50.7, signed_by(FIVE, anchor(4, "a6", "a2", &FIVE[..4])));
        add_anchor(&mut script, 50.8, anchor(5, "a6", "a2", &FIVE[..4]));
        script.all(54.0, &FIVE[..back], Entry::Waiting { wait: Some(Wait::Voters) });
        end(&mut script, end_s);
        match is_allowed {
            true => assert_kept(&script),
            false => assert_only(&script, CatchingUp, "without cause"),
        }
    }
}

#[test]
fn a_disk_that_hangs_keeps_its_states_out_of_reach_and_a_full_one_does_not() {
    for (wait, deed) in [(Wait::State, Deed::Stall), (Wait::State, Deed::Quota)] {
        let mut script = blackout(FIVE);
        script.all(52.5, ALL, Entry::Disturbed { deed, on: true, samples_per_s: None });
        script.all(53.0, FIVE, Entry::Waiting { wait: Some(wait) });
        end(&mut script, 115.0);
        match deed {
            Deed::Stall => assert_kept(&script),
            _ => assert_only(&script, CatchingUp, "without cause"),
        }
    }
}

#[test]
fn a_swarm_that_waited_for_hung_disks_has_a_minute_from_when_they_work_and_no_longer() {
    for (wait, deed, ends_at_s, is_allowed) in [
        (Wait::State, Deed::Stall, 174.0, true),
        (Wait::State, Deed::Stall, 176.0, false),
        (Wait::Quorum, Deed::Stall, 174.0, true),
        (Wait::Quorum, Deed::Stall, 176.0, false),
        (Wait::State, Deed::Quota, 174.0, false),
    ] {
        let mut script = blackout(FIVE);
        script.all(52.5, ALL, Entry::Disturbed { deed, on: true, samples_per_s: None });
        script.all(53.0, FIVE, Entry::Waiting { wait: Some(wait) });
        script.all(115.0, ALL, Entry::Disturbed { deed, on: false, samples_per_s: None });
        end(&mut script, ends_at_s);
        match is_allowed {
            true => assert_kept(&script),
            false => assert_only(&script, CatchingUp, "without cause"),
        }
    }
}

#[test]
fn the_minute_after_a_hang_begins_though_the_disks_are_still_full() {
    for (ends_at_s, is_allowed) in [(174.0, true), (176.0, false)] {
        let mut script = blackout(FIVE);
        for deed in [Deed::Stall, Deed::Quota] {
            script.all(52.5, ALL, Entry::Disturbed { deed, on: true, samples_per_s: None });
        }
        script.all(53.0, FIVE, Entry::Waiting { wait: Some(Wait::State) });
        script.all(115.0, ALL, Entry::Disturbed { deed: Deed::Stall, on: false, samples_per_s: None });
        end(&mut script, ends_at_s);
        match is_allowed {
            true => assert_kept(&script),
            false => assert_only(&script, CatchingUp, "without cause"),
        }
    }
}

#[test]
fn epochs_that_a_rollback_has_undone_must_not_come_back() {
    let mut script = five();
    add_order(&mut script, 52.0, "a2", true);
    assert_only(&script, Checkpoints, "which a rollback has undone");
    let answer = skip(&mut script, 53.0, "c7", "a2", false);
    script.all(54.0, FIVE, answer);
    assert_kept(&script);
    let answer = skip(&mut script, 55.0, "d8", "a6", false);
    script.add(56.0, "s", answer);
    assert_kept(&script);
    script.sealed("c7").rollback = Some(1);
    assert_only(&script, Checkpoints, "went back to epochs that a rollback had undone");
}

#[test]
fn voters_who_are_cut_off_from_an_order_may_back_an_answer_that_lacks_what_is_saved_after_it() {
    let mut script = five();
    add_order(&mut script, 51.0, "a2", false);
    script.seal_epoch(53.0, "c7", "a6", &["q"]);
    script.all(53.0, ALL, applied("c7"));
    script.all(53.5, ALL, stored("c7"));
    add_anchor(&mut script, 54.0, Anchored { era: 1, ..anchor(1, "c7", "c7", FIVE) });
    script.add(54.0, "p", saved("c7", ALL));
    restart(&mut script, 55.0, "s", Exit::Kill);
    script.add(58.0, "s", caught_up("a6"));
    add_anchor(&mut script, 57.0, anchor(4, "a6", "a2", FIVE));
    assert_kept(&script);
    script.lines.pop();
    assert_only(&script, FreshAnswers, "from below the checkpoint saved at epoch 7");
}

#[test]
fn an_anchor_without_a_quorum_or_that_goes_back_is_caught() {
    for (next, evidence) in [
        (signed_by(&["p", "q", "r", "stranger"], anchor(4, "a6", "a2", FIVE)), "only 3 of 5"),
        (anchor(4, "a6", "a0", FIVE), "floor that does not descend"),
        (anchor(4, "a6", "a4", FIVE), "only 0 peers have stored"),
        (anchor(4, "a5", "a2", FIVE), "no voter has stopped"),
        (anchor(4, "a1", "a2", FIVE), "does not descend from its floor"),
    ] {
        let mut script = five();
        add_anchor(&mut script, 51.0, next);
        assert_broken(&script, Checkpoints, Some("p"), evidence);
    }
}

#[test]
fn a_head_may_go_back_after_the_restart_of_a_voter_that_signed_the_last_anchor_as_it_quit() {
    let is_blamed = |how, signers: &[&str], back_at_s: Option<f64>| {
        let mut script = five();
        script.add(51.0, "u", Entry::Offline { how });
        add_anchor(&mut script, 51.2, anchor(4, "a6", "a2", FIVE));
        add_anchor(&mut script, 51.4, signed_by(signers, anchor(5, "a6", "a2", FIVE)));
        if let Some(t) = back_at_s {
            script.add(t, "u", Entry::Online);
        }
        add_anchor(&mut script, 53.0, anchor(6, "a5", "a2", FIVE));
        check(&script.record()).iter().any(|it| it.evidence.contains("no voter has stopped"))
    };
    assert!(!is_blamed(Exit::Quit, FIVE, Some(52.0)));
    assert!(is_blamed(Exit::Quit, FIVE, Some(51.3)), "its new process signed");
    assert!(is_blamed(Exit::Quit, FIVE, None), "it is still leaving");
    assert!(is_blamed(Exit::Quit, &FIVE[..4], Some(52.0)), "it did not sign");
    assert!(is_blamed(Exit::Sleep, FIVE, Some(52.0)), "it has forgotten nothing");
}

#[test]
fn a_head_may_go_back_after_voters_that_all_quit_have_restarted_and_finished_an_old_anchor() {
    let is_blamed = |how, signers: &[&str], (back, back_at_s): (&[&str], f64), anchors: u64| {
        let mut script = five();
        script.all(51.0, FIVE, Entry::Offline { how });
        add_anchor(&mut script, 51.2, signed_by(signers, anchor(4, "a6", "a2", FIVE)));
        script.all(back_at_s, back, Entry::Online);
        (0..anchors).for_each(|nth| add_anchor(&mut script, 53.0 + nth as f64, anchor(5 + nth, "a6", "a2", FIVE)));
        add_anchor(&mut script, 56.0, anchor(5 + anchors, "a5", "a2", FIVE));
        check(&script.record()).iter().any(|it| it.evidence.contains("no voter has stopped"))
    };
    assert!(is_blamed(Exit::Quit, FIVE, (FIVE, 51.1), 1), "their new processes signed both");
    assert!(is_blamed(Exit::Quit, FIVE, (&FIVE[..4], 52.0), 1), "one is still leaving");
    assert!(is_blamed(Exit::Quit, &FIVE[..4], (FIVE, 52.0), 1), "one did not sign");
    assert!(is_blamed(Exit::Sleep, FIVE, (FIVE, 52.0), 1), "they have forgotten nothing");
    assert!(is_blamed(Exit::Quit, FIVE, (FIVE, 52.0), 2), "only one anchor can have been locked before");
    assert!(!is_blamed(Exit::Quit, FIVE, (FIVE, 52.0), 1));
}

#[test]
fn a_fork_is_excused_only_by_more_old_disks_than_the_voters_bear() {
    let forked = |victims: &[&str], how, age_s| {
        let mut script = five();
        script.all(51.0, victims, Entry::Offline { how });
        script.all(51.0, if how == Exit::Restore { victims } else { &[] }, Entry::Restored { age_s });
        add_anchor(&mut script, 53.0, anchor(3, "a5", "a2", FIVE));
        script
    };
    assert_kept(&forked(ALL, Exit::Restore, 5.0));
    assert_eq!(limit_reached(&forked(ALL, Exit::Restore, 5.0).record()), Some(Limit::Forked));
    for script in
        [forked(&["p", "q"], Exit::Restore, 5.0), forked(ALL, Exit::Restore, 0.2), forked(FIVE, Exit::Wipe, 0.0)]
    {
        assert_only(&script, Checkpoints, "conflicts with");
    }
}

#[test]
fn a_stale_first_answer_after_a_start_or_a_waking_must_be_marked_unconfirmed() {
    for how in [Exit::Kill, Exit::Sleep] {
        let with_answer = |answer| {
            let mut script = Script::new(ALL);
            script.close_all('a', 1..=2, ALL);
            script.add(11.0, "r", Entry::Offline { how });
            script.close_all('a', 3..=5, &["p", "q"]);
            script.add(41.0, "r", Entry::Online);
            script.add(42.0, "r", answer);
            script
        };
        assert_kept(&with_answer(caught_up("a4")));
        assert_only(&with_answer(caught_up("a3")), FreshAnswers, "with 3 updates where the swarm had told 5");
        let mut script = with_answer(unbacked("a3"));
        assert_kept(&script);
        script.add(43.0, "r", Entry::Backed { on: true });
        assert_only(&script, FreshAnswers, "with 3 updates");
    }
}

#[test]
fn only_an_anchor_made_since_its_return_lets_a_peer_call_a_slower_branch_backed() {
    for (anchored_at_s, is_allowed) in [(59.5, true), (58.5, false)] {
        let mut script = five();
        script.add(51.0, "u", cut(0));
        script.close(53.0, "a7", "a6", &["u"]);
        script.close(56.0, "a8", "a7", &["u"]);
        restart(&mut script, 58.0, "s", Exit::Kill);
        add_anchor(&mut script, anchored_at_s, anchor(4, "a6", "a2", FIVE));
        script.add(60.0, "s", caught_up("a6"));
        assert_eq!(check(&script.record()).is_empty(), is_allowed);
    }
}

#[test]
fn an_update_that_was_told_as_backed_is_lost_only_with_the_voters_that_had_it() {
    let rest = &FIVE[..4];
    for (is_told, is_anchored, are_stopped) in
        [(true, false, false), (true, true, false), (true, true, true), (false, false, false)]
    {
        let mut script = five();
        script.close(53.0, "b7", "a6", &["u"]);
        if is_anchored {
            add_anchor(&mut script, 53.5, anchor(4, "b7", "a2", FIVE));
        }
        if is_told {
            script.add(54.0, "u", Entry::ToldBacked { epoch: 7, seal: seal("b7") });
        }
        script.add(55.0, "u", cut(0));
        rest.iter().filter(|_| are_stopped).for_each(|peer| restart(&mut script, 55.0, peer, Exit::Kill));
        script.close(60.0, "a7", "a6", rest);
        add_anchor(&mut script, 60.5, signed_by(rest, anchor(4 + u64::from(is_anchored), "a7", "a2", FIVE)));
        script.close(70.0, "a8", "a7", rest);
        let is_blamed = check(&script.record()).iter().any(|it| it.evidence.contains("called an update backed"));
        assert_eq!(is_blamed, is_told && !are_stopped);
    }
}

#[test]
fn a_voter_that_finishes_an_old_anchor_after_a_blackout_need_not_have_its_update() {
    let rest = &FIVE[..4];
    let is_blamed = |how, brought: Option<Entry>, anchors: u64| {
        let mut script = five();
        script.add(51.0, "u", Entry::Offline { how: Exit::Kill });
        script.close(53.0, "b7", "a6", rest);
        add_anchor(&mut script, 53.5, signed_by(rest, anchor(4, "b7", "a2", FIVE)));
        script.add(54.0, "p", Entry::ToldBacked { epoch: 7, seal: seal("b7") });
        script.all(55.0, ALL, Entry::Offline { how: Exit::Kill });
        script.add(55.0, "s", Entry::Offline { how });
        script.all(56.0, FIVE, Entry::Online);
        if let Some(entry) = brought {
            script.add(56.1, "p", entry);
        }
        (0..anchors).for_each(|nth| add_anchor(&mut script, 57.0 + nth as f64, anchor(5 + nth, "b7", "a2", FIVE)));
        script.close(60.0, "a7", "a6", FIVE);
        add_anchor(&mut script, 60.5, signed_by(&["p", "q", "r", "u"], anchor(5 + anchors, "a7", "a2", FIVE)));
        script.close(70.0, "a8", "a7", FIVE);
        check(&script.record()).iter().any(|it| it.evidence.contains("though voter u ran"))
    };
    assert!(is_blamed(Exit::Sleep, None, 1), "a sleeper had it");
    for entry in [Entry::Journaled { epoch: 7, seal: seal("b7") }, stored("b7"), caught_up("b7")] {
        assert!(is_blamed(Exit::Kill, Some(entry), 1), "a peer brought it back");
    }
    assert!(is_blamed(Exit::Kill, None, 2), "only one anchor can have been locked before");
    assert!(!is_blamed(Exit::Kill, None, 1));
}

#[test]
fn nor_need_it_beside_a_sleeper_that_never_had_that_update() {
    let is_blamed = |had: Option<Entry>| {
        let mut script = five();
        script.close(53.0, "b7", "a6", &FIVE[..4]);
        had.into_iter().for_each(|entry| script.add(53.2, "u", entry));
        script.add(53.3, "u", Entry::Offline { how: Exit::Sleep });
        add_anchor(&mut script, 53.5, signed_by(&FIVE[..4], anchor(4, "b7", "a2", FIVE)));
        script.add(54.0, "p", Entry::ToldBacked { epoch: 7, seal: seal("b7") });
        script.all(55.0, &FIVE[..4], Entry::Offline { how: Exit::Kill });
        script.all(56.0, FIVE, Entry::Online);
        add_anchor(&mut script, 57.0, anchor(5, "b7", "a2", FIVE));
        script.close(60.0, "a7", "a6", FIVE);
        add_anchor(&mut script, 60.5, anchor(6, "a7", "a2", FIVE));
        script.close(70.0, "a8", "a7", FIVE);
        check(&script.record()).iter().any(|it| it.evidence.contains("though voter u ran"))
    };
    assert_eq!([None, Some(caught_up("b7")), Some(stored("b7"))].map(is_blamed), [false, true, true]);
}

#[test]
fn a_peer_whose_wait_an_anchor_ends_has_ten_seconds_to_answer_though_others_were_running() {
    for (answers_at_s, is_allowed) in [(122.0, true), (131.0, false)] {
        let mut script = blackout(&FIVE[2..]);
        script.add(52.1, "r", Entry::Journaled { epoch: 5, seal: seal("a5") });
        let answer = skip(&mut script, 54.0, "c7", "a5", false);
        script.all(55.0, &FIVE[2..4], answer.clone());
        script.add(55.0, "u", Entry::Waiting { wait: Some(Wait::Quorum) });
        for number in [4, 5] {
            add_anchor(&mut script, 119.0 + number as f64 / 5.0, anchor(number, "c7", "a2", &FIVE[2..]));
            script.lines.last_mut().unwrap().peer = Some("r".into());
        }
        script.add(answers_at_s, "u", answer);
        let found = check(&script.record());
        assert_eq!(found.iter().all(|it| it.promise != CatchingUp), is_allowed, "{found:?}");
    }
}

#[test]
fn a_running_voter_that_never_got_a_backed_update_may_leave_it_only_if_no_copy_is_left() {
    let rest = &FIVE[..4];
    let is_blamed = |brought: Option<Entry>| {
        let mut script = five();
        script.close(53.0, "b7", "a6", rest);
        add_anchor(&mut script, 53.5, anchor(4, "b7", "a2", FIVE));
        script.add(54.0, "p", Entry::ToldBacked { epoch: 7, seal: seal("b7") });
        script.all(55.0, rest, Entry::Offline { how: Exit::Kill });
        script.all(56.0, rest, Entry::Online);
        if let Some(entry) = brought {
            script.add(56.1, "p", entry);
        }
        script.close(120.0, "a7", "a6", FIVE);
        add_anchor(&mut script, 120.5, anchor(5, "a7", "a2", FIVE));
        script.close(130.0, "a8", "a7", FIVE);
        check(&script.record()).iter().any(|it| it.evidence.contains("though voter u ran"))
    };
    assert!(!is_blamed(None));
    for entry in [Entry::Journaled { epoch: 7, seal: seal("b7") }, stored("b7"), caught_up("b7")] {
        assert!(is_blamed(Some(entry)));
    }
}

/// Voter u is off while three updates are told as backed and p journals them. After `stop` they all go on without those.
fn three_backed_updates_lost(stop: impl Fn(&mut Script), last_with_them: &[&str]) -> Script {
    three_backed_updates_lost_after(4, stop, last_with_them)
}

/// The same, where `stop` makes the anchors after the fourth, up to `last`.
fn three_backed_updates_lost_after(last: u64, stop: impl Fn(&mut Script), last_with_them: &[&str]) -> Script {
    let (mut script, rest) = (five(), &FIVE[..4]);
    script.add(51.0, "u", Entry::Offline { how: Exit::Kill });
    for (t, label, parent) in [(59.0, "b7", "a6"), (66.0, "b8", "b7"), (73.0, "b9", "b8")] {
        script.close(t, label, parent, rest);
    }
    script.add(73.1, "p", Entry::Journaled { epoch: 9, seal: seal("b9") });
    add_anchor(&mut script, 73.5, signed_by(rest, anchor(4, "b9", "a2", FIVE)));
    script.add(74.0, "p", Entry::ToldBacked { epoch: 9, seal: seal("b9") });
    stop(&mut script);
    script.all(76.0, FIVE, Entry::Online);
    add_anchor(&mut script, 77.0, signed_by(last_with_them, anchor(last + 1, "b9", "a2", FIVE)));
    add_anchor(&mut script, 78.0, anchor(last + 2, "a6", "a2", FIVE));
    let answer = skip(&mut script, 79.0, "c9", "a6", true);
    add_anchor(&mut script, 79.5, anchor(last + 3, "c9", "a2", FIVE));
    script.all(80.0, FIVE, answer);
    script.close(90.0, "c10", "a6", FIVE);
    script.sealed("c10").parent = Some(seal("c9"));
    script
}

/// That is no blackout, since no awake peer is stopped.
fn kill_in_their_sleep(script: &mut Script) {
    script.all(74.5, &FIVE[..4], Entry::Offline { how: Exit::Sleep });
    script.all(75.0, &FIVE[..4], Entry::Offline { how: Exit::Kill });
}

#[test]
fn an_old_anchor_hides_no_loss_of_backed_updates_that_a_sound_disk_had() {
    let kill = |script: &mut Script| script.all(75.0, &FIVE[..4], Entry::Offline { how: Exit::Kill });
    assert_broken(&three_backed_updates_lost(kill, FIVE), FreshAnswers, Some("p"), "though p was back in time");
    assert_broken(&three_backed_updates_lost(kill_in_their_sleep, FIVE), FreshAnswers, Some("p"), "though voter u ran");
}

#[test]
fn nor_does_an_earlier_blackout_that_lost_nothing() {
    let stop = |script: &mut Script| {
        let rest = &FIVE[..4];
        script.all(74.05, rest, Entry::Offline { how: Exit::Kill });
        script.all(74.1, rest, Entry::Online);
        add_anchor(script, 74.2, signed_by(rest, anchor(5, "b9", "a2", FIVE)));
        script.all(74.3, rest, Entry::CaughtUp { epoch: 9, seal: seal("b9"), state: state("b9"), backed: true });
        kill_in_their_sleep(script);
    };
    assert_broken(&three_backed_updates_lost_after(5, stop, FIVE), FreshAnswers, Some("p"), "though voter u ran");
}

#[test]
fn backed_updates_that_restarted_voters_give_up_in_no_blackout_may_go_after_twenty_seconds_or_if_no_disk_has_them() {
    let mut harmed = three_backed_updates_lost(kill_in_their_sleep, &FIVE[..4]);
    harmed.add(75.5, "p", Entry::Offline { how: Exit::Corrupt });
    let mut late = three_backed_updates_lost(kill_in_their_sleep, &FIVE[..4]);
    late.lines.iter_mut().filter(|line| line.t > 75.5).for_each(|line| line.t += 18.0);
    for script in [harmed, late] {
        assert_eq!(examine(&script.record()), (vec![], vec![]));
    }
}

/// So many more updates than [`five`] has are backed. Then all are killed, at the time that is given back.
fn backed_beyond_five(updates: u64) -> (Script, f64) {
    let (mut script, last) = (five(), 6 + updates);
    let (head, t) = (format!("a{last}"), 10.0 * (last - 1) as f64);
    script.close_all('a', 7..=last, FIVE);
    for epoch in 7..=last {
        add_anchor(&mut script, 10.0 * (epoch - 1) as f64 + 0.1, anchor(epoch - 3, &format!("a{epoch}"), "a2", FIVE));
        script.add(10.0 * (epoch - 1) as f64 + 0.2, "p", Entry::Journaled { epoch, seal: seal(&format!("a{epoch}")) });
    }
    add_anchor(&mut script, t + 0.5, anchor(last - 2, &head, "a2", FIVE));
    script.add(t + 0.6, "p", Entry::ToldBacked { epoch: last, seal: seal(&head) });
    script.all(t + 1.0, FIVE, Entry::Offline { how: Exit::Kill });
    script.all(t + 2.0, &FIVE[1..], Entry::Online);
    script.add(t + 2.1, "q", Entry::Journaled { epoch: 6, seal: seal("a6") });
    (script, t)
}

#[test]
fn voters_fall_back_by_a_hundred_backed_updates_at_most() {
    for updates in [100, 101] {
        let (mut script, t) = backed_beyond_five(updates);
        script.all(t + 3.0, &FIVE[1..], Entry::Waiting { wait: Some(Wait::NewerState) });
        let answer = skip(&mut script, t + 25.0, "c200", "a6", true);
        add_anchor(&mut script, t + 26.0, signed_by(&FIVE[1..], anchor(updates + 5, "c200", "a2", FIVE)));
        script.all(t + 27.0, &FIVE[1..], answer);
        if updates == 100 { assert_kept(&script) } else { assert_only(&script, FreshAnswers, "fell back to 6") }
    }
}

#[test]
fn a_record_fails_if_restarted_voters_give_up_backed_updates_that_a_sound_disk_had() {
    let script = three_backed_updates_lost(kill_in_their_sleep, &FIVE[..4]);
    assert_broken(&script, FreshAnswers, Some("p"), "was left after 3.0 s, though p had it");
}

#[test]
fn a_backed_answer_needs_an_anchor_of_the_last_minute() {
    let mut script = five();
    script.close_all('a', 7..=12, FIVE);
    assert_kept(&script);
    script.close_all('a', 13..=13, FIVE);
    assert_only(&script, FreshAnswers, "no anchor of the last minute");
}

#[test]
fn an_answer_from_below_a_saved_checkpoint_is_caught_whether_or_not_it_is_confirmed() {
    let with_answer = |answer, is_running: bool| {
        let mut script = five();
        script.add(-9.0, "lost", Entry::Online);
        script.add(0.0, "lost", applied("a1"));
        script.add(1.0, "lost", if is_running { cut(0) } else { Entry::Offline { how: Exit::Kill } });
        restart(&mut script, 51.0, "s", Exit::Wipe);
        add_anchor(&mut script, 52.5, anchor(4, "a6", "a2", FIVE));
        script.add(53.0, "s", answer);
        script
    };
    for (answer, is_running) in [(unbacked("a1"), true), (unbacked("a1"), false), (caught_up("a1"), true)] {
        let evidence = "answered from below the checkpoint saved at epoch 2";
        assert_broken(&with_answer(answer, is_running), FreshAnswers, Some("s"), evidence);
    }
}

#[test]
fn one_of_three_voters_may_not_go_on_from_below_a_saved_checkpoint_whatever_its_disk_knew() {
    for how in [Exit::Restore, Exit::Kill] {
        let mut script = clean();
        add_anchor(&mut script, -9.0, anchor(1, "a0", "a0", ALL));
        save(&mut script, 21.0, "a3");
        let told = script.lines.iter().find_map(|line| match line.entry {
            Entry::Saved { epoch: 3, state, .. } => Some(Entry::ToldSaved { epoch: 3, state }),
            _ => None,
        });
        script.add(21.5, "p", told.unwrap());
        restart(&mut script, 22.0, "p", how);
        let answer = skip(&mut script, 24.0, "c4", "a1", false);
        script.add(25.0, "p", answer);
        assert_only(&script, FreshAnswers, "answered from below the checkpoint saved at epoch 3");
    }
}

/// All but p are back from a blackout, and go on from a state.
pub(super) fn go_on(script: &mut Script, t: f64, from: &str) {
    let answer = skip(script, t - 1.0, "c7", from, true);
    add_anchor(script, t - 0.5, signed_by(&FIVE[1..], anchor(4, "c7", "a2", FIVE)));
    script.all(t, &FIVE[1..], answer);
    script.all(53.0, &FIVE[1..], Entry::Waiting { wait: Some(Wait::NewerState) });
}

#[test]
fn a_blackout_may_lose_one_epoch_and_more_only_if_their_holders_stay_away_for_twenty_seconds() {
    for (from, goes_on_at_s, back_at_s, is_allowed) in [
        ("a5", 60.0, 52.0, true),
        ("a4", 70.0, 52.0, false),
        ("a2", 56.0, 60.0, false),
        ("a2", 75.0, 60.0, false),
        ("a2", 75.0, 70.0, true),
    ] {
        let mut script = blackout(&FIVE[1..]);
        script.add(back_at_s, "p", Entry::Online);
        script.add(back_at_s, "p", Entry::Waiting { wait: Some(Wait::NewerState) });
        go_on(&mut script, goes_on_at_s, from);
        match is_allowed {
            true => assert_kept(&script),
            false => assert_broken(&script, FreshAnswers, Some("q"), "though p was back in time with 6"),
        }
    }
}

#[test]
fn what_a_sleeper_has_in_memory_counts_after_a_blackout_unless_it_is_killed_too() {
    for (is_killed, has_it_on_disk, is_allowed) in [(true, false, true), (false, false, false), (true, true, false)] {
        let mut script = five();
        script.add(45.0, "u", Entry::StatesSwapped);
        script.all(50.6, if has_it_on_disk { &["p"] } else { &[] }, Entry::Journaled { epoch: 6, seal: seal("a6") });
        script.add(50.8, "p", Entry::Offline { how: Exit::Sleep });
        script.all(51.0, &FIVE[1..], Entry::Offline { how: Exit::Kill });
        script.all(52.0, FIVE, Entry::Online);
        if is_killed {
            restart(&mut script, 52.5, "p", Exit::Kill);
        }
        go_on(&mut script, 70.0, "a2");
        script.add(71.0, "p", Entry::CaughtUp { epoch: 7, seal: seal("c7"), state: state("a2"), backed: true });
        match is_allowed {
            true => assert_kept(&script),
            false => assert_broken(&script, FreshAnswers, Some("q"), "though p was back in time with 6"),
        }
    }
}

#[test]
fn epochs_that_went_with_a_disk_long_before_a_blackout_are_not_its_loss_if_that_disk_had_them() {
    for was_journaled in [true, false] {
        let mut script = five();
        script.all(50.6, &["q"], Entry::Journaled { epoch: 6, seal: seal("a6") });
        script.add(51.0, "u", cut(0));
        for n in 7..=9 {
            script.close(
                3.0 * f64::from(n) + 33.0,
                &format!("b{n}"),
                &format!("{}{}", ["b", "a"][usize::from(n == 7)], n - 1),
                &["u"],
            );
        }
        script.all(61.0, if was_journaled { &["u"] } else { &[] }, Entry::Journaled { epoch: 9, seal: seal("b9") });
        script.add(62.0, "u", Entry::Offline { how: Exit::Wipe });
        script.all(200.0, &FIVE[..4], Entry::Offline { how: Exit::Kill });
        script.all(201.0, &FIVE[..4], Entry::Online);
        let answer = skip(&mut script, 202.0, "c7", "a6", true);
        add_anchor(&mut script, 202.5, signed_by(&FIVE[..4], anchor(4, "c7", "a2", FIVE)));
        script.all(203.0, &FIVE[..4], answer);
        match was_journaled {
            true => assert_kept(&script),
            false => assert_only(&script, FreshAnswers, "since no disk had more than 6"),
        }
    }
}

#[test]
fn a_peer_may_delete_the_saved_bits_that_it_made_under_another_seal_unless_they_are_the_last() {
    for (own_seal, are_others_wiped, is_allowed) in [("b2", false, true), ("a2", false, false), ("b2", true, false)] {
        let mut script = five();
        let twin = Sealed { seal: seal("b2"), ..script.sealed("a2").clone() };
        script.seal(9.5, twin);
        script.add(12.0, "v", Entry::CaughtUp { epoch: 2, seal: seal(own_seal), state: state("a2"), backed: false });
        script.add(13.0, "v", stored("a2"));
        script.all(51.0, if are_others_wiped { ALL } else { &[] }, Entry::Offline { how: Exit::Wipe });
        script.add(52.0, "v", dropped("a2"));
        match is_allowed {
            true => assert_kept(&script),
            false => assert_only(&script, Checkpoints, "deleted saved checkpoint"),
        }
    }
}

#[test]
fn a_named_holder_may_not_delete_the_saved_bits_though_it_made_them_under_another_seal() {
    let mut script = five();
    let twin = Sealed { seal: seal("b2"), ..script.sealed("a2").clone() };
    script.seal(9.5, twin);
    script.add(12.0, "v", Entry::CaughtUp { epoch: 2, seal: seal("b2"), state: state("a2"), backed: false });
    script.add(13.0, "v", stored("a2"));
    let holders = ["p", "q", "v"].map(Name::from).into();
    script.add(14.0, "p", Entry::Saved { epoch: 2, state: state("a2"), holders });
    script.add(52.0, "v", dropped("a2"));
    assert_only(&script, Checkpoints, "deleted saved checkpoint");
}

#[test]
fn a_peer_whose_disk_is_full_has_no_branch_for_a_waiting_one_to_join() {
    for is_full in [true, false] {
        let mut script = five();
        script.add(50.8, "p", Entry::DiskFull { on: is_full });
        script.all(51.0, &FIVE[1..], Entry::Offline { how: Exit::Kill });
        script.add(52.0, "q", Entry::Online);
        script.add(53.0, "q", Entry::Waiting { wait: Some(Wait::Unanchored) });
        end(&mut script, 113.0);
        match is_full {
            true => assert_kept(&script),
            false => assert_only(&script, CatchingUp, "waits for unanchored without cause"),
        }
    }
}

#[test]
fn a_rollbacks_floor_ends_a_wait_for_a_state_only_if_the_order_could_be_handed_over() {
    for is_dialable in [false, true] {
        let mut script = blackout(&["s"]);
        let link =
            Entry::Link { up_mbit: None, down_mbit: None, latency_ms: 0.0, reachable: is_dialable, bootstrap: true };
        script.add(52.0, "s", link);
        script.add(53.0, "s", Entry::Waiting { wait: Some(Wait::State) });
        add_order(&mut script, 54.0, "a0", true);
        end(&mut script, 120.0);
        let waits_without_cause = |it: &Violation| it.evidence.contains("waits for state without cause");
        assert_eq!(check(&script.record()).iter().any(waits_without_cause), is_dialable);
    }
}

#[test]
fn a_fork_excuses_a_blackouts_loss_only_if_it_comes_before_the_first_backed_answer() {
    for (forks_at_s, is_allowed) in [(69.3, true), (75.0, false)] {
        let mut script = blackout(&[]);
        script.all(51.5, ALL, Entry::Restored { age_s: 5.0 });
        script.all(52.0, FIVE, Entry::Online);
        script.add(52.1, "p", Entry::Journaled { epoch: 6, seal: seal("a6") });
        script.add(69.1, "q", Entry::Confirmed { signers: vec!["q".into(), "r".into()] });
        script.add(69.2, "q", Entry::CaughtUp { epoch: 7, seal: seal("c7"), state: state("a2"), backed: false });
        add_anchor(&mut script, forks_at_s, anchor(3, "a2", "a2", FIVE));
        go_on(&mut script, 70.0, "a2");
        match is_allowed {
            true => assert_kept(&script),
            false => assert_broken(&script, FreshAnswers, Some("q"), "though p was back in time with 6"),
        }
    }
}

#[test]
fn epochs_that_no_disk_had_are_a_loss_unless_disks_were_harmed_or_full() {
    for trouble in [None, Some(Entry::DiskFull { on: true }), Some(Entry::StatesSwapped)] {
        let mut script = blackout(FIVE);
        script.lines.retain(|line| !matches!(line.entry, Entry::Journaled { .. }));
        go_on(&mut script, 60.0, "a2");
        trouble.iter().for_each(|trouble| script.add(45.0, "p", trouble.clone()));
        match trouble {
            Some(_) => assert_kept(&script),
            None => assert_only(&script, FreshAnswers, "2 of the 6 updates"),
        }
    }
}

#[test]
fn the_end_of_a_fill_does_not_excuse_a_blackout_in_the_minute_after_it() {
    for (from_s, until_s, is_allowed) in [(-20.0, 45.0, false), (40.0, 45.0, true), (-20.0, 100.0, true)] {
        let mut script = blackout(FIVE);
        script.lines.retain(|line| !matches!(line.entry, Entry::Journaled { .. }));
        go_on(&mut script, 60.0, "a2");
        script.add(from_s, "spare", Entry::Disturbed { deed: Deed::Fill, on: true, samples_per_s: None });
        script.add(until_s, "spare", Entry::Disturbed { deed: Deed::Fill, on: false, samples_per_s: None });
        match is_allowed {
            true => assert_kept(&script),
            false => assert_only(&script, FreshAnswers, "2 of the 6 updates"),
        }
    }
}

#[test]
fn a_wait_is_excused_only_if_it_is_announced_and_what_it_waits_for_is_absent() {
    use Wait::*;
    for (back, wait, until_s, is_allowed) in [
        (&FIVE[3..], Some(State), 500.0, true),
        (&FIVE[2..], Some(State), 113.0, false),
        (&FIVE[2..], Some(Quorum), 500.0, true),
        (&FIVE[1..], Some(Quorum), 113.0, false),
        (&FIVE[1..], Some(NewerState), 113.0, false),
        (FIVE, Some(NewerState), 113.0, false),
        (&FIVE[1..], Some(Voters), 113.0, false),
        (FIVE, Some(Voters), 113.0, false),
        (&FIVE[3..], None, 113.0, false),
    ] {
        let mut script = blackout(back);
        script.all(53.0, back, Entry::Waiting { wait });
        end(&mut script, until_s);
        match is_allowed {
            true => assert_kept(&script),
            false => {
                assert_only(&script, CatchingUp, if wait.is_some() { "without cause" } else { "does not say why" })
            }
        }
    }
}

#[test]
fn voters_whose_disks_get_room_have_a_minute_from_then_only_if_the_quorum_needed_them() {
    for (full, until_s, is_allowed) in
        [(&FIVE[3..], 259.0, true), (&FIVE[3..], 261.0, false), (&FIVE[4..], 113.0, false)]
    {
        let mut script = blackout(FIVE);
        script.all(52.5, full, Entry::DiskFull { on: true });
        script.all(53.0, FIVE, Entry::Waiting { wait: Some(Wait::Quorum) });
        script.all(if full.len() > 1 { 200.0 } else { 100.0 }, full, Entry::DiskFull { on: false });
        end(&mut script, until_s);
        match is_allowed {
            true => assert_kept(&script),
            false => assert_only(&script, CatchingUp, "waits for quorum without cause"),
        }
    }
}

#[test]
fn a_wait_for_backed_epochs_has_cause_only_while_the_best_state_in_reach_is_over_a_hundred_updates_short() {
    for (updates, is_allowed) in [(101, true), (100, false), (2, false)] {
        let (mut script, t) = backed_beyond_five(updates);
        script.all(t + 3.0, &FIVE[1..], Entry::Waiting { wait: Some(Wait::Backed) });
        end(&mut script, t + 500.0);
        match is_allowed {
            true => assert_kept(&script),
            false => assert_only(&script, CatchingUp, "waits for backed without cause"),
        }
    }
}

#[test]
fn a_wait_for_a_few_backed_epochs_has_cause_if_the_only_dialable_disk_hangs_and_not_if_nobody_is_dialable() {
    for has_dialable in [true, false] {
        let (mut script, t) = backed_beyond_five(2);
        script.all(t + 2.5, &FIVE[1..], super::convergence::link(100.0, false, false));
        if has_dialable {
            script.add(t + 2.6, "q", super::convergence::link(100.0, true, true));
            script.add(t + 2.6, "q", Entry::Disturbed { deed: Deed::Stall, on: true, samples_per_s: None });
        }
        assert_eq!(ask_at_end(&script, |it, online| it.lack_backed(online)), has_dialable);
    }
}

/// Asks about the peers that are online at the end.
pub(super) fn ask_at_end(script: &Script, question: impl Fn(&Holdings, &[&Name]) -> bool) -> bool {
    let record = script.record();
    let history = History::of(&record);
    let mut holdings = Holdings::new(&history);
    record.iter().for_each(|line| holdings.follow(line));
    question(&holdings, &Vec::from_iter(holdings.peers.iter().filter(|(_, it)| it.is_online()).map(|(name, _)| *name)))
}

#[test]
fn an_order_makes_a_quorum_only_once_the_organiser_could_have_dialled_somebody() {
    for (is_dialable, is_cut_off, was_p_back, is_allowed) in [
        (false, false, false, true),
        (true, false, false, false),
        (true, true, false, true),
        (false, false, true, false),
    ] {
        // A quorum vouches for the sole voter's disk before it goes. Otherwise an order at second hand would await a claim.
        let voters: &[&str] = &["q"];
        let mut script = blackout(voters);
        script.add(52.1, "q", Entry::Backed { on: true });
        script.add(52.2, "q", Entry::Backed { on: false });
        let link =
            Entry::Link { up_mbit: None, down_mbit: None, latency_ms: 0.0, reachable: is_dialable, bootstrap: true };
        script.all(52.0, voters, link);
        script.all(52.0, if is_cut_off { voters } else { &[] }, cut(0));
        script.all(53.0, voters, Entry::Waiting { wait: Some(Wait::Quorum) });
        let order = Anchored { era: 1, ..signed_by(&[], anchor(0, "a2", "a2", voters)) };
        script.lines.push(Line { t: 54.0, entry: Entry::Anchored(Box::new(order)), peer: None });
        if was_p_back {
            script.add(55.0, "p", Entry::Online);
            script.add(58.0, "p", Entry::Offline { how: Exit::Kill });
        }
        end(&mut script, 120.0);
        assert_eq!(ask_at_end(&script, |it, online| it.lack_quorum(online)), is_allowed);
        match is_allowed {
            true => assert_kept(&script),
            false => assert_only(&script, CatchingUp, "waits for quorum without cause"),
        }
    }
}

#[test]
fn beside_a_running_branch_a_peer_may_wait_for_a_quorum_only_if_there_is_none() {
    for wait in [Wait::Quorum, Wait::Seat, Wait::Votes] {
        for (gone, has_quorum) in [(&FIVE[1..], false), (&FIVE[1..2], true)] {
            let mut script = five();
            script.all(51.0, gone, Entry::Offline { how: Exit::Kill });
            script.add(52.0, "q", Entry::Online);
            script.add(53.0, "q", Entry::Waiting { wait: Some(wait) });
            end(&mut script, 114.0);
            match has_quorum {
                true => assert_only(&script, CatchingUp, "without cause"),
                false => assert_kept(&script),
            }
        }
    }
}

#[test]
fn a_new_guest_that_has_caught_up_may_wait_for_the_next_epoch_and_no_longer() {
    for (how, sealed_at_s, next_at_s, is_excused) in [
        (Exit::Wipe, 80.0, 85.0, true),
        (Exit::Wipe, 106.0, 111.0, true),
        (Exit::Wipe, 100.0, 105.0, false),
        (Exit::Wipe, 80.0, 100.0, false),
        (Exit::Kill, 80.0, 85.0, false),
    ] {
        let mut script = five();
        restart(&mut script, 51.0, "u", how);
        script.add(90.0, "u", Entry::Waiting { wait: Some(Wait::Seat) });
        script.seal_epoch(sealed_at_s, "a7", "a6", ALL);
        script.all(sealed_at_s, &FIVE[..4], unbacked("a7"));
        script.seal_epoch(next_at_s, "a8", "a7", ALL);
        script.all(next_at_s, &FIVE[..4], unbacked("a8"));
        end(&mut script, 114.0);
        match is_excused {
            true => assert_kept(&script),
            false => assert_only(&script, CatchingUp, "waits for seat without cause"),
        }
    }
}

#[test]
fn a_running_peer_may_wait_for_ten_seconds_while_it_is_within_one_epoch() {
    for (until_s, is_allowed) in [(64.0, true), (66.0, false)] {
        let mut script = five();
        script.add(55.0, "q", Entry::Waiting { wait: Some(Wait::State) });
        end(&mut script, until_s);
        assert_eq!(check(&script.record()).is_empty(), is_allowed);
    }
}

#[test]
fn voters_whose_disks_are_all_from_before_the_newest_anchor_have_no_quorum() {
    for (restored, limit) in [(FIVE, Some(Limit::NoQuorum)), (&FIVE[1..], None)] {
        let mut script = five();
        restored.iter().for_each(|peer| restart(&mut script, 51.0, peer, Exit::Restore));
        script.all(51.0, restored, Entry::Restored { age_s: 5.0 });
        script.all(53.0, restored, stored("a2"));
        assert_eq!(limit_reached(&script.record()), limit);
    }
}

#[test]
fn a_quorum_is_lost_with_its_vote_files_unless_all_voters_are_there_and_those_who_lost_theirs_are_not_blocking() {
    for (wiped, away, limit) in [
        (&FIVE[3..], &[][..], None),
        (&FIVE[..2], &[], Some(Limit::NoQuorum)),
        (&FIVE[3..4], &FIVE[4..], Some(Limit::NoQuorum)),
        (&FIVE[1..], &[], Some(Limit::NoQuorum)),
        (&[], &FIVE[4..], None),
        (FIVE, &[], Some(Limit::NoState)),
    ] {
        let mut script = five_with_a_steward();
        wiped.iter().for_each(|peer| restart(&mut script, 51.0, peer, Exit::Wipe));
        script.all(53.0, wiped, Entry::VoteFile { id: 2 });
        script.all(53.0, away, Entry::Offline { how: Exit::Kill });
        assert_eq!(limit_reached(&script.record()), limit, "{wiped:?} {away:?}");
    }
}

#[test]
fn a_swarm_that_stops_saving_is_caught_unless_it_has_no_quorum() {
    for (left, is_allowed) in [(&FIVE[..4], false), (ALL, true)] {
        let mut script = five();
        script.sealed("a0").checkpoint_every = Some(2);
        script.all(51.0, &FIVE[left.len()..], Entry::Offline { how: Exit::Kill });
        for n in 7..=19 {
            script.seal_epoch(10.0 * (n - 1) as f64, &format!("a{n}"), &format!("a{}", n - 1), left);
            script.all(10.0 * (n - 1) as f64, left, unbacked(&format!("a{n}")));
        }
        match is_allowed {
            true => assert_kept(&script),
            false => assert_only(&script, Checkpoints, "nothing was saved within a minute"),
        }
    }
}

#[test]
fn a_swarm_is_not_said_to_save_nothing_while_it_saves_what_an_order_has_undone() {
    for saves in [true, false] {
        let mut script = five();
        script.sealed("a0").checkpoint_every = Some(2);
        add_order(&mut script, 55.0, "a2", true);
        for n in 7..=19 {
            let (t, label) = (10.0 * (n - 1) as f64, format!("a{n}"));
            script.seal_epoch(t, &label, &format!("a{}", n - 1), FIVE);
            script.all(t, FIVE, unbacked(&label));
            if saves && n % 2 == 0 {
                save(&mut script, t + 1.0, &label);
            }
        }
        let violations = check(&script.record());
        assert_eq!(violations.iter().any(|it| it.evidence.contains("nothing was saved within a minute")), !saves);
    }
}

#[test]
fn a_fork_releases_the_swarm_only_from_what_was_saved_after_the_two_logs_part_and_no_holder_from_its_copy() {
    for (rival, is_released) in [(anchor(3, "a5", "a2", FIVE), false), (anchor(2, "a1", "a0", FIVE), true)] {
        let mut script = five();
        script.lines.iter_mut().filter(|line| matches!(line.entry, Entry::Saved { .. })).for_each(|line| line.t = 11.2);
        script.all(51.0, ALL, Entry::Offline { how: Exit::Restore });
        script.all(51.0, ALL, Entry::Restored { age_s: 45.0 });
        add_anchor(&mut script, 53.0, rival);
        script.add(12.0, "s", stored("a2"));
        let answer = skip(&mut script, 53.5, "c7", "a1", false);
        script.all(53.6, FIVE, answer);
        match is_released {
            true => assert_kept(&script),
            false => assert_only(&script, Checkpoints, "has abandoned"),
        }
        script.add(54.0, "s", dropped("a2"));
        assert_broken(&script, Checkpoints, Some("s"), "before a newer one was saved");
    }
}

#[test]
fn a_vote_file_is_lost_only_with_its_disk() {
    for how in [Exit::Wipe, Exit::Restore, Exit::Kill, Exit::Tear] {
        let mut script = five();
        restart(&mut script, 51.0, "u", how);
        script.add(53.0, "u", Entry::VoteFile { id: 2 });
        match how {
            Exit::Wipe | Exit::Restore => assert_kept(&script),
            _ => assert_only(&script, Checkpoints, "has a new vote file"),
        }
    }
}

#[test]
fn a_vote_file_that_was_copied_back_must_be_given_up() {
    for id in [1, 2] {
        let mut script = five();
        restart(&mut script, 51.0, "u", Exit::Restore);
        script.add(51.0, "u", Entry::Copied);
        script.add(53.0, "u", Entry::VoteFile { id });
        match id {
            1 => assert_only(&script, Checkpoints, "was copied back"),
            _ => assert_kept(&script),
        }
    }
}

#[test]
fn a_wait_for_a_newer_state_has_no_cause_once_everybody_is_back() {
    let mut script = blackout(FIVE);
    script.lines.retain(|line| !matches!(line.entry, Entry::Journaled { .. }));
    script.all(53.0, FIVE, Entry::Waiting { wait: Some(Wait::NewerState) });
    end(&mut script, 113.0);
    assert_only(&script, CatchingUp, "without cause");
}
