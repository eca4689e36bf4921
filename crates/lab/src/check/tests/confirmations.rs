//! A confirmed first answer may lack a saved checkpoint only if its signers could not have known of that one.

use super::history::{FIVE, add_anchor, anchor, blackout, signed_by, unbacked};
use super::warrants::add_warrant;
use super::*;

/// Whether `q` may answer from before the checkpoint that was saved at about 11 s, on its own word and that of `r`.
fn is_excused(prepare: impl Fn(&mut Script)) -> bool {
    let mut script = blackout(FIVE);
    prepare(&mut script);
    script.add(53.0, "q", Entry::Confirmed { signers: vec!["q".into(), "r".into()] });
    script.add(54.0, "q", unbacked("a1"));
    let (violations, excused) = examine(&script.record());
    let is_blamed = violations.iter().any(|it| it.evidence.contains("answered from below the checkpoint"));
    assert_ne!(is_blamed, excused.iter().any(|it| it.excuse == Excuse::ConfirmedUnaware));
    !is_blamed
}

#[test]
fn it_takes_two_signers_on_snapshots_from_before_the_save() {
    let restore = |script: &mut Script, peers: &[&str], age_s| script.all(51.5, peers, Entry::Restored { age_s });
    assert!(is_excused(|script| restore(script, &["q", "r"], 45.0)));
    assert!(!is_excused(|_| {}));
    assert!(!is_excused(|script| restore(script, &["q", "p"], 45.0)));
    assert!(!is_excused(|script| restore(script, &["q", "r"], 5.0)));
    for then in [Entry::Copied, Entry::Backed { on: true }] {
        assert!(!is_excused(|script| {
            restore(script, &["q", "r"], 45.0);
            script.add(52.5, "r", then.clone());
        }));
    }
}

#[test]
fn or_signers_who_have_all_missed_a_recovery_from_before_the_save() {
    assert!(is_excused(|script| add_warrant(script, 5.0, &["p", "s"])));
    assert!(!is_excused(|script| add_warrant(script, 5.0, &["p", "r"])));
    assert!(!is_excused(|script| add_warrant(script, 50.9, &["p", "s"])));
    assert!(!is_excused(|script| {
        add_warrant(script, 5.0, &["p", "s"]);
        add_anchor(script, 50.7, signed_by(&["p", "s"], anchor(4, "a6", "a2", &FIVE[..4])));
        add_anchor(script, 50.8, anchor(5, "a6", "a2", &FIVE[..4]));
    }));
}
