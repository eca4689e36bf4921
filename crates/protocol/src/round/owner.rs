//! An owner of chunks: holds each input's parts apart, and sums only the set that the proposer names.
//!
//! Nothing is added up as it arrives. So a contribution counts in every chunk or in none, whoever dies in mid-upload,
//! and a replacement owner that sums the same set gets the same bits (promise 3).

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use swarmstep_tensor::{Hash, Stage};

use crate::action::{Action, JobId, Work};
use crate::context::Context;
use crate::contribution::{Contribution, MAX_CONTRIBUTIONS};
use crate::ids::{PeerId, Samples, Seat};
use crate::layout::{Layout, SliceId};
use crate::message::{Holding, Level, Orders, Part};
use crate::note::Refusal;
use crate::payload::Payload;
use crate::receipt::{Receipt, Set, Voucher};

/// The most group sums that one peer may send parts of in a round.
const MAX_SUMS_PER_SENDER: usize = 32;

#[derive(Default)]
#[cfg_attr(test, derive(Clone, Debug))]
pub(super) struct Owner {
    layout: Option<Layout>,
    /// The chunks that it owns, in rising order.
    slice: Vec<u32>,
    set: Option<Set>,
    /// Kept until the round ends, even for chunks that it no longer owns: their senders believe them delivered.
    parts: BTreeMap<Hash, BTreeMap<u32, Payload>>,
    part_bytes: u64,
    /// How many each input has.
    samples: BTreeMap<Hash, Samples>,
    inputs_from: BTreeMap<PeerId, usize>,
    summing: Option<(JobId, Hash, Samples, Vec<u32>)>,
    sums: Option<Sums>,
    holding: Option<Holding>,
}

/// The chunks of one set's sum.
#[cfg_attr(test, derive(Clone, Debug))]
pub(super) struct Sums {
    pub set: Hash,
    pub samples: Samples,
    pub chunks: Vec<(u32, Payload)>,
    voucher: Voucher,
}

impl Owner {
    pub fn obey(&mut self, seat: Option<Seat>, orders: &Orders) {
        if self.layout.as_ref() != Some(&orders.layout) {
            self.layout = Some(orders.layout.clone());
            self.slice = seat.and_then(|seat| orders.layout.slices().remove(&seat)).unwrap_or_default();
            self.holding = (!self.slice.is_empty()).then(|| Holding {
                slice: SliceId::of(&self.slice),
                inputs: self.parts.keys().copied().filter(|&input| self.has_all_of(input)).collect(),
                voucher: None,
            });
        }
        self.set.clone_from(&orders.set);
    }

    fn has_all_of(&self, input: Hash) -> bool {
        let parts = self.parts.get(&input).filter(|parts| parts.len() >= self.slice.len());
        parts.is_some_and(|parts| self.slice.iter().all(|index| parts.contains_key(index)))
    }

    /// Takes a part, and says whether it is kept.
    pub fn on_part(&mut self, cx: &mut Context, from: PeerId, part: Part, payload: Payload) -> bool {
        if self.slice.binary_search(&part.index).is_err() {
            return false;
        }
        let samples = part.samples.unwrap_or_default();
        let (input, most_inputs) = match part.level {
            Level::Group => (Contribution::id_from(from.key, samples, part.input), MAX_CONTRIBUTIONS),
            Level::Swarm => (Receipt::id_from(samples, part.input), MAX_SUMS_PER_SENDER),
        };
        let inputs = self.inputs_from.entry(from).or_default();
        let new = !self.parts.contains_key(&input);
        if !cx.charter.fits(part.level.parts(), part.index, &payload) || new && *inputs >= most_inputs {
            cx.refuse(Some(from), Refusal::Malformed);
            return false;
        }
        if payload.peak() > cx.charter.peak_limit(part.level.parts(), samples) {
            cx.refuse(Some(from), Refusal::UnsoundGradient);
            return false;
        }
        *inputs += usize::from(new);
        self.samples.insert(input, samples);
        if let Entry::Vacant(place) = self.parts.entry(input).or_default().entry(part.index) {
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
        }
        true
    }

    /// Sums the named set, once all its parts are here.
    pub fn advance(&mut self, cx: &mut Context) {
        let Some(holding) = &mut self.holding else { return };
        let Some(set) = self.set.as_ref().filter(|set| !set.inputs.is_empty()) else { return holding.voucher = None };
        let id = set.id();
        let done = |sums: &&Sums| sums.set == id && sums.chunks.iter().map(|(index, _)| index).eq(&self.slice);
        holding.voucher = self.sums.as_ref().filter(done).map(|sums| sums.voucher.clone());
        // A true set names each input once. A longer one could make the columns as large as it liked.
        let ready = set.inputs.len() <= holding.inputs.len()
            && set.inputs.iter().all(|input| holding.inputs.binary_search(input).is_ok());
        if holding.voucher.is_none() && self.summing.is_none() && ready {
            let column = |index| set.inputs.iter().map(|input| self.parts[input][index].clone()).collect();
            let stage = if set.divisor.is_some() { Stage::Update } else { Stage::GroupSum };
            let work = Work::Sum { columns: self.slice.iter().map(column).collect(), divisor: set.divisor, stage };
            let samples = set.inputs.iter().map(|input| self.samples[input]).sum();
            self.summing = Some((cx.run(work), id, samples, self.slice.clone()));
        }
    }

    /// Takes a job's result if the job is this owner's, and gives the new sums.
    pub fn on_finished(&mut self, cx: &Context, job: JobId, output: Option<&[Payload]>) -> Option<&Sums> {
        let (_, set, samples, slice) = self.summing.take_if(|(ours, ..)| *ours == job)?;
        let chunks: Vec<(u32, Payload)> = slice.into_iter().zip(output?.iter().cloned()).collect();
        let hashes = chunks.iter().map(|(index, chunk)| (*index, chunk.hash())).collect();
        Some(self.sums.insert(Sums {
            set,
            samples,
            chunks,
            voucher: Voucher::sign(cx.me.id.key, set, hashes, &*cx.signer),
        }))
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
        self.sums.as_ref()
    }

    /// Whether its chunks were taken from it after it had begun to receive them.
    pub fn is_relieved(&self) -> bool {
        self.slice.is_empty() && self.has_parts()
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
    use crate::fixtures::{CHARTER, chunks, context, peer};
    use crate::{BytesPerSecond, Charter, RoundId};

    /// How many of five parts an owner shelves, if it has room for three.
    fn shelved(one_state: bool) -> usize {
        let (mut cx, mut owner) = (context(peer(0)), Owner::default());
        cx.charter = Arc::new(Charter { model: Model::flat(48, 1.0).with_chunk_len(1), ..Charter::clone(&CHARTER) });
        cx.one_state = one_state;
        let layout = Layout::deal(48, &[(Seat(0), BytesPerSecond(0))], None);
        owner.obey(Some(Seat(0)), &Orders { layout, set: None });
        for index in [0, 0, 1, 2, 3, 4] {
            let (input, samples) = (Hash::default(), Some(Samples(1)));
            let part = Part { round: RoundId::default(), level: Level::Group, input, samples, index };
            assert!(owner.on_part(&mut cx, peer(1), part, chunks(1.0).remove(0)));
        }
        cx.actions.iter().filter(|action| matches!(action, Action::Shelve(_))).count()
    }

    #[test]
    fn only_beside_a_large_state_do_parts_beyond_a_bound_go_to_the_disk() {
        assert_eq!([shelved(true), shelved(false)], [2, 0]);
    }
}
