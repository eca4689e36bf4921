//! Which shards of a sealed step were taken from zero, in a run whose owners run the optimizer.

use std::collections::HashSet;

use super::{Digest, Entry, Line, Name, Sealed};

/// Every `reset` line of a record. Many are for steps that were never sealed.
pub(crate) struct Resets<'a>(HashSet<(&'a Name, Digest, u32)>);

impl<'a> Resets<'a> {
    pub fn of(lines: &'a [Line]) -> Self {
        let reset = |line: &'a Line| match line.entry {
            Entry::Reset { parent, chunk } => Some((line.peer.as_ref()?, parent, chunk)),
            _ => None,
        };
        Self(lines.iter().filter_map(reset).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The first chunk of each shard whose keeper in this seal had no state for it.
    pub fn in_seal(&self, sealed: &Sealed) -> Vec<u32> {
        let chunks = sealed.owners.iter().flat_map(|(owner, chunks)| chunks.iter().map(move |&chunk| (owner, chunk)));
        let was_reset =
            |&(owner, chunk): &_| sealed.parent.is_some_and(|parent| self.0.contains(&(owner, parent, chunk)));
        chunks.filter(was_reset).map(|(_, chunk)| chunk).collect()
    }
}
