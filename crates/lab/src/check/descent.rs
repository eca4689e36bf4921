//! Checks that every later history descends from a saved checkpoint, unless the organiser signs otherwise, and that
//! the epochs which a rollback has undone stay undone (promise 5).

use std::collections::{HashMap, HashSet};

use super::Promise::Checkpoints;
use super::{Excuse, Findings, Forks};
use crate::record::{Digest, Entry, History, Line, Name};

/// The first time that a checkpoint was called saved in an era.
pub(super) struct Saved<'a> {
    pub line: &'a Line,
    pub epoch: u64,
    pub seal: Digest,
    era: u64,
}

/// All checkpoints that were called saved, in order.
pub(super) struct Saves<'a> {
    history: &'a History<'a>,
    forks: &'a Forks,
    all: Vec<Saved<'a>>,
}

impl<'a> Saves<'a> {
    pub fn of(lines: &'a [Line], history: &'a History<'a>, forks: &'a Forks) -> Self {
        let (mut eras, mut seen, mut all) = (HashMap::new(), HashSet::new(), Vec::new());
        for line in lines {
            match line.entry {
                Entry::Anchored(ref anchor) => _ = eras.insert(&line.peer, anchor.era),
                Entry::Saved { epoch, state, .. } => {
                    let era = eras.get(&line.peer).copied().unwrap_or(0);
                    let seal = history.checkpoint(epoch, state).filter(|seal| seen.insert((era, *seal)));
                    all.extend(seal.map(|seal| Saved { line, epoch, seal, era }));
                }
                _ => {}
            }
        }
        Self { history, forks, all }
    }

    /// Of the checkpoints that were saved by `by_s`, the newest that still binds the swarm at `t`.
    pub fn newest(&self, by_s: f64, t: f64) -> Option<&Saved<'a>> {
        self.newest_up_to(u64::MAX, by_s, t)
    }

    /// The same for peers that have heard of no order after this era.
    pub fn newest_up_to(&self, era: u64, by_s: f64, t: f64) -> Option<&Saved<'a>> {
        let earlier = &self.all[..self.all.partition_point(|saved| saved.line.t <= by_s)];
        earlier
            .iter()
            .filter(|saved| saved.era <= era && self.binds(saved, t))
            .max_by_key(|saved| (saved.era, saved.epoch))
    }

    /// Whether one of `peers` has called a checkpoint saved by `t` that is `seal` or descends from it, binding or not.
    pub fn has_saved(&self, peers: &[&Name], seal: Digest, t: f64) -> bool {
        let is_theirs = |saved: &&Saved| saved.line.peer.as_ref().is_some_and(|peer| peers.contains(&peer));
        self.all.iter().filter(is_theirs).any(|saved| saved.line.t <= t && self.history.descends(saved.seal, seal))
    }

    fn binds(&self, saved: &Saved, t: f64) -> bool {
        let mut later_orders = self.history.orders(t).filter(|(_, order)| order.era > saved.era);
        !self.forks.dispute(saved.era, saved.line.t, t)
            && later_orders.all(|(_, order)| self.history.descends(order.floor, saved.seal))
    }
}

pub(super) fn check(lines: &[Line], history: &History, saves: &Saves, findings: &mut Findings) {
    let are_on_one_history = |a, b| history.descends(a, b) || history.descends(b, a);
    for saved in saves.all.iter().filter(|saved| saves.binds(saved, saved.line.t)) {
        let earlier = saves.newest(saved.line.t.next_down(), saved.line.t);
        if let Some(earlier) = earlier.filter(|earlier| !are_on_one_history(saved.seal, earlier.seal)) {
            let evidence = format!("saved a checkpoint that does not descend from that of epoch {}", earlier.epoch);
            findings.blame(Checkpoints, saved.line, saved.epoch, evidence);
        }
    }

    let Some((last, end_s)) = history.last().pop().zip(lines.last().map(|line| line.t)) else { return };
    let (seal, epoch) = (last.sealed.seal, last.sealed.epoch);
    // A swarm whose newest epochs are with absent peers has not left them, as long as it seals nothing of its own.
    for saved in saves.all.iter().filter(|saved| !are_on_one_history(seal, saved.seal)) {
        let evidence = format!("called a checkpoint saved that the final history, at epoch {epoch}, has abandoned");
        let mut orders = history.orders(end_s).filter(|(_, order)| order.era > saved.era);
        if saves.binds(saved, end_s) {
            findings.blame(Checkpoints, saved.line, saved.epoch, evidence);
        } else if let Some((at_s, order)) = orders.find(|(_, order)| !history.descends(order.floor, saved.seal)) {
            let (excuse, kind) = match order.rollback == order.era {
                true => (Excuse::RolledBack, "rollback"),
                false => (Excuse::GivenUpByRecovery, "recovery"),
            };
            let evidence = || format!("{evidence}, by the {kind} at {at_s:.1} s");
            findings.let_off(excuse, saved.line, saved.epoch, evidence);
        } else {
            findings.let_off(Excuse::Forked, saved.line, saved.epoch, || evidence);
        }
    }
    if history.is_undone(seal, end_s) {
        findings.add(Checkpoints, end_s, None, epoch, "ends the final history, which a rollback has undone".into());
    }
    check_rollbacks(lines, history, findings);
}

/// A peer that has gone on from a rollback never tells of an undone epoch again, unless its disk forgets.
fn check_rollbacks(lines: &[Line], history: &History, findings: &mut Findings) {
    let mut obeyed_at_s: HashMap<&Name, f64> = HashMap::new();
    for line in lines {
        let Some(peer) = &line.peer else { continue };
        match line.entry {
            Entry::Offline { how } if how.replaces_disk() => _ = obeyed_at_s.remove(peer),
            Entry::Applied { epoch, seal, .. } | Entry::CaughtUp { epoch, seal, .. } => {
                let Some((_, order)) = history.rollback(line.t) else { continue };
                if obeyed_at_s.get(peer).is_some_and(|at_s| history.is_undone(seal, *at_s)) {
                    obeyed_at_s.remove(peer);
                    findings.blame(Checkpoints, line, epoch, "went back to epochs that a rollback had undone".into());
                } else if !history.is_undone(seal, line.t)
                    && history.seal(seal).is_some_and(|it| it.sealed.rollback == Some(order.era))
                {
                    obeyed_at_s.insert(peer, line.t);
                }
            }
            _ => {}
        }
    }
}
