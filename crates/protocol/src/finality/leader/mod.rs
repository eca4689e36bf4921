//! The leader: it proposes the next anchor to those who report to it, and gathers their votes.
//!
//! Any member that can be dialled will do, so voters who cannot reach each other can still agree. Nothing that it does
//! can make two anchors conflict.

mod next_voters;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use swarmstep_tensor::Hash;

use super::follower::{is_for_next, is_genuine};
use super::nonces::Nonces;
use super::{Position, resignations};
use crate::membership::lobby::PATROL;
use crate::runtime::context::Context;
use crate::runtime::recent_rounds::Rounds;
use crate::runtime::report_timer::ReportTimer;
use crate::types::anchor::Guard;
use crate::types::anchor::body::{Anchor, AnchorBody};
use crate::types::anchor::log::{ANCHOR_EVERY, Warrant};
use crate::types::anchor::voters::{Consent, MAX_VOTERS, Voter, Voters};
use crate::types::anchor::votes::{Cast, Certificate, Lock, Phase};
use crate::types::branch::{Checkpoint, HOLDERS_TO_SAVE, Rank};
use crate::types::ids::{PeerId, PeerKey};
use crate::types::seal::Ballot;
use crate::types::time::{Time, ms};
use crate::types::timing::{HEARTBEAT, SILENCE, SLOW_BALLOT_LIFE};
use crate::wire::message::{AnchorMessage, AnchorProposal, Call, Report};
use crate::wire::note::Refusal;

/// A ballot is given up if it has come no further in this long.
const BALLOT_LIFE: Duration = SILENCE.saturating_mul(2);
/// How many who are not voters may report.
const MAX_OTHERS: usize = 4 * MAX_VOTERS;
/// A voter that resigns is kept for this long, in case many are leaving with it.
const TOGETHER: Duration = ms(250);
/// If the rest are no quorum, they are given this long to resign too, as in a swarm that is being switched off.
const SWITCH_OFF: Duration = ms(1500);

struct Reporter {
    id: PeerId,
    at: Time,
    /// Its votes and its consent have been checked.
    report: Report,
    /// The ballots of the proposal and of the lock that it has been sent.
    told: (Option<Ballot>, Option<Ballot>),
    /// Whether it may leave, and how many have resigned.
    report_timer: ReportTimer<(bool, usize)>,
}

#[derive(Default)]
pub(super) struct Leader {
    reporters: BTreeMap<PeerKey, Reporter>,
    /// They go with the next anchor that is due, and bring on none.
    pub nonces: Nonces,
    /// The latest that it has made or been told of.
    lock: Option<Lock>,
    /// Its proposal, and when that last came further.
    proposal: Option<(AnchorProposal, Time)>,
    /// The last ballot that has had to wait for a disk.
    slow_ballot: Option<Ballot>,
    /// That of its last proposal that failed.
    last_ballot: Ballot,
    /// The log's last handover when its proposal of the next failed, on a head that the voters may not have reached in time.
    stalled_handover: Option<Hash>,
    /// Since when it has had a quorum's precommits.
    decided_at: Option<Time>,
    /// Since when voters who have resigned have been needed for a quorum.
    short_since: Option<Time>,
    /// For calling those who could succeed them.
    recruiting: ReportTimer<usize>,
    /// See [`Context::wakes`].
    wakes: u32,
}

impl Leader {
    pub fn followers(&self) -> impl Iterator<Item = PeerId> {
        self.reporters.values().map(|reporter| reporter.id)
    }

    pub fn on_new_anchor(&mut self) {
        (self.lock, self.proposal, self.slow_ballot, self.last_ballot, self.decided_at) = Default::default();
        self.reporters.values_mut().for_each(|reporter| reporter.told = (None, None));
    }

