//! The host of the swarm's key: forecasts the close from the groups' totals, and proposes for the second round.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmstep_tensor::Hash;

use super::cadence::{self, Stocktaking};
use super::follower::{Follower, HEARTBEAT};
use super::group_host::MAX_ENTRIES;
use super::receipts::Receipts;
use super::reducer::Reducer;
use super::register::Register;
use super::reserve::Reserve;
use crate::context::{Context, Pulse, SILENCE};
use crate::contribution::SampleSet;
use crate::ids::{BytesPerSecond, Contact, Epoch, PeerId, Samples, Seat};
use crate::layout::Layout;
use crate::message::{Ask, Brief, Counts, GroupTally, Orders, RoundMessage, Tally};
use crate::note::{Failing, Note, Refusal, Stage};
use crate::payload::Manifest;
use crate::plan::Plan;
use crate::progress::Outlook;
use crate::receipt::{self, Receipt, Set, Terms};
use crate::roster::Card;
use crate::seal::{Seal, Update};
use crate::time::{Time, ms};
use crate::transfer::{Exchange, Uplink};

/// How far ahead groups forecast at first, and at most.
pub(super) const FIRST_HORIZON: Duration = ms(30_000);
const MAX_HORIZON: Duration = ms(7 * 86_400_000);
/// A round that has been about to close for this long, and a few transfers besides, is no longer called working. Its
/// peers then muster, which deals every role anew.
const CLOSING_PATIENCE: Duration = ms(25_000);
/// A seal may wait, for this long at most, while there is a straggler for every so many peers that could serve it.
const SERVERS_PER_STRAGGLER: usize = 16;
const STRAGGLER_PATIENCE: Duration = ms(45_000);
/// A mustered round deals its roles before uplinks are measured, so its update spreads slowly. And the next epoch comes
/// soon, since peers have computed ahead all the while.
const GRACE_AFTER_MUSTER: Duration = ms(9000);
/// How many in line keep a draft's evidence. The first is this host, for which the draft may yet arrive after it has
/// given up an owner.
const HEIRS: usize = 3;

struct Entry {
    seat: Seat,
    card: Card,
    may_own: bool,
    at: Time,
    group: Option<GroupTally>,
    ask: Ask,
    /// For each contribution in `ask.exclude`, the proposer whose receipt has it.
    excluded_for: Vec<PeerId>,
    pulse: Pulse<(Orders, Ask, bool)>,
    told: (Time, Outlook),
    draft: Option<Hash>,
}

/// An update that the owners have summed.
#[derive(Clone)]
pub(super) struct Draft {
    pub update: Update,
    pub contents: (Hash, Manifest),
}

impl Draft {
    pub fn new(update: Update, manifest: Manifest) -> Self {
        Self { update, contents: (manifest.root(), manifest) }
    }
}

pub(super) struct SwarmHost {
    seat: Seat,
    since: Time,
    /// How many of the roster can be dialled.
    servers: usize,
    /// How long a seal waits for a seated peer that lacks the state before it.
    grace: Duration,
    entries: BTreeMap<PeerId, Entry>,
    accounted: BTreeSet<Seat>,
    pub register: Register,
    receipts: Receipts,
    reducer: Reducer,
    reserve: Reserve,
    /// The receipts in the named set.
    named: Vec<Receipt>,
    pub draft: Option<Draft>,
    drafted_at: Time,
    /// The update that each decider last said it had rehearsed, and the state that it got.
    pub rehearsals: BTreeMap<Seat, (Hash, Manifest)>,
    pub outlook: Outlook,
    /// When there last was a forecast.
    pub forecast_at: Time,
    /// When the round last lacked samples.
    open_at: Time,
    /// When its close was last more than a moment away.
    distant_at: Time,
    /// When a majority of the deciders, and some group, were last present.
    quorate_at: Time,
    horizon: (Duration, Time),
    stocktaking: Stocktaking,
}

impl SwarmHost {
    pub fn new(cx: &Context, plan: &Plan, parent: &Seal, seat: Seat, failed: &[Seat], layout: Option<&Layout>) -> Self {
        Self {
            seat,
            since: cx.now,
            servers: plan.servers.len(),
            grace: if parent.lineage.branch() == parent.round { GRACE_AFTER_MUSTER } else { SILENCE },
            entries: BTreeMap::new(),
            accounted: failed.iter().copied().collect(),
            register: Register::default(),
            receipts: Receipts::default(),
            reducer: Reducer::new(cx, seat, layout),
            reserve: Reserve::new(cx.charter.target, plan.groups.len()),
            named: Vec::new(),
            draft: None,
            drafted_at: cx.now,
            rehearsals: BTreeMap::new(),
            outlook: Outlook::Unknown,
            forecast_at: cx.now,
            open_at: cx.now,
            distant_at: cx.now,
            quorate_at: cx.now,
            horizon: (FIRST_HORIZON, cx.now),
            stocktaking: Stocktaking::default(),
        }
    }

