//! Where a trainer offers a reference for the run, and learns which one it must keep to.

use std::sync::{Mutex, MutexGuard, PoisonError};

use swarmstep_protocol::{Reference, TrainersOffer};
use tokio::sync::watch;

/// What the trainer's thread and the network's share.
#[derive(Default)]
pub struct ReferenceOffers {
    own: watch::Sender<TrainersOffer>,
    answer: Mutex<Option<(u64, Reference)>>,
}

impl ReferenceOffers {
    /// Offers this in place of any earlier one, for a seal's [edition](swarmstep_protocol::Proposal::edition).
    pub fn offer(&self, edition: usize, reference: Reference) {
        self.own.send_modify(|last| *last = TrainersOffer { number: last.number + 1, edition, reference });
    }

    /// What the round's proposer has chosen, once it has heard of the last offer.
    pub fn choice(&self) -> Option<Reference> {
        let number = self.own.borrow().number;
        self.answer().clone().filter(|(to, _)| *to == number).map(|(_, reference)| reference)
    }

    pub(crate) fn watch(&self) -> watch::Receiver<TrainersOffer> {
        self.own.subscribe()
    }

    pub(crate) fn post(&self, answer: &(u64, Reference)) {
        *self.answer() = Some(answer.clone());
    }

    fn answer(&self) -> MutexGuard<'_, Option<(u64, Reference)>> {
        self.answer.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
