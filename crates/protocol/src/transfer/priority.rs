//! A peer's claim on others' uplinks when it fetches an update.

use crate::types::ids::Contact;
use crate::wire::message::Urgency;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Claim {
    pub urgency: Urgency,
    /// See [`Request::worth`](crate::wire::message::Request::worth).
    pub worth: u32,
    /// Of every so many chunks, the one that it passes on to its group: its place, and how many.
    pub stripe: Option<(u32, u32)>,
    /// Whether its uplink is not among the strongest in its group.
    pub is_weak: bool,
    /// Whether the next seal waits for this peer.
    pub is_lagging: bool,
}

impl Claim {
    pub(super) fn carries(self, chunk: u32) -> bool {
        self.stripe.is_some_and(|(place, count)| chunk % count == place)
    }

    /// The urgency of one order from `source`, for a chunk of which so many `copies` are known.
    pub(super) fn urgency_of(self, chunk: u32, copies: u32, source: &Contact) -> Urgency {
        let urgency = match self.urgency {
            _ if self.carries(chunk) => Urgency::Seeding,
            Urgency::Seeding if copies > 1 => Urgency::Computing,
            Urgency::Choosy if source.address.is_none() => Urgency::Computing,
            urgency => urgency,
        };
        if self.is_lagging { urgency.min(Urgency::Lagging) } else { urgency }
    }
}
