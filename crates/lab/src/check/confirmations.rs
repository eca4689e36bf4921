//! When the voters who confirmed a first answer could not have known of a saved checkpoint.

use std::collections::{HashMap, HashSet};

use crate::record::{Anchored, Entry, Line, Name};

#[derive(Default)]
pub(super) struct Confirmations<'a> {
    /// The times that each peer's disk was put back to, unnoticed, since the peer was last backed.
    snapshots_s: HashMap<&'a Name, Vec<f64>>,
    recoveries: Vec<Recovery<'a>>,
    /// Who has confirmed each peer since it came online.
    signers: HashMap<&'a Name, &'a [Name]>,
}

/// An order or a warrant of the organiser's.
struct Recovery<'a> {
    at_s: f64,
    era: u64,
    /// The voters that a warrant is for, until they have handed over.
    replaces: Option<&'a [(Name, u64)]>,
    /// Those whom it names, and those who have signed an anchor since it took effect.
    aware: HashSet<&'a Name>,
}

impl<'a> Recovery<'a> {
    fn follow(&mut self, anchor: &'a Anchored) {
        if anchor.era == self.era && self.replaces.is_none() {
            self.aware.extend(&anchor.signers);
        }
        self.replaces.take_if(|voters| anchor.era == self.era && *voters != anchor.voters);
    }
}

impl<'a> Confirmations<'a> {
    pub fn follow(&mut self, line: &'a Line) {
        let at_s = line.t;
        match (&line.entry, &line.peer) {
            (Entry::Restored { age_s }, Some(name)) => self.snapshots_s.entry(name).or_default().push(at_s - age_s),
            (Entry::Copied, Some(name)) => _ = self.snapshots_s.entry(name).or_default().pop(),
            (Entry::Backed { on: true }, Some(name)) => _ = self.snapshots_s.remove(name),
            (Entry::Online, Some(name)) => _ = self.signers.remove(name),
            (Entry::Confirmed { signers }, Some(name)) => _ = self.signers.insert(name, signers),
            (Entry::Warranted(warrant), None) => {
                let (replaces, aware) = (Some(&warrant.voters[..]), warrant.signers.iter().collect());
                self.recoveries.push(Recovery { at_s, era: warrant.era, replaces, aware });
            }
            (Entry::Anchored(order), None) => {
                let aware = order.voters.iter().map(|(name, _)| name).collect();
                self.recoveries.push(Recovery { at_s, era: order.era, replaces: None, aware });
            }
            (Entry::Anchored(anchor), Some(_)) => self.recoveries.iter_mut().for_each(|it| it.follow(anchor)),
            _ => {}
        }
    }

    /// From when on a peer's signers may not know what was saved: two are on snapshots from before then, or all have
    /// missed every recovery since.
    pub fn unaware_from_s(&self, name: &Name) -> Option<f64> {
        let signers = self.signers.get(name)?;
        let snapshot_s = |signer| self.snapshots_s.get(signer)?.iter().copied().reduce(f64::min);
        let mut snapshots_s = Vec::from_iter(signers.iter().filter_map(snapshot_s));
        snapshots_s.sort_by(f64::total_cmp);
        let is_missed = |recovery: &&Recovery| signers.iter().all(|signer| !recovery.aware.contains(signer));
        let missed_s = self.recoveries.iter().rev().take_while(is_missed).map(|recovery| recovery.at_s);
        missed_s.chain(snapshots_s.get(1).copied()).reduce(f64::min)
    }
}
