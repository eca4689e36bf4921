//! Follows whether a peer's disk takes its writes.

use crate::record::Entry;
use crate::scenario::Deed;

#[derive(Clone, Copy, Default)]
pub(super) struct Writes {
    is_full: bool,
    /// How many quotas and stalls are in force. They may overlap.
    quotas: usize,
    stalls: usize,
}

impl Writes {
    /// Takes in a line of that peer's, and says whether it was about this.
    pub fn follow(&mut self, entry: &Entry) -> bool {
        match *entry {
            Entry::DiskFull { on } | Entry::Disturbed { deed: Deed::Fill, on, .. } => self.is_full = on,
            Entry::Disturbed { deed: deed @ (Deed::Quota | Deed::Stall), on, .. } => {
                let count = if deed == Deed::Quota { &mut self.quotas } else { &mut self.stalls };
                *count = if on { *count + 1 } else { count.saturating_sub(1) };
            }
            _ => return false,
        }
        true
    }

    pub fn are_blocked(self) -> bool {
        self.is_full || self.quotas > 0 || self.hang()
    }

    /// Reads hang too then.
    pub fn hang(self) -> bool {
        self.stalls > 0
    }
}