    pub fn on_report(&mut self, cx: &mut Context, from: PeerId, mut report: Report) {
        let known = self.reporters.remove(&from.key).filter(|known| known.id == from);
        if cx.anchors.voters().get(&from.key).is_none() && self.reporters.len() >= MAX_OTHERS {
            return;
        }
        let lock = report.lock.take().filter(|lock| Some(lock.certificate.ballot) > self.lock_ballot());
        if report.after == cx.anchors.id() {
            let checked = known.as_ref().map(|known| &known.report).filter(|known| known.after == report.after);
            let lock = lock.filter(|lock| is_for_next(cx, lock));
            if !is_signed(cx, &from.key, &report, checked) || !lock.iter().all(|lock| is_genuine(cx, lock)) {
                return cx.refuse(Some(from), Refusal::Malformed);
            }
            self.lock = lock.or(self.lock.take());
            if !report.warrants.iter().all(|&it| cx.anchors.warrants().iter().any(|known| known.digest() == it)) {
                cx.send_anchoring(from.into(), AnchorMessage::Ask(cx.anchors.id()));
            }
        } else {
            report = Report { after: report.after, synced: report.synced, ..Report::default() };
        }
        let same = known.as_ref().is_some_and(|known| known.report.after == report.after);
        if known.as_ref().is_none_or(|known| known.report != report) {
            cx.wake_soon();
        }
        let (told, report_timer) =
            known.filter(|_| same).map(|known| (known.told, known.report_timer)).unwrap_or_default();
        self.reporters.insert(from.key, Reporter { id: from, at: cx.now, report, told, report_timer });
    }

    /// Gives the next anchor, once it has the votes.
    pub fn advance(&mut self, cx: &mut Context, position: &Position, rounds: &Rounds) -> Option<Anchor> {
        if self.wakes != cx.wakes {
            // The votes that it reads now are as old as its sleep, and their holders may have moved on. Its lock is
            // still good, and those to whom it has sent that will not send it back.
            *self = Self { wakes: cx.wakes, lock: self.lock.take(), ..Self::default() };
        }
        self.reporters.retain(|_, reporter| cx.is_present(reporter.id, reporter.at));
        if self.reporters.is_empty() {
            self.short_since = None;
            return None;
        }
        self.count_remaining(cx, position);
        if let Some((proposal, _)) = &self.proposal
            && Some(proposal.ballot) > self.lock_ballot()
            && let Some(certificate) = self.gather(cx, proposal.ballot, &proposal.body, |report| report.prevote)
            && (self.lock.as_ref().is_some_and(|lock| lock.body == proposal.body)
                || passes_state_on(cx, &proposal.body, &certificate))
        {
            self.lock = Some(Lock { body: proposal.body.clone(), certificate });
            self.proposal = Some((proposal.clone(), cx.now));
        }
        if let Some(anchor) = self.decide(cx) {
            return Some(anchor);
        }
        let on_disk =
            self.proposal.as_ref().map(|(proposal, _)| proposal.ballot).filter(|&it| self.awaits_disk(cx, it));
        self.slow_ballot = on_disk.or(self.slow_ballot);
        let life = if on_disk.is_some() { SLOW_BALLOT_LIFE } else { BALLOT_LIFE };
        let life = || life + 2 * cx.longest_head_of_line(self.reporters.values().map(|reporter| reporter.id));
        if let Some((failed, _)) = self.proposal.take_if(|(_, moved_at)| cx.since(*moved_at) > life()) {
            self.last_ballot = failed.ballot;
            if failed.body.voters.is_some() {
                self.stalled_handover = (failed.body.head != cx.anchors.newest().head).then(|| cx.anchors.handover());
            }
        }
        // Leaders change with each resignation, and the leavers are gone before a ballot's life is over.
        if self.proposal.as_ref().is_some_and(|(proposal, _)| self.is_outvoted(cx, proposal)) {
            self.proposal = None;
        }
        if self.proposal.is_none() {
            self.proposal = self.propose(cx, position, rounds).map(|proposal| (proposal, cx.now));
        }
        let releases = self.releases(cx, position);
        self.call(cx, releases);
        None
    }

