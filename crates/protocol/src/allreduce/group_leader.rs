//! The leader of a group's key, who is also the group's proposer. A group is whoever has checked in here.

mod strangers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmstep_tensor::{Hash, Stage};

pub(crate) use self::strangers::Strangers;
use super::allowance::Allowance;
use super::leading::{MAX_ENTRIES, Tenure, Told};
use super::member::ENDING_SILENCE;
use super::outliers::Outliers;
use super::reducer::{REPORT_PATIENCE, Reducer};
use super::round_leader::{Dropouts, few_in_group};
use crate::runtime::context::Context;
use crate::training::quota;
use crate::training::quota::Size;
use crate::types::census::{Census, Standard};
use crate::types::contribution::{Contribution, MAX_CONTRIBUTIONS, MAX_SPANS, SampleSet, sum_has_room};
use crate::types::hubs::MAX_LINKS;
use crate::types::ids::{BytesPerSecond, Contact, Epoch, PeerId, PeerKey, Samples, Seat};
use crate::types::layout::Layout;
use crate::types::norms::{MedianNorm, Norm};
use crate::types::payload::Manifest;
use crate::types::plan::Plan;
use crate::types::progress::{Curve, FIRST_HORIZON, Outlook, Pace};
use crate::types::receipt::{Receipt, ReceiptError, Set, Terms};
use crate::types::roster::PeerInfo;
use crate::types::schedule::{Arrival, Means, Patience, Schedule};
use crate::types::time::{Time, ms};
use crate::types::timing::{HEARTBEAT, SILENCE};
use crate::wire::message::{
    Ask, CheckIn, Churn, Counts, GroupTally, Lagging, Notice, Orders, RoundMessage, Screening, View,
};
use crate::wire::note::{Note, Refusal};

/// The part of its capacity that a leader or a decider has for sums. Most real owners that fell behind were leaders.
const LEFT_BESIDE_A_ROLE: f64 = 0.7;
const MAX_COMPLAINTS: usize = 64;
/// An owner that cannot feed the second round for this long is replaced, as the fault may be its own.
const FEEDING_PATIENCE: Duration = ms(6000);
/// While churn is high, a set gets this long, and the time to send its sum, before a larger one is named.
const NAMING_GAP: Duration = ms(1500);
/// A member that says its upload is about to end is believed for so many head starts, once in a round.
const HEAD_STARTS_AWAITED: u32 = 3;

struct Entry {
    check_in: CheckIn,
    seat: Option<Seat>,
    at: Time,
    /// Whether it has offered anything, even if that was refused. It then offers more only when asked to top up.
    has_cut: bool,
    /// Samples a second, by its last pace in this round. A peer has no pace once it has cut its last contribution.
    rate: Option<f64>,
    means: Option<Means>,
    /// Since when it has said that all it offered is uploaded.
    sent_at: Option<Time>,
    /// Since when it has said so of each contribution. A top-up does not start this again.
    taken_at: BTreeMap<Hash, Time>,
    /// Since when it has said the same of its chunks of the set that it vouches for.
    fed_at: Option<(Hash, Time)>,
    /// Since when it has been unable to feed the second round.
    stuck_at: Option<Time>,
    told: Told<(Orders, Option<Layout>, bool)>,
}

impl Entry {
    /// When all that it has offered should be with the owners. What is overdue is expected to be as late again.
    fn upload_left(&self, cx: &Context) -> Duration {
        let late = self.sent_at.map(|at| cx.since(at).saturating_sub(SILENCE)).unwrap_or_default();
        self.check_in.sending_for.get().saturating_sub(cx.now - self.at) + late
    }
}

/// What has come down from the swarm's key, to be passed on.
pub(crate) struct Word<'a> {
    pub ask: &'a Ask,
    pub dropouts: Dropouts,
    /// How long before an upload ends it may be named.
    pub head_start: Duration,
    /// The size of a group's sum over that of its parts, where chunks are dealt by the owners' capacities too.
    pub shrinkage: Option<f64>,
    /// The least time between two check-ins of a member.
    pub report_gap: Duration,
    pub swarm_layout: Option<&'a Layout>,
    pub outlook: Outlook,
    pub next_outlook: Outlook,
    pub next_schedule: Option<Schedule>,
    /// See [`RoundMessage::Revised`].
    pub revised: Option<Schedule>,
    pub patience: Option<Patience>,
    /// In a swarm of several groups.
    pub standard: Option<&'a Standard>,
    pub median_norm: Option<MedianNorm>,
    pub last_median_norm: Option<MedianNorm>,
    pub outliers: &'a [PeerKey],
    pub working: Option<(Time, u32)>,
    pub mark: Epoch,
    pub copies: Option<(Epoch, u32)>,
    pub preview: Option<Hash>,
    pub draft: Option<&'a (Hash, Manifest)>,
}

