//! A first answer needs an anchor or a blocking set of voters, and is no lower than what was anchored.

use super::history::{FIVE, assert_only, blackout, unbacked};
use super::*;

/// After a blackout of five voters, `p` answers on the word of these.
fn answer_confirmed_by(signers: &[&str], label: &str) -> Script {
    let mut script = blackout(FIVE);
    script.add(53.0, "p", Entry::Confirmed { signers: signers.iter().map(|name| (*name).into()).collect() });
    script.add(54.0, "p", unbacked(label));
    script
}

#[test]
fn a_first_answer_without_an_anchor_needs_the_word_of_voters_who_meet_every_quorum() {
    assert_kept(&answer_confirmed_by(&["p", "q"], "a6"));
    for signers in [&[][..], &["p"], &["p", "stranger"]] {
        assert_only(&answer_confirmed_by(signers, "a6"), FreshAnswers, "no word of voters who meet every quorum");
    }
}

#[test]
fn a_first_answer_on_an_empty_disk_is_no_lower_than_what_was_anchored() {
    let mut script = answer_confirmed_by(&["q", "r"], "a5");
    script.add(51.5, "p", Entry::Offline { how: Exit::Wipe });
    assert_broken(&script, FreshAnswers, Some("p"), "below epoch 6, which a quorum had anchored");
}

#[test]
fn catching_up_in_private_lets_a_peer_sum_in_that_life_alone() {
    for (caught_up_s, is_allowed) in [(24.0, true), (22.0, false), (26.0, false)] {
        let mut script = clean();
        restart(&mut script, 20.5, "r", Exit::Kill);
        restart(&mut script, 22.5, "r", Exit::Kill);
        script.add(caught_up_s, "r", Entry::CaughtUpInPrivate { seal: seal("a3") });
        script.add(25.0, "r", Entry::Doing { activity: crate::scenario::Activity::Reducing, on: true });
        match is_allowed {
            true => assert_kept(&script),
            false => assert_broken(&script, CatchingUp, Some("r"), "reduced before it had caught up"),
        }
    }
}
