//! A chunk as it travels.

use std::borrow::Cow;
use std::fmt;
use std::sync::{Arc, OnceLock};

use fearless_simd::dispatch;

use super::block::{BLOCK_LEN, Block};
use super::factors::{self, LowRank};
use super::format::{Format, Stage};
use super::gains;
use super::level::level;
use super::noise::draw;
use super::packed::{Fit, Packed, Packer};
use super::total::{Term, Total};
use super::trellis::{self, Trellis};
use crate::chunk::ChunkBuffer;
use crate::scratch::Scratch;
use crate::{Chunk, Hash};

/// An immutable chunk in some [`Format`]. Clones share the bytes, the hash and the peak.
#[derive(Clone)]
pub struct Coded(Contents);

#[derive(Clone)]
enum Contents {
    Plain(Chunk),
    Packed(Arc<Shared>),
}

struct Shared {
    /// Never `F32`.
    format: Format,
    value_count: usize,
    /// `format.bytes(value_count)` of them, and then the gains.
    bytes: Vec<u8>,
    hash: OnceLock<Hash>,
    peak: OnceLock<f32>,
}

/// Bytes that are too many or too few for their format and number of values.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{bytes} bytes are not {value_count} values in the format {format:?}")]
pub struct WrongLength {
    format: Format,
    value_count: usize,
    bytes: usize,
}

impl Shared {
    fn sections(&self) -> Packed<'_> {
        Packed::new(self.format, self.value_count, &self.bytes)
    }

    fn is_trellis(&self) -> bool {
        matches!(self.format, Format::Trellis(_))
    }

    /// Only for a trellis format. `None` if its values are not finite.
    fn trellis(&self) -> Option<Trellis<'_>> {
        Trellis::read(&self.bytes, self.format.bytes(self.value_count), self.value_count)
    }

    fn peak(&self) -> f32 {
        match self.is_trellis() {
            true => self.trellis().map_or(f32::INFINITY, |trellis| trellis.peak()),
            false => self.sections().peak() + self.low_rank_peak(),
        }
    }

    fn low_rank_peak(&self) -> f32 {
        LowRank::of(self.sections(), self.value_count).map_or(0.0, |low_rank| low_rank.peak())
    }
}

impl Coded {
    /// Copies untrusted bytes. Only their length can be wrong; whether the values are sane, [`peak`](Self::peak) says.
    pub fn from_bytes(format: Format, value_count: usize, bytes: &[u8]) -> Result<Self, WrongLength> {
        // No format has less than a byte a block. Asking that first keeps a huge count from overflowing.
        let gain_bytes =
            (value_count / BLOCK_LEN <= bytes.len()).then(|| bytes.len().checked_sub(format.bytes(value_count)));
        let gain_bytes = gain_bytes.flatten().ok_or(WrongLength { format, value_count, bytes: bytes.len() })?;
        let mut buffer = CodedBuffer::new(format, value_count, gain_bytes)?;
        buffer.bytes_mut().copy_from_slice(bytes);
        Ok(buffer.finish())
    }

    fn packed(format: Format, value_count: usize, bytes: Vec<u8>) -> Self {
        let shared = Shared { format, value_count, bytes, hash: OnceLock::new(), peak: OnceLock::new() };
        Self(Contents::Packed(Arc::new(shared)))
    }

    fn pack(total: Total, format: Format, fit: Fit, row_starts: &[u32], seed: u64) -> Self {
        let value_count = total.value_count;
        if let Format::Trellis(_) = format {
            let blocks = total.into_blocks();
            let values = &blocks.as_flattened()[..value_count];
            let bytes = trellis::encode(values, 1.0, row_starts, format.bytes(value_count), fit, seed);
            return Self::packed(format, value_count, bytes);
        }
        // The other formats do not ask where tensors end.
        let row_starts = &Vec::from_iter(row_starts.chunk_by(u32::eq).map(|same| same[0]));
        let mut bytes = vec![0; format.bytes(value_count)];
        let (blocks, section) = bytes.split_at_mut(format.of_blocks().bytes(value_count));
        let mut packer = Packer::new(format.of_blocks(), fit, value_count, seed, blocks);
        let mut gains = gains::Writer::new(format, row_starts);
        let mut write = |first_block: usize, blocks: &mut [Block]| {
            dispatch!(level(), simd => for (index, block) in (first_block..).zip(blocks) {
                gains.level(simd, index, block, BLOCK_LEN.min(value_count - index * BLOCK_LEN));
                packer.write_block(simd, index, block);
            })
        };
        if section.is_empty() {
            total.for_each_tile(write);
        } else {
            let mut rest = total.into_blocks();
            factors::take_out(&mut rest.as_flattened_mut()[..value_count], row_starts, seed, section);
            write(0, &mut rest);
        }
        bytes.reserve_exact(gains.bytes.len());
        bytes.extend(gains.bytes);
        Self::packed(format, value_count, bytes)
    }