pub(crate) struct GroupLeader {
    group: u32,
    tenure: Tenure,
    entries: BTreeMap<PeerId, Entry>,
    /// Every contribution offered here, by id. They are valid for this epoch and share no sample.
    offers: BTreeMap<Hash, (PeerId, Contribution)>,
    samples: SampleSet,
    /// For their spans. An invitation has as many as one machine can offer.
    allowance: Allowance<{ MAX_CONTRIBUTIONS * MAX_SPANS }>,
    reducer: Reducer,
    /// Whether nobody may sum here, as when all who can be dialled wait for their first answer. Nothing can arrive then.
    lacks_owner: bool,
    outliers: Outliers,
    strangers: Strangers,
    /// When each member's upload was first about to end.
    ending_at: BTreeMap<PeerId, Time>,
    /// The offers that every owner has or is about to, but for those that are `excluded` because they are outliers or another group has
    /// them, or for which the sum has no room.
    complete: Vec<Hash>,
    excluded: Vec<Hash>,
    /// For the named set, with its stamp.
    receipt: Option<(Hash, Receipt)>,
    named_at: Time,
    told_late_at: Time,
}

impl GroupLeader {
    pub fn new(cx: &Context, group: u32, seat: Seat, failed: &[Seat], layout: Option<&Layout>) -> Self {
        Self {
            group,
            tenure: Tenure::new(cx.now, failed),
            entries: BTreeMap::new(),
            offers: BTreeMap::new(),
            samples: SampleSet::default(),
            allowance: Allowance::default(),
            reducer: Reducer::new(seat, layout),
            lacks_owner: false,
            outliers: Outliers::new(&cx.charter),
            strangers: Strangers::default(),
            ending_at: BTreeMap::new(),
            complete: Vec::new(),
            excluded: Vec::new(),
            receipt: None,
            named_at: cx.now,
            told_late_at: cx.now,
        }
    }

    pub fn on_check_in(&mut self, cx: &mut Context, plan: &Plan, terms: Terms, from: PeerId, mut check_in: CheckIn) {
        let entry = &check_in.entry;
        if entry.offered.len() > MAX_CONTRIBUTIONS
            || !cx.is_own(from, &entry.info)
            || entry.links.len() > MAX_LINKS
            || check_in.group != self.group
        {
            return cx.refuse(Some(from), Refusal::Malformed);
        }
        if self.entries.len() >= MAX_ENTRIES && !self.entries.contains_key(&from) {
            return;
        }
        self.strangers.believe(cx, plan, &mut check_in);
        let entry = &mut check_in.entry;
        for complaints in [&mut entry.stuck_in_group, &mut entry.stuck_in_swarm] {
            complaints.truncate(MAX_COMPLAINTS);
            complaints.shrink_to_fit();
        }
        // Nobody skips to such a mark, so its peer can never take part.
        if entry.mark > cx.anchors.newest().epoch_limit().max(terms.epoch) {
            (entry.ready, entry.mark) = (false, Epoch(0));
        }
        let seat = plan.seat_of(from).filter(|_| entry.seated);
        let (holding, mut offered) = (entry.holding.take(), std::mem::take(&mut entry.offered));
        let has_cut = !offered.is_empty();
        let fed = holding.as_ref().and_then(|holding| Some(holding.voucher.as_ref()?.set)).filter(|_| check_in.has_fed);
        let mut ids = BTreeSet::new();
        if let Some(seat) = seat {
            self.tenure.on_report(seat);
            self.reducer.on_holding(cx, from, seat, holding);
            let mut norms = entry.norms.offered.iter().copied();
            offered.retain(|contribution| {
                let (id, norm) = (contribution.id(), norms.next().flatten());
                let is_admitted = self.admit(cx, terms, &entry.info, id, contribution);
                if is_admitted {
                    self.outliers.enter(id, from.key, norm.unwrap_or(Norm::ZERO));
                }
                is_admitted && ids.insert(id)
            });
            offered.shrink_to_fit();
            entry.offered = offered;
        }
        entry.norms.offered = Vec::new();
        let (done, stuck) = (check_in.sending_for.get().is_zero(), !check_in.entry.stuck_in_swarm.is_empty());
        let before = self.entries.remove(&from);
        let since = |holds: bool, at: Option<Time>| holds.then(|| at.unwrap_or(cx.now));
        let sent_at =
            since(done && !check_in.entry.offered.is_empty(), before.as_ref().and_then(|entry| entry.sent_at));
        let stuck_at = since(stuck, before.as_ref().and_then(|entry| entry.stuck_at));
        let fed_at = before.as_ref().and_then(|entry| entry.fed_at).filter(|(set, _)| Some(*set) == fed);
        let fed_at = fed_at.or(fed.map(|set| (set, cx.now)));
        let mut taken_at = before.as_ref().map(|entry| entry.taken_at.clone()).unwrap_or_default();
        // With nothing new to send, one that is not done is sending again.
        let is_resending = !done && taken_at.len() >= ids.len();
        taken_at.retain(|id, at| !is_resending && ids.contains(id) && *at > self.reducer.dealt_at());
        ids.into_iter().filter(|_| done).for_each(|id| _ = taken_at.entry(id).or_insert(cx.now));
        let rate = check_in.pace.map(Pace::rate).or(before.as_ref().and_then(|entry| entry.rate));
        let means = before.as_ref().and_then(|entry| entry.means);
        let told = before.map(|entry| entry.told).unwrap_or_default();
        self.entries.insert(
            from,
            Entry { check_in, seat, at: cx.now, has_cut, rate, means, sent_at, taken_at, fed_at, stuck_at, told },
        );
    }

