//! The bytes of a chunk in any format but `f32`, read and written a block at a time.

use fearless_simd::Simd;

use super::block::{BLOCK_LEN, Block};
use super::format::{Format, SEED_BYTES};
use super::noise::block_seed;
use super::scale::Scale;
use super::{bf16, eden, gains, int8};

/// The bytes of a chunk, cut into their sections.
#[derive(Clone, Copy)]
pub(super) struct Packed<'a> {
    format: Format,
    pub seed: u64,
    scales: &'a [[u8; 2]],
    codes: &'a [u8],
    pub gains: gains::Reader<'a>,
}

/// The same but for the gains, while they are written.
pub(super) struct Packer<'a> {
    format: Format,
    seed: u64,
    scales: &'a mut [[u8; 2]],
    codes: &'a mut [u8],
}

impl<'a> Packed<'a> {
    /// `bytes` must be at least as long as `format` says.
    pub fn new(format: Format, value_count: usize, bytes: &'a [u8]) -> Self {
        let (bytes, gains) = bytes.split_at(format.bytes(value_count));
        let (seed, rest) = bytes.split_first_chunk().expect("the length was checked");
        let (scales, codes) = rest.split_at(value_count.div_ceil(BLOCK_LEN) * format.scale_bytes());
        Self {
            format,
            seed: u64::from_le_bytes(*seed),
            scales: scales.as_chunks().0,
            codes,
            gains: gains::Reader(gains),
        }
    }

    pub fn rotation_seed(&self) -> Option<u64> {
        matches!(self.format, Format::Rot(_)).then_some(self.seed)
    }

    pub fn peak(&self) -> f32 {
        let scale = Scale(self.scales.iter().map(|scale| u16::from_le_bytes(*scale)).fold(0, u16::max));
        match self.format {
            Format::F32 => unreachable!("f32 is never packed"),
            Format::Bf16 => bf16::peak(self.codes),
            Format::Int8 => int8::peak(scale),
            Format::Rot(bits) => eden::peak(bits, scale),
        }
    }

    /// Adds the block as it is written: still rotated, if the format rotates.
    #[inline(always)]
    pub fn add_block<S: Simd>(&self, simd: S, index: usize, total: &mut Block) {
        let codes = &self.codes[index * self.format.code_bytes()..][..self.format.code_bytes()];
        let scale = || Scale(u16::from_le_bytes(self.scales[index]));
        match self.format {
            Format::F32 => unreachable!("f32 is never packed"),
            Format::Bf16 => bf16::add(codes, total),
            Format::Int8 => int8::add(scale(), codes, total),
            Format::Rot(bits) => eden::add(simd, bits, scale(), codes, total),
        }
    }
}

impl<'a> Packer<'a> {
    /// `bytes` must be zeros, as many as `format` says.
    pub fn new(format: Format, value_count: usize, seed: u64, bytes: &'a mut [u8]) -> Self {
        let (header, rest) = bytes.split_at_mut(SEED_BYTES);
        header.copy_from_slice(&seed.to_le_bytes());
        let (scales, codes) = rest.split_at_mut(value_count.div_ceil(BLOCK_LEN) * format.scale_bytes());
        Self { format, seed, scales: scales.as_chunks_mut().0, codes }
    }

    /// Spoils `block`.
    #[inline(always)]
    pub fn write_block<S: Simd>(&mut self, simd: S, index: usize, block: &mut Block) {
        let codes = &mut self.codes[index * self.format.code_bytes()..][..self.format.code_bytes()];
        let seed = block_seed(self.seed, index);
        let scale = match self.format {
            Format::F32 => unreachable!("f32 is never packed"),
            Format::Bf16 => return bf16::encode(block, seed, codes),
            Format::Int8 => int8::encode(block, seed, codes),
            Format::Rot(bits) => eden::encode(simd, bits, block, seed, codes),
        };
        self.scales[index] = scale.0.to_le_bytes();
    }
}
