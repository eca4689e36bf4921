//! The voters do not train, and the trainers do not vote. After a time apart the two must come together again.

use std::collections::BTreeSet;

use swarmstep_lab::record::{Entry, History, Line};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Options, Played};

const STRIKE_S: f64 = 60.0;
/// Promise 4's minute, less a margin for real machines.
const MENDED_WITHIN_S: f64 = 50.0;
const SAMPLES_PER_S: u32 = 30;

const CUT: &str = "do = 'partition', class = 'trainer'";
const HELPERS_MUTE: &str = "do = 'partition', class = 'helper', one_way = true";
const TRAINERS_MUTE: &str = "do = 'partition', class = 'trainer', one_way = true";
const HELPERS_SLEEP: &str = "do = 'sleep', class = 'helper'";
const HELPERS_RESTART: &str = "do = 'kill', class = 'helper'";

#[derive(Clone, Copy, Debug)]
struct Story {
    /// Voters that can be dialled, and voters that cannot.
    helpers: (u32, u32),
    trainers: u32,
    epoch_s: u32,
    fault: &'static str,
    for_s: f64,
}

impl Story {
    fn scenario(&self, seed: u64) -> Scenario {
        let class = |name, count: u32, speed: f64, reachable: bool| {
            let link = format!("up_mbit = 50, latency_ms = 10, reachable = {reachable}");
            (count > 0).then(|| format!("{{ name = '{name}', count = {count}, samples_per_s = {speed}, {link} }}"))
        };
        let classes = [
            class("helper", self.helpers.0, 0.001, true),
            class("trainer", self.trainers, f64::from(SAMPLES_PER_S) / f64::from(self.trainers), true),
            class("hidden", self.helpers.1, 0.001, false),
        ];
        let (classes, Self { fault, for_s, .. }) = (Vec::from_iter(classes.into_iter().flatten()).join(", "), self);
        let text = format!(
            "seed = {seed}\nduration_s = {}\nclass = [{classes}]\n\
             event = [{{ at_s = {STRIKE_S}, {fault}, share = 1.0, for_s = {for_s} }}]\n\
             run = {{ target_samples = {}, padding_mb = 0.1, checkpoint_every = 2 }}",
            STRIKE_S + for_s + 2.0 * MENDED_WITHIN_S,
            self.epoch_s * SAMPLES_PER_S,
        );
        Scenario::parse(&text, &[]).unwrap()
    }

    /// Insists that every peer is soon backed, at an epoch no lower than any had reached during the fault.
    fn assert_mends(self) -> Vec<Played> {
        let play = |seed| {
            let options = Options { voteless: vec!["trainer".into()], ..Options::default() };
            let played = sim::play(&self.scenario(seed), &options);
            assert!(played.halt.is_none() && played.report.events_missed.is_empty(), "seed {seed}: {}", played.report);
            let healed_s = STRIKE_S + self.for_s;
            let told = |line: &Line| match line.entry {
                Entry::Applied { epoch, .. } | Entry::CaughtUp { epoch, .. } => Some(epoch),
                _ => None,
            };
            let highest = played.lines.iter().filter(|line| line.t < healed_s).filter_map(told).max().unwrap();
            let mut backed = BTreeSet::new();
            for line in played.lines.iter().filter(|line| line.t < healed_s + MENDED_WITHIN_S) {
                _ = match line.entry {
                    Entry::ToldBacked { epoch, .. } if epoch >= highest => backed.insert(&line.peer),
                    Entry::Backed { on: false } => backed.remove(&line.peer),
                    _ => false,
                };
            }
            let backed = backed.len() as u32;
            assert_eq!(backed, self.helpers.0 + self.helpers.1 + self.trainers, "seed {seed} of {self:?}");
            assert!(played.report.passed(), "seed {seed} of {self:?}: {}", played.report);
            played
        };
        (1..=4).map(play).collect()
    }

    /// Insists too that the run goes on from what the trainers did during the fault.
    fn assert_keeps_the_work(self) {
        for played in self.assert_mends() {
            let mut applied = played.lines.iter().filter(|line| line.t < STRIKE_S + self.for_s).filter_map(|line| {
                let Entry::Applied { seal, .. } = line.entry else { return None };
                Some((line.t, seal))
            });
            let (history, (at_s, work)) = (History::of(&played.lines), applied.next_back().unwrap());
            assert!(at_s > STRIKE_S + self.for_s / 2.0, "the trainers stopped in {self:?}");
            assert!(history.descends(history.last().last().unwrap().sealed.seal, work), "work is lost in {self:?}");
        }
    }
}

#[test]
fn a_first_peer_that_does_not_train_follows_its_friend_after_a_sleep_a_restart_or_a_cut() {
    for (fault, for_s) in [(HELPERS_SLEEP, 60.0), (HELPERS_SLEEP, 15.0), (HELPERS_RESTART, 27.0), (CUT, 60.0)] {
        Story { helpers: (1, 0), trainers: 1, epoch_s: 1, fault, for_s }.assert_keeps_the_work();
    }
}

