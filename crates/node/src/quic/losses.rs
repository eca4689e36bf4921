//! Tells packets that a full queue has dropped from those that were lost at random, or further on.

use std::time::{Duration, Instant};

/// Packets that are sent within this time of each other meet about the same queue.
const SLOT: Duration = Duration::from_millis(2);
/// A loss is noticed within a second.
const SLOTS: usize = 512;
/// A line that loses packets at random also does so while a queue stands, which is most of the time. So each loss that
/// met no queue excuses this many that did, up to a limit.
const EXCUSES_PER_LOSS: u32 = 20;
const MAX_EXCUSES: u32 = 400;
const EXCUSES_LAST: Duration = Duration::from_secs(5);

/// The queues that recent packets have met, by when they were sent.
#[derive(Debug)]
pub(super) struct Losses {
    origin: Option<Instant>,
    /// A slot's number, and the queue that its last packet met.
    slots: Vec<(usize, Duration)>,
    excuses: u32,
    excused_until: Option<Instant>,
}

impl Default for Losses {
    fn default() -> Self {
        Self { origin: None, slots: vec![(usize::MAX, Duration::ZERO); SLOTS], excuses: 0, excused_until: None }
    }
}

impl Losses {
    pub(super) fn on_ack(&mut self, sent: Instant, queue: Duration) {
        let number = self.slot_of(sent);
        self.slots[number % SLOTS] = (number, queue);
    }

    /// Notes a lost packet, and says whether an overflow is to blame. No queue as `short` as this overflows.
    pub(super) fn is_overflow(&mut self, sent: Instant, short: Duration) -> bool {
        let number = self.slot_of(sent);
        let slots = (number.saturating_sub(1)..=number + 1).map(|near| (near, self.slots[near % SLOTS]));
        let Some(queue) = slots.filter(|(near, slot)| *near == slot.0).map(|(_, slot)| slot.1).min() else {
            return false;
        };
        if self.excused_until.is_some_and(|until| sent > until) {
            self.excuses = 0;
        }
        if queue <= short {
            self.excuses = MAX_EXCUSES.min(self.excuses + EXCUSES_PER_LOSS);
            self.excused_until = Some(sent + EXCUSES_LAST);
        }
        let is_overflow = self.excuses == 0;
        self.excuses = self.excuses.saturating_sub(1);
        is_overflow
    }

    /// Whether several packets have lately been lost for no queue's fault.
    pub(super) fn are_random(&self) -> bool {
        self.excuses > 2 * EXCUSES_PER_LOSS
    }

    fn slot_of(&mut self, sent: Instant) -> usize {
        ((sent - *self.origin.get_or_insert(sent)).as_nanos() / SLOT.as_nanos()) as usize
    }
}
