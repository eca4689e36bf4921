//! Small simulated swarms in the situations that broke drafts of the rules for anchors. Each must pass the checker and
//! the fuzzer's verdict: one history, backed by a quorum, with a checkpoint saved after the faults.

use swarmstep_lab::check::Limit;
use swarmstep_lab::fuzz::Case;
use swarmstep_lab::record::{Entry, History, Line, Wait};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Calm, Intervention, Options, Played};

const SEEDS: std::ops::Range<u64> = 1..4;

/// Class `a` has the founder. An epoch takes 240 samples.
struct Story {
    /// Each with its name, its count and its peers' samples per second.
    classes: &'static [(&'static str, usize, f64)],
    events: &'static str,
    interventions: &'static [(f64, Intervention)],
    /// When the last fault has been undone.
    calm_s: f64,
}

impl Story {
    /// Plays it with each seed, and insists that the organiser is needed in the calm for this limit alone.
    fn play(&self, limit: Option<Limit>) -> Vec<Played> {
        let class = |(name, count, speed): &(_, _, _)| {
            format!("{{ name = '{name}', count = {count}, samples_per_s = {speed}, up_mbit = 50, latency_ms = 10 }}")
        };
        let (classes, events) = (self.classes.iter().map(class).collect::<Vec<_>>().join(", "), self.events);
        let play = |seed| {
            let text = format!(
                "seed = {seed}\nduration_s = {}\nclass = [{classes}]\nevent = [{events}]\n\
                 run = {{ target_samples = 240, padding_mb = 0.1, checkpoint_every = 4 }}",
                self.calm_s + 300.0
            );
            let calm = Some(Calm { last_strike_s: self.calm_s, from_s: self.calm_s });
            let options = Options { calm, interventions: self.interventions.to_vec(), ..Options::default() };
            let (played, failure) = Case { scenario: Scenario::parse(&text, &[]).unwrap(), options }.play();
            assert_eq!((failure, played.limit), (None, limit), "seed {seed}");
            assert_eq!(played.report.events_missed, [], "seed {seed}");
            played
        };
        SEEDS.map(play).collect()
    }
}

/// The answers that a class gave between two times.
fn answers<'a>(played: &'a Played, class: &'a str, during_s: std::ops::Range<f64>) -> impl Iterator<Item = &'a Line> {
    let is_answer = |line: &&Line| matches!(line.entry, Entry::Applied { .. } | Entry::CaughtUp { .. });
    let is_theirs = move |line: &&Line| line.peer.as_ref().is_some_and(|peer| peer.starts_with(class));
    played.lines.iter().filter(is_answer).filter(is_theirs).filter(move |line| during_s.contains(&line.t))
}

/// Whether the final history has the last state that a class told of before a time.
fn keeps(played: &Played, class: &str, before_s: f64) -> bool {
    let told = answers(played, class, f64::MIN..before_s).last().map(|line| &line.entry);
    let Some(&(Entry::Applied { seal, .. } | Entry::CaughtUp { seal, .. })) = told else { panic!("it told nothing") };
    let history = History::of(&played.lines);
    history.descends(history.last().last().unwrap().sealed.seal, seal)
}

fn first_answer_s(played: &Played, class: &str, after_s: f64) -> f64 {
    answers(played, class, after_s..f64::MAX).next().expect("it answers").t
}

#[test]
fn three_voters_go_on_saving_after_one_is_wiped() {
    let story = |events| Story { classes: &[("a", 1, 20.0), ("b", 2, 20.0)], events, interventions: &[], calm_s: 36.0 };
    story("{ at_s = 30, do = 'wipe', class = 'b', for_s = 5 }").play(None);
    // The steward could have gone on alone under a warrant. So it takes the organiser, but no force.
    for played in story("{ at_s = 30, do = 'wipe', class = 'a', for_s = 5 }").play(Some(Limit::NoQuorum)) {
        assert!(!played.lines.iter().any(|line| matches!(&line.entry, Entry::Anchored(anchor) if anchor.era > 0)));
    }
}

#[test]
fn a_swarm_that_restarts_all_at_once_goes_on_without_waiting_out_a_minute() {
    let events = "{ at_s = 30, do = 'kill', share = 1.0, for_s = 5 }";
    for played in (Story { classes: &[("a", 8, 8.0)], events, interventions: &[], calm_s: 36.0 }).play(None) {
        assert!(first_answer_s(&played, "a", 35.0) < 65.0);
    }
}

