//! An owner of chunks: holds each input's parts apart, and sums only the set that the proposer names.
//!
//! A chunk is summed only once it has a part of every input, and nothing is signed before the last chunk. So a
//! contribution counts in every chunk or in none, whoever dies in mid-upload, and a replacement owner that sums the same
//! set gets the same bits (promise 3). A [`Keeper`] goes on from that sum to a step, whose bits also depend on the
//! state that it has.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use swarmstep_tensor::{Hash, Sender, Stage};

use super::keeper::Keeper;
use super::placement;
use crate::runtime::context::Context;
use crate::types::contribution::{Contribution, MAX_CONTRIBUTIONS};
use crate::types::ids::{PeerId, PeerKey, Seat};
use crate::types::layout::{Layout, SliceId};
use crate::types::payload::Payload;
use crate::types::plan::Plan;
use crate::types::receipt::{Receipt, Set, Voucher};
use crate::types::time::ms;
use crate::types::weight::Amount;
use crate::wire::action::{Action, JobId, ShardParts, Work};
use crate::wire::message::{Churn, Holding, Level, Orders, Part};
use crate::wire::note::Refusal;

/// The most group sums of which one peer's parts are kept. A further one takes the place of its oldest.
const MAX_SUMS_PER_SENDER: usize = 32;
/// One job sums no more of a group's chunks than this, so that the first can be sent while the others are summed.
const CHUNKS_PER_JOB: usize = 8;
/// While a named set's parts are still coming, they are gathered for this long between two jobs.
const SUMMING_GAP: Duration = ms(50);

#[derive(Default)]
#[cfg_attr(test, derive(Clone, Debug))]
pub(crate) struct Owner {
    layout: Option<Layout>,
    /// The chunks that it owns, in rising order.
    slice: Vec<u32>,
    set: Option<Set>,
    /// In the second round, whose part counts for each of the set's inputs and each of its chunks.
    senders: Vec<Vec<PeerKey>>,
    /// By input, sender and chunk. Anybody can send a part of a group's sum, and only the receipt tells whose is true.
    /// Kept until the round ends, even for chunks that it no longer owns: their senders believe them delivered.
    parts: BTreeMap<Hash, BTreeMap<PeerKey, BTreeMap<u32, Payload>>>,
    part_bytes: u64,
    /// The inputs in the order of their first parts, each with the sender of that part.
    arrivals: Vec<(Hash, PeerId)>,
    /// The samples and the weight of each input. Its id covers both, so every sender of its parts has said the same.
    amounts: BTreeMap<Hash, Amount>,
    /// In an open run, who sent each contribution.
    contributors: BTreeMap<Hash, Sender>,
    /// The inputs of which each peer has sent parts, oldest first.
    inputs_from: BTreeMap<PeerId, Vec<Hash>>,
    /// Whether churn has been high in this round. To lose its chunks then says nothing of its link.
    has_seen_churn: bool,
    summing: Option<(JobId, Hash, Amount, Vec<u32>)>,
    /// The set that it last worked on, and the chunks of its sum so far.
    summed: (Hash, BTreeMap<u32, Payload>),
    /// A sum of its whole slice, with its signature.
    sums: Option<(Sums, Voucher)>,
    holding: Option<Holding>,
}

/// Chunks of one set's sum.
#[cfg_attr(test, derive(Clone, Debug))]
pub(crate) struct Sums {
    pub set: Hash,
    pub amount: Amount,
    pub chunks: Vec<(u32, Payload)>,
}

impl Owner {
    pub fn obey(&mut self, seat: Option<Seat>, orders: &Orders) {
        if self.layout.as_ref() != Some(&orders.layout) {
            self.layout = Some(orders.layout.clone());
            self.slice = seat.map(|seat| orders.layout.slice_of(seat)).unwrap_or_default();
            self.holding = (!self.slice.is_empty()).then(|| Holding {
                slice: SliceId::of(&self.slice),
                inputs: self.parts.keys().copied().filter(|&input| self.has_all_of(input)).collect(),
                voucher: None,
            });
        }
        self.set.clone_from(&orders.set);
        self.has_seen_churn |= orders.churn != Churn::Low;
    }

    /// See [`Brief::senders`](crate::wire::message::Brief::senders).
    pub fn expect_from(&mut self, senders: Vec<Vec<PeerKey>>) {
        self.senders = senders;
    }

    /// Whether somebody has sent each of its chunks of an input.
    fn has_all_of(&self, input: Hash) -> bool {
        let Some(by_sender) = self.parts.get(&input) else { return false };
        by_sender.values().map(BTreeMap::len).sum::<usize>() >= self.slice.len()
            && self.slice.iter().all(|index| by_sender.values().any(|parts| parts.contains_key(index)))
    }

