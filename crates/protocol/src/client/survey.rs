//! Whom a visitor has reached, what each says that it has, and the anchors, verified from the charter on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use super::request::Arrival;
use crate::peer::lender::{MAX_ADDRESSES, MAX_STORED};
use crate::types::anchor::{
    ANCHOR_DELAY, ANCHOR_EVERY, Anchor, AnchorError, AnchorId, AnchorLog, Floor, MAX_ANCHORS_SENT, Tier, Voter,
};
use crate::types::branch::Rank;
use crate::types::ids::{Contact, Epoch, PeerId, PeerKey};
use crate::types::keys::{Passes, Verifier};
use crate::types::rendezvous::{ASK_AFTER, ASK_EVERY};
use crate::types::time::{Time, ms};
use crate::wire::action::Action;
use crate::wire::message::{AnchorMessage, Catalogue, Holdings, Hop, Message, News, Read, Visit};
use crate::wire::note::{Note, Refusal};

/// Every peer is asked what it has this often, and an address that has not answered is tried a quarter as often.
const INQUIRE_EVERY: Duration = ms(500);
/// A peer that has said nothing for this long is hung up on.
pub(super) const SILENCE: Duration = ms(6000);
/// After the first answer, the others are waited for this long. A wide search takes twice that.
const SURVEY: Duration = ms(3000);
/// A leader lists a voter for less than this after its last report.
const REPORT_LIFE: Duration = ms(2000);
/// The next part of a long log is waited for this long, while any peer says that there is more.
const LOG_PATIENCE: Duration = ms(30_000);
/// A quorum that is at work answers a read within this long, and makes an anchor.
const CONFIRMATION: Duration = ANCHOR_EVERY.saturating_add(ANCHOR_DELAY.saturating_mul(2));
/// No anchor is later, so an inquiry that names this one is sent none.
const NO_ANCHORS: AnchorId = AnchorId { era: u64::MAX, number: u64::MAX };
const MAX_ADDRESSES_KEPT: usize = 2048;
const MAX_SOURCES: usize = 256;
/// The floor may move on before the log has caught up with one answer to a read, so it keeps the last few.
const MAX_READ_FLOORS: usize = 32;
/// The first [`VERSION`](crate::VERSION) that knows reads.
const READING_VERSION: u32 = 3001;
const GREETINGS_PER_TICK: usize = 16;

struct Source {
    address: Option<SocketAddr>,
    heard: Time,
    holdings: Option<Holdings>,
    /// Whether its newest anchor has been compared with the visitor's log, and until then what is being asked for.
    is_compared: bool,
    ask_after: Option<AnchorId>,
    /// Since the survey began, or was renewed.
    has_answered: bool,
    /// When it was sent the inquiry that it has yet to answer.
    asked_at: Option<Time>,
    /// When it was last asked for anchors.
    asked_for_anchors_at: Time,
    /// When it last listed each of its reporters. One answer leaves out those who have yet to report on a new anchor.
    reporters: BTreeMap<PeerKey, Time>,
}

/// A log that takes many messages. Each is large, so one peer is asked for them, and now and then another in case that
/// is quicker.
struct LongLog {
    /// The peer that was first with the last part, unless it has no more.
    sender: Option<PeerId>,
    /// When that part came.
    moved_at: Time,
    /// When another peer is next asked too.
    rival_at: Time,
}

