//! Calling on a swarm without joining it: to take a copy of a state, or to give the organiser's order.
//!
//! A [`Visitor`] is no peer: it never hails and never checks in, so no roster, group or vote can include it. Its
//! [`survey`] finds peers and verifies their anchors, and those say which state it takes. The peers lend it that state,
//! and send its chunks when their uplinks have nothing else to do.

mod download;
mod request;
mod survey;
#[cfg(test)]
mod tests;
mod visitor;

pub use request::{Arrival, OwnDisk, StateCopy, Unanchored, VisitError, Wish};
pub use visitor::{
    Basis, Delivery, Draft, Footing, Handover, NoWarrant, Quorum, Repeat, RunEnd, Stakes, Visitor, warrant_for,
};
