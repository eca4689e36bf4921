//! Copying a checkpoint to a holder that lacks it: one that is new, or has lost its file.
//!
//! A new round's holders are sent the newest checkpoint at once. Besides that, and whether or not epochs close or a quorum
//! is there, whoever has the saved one offers it every few seconds, and a holder that lacks it asks for it. Both are needed,
//! since either of the two may be one that cannot be dialled. A round with too few members for three copies offers it to
//! *spares* as well: peers that are in touch and not in its roster, such as those too slow to keep up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::{Checkpoints, DISK_DOUBTED_FOR};
use crate::replica::Replica;
use crate::runtime::context::Context;
use crate::transfer::Exchange;
use crate::types::branch::{Checkpoint, HOLDERS_TO_SAVE, Rank};
use crate::types::ids::{Contact, PeerId};
use crate::types::payload::Payload;
use crate::types::plan::Plan;
use crate::types::seal::Seal;
use crate::types::time::{Time, ms};
use crate::types::timing::CATCH_UP_TIME;
use crate::wire::message::Message;

/// How often checkpoints are offered and asked for.
const REMIND_EVERY: Duration = ms(5000);
/// Either side pauses a copy when the other has been silent for this long. What has arrived is kept.
const COPY_PATIENCE: Duration = REMIND_EVERY.saturating_mul(3);
/// How many of its checkpoints beyond the floor a holder serves when it is asked.
const NEWEST_SERVED: usize = 2;

/// A spare that has been silent for this long is forgotten.
const SPARE_KEPT_FOR: Duration = ms(60_000);

struct Spare {
    id: PeerId,
    /// When it was first heard from, and when last.
    since: Time,
    heard_at: Time,
}

struct Fetch {
    seal: Seal,
    since: Time,
    /// The last peer that said that it has the checkpoint, and when.
    donor: Option<(PeerId, Time)>,
    /// While the copy is paused, what had arrived.
    paused: Option<Vec<Option<Payload>>>,
}

#[derive(Default)]
pub(super) struct Copies {
    /// The checkpoints that it is to read from the disk, and who is then to be sent each seal.
    passing: BTreeMap<Rank, Vec<Contact>>,
    /// Those that it has read for that, and when each was last asked for.
    serving: BTreeMap<Rank, (Seal, Time)>,
    /// Who has lately been sent which seal. Seals are large, and on a slow link the last may still be on its way.
    sent: BTreeMap<(Rank, PeerId), Time>,
    fetching: BTreeMap<Rank, Fetch>,
    /// When it last offered and asked, and which checkpoints mattered then.
    reminded: (Time, Vec<Checkpoint>),
    spares: Vec<Spare>,
    /// When it was last offered the floor or the saved checkpoint, which makes it a spare if it is no holder.
    offered_at: Option<Time>,
    /// When a state last failed to be written.
    pub unwritable_at: Option<Time>,
}

impl Copies {
    /// What it needs read from the disk.
    pub fn wants(&self) -> Option<Rank> {
        self.passing.keys().next().copied()
    }

    pub fn on_loaded(
        &mut self,
        cx: &mut Context,
        exchange: &mut Exchange,
        rank: Rank,
        loaded: Option<&(Seal, Arc<[Payload]>)>,
    ) {
        let Some((recruits, (seal, state))) = self.passing.remove(&rank).zip(loaded) else { return };
        exchange.want_state(cx, seal, false);
        exchange.seed(cx, seal.state_root(), (0..).zip(state.iter()));
        self.serve(cx, seal, recruits);
    }

    /// Keeps a state that is in the exchange there, and sends its seal to `recruits`.
    fn serve(&mut self, cx: &mut Context, seal: &Seal, recruits: impl IntoIterator<Item = Contact>) {
        for recruit in recruits {
            self.sent.insert((seal.rank(), recruit.id), cx.now);
            cx.send(recruit, Message::CopyCheckpoint(seal.unchecked()));
        }
        self.serving.insert(seal.rank(), (seal.clone(), cx.now));
    }

    /// Remembers the seal of a checkpoint that it lacks. Its state may be in memory, and otherwise a donor is awaited.
    pub fn miss(&mut self, now: Time, seal: &Seal) {
        let paused = || Fetch { seal: seal.clone(), since: now, donor: None, paused: Some(Vec::new()) };
        self.fetching.entry(seal.rank()).or_insert_with(paused);
    }
}

/// Whether a checkpoint is the floor, or the saved one.
fn is_anchored(cx: &Context, name: &Checkpoint) -> bool {
    *name == cx.anchors.newest().floor || Some(*name) == cx.anchors.saved()
}

/// Whether it is that, or may be the next.
fn is_current(cx: &Context, tip: &Seal, name: &Checkpoint) -> bool {
    is_anchored(cx, name) || *name > cx.anchors.newest().floor && tip.may_be_saved(name)
}

