//! What a peer waits for, in words that say what can be done, and only once that has lasted.

use std::collections::BTreeSet;
use std::fmt;
use std::mem::discriminant;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmstep_protocol::{self as protocol, AnchorId, Charter, Peer, Snapshot, Time};

/// Every start waits for a moment, until the peer has met the others.
const GRACE: Duration = Duration::from_secs(3);
/// Finding a swarm that is running takes a few round trips more.
const SWARM_GRACE: Duration = Duration::from_secs(5);
/// An anchor takes several syncs of other peers' disks even when all is well.
const VOTES_GRACE: Duration = Duration::from_secs(10);
/// Every newcomer waits for the end of an epoch.
const SEAT_GRACE: Duration = Duration::from_secs(30);
const RECOVER: &str = "the organiser can run swarmstep recover";

/// Why a peer tells no new epoch and does not train. It prints as a sentence that says what to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Wait {
    /// It has a state to go on from, and is still looking for other peers.
    Swarm,
    /// It knows of no voter but the charter's founder, who is not in reach.
    FirstPeer {
        /// Whether it stops waiting after a minute.
        goes_on: bool,
    },
    /// Its folder has been copied or restored, and no quorum is in reach to give it its vote again.
    Copied {
        /// Whether it stops waiting after a minute.
        goes_on: bool,
    },
    /// A voter that could have gone on alone is on a machine that has restarted, and its folder has yet to be claimed.
    Claim {
        /// Whether that is this peer.
        is_own: bool,
        /// Whether it stops waiting after a minute.
        goes_on: bool,
    },
    /// The first peer is pinned, so that every quorum needs it, and it is not in reach with its vote.
    Steward {
        /// Whether it stops waiting after a minute.
        goes_on: bool,
    },
    /// It has just started, and too few of those in reach are voters.
    Quorum {
        /// The voters in reach who have their vote files.
        present: u32,
        /// How many it takes.
        needed: u32,
        /// How many there are.
        voters: u32,
        /// Whether it stops waiting after a minute.
        goes_on: bool,
    },
    /// Nobody in reach has the checkpoint that the run must go on from, or a state that descends from it.
    State {
        /// That checkpoint's.
        epoch: u64,
    },
    /// The best state in reach lacks over 100 backed updates, or the only dialable peers have them on disks that hang.
    Backed {
        /// The newest of them.
        epoch: u64,
    },
    /// The run had got further than the best state in reach.
    NewerState {
        /// How far.
        epoch: u64,
    },
    /// Voters in reach have just started, and others are away.
    Voters {
        /// How many.
        away: u32,
    },
    /// It has just started, and a state or the updates that lead to it are long in coming.
    Download {
        /// That state's.
        epoch: u64,
    },
    /// It has caught up with a running round, and tells no epoch until the next roster lists it or an anchor names its nonce.
    Seat,
    /// Enough voters are in reach, but have yet to say where the run goes on from.
    Votes,
    /// A file in its folder cannot be read, and leads further than any state in reach.
    Disk {
        /// How far.
        epoch: u64,
    },
    /// The run has gone as far as it may without a quorum.
    Unanchored {
        /// The last epoch that a quorum backed.
        since: u64,
    },
    /// Its mark is too far beyond the run's epochs to be a true one.
    Mark {
        /// The mark.
        epoch: u64,
    },
    /// It was invited to an open run without a vote, and no peer with one has a round for it.
    Trusted,
    /// It is such a stranger, and has told a later epoch than the trusted peers remember.
    Ahead {
        /// That epoch.
        epoch: u64,
    },
}

