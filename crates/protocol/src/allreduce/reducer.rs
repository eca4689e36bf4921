//! A proposer's side of one sum, the same in a group and in the second round: keeps every chunk with a live owner,
//! names the set, and gathers the vouchers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmstep_tensor::{Format, Hash, Stage};

use super::allowance::Allowance;
use super::eviction::{Candidates, Eviction};
use crate::runtime::context::Context;
use crate::types::ids::{BytesPerSecond, InvitationId, PeerId, Seat};
use crate::types::layout::{Layout, SliceId};
use crate::types::payload::Manifest;
use crate::types::plan::Plan;
use crate::types::receipt;
use crate::types::receipt::{ReceiptError, Set, Voucher};
use crate::types::time::Time;
use crate::types::timing::{HEARTBEAT, SILENCE, work_patience};
use crate::wire::message::{Churn, Holding, Orders};
use crate::wire::note::Refusal;
use crate::wire::reason::Failing;

/// The most inputs that an owner may report.
const MAX_HELD: usize = 1 << 16;
/// An owner has this long to report an input, from when its senders say that all of it was taken.
pub(crate) const REPORT_PATIENCE: Duration = SILENCE.saturating_mul(2);

#[cfg_attr(test, derive(Clone, Debug))]
pub(crate) struct Reducer {
    /// The proposer's own.
    seat: Seat,
    /// `None` until the chunks are first dealt.
    layout: Option<Layout>,
    /// Each owner's chunks, and those among whom they were dealt, as of the last [`staff`](Self::staff).
    slices: BTreeMap<Seat, SliceId>,
    candidates: Vec<(Seat, BytesPerSecond)>,
    /// Whether parts may be under way, so that a chunk must stay where it is unless its owner fails.
    fixed: bool,
    /// Whether the chunks are to be dealt again even among the same candidates.
    is_stale: bool,
    eviction: Eviction,
    churn: Churn,
    /// How many own chunks under [`Churn::FewOwners`].
    few: usize,
    set: Option<Set>,
    /// The inputs that are about to be complete.
    awaited: Vec<Hash>,
    /// The owners whose chunks of the set's sum have all been taken. Nobody waits for their uplinks.
    pub done: Vec<Seat>,
    holdings: BTreeMap<Seat, Holding>,
    /// For the inputs in those.
    allowance: Allowance<{ 4 * MAX_HELD }>,
    /// Since when some owners have vouched for the set, and others have not.
    uneven_since: Option<Time>,
    /// Since when three in four have.
    mostly_since: Option<Time>,
    /// When a chunk last moved. What senders said before then was of other owners.
    dealt_at: Time,
}

impl Reducer {
    /// Begins with the layout of the proposer before, if there was one, so that no part need be sent again.
    pub fn new(seat: Seat, inherited: Option<&Layout>) -> Self {
        Self {
            seat,
            layout: inherited.cloned(),
            slices: BTreeMap::new(),
            candidates: Vec::new(),
            fixed: inherited.is_some(),
            is_stale: false,
            eviction: Eviction::default(),
            churn: Churn::Low,
            few: 0,
            set: None,
            awaited: Vec::new(),
            done: Vec::new(),
            holdings: BTreeMap::new(),
            allowance: Allowance::default(),
            uneven_since: None,
            mostly_since: None,
            dealt_at: Time::default(),
        }
    }

    pub fn layout(&self) -> Option<&Layout> {
        self.layout.as_ref()
    }

    pub fn owners(&self) -> BTreeSet<Seat> {
        self.slices.keys().copied().collect()
    }

    pub fn is_owner(&self, seat: Seat) -> bool {
        self.slices.contains_key(&seat)
    }

    pub fn has_barred(&self, seat: Seat) -> bool {
        self.eviction.failing_of(seat).is_some()
    }

    #[cfg(test)]
    pub fn inputs_held(&self) -> usize {
        self.holdings.values().map(|holding| holding.inputs.len()).sum()
    }

    pub fn dealt_at(&self) -> Time {
        self.dealt_at
    }

