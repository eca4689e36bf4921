//! The messages between a visitor, who takes no part in the run, and the peers that it calls on.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use crate::types::anchor::{Anchor, AnchorId, MAX_ANCHORS_SENT, MAX_ORDERS_SHOWN, MAX_VOTERS, Tier, Voter, Warrant};
use crate::types::bounded;
use crate::types::branch::{Checkpoint, Rank};
use crate::types::chain::MAX_SENT;
use crate::types::charter::{Amendments, Halt};
use crate::types::ids::{Epoch, PeerKey, RoundId};
use crate::types::seal::UncheckedSeal;
use crate::types::time::Millis;

/// See [`Message::Visit`](super::Message::Visit).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Visit {
    /// A visitor asks for a `Catalogue`.
    Inquire {
        /// Its newest anchor.
        anchor: AnchorId,
        /// Whether it wants any addresses that the peer knows, and not just the holders'.
        widely: bool,
        /// Whether it wants the peer's orders and warrants.
        orders: bool,
    },
    /// What a peer has, and who else may have something.
    Catalogue(Box<Catalogue>),
    /// A visitor asks the peer to have a state ready, and not to delete it. There is no answer if the peer cannot.
    Borrow(Borrow),
    /// The state of the last of these seals is ready to be ordered. Epoch 0 needs no seal.
    Loan(#[serde(deserialize_with = "bounded::list::<MAX_SENT, _, _, _>")] Vec<UncheckedSeal>),
    /// A visitor asks for these chunks of the state with this root. They come as pieces.
    Order(Hash, Vec<u32>),
    /// The state with this root is no longer on loan.
    Recalled(Hash),
    /// A visitor asks for the seal on which this anchored round began. There is no answer if the peer was not in that.
    AskHead(RoundId),
    /// That seal, and the newest amendments that the peer knows of.
    Head(UncheckedSeal, Amendments),
}

/// See [`Visit::Borrow`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Borrow {
    /// The state of this seal.
    Exactly(Rank),
    /// The state that the peer is at.
    Newest,
    /// The same, with the seals that lead to it from this one.
    NewestFrom(Rank),
}

/// See [`Visit::Catalogue`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Catalogue {
    /// Those after the visitor's newest, oldest first.
    #[serde(deserialize_with = "bounded::list::<MAX_ANCHORS_SENT, _, _, _>")]
    pub anchors: Vec<Anchor>,
    /// If they were asked for, what an order would have to supersede: in its own log, and in those that conflict with that.
    #[serde(deserialize_with = "bounded::list::<MAX_ORDERS_SHOWN, _, _, _>")]
    pub orders: Vec<Anchor>,
    /// Likewise, the newest warrants for its voters.
    #[serde(deserialize_with = "bounded::list::<MAX_ORDERS_SHOWN, _, _, _>")]
    pub warrants: Vec<Warrant>,
    /// What it says of itself.
    pub holdings: Holdings,
    /// Where the holders of checkpoints listen, and some others.
    pub addresses: Vec<SocketAddr>,
}

/// What a peer has. It is only the peer's word.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holdings {
    /// Its newest anchor.
    pub anchor: AnchorId,
    /// Whether that was made lately.
    pub is_fresh: bool,
    /// If so, how long ago.
    pub age: Option<Millis>,
    /// Whether it may have voted for a next anchor that moves the floor or changes the voters. Others may have that anchor.
    pub has_open_vote: bool,
    /// The newest checkpoint that it knows to be saved.
    pub saved: Option<Checkpoint>,
    /// The seal whose state it is at, and how that agrees with its anchor.
    pub held: Option<(Tier, Rank)>,
    /// Whether its disk may yet turn out to hold a better state than that.
    pub is_reading: bool,
    /// The states on its disk, newest first.
    pub stored: Vec<Rank>,
    /// The highest epoch that it has told its user.
    pub mark: Epoch,
    /// Its [`VERSION`](crate::VERSION).
    pub version: u32,
    /// How many amendments it knows of.
    pub amendments: usize,
    /// That of its tip.
    pub halt: Option<Halt>,
    /// The size of its roster.
    pub peers: u32,
    /// What an order would have to say to make it a voter, with its proof of its invitation.
    pub voter: Option<(Voter, Vec<u8>)>,
    /// The voters who report to it as their leader, and have their vote files. Most voters cannot be dialled.
    #[serde(deserialize_with = "bounded::list::<MAX_VOTERS, _, _, _>")]
    pub reporters: Vec<PeerKey>,
}
