//! Slow and full links, in the simulator: they cost their peer some of its work, and never its place in the run.

use swarmstep_lab::record::Entry;
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Options, Played};

/// Two groups whose every uplink is full for much of each epoch, and then `event`. Without `overtaking`, messages wait
/// behind chunks.
fn play(seed: u64, overtaking: bool, event: &str) -> Played {
    let text = format!(
        r#"
        seed = {seed}
        duration_s = 120
        overtaking = {overtaking}
        run = {{ target_samples = 2048, padding_mb = 20, checkpoint_every = 10, staleness = 1 }}
        class = [
            {{ name = "strong", count = 10, samples_per_s = 3.0, up_mbit = 200, down_mbit = 400, latency_ms = 10 }},
            {{ name = "weak", count = 40, samples_per_s = 3.0, up_mbit = 20, down_mbit = 100, latency_ms = 40 }},
        ]
        event = [{event}]
        "#
    );
    let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), &Options::default());
    assert!(played.report.passed() && played.halt.is_none(), "{}", played.report);
    played
}

/// The sizes of the groups in every epoch after the second must add up to everyone.
fn assert_all_are_seated(played: &Played) {
    let mut seated = std::collections::BTreeMap::<u64, u32>::new();
    for line in played.lines.iter().filter(|line| line.t > 0.0) {
        match line.entry {
            Entry::Grouped { epoch, size, .. } if epoch > 2 => *seated.entry(epoch).or_default() += size,
            Entry::Mustered { .. } => panic!("{line:?}"),
            _ => {}
        }
    }
    assert!(seated.len() >= 4 && seated.values().all(|&heads| heads == 50), "{seated:?}");
}

fn assert_nobody_loses_a_seat(seed: u64, event: &str) {
    [false, true].into_iter().for_each(|overtaking| assert_all_are_seated(&play(seed, overtaking, event)));
}

#[test]
fn a_peer_whose_link_is_full_is_not_taken_for_dead() {
    assert_nobody_loses_a_seat(1, "");
}

#[test]
fn a_peer_whose_link_slows_tenfold_in_mid_round_is_not_taken_for_dead() {
    for (pick, up_mbit, down_mbit) in [("random", 2, 20), ("busiest", 20, 40), ("decider", 20, 40)] {
        let class = if pick == "random" { "weak" } else { "strong" };
        assert_nobody_loses_a_seat(
            1,
            &format!(
                r#"{{ at_s = 30, do = "throttle", count = 1, class = "{class}", pick = "{pick}", during = "averaging", up_mbit = {up_mbit}, down_mbit = {down_mbit} }}"#
            ),
        );
    }
}

#[test]
fn a_peer_that_drops_its_queues_just_before_a_seal_keeps_its_seat() {
    let event = r#"{ at_s = 30, do = "throttle", count = 1, class = "strong", pick = "decider", during = "averaging", up_mbit = 20, down_mbit = 40 }"#;
    (2..=7).for_each(|seed| assert_nobody_loses_a_seat(seed, event));
}

#[test]
fn a_lone_peer_gives_one_slow_newcomer_no_more_than_a_moment_of_each_epoch() {
    let text = r#"
        seed = 1
        duration_s = 90
        run = { target_samples = 64, padding_mb = 1, checkpoint_every = 10, staleness = 0 }
        class = [
            { name = "lone", count = 1, samples_per_s = 100, batch = 16 },
            { name = "slow", count = 0, spare = 1, samples_per_s = 1, up_mbit = 1, down_mbit = 0.8, reachable = false },
        ]
        event = [{ at_s = 5, do = "join", count = 1 }]
    "#;
    let report = sim::play(&Scenario::parse(text, &[]).unwrap(), &Options::default()).report;
    // In virtual time. One update takes the newcomer 10 s, so no epoch has waited for that.
    assert!(report.passed() && report.epoch_s.max < 10.0, "{report}");
}

#[test]
fn links_too_slow_for_one_bit_are_counted_in_coarser_formats_while_owners_die() {
    let text = r#"
        seed = 1
        duration_s = 150
        run = { target_samples = 1400, padding_mb = 64, padding_width = 256, padding_optimizer = "muon", codec = "fitted", checkpoint_every = 10 }
        class = [
            { name = "strong", count = 8, samples_per_s = 3.0, up_mbit = 100, down_mbit = 200, latency_ms = 10 },
            { name = "usual", count = 20, samples_per_s = 3.0, up_mbit = 4, down_mbit = 30, latency_ms = 25, reachable = false },
            { name = "thin", count = 8, samples_per_s = 3.0, up_mbit = 0.8, down_mbit = 10, latency_ms = 60, reachable = false },
        ]
        event = [{ at_s = 70, do = "kill", count = 2, class = "strong", during = "averaging" }]
        "#;
    let played = sim::play(&Scenario::parse(text, &[]).unwrap(), &Options::default());
    assert!(played.report.passed() && played.halt.is_none(), "{}", played.report);
    let mut sealed = std::collections::BTreeSet::new();
    for line in &played.lines {
        if let Entry::Sealed(seal) = &line.entry {
            sealed.extend(seal.groups.iter().flatten());
        }
    }
    let counted = |class: &str, is_coarse: bool| {
        let of_class =
            played.lines.iter().filter(|line| line.peer.as_ref().is_some_and(|peer| peer.starts_with(class)));
        let offers =
            of_class.filter_map(|line| if let Entry::Offered(offer) = &line.entry { Some(offer) } else { None });
        let late = offers.filter(|offer| (4..=8).contains(&offer.epoch) && sealed.contains(&offer.id));
        late.filter(|offer| matches!(offer.format, Some(swarmstep_tensor::Format::OneOf(_))) == is_coarse).count()
    };
    let found = [counted("thin", true), counted("usual", false)];
    assert!(2 * found[0] > 5 * 8 && 2 * found[1] > 5 * 20, "{found:?}\n{}", played.report);
}
