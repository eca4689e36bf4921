//! Checks that a peer keeps its vote file for as long as it keeps its disk (promise 5). A lost quorum excuses a wait, so
//! the peers must not have lost it themselves. One whose files were copied back must take a new one.

use std::collections::{HashMap, HashSet};

use super::Findings;
use super::Promise::Checkpoints;
use crate::record::{Entry, Exit, Line, Name};

#[derive(Default)]
struct Disk {
    vote_file: Option<u64>,
    /// Whether its next start is with another disk.
    is_replaced: bool,
}

pub(super) fn check(lines: &[Line], findings: &mut Findings) {
    let mut disks: HashMap<&Name, Disk> = HashMap::new();
    let (mut seen, mut copied) = (HashSet::new(), HashSet::new());
    for line in lines {
        let Some(peer) = &line.peer else { continue };
        match line.entry {
            Entry::Offline { how } if how.replaces_disk() || how == Exit::Lost => {
                disks.entry(peer).or_default().is_replaced = true;
            }
            Entry::Online if disks.get(peer).is_some_and(|disk| disk.is_replaced) => _ = disks.remove(peer),
            Entry::Restored { .. } => _ = copied.remove(peer),
            Entry::Copied => _ = copied.insert(peer),
            Entry::VoteFile { id } => {
                // The life before may still be writing its lines.
                let is_copy = disks.get(peer).is_none_or(|disk| !disk.is_replaced) && copied.remove(peer);
                if !seen.insert((peer, id)) && is_copy {
                    findings.blame(Checkpoints, line, 0, "goes on with a vote file that was copied back".into());
                }
                let before = disks.entry(peer).or_default().vote_file.replace(id);
                if before.is_some_and(|before| before != id) {
                    findings.blame(Checkpoints, line, 0, "has a new vote file, though it has kept its disk".into());
                }
            }
            _ => {}
        }
    }
}
