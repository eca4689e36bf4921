//! What a stranger is let off for, and what it cannot vouch for. Each case is played again with a trusted peer in its place.

use super::history::{FIVE, blackout, end, go_on, unbacked};
use super::*;
use crate::record::Wait;

fn waiting(wait: Wait) -> Entry {
    Entry::Waiting { wait: Some(wait) }
}

/// Peer x comes online, and is no voter.
fn add_x(script: &mut Script, t: f64, is_stranger: bool) {
    script.add(t, "x", Entry::Online);
    if is_stranger {
        script.add(t, "x", Entry::Stranger);
    }
}

/// Three of five voters are back from a blackout with the saved checkpoint, and x is beside them.
fn without_a_quorum(is_stranger: bool, wait: Option<Wait>) -> Script {
    let mut script = blackout(&FIVE[..3]);
    script.all(53.0, &FIVE[..3], waiting(Wait::Quorum));
    add_x(&mut script, 52.0, is_stranger);
    script.add(53.0, "x", Entry::Waiting { wait });
    end(&mut script, 130.0);
    script
}

#[test]
fn a_stranger_may_name_any_wait_while_the_trusted_cannot_go_on_but_must_name_one() {
    assert_kept(&without_a_quorum(true, Some(Wait::Trusted)));
    assert_kept(&without_a_quorum(true, Some(Wait::State)));
    assert_broken(&without_a_quorum(false, Some(Wait::State)), CatchingUp, Some("x"), "waits for state without cause");
    assert_broken(&without_a_quorum(true, None), CatchingUp, Some("x"), "does not say why");
}

#[test]
fn a_stranger_is_not_let_off_beside_trusted_peers_who_go_on() {
    for wait in [Wait::Trusted, Wait::Quorum, Wait::State, Wait::Mark] {
        let mut script = clean();
        script.close_all('a', 4..=12, ALL);
        add_x(&mut script, 5.0, true);
        script.add(6.0, "x", waiting(wait));
        assert_broken(&script, CatchingUp, Some("x"), "without cause");
    }
}

#[test]
fn a_state_that_only_a_stranger_has_ends_no_wait() {
    let with_the_only_copy = |is_stranger| {
        let mut script = blackout(&FIVE[3..]);
        add_x(&mut script, 52.0, is_stranger);
        script.add(52.0, "x", stored("a2"));
        script.all(53.0, &["s", "u", "x"], waiting(Wait::State));
        end(&mut script, 130.0);
        script
    };
    assert_kept(&with_the_only_copy(true));
    assert_broken(&with_the_only_copy(false), CatchingUp, Some("s"), "waits for state without cause");
}

#[test]
fn an_epoch_that_only_a_stranger_remembers_may_be_forgotten() {
    let beside_x = |is_stranger| {
        let mut script = clean();
        add_x(&mut script, 1.0, is_stranger);
        script.add(20.2, "x", caught_up("a3"));
        script.all(20.5, &["p", "q"], Entry::Offline { how: Exit::Sleep });
        restart(&mut script, 21.0, "r", Exit::Empty);
        script.add(23.0, "r", unbacked("a1"));
        script
    };
    assert_kept(&beside_x(true));
    assert_broken(&beside_x(false), EpochsAndTags, Some("r"), "x, at epoch 3, has been in reach");
}

#[test]
fn after_a_blackout_nobody_need_wait_for_a_strangers_newer_state() {
    let back_with_epoch_6 = |is_stranger| {
        let mut script = blackout(&FIVE[1..]);
        add_x(&mut script, 1.0, is_stranger);
        script.add(50.6, "x", Entry::Journaled { epoch: 6, seal: seal("a6") });
        restart(&mut script, 51.0, "x", Exit::Kill);
        script.add(52.1, "x", Entry::Journaled { epoch: 6, seal: seal("a6") });
        go_on(&mut script, 75.0, "a2");
        script
    };
    assert_kept(&back_with_epoch_6(true));
    assert_broken(&back_with_epoch_6(false), FreshAnswers, Some("q"), "though x was back in time with 6");
}
