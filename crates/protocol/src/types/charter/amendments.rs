//! Amendments: the changes that the organiser makes to a run's settings while it goes on.
//!
//! The organiser signs the whole list each time, so one signature proves all of it, and a list that is replayed adds nothing.
//! [`Course`](crate::Course) says when each comes into force.

use std::collections::BTreeSet;
use std::mem::discriminant;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::{Codec, Decay, Format, Hash, LocalSteps, Stage};

use super::mixture::{AddedData, MAX_DATA_SETS, MAX_ROWS, Weights};
use super::{Charter, Settings, Shape};
use crate::types::bounded;
use crate::types::ids::{Epoch, PeerKey, Samples};
use crate::types::keys::{Signature, Verifier};

/// The most changes in a run's life. Every seal has them all, at about 15 bytes each.
pub const MAX_AMENDMENTS: usize = 1024;

/// Why a run closes no epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Halt {
    /// Its trainers wait.
    Paused,
    /// Its trainers finish. Its holders stay, so that it can be exported.
    Ended,
    /// Its holders go too.
    Closed,
}

/// A setting's new value. A variant's place is its tag, so add new ones at the end and change none.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// The highest rate of the schedule.
    PeakRate(f64),
    /// The rest of the schedule, all at once, as version 3000 has it. Its steps still count from the run's first.
    Curve {
        /// See [`Schedule::warmup_steps`](swarmstep_tensor::Schedule::warmup_steps).
        warmup_steps: u64,
        /// See [`Schedule::decay`](swarmstep_tensor::Schedule::decay).
        decay: Decay,
    },
    /// See [`Charter::target`].
    Target(Samples),
    /// See [`Charter::codec`].
    Codec(Codec),
    /// See [`Clauses::clip_norm`](super::Clauses::clip_norm).
    ClipNorm(Option<f64>),
    /// See [`Charter::checkpoint_every`].
    CheckpointEvery(u64),
    /// Stops the run, or with `None` lets it go on. From version 3003 the strongest since the last `None` counts.
    Halt(Option<Halt>),
    /// The [`VERSION`](crate::VERSION) that every peer must have. What that version does differently begins here.
    Version(u32),
    /// See [`Schedule::warmup_steps`](swarmstep_tensor::Schedule::warmup_steps).
    WarmupSteps(u64),
    /// How long the rate stays at its peak before a linear decay.
    StableSteps(u64),
    /// The shape of the decay.
    Shape(Shape),
    /// How long the decay takes.
    DecaySteps(u64),
    /// The rate after the decay.
    FinalRate(f64),
    /// The rate falls in a straight line, from the step at which this comes into force and the rate that it has there.
    CoolDown {
        /// How many steps the fall takes.
        steps: u64,
        /// The rate after it.
        final_rate: f64,
    },
    /// The amendment at this place in the list, counted from 0, no longer counts.
    Withdraw(usize),
    /// See [`Clauses::batch_size`](super::Clauses::batch_size).
    BatchSize(Option<u64>),
    /// See [`Clauses::loss_tolerance`](super::Clauses::loss_tolerance).
    LossTolerance(Option<f64>),
    /// The [digest](super::JobText::digest) of the text that replaces the job's script or its sources. `None` is the charter's.
    Job(Option<Hash>),
    /// Adds a data set to a job's shards, or gives one that it has added other sources.
    Data(AddedData),
    /// The weights of the data sets.
    Mix(Weights),
}

/// One change, and the first epoch that it is meant for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Amendment {
    /// Where two that are in force change one setting, the one with the later epoch counts, and then the later signed.
    pub from: Epoch,
    /// What changes.
    pub change: Change,
}

impl Amendment {
    /// The places in a `list` of those that count, in the order in which they apply. One counts if it `has_begun`, and no
    /// withdrawal of it has. The order does not depend on when they began, so a rollback leaves it as it is.
    pub fn in_order(list: &[Self], has_begun: impl Fn(usize) -> bool) -> Vec<usize> {
        let mut places = BTreeSet::from_iter((0..list.len()).filter(|&at| has_begun(at)));
        for at in places.clone() {
            if let Change::Withdraw(other) = list[at].change {
                places.remove(&at);
                places.remove(&other);
            }
        }
        let mut places = Vec::from_iter(places);
        places.sort_by_key(|&at| list[at].from);
        places
    }