    /// Whether a quorum reports here, and so many of it have prevoted for another leader that only a later ballot will do.
    fn is_outvoted(&self, cx: &Context, proposal: &AnchorProposal) -> bool {
        let value = LazyCell::new(|| proposal.body.hash());
        let is_against = |report: &Report| {
            report
                .prevote
                .is_some_and(|it| it.ballot > proposal.ballot || it.ballot == proposal.ballot && it.value != *value)
        };
        Some(proposal.ballot) > self.lock_ballot()
            && !self.suffice(cx, |report| (!is_against(report)).then_some(report.forgot))
            && self.suffice(cx, |report| Some(report.forgot))
    }

    /// Whether a quorum has voted in this ballot, and some have yet to write that down.
    fn awaits_disk(&self, cx: &Context, ballot: Ballot) -> bool {
        self.voting(cx).flatten().any(|report| report.ballot == ballot && report.is_writing)
            && self.suffice(cx, |report| (report.ballot == ballot).then_some(report.forgot))
    }

    /// Whether the reports that `forgot` picks are a quorum's, or those of all the signers of a warrant. A signer counts only
    /// once it has written the warrant down, so that it knows of it if it loses its vote file.
    fn suffice(&self, cx: &Context, forgot: impl Fn(&Report) -> Option<bool>) -> bool {
        let voters = cx.anchors.voters();
        let is_met = |warrant: &Warrant| {
            let digest = warrant.digest();
            warrant.is_met(voters, |voter| forgot(self.able(cx, voter).filter(|it| it.warrants.contains(&digest))?))
        };
        cx.anchors.is_quorum(voters, |voter| forgot(self.able(cx, voter)?)) || cx.anchors.warrants().iter().any(is_met)
    }

    /// Those who have just reported and would vote, each as it is now: as it is listed, or as it has consented.
    pub fn willing<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = (Voter, &'a Report)> {
        self.reporters.iter().filter_map(|(peer, Reporter { at, report, .. })| {
            let listed = cx.anchors.voters().get(peer).filter(|_| !report.forgot && !cx.resignations.has(peer));
            let voter = *report.consent.as_ref().map(|consent| &consent.voter).or(listed)?;
            let is_current = report.after == cx.anchors.id() && cx.since(*at) < SWITCH_OFF;
            (is_current && !cx.passes.knows_revoked(voter.invitation)).then_some((voter, report))
        })
    }

    /// The next voters of the newest warrant that has a quorum of them ready to go on.
    fn warranted(&self, cx: &Context) -> Option<Voters> {
        let is_ready = |next: &&Voters| {
            let ready = self.willing(cx).filter(|(_, report)| report.able || report.consent.is_some());
            ready.filter(|(voter, _)| next.get(&voter.peer) == Some(voter)).count() >= next.quorum()
        };
        let is_allowed = |it: &&Warrant| it.id != Warrant::BY_STEWARD || cx.anchors.shares_places_fairly(&it.next);
        cx.anchors.warrants().iter().filter(is_allowed).map(|it| &it.next).rfind(is_ready).cloned()
    }

    fn lock_ballot(&self) -> Option<Ballot> {
        self.lock.as_ref().map(|lock| lock.certificate.ballot)
    }

