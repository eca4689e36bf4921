//! How the draft gets to a peer: from whom, and ahead of whom.
//!
//! Most peers cannot be dialled, and only the few strong ones that can are able to serve them. So those serve first
//! whoever the swarm would otherwise wait for, and the strong peers that cannot be dialled serve the rest who can,
//! and those who have punched a hole to them.

use swarmstep_tensor::Hash;

use super::{Round, Status};
use crate::allreduce::delegate::WARM_UP;
use crate::allreduce::keeper::Keeper;
use crate::runtime::context::Context;
use crate::transfer::{Claim, Exchange};
use crate::types::charter::Staleness;
use crate::types::ids::{Contact, PeerId, Seat};
use crate::types::progress::Outlook;
use crate::types::time::ms;
use crate::wire::message::{Message, Urgency};

impl Round {
    /// What will wait for this peer to have the update.
    fn claim(&self, cx: &Context, status: &Status, exchange: &Exchange) -> Claim {
        let plan = &*self.plan;
        let mates = plan.circle_of(cx.me.id).iter().filter(|&&mate| !plan.serves_group(mate));
        let strong = self.strong_uplink(cx.me.id);
        let carriers = mates.map(|&mate| plan.info(mate)).filter(|mate| mate.uplink.0 >= strong);
        let place = carriers.clone().position(|mate| mate.contact.id == cx.me.id);
        let samples: u64 = status.offers.iter().map(|offer| offer.contribution.samples().0).sum();
        let matters = samples.saturating_mul(4 * plan.roster.0.len() as u64) >= cx.charter.target.0;
        let hard_pressed = 3 * exchange.update_time > 2 * cx.since(self.vouched_at) || status.behind_for.is_some();
        let urgency = match cx.me.address {
            _ if self.decider.is_some() => Urgency::Deciding,
            Some(_) if status.info.uplink.0 >= strong => Urgency::Seeding,
            None if self.seat.is_some_and(|seat| plan.is_hub(seat)) && status.info.uplink.0 >= strong => {
                Urgency::Seeding
            }
            // One whose downlink needs most of an epoch for an update would fall behind if it waited its turn.
            _ if hard_pressed => Urgency::Computing,
            _ if !matters => Urgency::Following,
            Some(_) => Urgency::Choosy,
            // It uploads last, and until then has the state before to compute on.
            None if place.is_some() && cx.charter.staleness == Staleness::One => Urgency::Patient,
            None => Urgency::Computing,
        };
        let count = carriers.count() as u32;
        let worth =
            status.pace.map_or(0.0, |pace| f64::from(pace.batch) * 60.0 / pace.period.get().max(ms(1)).as_secs_f64());
        let worth = if urgency == Urgency::Seeding || hard_pressed { f64::MAX } else { worth };
        Claim { urgency, worth: worth as u32, stripe: place.map(|place| (place as u32, count)), ..exchange.claim }
    }

    fn strong_uplink(&self, id: PeerId) -> u32 {
        self.plan.strong_uplink(self.plan.home_of(id))
    }

    fn has_strong_owner(&self, cx: &Context) -> bool {
        let strong_uplink = self.strong_uplink(cx.me.id);
        let mut owners = self.member.contributions.layout().into_iter().flat_map(|layout| layout.owners());
        let circle = self.plan.circle_of(cx.me.id);
        owners.any(|owner| self.plan.info(owner).uplink.0 >= strong_uplink && circle.contains(&owner))
    }

    /// The chunks that this peer brings into its circle besides its own. Each enters the way that its sum left, over a
    /// connection that is open already, unless its owner is weak or elsewhere. Those the strong owners share out.
    fn adopted(&self) -> Vec<u32> {
        let Some((seat, layout)) = self.seat.zip(self.member.contributions.layout()) else { return Vec::new() };
        let strong_uplink = self.strong_uplink(self.plan.contact(seat).id);
        let circle = self.plan.circle_of(self.plan.contact(seat).id);
        let is_strong = |owner: &Seat| self.plan.info(*owner).uplink.0 >= strong_uplink && circle.contains(owner);
        let (strong, weak): (Vec<_>, Vec<_>) =
            layout.slices().into_iter().partition(|(owner, _)| *owner == seat || is_strong(owner));
        let Some(place) = strong.iter().position(|(owner, _)| *owner == seat) else { return Vec::new() };
        weak.into_iter().flat_map(|(_, slice)| slice).skip(place).step_by(strong.len()).collect()
    }

