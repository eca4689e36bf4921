//! What an anchor says, and which seals it allows.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use super::log::{MAX_SUPERSEDED, Warrant};
use super::stewardship::Stewardship;
use super::trail::Trail;
use super::voters::{HOLDERS, Voter, Voters};
use super::votes::Certificate;
use crate::types::bounded;
use crate::types::branch::{Checkpoint, HOLDERS_TO_SAVE, Lineage, Rank};
use crate::types::charter::{Amendments, Charter, JobText};
use crate::types::ids::{Epoch, FileId, InvitationId, PeerKey, RoundId};
use crate::types::keys::Signature;
use crate::types::seal::{Ballot, Seal};

/// A branch stops after so many updates beyond the anchored head. Skips do not count, so no mark can bring that sooner.
const MAX_UNANCHORED: u64 = 1 << 16;
/// Marks may make a branch skip so many epoch numbers beyond the anchored ones.
const MAX_SKIPPED: u64 = 1 << 16;
/// No seal or mark is believed that is further than this beyond the anchored epochs. So no member can use up the numbers.
/// Half of it is left for the single skips of rounds that cannot close.
const MAX_LEAD: u64 = 2 * (MAX_UNANCHORED + MAX_SKIPPED);
/// One for each level, and the oldest.
const MAX_PAST: usize = u64::BITS as usize + 2;

/// An anchor's place in the log. Eras order the anchors of one log, and say nothing of two that conflict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AnchorId {
    /// 0 until the organiser's first order, and higher with each.
    pub era: u64,
    /// 0 for the charter's anchor and for an order.
    pub number: u64,
}

/// An earlier floor, which its holders keep so that there is something to roll back to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PastFloor {
    /// Its epoch.
    pub epoch: Epoch,
    /// How many updates lead to it.
    pub closed: u64,
    /// Its seal's hash.
    pub seal: Hash,
}

impl From<Rank> for PastFloor {
    fn from(Rank { epoch, closed, seal, .. }: Rank) -> Self {
        Self { epoch, closed, seal }
    }
}

/// What an anchor says.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AnchorBody {
    /// Its place in the log.
    pub id: AnchorId,
    /// The hash of the last anchor before it that named voters, and those sign this one. In number 0, the run's id.
    pub handover: Hash,
    /// The seal on which a quorum was.
    pub head: Rank,
    /// The branch of the update before the head's last. A blackout may leave the holders with no more than that.
    pub stem: RoundId,
    /// The newest earlier head that the next anchor's head descended from. Those who voted for that next anchor both had
    /// this seal and knew it as a head, so they leave it for no branch, and vote for none, that lacks it.
    pub backed: Rank,
    /// The newest seal of the head's history that a voter has said it could go on from after a blackout.
    pub synced: Rank,
    /// The backed seal, or an earlier one if the disks lag: it is at most one update beyond what the anchor before called
    /// synced. The run is set back by no more than [`MAX_SETBACK`](super::MAX_SETBACK) from this.
    pub lasting: Rank,
    /// The holders in the head's roster that are not among its voters. An older roster may not list them.
    #[serde(deserialize_with = "bounded::list::<HOLDERS, _, _, _>")]
    pub other_holders: Vec<PeerKey>,
    /// The round on that seal in which they were. Its id fixes its roster.
    pub round: RoundId,
    /// Every later history descends from this state, unless the organiser orders otherwise.
    pub floor: Checkpoint,
    /// Earlier floors, newest first, at widening intervals.
    #[serde(deserialize_with = "bounded::list::<MAX_PAST, _, _, _>")]
    pub past: Vec<PastFloor>,
    /// The branches on which the earlier floors were.
    pub trail: Trail,
    /// The era of the last rollback, or 0. Every seal after the floor says the same, so the undone ones stay undone.
    pub rollback: u64,
    /// The highest epoch that any head has had.
    pub reached: Epoch,
    /// Guests have drawn these, and so know that it was made since. A handover is kept for good, and has none.
    #[serde(deserialize_with = "bounded::list::<MAX_NONCES, _, _, _>")]
    pub nonces: Vec<Nonce>,
    /// Who votes from now on, if that changes. Such an anchor is a *handover*.
    pub voters: Option<Voters>,
}

