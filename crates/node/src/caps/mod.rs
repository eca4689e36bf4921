//! The volunteer's caps on upload speed and on monthly data. Both act on the sockets, beneath encryption, so they
//! cover every byte, and the protocol measures a capped link just as it would a slow one.

mod budget;
mod datagrams;
mod meter;
mod month;

pub(crate) use budget::Budget;
pub use budget::MonthlyCap;
pub(crate) use meter::Meter;
pub(crate) use month::{Account, Usage};
