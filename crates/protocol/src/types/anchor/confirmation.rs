//! What a voter confirms to a peer that starts with no quorum in reach, and how many such voters are enough.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{AnchorId, AnchorLog, Lock, Tier, Voters};
use crate::types::ids::{Epoch, PeerKey, RoundId};
use crate::types::keys::Signature;
use crate::types::seal::Seal;

/// What one voter knows of the log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Knowledge {
    /// Its newest anchor.
    pub newest: AnchorId,
    /// The highest epoch in that anchor, or in its lock on the next.
    pub reached: Epoch,
    /// The next voters, if its lock is on a handover. They may be making anchors already.
    pub next: Option<Voters>,
}

impl Knowledge {
    /// What a voter with this `lock` may say of a round on `head`. `None` if that lacks a floor which may be saved.
    pub fn of(log: &AnchorLog, lock: Option<&Lock>, head: &Seal) -> Option<Self> {
        let last = lock.map_or(log.newest(), |lock| &lock.body);
        let next = lock.and_then(|lock| lock.body.voters.clone());
        let has_floors = log.newest().tier(head) > Tier::BelowFloor && last.tier(head) > Tier::BelowFloor;
        has_floors.then_some(Self { newest: log.id(), reached: last.reached, next })
    }
}

/// Whether these voters would know of any anchor after the log's newest, though one of them be on an old disk.
pub(crate) fn would_know(log: &AnchorLog, known: &BTreeMap<PeerKey, &Knowledge>) -> bool {
    let up_to_date = known.iter().filter(|(_, it)| it.newest == log.id());
    holds_without_any_one(&Vec::from_iter(up_to_date.map(|(peer, _)| *peer)), |counts| {
        let mut successors = known.values().flat_map(|it| &it.next);
        log.is_blocking(counts) && successors.all(|next| log.is_blocking_among(next, counts))
    })
}

/// Whether these voters could confirm a round.
pub(crate) fn could_confirm(log: &AnchorLog, voters: impl Iterator<Item = PeerKey>) -> bool {
    holds_without_any_one(&Vec::from_iter(voters), |counts| log.is_blocking(counts))
}

/// A voter's signed word that a round's head has every floor that it knows of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    pub(crate) voter: PeerKey,
    pub(crate) round: RoundId,
    pub(crate) knowledge: Knowledge,
    pub(crate) signature: Signature,
}

pub(crate) fn holds_without_any_one(peers: &[PeerKey], holds: impl Fn(&dyn Fn(&PeerKey) -> bool) -> bool) -> bool {
    !peers.is_empty() && peers.iter().all(|left_out| holds(&|peer| peer != left_out && peers.contains(peer)))
}
