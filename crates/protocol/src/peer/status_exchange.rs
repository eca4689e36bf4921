//! Hails: how peers compare where they stand, and so learn of a better seal or a greater round to ask the papers of.

use std::time::Duration;

use super::Peer;
use crate::membership::rendezvous::Company;
use crate::round::LIVELY_FOR;
use crate::runtime::witnesses::Witnesses;
use crate::types::anchor::Tier;
use crate::types::ids::{Contact, PeerId};
use crate::types::roster::group_size;
use crate::types::time::ms;
use crate::types::timing::HEARTBEAT;
use crate::wire::message::{AnchorMessage, Hail, Message, Standing, Turnout};
use crate::wire::note::Refusal;

/// Papers are asked for no more often than this, and nor are anchors.
pub(super) const ASK_GAP: Duration = ms(700);

impl Peer {
    pub(super) fn turnout(&self) -> Option<Turnout> {
        self.round.as_ref()?.turnout(&self.cx)
    }

    /// Whether to leave for another round on the same seal.
    fn is_drawn_to(&self, theirs: Turnout) -> bool {
        match self.turnout() {
            Some(_) if self.stays_in_round() => false,
            // Just after a regrouping, the round that it replaced still looks lively.
            Some(_) if self.cx.now - self.desk.view_changed_at <= LIVELY_FOR => false,
            Some(ours) => {
                theirs.draws_from(ours) || theirs.lively && theirs.id != ours.id && self.is_held_by_quorum(theirs.id)
            }
            None => theirs.lively && self.round.as_ref().is_none_or(|round| round.plan.id != theirs.id),
        }
    }

    /// Whether `peer` is a leader of its round, and has gone on to another. It told only those who had checked in by then.
    fn is_left_by(&self, peer: PeerId, theirs: Turnout) -> bool {
        self.round.as_ref().is_some_and(|round| round.is_led_by(peer) && theirs.lively && theirs.id != round.plan.id)
    }

    fn standing(&self) -> Standing {
        let round = self.turnout();
        let tier = self.tier(round.is_some_and(|round| round.lively));
        let usable = tier > Tier::BelowFloor && (!self.checkpoints.is_reading() || self.leaders_unread());
        let held = self.replica.position().filter(|_| usable).map(|seal| seal.rank());
        Standing { info: self.info(), tip: self.replica.tip().rank(), anchor: self.cx.anchors.id(), tier, held, round }
    }

    pub(super) fn hail(&mut self, to: Contact, answer: bool) {
        let standing = self.standing();
        let plan = self.round.as_ref().filter(|_| standing.round.is_some()).map(|round| &*round.plan);
        let hints = self.lobby.hints(&self.cx, standing.tip, plan, to.id);
        let turn_in = self.lobby.turn_of(self.cx.now, to.id).into();
        let hail = Hail { standing, answer, enlist: false, turn_in, busy: self.is_too_busy_for(to.id), hints };
        self.cx.send(to, Message::Hail(Box::new(hail)));
    }

    pub(super) fn on_met(&mut self, contact: Contact) {
        if contact.id != self.cx.me.id {
            self.leave_round_of_predecessor(contact);
            self.lobby.on_met(self.cx.now, contact);
            self.hail(contact, true);
        }
    }

    pub(super) fn on_hail(&mut self, from: PeerId, hail: Hail) {
        let Standing { info, tip, anchor, held, round, .. } = &hail.standing;
        if !self.cx.is_own(from, info) {
            return self.cx.refuse(Some(from), Refusal::Malformed);
        }
        self.lobby.on_hail(&mut self.cx, from, &hail);
        if info.is_stranger() {
            return self.on_strangers_hail(&hail);
        }
        Witnesses::on_contact(&mut self.cx, info.contact);
        let mark = info.started.map_or(tip.epoch, |started| started.mark.max(tip.epoch));
        self.hearsay.hear(self.cx.anchors.newest(), mark);
        if hail.answer {
            self.hail(info.contact, false);
        }
        let (now, ours) = (self.cx.now, self.replica.tip().rank());
        self.ask_for_anchors(info.contact, *anchor);
        self.send_warrants(from);
        let ahead = self.may_be_better(&hail.standing) && !self.replica.has_given_up(now, *tip, *held == Some(*tip));
        let greater = *tip == ours && round.is_some_and(|theirs| self.is_drawn_to(theirs));
        let is_left = *tip == ours && round.is_some_and(|theirs| self.is_left_by(from, theirs));
        if (ahead || greater) && !self.has_refused(from, *anchor) {
            self.replica.forgive(*tip);
            if self.desk.shunned != Some(tip.branch) {
                self.lobby.hope(now);
            }
            if hail.busy {
                self.desk.asked.take_if(|(_, whom)| *whom == from);
                self.lobby.hold_off(now);
            } else if self.desk.asked.is_none_or(|(at, _)| now - at >= ASK_GAP) {
                self.desk.asked = Some((now, from));
                self.cx.send(info.contact, Message::AskPapers(self.cx.anchors.id(), ours));
            }
        } else if is_left && !hail.busy && !self.has_refused(from, *anchor) {
            // This is not noted as asked, so the answer counts as the leader's own word would: only for a higher term.
            self.cx.send(info.contact, Message::AskPapers(self.cx.anchors.id(), ours));
        }
        if (ahead || greater) && hail.busy || round.is_none() && self.turnout().is_none() {
            self.lobby.greet(&mut self.cx, &hail.hints);
            self.lobby.on_referral(&self.cx, &hail.hints);
        }
        self.try_as_donor(&hail.standing);
        // A round with no dialable member has nobody to introduce its guests, so any dialable peer is asked to.
        if let Some(leader) = self.leader_out_of_reach().filter(|_| info.contact.address.is_some()) {
            self.cx.send(info.contact, Message::Introduce(leader));
        }
    }