pub(super) struct Survey {
    pub now: Time,
    pub actions: VecDeque<Action>,
    pub anchors: AnchorLog,
    pub verifier: Arc<dyn Verifier>,
    passes: Arc<dyn Passes>,
    /// Each with the time at which to try it next.
    addresses: BTreeMap<SocketAddr, Time>,
    /// If there are any, it calls at no others until it has the whole log of a peer at one of these.
    first_addresses: Vec<SocketAddr>,
    sources: BTreeMap<PeerId, Source>,
    /// Those who have sent something false. They are not asked again.
    liars: BTreeSet<PeerKey>,
    /// Whether a peer has shown a genuine anchor that conflicts with the log. Neither is then known to be the newest.
    pub has_conflict: bool,
    /// The genuine orders, and anchors made under warrants, that the peers have shown of any log.
    shown: Vec<Anchor>,
    /// The newest checkpoint that each peer has called saved, after its era. It stays when the peer goes.
    claims: BTreeMap<PeerKey, (u64, Rank)>,
    /// When it was first ticked. Checking a long log from the disk comes before that.
    began: Option<Time>,
    long_log: Option<LongLog>,
    /// The newest anchor's era and floor at the moment when it was first sure that no later one was saved before it began.
    pub confirmed: Option<(u64, Rank)>,
    /// The floors that the voters have named when they were read. A peer's newest anchor may be old, however fresh it seems.
    read_floors: VecDeque<Floor>,
    /// Whether a peer has said that the newest anchor of the log was made during the visit.
    has_new_anchor: bool,
    inquire_at: Time,
    /// When the first answer came, or the last that left anchors to be fetched.
    answered_at: Option<Time>,
    renewed_at: Time,
    /// Since when it has asked for every address that the peers know.
    wide_since: Option<Time>,
    /// Whether the run has records in the public DHT, and when they were first and last asked for.
    has_rendezvous: bool,
    is_open: bool,
    /// Where strangers have answered.
    strangers: BTreeSet<SocketAddr>,
    asked_rendezvous: Option<(Time, Time)>,
}

impl Survey {
    pub fn new(arrival: &Arrival, now: Time) -> Self {
        let mut anchors = AnchorLog::new(&arrival.charter, arrival.organiser);
        arrival.disk.anchors.iter().for_each(|anchor| _ = anchors.accept(anchor.clone(), &*arrival.verifier));
        Self {
            now,
            actions: VecDeque::new(),
            anchors,
            verifier: arrival.verifier.clone(),
            passes: arrival.passes.clone(),
            addresses: arrival.addresses.iter().take(MAX_ADDRESSES_KEPT / 4).map(|&address| (address, now)).collect(),
            first_addresses: Vec::new(),
            sources: BTreeMap::new(),
            liars: BTreeSet::new(),
            has_conflict: false,
            shown: Vec::new(),
            claims: BTreeMap::new(),
            began: None,
            long_log: None,
            confirmed: None,
            read_floors: VecDeque::new(),
            has_new_anchor: false,
            inquire_at: now,
            answered_at: None,
            renewed_at: now,
            wide_since: None,
            has_rendezvous: arrival.charter.clauses.rendezvous,
            is_open: arrival.charter.is_open(),
            strangers: BTreeSet::new(),
            asked_rendezvous: None,
        }
    }

    /// Gives up the log of the visitor's own disk for an `empty` one, which the peer at these addresses is to fill.
    pub fn follow(&mut self, empty: AnchorLog, addresses: Vec<SocketAddr>) {
        self.shown = std::mem::replace(&mut self.anchors, empty).orders_to_show();
        self.addresses.extend(addresses.iter().map(|&address| (address, self.now)));
        self.first_addresses = addresses;
    }

    pub fn holdings(&self) -> impl Iterator<Item = (PeerId, &Holdings)> + Clone {
        self.sources.iter().filter_map(|(&peer, source)| Some((peer, source.holdings.as_ref()?)))
    }

    /// The same, but for those who have said nothing since the survey was renewed. They may have been cut off just now.
    pub fn answers(&self) -> impl Iterator<Item = (PeerId, &Holdings)> {
        self.holdings().filter(|(peer, _)| self.sources[peer].has_answered)
    }

    /// Those who say that they have a state.
    pub fn holders_of(&self, state: Rank) -> impl Iterator<Item = PeerId> {
        self.holdings().filter(move |(_, holdings)| holdings.has(state)).map(|(peer, _)| peer)
    }

    /// The peers in reach that have proved an invitation that may vote.
    pub fn candidates(&self) -> impl Iterator<Item = Voter> {
        self.answers().filter_map(|(peer, holdings)| {
            let (voter, pass) = holdings.voter.as_ref()?;
            let invitation = self.passes.invitation(&peer.key, pass)?;
            Some(Voter { peer: peer.key, file: voter.file, invitation })
        })
    }

    /// The same peers, and the voters who report to a leader in reach.
    pub fn present(&self) -> Vec<Voter> {
        self.present_since(None)
    }

    /// Those of them who are known to have been there after the survey was renewed.
    pub fn surely_present(&self) -> Vec<Voter> {
        self.present_since(Some(self.renewed_at + REPORT_LIFE))
    }

