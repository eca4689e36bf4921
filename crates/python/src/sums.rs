//! Sums of gradients that Python keeps, on the model's device, until the node cuts them into contributions.
//!
//! The node is told of each batch at once, maybe before the device has found out whether it is sound. So Python gives
//! each batch's [`Outcome`] with the sum, and the contribution names only the batches that the sum has.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

use swarmstep_node::Loss;
use swarmstep_protocol::{Amount, Charter, Computed, Contribution, Weight};
use swarmstep_tensor::{Chunk, Hash};

use crate::patience::SLICE;
use crate::threads;

/// Counts a peer's batches. A sum has the number of its first batch.
pub type Serial = u64;

/// The loss and the weight of a batch that is in its sum.
pub type Outcome = (Option<Loss>, Option<Weight>);

/// The node's account of those sums.
pub struct Sums {
    charter: Arc<Charter>,
    account: Mutex<Account>,
    changed: Condvar,
}

#[derive(Default)]
struct Account {
    announced: Serial,
    /// The last batch that the node has dealt with, and the sum that it belongs to, if any.
    placed: (Serial, Option<Serial>),
    /// The sums that the node has not given up.
    wanted: HashSet<Serial>,
    /// The sum that it waits for, and as much of it as has arrived. It gathers one at a time.
    cut: Option<(Serial, Vec<Vec<f32>>)>,
    delivered: Option<Delivery>,
    has_ended: bool,
}

#[derive(Default)]
struct Delivery {
    chunks: Vec<Vec<f32>>,
    outcomes: HashMap<Serial, Outcome>,
}

impl Sums {
    pub fn new(charter: Arc<Charter>) -> Self {
        Self { charter, account: Mutex::default(), changed: Condvar::new() }
    }

    fn account(&self) -> MutexGuard<'_, Account> {
        self.account.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn change(&self, edit: impl FnOnce(&mut Account)) {
        edit(&mut self.account());
        self.changed.notify_all();
    }

    /// Waits a moment for `find` to give something.
    fn wait_for<T>(&self, find: impl Fn(&Account) -> Option<T>) -> Option<T> {
        let waited = self.changed.wait_timeout_while(self.account(), SLICE, |account| find(account).is_none());
        find(&waited.unwrap_or_else(PoisonError::into_inner).0)
    }

    /// Numbers a batch that was computed on `state`, and gives the node's handle on it.
    pub fn announce(self: &Arc<Self>, computed: Computed, state: Hash, buffer_growth: f32) -> (Serial, HeldSum) {
        let mut account = self.account();
        account.announced += 1;
        let batches = vec![Announced { serial: account.announced, computed, state, buffer_growth }];
        (account.announced, HeldSum { sums: self.clone(), serial: account.announced, batches, chunks: Vec::new() })
    }

    /// Waits a moment for the node to say which sum a batch belongs to, if to any.
    pub fn place_of(&self, batch: Serial) -> Option<Option<Serial>> {
        self.wait_for(|account| match account.placed {
            (placed, sum) if placed == batch => Some(sum),
            _ => account.has_ended.then_some(None),
        })
    }

    pub fn wanted(&self) -> HashSet<Serial> {
        self.account().wanted.clone()
    }

    /// The sum that the node waits for.
    pub fn cut(&self) -> Option<Serial> {
        self.account().cut.as_ref().map(|(serial, _)| *serial)
    }

    /// Waits a moment for the node to cut a sum, or to end.
    pub fn wait_for_cut(&self) -> bool {
        self.wait_for(|account| (account.cut.is_some() || account.has_ended).then_some(!account.has_ended))
            == Some(true)
    }

    /// Takes values of the sum that was cut. False if the model has none at that `offset`.
    pub fn write(&self, offset: usize, mut values: &[f32]) -> bool {
        let model = &self.charter.model;
        let mut account = self.account();
        let Some((_, chunks)) = &mut account.cut else { return true };
        let (mut skipped, mut copies) = (offset % model.chunk_len(), Vec::new());
        for chunk in chunks.iter_mut().skip(offset / model.chunk_len()) {
            let Some(room) = chunk.get_mut(std::mem::take(&mut skipped)..).filter(|_| !values.is_empty()) else {
                break;
            };
            let (here, rest) = values.split_at(room.len().min(values.len()));
            copies.push((&mut room[..here.len()], here));
            values = rest;
        }
        threads::copy(copies);
        values.is_empty()
    }

