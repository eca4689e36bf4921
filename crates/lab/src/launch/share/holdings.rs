//! Follows which checkpoints a host's peers have called stored, and must therefore still have.

use std::collections::BTreeSet;

use crate::hosts::log::Life;
use crate::record::{Digest, Entry, Line, Name};

/// Each copy's holder, epoch and state.
#[derive(Default)]
pub(super) struct Holdings {
    copies: BTreeSet<(Name, u64, Digest)>,
    /// Peers whose disks the lab has harmed since they last started. Their last lines may still be on their way.
    harmed: BTreeSet<Name>,
}

impl Holdings {
    pub fn after(lives: &[Life]) -> Self {
        let mut holdings = Self::default();
        lives.iter().flat_map(Life::lines).for_each(|line| holdings.follow(line));
        holdings
    }

    pub fn follow(&mut self, line: &Line) {
        let Some(peer) = &line.peer else { return };
        match line.entry {
            Entry::Stored { epoch, state } if !self.harmed.contains(peer) => {
                self.copies.insert((peer.clone(), epoch, state));
            }
            Entry::Dropped { epoch, state } | Entry::Verified { epoch, state, intact: false } => {
                self.copies.remove(&(peer.clone(), epoch, state));
            }
            Entry::Offline { how } if how.harms_disk() => {
                self.copies.retain(|(holder, ..)| holder != peer);
                self.harmed.insert(peer.clone());
            }
            Entry::Online => _ = self.harmed.remove(peer),
            _ => {}
        }
    }

    pub fn copies(&self) -> impl Iterator<Item = &(Name, u64, Digest)> {
        self.copies.iter()
    }
}
