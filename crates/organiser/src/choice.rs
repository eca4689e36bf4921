//! What `init` chooses or recommends for a run of some size: its codec, its optimizer, its local steps and its checkpoints'
//! interval.

use std::time::Duration;

pub use swarmstep_protocol::MAX_DAILY_WRITES;
use swarmstep_protocol::{Charter, Samples, Staleness};
use swarmstep_tensor::{Bits, Codec, LocalSteps, Model};

use crate::recipe::DEFAULT_CHECKPOINT_EVERY;
use crate::worth::{ADAMW_CODECS, MUON_CODECS};
use crate::{Estimate, Volunteers};

/// See journal/local-steps.md.
const FOR_LOCAL_STEPS: Codec = Codec::Rot { up: Bits::Two, down: Bits::Two };
/// An epoch that is this short already would gain too little from the next codec.
const SHORT_EPOCH: Duration = Duration::from_secs(10);

/// See journal/rates-for-trained-weights.md.
pub const ADAMW_FINE_TUNING_RATE: f64 = 1e-4;

/// From about twice as many trainers, local steps learn no more than a larger batch on the same bytes. See journal/local-steps.md.
pub const MOST_LOCAL_TRAINERS: u64 = 16;
/// The numbers of local steps that `init` recommends. Fewer learn more.
const LOCAL_STEP_COUNTS: [u32; 4] = [16, 32, 64, 128];
/// Local steps cost some samples, so links alone call for them only if trainers would compute for less of their time.
const LOW_COMPUTING_SHARE: f64 = 0.5;
/// More local steps are not worth what they would add to this.
const HIGH_COMPUTING_SHARE: f64 = 0.9;

/// A swarm may be this many times as fast as its estimate.
const PACE_SLACK: f64 = 1.25;
/// With fewer checkpoints a run would be saved too seldom, and its updates would be most of what is written anyway.
pub(crate) const MAX_CHECKPOINT_EVERY: u64 = 100;

/// The codecs that are known to train this model well, from the exact to the coarsest.
pub fn codecs_to_consider(model: &Model) -> Vec<Codec> {
    let (known, more): (&[_], _) = match model.local_steps() {
        Some(_) => (&ADAMW_CODECS, Some(FOR_LOCAL_STEPS)),
        None if model.steps_at_owners() => (&MUON_CODECS, None),
        None => (&ADAMW_CODECS, None),
    };
    known.iter().map(|&(codec, _)| codec).chain(more).collect()
}

/// The most exact codec that gives short epochs, or else the coarsest that is known to train well. Where owners step,
/// its updates must also spare the holders' disks.
pub fn codec_for(model: &Model) -> Codec {
    // Whoever takes local steps wants little traffic, however small the model.
    if model.local_steps().is_some() {
        return FOR_LOCAL_STEPS;
    }
    let codecs = codecs_to_consider(model);
    let will_do = |codec: &&Codec| {
        let estimate = Estimate::of(model, **codec);
        estimate.epoch <= SHORT_EPOCH && (!model.steps_at_owners() || spares_disks(&estimate, MAX_CHECKPOINT_EVERY))
    };
    *codecs.iter().find(will_do).or(codecs.last()).expect("there are codecs")
}

/// A model with the same trained and fixed tensors that steps at its owners, for estimates.
pub fn with_owners(model: &Model) -> Model {
    let tensors = model.trained().iter().map(|tensor| (tensor.name.clone(), tensor.shape.clone()));
    Model::for_owners(tensors, *model.schedule()).with_fixed(model.fixed().to_vec())
}

/// Whether the model is too large for short epochs if every peer runs the optimizer.
pub fn recommends_owners(model: &Model) -> bool {
    ADAMW_CODECS.into_iter().all(|(codec, _)| Estimate::of(model, codec).epoch > SHORT_EPOCH)
}

/// The fewest epochs between checkpoints, in tens, at which a holder writes no more than [`MAX_DAILY_WRITES`].
pub fn checkpoint_interval(estimate: &Estimate) -> u64 {
    let mut intervals = (DEFAULT_CHECKPOINT_EVERY..MAX_CHECKPOINT_EVERY).step_by(10);
    intervals.find(|&every| spares_disks(estimate, every)).unwrap_or(MAX_CHECKPOINT_EVERY)
}

/// The same for a run. An epoch of local steps has the work of that many others, which should be saved as soon.
pub fn checkpoint_interval_of(charter: &Charter, volunteers: &Volunteers) -> u64 {
    let estimate = volunteers.estimate(charter);
    let Some(LocalSteps { steps, .. }) = charter.model.local_steps() else { return checkpoint_interval(&estimate) };
    // Local steps are taken where computing them takes far longer than the links do.
    let epoch = if volunteers.samples_per_s.is_some() { estimate.epoch } else { estimate.epoch * steps };
    let mut intervals = DEFAULT_CHECKPOINT_EVERY.div_ceil(steps.into())..MAX_CHECKPOINT_EVERY;
    intervals.find(|&every| spares_disks(&estimate.with_epoch(epoch), every)).unwrap_or(MAX_CHECKPOINT_EVERY)
}

/// The same run with the fewest local steps that will do, if it can have them and its volunteers' caps or links call for
/// them. Each step has the samples of one of its epochs. It takes the volunteers' speed to tell.
pub fn local_steps_for(charter: &Charter, volunteers: &Volunteers) -> Option<Charter> {
    let will_do = |run: &Charter, least_share: f64| {
        let estimate = volunteers.estimate(run);
        volunteers.monthly_bytes.is_none_or(|budget| volunteers.monthly(&estimate, estimate.mean_bytes()) <= budget)
            && volunteers.computing_share(run).is_none_or(|share| share >= least_share)
    };
    let can_have_them = charter.model.local_steps().is_none() && charter.clauses.listed_buffers.is_empty();
    if !can_have_them || volunteers.samples_per_s.is_none() || will_do(charter, LOW_COMPUTING_SHARE) {
        return None;
    }
    let with = |steps: u32| {
        let target = Samples(charter.target.0.checked_mul(steps.into())?);
        let model = with_owners(&charter.model).with_local_steps(LocalSteps::of(steps))?;
        let run = Charter { model, target, staleness: Staleness::Zero, codec: FOR_LOCAL_STEPS, ..charter.clone() };
        let has_rows =
            target <= Charter::MAX_TARGET && run.rows.is_none_or(|rows| rows >= Charter::fewest_rows(target));
        has_rows.then(|| Charter { checkpoint_every: checkpoint_interval_of(&run, volunteers), ..run })
    };
    let mut runs = LOCAL_STEP_COUNTS.into_iter().filter_map(with);
    runs.clone().find(|run| will_do(run, HIGH_COMPUTING_SHARE)).or(runs.next_back())
}

pub(crate) fn spares_disks(estimate: &Estimate, checkpoint_every: u64) -> bool {
    estimate.daily_writes(checkpoint_every) as f64 * PACE_SLACK <= MAX_DAILY_WRITES as f64
}
