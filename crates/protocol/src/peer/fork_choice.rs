//! Which branch a peer follows. It never goes on from below the anchored floor (promise 5), and while a quorum is known to
//! be on its branch no other draws it, however long. Only with no such quorum does the longest win.
//!
//! But a quorum loses nothing by a branch that has all of its updates and more. It follows that, unless its
//! [guard](crate::runtime::witnesses) would refuse the state. Those who are on that branch give it time to.

use super::Peer;
use crate::round::Round;
use crate::runtime::witnesses::ASK_FOR;
use crate::types::anchor::{ANCHOR_DELAY, FRESH_FOR, Guard, Tier};
use crate::types::chain::Chain;
use crate::types::ids::{Contact, PeerId, RoundId};
use crate::types::seal::Seal;
use crate::types::time::Time;
use crate::wire::message::Standing;
use crate::wire::version::VERSION;

/// A peer's wait for a quorum that is behind it.
#[derive(Clone, Copy)]
pub(super) struct QuorumBehind {
    /// The updates of the anchored head.
    closed: u64,
    /// When it first declined to go back to that quorum, and when it last did.
    first_at: Time,
    last_at: Time,
    /// Whether the voters' guard is known to be off.
    would_follow: bool,
    /// Whose papers it has declined, until it has turned to that peer again.
    informer: Option<PeerId>,
}

impl QuorumBehind {
    /// A quorum that would follow has until its last anchor is stale, since until then others speak for its old round.
    fn is_over(&self, now: Time) -> bool {
        now - self.first_at >= if self.would_follow { FRESH_FOR + ANCHOR_DELAY } else { ASK_FOR }
    }
}

impl Peer {
    /// Whether its tip descends from the floor, and this version knows how to go on from there.
    pub(super) fn may_go_on(&self) -> bool {
        let tip = self.replica.tip();
        self.cx.anchors.tier(tip) > Tier::BelowFloor && tip.next_charter(&self.cx.charter).version() <= VERSION
    }

    /// Whether the floor is the seal of the round that it is working in, and the anchor has overtaken that on another
    /// connection. The round can have no other seal, so this peer is only behind.
    pub(super) fn awaits_own_seal(&self) -> bool {
        let (anchor, tip) = (self.cx.anchors.newest(), self.replica.tip().rank());
        let (floor, is_running) = (anchor.floor.rank, !self.replica.is_held_back && self.turnout().is_some());
        self.round.as_ref().filter(|_| is_running && !anchor.is_order()).is_some_and(|round| {
            let branch = if round.plan.term == 0 { tip.branch } else { round.plan.id };
            (floor.rollback, floor.branch, floor.closed) == (tip.rollback, branch, tip.closed + 1)
        })
    }

    /// Leaves a round that is not on the tip, whose branch an anchor has ended, or that has lost its deciders before it began.
    pub(super) fn leave_outdated_round(&mut self) {
        let (tip, may_go_on) = (self.replica.tip().hash(), self.may_go_on() || self.awaits_own_seal());
        self.round.take_if(|round| round.parent.hash() != tip || !may_go_on);
        // Nothing has been computed in it, and others may be changing view without the state that this peer has.
        if self.has_lost_deciders() {
            self.round.take_if(|round| !round.is_running(&self.cx));
        }
    }

    /// Whether its round has gone quiet, though not yet for long enough to be given up, and no decider can be reached.
    pub(super) fn has_lost_deciders(&self) -> bool {
        let are_lost = |round: &Round| round.has_lost_deciders(&self.cx);
        self.turnout().is_some_and(|turnout| !turnout.lively) && self.round.as_ref().is_some_and(are_lost)
    }

    /// Leaves a round that has lost its deciders, if `met` has answered at the address of one. That one has restarted, then,
    /// and there is nothing to wait for.
    pub(super) fn leave_round_of_predecessor(&mut self, met: Contact) {
        let is_replaced = |old: Contact| old.address.is_some() && old.address == met.address && old.id != met.id;
        if self.has_lost_deciders() {
            self.round.take_if(|round| round.plan.deciders.iter().any(|&seat| is_replaced(round.plan.contact(seat))));
        }
    }