    /// Encodes a chunk without bias: over all seeds, its errors cancel.
    ///
    /// Zeros stay zero. A small row is kept free of its neighbours' noise if [`row_starts`](crate::Model::row_starts)
    /// says where it is.
    pub fn encode(format: Format, chunk: &Chunk, row_starts: &[u32], seed: u64) -> Self {
        Self::fit(format, Fit::Unbiased, chunk, None, row_starts, seed)
    }

    /// The same for the chunk's values over `divisor`.
    pub fn encode_divided(format: Format, chunk: &Chunk, divisor: f32, row_starts: &[u32], seed: u64) -> Self {
        Self::fit(format, Fit::Unbiased, chunk, Some(divisor), row_starts, seed)
    }

    /// Encodes a chunk with the least squared error, for a sender that adds the error to what it sends next.
    ///
    /// A rotating format then shrinks the values. Unbiased, one below a bit would leave more error than it was given.
    pub fn nearest(format: Format, chunk: &Chunk, row_starts: &[u32], seed: u64) -> Self {
        Self::fit(format, Fit::Nearest, chunk, None, row_starts, seed)
    }

    fn fit(format: Format, fit: Fit, chunk: &Chunk, divide_by: Option<f32>, row_starts: &[u32], seed: u64) -> Self {
        if format == Format::F32 {
            return divide_by
                .map_or_else(|| chunk.clone(), |_| crate::sum(std::slice::from_ref(chunk), divide_by))
                .into();
        }
        // Scrambled, because callers' seeds may follow a pattern.
        let (seed, size) = (draw(seed, 0), format.bytes(chunk.len()));
        if let Format::Trellis(_) = format {
            let bytes = trellis::encode(chunk.values(), divide_by.unwrap_or(1.0), row_starts, size, fit, seed);
            return Self::packed(format, chunk.len(), bytes);
        }
        Self::pack(Total::new([Term::Plain(chunk.values())], chunk.len(), divide_by), format, fit, row_starts, seed)
    }

    pub(super) fn sum(format: Format, parts: &[Self], row_starts: &[u32], divide_by: Option<f32>, to: Stage) -> Self {
        let first = &parts[0];
        if format == Format::F32 {
            return crate::sum(&parts.iter().map(Self::decode).collect::<Vec<_>>(), divide_by).into();
        }
        if parts.len() == 1 && divide_by.is_none() && first.format() == format {
            return first.clone();
        }
        Self::add_up(parts, divide_by, |total| {
            Self::pack(total, format, Fit::Unbiased, row_starts, first.seed_for_sum(to))
        })
    }

    /// Gives `then` the parts' sum. A trellis format's rows come in an order of their own, so those parts are added first.
    fn add_up<T>(parts: &[Self], divide_by: Option<f32>, then: impl FnOnce(Total) -> T) -> T {
        let (value_count, mut terms, mut of_trellises) = (Self::common_len(parts), Vec::new(), None);
        for part in parts {
            match &part.0 {
                Contents::Plain(chunk) => terms.push(Term::Plain(chunk.values())),
                Contents::Packed(shared) if shared.is_trellis() => {
                    let total = of_trellises.get_or_insert_with(|| {
                        let mut zeros = Scratch::new(value_count);
                        zeros.fill(0.0);
                        zeros
                    });
                    match shared.trellis() {
                        Some(trellis) => trellis.add_to(total),
                        None => total.fill(f32::NAN),
                    }
                }
                Contents::Packed(shared) => terms.push(Term::Packed(shared.sections())),
            }
        }
        then(Total::new(terms.into_iter().chain(of_trellises.as_deref().map(Term::Plain)), value_count, divide_by))
    }

