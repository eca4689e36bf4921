//! What the checker lets pass though a promise is not kept to the letter, and how often it did so.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A reason not to count something as a violation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Excuse {
    /// A peer says that it waits for a quorum. Voters who were killed, or are asleep or cut off, are needed for one, and
    /// could have saved without the sound voters in reach if one of those is on an old disk.
    NoQuorum,
    /// A peer says that it waits for a state, and none is in reach.
    NoState,
    /// Peers wait or save nothing, since the best state in reach is over 100 updates short of the backed epoch.
    NoBackedState,
    /// Peers wait or save nothing, for five minutes at most, since two snapshots among the restarted voters could hide a save.
    AwaitsVoters,
    /// A new peer has caught up and says that it waits for a seat, and no epoch has ended since, or one only just has.
    NextEpoch,
    /// A peer is behind on a link that cannot carry the state in a minute, or an update in an epoch. Where nobody runs yet,
    /// its donors' uplinks may need over a minute for what it lacks.
    ThinLink,
    /// A peer is behind while its disk takes no writes, and so may tell no epoch.
    CannotMark,
    /// Nobody could have told a peer where the others are.
    NoAddress,
    /// Peers train and save nothing, since they need voters who were killed, or are asleep or cut off.
    VotersAway,
    /// A checkpoint was called saved within seconds of the loss of one of its three copies.
    CopyJustLost,
    /// A saved checkpoint is not in the final history, since the organiser has rolled the run back.
    RolledBack,
    /// A saved checkpoint is not in the final history, since the organiser has forced a recovery without it.
    #[serde(alias = "given_up_by_order")]
    GivenUpByRecovery,
    /// A blackout has lost more than one unsaved epoch, and no disk that had more was back in time.
    UnsavedGivenUp,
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
    /// There is no quorum, but there would be one with the voters who have quit in good order.
    VotersQuit,
    /// A quorum is in reach, and does not count without its pinned steward.
    StewardAway,
    /// A quorum is in reach, and one of them waits for its user to claim its folder.
    AwaitsClaim,
    /// A quorum is in reach, and some of their disks are full or hang.
    VotersCannotWrite,
    /// A quorum is in reach, and some of them are back on empty or old disks.
    VotesLost,
    /// A peer waits for a quorum, though the sound voters in reach meet every quorum with one to spare.
    EnoughToConfirm,
    /// A peer at rest waits for a voter that is catching up over thin uplinks.
    VoterCatchesUp,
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
            Self::VotersNotReplaced | Self::VotersCannotWrite => KnownIssue("HANG 4"),
            Self::VotersQuit => KnownIssue("HANG 2100"),
            Self::StewardAway => KnownIssue("HANG 2101"),
            Self::AwaitsClaim => KnownIssue("HANG 2102"),
            Self::VotesLost => KnownIssue("HANG 2103"),
            Self::EnoughToConfirm => KnownIssue("HANG 2104"),
            Self::VoterCatchesUp => KnownIssue("LATE 2105"),
            Self::CannotMark => KnownIssue("LIMIT 570"),
            Self::CopyJustLost => KnownIssue("CHECK 2"),
            Self::NoState | Self::NoBackedState => Proof("LIMIT 1"),
            Self::Forked | Self::ConfirmedUnaware => KnownIssue("LIMIT 2"),
            Self::NoQuorum | Self::VotersAway => Proof("LIMIT 3"),
            Self::ThinLink => Proof("LIMIT 4"),
            Self::NoAddress => Proof("LIMIT 5"),
            Self::AwaitsVoters => Proof("LIMIT 11"),
            Self::EpochForgotten => Proof("LIMIT 570"),
            Self::RolledBack | Self::GivenUpByRecovery => Proof("LIMIT 571"),
            Self::UnsavedGivenUp => Proof("LIMIT 2106"),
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