impl Wait {
    pub(super) fn of(peer: &Peer, snapshot: &Snapshot, charter: &Charter) -> Option<Self> {
        let goes_on = charter.go_on_alone;
        if snapshot.awaits_claim && snapshot.is_held_back {
            return Some(Self::Claim { is_own: true, goes_on });
        }
        // What it waited for before it began to fetch may have come since.
        let Some(wait) = peer.awaits_download().or(snapshot.assurance.waits) else {
            let wait = match snapshot.round {
                Some(round) => round.seated.then_some(Self::Votes),
                None => (!peer.is_only_voter()).then_some(Self::Swarm),
            };
            return wait.filter(|_| snapshot.is_held_back);
        };
        Some(match wait {
            protocol::Wait::Quorum { .. } if peer.is_unclaimed() => Self::Copied { goes_on },
            protocol::Wait::Quorum { .. } if peer.is_beside_unclaimed_voter() => Self::Claim { is_own: false, goes_on },
            protocol::Wait::Quorum { .. } if peer.lacks_pinned_steward() => Self::Steward { goes_on },
            protocol::Wait::Quorum { .. } if peer.anchors().id() == AnchorId::default() => Self::FirstPeer { goes_on },
            protocol::Wait::Quorum { present, needed, voters } => Self::Quorum { present, needed, voters, goes_on },
            protocol::Wait::State { epoch } => Self::State { epoch: epoch.0 },
            protocol::Wait::Backed { epoch } => Self::Backed { epoch: epoch.0 },
            protocol::Wait::NewerState { epoch } => Self::NewerState { epoch: epoch.0 },
            protocol::Wait::Voters { away } => Self::Voters { away },
            protocol::Wait::Download { epoch } => Self::Download { epoch: epoch.0 },
            protocol::Wait::Seat => Self::Seat,
            protocol::Wait::Votes => Self::Votes,
            protocol::Wait::Trusted => Self::Trusted,
            protocol::Wait::Disk { epoch } => Self::Disk { epoch: epoch.0 },
            protocol::Wait::Unanchored { since } => Self::Unanchored { since: since.0 },
            protocol::Wait::Mark { epoch } if peer.is_stranger() => Self::Ahead { epoch: epoch.0 },
            protocol::Wait::Mark { epoch } => Self::Mark { epoch: epoch.0 },
        })
    }

    fn grace(self) -> Duration {
        match self {
            Self::Swarm | Self::Trusted => SWARM_GRACE,
            Self::Seat => SEAT_GRACE,
            Self::Votes => VOTES_GRACE,
            _ => GRACE,
        }
    }

    pub(super) fn is_like(&self, other: &Self) -> bool {
        discriminant(self) == discriminant(other)
    }
}

/// The volunteers whose peers a wait is for.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Awaited {
    /// In order, and each once.
    pub names: Vec<String>,
    /// How many more peers there are, whose volunteers nobody in reach can name.
    pub unnamed: usize,
}

impl Awaited {
    pub(super) fn of(names: impl IntoIterator<Item = Option<String>>) -> Self {
        let (named, unnamed): (Vec<_>, Vec<_>) = names.into_iter().partition(Option::is_some);
        Self { names: BTreeSet::from_iter(named.into_iter().flatten()).into_iter().collect(), unnamed: unnamed.len() }
    }

    /// A wait's sentence, followed by who is away, or who sends what it is fetching.
    pub(super) fn explain(&self, wait: Wait) -> String {
        let label = if matches!(wait, Wait::Download { .. }) { "From" } else { "Away" };
        self.list().map_or(wait.to_string(), |names| format!("{wait}. {label}: {names}"))
    }