    pub fn on_means(&mut self, from: PeerId, means: Means) {
        self.entries.get_mut(&from).into_iter().for_each(|entry| entry.means = Some(means));
    }

    /// Those of the members on whom the swarm can count.
    pub fn means(&self) -> impl Iterator<Item = Means> {
        let sound = self.entries.values().filter(|it| it.seat.is_some() && !self.outliers.expects(&it.check_in.entry));
        sound.filter_map(|entry| {
            let means = entry.means?;
            Some(Means { rate: self.strangers.rate_of(entry.info(), means.rate.into())? as f32, ..means })
        })
    }

    /// Whether a contribution may count here.
    fn admit(
        &mut self,
        cx: &mut Context,
        terms: Terms,
        member: &PeerInfo,
        id: Hash,
        contribution: &Contribution,
    ) -> bool {
        let from = member.contact.id;
        if self.offers.contains_key(&id) {
            return true;
        }
        let before = self.offers.values().filter(|(contributor, _)| *contributor == from);
        let spans = before.clone().map(|(_, offer)| offer.spans.len()).sum::<usize>() + contribution.spans.len();
        if !self.strangers.allow(member, before.clone().map(|(_, offer)| offer.samples()).sum(), contribution) {
            cx.refuse(Some(from), Refusal::NotDealt);
            self.strangers.on_default(cx, member.clone());
            return false;
        }
        let is_own = contribution.contributor == from.key;
        if !is_own || before.count() >= MAX_CONTRIBUTIONS || !self.allowance.set(cx, from, spans) {
            cx.refuse(Some(from), Refusal::Malformed);
            return false;
        }
        if let Err(error) =
            contribution.check(terms.epoch, terms.bases).and_then(|()| self.samples.insert(contribution))
        {
            cx.refuse(Some(from), ReceiptError::from(error));
            return false;
        }
        self.offers.insert(id, (from, contribution.clone()));
        self.strangers.enter(id, member);
        self.reducer.fix();
        true
    }

    pub fn advance(&mut self, cx: &mut Context, plan: &Plan, view: View, word: &Word) {
        self.entries.retain(|&peer, entry| cx.is_present(peer, entry.at));
        let candidates = self.candidates(cx, plan);
        // With no candidate the chunks fall to this peer.
        self.lacks_owner =
            candidates.is_empty() && self.entries.get(&cx.me.id).is_some_and(|own| own.info().started.is_some());
        // To dismiss an owner would have every member send those chunks again, and some members have gone.
        let owners = self.reducer.fixed_owners();
        let kept = candidates.iter().filter(|(seat, _)| owners.contains(seat)).count();
        let few = match word.dropouts.churn {
            Churn::Low | Churn::High => candidates.len(),
            Churn::FewOwners => {
                let uplinks = candidates.iter().map(|&(seat, uplink)| uplink.max(plan.info(seat).uplink));
                let members = plan.groups[self.group as usize].seats.len() as u64;
                few_in_group(uplinks, members * cx.charter.bytes(Stage::Contribution))
            }
        };
        self.reducer.set_churn(word.dropouts.churn, kept.max(few));
        self.await_uploads(cx, word);
        self.watch_strangers(cx, word);
        let fed = self.entries.values().filter(|entry| entry.fed_at.is_some() && cx.is_heavy());
        self.reducer.done = fed.filter_map(|entry| entry.seat).collect();
        self.bar_stuck_owners(cx, plan);
        self.bar_silent_owners(cx, plan);
        self.reducer.bar_barren(|seat| word.ask.exclude.contains(&Hash(plan.contact(seat).id.key.0)));
        self.reducer.bar_overdue(cx, plan, |_, _| Duration::ZERO);
        let limit = |seat, uplink| {
            let has_role = plan.contact(seat).id == cx.me.id || plan.deciders.contains(&seat);
            let left = if has_role { LEFT_BESIDE_A_ROLE } else { 1.0 };
            word.shrinkage.map_or(uplink, |it| plan.info(seat).capacity.limit(uplink, it * left))
        };
        for (seat, failing) in self.reducer.staff_limited(cx, candidates, limit) {
            cx.note(Note::Replaced { second_round: false, owner: plan.contact(seat).id.key, failing });
        }
        let seated = self.entries.iter().filter(|(_, entry)| entry.seat.is_some());
        self.outliers.judge(cx, seated.map(|(peer, entry)| (peer.key, entry.check_in.entry.norms.past)), word);
        self.reduce(cx, word);
        // One that was given chunks in the middle of a sum is late through no fault of its own.
        if word.shrinkage.is_some() && self.reducer.dealt_at() < self.named_at {
            self.tell_late_owners(cx, plan);
        }
        self.notify(cx, plan, view, word);
    }

