//! Bounds the envelopes that wait in this peer's queues, its own and those that it carries.
//!
//! They do not pass through the uplink's window, and a third peer decides how many there are. So whoever gets them
//! from this peer says how much it has taken, and no more is sent while too much is unread.

use std::collections::BTreeMap;

use swarmstep_tensor::Format;

use crate::types::charter::Charter;
use crate::types::ids::{InvitationId, PeerId};

/// A receiver says what it has taken each time that it has had this much more.
const TAKEN_EVERY_BYTES: u64 = 16 << 10;
/// One receiver may leave this much unread, or so many chunks if that is more.
const UNREAD_BYTES: u64 = 4 << 20;
const UNREAD_CHUNKS: u64 = 4 * super::CHUNKS_UNDER_WAY as u64;
/// All of them together may leave this many times as much.
const RECEIVERS: u64 = 4;
/// Those of one invitation may leave this many times as much, and count for no more.
const RECEIVERS_PER_INVITATION: u64 = RECEIVERS - 1;

#[derive(Clone, Copy, Default)]
struct Hop {
    /// The receiver's, once it is connected.
    invitation: Option<InvitationId>,
    sent_bytes: u64,
    taken_bytes: u64,
}

impl Hop {
    /// Without the last few, which the receiver need not have reported.
    fn unread_bytes(&self) -> u64 {
        (self.sent_bytes - self.taken_bytes).saturating_sub(TAKEN_EVERY_BYTES)
    }
}

/// One for each connection that has had an envelope.
#[derive(Default)]
pub(super) struct Hops(BTreeMap<PeerId, Hop>);

impl Hops {
    /// Counts an envelope for `to` if there is room, and gives the running count to send with it.
    pub fn admit(
        &mut self,
        charter: &Charter,
        to: PeerId,
        invitation: Option<InvitationId>,
        bytes: u64,
    ) -> Option<u64> {
        let most = UNREAD_BYTES.max(UNREAD_CHUNKS * charter.full_chunk_bytes(Format::F32));
        let (share, mut unread) = (RECEIVERS_PER_INVITATION * most, BTreeMap::<_, u64>::new());
        for hop in self.0.values().filter(|hop| hop.unread_bytes() > 0) {
            *unread.entry(hop.invitation).or_default() += hop.unread_bytes();
        }
        if unread.values().map(|&bytes| bytes.min(share)).sum::<u64>() >= RECEIVERS * most
            || unread.get(&invitation).is_some_and(|&bytes| bytes >= share)
            || self.0.get(&to).is_some_and(|hop| hop.unread_bytes() >= most)
        {
            return None;
        }
        let hop = self.0.entry(to).or_default();
        hop.invitation = invitation;
        hop.sent_bytes += bytes;
        Some(hop.sent_bytes)
    }

    pub fn on_taken(&mut self, by: PeerId, running_bytes: u64) {
        if let Some(hop) = self.0.get_mut(&by) {
            hop.taken_bytes = running_bytes.clamp(hop.taken_bytes, hop.sent_bytes);
        }
    }

    /// The connection has gone, and its queue with it.
    pub fn on_lost(&mut self, peer: PeerId) {
        self.0.remove(&peer);
    }
}

/// Whether the receiver of an envelope of so many bytes should say what it has taken.
pub(super) fn is_report_due(running_bytes: u64, bytes: u64) -> bool {
    running_bytes / TAKEN_EVERY_BYTES != running_bytes.saturating_sub(bytes) / TAKEN_EVERY_BYTES
}
