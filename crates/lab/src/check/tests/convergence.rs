//! Who must be in step after a minute of calm, and who is let off.

use super::history::{FIVE, blackout};
use super::*;
use crate::scenario::{Activity, Deed};

pub(super) fn link(down_mbit: f64, reachable: bool, bootstrap: bool) -> Entry {
    Entry::Link { up_mbit: None, down_mbit: Some(down_mbit), latency_ms: 0.0, reachable, bootstrap }
}

/// Peer r stops at epoch 3, and the others go on to this epoch.
pub(super) fn leave_r_behind(last_epoch: u64) -> Script {
    let mut script = clean();
    script.close_all('a', 4..=last_epoch, &["p", "q"]);
    script
}

#[test]
fn a_peer_is_not_blamed_for_taking_a_skip_a_moment_after_the_others() {
    let taken_at = |t| {
        let mut script = clean();
        let skipped = Entry::CaughtUp { epoch: 7, seal: seal("a7"), state: state("a3"), backed: true };
        script.seal(80.0, Sealed::skip(7, seal("a7"), seal("a3"), 3, state("a3")));
        script.all(80.1, &["p", "q"], skipped.clone());
        script.add(t, "r", skipped);
        script
    };
    assert_kept(&taken_at(80.2));
    assert_broken(&taken_at(90.1), CatchingUp, Some("r"), "is at epoch 3 while");
}

#[test]
fn a_straggler_is_caught_once_the_calm_has_lasted_a_minute() {
    let mut script = leave_r_behind(9);
    script.add(25.0, "spare", Entry::Offline { how: Exit::Kill });
    script.add(84.9, "p", Entry::Decider { on: true });
    assert_kept(&script);
    script.all(85.1, ALL, Entry::Offline { how: Exit::End });
    assert_broken(&script, CatchingUp, Some("r"), "is at epoch 3 while q is at epoch 9");
    assert_eq!(check(&script.record()).len(), 1);
}

#[test]
fn one_epoch_behind_is_allowed_and_two_for_a_moment_is_not() {
    for (lag_s, is_allowed) in [(9.9, true), (10.1, false)] {
        let mut script = leave_r_behind(12);
        (4..=12).for_each(|n| script.add(10.0 * f64::from(n - 1) + lag_s, "r", applied(&format!("a{n}"))));
        assert_eq!(check(&script.record()).is_empty(), is_allowed);
    }
}

#[test]
fn a_peer_that_is_asleep_cut_off_or_on_too_thin_a_link_may_stay_behind() {
    for entry in [Entry::Offline { how: Exit::Sleep }, cut(0), link(0.5, true, true)] {
        let mut script = leave_r_behind(15);
        script.add(21.0, "r", entry);
        assert_kept(&script);
    }
    let mut script = leave_r_behind(15);
    script.add(21.0, "r", link(1.0, true, true));
    assert_broken(&script, CatchingUp, Some("r"), "is at epoch 3");
}

#[test]
fn a_state_that_takes_over_a_minute_to_fetch_earns_that_much_more_time() {
    for (last_epoch, is_allowed) in [(16, true), (18, false)] {
        let mut script = leave_r_behind(last_epoch);
        script.sealed("a0").state_bytes = Some(100_000_000);
        script.add(21.0, "r", link(10.0, true, true));
        assert_eq!(check(&script.record()).is_empty(), is_allowed);
    }
}

#[test]
fn peers_on_one_island_are_compared_if_one_of_them_can_be_dialled() {
    let mut script = clean();
    script.all(21.0, &["q", "r"], cut(0));
    script.close_all('a', 4..=12, &["q"]);
    assert_broken(&script, CatchingUp, Some("r"), "while q is at");
    script.all(-10.0, &["q", "r"], link(100.0, false, false));
    assert_kept(&script);
}

#[test]
fn a_newcomer_must_catch_up_unless_its_invitation_leads_nowhere() {
    let mut script = clean();
    script.close_all('a', 4..=12, ALL);
    script.add(5.0, "new", link(100.0, true, false));
    script.add(5.0, "new", Entry::Online);
    assert_broken(&script, CatchingUp, Some("new"), "has not caught up");
    script.all(-10.0, ALL, link(100.0, true, false));
    assert_kept(&script);
}

