//! Taking a copy of a state out of a swarm without joining it.
//!
//! A [`Visitor`] is no peer: it never hails and never checks in, so no roster, group or vote can include it. The peers
//! that it calls on lend it a state, and send its chunks when their uplinks have nothing else to do.

mod download;
mod lender;
#[cfg(test)]
mod tests;
mod visitor;
mod wish;

pub(crate) use lender::Lender;
pub use visitor::Visitor;
pub use wish::{StateCopy, VisitError, Wish};