    /// Has the owners that hold the sum up claim a smaller capacity, a few times a second.
    fn tell_late_owners(&mut self, cx: &mut Context, plan: &Plan) {
        let late = self.reducer.late_owners(cx).filter(|_| cx.now - self.told_late_at >= HEARTBEAT / 4);
        let Some((owners, time)) = late else { return };
        self.told_late_at = cx.now;
        for seat in owners {
            cx.send_in(plan.id, plan.contact(seat), RoundMessage::Late(time.into()));
        }
    }

    /// Counts on the uploads that will end within the head start.
    fn await_uploads(&mut self, cx: &Context, &Word { head_start, report_gap, .. }: &Word) {
        let mut awaited = Vec::new();
        for (&id, (contributor, _)) in &self.offers {
            let Some(entry) = self.entries.get(contributor).filter(|it| self.strangers.counts_on(it.info())) else {
                continue;
            };
            // To take one back costs a whole sum, so it may fall behind by that long.
            let allowed = if self.ending_at.contains_key(contributor) { 2 * head_start } else { head_start };
            // The link that holds an evicted owner's word up holds its parts up too.
            let is_evicted = entry.seat.is_some_and(|seat| self.reducer.has_barred(seat));
            let held_up = if is_evicted { Duration::ZERO } else { cx.inbound_head_of_line(*contributor) };
            let patience = ENDING_SILENCE + report_gap + held_up;
            if entry.upload_left(cx) < allowed
                && (entry.sent_at.is_some() || cx.since(entry.at) < patience)
                && cx.now - *self.ending_at.entry(*contributor).or_insert(cx.now) < HEAD_STARTS_AWAITED * head_start
            {
                awaited.push(id);
            }
        }
        self.reducer.await_only(awaited);
    }

    /// Names what is complete if the swarm asks for more than is named, and makes a receipt once that is summed.
    fn reduce(&mut self, cx: &mut Context, word: &Word) {
        let (ask, churn) = (word.ask, word.dropouts.churn);
        self.excluded.clone_from(&ask.exclude);
        self.excluded.extend(self.outliers.contributions());
        let may_name = |id: &Hash| !self.excluded.contains(id) && self.reducer.may_name(*id);
        let trusted = self.offers.iter().filter(|(id, _)| !self.strangers.has(id) && may_name(id));
        let unfit = self.unfit_beside(trusted.map(|(_, (_, offer))| offer.amount()));
        let waits = unfit.is_none();
        for id in unfit.into_iter().flatten() {
            self.excluded.push(id);
            self.strangers.on_failed(cx, &id);
        }
        let counts =
            |id: &Hash| !(self.excluded.contains(id) || waits && self.strangers.has(id)) && self.reducer.may_name(*id);
        let (mut samples, mut spans) = (Samples(0), 0);
        self.complete.clear();
        for (&id, (_, offer)) in self.offers.iter().filter(|(id, _)| counts(id)) {
            if sum_has_room(samples, spans + offer.spans.len(), cx.charter.target) {
                (samples, spans) = (samples + offer.samples(), spans + offer.spans.len());
                self.complete.push(id);
            }
        }
        if self.named().iter().any(|id| self.excluded.contains(id)) {
            self.reducer.name(None);
        }
        let named = self.samples_in(self.named());
        let gap = NAMING_GAP + self.reducer.time_to_send(cx.charter.bytes(Stage::GroupSum));
        let is_recent = churn != Churn::Low && named > Samples(0) && cx.now - self.named_at < gap;
        let wanted = ask.samples.min(cx.charter.target);
        if named < wanted && named < self.samples_in(&self.complete) && !is_recent {
            self.named_at = cx.now;
            let inputs = self.without_surplus(cx, self.worth_waiting_for(cx, word.patience, wanted), wanted);
            self.reducer.name(Some(Set { inputs: self.with_yardsticks(inputs), divisor: None }));
        }
        let set = self.reducer.set().map(Set::id);
        self.receipt.take_if(|(_, receipt)| receipt.vouchers.first().map(|voucher| voucher.set) != set);
        // A receipt says whose parts the second round takes, so it is made anew when an owner has been replaced.
        if let Some((vouchers, _)) = self.reducer.vouchers(cx)
            && self.receipt.as_ref().is_none_or(|(_, receipt)| receipt.vouchers != vouchers)
        {
            let contributions = self.named().iter().map(|id| self.offers[id].1.clone()).collect();
            let receipt = Receipt { contributions, vouchers };
            self.receipt = Some((receipt.stamp(), receipt));
        }
    }