    /// How many peers have answered, or report to one that has.
    pub fn peers_in_reach(&self) -> usize {
        let present = self.present().into_iter().map(|voter| voter.peer);
        BTreeSet::from_iter(self.answers().map(|(peer, _)| peer.key).chain(present)).len()
    }

    fn present_since(&self, since: Option<Time>) -> Vec<Voter> {
        let (voters, handover) = (self.anchors.voters(), self.anchors.handover_id());
        let leaders = self.answers().filter(|(_, it)| (handover..=self.anchors.id()).contains(&it.anchor));
        let reporters =
            leaders.flat_map(|(peer, _)| &self.sources[&peer].reporters).filter(|(_, at)| Some(**at) >= since);
        let reporters = reporters.filter_map(|(peer, _)| voters.get(peer).copied());
        let all = reporters.filter(|voter| !self.passes.knows_revoked(voter.invitation)).chain(self.candidates());
        BTreeMap::from_iter(all.map(|voter| (voter.peer, voter))).into_values().collect()
    }

    /// The ids of all the orders and warrants that it has been shown, and of those that they supersede.
    pub fn signed_ids(&self) -> BTreeSet<u64> {
        self.shown.iter().flat_map(Anchor::signed_ids).chain(self.anchors.signed_ids()).collect()
    }

    /// How many of the voters have invitations that are known to be revoked.
    pub fn revoked_voters(&self) -> usize {
        self.anchors.voters().list().iter().filter(|voter| self.passes.knows_revoked(voter.invitation)).count()
    }

    /// Whether the other voters are a quorum.
    pub fn is_quorum_unrevoked(&self) -> bool {
        self.anchors.voters().are_quorum(|voter| !self.passes.knows_revoked(voter.invitation))
    }

    /// Where the peers in reach can be dialled.
    pub fn addresses_in_reach(&self) -> impl Iterator<Item = SocketAddr> {
        self.sources.values().filter_map(|source| source.address)
    }

    pub fn is_in_touch(&self, peer: PeerId) -> bool {
        self.sources.contains_key(&peer)
    }

    pub fn has_answer(&self) -> bool {
        self.answered_at.is_some()
    }

    /// Whether everyone has been heard who is likely to be.
    pub fn is_complete(&self) -> bool {
        let answered = self.sources.values().filter(|source| source.has_answered && source.is_compared);
        let answered: BTreeSet<SocketAddr> = answered.filter_map(|source| source.address).collect();
        let is_all =
            || self.addresses.keys().all(|address| answered.contains(address) || self.strangers.contains(address));
        let has_waited = |at| self.now - at >= SURVEY && !self.is_fetching_log() && !self.is_outrun();
        self.answered_at.is_some_and(|at| has_waited(at) || is_all() && !self.is_behind())
    }

    fn is_behind(&self) -> bool {
        self.holdings().any(|(_, holdings)| holdings.anchor > self.anchors.id())
    }

    /// Whether the peers that are ahead have shown a shortcut in place of what it needs next. Its anchor is then an old one.
    pub fn is_outrun(&self) -> bool {
        self.anchors.is_outrun() && self.is_behind()
    }

    /// Whether it is in the middle of a long log. Its newest anchor may then be months old.
    pub fn is_fetching_log(&self) -> bool {
        self.long_log.as_ref().is_some_and(|log| self.now - log.moved_at < LOG_PATIENCE) && self.is_behind()
    }

    /// How long the visit has lasted.
    pub fn age(&self) -> Duration {
        self.began.map_or(Duration::ZERO, |began| self.now - began)
    }

    pub fn has_begun(&self) -> bool {
        self.began.is_some()
    }

    /// Whether the newest anchor's floor is the last that these voters have made. So it is if a quorum has answered, remembers
    /// its votes, and has cast none for another floor or for other voters. Fewer could have missed a warrant.
    pub fn knows_last_floor(&self) -> bool {
        let (voters, ours) = (self.anchors.voters(), self.anchors.id());
        let witnesses = self.answers().filter(|(peer, holdings)| {
            let file = holdings.voter.as_ref().map(|(voter, _)| voter.file);
            let has_voted_on = holdings.anchor > ours || holdings.anchor == ours && holdings.has_open_vote;
            !has_voted_on && voters.get(&peer.key).is_some_and(|voter| Some(voter.file) == file)
        });
        let witnesses = BTreeSet::from_iter(witnesses.map(|(peer, _)| peer.key));
        !self.has_conflict && voters.are_quorum(|voter| witnesses.contains(&voter.peer))
    }

