//! How anchors get to a peer, and from it to the rest of its round.

use std::collections::BTreeSet;
use std::time::Duration;

use super::startup::has_forgotten;
use super::status_exchange::ASK_GAP;
use super::{Life, Peer};
use crate::finality::Position;
use crate::round::Round;
use crate::runtime::confirmations::Confirmations;
use crate::runtime::witnesses::Witnesses;
use crate::types::anchor::{
    ANCHOR_DELAY, Anchor, AnchorError, AnchorId, Confirmation, Guard, MAX_ANCHORS_SENT, Warrant,
};
use crate::types::ids::{Contact, PeerId, PeerKey};
use crate::types::time::{Millis, ms};
use crate::wire::message::{AnchorMessage, News, Testimony};
use crate::wire::note::Note;

/// For this long after a peer's anchors were refused, it is asked for nothing and draws nobody.
const REFUSED_FOR: Duration = ms(30_000);

impl Peer {
    /// Votes and leads, while it is in a round that works. As a guest that has yet to answer, it asks to be named.
    pub(super) fn make_anchors(&mut self) {
        let (may_vote, works) = (self.is_ready() && !self.withholds_vote(), self.turnout().is_some());
        // A seat from before it last woke shows no more than none.
        let is_unlisted = |round: &Round| round.seat.is_none_or(|seat| round.plan.info(seat).wakes != self.cx.wakes);
        let is_guest = |round: &&Round| is_unlisted(round) && works && round.has_worked();
        if let Some(round) = self.round.as_ref().filter(is_guest).filter(|_| !self.replica.has_announced()) {
            self.anchoring.challenge.advance(&mut self.cx, &round.plan, &round.parent);
        }
        if may_vote && works && !self.withholds_confirmation() {
            self.confirm_round();
        }
        let may_vote = may_vote && !self.awaits_absent_voters();
        let testimony = self.testimony();
        let position = self.round.as_ref().filter(|_| works).map(|round| Position {
            plan: &round.plan,
            head: &round.parent,
            replica: &self.replica,
            checkpoints: &self.checkpoints,
            may_vote,
            at_rest: !round.is_running(&self.cx),
            is_leaving: matches!(self.life, Life::Resigning { .. }),
            testimony,
        });
        if let Some(anchor) = self.anchoring.advance(&mut self.cx, position.as_ref()) {
            self.note_made(&anchor);
            // An old lock must be finished, but that does not show where its voters are now. Called fresh, it would hold
            // each of them on the branch that it has begun since, and no next anchor could be made.
            let age = self.anchoring.rounds.is_recent(&self.cx, anchor.body.round).then(Millis::default);
            let news = News { anchors: vec![anchor], after: self.cx.anchors.id(), age };
            self.on_news(self.cx.me.id, news);
        }
        let (me, is_fresh) = (self.cx.me.id, self.cx.anchors.age(self.cx.now).is_some());
        if works && is_fresh && self.cx.anchors.sign_shortcut(me.key, &*self.cx.signer) {
            self.pass_on_shortcut(me);
        }
    }

    /// As a voter, confirms its round if that lacks a quorum and lists peers that have just started.
    fn confirm_round(&mut self) {
        let (Some(round), log) = (&self.round, &self.cx.anchors) else { return };
        let is_wanted = self.is_voter()
            && !self.awaits_claim()
            && !log.suffice(|voter| has_forgotten(&round.plan, voter))
            && log.is_blocking(|peer| round.plan.info_of(peer).is_some())
            && round.plan.members().any(|info| info.started.is_some());
        let is_current = self.anchoring.is_current();
        if is_wanted
            && let Some(knowledge) = self.anchoring.knowledge(&self.cx, &round.parent, is_current)
            && let Some(confirmation) = Confirmations::sign(&self.cx, round.plan.id, knowledge)
        {
            self.on_confirmation(self.cx.me.id, &confirmation);
        }
    }

    fn on_confirmation(&mut self, from: PeerId, confirmation: &Confirmation) {
        if Confirmations::receive(&mut self.cx, &self.anchoring.rounds, confirmation) {
            for receiver in self.next_to_hear(from) {
                self.cx.send_anchoring(receiver.into(), AnchorMessage::Confirmation(confirmation.clone()));
            }
        }
    }

