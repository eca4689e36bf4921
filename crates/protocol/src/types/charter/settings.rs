//! The settings that amendments can change, and what each change does to them.

use serde::{Deserialize, Serialize};
use swarmstep_tensor::{Codec, Decay, Hash, Schedule};

use super::{AddedData, Amendment, Change, Charter, Clauses, Halt, MAX_DATA_SETS, Mixture, Weights};
use crate::types::ids::Samples;

/// How the rate falls after the warm-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)] // See `Decay`.
pub enum Shape {
    None,
    Linear,
    Cosine,
}

impl Shape {
    /// The length of a decay that has been given a shape, and no length yet.
    pub const ENDLESS: u64 = u64::MAX;

    /// That of a decay.
    pub fn of(decay: Decay) -> Self {
        match decay {
            Decay::None => Self::None,
            Decay::Linear { .. } | Decay::AfterStable { .. } => Self::Linear,
            Decay::Cosine { .. } => Self::Cosine,
        }
    }

    /// As a run's file has it.
    pub fn name(self) -> &'static str {
        match self {
            Self::None => "none",
            Self::Linear => "linear",
            Self::Cosine => "cosine",
        }
    }
}

/// All that an amendment can change.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)] // See `Change`.
pub struct Settings {
    pub schedule: Schedule,
    pub target: Samples,
    pub codec: Codec,
    pub clip_norm: Option<f64>,
    pub checkpoint_every: u64,
    pub halt: Option<Halt>,
    pub version: u32,
    pub batch_size: Option<u64>,
    pub loss_tolerance: Option<f64>,
    pub job: Option<Hash>,
    pub added: [Option<AddedData>; MAX_DATA_SETS],
    pub weights: Weights,
}

impl Settings {
    /// Those with which the run began.
    pub fn of(charter: &Charter) -> Self {
        let &Charter { ref model, target, codec, checkpoint_every, ref clauses, .. } = charter.original();
        let (schedule, &Clauses { clip_norm, version, batch_size, loss_tolerance, .. }) = (*model.schedule(), clauses);
        Self {
            schedule,
            target,
            codec,
            clip_norm,
            checkpoint_every,
            halt: None,
            version,
            batch_size,
            loss_tolerance,
            job: None,
            added: [None; MAX_DATA_SETS],
            weights: Mixture::FIRST_WEIGHTS,
        }
    }

    /// The settings under those of a `list` that have begun. `began` says after how many updates the one at a place did.
    pub fn under(charter: &Charter, list: &[Amendment], began: impl Fn(usize) -> Option<u64>) -> Self {
        let places = Amendment::in_order(list, |at| began(at).is_some());
        Self::after(charter, places.into_iter().filter_map(|at| Some((list[at], began(at)?))))
    }

    /// The settings after these amendments, each of which began after so many updates.
    pub(crate) fn after(charter: &Charter, begun: impl Iterator<Item = (Amendment, u64)>) -> Self {
        let begun = Vec::from_iter(begun);
        // A halt that is signed for another's epoch is in its place, and does not add to it.
        let is_replaced = |at: usize, it: &Amendment| {
            matches!(it.change, Change::Halt(Some(_))) && begun[at + 1..].iter().any(|(later, _)| later.is_twin_of(it))
        };
        let counted = begun.iter().enumerate().filter(|(at, (it, _))| !is_replaced(*at, it));
        let steps = |closed: u64| closed.saturating_add(charter.model.steps_before().schedule);
        counted.fold(Self::of(charter), |settings, (_, &(it, closed))| settings.with(it.change, steps(closed)))
    }

    /// Each of them, as the change that would set it.
    pub fn values(self) -> Vec<Change> {
        let Schedule { peak_rate, warmup_steps, decay } = self.schedule;
        let values = [
            Change::PeakRate(peak_rate),
            Change::Curve { warmup_steps, decay },
            Change::Target(self.target),
            Change::Codec(self.codec),
            Change::ClipNorm(self.clip_norm),
            Change::CheckpointEvery(self.checkpoint_every),
            Change::BatchSize(self.batch_size),
            Change::LossTolerance(self.loss_tolerance),
            Change::Job(self.job),
            Change::Halt(self.halt),
            Change::Version(self.version),
        ];
        let added = self.added.into_iter().flatten().map(Change::Data);
        values.into_iter().chain(added).chain([Change::Mix(self.weights)]).collect()
    }

    /// The data sets, if any has been added to those of the `charter`.
    pub fn mixture(&self, charter: &Charter) -> Option<Mixture> {
        let mut rows = self.added.map(|it| it.map_or(0, |it| it.rows));
        rows[0] = charter.rows.filter(|_| self.added.iter().any(Option::is_some))?;
        Some(Mixture { rows, weights: self.weights })
    }

