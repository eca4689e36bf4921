//! A scenario's events in play: they fall due, wait for victims, strike them, and are remembered if they never did.

use std::time::Duration;

use super::cast::Cast;
use super::cues::{Cue, Cues};
use super::firing::Firing;
use super::order::{MissReason, MissedEvent};
use crate::scenario::{Deed, Event, Scenario};

/// Of one event's occurrences, at most this many wait for victims. Beyond that the oldest is given up.
const WAITING_MAX: usize = 4;

/// Events are named by their place in the scenario.
pub(super) struct Events {
    /// Oldest first.
    pub waiting: Vec<Firing>,
    firings: u32,
    /// For each event, why it has not fired yet. `None` once it has.
    unfired: Vec<Option<MissReason>>,
    /// For each event, how many of its calms are in force.
    calms: Vec<u32>,
}

impl Events {
    pub fn new(events: &[Event]) -> Self {
        // A calm that never comes leaves nothing untested.
        let unfired = events.iter().map(|event| (event.deed != Deed::Calm).then_some(MissReason::NeverDue));
        Self { waiting: Vec::new(), firings: 0, unfired: unfired.collect(), calms: vec![0; events.len()] }
    }

    pub fn fall_due(
        &mut self,
        scenario: &Scenario,
        cast: &mut Cast,
        cues: &mut Cues,
        at: Duration,
        index: usize,
        occurrence: u32,
    ) {
        let event = &scenario.events[index];
        if let Some(every_s) = event.every_s {
            let next_at_s = event.at_s + every_s * f64::from(occurrence + 1);
            if event.until_s.is_none_or(|until_s| next_at_s <= until_s) {
                cues.set(at, every_s, Cue::Due { event: index, occurrence: occurrence + 1 });
            }
        }
        if event.deed == Deed::Calm {
            self.calms[index] += 1;
            if let Some(for_s) = event.for_s {
                cues.set(at, for_s, Cue::CalmEnds { event: index });
            }
            return;
        }
        self.unfired[index] = self.unfired[index].and(Some(MissReason::NoVictim));
        let earlier: Vec<u32> = self.waiting.iter().filter(|f| f.event_index == index).map(|f| f.id).collect();
        if earlier.len() >= WAITING_MAX {
            self.waiting.retain(|firing| firing.id != earlier[0]);
        }
        let id = self.firings;
        self.firings += 1;
        self.waiting.push(Firing::new(scenario, cast, id, index, occurrence));
        self.fire(cast, cues, |firing, cast| if firing.id == id { firing.draw(cast) } else { Vec::new() });
    }

    /// Strikes the victims that `choose` gives for each waiting firing, oldest first.
    pub fn fire(&mut self, cast: &mut Cast, cues: &mut Cues, choose: impl Fn(&mut Firing, &Cast) -> Vec<usize>) {
        self.waiting.retain_mut(|firing| {
            for peer in choose(firing, cast) {
                cast.strike(peer, &firing.event, firing.id, firing.victims.len());
                firing.victims.insert(peer);
                self.unfired[firing.event_index] = None;
                if let Some(for_s) = firing.event.for_s {
                    cues.set(cast.now, for_s, Cue::Undo { peer, deed: firing.event.deed, firing: firing.id });
                }
            }
            !firing.is_done()
        });
    }

    pub fn end_calm(&mut self, event: usize) {
        self.calms[event] -= 1;
    }

    pub fn is_calm(&self, scenario: &Scenario, class: usize) -> bool {
        let covers = |event: &Event| event.class.as_ref().is_none_or(|name| *name == scenario.classes[class].name);
        scenario.events.iter().zip(&self.calms).any(|(event, calms)| *calms > 0 && covers(event))
    }

    pub fn missed(&self, scenario: &Scenario) -> Vec<MissedEvent> {
        let missed = |(event, reason): (usize, &Option<MissReason>)| {
            let Event { at_s, deed, .. } = scenario.events[event];
            reason.map(|reason| MissedEvent { event, at_s, deed, reason })
        };
        self.unfired.iter().enumerate().filter_map(missed).collect()
    }
}
