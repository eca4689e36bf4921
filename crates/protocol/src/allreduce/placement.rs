//! Who keeps which shard: a pure function of the round's plan and of the last update, whose vouchers name its keepers.
//!
//! A shard that moves starts from zero, so it stays unless its keeper has gone or would hold the round up. The layout is
//! the leader's decision, so peers need not agree on this. See journal/keepers.md.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use swarmstep_tensor::{Shard, Stage};

use crate::types::charter::Charter;
use crate::types::ids::{BytesPerSecond, Seat};
use crate::types::layout::Layout;
use crate::types::plan::{MAX_KEEPERS, Plan};
use crate::types::receipt::Voucher;

/// There is a keeper for each so many nanoseconds of the optimizer's work, up to [`MAX_KEEPERS`].
const COST_PER_KEEPER: u64 = 700_000_000;
/// A keeper gives shards up if it would take this many times as long as the slowest of a fresh deal, and `SLACK_S` more.
const TOLERANCE: f64 = 1.5;
const SLACK_S: f64 = 0.25;
/// Only uplinks are measured, and a home's downlink is at least this many times as fast.
const DOWNLINK_OVER_UPLINK: f64 = 2.0;
/// For a swarm in which none has been measured yet.
const ASSUMED_UPLINK: f64 = 1e6;

#[derive(Clone)]
pub(crate) struct Placement {
    shards: Arc<[Shard]>,
    /// Each shard's keeper in the last update, if that is in this round and can be reached.
    last: Vec<Option<Seat>>,
    /// Those keepers, and enough strong peers beside them. They all report to the round's leader.
    pub candidates: Vec<Seat>,
    /// What a keeper's link carries for each of its chunks, counted as bytes of its uplink.
    bytes_per_chunk: f64,
}

/// One who may keep shards.
#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    pub seat: Seat,
    pub uplink: BytesPerSecond,
    /// See [`KeeperReport::slowness`](crate::wire::message::KeeperReport::slowness).
    pub slowness: Option<f32>,
}

/// A candidate's share of a deal.
#[derive(Clone, Copy)]
struct Load {
    seconds_per_cost: f64,
    seconds_per_chunk: f64,
    seconds: f64,
}

impl Load {
    /// How long the candidate would take with one more shard.
    fn with(&self, shard: &Shard) -> f64 {
        self.seconds
            + shard.cost() as f64 * self.seconds_per_cost
            + shard.chunks().len() as f64 * self.seconds_per_chunk
    }
}

impl Placement {
    pub fn new(charter: &Charter, shards: Arc<[Shard]>, plan: &Plan, last_update: &[Voucher]) -> Self {
        let wanted = (shards.iter().map(Shard::cost).sum::<u64>() / COST_PER_KEEPER).min(MAX_KEEPERS as u64) as usize;
        let wanted = wanted.min(shards.len()).max(plan.owners_of(shards.len() as u32).len());
        let line = &plan.keeper_line[..wanted.min(plan.keeper_line.len())];
        let mut last = vec![None; shards.len()];
        for voucher in last_update {
            let can_be_reached = |seat: &Seat| plan.contact(*seat).address.is_some() || line.contains(seat);
            let seat = plan.newest_seat(&voucher.owner).filter(can_be_reached);
            for shard in voucher.sums.iter().filter_map(|&(index, _)| beginning_at(&shards, index)) {
                last[shard as usize] = seat;
            }
        }
        // A weak keeper fills no place, so that strong peers are there to relieve it after a blind deal.
        let least = line.iter().map(|&seat| plan.info(seat).uplink.0 / 2).min().unwrap_or_default();
        let best = line.first().map_or(0, |&seat| plan.info(seat).uplink.0 / 2);
        let mut candidates: BTreeSet<Seat> = last.iter().flatten().copied().collect();
        for bar in [best, least] {
            let is_strong = |seat: &&Seat| plan.info(**seat).uplink.0 >= bar;
            let places = line.len().saturating_sub(candidates.iter().filter(is_strong).count());
            let others = line.iter().filter(is_strong).filter(|seat| !candidates.contains(seat));
            candidates.extend(Vec::from_iter(others.take(places)));
        }
        let (groups, deciders) = (plan.groups.len() as f64, plan.deciders.len() as f64);
        let bytes_per_chunk = groups * charter.chunk_bytes(Stage::GroupSum) as f64 / DOWNLINK_OVER_UPLINK
            + (groups + deciders) * charter.chunk_bytes(Stage::Update) as f64;
        Self { shards, last, candidates: candidates.into_iter().collect(), bytes_per_chunk }
    }

    /// Deals whole shards among `candidates`, of whom there must be one. If parts are `under_way` by some layout, only
    /// the shards of those who are no longer candidates move.
    pub fn deal(&self, candidates: &[Candidate], under_way: Option<&Layout>) -> Layout {
        let mut order: Vec<usize> = (0..self.shards.len()).collect();
        order.sort_by_key(|&at| Reverse((self.shards[at].chunks().len(), self.shards[at].cost())));
        let place = |seat: Option<Seat>| candidates.iter().position(|candidate| Some(candidate.seat) == seat);
        let idle = self.idle_loads(candidates);
        let mut places: Vec<Option<usize>> = match under_way {
            Some(layout) => self.shards.iter().map(|shard| place(Some(layout.owner(shard.chunks().start)))).collect(),
            None => self.relieve(&idle, &order, self.last.iter().copied().map(place).collect()),
        };
        self.fill(&idle, &order, &mut places);
        let owners = self.shards.iter().zip(places.into_iter().flatten());
        owners.flat_map(|(shard, place)| shard.chunks().map(move |_| candidates[place].seat)).collect()
    }

