//! What a peer tells its user besides the epoch: whether a quorum backs it, and what it waits for after a start.
//!
//! A peer that has just started cannot know how far the run has got, nor whether its disk is the one that it had. So it tells
//! no epoch until an anchor names a round that lists it or a nonce that it has drawn, or until voters who meet every quorum
//! confirm such a round. Meanwhile it follows any round that is running, and votes. If everybody in reach has just started,
//! only an anchor or a confirmation can begin one.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Peer;
use crate::types::anchor::{
    ANCHOR_EVERY, AnchorBody, AnchorId, AnchorLog, Tier, Voter, could_confirm, is_away, may_have_more,
};
use crate::types::branch::Rank;
use crate::types::ids::{Epoch, PeerKey, RoundId};
use crate::types::plan::Plan;
use crate::types::seal::Seal;
use crate::types::time::{Time, ms};
use crate::wire::assurance::Assurance;
use crate::wire::note::{Note, Wait};

/// Machines that come back together do not all start in the same second. So for this long after it has first met enough
/// others, a voter that has yet to answer leaves the absent time to bring a better state.
/// No new round, branch or anchor begins that time again, so no chain of waits can outlast promise 4's minute.
pub(super) const START_GRACE: Duration = ms(20_000);
/// A quorum that is on more old disks than it bears would fork the log, and only a voter who is away could show that. So
/// after its start a voter waits for those as long as promise 4's minute allows, with a third of that left to go on.
/// Where two old disks would be too many, it [waits longer](super::absent_voters).
const VOTERS_GRACE: Duration = ms(40_000);
/// How long a peer looks for a quorum in a run that may go on without one.
const ALONE_AFTER: Duration = ms(60_000);

/// How long a peer that has just started has waited.
#[derive(Default)]
pub(super) struct Clearance {
    /// Since when it has had a state to go on from.
    able_since: Option<Time>,
    /// When it was first in a round that ran, or had enough voters to begin.
    met_at: Option<Time>,
    /// Whether a quorum has anchored a round in which it had a seat, and so has done the waiting.
    has_waited: bool,
    /// What the roster of its round says, and of which round and anchor that is.
    lack: Option<((RoundId, AnchorId), Option<Wait>)>,
    /// The anchored head when a quorum came to be on its tip's branch. No epoch is backed until its user's has got there.
    backed_from: Option<Rank>,
    /// Since when its rosters have had a quorum of the voters, if the last one had.
    quorum_listed_since: Option<Time>,
    /// Whether it has seen a running round work, and has been in none since that waits for an anchor.
    has_joined: bool,
    /// The waking in which it had a quorum and could not write its mark, and so lost its seat or soon will.
    unmarked_in: Option<u32>,
}

/// The highest epoch that a peer has heard of between its start and its first quorum. It may have told that epoch itself,
/// with a disk that is gone. So its first answer is no lower, and the swarm skips there as it does to a mark.
#[derive(Default)]
pub(super) struct Hearsay {
    epoch: Epoch,
    /// Later numbers cannot be its own, and a rival branch that runs on must not keep it waiting.
    is_closed: bool,
}

impl Hearsay {
    pub fn hear(&mut self, anchor: &AnchorBody, epoch: Epoch) {
        if !self.is_closed && epoch <= anchor.epoch_limit() {
            self.epoch = self.epoch.max(epoch);
        }
    }

    /// Hears the marks on a roster's peer infos. The round's leaders pass those on too, but its anchor can overtake them.
    pub fn hear_roster(&mut self, anchor: &AnchorBody, plan: &Plan) {
        if !self.is_closed {
            plan.elders().filter_map(|info| info.started).for_each(|started| self.hear(anchor, started.mark));
        }
    }

    /// An order can lower what is believed.
    pub fn epoch(&self, anchor: &AnchorBody) -> Epoch {
        self.epoch.min(anchor.epoch_limit())
    }
}