impl Checkpoints {
    pub(super) fn holder(&self, peer: PeerId) -> Option<Contact> {
        self.holders.iter().flat_map(|(_, holders)| holders).find(|holder| holder.id == peer).copied()
    }

    fn is_short_of_holders(&self) -> bool {
        self.holders.as_ref().is_some_and(|(_, holders)| holders.len() < HOLDERS_TO_SAVE)
    }

    /// Takes note of a peer that has hailed this one or checked in with it.
    pub fn on_heard(&mut self, cx: &Context, peer: PeerId) {
        let is_short = self.is_short_of_holders();
        if !is_short || peer == cx.me.id || self.holder(peer).is_some() {
            return self.copies.spares.retain(|spare| is_short && spare.id != peer);
        }
        let spares = &mut self.copies.spares;
        if let Some(spare) = spares.iter_mut().find(|spare| spare.id == peer) {
            spare.heard_at = cx.now;
        } else if spares.len() < HOLDERS_TO_SAVE {
            spares.push(Spare { id: peer, since: cx.now, heard_at: cx.now });
        }
    }

    /// Most peers that get in touch are soon in the roster, and are first left to catch up.
    fn spares(&self, cx: &Context) -> impl Iterator<Item = Contact> {
        self.copies.spares.iter().filter(|spare| cx.now - spare.since > COPY_PATIENCE).map(|spare| spare.id.into())
    }

    pub(super) fn holders_and_spares(&self, cx: &Context) -> Vec<Contact> {
        self.holders.iter().flat_map(|(_, holders)| holders).copied().chain(self.spares(cx)).collect()
    }

    /// Whether no state has failed to be written lately.
    pub(super) fn is_writable(&self, cx: &Context) -> bool {
        self.copies.unwritable_at.is_none_or(|at| cx.now - at >= DISK_DOUBTED_FOR)
    }

    /// Whether it has no file of a checkpoint, or only one that it cannot read.
    pub(super) fn lacks(&self, rank: Rank) -> bool {
        !self.stored.get(&rank).is_some_and(|stored| stored.checkpoint) || self.checks.retry_of(rank).has_failed()
    }

    /// Whether it has stored that state for its own sake, as a journal's base or when it left, and so needs no donor.
    fn has_own_copy(&self, rank: Rank) -> bool {
        self.stored.contains_key(&rank) && !self.checks.retry_of(rank).has_failed()
    }

    /// Whether it is a holder or a spare that lacks a checkpoint, and has a chance of storing it.
    fn needs(&self, cx: &Context, tip: &Seal, name: &Checkpoint) -> bool {
        let has_begun = self.copies.fetching.get(&name.rank).is_some_and(|fetch| fetch.donor.is_some());
        let is_offered = self.copies.offered_at.is_some_and(|at| cx.now - at < SPARE_KEPT_FOR);
        let is_spare = is_anchored(cx, name) && (is_offered || has_begun);
        (self.holder(cx.me.id).is_some() || is_spare)
            && name.rank.epoch.0 > 0
            && self.lacks(name.rank)
            && (is_anchored(cx, name) || is_current(cx, tip, name) && self.has_room(cx, tip))
            && self.is_writable(cx)
    }

    /// Offers its newest checkpoint to the holders who lack it, unless a newer one is held or just being stored.
    pub(super) fn recruit(&mut self, cx: &Context, tip: &Seal, plan: &Plan) {
        let Some(&own) = self.listed(cx, tip).first() else { return };
        let is_newer = |other: &Checkpoint| *other > own && tip.descends_from(other.rank);
        if tip.is_checkpoint() && plan.term == 0 || plan.elders().flat_map(|info| &info.checkpoints).any(is_newer) {
            return;
        }
        let lacks = |holder: &&Contact| plan.info_of(&holder.id.key).is_some_and(|it| !it.checkpoints.contains(&own));
        let holders = self.holders.iter().flat_map(|(_, holders)| holders);
        let recruits: Vec<Contact> = holders.filter(|holder| holder.id != cx.me.id).filter(lacks).copied().collect();
        if !recruits.is_empty() {
            self.copies.passing.insert(own.rank, recruits);
        }
    }

