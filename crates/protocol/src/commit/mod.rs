//! Committing an epoch. The round leader takes a [`decision`], and each [`decider`] votes on the seal by [`paxos`].

pub(crate) mod checkers;
pub(crate) mod decider;
pub(crate) mod decision;
#[cfg(test)]
mod model;
pub(crate) mod paxos;
