//! What an epoch of Muon or AdamW teaches under a codec and a staleness, and so which of them reach a given loss soonest.

use std::time::Duration;

use swarmstep_protocol::{Samples, Staleness};
use swarmstep_tensor::{Bits, Codec, Format, Model, Optimizer, ParameterGroup, Size};

use crate::choice::{MAX_CHECKPOINT_EVERY, spares_disks};
use crate::estimate::arithmetic;
use crate::{Estimate, Volunteers, codec_for};

/// Muon's codecs, from the exact to the coarsest. `factored` is none, since `trellis` teaches more and costs less.
/// Each has the share of its epochs with which one process reached the
/// same loss in bench/gate, at staleness 0. docs/training.md has the trials.
pub(crate) const MUON_CODECS: [(Codec, f64); 5] = [
    (Codec::F32, 1.0),
    (Codec::Int8, 1.0),
    (Codec::Fitted { finest: Format::Trellis(Size::B320) }, 0.8),
    (Codec::Fitted { finest: Format::Trellis(Size::B220) }, 0.73),
    (Codec::TRELLIS, 0.5),
];
/// What staleness 1 leaves of that.
const MUON_STALE_WORTH: f64 = 0.9;
/// The same for AdamW. Its last is the coarsest that kept every run's loss within 2% (journal/codec-quality.md).
pub(crate) const ADAMW_CODECS: [(Codec, f64); 4] = [
    (Codec::F32, 1.0),
    (Codec::Int8, 1.0),
    (Codec::Rot { up: Bits::Four, down: Bits::Four }, 0.95),
    (Codec::Rot { up: Bits::Two, down: Bits::Four }, 0.9),
];
/// With lookahead and caution it needs 1.1 to 1.6 times the epochs (journal/staleness.md).
const ADAMW_STALE_WORTH: f64 = 0.75;
/// A coarser way must be so many times as quick, since none of this is known more exactly.
const LEAST_GAIN: f64 = 1.02;

/// A codec and a staleness for a run of Muon or AdamW without local steps, and what they come to.
#[derive(Clone, Copy, Debug)]
pub struct Way {
    /// The run's codec.
    pub codec: Codec,
    /// The run's staleness.
    pub staleness: Staleness,
    /// What an epoch teaches, as a share of one process's step on the same samples.
    pub worth: f64,
    /// On typical links, and with the volunteers' machines if their speed is known.
    pub estimate: Estimate,
    /// That estimate's epoch, with the codec's arithmetic.
    epoch: Duration,
}

impl Way {
    /// All that are known, from the exact to the coarsest. There are none for other kinds of run.
    pub fn all(model: &Model, target: Samples, volunteers: &Volunteers) -> Vec<Self> {
        let is_adamw = |it: &ParameterGroup| matches!(it.optimizer, Optimizer::AdamW(_) | Optimizer::Lookahead(_));
        let (codecs, stale_worth): (&[_], _) = match model.local_steps() {
            None if model.steps_at_owners() => (&MUON_CODECS, MUON_STALE_WORTH),
            None if model.groups().iter().any(is_adamw) => (&ADAMW_CODECS, ADAMW_STALE_WORTH),
            _ => return Vec::new(),
        };
        let both = |&(codec, fresh_worth): &(Codec, f64)| {
            let links = Estimate::of(model, codec);
            let all = [links, links.with_epoch(links.epoch + arithmetic(model, codec))];
            [(Staleness::Zero, fresh_worth), (Staleness::One, fresh_worth * stale_worth)].map(|(staleness, worth)| {
                let [estimate, Estimate { epoch, .. }] = all.map(|it| volunteers.pace(it, target, staleness));
                Self { codec, staleness, worth, estimate, epoch }
            })
        };
        codecs.iter().flat_map(both).collect()
    }

    /// How long it takes to learn what one process does in a step.
    pub fn time_a_step(&self) -> Duration {
        self.epoch.div_f64(self.worth)
    }

    /// Whether it keeps the mean volunteer within their monthly traffic, and spares the holders' disks.
    pub fn is_affordable(&self, volunteers: &Volunteers) -> bool {
        let monthly = volunteers.monthly(&self.estimate, self.estimate.mean_bytes());
        volunteers.monthly_bytes.is_none_or(|budget| monthly <= budget)
            && spares_disks(&self.estimate, MAX_CHECKPOINT_EVERY)
    }
}

/// The codec and the staleness of a run, where its organiser has `named` none. If the volunteers' speed is known, they
/// are the affordable ones that reach a given loss soonest.
pub fn choose(
    model: &Model,
    target: Samples,
    volunteers: &Volunteers,
    named: (Option<Codec>, Option<Staleness>),
) -> (Codec, Staleness) {
    let is_open = |way: &Way| named.0.is_none_or(|it| it == way.codec) && named.1.is_none_or(|it| it == way.staleness);
    let ways = Way::all(model, target, volunteers).into_iter().filter(|_| volunteers.samples_per_s.is_some());
    let quicker =
        |best: Way, way: Way| if way.time_a_step().mul_f64(LEAST_GAIN) < best.time_a_step() { way } else { best };
    match ways.filter(|way| is_open(way) && way.is_affordable(volunteers)).reduce(quicker) {
        Some(way) => (way.codec, way.staleness),
        None => (named.0.unwrap_or_else(|| codec_for(model)), named.1.unwrap_or_default()),
    }
}