#[test]
fn the_voters_do_not_shrink_to_five_donors_so_two_of_those_may_leave() {
    let events = "{ at_s = 20, do = 'partition', class = 'a', share = 1.0, islands = 15, for_s = 80 },
                  { at_s = 125, do = 'kill', class = 'b', count = 2 }";
    let story = Story { classes: &[("a", 15, 0.1), ("b", 5, 12.0)], events, interventions: &[], calm_s: 126.0 };
    for played in story.play(None) {
        assert!(keeps(&played, "b", 100.0), "the five's work is adopted");
    }
}

#[test]
fn one_of_two_peers_wakes_and_they_settle_on_one_branch() {
    for events in [
        "{ at_s = 20, do = 'sleep', class = 'a', for_s = 100 }",
        "{ at_s = 20, do = 'sleep', class = 'b', for_s = 100 }",
    ] {
        Story { classes: &[("a", 1, 30.0), ("b", 1, 30.0)], events, interventions: &[], calm_s: 121.0 }.play(None);
    }
}

#[test]
fn a_rival_branch_that_has_no_voter_yields() {
    let events = "{ at_s = 60, do = 'partition', class = 'b', share = 1.0, for_s = 100 }";
    let story = Story { classes: &[("a", 6, 8.0), ("b", 2, 60.0)], events, interventions: &[], calm_s: 161.0 };
    for played in story.play(None) {
        let is_voter = |name: &str| name.starts_with('b');
        let history = History::of(&played.lines);
        assert!(!history.anchors(150.0..=160.0).last().unwrap().1.voters.iter().any(|(name, _)| is_voter(name)));
        assert!(keeps(&played, "a", 160.0) && !keeps(&played, "b", 160.0));
    }
}

#[test]
fn halves_that_both_have_voters_and_both_train_merge_when_the_cut_heals() {
    let events = "{ at_s = 20, do = 'partition', class = 'b', share = 1.0, for_s = 100 }";
    let story = Story { classes: &[("a", 4, 10.0), ("b", 4, 16.0)], events, interventions: &[], calm_s: 121.0 };
    for played in story.play(None) {
        assert!(answers(&played, "a", 60.0..120.0).count() > 0 && answers(&played, "b", 60.0..120.0).count() > 0);
    }
}

#[test]
fn the_longer_branch_of_a_peer_that_was_cut_off_does_not_replace_the_anchored_one_after_a_blackout() {
    let events = "{ at_s = 20, do = 'partition', class = 'b', for_s = 100 },
                  { at_s = 119, do = 'kill', share = 1.0, for_s = 5 }";
    let story = Story { classes: &[("a", 6, 6.0), ("b", 1, 120.0)], events, interventions: &[], calm_s: 125.0 };
    for played in story.play(None) {
        assert!(keeps(&played, "a", 110.0) && !keeps(&played, "b", 119.0));
    }
}

#[test]
fn nobody_waits_after_a_blackout_for_the_epochs_of_a_losing_branch_whose_holder_is_back() {
    let events = "{ at_s = 20, do = 'partition', class = 'b', for_s = 100 },
                  { at_s = 118.9, do = 'kill', class = 'c' },
                  { at_s = 119, do = 'kill', share = 1.0, for_s = 5 }";
    let classes = &[("a", 6, 6.0), ("b", 1, 120.0), ("c", 1, 6.0)];
    for played in (Story { classes, events, interventions: &[], calm_s: 125.0 }).play(None) {
        // The voter of class `c` never returns, so they wait for it, and for nothing else.
        let waits = played.lines.iter().filter(|line| line.t > 154.0).filter_map(|line| match line.entry {
            Entry::Waiting { wait } => wait,
            _ => None,
        });
        assert!(waits.into_iter().all(|wait| wait == Wait::Voters));
        for peer in (0..6).map(|index| format!("a-{index}")) {
            let own = played.lines.iter().filter(|line| line.t < 154.0 && line.peer.as_deref() == Some(&*peer));
            let last = own.map(|line| &line.entry).rfind(|entry| matches!(entry, Entry::Waiting { .. }));
            assert_eq!(last, Some(&Entry::Waiting { wait: Some(Wait::Voters) }));
        }
        assert!((164.0..184.0).contains(&first_answer_s(&played, "a", 124.0)));
    }
}

