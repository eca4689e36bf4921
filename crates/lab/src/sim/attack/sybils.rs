//! The further machines that a `sybil` or a `hoard` starts on its invitation. Each has a link of its own, and no event reaches it.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::director::Conditions;
use crate::record::Entry;
use crate::scenario::{Attack, Enrolled, Scenario};
use crate::sim::halt::Cause;
use crate::sim::passes::Badge;
use crate::sim::world::World;

const MACHINES: usize = 20;

/// Machines beyond the scenario's, by their indices.
pub struct Sybils {
    /// The first of them all.
    pub first: usize,
    unused: Range<usize>,
    /// By the attacker that runs them.
    running: BTreeMap<usize, Range<usize>>,
}

impl Sybils {
    /// Adds as many as the scenario needs, each like a peer of its event's class.
    pub fn enrol(scenario: &Scenario, enrolled: &mut Vec<Enrolled>) -> Self {
        let first = enrolled.len();
        for event in scenario.events.iter().filter(|event| event.how.is_some_and(Attack::has_sybils)) {
            let is_drawn =
                |peer: &&Enrolled| event.class.as_ref().is_none_or(|it| *it == scenario.classes[peer.class].name);
            let Some(like) = enrolled[..first].iter().find(is_drawn).cloned() else { continue };
            for index in enrolled.len()..enrolled.len() + MACHINES * event.count.unwrap_or(1) {
                // No class has a space in its name.
                let name = format!("sybil machine-{}", index - first).into();
                enrolled.push(Enrolled { index, name, online_at_start: false, bootstrap: false, ..like.clone() });
            }
        }
        Self { first, unused: first..enrolled.len(), running: BTreeMap::new() }
    }
}

impl World<'_> {
    /// Starts or stops a machine's sybils, as its conditions say.
    pub fn direct_sybils(&mut self, attacker: usize, conditions: Conditions) -> Result<(), Cause> {
        let Sybils { first, unused, running } = &mut self.sybils;
        let Some(how) = conditions.attack.filter(|how| how.has_sybils() && attacker < *first) else {
            return running.remove(&attacker).into_iter().flatten().try_for_each(|index| self.stop(index, false));
        };
        if running.contains_key(&attacker) {
            return Ok(());
        }
        let machines = unused.start..(unused.start + MACHINES).min(unused.end);
        unused.start = machines.end;
        running.insert(attacker, machines.clone());
        for index in machines {
            let badge = Badge::of(&self.machines[attacker].key);
            self.machines[index].wear(badge);
            self.machines[index].liar = attacker;
            self.note_new_key(index);
            self.record(index, Entry::Hostile { how });
            self.start(index, conditions)?;
        }
        Ok(())
    }
}
