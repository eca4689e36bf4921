//! A whole chunk in any format but `f32`: encoding, decoding and summing it, block by block.

use fearless_simd::Simd;

use super::block::{self, BLOCK_LEN, Block};
use super::format::{Format, SEED_BYTES};
use super::noise::draw;
use super::rotation::rotate_back;
use super::scale::Scale;
use super::{bf16, eden, int8};

/// The bytes of a chunk, cut into their three sections.
#[derive(Clone, Copy)]
pub(super) struct Packed<'a> {
    format: Format,
    pub seed: u64,
    scales: &'a [[u8; 2]],
    codes: &'a [u8],
}

/// One of the things that are added up.
#[derive(Clone, Copy)]
pub(super) enum Term<'a> {
    Plain(&'a [f32]),
    Packed(Packed<'a>),
}

/// A sum that is worked out a block at a time, so that it stays in the fastest cache. One term alone is a sum too.
pub(super) struct Total<'a> {
    /// The terms in their order, but gathered by their rotation's seed, so that each rotation is undone only once.
    batches: Vec<(Option<u64>, Vec<Term<'a>>)>,
    divisor: Option<f32>,
}

impl<'a> Packed<'a> {
    /// `bytes` must be as long as `format` says.
    pub fn new(format: Format, value_count: usize, bytes: &'a [u8]) -> Self {
        let (seed, rest) = bytes.split_first_chunk().expect("the length was checked");
        let (scales, codes) = rest.split_at(value_count.div_ceil(BLOCK_LEN) * format.scale_bytes());
        Self { format, seed: u64::from_le_bytes(*seed), scales: scales.as_chunks().0, codes }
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

    #[inline(always)]
    fn add_block<S: Simd>(&self, simd: S, index: usize, total: &mut Block) {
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

impl<'a> Total<'a> {
    pub fn new(terms: impl IntoIterator<Item = Term<'a>>, divide_by: Option<u64>) -> Self {
        let mut batches: Vec<(_, Vec<_>)> = Vec::new();
        for term in terms {
            let rotation = match term {
                Term::Packed(Packed { format: Format::Rot(_), seed, .. }) => Some(seed),
                _ => None,
            };
            match batches.iter_mut().find(|(seed, _)| *seed == rotation) {
                Some((_, batch)) => batch.push(term),
                None => batches.push((rotation, vec![term])),
            }
        }
        Self { batches, divisor: divide_by.map(|divisor| divisor as f32) }
    }

    /// The block at `index`, of which only the first `len` values count. The rest are zero.
    #[inline(always)]
    fn block<S: Simd>(&self, simd: S, index: usize, len: usize) -> Block {
        let mut total = [0.0; BLOCK_LEN];
        for (rotation, terms) in &self.batches {
            let mut batch = [0.0; BLOCK_LEN];
            for term in terms {
                match term {
                    Term::Plain(values) => add(&block::padded(values, index), &mut batch),
                    Term::Packed(packed) => packed.add_block(simd, index, &mut batch),
                }
            }
            if let Some(seed) = rotation {
                rotate_back(simd, &mut batch, draw(*seed, index as u64));
            }
            add(&batch, &mut total);
        }
        if let Some(divisor) = self.divisor {
            total.iter_mut().for_each(|value| *value /= divisor);
        }
        total[len..].fill(0.0);
        total
    }
}

#[inline(always)]
fn add(block: &Block, total: &mut Block) {
    total.iter_mut().zip(block).for_each(|(total, value)| *total += value);
}

#[inline(always)]
pub(super) fn unpack<S: Simd>(simd: S, total: &Total, values: &mut [f32]) {
    for (index, values) in values.chunks_mut(BLOCK_LEN).enumerate() {
        values.copy_from_slice(&total.block(simd, index, values.len())[..values.len()]);
    }
}

#[inline(always)]
pub(super) fn pack<S: Simd>(simd: S, total: &Total, value_count: usize, format: Format, seed: u64) -> Vec<u8> {
    let mut bytes = vec![0; format.bytes(value_count)];
    let (header, rest) = bytes.split_at_mut(SEED_BYTES);
    header.copy_from_slice(&seed.to_le_bytes());
    let (scales, codes) = rest.split_at_mut(value_count.div_ceil(BLOCK_LEN) * format.scale_bytes());
    let scales = scales.as_chunks_mut().0;
    for (index, codes) in codes.chunks_exact_mut(format.code_bytes()).enumerate() {
        let mut block = total.block(simd, index, BLOCK_LEN.min(value_count - index * BLOCK_LEN));
        // Each block has its own rotation. The rows of a gradient are often alike, and their errors should not be.
        let block_seed = draw(seed, index as u64);
        match format {
            Format::F32 => unreachable!("f32 is never packed"),
            Format::Bf16 => bf16::encode(&block, block_seed, codes),
            Format::Int8 => scales[index] = int8::encode(&block, block_seed, codes).0.to_le_bytes(),
            Format::Rot(bits) => {
                scales[index] = eden::encode(simd, bits, &mut block, block_seed, codes).0.to_le_bytes()
            }
        }
    }
    bytes
}
