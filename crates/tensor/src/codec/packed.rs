//! The bytes of a chunk in any format but `f32`, read and written a block at a time.

use std::ops::Range;

use fearless_simd::Simd;

use super::block::{self, BLOCK_LEN, Block};
use super::format::{Among, Format, SEED_BYTES};
use super::noise::{block_seed, draw};
use super::rotation::{GAIN, rotate};
use super::scale::Scale;
use super::{bf16, eden, gains, int8, one_of};
use crate::chunk;

/// How a rotating format scales the levels `q` that stand for a rotated block `y`.
#[derive(Clone, Copy)]
pub(super) enum Fit {
    /// By `|y|² / <y, q>`, so that errors cancel in a sum.
    Unbiased,
    /// By `<y, q> / |q|²`, which gives the least squared error, and so shrinks the block.
    Nearest,
}

/// Where the codes of block `index` are, in a format whose blocks take whole bytes.
#[inline(always)]
fn place(format: Format, index: usize) -> Range<usize> {
    let bytes = format.code_bits() / 8;
    index * bytes..(index + 1) * bytes
}

/// The bytes of a chunk, cut into their sections.
#[derive(Clone, Copy)]
pub(super) struct Packed<'a> {
    /// That of its blocks.
    format: Format,
    pub seed: u64,
    scales: &'a [[u8; 2]],
    codes: &'a [u8],
    pub factors: &'a [u8],
    pub gains: gains::Reader<'a>,
}

/// The same but for the factors and gains, while they are written.
pub(super) struct Packer<'a> {
    format: Format,
    fit: Fit,
    seed: u64,
    scales: &'a mut [[u8; 2]],
    codes: &'a mut [u8],
}

impl<'a> Packed<'a> {
    /// `bytes` must be at least as long as `format` says.
    pub fn new(format: Format, value_count: usize, bytes: &'a [u8]) -> Self {
        let (bytes, gains) = bytes.split_at(format.bytes(value_count));
        let format = format.of_blocks();
        let (bytes, factors) = bytes.split_at(format.bytes(value_count));
        let (seed, rest) = bytes.split_first_chunk().expect("the length was checked");
        let (scales, codes) = rest.split_at(value_count.div_ceil(BLOCK_LEN) * format.scale_bytes());
        Self {
            format,
            seed: u64::from_le_bytes(*seed),
            scales: scales.as_chunks().0,
            codes,
            factors,
            gains: gains::Reader(gains),
        }
    }

    pub fn rotation_seed(&self) -> Option<u64> {
        self.format.rotates().then_some(self.seed)
    }

    /// The `n`, the picks and the seed, if its blocks are "1 of n".
    pub fn picks(&self) -> Option<(Among, &'a [u8], u64)> {
        if let Format::OneOf(among) = self.format { Some((among, self.codes, self.seed)) } else { None }
    }

    /// Not for `bf16`.
    #[inline(always)]
    pub fn scale(&self, index: usize) -> Scale {
        Scale(u16::from_le_bytes(self.scales[index]))
    }

    /// Whether a block that has a scale is all zeros.
    #[inline(always)]
    pub fn is_zero(&self, index: usize) -> bool {
        self.scale(index) == Scale::ZERO
    }

    /// That of its blocks.
    pub fn peak(&self) -> f32 {
        let scale = Scale(self.scales.iter().map(|scale| u16::from_le_bytes(*scale)).fold(0, u16::max));
        match self.format {
            Format::F32 | Format::Factored(_) | Format::Trellis(_) => unreachable!("no block has this format"),
            Format::Bf16 => bf16::peak(self.codes),
            Format::Int8 => int8::peak(scale),
            Format::Rot(_) | Format::OneOf(_) => self.length(scale),
        }
    }

    /// No decoded block with this scale is longer, and so none of its values is larger: a rotation keeps lengths.
    fn length(&self, scale: Scale) -> f32 {
        let length = match self.format {
            Format::Rot(bits) => eden::length(bits, scale),
            Format::OneOf(among) => scale.value() * one_of::energy(among).sqrt(),
            _ => unreachable!("only rotating formats are asked"),
        };
        // A thousandth more covers rounding.
        let length = length * 1.001;
        if (length * GAIN).is_finite() { length } else { f32::INFINITY }
    }

    /// The squares of the decoded values add up to no more. Only for rotating formats.
    pub fn energy(&self) -> f64 {
        self.scales
            .iter()
            .map(|scale| f64::from(self.length(Scale(u16::from_le_bytes(*scale)))))
            .map(|it| it * it)
            .sum()
    }