    /// The named set.
    pub fn set(&self) -> Option<&Set> {
        self.set.as_ref()
    }

    /// What to tell a follower. The set is long, and of use only to one who `owns`.
    pub fn orders(&self, owns: bool) -> Option<Orders> {
        Some(Orders { layout: self.layout.clone()?, set: self.set().filter(|_| owns).cloned(), churn: self.churn })
    }

    /// From now on, a chunk moves only if its owner fails.
    pub fn fix(&mut self) {
        self.fixed = true;
    }

    /// Has the chunks dealt again, since more is known of the candidates.
    pub fn deal_again(&mut self) {
        self.is_stale = true;
    }

    /// Tells it of the round's churn, and how many are `few` owners.
    pub fn set_churn(&mut self, churn: Churn, few: usize) {
        (self.churn, self.few) = (churn, few);
    }

    /// Whether to count on a seat that has not reported to a new leader. While churn is high, too many never will.
    pub fn presumes(&self, seat: Seat) -> bool {
        self.churn != Churn::FewOwners || self.owners().contains(&seat)
    }

    /// How long its owners take to send so many bytes between them.
    pub fn time_to_send(&self, bytes: u64) -> Duration {
        let owners = self.candidates.iter().filter(|(seat, _)| self.is_owner(*seat));
        let speed = owners.fold(0u32, |sum, (_, uplink)| sum.saturating_add(uplink.0));
        if speed == 0 { Duration::ZERO } else { BytesPerSecond(speed).time_for(bytes) }
    }

    /// Keeps the few strongest candidates, and before them its fixed owners.
    fn keep_few(&self, candidates: &mut Vec<(Seat, BytesPerSecond)>) {
        let owners = self.fixed_owners();
        let rank = |seat: Seat| (owners.contains(&seat), self.eviction.best_speed(seat));
        candidates.sort_by_key(|&(seat, _)| std::cmp::Reverse(rank(seat)));
        candidates.truncate(self.few);
        candidates.sort_unstable();
    }

    /// The owners to whom parts may be under way.
    pub fn fixed_owners(&self) -> BTreeSet<Seat> {
        if self.fixed { self.owners() } else { BTreeSet::new() }
    }

    pub fn on_holding(&mut self, cx: &mut Context, from: PeerId, seat: Seat, holding: Option<Holding>) {
        let fits =
            |holding: &Holding| holding.inputs.len() <= MAX_HELD && self.allowance.set(cx, from, holding.inputs.len());
        let Some(holding) = holding.filter(fits) else {
            self.holdings.remove(&seat);
            return;
        };
        let known = self
            .holdings
            .get(&seat)
            .is_some_and(|before| (before.slice, &before.voucher) == (holding.slice, &holding.voucher));
        let forged = |voucher: &Voucher| {
            let chunks: Vec<u32> = voucher.sums.iter().map(|(index, _)| *index).collect();
            let fits =
                chunks.len() <= cx.charter.model.gradient_chunks() as usize && SliceId::of(&chunks) == holding.slice;
            !fits || voucher.owner != from.key || !voucher.is_signed(&*cx.signer)
        };
        if !known && holding.voucher.as_ref().is_some_and(forged) {
            self.eviction.bar(seat, Failing::Forged);
            return cx.refuse(Some(from), Refusal::Receipt(ReceiptError::Unsigned));
        }
        self.holdings.insert(seat, holding);
    }

    /// Deals the chunks among `candidates`, or to the proposer if there are none. A named set lapses as soon as an owner
    /// lacks an input that is not awaited. Gives the failing of each owner that is replaced in mid-round.
    pub fn staff(&mut self, cx: &Context, candidates: Vec<(Seat, BytesPerSecond)>) -> Vec<(Seat, Failing)> {
        self.staff_limited(cx, candidates, |_, uplink| uplink)
    }

