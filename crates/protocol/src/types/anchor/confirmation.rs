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
    are_enough(signers.clone(), forgetful, |counts| log.is_blocking(counts))
        && successors.all(|next| are_enough(signers.clone(), forgetful, |counts| log.is_blocking_among(next, counts)))
}

/// Whether these voters could confirm the round of `plan`, if all of them have just started.
pub(crate) fn could_confirm(log: &AnchorLog, plan: &Plan, voters: impl Iterator<Item = PeerKey>) -> bool {
    are_enough(voters.map(|peer| (peer, false)), &forgetful_in(log, plan), |counts| log.is_blocking(counts))
}

/// The voters that a roster shows to have just started without their vote files.
pub(crate) fn forgetful_in(log: &AnchorLog, plan: &Plan) -> Vec<PeerKey> {
    let file_of = |voter: &Voter| plan.info_of(&voter.peer)?.started?.file;
    let has_lost_file =
        |voter: &&Voter| file_of(voter).is_some_and(|file| file != voter.file && file != FileId::UNREAD);
    log.voters().list().iter().filter(has_lost_file).map(|voter| voter.peer).collect()
}

/// Whether `voters` have a member of every set that could make an anchor, and the absent are too few to have been given a
/// warrant. Each comes with whether it [is current](Knowledge::is_current), and they must block without any one that is not.
fn are_enough(
    voters: impl Iterator<Item = (PeerKey, bool)>,
    forgetful: &[PeerKey],
    block: impl Fn(&dyn Fn(&PeerKey) -> bool) -> bool,
) -> bool {
    let voters = BTreeMap::from_iter(voters);
    let mut spared = voters.iter().filter(|(_, is_current)| !**is_current);
    block(&|peer| voters.contains_key(peer))
        && !block(&|peer| !voters.contains_key(peer) && !forgetful.contains(peer))
        && spared.all(|(one, _)| block(&|peer| peer != one && voters.contains_key(peer)))
}

impl AnchorLog {
    /// Whether the voters who are not among a warrant's `signers` could confirm a round in protocol 3000, if they never heard
    /// of it. There it is enough that they are blocking, as a majority or with one to spare.
    pub fn could_others_confirm(&self, signers: &[PeerKey]) -> bool {
        let voters = self.voters();
        let others =
            Vec::from_iter(voters.list().iter().map(|voter| voter.peer).filter(|peer| !signers.contains(peer)));
        let block_without =
            |one: Option<PeerKey>| self.is_blocking_among(voters, |it| others.contains(it) && Some(*it) != one);
        block_without(None)
            && (2 * others.len() > voters.list().len() || others.iter().all(|&one| block_without(Some(one))))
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
