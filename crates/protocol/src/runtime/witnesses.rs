//! On whose word a peer takes a state that it has not computed.
//!
//! A seal names its own deciders, so one member can sign any state. A peer that steps checks that for itself. One that
//! downloads cannot, so it needs *witnesses*: voters that hold that state or a later one, linked by hashes. An anchor is
//! the word of a quorum of them. The first honest voter to hold a state has then stepped to it, from an earlier such state.
//!
//! How many it needs is its [`Guard`]. That stays up only while the voters could make an anchor without the states that
//! it shuts out, so it cannot keep them from doing so. Voters that have been away together leave it off until they have
//! anchored an update, since others may have trained on meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IteratorRandom;
use swarmstep_tensor::Hash;

use super::context::Context;
use crate::types::anchor::Guard;
use crate::types::anchor::body::AnchorId;
use crate::types::anchor::log::{ANCHOR_DELAY, ANCHOR_EVERY};
use crate::types::anchor::voters::Voter;
use crate::types::branch::Rank;
use crate::types::ids::{Contact, PeerId, PeerKey, RoundId};
use crate::types::plan::Plan;
use crate::types::time::{Time, ms};
use crate::types::timing::HEARTBEAT;
use crate::wire::message::{AnchorMessage, Testimony};

/// A voter that has spoken within this long is in touch.
const IN_TOUCH_FOR: Duration = ms(5000);
/// A guard stays up for this long after the voters last gave a reason for it.
const GUARD_FOR: Duration = ms(10_000);
/// A peer with no fresh anchor asks for this long at most, before it concludes that no quorum is in touch.
pub(crate) const ASK_FOR: Duration = ms(2000);
/// A voter that a handover would drop is given this long to answer.
const CALL_FOR: Duration = ms(1500);
/// A peer asks the voters to whom its roster gives new addresses this often, so that it knows where they really are.
const CHECK_EVERY: Duration = ms(30_000);
/// A peer that is no voter asks so many at a time.
const SAMPLE: usize = 6;

/// What a peer knows of the voters at first hand.
#[derive(Default)]
pub(crate) struct Witnesses {
    /// What each voter last said, and when.
    said: BTreeMap<PeerKey, (Time, Testimony)>,
    /// Where each voter listens: by its own word, or else by the first roster that said. Any member can write a roster.
    contacts: BTreeMap<PeerKey, Contact>,
    /// The round and the anchor for which those were last gone through.
    listed_for: Option<(RoundId, AnchorId)>,
    next_check_at: Time,
    /// When it began to call each voter that a handover would drop, and whether the message has been sent.
    called: BTreeMap<PeerKey, (Time, bool)>,
    /// When this voter last saw a quorum in touch, and when one on its own state.
    in_touch_at: Option<Time>,
    together_at: Option<Time>,
    /// The updates of the head at which this voter's quorum last came back.
    came_back_at: Option<u64>,
    /// When it began to ask without a break, and when it last asked.
    asked: Option<(Time, Time)>,
    /// Whom it last asked.
    awaited: Vec<PeerId>,
}

impl Witnesses {
    pub fn on_testimony(cx: &mut Context, from: PeerId, testimony: Testimony) {
        if cx.anchors.voters().get(&from.key).is_some() {
            Self::on_contact(cx, Contact { id: from, address: testimony.address });
            cx.witnesses.said.insert(from.key, (cx.now, testimony));
            cx.wake_soon();
        }
    }

    /// Notes where a peer has itself said that it listens, if it is a voter. A member can keep that out of every roster,
    /// but peers greet the addresses that their roster lacks.
    pub fn on_contact(cx: &mut Context, contact: Contact) {
        if contact.address.is_some() && cx.anchors.voters().get(&contact.id.key).is_some() {
            cx.witnesses.contacts.insert(contact.id.key, contact);
        }
    }

    /// An order names voters who have not stayed in touch with these.
    pub fn on_order(&mut self) {
        *self = Self::default();
    }

    /// Notes that the newest anchor is the first after a time with no quorum and no guard.
    pub fn on_quorum_back(cx: &mut Context) {
        cx.witnesses.came_back_at = Some(cx.anchors.newest().head.closed);
    }

    /// What the other voters have said, and whether that was just now.
    fn testimonies<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = (bool, &'a Testimony)> {
        let said = others(cx).filter_map(|voter| self.said.get(&voter.peer));
        said.map(|(at, testimony)| (cx.now - *at < IN_TOUCH_FOR, testimony))
    }