    /// The expected squared error of `value_count` values that were encoded without bias. It counts as 0 unless the format rotates.
    #[inline(always)]
    pub fn noise<S: Simd>(mut self, simd: S, value_count: usize) -> f64 {
        let at_scale_one = match self.format {
            Format::Rot(bits) => eden::noise(bits),
            Format::OneOf(among) => one_of::energy(among) * self.format.added_variance() / self.format.discount(),
            _ => return 0.0,
        };
        let mut total = 0.0;
        for (index, scale) in self.scales.iter().enumerate() {
            // A block's error is spread evenly, and its padding and gains take their shares away.
            let len = BLOCK_LEN.min(value_count - index * BLOCK_LEN);
            let mut kept = len as f32;
            if let Some(gains) = self.gains.take(index) {
                let mut ones = [0.0; BLOCK_LEN];
                ones[..len].fill(1.0);
                gains.apply(simd, &mut ones);
                kept = block::energy(simd, &mut ones);
            }
            total += f64::from(Scale(u16::from_le_bytes(*scale)).value()).powi(2) * f64::from(kept);
        }
        total * f64::from(at_scale_one) / BLOCK_LEN as f64
    }

    /// Adds the block as it is written: still rotated, if the format rotates.
    #[inline(always)]
    pub fn add_block<S: Simd>(&self, simd: S, index: usize, total: &mut Block) {
        let codes = || &self.codes[place(self.format, index)];
        let scale = || self.scale(index);
        match self.format {
            Format::F32 | Format::Factored(_) | Format::Trellis(_) => unreachable!("no block has this format"),
            Format::Bf16 => bf16::add(codes(), total),
            Format::Int8 => int8::add(scale(), codes(), total),
            Format::Rot(bits) => eden::add(simd, bits, scale(), codes(), total),
            Format::OneOf(among) => one_of::add(among, scale(), self.codes, index, total),
        }
    }
}

impl<'a> Packer<'a> {
    /// `bytes` must be zeros, as many as `format` says.
    pub fn new(format: Format, fit: Fit, value_count: usize, seed: u64, bytes: &'a mut [u8]) -> Self {
        let (header, rest) = bytes.split_at_mut(SEED_BYTES);
        header.copy_from_slice(&seed.to_le_bytes());
        let (scales, codes) = rest.split_at_mut(value_count.div_ceil(BLOCK_LEN) * format.scale_bytes());
        Self { format, fit, seed, scales: scales.as_chunks_mut().0, codes }
    }

    /// Spoils `block`.
    #[inline(always)]
    pub fn write_block<S: Simd>(&mut self, simd: S, index: usize, block: &mut Block) {
        let codes = &mut self.codes[place(self.format, index)];
        let seed = block_seed(self.seed, index);
        let scale = match self.format {
            Format::F32 | Format::Factored(_) | Format::Trellis(_) => unreachable!("no block has this format"),
            Format::Bf16 => return bf16::encode(block, seed, codes),
            Format::Int8 => int8::encode(block, seed, codes),
            Format::Rot(_) | Format::OneOf(_) => self.write_rotated(simd, index, block, seed),
        };
        self.scales[index] = scale.0.to_le_bytes();
    }

    #[inline(always)]
    fn write_rotated<S: Simd>(&mut self, simd: S, index: usize, block: &mut Block, seed: u64) -> Scale {
        let peak = chunk::peak(block);
        if peak == 0.0 {
            return Scale::ZERO;
        }
        if !peak.is_finite() {
            return Scale::INFINITE;
        }
        // Counted in a power of two near the peak, squares neither overflow nor vanish.
        let unit = f32::from_bits((peak.to_bits() >> 23).clamp(1, 253) << 23);
        rotate(simd, block, seed, 1.0 / unit);
        let (energy, place) = (block::energy(simd, block), place(self.format, index));
        let overlap = match self.format {
            Format::Rot(bits) => eden::round(simd, bits, block, energy, &mut self.codes[place.clone()]),
            Format::OneOf(among) => one_of::round(simd, among, block, index, self.codes),
            _ => unreachable!("the format rotates"),
        };
        let scale = match (self.fit, self.format) {
            (Fit::Nearest, Format::OneOf(among)) => overlap / one_of::energy(among),
            (Fit::Nearest, Format::Rot(bits)) => {
                block.fill(0.0);
                eden::add(simd, bits, Scale::ONE, &self.codes[place], block);
                overlap / block::energy(simd, block)
            }
            _ => energy / overlap,
        };
        Scale::around(scale * unit, draw(!seed, overlap.to_bits().into()) as u16)
    }
}
