//! The anchors that a peer believes: every handover since the charter or the organiser's last order, and the newest.

mod amendments;
mod orders;
mod shortcut;
mod warrant;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use swarmstep_tensor::Hash;

pub(crate) use self::orders::{MAX_ORDERS_SHOWN, MAX_SUPERSEDED};
pub(crate) use self::shortcut::MAX_EARLIER_SENT;
pub use self::warrant::{Warrant, WarrantError};
use super::body::{Anchor, AnchorBody, AnchorId, Order, Proof, Tier};
use super::voters::{Voter, Voters};
use super::votes::{Certificate, Phase};
use crate::types::branch::{Checkpoint, Rank};
use crate::types::charter::{Amendments, Charter, JobText};
use crate::types::ids::{Epoch, PeerKey, RoundId};
use crate::types::keys::Verifier;
use crate::types::seal::Seal;
use crate::types::time::{Time, ms};

/// The most anchors in one message.
pub(crate) const MAX_ANCHORS_SENT: usize = 64;
/// An anchor is made at least this often while there is a quorum.
pub(crate) const ANCHOR_EVERY: Duration = ms(8000);
/// A leader needs no longer than this to make an anchor, and nor does the anchor to reach everybody.
pub(crate) const ANCHOR_DELAY: Duration = ms(4000);
/// So one that is older than this no longer shows where a quorum is.
pub(crate) const FRESH_FOR: Duration = ANCHOR_EVERY.saturating_mul(3);

/// Why an anchor is not believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AnchorError {
    /// The handover that names its voters is not in this log, so it cannot be checked.
    #[error("an anchor does not follow from the known ones")]
    Unlinked,
    /// It lacks a quorum's votes, or the organiser's signature.
    #[error("an anchor is not signed by those who may sign it")]
    Unsigned,
    /// It is genuine, and cannot be in one log with the known ones.
    #[error("an anchor conflicts with the known ones")]
    Conflicting,
}

/// One log of anchors. It only ever moves on.
#[derive(Clone, Debug)]
pub struct AnchorLog {
    run: Hash,
    organiser: PeerKey,
    founder: PeerKey,
    steward: Option<PeerKey>,
    /// Never empty. The last names the voters, and its hash is beside it.
    handovers: Vec<Anchor>,
    handover: Hash,
    /// For the voters that it names, oldest first.
    warrants: Vec<Warrant>,
    /// Whether those between the first two are missing, since it took a [`shortcut`]. The second's proof is then unchecked,
    /// and is neither passed on as news nor written.
    has_gap: bool,
    shortcut: Option<Anchor>,
    /// The latest genuine shortcut that it has been shown.
    outrun_by: AnchorId,
    /// The shortcuts, warrants, amendments and handovers from a gap that are not yet on the disk.
    pub(crate) unwritten: Vec<Anchor>,
    newest: Anchor,
    /// When that was made, if this peer has been told.
    made_at: Option<Time>,
    saved: Option<Checkpoint>,
    /// What the newest anchor said when the last order came.
    overruled: Option<Arc<AnchorBody>>,
    /// See [`Self::was_order_partial`].
    was_order_partial: bool,
    /// The orders and warrants of other logs that it has been shown since its start.
    rivals: Vec<Anchor>,
    amendments: Amendments,
    /// The texts that those name, by their digests, as far as it has them.
    job_texts: BTreeMap<Hash, JobText>,
}

impl AnchorLog {
    /// The log of a run that has yet to begin.
    pub fn new(charter: &Charter, organiser: PeerKey) -> Self {
        let newest = Anchor { body: Arc::new(AnchorBody::genesis(charter)), proof: Proof::Charter };
        let (handovers, handover) = (vec![newest.clone()], newest.body.hash());
        Self {
            run: charter.id(),
            organiser,
            founder: charter.founder,
            steward: charter.clauses.steward,
            warrants: Vec::new(),
            handovers,
            handover,
            has_gap: false,
            shortcut: None,
            outrun_by: AnchorId::default(),
            unwritten: Vec::new(),
            newest,
            made_at: None,
            saved: None,
            overruled: None,
            was_order_partial: false,
            rivals: Vec::new(),
            amendments: Amendments::default(),
            job_texts: BTreeMap::new(),
        }
    }