#[test]
fn the_round_of_a_peer_that_slept_through_a_blackout_is_not_anchored_before_the_holders_are_back() {
    let events = "{ at_s = 28, do = 'sleep', class = 'b', for_s = 13 },
                  { at_s = 38, do = 'kill', pick = 'holder', share = 1.0, for_s = 12 },
                  { at_s = 38.2, do = 'kill', share = 1.0, for_s = 2 }";
    let story = Story { classes: &[("a", 16, 4.0), ("b", 1, 4.0)], events, interventions: &[], calm_s: 51.0 };
    for played in story.play(None) {
        assert!(keeps(&played, "a", 37.0));
    }
}

#[test]
fn a_peer_that_restarts_with_an_epoch_above_the_branchs_joins_it_at_once() {
    let events = "{ at_s = 20, do = 'partition', class = 'b', for_s = 100 },
                  { at_s = 119, do = 'kill', class = 'b', for_s = 5 }";
    let story = Story { classes: &[("a", 6, 6.0), ("b", 1, 120.0)], events, interventions: &[], calm_s: 125.0 };
    for played in story.play(None) {
        assert!(History::of(&played.lines).last().iter().any(|known| known.t > 124.0 && !known.sealed.is_step()));
        assert!(first_answer_s(&played, "b", 124.0) < 154.0);
    }
}

#[test]
fn a_swarm_whose_holders_are_all_wiped_goes_on_from_a_later_state() {
    let events = "{ at_s = 44, do = 'quit', class = 'b', share = 1.0, for_s = 6 },
                  { at_s = 44.1, do = 'wipe', class = 'a', share = 1.0, for_s = 1 }";
    let story = Story { classes: &[("a", 5, 4.0), ("b", 15, 4.0)], events, interventions: &[], calm_s: 51.0 };
    for played in story.play(None) {
        assert!(keeps(&played, "b", 40.0));
    }
}

/// A blackout from which only so many of the five holders come back. Most of the others are off again from
/// `again_s`, for 25 s.
fn blackout_without_holders(
    back: usize,
    samples_per_s: u32,
    again_s: u32,
    interventions: &[(f64, Intervention)],
) -> Played {
    let text = "
        seed = 1
        duration_s = 260
        run = { target_samples = 240, padding_mb = 0.1, checkpoint_every = 1000 }
        class = [{ name = 'holder', count = 5, samples_per_s = 4, up_mbit = 50, latency_ms = 10 },
                 { name = 'few', count = 0, spare = 3, samples_per_s = 4, up_mbit = 50, latency_ms = 10 },
                 { name = 'most', count = 0, spare = 12, samples_per_s = 4, up_mbit = 50, latency_ms = 10 }]
        event = [{ at_s = 15, do = 'join', class = 'few', count = 3 },
                 { at_s = 15, do = 'join', class = 'most', count = 12 },
                 { at_s = 100, do = 'kill', class = 'holder', count = GONE },
                 { at_s = 100.01, do = 'kill', share = 1.0, for_s = 5 },
                 { at_s = AGAIN, do = 'kill', class = 'most', share = 1.0, for_s = 25 }]";
    let text = text.replace("GONE", &(5 - back).to_string()).replace("per_s = 4", &format!("per_s = {samples_per_s}"));
    let scenario = Scenario::parse(&text.replace("AGAIN", &again_s.to_string()), &[]).unwrap();
    let played = sim::play(&scenario, &Options { interventions: interventions.to_vec(), ..Options::default() });
    assert!(played.report.passed(), "{}", played.report);
    played
}

#[test]
fn a_swarm_without_over_a_hundred_backed_epochs_says_so_until_the_organiser_recovers() {
    let played = blackout_without_holders(0, 40, 140, &[(245.0, Intervention::Recovery)]);
    assert!(first_answer_s(&played, "few", 100.02) > 245.0);
    let is_theirs = |line: &&Line| line.t < 245.0 && line.peer.as_ref().is_some_and(|peer| peer.starts_with("few"));
    let mut waits = played.lines.iter().filter(is_theirs).filter(|line| matches!(line.entry, Entry::Waiting { .. }));
    let last = waits.next_back().expect("it waits");
    assert!(last.t < 185.0 && last.entry == Entry::Waiting { wait: Some(Wait::Backed) }, "{last:?}");
    let mut ends = played.lines.iter().filter(|line| matches!(line.entry, Entry::Waiting { wait: None }));
    assert_eq!(ends.find(|line| (165.0..245.0).contains(&line.t)).map(|line| line.t), None, "a wait has lapsed");
}