#[test]
fn a_friend_whose_uplink_has_slowed_waits_for_the_first_peer_that_follows_it() {
    let text = "duration_s = 200
        run = { target_samples = 21, padding_mb = 8, checkpoint_every = 5 }
        class = [{ name = 'helper', count = 1, samples_per_s = 0.001, up_mbit = 1000, latency_ms = 2 },
                 { name = 'trainer', count = 1, samples_per_s = 30, up_mbit = 1000, latency_ms = 2, reachable = false }]
        event = [{ at_s = 20, do = 'sleep', class = 'helper', share = 1.0, for_s = 40 },
                 { at_s = 59, do = 'throttle', class = 'trainer', up_mbit = 20, down_mbit = 1000, for_s = 1000 }]";
    for seed in 1..=4 {
        let played = sim::play(&Scenario::parse(&format!("seed = {seed}\n{text}"), &[]).unwrap(), &Options::default());
        let is_backed = |line: &Line| line.t > 170.0 && matches!(line.entry, Entry::ToldBacked { .. });
        assert!(played.report.passed() && played.lines.iter().any(is_backed), "seed {seed}: {}", played.report);
    }
}

/// The friend is in no round when they meet.
#[test]
#[should_panic(expected = "known issue LOST 2052")]
fn so_it_does_if_that_friend_has_restarted() {
    let text = "seed = 1
        duration_s = 240
        run = { target_samples = 30, padding_mb = 0.1, checkpoint_every = 4 }
        class = [{ name = 'helper', count = 1, samples_per_s = 0.001, up_mbit = 50, latency_ms = 10 },
                 { name = 'trainer', count = 1, samples_per_s = 30, up_mbit = 50, latency_ms = 10, reachable = false }]
        event = [{ at_s = 60, do = 'sleep', class = 'helper', for_s = 60 },
                 { at_s = 110, do = 'quit', class = 'trainer', for_s = 30 }]";
    let played = sim::play(&Scenario::parse(text, &[]).unwrap(), &Options::default());
    let last_applied = |before_s: f64| {
        played.lines.iter().rev().filter(|line| line.t < before_s).find_map(|line| match line.entry {
            Entry::Applied { seal, .. } => Some(seal),
            _ => None,
        })
    };
    let (alone, last) = (last_applied(100.0).unwrap(), last_applied(f64::MAX).unwrap());
    assert!(played.report.passed(), "{}", played.report);
    assert!(History::of(&played.lines).descends(last, alone), "known issue LOST 2052");
}

#[test]
fn an_idle_quorum_of_three_follows_the_trainers_from_whom_it_was_cut_off() {
    for (fault, for_s) in [(CUT, 20.0), (CUT, 30.0), (CUT, 300.0), (HELPERS_MUTE, 30.0), (TRAINERS_MUTE, 30.0)] {
        Story { helpers: (3, 0), trainers: 5, epoch_s: 1, fault, for_s }.assert_keeps_the_work();
    }
}

/// The trainers can reach the voters only when those have long been at work again.
#[test]
fn a_larger_quorum_that_has_been_away_follows_the_trainers_however_late_it_meets_them() {
    const SLEEP_AND_CUT: &str = "do = 'sleep', class = 'helper', share = 1.0, for_s = 40 },
                                 { at_s = 59, do = 'partition', class = 'trainer'";
    const RESTART_AND_CUT: &str = "do = 'kill', class = 'helper', share = 1.0, for_s = 10 },
                                   { at_s = 59, do = 'partition', class = 'trainer'";
    for fault in [SLEEP_AND_CUT, RESTART_AND_CUT] {
        Story { helpers: (5, 0), trainers: 2, epoch_s: 2, fault, for_s: 120.0 }.assert_keeps_the_work();
    }
}

/// Its guard is up, so it cannot tell their state from a forged one.
#[test]
fn trainers_that_have_gone_far_along_the_branch_of_an_idle_quorum_yield_to_it() {
    for (fault, for_s) in [(CUT, 20.0), (CUT, 30.0), (CUT, 300.0), (HELPERS_MUTE, 30.0), (TRAINERS_MUTE, 30.0)] {
        Story { helpers: (5, 0), trainers: 5, epoch_s: 1, fault, for_s }.assert_mends();
    }
}

#[test]
fn trainers_that_left_an_idle_quorums_round_long_ago_do_not_take_its_anchors_for_their_own() {
    Story { helpers: (5, 0), trainers: 2, epoch_s: 80, fault: CUT, for_s: 40.0 }.assert_mends();
}

#[test]
fn trainers_that_have_mustered_go_back_to_an_idle_quorums_round_however_many_they_are() {
    for (trainers, for_s) in [(9, 14.0), (9, 40.0), (2, 22.0)] {
        Story { helpers: (5, 0), trainers, epoch_s: 400, fault: CUT, for_s }.assert_mends();
    }
}

#[test]
fn a_quorum_that_has_stayed_together_does_not_wait_for_a_branch_that_it_would_refuse() {
    for fault in [HELPERS_SLEEP, HELPERS_MUTE] {
        Story { helpers: (5, 0), trainers: 9, epoch_s: 10, fault, for_s: 14.0 }.assert_mends();
    }
}

#[test]
fn voters_that_cannot_be_dialled_are_not_drawn_again_and_again_to_a_state_without_witnesses() {
    Story { helpers: (2, 3), trainers: 7, epoch_s: 4, fault: CUT, for_s: 35.0 }.assert_mends();
}

#[test]
fn voters_that_have_refused_the_trainers_state_do_not_follow_their_seals_again() {
    Story { helpers: (2, 3), trainers: 7, epoch_s: 30, fault: CUT, for_s: 130.0 }.assert_mends();
}