    /// The complete contributions, less those whose uploads would end too late for what they add.
    fn worth_waiting_for(&self, cx: &Context, patience: Option<Patience>, wanted: Samples) -> Vec<Hash> {
        let arrival = |id: &Hash| {
            let (peer, contribution) = &self.offers[id];
            let sender = self.entries.get(peer).filter(|_| !self.reducer.is_complete(*id));
            let within = sender.map_or(Duration::ZERO, |entry| entry.upload_left(cx));
            Arrival::of(contribution, within)
        };
        let arrivals = Vec::from_iter(self.complete.iter().map(arrival));
        let cutoff = patience.map_or(Duration::MAX, |patience| patience.cutoff(arrivals.clone(), wanted));
        self.complete.iter().zip(arrivals).filter(|(_, it)| it.within <= cutoff).map(|(&id, _)| id).collect()
    }

    /// These contributions, less those that are not needed. Top-ups go first, and others as their ids fall.
    fn without_surplus(&self, cx: &Context, mut ids: Vec<Hash>, wanted: Samples) -> Vec<Hash> {
        let describe = |&id: &Hash| {
            let (peer, contribution) = &self.offers[&id];
            let check_in = self.entries.get(peer).map(|entry| &entry.check_in);
            let place = check_in.and_then(|it| it.entry.offered.iter().position(|offer| offer == contribution));
            // From half of its contributions on, a peer's pace may give a whole contribution as one batch.
            let check_in = check_in.filter(|it| 2 * it.entry.offered.len() < MAX_CONTRIBUTIONS);
            let batch = check_in.and_then(|it| it.pace).filter(|_| place == Some(0)).map_or(0, |pace| pace.batch);
            (place, id, contribution.effective_samples(), Samples(batch.into()))
        };
        let mut inputs: Vec<_> = ids.iter().map(describe).collect();
        inputs.sort_unstable();
        let size = |&(_, _, samples, batch): &(Option<usize>, Hash, Samples, Samples)| Size { samples, batch };
        match cx.charter.model.local_steps() {
            Some(_) => quota::trim_movements(&mut inputs, wanted, size, |it| (self.offers[&it.1].0, it.0)),
            None => quota::trim(&mut inputs, wanted, size),
        }
        ids.retain(|id| inputs.iter().any(|(_, kept, ..)| kept == id));
        ids
    }

    /// Suspects an owner that most of those who are sending cannot feed, or else one that cannot feed the second round.
    fn bar_stuck_owners(&mut self, cx: &Context, plan: &Plan) {
        let mut complaints = BTreeMap::<Seat, usize>::new();
        let senders = self.trusted().filter(|entry| !entry.check_in.entry.offered.is_empty());
        let owners = self.reducer.owners();
        for entry in senders.clone() {
            // One who complains of most owners has a fault of its own.
            let stuck = &entry.check_in.entry.stuck_in_group;
            if stuck.len() <= owners.len().div_ceil(2) {
                stuck.iter().for_each(|&seat| *complaints.entry(seat).or_default() += 1);
            }
        }
        let enough = senders.count().div_ceil(2).min(3);
        let blamed = complaints.into_iter().filter(|(seat, count)| *count >= enough && owners.contains(seat));
        let worst = blamed.max_by_key(|(_, count)| *count).map(|(seat, _)| seat);
        let failing =
            self.entries.values().filter(|entry| entry.stuck_at.is_some_and(|at| cx.since(at) > FEEDING_PATIENCE));
        let failing = failing.filter_map(|entry| entry.seat).find(|seat| owners.contains(seat));
        // Few can reach a stand-in, and nobody could take its place.
        self.reducer.suspect(cx, worst.or(failing).filter(|&seat| plan.serves_group(seat)));
    }