    /// The parts of its `nth` chunk, if each has come from its true sender.
    fn column(&self, set: &Set, nth: usize) -> Option<Vec<Payload>> {
        let part = |(at, input): (usize, &Hash)| {
            let by_sender = self.parts.get(input)?;
            let parts = match set.divisor {
                // A contribution's id is worked out from its sender, so it has only the one.
                None => by_sender.values().next()?,
                Some(_) => by_sender.get(self.senders.get(at)?.get(nth)?)?,
            };
            parts.get(&self.slice[nth]).cloned()
        };
        set.inputs.iter().enumerate().map(part).collect()
    }

    /// Takes a part, and says whether it is kept.
    pub fn on_part(&mut self, cx: &mut Context, from: PeerId, part: Part, payload: Payload) -> bool {
        if self.slice.binary_search(&part.index).is_err() {
            return false;
        }
        let amount = Amount { samples: part.samples.unwrap_or_default(), weight: part.weight };
        let (input, most_inputs) = match part.level {
            Level::Group => (Contribution::id_from(from.key, amount, part.format, part.input), MAX_CONTRIBUTIONS),
            Level::Swarm => (Receipt::id_from(amount, part.input), MAX_SUMS_PER_SENDER),
        };
        let new = !self.parts.get(&input).is_some_and(|by_sender| by_sender.contains_key(&from.key));
        let is_excess = new && self.inputs_from.get(&from).is_some_and(|inputs| inputs.len() >= most_inputs);
        if !cx.charter.fits_input(part.level.parts(), part.format, part.index, &payload)
            || is_excess && part.level == Level::Group
        {
            cx.refuse(Some(from), Refusal::Malformed);
            return false;
        }
        if payload.peak() > cx.charter.peak_limit(part.level.parts(), amount) {
            cx.refuse(Some(from), Refusal::UnsoundGradient);
            return false;
        }
        if is_excess && !self.evict_oldest(from) {
            return false;
        }
        self.inputs_from.entry(from).or_default().extend(new.then_some(input));
        if self.amounts.insert(input, amount).is_none() {
            self.arrivals.push((input, from));
            if cx.charter.is_open() && part.level == Level::Group {
                let discount = f64::from(part.format.map_or(1.0, |format| format.discount()));
                let gain = discount / f64::from(1.0 + payload.format().added_variance()).sqrt();
                let sender = Sender { is_trusted: cx.trusts(from), weight: amount.weight().get() * discount, gain };
                self.contributors.insert(input, sender);
            }
        }
        if let Entry::Vacant(place) =
            self.parts.entry(input).or_default().entry(from.key).or_default().entry(part.index)
        {
            self.part_bytes += payload.bytes();
            if cx.one_state && self.part_bytes > cx.charter.most_part_bytes() {
                cx.act(Action::Shelve(vec![payload.clone()]));
            }
            place.insert(payload);
        }
        if self.has_all_of(input)
            && let Some(holding) = &mut self.holding
            && let Err(at) = holding.inputs.binary_search(&input)
        {
            holding.inputs.insert(at, input);
            cx.wake_soon();
        } else if self.is_named(input) || part.level == Level::Swarm && !cx.shards.is_empty() {
            cx.wake_by(cx.now + SUMMING_GAP);
        }
        true
    }

    /// Forgets a sender's oldest input that is not in the named set. False if there is none.
    fn evict_oldest(&mut self, sender: PeerId) -> bool {
        let is_unnamed = |input: &Hash| self.set.as_ref().is_none_or(|set| !set.inputs.contains(input));
        let inputs = self.inputs_from.entry(sender).or_default();
        let Some(oldest) = inputs.iter().position(is_unnamed).map(|at| inputs.remove(at)) else { return false };
        // Only its own parts go, or it could make an owner forget those of others.
        let by_sender = self.parts.entry(oldest).or_default();
        self.part_bytes -= by_sender.remove(&sender.key).unwrap_or_default().values().map(Payload::bytes).sum::<u64>();
        if by_sender.is_empty() {
            self.parts.remove(&oldest);
            self.amounts.remove(&oldest);
            self.arrivals.retain(|(input, _)| *input != oldest);
        }
        if !self.has_all_of(oldest) {
            self.holding.iter_mut().for_each(|holding| holding.inputs.retain(|&input| input != oldest));
        }
        true
    }