/// From t = 1 the invitation leads to nobody, and only these peers can be dialled.
fn unlist(script: &mut Script, dialable: &[&str]) {
    ALL.iter().for_each(|peer| script.add(1.0, peer, link(100.0, dialable.contains(peer), false)));
}

fn moved() -> Entry {
    Entry::Disturbed { deed: Deed::Readdress, on: true, samples_per_s: None }
}

#[test]
fn without_the_invitations_peers_a_straggler_must_catch_up_unless_all_that_it_knew_move_at_once() {
    for (q_moves_at_s, is_allowed) in [(5.0, false), (25.0, false), (21.0, true)] {
        let mut script = leave_r_behind(12);
        unlist(&mut script, &["p", "q"]);
        script.add(21.0, "p", moved());
        script.add(q_moves_at_s, "q", moved());
        match is_allowed {
            true => assert_kept(&script),
            false => assert_broken(&script, CatchingUp, Some("r"), "is at epoch 3"),
        }
    }
}

#[test]
fn a_peer_that_cannot_be_dialled_has_three_seconds_to_notice_a_move() {
    for (is_dialable, dies_at_s, is_allowed) in [(false, 23.9, true), (false, 24.1, false), (true, 21.1, false)] {
        let mut script = clean();
        unlist(&mut script, if is_dialable { ALL } else { &["p", "q"] });
        script.add(21.0, "p", moved());
        // Only q can pass on where p is now. Then r comes back, at an address that nobody knows.
        script.all(dies_at_s, &["q", "r"], Entry::Offline { how: Exit::Kill });
        script.add(25.0, "r", moved());
        script.add(26.0, "r", Entry::Online);
        script.add(27.0, "r", caught_up("a3"));
        script.close_all('a', 4..=12, &["p"]);
        match is_allowed {
            true => assert_kept(&script),
            false => assert_broken(&script, CatchingUp, Some("r"), "is at epoch 3"),
        }
    }
}

#[test]
fn a_peer_that_dies_before_word_of_its_move_can_arrive_has_told_nobody() {
    let mut script = clean();
    let far = Entry::Link { up_mbit: None, down_mbit: None, latency_ms: 100.0, reachable: true, bootstrap: false };
    script.all(1.0, ALL, far);
    script.add(21.0, "p", moved());
    // Those who could have heard from p are gone too soon. Then r comes back, at an address that nobody knows.
    script.all(21.044, &["p", "q", "r"], Entry::Offline { how: Exit::Kill });
    script.add(21.5, "p", Entry::Online);
    script.add(21.6, "p", caught_up("a3"));
    script.add(25.0, "r", moved());
    script.add(26.0, "r", Entry::Online);
    script.add(27.0, "r", caught_up("a3"));
    script.close_all('a', 4..=12, &["p"]);
    assert_kept(&script);
}

#[test]
fn but_its_word_reaches_one_who_lives_until_it_arrives() {
    for (r_dies_at_s, is_allowed) in [(21.19, true), (21.21, false)] {
        let mut script = clean();
        let far = Entry::Link { up_mbit: None, down_mbit: None, latency_ms: 100.0, reachable: true, bootstrap: false };
        script.all(1.0, ALL, far);
        script.add(21.0, "p", moved());
        script.all(21.044, &["p", "q"], Entry::Offline { how: Exit::Kill });
        script.add(r_dies_at_s, "r", Entry::Offline { how: Exit::Kill });
        script.add(21.5, "p", Entry::Online);
        script.add(21.6, "p", caught_up("a3"));
        script.add(25.0, "r", moved());
        script.add(26.0, "r", Entry::Online);
        script.add(27.0, "r", caught_up("a3"));
        script.close_all('a', 4..=12, &["p"]);
        match is_allowed {
            true => assert_kept(&script),
            false => assert_broken(&script, CatchingUp, Some("r"), "is at epoch 3"),
        }
    }
}

#[test]
fn two_dialable_peers_that_move_a_second_apart_must_not_lose_each_other() {
    let mut script = leave_r_behind(12);
    unlist(&mut script, &["p", "r"]);
    script.add(21.0, "p", moved());
    script.add(22.0, "r", moved());
    assert_broken(&script, CatchingUp, Some("r"), "is at epoch 3");
}

