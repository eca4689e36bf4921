//! What a peer knows of its epochs beyond their seals: its own measures, and members' held-out losses.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::report::{HeldOutLoss, Measures};
use crate::net::evaluations::MAX_EVALUATORS;

const MAX_POINTS: usize = 500;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Curves {
    pub measures: BTreeMap<u64, Measures>,
    pub held_out: BTreeMap<String, Vec<HeldOutLoss>>,
}

impl Curves {
    pub fn is_news(&self, name: &str, epoch: u64) -> bool {
        let rival = self.held_out.get(name).or_else(|| self.held_out.get(self.first_to_go()?));
        rival.and_then(|points| points.last()).is_none_or(|last| last.epoch < epoch)
    }

    /// The evaluator who has been silent for longest, if there is no room for another.
    fn first_to_go(&self) -> Option<&String> {
        let (name, _) = self.held_out.iter().min_by_key(|(_, points)| points.last().map(|last| last.epoch))?;
        (self.held_out.len() >= MAX_EVALUATORS).then_some(name)
    }

    /// Takes a point that [is news](Self::is_news). A full curve is thinned where it is densest.
    pub fn add(&mut self, name: &str, point: HeldOutLoss) {
        if let Some(silent) = self.first_to_go().filter(|_| !self.held_out.contains_key(name)).cloned() {
            self.held_out.remove(&silent);
        }
        let points = self.held_out.entry(name.into()).or_default();
        points.push(point);
        if points.len() > MAX_POINTS {
            let densest = (1..MAX_POINTS).min_by_key(|&at| points[at + 1].epoch - points[at - 1].epoch);
            points.remove(densest.expect("the range is not empty"));
        }
    }

    pub fn discard(&mut self, is_lost: impl Fn(u64) -> bool) {
        self.measures.retain(|&epoch, _| !is_lost(epoch));
        self.held_out.values_mut().for_each(|points| points.retain(|point| !is_lost(point.epoch)));
        self.held_out.retain(|_, points| !points.is_empty());
    }

    pub fn keep_measures_of(&mut self, epochs: &BTreeSet<u64>) {
        self.measures.retain(|epoch, _| epochs.contains(epoch));
    }
}
