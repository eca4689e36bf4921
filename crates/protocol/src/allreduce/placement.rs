//! Who keeps which shard: a pure function of the round's plan and of the last update, whose vouchers name its keepers.
//!
//! A shard that moves starts from zero, so it stays unless its keeper has gone or would hold the round up. The layout is
//! the leader's decision, so peers need not agree on this. See journal/keepers.md.
//!
//! In a swarm of one group every member is connected to every owner of the group's sum. So any may keep shards, and one
//! that owns none of that sum is *fed* by those who do. See journal/muon-on-every-member.md.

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
/// In a lone group a keeper sends its step about this often, and the deciders get the rest from each other.
const STEP_COPIES: f64 = 2.0;
/// Timings differ by this factor either way by the kind of shard alone.
const TIMING_SPREAD: f64 = 1.4;
/// An owner in a lone group may sum this many even shares, or this many times what keeps its downlink as busy as its uplink
/// could be.
const SUMMING_SHARES: f64 = 1.5;
/// What a group's sum costs, counted as [`Shard::cost`] is: for each value of each part, and to encode each value.
const SUMMING_NS: (f64, f64) = (2.5, 10.0);
/// For a swarm in which none has been measured yet.
const ASSUMED_SLOWNESS: f64 = 0.5;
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
    /// In a swarm of one group.
    summers: Option<Summers>,
    /// Whether the shards have had only one step, dealt before anything was measured. No state is cheaper to lose.
    follows_first_step: bool,
}

/// Those who can own chunks of a lone group's sum.
#[derive(Clone)]
struct Summers {
    /// Each with its uplink.
    each: Vec<(Seat, f64)>,
    /// The size of a chunk of the sum, and how long a usual machine takes to make it.
    chunk_bytes: f64,
    chunk_s: f64,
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
    /// Zero unless it is fed.
    feeding_s_per_chunk: f64,
    seconds: f64,
}

/// All candidates' shares, and how long the feeding of them takes.
#[derive(Clone)]
struct Loads {
    each: Vec<Load>,
    feeding_s: f64,
}

impl Load {
    fn work_s(&self, shard: &Shard) -> f64 {
        shard.cost() as f64 * self.seconds_per_cost + shard.chunks().len() as f64 * self.seconds_per_chunk
    }
}

impl Loads {
    /// When a candidate would be done with one more shard. One that is fed cannot begin it before its sum has come.
    fn with(&self, place: usize, shard: &Shard) -> f64 {
        let load = &self.each[place];
        let feeding_s = shard.chunks().len() as f64 * load.feeding_s_per_chunk;
        load.seconds.max(if feeding_s > 0.0 { self.feeding_s + feeding_s } else { 0.0 }) + load.work_s(shard)
    }

    fn add(&mut self, place: usize, shard: &Shard) {
        self.each[place].seconds = self.with(place, shard);
        self.feeding_s += shard.chunks().len() as f64 * self.each[place].feeding_s_per_chunk;
    }
}

