//! Keeps the norms of this peer's gradients, and reports them.

use crate::runtime::context::Context;
use crate::types::ids::{Epoch, Samples};
use crate::types::norm_memory::{NormMemory, RecentNorms};
use crate::types::norms::{DEFAULT_FACTOR, MedianNorm, Norm, NormRange, NormReport, PastNorms};
use crate::wire::action::Action;

/// A trainer whose batches all miss their epochs measures one of them in so many epochs.
const PROBE_EPOCHS: u64 = 16;

#[derive(Default)]
pub(crate) struct OwnNorms {
    /// Without the sums of zeros.
    recent: RecentNorms,
    /// That of its newest sum, and the epoch in which that was measured.
    newest: Option<(Epoch, Norm)>,
    /// A probe is a sum that missed its epoch, and was measured all the same.
    has_probed: bool,
    newest_is_probe: bool,
    /// Then it reports nothing by which it could be left out. Its usual norm still has a say in what others are held to.
    pub newest_is_proved: bool,
    /// The largest norm that it has taken sound gradients to have since it started.
    largest_reference: Norm,
    memory: NormMemory,
    /// As it is on the disk.
    stored: NormMemory,
}

impl OwnNorms {
    pub fn recall(&mut self, stored: NormMemory) {
        (self.memory, self.stored) = (stored.clone(), stored);
    }

    /// A sum of zeros has no `norm`.
    pub fn on_measured(&mut self, cx: &Context, epoch: Epoch, norm: Option<Norm>, samples: Samples) {
        norm.into_iter().for_each(|norm| self.recent.push(norm, samples));
        self.newest = Some((epoch, norm.unwrap_or(Norm::ZERO)));
        self.memory.on_measured(norm.unwrap_or(Norm::ZERO), samples, cx.charter.target);
        self.newest_is_probe = false;
    }

    pub fn on_probed(&mut self, cx: &Context, epoch: Epoch, norm: Option<Norm>, samples: Samples) {
        self.on_measured(cx, epoch, norm, samples);
        (self.has_probed, self.newest_is_probe) = (true, true);
    }

    /// Whether its usual norm rests on probes that may be too old or too small to hold a quicker trainer to.
    pub fn is_unsure(&self) -> bool {
        self.newest_is_probe || self.has_probed && self.recent.has_few_samples()
    }

    /// Whether its probes are far under the run's norms, and so few that they may have had only easy examples.
    fn may_lack_hard_examples(&self, cx: &Context) -> bool {
        let is_far_under = |usual| self.largest_reference.is_over(factor(cx), usual);
        self.newest_is_probe && self.recent.has_few_samples() && self.recent.usual().is_some_and(is_far_under)
    }

    /// Whether to measure a sum that has missed its epoch. Else slow trainers would have no say in the median.
    pub fn wants_probe(&self, cx: &Context, epoch: Epoch) -> bool {
        let is_due = self.newest.is_none_or(|(at, _)| epoch.0.abs_diff(at.0) >= PROBE_EPOCHS);
        self.memory.reference.is_some() && (is_due || self.may_lack_hard_examples(cx))
    }

    /// An epoch has closed, in which the norms that it `offered` were held to this `median`.
    pub fn on_screened(&mut self, cx: &mut Context, epoch: Epoch, offered: &[Norm], median: MedianNorm) {
        let factor = factor(cx);
        // A sole trainer is like the median however faulty it is.
        if !offered.is_empty() && median.trainers > 1 {
            self.memory.spike_finder.on_epoch(offered.iter().copied().filter(|&norm| median.rejects(norm, factor)));
        }
        if cx.charter.speaks_3002() && factor.is_finite() {
            self.memory.on_median(epoch, median, factor);
            self.largest_reference =
                self.memory.reference.iter().map(|it| it.norm).fold(self.largest_reference, Norm::larger);
            if !self.memory.is_near(&self.stored) {
                self.stored = self.memory.clone();
                cx.act(Action::RememberNorms(Box::new(self.memory.clone())));
            }
        }
    }

    pub fn report(&self, cx: &Context, offered: Vec<Option<Norm>>, is_at_work: bool) -> NormReport {
        let has_say = is_at_work && !self.may_lack_hard_examples(cx);
        let (usual, last) = (self.recent.usual().filter(|_| has_say), self.recent.last());
        let (spikes, reference) = (self.memory.spike_finder.spikes(), self.memory.reference);
        let past = if cx.charter.speaks_3002() && (last.is_some() || reference.is_some()) {
            let range = self.memory.range(self.newest.filter(|_| is_at_work).map(|(_, norm)| norm));
            // After so many zeros, what came before them is no longer usual.
            let usual = usual.filter(|_| range.most != Some(Norm::ZERO));
            let most = range.most.filter(|_| !self.newest_is_proved);
            PastNorms::WithRange(usual, spikes, NormRange { most, ..range }, reference)
        } else {
            PastNorms::without_range(&cx.charter, usual, last.map(|_| spikes))
        };
        NormReport { offered, last: last.filter(|_| !self.newest_is_proved), past }
    }
}

fn factor(cx: &Context) -> f64 {
    cx.charter.clauses.outlier_factor.unwrap_or(DEFAULT_FACTOR)
}
