//! Checks that "saved" means three matching copies, and that they are kept until a descendant is saved (promise 5).

use std::collections::{BTreeSet, HashMap, HashSet};

use super::Promise::Checkpoints;
use super::{Excuse, Findings, Gaps};
use crate::record::{Digest, Entry, Exit, History, Line, Name};

/// Nobody can know of a loss that happened while the holder's word was on its way. So a copy still counts if it was
/// lost at most this long before the `saved` line.
pub const NEWS_S: f64 = 10.0;
const COPIES: usize = 3;

/// An epoch and a state.
type Checkpoint = (u64, Digest);

#[derive(Default)]
struct Disk {
    /// Each checkpoint that it has stored, and when it was lost if it has been.
    copies: HashMap<Checkpoint, Option<f64>>,
    /// Those that it had at a power cut, and that the lab has yet to read back.
    unverified: HashSet<Checkpoint>,
    exit: Option<(f64, Exit)>,
    /// The seals under which its peer has reached each state.
    reached: HashMap<Checkpoint, Vec<Digest>>,
    /// Those that were called saved on the strength of its copy.
    counted: HashSet<Checkpoint>,
}

pub(super) fn check(lines: &[Line], history: &History, gaps: &Gaps, findings: &mut Findings) {
    let seal_of = |(epoch, state): &Checkpoint| history.checkpoint(*epoch, *state);
    let mut disks: HashMap<&Name, Disk> = HashMap::new();
    let mut saved: HashSet<Checkpoint> = HashSet::new();
    let sealed_at_s = |checkpoint: &Checkpoint| Some(history.seal(seal_of(checkpoint)?)?.t);
    let called_saved = called_saved_in_gaps(history, gaps, sealed_at_s);
    let twins = floors_with_twins(history);
    for line in lines {
        let Some(peer) = &line.peer else { continue };
        if let Entry::Stored { epoch, state } | Entry::Saved { epoch, state, .. } = line.entry
            && seal_of(&(epoch, state)).is_none()
        {
            findings.blame(Checkpoints, line, epoch, format!("no seal of this epoch names checkpoint {state:.8}"));
        }
        match line.entry {
            Entry::Offline { how } => {
                let disk = disks.entry(peer).or_default();
                // A lost host's peers get a last line only if it was destroyed, and their disks went with it.
                if how == Exit::PowerCut && matches!(disk.exit, Some((_, Exit::Lost))) {
                    disk.lose_all(line.t);
                }
                disk.exit = Some((line.t, how));
                disk.lose_if_harmed();
                if how == Exit::PowerCut {
                    disk.unverified =
                        disk.copies.iter().filter(|(_, lost)| lost.is_none()).map(|(it, _)| *it).collect();
                }
            }
            Entry::Verified { epoch, state, intact } => {
                let disk = disks.entry(peer).or_default();
                disk.unverified.remove(&(epoch, state));
                if !intact && let Some(lost_at_s @ None) = disk.copies.get_mut(&(epoch, state)) {
                    *lost_at_s = Some(line.t);
                    let evidence = format!("had called checkpoint {state:.8} stored, and lost it in a power cut");
                    findings.blame(Checkpoints, line, epoch, evidence);
                }
            }
            Entry::Online => {
                let disk = disks.entry(peer).or_default();
                if let Some((epoch, state)) = disk.unverified.drain().max() {
                    let evidence = format!("came back from a power cut with checkpoint {state:.8} not read back");
                    findings.blame(Checkpoints, line, epoch, evidence);
                }
                disk.exit = None;
            }
            Entry::Applied { epoch, seal, state, .. } | Entry::CaughtUp { epoch, seal, state, .. }
                if twins.contains_key(&(epoch, state)) =>
            {
                disks.entry(peer).or_default().reached.entry((epoch, state)).or_default().push(seal);
            }
            Entry::StatesSwapped => disks.entry(peer).or_default().lose_all(line.t),
            Entry::Stored { epoch, state } => {
                let disk = disks.entry(peer).or_default();
                disk.copies.insert((epoch, state), None);
                // The lab writes `offline` just before its signal lands.
                disk.lose_if_harmed();
            }
            Entry::Saved { epoch, state, ref holders } => {
                let checkpoint = (epoch, state);
                let known_until_s = line.t - NEWS_S;
                let held_at_s = sealed_at_s(&checkpoint).map(|at_s| at_s.max(known_until_s));
                let holds = |holder: &&Name| {
                    let copy = disks.get(holder).and_then(|disk| disk.copies.get(&checkpoint));
                    match copy {
                        Some(lost_at_s) => lost_at_s.is_none_or(|at_s| at_s >= known_until_s),
                        None => held_at_s.is_some_and(|from_s| gaps.was_lost_between(holder, from_s, line.t)),
                    }
                };
                let true_holders: BTreeSet<&Name> = holders.iter().filter(holds).collect();
                if true_holders.len() < COPIES {
                    let evidence = format!("called {state:.8} saved, but of {holders:?} only {true_holders:?} hold it");
                    findings.blame(Checkpoints, line, epoch, evidence);
                }
                let lost_at_s = |holder: &&Name| *disks.get(holder)?.copies.get(&checkpoint)?;
                let losses_s: Vec<f64> = true_holders.iter().filter_map(lost_at_s).collect();
                if true_holders.len() >= COPIES && true_holders.len() - losses_s.len() < COPIES {
                    let evidence =
                        || format!("called {state:.8} saved by {holders:?}, after losses at {losses_s:.3?} s");
                    findings.let_off(Excuse::CopyJustLost, line, epoch, evidence);
                }
                true_holders.iter().for_each(|holder| _ = disks.entry(holder).or_default().counted.insert(checkpoint));
                saved.insert(checkpoint);
            }
            Entry::Dropped { epoch, state } => {
                let checkpoint = (epoch, state);
                let copy = disks.get_mut(peer).and_then(|disk| disk.copies.get_mut(&checkpoint));
                // Deleting a copy that is already damaged loses nothing.
                let Some(lost_at_s @ None) = copy else { continue };
                *lost_at_s = Some(line.t);
                let was_called_saved = called_saved.get(&checkpoint).is_some_and(|at_s| *at_s <= line.t);
                if !saved.contains(&checkpoint) && !was_called_saved {
                    continue;
                }
                // If the first anchor that named it is in a lost log, the record has only the next.
                let may_be_saved = |(other, called_at_s): (&Checkpoint, &f64)| {
                    let is_stored = disks.values().any(|disk| disk.copies.contains_key(other));
                    is_stored && *called_at_s <= line.t + NEWS_S
                };
                let follows =
                    |other| seal_of(other).zip(seal_of(&checkpoint)).is_some_and(|(a, b)| history.descends(a, b));
                let in_gaps = called_saved.iter().filter(|it| may_be_saved(*it)).map(|(other, _)| other);
                if saved.iter().chain(in_gaps).any(|other| *other != checkpoint && follows(other))
                    || seal_of(&checkpoint).is_some_and(|seal| was_rolled_back(history, seal, line.t))
                {
                    continue;
                }
                let left = disks.values().filter(|disk| disk.copies.get(&checkpoint) == Some(&None)).count();
                let evidence = format!(
                    "deleted saved checkpoint {state:.8} before a newer one was saved that descends from it, \
                     and left {left} sound copies"
                );
                // A peer that made the same bits under a seal of its own never held the one that was saved, unless
                // it was named as a holder.
                let disk = &disks[peer];
                let own_seals = disk.reached.get(&checkpoint).filter(|_| !disk.counted.contains(&checkpoint));
                if left > 0 && own_seals.is_some_and(|own| own.iter().all(|seal| !twins[&checkpoint].contains(seal))) {
                    continue;
                }
                findings.blame(Checkpoints, line, epoch, evidence);
            }
            _ => {}
        }
    }
}

