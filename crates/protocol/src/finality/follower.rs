//! A voter, or one who is asked to become one: it reports to the leader, and votes on what the leader proposes.

use std::time::Duration;

use swarmstep_tensor::Hash;

use super::own_disk::OwnDisk;
use super::steward::{self, Steward};
use super::vote_writer::FileWriter;
use super::{Position, resignations, succession};
use crate::runtime::context::Context;
use crate::runtime::recent_rounds::Rounds;
use crate::runtime::report_timer::ReportTimer;
use crate::types::anchor::AnchorId;
use crate::types::anchor::Resignation;
use crate::types::anchor::body::Tier;
use crate::types::anchor::log::{ANCHOR_DELAY, ANCHOR_EVERY, Warrant};
use crate::types::anchor::voters::{Consent, Voter, Voters};
use crate::types::anchor::votes::{Cast, Lock, Phase, Votes};
use crate::types::branch::{Checkpoint, Rank};
use crate::types::ids::{Contact, PeerId, RoundId};
use crate::types::plan::Plan;
use crate::types::seal::{Ballot, Seal};
use crate::types::time::Time;
use crate::types::timing::{HEARTBEAT, SILENCE, SLOW_BALLOT_LIFE};
use crate::wire::message::{AnchorMessage, AnchorProposal, Call, Report};
use crate::wire::note::Refusal;

/// A leader that has failed is tried again after this long, if it is still in the roster.
const PASSED_OVER_FOR: Duration = SILENCE.saturating_mul(5);
/// After so many epochs without an anchor that was due, the next in line leads: one may answer and yet do nothing.
const EPOCHS_PER_LEADER: u64 = 16;

/// The part of a report whose change is news.
type Gist = (AnchorId, Option<Votes>, bool, Vec<Checkpoint>, Option<Rank>, bool, Vec<Resignation>, Vec<Hash>);

struct Following {
    leader: Contact,
    /// When it last answered, or when this peer turned to it.
    spoke: Time,
    report_timer: ReportTimer<Gist>,
    /// The ballot of the last lock that it has sent, and so need not be sent.
    has_lock: Option<Ballot>,
    /// See [`Resigned::may_leave`](crate::wire::message::Resigned::may_leave).
    may_leave: bool,
    /// See [`Call::is_slow`].
    is_slow: bool,
    /// When it first said that of the next anchor.
    slow_since: Option<Time>,
}

/// What follows from one round's roster, the voters and their resignations.
struct Duties {
    of: (RoundId, Voters, Vec<Resignation>),
    leaders: Vec<Contact>,
    /// The steward's place among those, while a handover is urgent. It is the likeliest to stay until that is made.
    stewards_turn: Option<usize>,
    is_nominee: bool,
}

pub(super) struct Follower {
    duties: Option<Duties>,
    following: Option<Following>,
    passed_over: Vec<(PeerId, Time)>,
    /// What it has been asked to prevote, and has not yet been able to.
    pending: Option<AnchorProposal>,
    /// The floor of the last proposal of the next anchor.
    pub proposed_floor: Option<Rank>,
    /// Its ballot when it began on this anchor, and when that was.
    began: (Ballot, Time),
    steward: Steward,
    pub disk: OwnDisk,
}

impl Follower {
    pub fn new(cx: &Context, file: &FileWriter, is_claimed: bool) -> Self {
        let began = (file.votes().ballot(), cx.now);
        Self {
            duties: None,
            following: None,
            passed_over: Vec::new(),
            pending: None,
            proposed_floor: None,
            began,
            steward: Steward::default(),
            disk: OwnDisk::new(is_claimed),
        }
    }

    pub fn on_new_anchor(&mut self, cx: &Context) {
        (self.pending, self.proposed_floor, self.began) = (None, None, (Ballot::default(), cx.now));
        self.following
            .iter_mut()
            .for_each(|it| (it.has_lock, it.may_leave, it.is_slow, it.slow_since) = Default::default());
    }

