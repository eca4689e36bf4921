//! Who belongs to a run. Nothing here touches a socket, a clock or a disk.
//!
//! The [`Organiser`] signs the charter, each volunteer's [`Invitation`], [`Revocation`]s and orders. An invitation holds a
//! secret key, with which each of the volunteer's machines signs a [`Pass`] for its own peer key. A pass is public,
//! and is no use without that peer key. A peer's [`Gate`] judges passes. See docs/threat-model.md.

mod charter;
pub mod door;
mod gate;
mod invitation;
mod key;
mod name;
mod order;
mod organiser;
mod pass;
mod place;
mod rendezvous;
mod revocation;
#[cfg(test)]
mod tests;
mod text;

pub use charter::{CharterError, Run, SignedCharter};
pub use gate::{Denial, Forged, Gate, MAX_ACQUAINTANCES};
pub use invitation::Invitation;
pub use key::{OrganiserKey, VolunteerKey};
pub use name::{Name, NameError, OWN_NAME};
pub use order::{AmendmentRecord, Approval, Request, Subject};
pub use organiser::Organiser;
pub use pass::{Pass, Rights, Volunteer};
pub use place::{MAX_PLACES, Place, PlaceError};
pub use rendezvous::RecordKeys;
pub use revocation::{Notice, Revocation};
pub use text::TextError;