    /// Brings its voucher up to date, and says whether the named set has yet to be summed.
    fn is_due(&mut self) -> bool {
        let Some(holding) = &mut self.holding else { return false };
        holding.voucher = None;
        let Some(set) = self.set.as_ref().filter(|set| !set.inputs.is_empty()) else { return false };
        let id = set.id();
        let done = |sums: &Sums| sums.set == id && sums.chunks.iter().map(|(index, _)| index).eq(&self.slice);
        holding.voucher = self.sums.as_ref().filter(|(sums, _)| done(sums)).map(|(_, voucher)| voucher.clone());
        let is_here = |input: &Hash| match set.divisor {
            None => self.parts.contains_key(input),
            Some(_) => holding.inputs.binary_search(input).is_ok(),
        };
        // A true set names each input once. A longer one could make the columns as large as it liked.
        let ready = set.inputs.len() <= self.parts.len() && set.inputs.iter().all(is_here);
        ready && holding.voucher.is_none()
    }

    /// Sums the next chunks of the named set whose parts are all here, and signs once there is none left.
    pub fn advance(&mut self, cx: &mut Context) {
        let is_due = self.is_due() && self.summing.is_none();
        let Some(set) = self.set.as_ref().filter(|_| is_due) else { return };
        let (id, amount) = (set.id(), set.inputs.iter().map(|input| self.amounts[input]).sum::<Amount>());
        if self.summed.0 != id {
            self.summed = (id, BTreeMap::new());
        }
        let summed = &self.summed.1;
        let mut left = self.slice.iter().enumerate().filter(|(_, index)| !summed.contains_key(index)).peekable();
        if left.peek().is_none() {
            self.sign(cx, id, amount, self.slice.iter().map(|index| (*index, summed[index].clone())).collect());
            self.is_due();
            return;
        }
        let (stage, most) =
            if set.divisor.is_some() { (Stage::Update, usize::MAX) } else { (Stage::GroupSum, CHUNKS_PER_JOB) };
        let (indices, columns): (Vec<u32>, _) =
            left.map_while(|(nth, &index)| Some((index, self.column(set, nth)?))).take(most).unzip();
        if !indices.is_empty() {
            let divisor = set.divisor.map(|_| amount.weight());
            let senders = Vec::from_iter(set.inputs.iter().filter_map(|input| self.contributors.get(input).copied()));
            let senders = if senders.iter().all(|sender| sender.is_trusted) { Vec::new() } else { senders };
            let work =
                Work::Sum { indices: indices.clone(), columns, senders, divisor, stage, charter: cx.charter.clone() };
            self.summing = Some((cx.run(work), id, amount, indices));
        }
    }

    /// In place of [`advance`](Self::advance), has a keeper take the named set's step. `norm` is the last that the leader
    /// has given, with its set.
    pub fn optimize(&mut self, cx: &mut Context, keeper: &mut Keeper, norm: Option<(Hash, f32)>) {
        let is_due = self.is_due();
        let Some(set) = self.set.as_ref().filter(|_| is_due) else { return };
        let (id, amount) = (set.id(), set.inputs.iter().map(|input| self.amounts[input]).sum::<Amount>());
        let norm = norm.filter(|(of, _)| *of == id).map(|(_, norm)| norm);
        if let Some(chunks) = self.step(cx, keeper, ((id, norm), amount, usize::MAX), |nth| self.column(set, nth)) {
            self.sign(cx, id, amount, chunks);
            self.is_due();
        }
    }

    /// Has a keeper begin on the groups' newest sums before they are named, shard by shard as their chunks come.
    /// `group` is this peer as an owner of the first level, whose sums must not wait behind its steps.
    pub fn anticipate(&self, cx: &mut Context, plan: &Plan, keeper: &mut Keeper, group: &Self) {
        if self.set.is_some() || self.arrivals.is_empty() {
            return;
        }
        let newest = BTreeMap::from_iter(self.arrivals.iter().map(|&(input, from)| (plan.home_of(from), input)));
        let mut inputs = Vec::from_iter(newest.into_values());
        inputs.sort_unstable();
        let amount: Amount = inputs.iter().map(|input| self.amounts[input]).sum();
        // With samples to spare, fewer groups have the target too, but theirs is not the set that will be named.
        if amount.samples >= cx.charter.target && inputs.len() >= plan.groups.len() {
            let set = Set { inputs, divisor: Some(amount.samples) };
            let part = |input, index| self.parts[input].values().find_map(|parts| parts.get(index)).cloned();
            let column = |nth| set.inputs.iter().map(|input| part(input, &self.slice[nth])).collect();
            let most = if group.slice.is_empty() || group.vouched().is_some() { usize::MAX } else { 1 };
            self.step(cx, keeper, ((set.id(), None), amount, most), column);
        }
    }

