//! Measures what attackers do to an honest peer: how much of its updates is theirs, and how much of its memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use swarmstep_protocol::{Charter, Payload, Work};
use swarmstep_tensor::Stage;

use super::symbol::{self, Symbol};
use crate::report::Exposure;

/// How much of a gradient's chunk is lies. Lengths are in units of one sound sample's, and add up as if all were parallel.
#[derive(Clone, Copy, Debug, Default)]
pub struct Taint {
    sound: f32,
    /// The longest honest contribution in it.
    heaviest: f32,
    lies: f32,
    /// A bit for each invitation that has lied.
    liars: u64,
}

impl Taint {
    pub fn honest(length: f32) -> Self {
        Self { sound: length, heaviest: length, ..Self::default() }
    }

    pub fn lie(length: f32, liar: usize) -> Self {
        Self { lies: length, liars: 1 << (liar % 64), ..Self::default() }
    }

    pub fn times(self, factor: f32) -> Self {
        Self { sound: self.sound * factor, heaviest: self.heaviest * factor, lies: self.lies * factor, ..self }
    }

    pub fn plus(self, other: Self) -> Self {
        let (sound, lies) = (self.sound + other.sound, self.lies + other.lies);
        Self { sound, heaviest: self.heaviest.max(other.heaviest), lies, liars: self.liars | other.liars }
    }
}

/// Counts a chunk's bytes for as long as anybody has a handle on it.
#[derive(Debug)]
pub struct Held(Arc<AtomicU64>, u64);

impl Drop for Held {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

#[derive(Default)]
pub struct Gauge {
    pub worst: Exposure,
    /// By the attacker whose invitation has sent them.
    held_bytes: BTreeMap<usize, Arc<AtomicU64>>,
}

impl Gauge {
    /// Gives the same part, but counted.
    pub fn on_part(&mut self, charter: &Charter, liar: usize, part: &Payload) -> Payload {
        // This one may yet be refused, so only those before it count.
        let total = self.held_bytes.values().map(|bytes| bytes.load(Relaxed)).sum();
        let held = self.held_bytes.entry(liar).or_default();
        let whole = charter.bytes(Stage::Contribution).max(charter.bytes(Stage::GroupSum));
        let contributions = held.fetch_add(part.bytes(), Relaxed) as f64 / whole as f64;
        self.worst.held_bytes = self.worst.held_bytes.max(total);
        self.worst.held_contributions = self.worst.held_contributions.max(contributions);
        symbol::counted(part, Held(held.clone(), part.bytes()))
    }

    pub fn on_work(&mut self, work: &Work) {
        match work {
            Work::Step { update, .. } | Work::Rehearse { update, .. } => update.iter().for_each(|it| self.on_step(it)),
            Work::Carry { update, .. } => update.iter().flatten().for_each(|chunk| self.on_step(chunk)),
            _ => {}
        }
    }

    fn on_step(&mut self, chunk: &Payload) {
        let Taint { sound, heaviest, lies, liars } = Symbol::of(chunk).taint;
        if liars > 0 {
            let weight = lies / liars.count_ones() as f32 / heaviest.max(1.0);
            self.worst.false_share = self.worst.false_share.max((lies / (lies + sound)).into());
            self.worst.lie_weight = self.worst.lie_weight.max(weight.into());
        }
    }
}