    /// The sum that was cut has been written, and has the batches with these `outcomes`.
    pub fn deliver(&self, outcomes: HashMap<Serial, Outcome>) {
        self.change(|account| {
            if let Some((_, chunks)) = account.cut.take() {
                account.delivered = Some(Delivery { chunks, outcomes });
            }
        });
    }

    /// The node has stopped.
    pub fn end(&self) {
        self.change(|account| (account.has_ended, account.cut) = (true, None));
    }
}

struct Announced {
    serial: Serial,
    computed: Computed,
    state: Hash,
    buffer_growth: f32,
}

/// A batch, or a pile of them, whose gradient Python has.
pub struct HeldSum {
    sums: Arc<Sums>,
    serial: Serial,
    batches: Vec<Announced>,
    chunks: Vec<Vec<f32>>,
}

impl HeldSum {
    pub fn keep(&self) {
        self.sums.change(|account| {
            account.wanted.insert(self.serial);
            account.placed = (self.serial, Some(self.serial));
        });
    }

    pub fn absorb(&mut self, mut other: Self) {
        self.batches.append(&mut other.batches);
        self.sums.change(|account| account.placed = (other.serial, Some(self.serial)));
    }

    pub fn cut(&self) {
        let model = &self.sums.charter.model;
        let zeros = (0..model.gradient_chunks()).map(|index| vec![0.0; model.gradient_chunk_len(index)]).collect();
        self.sums.change(|account| account.cut = Some((self.serial, zeros)));
    }

    /// Waits for the sum. Gives what it is made of, unless that is what was announced.
    pub fn revise(&mut self, announced: &Contribution) -> Option<Contribution> {
        let is_awaited = |account: &mut Account| account.delivered.is_none() && !account.has_ended;
        let waited = self.sums.changed.wait_while(self.sums.account(), is_awaited);
        let Delivery { chunks, outcomes } =
            waited.unwrap_or_else(PoisonError::into_inner).delivered.take().unwrap_or_default();
        self.chunks = chunks;
        let is_as_announced =
            |batch: &Announced| outcomes.get(&batch.serial) == Some(&(batch.computed.loss, batch.computed.weight));
        if self.batches.iter().all(is_as_announced) {
            return None;
        }
        self.batches.retain(|batch| outcomes.contains_key(&batch.serial));
        for batch in &mut self.batches {
            (batch.computed.loss, batch.computed.weight) = outcomes[&batch.serial];
        }
        let empty = Contribution { spans: Vec::new(), loss: None, weight: None, ..announced.clone() };
        let mut by_state = self.batches.chunk_by(|one, other| one.state == other.state);
        let revised = by_state.try_fold(empty.clone(), |sum, batches| sum.with(&as_one(batches), batches[0].state));
        Some(revised.unwrap_or(empty))
    }

    pub fn buffer_growth(&self) -> f32 {
        self.batches.iter().map(|batch| batch.buffer_growth).sum::<f32>() / self.batches.len() as f32
    }

    pub fn into_chunks(mut self) -> Vec<Chunk> {
        self.chunks.drain(..).map(Chunk::from_values).collect()
    }
}

impl Drop for HeldSum {
    fn drop(&mut self) {
        self.sums.change(|account| {
            account.wanted.remove(&self.serial);
            account.placed = account.placed.max((self.serial, None));
        });
    }
}

fn as_one(batches: &[Announced]) -> Computed {
    let all = || batches.iter().map(|batch| &batch.computed);
    Computed {
        ids: all().flat_map(|one| one.ids.iter().cloned()).collect(),
        loss: Loss::mean(all().map(|one| (one.loss, one.amount().weight()))),
        weight: all().map(Computed::amount).sum::<Amount>().weight,
        ..Computed::default()
    }
}
