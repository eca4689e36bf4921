//! The record of a run with attackers, as far as it is about the honest peers.

use std::borrow::Cow;
use std::collections::HashSet;

use super::{Entry, Exit, Line, Name};
use crate::scenario::Attack;

/// Each turning hostile: who, when and how.
pub fn attackers(lines: &[Line]) -> impl Iterator<Item = (&Name, f64, Attack)> {
    lines.iter().filter_map(|line| match line.entry {
        Entry::Hostile { how } => Some((line.peer.as_ref()?, line.t, how)),
        _ => None,
    })
}

/// The strangers of an open run.
pub fn strangers(lines: &[Line]) -> HashSet<&Name> {
    lines.iter().filter(|line| line.entry == Entry::Stranger).filter_map(|line| line.peer.as_ref()).collect()
}

/// The record as if each attacker had been killed when it first turned. Only what it has added to the swarm's history stays:
/// its contributions, and in a run that trusts it, its anchors and its copies of checkpoints.
pub fn honest(lines: &[Line]) -> Cow<'_, [Line]> {
    if attackers(lines).next().is_none() {
        return lines.into();
    }
    let (mut hostile, mut online, mut kept) = (HashSet::new(), HashSet::new(), Vec::new());
    for line in lines {
        let is_of_history = matches!(
            line.entry,
            Entry::Offered(_) | Entry::Anchored(_) | Entry::Saved { .. } | Entry::Stored { .. } | Entry::Dropped { .. }
        );
        match (&line.peer, &line.entry) {
            (Some(peer), Entry::Hostile { .. }) => {
                hostile.insert(peer);
                let exit = Entry::Offline { how: Exit::Kill };
                kept.extend(online.remove(peer).then(|| Line { entry: exit, ..line.clone() }));
            }
            (Some(peer), _) if hostile.contains(peer) && !is_of_history => continue,
            (Some(peer), Entry::Online) => _ = online.insert(peer),
            (Some(peer), Entry::Offline { .. }) => _ = online.remove(peer),
            _ => {}
        }
        kept.push(line.clone());
    }
    kept.into()
}