    /// Offers and asks for the checkpoints that have mattered since the last time. Those that come and go faster are
    /// stored by each holder from its own memory.
    pub(super) fn remind(&mut self, cx: &mut Context, replica: &Replica, plan: &Plan) {
        if cx.now - self.copies.reminded.0 < REMIND_EVERY {
            return;
        }
        self.copies.spares.retain(|spare| cx.now - spare.heard_at < SPARE_KEPT_FOR);
        let (tip, held) = (replica.tip(), replica.held().map(|held| &held.seal));
        let mut names = self.listed(cx, tip);
        names.extend(cx.anchors.saved().into_iter().chain([cx.anchors.newest().floor]));
        names.extend(
            held.filter(|seal| seal.is_checkpoint() && self.is_worth_its_room(cx, seal)).map(|seal| seal.checkpoint()),
        );
        names.extend(self.copies.fetching.values().map(|fetch| fetch.seal.checkpoint()));
        names.sort_unstable();
        names.dedup();
        let (_, before) = std::mem::replace(&mut self.copies.reminded, (cx.now, names.clone()));
        let holders: Vec<Contact> = self.holders.iter().flat_map(|(_, holders)| holders).copied().collect();
        for name in names.into_iter().filter(|name| before.contains(name)) {
            let is_listed_by = |id: PeerId| plan.info_of(&id.key).is_some_and(|info| info.checkpoints.contains(&name));
            if self.holds(&name) {
                // One that has lost it since its peer info was made will ask, if it can dial this peer.
                let unsure = holders.iter().filter(|holder| cx.me.address.is_none() || !is_listed_by(holder.id));
                let unsure = unsure.copied().chain(self.spares(cx).filter(|_| is_anchored(cx, &name))).collect();
                tell(cx, unsure, &Message::OfferCheckpoint(name));
            } else if self.needs(cx, tip, &name) {
                let seal = held.filter(|seal| seal.checkpoint() == name).or(replica.chain.get(name.rank.seal));
                seal.into_iter().for_each(|seal| self.copies.miss(cx.now, seal));
                let fetch = self.copies.fetching.get(&name.rank);
                let donor = fetch.and_then(|fetch| fetch.donor).map(|(donor, _)| donor.into());
                let listers = plan.dialable().filter(|info| info.checkpoints.contains(&name)).take(HOLDERS_TO_SAVE);
                let asked = holders.iter().copied().chain(listers.map(|info| info.contact)).chain(donor).collect();
                tell(cx, asked, &Message::AskCheckpoint { checkpoint: name, has_seal: fetch.is_some() });
            }
        }
    }

    /// See [`Message::OfferCheckpoint`].
    pub fn on_offer(&mut self, cx: &mut Context, tip: &Seal, exchange: &mut Exchange, from: PeerId, name: Checkpoint) {
        if is_anchored(cx, &name) {
            self.copies.offered_at = Some(cx.now);
        }
        if self.copies.fetching.contains_key(&name.rank) {
            self.fetch_from(cx, exchange, from, name.rank);
        } else if self.needs(cx, tip, &name) {
            cx.send(from.into(), Message::AskCheckpoint { checkpoint: name, has_seal: false });
        }
    }

    /// Each checkpoint that is asked for stays in memory. So it serves only what is anchored, its newest, and one at a time
    /// from before the floor, which the asker may know to be the saved one.
    fn will_serve(&self, cx: &Context, tip: &Seal, name: &Checkpoint) -> bool {
        let floor = cx.anchors.newest().floor.rank;
        let mut served = self.copies.serving.keys().chain(self.copies.passing.keys());
        is_anchored(cx, name)
            || self.newest_and_floor(cx, tip, NEWEST_SERVED).contains(name)
            || name.rank < floor && served.all(|&rank| rank == name.rank || rank >= floor)
    }

    /// See [`Message::AskCheckpoint`].
    pub fn on_ask(
        &mut self,
        cx: &mut Context,
        tip: &Seal,
        exchange: &Exchange,
        from: PeerId,
        name: Checkpoint,
        has_seal: bool,
    ) {
        if !self.will_serve(cx, tip, &name) {
            return;
        }
        let asker = self.holder(from).or_else(|| self.spares(cx).find(|spare| spare.id == from));
        // One that has begun may finish, even if the copy has since cost it its seat.
        let asker = asker.or((has_seal && is_anchored(cx, &name)).then(|| from.into()));
        let Some(holder) = asker.filter(|_| self.holds(&name)) else { return };
        self.on_heard(cx, from);
        if has_seal {
            cx.send(holder, Message::OfferCheckpoint(name));
        }
        let recruit = Some(holder).filter(|_| !has_seal && !self.copies.sent.contains_key(&(name.rank, from)));
        if exchange.whole(name.state).is_some() {
            return self.copies.serve(cx, &self.stored[&name.rank].seal, recruit);
        }
        let recruits = self.copies.passing.entry(name.rank).or_default();
        recruits.extend(recruit.filter(|it| !recruits.contains(it)));
        cx.wake_soon();
    }

