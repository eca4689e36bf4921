//! What the director hands to a driver: orders to carry out, lines to record, and how the run ended.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Partitions;
use crate::record::{Exit, Line};
use crate::scenario::{Attack, Deed, Link};

/// One thing for the driver to do.
#[derive(Clone, Debug, PartialEq)]
pub enum Output {
    /// Do this to the peer with this index.
    Order(usize, Order),
    /// The network is now cut like this, and in no other way.
    Partitions(Partitions),
    /// Put this in the record.
    Line(Line),
    /// The first epoch has closed: `Measurements` count from here.
    FirstClose,
}

/// Something done to one peer. Only a stopped peer is started, only an awake one is ended or frozen, and only a frozen
/// one is woken.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// Start it, on its old disk if it has one, once any earlier process of its has ended.
    Start(Conditions),
    /// End its process in this way: with SIGTERM for a quit, and otherwise with SIGKILL and any harm to its disk.
    Stop(Exit),
    /// Freeze it, and leave its connections open.
    Freeze,
    /// Wake it.
    Wake,
    /// Its connections go silent, and it carries on at a new address.
    Readdress,
    /// Its speed, link, clock, disk or trainer changes. It may be frozen, and is never stopped.
    Set(Conditions),
    /// Copy its disk as it is now, whether or not it is running.
    BackUp {
        /// The time, which names the copy.
        at: Duration,
        /// Earlier copies are no longer needed.
        keep_from: Duration,
    },
    /// Once its process has ended, put back the copy of its disk from this time, or an empty disk if there is none.
    Restore {
        /// The copy's time.
        at: Duration,
        /// Whether its files are copied back. If not, the disk is just as it was, and its peer cannot tell.
        by_copy: bool,
    },
}

impl Order {
    /// Whether the peer is online afterwards, if this changes that.
    pub fn leaves_online(self) -> Option<bool> {
        match self {
            Self::Start(_) | Self::Wake => Some(true),
            Self::Stop(_) | Self::Freeze => Some(false),
            Self::Readdress | Self::Set(_) | Self::BackUp { .. } | Self::Restore { .. } => None,
        }
    }
}

/// A peer's machine, with all the events that bear on it put together. They outlast its restarts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    /// How fast it computes.
    pub samples_per_s: f64,
    /// Its link.
    pub link: Link,
    /// How far its wall clock is ahead of the true one. Both drivers ignore it, since no peer reads one.
    pub skew_s: f64,
    /// Whether its trainer turns in NaN, infinite and enormous gradients.
    pub poisoned: bool,
    /// How it is hostile, if it is.
    pub attack: Option<Attack>,
    /// Whether every write to its disk fails.
    pub disk_full: bool,
    /// What else is wrong with its disk.
    pub disk_faults: DiskFaults,
}

/// The faults of a disk that only the simulator plays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DiskFaults {
    /// See [`Deed::Quota`].
    pub over_quota: bool,
    /// See [`Deed::Stall`].
    pub stalled: bool,
    /// The latest firing of a [`Deed::Misread`] that is in force. Each fails one read.
    pub misread: Option<u32>,
}

/// How a run ended. Times count from the launch.
#[derive(Clone, Debug, PartialEq)]
pub struct Outcome {
    /// When the first epoch closed. `None` if the director gave up waiting for it.
    pub first_close: Option<Duration>,
    /// When the run ended.
    pub ended: Duration,
    /// The events that never fired.
    pub events_missed: Vec<MissedEvent>,
}

impl Outcome {
    /// The moment that is t = 0 in the record: the first close or, if none came, the end.
    pub fn zero(&self) -> Duration {
        self.first_close.unwrap_or(self.ended)
    }
}

/// An event that never fired.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MissedEvent {
    /// Its place among the scenario's events, from 0.
    pub event: usize,
    /// Its `at_s`.
    pub at_s: f64,
    /// Its `do`.
    #[serde(rename = "do")]
    pub deed: Deed,
    /// Why it did not fire.
    pub reason: MissReason,
}

/// Why an event never fired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum MissReason {
    /// The run ended before its `at_s`.
    #[error("the run ended first")]
    NeverDue,
    /// No peer fitted its `class`, `pick` and `during`.
    #[error("no peer fitted its class, pick and during")]
    NoVictim,
}