    /// Bars an owner that does not report what half of those who have finished sending say it has taken. They are counted
    /// by invitation. If fewer miss their parts, the others can make up the target.
    fn bar_silent_owners(&mut self, cx: &Context, plan: &Plan) {
        let (mut senders, mut accusers) = (BTreeSet::new(), BTreeMap::<Seat, BTreeSet<_>>::new());
        for entry in self.trusted().filter(|entry| entry.sent_at.is_some()) {
            let invitation = entry.check_in.entry.info.invitation;
            senders.insert(invitation);
            let is_due = |at: Time| at > self.reducer.dealt_at() && entry.at - at > REPORT_PATIENCE;
            for (&id, &at) in entry.taken_at.iter().filter(|(_, at)| is_due(**at)) {
                for owner in self.reducer.lacking(cx, plan, id, entry.at - at) {
                    accusers.entry(owner).or_default().insert(invitation);
                }
            }
        }
        for (owner, accusers) in accusers.into_iter().filter(|(_, accusers)| 2 * accusers.len() >= senders.len()) {
            self.reducer.bar_silent(plan, owner, &accusers);
        }
    }

    /// See [`GroupTally::is_delivered`].
    fn is_delivered(&self) -> bool {
        let Some(receipt) = self.receipt() else { return false };
        receipt.vouchers.iter().all(|voucher| {
            let mut lives = self.entries.iter().filter(|(peer, _)| peer.key == voucher.owner);
            lives.any(|(_, it)| it.fed_at.is_some_and(|(set, at)| set == voucher.set && it.at - at > REPORT_PATIENCE))
        })
    }

    /// Whether the members still reach a hub. Once parts are under way, it is cheaper to do without those of a few.
    fn is_reached(&self, hub: Seat) -> bool {
        let others = self.entries.values().filter(|entry| entry.seat.is_some_and(|seat| seat != hub));
        let hidden = others.map(|entry| &entry.check_in.entry).filter(|entry| entry.info.contact.address.is_none());
        let tolerated = if self.reducer.fixed_owners().contains(&hub) { hidden.clone().count() / 8 } else { 0 };
        hidden.filter(|entry| !entry.links.contains(&hub)).count() <= tolerated
    }

    /// The members that everyone can reach.
    fn candidates(&self, cx: &Context, plan: &Plan) -> Vec<(Seat, BytesPerSecond)> {
        let candidate = |&seat: &Seat| {
            let entry = self.entries.get(&plan.contact(seat).id).filter(|entry| entry.seat.is_some());
            let reported = entry.map(|entry| (&entry.check_in.entry.info, entry.check_in.entry.may_own));
            self.tenure.candidate(cx, plan, seat, reported).filter(|_| entry.is_some() || self.reducer.presumes(seat))
        };
        let seats = plan.groups[self.group as usize].seats.iter();
        let is_open = |seat| plan.info(seat).is_server() || plan.is_hub(seat) && self.is_reached(seat);
        let mut candidates: Vec<_> = seats.filter(|&&seat| is_open(seat)).filter_map(candidate).collect();
        if candidates.is_empty() {
            let able = self.entries.values().filter(|entry| entry.check_in.entry.may_own);
            // The leader may have no samples of its own.
            let trains = |entry: &Entry| entry.has_cut || entry.check_in.pace.is_some();
            let any_trains = able.clone().any(trains);
            let able = able.filter(|entry| trains(entry) || !any_trains);
            let able = able.filter_map(|entry| Some((entry.seat?, &entry.check_in.entry.info)));
            let is_unable = self.entries.get(&cx.me.id).is_some_and(|own| !own.check_in.entry.may_own);
            candidates.extend(self.tenure.stand_in(cx, is_unable, able));
        }
        candidates
    }

    /// Those who lack the state, and could have it from the strong members that cannot be dialled.
    fn dialable_newcomers(&self) -> Vec<Contact> {
        let behind = self.entries.values().map(|entry| &entry.check_in.entry).filter(|entry| !entry.ready);
        let dialable = behind.map(|entry| entry.info.contact).filter(|contact| contact.address.is_some());
        dialable.take(Notice::MAX_NEWCOMERS).collect()
    }