    pub fn on_tally(&mut self, cx: &mut Context, seat: Seat, terms: Terms, from: PeerId, tally: Tally) {
        let Tally { card, may_own, holding, mut group } = tally;
        let sane = |group: &GroupTally| {
            let roll = group.roll.as_deref().unwrap_or_default();
            let cards = roll.len() <= MAX_ENTRIES && roll.iter().all(|(card, _)| card.is_well_formed());
            cards
                && group.first.is_well_formed()
                && group.extra.is_well_formed()
                && group.counts.stuck.len() <= MAX_ENTRIES
        };
        if card.contact.id != from || !card.is_well_formed() || !group.as_ref().is_none_or(sane) {
            return cx.refuse(Some(from), Refusal::Malformed);
        }
        self.accounted.insert(seat);
        self.reducer.on_holding(cx, from, seat, holding);
        if let Some(roll) = group.as_mut().and_then(|group| group.roll.take()) {
            self.register.enter(cx.now, from, roll);
        }
        if let Some(receipt) = group.as_mut().and_then(|group| group.receipt.take()) {
            self.receipts.file(cx, terms, from, receipt);
        }
        let entry = self.entries.entry(from).or_insert_with(|| Entry {
            seat,
            card: card.clone(),
            may_own,
            at: cx.now,
            group: None,
            ask: Ask::default(),
            excluded_for: Vec::new(),
            pulse: Pulse::default(),
            told: Default::default(),
            draft: None,
        });
        (entry.card, entry.may_own, entry.at, entry.group) = (card, may_own, cx.now, group);
    }

    /// Goes on with an earlier draft, which this peer holds whole, once it knows who is there for the roster.
    pub fn inherit(&mut self, cx: &Context, plan: &Plan, draft: &Draft) {
        let missing = plan.roster.0.len().saturating_sub(self.register.heads());
        let mustered = missing <= 1 + plan.roster.0.len() / 20 || self.age(cx) > SILENCE;
        if mustered && self.draft.is_none() {
            self.draft = Some(draft.clone());
        }
    }

    /// Whether it is time to [`advance`](Self::advance) and to [`brief`](Self::brief).
    pub fn is_due(&mut self, cx: &mut Context) -> bool {
        self.stocktaking.is_due(cx, self.entries.len())
    }

    pub fn advance(&mut self, cx: &mut Context, plan: &Plan, exchange: &Exchange) {
        let gone = self.entries.extract_if(.., |&peer, entry| !cx.is_present(peer, entry.at));
        gone.for_each(|(peer, _)| self.register.strike(peer));
        self.register.expire(cx);
        // Once this peer has the whole draft, or most deciders have, the owners are no longer needed.
        let fetched = self.draft.as_ref().is_some_and(|draft| exchange.whole(draft.contents.0).is_some());
        if !fetched && self.rehearsed(plan).is_none() {
            self.bar_stuck_owners(cx);
            self.bar_barren_owners(cx, exchange);
            for failing in self.reducer.staff(cx, self.seat, self.candidates(cx, plan)) {
                cx.note(Note::Replaced { second_round: true, failing });
            }
            self.exclude_overlaps();
            self.reduce(cx);
        }
        let pledged = self.draft.is_some() || self.is_proposing() || self.ask_for_sums(cx);
        self.outlook = match (&self.draft, pledged) {
            (Some(_), _) => Outlook::Drafted,
            (None, true) => Outlook::Closing,
            (None, false) => self.forecast(cx, plan),
        };
        if self.outlook != Outlook::Unknown {
            self.forecast_at = cx.now;
        }
        if !pledged {
            self.open_at = cx.now;
        }
        if self.outlook.within().is_none_or(|within| within > HEARTBEAT) {
            self.distant_at = cx.now;
        }
    }

