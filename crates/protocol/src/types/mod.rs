//! Values and the pure checks on them: ids, the charter, rosters, plans, seals and anchors. Nothing here sends or waits.

pub(crate) mod address_scope;
pub(crate) mod anchor;
pub(crate) mod bitmap;
pub(crate) mod bounded;
pub(crate) mod branch;
pub(crate) mod census;
pub(crate) mod chain;
pub(crate) mod charter;
pub(crate) mod contribution;
pub(crate) mod hubs;
pub(crate) mod ids;
pub(crate) mod keys;
pub(crate) mod layout;
pub(crate) mod norm_memory;
pub(crate) mod norms;
pub(crate) mod payload;
pub(crate) mod plan;
pub(crate) mod progress;
pub(crate) mod receipt;
pub mod rendezvous;
pub(crate) mod roster;
pub(crate) mod seal;
pub(crate) mod time;
pub(crate) mod timing;
pub(crate) mod unproved;
pub(crate) mod weight;