    /// Whether no other round draws it: its own is lively, is one that nobody could have made up, and is on the branch of
    /// a fresh anchor that it was there for.
    pub(super) fn stays_in_round(&self) -> bool {
        self.round.as_ref().is_some_and(|round| round.plan.term == 0)
            && self.turnout().is_some_and(|turnout| turnout.lively)
            && self.anchoring.rounds.anchored(&self.cx).is_some()
    }

    /// Whether a quorum has anchored this round since this peer entered its own, and [stays](Self::stays_in_round) there
    /// however many are elsewhere.
    pub(super) fn is_held_by_quorum(&self, round: RoundId) -> bool {
        let anchor = self.cx.anchors.newest();
        anchor.round == round && round == self.replica.tip().plan().id && anchor.id > self.desk.anchor_on_entry
    }

    /// The tier of its own branch. A branch is vouched for to others only while it `is_alive`.
    pub(super) fn tier(&self, is_alive: bool) -> Tier {
        let was_there = self.anchoring.rounds.was_lately_anchored(&self.cx);
        match self.tier_of(&self.replica.chain, is_alive) {
            Tier::HasHead if is_alive && was_there => Tier::Vouched,
            tier => tier,
        }
    }

    /// The tier of a branch, by its seals alone.
    fn tier_of(&self, chain: &Chain, is_alive: bool) -> Tier {
        match self.cx.anchors.tier(chain.tip()) {
            Tier::HasHead if self.is_vouched(chain, is_alive) => Tier::Vouched,
            tier => tier,
        }
    }

    /// Whether a branch that `is_alive` goes on from the head of a fresh anchor, by rounds that nobody could have made up.
    fn is_vouched(&self, chain: &Chain, is_alive: bool) -> bool {
        let (anchor, is_fresh) = (self.cx.anchors.newest(), self.cx.anchors.age(self.cx.now).is_some());
        let has_head = || anchor.tier(chain.tip()) == Tier::HasHead;
        is_alive && is_fresh && has_head() && chain.is_inherited_from(anchor.head.seal, None)
    }

    /// Whether a peer's seals are worth asking for, if what it says is true.
    pub(super) fn may_be_better(&self, theirs: &Standing) -> bool {
        let (anchor, ours) = (self.cx.anchors.newest(), self.replica.tip().rank());
        // What was vouched for by an older anchor need no longer be.
        let known = |tier: Tier, is_current: bool| if is_current { tier } else { tier.min(Tier::HasHead) };
        let (our_tier, their_tier) =
            (known(self.tier(true), anchor.id >= theirs.anchor), known(theirs.tier, theirs.anchor >= anchor.id));
        let is_credible = theirs.anchor > anchor.id || theirs.tip.epoch <= anchor.epoch_limit().max(ours.epoch.next());
        // Along one branch a peer only goes forward, unless a rollback has undone that.
        let is_better = match theirs.tip.branch == ours.branch && self.may_go_on() {
            true => theirs.tip > ours,
            false => (their_tier, theirs.tip) > (our_tier, ours),
        };
        let is_longer = theirs.tip.closed > ours.closed && theirs.round.is_some_and(|round| round.lively);
        their_tier > Tier::BelowFloor && is_credible && (is_better || is_longer && self.follows_further_work())
    }

    /// Whether its round must seal, if only a skip, because others have gone on along its branch by seals that it cannot
    /// follow. They never go back along a branch, so they yield to the quorum only once that has a branch of its own.
    pub(super) fn must_fork(&self) -> bool {
        let is_quorums = |round: &Round| round.plan.term > 0 && round.plan.id == self.cx.anchors.newest().round;
        self.replica.is_outrun() && self.round.as_ref().is_some_and(is_quorums)
    }