    /// See [`Keeper::step`]. `column` gives the parts of its nth chunk.
    fn step(
        &self,
        cx: &mut Context,
        keeper: &mut Keeper,
        (set, amount, most): ((Hash, Option<f32>), Amount, usize),
        column: impl Fn(usize) -> Option<Vec<Payload>>,
    ) -> Option<Vec<(u32, Payload)>> {
        let shards = Vec::from_iter(self.slice.iter().filter_map(|&index| placement::beginning_at(&cx.shards, index)));
        let parts = |cx: &Context, shard: u32| {
            let columns =
                cx.shards[shard as usize].chunks().map(|index| column(self.slice.binary_search(&index).ok()?));
            Some(ShardParts { shard, columns: columns.collect::<Option<_>>()?, divisor: amount.weight() })
        };
        keeper.step(cx, set, (&shards, most), parts)
    }

    /// Takes back its sums, which were clipped by a norm that no longer holds.
    pub fn retract(&mut self) {
        self.sums = None;
    }

    /// Takes a job's result if the job is this owner's, and gives the new sums.
    pub fn on_finished(&mut self, job: JobId, output: Option<&[Payload]>) -> Option<Sums> {
        let (_, set, amount, indices) = self.summing.take_if(|(ours, ..)| *ours == job)?;
        let chunks: Vec<(u32, Payload)> = indices.into_iter().zip(output?.iter().cloned()).collect();
        // These replace the other set's chunks that have yet to be sent, so that set would have to be summed again.
        self.sums.take_if(|(sums, _)| sums.set != set);
        self.summed.1.extend(chunks.iter().cloned());
        Some(Sums { set, amount, chunks })
    }

    fn sign(&mut self, cx: &Context, set: Hash, amount: Amount, chunks: Vec<(u32, Payload)>) {
        let hashes = chunks.iter().map(|(index, chunk)| (*index, chunk.hash())).collect();
        self.sums = Some((Sums { set, amount, chunks }, Voucher::sign(cx.me.id.key, set, hashes, &*cx.signer)));
    }

    pub fn layout(&self) -> Option<&Layout> {
        self.layout.as_ref()
    }

    pub fn holding(&self) -> Option<Holding> {
        self.holding.clone()
    }

    /// The set whose sums it has signed.
    pub fn vouched(&self) -> Option<Hash> {
        Some(self.holding.as_ref()?.voucher.as_ref()?.set)
    }

    pub fn slice(&self) -> &[u32] {
        &self.slice
    }

    pub fn sums(&self) -> Option<&Sums> {
        self.sums.as_ref().map(|(sums, _)| sums)
    }

    pub fn has_set(&self) -> bool {
        self.set.is_some()
    }

    /// Of how many inputs it has all its chunks.
    pub fn whole_inputs(&self) -> usize {
        self.holding.as_ref().map_or(0, |holding| holding.inputs.len())
    }

    /// Whether the named set has this input.
    pub fn is_named(&self, input: Hash) -> bool {
        self.set.as_ref().is_some_and(|set| set.inputs.contains(&input))
    }

    /// Whether its chunks were taken from it after it had begun to receive them.
    pub fn is_evicted(&self) -> bool {
        self.slice.is_empty() && self.has_parts() && !self.has_seen_churn
    }

    pub fn is_summing(&self) -> bool {
        self.summing.is_some()
    }

    /// The job that is running, with the number of its parts, if it has as many chunks as any may. Only such a job uses every
    /// core, and shows that the sums lag behind the parts.
    pub fn full_job(&self) -> Option<(JobId, u64)> {
        let (job, .., indices) = self.summing.as_ref()?;
        (indices.len() == CHUNKS_PER_JOB).then_some((*job, (CHUNKS_PER_JOB * self.set.as_ref()?.inputs.len()) as u64))
    }