/// For each checkpoint that was a floor and that several seals name, those of them that were.
fn floors_with_twins(history: &History) -> HashMap<Checkpoint, HashSet<Digest>> {
    let floors: HashSet<Digest> = history.anchors(f64::MIN..=f64::MAX).iter().map(|(_, it)| it.floor).collect();
    let mut seals: HashMap<Checkpoint, HashSet<Digest>> = HashMap::new();
    for (sealed, state) in history.seals().filter_map(|sealed| Some((sealed, sealed.resulting_state()?))) {
        seals.entry((sealed.epoch, state)).or_default().insert(sealed.seal);
    }
    seals.retain(|_, seals| {
        let has_twins = seals.len() > 1;
        seals.retain(|seal| floors.contains(seal));
        has_twins && !seals.is_empty()
    });
    seals
}

/// Whether a rollback has gone back to before a seal that was made without word of it.
fn was_rolled_back(history: &History, seal: Digest, t: f64) -> bool {
    let known_era = history.seal(seal).and_then(|known| known.sealed.rollback).unwrap_or(0);
    history.orders(t).any(|(_, order)| {
        let is_unheard_rollback = order.rollback == order.era && order.era > known_era;
        is_unheard_rollback && history.descends(seal, order.floor) && !history.descends(order.floor, seal)
    })
}

/// When an anchor first named each checkpoint, for those whose `saved` line a lost log could have held.
fn called_saved_in_gaps(
    history: &History,
    gaps: &Gaps,
    sealed_at_s: impl Fn(&Checkpoint) -> Option<f64>,
) -> HashMap<Checkpoint, f64> {
    let mut first_s = HashMap::new();
    for (t, anchor) in history.anchors(f64::MIN..=f64::MAX) {
        let floor = history.seal(anchor.floor).map(|known| known.sealed);
        if let Some(checkpoint) = floor.and_then(|floor| Some((floor.epoch, floor.resulting_state()?))) {
            first_s.entry(checkpoint).or_insert(*t);
        }
    }
    first_s.retain(|it, at_s| sealed_at_s(it).is_some_and(|from_s| gaps.any_lost_between(from_s, *at_s)));
    first_s
}

impl Disk {
    fn lose_if_harmed(&mut self) {
        if let Some((at_s, _)) = self.exit.filter(|(_, how)| how.harms_disk()) {
            self.lose_all(at_s);
        }
    }

    fn lose_all(&mut self, at_s: f64) {
        self.copies.values_mut().for_each(|lost_at_s| *lost_at_s = lost_at_s.or(Some(at_s)));
    }
}