    pub fn leader(&self) -> Option<Contact> {
        self.following.as_ref().map(|following| following.leader)
    }

    /// Whether its leader has let it go.
    pub fn may_leave(&self) -> bool {
        self.following.as_ref().is_some_and(|following| following.may_leave)
    }

    pub fn on_resigned(&mut self, from: PeerId, may_leave: bool) {
        self.following.iter_mut().filter(|it| it.leader.id == from).for_each(|it| it.may_leave = may_leave);
    }

    pub fn on_call(&mut self, cx: &mut Context, from: PeerId, call: Call, file: &mut FileWriter) {
        let limit = self.began.0.limit_after(cx.now - self.began.1);
        let Some(following) = self.following.as_mut().filter(|following| following.leader.id == from) else { return };
        following.spoke = cx.now;
        following.is_slow = call.is_slow && call.newest == cx.anchors.id();
        following.slow_since = following.slow_since.or(following.is_slow.then_some(cx.now));
        if cx.anchors.steward() == Some(cx.me.id.key) && call.newest == cx.anchors.id() {
            self.steward.on_willing(cx, call.willing);
        }
        if let Some(lock) = call.lock.filter(|lock| is_for_next(cx, lock)) {
            if !is_genuine(cx, &lock) {
                return cx.refuse(Some(from), Refusal::Malformed);
            }
            following.has_lock = Some(lock.certificate.ballot);
            file.votes_mut().see(&lock);
            cx.wake_soon();
        }
        if let Some(proposal) = call.proposal.filter(|it| cx.anchors.is_next(&it.body) && it.ballot <= limit) {
            if !proposal.consents.iter().all(|consent| consent.is_genuine(&*cx.signer, &*cx.passes, cx.anchors.id())) {
                return cx.refuse(Some(from), Refusal::Malformed);
            }
            self.proposed_floor = Some(proposal.body.floor.rank);
            self.pending = Some(proposal);
            cx.wake_soon();
        }
    }