    /// A stranger is answered, and may have chunks or know the way to a trusted peer. What it says of the run draws nobody.
    fn on_strangers_hail(&mut self, hail: &Hail) {
        let contact = hail.standing.info.contact;
        if hail.answer {
            self.hail(contact, false);
        }
        if self.turnout().is_none() {
            self.lobby.greet(&mut self.cx, &hail.hints);
            // Trusted peers that have lost their disks learn so what was saved.
            let (ours, theirs) = (self.cx.anchors.id(), hail.standing.anchor);
            if theirs > ours && !self.has_refused(contact.id, theirs) {
                self.cx.send_anchoring(contact, AnchorMessage::Ask(ours));
            }
        }
        self.try_as_donor(&hail.standing);
        if let Some(leader) = self.leader_out_of_reach().filter(|_| contact.address.is_some()) {
            self.cx.send(contact, Message::Introduce(leader));
        }
    }

    fn try_as_donor(&mut self, &Standing { held, ref info, .. }: &Standing) {
        let lacks_tip = held == Some(self.replica.tip().rank()) && !self.replica.is_ready();
        if held > self.replica.position().map(|seal| seal.rank()) || lacks_tip {
            self.exchange.suggest(&self.cx, info.contact);
        }
    }

    /// Its leader, if it is a guest of a round in which nobody can be dialled, and has no connection to that peer.
    fn leader_out_of_reach(&self) -> Option<PeerId> {
        let round = self.round.as_ref().filter(|round| round.seat.is_none() && self.cx.me.address.is_none())?;
        Some(round.leader()).filter(|&leader| self.cx.was_lost(leader) && round.plan.servers.is_empty())
    }

    pub(super) fn tell_waiting(&mut self) {
        self.lobby.waiting(self.cx.now).into_iter().for_each(|caller| self.hail(caller, false));
    }

    /// Looks for other branches while the round works, and for a round when it does not.
    pub(super) fn look_around(&mut self) {
        let plan = self.round.as_ref().map_or(self.replica.tip().plan(), |round| &round.plan).clone();
        self.lobby.share(&mut self.cx, &plan);
        let company = match self.turnout() {
            // A leader hears itself, even when it has lost everybody else.
            Some(turnout) if turnout.lively && turnout.heads > 1 => Company::Lively,
            None if !self.lobby.has_callers() => Company::Nobody,
            _ => Company::Stalled,
        };
        self.rendezvous.advance(&mut self.cx, &plan, company);
        if let Some(turnout) = self.turnout() {
            // Its round may have died, perhaps while it slept. Members that have restarted are at the roster's addresses
            // under new ids, so they hear nothing that it sends, and may be waiting for its state.
            let alive_at = self.round.as_ref().map_or(self.cx.now, |round| round.alive_at());
            let has_slept =
                !turnout.lively && self.cx.was_frozen_since(alive_at) && self.cx.since(alive_at) > HEARTBEAT;
            if has_slept || self.has_lost_deciders() {
                self.lobby.greet_roster(&mut self.cx, &plan);
            }
            // A crowd of guests may be many times the roster, and each would greet all the others.
            let is_guest = self.round.as_ref().is_some_and(|round| round.seat.is_none());
            let rests = is_guest && (self.cx.is_behind() || turnout.lively && self.lobby.knows_crowd());
            return self.lobby.probe(&mut self.cx, &plan, (!rests).then_some(turnout.heads));
        }
        let standing = self.standing();
        if let Some(infos) = self.lobby.search(&mut self.cx, &standing, &plan) {
            let idle = self.round.as_ref().map(|round| round.idle_leaders(&self.cx)).unwrap_or_default();
            // A leader that is drawn before its uplink is measured may be too weak for a large group.
            let size = group_size(&self.cx.charter, infos.iter().filter(|info| info.uplink.0 > 0).count());
            self.start_view(plan.roster.demoting(&idle).succeed_in_groups_of(size, infos, standing.tip.epoch), false);
        } else if self.lobby.has_new_leader(&self.cx) {
            self.tell_waiting();
        }
    }
}
