//! The voters: how many make a quorum, who succeeds whom, and which of them lead and hold checkpoints.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use super::Resignations;
use super::body::AnchorId;
use super::stewardship::{Entries, Stewardship};
use crate::types::bounded;
use crate::types::branch::HOLDERS_TO_SAVE;
use crate::types::ids::{FileId, InvitationId, PeerKey};
use crate::types::keys::{Passes, Signature, Signer};
use crate::types::plan::Plan;
use crate::types::roster::PeerInfo;

/// So many bear twelve that are away, and seven that lie or have old disks.
pub(crate) const MAX_VOTERS: usize = 32;
/// The fewest of whom one may be away.
pub(super) const MIN_VOTERS: usize = 4;
/// The fewest that resignations may leave before version 3003.
const MIN_REMAINING: usize = 2;
/// Every newcomer checks every handover, so the voters are left as they are until one in so many would change.
const HANDOVER_SHARE: usize = 8;
/// How many peers should hold a checkpoint: two may leave at once, and it is still saved.
pub(crate) const HOLDERS: usize = HOLDERS_TO_SAVE + 2;
const MAX_PASS_BYTES: usize = 1024;

/// One who votes on anchors. It stays the same across restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Voter {
    /// The key that signs its votes.
    pub peer: PeerKey,
    /// Where it remembers them.
    pub file: FileId,
    /// Whose machine it is.
    pub invitation: InvitationId,
}

impl Voter {
    /// Whether it is in a round's roster, with an invitation that may vote.
    pub(crate) fn is_in(&self, plan: &Plan) -> bool {
        plan.info_of(&self.peer).is_some_and(|info| info.invitation.is_some())
    }
}

/// A peer's signed word that it will vote: as a newcomer, with a new vote file, or though it has resigned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consent {
    /// As whom.
    pub voter: Voter,
    /// Its proof of its invitation. See [`Passes`](crate::Passes).
    #[serde(deserialize_with = "bounded::list::<MAX_PASS_BYTES, _, _, _>")]
    pub pass: Vec<u8>,
    /// On the voter and the newest anchor's id, so that an old consent cannot bring back a lost file.
    pub signature: Signature,
}

impl Consent {
    pub(crate) fn sign(signer: &dyn Signer, passes: &dyn Passes, after: AnchorId, voter: Voter) -> Self {
        Self { voter, pass: passes.own(), signature: signer.sign(&Self::digest(after, &voter)) }
    }

    pub(crate) fn is_genuine(&self, signer: &dyn Signer, passes: &dyn Passes, after: AnchorId) -> bool {
        signer.verify(&self.voter.peer, &Self::digest(after, &self.voter), &self.signature)
            && passes.invitation(&self.voter.peer, &self.pass) == Some(self.voter.invitation)
    }

    fn digest(after: AnchorId, voter: &Voter) -> Hash {
        Hash::of_value("consent", &(after, voter))
    }
}

/// The voters, in the order of their keys.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Entries", into = "Entries")]
pub struct Voters {
    list: Arc<[Voter]>,
    stewardship: Stewardship,
}

impl Voters {
    /// The first of these that there is room for, each peer once.
    pub fn new(voters: impl IntoIterator<Item = Voter>) -> Self {
        let mut seen = BTreeSet::new();
        let mut list: Vec<_> = voters.into_iter().filter(|voter| seen.insert(voter.peer)).take(MAX_VOTERS).collect();
        list.sort_unstable();
        Self::as_listed(&list, Stewardship::default())
    }

    /// The result may not be [well formed](Self::is_well_formed).
    pub(super) fn as_listed(list: &[Voter], stewardship: Stewardship) -> Self {
        Self { list: list.into(), stewardship }
    }

    /// The steward's part among them.
    pub fn stewardship(&self) -> Stewardship {
        self.stewardship
    }

    pub(super) fn with_stewardship(&self, stewardship: Stewardship) -> Self {
        Self { list: self.list.clone(), stewardship }
    }

    /// The voters of an order, from these peers in this order, by the same rule as in a handover.
    pub(crate) fn chosen(candidates: &[Voter]) -> Self {
        Self::new([]).succeed(|_| true, candidates)
    }

    /// All of them.
    pub fn list(&self) -> &[Voter] {
        &self.list
    }

    /// The voter with this key.
    pub fn get(&self, peer: &PeerKey) -> Option<&Voter> {
        self.list.binary_search_by_key(peer, |voter| voter.peer).ok().map(|place| &self.list[place])
    }

    /// Whether they are so few that none may be away.
    pub fn are_few(&self) -> bool {
        self.list.len() < MIN_VOTERS
    }

    /// Whether they are of four invitations or more, each of which then has one place.
    pub(crate) fn have_one_place_each(&self) -> bool {
        BTreeSet::from_iter(self.list.iter().map(|voter| voter.invitation)).len() >= MIN_VOTERS
    }

    /// Whether they are enough to save a checkpoint.
    pub fn can_save(&self) -> bool {
        self.list.len() >= HOLDERS_TO_SAVE
    }