    /// The same, where each candidate has a use for only so much of its uplink.
    pub fn staff_limited(
        &mut self,
        cx: &Context,
        candidates: Vec<(Seat, BytesPerSecond)>,
        limit: impl Fn(Seat, BytesPerSecond) -> BytesPerSecond,
    ) -> Vec<(Seat, Failing)> {
        let chunks = cx.charter.model.gradient_chunks();
        let deal = if cx.charter.upload_formats().next().is_some() { Layout::deal_small_parts } else { Layout::deal };
        self.staff_by(cx, candidates, |candidates, before| {
            deal(chunks, &Vec::from_iter(candidates.iter().map(|&(seat, uplink)| (seat, limit(seat, uplink)))), before)
        })
    }

    /// The same with another way to deal. That is given the layout before, if parts may be under way by it.
    pub fn staff_by(
        &mut self,
        cx: &Context,
        mut candidates: Vec<(Seat, BytesPerSecond)>,
        deal: impl FnOnce(&Candidates, Option<&Layout>) -> Layout,
    ) -> Vec<(Seat, Failing)> {
        let mut failings = Vec::new();
        self.eviction.note_speeds(&candidates);
        if self.churn != Churn::Low {
            self.eviction.lift_old_bars(cx.now);
        } else if self.fixed {
            self.eviction.bar_collapsed(cx, &candidates, &self.candidates, &self.done);
        }
        candidates.retain(|&(seat, _)| self.eviction.failing_of(seat).is_none());
        if candidates.iter().any(|&(_, uplink)| uplink != BytesPerSecond::LAST_RESORT) {
            candidates.retain(|&(_, uplink)| uplink != BytesPerSecond::LAST_RESORT);
        }
        if self.churn == Churn::FewOwners {
            self.keep_few(&mut candidates);
        }
        if candidates.is_empty() {
            candidates.push((self.seat, BytesPerSecond(0)));
        }
        if std::mem::take(&mut self.is_stale) || candidates != self.candidates {
            let replaced =
                self.slices.keys().filter(|seat| self.fixed && candidates.iter().all(|(other, _)| other != *seat));
            failings.extend(replaced.map(|&seat| (seat, self.eviction.failing_of(seat).unwrap_or(Failing::Gone))));

            let before = self.layout().filter(|_| self.fixed);
            let layout = deal(&candidates, before);
            self.slices = layout.slices().into_iter().map(|(seat, own)| (seat, SliceId::of(&own))).collect();
            if self.layout.as_ref() != Some(&layout) {
                self.dealt_at = cx.now;
            }
            (self.layout, self.candidates) = (Some(layout), candidates);
        }
        if self.set().is_some_and(|set| !set.inputs.iter().all(|&input| self.may_name(input))) {
            self.set = None;
        }
        failings
    }

    /// Takes the word of those who feed the owners for which one is too slow, if any.
    pub fn suspect(&mut self, cx: &Context, suspect: Option<Seat>) {
        self.eviction.bar_stuck(cx, suspect, &self.candidates);
    }

    fn yet_to_vouch(&self, set: &Set) -> Vec<Seat> {
        let id = set.id();
        let has_vouched =
            |seat: &Seat| self.holdings.get(seat).and_then(|it| it.voucher.as_ref()).is_some_and(|it| it.set == id);
        self.slices.keys().copied().filter(|seat| !has_vouched(seat)).collect()
    }

    /// The owners that are still summing a heartbeat after most were done, and how long ago that was.
    pub fn late_owners(&mut self, cx: &Context) -> Option<(Vec<Seat>, Duration)> {
        let late = self.yet_to_vouch(self.set.as_ref()?);
        self.mostly_since = (4 * late.len() <= self.slices.len()).then(|| self.mostly_since.unwrap_or(cx.now));
        Some((late, cx.since(self.mostly_since?))).filter(|(_, time)| *time >= HEARTBEAT)
    }

