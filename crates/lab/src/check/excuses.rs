//! What the checker lets pass though a promise is not kept to the letter, and how often it did so.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A reason not to count something as a violation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Excuse {
    /// A peer says that it waits for a quorum, and none is in reach.
    NoQuorum,
    /// A peer says that it waits for a state, and none is in reach.
    NoState,
    /// Peers wait or save nothing, since the best state in reach is over 100 updates short of the backed epoch.
    NoBackedState,
    /// A new peer has caught up and says that it waits for a seat, and no epoch has ended since, or one only just has.
    NextEpoch,
    /// A peer is behind on a link that cannot carry the state in a minute, or an update in an epoch. Where nobody runs yet,
    /// that may be its donors' uplinks.
    ThinLink,
    /// A peer is behind while its disk takes no writes, and so may tell no epoch.
    CannotMark,
    /// Nobody could have told a peer where the others are.
    NoAddress,
    /// Peers train and save nothing, since too many voters were killed, are asleep or cut off, or were wiped.
    VotersAway,
    /// A checkpoint was called saved within seconds of the loss of one of its three copies.
    CopyJustLost,
    /// A saved checkpoint is not in the final history, by the organiser's order.
    GivenUpByOrder,
    /// More voters came back on old disks than the log bears, and it has forked.
    Forked,
    /// An empty or old disk tells a lower epoch than its peer once did, and all who know better are away or only just back.
    EpochForgotten,
    /// An unbacked first answer lacks a saved checkpoint. Two of the voters who confirmed it were on snapshots from before
    /// that, or the organiser had let others save it without them.
    ConfirmedUnaware,
    /// A newcomer stays out of a running swarm, since the peers that its invitation names are gone.
    NewcomerShutOut,
    /// Peers train and save nothing, and some of the voters that they lack left in good order or are back with new keys.
    VotersNotReplaced,
}

/// Why an excuse is no violation. Each names its entry in journal/bugs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ground {
    /// An open bug. A run that needs such an excuse has failed, as expected.
    KnownIssue(&'static str),
    /// An argument that no system could do better.
    Proof(&'static str),
}

impl Excuse {
    /// The bug or the proof on which it rests.
    pub fn ground(self) -> Ground {
        use Ground::{KnownIssue, Proof};
        match self {
            Self::NewcomerShutOut => KnownIssue("LATE 1"),
            Self::NextEpoch => KnownIssue("LATE 14"),
            Self::VotersNotReplaced => KnownIssue("HANG 4"),
            Self::CannotMark => KnownIssue("LIMIT 570"),
            Self::CopyJustLost => KnownIssue("CHECK 2"),
            Self::NoState | Self::NoBackedState => Proof("LIMIT 1"),
            Self::Forked | Self::ConfirmedUnaware => KnownIssue("LIMIT 2"),
            Self::NoQuorum | Self::VotersAway => Proof("LIMIT 3"),
            Self::ThinLink => Proof("LIMIT 4"),
            Self::NoAddress => Proof("LIMIT 5"),
            Self::EpochForgotten => Proof("LIMIT 570"),
            Self::GivenUpByOrder => Proof("LIMIT 571"),
        }
    }

    /// The open bug that it stands for, if any.
    pub fn known_issue(self) -> Option<&'static str> {
        if let Ground::KnownIssue(issue) = self.ground() { Some(issue) } else { None }
    }
}

impl fmt::Display for Excuse {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(&mut *f)?;
        match self.ground() {
            Ground::KnownIssue(issue) => write!(f, " (known issue {issue})"),
            Ground::Proof(limit) => write!(f, " (by {limit})"),
        }
    }
}

/// The uses of one excuse in one record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Excused {
    /// Which.
    pub excuse: Excuse,
    /// For how many peers and epochs it was used.
    pub count: usize,
    /// What the record shows of the first.
    pub evidence: String,
}

impl fmt::Display for Excused {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, {} times, first {}", self.excuse, self.count, self.evidence)
    }
}