impl Peer {
    /// Works out whether it may go on and what to tell its user, before anything is announced.
    pub(super) fn assure(&mut self) {
        let waits = self.wait();
        let lists_this_waking =
            |plan: &Plan| plan.seat_of(self.cx.me.id).is_some_and(|seat| plan.info(seat).wakes == self.cx.wakes);
        let is_listed = self.anchoring.rounds.anchored(&self.cx).is_some_and(|round| lists_this_waking(&round.plan));
        // The smaller side of a cut sees that in its own roster, long before the last anchor is stale.
        let plan = self.round.as_ref().map_or(self.replica.tip().plan(), |round| &round.plan);
        let is_quorate = self.cx.anchors.have_quorum_in(plan);
        // What arrives when a cut heals may be as old as the cut, so losing the quorum counts as falling asleep.
        let listed_since = self.clearance.quorum_listed_since;
        self.cx.wakes += u32::from(listed_since.is_some() && !is_quorate);
        self.clearance.quorum_listed_since = is_quorate.then(|| listed_since.unwrap_or(self.cx.now));
        let (is_vouched, replica) = (is_listed && is_quorate && self.tier(true) == Tier::Vouched, &self.replica);
        let head = is_vouched.then(|| self.clearance.backed_from.unwrap_or(self.cx.anchors.newest().head));
        self.clearance.backed_from = head;
        let told = if replica.has_announced() { replica.shown().map(|held| &held.seal) } else { replica.position() };
        let has_quorum =
            head.is_some_and(|head| replica.assurance.has_quorum || told.is_some_and(|it| it.has_behind_it(head)));
        // The deciders may be cut off with a seal that the quorum never hears of, and so may the leader with an anchor.
        let (anchor, tip) = (self.cx.anchors.newest(), replica.tip());
        let kept = [anchor.backed, anchor.floor.rank].into_iter().filter(|&it| tip.has_behind_it(it));
        let backed = match (told, kept.max_by_key(|it| it.epoch).filter(|_| has_quorum)) {
            (_, None) => None,
            (None, _) => replica.assurance.backed,
            (Some(told), Some(kept)) if told.has_behind_it(kept) => Some(kept),
            // The tip has that seal, so an earlier one that leads to the tip leads to it.
            (Some(told), Some(kept)) => Some(told.rank()).filter(|&it| it.epoch < kept.epoch && tip.has_behind_it(it)),
        };
        // A peer whose mark fails loses its seat. If only that kept it from answering, the quorum that it had still counts
        // while that quorum stays on its branch, or it would wait an epoch more once its disk has room.
        if has_quorum && replica.mark.is_failing(&self.cx) {
            self.clearance.unmarked_in = Some(self.cx.wakes);
        }
        // A guest that is cut off keeps its old roster and anchor for a while. Only its round's silence shows the cut.
        let is_in_touch = self.tier(self.turnout().is_some_and(|it| it.lively)) == Tier::Vouched;
        self.checkpoints.is_in_touch = is_in_touch && self.is_ready();
        let had_quorum = self.clearance.unmarked_in == Some(self.cx.wakes)
            && is_in_touch
            && told.is_some_and(|it| it.has_behind_it(anchor.floor.rank));
        // A seat may be an epoch and an update away. A guest that answers without one is not backed until it has it.
        let is_named = self.anchoring.challenge.head(&self.cx).is_some_and(|head| {
            let has_all = |it: &Seal| it.has_behind_it(head) && it.has_behind_it(anchor.floor.rank);
            is_quorate && is_in_touch && self.is_ready() && told.is_some_and(has_all)
        });
        let is_cleared = has_quorum || had_quorum || is_named || self.is_confirmed();
        self.time_absent_voters(is_cleared);
        let waits = self.hold_first_answer(is_cleared, waits);
        let waits = self.name_absent_voters(waits);
        let unreadable = self.checkpoints.awaits_file().filter(|_| self.replica.is_held_back);
        let waits = unreadable.map(|epoch| Wait::Disk { epoch }).or(waits).or_else(|| self.awaits_download());
        let waits = if self.lacks_trusted_peer() { Some(Wait::Trusted) } else { waits };
        self.catch_up_in_private(waits);
        let saved = self.anchoring.saved(&self.cx);
        let before = std::mem::replace(&mut self.replica.assurance, Assurance { saved, has_quorum, backed, waits });
        if let Some(saved) = saved.filter(|_| before.saved != saved) {
            self.cx.note(Note::ToldSaved { epoch: saved.rank.epoch, state: saved.state });
        }
        if before.has_quorum != has_quorum {
            self.cx.note(Note::Backed(has_quorum));
        }
        if let Some(backed) = backed.filter(|_| before.backed != backed) {
            self.cx.note(Note::ToldBacked { epoch: backed.epoch, seal: backed.seal });
        }
        if before.waits != waits {
            self.cx.note(Note::Waiting(waits));
        }
    }

