//! Handing papers to many peers. Where that would hold one uplink for long, they go down a tree.
//!
//! Nothing rests on it. A peer whose relay fails speaks in the old round, is hailed, and asks for the papers itself.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use super::Peer;
use crate::types::ids::{BytesPerSecond, Contact, PeerId};
use crate::types::plan::Plan;
use crate::types::time::ms;
use crate::wire::message::{Message, Papers, encoded_len};

/// A peer sends as many copies as its uplink carries in this long, which is about what another hop would take.
const HOP: Duration = ms(250);
/// A relay may have no connection to a peer that cannot be dialled, which then takes about this long to find out.
const DETOUR: Duration = ms(2000);
/// Any peer sends this much, measured or not, and this many copies.
const LEAST_BYTES: u64 = 1 << 20;
const LEAST_COPIES: usize = 3;

impl Peer {
    /// Sees to it that each of `receivers` gets these papers.
    pub(super) fn hand_out(&mut self, papers: Papers, receivers: Vec<PeerId>) {
        self.send_copies(papers, receivers, usize::MAX);
    }

    /// The same for receivers that another peer has named. Whatever it names, this takes a few seconds of the uplink at most.
    pub(super) fn relay(&mut self, papers: Papers, mut receivers: Vec<PeerId>) {
        let mut named = BTreeSet::from([self.cx.me.id]);
        receivers.retain(|&receiver| named.insert(receiver));
        let most = self.copies_in(HOP, &papers) + self.copies_in(DETOUR, &papers);
        self.send_copies(papers, receivers, most);
    }

    fn copies_in(&self, time: Duration, papers: &Papers) -> usize {
        let bytes = self.uplink.speed().bytes_in(time).max(LEAST_BYTES);
        (bytes as usize / encoded_len(papers)).max(LEAST_COPIES)
    }

    fn send_copies(&mut self, papers: Papers, receivers: Vec<PeerId>, most: usize) {
        let plan = self.round.as_ref().map_or(self.replica.tip().plan(), |round| &round.plan);
        let listed = |receiver| match plan.seat_of(receiver).map(|seat| plan.info(seat)) {
            // Nobody would believe a stranger's copy, so it is as if it could not be dialled.
            Some(info) if !info.is_stranger() => (info.contact, info.uplink),
            _ => (receiver.into(), BytesPerSecond(0)),
        };
        let [in_a_hop, in_a_detour] = [HOP, DETOUR].map(|time| self.copies_in(time, &papers));
        let mut relayed: Vec<_> = receivers.into_iter().map(listed).collect();
        let undialable = relayed.iter().filter(|(contact, _)| contact.address.is_none()).count();
        let (all_direct, undialable_direct) = (relayed.len() <= in_a_hop, undialable <= in_a_detour);
        let direct =
            relayed.extract_if(.., |(contact, _)| all_direct || undialable_direct && contact.address.is_none());
        let mut direct: Vec<_> = direct.map(|(contact, _)| (contact, Vec::new())).collect();
        let mut branches = branches(relayed, in_a_hop);
        direct.retain(|(contact, _)| !pass_to_circle(plan, &mut branches, contact.id));
        for (receiver, pass_to) in branches.into_iter().chain(direct).take(most) {
            let receiver = plan.seat_of(receiver.id).map_or(receiver, |seat| plan.contact(seat));
            self.cx.send(receiver, Message::Papers(Papers { pass_to, ..papers.clone() }));
        }
    }
}

/// Deals `receivers` among the strongest `relays` of them that can be dialled. If none can, each is on its own.
fn branches(mut receivers: Vec<(Contact, BytesPerSecond)>, relays: usize) -> Vec<(Contact, Vec<PeerId>)> {
    receivers.sort_by_key(|(contact, uplink)| Reverse((contact.address.is_some(), *uplink)));
    let best = receivers.first().map_or(0, |(_, uplink)| uplink.0);
    let strong = receivers.iter().take_while(|(contact, uplink)| contact.address.is_some() && uplink.0 >= best / 4);
    let relays = Some(strong.take(relays).count()).filter(|&relays| relays > 0).unwrap_or(receivers.len());
    let mut receivers = receivers.into_iter().map(|(contact, _)| contact);
    let mut branches: Vec<_> = receivers.by_ref().take(relays).map(|relay| (relay, Vec::new())).collect();
    receivers.enumerate().for_each(|(at, receiver)| branches[at % relays].1.push(receiver.id));
    branches
}

/// Adds a member to the shortest branch of a strong relay in its circle, to which it has a connection. False if there is none.
fn pass_to_circle(plan: &Plan, branches: &mut [(Contact, Vec<PeerId>)], member: PeerId) -> bool {
    if branches.is_empty() || plan.seat_of(member).is_none() {
        return false;
    }
    let (circle, strong) = (plan.circle_of(member), plan.strong_uplink(plan.home_of(member)).max(1));
    let is_near = |seat| circle.contains(&seat) && plan.info(seat).uplink.0 >= strong;
    let near =
        branches.iter_mut().filter(|(relay, _)| relay.address.is_some() && plan.seat_of(relay.id).is_some_and(is_near));
    near.min_by_key(|(_, rest)| rest.len()).map(|(_, rest)| rest.push(member)).is_some()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::peer;

    fn receiver(number: u8, dialable: bool, uplink: u32) -> (Contact, BytesPerSecond) {
        let address = dialable.then(|| ([10, 0, 0, number], 4000).into());
        (Contact { id: peer(number.into()), address }, BytesPerSecond(uplink))
    }

    #[test]
    fn everyone_is_in_one_branch_and_only_strong_peers_that_can_be_dialled_relay() {
        let strong = |number| [7, 20].contains(&number);
        let receivers: Vec<_> =
            (0..30).map(|n| receiver(n, n < 25, if strong(n) || n >= 25 { 90 } else { 9 })).collect();
        let branches = branches(receivers.clone(), 5);
        let relays: Vec<_> = branches.iter().map(|(relay, rest)| (*relay, rest.len())).collect();
        assert_eq!(relays, [(receivers[7].0, 14), (receivers[20].0, 14)]);
        let reached = |id| branches.iter().any(|(relay, rest)| relay.id == id || rest.contains(&id));
        assert!(receivers.iter().all(|(contact, _)| reached(contact.id)));
    }

    #[test]
    fn peers_that_cannot_be_dialled_are_each_sent_their_own() {
        let branches = branches((0..9).map(|number| receiver(number, false, 90)).collect(), 3);
        assert_eq!(branches.iter().filter(|(_, rest)| rest.is_empty()).count(), 9);
    }
}
