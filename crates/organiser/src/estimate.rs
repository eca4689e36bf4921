//! What a run will ask of home links and machines.
//!
//! The links are those of scenarios/open-lexicon.toml: a quarter fibre (300 Mbit/s up, 500 down), a fifth DSL (10 and
//! 60), and the rest cable (35 and 300). docs/capacity.md compares these sums with the simulator's figures.

use std::time::Duration;

use swarmstep_node::threads_for;
use swarmstep_protocol::{Charter, Samples, Staleness};
use swarmstep_tensor::{Codec, Inner, Model, Optimizer, Shard, Stage, Tensor};

const MBIT: f64 = 1e6 / 8.0;
/// An epoch is taken to need cable's samples, and not to wait for DSL's.
const CABLE_UP_BYTES_PER_S: f64 = 35.0 * MBIT;
/// Deciders, and the owners of the most chunks, are on fibre.
const FIBRE_DOWN_BYTES_PER_S: f64 = 500.0 * MBIT;
/// Everyone gets the update from the two fifths who can be dialled. These are their uplinks, for each peer online.
const SERVING_BYTES_PER_S: f64 = (0.1 * 300.0 + 0.22 * 35.0 + 0.08 * 10.0) * MBIT;
const STEP_VALUES_PER_S: f64 = 250e6;
/// What a machine's trainer and its network leave for arithmetic.
const FREE_CORES: f64 = 2.5;
/// Check-ins, receipts and votes, whatever the model's size.
const MESSAGES: Duration = Duration::from_secs(2);
/// An owner's sixth of a group's 32 contributions, and the sums that come of them.
const OWNED_CONTRIBUTIONS: u64 = 6;
/// About so many peers share the optimizer's state in a swarm of several hundred, if it steps at its owners.
pub const USUAL_OWNERS: u64 = 50;
const DAY: Duration = Duration::from_secs(24 * 3600);
const MONTH: Duration = DAY.saturating_mul(30);

/// The pace that links allow, and the traffic at that pace.
#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    /// About what an epoch takes on the links. At staleness 1 computing overlaps it, and at 0 comes on top.
    pub epoch: Duration,
    /// One contribution and one update, which is the least that a trainer moves in an epoch.
    pub own_bytes: u64,
    /// What a newcomer downloads, and a holder writes at each checkpoint.
    pub state_bytes: u64,
    update_bytes: u64,
}

/// What an organiser expects of a run's volunteers. It is no part of the charter.
#[derive(Clone, Copy, Debug, Default)]
pub struct Volunteers {
    /// The traffic that the mean volunteer can give in a month, up and down together.
    pub monthly_bytes: Option<u64>,
    /// How fast all who are online compute together.
    pub samples_per_s: Option<f64>,
    /// How many of them train at once.
    pub trainers: Option<u64>,
    /// For how long each is online, if not around the clock.
    pub hours_per_day: Option<f64>,
}

impl Volunteers {
    /// At the pace that both their links and their machines allow.
    pub fn estimate(&self, charter: &Charter) -> Estimate {
        self.pace(Estimate::of(&charter.model, charter.codec), charter.target, charter.staleness)
    }

    /// The same, from what their `links` allow.
    pub(crate) fn pace(&self, links: Estimate, target: Samples, staleness: Staleness) -> Estimate {
        let computing_s = self.samples_per_s.map_or(0.0, |speed| target.0 as f64 / speed);
        let computing = Duration::from_secs_f64(computing_s.min(MONTH.as_secs_f64()));
        let epoch = if staleness.epochs() == 0 { links.epoch + computing } else { links.epoch.max(computing) };
        Estimate { epoch, ..links }
    }

    fn online_share(&self) -> f64 {
        self.hours_per_day.map_or(1.0, |hours| hours / 24.0)
    }

    /// What whoever is off for part of each day moves in a month to catch up, and to help as many others do so.
    fn catch_up_bytes(&self, estimate: &Estimate) -> u64 {
        if self.online_share() < 1.0 { 2 * estimate.state_bytes * MONTH.div_duration_f64(DAY) as u64 } else { 0 }
    }

    /// A month's traffic of a volunteer who moves so many `bytes` in each epoch of their hours.
    pub fn monthly(&self, estimate: &Estimate, bytes: u64) -> u64 {
        (estimate.monthly(bytes) as f64 * self.online_share()) as u64 + self.catch_up_bytes(estimate)
    }

    /// The share of their time in which trainers compute, if their speed is known.
    pub fn computing_share(&self, charter: &Charter) -> Option<f64> {
        Some(charter.target.0 as f64 / self.samples_per_s? / self.estimate(charter).epoch.as_secs_f64())
    }

