//! The messages between a visitor, who takes no part in the run, and the peers that it calls on.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use crate::types::anchor::{Anchor, AnchorId, MAX_ANCHORS_SENT, MAX_ORDERS_SHOWN, MAX_VOTERS, Tier, Voter, Warrant};
use crate::types::bounded;
use crate::types::branch::{Checkpoint, Rank};
use crate::types::chain::MAX_SENT;
use crate::types::charter::{Amendments, Halt};
use crate::types::ids::{Epoch, PeerKey, RoundId, SealName};
use crate::types::seal::UncheckedSeal;
use crate::types::time::{Millis, ms};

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
    /// Asks the peer to keep an order's floor on its disk until it has that order or a later one. That does not put the
    /// order in force.
    Reserve(Box<Reserve>),
    /// How far that has got. It is sent again whenever it changes.
    Reserved(Reserved),
    /// A visitor asks a peer of version 3002 or later for the newest amendments that it knows of. That needs no quorum.
    AskAmendments,
    /// Those.
    Amendments(Amendments),
    /// As `Reserve`, but the peer keeps the state only for a minute after it was last asked.
    Prepare(Box<Reserve>),
    /// How far that has got. No order may be put in force on the word of these keepers.
    Prepared(Reserved),
    /// As `Reserve`, and the peer takes the order once so many have reserved its floor, even if the sender has gone by then.
    Enact(Box<Reserve>, usize),
    /// A visitor asks a peer that has more states than a catalogue lists to put these into the next ones.
    Seek(Sought),
}

/// See [`Visit::Reserve`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reserve {
    /// The order, which shows that the organiser wants this.
    pub order: Anchor,
    /// The seal of its floor.
    pub seal: UncheckedSeal,
    /// Whether the sender serves the state. If not it is a visitor, and the peer passes the request on to the holders.
    pub is_from_holder: bool,
}

impl Reserve {
    /// The first [`VERSION`](crate::VERSION) that knows this request.
    pub(crate) const VERSION: u32 = 3001;
    /// The first that knows [`Visit::Prepare`] and [`Visit::Enact`].
    pub(crate) const PREPARING_VERSION: u32 = 3002;
    /// It is repeated this often, for as long as the answer matters.
    pub(crate) const ASK_EVERY: Duration = ms(5000);
}

/// See [`Visit::Reserved`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reserved {
    /// The order's.
    pub era: u64,
    /// Those who have the state synced and verified, and keep it for as long as was asked.
    #[serde(deserialize_with = "bounded::list::<MAX_VOTERS, _, _, _>")]
    pub keepers: Vec<PeerKey>,
    /// Whether another copy is on its way.
    pub is_copying: bool,
}

/// See [`Visit::Seek`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sought {
    /// The states nearest to this epoch.
    Near(Epoch),
    /// The state of this seal.
    Seal(SealName),
}

impl Sought {
    /// The first [`VERSION`](crate::VERSION) that knows this request.
    pub(crate) const VERSION: u32 = 3002;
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
    /// If so, how long ago. A voter that is in doubt of its own disk does not say, since that would prove nothing.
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

impl Holdings {
    /// Whether it offers any proof that its anchor is the run's newest. A voter that is in doubt offers none.
    pub(crate) fn vouches_for_anchor(&self) -> bool {
        self.age.is_some() || !self.has_open_vote
    }

    /// Whether it has a state, on its disk or in memory.
    pub(crate) fn has(&self, state: Rank) -> bool {
        self.held.is_some_and(|(_, held)| held == state) || self.stored.contains(&state)
    }
}