#[test]
fn a_full_disk_lets_off_its_own_peer_until_ten_seconds_after_it_has_room() {
    let disk_full: fn(bool) -> Entry = |on| Entry::DiskFull { on };
    for full in [disk_full, |on| Entry::Disturbed { deed: Deed::Fill, on, samples_per_s: None }] {
        for (peer, room_at_s, is_allowed) in
            [("r", 200.0, true), ("r", 101.0, true), ("r", 99.0, false), ("p", 200.0, false)]
        {
            let mut script = leave_r_behind(12);
            script.add(21.0, peer, full(true));
            script.add(room_at_s, peer, full(false));
            match is_allowed {
                true => assert_kept(&script),
                false => assert_broken(&script, CatchingUp, Some("r"), "is at epoch 3"),
            }
        }
    }
}

#[test]
fn a_wiped_peer_that_goes_on_alone_must_be_found_at_its_old_address() {
    let mut script = leave_r_behind(12);
    unlist(&mut script, &["p", "r"]);
    restart(&mut script, 21.0, "r", Exit::Wipe);
    script.close(40.0, "b1", "a0", &["r"]);
    assert_broken(&script, CatchingUp, Some("r"), "is at epoch 1");
    script.add(21.0, "r", moved());
    // It should have waited, wherever it is.
    assert!(matches!(&check(&script.record())[..], [it] if it.evidence.starts_with("had told epoch 3")));
}

#[test]
fn a_peer_that_has_slept_must_be_found_by_a_newcomer_who_was_told_of_it() {
    for has_met_p in [true, false] {
        let mut script = clean();
        script.all(1.0, &["q", "r"], link(100.0, true, false));
        script.all(21.0, &["q", "r"], Entry::Offline { how: Exit::Sleep });
        script.close(30.0, "a4", "a3", &["p"]);
        script.add(32.0, "p", Entry::Offline { how: Exit::Kill });
        let arrives_at_s = if has_met_p { 31.0 } else { 33.0 };
        script.add(arrives_at_s, "new", link(100.0, true, false));
        script.add(arrives_at_s, "new", Entry::Online);
        if has_met_p {
            script.add(31.5, "new", caught_up("a4"));
            script.close_all('a', 5..=12, &["new"]);
        } else {
            script.close(40.0, "b1", "a0", &["new"]);
            script.add(120.0, "new", Entry::Offline { how: Exit::End });
        }
        script.add(34.0, "r", Entry::Online);
        match has_met_p {
            true => assert_broken(&script, CatchingUp, Some("r"), "is at epoch 3"),
            false => assert_kept(&script),
        }
    }
}

/// A newcomer starts at 31 s and goes on alone. The invitation leads only to p. The others' links take 10 ms.
fn lose_a_newcomer(latency_ms: f64, reachable: bool) -> Script {
    let link = |latency_ms, reachable, bootstrap| Entry::Link {
        up_mbit: None,
        down_mbit: None,
        latency_ms,
        reachable,
        bootstrap,
    };
    let mut script = clean();
    script.add(1.0, "p", link(10.0, true, true));
    script.all(1.0, &["q", "r"], link(10.0, true, false));
    script.add(1.0, "new", link(latency_ms, reachable, false));
    script.add(31.0, "new", Entry::Online);
    script.close_all('a', 4..=12, &["q", "r"]);
    script.close(50.0, "b1", "a0", &["new"]);
    script
}

fn assert_newcomer_is_blamed(script: &Script, is_blamed: bool) {
    match is_blamed {
        true => assert_broken(script, CatchingUp, Some("new"), "is at epoch 1"),
        false => assert_kept(script),
    }
}

#[test]
fn a_newcomer_must_be_found_once_its_first_word_could_have_been_passed_on_or_answered() {
    for (reachable, allowed_s) in [(true, 0.06), (false, 0.08)] {
        for late_s in [-0.001, 0.001] {
            let mut script = lose_a_newcomer(30.0, reachable);
            script.add(31.0 + allowed_s + late_s, "p", cut(0));
            assert_newcomer_is_blamed(&script, late_s > 0.0);
        }
    }
}

