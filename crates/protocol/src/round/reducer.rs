//! A proposer's side of one sum, the same in a group and in the second round: keeps every chunk with a live owner,
//! names the set, and gathers the vouchers.

use std::collections::BTreeMap;
use std::time::Duration;

use swarmstep_tensor::{Hash, Stage};

use crate::context::Context;
use crate::ids::{BytesPerSecond, PeerId, Seat};
use crate::layout::{Layout, SliceId};
use crate::message::{Holding, Orders};
use crate::note::{Failing, Refusal};
use crate::receipt::{self, ReceiptError, Set, Voucher};
use crate::time::{Time, ms};

/// The most inputs that an owner may report.
const MAX_HELD: usize = 1 << 16;
/// Sending an owner's chunks again is quicker than waiting for it, once its uplink is this many times slower.
const COLLAPSE: f64 = 3.0;
/// After each owner that is relieved, the next waits this much longer.
const RELIEF_GAP: Duration = ms(1000);
/// An owner must seem slow for as long as the median one takes to send this many chunks, less the first time and at most
/// the second. A slow swarm's speeds are read from a handful of chunks, and it pays the most for a wrong replacement.
const DOUBT: (u64, Duration, Duration) = (24, ms(1500), ms(8000));

#[cfg_attr(test, derive(Clone, Debug))]
pub(super) struct Reducer {
    orders: Orders,
    slices: BTreeMap<Seat, SliceId>,
    candidates: Vec<(Seat, BytesPerSecond)>,
    /// Whether parts may be under way, so that a chunk must stay where it is unless its owner fails.
    pub fixed: bool,
    /// Whether the layout is one that others may have been told, and not the stand-in that gives this peer everything.
    dealt: bool,
    /// Owners that are alive, but that others cannot feed.
    pub barred: BTreeMap<Seat, Failing>,
    /// The best speed that each candidate has had on its card.
    best: BTreeMap<Seat, BytesPerSecond>,
    /// Since when each owner has seemed to have collapsed.
    faltering: BTreeMap<Seat, Time>,
    /// The owner that others find too slow, and since when.
    suspect: Option<(Seat, Time)>,
    /// How many owners were relieved, and when the last was.
    relieved: (u32, Time),
    holdings: BTreeMap<Seat, Holding>,
}

impl Reducer {
    /// Begins with the layout of the proposer before, if there was one, so that no part need be sent again.
    pub fn new(cx: &Context, seat: Seat, inherited: Option<&Layout>) -> Self {
        let alone = || Layout::deal(cx.charter.model.gradient_chunks(), &[(seat, BytesPerSecond(0))], None);
        Self {
            orders: Orders { layout: inherited.cloned().unwrap_or_else(alone), set: None },
            slices: BTreeMap::new(),
            candidates: Vec::new(),
            fixed: inherited.is_some(),
            dealt: inherited.is_some(),
            barred: BTreeMap::new(),
            best: BTreeMap::new(),
            faltering: BTreeMap::new(),
            suspect: None,
            relieved: (0, cx.now),
            holdings: BTreeMap::new(),
        }
    }

    pub fn orders(&self) -> &Orders {
        &self.orders
    }

    pub fn on_holding(&mut self, cx: &mut Context, from: PeerId, seat: Seat, holding: Option<Holding>) {
        let Some(holding) = holding.filter(|holding| holding.inputs.len() <= MAX_HELD) else {
            self.holdings.remove(&seat);
            return;
        };
        let known = self.holdings.get(&seat).is_some_and(|before| before.voucher == holding.voucher);
        let forged = |voucher: &Voucher| voucher.owner != from.key || !voucher.is_signed(&*cx.signer);
        if !known && holding.voucher.as_ref().is_some_and(forged) {
            self.barred.insert(seat, Failing::Forged);
            return cx.refuse(Some(from), Refusal::Receipt(ReceiptError::Unsigned));
        }
        self.holdings.insert(seat, holding);
    }

    /// Deals the chunks among `candidates`, or to `own` seat if there are none. A named set lapses as soon as an owner
    /// lacks any of it. Gives the failing of each owner that is replaced in mid-round.
    pub fn staff(&mut self, cx: &Context, own: Seat, mut candidates: Vec<(Seat, BytesPerSecond)>) -> Vec<Failing> {
        let mut failings = Vec::new();
        self.bar_collapsed(cx, &candidates);
        candidates.retain(|(seat, _)| !self.barred.contains_key(seat));
        if candidates.is_empty() {
            candidates.push((own, BytesPerSecond(0)));
        }
        if candidates != self.candidates {
            let before = (self.fixed && self.dealt).then_some(&self.orders.layout);
            let replaced =
                self.slices.keys().filter(|seat| self.fixed && candidates.iter().all(|(other, _)| other != *seat));
            failings.extend(replaced.map(|seat| self.barred.get(seat).copied().unwrap_or(Failing::Gone)));

            self.orders.layout = Layout::deal(cx.charter.model.gradient_chunks(), &candidates, before);
            self.slices =
                self.orders.layout.slices().into_iter().map(|(seat, own)| (seat, SliceId::of(&own))).collect();
            (self.candidates, self.dealt) = (candidates, true);
        }
        if self.orders.set.as_ref().is_some_and(|set| !set.inputs.iter().all(|&input| self.is_complete(input))) {
            self.orders.set = None;
        }
        failings
    }