    /// The newest anchor, with its proof.
    pub fn anchor(&self) -> &Anchor {
        &self.newest
    }

    /// What the newest anchor says.
    pub fn newest(&self) -> &AnchorBody {
        &self.newest.body
    }

    /// The first anchor of this era: the organiser's last order, or else the charter's.
    pub(crate) fn first(&self) -> &AnchorBody {
        &self.handovers[0].body
    }

    /// The same with its proof.
    pub fn first_anchor(&self) -> &Anchor {
        &self.handovers[0]
    }

    /// The place of the last anchor that named voters.
    pub(crate) fn handover_id(&self) -> AnchorId {
        self.handovers[self.handovers.len() - 1].body.id
    }

    /// The anchor that was the newest when the last order came. It is not stored, so after a start it may be an older one.
    pub(crate) fn overruled(&self) -> Option<&AnchorBody> {
        self.overruled.as_deref()
    }

    /// The newest anchor's place.
    pub fn id(&self) -> AnchorId {
        self.newest().id
    }

    /// The hash of the last anchor that named voters.
    pub fn handover(&self) -> Hash {
        self.handover
    }

    /// Who votes on the next.
    pub fn voters(&self) -> &Voters {
        self.handovers.last().and_then(|last| last.body.voters.as_ref()).expect("a log begins with a handover")
    }

    /// The newest checkpoint that an anchor with three holders' receipts is known to have named.
    pub fn saved(&self) -> Option<Checkpoint> {
        self.saved
    }

    /// Whether the floor is proved to descend from `seal`. Where the newest anchor has forgotten, the first handover since tells.
    pub(crate) fn has_passed(&self, seal: Rank) -> bool {
        let by_handover = || {
            let at = self.handovers.partition_point(|it| it.body.floor.rank.epoch < seal.epoch);
            self.handovers.get(at)?.body.has_passed(seal)
        };
        self.newest().has_passed(seal).or_else(by_handover) == Some(true)
    }

    /// What the organiser signs to give `order`, whose state is that of `seal`. It names the past floors that the
    /// newest anchor, a handover or that seal shows to lead to its floor.
    pub(crate) fn draft(&self, charter: &Charter, order: Order, seal: &Seal) -> AnchorBody {
        let trail_to = |(branch, epoch)| {
            self.handovers.iter().chain([&self.newest]).rev().find_map(|anchor| anchor.body.trail_to(branch, epoch))
        };
        let floor = order.floor.rank;
        let ancestors = seal.lineage.ends(seal.rank()).chain([(seal.floor.branch, seal.floor.epoch)]);
        let shared = ancestors.filter_map(trail_to).map(|trail| trail.end()).max().filter(|_| floor == seal.rank());
        self.newest().overruled_with(charter, order, trail_to((floor.branch, floor.epoch)), shared.unwrap_or(Epoch(0)))
    }

    /// Whether the anchors will soon forget a branch that no handover names.
    pub(crate) fn is_about_to_forget(&self) -> bool {
        self.handovers.last().is_some_and(|last| self.newest().trail.is_long_since(last.body.floor.rank.epoch))
    }

    /// How a branch that ends in `seal` agrees with the newest anchor, and with the last order's amendments.
    pub fn tier(&self, seal: &Seal) -> Tier {
        if self.is_against_order(seal) { Tier::BelowFloor } else { self.newest().tier(seal) }
    }

    /// Orders the states that a peer might go on from.
    pub fn merit(&self, seal: &Seal) -> (Tier, Rank) {
        (self.tier(seal), seal.rank())
    }

