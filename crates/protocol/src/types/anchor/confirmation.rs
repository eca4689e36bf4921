//! What a voter confirms to a peer that starts with no quorum in reach, and how many such voters are enough.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{AnchorId, AnchorLog, Lock, Tier, Voter, Voters};
use crate::types::ids::{Epoch, FileId, PeerKey, RoundId};
use crate::types::keys::Signature;
use crate::types::plan::Plan;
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

/// Whether these voters would know of any anchor after the log's newest, though one of them be on an old disk. The
/// `forgetful` are there too, and have lost their vote files.
pub(crate) fn would_know(log: &AnchorLog, known: &BTreeMap<PeerKey, &Knowledge>, forgetful: &[PeerKey]) -> bool {
    let up_to_date = known.iter().filter(|(_, it)| it.newest == log.id());
    let signers = up_to_date.map(|(peer, it)| (*peer, it.is_current));
    let mut successors = known.values().flat_map(|it| &it.next);
    miss_nothing(log.voters(), signers.clone(), forgetful, |counts| log.is_blocking(counts))
        && successors
            .all(|next| miss_nothing(next, signers.clone(), forgetful, |counts| log.is_blocking_among(next, counts)))
}

/// Whether these voters could confirm the round of `plan`, if all of them have just started.
pub(crate) fn could_confirm(log: &AnchorLog, plan: &Plan, voters: impl Iterator<Item = PeerKey>) -> bool {
    let (voters, forgetful) = (voters.map(|peer| (peer, false)), forgetful_in(log, plan));
    miss_nothing(log.voters(), voters, &forgetful, |counts| log.is_blocking(counts))
}

/// The voters that a roster shows to have just started without their vote files.
pub(crate) fn forgetful_in(log: &AnchorLog, plan: &Plan) -> Vec<PeerKey> {
    let file_of = |voter: &Voter| plan.info_of(&voter.peer)?.started?.file;
    let has_lost_file =
        |voter: &&Voter| file_of(voter).is_some_and(|file| file != voter.file && file != FileId::UNREAD);
    log.voters().list().iter().filter(has_lost_file).map(|voter| voter.peer).collect()
}

/// Whether `voters` [are enough](are_enough), and the absent are too few to have been given a warrant, even a forced one.
fn miss_nothing(
    list: &Voters,
    voters: impl Iterator<Item = (PeerKey, bool)>,
    forgetful: &[PeerKey],
    block: impl Fn(&dyn Fn(&PeerKey) -> bool) -> bool,
) -> bool {
    let voters = BTreeMap::from_iter(voters);
    // One that has lost its file may have forgotten a warrant. But among so few, to wait for it is to wait for ever.
    let is_absent = |peer: &PeerKey| !(voters.contains_key(peer) || list.are_few() && forgetful.contains(peer));
    !block(&is_absent) && are_enough(list, voters.into_iter(), block)
}

/// Whether `voters` block without any one of them. Each comes with whether it [is current](Knowledge::is_current), and
/// a majority of the `list` need not spare those that are. Nor need a steward without which the others can do
/// nothing: one that is pinned, or one of two.
fn are_enough(
    list: &Voters,
    voters: impl Iterator<Item = (PeerKey, bool)>,
    block: impl Fn(&dyn Fn(&PeerKey) -> bool) -> bool,
) -> bool {
    let voters = BTreeMap::from_iter(voters);
    let is_majority = 2 * voters.keys().filter(|peer| list.get(peer).is_some()).count() > list.list().len();
    let has_needed_steward =
        (list.pinned().is_some() || list.list().len() == 2) && !block(&|peer| !voters.contains_key(peer));
    let mut spared = voters.iter().filter(|(_, is_current)| !((is_majority || has_needed_steward) && **is_current));
    block(&|peer| voters.contains_key(peer))
        && spared.all(|(one, _)| block(&|peer| peer != one && voters.contains_key(peer)))
}

impl AnchorLog {
    /// Whether the voters who are not among a warrant's `signers` could confirm a round, if they never heard of it.
    /// Only releases before protocol 3002 would, but those may still be in the run.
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