    /// Whether it has caught up in this life, which it must before it sums.
    pub(super) fn may_sum(&self) -> bool {
        self.replica.has_announced() || self.has_caught_up_in_private
    }

    /// A sum tells its user nothing, so it need not wait for a quorum. Those who train on may have nobody else to dial.
    fn catch_up_in_private(&mut self, waits: Option<Wait>) {
        let lacks_only_quorum = matches!(waits, Some(Wait::Quorum { .. } | Wait::Voters { .. }))
            && self.clearance.has_joined
            && self.is_ready();
        if let Some(seal) = self.replica.position().filter(|_| lacks_only_quorum && !self.may_sum()) {
            self.cx.note(Note::CaughtUpInPrivate { seal: seal.hash() });
            self.has_caught_up_in_private = true;
        }
    }

    /// Whether it is a stranger with no round, which only a trusted peer can begin.
    fn lacks_trusted_peer(&self) -> bool {
        self.cx.stranger.is_some() && self.turnout().is_none()
    }

    /// A short download is no wait to speak of.
    pub fn awaits_download(&self) -> Option<Wait> {
        let is_late = !self.replica.has_announced() && self.cx.since(self.started_at) >= START_GRACE;
        let is_fetching = is_late && !self.replica.is_ready() && self.exchange.donors().next().is_some();
        is_fetching.then_some(Wait::Download { epoch: self.replica.tip().epoch })
    }

    /// Whether voters who meet every quorum have confirmed the state with which it would first answer.
    fn is_confirmed(&mut self) -> bool {
        let state = self.replica.position().filter(|_| !self.replica.has_announced() && self.is_ready());
        let Some((reached, signers)) = state.and_then(|seal| self.cx.confirmations.of_seal(&self.cx.anchors, seal))
        else {
            return false;
        };
        // A lock may name a later epoch than any that this peer has heard of.
        self.hearsay.hear(self.cx.anchors.newest(), reached);
        if !self.hearsay.is_closed && self.clearance.has_joined {
            self.cx.note(Note::Confirmed { signers });
        }
        true
    }

    /// Until its first answer, holds the peer back unless the voters have `cleared` that answer and it is no lower than an
    /// earlier one. `waits` is what it would wait for otherwise.
    fn hold_first_answer(&mut self, cleared: bool, waits: Option<Wait>) -> Option<Wait> {
        if self.replica.has_announced() {
            return waits;
        }
        let (anchor, has_joined) = (self.cx.anchors.newest(), self.clearance.has_joined);
        let round_mark = self.round.as_ref().map_or(Epoch(0), |round| round.mark);
        for epoch in [anchor.reached, self.replica.tip().epoch, round_mark] {
            self.hearsay.hear(anchor, epoch);
        }
        let may_tell = cleared && has_joined || self.cx.charter.go_on_alone && !self.replica.is_held_back;
        self.hearsay.is_closed |= may_tell;
        // Without a quorum a swarm skips only so far, and `go_on_alone` must not wait for one.
        let lowest = if cleared { self.hearsay.epoch(anchor) } else { self.cx.charter.clauses.first_epoch };
        self.replica.is_held_back |= !may_tell || self.replica.position().is_none_or(|seal| seal.epoch < lowest);
        let is_too_far = matches!(waits, Some(Wait::Mark { .. } | Wait::Unanchored { .. }));
        if !(self.replica.is_held_back && has_joined && self.is_ready()) || is_too_far {
            return waits;
        }
        // A skip takes a moment, as it does for a mark of its own.
        if cleared {
            return None;
        }
        // Between rounds, keep reporting the last reason for waiting.
        let Some(round) = &self.round else { return self.replica.assurance.waits };
        let voters = self.cx.anchors.voters();
        let is_there = |voter: &Voter| voter.is_in(&round.plan) && !is_unclaimed(&self.cx.anchors, &round.plan, voter);
        let (present, is_quorate) =
            (voters.list().iter().filter(|it| is_there(it)).count() as u32, voters.are_quorum(is_there));
        let (needed, voters) = (voters.quorum() as u32, voters.list().len() as u32);
        // A large update takes long to fetch, and the voters need it too.
        let is_arriving = self.replica.position().is_some_and(|seal| seal.hash() != round.parent.hash())
            && self.replica.assurance.waits != Some(Wait::Votes);
        // Its own grace may be over, but the voter that completed the quorum may only then have begun its own.
        let is_quorum_new = self.clearance.quorum_listed_since.is_some_and(|at| self.cx.since(at) < START_GRACE);
        let lacks_head = self.cx.anchors.lacks_head(self.replica.tip());
        Some(match round.seat {
            // A seat would not help while the voters wait for the anchored head.
            None if lacks_head && self.is_in_grace() => Wait::NewerState { epoch: anchor.head.epoch },
            None => Wait::Seat,
            Some(_) if !is_quorate => Wait::Quorum { present, needed, voters },
            Some(_) if self.awaits_backed() => Wait::Backed { epoch: anchor.lasting.epoch },
            Some(_) if lacks_head && (self.is_in_grace() || is_quorum_new) => {
                Wait::NewerState { epoch: anchor.head.epoch }
            }
            Some(_) if is_arriving => Wait::Seat,
            Some(_) => Wait::Votes,
        })
    }