/// How well a branch agrees with the newest anchor. This decides between two branches, and only then their rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tier {
    /// It does not descend from the floor. Nobody follows it or trains on it.
    BelowFloor,
    /// It descends from the floor, but lacks the backed seal, and more than the head's last update.
    LacksBacked,
    /// The same, but it has the synced seal, which is beyond the floor. A blackout leaves slow disks with no more.
    SyncedBeforeBacked,
    /// It lacks the backed seal, but has all of the head's updates before the last.
    NearBacked,
    /// It descends from the floor and the backed seal, but lacks more than the head's last update.
    LacksHead,
    /// The same, but it has the synced seal, which is beyond the backed one.
    SyncedAfterBacked,
    /// It does not descend from the head, but has the backed seal and all of the head's updates before the last.
    NearHead,
    /// It descends from the head.
    HasHead,
    /// The anchor is fresh, and this is the branch that its voters were on.
    Vouched,
}

/// What the organiser orders when the voters cannot go on, or should not.
#[derive(Clone, Debug)]
pub struct Order {
    /// Above that of every anchor and order so far.
    pub era: u64,
    /// Where the run goes on from.
    pub floor: Checkpoint,
    /// The best state on that floor that is known to be had. `None` undoes all that came after the floor.
    pub head: Option<Rank>,
    /// The highest epoch that any peer is known to have reached.
    pub reached: Epoch,
    /// Who votes from now on.
    pub voters: Voters,
}

impl AnchorBody {
    /// The first of a run's log, which follows from the charter alone.
    pub fn genesis(charter: &Charter) -> Self {
        let seal = Seal::genesis(charter);
        // An invitation's id depends on the run's, so the charter cannot name one. The first handover does.
        let founder = Voter { peer: charter.founder, file: FileId::FOUNDER, invitation: InvitationId(0) };
        Self {
            id: AnchorId::default(),
            handover: charter.id(),
            head: seal.rank(),
            stem: RoundId::default(),
            backed: seal.rank(),
            synced: seal.rank(),
            lasting: seal.rank(),
            other_holders: Vec::new(),
            round: RoundId::default(),
            floor: seal.checkpoint(),
            past: Vec::new(),
            trail: Trail::default(),
            rollback: 0,
            reached: charter.clauses.first_epoch,
            nonces: Vec::new(),
            voters: Some(Voters::new([founder])),
        }
    }

    /// What the organiser signs to give `order` in a run whose newest anchor is this one.
    pub fn overruled(&self, charter: &Charter, order: Order) -> Self {
        let floor = order.floor.rank;
        self.overruled_with(charter, order, self.trail_to(floor.branch, floor.epoch), Epoch(0))
    }

    /// The same, if `trail` leads to the order's floor, and that is known to share this history up to epoch `shared`.
    pub(super) fn overruled_with(&self, charter: &Charter, order: Order, trail: Option<Trail>, shared: Epoch) -> Self {
        let Order { era, floor, head, reached, voters } = order;
        let is_past = self.past.iter().any(|past| past.seal == floor.rank.seal);
        let trail = trail.or_else(|| is_past.then(|| Trail::default().and(floor.rank))).unwrap_or_default();
        // The floor of an order may be on any branch. Holders take the past floors for its ancestors, so no others stay.
        let shared = shared.max(trail.end());
        let mut past = self.past_before(floor);
        past.retain(|past| past.epoch <= shared);
        Self {
            id: AnchorId { era, number: 0 },
            handover: charter.id(),
            head: head.unwrap_or(floor.rank),
            stem: RoundId::default(),
            backed: floor.rank,
            synced: floor.rank,
            lasting: floor.rank,
            other_holders: Vec::new(),
            round: RoundId::default(),
            floor,
            past,
            trail,
            rollback: if head.is_some() { self.rollback } else { era },
            reached: self.reached.max(reached).max(floor.rank.epoch),
            nonces: Vec::new(),
            voters: Some(voters),
        }
    }

    /// The floors that lead to this epoch of a branch. `None` if it knows of no floor on that branch.
    pub(super) fn trail_to(&self, branch: RoundId, epoch: Epoch) -> Option<Trail> {
        // A full trail forgets its oldest branch to take the floor's.
        self.trail.and(self.floor.rank).leading_to(branch, epoch).or_else(|| self.trail.leading_to(branch, epoch))
    }

    /// Whether it is an order that undoes all that came after its floor.
    pub fn is_rollback(&self) -> bool {
        self.is_order() && self.rollback == self.id.era
    }

    /// The same order in another era.
    pub fn in_era(&self, era: u64) -> Self {
        let rollback = if self.is_rollback() { era } else { self.rollback };
        Self { id: AnchorId { era, number: 0 }, rollback, ..self.clone() }
    }

