//! Fetches the seals between a peer's own state and the tip, so that it can replay their updates and need not download.
//!
//! They are fetched from the newest back, since each names the one before it by hash.

use std::time::Duration;

use swarmstep_tensor::Hash;

use super::{Peer, pick_donor};
use crate::replica::{is_in_reach, reach};
use crate::types::ids::{Contact, PeerId};
use crate::types::seal::{Seal, UncheckedSeal};
use crate::types::time::{Time, ms};
use crate::wire::message::Message;

/// Somebody else is asked too if no seal has come after this long.
const ASK_GAP: Duration = ms(1000);
/// After this long the state is downloaded instead.
const PATIENCE: Duration = ms(8000);

#[derive(Default)]
pub(super) struct MissedSeals {
    /// The one that it asks for, and since when.
    wanted: Option<(Hash, Time)>,
    due_at: Time,
    /// Whom to ask first: the last who sent any seal.
    pub donor: Option<Contact>,
}

impl Peer {
    pub(super) fn fetch_missed_seals(&mut self) {
        let (cx, missed) = (&mut self.cx, &mut self.missed_seals);
        let resuming = self.checkpoints.resuming_to();
        resuming.into_iter().for_each(|end| self.replica.await_disk(cx, end));
        let is_near = |own: &&Seal| is_in_reach(reach(cx), own, self.replica.tip());
        let own = resuming.or(self.replica.position()).filter(is_near).cloned();
        // After a blackout the first to speak are those with the shortest journals, so the disk may be ahead of the tip.
        let is_ahead = |own: &Seal| own.descends_from(self.replica.tip().rank());
        self.replica.may_replay = resuming.is_some_and(|resuming| own.is_some() || is_ahead(resuming));
        let own = own.or_else(|| self.replica.found_download(cx).cloned());
        let chain = &mut self.replica.chain;
        let Some(own) = own.filter(|own| own.epoch < chain.first().epoch) else { return };
        let is_linked = chain.prepend(own, cx.charter.staleness);
        let Some(wanted) = chain.lacks().filter(|_| !is_linked) else { return };
        if missed.wanted.is_none_or(|(hash, _)| hash != wanted) {
            (missed.wanted, missed.due_at) = (Some((wanted, cx.now)), cx.now);
        }
        if missed.wanted.is_some_and(|(_, since)| cx.since(since) > PATIENCE) {
            return;
        }
        self.replica.may_replay = true;
        if cx.now >= missed.due_at {
            missed.due_at = cx.now + ASK_GAP;
            let tip = self.replica.tip();
            let plan = self.round.as_ref().map_or(tip.plan(), |round| &round.plan);
            // Its donor may only have been busy, and after a night the roster lists none but lives that have ended.
            let is_first = missed.donor.is_some() && missed.wanted == Some((wanted, cx.now));
            let other = (!is_first).then(|| pick_donor(cx, tip, plan)).flatten();
            let other = other.filter(|other| missed.donor.is_none_or(|donor| donor.id != other.id));
            missed.donor.into_iter().chain(other).for_each(|donor| cx.send(donor, Message::AskSeal(wanted)));
        }
    }

    pub(super) fn on_ask_seal(&mut self, from: PeerId, hash: Hash) {
        if !self.is_too_busy_for(from) {
            match self.replica.chain.get(hash).or_else(|| self.checkpoints.journaled_seal(hash)) {
                Some(seal) => self.send_seal(from, seal.unchecked()),
                None => self.search_log(from, hash),
            }
        }
    }

    pub(super) fn send_seal(&mut self, to: PeerId, seal: UncheckedSeal) {
        let answer = Message::MissedSeal(seal);
        self.occupy_desk(answer.encoded_len() as u64);
        self.cx.send(to.into(), answer);
    }

    pub(super) fn on_missed_seal(&mut self, from: PeerId, seal: UncheckedSeal) {
        let hash = seal.proposal.hash();
        let is_wanted = self.missed_seals.wanted.is_some_and(|(wanted, _)| wanted == hash);
        if !is_wanted && !self.lacks_in_log(hash) {
            return;
        }
        let seal = match seal.check(&self.cx.charter, self.cx.anchors.organiser(), &*self.cx.signer) {
            Ok(seal) => seal,
            Err(error) => return self.cx.refuse(Some(from), error),
        };
        if self.lacks_in_log(hash) {
            self.on_lacked_seal(from, seal.clone());
        }
        if is_wanted && self.replica.chain.prepend(seal, self.cx.charter.staleness) {
            self.missed_seals.donor = Some(from.into());
            self.training.settle(&self.cx, &self.replica.chain);
            self.cx.wake_soon();
        }
    }
}