    fn notify(&mut self, cx: &mut Context, plan: &Plan, view: View, word: &Word) {
        let newcomers = if cx.one_state { self.dialable_newcomers() } else { Vec::new() };
        let strong = plan.strong_uplink(self.group);
        let rate = |entry: &Entry| {
            self.strangers.rate_of(entry.info(), entry.rate.filter(|_| !self.outliers.expects(&entry.check_in.entry))?)
        };
        let total_rate: f64 = self.entries.values().filter_map(rate).sum();
        let is_closing = matches!(word.outlook, Outlook::Closing | Outlook::Drafted);
        let mut outliers = if is_closing { [&self.outlying_peers()[..], word.outliers].concat() } else { Vec::new() };
        outliers.sort_unstable();
        outliers.dedup();
        // Shares that were dealt before all had checked in would be too large.
        let has_all = self.seated() >= plan.groups[self.group as usize].seats.len() || !self.tenure.is_early(cx);
        let dealt = Some(word.ask.samples.min(cx.charter.target)).filter(|&wanted| has_all && wanted > Samples(0));
        for (&peer, entry) in &mut self.entries {
            let info = &entry.check_in.entry.info;
            let is_spare = info.contact.address.is_none() && info.uplink.0 >= strong;
            let owns = entry.seat.is_some_and(|seat| self.reducer.is_owner(seat));
            let Some(orders) = self.reducer.orders(owns) else { return };
            let swarm_layout = word.swarm_layout.filter(|_| owns).cloned();
            let gist = (orders.clone(), swarm_layout.clone(), word.working.is_some());
            if entry.told.is_due(cx, gist, word.outlook, entry.seat.is_some()) {
                let working = word.working.map(|(at, heads)| ((cx.now - at).into(), heads));
                let newcomers = if is_spare { newcomers.clone() } else { Vec::new() };
                let mut outliers = outliers.clone();
                outliers.sort_by_key(|key| *key != peer.key);
                outliers.truncate(Notice::MAX_OUTLIERS);
                let notice = Notice {
                    view,
                    orders,
                    dropout: word.dropouts.recent(cx.now),
                    swarm_layout,
                    outlook: word.outlook,
                    next_outlook: word.next_outlook,
                    share: dealt.zip(rate(entry)).map(|(all, rate)| quota::share(all, rate, total_rate)),
                    working,
                    mark: word.mark,
                    copies: word.copies,
                    screening: self
                        .outliers
                        .median()
                        .filter(|_| is_closing)
                        .map(|median| Screening { median, outliers }),
                    newcomers,
                };
                if let Some(schedule) = word.revised {
                    cx.send_in(plan.id, peer.into(), RoundMessage::Revised(schedule));
                }
                if let Some(schedule) = word.next_schedule {
                    cx.send_in(plan.id, peer.into(), RoundMessage::Schedule(schedule));
                }
                cx.send_in(plan.id, peer.into(), RoundMessage::Notice(notice));
            }
            if let Some(preview) = entry.told.new_preview(word.preview.filter(|_| entry.seat.is_some())) {
                cx.send_in(plan.id, peer.into(), preview);
            }
            if let Some((root, manifest)) = word.draft
                && entry.seat.is_some()
                && entry.told.is_new_draft(Some(*root))
            {
                cx.send_in(plan.id, peer.into(), RoundMessage::Draft(manifest.clone()));
            }
        }
    }

    /// The pace on which the swarm can count.
    fn pace_of(&self, entry: &Entry) -> Option<Pace> {
        entry.check_in.pace.filter(|_| !self.outliers.expects(&entry.check_in.entry))
    }

    fn outlying_peers(&self) -> Vec<PeerKey> {
        let peers: BTreeSet<PeerKey> = self.outliers.contributions().map(|id| self.offers[&id].0.key).collect();
        peers.into_iter().collect()
    }

    fn named(&self) -> &[Hash] {
        self.reducer.set().map_or(&[], |set| &set.inputs)
    }

    fn samples_in(&self, ids: &[Hash]) -> Samples {
        ids.iter().map(|id| self.offers[id].1.samples()).sum()
    }

    pub fn counts(&self) -> Counts {
        let entries = self.entries.values().map(|entry| &entry.check_in.entry);
        let lagging = entries.clone().filter(|entry| entry.lag.is_some());
        let lagging = lagging.map(|entry| Lagging {
            lag: entry.lag,
            is_seated: (entry.seated || entry.ready) && !entry.info.is_stranger(),
        });
        let stuck: BTreeSet<Seat> = entries.clone().flat_map(|entry| entry.stuck_in_swarm.iter().copied()).collect();
        Counts {
            offered: Samples(
                self.samples.count().0 - self.samples_in(&Vec::from_iter(self.outliers.contributions())).0,
            ),
            complete: self.samples_in(&self.complete),
            named: self.samples_in(self.named()),
            receipt: self.receipt.as_ref().map(|(id, _)| *id),
            lagging: Lagging::of(lagging),
            unfit: self.entries.values().filter(|it| !it.check_in.entry.ready).filter_map(|it| it.seat).collect(),
            outliers: self.outlying_peers().into_iter().take(Notice::MAX_OUTLIERS).collect(),
            mark: entries.map(|entry| entry.mark).max().unwrap_or_default(),
            stuck: stuck.into_iter().take(MAX_COMPLAINTS).collect(),
        }
    }

