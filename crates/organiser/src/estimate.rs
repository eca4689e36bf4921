//! What a run will ask of home links and machines, and which codec to give it if its organiser names none.
//!
//! The links are those of scenarios/open-lexicon.toml: a quarter fibre (300 Mbit/s up, 500 down), a fifth DSL (10 and
//! 60), and the rest cable (35 and 300). docs/capacity.md compares these sums with the simulator's figures.

use std::time::Duration;

use swarmstep_protocol::Charter;
use swarmstep_tensor::{Bits, Codec, Model, Stage};

const MBIT: f64 = 1e6 / 8.0;
/// An epoch is taken to need cable's samples, and not to wait for DSL's.
const CABLE_UP_BYTES_PER_S: f64 = 35.0 * MBIT;
/// Deciders, and the owners of the most chunks, are on fibre.
const FIBRE_DOWN_BYTES_PER_S: f64 = 500.0 * MBIT;
/// Everyone gets the update from the two fifths who can be dialled. These are their uplinks, for each peer online.
const SERVING_BYTES_PER_S: f64 = (0.1 * 300.0 + 0.22 * 35.0 + 0.08 * 10.0) * MBIT;
const STEP_VALUES_PER_S: f64 = 250e6;
/// Check-ins, receipts and votes, whatever the model's size.
const MESSAGES: Duration = Duration::from_secs(2);
/// An owner's sixth of a group's 32 contributions, and the sums that come of them.
const OWNED_CONTRIBUTIONS: u64 = 6;
const MONTH: Duration = Duration::from_secs(30 * 24 * 3600);

/// From the exact to the coarsest that kept every run's loss within 2% of it (journal/codec-quality.md).
const LADDER: [Codec; 4] = [
    Codec::F32,
    Codec::Int8,
    Codec::Rot { up: Bits::Four, down: Bits::Four },
    Codec::Rot { up: Bits::Two, down: Bits::Four },
];
/// An epoch that is this short already would gain too little from the ladder's next rung.
const SHORT_EPOCH: Duration = Duration::from_secs(10);

/// The pace that links allow, and the traffic at that pace.
#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    /// About what an epoch takes on the links. At staleness 1 computing overlaps it, and at 0 comes on top.
    pub epoch: Duration,
    /// One contribution and one update, which is the least that a trainer moves in an epoch.
    pub own_bytes: u64,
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
        Self { epoch: sealing.max(spreading), own_bytes: (contribution + update) as u64 }
    }

    /// Up and down together, for the mean volunteer. Between them, peers also receive every contribution and send
    /// every update.
    pub fn mean_bytes(&self) -> u64 {
        2 * self.own_bytes
    }

    /// Thirty days around the clock, at `bytes` an epoch.
    pub fn monthly(&self, bytes: u64) -> u64 {
        (bytes as f64 * MONTH.div_duration_f64(self.epoch)) as u64
    }
}

/// About the most that a peer holds beside its trainer's own memory, as an owner in a full group.
pub fn memory_bytes(charter: &Charter) -> u64 {
    let (state, contribution) = (charter.state_bytes(), charter.bytes(Stage::Contribution));
    let parts = OWNED_CONTRIBUTIONS * contribution;
    let (states, piles, parts) = match charter.is_large() {
        true => (1, 1, parts.min(charter.most_part_bytes())),
        false => (2, 1 + u64::from(charter.staleness.epochs()), parts),
    };
    states * state + piles * charter.gradient_bytes() + contribution + parts + 2 * charter.bytes(Stage::Update)
}

/// The most exact codec that gives short epochs, or else the coarsest that is known to train well.
pub fn codec_for(model: &Model) -> Codec {
    let [finer @ .., coarsest] = LADDER;
    finer.into_iter().find(|&codec| Estimate::of(model, codec).epoch <= SHORT_EPOCH).unwrap_or(coarsest)
}