    /// Over three fifths. Of three it is all, or one old disk could fork the log.
    pub fn quorum(&self) -> usize {
        if self.are_few() { self.list.len() } else { self.list.len() * 3 / 5 + 1 }
    }

    /// The fewest who include a member of every quorum. See [`AnchorLog::is_blocking`](super::AnchorLog::is_blocking).
    pub fn blocking(&self) -> usize {
        self.list.len() + 1 - self.quorum()
    }

    /// Whether any two quorums share three voters, so that two old disks cannot fork the log.
    pub(crate) fn bear_two_old_disks(&self) -> bool {
        self.quorum() >= self.blocking() + 2
    }

    /// Whether some distinct voters are enough in number for an anchor, given for each whether it has lost its vote file.
    ///
    /// If everybody votes, any quorum that has voted before is among them, and one of it still remembers.
    pub fn suffice(&self, forgot: impl IntoIterator<Item = bool>) -> bool {
        let (all, forgetful) = forgot.into_iter().fold((0, 0), |(all, lost), it| (all + 1, lost + usize::from(it)));
        all - forgetful >= self.quorum() || all == self.list.len() && forgetful < self.quorum()
    }

    /// Whether those who are `included` are a quorum, with the pinned voter if there is one.
    pub fn are_quorum(&self, included: impl Fn(&Voter) -> bool) -> bool {
        self.list.iter().filter(|voter| included(voter)).count() >= self.quorum() && self.pinned().is_none_or(included)
    }

    /// Whether those who are `there` are only just a quorum, and a shorter list would leave them more room.
    pub(crate) fn have_none_to_spare(&self, there: impl Fn(&Voter) -> bool) -> bool {
        let spare = self.list.iter().filter(|voter| there(voter)).count().checked_sub(self.quorum());
        self.list.len() > MIN_VOTERS && spare.is_some_and(|spare| !self.is_worth_a_handover(spare))
    }

    /// Whether a quorum of them is in a round's roster.
    pub(crate) fn have_quorum_in(&self, plan: &Plan) -> bool {
        self.are_quorum(|voter| voter.is_in(plan))
    }

    /// Those whose invitations are not known to be revoked. No others stay at a handover, however few are left.
    pub(crate) fn unrevoked(&self, passes: &dyn Passes) -> Self {
        Self::new(self.list.iter().filter(|voter| !passes.knows_revoked(voter.invitation)).copied())
    }

    pub(crate) fn has_revoked(&self, passes: &dyn Passes) -> bool {
        self.list.iter().any(|voter| passes.knows_revoked(voter.invitation))
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        !self.list.is_empty() && self.list.windows(2).all(|pair| pair[0].peer < pair[1].peer)
    }

    /// The members of a round who are asked to fill the vacancies: one for each invitation, while there are enough.
    /// Those whose disks fail come last, since they may never consent.
    pub(crate) fn nominees(&self, plan: &Plan, resigned: &Resignations) -> Vec<PeerKey> {
        let present = || self.list.iter().filter(|voter| voter.is_in(plan) && !resigned.has(&voter.peer));
        let mut seated: BTreeSet<InvitationId> = present().map(|voter| voter.invitation).collect();
        let vacancies = MAX_VOTERS - seated.len();
        let elders = |failed: bool| plan.elders().filter(move |info| info.disk_failed == failed);
        let others = || elders(false).chain(elders(true)).filter(|info| self.get(&info.contact.id.key).is_none());
        let is_first = |info: &&PeerInfo| info.invitation.is_some_and(|invitation| seated.insert(invitation));
        let mut nominees: Vec<&PeerInfo> = others().filter(is_first).take(vacancies).collect();
        // A fourth invitation counts only once it votes, as it may never consent.
        let listed: BTreeSet<InvitationId> = self.list.iter().map(|voter| voter.invitation).collect();
        if seated.len().min(listed.len()) < MIN_VOTERS {
            let further = others().filter(|info| info.invitation.is_some() && !nominees.contains(info));
            let room = MAX_VOTERS.saturating_sub(present().count() + nominees.len());
            nominees.extend(further.take(room).collect::<Vec<_>>());
        }
        nominees.into_iter().map(|info| info.contact.id.key).collect()
    }

    /// The next voters, given which of these stay, and the new or changed voters who have consented.
    ///
    /// Until four invitations are there at once, every machine that is there has a place, or the run would hang on one of
    /// them. From then on each invitation has one, so that none gains by the absence of others. The absent keep their
    /// places only rather than leave fewer than four voters.
    pub(crate) fn succeed(&self, stays: impl Fn(&Voter) -> bool, consenting: &[Voter]) -> Self {
        let renewed = |old: &Voter| *consenting.iter().find(|voter| voter.peer == old.peer).unwrap_or(old);
        let (staying, absent): (Vec<Voter>, Vec<Voter>) = self.list.iter().map(renewed).partition(stays);
        let joining = consenting.iter().filter(|voter| self.get(&voter.peer).is_none()).copied();
        let mut invitations = BTreeSet::new();
        let mut is_first = |voter: &Voter| invitations.insert(voter.invitation);
        let (mut next, further): (Vec<Voter>, Vec<Voter>) = staying.into_iter().chain(joining).partition(&mut is_first);
        let (mut absent, absent_further): (Vec<Voter>, Vec<Voter>) = absent.into_iter().partition(&mut is_first);
        let listed: BTreeSet<InvitationId> = self.list.iter().map(|old| renewed(old).invitation).collect();
        if next.len().max(listed.len()) < MIN_VOTERS {
            next.extend(further);
            // These are kept first, so that an absent invitation does not make up the four.
            absent.splice(..0, absent_further);
        }
        next.extend(absent.into_iter().take(MIN_VOTERS.saturating_sub(next.len())));
        Self::new(next)
    }