    pub(crate) fn lacks_head(&self, seal: &Seal) -> bool {
        self.tier(seal) < Tier::HasHead
    }

    /// Adds an anchor that is later than the newest, if it is genuine. False if it is not later.
    pub fn accept(&mut self, anchor: Anchor, verifier: &dyn Verifier) -> Result<bool, AnchorError> {
        if anchor.is_shortcut() {
            return self.accept_shortcut(anchor, verifier);
        }
        if self.is_rival(&anchor) {
            self.is_by_organiser(&anchor, verifier).then_some(()).ok_or(AnchorError::Unsigned)?;
            self.keep_rival(anchor);
            return Err(AnchorError::Conflicting);
        }
        if anchor.body.id <= self.id() || !self.is_linked(&anchor.body) {
            return self.compare(&anchor, verifier).map(|()| false);
        }
        self.check_signed(&anchor, self.voters(), verifier)?;
        self.push(anchor);
        Ok(true)
    }

    fn check_signed(&self, anchor: &Anchor, voters: &Voters, verifier: &dyn Verifier) -> Result<(), AnchorError> {
        let are_genuine = |votes: &Certificate| votes.is_signed(Phase::Precommit, anchor.body.hash(), voters, verifier);
        let signed = match (&anchor.proof, anchor.body.is_order()) {
            (_, true) => self.is_by_organiser(anchor, verifier),
            (Proof::Votes(votes), false) => self.accepts_as_quorum(voters, votes) && are_genuine(votes),
            (Proof::Warranted(votes, warrant), false) => {
                warrant.handover == anchor.body.handover
                    && warrant.is_met(voters, votes.marks(voters))
                    && self.check_warrant(warrant, voters, verifier).is_ok()
                    && are_genuine(votes)
            }
            _ => false,
        };
        signed.then_some(()).ok_or(AnchorError::Unsigned)
    }

    /// Whether an anchor that cannot be added may be an earlier one of this log.
    fn compare(&self, anchor: &Anchor, verifier: &dyn Verifier) -> Result<(), AnchorError> {
        let body = &*anchor.body;
        if body.id.era < self.id().era || body == &*self.handovers[0].body {
            return Ok(());
        }
        // Who voted in a gap is not known, so nothing there can be shown to conflict.
        if let Some(oldest) = self.gap_before().filter(|oldest| body.id <= oldest.id && body.id.number > 0) {
            return oldest.may_follow(body).then_some(()).ok_or(AnchorError::Unlinked);
        }
        let (voters, fits) = if body.id == self.handovers[0].body.id && body.handover == self.run {
            (self.voters(), false)
        } else {
            let at = self.place_of(body.handover).filter(|_| body.id.era == self.id().era && !body.is_order());
            let at = at.ok_or(AnchorError::Unlinked)?;
            // The last that this log has from the same voters.
            let ours = &*self.handovers.get(at + 1).unwrap_or(&self.newest).body;
            let fits = body == ours || body.id < ours.id && body.voters.is_none() && ours.may_follow(body);
            (self.handovers[at].body.voters.as_ref().expect("a handover names voters"), fits)
        };
        if fits { Ok(()) } else { self.check_signed(anchor, voters, verifier).and(Err(AnchorError::Conflicting)) }
    }

    /// Where the handover with this hash is among the others.
    fn place_of(&self, handover: Hash) -> Option<usize> {
        let last = (handover == self.handover).then(|| self.handovers.len() - 1);
        let place = last.or_else(|| self.handovers[1..].iter().rposition(|next| next.body.handover == handover));
        place.filter(|&at| at > 0 || !self.has_gap)
    }

    /// What to ask for when a peer's anchors after `after` were [unlinked](AnchorError::Unlinked): its log may have left
    /// this one earlier. `None` if there is nothing earlier.
    pub(crate) fn further_back(&self, after: AnchorId) -> Option<AnchorId> {
        let known = self.handovers.partition_point(|known| known.body.id <= after);
        // The last that is asked for is the order with which its log begins, since two orders can have one era.
        let earlier = known.checked_sub(MAX_ANCHORS_SENT).map(|at| self.handovers[at + 1].body.id);
        Some(earlier.unwrap_or_default()).filter(|&id| id < after)
    }