    /// A holder asks this peer to become one too.
    pub fn on_copy(&mut self, cx: &mut Context, tip: &Seal, exchange: &mut Exchange, from: PeerId, seal: Seal) {
        let name = seal.checkpoint();
        if !is_current(cx, tip, &name) || !self.lacks(name.rank) {
            return;
        }
        // Beside what is anchored it fetches only the newest, and only while it has room.
        if !is_anchored(cx, &name) {
            // Holders that filled up at different times have none in common, unless they make room for each other's.
            let has_room = self.has_room(cx, tip) || self.holder(from).is_some() && self.has_any_room(cx, tip);
            if !has_room || self.copies.fetching.keys().any(|&other| other > name.rank) {
                return;
            }
            self.copies.fetching.retain(|&rank, fetch| rank == name.rank || is_anchored(cx, &fetch.seal.checkpoint()));
        }
        self.copies.miss(cx.now, &seal);
        self.fetch_from(cx, exchange, from, name.rank);
    }

    fn fetch_from(&mut self, cx: &mut Context, exchange: &mut Exchange, donor: PeerId, rank: Rank) {
        let needs_donor = !self.has_own_copy(rank);
        let Some(fetch) = self.copies.fetching.get_mut(&rank).filter(|_| needs_donor) else { return };
        let (root, arrived) = (fetch.seal.state_root(), fetch.paused.take().unwrap_or_default());
        exchange.want_state(cx, &fetch.seal, true);
        exchange.seed(cx, root, (0..).zip(&arrived).filter_map(|(index, chunk)| Some((index, chunk.as_ref()?))));
        exchange.introduce(cx, root, [donor.into()]);
        fetch.donor = Some((donor, cx.now));
    }

    pub(super) fn advance_copies(&mut self, cx: &mut Context, replica: &Replica, exchange: &mut Exchange) {
        let tip = replica.tip();
        self.copies.passing.retain(|rank, _| self.stored.contains_key(rank));
        self.copies.sent.retain(|_, at| cx.now - *at < COPY_PATIENCE);
        self.copies.serving.retain(|_, (_, asked_at)| cx.since(*asked_at) <= COPY_PATIENCE);
        self.copies.serving.values().for_each(|(seal, _)| exchange.keep(seal.state_root()));
        for (rank, mut fetch) in std::mem::take(&mut self.copies.fetching) {
            let (name, root) = (fetch.seal.checkpoint(), fetch.seal.state_root());
            let is_wanted =
                fetch.paused.is_none() || fetch.donor.is_some() && is_anchored(cx, &name) || self.needs(cx, tip, &name);
            if !is_wanted || !is_current(cx, tip, &name) || !self.lacks(rank) {
                continue;
            }
            // One member can make a tip, and the peer would go on from what is on its disk after a start.
            let is_true =
                is_anchored(cx, &name) || replica.position().is_some_and(|own| own.proves_descent_from(&name));
            // Each state that waits to be written stays in memory, and delays the next checkpoint.
            if let Some(state) = exchange.whole(root).filter(|_| is_true && !self.is_writing()) {
                self.store(cx, &fetch.seal, state, true);
                continue;
            }
            if fetch.paused.is_some() && self.has_own_copy(rank) && is_true && !self.is_writing() {
                self.copies.passing.entry(rank).or_default();
            }
            if fetch.paused.is_none() {
                exchange.want_state(cx, &fetch.seal, true);
                // With no quorum nothing newer will be saved. A peer with a seat among three must still keep up,
                // but on a full link that would put the copy off for good.
                let has_duties = self.holder(cx.me.id).is_some()
                    && !self.is_short_of_holders()
                    && cx.since(fetch.since) < CATCH_UP_TIME;
                if cx.one_state && replica.replays_through(rank) {
                    // That brings the same state for half the bytes at most, and a copy would take the link from it.
                    exchange.skip(cx, root, 0..fetch.seal.state.0.len() as u32);
                } else if is_anchored(cx, &name) && cx.anchors.age(cx.now).is_none() && !has_duties {
                    exchange.put_first(root);
                }
                if cx.one_state {
                    exchange.shelve(root);
                }
                let is_silent = fetch.donor.is_none_or(|(_, at)| cx.since(at) > COPY_PATIENCE);
                if is_silent && exchange.whole(root).is_none() && exchange.stalled_for(cx, root) > COPY_PATIENCE {
                    fetch.paused = Some(exchange.arrived(root));
                }
            }
            self.copies.fetching.insert(rank, fetch);
        }
    }
}

/// Sends a message once to each of `peers` that can be reached.
pub(super) fn tell(cx: &mut Context, mut peers: Vec<Contact>, message: &Message) {
    peers.retain(|peer| peer.id != cx.me.id && (peer.address.is_some() || cx.has_heard_lately(peer.id)));
    peers.sort_by_key(|peer| peer.id);
    peers.dedup_by_key(|peer| peer.id);
    peers.into_iter().for_each(|peer| cx.send(peer, message.clone()));
}
