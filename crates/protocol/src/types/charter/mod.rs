//! The rules of a run, which every peer must share.

mod amendments;
mod clauses;
mod job_text;
pub(crate) mod mixture;
mod settings;
pub(crate) mod uploads;

use std::fmt;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::{Codec, Format, Hash, Model, Shard, Stage};

pub use self::amendments::{Amended, Amendment, AmendmentError, Amendments, Change, Halt, MAX_AMENDMENTS};
pub use self::clauses::Clauses;
pub use self::job_text::JobText;
pub use self::mixture::{AddedData, MAX_DATA_SETS, Mixture, Weights};
pub use self::settings::{Settings, Shape};
use super::ids::{PeerKey, Samples};
use super::payload::{Manifest, Payload};
use super::weight::Amount;

/// A state of this size is too large to have two of.
const LARGE_STATE_BYTES: u64 = 512_000_000;
/// A larger state takes minutes on any home link. Somebody is then always fetching it, and no seal waits for them.
const AWAITED_STATE_BYTES: u64 = 1_000_000_000;
/// A download loses its unfinished bands at every seal, so they must be small.
const MAX_BAND_CHUNKS: usize = 16;
/// After so many updates a holder stores the state anew, which bounds the disk that they take and the time to replay them.
const JOURNAL_UPDATES: u64 = 16;
/// Owners' steps are so small that states would be nearly all that is written, so a journal holds up to this many.
const JOURNAL_STEPS: u64 = 128;
/// But only while they take no more than this.
const JOURNAL_STEP_BYTES: u64 = 3_000_000_000;
/// A batch may have so many times the target, or the first target, and so many samples in any case.
const TARGETS_IN_A_BATCH: u64 = 4;
const SAMPLES_ALWAYS_ALLOWED: u64 = 1024;
/// A sum of values that are each within a limit may round to this many times their limits.
const ROUNDING: f32 = 1.01;

/// How old a state a gradient may be computed on.
///
/// The default here is the only one: an organiser's file and the lab's scenarios both fall back on it.
/// journal/staleness.md says how it was chosen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Staleness {
    /// Only the newest: exactly large-batch training, and machines idle while they average.
    Zero,
    /// The newest or the one before it, so that computing overlaps averaging.
    #[default]
    One,
}

impl Staleness {
    /// How many epochs old that is.
    pub fn epochs(self) -> u8 {
        u8::from(self == Self::One)
    }
}

/// Everything that defines a run. [Amendments](Amendment) change some of it: [`Seal::charter`](crate::Proposal::charter) gives
/// the one that is in force.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Charter {
    /// The run's name, for people.
    pub name: String,
    /// The parameters, their optimizers and the schedule.
    pub model: Model,
    /// The chunks of the state at epoch 0.
    pub initial_state: Manifest,
    /// No epoch closes with fewer distinct samples than this.
    pub target: Samples,
    /// How many rows the data set has, if it has an end. At least [`fewest_rows`](Self::fewest_rows).
    pub rows: Option<u64>,
    /// How old a state a gradient may be computed on.
    pub staleness: Staleness,
    /// Every so many closed epochs, the state becomes a checkpoint.
    pub checkpoint_every: u64,
    /// A contribution is refused if any coordinate's weighted mean is larger than this, or not finite.
    pub gradient_limit: f32,
    /// How contributions, group sums and updates travel. States are always `f32`.
    pub codec: Codec,
    /// The peer that votes alone on the first anchor. It begins with [`VoteFile::founders`](crate::VoteFile::founders).
    pub founder: PeerKey,
    /// Whether a peer that starts and finds no quorum may train after a minute all the same, unconfirmed.
    // Off by default. The field of this name in crates/organiser/src/recipe/mod.rs says why, and when to turn it on.
    pub go_on_alone: bool,
    /// The optional rules. They are left out of the encoding if there are none, so this must stay the last field, and
    /// a charter the last of whatever it is encoded in.
    #[serde(skip_serializing_if = "Clauses::are_default", deserialize_with = "Clauses::if_present")]
    pub clauses: Clauses,
}

/// Short, since traces print one with each job.
impl fmt::Debug for Charter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, target, codec, .. } = self;
        write!(f, "{name:?} ({:.8}; {} samples in {codec})", self.id(), target.0)
    }
}

impl Charter {
    /// The largest target.
    pub const MAX_TARGET: Samples = Samples(u32::MAX as u64);