    /// The anchor of this log that shows the conflict to a peer that has the [conflicting](AnchorError::Conflicting) one.
    pub(crate) fn rival_of(&self, theirs: &AnchorBody) -> &Anchor {
        if let Some(ours) = self.last_by_organiser().filter(|_| theirs.id.era > self.id().era) {
            return ours;
        }
        let next = self.place_of(theirs.handover).map_or(0, |at| at + 1);
        self.handovers.get(next).unwrap_or(&self.newest)
    }

    /// Adds an anchor that this peer accepted in an earlier life. False if those that it follows from are missing.
    pub(crate) fn restore(&mut self, anchor: Anchor) -> bool {
        if anchor.is_shortcut() {
            self.take_shortcut(anchor.clone());
            return anchor.body.id <= self.id();
        }
        let (known, linked) = (anchor.body.id <= self.id(), self.is_linked(&anchor.body));
        if linked && !known {
            self.push(anchor);
        }
        known || linked
    }

    pub(crate) fn restore_saved(&mut self, saved: Option<Checkpoint>) {
        self.saved = self.saved.max(saved);
    }

    fn is_linked(&self, body: &AnchorBody) -> bool {
        let ours = self.newest();
        let follows = match body.is_order() {
            true => body.handover == self.run && body.voters.is_some(),
            false => body.handover == self.handover && body.id.era == ours.id.era && body.may_follow(ours),
        };
        follows && body.voters.as_ref().is_none_or(Voters::is_well_formed)
    }

    fn push(&mut self, anchor: Anchor) {
        if anchor.body.is_order() {
            let is_named = |peer: &PeerKey| anchor.body.voters.iter().any(|voters| voters.get(peer).is_some());
            self.was_order_partial = !self.is_blocking(is_named);
            self.handovers.clear();
            self.forget_rivals_superseded_by(&anchor);
            (self.has_gap, self.shortcut) = (false, None);
            self.overruled = Some(self.newest.body.clone());
            self.saved.take_if(|saved| !anchor.body.keeps(saved));
        }
        if anchor.body.voters.is_some() {
            self.handover = anchor.body.hash();
            self.handovers.push(anchor.clone());
            self.warrants.clear();
        }
        if anchor.body.is_order() {
            self.keep_ordered_amendments();
        }
        if let Some(warrant) = anchor.warrant() {
            self.keep_warrant(warrant.clone());
        }
        if anchor.saves() {
            self.saved = Some(anchor.body.floor);
        }
        (self.newest, self.made_at) = (anchor, None);
    }

    /// The handovers that are later than `id`, and than any gap.
    pub(crate) fn handovers_after(&self, id: AnchorId) -> &[Anchor] {
        let id = self.gap_before().map_or(id, |oldest| oldest.id.max(id));
        &self.handovers[self.handovers.partition_point(|known| known.body.id <= id)..]
    }

    /// What a peer needs whose newest anchor is `theirs`, or as much of that as goes in one message. If that is in a gap, only
    /// a newcomer can be helped, and others are shown that there is more.
    pub fn news_for(&self, theirs: AnchorId) -> Vec<Anchor> {
        if self.gap_before().is_some_and(|oldest| theirs < oldest.id) {
            let is_new = theirs == AnchorId::default();
            return if is_new { self.shortest_news_for(theirs) } else { Vec::from_iter(self.shortcut.clone()) };
        }
        let newest = Some(&self.newest).filter(|newest| newest.body.id > theirs && newest.body.voters.is_none());
        self.handovers_after(theirs).iter().chain(newest).take(MAX_ANCHORS_SENT).cloned().collect()
    }

