//! What all of a peer's state machines share: the clock, the outbox, the failure detector, and what the voters have said.

pub(crate) mod confirmations;
pub(crate) mod context;
pub(crate) mod detour;
pub(crate) mod head_of_line;
mod lateness;
pub(crate) mod recent_rounds;
pub(crate) mod report_timer;
pub(crate) mod strangers;
pub(crate) mod stutter;
pub(crate) mod witnesses;
