//! Home links emulated without root: streams and datagrams over loopback, inside each peer's process.
//!
//! The launcher writes what every link is like into one shared [`Table`]. Each peer's [`Router`] reads it, and makes
//! all of that peer's connections queue for one uplink and one downlink. Rates count the bytes that TCP and UDP
//! carry, not their headers. A full queue drops datagrams, and pushes back on streams, which never lose a packet.
//!
//! On many hosts each has a table of its own, and all make the same changes to theirs at the same time.

mod address;
mod berth;
mod burst;
mod connection;
mod datagrams;
mod lane;
mod outbox;
mod queue;
mod remote;
mod router;
mod table;
#[cfg(test)]
mod tests;
mod transport;

pub use berth::Berth;
pub use connection::Connection;
pub use datagrams::datagrams;
pub use router::Router;
pub use table::{Counters, Cut, Row, Table, TooManyCuts};
pub use transport::LinkTransport;