    pub fn advance(&mut self, cx: &mut Context, position: &Position, rounds: &Rounds, file: &mut FileWriter) {
        let listed = cx.anchors.voters().get(&cx.me.id.key).copied();
        if position.replica.assurance.has_quorum {
            self.disk.on_quorum(cx);
        }
        self.steward.advance(cx, position, self.disk.is_current);
        let duties = Duties::refresh(&mut self.duties, cx, position.plan);
        let is_next = cx.anchors.warrants().iter().any(|warrant| warrant.next.get(&cx.me.id.key).is_some());
        if listed.is_none() && !duties.is_nominee && !is_next || cx.invitation.is_none() {
            return self.following = None;
        }
        // A leader whose ballot waits for disks keeps its turn for both phases, however quick the epochs are.
        let has_time =
            |it: &&Following| it.is_slow && it.slow_since.is_some_and(|at| cx.now - at < 2 * SLOW_BALLOT_LIFE);
        // Those who heard of its resignation first have gone on, and the voters must not be split between two leaders.
        let kept = self.following.as_ref().filter(has_time).filter(|it| !cx.resignations.has(&it.leader.id.key));
        let kept = kept.and_then(|it| duties.leaders.iter().position(|leader| leader.id == it.leader.id));
        let turn = duties.stewards_turn.or(kept).map_or_else(|| turn(cx, position.head), |place| place as u64);
        let Some(leader) = choose_leader(cx, &duties.leaders, turn, &self.following, &mut self.passed_over) else {
            return self.following = None;
        };
        if let Some(former) = self.following.take_if(|following| following.leader.id != leader.id)
            && duties.stewards_turn.is_some()
        {
            // It tells the others why, so that they turn to the steward too.
            resignations::tell(cx, former.leader, false);
        }
        let fresh = || Following {
            leader,
            spoke: cx.now,
            report_timer: ReportTimer::default(),
            has_lock: None,
            may_leave: false,
            is_slow: false,
            slow_since: None,
        };
        let following = self.following.get_or_insert_with(fresh);

        let forgot = listed.is_some_and(|listed| listed.file != file.id());
        // The lost file may have had the only lock of a warrant's signers, and then even all the voters must not go on.
        let may_have_decided = forgot && !cx.anchors.warrants().is_empty() || self.disk.awaits_claim(cx);
        let able = listed.is_some() && position.may_vote && !file.is_failing() && !may_have_decided;
        if let Some(next) = self.pending.as_ref().and_then(|proposal| proposal.body.voters.as_ref()) {
            let dropped = cx.anchors.voters().list().iter().filter(|voter| next.get(&voter.peer).is_none());
            dropped.for_each(|voter| cx.witnesses.call(cx.now, voter.peer));
        }
        self.pending.take_if(|proposal| {
            let will_do = || is_valid(cx, position, rounds, proposal);
            able && file.votes_mut().prevote(proposal.ballot, &proposal.body, will_do)
        });
        let holds = position.checkpoints.newest_and_floor(cx, position.replica.tip(), Report::MAX_HOLDS - 1);
        let synced = position.checkpoints.synced(position.replica.tip());
        // New voters can be a quorum by themselves, so each must have what the handover will make backed.
        let may_join = listed.is_some() || has_reached(position, cx.anchors.newest().head);
        // One that stays only to vote, or to serve its last update, must not be seated.
        let offered = file.voter(cx).filter(|_| may_join && !position.is_leaving && !file.is_out_of_order(cx));
        let offered = offered.filter(|_| !steward::is_owed_this_place(cx, position.plan));
        let counts = |warrant: &&Warrant| self.steward.counts_under(cx, warrant);
        let mut warrants = Vec::from_iter(cx.anchors.written_warrants().filter(counts).map(Warrant::digest));
        warrants.drain(..warrants.len().saturating_sub(Report::MAX_WARRANTS));
        let gist = (
            cx.anchors.id(),
            file.synced_votes().cloned(),
            able,
            holds.clone(),
            synced,
            offered.is_some(),
            cx.resignations.list(),
            warrants.clone(),
        );
        if following.report_timer.is_due(cx, HEARTBEAT, gist, false) {
            let sign = |phase, ballot, value, holds| Cast::sign(&*cx.signer, phase, ballot, value, forgot, holds);
            let precommit = |lock: &Lock| {
                let holds = position.checkpoints.may_sign_for(cx, &lock.body.floor);
                sign(Phase::Precommit, lock.certificate.ballot, lock.body.hash(), holds)
            };
            let votes = file.synced_votes().filter(|_| able);
            let is_news = |own: &Voter| listed != Some(*own) || cx.resignations.has(&own.peer);
            let report = Report {
                after: cx.anchors.id(),
                able,
                forgot,
                warrants,
                holds,
                synced,
                consent: offered
                    .filter(is_news)
                    .map(|own| Consent::sign(&*cx.signer, &*cx.passes, cx.anchors.id(), own)),
                ballot: file.votes().ballot(),
                is_writing: file.synced_votes() != Some(file.votes()) && !file.is_out_of_order(cx),
                lock: file.votes().lock().filter(|lock| Some(lock.certificate.ballot) > following.has_lock).cloned(),
                prevote: votes.and_then(Votes::prevoted).map(|(ballot, it)| sign(Phase::Prevote, ballot, it, false)),
                precommit: votes.and_then(Votes::precommitted).map(precommit),
            };
            resignations::tell(cx, leader, false);
            if is_unfit_for_fewer_voters(cx, position) {
                cx.send_anchoring(leader, AnchorMessage::Testimony(position.testimony));
            }
            cx.send_anchoring(leader, AnchorMessage::Report(Box::new(report)));
        }
    }
}

