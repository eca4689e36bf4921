//! What the round's leader knows of the keepers beyond their sums: how fast they are, the gradient's norm, and failures.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swarmstep_tensor::Hash;

use super::dropouts::{FEWEST_OWNERS, SENDING_TIME};
use crate::allreduce::eviction::Candidates;
use crate::allreduce::placement::{Candidate, Placement};
use crate::allreduce::reducer::Reducer;
use crate::runtime::context::Context;
use crate::types::ids::{BytesPerSecond, Seat};
use crate::types::layout::Layout;
use crate::types::plan::Plan;
use crate::types::receipt::Set;
use crate::wire::message::{Churn, KeeperReport};

/// A keeper is given twice the time that it last needed, but at least and at most this many times a fast core's.
const PATIENCE_OVER_COST: (f32, f32) = (4.0, 100.0);
/// So many keepers try a shard before its epoch is skipped.
const MAX_TRIES: usize = 3;
/// Each preview may cost everybody an update's download, so a round has no more than this.
const MAX_PREVIEWS: usize = 3;

pub(super) struct Keepers {
    pub placement: Placement,
    reports: BTreeMap<Seat, KeeperReport>,
    /// The named set and the norm of its mean gradient, in a run that clips, once every shard has been measured.
    pub norm: Option<(Hash, f32)>,
    /// By each shard's first chunk, the keepers that have failed while they had it.
    failed: BTreeMap<u32, BTreeSet<Seat>>,
    /// The sets that keepers have begun to step, the newest last.
    previews: Vec<Hash>,
}

impl Keepers {
    pub fn new(placement: Placement) -> Self {
        Self { placement, reports: BTreeMap::new(), norm: None, failed: BTreeMap::new(), previews: Vec::new() }
    }

    pub fn on_report(&mut self, reducer: &mut Reducer, seat: Seat, report: KeeperReport) {
        if self.slowness(seat) != report.slowness {
            reducer.deal_again();
        }
        let is_new = report.set != Hash::default() && !self.previews.contains(&report.set);
        if is_new && reducer.is_owner(seat) && self.previews.len() < MAX_PREVIEWS {
            self.previews.push(report.set);
        }
        self.reports.insert(seat, report);
    }

    /// See [`RoundMessage::Preview`](crate::wire::message::RoundMessage::Preview).
    pub fn preview(&self) -> Option<Hash> {
        self.previews.last().copied()
    }

    fn slowness(&self, seat: Seat) -> Option<f32> {
        self.reports.get(&seat)?.slowness
    }

    pub fn deal(&self, plan: &Plan, churn: Churn, candidates: &Candidates, under_way: Option<&Layout>) -> Layout {
        // A link that seems slow only now, or seemed so only at the last seal, is no reason to move a shard.
        let describe = |&(seat, uplink): &(Seat, BytesPerSecond)| Candidate {
            seat,
            uplink: uplink.max(plan.info(seat).uplink),
            slowness: self.slowness(seat),
        };
        let mut candidates = Vec::from_iter(candidates.iter().map(describe));
        if churn == Churn::FewOwners {
            self.placement.keep_few(&mut candidates, under_way, FEWEST_OWNERS, SENDING_TIME);
        }
        self.placement.deal(&candidates, under_way)
    }

    /// How long a keeper may take over the optimizer.
    pub fn patience(&self, cx: &Context, layout: &Layout, seat: Seat) -> Duration {
        optimizer_patience(cx, layout, seat, self.slowness(seat))
    }

    /// Bars the keepers that cannot step the named set, and works out its norm.
    pub fn advance(&mut self, cx: &Context, reducer: &mut Reducer) {
        let (Some(set), Some(layout)) = (reducer.set().map(Set::id), reducer.layout().cloned()) else {
            return self.norm = None;
        };
        let report_for = |chunk| self.reports.get(&layout.owner(chunk)).filter(|report| report.set == set);
        let first_chunks = cx.shards.iter().map(|shard| shard.chunks().start);
        let failed = first_chunks.clone().filter(|&chunk| report_for(chunk).is_some_and(|report| report.has_failed));
        for chunk in failed.clone() {
            self.failed.entry(chunk).or_default().insert(layout.owner(chunk));
        }
        reducer.bar_owners_of(failed);

        let length = |(shard, chunk)| {
            let &(_, length) = report_for(chunk)?.lengths.iter().find(|(measured, _)| *measured == shard)?;
            length.is_finite().then_some(length)
        };
        let lengths: Option<Vec<f32>> = (0..).zip(first_chunks).map(length).collect();
        self.norm = lengths.map(|lengths| (set, swarmstep_tensor::joint_length(lengths)));
    }

    /// Whether every keeper has clipped by the same norm, or none has.
    pub fn agree_on_norm(&self, reducer: &Reducer) -> bool {
        let norm_of = |seat| self.reports.get(&seat).and_then(|report| Some((report.set, report.norm?)));
        reducer.owners().into_iter().all(|seat| norm_of(seat) == self.norm)
    }

    /// Whether the fault seems to be the gradient's, since it has followed a shard from keeper to keeper.
    pub fn cannot_step(&self) -> bool {
        self.failed.values().any(|keepers| keepers.len() >= self.placement.candidates.len().min(MAX_TRIES))
    }
}

/// How long the keeper in `seat` may take over the optimizer, if it is as slow as it was.
pub(crate) fn optimizer_patience(cx: &Context, layout: &Layout, seat: Seat, slowness: Option<f32>) -> Duration {
    let own = cx.shards.iter().filter(|shard| layout.owner(shard.chunks().start) == seat);
    let (least, most) = PATIENCE_OVER_COST;
    let factor = slowness.map_or(least, |slowness| (2.0 * slowness).clamp(least, most));
    Duration::from_nanos(own.map(|shard| shard.cost()).sum()).mul_f32(factor)
}