    /// That with which it was encoded. `f32` has none.
    fn seed(&self) -> Option<u64> {
        let Contents::Packed(shared) = &self.0 else { return None };
        shared.bytes.first_chunk().copied().map(u64::from_le_bytes)
    }

    /// A sum needs a fresh rotation, since the parts' errors depend on theirs. Groups whose contributions share a seed
    /// arrive at the same one, however many they are.
    fn seed_for_sum(&self, to: Stage) -> u64 {
        self.seed().map_or_else(|| self.hash().prefix(), |seed| draw(!seed, to as u64))
    }

    /// A group's sum in a rotating `format`, which says how much noise its parts had. Any number will do for a seed, so
    /// the lower half of its seed is the Euclidean length of that noise, as an `f32`.
    ///
    /// The parts must have seeds of their own, so that their errors are independent.
    pub fn sum_noting_noise(format: Format, parts: &[Self], row_starts: &[u32]) -> Self {
        let noise = parts.iter().map(Self::own_noise).sum::<f64>().sqrt() as f32;
        let seed = parts[0].seed_for_sum(Stage::GroupSum) << u32::BITS | u64::from(noise.to_bits());
        Self::add_up(parts, None, |total| Self::pack(total, format, Fit::Unbiased, row_starts, seed))
    }

    /// The expected squared error of a [sum that notes its noise](Self::sum_noting_noise), with that of its parts.
    pub fn noted_noise(&self) -> f64 {
        let of_parts = self.seed().map(|seed| f32::from_bits(seed as u32)).filter(|length| length.is_finite());
        self.own_noise() + f64::from(of_parts.unwrap_or(0.0)).powi(2)
    }

    fn own_noise(&self) -> f64 {
        match &self.0 {
            Contents::Plain(_) => 0.0,
            Contents::Packed(shared) if shared.is_trellis() => shared.trellis().map_or(0.0, |trellis| trellis.noise()),
            Contents::Packed(shared) => dispatch!(level(), simd => shared.sections().noise(simd, shared.value_count)),
        }
    }

    /// Adds the parts and divides by `divide_by`, with no rounding but that of `f32`.
    ///
    /// # Panics
    /// If there are no parts or their lengths differ.
    pub fn total(parts: &[Self], divide_by: Option<f32>) -> Chunk {
        let len = Self::common_len(parts);
        let mut values = Vec::with_capacity(len);
        let take = |_, blocks: &mut [Block]| {
            let tile = blocks.as_flattened();
            values.extend_from_slice(&tile[..tile.len().min(len - values.len())]);
        };
        Self::add_up(parts, divide_by, |total| total.for_each_tile(take));
        Chunk::from_values(values)
    }

    fn common_len(parts: &[Self]) -> usize {
        let value_count = parts.first().expect("a sum has at least one part").value_count();
        assert!(parts.iter().all(|part| part.value_count() == value_count), "the parts of a sum have one length");
        value_count
    }

    /// The values. `f32` copies nothing.
    pub fn decode(&self) -> Chunk {
        if let Contents::Plain(chunk) = &self.0 {
            return chunk.clone();
        }
        Self::total(std::slice::from_ref(self), None)
    }

    /// How the values are written.
    pub fn format(&self) -> Format {
        match &self.0 {
            Contents::Plain(_) => Format::F32,
            Contents::Packed(shared) => shared.format,
        }
    }

    /// How many values (not bytes) there are.
    pub fn value_count(&self) -> usize {
        match &self.0 {
            Contents::Plain(chunk) => chunk.len(),
            Contents::Packed(shared) => shared.value_count,
        }
    }

    /// How many of its [`bytes`](Self::bytes) are gains. They come last, after as many as [`Format::bytes`] says.
    pub fn gain_bytes(&self) -> usize {
        match &self.0 {
            Contents::Plain(_) => 0,
            Contents::Packed(shared) => shared.bytes.len() - shared.format.bytes(shared.value_count),
        }
    }