    /// For each voter in turn, its report if it is able to vote on the next anchor.
    fn voting<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = Option<&'a Report>> {
        cx.anchors.voters().list().iter().map(|voter| self.able(cx, voter))
    }

    fn able(&self, cx: &Context, voter: &Voter) -> Option<&Report> {
        let report = &self.reporters.get(&voter.peer)?.report;
        // One that has been invited again shows its new invitation in its consent.
        let invitation = report.consent.as_ref().map_or(voter.invitation, |consent| consent.voter.invitation);
        (report.able && report.after == cx.anchors.id() && !cx.passes.knows_revoked(invitation)).then_some(report)
    }

    fn gather(
        &self,
        cx: &Context,
        ballot: Ballot,
        body: &AnchorBody,
        cast: impl Fn(&Report) -> Option<Cast>,
    ) -> Option<Certificate> {
        let value = body.hash();
        let vote = |report: &Report| Some(cast(report).filter(|it| (it.ballot, it.value) == (ballot, value))?.vote);
        let certificate = || Certificate { ballot, votes: self.voting(cx).map(|report| vote(report?)).collect() };
        self.suffice(cx, |report| Some(vote(report)?.forgot)).then(certificate)
    }

    /// The anchor, once a quorum has precommitted, and the holders of its floor have had a moment to do so too.
    fn decide(&mut self, cx: &mut Context) -> Option<Anchor> {
        let Lock { body, certificate } = self.lock.as_ref()?;
        let votes = self.gather(cx, certificate.ballot, body, |report| report.precommit)?;
        let anchor = Anchor { body: body.clone(), proof: cx.anchors.proof_of(votes) };
        let holders = self.voting(cx).flatten().filter(|report| report.holds.contains(&body.floor)).count();
        let due = *self.decided_at.get_or_insert(cx.now) + HEARTBEAT;
        cx.wake_by(due);
        (anchor.saves() || holders < HOLDERS_TO_SAVE || cx.now >= due).then_some(anchor)
    }

    fn propose(&self, cx: &Context, position: &Position, rounds: &Rounds) -> Option<AnchorProposal> {
        // The lowest that enough voters can take part in. The highest might be a lie.
        let ballots = BTreeSet::from_iter(self.voting(cx).flatten().map(|report| report.ballot));
        let taken = ballots.into_iter().find(|&top| self.suffice(cx, |it| (it.ballot <= top).then_some(it.forgot)))?;
        let ballot = Ballot(self.lock_ballot().unwrap_or_default().max(taken).max(self.last_ballot).0.checked_add(1)?);
        if let Some(lock) = &self.lock {
            return Some(AnchorProposal { ballot, body: lock.body.clone(), consents: Vec::new() });
        }
        let (log, plan, age) = (&cx.anchors, position.plan, cx.anchors.age(cx.now));
        let floor = self.floor(cx, position);
        if let Some(next) = self.warranted(cx) {
            let body = log.next(position.head, plan.id, floor, Some(next)).with_synced(position.head, self.synced(cx));
            return Some(AnchorProposal { ballot, body: Arc::new(body), consents: Vec::new() });
        }
        let is_prompt = floor != log.newest().floor || position.at_rest;
        let may_wait = !is_prompt && self.short_since.is_none();
        if let Some((body, consents)) = self.handover_on_anchored_head(cx, position, rounds).filter(|_| may_wait) {
            return Some(AnchorProposal { ballot, body: Arc::new(body), consents });
        }
        if may_wait && age.is_some_and(|age| age < HEARTBEAT) {
            // A head is backed only by the anchor after its own, so that follows at once, and names the same round.
            let newest = log.newest();
            let is_behind = newest.backed != newest.head || newest.lasting != newest.next_lasting(position.head);
            let is_due = is_behind && !log.voters().has_revoked(&*cx.passes);
            let round = rounds.get(newest.round).filter(|_| is_due && position.head.has_behind_it(newest.head))?;
            let body = log.next(&round.head, newest.round, floor, None).with_synced(&round.head, self.synced(cx));
            let body = Arc::new(body.naming(self.nonces.list()));
            return Some(AnchorProposal { ballot, body, consents: Vec::new() });
        }
        if !is_settled(cx, position, rounds) {
            return None;
        }
        let (voters, consents) = self.handover(cx, position).unzip();
        let (newest, head) = (log.newest(), position.head);
        let body = log.next(head, plan.id, floor, voters).with_synced(head, self.synced(cx));
        let is_news = is_prompt
            || body.voters.is_some()
            || newest.round != plan.id
            || newest.backed != head.rank()
            || newest.lasting != head.rank() && (body.synced, body.lasting) != (newest.synced, newest.lasting);
        (is_news || age.is_none_or(|age| age >= ANCHOR_EVERY)).then(|| {
            let consents = consents.unwrap_or_default();
            AnchorProposal { ballot, body: Arc::new(body.naming(self.nonces.list())), consents }
        })
    }

    /// Where an update takes longer to spread than a ballot lasts, the first proposal on each new head fails, and later
    /// ones drop nobody. So a handover that has failed is tried once on the head that the voters have since backed.
    fn handover_on_anchored_head(
        &self,
        cx: &Context,
        position: &Position,
        rounds: &Rounds,
    ) -> Option<(AnchorBody, Vec<Consent>)> {
        let (log, newest) = (&cx.anchors, cx.anchors.newest());
        let is_due = self.stalled_handover == Some(log.handover()) && self.last_ballot == Ballot::default();
        let is_backed = newest.backed == newest.head && position.head.has_behind_it(newest.head);
        let round = rounds.anchored(cx).filter(|_| is_due && is_backed)?;
        let (voters, consents) = self.handover(cx, &Position { plan: &round.plan, head: &round.head, ..*position })?;
        let body = log.next(&round.head, newest.round, newest.floor, Some(voters));
        Some((body.with_synced(&round.head, self.synced(cx)), consents))
    }

    /// How far the voters' disks have got. No vote waits for that, so a disk that hangs holds up no anchor.
    fn synced(&self, cx: &Context) -> impl Iterator<Item = Rank> {
        let voters = cx.anchors.voters().list().iter().filter(|voter| !cx.passes.knows_revoked(voter.invitation));
        voters.filter_map(|voter| self.reporters.get(&voter.peer)?.report.synced)
    }

    /// The newest checkpoint on this branch that three voters hold, or else the floor as it is.
    fn floor(&self, cx: &Context, position: &Position) -> Checkpoint {
        let reports = || self.voting(cx).flatten();
        let is_held =
            |it: &&Checkpoint| reports().filter(|report| report.holds.contains(it)).count() >= HOLDERS_TO_SAVE;
        let floor = cx.anchors.newest().floor;
        let newer = reports().flat_map(|report| &report.holds).filter(|&&held| held > floor);
        newer.filter(|held| position.head.may_be_saved(held)).filter(is_held).max().copied().unwrap_or(floor)
    }

    /// Of the voters who have changed, and then of the nominees in their order.
    fn consents(&self, cx: &Context, position: &Position) -> Vec<Consent> {
        let offered = |peer: &PeerKey| {
            self.reporters.get(peer).filter(|it| it.report.after == cx.anchors.id())?.report.consent.clone()
        };
        let offered = |peer| offered(peer).filter(|consent| !cx.passes.knows_revoked(consent.voter.invitation));
        if self.reporters.values().all(|reporter| reporter.report.consent.is_none()) {
            return Vec::new();
        }
        let (voters, nominees) = (cx.anchors.voters(), cx.anchors.voters().nominees(position.plan, &cx.resignations));
        voters.list().iter().map(|voter| &voter.peer).chain(&nominees).filter_map(offered).collect()
    }

    /// Sends each voter the proposal and the lock once, and everybody a heartbeat. The lock goes with each later proposal
    /// too: a voter may have missed it, and without it refuses a value whose round it does not know.
    fn call(&mut self, cx: &mut Context, releases: bool) {
        let resigned = cx.resignations.list().len();
        let proposal = self.proposal.as_ref().map(|(proposal, _)| proposal);
        let latest = (proposal.map(|proposal| proposal.ballot), self.lock_ballot());
        let is_slow = latest.0.is_some() && latest.0 == self.slow_ballot;
        let steward = cx.anchors.steward();
        let willing = steward.iter().flat_map(|_| self.willing(cx));
        let mut willing = Vec::from_iter(willing.map(|(voter, report)| (voter, report.consent.clone())));
        for (key, reporter) in &mut self.reporters {
            let votes = cx.anchors.voters().get(key).is_some() && reporter.report.after == cx.anchors.id();
            let proposal = proposal.filter(|_| votes && reporter.told.0 != latest.0 && latest.0 > latest.1);
            let lock = self.lock.as_ref().filter(|_| proposal.is_some() || votes && reporter.told.1 != latest.1);
            let may_leave = releases && cx.resignations.age(cx.now, key).is_some_and(|age| age >= TOGETHER);
            let gist = (may_leave, resigned);
            if proposal.is_some() || lock.is_some() || reporter.report_timer.is_due(cx, HEARTBEAT, gist, false) {
                resignations::tell(cx, reporter.id.into(), may_leave);
                let is_lacked = |warrant: &&Warrant| !reporter.report.warrants.contains(&warrant.digest());
                for warrant in Vec::from_iter(cx.anchors.warrants().iter().filter(is_lacked).cloned()) {
                    cx.send_anchoring(reporter.id.into(), AnchorMessage::Warrant(warrant));
                }
                let willing = if steward == Some(*key) { std::mem::take(&mut willing) } else { Vec::new() };
                let call = Call {
                    newest: cx.anchors.id(),
                    proposal: proposal.cloned(),
                    lock: lock.cloned(),
                    is_slow,
                    willing,
                };
                cx.send_anchoring(reporter.id.into(), AnchorMessage::Call(call));
            }
            if votes {
                reporter.told = latest;
            }
        }
    }
}