    /// Whether both are of one setting, and for one epoch.
    pub fn is_twin_of(&self, other: &Self) -> bool {
        self.from == other.from && self.change.is_like(other.change)
    }
}

/// Why amendments are refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum AmendmentError {
    #[error("the amendments are not signed by this run's organiser")]
    Unsigned,
    #[error("a run can have no more than {MAX_AMENDMENTS} amendments")]
    TooMany,
    #[error("the learning rate must be finite, above 0, and small enough that weight decay leaves some of each weight")]
    Rate,
    #[error("a decay must last at least one epoch, and end between 0 and the peak rate")]
    Curve,
    #[error(
        "the target must be between 1 and {0} samples, which is a quarter of the rows if the run names those, or a sixteenth if it is open"
    )]
    Target(u64),
    #[error("the target is of all of an epoch's local steps, so it must be at least {0} samples")]
    TargetUnderLocalSteps(u64),
    #[error("a `trellis`, `factored` or `fitted` codec is only for a run with Muon")]
    Codec,
    #[error("local steps need two bits or more on the way down: choose a codec such as rot2-2, rot2-4 or int8")]
    CodecUnderLocalSteps,
    #[error("the norm to clip to must be a finite number above 0")]
    ClipNorm,
    #[error("checkpoints must be at least 1 epoch apart")]
    CheckpointEvery,
    #[error("a batch must have between 1 and {0} rows")]
    BatchSize(u64),
    #[error("the tolerance must be a share above 0 and up to 1, such as 0.05 for 5%")]
    LossTolerance,
    #[error("this run has no job, so its volunteers run programs of their own: send them the new one")]
    NoJob,
    #[error("only a run with `shards` under [job] can have other data, and {} more data sets at most", MAX_DATA_SETS - 1)]
    Data,
    #[error("data cannot be added to an open run, which deals strangers the rows of its first data set only")]
    DataForStrangers,
}

impl Change {
    /// Checks that a run with this charter can take it. No other change alters that, so any mix of sound ones is sound.
    pub fn check(self, charter: &Charter) -> Result<(), AmendmentError> {
        let fewest_rows = if charter.is_open() { Charter::fewest_dealt_rows } else { Charter::fewest_rows };
        let most_samples = charter.rows.map_or(u64::MAX, |rows| rows / fewest_rows(Samples(1)));
        let most_samples = most_samples.min(Charter::MAX_TARGET.0);
        let fewest_samples = charter.model.local_steps().map_or(1, |local| local.fewest_samples());
        let most_rows = Charter::largest_batch(charter.original().target, charter.rows);
        let is_rate = |rate: f64| (0.0..f64::INFINITY).contains(&rate);
        let has_shards = charter.clauses.preshuffled && charter.rows.is_some_and(|rows| rows <= MAX_ROWS);
        let (is_sound, error) = match self {
            Self::PeakRate(rate) => (rate > 0.0 && charter.model.bears_rate(rate), AmendmentError::Rate),
            Self::Curve { decay, .. } => (decay.is_valid(), AmendmentError::Curve),
            Self::Target(target) if (1..fewest_samples).contains(&target.0) => {
                (false, AmendmentError::TargetUnderLocalSteps(fewest_samples))
            }
            Self::Target(target) => ((1..=most_samples).contains(&target.0), AmendmentError::Target(most_samples)),
            Self::Codec(codec) if charter.model.local_steps().is_some() => {
                (LocalSteps::bears(codec), AmendmentError::CodecUnderLocalSteps)
            }
            Self::Codec(Codec::Fitted { .. }) => (charter.model.steps_at_owners(), AmendmentError::Codec),
            Self::ClipNorm(Some(norm)) => (norm > 0.0 && norm.is_finite(), AmendmentError::ClipNorm),
            Self::CheckpointEvery(epochs) => (epochs > 0, AmendmentError::CheckpointEvery),
            Self::DecaySteps(steps) => (steps > 0, AmendmentError::Curve),
            Self::FinalRate(rate) => (is_rate(rate), AmendmentError::Curve),
            Self::CoolDown { steps, final_rate } => (steps > 0 && is_rate(final_rate), AmendmentError::Curve),
            Self::BatchSize(Some(rows)) => ((1..=most_rows).contains(&rows), AmendmentError::BatchSize(most_rows)),
            Self::LossTolerance(Some(share)) => (share > 0.0 && share <= 1.0, AmendmentError::LossTolerance),
            Self::Job(_) => (charter.clauses.job.is_some(), AmendmentError::NoJob),
            // A stranger's whole contribution would be refused once it had used up its lease of any one data set.
            Self::Data(_) if charter.is_open() => (false, AmendmentError::DataForStrangers),
            Self::Data(AddedData { set, rows, .. }) => {
                let fits = (1..MAX_DATA_SETS).contains(&set.into()) && (1..=MAX_ROWS).contains(&rows);
                (has_shards && fits, AmendmentError::Data)
            }
            Self::Mix(_) => (has_shards, AmendmentError::Data),
            Self::BatchSize(None) | Self::LossTolerance(None) => return Ok(()),
            Self::WarmupSteps(_) | Self::StableSteps(_) | Self::Shape(_) | Self::Withdraw(_) => return Ok(()),
            Self::Codec(_) | Self::ClipNorm(None) | Self::Halt(_) | Self::Version(_) => return Ok(()),
        };
        is_sound.then_some(()).ok_or(error)
    }

