//! Deaths, freezes and lesser troubles in the middle of a round.

use std::ops::Range;

use swarmstep_lab::recompute::recompute;
use swarmstep_lab::record::{Entry, Exit, Line, Name};
use swarmstep_lab::scenario::{Activity, Deed, Scenario};
use swarmstep_lab::standin::StandIn;
use swarmstep_protocol::Refusal;

use crate::run::{Absence, Run};

played_both_ways! {
    a_death_at_any_step_costs_a_moment_and_no_epoch: "kill-each-step",
    a_freeze_at_any_step_costs_a_moment_and_no_epoch: "freeze-each-step",
    two_failures_in_one_round_cost_no_epoch: "two-at-once",
    a_decider_that_wakes_with_an_old_proposal_changes_nothing: "stale-decider",
    any_peer_may_go_at_any_moment: "every-moment",
    slow_moved_skewed_and_poisoned_peers_do_no_harm: "every-nuisance",
    keepers_that_die_cost_their_shards_states_and_nothing_else: "keepers-die",
}

const STEPS: [Activity; 4] = [Activity::Contributing, Activity::Reducing, Activity::Proposing, Activity::Voting];
/// Below the 13 s after which a round is given up, and above the 3 s of silence that a freeze takes to show.
const MOMENT_S: f64 = 10.0;

/// Whether it had only just been seen at this. A real peer may have finished by the time that the signal lands.
fn was_doing(run: &Run, absence: &Absence, activity: Activity) -> bool {
    let last = |on| run.lines_of(absence.peer, &absence.before_s()).rfind(|l| l.entry == Entry::Doing { activity, on });
    last(true).is_some_and(|began| {
        last(false).is_none_or(|ended| ended.t <= began.t || absence.during_s.start - ended.t < 0.25)
    })
}

fn assert_struck_at(run: &Run, activities: &[Activity]) {
    for &activity in activities {
        assert!(run.absences().iter().any(|absence| was_doing(run, absence, activity)), "nobody went {activity:?}");
    }
}

/// Those who were never away kept every epoch that they applied, and those who were are counted again.
fn assert_nothing_lost(run: &Run) {
    let (absences, kept) = (run.absences(), run.final_history());
    for peer in run.survivors() {
        let back_s = absences.iter().rfind(|absence| absence.peer == peer).map(Absence::after_s);
        match back_s {
            Some(back_s) => assert!(run.has_counted(peer, &back_s), "{peer} never counts again"),
            None => assert!(run.applied(peer, &(0.0..f64::MAX)).iter().all(|seal| kept.contains(seal)), "{peer}"),
        }
    }
}

/// Only virtual time says anything of the protocol's speed.
fn assert_no_long_wait(run: &Run) {
    assert!(!run.is_simulated() || run.report.epoch_s.max < MOMENT_S, "{}", run.report);
}

fn a_death_at_any_step_costs_a_moment_and_no_epoch(run: &Run) {
    assert_struck_at(run, &STEPS);
    assert_nothing_lost(run);
    assert_no_long_wait(run);
}

fn a_freeze_at_any_step_costs_a_moment_and_no_epoch(run: &Run) {
    a_death_at_any_step_costs_a_moment_and_no_epoch(run);
    for absence in run.absences() {
        assert!(run.sealed(&absence.during_s) > 0, "the swarm waited for {absence:?}");
    }
}

fn two_failures_in_one_round_cost_no_epoch(run: &Run) {
    let absences = run.absences();
    assert!(absences.windows(2).any(|pair| run.sealed(&(pair[0].during_s.start..pair[1].during_s.start)) == 0));
    assert_struck_at(run, &STEPS);
    assert_nothing_lost(run);
}

fn a_decider_that_wakes_with_an_old_proposal_changes_nothing(run: &Run) {
    for absence in run.absences() {
        assert!(was_doing(run, &absence, Activity::Voting), "{absence:?}");
        assert!(run.sealed(&absence.during_s) >= 2, "the swarm did not leave {absence:?} behind");
    }
    assert_nothing_lost(run);
}

fn any_peer_may_go_at_any_moment(run: &Run) {
    use Activity::{Applying, Averaging, CatchingUp, Checkpointing, Matching, Serving};
    assert_struck_at(run, &[Matching, Averaging, Applying, Checkpointing, Serving, CatchingUp]);
    for how in [Exit::Quit, Exit::Kill, Exit::Sleep, Exit::Wipe, Exit::Corrupt] {
        assert!(run.absences().iter().any(|absence| absence.how == how), "no {how:?}");
    }
    assert_nothing_lost(run);
}