    /// The next voters, if those who have `resigned` do not stay either. `None` if the others would be no quorum of
    /// them: with nobody to go on, the voters had better stay as they are, so that any quorum of them can start again.
    pub(crate) fn succeed_without(
        &self,
        resigned: impl Fn(&Voter) -> bool,
        stays: impl Fn(&Voter) -> bool,
        consenting: &[Voter],
    ) -> Option<Self> {
        let next = self.succeed(|voter| stays(voter) && !resigned(voter), consenting);
        next.are_quorum(|voter| !resigned(voter)).then_some(next)
    }

    /// The next voters, if the steward is one of the few who stay. It is pinned, so whoever comes next can train.
    pub(crate) fn pin_at_bedtime(
        &self,
        steward: &PeerKey,
        stays: impl Fn(&Voter) -> bool,
        consenting: &[Voter],
    ) -> Option<Self> {
        let next = self.succeed(&stays, consenting).with_steward(Some(*steward), true);
        (self.get(steward).is_some_and(stays) && next.pinned().is_some()).then_some(next)
    }

    /// Before version 3003: the two or three who are left, if the steward is one of them, or there were no more than three.
    /// Nobody who is absent keeps a place.
    pub(crate) fn dwindle(
        &self,
        steward: Option<PeerKey>,
        stays: impl Fn(&Voter) -> bool,
        consenting: &[Voter],
    ) -> Option<Self> {
        let next = self.succeed(&stays, consenting);
        let rest = Self::new(next.list.iter().copied().filter(|voter| self.get(&voter.peer).is_none_or(&stays)));
        let has_steward = steward.is_some_and(|it| self.get(&it).is_some() && rest.get(&it).is_some());
        ((has_steward || self.are_few()) && rest.are_few() && rest.list.len() >= MIN_REMAINING).then_some(rest)
    }

    /// Whether `next` differs by enough for a handover.
    pub(crate) fn should_hand_over_to(&self, next: &Self) -> bool {
        let strangers = |a: &Self, b: &Self| a.list.iter().filter(|voter| b.get(&voter.peer).is_none()).count();
        let renewed = self.list.iter().any(|old| next.get(&old.peer).is_some_and(|new| new != old));
        renewed || self.is_worth_a_handover(strangers(self, next).max(strangers(next, self)))
    }

    /// Whether a change of so many voters is.
    pub(crate) fn is_worth_a_handover(&self, changes: usize) -> bool {
        HANDOVER_SHARE * changes >= self.list.len()
    }

    /// The voters in a round and then a few other members, each the dialable first and the longest there.
    fn line<'a>(&self, plan: &'a Plan) -> Vec<&'a PeerInfo> {
        let mut line = plan.by_seniority(self.list.iter().map(|voter| &voter.peer));
        line.extend(plan.elders().filter(|info| self.get(&info.contact.id.key).is_none()).take(2 * HOLDERS));
        line
    }

    /// Those who may gather the votes in a round, in turn. With nobody to dial, as when the only such peer has a full disk
    /// and so no seat, the round's leader is the one whom every member reaches.
    pub(crate) fn leaders<'a>(&self, plan: &'a Plan) -> Vec<&'a PeerInfo> {
        let mut line = self.line(plan);
        line.retain(|info| info.contact.address.is_some());
        if line.is_empty() {
            line.extend(plan.deciders.first().map(|&seat| plan.info(seat)));
        }
        line
    }

    /// The members of a round who keep the checkpoints and sync every update. They are the same while they stay.
    ///
    /// Only voters' receipts and reports count, so three are voters. The others can be dialled if anybody can. A voter
    /// whose disk has failed is replaced, but also stays if it is needed for the three, since its disk may work again.
    pub(crate) fn holders<'a>(&self, plan: &'a Plan) -> Vec<&'a PeerInfo> {
        let mut line = self.line(plan);
        line.sort_by_key(|info| info.disk_failed);
        let voters = line.iter().copied().filter(|info| self.get(&info.contact.id.key).is_some());
        let mut needed: Vec<&PeerInfo> = voters.take(HOLDERS_TO_SAVE).collect();
        let others = line.get_mut(HOLDERS_TO_SAVE..).unwrap_or_default();
        others.sort_by_key(|info| (info.disk_failed, info.contact.address.is_none()));
        line.truncate(HOLDERS);
        needed.retain(|info| !line.contains(info));
        line.extend(needed);
        line
    }
}