    /// Whether to take `theirs` in place of its own chain.
    pub(super) fn is_better(&self, theirs: &Chain, is_alive: bool) -> bool {
        let (ours, tip, tier) = (self.replica.tip(), theirs.tip(), self.tier_of(theirs, is_alive));
        let continues = theirs.is_inherited_from(ours.hash(), self.round.as_ref().map(|round| &*round.plan));
        let steps = theirs.after(ours.hash()).filter(|_| continues).map_or(0, |seals| seals.len() as u64);
        let is_credible = tip.epoch <= self.cx.anchors.newest().epoch_limit() || tip.epoch.0 <= ours.epoch.0 + steps;
        let is_behind = tip.lineage == ours.lineage && tip.rank() < ours.rank() && self.may_go_on();
        // Any seal can claim the head. While there is a quorum, a peer in a working round waits for seals that prove it.
        let is_fresh = self.cx.anchors.age(self.cx.now).is_some();
        let is_proven = self.is_vouched(theirs, is_alive)
            || !(is_fresh && self.replica.has_announced() && self.turnout().is_some());
        let is_better = continues
            || !is_behind && is_proven && (tier, tip.rank()) > (self.tier(true), ours.rank())
            || is_alive && self.follows_further_work() && is_further_work(tip, ours);
        tier > Tier::BelowFloor && tip.hash() != ours.hash() && is_credible && is_better
    }

    /// Whether it leaves a quorum's round for [further work](is_further_work), since it would take that state.
    fn follows_further_work(&self) -> bool {
        self.cx.anchors.age(self.cx.now).is_some() && self.cx.witnesses.known_guard(&self.cx) == Guard::Off
    }

    /// Whether it stays for now, though `theirs` is better, since the quorum there may yet follow to its own tip.
    pub(super) fn waits_for_quorum_behind(&mut self, informer: PeerId, theirs: &Seal) -> bool {
        let is_at_work = self.turnout().is_some_and(|turnout| turnout.lively)
            && (self.replica.is_ready() || self.follows_further_work());
        if !(is_at_work && self.may_go_on() && is_further_work(self.replica.tip(), theirs)) {
            return false;
        }
        let (closed, now, voters) = (self.cx.anchors.newest().head.closed, self.cx.now, self.cx.anchors.voters());
        let is_same = |it: &QuorumBehind| it.closed == closed && now - it.last_at < 2 * (FRESH_FOR + ANCHOR_DELAY);
        let wait = self.desk.quorum_behind.filter(is_same).unwrap_or_else(|| {
            let asked = voters.list().iter().filter(|voter| !voters.are_few() && voter.peer != self.cx.me.id.key);
            asked.for_each(|voter| self.cx.witnesses.call(now, voter.peer));
            QuorumBehind { closed, first_at: now, last_at: now, would_follow: voters.are_few(), informer: None }
        });
        let waits = !wait.is_over(now);
        self.desk.quorum_behind = Some(QuorumBehind { last_at: now, informer: waits.then_some(informer), ..wait });
        waits
    }

    /// Takes in what the voters say of their guard, and turns to the quorum again once that wait is over.
    pub(super) fn watch_quorum_behind(&mut self) {
        let Some(wait) = self.desk.quorum_behind.as_mut().filter(|wait| wait.informer.is_some()) else { return };
        wait.would_follow |= self.cx.witnesses.has_unguarded_voter(&self.cx);
        let is_over = wait.is_over(self.cx.now);
        if let Some(informer) = wait.informer.take_if(|_| is_over) {
            self.hail(informer.into(), true);
        }
    }
}

/// Whether `longer` has all the updates of `shorter` and more. It may lack skips, unless those have amended the run.
fn is_further_work(longer: &Seal, shorter: &Seal) -> bool {
    let has_update = |branch| longer.lineage.includes_update(longer.rank(), branch, shorter.closed);
    let has_updates = shorter.closed == 0 || shorter.lineage.branch_of(shorter.closed).is_some_and(has_update);
    let has_course = shorter.halt().is_none() && shorter.course().amendments() == longer.course().amendments();
    longer.closed > shorter.closed
        && longer.eras.rollback == shorter.eras.rollback
        && (longer.descends_from(shorter.rank()) || has_updates && has_course)
}