    /// The first protocol version whose peers can read it.
    pub fn first_version(self) -> u32 {
        use Change::*;
        match self {
            Codec(codec) if matches!(codec.format(Stage::Contribution), Format::Trellis(_)) => 3003,
            PeakRate(_) | Curve { .. } | Target(_) | Codec(_) | ClipNorm(_) | CheckpointEvery(_) => 3000,
            Halt(_) | Version(_) => 3000,
            WarmupSteps(_) | StableSteps(_) | Shape(_) | DecaySteps(_) | FinalRate(_) => 3001,
            CoolDown { .. } | Withdraw(_) => 3001,
            BatchSize(_) | LossTolerance(_) | Job(_) | Data(_) | Mix(_) => 3003,
        }
    }

    /// The digest of the [text](super::JobText) that it names.
    pub fn text(self) -> Option<Hash> {
        match self {
            Self::Job(digest) => digest,
            Self::Data(added) => Some(added.sources),
            _ => None,
        }
    }

    /// Whether both are of one setting.
    pub fn is_like(self, other: Self) -> bool {
        match (self, other) {
            (Self::Data(one), Self::Data(other)) => one.set == other.set,
            _ => discriminant(&self) == discriminant(&other),
        }
    }

    /// Whether it is of the schedule's course, as opposed to its peak or another setting.
    pub fn is_of_curve(self) -> bool {
        use Change::*;
        matches!(
            self,
            Curve { .. } | WarmupSteps(_) | StableSteps(_) | Shape(_) | DecaySteps(_) | FinalRate(_) | CoolDown { .. }
        )
    }
}

/// All that the organiser had signed at some time, in the order of signing. The empty list needs no signature.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Amendments {
    #[serde(deserialize_with = "bounded::list::<MAX_AMENDMENTS, _, _, _>")]
    list: Arc<[Amendment]>,
    signature: Signature,
}

impl Amendments {
    /// A list with the organiser's signature on its [`digest`](Self::digest).
    pub fn new(list: &[Amendment], signature: Signature) -> Self {
        Self { list: list.into(), signature }
    }

    /// What the organiser of the run with this id signs.
    pub fn digest(run: Hash, list: &[Amendment]) -> Hash {
        Hash::of_value("amendments", &(run, list))
    }

    /// Oldest first.
    pub fn list(&self) -> &[Amendment] {
        &self.list
    }

    /// The oldest format of a folder that can hold it.
    pub fn folder_format(&self) -> u32 {
        match self.list.iter().map(|it| it.change.first_version()).max() {
            Some(3003..) => 8,
            Some(3001..) => 6,
            _ => 5,
        }
    }