    /// Clears the peer to go on if it is in a running round, and otherwise says why it is not.
    fn wait(&mut self) -> Option<Wait> {
        let (cx, anchor) = (&self.cx, self.cx.anchors.newest());
        if !self.may_go_on() && !self.awaits_own_seal() {
            self.clearance = Clearance { met_at: self.clearance.met_at, ..Clearance::default() };
            self.replica.is_held_back = true;
            return (!self.checkpoints.is_reading()).then_some(Wait::State { epoch: anchor.floor.rank.epoch });
        }
        // Before the first save any tip may go on. A peer that has been in the run, or begins it, still needs a state.
        let is_known = self.replica.mark.epoch() > Epoch(0) || cx.me.id.key == cx.charter.founder;
        let has_nothing = self.replica.position().is_none() && self.replica.tip().epoch == Epoch(0);
        if is_known && has_nothing && self.round.is_none() && !self.checkpoints.is_reading() {
            return Some(Wait::State { epoch: Epoch(0) });
        }
        let unanchored = Wait::Unanchored { since: anchor.head.epoch };
        if !self.replica.is_held_back && anchor.is_at_limit(self.replica.tip()) {
            return Some(unanchored);
        }
        if let Some(round) = self.round.as_ref().filter(|round| self.leaders_unread() && !round.is_running(cx)) {
            return lack(&cx.anchors, &round.plan, &round.parent);
        }
        let Some(round) = self.round.as_ref().filter(|_| self.is_ready()) else {
            // Between rounds, keep reporting the last reason for waiting.
            return self.clearance.lack.and_then(|(_, lack)| lack).filter(|_| self.replica.is_held_back);
        };
        let able_since = *self.clearance.able_since.get_or_insert(cx.now);
        let may_go_alone = cx.charter.go_on_alone && cx.since(able_since) >= ALONE_AFTER;
        // Papers may be old mail, so a round counts as running only once it has answered.
        self.clearance.has_joined = round.is_running(cx) && (round.has_worked() || self.clearance.has_joined);
        self.clearance.met_at = self.clearance.met_at.or(self.clearance.has_joined.then_some(cx.now));
        self.replica.is_held_back &= !(self.clearance.has_joined || may_go_alone);
        if !self.replica.is_held_back {
            let mark = self.replica.mark.epoch();
            let limit = if cx.stranger.is_some() { Epoch(0) } else { anchor.epoch_limit() };
            if mark > limit.max(round.parent.epoch) {
                return Some(Wait::Mark { epoch: mark });
            }
            let is_out_of_reach = mark > anchor.skip_limit(&round.parent).max(round.parent.epoch);
            return (is_out_of_reach && cx.anchors.age(cx.now).is_none()).then_some(unanchored);
        }
        let was_seated = self.anchoring.rounds.get(anchor.round).is_some_and(|it| it.plan.seat_of(cx.me.id).is_some());
        self.clearance.has_waited |= was_seated && anchor.tier(&round.parent) >= Tier::HasHead;
        let of = (round.plan.id, anchor.id);
        self.clearance.lack.take_if(|(known, _)| *known != of || !cx.anchors.warrants().is_empty());
        let work_out = || (of, lack(&cx.anchors, &round.plan, &round.parent));
        let (_, lack) = self.clearance.lack.get_or_insert_with(work_out);
        if lack.is_none() && !cx.anchors.warrants().is_empty() {
            let will_do = cx.anchors.suffice_after_start(|voter| has_forgotten(&round.plan, voter));
            return (!will_do && !round.is_running(cx)).then(|| wait_for_quorum(&cx.anchors, &round.plan));
        }
        let Some(Wait::Backed { .. } | Wait::NewerState { .. } | Wait::Voters { .. }) = lack else { return *lack };
        let waited = cx.since(*self.clearance.met_at.get_or_insert(cx.now));
        // The voters have not confirmed the round, for a lock perhaps. So it takes a quorum after all.
        let is_unconfirmed = waited > START_GRACE + ANCHOR_EVERY && !matches!(lack, Some(Wait::Backed { .. }));
        lacks_quorum(&cx.anchors, &round.plan).filter(|_| is_unconfirmed).or(*lack)
    }

