//! What crosses the edge of the protocol: messages between peers, and the events, actions and notes of a driver.

pub(crate) mod action;
pub(crate) mod assurance;
pub(crate) mod event;
pub(crate) mod message;
pub(crate) mod note;
pub(crate) mod reason;
pub(crate) mod start;
pub(crate) mod version;