    /// The seconds of computing that an epoch must take to keep the mean volunteer within their monthly traffic. It is 0
    /// if the links see to that by themselves, and infinite if catching up takes all of it.
    pub fn least_computing_s(&self, charter: &Charter) -> f64 {
        let links = Estimate::of(&charter.model, charter.codec);
        let left = self.monthly_bytes.map(|budget| budget.saturating_sub(self.catch_up_bytes(&links)));
        let months = left.map_or(0.0, |budget| links.mean_bytes() as f64 / budget as f64);
        let (needed_s, links_s) = (months * MONTH.as_secs_f64() * self.online_share(), links.epoch.as_secs_f64());
        match charter.staleness.epochs() {
            _ if needed_s <= links_s => 0.0,
            0 => needed_s - links_s,
            _ => needed_s,
        }
    }
}

impl Estimate {
    /// Adds up the stages from a contribution to its seal, each at the speed of the links that bound it. The last
    /// update spreads meanwhile, and sets the pace if that takes longer.
    pub fn of(model: &Model, codec: Codec) -> Self {
        let bytes = |stage| model.coded_bytes(codec, stage) as f64;
        let (contribution, update) = (bytes(Stage::Contribution), bytes(Stage::Update));
        let upload_s = contribution / CABLE_UP_BYTES_PER_S;
        let decide_s = (bytes(Stage::GroupSum) + update) / FIBRE_DOWN_BYTES_PER_S;
        let step_s = model.state_values() as f64 / STEP_VALUES_PER_S;
        let sealing = MESSAGES + Duration::from_secs_f64(upload_s + decide_s + step_s);
        let spreading = Duration::from_secs_f64(update / SERVING_BYTES_PER_S);
        Self {
            // Nobody takes a local step before they have the whole update.
            epoch: if model.local_steps().is_some() { sealing + spreading } else { sealing.max(spreading) },
            own_bytes: (contribution + update) as u64,
            state_bytes: model.state_values() * size_of::<f32>() as u64,
            update_bytes: update as u64,
        }
    }

    pub(crate) fn with_epoch(self, epoch: Duration) -> Self {
        Self { epoch, ..self }
    }

    /// Up and down together, for the mean volunteer. Between them, peers also receive every contribution and send
    /// every update.
    pub fn mean_bytes(&self) -> u64 {
        2 * self.own_bytes
    }

    /// Up and down together, for the best connected of so many trainers in one group. It may own much of the model.
    pub fn busiest_bytes(&self, trainers: u64) -> u64 {
        self.mean_bytes().max(self.own_bytes * trainers * 2 / 3)
    }

    /// Thirty days around the clock, at `bytes` an epoch.
    pub fn monthly(&self, bytes: u64) -> u64 {
        (bytes as f64 * MONTH.div_duration_f64(self.epoch)) as u64
    }

    /// What a holder writes to its disk in a day: every update, and a whole state every so many epochs.
    pub fn daily_writes(&self, state_every: u64) -> u64 {
        ((self.update_bytes + self.state_bytes / state_every) as f64 * DAY.div_duration_f64(self.epoch)) as u64
    }
}

/// How long a contribution's encoding and an owner's sums hold up an epoch. An [`Estimate`] leaves that out, since
/// coarser uploads can make up for it, and traffic and wear must not be underrated.
pub(crate) fn arithmetic(model: &Model, codec: Codec) -> Duration {
    let costs = codec.format(Stage::Contribution).costs();
    let value_ns = costs.encode_ns + OWNED_CONTRIBUTIONS as f64 * costs.add_ns;
    Duration::from_secs_f64(model.parameters() as f64 * value_ns / 1e9 / FREE_CORES.min(threads_for(model) as f64))
}

/// About the most that a peer holds beside its trainer's own memory, as an owner in a full group. If the run steps at its
/// owners, the peer is one of so many `owners` too.
pub fn memory_bytes(charter: &Charter, owners: u64) -> u64 {
    let (state, contribution) = (charter.state_bytes(), charter.bytes(Stage::Contribution));
    let parts = OWNED_CONTRIBUTIONS * contribution;
    let (states, piles, parts) = match charter.is_large() {
        true => (1, 1, parts.min(charter.most_part_bytes())),
        false => (2, 1 + u64::from(charter.staleness.epochs()), parts),
    };
    let travelling = contribution + parts + 2 * charter.bytes(Stage::Update);
    states * state + piles * charter.gradient_bytes() + travelling + shard_bytes(&charter.model, owners)
}

/// What a trainer's own optimizer needs beside the model under local steps, beyond what an epoch's sum would. Muon's
/// momentum takes that sum's place, and Adam also has a second moment and the sum of one step's batches.
pub fn inner_bytes(model: &Model) -> u64 {
    let is_adams = |it: &&Tensor| matches!(model.groups()[it.group].optimizer, Optimizer::Local(_, Inner::Adam(_)));
    2 * size_of::<f32>() as u64 * model.trained().iter().filter(is_adams).map(Tensor::parameters).sum::<u64>()
}

/// An owner has its shards' states from before and after a step until the seal, and needs room to step the largest.
fn shard_bytes(model: &Model, owners: u64) -> u64 {
    let sizes = Vec::from_iter(model.shards().iter().map(Shard::state_bytes));
    2 * sizes.iter().sum::<u64>() / owners + 3 * sizes.into_iter().max().unwrap_or(0)
}