/// Whether a peer's link was throttled when a span began, and it then cut nothing that it had computed in the span.
fn was_too_slow_to_offer(run: &Run, peer: &Name, during_s: &Range<f64>) -> bool {
    // A simulated batch is poisoned as it begins, and takes longer than this. A real one is poisoned as it ends.
    const BATCH_S: f64 = 0.2;
    let throttling = |line: &Line| match line.entry {
        Entry::Disturbed { deed: Deed::Throttle, on, .. } => Some(on),
        _ => None,
    };
    let was_throttled =
        run.lines_of(peer, &(f64::MIN..during_s.start)).fold(false, |on, line| throttling(line).unwrap_or(on));
    let state_of = |line: &Line| match line.entry {
        Entry::Applied { state, .. } | Entry::CaughtUp { state, .. } => Some(state),
        _ => None,
    };
    let held: Vec<_> = run.lines_of(peer, &(f64::MIN..during_s.end)).filter_map(state_of).collect();
    let may_be_poisoned = |line: &Line| {
        matches!(&line.entry,
    Entry::Offered(offer) if line.t < during_s.end || offer.on_states.iter().any(|state| held.contains(state)))
    };
    // That of a slowed peer takes longer, until it has its speed again.
    let speeds = || {
        run.lines_of(peer, &(f64::MIN..f64::MAX)).filter_map(|line| match line.entry {
            Entry::Disturbed { deed: Deed::Slow, samples_per_s, .. } => Some((line.t, samples_per_s?)),
            _ => None,
        })
    };
    let (before, after) = (speeds().rfind(|it| it.0 < during_s.start), speeds().find(|it| it.0 >= during_s.start));
    let slowed_s = before.zip(after).map(|(slow, usual)| (BATCH_S * usual.1 / slow.1).min(usual.0 - during_s.start));
    let from_s = during_s.start + if run.is_simulated() { slowed_s.unwrap_or(0.0).max(BATCH_S) } else { 0.0 };
    was_throttled && !run.lines_of(peer, &(from_s..f64::MAX)).any(may_be_poisoned)
}

fn slow_moved_skewed_and_poisoned_peers_do_no_harm(run: &Run) {
    for line in &run.lines {
        let (Entry::Disturbed { deed, on: true, .. }, Some(peer)) = (&line.entry, &line.peer) else { continue };
        let is_end = |entry: &Entry| matches!(entry, Entry::Disturbed { deed: ended, on: false, .. } if ended == deed);
        let end = run.lines_of(peer, &(line.t..f64::MAX)).find(|later| is_end(&later.entry));
        let during_s = line.t..end.map_or(line.t, |end| end.t);
        assert!(during_s.is_empty() || run.sealed(&during_s) > 0, "{deed} on {peer} held up the swarm");
        if *deed == Deed::Poison {
            let refused = run.refusals(Refusal::UnsoundGradient).any(|refusal| refusal.peer == line.peer);
            assert!(refused || was_too_slow_to_offer(run, peer, &during_s), "{peer}");
            assert!(run.refusals(Refusal::UnsoundGradient).any(|refusal| during_s.contains(&refusal.t)), "{peer}");
        }
        let has_left = run.absences().iter().any(|absence| absence.peer == peer);
        assert!(has_left || run.has_counted(peer, &(during_s.end..f64::MAX)), "{peer} never counts after {deed}");
    }
    assert!(run.report.loss.is_none_or(|loss| loss.last < loss.first), "{}", run.report);
}

/// One process that takes only the sealed steps gets the same bits, so no other step has left a trace in a keeper.
fn keepers_that_die_cost_their_shards_states_and_nothing_else(run: &Run) {
    assert_struck_at(run, &[Activity::Reducing]);
    assert!(run.report.shard_resets > Some(0), "{}", run.report);
    if let Some(loss) = run.report.loss {
        let scenario = Scenario::parse(include_str!("../../../../scenarios/faults/keepers-die.toml"), &[]).unwrap();
        let recomputed = recompute(&StandIn::of(&scenario), &run.lines).unwrap();
        assert_eq!(recomputed.mismatches, []);
        assert!(recomputed.hashes_compared > 4 * run.report.epochs && loss.last < loss.first, "{}", run.report);
    } else {
        assert!(run.is_simulated());
    }
}
