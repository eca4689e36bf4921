//! What a visitor is sent for, and what it comes back with.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use crate::types::anchor::Anchor;
use crate::types::branch::{Checkpoint, Rank};
use crate::types::charter::Charter;
use crate::types::ids::{Epoch, PeerKey, SealName};
use crate::types::keys::{Passes, Verifier};
use crate::types::payload::Payload;
use crate::types::seal::Seal;

/// What a visitor knows before anybody has answered.
pub struct Arrival {
    /// The run.
    pub charter: Arc<Charter>,
    /// The key that signs orders.
    pub organiser: PeerKey,
    /// Checks signatures.
    pub verifier: Arc<dyn Verifier>,
    /// Checks whose machine a peer is.
    pub passes: Arc<dyn Passes>,
    /// Where to look first.
    pub addresses: Vec<SocketAddr>,
    /// What a peer's folder on this machine holds.
    pub disk: OwnDisk,
}

/// A peer's folder, which a visitor treats as one more holder.
#[derive(Default)]
pub struct OwnDisk {
    /// Its handovers, and then its newest anchor.
    pub anchors: Vec<Anchor>,
    /// The newest checkpoint that its peer knew to be saved.
    pub saved: Option<Checkpoint>,
    /// The seals of its stored states.
    pub states: Vec<Seal>,
}

/// Which state a visitor wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wish {
    /// The newest anchor's floor.
    Saved,
    /// The floor, or the past floor, of this epoch.
    Epoch(Epoch),
    /// The state of this seal, whatever the anchors say of it. That is how one that was set aside is had.
    Seal(SealName),
    /// The newest state that descends from the floor. While there is a quorum, it is on that quorum's branch.
    Newest,
    /// The same if any peer in reach has one, and otherwise the best that there is. This is for a recovery.
    Best,
}

/// What a visitor came for.
#[derive(Debug)]
pub struct StateCopy {
    /// The seal that names the state.
    pub seal: Seal,
    /// The chunks that were to be kept, by index. Each matches the seal. `None` if the state is on the [`OwnDisk`]: the
    /// driver verifies that, and goes on with the visit if it is damaged.
    pub chunks: Option<BTreeMap<u32, Payload>>,
    /// Whether it is the saved checkpoint, or one that this descends from.
    pub is_saved: bool,
    /// Whether it is sure that no later checkpoint was saved before the visit began. For [`Wish::Newest`], whether no peer
    /// in reach is at a later state.
    pub is_newest: bool,
    /// Whether a quorum is at work, and its floor was confirmed during the visit. If not, a newer checkpoint may have been
    /// saved out of reach.
    pub is_current: bool,
    /// The epoch of a later checkpoint that is known to be saved by now.
    pub later_saved: Option<Epoch>,
    /// Whether the floor is still the one that a forced recovery has named. A later checkpoint may have been saved before that.
    pub is_at_recovery: bool,
    /// Whether the peers in reach have two logs of anchors that conflict. Nothing is then known to be the newest.
    pub has_conflict: bool,
    /// Whether any peer has answered. If not, all that is known comes from the [`OwnDisk`].
    pub has_answer: bool,
    /// The newest epoch that the visitor has heard of.
    pub run_epoch: Epoch,
    /// The first anchor of the log: the organiser's last order, or else the charter's.
    pub first: Anchor,
    /// The newest.
    pub last: Anchor,
}

/// Why a visitor leaves with nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum VisitError {
    #[error("no peer has answered")]
    NoAnswer,
    #[error("the peers in reach are new to the run, and do not have its older anchors yet: try again later")]
    LogOutOfReach,
    #[error("no checkpoint is saved: that takes three peers, and the run has {peers} (it is at epoch {epoch})")]
    TooFewPeers { epoch: Epoch, peers: u32 },
    #[error("no checkpoint is saved: that takes three voters, and the run has {voters} (it is at epoch {epoch})")]
    TooFewVoters { epoch: Epoch, voters: usize },
    #[error("no checkpoint is saved yet: the run is at epoch {epoch}, and makes one every {every} epochs")]
    NoneSavedYet { epoch: Epoch, every: u64 },
    #[error(
        "the peers in reach know of no saved checkpoint, but no quorum of the voters has confirmed that, so one may exist"
    )]
    NoneKnown,
    #[error("no checkpoint of epoch {epoch} is kept under the run's anchors, and {}", list(in_reach))]
    NotKept { epoch: Epoch, in_reach: Vec<Epoch> },
    #[error("no peer in reach has sent a sound copy of the checkpoint of epoch {epoch}, and {}", list(in_reach))]
    NoLender { epoch: Epoch, in_reach: Vec<Epoch> },
    #[error("no peer in reach has sent a sound state that the anchors allow")]
    NoState,
    #[error("no peer in reach has sent a sound copy of the state of seal {0}")]
    NoSuchSeal(SealName),
}

/// States that some disk has and no anchor names. It prints as a sentence that says how to get them, or as nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Unanchored(pub Vec<Rank>);

impl Unanchored {
    /// More would bury the refusal that they come with.
    const MOST: usize = 12;

    /// Those of these `states` that are nearest to an epoch, or else the newest.
    pub fn near(epoch: Option<Epoch>, states: impl Iterator<Item = Rank>) -> Self {
        let distance = |state: Rank| (state.epoch.0.abs_diff(epoch.map_or(u64::MAX, |it| it.0)), state);
        Self(BTreeSet::from_iter(states.map(distance)).into_iter().take(Self::MOST).map(|(_, state)| state).collect())
    }
}

impl fmt::Display for Unanchored {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return Ok(());
        }
        let states = self.0.iter().map(|it| format!("epoch {} with --seal {}", it.epoch, SealName::of(it.seal)));
        write!(
            f,
            "These states can be had too, though no anchor names them now, and some may be undone or unsaved: {}.",
            Vec::from_iter(states).join(", ")
        )
    }
}

fn list(epochs: &[Epoch]) -> String {
    match epochs {
        [] => "no other is in reach".into(),
        _ => format!("these epochs can be had: {}", Vec::from_iter(epochs.iter().map(Epoch::to_string)).join(", ")),
    }
}
