//! Draws a schedule of faults, and the calm after it. The storm leaves a swarm that can physically find itself.

mod extra;
mod night;

use std::collections::BTreeSet;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::{Feature, rounded, spread, stream, swarm, weighted};
use crate::scenario::{Activity, Deed, Event, Pick, Scenario};
use crate::sim::{Calm, Intervention, Mischief, Options, Trick};

/// Beyond a few epochs' time, how long a swarm may take to get going again.
const PATIENCE_S: f64 = 180.0;
const PATIENCE_EPOCHS: f64 = 6.0;
/// The promise to catch up makes no exception for a thin uplink or a lying sole donor, so neither lasts a minute.
const HINDRANCE_S_MAX: f64 = 30.0;
/// Events that wait for a phase get a few more epochs to find one.
const WAITING_S: f64 = 30.0;
const SEVERAL_GROUPS_PEERS: usize = 49;

pub const PHASES: [Activity; 10] = {
    use Activity::*;
    [Matching, Averaging, Applying, Serving, CatchingUp, Checkpointing, Contributing, Reducing, Proposing, Voting]
};

/// What becomes of the peers that the invitation names, which decides what else a storm may do.
#[derive(Clone, Copy, PartialEq)]
enum Founders {
    /// Anybody may leave for good, but one of them is brought back for the calm.
    OneReturns,
    /// All but one are killed for good. Nothing else takes a dialable peer or its address for good.
    OneStays,
    /// All are killed for good, so peers have only the addresses that they remember. No disk forgets them.
    AllGone,
}

struct Drawing<'a> {
    rng: &'a mut ChaCha8Rng,
    scenario: &'a Scenario,
    founders: Founders,
    /// How many more dialable peers may move, with one of the invitation's addresses still good.
    moves_left: usize,
    /// Whether many may be gone for good.
    thinned: bool,
    lasts_s: f64,
    events: Vec<Event>,
    interventions: Vec<(f64, Intervention)>,
}

/// Gives a scenario its churn, its events and its duration. The options have the faults that it cannot name.
pub fn draw(scenario: &mut Scenario, features: &BTreeSet<Feature>) -> Options {
    let seed = scenario.seed;
    let [rng, tricks_rng, night_rng] = &mut ["storm", "tricks", "night"].map(|purpose| stream(seed, purpose));
    let enrolled = scenario.enrol();
    let named = enrolled.iter().filter(|peer| peer.bootstrap).count();
    let dialable = enrolled.iter().filter(|peer| peer.reachable && peer.online_at_start && !peer.is_stranger).count();
    let founders = weighted(
        rng,
        &[
            (8, Founders::OneReturns),
            (u32::from(named > 1), Founders::OneStays),
            (u32::from(dialable > 2 * named), Founders::AllGone),
        ],
    );
    for class in &mut scenario.classes {
        let may_churn = founders == Founders::OneReturns || (founders == Founders::OneStays && !class.reachable);
        class.stay_s = (may_churn && rng.random_bool(0.15)).then(|| spread(rng, 40.0..600.0));
    }
    let lasts_s = spread(rng, 30.0..150.0);
    let moves_left = if founders == Founders::OneReturns { named - 1 } else { 0 };
    let thinned = founders != Founders::OneReturns;
    let mut drawing = Drawing {
        rng,
        scenario,
        founders,
        moves_left,
        thinned,
        lasts_s,
        events: Vec::new(),
        interventions: Vec::new(),
    };
    if founders != Founders::OneReturns {
        let count = Some(if founders == Founders::AllGone { named } else { named - 1 });
        let event = Event { count, pick: Pick::Bootstrap, ..Event::new(drawing.moment(), Deed::Kill) };
        drawing.events.push(event);
    }
    for _ in 0..weighted(drawing.rng, &[(2, 1), (3, 2), (3, 3), (2, 5), (1, 8)]) {
        drawing.fault();
    }
    drawing.rng = tricks_rng;
    let tricks = weighted(drawing.rng, &[(5, 0), (3, 1), (1, 3)]);
    let mut mischief: Vec<_> = (0..tricks).map(|_| drawing.mischief(enrolled.len())).collect();
    drawing.rng = night_rng;
    drawing.night();
    let mut calm = drawing.calm(&mischief);

    // If many are gone, the slowest may be all that is left of a tenth of the swarm.
    let slowest = scenario.classes.iter().map(|class| class.samples_per_s).fold(f64::MAX, f64::min);
    let tenth = (enrolled.iter().filter(|peer| peer.online_at_start).count() / 10).max(1);
    let samples_per_s = if drawing.thinned { tenth as f64 * slowest } else { swarm::samples_per_s(scenario) };
    let epoch_s = scenario.run.target_samples as f64 / samples_per_s + 20.0;
    let Drawing { events, interventions, .. } = drawing;
    scenario.events = events;
    scenario.duration_s = (calm.from_s + PATIENCE_S + PATIENCE_EPOCHS * epoch_s).ceil();

    mischief.extend(slow_disks(enrolled.len(), calm, &mut stream(seed, "slow disks")));
    scenario.events.extend(handovers(enrolled.len(), calm, &mut stream(seed, "handovers")));
    if features.contains(&Feature::WrongSteps) {
        mischief.push(wrong_steps(enrolled.len(), calm, &mut Feature::WrongSteps.stream(seed)));
    }
    features.iter().for_each(|feature| extra::add(scenario, &mut calm, *feature, founders));
    for kill in scenario.events.iter_mut().filter(|event| event.deed == Deed::Kill) {
        if stream(seed, &format!("reboot at {}", kill.at_s)).random() {
            kill.deed = Deed::Reboot;
        }
    }
    Options { mischief, interventions, calm: Some(calm), ..Options::default() }
}