    pub(super) fn list(&self) -> Option<String> {
        match (self.names.join(", "), self.unnamed) {
            (names, _) if names.is_empty() => None,
            (names, 0) => Some(names),
            (names, unnamed) => Some(format!("{names}, and {unnamed} more")),
        }
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Trusted => f.write_str(
                "waiting for a trusted peer: this run is open, and only volunteers who may vote can lead it. It goes on \
                 by itself once one of their machines is in reach and at work",
            ),
            Self::Ahead { epoch } => write!(
                f,
                "waiting for the run to reach epoch {epoch}, which this peer has announced and the trusted peers have \
                 lost: an open run skips no epochs on a stranger's word. This peer trains again from there"
            ),
            Self::Swarm => f.write_str(
                "waiting to find the swarm: after a start, this peer goes on only with enough of the voters. If the \
                 run is going on, ask its organiser or a volunteer for the address of a peer that is online, and start \
                 this one with that as --peer",
            ),
            Self::FirstPeer { .. } => write!(
                f,
                "waiting for the run's first peer, or for any peer of a swarm that is running: start it from the \
                 folder that swarmstep init made, or check this machine's connection. If that folder is lost, {RECOVER}"
            ),
            Self::Copied { .. } => write!(
                f,
                "waiting for a quorum of the other voters, as this folder has been copied or restored and may be out of \
                 date: start the peers that were online last. If no other copy of it has run since or ever will, as \
                 after a move, stop this peer and run swarmstep claim --dir with its folder. Never claim a backup, or a \
                 copy that was left behind: if the voters are gone for good, {RECOVER}. If this is the first peer, and \
                 it waits though all are online, that takes --force"
            ),
            Self::Claim { is_own: true, .. } => f.write_str(
                "waiting for a claim, as this machine has restarted while the run has fewer than three voters: if its \
                 disk has not gone back to a snapshot or a backup, leave this peer running and run swarmstep claim \
                 --dir with its folder",
            ),
            Self::Claim { is_own: false, .. } => f.write_str(
                "waiting for the first peer, which has restarted while the run has fewer than three voters, and has no \
                 vote: ask the organiser to run swarmstep claim on its folder, or to see that its disk has room",
            ),
            Self::Steward { .. } => write!(
                f,
                "waiting for the run's first peer, as it alone knows what was saved while few were online: ask the \
                 organiser to start it, or check this machine's connection. If its folder is lost or was \
                 restored from a backup, {RECOVER} --force"
            ),
            Self::Quorum { present, needed, voters, .. } => write!(
                f,
                "waiting for a quorum, as the voters in reach cannot know what the run has saved: it takes {needed} of the \
                 {voters} voters, and this peer reaches {present}. Start the peers that were online last. If they are \
                 gone for good, {RECOVER}"
            ),
            Self::State { epoch: 0 } => write!(
                f,
                "waiting for a peer that has the run's first weights, or a later state: start one. If none is left, \
                 {RECOVER}"
            ),
            Self::State { epoch } => write!(
                f,
                "waiting for a holder of checkpoint {epoch}, as no peer in reach has it or a later state: start the \
                 peers that were online last. If their disks are gone for good, {RECOVER}"
            ),
            Self::Backed { epoch } => write!(
                f,
                "waiting for a peer that has epoch {epoch}, which was backed and which no peer in reach has: start the \
                 peers that were online last, or check this machine's connection. If they are gone for good, \
                 {RECOVER} --force, which gives up the epochs that only they had"
            ),
            Self::NewerState { epoch } => write!(
                f,
                "waiting for a peer that has epoch {epoch}, which the run had reached: start the peers that were online \
                 last. Within 40 s the run goes on from the best state in reach"
            ),
            Self::Voters { away } => write!(
                f,
                "waiting for the voters who are away ({away}), as they may know more of the run than the disks in reach: \
                 start the peers that were online last. The run goes on without them within 40 s, or within five \
                 minutes if two old disks here could hide a saved checkpoint"
            ),
            Self::Download { epoch } => write!(
                f,
                "waiting for the download of epoch {epoch}, which goes as fast as its senders can upload: leave this \
                 peer running"
            ),
            Self::Seat => f.write_str(
                "waiting for a seat in the next round: after a start, this peer tells no epoch until a quorum has \
                 confirmed a round that lists it. In an open run, an invitation without a vote seats only one machine",
            ),
            Self::Votes => write!(
                f,
                "waiting for the voters to confirm where the run goes on from: check that one peer can be dialled, and \
                 that their disks have room. If voters are gone for good, {RECOVER}"
            ),
            Self::Disk { epoch } => write!(
                f,
                "waiting for this peer's disk, as a file that leads to epoch {epoch} cannot be read and no peer in reach \
                 has got as far: check the disk, or start a peer that has that epoch. After 20 s this peer does without \
                 the file, unless the read hangs, or that would lose saved epochs or over 100 backed ones"
            ),
            Self::Unanchored { since } => write!(
                f,
                "waiting for a quorum, as the run has had none since epoch {since} and has gone as far as it may without \
                 one: start the voters that are away, and training goes on from here. If they are gone for good, {RECOVER}"
            ),
            Self::Mark { epoch } => write!(
                f,
                "waiting for epoch {epoch}, which this peer's folder says that it has announced, and which is far \
                 beyond the run's: the folder's mark is wrong, so join with a new folder, of another name"
            ),
        }?;
        match self {
            Self::FirstPeer { goes_on: true }
            | Self::Copied { goes_on: true }
            | Self::Claim { goes_on: true, .. }
            | Self::Steward { goes_on: true }
            | Self::Quorum { goes_on: true, .. } => {
                f.write_str(". After a minute this peer goes on all the same, unbacked")
            }
            _ => Ok(()),
        }
    }
}

