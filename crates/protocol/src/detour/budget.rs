//! Limits what a peer carries for others to a small multiple of what it moves for itself.
//!
//! It may be paying for each byte, or have a monthly cap. So it earns the right to carry as epochs close, and only a
//! trickle while they do not.

use std::collections::BTreeMap;

use swarmstep_tensor::Stage;

use crate::anchor::InvitationId;
use crate::charter::Charter;
use crate::time::Time;

/// Each closed epoch earns an invitation a contribution, an update, and this much for papers and reports.
const CONTROL_BYTES_PER_EPOCH: u64 = 256 << 10;
/// Enough for heartbeats, however long an epoch takes.
const BYTES_PER_SECOND: u64 = 4 << 10;
/// It can save up what so many epochs earn.
const SAVED_EPOCHS: u64 = 4;
/// All invitations together get as much as so many would.
const INVITATIONS: u64 = 2;

/// What has been carried, and has yet to be earned back.
#[derive(Default)]
pub(super) struct Budget {
    /// Only the organiser can make more invitations.
    owed_bytes: BTreeMap<Option<InvitationId>, u64>,
    all_owed_bytes: u64,
    earned_at: Time,
    /// The tip's count when it last earned. A rollback lowers that, and so does a longer branch that loses.
    closed: u64,
}

impl Budget {
    /// `closed` is the count of this peer's tip.
    pub fn earn(&mut self, charter: &Charter, now: Time, closed: u64) {
        let for_time = (BYTES_PER_SECOND as f64 * (now - self.earned_at).as_secs_f64()) as u64;
        let bytes = for_time + if closed > self.closed { epoch_bytes(charter) } else { 0 };
        (self.earned_at, self.closed) = (now, closed);
        self.owed_bytes.retain(|_, owed| {
            *owed = owed.saturating_sub(bytes);
            *owed > 0
        });
        self.all_owed_bytes = self.all_owed_bytes.saturating_sub(INVITATIONS * bytes);
    }

    /// How much more it would carry for the machines of one invitation.
    pub fn left_bytes(&self, charter: &Charter, invitation: Option<InvitationId>) -> u64 {
        let (most, owed) = (SAVED_EPOCHS * epoch_bytes(charter), self.owed_bytes.get(&invitation).unwrap_or(&0));
        most.saturating_sub(*owed).min((INVITATIONS * most).saturating_sub(self.all_owed_bytes))
    }

    pub fn spend(&mut self, invitation: Option<InvitationId>, bytes: u64) {
        *self.owed_bytes.entry(invitation).or_default() += bytes;
        self.all_owed_bytes += bytes;
    }
}

/// What one epoch earns.
pub(super) fn epoch_bytes(charter: &Charter) -> u64 {
    charter.bytes(Stage::Contribution) + charter.bytes(Stage::Update) + CONTROL_BYTES_PER_EPOCH
}