    /// The run's id.
    pub fn id(&self) -> Hash {
        Hash::of_value("charter", self.original())
    }

    /// Whether the run [takes strangers](Clauses::open).
    pub fn is_open(&self) -> bool {
        self.clauses.open
    }

    /// The oldest format of a folder that can hold this charter.
    pub fn folder_format(&self) -> u32 {
        if self.clauses.version >= 3003 {
            8
        } else if self.clauses.version >= 3002 {
            7
        } else if self.clauses.version > 0 {
            6
        } else if self.needs_format_5() {
            5
        } else {
            3
        }
    }

    fn needs_format_5(&self) -> bool {
        self.clauses.need_format_5()
            || self.upload_formats().next().is_some()
            || self.model.averaged().next().is_some()
            || self.model.steps_at_owners()
    }

    /// The size of the smallest data set in which an epoch of `target` samples can be given distinct rows. Peers
    /// differ in speed and aim a little over, so each needs room to spare.
    pub fn fewest_rows(target: Samples) -> u64 {
        target.0.saturating_mul(4)
    }

    /// The size from which the seals lease its rows, which an open run needs. A smaller one is shared out in lanes.
    pub fn fewest_dealt_rows(target: Samples) -> u64 {
        target.0.saturating_mul(16)
    }

    /// The most rows that a batch can have, in a run that begins with this target and has so many `rows`.
    pub fn largest_batch(target: Samples, rows: Option<u64>) -> u64 {
        target.0.saturating_mul(TARGETS_IN_A_BATCH).max(SAMPLES_ALWAYS_ALLOWED).min(rows.unwrap_or(u64::MAX))
    }

    /// The largest magnitude that a weighted sum of gradients may have. Samples beyond those that a sound
    /// contribution can have add nothing to it.
    pub fn limit_for(&self, amount: Amount) -> f32 {
        let believed = (self.believed_samples() as f64 / amount.samples.0.max(1) as f64).min(1.0);
        (self.mean_limit() * (amount.weight().get() * believed) as f32).min(f32::MAX)
    }

    /// An accumulator takes batches until it has the target, and the last may be as large as the Python package allows.
    fn believed_samples(&self) -> u64 {
        if !self.speaks_3002() {
            return TARGETS_IN_A_BATCH * self.target.0;
        }
        self.target.0 + (TARGETS_IN_A_BATCH * self.target.max(self.original().target).0).max(SAMPLES_ALWAYS_ALLOWED)
    }

    /// The gradient limit with room for rounding. An accumulator is made by at most one addition for each sample of the target.
    fn mean_limit(&self) -> f32 {
        self.gradient_limit * (ROUNDING + self.target.0 as f32 * f32::EPSILON)
    }

    /// The largest [peak](crate::Contents::peak) of a sound chunk at `stage`, if it sums this amount. Whatever is summed
    /// from sound chunks is sound at the next stage, so an unsound chunk is the fault of the peer that made it.
    pub(crate) fn peak_limit(&self, stage: Stage, amount: Amount) -> f32 {
        let slack = |stage| match stage {
            Stage::Contribution => self.codec.uploads().map(Format::peak_slack).fold(0.0, f32::max),
            _ => self.codec.format(stage).peak_slack(),
        };
        let in_group_sum = self.mean_limit() * slack(Stage::Contribution) * ROUNDING * slack(Stage::GroupSum);
        // Whatever the charter allows, a sum of as many parts as there can be is still finite.
        match stage {
            Stage::Contribution => (self.limit_for(amount) * slack(stage)).min(1e30),
            Stage::GroupSum => (in_group_sum * amount.weight().get() as f32).min(1e35),
            Stage::Update => (in_group_sum * ROUNDING * slack(stage)).min(f32::MAX),
        }
    }

    /// The chunks of the whole update `number` that are malformed, not finite or over the limit.
    pub(crate) fn unsound_chunks(&self, update: &[Payload], number: u64) -> impl Iterator<Item = u32> {
        let limit = self.peak_limit(Stage::Update, Amount::default());
        let step_limits = match self.model.steps_at_owners() {
            true => self.model.step_peak_limits(number, self.codec.format(Stage::Update)),
            false => Vec::new(),
        };
        let is_sound = move |index: u32, chunk: &Payload| {
            // Averaged buffers are a mean in every run.
            let limit = step_limits.get(index as usize).copied().filter(|it| it.is_finite()).unwrap_or(limit);
            self.fits(Stage::Update, index, chunk) && chunk.peak() <= limit
        };
        (0..).zip(update).filter(move |&(index, chunk)| !is_sound(index, chunk)).map(|(index, _)| index)
    }