    /// The seals whose states the other voters have said that they hold, one for each.
    pub fn held<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = Rank> {
        self.testimonies(cx).filter_map(|(_, testimony)| testimony.held)
    }

    /// Whether a voter has just said that it has yet to apply an update of the anchored head's.
    pub fn lacks_anchored_head(&self, cx: &Context, voter: &PeerKey) -> bool {
        let said = self.said.get(voter).filter(|(at, _)| cx.now - *at < IN_TOUCH_FOR);
        said.is_some_and(|(_, it)| it.held.is_some_and(|held| held.closed < cx.anchors.newest().head.closed))
    }

    /// Whether another voter has just said that its guard is off.
    pub fn has_unguarded_voter(&self, cx: &Context) -> bool {
        self.testimonies(cx).any(|(is_recent, it)| is_recent && it.guard == Guard::Off)
    }

    /// The guard that this peer has seen the reason for.
    pub fn own_guard(&self, cx: &Context) -> Guard {
        let is_recent = |at: Option<Time>| at.is_some_and(|at| cx.now - at < GUARD_FOR);
        if cx.anchors.voters().are_few() || self.came_back_at == Some(cx.anchors.newest().head.closed) {
            Guard::Off
        } else if cx.anchors.age(cx.now).is_some() || is_recent(self.together_at) {
            Guard::Two
        } else if is_recent(self.in_touch_at) {
            Guard::One
        } else {
            Guard::Off
        }
    }

    /// Its own guard, or a higher one that two voters have. One that cannot be dialled may never see a quorum for itself.
    pub fn known_guard(&self, cx: &Context) -> Guard {
        let theirs = || self.testimonies(cx).filter(|(is_recent, _)| *is_recent).map(|(_, it)| it.guard);
        let told = [Guard::Two, Guard::One].into_iter().find(|&guard| theirs().filter(|&it| it >= guard).count() >= 2);
        self.own_guard(cx).max(told.unwrap_or(Guard::Off))
    }

    /// The same, but `None` until they have had time to answer.
    pub fn guard(&self, cx: &Context) -> Option<Guard> {
        let guard = self.known_guard(cx);
        let has_asked = |(began, last)| {
            let has_answered =
                |peer: &PeerId| self.said.get(&peer.key).is_some_and(|(at, it)| *at >= began && it.guard == Guard::Off);
            let open = self.awaited.iter().filter(|peer| !has_answered(peer) && !cx.was_lost_since(**peer, began));
            cx.now - last < IN_TOUCH_FOR && (cx.since(began) >= ASK_FOR || open.count() < 2)
        };
        (guard == Guard::Two || cx.anchors.voters().are_few() || self.asked.is_some_and(has_asked)).then_some(guard)
    }

    /// Whether a voter has spoken just now, or has yet to be [called](Self::call) and given time to.
    pub fn may_be_there(&self, cx: &Context, voter: &PeerKey) -> bool {
        let has_spoken = self.said.get(voter).is_some_and(|(at, _)| cx.now - *at < IN_TOUCH_FOR);
        let has_had_time = self.called.get(voter).is_some_and(|(at, _)| cx.since(*at) >= CALL_FOR);
        has_spoken || self.contacts.contains_key(voter) && !has_had_time
    }

    /// Finds out whether a voter is there, unless it has just done so.
    pub fn call(&mut self, now: Time, voter: PeerKey) {
        self.called.retain(|_, (at, _)| now - *at < IN_TOUCH_FOR);
        self.called.entry(voter).or_insert((now, false));
    }

