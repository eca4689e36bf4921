//! A power cut excuses nothing that was stored or announced, and a lost log only what it could have held.

use super::*;

fn verified(label: &str, intact: bool) -> Entry {
    Entry::Verified { epoch: epoch(label), state: state(label), intact }
}

/// All three have stored epoch 3, and q loses its power.
fn power_cut(read_back: Option<bool>) -> Script {
    let mut script = clean();
    script.all(21.0, ALL, stored("a3"));
    restart(&mut script, 23.0, "q", Exit::PowerCut);
    read_back.into_iter().for_each(|intact| script.add(23.5, "q", verified("a3", intact)));
    script
}

/// The record lacks what r offered for epoch 3, which was sealed at t = 19.
fn without_an_offer() -> Script {
    let mut script = clean();
    script.lines.retain(|line| !matches!(&line.entry, Entry::Offered(offered) if &*offered.id == "a3/r"));
    script
}

#[test]
fn a_stored_checkpoint_must_be_read_back_whole_after_a_power_cut() {
    assert_kept(&power_cut(Some(true)));
    assert_broken(&power_cut(Some(false)), Checkpoints, Some("q"), "lost it in a power cut");
    assert_broken(&power_cut(None), Checkpoints, Some("q"), "not read back");
}

#[test]
fn an_epoch_that_goes_back_after_a_power_cut_is_caught() {
    let mut script = power_cut(Some(true));
    script.add(25.0, "q", caught_up("a2"));
    assert_broken(&script, EpochsAndTags, Some("q"), "fell from 3 to 2");
}

#[test]
fn a_missing_offer_is_excused_only_by_a_gap_in_which_it_could_have_been_made() {
    let mut script = without_an_offer();
    script.add(19.5, "r", Entry::Offline { how: Exit::Lost });
    assert_broken(&script, DistinctSamples, None, "which nobody offered");

    let mut script = without_an_offer();
    script.add(-9.0, "s", Entry::Offline { how: Exit::Lost });
    assert_kept(&script);
    assert_eq!(unrecorded_contributions(&script.record()), 1);
    script.add(-5.0, "s", Entry::Offline { how: Exit::PowerCut });
    assert_broken(&script, DistinctSamples, None, "which nobody offered");
}

#[test]
fn a_gap_does_not_excuse_what_the_record_does_show() {
    let mut script = without_an_offer();
    script.add(15.0, "r", Entry::Offline { how: Exit::Lost });
    script.offered("a3/q").samples = script.offered("a3/p").samples.clone();
    assert_broken(&script, DistinctSamples, Some("q"), "twice");
}

#[test]
fn a_holder_without_a_stored_line_counts_only_if_its_log_was_lost_by_then() {
    let with_exit = |how| {
        let mut script = clean();
        script.all(21.0, &["p", "q"], stored("a3"));
        script.add(20.5, "r", Entry::Offline { how });
        script.add(22.0, "p", saved("a3", ALL));
        script
    };
    assert_kept(&with_exit(Exit::Lost));
    assert_broken(&with_exit(Exit::PowerCut), Checkpoints, Some("p"), "hold it");
}

#[test]
fn a_lost_log_excuses_a_deletion_only_if_somebody_has_stored_a_newer_checkpoint() {
    let mut script = clean();
    script.all(11.0, ALL, stored("a2"));
    script.add(12.0, "p", saved("a2", ALL));
    script.add(20.5, "p", Entry::Offline { how: Exit::Lost });
    script.add(23.0, "q", dropped("a2"));
    assert_broken(&script, Checkpoints, Some("q"), "before a newer one was saved");
    script.add(21.0, "q", stored("a3"));
    assert_kept(&script);
}
