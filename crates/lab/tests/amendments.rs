//! Amendments in simulated swarms. The simulator's audit holds every step of every peer to the settings that are due.

use swarmstep_lab::record::{Entry, History, Sealed};
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Intervention, Options, Played};
use swarmstep_protocol::{Change, Halt};
use swarmstep_tensor::{Codec, Decay};

fn amend(at_s: f64, change: Change, ahead: u64) -> (f64, Intervention) {
    (at_s, Intervention::Amend { change, ahead })
}

/// With and without Muon, and with one state in memory and with two.
fn plays(every: u64, events: &str, duration_s: u32, plan: &[(f64, Intervention)]) -> Vec<Played> {
    let play = |seed: u64| {
        let optimizer = if seed < 2 { "muon" } else { "adamw" };
        let text = format!(
            "seed = {seed}\nduration_s = {duration_s}\nevent = [{events}]
            run = {{ target_samples = 120, padding_mb = 0.1, checkpoint_every = {every}, padding_optimizer = '{optimizer}' }}
            class = [{{ name = 'home', count = 7, samples_per_s = 6, up_mbit = 50, latency_ms = 10 }}]"
        );
        let options =
            Options { interventions: plan.to_vec(), one_state: seed % 2 == 1, encodes: true, ..Options::default() };
        let played = sim::play(&Scenario::parse(&text, &[]).unwrap(), &options);
        let is_sound = played.halt.is_none() && played.report.violations.is_empty();
        assert!(is_sound && played.report.events_missed.is_empty(), "seed {seed}: {:?} {}", played.halt, played.report);
        played
    };
    (0..4).map(play).collect()
}

/// The seals of the last history, newest first.
fn seals(played: &Played) -> Vec<Sealed> {
    let history = History::of(&played.lines);
    history.ancestry(history.last().pop().unwrap().sealed.seal).map(|known| known.sealed.clone()).collect()
}

fn is_saved(played: &Played, seal: &Sealed) -> bool {
    let is_it = |entry: &Entry| matches!(entry, Entry::Saved { state, .. } if Some(*state) == seal.resulting_state());
    played.lines.iter().any(|line| is_it(&line.entry))
}

#[test]
fn a_change_that_is_named_ahead_costs_no_epoch() {
    let plan = [amend(10.0, Change::PeakRate(0.01), 3), amend(25.0, Change::Codec(Codec::Int8), 3)];
    for played in plays(2, "", 60, &plan) {
        let seals = seals(&played);
        assert!(seals[0].amendments == 2 && seals[0].closed > 12);
        assert!(seals.iter().filter(|seal| seal.amendments > 0).all(Sealed::is_step));
    }
}

#[test]
fn a_run_that_halts_between_two_checkpoints_saves_its_last_state() {
    let cool_down = Change::Curve { warmup_steps: 0, decay: Decay::linear(6, 3, 0.0) };
    for change in [Change::Halt(Some(Halt::Paused)), Change::Halt(Some(Halt::Ended)), cool_down] {
        for played in plays(1000, "", 80, &[amend(8.0, change, 1)]) {
            let last = &seals(&played)[0];
            assert!(
                if change == cool_down { last.closed == 9 } else { last.closed < 7 },
                "{change:?}: {}",
                last.closed
            );
            assert!(is_saved(&played, last), "{change:?}");
        }
    }
}

/// A state takes four epochs to write, so the holders leave most checkpoints out.
#[test]
fn a_run_that_ends_on_a_checkpoint_that_slow_disks_left_out_saves_it() {
    let text = "seed = 1\nduration_s = 130
        run = { target_samples = 120, padding_mb = 1200, padding_optimizer = 'adamw', codec = 'rot1-1', checkpoint_every = 1 }
        class = [{ name = 'lab', count = 5, samples_per_s = 8, up_mbit = 10000, down_mbit = 10000, latency_ms = 1 }]";
    for at_s in [50.0, 53.0, 56.0] {
        let stop = format!("event = [{{ at_s = {at_s}, do = 'slow', count = 5, factor = 1000 }}]");
        let options = Options {
            interventions: vec![amend(at_s + 4.0, Change::Halt(Some(Halt::Ended)), 1)],
            ..Options::default()
        };
        let played = sim::play(&Scenario::parse(&format!("{text}\n{stop}"), &[]).unwrap(), &options);
        let last = &seals(&played)[0];
        assert!(!last.is_step() && last.amendments == 1 && last.closed > 8, "the end is a skip");
        assert!(is_saved(&played, last), "update {}", last.closed);
    }
}