    pub fn has_parts(&self) -> bool {
        !self.parts.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use swarmstep_tensor::Model;

    use super::*;
    use crate::fixtures::{CHARTER, CHUNKS, chunks, context, peer};
    use crate::{BytesPerSecond, Charter, RoundId, Samples};

    /// How many of five parts an owner shelves, if it has room for three.
    fn shelved(one_state: bool) -> usize {
        let (mut cx, mut owner) = (context(peer(0)), Owner::default());
        cx.charter = Arc::new(Charter { model: Model::flat(48, 1.0).with_chunk_len(1), ..Charter::clone(&CHARTER) });
        cx.one_state = one_state;
        let layout = Layout::deal(48, &[(Seat(0), BytesPerSecond(0))], None);
        owner.obey(Some(Seat(0)), &Orders { layout, set: None, churn: Churn::Low });
        for index in [0, 0, 1, 2, 3, 4] {
            let (input, samples) = (Hash::default(), Some(Samples(1)));
            let part = Part {
                round: RoundId::default(),
                level: Level::Group,
                input,
                samples,
                weight: None,
                format: None,
                index,
            };
            assert!(owner.on_part(&mut cx, peer(1), part, chunks(1.0).remove(0)));
        }
        cx.actions.iter().filter(|action| matches!(action, Action::Shelve(_))).count()
    }

    #[test]
    fn a_senders_newest_sum_takes_the_place_of_its_oldest_that_is_not_named() {
        let (mut cx, mut owner) = (context(peer(0)), Owner::default());
        let layout = Layout::deal(cx.charter.model.gradient_chunks(), &[(Seat(0), BytesPerSecond(0))], None);
        let sum = |nth: usize| Hash::of_value("sum", &nth);
        let input = |nth| Receipt::id_from(Samples(1).into(), sum(nth));
        let set = Some(Set { inputs: vec![input(0)], divisor: None });
        owner.obey(Some(Seat(0)), &Orders { layout, set, churn: Churn::Low });
        for nth in 0..=MAX_SUMS_PER_SENDER {
            for (index, chunk) in (0..).zip(chunks(1.0)) {
                let (round, samples) = (RoundId::default(), Some(Samples(1)));
                let part =
                    Part { round, level: Level::Swarm, input: sum(nth), samples, weight: None, format: None, index };
                assert!(owner.on_part(&mut cx, peer(1), part, chunk));
            }
        }
        let held = owner.holding().unwrap().inputs;
        assert_eq!([0, 1, 2, MAX_SUMS_PER_SENDER].map(|nth| held.contains(&input(nth))), [true, false, true, true]);
        assert_eq!(owner.parts.len(), MAX_SUMS_PER_SENDER);
    }

    /// An owner of all chunks, with a context whose jobs can be finished.
    struct Summing(Context, Owner);

    impl Summing {
        fn input(nth: u8) -> Hash {
            Contribution::id_from(peer(1).key, Samples(1).into(), None, Hash([nth; 32]))
        }

        /// Names these inputs, and gives the chunks that the owner then sums.
        fn name(&mut self, inputs: &[u8]) -> Vec<u32> {
            let layout = Layout::deal(CHUNKS, &[(Seat(0), BytesPerSecond(0))], None);
            let set = Some(Set { inputs: inputs.iter().copied().map(Self::input).collect(), divisor: None });
            self.1.obey(Some(Seat(0)), &Orders { layout, set, churn: Churn::Low });
            self.work()
        }

        /// The same for a part that arrives.
        fn receive(&mut self, nth: u8, index: u32) -> Vec<u32> {
            let (round, input, samples) = (RoundId::default(), Hash([nth; 32]), Some(Samples(1)));
            let part = Part { round, level: Level::Group, input, samples, weight: None, format: None, index };
            assert!(self.1.on_part(&mut self.0, peer(1), part, chunks(1.0).remove(index as usize)));
            self.work()
        }

        fn work(&mut self) -> Vec<u32> {
            self.1.advance(&mut self.0);
            let Some(Action::Run(job, Work::Sum { indices, .. })) = self.0.actions.pop_back() else { return vec![] };
            self.1.on_finished(job, Some(&chunks(1.0)));
            self.1.advance(&mut self.0);
            indices
        }
    }

    #[test]
    fn chunks_are_summed_as_their_parts_come_and_a_set_that_was_interrupted_is_summed_again() {
        let mut summing = Summing(context(peer(0)), Owner::default());
        assert_eq!([summing.name(&[1]), summing.receive(1, 0)], [vec![], vec![0]]);
        assert_eq!(summing.1.vouched(), None);
        assert_eq!(summing.receive(1, 1), [1]);
        assert!(summing.1.vouched().is_some());
        assert_eq!([summing.receive(2, 0), summing.name(&[1, 2])], [vec![], vec![0]]);
        assert_eq!(summing.1.vouched(), None);
        assert_eq!(summing.name(&[1]), [0, 1]);
    }

    #[test]
    fn only_beside_a_large_state_do_parts_beyond_a_bound_go_to_the_disk() {
        assert_eq!([shelved(true), shelved(false)], [2, 0]);
    }
}