    /// The anchor after this one. `handover` is the hash of the last one that named voters.
    pub(crate) fn next(
        &self,
        handover: Hash,
        (head, round): (Rank, RoundId),
        floor: Checkpoint,
        voters: Option<Voters>,
    ) -> Self {
        let id = AnchorId { number: self.id.number.saturating_add(1), ..self.id };
        let (past, reached) = (self.past_before(floor), self.reached.max(head.epoch));
        let trail = if floor == self.floor { self.trail.clone() } else { self.trail.and(self.floor.rank) };
        Self {
            id,
            handover,
            head,
            stem: head.branch,
            backed: self.backed,
            synced: self.floor.rank,
            lasting: self.lasting,
            other_holders: Vec::new(),
            round,
            floor,
            past,
            trail,
            rollback: self.rollback,
            reached,
            nonces: Vec::new(),
            voters,
        }
    }

    /// The same with these nonces, unless it is a handover.
    pub(crate) fn naming(self, nonces: Vec<Nonce>) -> Self {
        if self.voters.is_some() { self } else { Self { nonces, ..self } }
    }

    /// The same, with the newest of `seals` as synced that is later than its own, and in the history of its `head`.
    pub(crate) fn with_synced(mut self, head: &Seal, seals: impl IntoIterator<Item = Rank>) -> Self {
        for seal in seals {
            let seal = if seal.branch == self.head.branch && seal.epoch >= head.epoch { self.head } else { seal };
            if seal.epoch > self.synced.epoch && head.has_behind_it(seal) {
                self.synced = seal;
            }
        }
        self
    }

    /// What the next anchor calls lasting, if its `head` descends from this one's.
    pub(crate) fn next_lasting(&self, head: &Seal) -> Rank {
        let is_near = self.head.closed <= self.synced.closed.saturating_add(1);
        let reached = if is_near { self.head } else { self.synced };
        if self.lasting.epoch > reached.epoch && head.has_behind_it(self.lasting) { self.lasting } else { reached }
    }

    /// True if its floor descends from `seal`. False if that was never a floor of its history. `None` if it has forgotten.
    pub fn has_passed(&self, seal: Rank) -> Option<bool> {
        let listed = self.past.iter().map(|past| (past.epoch, past.seal));
        let mut listed = listed.chain([(self.floor.rank.epoch, self.floor.rank.seal)]);
        match listed.find(|(epoch, _)| *epoch == seal.epoch) {
            Some((_, hash)) => Some(hash == seal.seal),
            None => self.trail.passes(self.floor.rank, seal),
        }
    }

    /// How many of the updates of `tip`, which has this `lineage`, the `winner` keeps at most. `None` unless it has lost some and
    /// only the floors can tell, since the two lineages no longer have a branch in common.
    pub fn kept_after_long_parting(&self, tip: Rank, lineage: &Lineage, winner: &Seal) -> Option<u64> {
        let is_forgotten = lineage.last_shared(tip, winner.rank(), &winner.lineage).is_none();
        (is_forgotten && self.tier(winner) > Tier::BelowFloor)
            .then(|| self.trail.kept_of(self.floor.rank, tip, lineage))?
    }

    /// Whether a checkpoint is its floor, or is known to lead to that. If so, an order has not given it up.
    pub(crate) fn keeps(&self, checkpoint: &Checkpoint) -> bool {
        self.has_passed(checkpoint.rank) == Some(true)
    }

    /// Whether its floors can be those of `earlier`, an anchor of the same era, and then some more.
    pub(crate) fn may_follow(&self, earlier: &Self) -> bool {
        let old = earlier.floor;
        // Ranks are ordered by their updates, and descent goes by epochs. A false floor could rise in one and fall in the other.
        let has_risen = self.floor > old && self.floor.rank.epoch > old.rank.epoch;
        let is_shared = |past: &PastFloor| past.epoch >= old.rank.epoch || earlier.past.contains(past);
        self.floor == old || has_risen && self.has_passed(old.rank) != Some(false) && self.past.iter().all(is_shared)
    }

    /// The floors to keep once `floor` is the newest.
    fn past_before(&self, floor: Checkpoint) -> Vec<PastFloor> {
        let newest_first = std::iter::once(PastFloor::from(self.floor.rank)).chain(self.past.iter().copied());
        thinned(&Vec::from_iter(newest_first.filter(|past| (1..floor.rank.closed).contains(&past.closed))))
    }