/// In one storm of four, some or all disks are slow for as long as it strikes.
fn slow_disks(enrolled: usize, calm: Calm, rng: &mut ChaCha8Rng) -> Option<Mischief> {
    let share = weighted(rng, &[(6, None), (1, Some(0.4)), (1, Some(1.0))])?;
    let machines = (0..enrolled).filter(|_| rng.random_bool(share)).collect();
    Some(Mischief { trick: Trick::SlowDisk, machines, during_s: 0.0..calm.last_strike_s })
}

/// Up to a quarter of the machines take wrong steps for a while.
fn wrong_steps(enrolled: usize, calm: Calm, rng: &mut ChaCha8Rng) -> Mischief {
    let count = rng.random_range(1..=enrolled.div_ceil(4)).min(enrolled / 4);
    let machines = rand::seq::index::sample(rng, enrolled, count).into_vec();
    let from_s = rounded(rng.random_range(0.0..calm.last_strike_s - HINDRANCE_S_MAX));
    Mischief { trick: Trick::WrongStep, machines, during_s: from_s..from_s + spread(rng, 5.0..HINDRANCE_S_MAX) }
}

/// In half of the swarms with several groups, deciders keep dying as they propose. Only there can a successor name
/// another set than the one that the owners have summed.
fn handovers(enrolled: usize, calm: Calm, rng: &mut ChaCha8Rng) -> Option<Event> {
    (enrolled >= SEVERAL_GROUPS_PEERS && rng.random_bool(0.5)).then(|| Event {
        count: Some(1),
        pick: Pick::Decider,
        during: Some(Activity::Proposing),
        for_s: Some(1.0),
        every_s: Some(spread(rng, 4.0..20.0)),
        until_s: Some(rounded(calm.last_strike_s - WAITING_S)),
        ..Event::new(0.0, Deed::Kill)
    })
}