    fn note_made(&mut self, anchor: &Anchor) {
        let Some(certificate) = anchor.certificate() else { return };
        let (voters, floor) = (self.cx.anchors.voters().clone(), anchor.body.floor);
        let key = |place: usize| voters.list()[place].peer;
        let signers = certificate.votes.iter().enumerate().filter(|(_, vote)| vote.is_some());
        let signers: Vec<PeerKey> = signers.map(|(place, _)| key(place)).collect();
        let next = anchor.body.voters.as_ref().unwrap_or(&voters).clone();
        self.cx.note(Note::Anchored { anchor: anchor.clone(), signers, voters: next });
        if anchor.saves() && self.cx.anchors.saved() != Some(floor) {
            let holders = certificate.holders().map(key).collect();
            self.cx.note(Note::Saved { epoch: floor.rank.epoch, state: floor.state, holders });
        }
    }

    pub(super) fn on_anchoring(&mut self, from: PeerId, message: AnchorMessage) {
        match message {
            AnchorMessage::Ask(theirs) => self.send_anchors(from, theirs),
            AnchorMessage::News(news) => {
                let order = news
                    .anchors
                    .first()
                    .filter(|it| it.body.is_order() && news.anchors.len() == 1 && news.after == AnchorId::default());
                let id = order.and_then(Anchor::signed_id);
                self.on_news(from, news);
                id.into_iter().for_each(|id| self.on_delivered(from, id));
            }
            AnchorMessage::AskEarlier(id) => {
                let earlier = self.cx.anchors.handovers_up_to(id);
                self.cx.send_anchoring(from.into(), AnchorMessage::Earlier(earlier));
            }
            AnchorMessage::Earlier(earlier) => self.on_earlier(from, earlier),
            AnchorMessage::Report(report) => {
                self.ask_for_anchors(from.into(), report.after);
                self.anchoring.on_report(&mut self.cx, from, *report);
            }
            AnchorMessage::Resigned(resigned) => self.anchoring.on_resigned(&mut self.cx, from, resigned),
            AnchorMessage::Nonce(nonce) => self.anchoring.on_nonce(&self.cx, from, nonce),
            AnchorMessage::InDoubt => {}
            AnchorMessage::Warrant(warrant) => {
                // A voter that has lost its vote file signs nothing, but the next voters may be no quorum without it.
                let me = self.cx.me.id.key;
                let id = (warrant.signers.contains(&me) || warrant.next.get(&me).is_some()).then_some(warrant.id);
                self.on_warrant(from, warrant);
                id.into_iter().for_each(|id| self.on_delivered(from, id));
            }
            AnchorMessage::Amendments(amendments) => self.on_amendments(from, amendments),
            AnchorMessage::AskJob(digest) => self.on_ask_job(from, digest),
            AnchorMessage::Job(text) => self.on_job(text),
            AnchorMessage::Read(number, read) => self.on_read(from, number, read),
            AnchorMessage::Confirmation(confirmation) => self.on_confirmation(from, &confirmation),
            AnchorMessage::Call(call) => {
                self.ask_for_anchors(from.into(), call.newest);
                self.anchoring.on_call(&mut self.cx, from, call);
            }
            AnchorMessage::Testimony(theirs) => {
                self.ask_for_anchors(from.into(), theirs.newest);
                Witnesses::on_testimony(&mut self.cx, from, theirs);
                if theirs.answer {
                    let own = self.testimony();
                    let held = own.held.or_else(|| self.replica.witnessed().filter(|&it| own.passes_on(it, &theirs)));
                    self.cx.send_anchoring(from.into(), AnchorMessage::Testimony(Testimony { held, ..own }));
                }
            }
        }
    }

    /// An order or a warrant vouches for this peer's disk only as the organiser's command delivers it. One that a
    /// peer brings, even this one as a leader, may have been used already, before the disk went back to a snapshot.
    fn on_delivered(&mut self, from: PeerId, signed_id: u64) {
        let is_first_hand = self.lender.is_visitor(from) || from.key == *self.cx.anchors.organiser();
        if is_first_hand && self.cx.anchors.signed_ids().contains(&signed_id) {
            self.anchoring.on_claimed();
        }
    }