    /// Keeps the guard up, and asks the voters if it is time. `own` is what this peer would answer. The replica says
    /// whether witnesses `are_needed` for its download, and which seals' states it `has_held_since` a time.
    pub fn advance(
        cx: &mut Context,
        plan: &Plan,
        own: Testimony,
        are_needed: bool,
        has_held_since: impl Fn(Hash, Time) -> bool,
    ) {
        let voters = cx.anchors.voters().clone();
        if voters.are_few() {
            return;
        }
        let (is_voter, age) = (voters.get(&cx.me.id.key).is_some(), cx.anchors.age(cx.now));
        let is_overdue = age.is_none_or(|age| age > ANCHOR_EVERY + ANCHOR_DELAY);
        let is_guarding = is_voter && is_overdue && cx.witnesses.known_guard(cx) > Guard::Off;
        if is_guarding && own.guard > Guard::Off {
            Self::count(cx, own, has_held_since);
        }
        let rostered = |peer: &PeerKey| plan.info_of(peer).map(|it| it.contact).filter(|it| it.address.is_some());
        if cx.witnesses.listed_for.replace((plan.id, cx.anchors.id())) != Some((plan.id, cx.anchors.id())) {
            let Witnesses { contacts, said, .. } = &mut cx.witnesses;
            contacts.retain(|peer, _| voters.get(peer).is_some());
            said.retain(|peer, _| voters.get(peer).is_some());
            for contact in voters.list().iter().filter_map(|voter| rostered(&voter.peer)) {
                contacts.entry(contact.id.key).or_insert(contact);
            }
        }

        let uncalled = cx.witnesses.called.iter_mut().filter(|(_, (_, is_sent))| !is_sent);
        let mut whom = Vec::from_iter(uncalled.map(|(peer, (_, is_sent))| {
            *is_sent = true;
            *peer
        }));
        let quiet = cx.witnesses.asked.map_or(Duration::MAX, |(_, last)| cx.now - last);
        let asks = (is_guarding || are_needed) && quiet >= HEARTBEAT;
        if asks {
            cx.witnesses.awaited.clear();
            let known =
                Vec::from_iter(others(cx).map(|it| it.peer).filter(|it| cx.witnesses.contacts.contains_key(it)));
            let began = cx.witnesses.asked.filter(|_| quiet < IN_TOUCH_FOR).map_or(cx.now, |(began, _)| began);
            cx.witnesses.asked = Some((began, cx.now));
            // A sole voter that can be dialled has enough to send, and its word alone would raise no guard.
            if known.len() + usize::from(is_voter && own.address.is_some()) >= 2 {
                whom.extend(if is_voter { known } else { known.into_iter().sample(&mut cx.rng, SAMPLE) });
            }
        } else if !is_overdue && cx.now >= cx.witnesses.next_check_at {
            cx.witnesses.next_check_at = cx.now + CHECK_EVERY;
            let has_moved =
                |peer: &PeerKey| rostered(peer).is_some_and(|it| cx.witnesses.contacts.get(peer) != Some(&it));
            whom.extend(others(cx).map(|voter| voter.peer).filter(has_moved).take(SAMPLE));
        }
        for peer in whom {
            let known = cx.witnesses.contacts.get(&peer).copied();
            for contact in known.into_iter().chain(rostered(&peer).filter(|&it| Some(it) != known)) {
                cx.witnesses.awaited.extend(asks.then_some(contact.id));
                cx.send_anchoring(contact, AnchorMessage::Testimony(Testimony { answer: true, ..own }));
            }
        }
    }

    /// Notes whether a quorum is in touch, and whether one is on this voter's state.
    fn count(cx: &mut Context, own: Testimony, has_held_since: impl Fn(Hash, Time) -> bool) {
        let recent = cx.witnesses.testimonies(cx).filter(|(is_recent, _)| *is_recent);
        let held: Vec<Rank> = recent.filter_map(|(_, it)| it.held).chain(own.held).collect();
        let together = held.iter().filter(|held| has_held_since(held.seal, cx.now - IN_TOUCH_FOR));
        let quorum = cx.anchors.voters().quorum();
        if own.guard == Guard::Two && together.count() >= quorum {
            cx.witnesses.together_at = Some(cx.now);
        }
        if held.len() >= quorum {
            cx.witnesses.in_touch_at = Some(cx.now);
        }
    }
}

impl Testimony {
    /// Whether a voter that cannot vote, and would say this, names its witnessed `state` to `asker` all the same.
    ///
    /// Its guard of one says that a witness can be had, and an asker that cannot be dialled may reach no other. It names
    /// the state to nobody else, since whoever hears it counts it towards a quorum. Least of all to another that cannot
    /// vote: its guard, and with that this answer, must end when those who can are no quorum.
    pub(crate) fn passes_on(&self, state: Rank, asker: &Self) -> bool {
        let lacks_it = |held: Rank| held.branch != state.branch || held.epoch < state.epoch;
        self.guard == Guard::One && asker.address.is_none() && asker.held.is_some_and(lacks_it)
    }
}

/// The voters other than this peer, unless they are revoked.
fn others(cx: &Context) -> impl Iterator<Item = &Voter> {
    let counts = |voter: &&Voter| voter.peer != cx.me.id.key && !cx.passes.knows_revoked(voter.invitation);
    cx.anchors.voters().list().iter().filter(counts)
}
