//! Where a user's thread asks the network thread what has been saved, and waits for the voters' answer.

use std::sync::{Condvar, Mutex, PoisonError};

use swarmstep_protocol::{Floor, READ_PATIENCE};
use tokio::sync::watch;

#[derive(Default)]
pub(crate) struct Reads {
    /// The number of the last question.
    asked: watch::Sender<u64>,
    answer: Mutex<Option<(u64, Floor)>>,
    answered: Condvar,
}

impl Reads {
    pub(crate) fn questions(&self) -> watch::Receiver<u64> {
        self.asked.subscribe()
    }

    /// A floor that has all that was saved before this call, unless no quorum answers in time.
    pub(crate) fn read(&self) -> Option<Floor> {
        let mut number = 0;
        self.asked.send_modify(|last| {
            *last += 1;
            number = *last;
        });
        let floor = |answer: &Option<(u64, Floor)>| answer.filter(|(to, _)| *to >= number).map(|(_, floor)| floor);
        let answer = self.answer.lock().unwrap_or_else(PoisonError::into_inner);
        let waited = self.answered.wait_timeout_while(answer, READ_PATIENCE, |answer| floor(answer).is_none());
        floor(&waited.unwrap_or_else(PoisonError::into_inner).0)
    }

    pub(crate) fn post(&self, answer: (u64, Floor)) {
        if self.answer.lock().unwrap_or_else(PoisonError::into_inner).replace(answer) != Some(answer) {
            self.answered.notify_all();
        }
    }
}