    fn testimony(&self) -> Testimony {
        let is_able = self.is_voter() && self.anchoring.working_file(&self.cx).is_some();
        Testimony {
            address: self.cx.me.address,
            newest: self.cx.anchors.id(),
            held: self.replica.witnessed().filter(|_| is_able),
            guard: self.cx.witnesses.own_guard(&self.cx),
            answer: false,
        }
    }

    /// Keeps in touch with the voters, whatever round it is in.
    pub(super) fn ask_witnesses(&mut self) {
        let own = self.testimony();
        let plan = self.round.as_ref().map_or(self.replica.tip().plan(), |round| &round.plan);
        let are_needed = self.replica.needs_witnesses(&self.cx);
        Witnesses::advance(&mut self.cx, plan, own, are_needed, |seal, then| self.replica.has_held_since(seal, then));
    }

    /// Asks a peer for its anchors, if its newest is later than this one's.
    pub(super) fn ask_for_anchors(&mut self, whom: Contact, theirs: AnchorId) {
        let is_due = self.asked_anchors_at.is_none_or(|at| self.cx.now - at >= ASK_GAP);
        if theirs > self.cx.anchors.id() && is_due && !self.has_refused(whom.id, theirs) && self.cx.trusts(whom.id) {
            self.asked_anchors_at = Some(self.cx.now);
            self.cx.send_anchoring(whom, AnchorMessage::Ask(self.cx.anchors.id()));
        }
    }

    /// Whether it has lately refused the anchors of this peer, whose newest is `theirs`. An order may have mended that.
    pub(super) fn has_refused(&self, peer: PeerId, theirs: AnchorId) -> bool {
        self.refused_logs.get(&peer).is_some_and(|&(at, era)| self.cx.now - at < REFUSED_FOR && theirs.era == era)
    }

    fn refuse_log(&mut self, peer: PeerId, era: u64, error: AnchorError) {
        self.refused_logs.retain(|_, (at, _)| self.cx.now - *at < REFUSED_FOR);
        self.refused_logs.insert(peer, (self.cx.now, era));
        if error == AnchorError::Conflicting && !std::mem::replace(&mut self.has_conflict, true) {
            self.cx.note(Note::Conflict(peer));
        } else {
            self.cx.refuse(Some(peer), error);
        }
    }

    /// Sends a peer the anchors after `theirs`, if there are any, and the warrants.
    pub(super) fn send_anchors(&mut self, to: PeerId, theirs: AnchorId) {
        let log = &self.cx.anchors;
        let anchors = log.shortest_news_for(theirs);
        if let Some(last) = anchors.last().map(|last| last.body.id) {
            let age = log.age(self.cx.now).filter(|_| last == log.id()).map(Millis::from);
            let passes_shortcut = theirs < log.shortcut_id() && log.shortcut_id() <= last && !anchors[0].is_shortcut();
            self.cx.send_anchoring(to.into(), AnchorMessage::News(News { anchors, after: theirs, age }));
            if passes_shortcut {
                self.send_shortcut(to);
            }
        }
        self.send_warrants(to);
    }

    pub(super) fn send_warrants(&mut self, to: PeerId) {
        for warrant in self.cx.anchors.warrants().to_vec() {
            self.cx.send_anchoring(to.into(), AnchorMessage::Warrant(warrant));
        }
    }

    fn on_warrant(&mut self, from: PeerId, warrant: Warrant) {
        match self.cx.anchors.add_warrant(warrant, &*self.cx.signer) {
            Ok(true) => {
                self.next_to_hear(from).into_iter().for_each(|receiver| self.send_warrants(receiver));
                self.cx.wake_soon();
            }
            Ok(false) => {}
            Err(error) => self.cx.refuse(Some(from), error),
        }
    }

    /// Sends the shortcut to a peer that has its handover, since a newcomer may ask anybody.
    fn send_shortcut(&mut self, to: PeerId) {
        let (anchors, after) = (Vec::from_iter(self.cx.anchors.shortcut().cloned()), self.cx.anchors.shortcut_id());
        self.cx.send_anchoring(to.into(), AnchorMessage::News(News { anchors, after, age: None }));
    }