    /// Whether it is too soon to vote. Once its own grace is over it votes, and waits for the others to.
    pub(super) fn withholds_vote(&self) -> bool {
        if self.awaits_backed() {
            return true;
        }
        let is_at_rest = self.replica.is_held_back && !self.clearance.has_joined;
        match self.clearance.lack.and_then(|(_, lack)| lack).filter(|_| is_at_rest) {
            // Voters of several small rounds can add up to a quorum, and none of those rounds knows whom to wait for.
            Some(Wait::Quorum { .. }) => true,
            Some(Wait::NewerState { .. } | Wait::Voters { .. }) => self.is_in_grace() || self.awaits_voters(),
            // A round that slept through a blackout is running, and its roster may list the dead.
            _ => {
                let (log, is_guest) = (&self.cx.anchors, self.round.as_ref().is_some_and(|it| it.seat.is_none()));
                let may_fork = is_guest && log.age(self.cx.now).is_none() && !log.voters().bear_two_old_disks();
                self.clearance.has_joined && self.is_in_grace() && (may_fork || log.lacks_head(self.replica.tip()))
            }
        }
    }

    pub(super) fn awaits_backed(&self) -> bool {
        let log = &self.cx.anchors;
        self.round.as_ref().is_some_and(|it| log.awaits_backed(&it.plan, &it.parent))
    }

    /// See [`START_GRACE`].
    fn is_in_grace(&self) -> bool {
        let Clearance { met_at, has_waited, .. } = self.clearance;
        !self.replica.has_announced() && !has_waited && met_at.is_none_or(|at| self.cx.since(at) < START_GRACE)
    }

    /// See [`VOTERS_GRACE`].
    fn awaits_voters(&self) -> bool {
        let log = &self.cx.anchors;
        let may_fork = |plan: &Plan| {
            lacks_quorum(log, plan).is_none() && log.voters().list().iter().any(|voter| is_away(plan, &voter.peer))
        };
        !self.clearance.has_waited
            && self.cx.since(self.started_at) < VOTERS_GRACE
            && self.round.as_ref().is_some_and(|round| may_fork(&round.plan))
    }

    /// The peers that have some of what it is fetching.
    pub fn donors(&self) -> BTreeSet<PeerKey> {
        self.exchange.donors().map(|donor| donor.key).collect()
    }

    /// The absent peers whose return could end its wait, or let it save again.
    pub fn awaited(&self) -> Vec<PeerKey> {
        let (log, tip) = (&self.cx.anchors, self.replica.tip());
        let voters = || BTreeSet::from_iter(log.voters().list().iter().map(|voter| &voter.peer));
        let candidates = match self.replica.assurance.waits {
            Some(Wait::Quorum { .. } | Wait::Voters { .. } | Wait::Unanchored { .. } | Wait::Votes | Wait::Trusted) => {
                voters()
            }
            None if !self.replica.assurance.has_quorum => voters(),
            Some(Wait::State { .. } | Wait::Backed { .. } | Wait::NewerState { .. }) => log.keepers(tip).collect(),
            _ => BTreeSet::new(),
        };
        let round = self.round.as_ref().filter(|_| self.replica.assurance.waits != Some(Wait::Trusted));
        let is_absent = |peer: &PeerKey| round.is_none_or(|round| is_away(&round.plan, peer));
        candidates.into_iter().copied().filter(|peer| *peer != self.cx.me.id.key && is_absent(peer)).collect()
    }

    /// See [`Snapshot::awaits_claim`](crate::Snapshot::awaits_claim).
    pub fn awaits_claim(&self) -> bool {
        self.is_voter() && self.anchoring.awaits_claim(&self.cx)
    }