    /// What the next anchor says if it names this round on `head`, this floor, and these voters.
    pub(crate) fn next(&self, head: &Seal, round: RoundId, floor: Checkpoint, voters: Option<Voters>) -> AnchorBody {
        let stem = head.lineage.branch_of(head.closed.saturating_sub(1)).unwrap_or_default();
        let last = self.newest();
        let (backed, lasting) = match head.has_behind_it(last.head) {
            true => (last.head, last.next_lasting(head)),
            false => (last.backed, last.lasting),
        };
        // A head that has left the synced seal still has what was lasting on the way there.
        let synced = [last.synced].into_iter().chain(Some(last.lasting).filter(|it| it.epoch <= last.synced.epoch));
        let holders = self.voters().holders(head.plan()).into_iter().map(|info| info.contact.id.key);
        let other_holders = holders.filter(|key| self.voters().get(key).is_none()).collect();
        let body = last.next(self.handover, (head.rank(), round), floor, voters);
        AnchorBody { stem, backed, lasting, other_holders, ..body }.with_synced(head, synced)
    }

    /// The voters, and the holders in the newest anchor's head. Any of them may have the backed epochs.
    pub(crate) fn voters_and_holders(&self) -> impl Iterator<Item = &PeerKey> {
        self.voters().list().iter().map(|voter| &voter.peer).chain(&self.newest().other_holders)
    }

    /// Those who have ceased to vote since the floor. What is lasting may still rest on the disk of one of them.
    pub(crate) fn former_voters(&self) -> impl Iterator<Item = &PeerKey> {
        let floor = self.newest().floor.rank;
        let ended = self.handovers.windows(2).rev().take_while(move |pair| pair[1].body.head.closed > floor.closed);
        ended.flat_map(|pair| &pair[0].body.voters).flat_map(Voters::list).map(|voter| &voter.peer)
    }

    /// Whether a handover to `next` gives no invitation too many places. Once four have voted together, a further machine of
    /// one is seated only to make up the three voters that saving takes, beside another invitation's.
    pub(crate) fn shares_places_fairly(&self, next: &Voters) -> bool {
        let is_fair = |new: &Voter| {
            let places = next.list().iter().filter(|voter| voter.invitation == new.invitation).count();
            places == 1 || next.are_few() && places < next.quorum()
        };
        next.list().iter().filter(|voter| self.voters().get(&voter.peer).is_none()).all(is_fair)
            || !self.handovers.iter().rev().flat_map(|handover| &handover.body.voters).any(Voters::have_one_place_each)
    }

    /// The voters from as many of the first `candidates` as [share places fairly](Self::shares_places_fairly), and are allowed.
    pub(crate) fn choose_fairly(&self, candidates: &[Voter], is_allowed: impl Fn(&Voters) -> bool) -> Option<Voters> {
        // Each invitation's first machine comes before any further one.
        let mut seen = BTreeSet::new();
        let is_first = |it: &Voter| seen.insert(it.invitation) || self.voters().get(&it.peer).is_some();
        let (mut candidates, further): (Vec<Voter>, Vec<Voter>) = candidates.iter().copied().partition(is_first);
        candidates.extend(further);
        let mut lists = (1..=candidates.len()).rev().map(|count| Voters::chosen(&candidates[..count]));
        lists.find(|next| self.shares_places_fairly(next) && is_allowed(next))
    }

    /// Whether `body` is fit to be the next anchor, whatever it names.
    pub(crate) fn is_next(&self, body: &AnchorBody) -> bool {
        body.id.number.checked_sub(1) == Some(self.id().number) && self.is_linked(body)
    }

    pub(crate) fn set_age(&mut self, now: Time, age: Duration) {
        self.made_at = Some(now - age).filter(|_| age < FRESH_FOR);
    }

    /// How long ago the newest anchor was made, if that was lately.
    pub(crate) fn age(&self, now: Time) -> Option<Duration> {
        self.made_at.map(|at| now - at).filter(|&age| age < FRESH_FOR)
    }
}
