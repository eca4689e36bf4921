//! Fewer than a quorum may anchor only under a warrant, and a warrant excuses no loss.

use super::history::{FIVE, add_anchor, anchor, assert_only, blackout, end, five, signed_by, skip};
use super::*;
use crate::record::{Anchored, Stewardship, Wait, Warranted};

pub(super) fn add_warrant(script: &mut Script, t: f64, signers: &[&str]) {
    let voters = anchor(0, "a0", "a0", FIVE).voters;
    let warrant = Warranted { era: 0, voters, signers: signers.iter().map(|name| (*name).into()).collect() };
    script.lines.push(Line { t, entry: Entry::Warranted(Box::new(warrant)), peer: None });
}

/// Five voters, of whom these make the next anchor. Two are a blocking set, and `p` may be the steward.
fn anchored_by(signers: &[&str], has_steward: bool) -> Script {
    let mut script = five();
    script.sealed("a0").has_steward = has_steward;
    let first_file = script.lines.iter_mut().find(|line| line.entry == Entry::VoteFile { id: 1 }).unwrap();
    first_file.entry = Entry::VoteFile { id: 0 };
    add_anchor(&mut script, 53.0, signed_by(signers, anchor(4, "a6", "a2", FIVE)));
    script
}

#[test]
fn an_anchor_without_a_quorum_needs_all_signers_of_an_earlier_warrant_that_is_blocking() {
    let warrants: [(&[&str], _, _); 4] =
        [(&["q", "r"], 52.0, true), (&["q", "r"], 54.0, false), (&["q"], 52.0, false), (&["q", "r", "s"], 52.0, false)];
    for (signers, t, is_enough) in warrants {
        let mut script = anchored_by(&["q", "r"], false);
        add_warrant(&mut script, t, signers);
        if is_enough { assert_kept(&script) } else { assert_only(&script, Checkpoints, "only 2 of 5") }
    }
}

#[test]
fn the_steward_and_a_blocking_set_count_as_a_quorum_so_a_warrant_must_meet_those_too() {
    assert_kept(&anchored_by(&["p", "q"], true));
    assert_only(&anchored_by(&["p", "q"], false), Checkpoints, "only 2 of 5");
    assert_only(&anchored_by(&["p"], true), Checkpoints, "only 1 of 5");
    let mut script = anchored_by(&["q", "r"], true);
    add_warrant(&mut script, 52.0, &["q", "r"]);
    assert_only(&script, Checkpoints, "only 2 of 5");
}

#[test]
fn a_fork_between_two_of_the_stewards_sets_is_excused_only_by_an_old_disk_among_their_signers() {
    for (old, is_excused) in [("p", true), ("s", false)] {
        let mut script = anchored_by(&["p", "q"], true);
        script.add(54.0, old, Entry::Offline { how: Exit::Restore });
        script.add(54.0, old, Entry::Restored { age_s: 2.0 });
        let rival = Anchored { anchor: seal("rival"), ..anchor(4, "a6", "a2", FIVE) };
        add_anchor(&mut script, 56.0, signed_by(&["p", "r"], rival));
        if is_excused { assert_kept(&script) } else { assert_only(&script, Checkpoints, "conflicts with") }
    }
}

#[test]
fn a_warrant_does_not_release_the_swarm_from_a_saved_checkpoint() {
    let mut script = five();
    add_warrant(&mut script, 52.0, FIVE);
    let answer = skip(&mut script, 53.0, "c7", "a1", false);
    script.all(54.0, FIVE, answer);
    assert_broken(&script, Checkpoints, Some("p"), "has abandoned");
}

#[test]
fn the_signers_of_a_warrant_have_no_cause_to_wait_for_a_quorum() {
    let mut script = blackout(ALL);
    script.all(53.0, ALL, Entry::Waiting { wait: Some(Wait::Quorum) });
    [130.0, 140.0].into_iter().for_each(|t| end(&mut script, t));
    assert_kept(&script);
    add_warrant(&mut script, 55.0, ALL);
    assert_only(&script, CatchingUp, "waits for quorum without cause");
}

/// The five hand over to `p` and three others. These `signers` then make an anchor, after which `next` vote.
fn after_a_list_of_four(stewardship: Stewardship, signers: &[&str], next: &[&str]) -> Script {
    let mut script = anchored_by(FIVE, true);
    add_anchor(&mut script, 54.0, Anchored { stewardship, ..signed_by(FIVE, anchor(5, "a6", "a2", &FIVE[..4])) });
    add_anchor(&mut script, 55.0, signed_by(signers, anchor(6, "a6", "a2", next)));
    script
}

#[test]
fn every_quorum_needs_a_pinned_steward_and_it_counts_for_no_more_than_one() {
    let (pinned, four) = (|| Stewardship::Pinned("p".into()), &FIVE[..4]);
    assert_kept(&after_a_list_of_four(pinned(), &FIVE[..3], four));
    assert_kept(&after_a_list_of_four(Stewardship::Ordinary, &FIVE[1..4], four));
    assert_only(&after_a_list_of_four(pinned(), &FIVE[1..4], four), Checkpoints, "only 3 of 4");
    assert_kept(&after_a_list_of_four(Stewardship::Warrants, &FIVE[..2], four));
    for stewardship in [pinned(), Stewardship::Ordinary] {
        assert_only(&after_a_list_of_four(stewardship, &FIVE[..2], four), Checkpoints, "only 2 of 4");
    }
}

#[test]
fn a_pinned_steward_goes_on_beside_two_who_have_lost_their_files_and_not_beside_three() {
    for (lost, has_quorum) in [(2, true), (3, false)] {
        let (mut script, four) = (anchored_by(FIVE, true), &FIVE[..4]);
        for (number, signers) in [(5, FIVE), (6, four)] {
            let pinned = Anchored { stewardship: Stewardship::Pinned("p".into()), ..anchor(number, "a6", "a2", four) };
            add_anchor(&mut script, 49.0 + number as f64, signed_by(signers, pinned));
        }
        script.add(55.5, "p", Entry::VoteFile { id: 1 });
        script.all(56.0, &four[1..=lost], Entry::VoteFile { id: 2 });
        assert_eq!(limit_reached(&script.record()), (!has_quorum).then_some(Limit::NoQuorum));
    }
}

#[test]
fn from_version_3003_four_voters_never_hand_over_to_fewer() {
    assert_kept(&after_a_list_of_four(Stewardship::Warrants, &FIVE[..4], &FIVE[..3]));
    assert_only(&after_a_list_of_four(Stewardship::Ordinary, &FIVE[..4], &FIVE[..3]), Checkpoints, "leaves only 3");
}

#[test]
fn a_sole_voters_old_disk_excuses_no_fork() {
    let mut script = anchored_by(FIVE, true);
    add_anchor(&mut script, 54.0, signed_by(FIVE, anchor(5, "a6", "a2", &["p"])));
    add_anchor(&mut script, 55.0, anchor(6, "a6", "a2", &["p"]));
    script.add(56.0, "p", Entry::Offline { how: Exit::Restore });
    script.add(56.0, "p", Entry::Restored { age_s: 1.5 });
    add_anchor(&mut script, 57.0, Anchored { anchor: seal("rival"), ..anchor(6, "a6", "a2", &["p"]) });
    assert_only(&script, Checkpoints, "conflicts with");
}