#[test]
fn an_answer_counts_even_if_its_sender_is_killed_before_it_arrives() {
    for (reachable, killed_at_s) in [(true, 31.039), (true, 31.041), (false, 31.039), (false, 31.041)] {
        let mut script = lose_a_newcomer(30.0, reachable);
        script.add(killed_at_s, "p", Entry::Offline { how: Exit::Kill });
        assert_newcomer_is_blamed(&script, killed_at_s > 31.04);
    }
}

#[test]
fn a_way_in_that_has_moved_must_find_a_newcomer_whose_first_word_could_have_reached_it() {
    for (moves_at_s, is_blamed) in [(31.039, false), (31.041, true)] {
        let mut script = lose_a_newcomer(30.0, true);
        script.add(moves_at_s, "p", moved());
        script.add(
            moves_at_s,
            "p",
            Entry::Link { up_mbit: None, down_mbit: None, latency_ms: 10.0, reachable: true, bootstrap: false },
        );
        script.add(32.0, "p", Entry::Offline { how: Exit::Kill });
        assert_newcomer_is_blamed(&script, is_blamed);
    }
}

#[test]
fn a_healed_cut_counts_once_a_word_could_have_crossed_it_by_the_shortest_path() {
    for (killed_at_s, is_blamed) in [(40.019, false), (40.021, true)] {
        let mut script = lose_a_newcomer(30.0, true);
        script.add(30.0, "new", cut(0));
        script.add(40.0, "new", Entry::Healed { partition: 0 });
        script.add(killed_at_s, "p", Entry::Offline { how: Exit::Kill });
        assert_newcomer_is_blamed(&script, is_blamed);
    }
}

#[test]
fn a_peer_that_starts_again_gets_no_time_to_be_answered() {
    let mut script = lose_a_newcomer(30.0, true);
    script.add(31.001, "new", Entry::Offline { how: Exit::Kill });
    script.add(32.0, "new", Entry::Online);
    script.add(32.001, "p", Entry::Offline { how: Exit::Kill });
    assert_newcomer_is_blamed(&script, true);
}

#[test]
fn a_faster_link_that_appears_just_after_a_newcomer_shortens_its_flights() {
    let mut script = lose_a_newcomer(30.0, false);
    script.add(31.001, "q", link(100.0, true, false));
    script.add(31.079, "p", cut(0));
    assert_newcomer_is_blamed(&script, true);
}

#[test]
fn peers_that_met_but_were_parted_before_their_first_seal_must_meet_again() {
    let mut script = Script::new(ALL);
    unlist(&mut script, ALL);
    script.add(-5.0, "r", cut(0));
    script.close_all('a', 1..=12, &["p", "q"]);
    script.close(15.0, "b1", "a0", &["r"]);
    script.add(20.0, "r", Entry::Healed { partition: 0 });
    assert_broken(&script, CatchingUp, Some("r"), "is at epoch 1");
}

#[test]
fn two_branches_that_keep_pace_but_never_meet_are_caught() {
    let mut script = leave_r_behind(15);
    script.close(30.0, "b4", "a3", &["r"]);
    script.close_all('b', 5..=15, &["r"]);
    assert!(check(&script.record()).iter().any(|violation| violation.evidence.contains("on another history")));
}

#[test]
fn an_old_disk_forgets_the_addresses_that_came_after_it_and_no_others() {
    for (age_s, is_allowed) in [(19.0, true), (5.0, false)] {
        let mut script = leave_r_behind(12);
        unlist(&mut script, &["p"]);
        script.add(-10.0, "q", link(100.0, true, true));
        script.add(1.5, "q", link(100.0, true, true));
        script.add(5.0, "p", moved());
        script.add(21.0, "q", link(100.0, false, false));
        restart(&mut script, 22.0, "r", Exit::Restore);
        script.add(22.0, "r", Entry::Restored { age_s });
        match is_allowed {
            true => assert_kept(&script),
            false => assert_broken(&script, CatchingUp, Some("r"), "has not caught up"),
        }
    }
}

