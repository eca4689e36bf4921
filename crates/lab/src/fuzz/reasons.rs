//! Counts how often the protocol gave each of its reasons, so that the rules which never fire show.

use std::fmt;

use serde::Serialize;
use swarmstep_protocol::{Demotion, Failing, Hold, RestartReason, SendClass};

use super::coverage::name;
use crate::record::{Entry, Line};

/// Totals over many runs. It prints as a table.
#[derive(Debug)]
pub struct Reasons(Vec<Count>);

#[derive(Debug)]
struct Count {
    event: &'static str,
    reason: String,
    times: usize,
    runs: usize,
    /// The lowest that has it.
    seed: Option<u64>,
}

impl Default for Reasons {
    fn default() -> Self {
        let mut reasons = Self(Vec::new());
        reasons.list("restarted", &RestartReason::ALL);
        reasons.list("demoted", &Demotion::ALL);
        reasons.list("replaced", &Failing::ALL);
        reasons.list("held", &Hold::ALL);
        reasons.list("first_sent", &SendClass::ALL);
        reasons
    }
}

impl Reasons {
    fn list(&mut self, event: &'static str, all: &[impl Serialize]) {
        self.0.extend(all.iter().map(|reason| Count { event, reason: name(reason), times: 0, runs: 0, seed: None }));
    }

    /// Counts one run.
    pub fn add(&mut self, seed: u64, lines: &[Line]) {
        let mut times = vec![0; self.0.len()];
        for (event, reason) in lines.iter().filter_map(|line| reason_of(&line.entry)) {
            let at = self.0.iter().position(|count| count.event == event && count.reason == reason);
            times[at.expect("every reason is in its enum's `ALL`")] += 1;
        }
        for (count, times) in self.0.iter_mut().zip(times).filter(|(_, times)| *times > 0) {
            count.times += times;
            count.runs += 1;
            count.seed = Some(count.seed.map_or(seed, |lowest| lowest.min(seed)));
        }
    }
}

fn reason_of(entry: &Entry) -> Option<(&'static str, String)> {
    match entry {
        Entry::Restarted { reason, .. } => Some(("restarted", name(reason))),
        Entry::Demoted { reason, .. } => Some(("demoted", name(reason))),
        Entry::Replaced { failing, .. } => Some(("replaced", name(failing))),
        Entry::Held { reason, .. } => Some(("held", name(reason))),
        Entry::FirstSent { class } => Some(("first_sent", name(class))),
        _ => None,
    }
}

impl fmt::Display for Reasons {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<10} {:<20} {:>8} {:>6} {:>10}", "event", "reason", "times", "seeds", "first seed")?;
        self.0.iter().try_for_each(|Count { event, reason, times, runs, seed }| {
            let seed = seed.map_or("never".into(), |seed| seed.to_string());
            writeln!(f, "{event:<10} {reason:<20} {times:>8} {runs:>6} {seed:>10}")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_reason_is_counted_under_its_own_event_and_those_that_never_fired_are_listed() {
        let line = |entry| Line { t: 0.0, entry, peer: None };
        let guests = line(Entry::Restarted { epoch: 1, reason: RestartReason::Guests });
        let mut reasons = Reasons::default();
        reasons.add(9, &[guests.clone(), guests.clone(), line(Entry::Online)]);
        reasons.add(4, &[guests, line(Entry::Replaced { second_round: false, owner: None, failing: Failing::Stuck })]);
        reasons.add(2, &[]);
        let table = reasons.to_string();
        let rows = Vec::from_iter(table.lines().map(|row| Vec::from_iter(row.split_whitespace()).join(" ")));
        let fired = Vec::from_iter(rows.iter().skip(1).filter(|row| !row.ends_with(" 0 0 never")));
        assert_eq!(fired, ["restarted guests 3 2 4", "replaced stuck 1 1 4"]);
        assert!(rows.contains(&"restarted rollback 0 0 never".into()), "{table}");
    }
}
