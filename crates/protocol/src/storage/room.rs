//! Keeps a journal from taking the room that the next state needs. Only a new state can replace a journal, so a holder
//! that let it grow that far could never store or tell anything again.

use swarmstep_tensor::Stage;

use super::Checkpoints;
use crate::runtime::context::Context;

impl Checkpoints {
    /// Takes an [`Event::Capacity`](crate::Event::Capacity).
    pub fn on_capacity(&mut self, cx: &Context, bytes: Option<u64>) {
        (self.capacity_bytes, self.measured_journal_bytes) = (bytes, self.journal.bytes_after(cx, None));
    }

    /// Whether the disk is so nearly full that the state should be stored whole, in place of the next update.
    pub(super) fn is_cramped(&self, cx: &Context) -> bool {
        let (Some(capacity_bytes), state_bytes) = (self.capacity_bytes, cx.charter.state_bytes()) else { return false };
        let taken_bytes = self.stored.len() as u64 * state_bytes + self.journal.bytes_after(cx, None);
        let free_bytes = capacity_bytes.saturating_add(self.measured_journal_bytes).saturating_sub(taken_bytes);
        let (base, update_bytes) = (self.journal.base(), cx.charter.bytes(Stage::Update));
        let wanted_bytes = if self.journal.bytes_after(cx, base) + update_bytes >= state_bytes {
            // One is for the next state, and one for the marks that are written meanwhile.
            2 * state_bytes
        } else if base.and_then(|base| self.stored.get(&base)).is_some_and(|base| !base.checkpoint) {
            // A short journal is worth a whole state's writing only at the last moment. The eighth is for seals and logs.
            state_bytes + state_bytes / 8
        } else {
            // A checkpoint is not replaced, so a state would take more room than the journal does.
            return false;
        };
        (state_bytes..wanted_bytes + update_bytes).contains(&free_bytes)
    }
}