/// Whether every quorum of the next voters has one that is known to have the backed seal: it has prevoted, or it is new and
/// has consented. That is always so unless the handover drops voters who prevoted it.
///
/// A warrant's next voters are taken as they are. Those who have lost their files cannot prevote under it, and beside a
/// pinned steward they may be a quorum.
fn passes_state_on(cx: &Context, body: &AnchorBody, prevotes: &Certificate) -> bool {
    let silent = cx.anchors.voters().list().iter().zip(&*prevotes.votes).filter(|(_, vote)| vote.is_none());
    let is_warranted = |next: &&Voters| cx.anchors.warrants().iter().any(|warrant| warrant.next == **next);
    body.voters
        .as_ref()
        .filter(|next| !is_warranted(next))
        .is_none_or(|next| silent.filter(|(it, _)| next.get(&it.peer).is_some()).count() < next.quorum())
}

/// Whether the signatures in a report are `from`'s. Those that were in the last one are not checked again.
fn is_signed(cx: &Context, from: &PeerKey, report: &Report, checked: Option<&Report>) -> bool {
    let is_by = |phase, cast: fn(&Report) -> Option<Cast>| {
        cast(report).is_none_or(|it| checked.and_then(cast) == Some(it) || it.is_by(from, phase, &*cx.signer))
    };
    let is_own = |consent: &Consent| {
        consent.voter.peer == *from && consent.is_genuine(&*cx.signer, &*cx.passes, cx.anchors.id())
    };
    is_by(Phase::Prevote, |report| report.prevote)
        && is_by(Phase::Precommit, |report| report.precommit)
        && (checked.is_some_and(|checked| checked.consent == report.consent) || report.consent.iter().all(is_own))
}

/// Whether a round is the place for the next anchor. After a time with no quorum there may be better branches about, which
/// an anchor would shut out. So one that is not closing epochs is left until every known address has been tried. If it
/// lists peers that have just started it is left for less, as they train only once it is anchored.
fn is_settled(cx: &Context, position: &Position, rounds: &Rounds) -> bool {
    let is_sealing = position.plan.term == 0 && position.head.update.is_some();
    let patience = if position.plan.elders().any(|info| info.started.is_some()) { ANCHOR_EVERY } else { PATROL };
    let is_old = rounds.get(position.plan.id).is_some_and(|round| cx.since(round.at) > patience);
    // A quorum that has stayed on one state has not been away, and would take no state that only others have.
    let has_stayed = cx.anchors.age(cx.now).is_some() || cx.witnesses.own_guard(cx) == Guard::Two;
    position.at_rest || has_stayed || cx.anchors.newest().is_order() || is_sealing || is_old
}