    /// The state that the draft leads to, if a majority of the deciders are present and have said the same.
    pub fn rehearsed(&self, plan: &Plan) -> Option<&Manifest> {
        let root = self.draft.as_ref()?.contents.0;
        let present = self.rehearsals.iter().filter(|(seat, _)| self.entries.contains_key(&plan.contact(**seat).id));
        let states = present.filter(|(_, (update, _))| *update == root).map(|(_, (_, state))| state);
        states.clone().find(|&state| 2 * states.clone().filter(|&other| other == state).count() > plan.deciders.len())
    }

    fn counts(&self) -> impl Iterator<Item = &Counts> + Clone {
        self.entries.values().filter_map(|entry| Some(&entry.group.as_ref()?.counts))
    }

    fn bar_stuck_owners(&mut self, cx: &Context) {
        let enough = self.counts().count().div_ceil(2).clamp(1, 2);
        let complaints = |seat: Seat| (self.counts().filter(|counts| counts.stuck.contains(&seat)).count(), seat);
        let worst = self.reducer.orders().layout.owners().into_iter().map(complaints).max();
        self.reducer.relieve(cx, worst.filter(|(count, _)| *count >= enough).map(|(_, seat)| seat));
    }

    /// Takes the chunks from an owner that vouched for them, and does not serve them or serves other bytes.
    fn bar_barren_owners(&mut self, cx: &Context, exchange: &Exchange) {
        let Some(root) = self.draft.as_ref().map(|draft| draft.contents.0) else { return };
        if exchange.stalled_for(cx, root).min(cx.since(self.drafted_at)) > 2 * SILENCE {
            let missing = (0..cx.charter.model.gradient_chunks()).filter(|&index| !exchange.has(root, index));
            let owners: Vec<Seat> = missing.map(|index| self.reducer.orders().layout.owner(index)).collect();
            self.reducer.barred.extend(owners.into_iter().map(|owner| (owner, Failing::Barren)));
        }
    }

    fn candidates(&self, cx: &Context, plan: &Plan) -> Vec<(Seat, BytesPerSecond)> {
        let candidate = |&seat: &Seat| {
            let listed = plan.card(seat);
            let expected = cx.since(self.since) < SILENCE && !self.accounted.contains(&seat);
            let card = match self.entries.get(&listed.contact.id) {
                Some(entry) => entry.may_own.then_some(&entry.card)?,
                None => expected.then_some(listed)?,
            };
            (card.contact == listed.contact).then_some((seat, card.uplink))
        };
        plan.owners_of(cx.charter.model.gradient_chunks()).iter().filter_map(candidate).collect()
    }

    /// A contribution that was offered again may be in two groups' receipts. The later group is told to leave it out.
    fn exclude_overlaps(&mut self) {
        let current =
            |entry: &Entry| entry.group.as_ref()?.counts.receipt.filter(|&id| self.receipts.get(id).is_some());
        let current: Vec<(PeerId, Option<Hash>)> =
            self.entries.iter().map(|(&peer, entry)| (peer, current(entry))).collect();
        let overlaps = self.receipts.overlaps(&current);
        for (entry, &(peer, receipt)) in self.entries.values_mut().zip(&current) {
            let standing = entry.ask.exclude.iter().copied().zip(entry.excluded_for.iter().copied());
            let standing = standing.filter(|(_, other)| current.iter().any(|(present, _)| present == other));
            let new = overlaps.iter().filter(|new| new.proposer == peer).map(|new| (new.contribution, new.other));
            (entry.ask.exclude, entry.excluded_for) =
                standing.chain(new).collect::<BTreeMap<_, _>>().into_iter().unzip();
            entry.ask.receipt = receipt;
        }
    }

    /// Names the second round's set once disjoint receipts with the target in them are at every owner (promise 2).
    fn reduce(&mut self, cx: &Context) {
        if self.reducer.orders().set.is_none() {
            self.draft = None;
            let mut complete: Vec<_> = self.receipts.iter().filter(|(id, _)| self.reducer.is_complete(*id)).collect();
            let current: BTreeSet<Hash> = self.entries.values().filter_map(|entry| entry.ask.receipt).collect();
            complete
                .sort_by_key(|(id, receipt)| (!current.contains(id), std::cmp::Reverse(receipt.contributions.len())));
            let mut samples = SampleSet::default();
            let complete = complete.into_iter().map(|(_, receipt)| receipt);
            let disjoint: Vec<&Receipt> =
                complete.filter(|receipt| samples.insert_all(&receipt.contributions)).collect();
            if samples.count() < cx.charter.target {
                return;
            }
            self.named = disjoint.into_iter().cloned().collect();
            self.reducer.name(Some(Set::of_swarm(self.named.iter().map(|receipt| &receipt.contributions[..]))));
            self.reducer.fixed = true;
        }
        if self.draft.is_none()
            && let Some(vouchers) = self.reducer.vouchers(cx)
            && let Ok(manifest) = receipt::assemble(&vouchers, vouchers[0].set, cx.charter.model.gradient_chunks())
        {
            let groups = self.named.iter().map(|receipt| receipt.contributions.clone()).collect();
            self.draft = Some(Draft::new(Update { groups, vouchers }, manifest));
            self.drafted_at = cx.now;
        }
    }