    /// For each voter that could have gone on by itself, whether it says that it has not, if it has answered. Its disk may be
    /// an old one, and no other peer would know.
    fn words_of_lone_voters(&self) -> impl Iterator<Item = Option<bool>> {
        let lone = self.anchors.voters().list().iter().filter(|it| self.anchors.could_have_gone_on_alone(it.peer));
        lone.map(|it| Some(self.answers().find(|(peer, _)| peer.key == it.peer)?.1.vouches_for_anchor()))
    }

    /// Whether the log that it has now, and no other, has been [`confirmed`](Self::confirmed).
    pub fn is_confirmed(&self) -> bool {
        self.confirmed.is_some_and(|(era, _)| era == self.anchors.id().era) && !self.has_conflict
    }

    /// Whether it is [`confirmed`](Self::confirmed), or there is no use in waiting for that.
    pub fn has_settled(&self) -> bool {
        self.is_complete() && self.confirmed.is_some() || self.has_waited_in_vain()
    }

    /// Whether there is no use in waiting for the voters' word.
    pub fn has_waited_in_vain(&self) -> bool {
        let is_in_vain =
            !self.is_fresh() || self.has_conflict || self.words_of_lone_voters().any(|it| it == Some(false));
        self.is_complete() && (is_in_vain || self.age() >= CONFIRMATION)
    }

    /// Whether its list of voters is confirmed too. A read names only the floor, which a handover need not move.
    pub fn knows_voters(&self) -> bool {
        self.is_confirmed() && (self.has_new_anchor || self.knows_last_floor())
    }

    /// The checkpoints that peers have called saved since the last order.
    pub fn claims(&self) -> impl Iterator<Item = Rank> {
        self.claims.values().filter(|(era, _)| *era >= self.anchors.id().era).map(|&(_, saved)| saved)
    }

    /// Has the survey count as incomplete until everybody has had the time to answer again.
    pub fn renew(&mut self) {
        self.answered_at = self.answered_at.map(|_| self.now);
        self.renewed_at = self.now;
        self.sources.values_mut().for_each(|source| source.has_answered = false);
        self.addresses.values_mut().for_each(|due| *due = self.now);
        self.hurry();
    }

    /// Whether those who have said nothing since then will not.
    pub fn is_renewal_over(&self) -> bool {
        self.now - self.renewed_at > SILENCE + SURVEY
    }

    /// Begins to ask for every address that the peers know, and not just those of the present holders.
    pub fn widen(&mut self) {
        if self.has_answer() && self.wide_since.is_none() {
            (self.wide_since, self.inquire_at) = (Some(self.now), self.now);
        }
    }

    /// Whether that has gone on for long enough to have found whoever is there.
    pub fn has_searched_widely(&self) -> bool {
        let has_read_records = self.asked_rendezvous.is_some_and(|(first, _)| self.now - first >= ASK_EVERY + SURVEY);
        self.is_complete()
            && (has_read_records || !self.needs_rendezvous())
            && self.wide_since.is_some_and(|since| self.now - since >= 2 * SURVEY)
    }

    /// Whether a quorum is at work. One peer's word will do, so that no liar can hide it.
    pub fn is_fresh(&self) -> bool {
        self.answers().any(|(_, holdings)| holdings.is_fresh && holdings.anchor.era == self.anchors.id().era)
    }

    /// The newest epoch of the anchored history that anybody in reach is at.
    pub fn run_epoch(&self) -> Epoch {
        let held = self.holdings().filter_map(|(_, holdings)| holdings.held);
        let epochs = held.filter(|(tier, _)| *tier >= Tier::HasHead).map(|(_, rank)| rank.epoch);
        let anchor = self.anchors.newest();
        epochs.filter(|&epoch| epoch <= anchor.epoch_limit()).fold(anchor.head.epoch, Epoch::max)
    }

    pub fn add_addresses(&mut self, addresses: Vec<SocketAddr>) {
        for address in addresses.into_iter().take(MAX_ADDRESSES.min(MAX_ADDRESSES_KEPT - self.addresses.len())) {
            self.addresses.entry(address).or_insert(self.now);
        }
    }