#[test]
fn a_quota_lets_a_peer_off_only_once_its_process_has_had_a_state_or_an_update_to_write() {
    let storing = |on| Entry::Doing { activity: Activity::Checkpointing, on };
    let restart = [(23.0, Entry::Offline { how: Exit::Kill }), (24.0, Entry::Online), (25.0, caught_up("a3"))];
    for (lines, is_allowed) in [
        (vec![], false),
        (vec![(20.0, storing(true)), (20.5, storing(false))], false),
        (vec![(20.0, storing(true)), (22.0, storing(false))], true),
        (vec![(40.0, storing(true)), (41.0, storing(false))], true),
        (vec![(20.5, Entry::Journaled { epoch: 2, seal: seal("a2") })], true),
        ([(22.0, storing(true))].into_iter().chain(restart).collect(), false),
    ] {
        let mut script = leave_r_behind(12);
        script.add(21.0, "r", Entry::Disturbed { deed: Deed::Quota, on: true, samples_per_s: None });
        lines.into_iter().for_each(|(t, entry)| script.add(t, "r", entry));
        match is_allowed {
            true => assert_kept(&script),
            false => assert_broken(&script, CatchingUp, Some("r"), "is at epoch 3"),
        }
    }
}

#[test]
fn a_quota_and_a_stall_let_their_peer_off_until_the_last_of_them_ends() {
    let disturbed = |deed, on| Entry::Disturbed { deed, on, samples_per_s: None };
    for (stall_ends_at_s, is_allowed) in [(200.0, true), (60.0, false)] {
        let mut script = leave_r_behind(12);
        script.add(21.0, "r", disturbed(Deed::Quota, true));
        script.add(22.0, "r", disturbed(Deed::Stall, true));
        script.add(30.0, "r", disturbed(Deed::Quota, false));
        script.add(stall_ends_at_s, "r", disturbed(Deed::Stall, false));
        match is_allowed {
            true => assert_kept(&script),
            false => assert_broken(&script, CatchingUp, Some("r"), "is at epoch 3"),
        }
    }
}

/// Who is blamed by `end_s`, and what is excused, if five voters are back from a blackout at 52 s and none answers. The
/// donors' uplinks together need `state_s` for a state, and a hundredth of that for an update if those are small.
fn at_rest(fetchers: &[&str], state_s: f64, has_small_updates: bool, end_s: u32) -> (Vec<String>, Vec<Excuse>) {
    let mut script = blackout(FIVE);
    script.sealed("a0").state_bytes = Some(100_000_000);
    script.sealed("a0").update_bytes = has_small_updates.then_some(1_000_000);
    let up_mbit = Some(800.0 / state_s / (FIVE.len() - fetchers.len()) as f64);
    script.all(52.0, FIVE, Entry::Link { up_mbit, down_mbit: None, latency_ms: 0.0, reachable: true, bootstrap: true });
    script.all(53.0, fetchers, Entry::Doing { activity: Activity::CatchingUp, on: true });
    (54..end_s).for_each(|t| script.add(t.into(), "p", Entry::Decider { on: true }));
    let (violations, excuses) = examine(&script.record());
    let blamed = violations.iter().filter_map(|it| Some(it.peer.as_ref()?.to_string()));
    (blamed.collect(), excuses.into_iter().map(|it| it.excuse).collect())
}

#[test]
fn a_swarm_at_rest_has_the_time_that_its_donors_need_for_a_state_and_no_more() {
    let waits_until = |end_s, state_s| at_rest(&FIVE[3..], state_s, false, end_s).0.is_empty();
    assert_eq!([waits_until(207, 100.0), waits_until(217, 100.0)], [true, false]);
    assert_eq!([waits_until(112, 50.0), waits_until(122, 50.0)], [true, false]);
    assert_eq!(at_rest(&FIVE[3..], 100.0, false, 130).1, [Excuse::ThinLink, Excuse::VoterCatchesUp]);
}

#[test]
fn that_time_is_not_for_those_who_have_a_quorum_without_the_fetcher() {
    assert_eq!(at_rest(&FIVE[4..], 100.0, false, 130).0, FIVE[..4]);
}

#[test]
fn nor_for_a_peer_that_lacks_only_a_few_small_updates() {
    assert_eq!(at_rest(&FIVE[3..], 100.0, true, 130).0, FIVE);
}