    /// Tells the groups to sum what they have, as soon as that is enough. True if what they will sum is enough.
    fn ask_for_sums(&mut self, cx: &Context) -> bool {
        let complete: Samples = self.counts().map(|counts| counts.complete).sum();
        if !self.reserve.is_ripe(cx.now, complete) {
            return false;
        }
        let groups =
            self.entries.values_mut().filter_map(|entry| Some((&entry.group.as_ref()?.counts, &mut entry.ask)));
        let mut groups: Vec<(&Counts, &mut Ask)> = groups.collect();
        let pledge = |counts: &Counts, ask: &Ask| counts.named.max(ask.samples.min(counts.complete));
        let mut pledged: Samples = groups.iter().map(|(counts, ask)| pledge(counts, ask)).sum();
        let gain = |counts: &Counts, ask: &Ask| Samples(counts.complete.0.saturating_sub(pledge(counts, ask).0));
        // Summing again costs a group time, so a shortfall is made up by as few as can.
        groups.sort_by_key(|(counts, ask)| std::cmp::Reverse(gain(counts, ask)));
        let first_time = pledged == Samples(0);
        for (counts, ask) in groups {
            if first_time || pledged < cx.charter.target {
                pledged += gain(counts, ask);
                ask.samples = counts.complete;
            }
        }
        self.reducer.fixed = true;
        true
    }

    fn forecast(&mut self, cx: &Context, plan: &Plan) -> Outlook {
        let (mut first, mut extra) = (Vec::new(), Vec::new());
        // Curves are not aged: what a peer has yet to offer comes no nearer by waiting.
        for group in self.entries.values().filter_map(|entry| entry.group.as_ref()) {
            first.extend(group.first.steps());
            extra.extend(group.extra.steps());
        }
        let outlook = Outlook::forecast(cx.charter.target, plan.roster.0.len(), first, extra);
        match outlook.within() {
            Some(within) => self.horizon = (within + within / 2 + ms(6000), cx.now),
            None if cx.now - self.horizon.1 >= HEARTBEAT => {
                self.horizon = (MAX_HORIZON.min(self.horizon.0 * 3), cx.now)
            }
            None => {}
        }
        outlook
    }

    pub fn brief(&mut self, cx: &mut Context, plan: &Plan, follower: &Follower, uplink: &Uplink) {
        let deciders = plan.deciders.iter().filter(|&&seat| self.entries.contains_key(&plan.contact(seat).id)).count();
        // A count that is still filling up would make the round look smaller than it is.
        let presumed = if cx.since(self.since) < SILENCE { plan.roster.0.len() } else { 0 };
        if self.awaits_stragglers(cx, plan, uplink) {
            self.distant_at = cx.now;
        }
        let wedged = cx.since(self.distant_at)
            > CLOSING_PATIENCE + 8 * uplink.time_for(cx.charter.bytes(swarmstep_tensor::Stage::Contribution));
        let quorate = 2 * deciders > plan.deciders.len() && self.counts().next().is_some();
        if quorate {
            self.quorate_at = cx.now;
        }
        let heads = (quorate && !wedged).then(|| self.register.heads().max(presumed) as u32);
        let (view, outlook, horizon) = (follower.view, self.outlook, self.horizon.0.into());
        let line = plan.deciders.iter().cycle().skip(view.0 as usize % plan.deciders.len());
        let line = line.take(plan.deciders.len()).map(|&seat| plan.contact(seat).id);
        let heirs: Vec<PeerId> = line.filter(|heir| self.entries.contains_key(heir)).take(HEIRS).collect();
        let (orders, owners) = (self.reducer.orders(), self.reducer.orders().layout.owners());
        // The set names every group, and is of use only to owners.
        let bare = Orders { layout: orders.layout.clone(), set: None };
        for (&peer, entry) in &mut self.entries {
            let orders = if owners.contains(&entry.seat) { orders } else { &bare };
            let news = entry.group.is_some() && outlook.is_news(entry.told.1.aged(cx.now - entry.told.0));
            if entry.pulse.is_due(cx, HEARTBEAT, (orders.clone(), entry.ask.clone(), heads.is_some()), news) {
                entry.told = (cx.now, outlook);
                let brief = Brief { view, orders: orders.clone(), ask: entry.ask.clone(), outlook, horizon, heads };
                cx.send_in(plan.id, peer.into(), RoundMessage::Brief(brief));
            }
            let told = std::mem::replace(&mut entry.draft, self.draft.as_ref().map(|draft| draft.contents.0));
            if let Some(Draft { update, contents: (_, manifest) }) = self.draft.as_ref().filter(|_| told != entry.draft)
            {
                cx.send_in(plan.id, peer.into(), RoundMessage::Draft(manifest.clone()));
                if heirs.contains(&peer) {
                    cx.send_in(plan.id, peer.into(), RoundMessage::Bequest(update.clone()));
                }
            }
        }
    }