    /// The layout that the only group of a swarm begins with. Its sum is the swarm's, so a chunk that its keeper has summed
    /// need not be sent. Only a weak keeper, whose downlink could not take every member's part, leaves that to others.
    pub fn for_lone_group(&self, plan: &Plan) -> Option<Layout> {
        if plan.groups.len() > 1 || plan.median_uplink.0 == 0 {
            return None;
        }
        let describe = |&seat: &Seat| Candidate { seat, uplink: plan.info(seat).uplink, slowness: None };
        let mut candidates = Vec::from_iter(self.candidates.iter().map(describe));
        let usual = median(candidates.iter().map(|it| f64::from(it.uplink.0)))?;
        let keepers = self.deal(&candidates, None);
        candidates.retain(|it| f64::from(it.uplink.0) >= usual / 2.0);
        Some(self.deal(&candidates, Some(&keepers)))
    }

    /// Leaves only as many candidates as can do all the work `within` some time, and at least `fewest`. Those who keep
    /// shards now come first.
    pub fn keep_few(
        &self,
        candidates: &mut Vec<Candidate>,
        under_way: Option<&Layout>,
        fewest: usize,
        within: Duration,
    ) {
        let keepers = under_way.map_or_else(|| self.last.iter().flatten().copied().collect(), Layout::owners);
        candidates.sort_by_key(|candidate| Reverse((keepers.contains(&candidate.seat), candidate.uplink)));
        let (mut needed, mut share) = (0, 0.0);
        for idle in self.idle_loads(candidates) {
            needed += usize::from(share < 1.0 || needed < fewest);
            share += within.as_secs_f64() / self.shards.iter().map(|shard| idle.with(shard)).sum::<f64>();
        }
        // Speeds jitter, and a keeper that is dismissed loses its states.
        let present = candidates.iter().filter(|candidate| keepers.contains(&candidate.seat)).count();
        candidates.truncate(if present < 2 * needed { needed.max(present) } else { needed });
    }

    fn idle_loads(&self, candidates: &[Candidate]) -> Vec<Load> {
        let uplinks = candidates.iter().map(|it| f64::from(it.uplink.0)).filter(|&uplink| uplink > 0.0);
        let unmeasured = median(uplinks).map_or(ASSUMED_UPLINK, |median| median / 2.0);
        let usual = median(candidates.iter().filter_map(|it| it.slowness.map(f64::from))).unwrap_or(1.0);
        let load = |candidate: &Candidate| {
            let uplink = if candidate.uplink.0 > 0 { f64::from(candidate.uplink.0) } else { unmeasured };
            // Timings differ twofold by the kind of shard alone.
            let slowness = candidate.slowness.map_or(usual, |own| usual.max(f64::from(own) / 2.0));
            Load { seconds_per_cost: slowness / 1e9, seconds_per_chunk: self.bytes_per_chunk / uplink, seconds: 0.0 }
        };
        candidates.iter().map(load).collect()
    }

    fn loads(&self, idle: &[Load], places: &[Option<usize>]) -> Vec<Load> {
        let mut loads = idle.to_vec();
        for (shard, place) in self.shards.iter().zip(places) {
            if let &Some(place) = place {
                loads[place].seconds = loads[place].with(shard);
            }
        }
        loads
    }

    /// Gives each shard that has no place to whoever would be done with it first. Says when the last is done.
    fn fill(&self, idle: &[Load], order: &[usize], places: &mut [Option<usize>]) -> f64 {
        let mut loads = self.loads(idle, places);
        for &at in order {
            if places[at].is_none() {
                let times = loads.iter().map(|load| load.with(&self.shards[at])).enumerate();
                let (place, seconds) = times.min_by(|a, b| a.1.total_cmp(&b.1)).expect("there is a candidate");
                (places[at], loads[place].seconds) = (Some(place), seconds);
            }
        }
        loads.iter().map(|load| load.seconds).fold(0.0, f64::max)
    }

    /// Leaves a keeper that would hold the round up with only as much as a fresh deal might give it.
    fn relieve(&self, idle: &[Load], order: &[usize], mut places: Vec<Option<usize>>) -> Vec<Option<usize>> {
        let fresh_s = self.fill(idle, order, &mut vec![None; places.len()]);
        let (before, mut kept) = (self.loads(idle, &places), idle.to_vec());
        for &at in order {
            let is_overloaded = |place: &usize| before[*place].seconds > TOLERANCE * fresh_s + SLACK_S;
            let Some(place) = places[at].filter(is_overloaded) else { continue };
            match kept[place].with(&self.shards[at]) {
                seconds if seconds <= fresh_s => kept[place].seconds = seconds,
                _ => places[at] = None,
            }
        }
        places
    }
}

/// The shard whose first chunk this is.
pub(crate) fn beginning_at(shards: &[Shard], chunk: u32) -> Option<u32> {
    shards.binary_search_by_key(&chunk, |shard| shard.chunks().start).ok().map(|at| at as u32)
}

/// The lower of two middle ones.
fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len().checked_sub(1)? / 2).copied()
}
