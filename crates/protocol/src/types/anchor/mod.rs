//! Anchors as values: a quorum's certificates that a checkpoint is final. The `finality` folder makes them.
//!
//! [`body`] is what an anchor says, [`voters`] who signs it, [`votes`] the rules that keep two from conflicting, and
//! [`log`] the anchors that a peer believes.

pub(crate) mod absent;
pub(crate) mod body;
pub(crate) mod confirmation;
pub(crate) mod guard;
pub(crate) mod log;
pub(crate) mod reading;
pub(crate) mod resignation;
pub(crate) mod stewardship;
pub(crate) mod trail;
pub(crate) mod voters;
pub(crate) mod votes;

pub(crate) use self::absent::{MAX_SETBACK, is_away, is_far_behind, may_have_more};
pub use self::body::{Anchor, AnchorBody, AnchorId, Nonce, Order, PastFloor, Proof, Tier};
pub use self::confirmation::Confirmation;
pub(crate) use self::confirmation::{Knowledge, could_confirm};
pub use self::guard::Guard;
pub(crate) use self::log::{
    ANCHOR_DELAY, ANCHOR_EVERY, FRESH_FOR, MAX_ANCHORS_SENT, MAX_EARLIER_SENT, MAX_ORDERS_SHOWN, MAX_SUPERSEDED,
};
pub use self::log::{AnchorError, AnchorLog, Warrant, WarrantError};
pub use self::reading::{Floor, Recollection};
pub use self::resignation::Resignation;
pub(crate) use self::resignation::Resignations;
pub use self::stewardship::Stewardship;
pub use self::trail::Trail;
pub(crate) use self::voters::MAX_VOTERS;
pub use self::voters::{Consent, Voter, Voters};
pub use self::votes::{Cast, Certificate, Lock, Phase, Vote};
