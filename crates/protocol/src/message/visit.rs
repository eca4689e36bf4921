//! The messages between a visitor, who only wants a copy of a state, and the peers that it calls on.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use crate::branch::{Checkpoint, Rank};
use crate::seal::UncheckedSeal;

/// See [`Message::Visit`](super::Message::Visit).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Visit {
    /// A visitor, whose best seal is this one, asks for a `Catalogue`.
    Inquire(Rank),
    /// What a peer has, and who else may have something.
    Catalogue(Catalogue),
    /// A visitor asks the peer to have the state of this seal ready, or without one its newest. There is no answer if
    /// the peer cannot.
    Borrow(Option<Rank>),
    /// The state of this seal is ready to be ordered. Epoch 0 needs no seal.
    Loan(Option<UncheckedSeal>),
    /// A visitor asks for these chunks of the state with this root. They come as pieces.
    Order(Hash, Vec<u32>),
    /// The state with this root is no longer on loan.
    Recalled(Hash),
}

/// See [`Visit::Catalogue`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Catalogue {
    /// `None` from a peer that has yet to catch up.
    pub holdings: Option<Holdings>,
    /// Its best seal, if that is better than the visitor's.
    pub seal: Option<UncheckedSeal>,
    /// Where the holders of checkpoints listen, and a few others.
    pub addresses: Vec<SocketAddr>,
}

/// The verified states that a peer has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdings {
    /// The best seal that it knows.
    pub tip: Rank,
    /// The seal whose state it is at.
    pub held: Rank,
    /// What it has synced to its disk, as on its card.
    pub checkpoints: Vec<Checkpoint>,
    /// The size of its roster.
    pub peers: u32,
}