    /// The value of the setting that a `change` is of, if it has one.
    pub fn value_of(self, change: Change) -> Option<Change> {
        let Schedule { peak_rate, warmup_steps, decay } = self.schedule;
        match change {
            Change::WarmupSteps(_) => Some(Change::WarmupSteps(warmup_steps)),
            Change::StableSteps(_) => Some(Change::StableSteps(decay.fall().map_or(0, |(stable, ..)| stable))),
            Change::Shape(_) => Some(Change::Shape(Shape::of(decay))),
            Change::DecaySteps(_) => decay.fall().map(|(_, steps, _)| Change::DecaySteps(steps)),
            Change::FinalRate(_) => decay.fall().map(|(.., share)| Change::FinalRate(share * peak_rate)),
            Change::CoolDown { .. } => Some(Change::Curve { warmup_steps, decay }),
            _ => self.values().into_iter().find(|it| it.is_like(change)),
        }
    }

    /// The same after one change, which begins when so many steps of the schedule have been `taken`. Any change can follow any
    /// other: a key that the decay's shape lacks is left out, and the final rate is never above the peak.
    pub fn with(mut self, change: Change, taken: u64) -> Self {
        let Schedule { mut peak_rate, mut warmup_steps, decay } = self.schedule;
        let (mut stable_steps, mut steps, mut final_share) = decay.fall().unwrap_or((0, Shape::ENDLESS, 0.0));
        let mut shape = Shape::of(decay);
        match change {
            Change::PeakRate(rate) => peak_rate = rate,
            Change::Curve { warmup_steps, decay } => {
                return Self { schedule: Schedule { peak_rate, warmup_steps, decay }, ..self };
            }
            Change::Target(target) => self.target = target,
            Change::Codec(codec) => self.codec = codec,
            Change::ClipNorm(norm) => self.clip_norm = norm,
            Change::CheckpointEvery(epochs) => self.checkpoint_every = epochs,
            Change::Job(digest) => self.job = digest,
            Change::Data(added) => {
                self.added.get_mut(usize::from(added.set)).into_iter().for_each(|it| *it = Some(added))
            }
            Change::Mix(weights) => self.weights = weights,
            Change::BatchSize(rows) => self.batch_size = rows,
            Change::LossTolerance(share) => self.loss_tolerance = share,
            // Even an ended run skips to the epoch of a peer that has trained apart, and a pause may be set for that.
            Change::Halt(halt @ Some(_)) if self.version >= 3003 => self.halt = self.halt.max(halt),
            Change::Halt(halt) => self.halt = halt,
            Change::Version(version) => self.version = self.version.max(version),
            Change::WarmupSteps(new) => warmup_steps = new,
            Change::StableSteps(new) => stable_steps = new,
            Change::Shape(new) => shape = new,
            Change::DecaySteps(new) => steps = new,
            Change::FinalRate(rate) => final_share = (rate / peak_rate).min(1.0),
            Change::CoolDown { steps: length, final_rate } if self.rate_after(taken) > 0.0 => {
                (peak_rate, warmup_steps) = (self.rate_after(taken), warmup_steps.min(taken));
                // A rollback can move its start to where the rate is below the final one.
                if self.version >= 3002 {
                    peak_rate = peak_rate.max(final_rate);
                }
                (shape, stable_steps, steps) = (Shape::Linear, taken - warmup_steps, length);
                final_share = (final_rate / peak_rate).min(1.0);
            }
            Change::CoolDown { .. } | Change::Withdraw(_) => {}
        }
        let decay = match shape {
            Shape::None => Decay::None,
            Shape::Linear => Decay::linear(stable_steps, steps, final_share),
            Shape::Cosine => Decay::Cosine { steps, final_share },
        };
        Self { schedule: Schedule { peak_rate, warmup_steps, decay }, ..self }
    }

    /// Where the rate is when so many steps of the schedule have been `taken`. A cool-down falls from there.
    pub fn rate_after(&self, taken: u64) -> f64 {
        self.schedule.rate(taken.max(1))
    }

    /// Why a run with these settings takes no further step after `closed` of them, if it does not.
    pub fn halt_after(&self, charter: &Charter, closed: u64) -> Option<Halt> {
        let steps = closed.saturating_add(charter.model.steps_before().schedule);
        self.halt.max(self.schedule.last_step().is_some_and(|last| steps >= last).then_some(Halt::Ended))
    }
}
