//! Counts the faults that really fired, by kind and by what the victim was doing.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;

use serde::Serialize;

use super::reasons::Reasons;
use crate::check::{Excuse, Limit};
use crate::record::{Entry, Exit, History, Name};
use crate::scenario::Deed;
use crate::sim::{Played, Trick};

/// The column that counts every fault once. In the others it counts once for each thing that its victim was doing.
const ALL: &str = "all";
const DECIDING: &str = "deciding";

/// Totals over many runs. It prints as a table.
#[derive(Debug, Default)]
pub struct Coverage {
    /// By kind, then by phase.
    faults: BTreeMap<String, BTreeMap<String, u64>>,
    tricks: BTreeMap<Trick, u64>,
    reasons: Reasons,
    /// The runs that needed `recover`, by what for.
    recoveries: BTreeMap<Limit, u64>,
    /// Those of them in which no warrant would do.
    forced: BTreeMap<Limit, u64>,
    /// In how many runs each was used, and the lowest seed among them with its evidence.
    excuses: BTreeMap<Excuse, (u64, u64, String)>,
    /// In how many runs each open bug was met.
    known_issues: BTreeMap<&'static str, u64>,
    runs: u64,
    rollbacks: u64,
    epochs: usize,
    epochs_discarded: usize,
    checkpoints_saved: usize,
}

impl Coverage {
    /// Counts one run.
    pub fn add(&mut self, seed: u64, played: &Played) {
        self.runs += 1;
        self.reasons.add(seed, &played.lines);
        for used in &played.report.excuses {
            let (runs, lowest, evidence) = self.excuses.entry(used.excuse).or_insert((0, u64::MAX, String::new()));
            *runs += 1;
            if seed < *lowest {
                (*lowest, *evidence) = (seed, used.evidence.clone());
            }
        }
        for issue in BTreeSet::from_iter(played.report.known_issues()) {
            *self.known_issues.entry(issue).or_default() += 1;
        }
        let mut doing: HashMap<&Name, BTreeSet<String>> = HashMap::new();
        for line in &played.lines {
            let Some(phases) = line.peer.as_ref().map(|peer| doing.entry(peer).or_default()) else { continue };
            match line.entry {
                Entry::Doing { activity, on: true } => _ = phases.insert(name(activity)),
                Entry::Doing { activity, on: false } => _ = phases.remove(&name(activity)),
                Entry::Decider { on: true } => _ = phases.insert(DECIDING.into()),
                Entry::Decider { on: false } => _ = phases.remove(DECIDING),
                _ => {}
            }
            let kind = match line.entry {
                Entry::Offline { how: Exit::End }
                | Entry::Disturbed { deed: Deed::Wipe | Deed::Empty | Deed::Corrupt | Deed::Restore, .. } => None,
                Entry::Offline { how } => Some(name(how)),
                Entry::Cut { one_way, .. } => Some(if one_way { "one-way" } else { "partition" }.into()),
                Entry::Disturbed { deed, on: true, .. } => Some(name(deed)),
                _ => None,
            };
            if let Some(row) = kind.map(|kind| self.faults.entry(kind).or_default()) {
                for phase in phases.iter().cloned().chain([ALL.into()]) {
                    *row.entry(phase).or_default() += 1;
                }
            }
            if matches!(line.entry, Entry::Offline { how } if how != Exit::Sleep) {
                phases.clear();
            }
        }
        for (trick, count) in &played.tricks {
            *self.tricks.entry(*trick).or_default() += count;
        }
        let history = History::of(&played.lines);
        let orders = || history.orders(f64::MAX).map(|(_, order)| order);
        if let Some(limit) = played.limit {
            *self.recoveries.entry(limit).or_default() += 1;
            if orders().any(|order| order.rollback != order.era) {
                *self.forced.entry(limit).or_default() += 1;
            }
        }
        self.rollbacks += u64::from(orders().any(|order| order.rollback == order.era));
        self.epochs += played.report.epochs;
        self.epochs_discarded += played.report.epochs_discarded;
        self.checkpoints_saved += played.report.checkpoints_saved;
    }

    /// In how many runs the checker used each excuse, and the organiser had to help. None of these should rise.
    pub fn shortcomings(&self) -> BTreeMap<String, u64> {
        let excuses = self.excuses.iter().map(|(excuse, (runs, ..))| (name(excuse), *runs));
        let help = [("needed_recover", &self.recoveries), ("needed_forced_order", &self.forced)];
        excuses.chain(help.map(|(what, runs)| (what.into(), runs.values().sum()))).collect()
    }
}

/// What the record calls a value.
pub(super) fn name(value: impl Serialize) -> String {
    serde_json::to_value(value).ok().and_then(|value| value.as_str().map(str::to_owned)).unwrap_or_default()
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let phases: BTreeSet<&String> = self.faults.values().flat_map(BTreeMap::keys).collect();
        let width = |phase: &String| phase.len().max(7);
        write!(f, "{}{:<10}", self.reasons, "victims")?;
        phases.iter().try_for_each(|phase| write!(f, " {phase:>0$}", width(phase)))?;
        for (kind, row) in &self.faults {
            write!(f, "\n{kind:<10}")?;
            phases.iter().try_for_each(|phase| write!(f, " {:>1$}", row.get(*phase).unwrap_or(&0), width(phase)))?;
        }
        let tricks: Vec<_> = self.tricks.iter().map(|(trick, count)| format!("{} {count}", name(trick))).collect();
        writeln!(f, "\ntricks played: {}", tricks.join(", "))?;
        for (what, counts) in [("needed `recover`", &self.recoveries), ("needed a forced order", &self.forced)] {
            let limits: Vec<_> = counts.iter().map(|(limit, count)| format!("{} {count}", name(limit))).collect();
            let (seeds, runs): (u64, _) = (counts.values().sum(), self.runs);
            let percent = 100.0 * seeds as f64 / runs.max(1) as f64;
            writeln!(f, "{what} in {seeds} of {runs} ({percent:.1}%): {}", limits.join(", "))?;
        }
        writeln!(f, "{} rollbacks", self.rollbacks)?;
        for (excuse, (runs, seed, evidence)) in &self.excuses {
            writeln!(f, "excused in {runs} of {}: {excuse}\n    as in seed {seed} {evidence}", self.runs)?;
        }
        for (issue, runs) in &self.known_issues {
            writeln!(f, "known issue {issue} in {runs} of {}", self.runs)?;
        }
        let Self { epochs, epochs_discarded, checkpoints_saved, .. } = self;
        write!(f, "{epochs} epochs closed, {epochs_discarded} discarded, {checkpoints_saved} checkpoints saved")
    }
}