    /// Whether there may be peers that only the public DHT leads to. Those in reach may be an island.
    fn needs_rendezvous(&self) -> bool {
        self.has_rendezvous && !self.is_fresh()
    }

    fn ask_rendezvous(&mut self) {
        if self.needs_rendezvous() && self.asked_rendezvous.is_none_or(|(_, last)| self.now - last >= ASK_EVERY) {
            self.asked_rendezvous = Some((self.asked_rendezvous.map_or(self.now, |(first, _)| first), self.now));
            self.actions.push_back(Action::AskRendezvous);
        }
    }

    pub fn on_met(&mut self, contact: Contact) {
        if !self.liars.contains(&contact.id.key) && self.sources.len() < MAX_SOURCES {
            let source = Source {
                address: contact.address,
                heard: self.now,
                holdings: None,
                is_compared: false,
                ask_after: None,
                has_answered: false,
                asked_at: None,
                asked_for_anchors_at: self.now,
                reporters: BTreeMap::new(),
            };
            self.sources.entry(contact.id).or_insert(source);
            self.inquire(contact.id);
        }
    }

    pub fn on_heard(&mut self, peer: PeerId) {
        self.sources.entry(peer).and_modify(|source| source.heard = self.now);
    }

    pub fn on_lost(&mut self, peer: PeerId) {
        self.sources.remove(&peer);
    }

    pub fn is_stranger(&self, peer: PeerId) -> bool {
        self.is_open && !self.passes.admitted_with_vote(&peer.key)
    }

    /// A stranger may show the way to a trusted peer, while none has answered. Nothing else that it says is read.
    pub fn on_strangers_message(&mut self, from: PeerId, message: Message) {
        let Message::Visit(visit) = message else { return };
        let (Visit::Catalogue(catalogue), Some(source)) = (*visit, self.sources.get(&from)) else { return };
        if source.address.is_some_and(|it| self.strangers.insert(it))
            && !self.has_answer()
            && self.addresses.len() < MAX_ADDRESSES_KEPT / 2
        {
            self.add_addresses(catalogue.addresses);
        }
        self.hang_up(from);
    }

    pub fn on_catalogue(&mut self, from: PeerId, catalogue: Catalogue) -> Result<(), Refusal> {
        let Catalogue { anchors, orders, warrants, holdings, addresses } = catalogue;
        if holdings.stored.len() > MAX_STORED {
            return Err(Refusal::Malformed);
        }
        self.add_addresses(addresses);
        let (before, is_full) = (self.anchors.id(), anchors.len() == MAX_ANCHORS_SENT);
        let last = anchors.last().map(|anchor| anchor.body.id);
        let outcome = anchors.into_iter().try_for_each(|it| self.anchors.accept(it, &*self.verifier).map(drop));
        if outcome == Err(AnchorError::Unsigned) {
            return Err(AnchorError::Unsigned.into());
        }
        warrants.into_iter().for_each(|warrant| _ = self.anchors.add_warrant(warrant, &*self.verifier));
        self.on_orders(from, orders, before)?;
        let asked_at = self.sources.get_mut(&from).and_then(|source| source.asked_at.take());
        // A peer that is ahead and has sent no anchors was not asked for them.
        if last.is_some() || holdings.anchor <= before {
            self.compare(from, holdings.anchor, last, outcome);
        }
        if holdings.anchor <= self.anchors.id() {
            self.first_addresses.clear();
        }
        self.answered_at.get_or_insert(self.now);
        let saved = holdings.saved.map(|saved| saved.rank);
        if let Some(saved) = saved.filter(|_| self.claims.len() < MAX_ADDRESSES_KEPT) {
            let known = self.claims.entry(from.key).or_default();
            *known = (holdings.anchor.era, saved).max(*known);
        }
        // An anchor's age leaves out the time that it spent on its way.
        let age = holdings.age.filter(|_| holdings.anchor == self.anchors.id()).map(|it| it.get() + ANCHOR_DELAY);
        let Some(source) = self.sources.get_mut(&from) else { return Ok(()) };
        let since_began = asked_at.zip(self.began).map(|(asked_at, began)| asked_at - began);
        self.has_new_anchor |= age.zip(since_began).is_some_and(|(age, since_began)| age <= since_began);
        let may_read = holdings.is_fresh && holdings.version >= READING_VERSION;
        source.reporters.retain(|peer, at| self.now - *at < SURVEY && self.anchors.voters().get(peer).is_some());
        source.reporters.extend(holdings.reporters.iter().map(|&peer| (peer, self.now)));
        (source.holdings, source.has_answered) = (Some(holdings), true);
        if is_full && self.anchors.id() > before {
            let rival_at = self.long_log.as_ref().map_or(self.now + SILENCE, |log| log.rival_at);
            self.long_log = Some(LongLog { sender: Some(from), moved_at: self.now, rival_at });
            self.answered_at = Some(self.now);
            self.inquire(from);
        } else if let Some(log) = &mut self.long_log {
            log.sender.take_if(|sender| *sender == from);
        }
        self.confirm();
        if may_read && !self.is_confirmed() && !self.has_conflict {
            // Every question is of this visit, so their numbers need not differ.
            self.send(from, Message::Anchoring(Box::new(AnchorMessage::Read(0, Read::Ask(Hop::GroupLeader)))));
        }
        Ok(())
    }

