//! How a contribution is encoded and summed: its format, its seed, and how much less a noisy one counts.

use swarmstep_tensor::{Bits, Chunk, Codec, Coded, Format, Hash, Rest, Size, Stage};

use super::Charter;
use crate::types::ids::Epoch;
use crate::types::payload::Payload;
use crate::types::weight::Weight;

/// All that a contribution's bytes depend on, beside its values and the run's codec.
#[derive(Clone, Copy, Debug)]
pub struct Encoding {
    /// The contribution's tag.
    pub epoch: Epoch,
    /// The lowest of its sample ids, which no other contribution to its epoch has.
    pub first_sample: u64,
    /// See [`Contribution::format`](crate::Contribution::format).
    pub format: Option<Format>,
    /// Whether it has a rotation of its own even if it names no format, as [`Charter::notes_noise`] needs.
    pub rotates_apart: bool,
}

impl Encoding {
    /// Encodes chunk `index` of a weighted sum of gradients. `codec` is [that chunk's](Charter::codec_of).
    pub fn encode(self, codec: Codec, index: u32, chunk: &Chunk, row_starts: &[u32]) -> Coded {
        if self.format.is_none() && !self.rotates_apart {
            return codec.encode(chunk, row_starts, Hash::of_value("codec seed", &(self.epoch, index)).prefix());
        }
        // Under one rotation, gradients that agree would have errors that agree too.
        let seed = Hash::of_value("own codec seed", &(self.epoch, self.first_sample, index)).prefix();
        let Some(format) = self.format else { return codec.encode(chunk, row_starts, seed) };
        let written = if codec == Codec::F32 { Format::F32 } else { format };
        Coded::encode_divided(written, chunk, format.discount(), row_starts, seed)
    }
}

impl Charter {
    /// Whether group sums say how much of the codec's noise is in them, so that keepers clip by the gradient's own norm.
    pub fn notes_noise(&self) -> bool {
        self.speaks_3002()
            && self.model.steps_at_owners()
            && self.update_clip_norm().is_some()
            && self.codec.format(Stage::GroupSum).rotates()
    }

    /// Adds the parts of chunk `index`, divides by `divisor`, and encodes the result for the stage `to`.
    pub fn sum(&self, index: u32, parts: &[Coded], divisor: Option<Weight>, to: Stage) -> Coded {
        let (codec, row_starts) = (self.codec_of(index), self.model.row_starts(index));
        match to == Stage::GroupSum && self.notes_noise() && codec.format(to).rotates() {
            true => Coded::sum_noting_noise(codec.format(to), parts, &row_starts),
            false => codec.sum(parts, &row_starts, divisor.map(Weight::divisor), to),
        }
    }

    /// The formats of which a contribution must name one, finest first. There are none if the codec leaves no choice.
    pub fn upload_formats(&self) -> impl Iterator<Item = Format> + Clone {
        let has_choice = matches!(self.codec, Codec::Fitted { .. });
        self.codec.uploads().filter(move |_| has_choice)
    }

    /// Finer formats than those, for a contribution with so many of the samples that its noise would dominate the mean.
    /// The finest comes first. A codec that names its finest format has none.
    pub(crate) fn formats_for_many_samples(&self) -> impl Iterator<Item = Format> {
        let formats: &[Format] = match self.codec {
            Codec::FITTED => &[Format::Rot(Bits::Two)],
            Codec::FACTORED => &[Format::Factored(Rest::Rot(Bits::Two))],
            Codec::TRELLIS => &[Format::Trellis(Size::B220), Format::Trellis(Size::B160)],
            _ => &[],
        };
        formats.iter().copied()
    }

    /// The format of a contribution that names this one, or none.
    pub fn upload_format(&self, named: Option<Format>) -> Format {
        named.unwrap_or(self.codec.format(Stage::Contribution))
    }

    /// The size of such a contribution.
    pub fn upload_bytes(&self, named: Option<Format>) -> u64 {
        self.model.coded_bytes(named.map_or(self.codec, |finest| Codec::Fitted { finest }), Stage::Contribution)
    }

    /// Whether a chunk can be part `index` of an input at `stage` that names this format, or none.
    pub(crate) fn fits_input(&self, stage: Stage, named: Option<Format>, index: u32, chunk: &Payload) -> bool {
        let mut allowed =
            self.upload_formats().chain(self.formats_for_many_samples()).filter(|_| stage == Stage::Contribution);
        let Some(named) = named else { return allowed.next().is_none() && self.fits(stage, index, chunk) };
        allowed.any(|format| format == named)
            && chunk.format() == if self.model.holds_buffers(index) { Format::F32 } else { named }
            && chunk.value_count() == self.model.gradient_chunk_len(index)
    }

    /// How many of an update's chunks are as large as one of a group's sum. A keeper's step is coded far smaller.
    pub(crate) fn update_chunks_per_sum_chunk(&self) -> usize {
        (self.chunk_bytes(Stage::GroupSum) / self.chunk_bytes(Stage::Update)).max(1) as usize
    }

    /// The upload by which a round's patience is measured: the largest contribution, unless a group's sum is far larger.
    pub(crate) fn patience_bytes(&self) -> u64 {
        self.bytes(Stage::Contribution).max(self.bytes(Stage::GroupSum) / 4)
    }
}