impl Placement {
    pub fn new(charter: &Charter, shards: Arc<[Shard]>, plan: &Plan, last_update: &[Voucher]) -> Self {
        let wanted = (shards.iter().map(Shard::cost).sum::<u64>() / COST_PER_KEEPER).min(MAX_KEEPERS as u64) as usize;
        let wanted = wanted.min(shards.len()).max(plan.owners_of(shards.len() as u32).len());
        let summers = Summers::of(charter, plan);
        let hidden = hidden_line(plan).filter(|_| summers.is_some() && charter.speaks_3003());
        let everybody = Vec::from_iter(plan.keeper_line.iter().copied().chain(hidden));
        let line = &everybody[..wanted.min(everybody.len())];
        let mut last = vec![None; shards.len()];
        for voucher in last_update {
            let can_be_reached = |seat: &Seat| plan.info(*seat).is_server() || everybody.contains(seat);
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
        let [sum_bytes, step_bytes] = [Stage::GroupSum, Stage::Update].map(|stage| charter.chunk_bytes(stage) as f64);
        let bytes_per_chunk = match summers {
            Some(_) => STEP_COPIES * step_bytes,
            None => groups * sum_bytes / DOWNLINK_OVER_UPLINK + (groups + deciders) * step_bytes,
        };
        Self {
            shards,
            last,
            candidates: candidates.into_iter().collect(),
            bytes_per_chunk,
            summers,
            follows_first_step: false,
        }
    }

    /// Tells it how many updates the run has had.
    pub fn after(self, closed: u64) -> Self {
        Self { follows_first_step: closed == 1, ..self }
    }

    /// Deals whole shards among `candidates`, of whom there must be one. If parts are `under_way` by some layout, only
    /// the shards of those who are no longer candidates move.
    pub fn deal(&self, candidates: &[Candidate], under_way: Option<&Layout>) -> Layout {
        let mut order: Vec<usize> = (0..self.shards.len()).collect();
        match self.summers {
            Some(_) => order.sort_by_key(|&at| Reverse((self.shards[at].chunks().len(), self.shards[at].cost()))),
            // The groups' sums come in the shards' order, and all wait for the last. Those go to the quickest.
            None => order.reverse(),
        }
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
    /// need not be sent. Each other goes to whoever would have summed and sent it first, as far as the downlinks can take
    /// every member's part.
    pub fn for_lone_group(&self, plan: &Plan) -> Option<Layout> {
        let Summers { each, chunk_bytes, chunk_s } = self.summers.as_ref().filter(|_| plan.median_uplink.0 > 0)?;
        let (mut own, mut owned, mut fed) = (Vec::new(), vec![0.0; each.len()], vec![0.0; each.len()]);
        let mut stepping_s = vec![0.0; each.len()];
        for (shard, keeper) in self.shards.iter().zip(&self.last) {
            let place = each.iter().position(|(seat, _)| Some(*seat) == *keeper);
            own.extend(shard.chunks().map(|_| place));
            if let Some(place) = place {
                owned[place] += shard.chunks().len() as f64;
                stepping_s[place] += shard.cost() as f64 * ASSUMED_SLOWNESS / 1e9;
            }
        }
        let uploads = plan.roster.0.len() as f64 * f64::from(plan.median_uplink.0);
        let most = |uplink: f64| SUMMING_SHARES * own.len() as f64 * (uplink / uploads).max(1.0 / each.len() as f64);
        let mut next = || {
            let burden = |at: usize| {
                let (working_s, sending_s) =
                    (stepping_s[at] + (owned[at] + 1.0) * chunk_s, (fed[at] + 1.0) * chunk_bytes / each[at].1);
                (owned[at] >= most(each[at].1), working_s.max(sending_s))
            };
            let place = (0..each.len()).min_by(|&a, &b| burden(a).partial_cmp(&burden(b)).expect("they are finite"));
            let place = place.expect("there is a summer");
            (owned[place], fed[place]) = (owned[place] + 1.0, fed[place] + 1.0);
            place
        };
        Some(own.iter().map(|place| each[place.unwrap_or_else(&mut next)].0).collect())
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
        for idle in self.idle_loads(candidates).each {
            needed += usize::from(share < 1.0 || needed < fewest);
            share += within.as_secs_f64() / self.shards.iter().map(|shard| idle.work_s(shard)).sum::<f64>();
        }
        // Speeds jitter, and a keeper that is dismissed loses its states.
        let present = candidates.iter().filter(|candidate| keepers.contains(&candidate.seat)).count();
        candidates.truncate(if present < 2 * needed { needed.max(present) } else { needed });
    }

    fn idle_loads(&self, candidates: &[Candidate]) -> Loads {
        let uplinks = candidates.iter().map(|it| f64::from(it.uplink.0)).filter(|&uplink| uplink > 0.0);
        let unmeasured = median(uplinks).map_or(ASSUMED_UPLINK, |median| median / 2.0);
        let usual = median(candidates.iter().filter_map(|it| it.slowness.map(f64::from))).unwrap_or(ASSUMED_SLOWNESS);
        let chunks = self.shards.last().map_or(0, |shard| shard.chunks().end);
        let load = |candidate: &Candidate| {
            let uplink = if candidate.uplink.0 > 0 { f64::from(candidate.uplink.0) } else { unmeasured };
            let slowness = candidate.slowness.map(f64::from);
            let slowness = slowness.map_or(usual, |own| usual.max(own / TIMING_SPREAD).min(own * TIMING_SPREAD));
            let delays = self.summers.as_ref().map(|summers| summers.delays_s(candidate.seat, chunks));
            let (seconds, feeding_s_per_chunk) = delays.unwrap_or_default();
            Load {
                seconds_per_cost: slowness / 1e9,
                seconds_per_chunk: self.bytes_per_chunk / uplink,
                feeding_s_per_chunk,
                seconds,
            }
        };
        Loads { each: candidates.iter().map(load).collect(), feeding_s: 0.0 }
    }

    fn loads(&self, idle: &Loads, order: &[usize], places: &[Option<usize>]) -> Loads {
        let mut loads = idle.clone();
        order
            .iter()
            .filter_map(|&at| Some((places[at]?, at)))
            .for_each(|(place, at)| loads.add(place, &self.shards[at]));
        loads
    }

    /// Gives each shard that has no place to whoever would be done with it first. Says when the last is done.
    fn fill(&self, idle: &Loads, order: &[usize], places: &mut [Option<usize>]) -> f64 {
        let mut loads = self.loads(idle, order, places);
        // The sums are taken to come over as long as the usual keeper needs for its shards.
        let usual_s = median(loads.each.iter().map(|load| load.seconds));
        let coming_s = usual_s.filter(|_| self.summers.is_none()).unwrap_or_default();
        for &at in order {
            if places[at].is_none() {
                let (shard, comes_s) = (&self.shards[at], coming_s * (at + 1) as f64 / places.len() as f64);
                let done_s = |place: usize| loads.with(place, shard).max(comes_s + loads.each[place].work_s(shard));
                let times = (0..loads.each.len()).map(|place| (place, done_s(place)));
                let (place, _) = times.min_by(|a, b| a.1.total_cmp(&b.1)).expect("there is a candidate");
                places[at] = Some(place);
                loads.add(place, &self.shards[at]);
            }
        }
        places.iter().flatten().map(|&place| loads.each[place].seconds).fold(0.0, f64::max)
    }

    /// Leaves a keeper that would hold the round up with only as much as a fresh deal might give it.
    fn relieve(&self, idle: &Loads, order: &[usize], mut places: Vec<Option<usize>>) -> Vec<Option<usize>> {
        let fresh_s = self.fill(idle, order, &mut vec![None; places.len()]);
        let (before, mut kept) = (self.loads(idle, order, &places), idle.clone());
        let tolerance = if self.follows_first_step && self.summers.is_none() { 1.0 } else { TOLERANCE };
        for &at in order {
            let Some(place) = places[at] else { continue };
            let is_overloaded = before.each[place].seconds > tolerance * fresh_s + SLACK_S;
            match is_overloaded && kept.with(place, &self.shards[at]) > fresh_s {
                true => places[at] = None,
                false => kept.add(place, &self.shards[at]),
            }
        }
        places
    }
}

impl Summers {
    /// A weak member is none, since its downlink could not take every member's part.
    fn of(charter: &Charter, plan: &Plan) -> Option<Self> {
        let ([group], [_, ..]) = (&plan.groups[..], &plan.servers[..]) else { return None };
        let uplink = |seat: Seat| Some(f64::from(plan.info(seat).uplink.0)).filter(|&it| it > 0.0);
        let open = group.seats.iter().filter(|&&seat| plan.serves_group(seat) && !plan.info(seat).is_spared());
        let mut each = Vec::from_iter(open.map(|&seat| (seat, uplink(seat).unwrap_or(ASSUMED_UPLINK))));
        let usual = median(each.iter().map(|it| it.1))?.min(plan.median_uplink.0.into());
        each.retain(|it| it.1 >= usual / 2.0);
        let chunk_cost =
            charter.model.gradient_chunk_len(0) as f64 * (SUMMING_NS.0 * group.seats.len() as f64 + SUMMING_NS.1);
        let chunk_bytes = charter.chunk_bytes(Stage::GroupSum) as f64;
        Some(Self { each, chunk_bytes, chunk_s: chunk_cost * ASSUMED_SLOWNESS / 1e9 })
    }

    /// How long a keeper is busy with its share of a sum of so many chunks, and how long it waits for each chunk if it has none.
    fn delays_s(&self, keeper: Seat, chunks: u32) -> (f64, f64) {
        let chunks_per_s = |(_, uplink): &(Seat, f64)| 1.0 / self.chunk_s.max(self.chunk_bytes / uplink);
        let all: f64 = self.each.iter().map(chunks_per_s).sum();
        match self.each.iter().find(|(seat, _)| *seat == keeper) {
            Some(own) => (f64::from(chunks) * self.chunk_s * chunks_per_s(own) / all, 0.0),
            None => (0.0, 1.0 / all),
        }
    }
}

/// The members that cannot be dialled, the strongest first.
fn hidden_line(plan: &Plan) -> impl Iterator<Item = Seat> {
    let seats = plan.groups[0].seats.iter().copied().filter(|&seat| !plan.info(seat).is_stranger());
    let mut hidden = Vec::from_iter(seats.filter(|&seat| plan.contact(seat).address.is_none()));
    hidden.sort_by_key(|&seat| Reverse(plan.info(seat).uplink));
    hidden.into_iter()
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