impl Duties {
    fn refresh<'a>(known: &'a mut Option<Self>, cx: &Context, plan: &Plan) -> &'a Self {
        let (voters, me) = (cx.anchors.voters(), cx.me.id);
        let resignations = cx.resignations.list();
        known.take_if(|known| known.of.0 != plan.id || known.of.1 != *voters || known.of.2 != resignations);
        known.get_or_insert_with(|| {
            let is_revoked = |key| voters.get(key).is_some_and(|voter| cx.passes.knows_revoked(voter.invitation));
            let mut leaders = voters.leaders(plan);
            leaders.sort_by_key(|info| (is_revoked(&info.contact.id.key), cx.resignations.has(&info.contact.id.key)));
            let leaders = leaders.into_iter().map(|info| info.contact);
            let leaders = Vec::from_iter(leaders.filter(|leader| leader.id.key != me.key || leader.id == me));
            let is_urgent = cx.charter.speaks_3001() && cx.resignations.short_since(voters, plan).is_some();
            let steward = cx.charter.clauses.steward.filter(|key| is_urgent && !cx.resignations.has(key));
            Self {
                of: (plan.id, voters.clone(), resignations),
                stewards_turn: leaders.iter().position(|leader| Some(leader.id.key) == steward),
                leaders,
                is_nominee: voters.nominees(plan, &cx.resignations).contains(&me.key),
            }
        })
    }
}

/// How many leaders have had their chance, by the epochs since the last anchor, since the floor last moved, and by which
/// the disks are said to lag. However slow the epochs, the next in line has its chance before the last anchor is stale.
fn turn(cx: &Context, head: &Seal) -> u64 {
    let anchor = cx.anchors.newest();
    let unanchored = head.closed.saturating_sub(anchor.head.closed);
    let unsaved = head.closed.saturating_sub(anchor.floor.rank.closed).saturating_sub(cx.charter.checkpoint_every);
    let is_overdue = cx.anchors.age(cx.now).is_some_and(|age| age > ANCHOR_EVERY + ANCHOR_DELAY);
    let unsynced = anchor.backed.closed.saturating_sub(anchor.lasting.closed);
    unanchored.max(unsaved).max(unsynced) / EPOCHS_PER_LEADER + u64::from(is_overdue)
}

/// Who may be leading the voters in the round of `plan` on `head`, the likeliest first, for a peer that does not report.
pub(crate) fn likely_leaders(cx: &Context, plan: &Plan, head: &Seal) -> Vec<Contact> {
    let mut line = Vec::from_iter(cx.anchors.voters().leaders(plan).into_iter().map(|info| info.contact));
    let first = turn(cx, head).checked_rem(line.len() as u64).unwrap_or(0);
    line.rotate_left(first as usize);
    line.sort_by_key(|leader| cx.was_lost(leader.id));
    line
}

/// The first in line, from this `turn` on, that has not failed lately.
fn choose_leader(
    cx: &Context,
    line: &[Contact],
    turn: u64,
    following: &Option<Following>,
    passed_over: &mut Vec<(PeerId, Time)>,
) -> Option<Contact> {
    passed_over.retain(|(_, at)| cx.now - *at < PASSED_OVER_FOR);
    let failed = following.as_ref().filter(|following| !cx.is_present(following.leader.id, following.spoke));
    passed_over.extend(failed.map(|following| (following.leader.id, cx.now)));
    let (before, after) = line.split_at(turn.checked_rem(line.len() as u64)? as usize);
    after.iter().chain(before).find(|leader| passed_over.iter().all(|(failed, _)| *failed != leader.id)).copied()
}

/// Whether a lock is on the next anchor, and has enough prevotes. An honest peer's may rest on a warrant that this one lacks.
pub(super) fn is_for_next(cx: &Context, lock: &Lock) -> bool {
    let (log, votes) = (&cx.anchors, &lock.certificate);
    log.is_next(&lock.body) && (log.accepts_as_quorum(log.voters(), votes) || log.suffice(votes.marks(log.voters())))
}