    /// The norm to which an epoch's mean is clipped. Under local steps the trainers clip their gradients instead.
    pub fn update_clip_norm(&self) -> Option<f64> {
        self.clauses.clip_norm.filter(|_| self.model.local_steps().is_none())
    }

    /// How chunk `index` of a gradient travels. Averaged buffers travel exactly: they differ widely in scale, so a
    /// codec's noise would swamp the small ones.
    pub fn codec_of(&self, index: u32) -> Codec {
        if self.model.holds_buffers(index) { Codec::F32 } else { self.codec }
    }

    /// Whether a chunk has the format and the length of chunk `index` at `stage`.
    pub(crate) fn fits(&self, stage: Stage, index: u32, chunk: &Payload) -> bool {
        chunk.format() == self.codec_of(index).format(stage)
            && chunk.value_count() == self.model.gradient_chunk_len(index)
    }

    /// The model's shards. There are none unless owners run the optimizer, and no upgrade changes them.
    pub fn shards(&self) -> Vec<Shard> {
        let shards = match self.model.steps_at_owners() {
            true if self.original().speaks_3003() => return self.model.shards(),
            true if self.original().speaks_3002() => self.model.shards(),
            true => self.model.shards_cutting_matrices(),
            false => Vec::new(),
        };
        shards.into_iter().map(Shard::without_warmup).collect()
    }

    /// The size of one whole group sum or update as it travels, or of the largest contribution.
    pub fn bytes(&self, stage: Stage) -> u64 {
        self.model.coded_bytes(self.codec, stage)
    }

    /// The size of one of its full chunks.
    pub fn chunk_bytes(&self, stage: Stage) -> u64 {
        self.full_chunk_bytes(self.codec.format(stage))
    }

    /// The size of one gradient or update before it is encoded.
    pub fn gradient_bytes(&self) -> u64 {
        self.model.parameters() * size_of::<f32>() as u64
    }

    /// About the size of one state.
    pub fn state_bytes(&self) -> u64 {
        u64::from(self.model.state_chunks()) * Format::F32.bytes(self.model.longest_chunk_len()) as u64
    }

    /// The most updates that a holder stores after a whole state.
    pub fn longest_journal(&self) -> u64 {
        match self.model.steps_at_owners() {
            true => (JOURNAL_STEP_BYTES / self.bytes(Stage::Update)).clamp(JOURNAL_UPDATES, JOURNAL_STEPS),
            false => JOURNAL_UPDATES,
        }
    }

    /// Whether its peers keep only one state in memory. With wide bands, such as LAMB's, they cannot.
    pub fn is_large(&self) -> bool {
        self.state_bytes() >= LARGE_STATE_BYTES
            && self.model.bands().iter().all(|band| band.gradient().len() <= MAX_BAND_CHUNKS)
    }

    /// Whether seals wait for a peer that is slow to fetch the state. A large one is carried through owners' steps at
    /// next to no cost.
    pub(crate) fn awaits_downloads(&self) -> bool {
        self.state_bytes() <= AWAITED_STATE_BYTES && !(self.model.steps_at_owners() && self.is_large())
    }

    /// Whether a download of the state can end while epochs close: seals wait for it, or it is carried through them.
    pub fn lets_newcomers_catch_up(&self) -> bool {
        self.awaits_downloads() || self.is_large()
    }

    /// How much of one sum's parts an owner keeps in memory beside a large state. The rest goes to the disk.
    /// A state that is only the weights leaves room for more.
    pub fn most_part_bytes(&self) -> u64 {
        self.state_bytes() / if self.model.steps_at_owners() { 4 } else { 16 }
    }

    /// What a chunk counts for in a send queue: a gradient's full chunk, or its own size if that is more.
    pub(crate) fn queued_bytes(&self, chunk: &Payload) -> u64 {
        self.full_chunk_bytes(chunk.format()).max(chunk.bytes())
    }

    /// The size of a gradient's full chunk in some format.
    pub(crate) fn full_chunk_bytes(&self, format: Format) -> u64 {
        format.bytes(self.model.gradient_chunk_len(0)) as u64
    }
}