/// Keeps short waits from the user.
#[derive(Default)]
pub(super) struct Waits {
    /// The present wait, and since when it has been of that kind.
    present: Option<(Wait, Time)>,
    shown: Option<Wait>,
}

impl Waits {
    /// The wait to show. One that is shown stays until it is over, or another has lasted.
    pub(super) fn look(&mut self, now: Time, wait: Option<Wait>, is_held_back: bool) -> Option<Wait> {
        let since = self.present.filter(|(was, _)| wait.is_some_and(|wait| wait.is_like(was))).map(|(_, since)| since);
        self.present = wait.map(|wait| (wait, since.unwrap_or(now)));
        let has_lasted = |&(wait, since): &(Wait, Time)| {
            now - since >= wait.grace() || self.shown.is_some_and(|shown| shown.is_like(&wait))
        };
        self.shown = self.present.filter(has_lasted).map(|(wait, _)| wait).or(self.shown.filter(|_| is_held_back));
        self.shown
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUORUM: Wait = Wait::Quorum { present: 1, needed: 3, voters: 4, goes_on: false };
    const STATE: Wait = Wait::State { epoch: 10 };

    /// What is shown in each second.
    fn shown(waits: &[Option<Wait>]) -> Vec<Option<Wait>> {
        let mut filter = Waits::default();
        let look = |(second, &wait): (u64, &Option<Wait>)| {
            filter.look(Time(Duration::from_secs(second)), wait, wait.is_some())
        };
        (0..).zip(waits).map(look).collect()
    }

    #[test]
    fn a_wait_names_each_absent_volunteer_once_and_counts_the_unknown() {
        let awaited = Awaited::of([Some("dev"), None, Some("cleo"), Some("dev")].map(|name| name.map(String::from)));
        assert_eq!(awaited.explain(QUORUM), format!("{QUORUM}. Away: cleo, dev, and 1 more"));
        assert_eq!(Awaited::of([None]).explain(QUORUM), QUORUM.to_string());
    }

    #[test]
    fn the_short_waits_of_an_ordinary_start_are_not_shown() {
        let start = [Some(QUORUM), Some(QUORUM), Some(STATE), Some(STATE), Some(Wait::Votes), Some(Wait::Votes), None];
        assert_eq!(shown(&start), [None; 7]);
    }

    #[test]
    fn a_wait_that_has_lasted_is_shown_until_it_is_over_or_another_has_lasted() {
        let waits = [[Some(QUORUM); 4], [Some(STATE); 4], [None; 4]].concat();
        assert_eq!(shown(&waits), [&[None; 3][..], &[Some(QUORUM); 4], &[Some(STATE)], &[None; 4]].concat());
    }
}
