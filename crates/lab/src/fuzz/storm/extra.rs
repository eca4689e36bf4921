//! Draws the faults of disks and connections that a case has as features.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::night::AT_ONCE_S;
use super::{Founders, WAITING_S};
use crate::fuzz::{Feature, rounded, spread, swarm, weighted};
use crate::scenario::{Deed, Event, Pick, Scenario};
use crate::sim::Calm;

/// Adds a feature's faults, if it has any. The calm begins later if they need the time.
pub(super) fn add(scenario: &mut Scenario, calm: &mut Calm, feature: Feature, founders: Founders) {
    let (rng, may_forget) = (&mut feature.stream(scenario.seed), founders != Founders::AllGone);
    let dialable = swarm::online(scenario, |class| class.reachable);
    let mut events = Vec::new();
    for _ in 0..weighted(rng, &[(3, 1), (2, 2), (1, 4)]) {
        let at_s = rounded(rng.random_range(0.0..calm.last_strike_s - WAITING_S));
        match feature {
            Feature::EmptyFolders if may_forget => events.extend(lost_disks(rng, Event::new(at_s, Deed::Empty))),
            Feature::OldDisks if may_forget => {
                let (age_s, by_copy) = (Some(spread(rng, 2.0..at_s + 5.0)), Some(rng.random_bool(0.3)));
                events.extend(lost_disks(rng, Event { age_s, by_copy, ..Event::new(at_s, Deed::Restore) }));
            }
            Feature::FullDisks if may_forget => events.extend(burdened_disks(rng, Event::new(at_s, Deed::Quota), 0.3)),
            Feature::HungDisks => events.extend(burdened_disks(rng, Event::new(at_s, Deed::Stall), 0.3)),
            Feature::FailedReads => events.extend(burdened_disks(rng, Event::new(at_s, Deed::Misread), 0.8)),
            // With fewer, a broken pair may leave somebody no way to the others.
            Feature::BrokenPairs if dialable >= 3 => {
                let (count, for_s) = (weighted(rng, &[(3, 2), (1, 6)]), spread(rng, 10.0..200.0));
                events.push(Event { count: Some(count), for_s: Some(for_s), ..Event::new(at_s, Deed::Sever) });
            }
            _ => return,
        }
    }
    let longest_s = events.iter().filter_map(|event| event.for_s).fold(0.0, f64::max);
    let delay_s = ((calm.last_strike_s + longest_s).ceil() + 2.0 - calm.from_s).max(0.0);
    for returning in scenario.events.iter_mut().filter(|event| event.at_s == calm.from_s) {
        returning.at_s += delay_s;
    }
    calm.from_s += delay_s;
    scenario.duration_s += delay_s;
    scenario.events.extend(events);
}

/// One peer, some holders, or a share of all.
fn aimed(rng: &mut ChaCha8Rng, event: Event) -> Event {
    let (count, share, pick) = weighted(
        rng,
        &[
            (3, (Some(1), None, Pick::Random)),
            (2, (Some(1), None, Pick::Holder)),
            (2, (Some(3), None, Pick::Holder)),
            (2, (None, Some(0.35), Pick::Random)),
            (1, (None, Some(0.7), Pick::Random)),
        ],
    );
    Event { count, share, pick, ..event }
}

fn blackout(at_s: f64, for_s: f64) -> Event {
    Event { share: Some(1.0), for_s: Some(for_s), ..Event::new(rounded(at_s), Deed::Kill) }
}

/// Half of the time, those who lose their disks are back before anybody else.
fn lost_disks(rng: &mut ChaCha8Rng, loss: Event) -> Vec<Event> {
    let loss = aimed(rng, loss);
    let blackout = rng.random_bool(0.5).then(|| blackout(loss.at_s + AT_ONCE_S, spread(rng, 10.0..150.0)));
    [Event { for_s: Some(spread(rng, 0.5..10.0)), ..loss }].into_iter().chain(blackout).collect()
}

/// Many last for longer than the minute after which the others must be in step and saving. With this chance, everybody
/// is restarted meanwhile.
fn burdened_disks(rng: &mut ChaCha8Rng, burden: Event, restart_chance: f64) -> Vec<Event> {
    let burden = Event { for_s: Some(spread(rng, 10.0..200.0)), ..aimed(rng, burden) };
    let restart =
        rng.random_bool(restart_chance).then(|| blackout(burden.at_s + spread(rng, 0.2..8.0), spread(rng, 0.5..5.0)));
    [burden].into_iter().chain(restart).collect()
}