    /// Takes the answer to a read of the voters.
    pub fn on_read(&mut self, floor: Floor) {
        if !self.read_floors.contains(&floor) {
            self.read_floors.truncate(MAX_READ_FLOORS - 1);
            self.read_floors.push_front(floor);
        }
        self.confirm();
    }

    fn confirm(&mut self) {
        if self.confirmed.is_none_or(|(era, _)| era < self.anchors.id().era)
            && (self.read_floors.contains(&self.anchors.floor()) || self.knows_last_floor())
            && self.words_of_lone_voters().all(|it| it == Some(true))
        {
            self.confirmed = Some((self.anchors.id().era, self.anchors.newest().floor.rank));
        }
    }

    /// Notes the orders that a peer has shown, and whether any is of a second log. The newest anchor was `before` until now.
    fn on_orders(&mut self, from: PeerId, orders: Vec<Anchor>, before: AnchorId) -> Result<(), AnchorError> {
        for order in orders {
            if !self.anchors.is_by_organiser(&order, &*self.verifier) {
                return Err(AnchorError::Unsigned);
            }
            if self.shown.iter().all(|known| known.signed_id() != order.signed_id()) {
                self.shown.push(order);
            }
        }
        // A later order may have ended a conflict.
        self.has_conflict &= self.anchors.id().era == before.era;
        if self.shown.iter().any(|order| self.anchors.is_rival(order)) {
            self.note_conflict(from);
        }
        Ok(())
    }

    fn note_conflict(&mut self, peer: PeerId) {
        if !std::mem::replace(&mut self.has_conflict, true) {
            self.actions.push_back(Action::Note(Note::Conflict(peer)));
        }
    }

    /// Goes on until a peer's `newest` anchor is known to be in the visitor's log, or to conflict with it. The peer has
    /// just sent anchors up to `last`. One whose log is the shorter sends none unless it is asked to.
    fn compare(&mut self, peer: PeerId, newest: AnchorId, last: Option<AnchorId>, outcome: Result<(), AnchorError>) {
        if outcome == Err(AnchorError::Conflicting) {
            self.note_conflict(peer);
        }
        let ours = self.anchors.id();
        let Some(source) = self.sources.get_mut(&peer) else { return };
        let is_news = newest.era >= ours.era && newest > AnchorId::default();
        source.is_compared =
            self.has_conflict || outcome.is_ok() && (source.is_compared || !is_news || last == Some(newest));
        let asked = source.ask_after;
        source.ask_after = match outcome {
            _ if source.is_compared => None,
            Err(_) => self.anchors.further_back(asked.unwrap_or(ours)).or(asked),
            Ok(()) if last.is_some() => None,
            Ok(()) if newest.number == 0 => asked.or(Some(AnchorId::default())),
            Ok(()) => asked.or(Some(AnchorId { number: newest.number - 1, ..newest })),
        };
        if source.ask_after.is_some() && source.ask_after != asked {
            self.inquire(peer);
        }
    }

    /// Passes over a peer that has sent something false.
    pub fn refuse(&mut self, liar: PeerId, reason: Refusal) {
        self.liars.insert(liar.key);
        self.actions.push_back(Action::Note(Note::Refused { from: Some(liar), reason }));
        self.hang_up(liar);
    }