    /// Whether to hold the seal back, because it would leave peers two epochs behind (promise 4).
    ///
    /// Any seated peer gets a moment, as one epoch can come hard on the last. The swarm waits longer only when too few
    /// uplinks serve its stragglers, and this strong one is then full too. A peer that is slow by itself sets no pace.
    pub fn awaits_stragglers(&self, cx: &Context, plan: &Plan, uplink: &Uplink) -> bool {
        let lagging: usize = self.counts().map(|counts| counts.lagging.0 as usize).sum();
        // An uplink that has only one peer to send to looks full whichever end is slow.
        let many = lagging + self.register.heads() > 2 && lagging * SERVERS_PER_STRAGGLER >= self.servers;
        let waited = cx.since(self.open_at);
        // A round can have its samples before those who are behind have had the time to say so.
        let unheard = self.age(cx) < HEARTBEAT && self.register.heads() < plan.roster.0.len();
        unheard
            || waited < self.grace && self.counts().any(|counts| counts.lagging.1)
            || waited < STRAGGLER_PATIENCE && many && uplink.is_busy(cx)
    }

    /// Whether it has more followers than its uplink can lead, while one who stands behind it in line has a far better.
    /// That happens in a run's first round, whose roles were dealt before any uplink was measured.
    pub fn is_outclassed(&self, cx: &Context, plan: &Plan) -> bool {
        let uplink = |seat: &Seat| Some(self.entries.get(&plan.contact(*seat).id)?.card.uplink.0);
        let Some(own) = uplink(&self.seat).filter(|&own| own > 0) else { return false };
        let behind = plan.deciders.iter().skip_while(|&&seat| seat != self.seat).filter_map(uplink);
        // Earlier, uplinks are still being measured. Later, a new host would have to gather everything again.
        let timely = self.age(cx) > 2 * SILENCE && self.stage().is_none();
        timely
            && self.entries.len() > cadence::requests_per_s(BytesPerSecond(own)) as usize
            && behind.max() > Some(own.saturating_mul(3))
    }

    /// The highest mark that anyone present has.
    pub fn mark(&self) -> Epoch {
        self.counts().map(|counts| counts.mark).max().unwrap_or_default()
    }

    pub fn offered(&self) -> Samples {
        self.counts().map(|counts| counts.offered).sum()
    }

    pub fn lacks_quorum_for(&self, cx: &Context) -> Duration {
        cx.since(self.quorate_at)
    }

    pub fn age(&self, cx: &Context) -> Duration {
        cx.since(self.since)
    }

    pub fn stage(&self) -> Option<Stage> {
        match self.outlook {
            Outlook::Drafted => Some(Stage::Drafted),
            Outlook::Closing if self.is_proposing() => Some(Stage::Gathered),
            Outlook::Closing => Some(Stage::Uploaded),
            Outlook::Unknown | Outlook::Due { .. } => None,
        }
    }

    pub fn is_proposing(&self) -> bool {
        self.reducer.orders().set.is_some()
    }

    /// The groups' proposers and the deciders.
    pub fn relays(&self, plan: &Plan) -> impl Iterator<Item = Contact> {
        let deciders = plan.decider_ids();
        let relays = self.entries.iter().filter(move |(peer, entry)| entry.group.is_some() || deciders.contains(peer));
        relays.map(|(&peer, _)| peer.into())
    }

    pub fn followers(&self) -> impl Iterator<Item = Contact> {
        self.entries.keys().map(|&peer| peer.into())
    }
}
