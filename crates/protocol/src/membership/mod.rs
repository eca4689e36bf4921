//! Finding the swarm: known addresses, their gossip, hole punching, and the view change that makes a roster when no round works.

pub(crate) mod address_book;
pub(crate) mod gossip;
pub(crate) mod lobby;
pub(crate) mod punching;
pub(crate) mod rendezvous;
pub(crate) mod turns;