    /// The past floors, those first that later anchors will name for the longest. A holder with room for a few keeps the
    /// first that it has. Those are far apart, and it has them because they were among the first from the start.
    ///
    /// An order leaves out the floors that it cannot show to lead to its own. So those of the holder's `saved` checkpoints
    /// that are older than all that it names count as past floors too, unless they are known to be of another history.
    pub(crate) fn past_by_lifetime(&self, saved: impl Iterator<Item = Rank>) -> impl Iterator<Item = PastFloor> {
        let oldest = self.past.last().map_or(self.floor.rank.closed, |past| past.closed);
        let unplaced = saved.filter(|&rank| rank.closed < oldest && self.has_passed(rank) != Some(false));
        let mut unplaced = Vec::from_iter(unplaced.map(PastFloor::from));
        unplaced.sort_by_key(|past| Reverse(past.closed));
        let mut past = Vec::from_iter(with_levels(&[self.past.clone(), thinned(&unplaced)].concat()));
        past.sort_by_key(|(level, _)| Reverse(*level));
        past.into_iter().map(|(_, past)| past)
    }

    /// The hash that names it, and that its voters or the organiser sign.
    pub fn hash(&self) -> Hash {
        Hash::of_value("anchor", self)
    }

    /// Whether it has a list of voters that no release before version 3003 can read.
    pub fn states_stewardship(&self) -> bool {
        self.voters.iter().any(|voters| voters.stewardship() != Stewardship::Warrants)
    }

    /// Whether the organiser signed it.
    pub fn is_order(&self) -> bool {
        self.id.number == 0 && self.id.era > 0
    }

    /// The highest epoch that is believed of a skip, of a mark, or of a seal whose parent is unknown.
    pub fn epoch_limit(&self) -> Epoch {
        Epoch(self.reached.0.saturating_add(MAX_LEAD))
    }

    /// The highest epoch to which a mark may make a round on `parent` skip.
    pub fn skip_limit(&self, parent: &Seal) -> Epoch {
        let updates = parent.closed.saturating_sub(self.head.closed).min(MAX_UNANCHORED);
        Epoch(self.reached.0.saturating_add(MAX_SKIPPED + updates))
    }

    /// Whether no seal may follow `parent` until there is a later anchor. So every true seal is believed by everybody.
    pub fn is_at_limit(&self, parent: &Seal) -> bool {
        parent.closed.saturating_sub(self.head.closed) >= MAX_UNANCHORED || parent.epoch >= self.epoch_limit()
    }

    /// How a branch that ends in `seal` agrees with it. Only a peer can give a tier above [`Tier::HasHead`].
    pub fn tier(&self, seal: &Seal) -> Tier {
        // The head descends from the floor, so a seal that has the one has the other, whatever it has forgotten.
        let has_head = seal.has_behind_it(self.head);
        let has_floor = has_head || seal.has_behind_it(self.floor.rank) || seal.proves_descent_from(&self.floor);
        if seal.hash() != self.floor.rank.seal && !(has_floor && seal.eras.rollback == self.rollback) {
            Tier::BelowFloor
        } else if has_head {
            Tier::HasHead
        } else {
            let has_backed = self.backed.epoch <= self.floor.rank.epoch || seal.has_behind_it(self.backed);
            let is_near = seal.lineage.includes_update(seal.rank(), self.stem, self.head.closed.saturating_sub(1));
            let has_synced = self.synced.epoch > self.floor.rank.epoch && seal.has_behind_it(self.synced);
            match (has_backed, is_near) {
                (true, true) => Tier::NearHead,
                (true, false) if has_synced && self.synced.epoch > self.backed.epoch => Tier::SyncedAfterBacked,
                (true, false) => Tier::LacksHead,
                (false, true) => Tier::NearBacked,
                (false, false) if has_synced => Tier::SyncedBeforeBacked,
                (false, false) => Tier::LacksBacked,
            }
        }
    }

    /// Whether a branch that ends in `seal` may lack more than one update of the lasting seal's.
    pub(crate) fn lacks_lasting(&self, seal: &Seal) -> bool {
        let is_near = |it: Rank| it.closed.saturating_add(1) >= self.lasting.closed;
        let has_near = [self.lasting, self.synced].into_iter().any(|it| is_near(it) && seal.has_behind_it(it))
            || seal.lineage.includes_update(seal.rank(), self.lasting.branch, self.lasting.closed.saturating_sub(1));
        self.tier(seal) < Tier::NearBacked && !is_near(self.floor.rank) && !has_near
    }