    /// Bars the owners that have not vouched for the set long after another has. Where none has, all may be slow.
    /// Each has the time for its sums, and the time for any `other_work`.
    pub fn bar_overdue(&mut self, cx: &Context, plan: &Plan, other_work: impl Fn(&Layout, Seat) -> Duration) {
        let (Some(set), Some(layout)) = (&self.set, &self.layout) else { return };
        let late = self.yet_to_vouch(set);
        if late.is_empty() || late.len() == self.slices.len() || !set.inputs.iter().all(|&it| self.is_complete(it)) {
            return self.uneven_since = None;
        }
        let waited = cx.since(*self.uneven_since.get_or_insert(cx.now));
        if waited < work_patience(0) {
            return;
        }
        let parts = if set.divisor.is_some() { Stage::GroupSum } else { Stage::Contribution };
        let chunk_bytes =
            set.inputs.len() as u64 * cx.charter.chunk_bytes(parts) + cx.charter.full_chunk_bytes(Format::F32);
        for (seat, slice) in layout.slices() {
            let patience = work_patience(slice.len() as u64 * chunk_bytes) + 2 * cx.head_of_line(plan.contact(seat).id);
            if late.contains(&seat) && waited > patience + other_work(layout, seat) {
                self.eviction.bar(seat, Failing::Overdue);
            }
        }
    }

    /// The owners that do not report an input, which has been `taken_for` so long, unless a chunk has just moved.
    pub fn lacking(&self, cx: &Context, plan: &Plan, input: Hash, taken_for: Duration) -> Vec<Seat> {
        let lacks = |report: Option<&Holding>| report.is_none_or(|it| it.inputs.binary_search(&input).is_err());
        let waited = taken_for.min(cx.since(self.dealt_at));
        let is_due = |seat: Seat| waited >= REPORT_PATIENCE + 2 * cx.head_of_line(plan.contact(seat).id);
        let reports = self.slices.keys().zip(self.reports());
        reports.filter(|(seat, report)| lacks(*report) && is_due(**seat)).map(|(&seat, _)| seat).collect()
    }

    /// Bars an owner that is [`lacking`](Self::lacking) what others say it has taken. They may be the liars, so their
    /// word never bars the proposer, nor the keys of more than half of the invitations. Nor does the word of an invitation
    /// alone bar more than half of its own keys, which may be all the owners that there are.
    pub fn bar_silent(&mut self, plan: &Plan, seat: Seat, accusers: &BTreeSet<Option<InvitationId>>) {
        let invitation = |seat: Seat| plan.info(seat).invitation;
        let is_kin = |other: &Seat| invitation(*other) == invitation(seat);
        let kin = self.candidates.iter().map(|&(other, _)| other).filter(is_kin);
        let left = kin.filter(|&other| other != seat && self.eviction.failing_of(other).is_none()).count();
        let gone = self.eviction.barred_for(Failing::Silent).filter(is_kin).count();
        if gone >= left.max(1) && accusers.iter().all(|&it| it == invitation(seat)) {
            return;
        }
        let barred: BTreeSet<_> = self.eviction.barred_for(Failing::Silent).chain([seat]).map(invitation).collect();
        let others = self.candidates.iter().map(|&(seat, _)| invitation(seat)).filter(|it| !barred.contains(it));
        if seat != self.seat && barred.len() <= others.collect::<BTreeSet<_>>().len().max(1) {
            self.eviction.bar(seat, Failing::Silent);
        }
    }

    /// Bars the owners of these chunks, who have vouched for them and do not serve sound ones.
    pub fn bar_owners_of(&mut self, chunks: impl Iterator<Item = u32>) {
        let Some(layout) = &self.layout else { return };
        chunks.for_each(|chunk| _ = self.eviction.bar(layout.owner(chunk), Failing::Barren));
    }

    /// Bars the owners that are said to withhold what they have vouched for.
    pub fn bar_barren(&mut self, withholds: impl Fn(Seat) -> bool) {
        for &seat in self.slices.keys().filter(|&&seat| withholds(seat)) {
            self.eviction.bar(seat, Failing::Barren);
        }
    }

    /// Each owner's report, or `None` where it is missing or about another slice.
    fn reports(&self) -> impl Iterator<Item = Option<&Holding>> {
        self.slices.iter().map(|(seat, slice)| self.holdings.get(seat).filter(|holding| holding.slice == *slice))
    }

