//! The simulator: a second driver of the protocol, with discrete events in virtual time. A seed replays exactly.
//!
//! The same [`Director`](crate::director::Director) plays the scenario as for real processes, and the same checker
//! reads the record. Payloads are symbols that track what went into each chunk, and an audit checks those as well.

mod actions;
mod agenda;
mod amendments;
mod attack;
mod audit;
mod calm;
mod cores;
mod costs;
mod disk;
mod exposure;
mod halt;
mod keeper;
mod machine;
mod meter;
mod mischief;
mod net;
mod organiser;
mod passes;
mod process;
mod processor;
mod shift;
mod spans;
mod symbol;
#[cfg(test)]
mod tests;
mod trace;
mod trainer;
mod world;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use audit::Breach;
pub use calm::{CALM_EPOCHS, Calm};
pub use halt::{Cause, Halt};
pub use mischief::{Mischief, Trick};
pub use organiser::Intervention;
pub use trace::{Trace, say};

use crate::check::Limit;
use crate::record::Line;
use crate::report::Report;
use crate::scenario::Scenario;

/// How to play a scenario. The defaults are as close to the real lab as the simulator gets.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Options {
    /// The version of the protocol with which the run begins.
    pub version: u32,
    /// Faults beyond the scenario's.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub mischief: Vec<Mischief>,
    /// What the organiser does, in order, each with its time on the scenario's clock.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub interventions: Vec<(f64, Intervention)>,
    /// The classes whose invitations may not vote, as with `swarmstep invite --no-vote`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub voteless: Vec<String>,
    /// Whether messages are encoded and decoded, and so share nothing with their sender. It is much slower.
    // Gains: a run also tests the wire format. Off because it is slower; neither the gain nor the cost was measured.
    // Turn it on after changing a message. The fuzzer draws it for three in ten small swarms. It has no journal entry.
    pub encodes: bool,
    /// Whether peers keep only one state in memory even if it is small, as they do if it is large.
    // Tests a large model's code at a small size. Off because a small model's peers keep both states. The fuzzer draws it
    // for half of its seeds. See journal/one-state.md.
    pub one_state: bool,
    /// How long the director takes to notice what a peer does, and so how far into a `during` its events strike.
    pub notice_lag: Duration,
    /// When the faults are over, for a run that is to end as soon as the swarm has recovered.
    pub calm: Option<Calm>,
    /// Whether to print a line for each seal, and the report of a panic.
    // Off so that tests and the fuzzer are quiet. Turn it on to watch a single run. Nothing was measured. It has no
    // journal entry.
    #[serde(skip)]
    pub talks: bool,
    /// What else to print.
    #[serde(skip)]
    pub trace: Option<Trace>,
    /// For each peer in turn, the index of the one whose invitation it has. Those beyond the end have their own.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub invitations: Vec<usize>,
    /// How many threads run the machines. The result is the same with any number. A trace takes one.
    #[serde(skip)]
    pub threads: usize,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            version: swarmstep_protocol::VERSION,
            mischief: Vec::new(),
            interventions: Vec::new(),
            voteless: Vec::new(),
            encodes: false,
            one_state: false,
            notice_lag: Duration::from_millis(2),
            calm: None,
            talks: false,
            trace: None,
            invitations: Vec::new(),
            threads: 1,
        }
    }
}

/// What came of playing a scenario.
pub struct Played {
    /// The merged record.
    pub lines: Vec<Line>,
    /// Its figures. A halt is among its violations or its crashes.
    pub report: Report,
    /// Why the run was cut short, if it was.
    pub halt: Option<Halt>,
    /// How often each trick had an effect.
    pub tricks: BTreeMap<Trick, u64>,
    /// What the organiser had to run `recover` for, in the calm.
    pub limit: Option<Limit>,
    /// How many amendments the organiser has signed.
    pub amendments: usize,
    /// How many connections were opened by punching.
    pub holes: u64,
}

/// Plays a valid scenario to its end, or to the first panic or breach.
pub fn play(scenario: &Scenario, options: &Options) -> Played {
    let mut world = world::World::new(scenario, options);
    let cause = halt::catching_panics(options.talks, || world.run()).err();
    world.conclude(cause)
}
