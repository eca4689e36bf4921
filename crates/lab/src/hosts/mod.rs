//! One scenario on many machines: the plan that each works out alone, the log that each keeps, and their merging.
//!
//! Hosts tell each other nothing. [`crate::launch::run_share`] plays one host's share.

mod deal;
mod faults;
pub(crate) mod log;
mod merge;
mod plan;
mod testimony;
#[cfg(test)]
mod tests;

pub use faults::{FaultsError, read_faults};
pub use merge::{MergeError, merge};
pub use plan::{Plan, Terms};