    /// Whether every chunk of an input is with its owner.
    pub fn is_complete(&self, input: Hash) -> bool {
        self.reports().all(|holding| holding.is_some_and(|holding| holding.inputs.binary_search(&input).is_ok()))
    }

    /// Lets a set name these inputs, though some of their parts are still under way.
    pub fn await_only(&mut self, inputs: Vec<Hash>) {
        self.awaited = inputs;
    }

    pub fn may_name(&self, input: Hash) -> bool {
        self.awaited.contains(&input) || self.is_complete(input)
    }

    pub fn name(&mut self, set: Option<Set>) {
        (self.set, self.uneven_since, self.mostly_since) = (set, None, None);
    }

    /// Every owner's voucher for the named set, once they cover it, and the sum that they name.
    pub fn vouchers(&self, cx: &Context) -> Option<(Vec<Voucher>, Manifest)> {
        let set = self.set()?.id();
        let vouchers: Vec<Voucher> = self.reports().map(|holding| holding?.voucher.clone()).collect::<Option<_>>()?;
        let manifest = receipt::assemble(&vouchers, set, cx.charter.model.gradient_chunks()).ok()?;
        Some((vouchers, manifest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{context, peer};
    use crate::types::time::ms;

    #[test]
    fn a_leader_that_is_offered_contributions_before_it_has_dealt_does_not_keep_every_chunk() {
        let cx = context(peer(0));
        let mut reducer = Reducer::new(Seat(0), None);
        reducer.fix();
        reducer.staff(&cx, vec![(Seat(0), BytesPerSecond(1000)), (Seat(1), BytesPerSecond(1000))]);
        assert_eq!(reducer.owners().len(), 2);
    }

    #[test]
    fn owners_are_late_from_a_heartbeat_after_three_in_four_have_vouched() {
        let late_after = |vouched: u32, millis| {
            let (mut cx, mut reducer) = (context(peer(0)), Reducer::new(Seat(0), None));
            let set = Set { inputs: Vec::new(), divisor: None };
            reducer.slices = (0..8).map(|seat| (Seat(seat), SliceId::of(&[]))).collect();
            for seat in 0..vouched {
                let voucher = Some(Voucher::sign(peer(seat).key, set.id(), [].into(), &*cx.signer));
                reducer.holdings.insert(Seat(seat), Holding { slice: SliceId::of(&[]), inputs: Vec::new(), voucher });
            }
            reducer.name(Some(set));
            assert_eq!(reducer.late_owners(&cx), None);
            cx.now = cx.now + ms(millis);
            reducer.late_owners(&cx)
        };
        assert_eq!([late_after(5, 1200), late_after(6, 900)], [None, None]);
        assert_eq!(late_after(6, 1200), Some((vec![Seat(6), Seat(7)], ms(1200))));
    }

    /// After how many seconds one of nine owners is replaced, if its uplink falls tenfold for `seconds`.
    fn replaced_after(chunks_per_s: u32, seconds: u32) -> Option<u32> {
        let mut cx = context(peer(0));
        let usual = chunks_per_s * cx.charter.chunk_bytes(Stage::Contribution) as u32;
        let owners = |first| (0..9).map(|at| (Seat(at), BytesPerSecond(if at == 0 { first } else { usual }))).collect();
        let mut reducer = Reducer::new(Seat(1), None);
        reducer.staff(&cx, owners(usual));

        reducer.fix();
        (0..60).find(|&second| {
            cx.now = cx.now + ms(1000);
            reducer.staff(&cx, owners(if second % 30 < seconds { usual / 10 } else { usual }));
            reducer.eviction.failing_of(Seat(0)).is_some()
        })
    }

    #[test]
    fn a_quick_swarm_replaces_a_collapsed_owner_at_once_and_a_slow_one_only_if_it_stays_so() {
        assert_eq!([replaced_after(20, 4), replaced_after(4, 4), replaced_after(4, 30)], [Some(0), None, Some(5)]);
    }
}