#[test]
fn a_swarm_without_fewer_backed_epochs_goes_on_within_a_minute_after_its_quorum_is_back() {
    let answer_s = first_answer_s(&blackout_without_holders(0, 4, 120, &[]), "few", 100.02);
    assert!((185.0..205.0).contains(&answer_s), "{answer_s}");
}

#[test]
fn a_peer_says_that_it_waits_for_as_long_as_a_quorum_that_came_back_later_does() {
    let played = blackout_without_holders(1, 4, 120, &[]);
    let answer_s = first_answer_s(&played, "few", 100.02);
    let mut ends = played.lines.iter().filter(|line| matches!(line.entry, Entry::Waiting { wait: None }));
    assert!(answer_s > 185.0 && ends.all(|line| line.t < 145.0 || line.t > answer_s - 10.0), "{answer_s}");
}

#[test]
fn holders_that_are_wiped_in_turn_lose_nothing() {
    let events = "{ at_s = 30, do = 'wipe', pick = 'holder', for_s = 1, every_s = 2, until_s = 40 },
                  { at_s = 42, do = 'kill', share = 1.0, for_s = 5 }";
    Story { classes: &[("a", 20, 4.0)], events, interventions: &[], calm_s: 48.0 }.play(None);
}

#[test]
fn the_epochs_that_a_rollback_undid_stay_undone_after_a_restart() {
    let events = "{ at_s = 99, do = 'sleep', class = 'b', share = 1.0, for_s = 14 },
                  { at_s = 110, do = 'kill', share = 1.0, for_s = 5 }";
    let interventions = &[(100.0, Intervention::Rollback { back: 2 })];
    for played in (Story { classes: &[("a", 6, 8.0), ("b", 2, 8.0)], events, interventions, calm_s: 116.0 }).play(None)
    {
        assert!(keeps(&played, "a", 20.0) && !keeps(&played, "a", 99.0));
    }
}

#[test]
fn voters_that_hand_over_while_cut_off_from_a_recovery_yield_to_it() {
    let events = "{ at_s = 20, do = 'partition', class = 'a', share = 1.0, for_s = 100 }";
    let interventions = &[(40.0, Intervention::Recovery)];
    for played in
        (Story { classes: &[("a", 8, 10.0), ("b", 3, 16.0)], events, interventions, calm_s: 121.0 }).play(None)
    {
        let history = History::of(&played.lines);
        assert!(history.anchors(40.0..=120.0).iter().any(|(_, anchor)| anchor.era == 0 && anchor.voters.len() == 8));
        assert!(keeps(&played, "b", 120.0) && !keeps(&played, "a", 120.0));
    }
}

#[test]
fn a_swarm_that_has_lost_its_quorum_says_so_and_saves_again_after_a_recovery() {
    let events =
        "{ at_s = 30, do = 'kill', class = 'b', share = 1.0 }, { at_s = 30.1, do = 'kill', share = 1.0, for_s = 5 }";
    let story = Story { classes: &[("a", 4, 10.0), ("b", 6, 10.0)], events, interventions: &[], calm_s: 36.0 };
    for played in story.play(Some(Limit::NoQuorum)) {
        assert!(played.lines.iter().any(|line| line.entry == Entry::Waiting { wait: Some(Wait::Quorum) }));
        assert!(keeps(&played, "a", 25.0));
    }
    // Five of ten meet every quorum with one to spare, but the other five could have been given a warrant.
    for played in (Story { classes: &[("a", 5, 10.0), ("b", 5, 10.0)], ..story }).play(Some(Limit::NoQuorum)) {
        assert!(played.lines.iter().any(|line| line.entry == Entry::Waiting { wait: Some(Wait::Quorum) }));
        assert!(keeps(&played, "a", 25.0));
    }
}

#[test]
fn a_swarm_that_has_lost_every_state_begins_again_only_on_the_organisers_word() {
    let events = "{ at_s = 40, do = 'corrupt', share = 1.0, for_s = 5 }";
    for played in
        (Story { classes: &[("a", 6, 10.0)], events, interventions: &[], calm_s: 46.0 }).play(Some(Limit::NoState))
    {
        assert!(first_answer_s(&played, "a", 41.0) > 106.0);
    }
}

#[test]
fn a_log_that_old_disks_have_forked_is_made_one_again_by_a_recovery() {
    let events = "{ at_s = 60, do = 'restore', class = 'a', share = 1.0, age_s = 40, for_s = 1 },
                  { at_s = 60.1, do = 'kill', share = 1.0, for_s = 100 }";
    Story { classes: &[("a", 6, 10.0), ("b", 2, 10.0)], events, interventions: &[], calm_s: 161.0 }
        .play(Some(Limit::Forked));
}

