//! Follows whether a peer's disk takes its writes.

use crate::record::{Entry, Exit};
use crate::scenario::{Activity, Deed};

/// A holder's journal is at most so many epochs behind what it tells.
const JOURNAL_LAG: usize = 4;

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

/// Whether a peer can write its mark. Under a quota it can, until its process has had a state or an update to write.
#[derive(Clone, Copy, Default)]
pub(super) struct Marks {
    is_storing: bool,
    /// How many epochs this process has told since it last journaled one, if it ever has.
    unjournaled: Option<usize>,
    has_met_quota: bool,
    /// Infinite while it cannot.
    pub blocked_until_s: Option<f64>,
}

impl Marks {
    /// Takes in a line of that peer's, after `writes` has.
    pub fn follow(&mut self, t: f64, entry: &Entry, writes: Writes) {
        match *entry {
            Entry::Offline { how } if how != Exit::Sleep => {
                *self = Self { blocked_until_s: self.blocked_until_s, ..Self::default() };
            }
            Entry::Doing { activity: Activity::Checkpointing, on } => self.is_storing = on,
            Entry::Journaled { .. } => self.unjournaled = Some(0),
            Entry::Applied { .. } | Entry::CaughtUp { .. } => self.unjournaled = self.unjournaled.map(|it| it + 1),
            _ => {}
        }
        let needs_room = self.is_storing || self.unjournaled.is_some_and(|epochs| epochs <= JOURNAL_LAG);
        self.has_met_quota = writes.quotas > 0 && (self.has_met_quota || needs_room);
        self.blocked_until_s = match writes.is_full || writes.hang() || self.has_met_quota {
            true => Some(f64::INFINITY),
            false => self.blocked_until_s.map(|until_s| until_s.min(t)),
        };
    }
}