#[test]
fn a_paused_run_goes_on_when_it_is_resumed() {
    let plan = [amend(8.0, Change::Halt(Some(Halt::Paused)), 1), amend(150.0, Change::Halt(None), 1)];
    for played in plays(2, "", 180, &plan) {
        let steps_under = |count| seals(&played).iter().filter(|it| it.is_step() && it.amendments == count).count();
        assert!(steps_under(1) <= 1 && steps_under(2) >= 6, "{} and {}", steps_under(1), steps_under(2));
    }
}

#[test]
fn the_first_step_after_a_rollback_is_under_the_amendments_that_came_after_its_checkpoint() {
    let plan = [amend(40.0, Change::PeakRate(0.01), 1), (44.0, Intervention::Rollback { back: 2 })];
    for played in plays(2, "", 90, &plan) {
        let (after, before): (Vec<_>, Vec<_>) = seals(&played).into_iter().partition(|seal| seal.rollback.is_some());
        assert!(before.iter().all(|seal| seal.amendments == 0), "the checkpoint is from before the amendment");
        assert!(after.len() > 4 && after.iter().filter(|seal| seal.is_step()).all(|seal| seal.amendments == 1));
    }
}

#[test]
fn a_rival_list_that_returns_at_a_rollback_takes_no_confirmed_amendments_place() {
    let plan = [
        (1.0, Intervention::Rival),
        amend(40.0, Change::PeakRate(0.01), 1),
        (70.0, Intervention::Rollback { back: 5 }),
    ];
    for played in plays(2, "{ at_s = 30, do = 'partition', count = 2, for_s = 40 }", 140, &plan) {
        let history = History::of(&played.lines);
        assert!(
            played.lines.iter().any(|it| matches!(&it.entry, Entry::Sealed(seal) if seal.amendments > 1)),
            "no rival"
        );
        assert_eq!(history.last().pop().unwrap().sealed.amendments, 1);
    }
}

#[test]
fn a_cool_down_begins_again_after_a_rollback_and_a_withdrawn_pause_stays_withdrawn() {
    let plan = [
        amend(10.0, Change::Halt(Some(Halt::Paused)), 6),
        amend(14.0, Change::Withdraw(0), 2),
        amend(40.0, Change::CoolDown { steps: 7, final_rate: 0.0 }, 1),
        (44.0, Intervention::Rollback { back: 2 }),
    ];
    for played in plays(2, "", 120, &plan) {
        let seals = seals(&played);
        assert_eq!(seals.iter().filter(|seal| seal.is_step() && seal.rollback.is_some()).count(), 7);
        assert!(is_saved(&played, &seals[0]));
    }
}

#[test]
fn storms_with_amendments_break_no_promise_and_lose_none() {
    // In 96 and 208 a skip left a straggler two epochs behind. In 205 a peer on an old disk stayed in a pause that was over.
    crate::pinned::replay(&[1_000_000_000_096, 1_000_000_000_205, 1_000_000_000_208]);
}

/// The links set the pace, so the quick trainer counts epochs faster alone than the swarm does.
#[test]
#[should_panic(expected = "known issue WRONG 2260")]
fn a_branch_that_is_lost_uses_up_none_of_the_epochs_before_a_planned_end() {
    let text = "seed = 1\nduration_s = 200
        event = [{ at_s = 30, do = 'partition', class = 'quick', count = 1, for_s = 50 }]
        run = { target_samples = 120, padding_mb = 0.5, checkpoint_every = 5 }
        class = [{ name = 'home', count = 4, samples_per_s = 20, up_mbit = 4, latency_ms = 10 },
                 { name = 'quick', count = 1, samples_per_s = 200, up_mbit = 4, latency_ms = 10 }]";
    let interventions = vec![amend(15.0, Change::Halt(Some(Halt::Ended)), 50)];
    let played = sim::play(&Scenario::parse(text, &[]).unwrap(), &Options { interventions, ..Options::default() });
    let last = &seals(&played)[0];
    assert!(played.report.violations.is_empty() && last.amendments == 1 && last.epoch > 50, "{}", played.report);
    assert!(
        last.closed + 5 > last.epoch,
        "known issue WRONG 2260: it ends at {} after {} updates",
        last.epoch,
        last.closed
    );
}