#[test]
fn saving_goes_on_where_holders_had_filled_up_with_different_checkpoints_or_are_always_an_epoch_apart() {
    crate::pinned::replay(&[10_114_184, 10_105_506, 10_108_534, 10_105_350]);
}

#[test]
fn old_papers_of_a_round_that_has_ended_do_not_let_a_wiped_swarm_begin_again() {
    crate::pinned::replay(&[10_109_187]);
}

#[test]
fn an_anchor_that_was_held_up_by_a_cut_backs_nobody_when_that_heals() {
    crate::pinned::replay(&[10_200_650]);
}

#[test]
fn a_peer_that_sleeps_through_a_few_epochs_in_two_seconds_does_not_call_an_old_one_backed() {
    let events = "{ at_s = 10, do = 'sleep', during = 'applying', for_s = 2.5, every_s = 6, until_s = 60 }";
    Story { classes: &[("a", 8, 100.0)], events, interventions: &[], calm_s: 70.0 }.play(None);
}

#[test]
fn saving_goes_on_where_checkpoints_come_faster_than_the_disks_write_them() {
    crate::pinned::replay(&[10_247_724]);
}

#[test]
fn a_member_that_always_checks_in_after_its_rounds_anchor_is_made_is_backed() {
    crate::pinned::replay(&[10_247_940]);
}

#[test]
fn a_damaged_update_from_before_the_start_is_not_reported_as_journaled() {
    crate::pinned::replay(&[10_266_630]);
}

/// The run is played once to find the moment, and then again with the fault.
#[test]
fn a_leader_that_dies_as_it_calls_a_checkpoint_saved_does_not_come_back_below_it() {
    let play = |seed: u64, faults: &str| {
        let text = format!(
            "seed = {seed}
            duration_s = 200
            run = {{ target_samples = 120, padding_mb = 0.1, checkpoint_every = 8 }}
            class = [{{ name = 'leader', count = 1, samples_per_s = 6, up_mbit = 50, latency_ms = 10 }},
                     {{ name = 'mates', count = 4, samples_per_s = 6, up_mbit = 50, latency_ms = 10, reachable = false }},
                     {{ name = 'apart', count = 1, samples_per_s = 6, up_mbit = 50, latency_ms = 10, reachable = false }}]
            event = [{{ at_s = 30, do = 'partition', class = 'apart', for_s = 50 }}, {faults}]"
        );
        sim::play(&Scenario::parse(&text, &[]).unwrap(), &Options::default())
    };
    for seed in 1..7 {
        let is_told =
            |line: &Line| matches!(line.entry, Entry::ToldSaved { .. }) && line.peer.as_deref() == Some("leader-0");
        let told_s = play(seed, "").lines.iter().find(|line| line.t > 35.0 && is_told(line)).unwrap().t;
        // Events fire on whole milliseconds.
        let at_s = ((told_s * 1000.0).floor() + 1.0) / 1000.0;
        let faults = format!(
            "{{ at_s = {at_s}, do = 'corrupt', class = 'leader', for_s = 40 }},
             {{ at_s = {at_s}, do = 'kill', class = 'mates', share = 1.0, for_s = 90 }}"
        );
        let played = play(seed, &faults);
        let mut told = played.lines.iter().filter(|line| line.t >= told_s && is_told(line));
        let (before, after) = (told.next().unwrap(), told.next().unwrap());
        assert_eq!((before.t, &before.entry), (told_s, &after.entry), "seed {seed}: its disk did not know");
        assert!(played.report.passed(), "seed {seed}: {}", played.report);
    }
}

#[test]
fn a_peer_calls_nothing_saved_that_it_cannot_write_down() {
    let events = "{ at_s = 30, do = 'fill', class = 'b', for_s = 40 }";
    for played in
        (Story { classes: &[("a", 6, 10.0), ("b", 1, 10.0)], events, interventions: &[], calm_s: 71.0 }).play(None)
    {
        let told = |peer: &str, during_s: std::ops::Range<f64>| {
            let own =
                played.lines.iter().filter(|line| line.peer.as_deref() == Some(peer) && during_s.contains(&line.t));
            own.filter(|line| matches!(line.entry, Entry::ToldSaved { .. })).count()
        };
        assert!(told("a-0", 31.0..70.0) > 0 && told("b-0", 70.0..75.0) > 0);
        assert_eq!(told("b-0", 31.0..70.0), 0);
    }
}