    /// Those beyond its group with whom this peer will exchange the group's sum or the update.
    fn partners(&self, urgency: Urgency) -> Vec<Contact> {
        let plan = &*self.plan;
        let mut seats: Vec<Seat> = Vec::new();
        if let (Some(_), Some(delegate)) = (&self.decider, &self.delegate) {
            seats.extend(delegate.layout.iter().flat_map(|layout| layout.owners()).chain(plan.deciders.clone()));
        } else if let Some(layout) = self.member.sums.layout() {
            let adopted = if urgency == Urgency::Seeding { self.adopted() } else { Vec::new() };
            seats.extend(self.member.owner.slice().iter().chain(&adopted).map(|&chunk| layout.owner(chunk)));
        }
        seats.sort_unstable();
        seats.dedup();
        seats.into_iter().map(|seat| plan.contact(seat)).collect()
    }

    /// Dials its partners, once, shortly before they are needed.
    pub(super) fn warm_up(&mut self, cx: &mut Context, status: &Status, exchange: &Exchange) {
        let near = self.outlook(cx.now).within().is_some_and(|within| within < WARM_UP);
        if near && self.member.sums.layout().is_some() && !std::mem::replace(&mut self.warm, true) {
            for partner in self.partners(self.claim(cx, status, exchange).urgency) {
                if !cx.has_heard_lately(partner.id) {
                    cx.send(partner, Message::Knock);
                }
            }
        }
    }

    /// Fetches the draft, and as a decider whatever it is asked to vote for.
    pub(super) fn fetch_updates(&mut self, cx: &mut Context, status: &Status, exchange: &mut Exchange) {
        let redrafted = std::mem::take(&mut self.redrafted);
        let live = self.keys().any(|follower| follower.outlook.at(cx.now) == Outlook::Drafted);
        let proposals = self.decider.iter().flat_map(|decider| [decider.pending(), decider.accepted()]).flatten();
        let proposed = proposals.filter_map(|proposal| proposal.update_root().zip(proposal.update_manifest()));
        let draft = self.draft.iter().map(|(root, manifest)| (*root, manifest));
        self.draft.iter().for_each(|(root, _)| exchange.keep(*root));
        // Summing again for a lost owner mostly gives the same chunks, so a decider goes on fetching meanwhile.
        for (root, manifest) in proposed.chain(draft.filter(|_| live || self.decider.is_some())) {
            let new = exchange.want(cx, root, manifest, false);
            // Its own sums may be ready before the draft or after it, and offering them again costs a comparison each.
            let sums = self.delegate.as_ref().and_then(|delegate| delegate.owner.sums());
            exchange.seed(cx, root, sums.iter().flat_map(|sums| &sums.chunks).map(|(index, chunk)| (*index, chunk)));
            self.push.hand_over(cx, exchange, root);
            // A keeper's replacement gives another draft, but the other keepers' chunks are in both.
            if let Some(last) = self.last_draft.filter(|_| new && self.placement.is_some()) {
                let chunks = exchange.arrived(last);
                exchange.seed(cx, root, (0..).zip(&chunks).filter_map(|(index, chunk)| Some((index, chunk.as_ref()?))));
            }
            if new {
                exchange.take_from_preview(cx, root);
                exchange.claim = self.claim(cx, status, exchange);
            } else if !redrafted {
                continue;
            }
            self.introduce_sources(cx, exchange, root);
        }
    }

    /// Fetches and serves the step that keepers are taking, until there is a draft. The last seal's update comes first.
    pub(super) fn fetch_preview(&mut self, cx: &Context, status: &Status, exchange: &mut Exchange, keeper: &Keeper) {
        let is_drafted = self.keys().any(|follower| follower.outlook.at(cx.now) == Outlook::Drafted);
        let Some(set) = self.preview.filter(|_| !is_drafted && status.ready) else { return };
        let is_pushed = self.decider.is_some() && self.has_pushes();
        let (root, new) = exchange.want_preview(cx, set, status.behind_for.is_none() && !is_pushed);
        exchange.seed(cx, root, std::mem::take(&mut self.push.unseen).iter().map(|(index, chunk)| (*index, chunk)));
        exchange.seed(cx, root, keeper.chunks_of(set));
        if new {
            exchange.claim = self.claim(cx, status, exchange);
            self.introduce_sources(cx, exchange, root);
        }
    }

    fn introduce_sources(&self, cx: &Context, exchange: &mut Exchange, root: Hash) {
        // Should its group have no strong owner left, a weak one still brings in its own chunks.
        if exchange.claim.urgency <= Urgency::Seeding || !self.has_strong_owner(cx) {
            exchange.introduce(cx, root, self.partners(exchange.claim.urgency));
        }
        exchange.introduce(cx, root, self.mates.iter().copied());
    }
}
