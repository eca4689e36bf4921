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
    /// Whether it has had a quorum since it started, and so is not on an old disk.
    pub is_current: bool,
}

impl Knowledge {
    /// What a voter with this `lock` may say of a round on `head`. `None` if that lacks a floor which may be saved.
    pub fn of(log: &AnchorLog, lock: Option<&Lock>, head: &Seal, is_current: bool) -> Option<Self> {
        let last = lock.map_or(log.newest(), |lock| &lock.body);
        let next = lock.and_then(|lock| lock.body.voters.clone());
        let has_floors = log.newest().tier(head) > Tier::BelowFloor && last.tier(head) > Tier::BelowFloor;
        has_floors.then_some(Self { newest: log.id(), reached: last.reached, next, is_current })
    }
}

/// Whether these voters would know of any anchor after the log's newest, though one of them be on an old disk.
pub(crate) fn would_know(log: &AnchorLog, known: &BTreeMap<PeerKey, &Knowledge>) -> bool {
    let up_to_date = known.iter().filter(|(_, it)| it.newest == log.id());
    let signers = up_to_date.map(|(peer, it)| (*peer, it.is_current));
    let mut successors = known.values().flat_map(|it| &it.next);
    are_enough(log.voters(), signers.clone(), |counts| log.is_blocking(counts))
        && successors.all(|next| are_enough(next, signers.clone(), |counts| log.is_blocking_among(next, counts)))
}

/// Whether these voters could confirm a round, if all of them have just started.
pub(crate) fn could_confirm(log: &AnchorLog, voters: impl Iterator<Item = PeerKey>) -> bool {
    are_enough(log.voters(), voters.map(|peer| (peer, false)), |counts| log.is_blocking(counts))
}

/// Whether `voters` block without any one of them. Each comes with whether it [is current](Knowledge::is_current), and
/// a majority of the `list` need not spare those that are. Nor need the steward of two, without which the other can do nothing.
fn are_enough(
    list: &Voters,
    voters: impl Iterator<Item = (PeerKey, bool)>,
    block: impl Fn(&dyn Fn(&PeerKey) -> bool) -> bool,
) -> bool {
    let voters = BTreeMap::from_iter(voters);
    let is_majority = 2 * voters.keys().filter(|peer| list.get(peer).is_some()).count() > list.list().len();
    let is_steward_of_two = list.list().len() == 2 && !block(&|peer| !voters.contains_key(peer));
    let mut spared = voters.iter().filter(|(_, is_current)| !((is_majority || is_steward_of_two) && **is_current));
    block(&|peer| voters.contains_key(peer))
        && spared.all(|(one, _)| block(&|peer| peer != one && voters.contains_key(peer)))
}

impl AnchorLog {
    /// Whether the voters who are not among a warrant's `signers` could confirm a round, if they never heard of it.
    pub fn could_others_confirm(&self, signers: &[PeerKey]) -> bool {
        let others = self.voters().list().iter().map(|voter| voter.peer).filter(|peer| !signers.contains(peer));
        are_enough(self.voters(), others.map(|peer| (peer, true)), |counts| {
            self.is_blocking_among(self.voters(), counts)
        })
    }
}

/// A voter's signed word that a round's head has every floor that it knows of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    pub(crate) voter: PeerKey,
    pub(crate) round: RoundId,
    pub(crate) knowledge: Knowledge,
    pub(crate) signature: Signature,
}