/// Whether the present voters have signed a lock's prevotes.
pub(super) fn is_genuine(cx: &Context, lock: &Lock) -> bool {
    lock.certificate.is_signed(Phase::Prevote, lock.body.hash(), cx.anchors.voters(), &*cx.signer)
}

/// Whether a voter has long lacked an update that a quorum has, while a fourth invitation could still unseat other voters.
fn is_unfit_for_fewer_voters(cx: &Context, position: &Position) -> bool {
    let (voters, head) = (cx.anchors.voters(), cx.anchors.newest().head);
    position.testimony.held.is_some_and(|held| held.closed < head.closed)
        && position.replica.behind_for(cx).is_some_and(|time| time > SILENCE)
        && !(voters.are_few() || voters.have_one_place_each())
}

/// Whether both a peer's state and its tip descend from `seal`.
fn has_reached(position: &Position, seal: Rank) -> bool {
    let reached = [position.replica.position(), Some(position.replica.tip())];
    reached.iter().all(|it| it.is_some_and(|it| it.has_behind_it(seal)))
}

/// Whether a voter that has no lock may prevote a proposal: it has caught up to the head, and it would have proposed the
/// same from that round.
fn is_valid(cx: &Context, position: &Position, rounds: &Rounds, proposal: &AnchorProposal) -> bool {
    let (log, body) = (&cx.anchors, &*proposal.body);
    let Some(round) = rounds.get(body.round) else { return false };
    let voters_follow = |next: &Voters| {
        let (old, nominees) = (log.voters(), log.voters().nominees(&round.plan, &cx.resignations));
        let consenting: Vec<Voter> = proposal.consents.iter().map(|consent| consent.voter).collect();
        // The leader may keep a voter that is in touch with it, but may drop none that is in the roster. Nor may it drop
        // this one, whatever the roster says. So the next voters include a quorum of these that was there to vote.
        // One member can write a roster, so those whom it lacks are called.
        let is_there = |voter: &Voter| {
            voter.peer == cx.me.id.key || voter.is_in(&round.plan) || cx.witnesses.may_be_there(cx, &voter.peer)
        };
        let stays = |voter: &Voter| is_there(voter) || next.get(&voter.peer).is_some();
        // Only a voter's own resignation sets that aside.
        let resigned = |voter: &Voter| cx.resignations.has(&voter.peer) && next.get(&voter.peer).is_none();
        let unrevoked = old.unrevoked(&*cx.passes);
        let dwindled = unrevoked.dwindle(cx.charter.clauses.steward, |it| stays(it) && !resigned(it), &consenting);
        let dwindled = dwindled.filter(|_| old.list().iter().any(resigned) && !cx.charter.speaks_3003());
        let mut lists = [unrevoked.succeed_without(resigned, stays, &consenting), dwindled].into_iter().flatten();
        consenting.iter().all(|voter| old.get(&voter.peer).is_some() || nominees.contains(&voter.peer))
            && (log.shares_places_fairly(next) || !cx.charter.speaks_3001())
            && succession::is_lawful(cx, &round.plan, next)
            && lists.any(|it| it.list() == next.list())
    };
    let is_warranted = |next: &Voters| log.warrants().iter().any(|warrant| warrant.next == *next);
    let next = log.next(&round.head, body.round, body.floor, body.voters.clone());
    *body == next.with_synced(&round.head, [body.synced]).naming(body.nonces.clone())
        && position.replica.has_passed(body.head.seal)
        && position.replica.tip().has_behind_it(body.head)
        && log.tier(&round.head) >= log.tier(position.replica.tip()).max(Tier::LacksBacked)
        && (body.floor == log.newest().floor || round.head.may_be_saved(&body.floor))
        && body
            .voters
            .as_ref()
            .map_or_else(|| !log.voters().has_revoked(&*cx.passes), |next| is_warranted(next) || voters_follow(next))
}
