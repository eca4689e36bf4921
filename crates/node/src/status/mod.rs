//! What a node shows its user: a [`Status`], from [`Handle::status`](crate::Handle::status) while it runs, and from
//! [`Status::from_folder`] when it does not.
//!
//! The network thread looks at the protocol after each tick, and writes a few numbers on a board. The rest of a status
//! is put together by whoever asks, on their own thread.

mod backing;
mod board;
mod curves;
mod ledger;
mod outliers;
mod report;
mod rhythm;
mod slow_link;
mod spike;
mod stalls;
#[cfg(test)]
mod tests;
mod waits;
mod watcher;

pub(crate) use board::Board;
pub(crate) use ledger::Ledger;
pub use report::{
    CatchUp, Contributor, Cpu, EpochRecord, EpochTime, HeldOutLoss, Measures, Phase, Progress, Run, SavedCheckpoint,
    Status, Traffic, Warning,
};
pub use swarmstep_protocol::DropReason;
pub use waits::Wait;
pub(crate) use watcher::{Paperwork, Settings, Watcher};