    /// The members that are fit for the next roster, each with whether it is seated.
    pub fn roll(&self) -> impl Iterator<Item = (&PeerInfo, bool)> {
        let ready = self.entries.values().filter(|entry| entry.check_in.entry.ready);
        self.absent_defaulters().map(|info| (info, true)).chain(ready.map(|entry| (entry.info(), entry.seat.is_some())))
    }

    /// See [`GroupTally::links`].
    pub fn links(&self) -> Vec<Vec<Seat>> {
        let links = self.roll().map(|(info, _)| self.entries.get(&info.contact.id));
        let links = links.map(|entry| entry.map_or(Vec::new(), |entry| entry.check_in.entry.links.clone()));
        Some(Vec::from_iter(links)).filter(|all| all.iter().any(|links| !links.is_empty())).unwrap_or_default()
    }

    /// How many members can be forecast.
    pub fn paces(&self) -> usize {
        self.entries.values().filter_map(|entry| self.pace_of(entry)).count()
    }

    /// The group's totals, without its roll and its receipt.
    pub fn tally(&self, cx: &Context, horizon: Duration) -> GroupTally {
        let arrived = Vec::from_iter(self.complete.iter().copied().filter(|&id| self.reducer.is_complete(id)));
        let (mut first, mut extra) = (vec![(Duration::ZERO, self.samples_in(&arrived))], Vec::new());
        let (strangers, trusted_in) = (&self.strangers, self.first_trusted_in(cx));
        let under_way = self.offers.iter().filter(|(id, _)| !arrived.contains(id) && !self.excluded.contains(id));
        for (id, (contributor, contribution)) in under_way {
            // It waits only for a trusted contribution, which is cut by this forecast.
            if strangers.has(id) && self.reducer.is_complete(*id) {
                first.extend(trusted_in.map(|at| (at, contribution.samples())));
                continue;
            }
            let sending = |entry: &&Entry| entry.check_in.entry.offered.contains(contribution);
            let Some(entry) = self.entries.get(contributor).filter(sending) else { continue };
            let arrival = (entry.upload_left(cx), contribution.samples());
            first.extend(strangers.count((entry.info(), Samples(0)), trusted_in, [arrival]));
        }
        let mut next = Vec::new();
        for entry in self.entries.values().filter(|entry| entry.seat.is_some()) {
            let next_pace = self.pace_of(entry).and(entry.check_in.next_pace);
            let arrivals = next_pace.iter().flat_map(|pace| pace.arrivals(cx.now - entry.at, FIRST_HORIZON));
            next.extend(strangers.count((entry.info(), Samples(0)), trusted_in.map(|_| Duration::ZERO), arrivals));
            let curve = if entry.has_cut { &mut extra } else { &mut first };
            let arrivals = self.pace_of(entry).into_iter().flat_map(|pace| pace.arrivals(cx.now - entry.at, horizon));
            curve.extend(strangers.count((entry.info(), entry.offered()), trusted_in, arrivals));
        }
        if self.lacks_owner {
            (first, extra) = Default::default();
        }
        GroupTally {
            counts: self.counts(),
            first: Curve::of(first),
            extra: Curve::of(extra),
            next: Curve::of(next),
            median_norm: self.outliers.own_median,
            is_delivered: self.is_delivered(),
            roll: None,
            links: Vec::new(),
            receipt: None,
        }
    }

    pub fn census(&self) -> &Census {
        &self.outliers.census
    }

    pub fn receipt(&self) -> Option<&Receipt> {
        self.receipt.as_ref().map(|(_, receipt)| receipt)
    }

    pub fn is_proposing(&self) -> bool {
        self.reducer.set().is_some() && self.receipt.is_none()
    }

    pub fn seated(&self) -> usize {
        self.entries.values().filter(|entry| entry.seat.is_some()).count()
    }

    pub fn key(&self, plan: &Plan) -> Hash {
        plan.groups[self.group as usize].key
    }

    /// The members that have the newest state and cannot be dialled.
    pub fn hidden_donors(&self) -> impl Iterator<Item = Contact> {
        let current =
            self.entries.values().map(|entry| &entry.check_in.entry).filter(|it| it.ready && it.lag.is_none());
        current.map(|entry| entry.info.contact).filter(|contact| contact.address.is_none())
    }

    pub fn followers(&self) -> impl Iterator<Item = Contact> {
        self.entries.keys().map(|&peer| peer.into())
    }
}
