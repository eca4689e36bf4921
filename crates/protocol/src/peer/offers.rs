//! How a [`Reference`] gets into the seals. Trainers' offers go up the round's keys to its proposer, who chooses one for
//! each part. The choice comes back the same way, so that trainers who begin together agree before any of them computes.

use std::collections::BTreeMap;

use swarmstep_tensor::Hash;

use super::Peer;
use crate::runtime::report_timer::ReportTimer;
use crate::types::ids::{PeerId, RoundId};
use crate::types::seal::{Offers, Reference};
use crate::types::timing::SILENCE;
use crate::wire::event::TrainersOffer;
use crate::wire::message::Message;

/// A leader forgets offers that come from so many others, which is more than follow any.
const MAX_FOLLOWERS: usize = 1024;

#[derive(Default)]
pub(super) struct Offering {
    own: Option<TrainersOffer>,
    /// What the trainer's last offer has led to.
    answer: Option<(u64, Reference)>,
    followers: BTreeMap<PeerId, Follower>,
    /// The leader that has had an offer from this peer, and the question that it was last asked.
    asked: Option<(PeerId, Hash)>,
    /// Its choice, once it has answered that.
    choice: Option<Reference>,
    timer: ReportTimer<(PeerId, Hash)>,
}

struct Follower {
    round: RoundId,
    offers: Offers,
    /// What it was last told of the choice.
    told: Option<Reference>,
}

fn question(round: RoundId, offers: &Offers) -> Hash {
    Hash::of_value("offers", &(round, offers))
}

impl Peer {
    /// The number of the last [`Offer`](crate::Event::Offer) that has been answered, and the reference that the trainer
    /// must keep to: what is sealed, and for the other parts the proposer's choice.
    pub fn chosen_reference(&self) -> Option<&(u64, Reference)> {
        self.offering.answer.as_ref()
    }

    pub(super) fn on_own_offer(&mut self, offer: TrainersOffer) {
        self.offering.own = Some(offer);
        self.pass_offers_on();
    }

    pub(super) fn on_offers(&mut self, from: PeerId, round: RoundId, offers: Offers) {
        if self.offering.followers.len() < MAX_FOLLOWERS || self.offering.followers.contains_key(&from) {
            self.offering.followers.insert(from, Follower { round, offers, told: None });
            self.pass_offers_on();
        }
    }

    pub(super) fn on_choice(&mut self, from: PeerId, question: Hash, choice: Reference) {
        if self.offering.asked == Some((from, question)) {
            self.offering.choice = Some(choice);
            self.pass_offers_on();
        }
    }

    pub(super) fn pass_offers_on(&mut self) {
        let (cx, it, Some(round)) = (&mut self.cx, &mut self.offering, &self.round) else { return };
        let (id, sealed) = (round.plan.id, &round.parent.eras.reference);
        it.followers.retain(|&peer, follower| follower.round == id && cx.has_heard_lately(peer));
        let is_heard = cx.charter.speaks_3004() && cx.stranger.is_none();
        let own = it.own.as_ref().filter(|own| is_heard && own.edition == round.parent.edition());
        let own = own.map(|own| Offers::of(cx.me.id.key, &own.reference));
        let all = Vec::from_iter(own.iter().chain(it.followers.values().map(|follower| &follower.offers)));
        cx.offers = Offers::choose(&all, &cx.offers, sealed);

        let leader = round.leaders().next().filter(|&leader| leader != cx.me.id);
        let is_empty = cx.offers == Offers::default();
        // An offer that is withdrawn goes up once more, as an empty one.
        match leader.and_then(|leader| round.plan.seat_of(leader)).filter(|_| !is_empty || it.asked.is_some()) {
            Some(seat) => {
                let leader = round.plan.contact(seat);
                let asking = (leader.id, question(id, &cx.offers));
                if it.asked.replace(asking) != Some(asking) || !cx.has_heard_lately(leader.id) {
                    it.choice = None;
                }
                if it.choice.is_none() && it.timer.is_due(cx, SILENCE, asking, false) {
                    cx.send(leader, Message::Offers(id, Box::new(cx.offers.clone())));
                }
                it.asked.take_if(|_| is_empty && it.choice.is_some());
            }
            None => (it.asked, it.choice) = (None, Some(cx.offers.texts())),
        }

        let Some(choice) = &it.choice else { return };
        it.answer = it.own.as_ref().map(|own| (own.number, sealed.or(choice)));
        for (&peer, follower) in it.followers.iter_mut().filter(|(_, follower)| follower.told.as_ref() != Some(choice))
        {
            follower.told = Some(choice.clone());
            cx.send(peer.into(), Message::Choice(question(id, &follower.offers), Box::new(choice.clone())));
        }
    }
}