    fn on_news(&mut self, from: PeerId, News { anchors, after, age }: News) {
        let (before, is_full) = (self.cx.anchors.id(), anchors.len() == MAX_ANCHORS_SENT);
        let Some(last) = anchors.last().map(|anchor| anchor.body.id) else { return };
        let (was_fresh, shortcut) = (self.cx.anchors.age(self.cx.now).is_some(), self.cx.anchors.shortcut_id());
        let was_away = !was_fresh && self.is_voter() && self.cx.witnesses.known_guard(&self.cx) == Guard::Off;
        let signer = &*self.cx.signer;
        let accept = |it: Anchor| self.cx.anchors.accept(it.clone(), signer).map(drop).map_err(|why| (why, it));
        let outcome = anchors.into_iter().try_for_each(accept);
        if self.cx.anchors.id() > before {
            // The age is only the sender's word, and a stale anchor lets any longer branch in. So a peer that has been
            // keeping up does not believe that the next is old, and none that an anchor is older than the round it names.
            let round = self.anchoring.rounds.get(self.cx.anchors.newest().round);
            let round_age = round.map(|round| (self.cx.now - round.at).max(ANCHOR_DELAY));
            let told = age.filter(|_| outcome.is_ok()).map(Millis::get);
            if let Some(age) = told.into_iter().chain(was_fresh.then_some(ANCHOR_DELAY)).chain(round_age).min() {
                self.cx.anchors.set_age(self.cx.now, age);
            }
            let is_next = self.cx.anchors.id() == AnchorId { number: before.number.saturating_add(1), ..before };
            if was_away && is_next && round_age.is_some() {
                Witnesses::on_quorum_back(&mut self.cx);
            }
            (self.asked_anchors_at, self.has_conflict) = (None, false);
            if self.cx.anchors.id().era > before.era {
                self.cx.witnesses.on_order();
                self.refused_logs.clear();
            }
            self.anchoring.on_new_anchor(&mut self.cx);
            self.pass_on(from, before);
            self.leave_outdated_round();
            self.cx.wake_soon();
        } else if self.cx.anchors.shortcut_id() > shortcut {
            self.pass_on_shortcut(from);
        }
        match outcome {
            Ok(()) if is_full && self.cx.anchors.id() > before => {
                self.cx.send_anchoring(from.into(), AnchorMessage::Ask(self.cx.anchors.id()));
            }
            Ok(()) => {}
            Err((AnchorError::Unlinked, _)) if after > before => self.ask_for_anchors(from.into(), last),
            Err((AnchorError::Unlinked, _)) => match self.cx.anchors.further_back(after) {
                Some(earlier) => self.cx.send_anchoring(from.into(), AnchorMessage::Ask(earlier)),
                None => self.refuse_log(from, last.era, AnchorError::Unlinked),
            },
            Err((error, theirs)) => {
                // The peer whose log is longer asks for nothing, and would never know.
                if error == AnchorError::Conflicting && last > self.cx.anchors.id() {
                    let anchors = vec![self.cx.anchors.rival_of(&theirs.body).clone()];
                    let news = News { anchors, after: AnchorId::default(), age: None };
                    self.cx.send_anchoring(from.into(), AnchorMessage::News(news));
                }
                self.refuse_log(from, last.era, error);
            }
        }
    }

    /// Whether anchors have been passed down this round's keys, and `peer` has yet to turn to this one for them.
    pub(super) fn may_have_missed_anchors(&self, peer: PeerId) -> bool {
        self.cx.anchors.id() > self.desk.anchor_on_entry && !self.is_followed_by(peer)
    }

    pub(super) fn is_followed_by(&self, peer: PeerId) -> bool {
        self.round.as_ref().is_some_and(|round| round.followers().any(|follower| follower.id == peer))
    }

    /// Passes the anchors after `before` up and down the round's keys, and if this peer made the last, to its voters.
    fn pass_on(&mut self, informer: PeerId, before: AnchorId) {
        self.next_to_hear(informer).into_iter().for_each(|receiver| self.send_anchors(receiver, before));
    }

    fn pass_on_shortcut(&mut self, informer: PeerId) {
        self.next_to_hear(informer).into_iter().for_each(|receiver| self.send_shortcut(receiver));
    }

    fn next_to_hear(&self, informer: PeerId) -> Vec<PeerId> {
        let round = self.round.iter().flat_map(|round| round.followers().map(|it| it.id).chain(round.leaders()));
        let contacts = self.anchoring.followers().filter(|_| informer == self.cx.me.id);
        let mut told = BTreeSet::from([informer, self.cx.me.id]);
        contacts.chain(round).filter(|&id| told.insert(id)).collect()
    }
}