impl Drawing<'_> {
    fn moment(&mut self) -> f64 {
        rounded(self.rng.random_range(0.0..self.lasts_s))
    }

    fn fault(&mut self) {
        let at_s = self.moment();
        let kinds = [
            (8, Self::strike as fn(&mut Self, f64)),
            (3, Self::double_strike),
            (4, Self::partition),
            (1, Self::exodus),
            (1, Self::blackout),
            (3, Self::burden),
            (2, Self::arrival),
        ];
        weighted(self.rng, &kinds)(self, at_s);
    }

    /// An event with a few victims, picked in any way and at any phase.
    fn aimed(&mut self, at_s: f64, deed: Deed) -> Event {
        let picks =
            [(6, Pick::Random), (2, Pick::Busiest), (3, Pick::Decider), (1, Pick::Holder), (1, Pick::Bootstrap)];
        Event {
            count: Some(weighted(self.rng, &[(6, 1), (2, 2), (1, 4)])),
            pick: weighted(self.rng, &picks),
            during: PHASES.choose(self.rng).copied().filter(|_| self.rng.random_bool(0.8)),
            for_s: Some(spread(self.rng, 0.3..70.0)),
            ..Event::new(at_s, deed)
        }
    }

    fn way_out(&mut self) -> Deed {
        let wipes = u32::from(self.founders != Founders::AllGone);
        weighted(
            self.rng,
            &[(4, Deed::Kill), (4, Deed::Sleep), (2, Deed::Quit), (wipes, Deed::Wipe), (1, Deed::Corrupt)],
        )
    }

    fn strike(&mut self, at_s: f64) {
        let deed = weighted(self.rng, &[(5, None), (1, Some(Deed::Partition))]).unwrap_or_else(|| self.way_out());
        let mut event = self.aimed(at_s, deed);
        if self.rng.random_bool(0.4) {
            (event.every_s, event.until_s) = (Some(spread(self.rng, 4.0..40.0)), Some(self.lasts_s));
        } else if deed != Deed::Partition && self.may_thin(0.2) {
            event.for_s = None;
        }
        self.events.push(event);
    }

    fn double_strike(&mut self, at_s: f64) {
        self.strike(at_s);
        self.strike(at_s);
    }

    fn partition(&mut self, at_s: f64) {
        let (share, islands) = weighted(
            self.rng,
            &[(3, (0.5, 1)), (2, (0.1, 1)), (2, (0.9, 1)), (1, (0.67, 2)), (1, (1.0, 5)), (1, (1.0, 200))],
        );
        let event = Event {
            share: Some(share),
            islands: Some(islands),
            one_way: Some(self.rng.random_bool(0.25)),
            for_s: Some(if self.rng.random_bool(0.25) {
                spread(self.rng, 100.0..400.0)
            } else {
                spread(self.rng, 2.0..100.0)
            }),
            ..Event::new(at_s, Deed::Partition)
        };
        self.events.push(event);
    }

    fn exodus(&mut self, at_s: f64) {
        let for_s = (!self.may_thin(0.5)).then(|| spread(self.rng, 5.0..200.0));
        let event = Event { share: Some(0.9), for_s, ..Event::new(at_s, self.way_out()) };
        self.events.push(event);
    }

    /// Everybody is switched off, and they come back all together or in two waves.
    fn blackout(&mut self, at_s: f64) {
        for share in weighted(self.rng, &[(1, &[1.0][..]), (1, &[0.5, 1.0][..])]) {
            let deed = weighted(self.rng, &[(4, Deed::Kill), (2, Deed::Quit), (1, Deed::Sleep)]);
            let for_s = Some(spread(self.rng, 1.0..90.0));
            self.events.push(Event { share: Some(*share), for_s, ..Event::new(at_s, deed) });
        }
    }

    fn burden(&mut self, at_s: f64) {
        let deed = weighted(self.rng, &[(3, Deed::Slow), (3, Deed::Throttle), (3, Deed::Poison), (1, Deed::Skew)]);
        let mut event = self.aimed(at_s, deed);
        match deed {
            Deed::Slow => event.factor = Some(spread(self.rng, 2.0..50.0)),
            Deed::Skew => event.by_s = Some(rounded(self.rng.random_range(-1e5..1e5))),
            Deed::Throttle => {
                event.up_mbit = Some(spread(self.rng, 0.2..5.0));
                event.down_mbit = self.rng.random_bool(0.5).then(|| spread(self.rng, 0.5..10.0));
                event.for_s = Some(spread(self.rng, 2.0..HINDRANCE_S_MAX));
            }
            _ => {}
        }
        if self.rng.random_bool(0.25) {
            (event.count, event.share) = (None, Some(weighted(self.rng, &[(2, 0.5), (1, 1.0)])));
            (event.pick, event.during) = (Pick::Random, None);
        }
        self.events.push(event);
    }

    /// Somebody turns up at a new address, or for the first time.
    fn arrival(&mut self, at_s: f64) {
        let undialable = self.scenario.classes.iter().find(|class| !class.reachable);
        let event = if self.founders == Founders::OneReturns && self.rng.random_bool(0.4) {
            let for_s = self.rng.random_bool(0.3).then(|| spread(self.rng, 1.0..60.0));
            Event { share: Some(weighted(self.rng, &[(1, 0.3), (1, 1.0)])), for_s, ..Event::new(at_s, Deed::Join) }
        } else if self.moves_left > 0 {
            self.moves_left -= 1;
            Event { count: Some(1), for_s: None, ..self.aimed(at_s, Deed::Readdress) }
        } else if let Some(class) = undialable {
            Event {
                class: Some(class.name.clone()),
                pick: Pick::Random,
                for_s: None,
                ..self.aimed(at_s, Deed::Readdress)
            }
        } else {
            return self.strike(at_s);
        };
        self.events.push(event);
    }

    /// Whether an event is to take its victims for good. Only one does.
    fn may_thin(&mut self, chance: f64) -> bool {
        let thins = !self.thinned && self.rng.random_bool(chance);
        self.thinned |= thins;
        thins
    }

    fn mischief(&mut self, enrolled: usize) -> Mischief {
        let fills = 2 * u32::from(self.founders != Founders::AllGone);
        let tricks = [
            (fills, Trick::FullDisk),
            (2, Trick::OldDisk),
            (3, Trick::WrongBytes),
            (3, Trick::Replay),
            (1, Trick::Flood),
        ];
        let trick = weighted(self.rng, &tricks);
        let most = match trick {
            Trick::OldDisk | Trick::Replay => enrolled,
            _ => enrolled.div_ceil(4),
        };
        let count = self.rng.random_range(1..=most);
        let mut machines = rand::seq::index::sample(self.rng, enrolled, count).into_vec();
        machines.sort_unstable();
        let from_s = self.moment();
        let during_s = match trick {
            // An old disk shows only at a restart, so there is one.
            Trick::OldDisk => {
                let (deed, for_s) =
                    (weighted(self.rng, &[(1, Deed::Kill), (1, Deed::Quit)]), Some(spread(self.rng, 0.3..10.0)));
                let share = Some(weighted(self.rng, &[(2, 0.4), (1, 1.0)]));
                self.events.push(Event { share, for_s, ..Event::new(from_s, deed) });
                0.0..self.lasts_s + 15.0
            }
            Trick::WrongBytes => from_s..from_s + spread(self.rng, 5.0..HINDRANCE_S_MAX),
            _ => from_s..from_s + spread(self.rng, 5.0..90.0),
        };
        Mischief { trick, machines, during_s }
    }

    /// Ends the churn, and once every fault is undone brings back those who are needed.
    fn calm(&mut self, mischief: &[Mischief]) -> Calm {
        let last_strike_s = self.lasts_s + WAITING_S;
        let undone_s = |event: &Event| last_strike_s + event.for_s.unwrap_or(0.0);
        let ends_s = self.events.iter().map(undone_s).chain(mischief.iter().map(|mischief| mischief.during_s.end));
        let from_s = ends_s.fold(last_strike_s, f64::max).ceil() + 2.0;
        self.events.push(Event::new(self.lasts_s, Deed::Calm));
        for class in self.scenario.classes.iter().filter(|class| class.stay_s.is_some()) {
            self.events.push(Event {
                share: Some(1.0),
                class: Some(class.name.clone()),
                ..Event::new(from_s, Deed::Join)
            });
        }
        if self.founders == Founders::OneReturns {
            self.events.push(Event { pick: Pick::Bootstrap, ..Event::new(from_s, Deed::Join) });
        }
        Calm { last_strike_s, from_s }
    }
}
