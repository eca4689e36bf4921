//! Sums of gradients that Python keeps, on the model's device, until the node cuts them into contributions.
//!
//! The node is told of each batch at once, maybe before the device has found out whether it is sound. So Python gives
//! each batch's [`Outcome`] with the sum, and the contribution names only the batches that the sum has.

use std::collections::{HashMap, HashSet};
use std::sync::mpsc::Receiver;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

use swarmstep_node::Loss;
use swarmstep_protocol::{Amount, Charter, Computed, Contribution, Weight};
use swarmstep_tensor::Hash;

use crate::chunker::Chunker;
use crate::patience::SLICE;

/// Counts a peer's batches. A sum has the number of its first batch.
pub type Serial = u64;

/// The loss and the weight of a batch that is in its sum.
pub type Outcome = (Option<Loss>, Option<Weight>);

/// The node's account of those sums.
pub struct Sums {
    charter: Arc<Charter>,
    account: Mutex<Account>,
    changed: Condvar,
    /// Of the sum that is being delivered. It waits for the encoders, so it is not in the account.
    chunker: Mutex<Option<Chunker>>,
}

#[derive(Default)]
struct Account {
    announced: Serial,
    /// The last batch that the node has dealt with, and the sum that it belongs to, if any.
    placed: (Serial, Option<Serial>),
    /// The sums that the node has not given up.
    wanted: HashSet<Serial>,
    /// The sum that it waits for. It gathers one at a time.
    cut: Option<Serial>,
    delivered: Option<Delivery>,
    has_ended: bool,
}

#[derive(Default)]
struct Delivery {
    chunks: Option<Receiver<Vec<f32>>>,
    outcomes: HashMap<Serial, Outcome>,
    buffer_growth: f32,
    length: Option<f32>,
    is_proved: bool,
}

impl Sums {
    pub fn new(charter: Arc<Charter>) -> Self {
        Self { charter, account: Mutex::default(), changed: Condvar::new(), chunker: Mutex::default() }
    }

    fn account(&self) -> MutexGuard<'_, Account> {
        self.account.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn chunker(&self) -> MutexGuard<'_, Option<Chunker>> {
        self.chunker.lock().unwrap_or_else(PoisonError::into_inner)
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
    pub fn announce(self: &Arc<Self>, computed: Computed, state: Hash) -> (Serial, HeldSum) {
        let mut account = self.account();
        account.announced += 1;
        let (sums, serial) = (self.clone(), account.announced);
        let batches = vec![Announced { serial, computed, state }];
        (serial, HeldSum { sums, serial, batches, chunks: None, buffer_growth: 1.0, length: None, is_proved: false })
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
        self.account().cut
    }

    /// Waits a moment for the node to cut a sum, or to end.
    pub fn wait_for_cut(&self) -> bool {
        self.wait_for(|account| (account.cut.is_some() || account.has_ended).then_some(!account.has_ended))
            == Some(true)
    }

    /// The sum that was cut has the batches with these `outcomes`. Its values follow, and then
    /// [`end_delivery`](Self::end_delivery) must.
    pub fn begin_delivery(
        &self,
        outcomes: HashMap<Serial, Outcome>,
        buffer_growth: f32,
        length: Option<f32>,
        is_proved: bool,
    ) {
        let (chunker, chunks) = Chunker::new(&self.charter.model);
        *self.chunker() = Some(chunker);
        self.change(|account| {
            if account.cut.take().is_some() {
                account.delivered = Some(Delivery { chunks: Some(chunks), outcomes, buffer_growth, length, is_proved });
            }
        });
    }

    /// See [`Chunker::write`].
    pub fn write(&self, offset: usize, values: &[f32]) -> bool {
        self.chunker().as_mut().is_some_and(|chunker| chunker.write(offset, values))
    }

    /// Nothing is offered of a sum unless it `is_whole`.
    pub fn end_delivery(&self, is_whole: bool) {
        self.chunker().take().filter(|_| is_whole).into_iter().for_each(Chunker::finish);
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
}

/// A batch, or a pile of them, whose gradient Python has.
pub struct HeldSum {
    sums: Arc<Sums>,
    serial: Serial,
    batches: Vec<Announced>,
    chunks: Option<Receiver<Vec<f32>>>,
    /// See [`Gradient::buffer_growth`](swarmstep_node::Gradient::buffer_growth).
    pub buffer_growth: f32,
    /// See [`Gradient::length`](swarmstep_node::Gradient::length).
    pub length: Option<f32>,
    /// See [`Gradient::is_proved`](swarmstep_node::Gradient::is_proved).
    pub is_proved: bool,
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
        self.sums.change(|account| account.cut = Some(self.serial));
    }

    /// Waits for the sum to be on its way. Gives what it is made of, unless that is what was announced.
    pub fn revise(&mut self, announced: &Contribution) -> Option<Contribution> {
        let is_awaited = |account: &mut Account| account.delivered.is_none() && !account.has_ended;
        let waited = self.sums.changed.wait_while(self.sums.account(), is_awaited);
        let Delivery { chunks, outcomes, buffer_growth, length, is_proved } =
            waited.unwrap_or_else(PoisonError::into_inner).delivered.take().unwrap_or_default();
        (self.chunks, self.buffer_growth, self.length, self.is_proved) = (chunks, buffer_growth, length, is_proved);
        let is_as_announced =
            |batch: &Announced| outcomes.get(&batch.serial) == Some(&(batch.computed.loss, batch.computed.weight));
        if self.batches.iter().all(is_as_announced) {
            return None;
        }
        self.batches.retain(|batch| outcomes.contains_key(&batch.serial));
        for batch in &mut self.batches {
            (batch.computed.loss, batch.computed.weight) = outcomes[&batch.serial];
            batch.computed.take_ids_from(announced);
        }
        let empty = Contribution { spans: Vec::new(), loss: None, weight: None, ..announced.clone() };
        let mut by_state = self.batches.chunk_by(|one, other| one.state == other.state);
        let revised = by_state.try_fold(empty.clone(), |sum, batches| sum.with(&as_one(batches), batches[0].state));
        Some(revised.unwrap_or(empty))
    }

    pub fn into_chunks(mut self) -> impl Iterator<Item = Vec<f32>> {
        self.chunks.take().into_iter().flatten()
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
