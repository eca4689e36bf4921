//! Draws the faults that a seed has only if they are asked for. Each kind has a random stream of its own, so the seed
//! keeps all its other faults.

use std::fmt;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::WAITING_S;
use super::night::AT_ONCE_S;
use crate::fuzz::{Case, rounded, spread, swarm, weighted};
use crate::scenario::{Deed, Event, Pick, Scenario};

/// A kind of fault that can be added to any seed's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Extra {
    /// Peers come back with an empty folder, and so with a new key.
    EmptyFolders,
    /// Peers come back with old disks, as snapshots or copied back, often while the others are away.
    OldDisks,
    /// Disks have no room for new files, while the mark can still be overwritten.
    FullDisks,
    /// Disks hang.
    HungDisks,
    /// One read of a sound file fails, mostly the first after a restart.
    FailedReads,
    /// Pairs of peers cannot reach each other.
    BrokenPairs,
}

impl Extra {
    /// Every kind.
    pub const ALL: [Self; 6] =
        [Self::EmptyFolders, Self::OldDisks, Self::FullDisks, Self::HungDisks, Self::FailedReads, Self::BrokenPairs];
}

impl fmt::Display for Extra {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl Case {
    /// Adds faults of this kind. The calm begins later if they need the time.
    pub fn add(&mut self, extra: Extra) {
        let Some(calm) = &mut self.options.calm else { return };
        let rng = &mut self.scenario.stream("extra", extra as u64);
        let may_forget = !are_founders_gone(&self.scenario);
        let dialable = swarm::online(&self.scenario, |class| class.reachable);
        let mut events = Vec::new();
        for _ in 0..weighted(rng, &[(3, 1), (2, 2), (1, 4)]) {
            let at_s = rounded(rng.random_range(0.0..calm.last_strike_s - WAITING_S));
            match extra {
                Extra::EmptyFolders | Extra::OldDisks | Extra::FullDisks if !may_forget => {}
                Extra::EmptyFolders => events.extend(lost_disks(rng, Event::new(at_s, Deed::Empty))),
                Extra::OldDisks => {
                    let (age_s, by_copy) = (Some(spread(rng, 2.0..at_s + 5.0)), Some(rng.random_bool(0.3)));
                    events.extend(lost_disks(rng, Event { age_s, by_copy, ..Event::new(at_s, Deed::Restore) }));
                }
                Extra::FullDisks => events.extend(burdened_disks(rng, Event::new(at_s, Deed::Quota), 0.3)),
                Extra::HungDisks => events.extend(burdened_disks(rng, Event::new(at_s, Deed::Stall), 0.3)),
                Extra::FailedReads => events.extend(burdened_disks(rng, Event::new(at_s, Deed::Misread), 0.8)),
                // With fewer, a broken pair may leave somebody no way to the others.
                Extra::BrokenPairs if dialable < 3 => {}
                Extra::BrokenPairs => {
                    let (count, for_s) = (weighted(rng, &[(3, 2), (1, 6)]), spread(rng, 10.0..200.0));
                    events.push(Event { count: Some(count), for_s: Some(for_s), ..Event::new(at_s, Deed::Sever) });
                }
            }
        }
        let longest_s = events.iter().filter_map(|event| event.for_s).fold(0.0, f64::max);
        let delay_s = ((calm.last_strike_s + longest_s).ceil() + 2.0 - calm.from_s).max(0.0);
        for returning in self.scenario.events.iter_mut().filter(|event| event.at_s == calm.from_s) {
            returning.at_s += delay_s;
        }
        calm.from_s += delay_s;
        self.scenario.duration_s += delay_s;
        self.scenario.events.extend(events);
    }
}

/// Whether all whom the invitation names are killed for good, so that no disk may forget the other addresses.
fn are_founders_gone(scenario: &Scenario) -> bool {
    let named = scenario.enrol().iter().filter(|peer| peer.bootstrap).count();
    let kills_all = |event: &Event| (event.deed, event.pick, event.count) == (Deed::Kill, Pick::Bootstrap, Some(named));
    scenario.events.first().is_some_and(|event| kills_all(event) && event.for_s.is_none())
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