    /// What is sent and stored. The format and the number of values are not in it.
    pub fn bytes(&self) -> Cow<'_, [u8]> {
        match &self.0 {
            Contents::Plain(chunk) => chunk.bytes(),
            Contents::Packed(shared) => Cow::Borrowed(&shared.bytes),
        }
    }

    /// For `f32` the chunk's hash. For the others it covers the format and the number of values too, since the same
    /// bytes can be read in several ways. Computed once.
    pub fn hash(&self) -> Hash {
        match &self.0 {
            Contents::Plain(chunk) => chunk.hash(),
            Contents::Packed(shared) => *shared.hash.get_or_init(|| {
                Hash::of_value("coded", &(shared.format, shared.value_count as u64, Hash::of(&shared.bytes)))
            }),
        }
    }

    /// No decoded magnitude is larger, and it is infinite if any is not finite. Computed once, without decoding.
    ///
    /// It is exact for `f32` and `bf16`, and about 1% above the encoded chunk's peak for `int8`. For the rotating
    /// formats it is 20 (1 bit) to 45 (4 bits) times the root mean square of the largest block, give or take a fifth,
    /// and so in practice less than 64 times the encoded chunk's peak. For "1 of n" it is the Euclidean length of
    /// the longest block. Factors add a bound on their product. Rotating formats call a peak above 2e37 infinite.
    pub fn peak(&self) -> f32 {
        match &self.0 {
            Contents::Plain(chunk) => chunk.peak(),
            Contents::Packed(shared) => *shared.peak.get_or_init(|| shared.peak()),
        }
    }

    /// The decoded values' root mean square is no larger. It needs no decoding, and is tight for a dense "1 of n".
    pub fn rms_bound(&self) -> f32 {
        match &self.0 {
            Contents::Packed(shared) if shared.format.rotates() && !shared.is_trellis() => {
                (shared.sections().energy() / shared.value_count.max(1) as f64).sqrt() as f32 + shared.low_rank_peak()
            }
            _ => self.peak(),
        }
    }

    /// The root of the update that `chunks` make up.
    pub fn root(chunks: &[Self]) -> Hash {
        Hash::root(&chunks.iter().map(Self::hash).collect::<Vec<_>>())
    }
}

impl From<Chunk> for Coded {
    /// As `f32`, without a copy.
    fn from(chunk: Chunk) -> Self {
        Self(Contents::Plain(chunk))
    }
}

impl PartialEq for Coded {
    fn eq(&self, other: &Self) -> bool {
        self.format() == other.format() && self.value_count() == other.value_count() && self.bytes() == other.bytes()
    }
}

impl Eq for Coded {}

impl fmt::Debug for Coded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Coded({} values, {:?}, {:?})", self.value_count(), self.format(), self.hash())
    }
}

/// The memory of a coded chunk to be, for a socket or a file to fill.
pub struct CodedBuffer(Room);

enum Room {
    Plain(ChunkBuffer),
    Packed { format: Format, value_count: usize, bytes: Vec<u8> },
}

impl CodedBuffer {
    /// Room for `value_count` values and their gains, unless those are too long. The caller bounds the values.
    pub fn new(format: Format, value_count: usize, gain_bytes: usize) -> Result<Self, WrongLength> {
        let bytes = format.bytes(value_count).saturating_add(gain_bytes);
        if gain_bytes > format.max_gain_bytes(value_count) {
            return Err(WrongLength { format, value_count, bytes });
        }
        Ok(Self(match format {
            Format::F32 => Room::Plain(ChunkBuffer::new(value_count)),
            _ => Room::Packed { format, value_count, bytes: vec![0; bytes] },
        }))
    }

    /// Where the bytes go.
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        match &mut self.0 {
            Room::Plain(buffer) => buffer.bytes_mut(),
            Room::Packed { bytes, .. } => bytes,
        }
    }

    /// Freezes the buffer, without copying it. Any bytes will do: see [`Coded::from_bytes`].
    pub fn finish(self) -> Coded {
        match self.0 {
            Room::Plain(buffer) => buffer.finish().into(),
            Room::Packed { format, value_count, bytes } => Coded::packed(format, value_count, bytes),
        }
    }
}