    /// Takes the chunks from an owner that others find too slow, unless another was relieved just now. Each one makes
    /// the rest busier, so a swarm that is slow all round would otherwise be left with its worst.
    pub fn relieve(&mut self, cx: &Context, suspect: Option<Seat>) {
        let since = |seat| self.suspect.filter(|(before, _)| *before == seat).map_or(cx.now, |(_, at)| at);
        self.suspect = suspect.map(|seat| (seat, since(seat)));
        let suspect = self.suspect.filter(|(_, at)| cx.now - *at >= self.doubt(cx)).map(|(seat, _)| seat);
        let (count, at) = self.relieved;
        if cx.now - at >= RELIEF_GAP * count
            && suspect.is_some_and(|seat| self.barred.insert(seat, Failing::Stuck).is_none())
        {
            self.relieved = (count + 1, cx.now);
        }
    }

    /// Takes the chunks from an owner whose uplink has fallen far more than the others', since it was dealt them.
    fn bar_collapsed(&mut self, cx: &Context, candidates: &[(Seat, BytesPerSecond)]) {
        let mut left = Vec::new();
        for &(seat, uplink) in candidates {
            let best = self.best.entry(seat).or_default();
            *best = uplink.max(*best);
            left.push((f64::from(uplink.0.max(1)) / f64::from(best.0.max(1)), seat));
        }
        left.sort_by(|a, b| a.0.total_cmp(&b.0));
        let Some(&(usual, _)) = left.get(left.len() / 2).filter(|_| self.fixed) else { return };
        // Where links falter one after another, the cause is shared, and each owner less would make it worse.
        let room = left.len().div_ceil(3).saturating_sub(self.barred.len());
        left.retain(|(share, seat)| share * COLLAPSE < usual && !self.barred.contains_key(seat));
        let since = |seat| self.faltering.get(&seat).copied().unwrap_or(cx.now);
        self.faltering = left.iter().map(|&(_, seat)| (seat, since(seat))).collect();
        let doubt = self.doubt(cx);
        let collapsed = left.iter().filter(|(_, seat)| cx.now - self.faltering[seat] >= doubt);
        self.barred.extend(collapsed.take(room).map(|&(_, seat)| (seat, Failing::Collapsed)));
    }

    /// How long an owner must seem slow before it is replaced. That is no time at all where most have 35 Mbit/s.
    fn doubt(&self, cx: &Context) -> Duration {
        let mut uplinks: Vec<_> = self.candidates.iter().map(|(_, uplink)| *uplink).filter(|it| it.0 > 0).collect();
        uplinks.sort_unstable();
        let (chunks, less, most) = DOUBT;
        let time = uplinks
            .get(uplinks.len() / 2)
            .map(|median| median.time_for(chunks * cx.charter.chunk_bytes(Stage::Contribution)));
        // Some owner is always the slowest, and each one less leaves fewer connections to carry the same bytes.
        let thinned = 2 * self.barred.len() >= self.candidates.len();
        time.unwrap_or_default().saturating_sub(less).min(most) * if thinned { 3 } else { 1 }
    }

    /// Each owner's report, or `None` where it is missing or about another slice.
    fn reports(&self) -> impl Iterator<Item = Option<&Holding>> {
        self.slices.iter().map(|(seat, slice)| self.holdings.get(seat).filter(|holding| holding.slice == *slice))
    }

    /// Whether every chunk of an input is with its owner.
    pub fn is_complete(&self, input: Hash) -> bool {
        self.reports().all(|holding| holding.is_some_and(|holding| holding.inputs.binary_search(&input).is_ok()))
    }

    pub fn name(&mut self, set: Option<Set>) {
        self.orders.set = set;
    }

    /// Every owner's voucher for the named set, once they cover it.
    pub fn vouchers(&self, cx: &Context) -> Option<Vec<Voucher>> {
        let set = self.orders.set.as_ref()?.id();
        let vouchers: Vec<Voucher> = self.reports().map(|holding| holding?.voucher.clone()).collect::<Option<_>>()?;
        receipt::assemble(&vouchers, set, cx.charter.model.gradient_chunks()).is_ok().then_some(vouchers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{context, peer};

    #[test]
    fn a_host_that_is_offered_contributions_before_it_has_dealt_does_not_keep_every_chunk() {
        let cx = context(peer(0));
        let mut reducer = Reducer::new(&cx, Seat(0), None);
        reducer.fixed = true;
        reducer.staff(&cx, Seat(0), vec![(Seat(0), BytesPerSecond(1000)), (Seat(1), BytesPerSecond(1000))]);
        assert_eq!(reducer.orders().layout.owners().len(), 2);
    }

    /// After how many seconds one of nine owners is replaced, if its uplink falls tenfold for `seconds`.
    fn replaced_after(chunks_per_s: u32, seconds: u32) -> Option<u32> {
        let mut cx = context(peer(0));
        let usual = chunks_per_s * cx.charter.chunk_bytes(Stage::Contribution) as u32;
        let owners = |first| (0..9).map(|at| (Seat(at), BytesPerSecond(if at == 0 { first } else { usual }))).collect();
        let mut reducer = Reducer::new(&cx, Seat(1), None);
        reducer.staff(&cx, Seat(1), owners(usual));
        reducer.fixed = true;
        (0..60).find(|&second| {
            cx.now = cx.now + ms(1000);
            reducer.staff(&cx, Seat(1), owners(if second % 30 < seconds { usual / 10 } else { usual }));
            reducer.barred.contains_key(&Seat(0))
        })
    }

    #[test]
    fn a_quick_swarm_replaces_a_collapsed_owner_at_once_and_a_slow_one_only_if_it_stays_so() {
        assert_eq!([replaced_after(20, 4), replaced_after(4, 4), replaced_after(4, 30)], [Some(0), None, Some(5)]);
    }
}
