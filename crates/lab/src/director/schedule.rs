//! A whole scenario worked out beforehand, for hosts that cannot hear each other's peers and must still act alike.

use std::time::Duration;

use super::{Director, MissedEvent, Output};
use crate::scenario::{Deed, Pick, Scenario};

/// All that the director would say if no peer ever told it anything.
#[derive(Clone, Debug, PartialEq)]
pub struct Schedule {
    /// In order, each with its time since the launch. The lines that end the run are left to the driver.
    pub cues: Vec<(Duration, Output)>,
    /// When the scenario is over.
    pub end: Duration,
    /// The events that find no victim.
    pub events_missed: Vec<MissedEvent>,
}

/// An event's victims depend on what the peers are doing.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("event {event} cannot be played across hosts: its `{key}` needs to know what other hosts' peers are doing")]
pub struct Unforeseeable {
    event: usize,
    key: &'static str,
}

impl Schedule {
    /// The scenario's times count from `zero`, whenever the first epoch closes.
    pub fn of(scenario: &Scenario, zero: Duration) -> Result<Self, Unforeseeable> {
        for (index, event) in scenario.events.iter().enumerate() {
            if event.during.is_some() {
                return Err(Unforeseeable { event: index, key: "during" });
            } else if !matches!(event.pick, Pick::Random | Pick::Bootstrap) {
                return Err(Unforeseeable { event: index, key: "pick" });
            } else if event.deed == Deed::Empty {
                // The other hosts would not know whose the new key is.
                return Err(Unforeseeable { event: index, key: "do" });
            }
        }
        let (mut director, mut cues) = (Director::new(scenario), Vec::new());
        cues.extend(std::iter::from_fn(|| director.poll()).map(|output| (Duration::ZERO, output)));
        director.begin(zero);
        director.cast.outputs.clear();
        // Each turn plays at least one cue, and the scenario's end is among them.
        loop {
            let at = director.deadline().expect("the run is not over");
            director.advance(at);
            if let Some(outcome) = director.outcome() {
                return Ok(Self { cues, end: at, events_missed: outcome.events_missed.clone() });
            }
            cues.extend(std::iter::from_fn(|| director.poll()).map(|output| (at, output)));
        }
    }
}