    /// Orders the states that a peer might go on from.
    pub fn merit(&self, seal: &Seal) -> (Tier, Rank) {
        (self.tier(seal), seal.rank())
    }
}

/// Of some floors, newest first: the newest of each [level](with_levels), and the oldest of all.
fn thinned(all: &[PastFloor]) -> Vec<PastFloor> {
    let mut levels = BTreeSet::new();
    let kept = with_levels(all).filter(|(level, past)| levels.insert(*level) || all.last() == Some(past));
    kept.map(|(_, past)| past).collect()
}

/// Gives each of some floors, newest first, its level: the highest `n` for which a multiple of `2^n` updates was reached
/// since the floor before it. One of level `n` is followed by another after `2^(n+1)` updates.
fn with_levels(past: &[PastFloor]) -> impl Iterator<Item = (u32, PastFloor)> {
    let before = past.iter().skip(1).map(|older| older.closed).chain([0]);
    past.iter().zip(before).map(|(past, before)| ((past.closed ^ before).checked_ilog2().unwrap_or(0), *past))
}

/// Why an anchor should be believed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Proof {
    /// It is the charter's.
    Charter,
    /// The organiser has signed its hash. Orders were given so up to format 4, and list nothing that they supersede.
    Organiser(Signature),
    /// A quorum has precommitted it.
    Votes(Certificate),
    /// The founder has signed that this handover is in its log. That is a *shortcut*, which only an empty log takes.
    Founder(Signature),
    /// None. Folders of format 4 hold such records, which are skipped when they are read.
    Overruled(Ballot),
    /// Fewer than a quorum have precommitted it, but all the signers of this warrant have.
    Warranted(Certificate, Box<Warrant>),
    /// None: this is how a peer stores a warrant for the voters that the handover names. It is never sent.
    Warrant(Box<Warrant>),
    /// The organiser has signed it together with what it supersedes. See [`Anchor::order`].
    Order {
        /// The eras of earlier orders, and the ids of earlier warrants.
        #[serde(deserialize_with = "bounded::list::<MAX_SUPERSEDED, _, _, _>")]
        supersedes: Arc<[u64]>,
        /// The organiser's.
        signature: Signature,
    },
    /// None: this is how a peer stores the newest amendments that it knows of. It is never sent.
    Amendments(Box<Amendments>),
    /// As `Order`, and the signature covers the amendments that count in its era. From version 3003.
    OrderUnder {
        /// The eras of earlier orders, and the ids of earlier warrants.
        #[serde(deserialize_with = "bounded::list::<MAX_SUPERSEDED, _, _, _>")]
        supersedes: Arc<[u64]>,
        /// Those that a quorum had confirmed. More may be added to them, and any other list is dropped.
        amendments: Box<Amendments>,
        /// The organiser's.
        signature: Signature,
    },
    /// None: this is how a peer stores a text that an amendment names. It is never sent.
    Job(JobText),
}

/// An anchor as it travels or is stored. It counts only once an [`AnchorLog`](super::AnchorLog) has accepted it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Anchor {
    /// What it says.
    pub body: Arc<AnchorBody>,
    /// Who says so.
    pub proof: Proof,
}

impl Anchor {
    /// See [`Proof::Founder`].
    pub fn is_shortcut(&self) -> bool {
        matches!(self.proof, Proof::Founder(_))
    }

    /// The precommits, if voters have made it.
    pub fn certificate(&self) -> Option<&Certificate> {
        match &self.proof {
            Proof::Votes(certificate) | Proof::Warranted(certificate, _) => Some(certificate),
            _ => None,
        }
    }

    /// The warrant under which it was made, if it needed one.
    pub fn warrant(&self) -> Option<&Warrant> {
        if let Proof::Warranted(_, warrant) = &self.proof { Some(warrant) } else { None }
    }

    /// Whether enough of its voters have signed that they hold its floor for that to be called saved (promise 5).
    pub fn saves(&self) -> bool {
        self.certificate().is_some_and(|certificate| certificate.holders().count() >= HOLDERS_TO_SAVE)
    }
}

/// The most nonces in one anchor. Further guests ask again.
pub(crate) const MAX_NONCES: usize = 256;

/// A number that a guest has drawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Nonce(pub(crate) u64);