    pub fn advance(&mut self) {
        if self.now - *self.began.get_or_insert(self.now) >= ASK_AFTER || self.has_answer() {
            self.ask_rendezvous();
        }
        let silent = self.sources.iter().filter(|(_, source)| self.now - source.heard > SILENCE);
        Vec::from_iter(silent.map(|(&peer, _)| peer)).into_iter().for_each(|peer| self.hang_up(peer));

        let reached: BTreeSet<SocketAddr> = self.addresses_in_reach().collect();
        let due = self.addresses.iter_mut().filter(|(address, due)| self.now >= **due && !reached.contains(address));
        let due = due.filter(|(address, _)| self.first_addresses.is_empty() || self.first_addresses.contains(address));
        let mut due = Vec::from_iter(due.filter(|_| self.sources.len() < MAX_SOURCES));
        due.sort_by_key(|(_, due)| **due);
        for (&address, due) in due.into_iter().take(GREETINGS_PER_TICK) {
            *due = self.now + 4 * INQUIRE_EVERY;
            self.actions.push_back(Action::Greet(address));
        }
        if self.now >= self.inquire_at {
            self.inquire_at = self.now + INQUIRE_EVERY;
            Vec::from_iter(self.sources.keys().copied()).into_iter().for_each(|peer| self.inquire(peer));
        }
    }

    /// Has every peer asked what it has at the next tick.
    pub fn hurry(&mut self) {
        self.inquire_at = self.now;
    }

    /// Sends a peer the anchors that it lacks.
    pub fn inform(&mut self, peer: PeerId) {
        let Some(theirs) = self.sources.get(&peer).and_then(|source| source.holdings.as_ref()) else { return };
        let news = News { anchors: self.anchors.news_for(theirs.anchor), after: theirs.anchor, age: None };
        if !news.anchors.is_empty() {
            self.send(peer, Message::Anchoring(Box::new(AnchorMessage::News(news))));
        }
    }

    /// Asks a peer what it has, unless it has yet to answer. On a thin link the answers would pile up.
    fn inquire(&mut self, peer: PeerId) {
        let (now, ours) = (self.now, self.anchors.id());
        // An answer is lost only with its connection, which may be mended unnoticed. A long one is heard as it comes.
        let is_lost =
            |source: &Source, at| now - at >= LOG_PATIENCE || now - source.heard >= SURVEY && now - at >= SURVEY;
        let is_free = |source: &Source| source.asked_at.is_none_or(|at| is_lost(source, at));
        if !self.sources.get(&peer).is_some_and(is_free) {
            return;
        }
        let is_ahead = |source: &Source| source.holdings.as_ref().is_some_and(|it| it.anchor > ours);
        let has_much = self.sources[&peer].holdings.as_ref().is_none_or(|it| it.anchor > ours);
        let wants_anchors = match &mut self.long_log {
            Some(LongLog { sender: Some(sender), rival_at, .. })
                if *sender != peer && self.sources.contains_key(sender) && has_much =>
            {
                let rivals =
                    self.sources.iter().filter(|(id, source)| *id != sender && is_free(source) && is_ahead(source));
                let rival = rivals.min_by_key(|(_, source)| source.asked_for_anchors_at).map(|(&id, _)| id);
                let is_due = now >= *rival_at && rival == Some(peer);
                if is_due {
                    *rival_at = now + SILENCE;
                }
                is_due
            }
            _ => true,
        };
        self.sources.entry(peer).and_modify(|source| {
            source.asked_at = Some(now);
            if wants_anchors {
                source.asked_for_anchors_at = now;
            }
        });
        let anchor = if wants_anchors { self.sources[&peer].ask_after.unwrap_or(ours) } else { NO_ANCHORS };
        let orders = !self.sources[&peer].has_answered;
        self.say(peer, Visit::Inquire { anchor, widely: self.wide_since.is_some(), orders });
    }

    fn hang_up(&mut self, peer: PeerId) {
        self.actions.push_back(Action::Hangup(peer));
        self.on_lost(peer);
    }

    pub fn say(&mut self, to: PeerId, visit: Visit) {
        self.send(to, Message::Visit(Box::new(visit)));
    }

    pub fn send(&mut self, to: PeerId, message: Message) {
        self.actions.push_back(Action::Send { to: to.into(), message, payload: None });
    }
}