    /// The digests of the job's texts that are in force at an `epoch`, or will be later.
    pub fn jobs_from(&self, epoch: Epoch) -> Vec<Hash> {
        let mut changes = Vec::<Change>::new();
        for at in Amendment::in_order(&self.list, |_| true) {
            if let Amendment { from, change: change @ (Change::Job(_) | Change::Data(_)) } = self.list[at] {
                changes.retain(|earlier| from > epoch || !earlier.is_like(change));
                changes.push(change);
            }
        }
        changes.into_iter().filter_map(Change::text).collect()
    }

    /// Whether it has all of `earlier`, and so was signed with those in mind.
    pub fn includes(&self, earlier: &Self) -> bool {
        self.list.starts_with(&earlier.list)
    }

    /// Checks that `organiser` has signed it for this run, and that the run can take each change.
    pub fn check(&self, charter: &Charter, organiser: &PeerKey, verifier: &dyn Verifier) -> Result<(), AmendmentError> {
        let is_signed = || verifier.verify(organiser, &Self::digest(charter.id(), &self.list), &self.signature);
        (*self == Self::default() || is_signed()).then_some(()).ok_or(AmendmentError::Unsigned)?;
        charter.admits(&self.list)
    }

    fn hash(&self) -> Hash {
        Hash::of_value("signed amendments", self)
    }
}

/// By their bytes, since unchecked ones may hold a NaN.
impl PartialEq for Amendments {
    fn eq(&self, other: &Self) -> bool {
        (self.signature, self.list.len()) == (other.signature, other.list.len())
            && (self.list.is_empty() || Self::hash(self) == Self::hash(other))
    }
}

impl Eq for Amendments {}

impl std::hash::Hash for Amendments {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        std::hash::Hash::hash(&self.signature, state);
    }
}

/// What only an amended charter has. Such a charter is worked out from a seal, and is never stored or sent.
#[derive(Clone, Debug, PartialEq)]
pub struct Amended {
    original: Arc<Charter>,
    version: u32,
}

impl Charter {
    /// Checks that the run can take all of these.
    pub fn admits(&self, amendments: &[Amendment]) -> Result<(), AmendmentError> {
        (amendments.len() <= MAX_AMENDMENTS).then_some(()).ok_or(AmendmentError::TooMany)?;
        amendments.iter().try_for_each(|amendment| amendment.change.check(self))
    }

    /// The charter as the organiser first signed it.
    pub fn original(&self) -> &Self {
        self.clauses.amended.as_ref().map_or(self, |amended| &amended.original)
    }

    /// The highest [`Change::Version`] that is in force, or else the version with which the run began. A release keeps to the
    /// behaviour of the one before it until this is its own version.
    pub fn version(&self) -> u32 {
        self.clauses.amended.as_ref().map_or(self.clauses.version, |amended| amended.version)
    }

    /// Whether every peer of the run knows the messages and rules that version 3003 added.
    pub fn speaks_3003(&self) -> bool {
        self.version() >= 3003
    }

    /// The same for version 3004.
    pub fn speaks_3004(&self) -> bool {
        self.version() >= 3004
    }

    /// The original with these settings for step `number`. Those `before` were in force for the step before.
    pub(crate) fn amended(self: &Arc<Self>, settings: Settings, number: u64, before: Settings) -> Arc<Self> {
        let original = self.clauses.amended.as_ref().map_or(self, |amended| &amended.original).clone();
        if settings == Settings::of(&original) && before.schedule == settings.schedule {
            return original;
        }
        let Settings { schedule, target, codec, clip_norm, checkpoint_every, version, .. } = settings;
        let mut charter = Self { target, codec, checkpoint_every, ..Self::clone(&original) };
        charter.model = charter.model.rescheduled(before.schedule, number, schedule);
        (charter.clauses.clip_norm, charter.clauses.amended) = (clip_norm, Some(Amended { original, version }));
        (charter.clauses.batch_size, charter.clauses.loss_tolerance) = (settings.batch_size, settings.loss_tolerance);
        Arc::new(charter)
    }
}
