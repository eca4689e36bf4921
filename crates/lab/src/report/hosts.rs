//! What a report adds for a run on many hosts: how they fared, what befell them, and what could not be checked.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Machine, Spread};

/// The hosts of one run. Each is named by its place in the list.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Hosts {
    /// Over hosts, the share of its cores that was busy.
    pub cpu_share: Spread,
    /// Over hosts, the share of the run in which nearly all its cores were busy.
    pub cpu_saturated_share: Spread,
    /// Over hosts, the share of the links' timers that fired late.
    pub late_timer_share: Spread,
    /// Over hosts, the most memory in use at once.
    pub peak_memory_mb: Spread,
    /// The one that the report's `machine` describes.
    pub busiest: Option<usize>,
    /// Those that, and not the emulated links, set their peers' pace.
    pub were_the_limit: Vec<usize>,
    /// How much later than its `at_s` each event fell, since the first close did not come just at the lead's end.
    pub events_late_s: f64,
    /// The faults that the merge was told of.
    pub faults_listed: Vec<OutsideFault>,
    /// The freezes and power cuts that hosts noticed by themselves.
    pub faults_noticed: Vec<OutsideFault>,
    /// Those whose record breaks off, and that are listed as destroyed.
    pub destroyed: Vec<usize>,
    /// Those whose record breaks off for no listed reason. Any such fails the run.
    pub unaccounted: Vec<usize>,
    /// Stored checkpoints that were found whole on their holders' disks after a power cut.
    pub copies_intact: usize,
    /// Those that were not. Each is a violation.
    pub copies_lost: usize,
    /// Sealed contributions whose offers are in no log. The checker took their tags and samples on trust.
    pub contributions_unrecorded: usize,
    /// How many updates, from the first on, one process has recomputed. A difference is a violation.
    pub updates_recomputed: usize,
    /// What the record lacked to go further, if it was not time that ran out.
    pub recomputing_stopped_by: Option<String>,
    /// By place. Of a host that was resumed, its longest life.
    pub machines: Vec<Option<Machine>>,
}

/// Something that was done to whole hosts, and not by the lab.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OutsideFault {
    /// When.
    pub t: f64,
    /// To which.
    pub hosts: Vec<usize>,
    /// What.
    pub kind: FaultKind,
}

/// What can be done to a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// These hosts reach each other and no others.
    Cut,
    /// They are out of every such partition.
    Healed,
    /// They are gone for good.
    Destroyed,
    /// All their processes are stopped.
    Frozen,
    /// And go on.
    Resumed,
    /// All their processes are killed, and what was not synced is lost.
    PowerCut,
    /// Their network delays or loses packets. It excuses nothing.
    Degraded,
}

impl Hosts {
    /// With the machines' own figures, and nothing else.
    pub fn of(machines: Vec<Option<Machine>>) -> Self {
        let spread = |of: fn(&Machine) -> f64| machines.iter().flatten().map(of).collect();
        let was_the_limit = |place: &usize| machines[*place].as_ref().is_some_and(|machine| machine.was_the_limit);
        Self {
            cpu_share: spread(|machine| machine.cpu_share),
            cpu_saturated_share: spread(|machine| machine.cpu_saturated_share),
            late_timer_share: spread(|machine| machine.late_timer_share),
            peak_memory_mb: spread(|machine| machine.peak_memory_mb),
            were_the_limit: (0..machines.len()).filter(was_the_limit).collect(),
            machines,
            ..Self::default()
        }
    }

    fn noticed(&self, kind: FaultKind) -> usize {
        self.faults_noticed.iter().filter(|fault| fault.kind == kind).count()
    }
}

impl fmt::Display for Hosts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (count, memory_mb) = (self.machines.len(), self.peak_memory_mb);
        let percents = |share: Spread| format!("median {:.1}%, at most {:.1}%", 100.0 * share.p50, 100.0 * share.max);
        writeln!(f, "Hosts        {count}; events fell {:+.1} s from their times", self.events_late_s)?;
        writeln!(f, "Hosts' CPU   {}; late timers {}", percents(self.cpu_share), percents(self.late_timer_share))?;
        writeln!(f, "Hosts' RAM   median {:.0} MB, at most {:.0} MB", memory_mb.p50, memory_mb.max)?;
        write!(f, "Recomputed   the first {} updates", self.updates_recomputed)?;
        self.recomputing_stopped_by.iter().try_for_each(|obstacle| write!(f, "; {obstacle}"))?;
        writeln!(f)?;
        let (freezes, power_cuts) = (self.noticed(FaultKind::Frozen), self.noticed(FaultKind::PowerCut));
        if freezes > 0 {
            writeln!(f, "Freezes      {freezes}, of whole hosts")?;
        }
        if power_cuts > 0 {
            let Self { copies_intact, copies_lost, .. } = self;
            writeln!(
                f,
                "Power cuts   {power_cuts}; stored checkpoints then: {copies_intact} whole, {copies_lost} lost"
            )?;
        }
        if !self.destroyed.is_empty() {
            writeln!(f, "Destroyed    hosts {:?}", self.destroyed)?;
        }
        if self.contributions_unrecorded > 0 {
            writeln!(f, "Unchecked    {} contributions, whose offers were lost", self.contributions_unrecorded)?;
        }
        if !self.unaccounted.is_empty() {
            writeln!(f, "Missing: the logs of hosts {:?} break off, and no listed fault says why", self.unaccounted)?;
        }
        match self.were_the_limit.len() {
            0 => writeln!(f, "No host was the limit."),
            limits => {
                writeln!(f, "On {limits} of {count} hosts the machine, and not the emulated links, set the pace.")
            }
        }
    }
}
