//! Amendments: the changes that the organiser makes to a run's settings while it goes on.
//!
//! The organiser signs the whole list each time, so one signature proves all of it, and a list that is replayed adds nothing.
//! [`Course`](crate::Course) says when each comes into force.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::{Codec, Decay, Hash, Schedule};

use super::Charter;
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
    /// The rest of the schedule. Its steps still count from the run's first.
    Curve {
        /// See [`Schedule::warmup_steps`].
        warmup_steps: u64,
        /// See [`Schedule::decay`].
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
    /// Stops the run, or with `None` lets it go on.
    Halt(Option<Halt>),
    /// The [`VERSION`](crate::VERSION) that every peer must have. What that version does differently begins here.
    Version(u32),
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
    /// The changes of some amendments, given in the order of signing, in the order in which they apply.
    pub(crate) fn in_order(amendments: impl IntoIterator<Item = Self>) -> impl Iterator<Item = Change> {
        let mut amendments = Vec::from_iter(amendments);
        amendments.sort_by_key(|amendment| amendment.from);
        amendments.into_iter().map(|amendment| amendment.change)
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
    #[error("the target must be between 1 and {0} samples, which is a quarter of the rows if the run names those")]
    Target(u64),
    #[error("a `factored` or `fitted` codec is only for a run with Muon")]
    Codec,
    #[error("the norm to clip to must be a finite number above 0")]
    ClipNorm,
    #[error("checkpoints must be at least 1 epoch apart")]
    CheckpointEvery,
}

impl Change {
    /// Checks that a run with this charter can take it. No other change alters that, so any mix of sound ones is sound.
    pub fn check(self, charter: &Charter) -> Result<(), AmendmentError> {
        let most_samples = charter.rows.map_or(u64::MAX, |rows| rows / Charter::fewest_rows(Samples(1)));
        let most_samples = most_samples.min(Charter::MAX_TARGET.0);
        let (is_sound, error) = match self {
            Self::PeakRate(rate) => (rate > 0.0 && charter.model.bears_rate(rate), AmendmentError::Rate),
            Self::Curve { decay, .. } => (decay.is_valid(), AmendmentError::Curve),
            Self::Target(target) => ((1..=most_samples).contains(&target.0), AmendmentError::Target(most_samples)),
            Self::Codec(Codec::Fitted { .. }) => (charter.model.steps_at_owners(), AmendmentError::Codec),
            Self::ClipNorm(Some(norm)) => (norm > 0.0 && norm.is_finite(), AmendmentError::ClipNorm),
            Self::CheckpointEvery(epochs) => (epochs > 0, AmendmentError::CheckpointEvery),
            Self::Codec(_) | Self::ClipNorm(None) | Self::Halt(_) | Self::Version(_) => return Ok(()),
        };
        is_sound.then_some(()).ok_or(error)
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

    /// Whether every peer of the run knows the messages and rules that version 3001 added.
    pub fn speaks_3001(&self) -> bool {
        self.version() >= 3001
    }

    /// The original with these settings for step `number`. Those `before` were in force for the step before.
    pub(crate) fn amended(self: &Arc<Self>, settings: Settings, number: u64, before: Settings) -> Arc<Self> {
        let original = self.clauses.amended.as_ref().map_or(self, |amended| &amended.original).clone();
        if settings == Settings::of(&original) && before.schedule == settings.schedule {
            return original;
        }
        let Settings { schedule, target, codec, clip_norm, checkpoint_every, version, halt: _ } = settings;
        let mut charter = Self { target, codec, checkpoint_every, ..Self::clone(&original) };
        charter.model = charter.model.rescheduled(before.schedule, number, schedule);
        (charter.clauses.clip_norm, charter.clauses.amended) = (clip_norm, Some(Amended { original, version }));
        Arc::new(charter)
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
}

impl Settings {
    /// Those with which the run began.
    pub fn of(charter: &Charter) -> Self {
        let &Charter { ref model, target, codec, checkpoint_every, ref clauses, .. } = charter.original();
        let (schedule, clip_norm) = (*model.schedule(), clauses.clip_norm);
        Self { schedule, target, codec, clip_norm, checkpoint_every, halt: None, version: clauses.version }
    }

    /// The settings once these amendments, in the order of signing, are in force.
    pub fn under(charter: &Charter, amendments: impl IntoIterator<Item = Amendment>) -> Self {
        Amendment::in_order(amendments).fold(Self::of(charter), Self::with)
    }

    /// Each of them, as the change that would set it.
    pub fn values(self) -> [Change; 8] {
        let Schedule { peak_rate, warmup_steps, decay } = self.schedule;
        [
            Change::PeakRate(peak_rate),
            Change::Curve { warmup_steps, decay },
            Change::Target(self.target),
            Change::Codec(self.codec),
            Change::ClipNorm(self.clip_norm),
            Change::CheckpointEvery(self.checkpoint_every),
            Change::Halt(self.halt),
            Change::Version(self.version),
        ]
    }

    /// The same after one change.
    pub fn with(mut self, change: Change) -> Self {
        match change {
            Change::PeakRate(rate) => self.schedule.peak_rate = rate,
            Change::Curve { warmup_steps, decay } => self.schedule = Schedule { warmup_steps, decay, ..self.schedule },
            Change::Target(target) => self.target = target,
            Change::Codec(codec) => self.codec = codec,
            Change::ClipNorm(norm) => self.clip_norm = norm,
            Change::CheckpointEvery(epochs) => self.checkpoint_every = epochs,
            Change::Halt(halt) => self.halt = halt,
            Change::Version(version) => self.version = self.version.max(version),
        }
        self
    }

    /// Why a run with these settings takes no further step after `closed` of them, if it does not.
    pub fn halt_after(&self, charter: &Charter, closed: u64) -> Option<Halt> {
        let steps = closed.saturating_add(charter.model.steps_before().schedule);
        self.halt.max(self.schedule.last_step().is_some_and(|last| steps >= last).then_some(Halt::Ended))
    }
}