    /// Whether another member of its round seems to do so.
    pub fn is_beside_unclaimed_voter(&self) -> bool {
        let log = &self.cx.anchors;
        let mut others = log.voters().list().iter().filter(|voter| voter.peer != self.cx.me.id.key);
        self.round.as_ref().is_some_and(|round| others.any(|voter| is_unclaimed(log, &round.plan, voter)))
    }

    /// Whether every quorum needs the steward, and that is not in its round with its vote file.
    pub fn lacks_pinned_steward(&self) -> bool {
        let pinned = self.cx.anchors.voters().pinned().zip(self.round.as_ref());
        pinned.is_some_and(|(steward, round)| has_forgotten(&round.plan, steward) != Some(false))
    }

    pub(super) fn is_voter(&self) -> bool {
        let listed = self.cx.anchors.voters().get(&self.cx.me.id.key);
        listed.zip(self.voter()).is_some_and(|(listed, own)| listed.file == own.file)
    }
}

/// Whether a voter has lost its vote file, as far as a roster shows. `None` if it is absent or cannot vote.
pub(super) fn has_forgotten(plan: &Plan, voter: &Voter) -> Option<bool> {
    let info = plan.info_of(&voter.peer).filter(|info| voter.is_in(plan) && !info.has_unread_disk())?;
    info.started.map_or(Some(false), |started| Some(started.file? != voter.file))
}

/// Whether a roster has a voter that could have gone on alone, and shows no vote file for it.
fn is_unclaimed(log: &AnchorLog, plan: &Plan, voter: &Voter) -> bool {
    let started = plan.info_of(&voter.peer).and_then(|info| info.started);
    started.is_some_and(|it| it.file.is_none()) && log.could_have_gone_on_alone(voter.peer)
}

/// The same as [`has_forgotten`], but `None` for a voter that is running.
fn has_forgotten_since_start(plan: &Plan, voter: &Voter) -> Option<bool> {
    plan.info_of(&voter.peer)?.started.and(has_forgotten(plan, voter))
}

/// The wait for a quorum, unless the voters in a roster who have just started can make an anchor.
fn lacks_quorum(log: &AnchorLog, plan: &Plan) -> Option<Wait> {
    (!log.suffice(|voter| has_forgotten_since_start(plan, voter))).then(|| wait_for_quorum(log, plan))
}

fn wait_for_quorum(log: &AnchorLog, plan: &Plan) -> Wait {
    let (voters, forgot) = (log.voters(), |voter: &Voter| has_forgotten_since_start(plan, voter));
    let present = voters.list().iter().filter(|voter| forgot(voter) == Some(false)).count() as u32;
    Wait::Quorum { present, needed: voters.quorum() as u32, voters: voters.list().len() as u32 }
}

/// What a round on `head` lacks in order to begin, if all its members have just started.
fn lack(log: &AnchorLog, plan: &Plan, head: &Seal) -> Option<Wait> {
    let (voters, anchor) = (log.voters(), log.newest());
    let remembers = |voter: &&Voter| has_forgotten_since_start(plan, voter) == Some(false);
    if let Some(wait) = lacks_quorum(log, plan)
        && !could_confirm(log, plan, voters.list().iter().filter(remembers).map(|voter| voter.peer))
    {
        return Some(wait);
    }
    if log.awaits_backed(plan, head) {
        return Some(Wait::Backed { epoch: anchor.lasting.epoch });
    }
    let marks = plan.elders().filter_map(|info| info.started).filter(|it| !it.is_off_branch).map(|it| it.mark);
    let mark = marks.filter(|&mark| mark <= anchor.epoch_limit()).max().unwrap_or(Epoch(0));
    let lacks_head = anchor.tier(head) < Tier::HasHead;
    let was_further = mark > head.epoch || lacks_head;
    // A disk that fails is waited for only if it may have anchored epochs.
    let is_awaited = if lacks_head { may_have_more } else { is_away };
    let mut known = head.plan().elders().map(|info| &info.contact.id.key).chain(log.keepers(head));
    let may_come = known.any(|peer| is_awaited(plan, peer)) && !anchor.is_order();
    if was_further && may_come {
        return Some(Wait::NewerState { epoch: mark.max(anchor.head.epoch) });
    }
    // Disks that have gone back to a snapshot cannot know that the run was further.
    let away = voters.list().iter().filter(|voter| is_away(plan, &voter.peer)).count() as u32;
    (away > 0 && may_come && log.warrants().is_empty()).then_some(Wait::Voters { away })
}
