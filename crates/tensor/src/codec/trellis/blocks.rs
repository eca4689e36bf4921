//! A row of blocks, each rotated at random and then written as a scale of one byte and a path through the trellis.

use std::borrow::Cow;

use fearless_simd::dispatch;
use fearless_simd::prelude::*;
use serde::{Deserialize, Serialize};

use super::path::{self, BATCH};
use super::rates::{DEVIATION, Rate};
use crate::codec::block::{Aligned, BLOCK_LEN, Block};
use crate::codec::factors::products::dot;
use crate::codec::level::level;
use crate::codec::noise::{block_seed, draw};
use crate::codec::packed::Fit;
use crate::codec::rotation::{rotate, rotate_back};
use crate::scratch::Scratch;

/// Adding this leaves a small number's nearest integer in the low bits.
const ROUNDER: f32 = (3 << 22) as f32;
/// The values are about 1. A block with less energy counts as zeros.
const LEAST_ENERGY: f32 = 1e-30;

#[derive(Serialize, Deserialize)]
pub(super) struct Blocks<'a> {
    /// What scales are multiples of.
    step: f32,
    #[serde(borrow)]
    runs: Vec<Run<'a>>,
}

/// Neighbouring blocks that have one rate.
#[derive(Serialize, Deserialize)]
struct Run<'a> {
    block_bytes: u8,
    #[serde(borrow)]
    blocks: Cow<'a, [u8]>,
}

/// One block as it is written.
pub(super) struct Written<'a> {
    pub rate: &'static Rate,
    pub scale: f32,
    code: &'a [u8],
}

impl Blocks<'_> {
    /// No less than the size of so many blocks at each rate.
    pub fn bytes<'r>(counts: impl IntoIterator<Item = (&'r Rate, usize)>) -> usize {
        let runs = counts.into_iter().filter(|&(_, count)| count > 0).map(|(rate, count)| rate.block_bytes() * count);
        size_of::<f32>() + 1 + runs.map(|bytes| 2 + bytes.ilog(128) as usize + bytes).sum::<usize>()
    }

    /// Encodes so many blocks at each rate. `fill` overwrites a block with the next values.
    pub fn encode(counts: &[(&'static Rate, usize)], fit: Fit, seed: u64, mut fill: impl FnMut(&mut Block)) -> Self {
        let (mut runs, mut scales) = (Vec::new(), Vec::new());
        let mut batch = Scratch::<Block>::new(BATCH);
        for &(rate, count) in counts.iter().filter(|(_, count)| *count > 0) {
            let mut bytes = vec![0; count * rate.block_bytes()];
            for bytes in bytes.chunks_mut(BATCH * rate.block_bytes()) {
                let blocks = &mut batch[..bytes.len() / rate.block_bytes()];
                blocks.iter_mut().for_each(&mut fill);
                write_paths(rate, fit, seed, blocks, bytes, &mut scales);
            }
            runs.push((rate, bytes));
        }
        let step = scales.iter().copied().fold(0.0, f32::max) / steps(u8::MAX);
        let blocks = runs.iter_mut().flat_map(|(rate, bytes)| bytes.chunks_mut(rate.block_bytes()));
        for (index, (block, scale)) in blocks.zip(scales).enumerate() {
            block[0] = around(scale / step, draw(!block_seed(seed, index), scale.to_bits().into()) as u16);
        }
        let runs =
            runs.into_iter().map(|(rate, bytes)| Run { block_bytes: rate.block_bytes() as u8, blocks: bytes.into() });
        Self { step, runs: runs.collect() }
    }

    /// Whether these are whole blocks for `value_count` values. Nothing else may be asked if they are not.
    pub fn hold(&self, value_count: usize) -> bool {
        let count = |run: &Run| {
            let bytes = Rate::with(run.block_bytes)?.block_bytes();
            run.blocks.len().is_multiple_of(bytes).then(|| run.blocks.len() / bytes)
        };
        (0.0..f32::INFINITY).contains(&self.step)
            && self.runs.iter().map(count).sum::<Option<usize>>() == Some(value_count.div_ceil(BLOCK_LEN))
    }

    pub fn iter(&self) -> impl Iterator<Item = Written<'_>> {
        self.runs.iter().flat_map(move |run| {
            let rate = Rate::with(run.block_bytes).expect("the rates were checked");
            let written = move |block| Written::new(rate, self.step, block);
            run.blocks.chunks_exact(rate.block_bytes()).map(written)
        })
    }
}

impl<'a> Written<'a> {
    fn new(rate: &'static Rate, step: f32, block: &'a [u8]) -> Self {
        Self { rate, scale: step * steps(block[0]), code: &block[1..] }
    }

    /// Overwrites `block` with its values, if it is block `index` of those that were encoded with `seed`.
    #[inline(always)]
    pub fn decode<S: Simd>(&self, simd: S, seed: u64, index: usize, block: &mut Block) {
        path::levels(simd, self.rate, self.code, self.scale, block);
        rotate_back(simd, block, block_seed(seed, index));
    }
}

/// Writes the paths of a batch, and appends its scales to those of the blocks before.
fn write_paths(rate: &Rate, fit: Fit, seed: u64, blocks: &mut [Block], bytes: &mut [u8], scales: &mut Vec<f32>) {
    let (Aligned(rounded), mut energies) = (&mut Aligned([[0; BLOCK_LEN]; BATCH]), [0.0; BATCH]);
    dispatch!(level(), simd => for (lane, (block, energy)) in blocks.iter_mut().zip(&mut energies).enumerate() {
        rotate(simd, block, block_seed(seed, scales.len() + lane), 1.0);
        *energy = dot(simd, block, block);
        let factor = DEVIATION / (energy.max(LEAST_ENERGY) / BLOCK_LEN as f32).sqrt();
        for (own, value) in rounded[lane].iter_mut().zip(&*block) {
            *own = (value * factor + ROUNDER).to_bits() as i16;
        }
    });
    let words = path::nearest(rate, rounded, blocks.len());
    let Aligned(levels) = &mut Aligned([0.0; BLOCK_LEN]);
    dispatch!(level(), simd => for (lane, bytes) in bytes.chunks_mut(rate.block_bytes()).enumerate() {
        let code = &mut bytes[1..];
        for (plane, [low, high]) in code.chunks_mut(rate.periods / 8).zip(words.as_chunks().0) {
            let bits = u32::from(low[lane] as u16) | u32::from(high[lane] as u16) << 16;
            plane.iter_mut().zip(bits.to_le_bytes()).for_each(|(byte, bits)| *byte = bits);
        }
        path::levels(simd, rate, code, 1.0, levels);
        let overlap = dot(simd, &blocks[lane], levels);
        scales.push(match fit {
            _ if energies[lane] < LEAST_ENERGY || overlap <= 0.0 => 0.0,
            Fit::Unbiased => energies[lane] / overlap,
            Fit::Nearest => overlap / dot(simd, levels, levels),
        });
    });
}

/// A scale's byte is a float with four bits of exponent and four of fraction.
fn steps(byte: u8) -> f32 {
    let (exponent, fraction) = (u32::from(byte >> 4), u32::from(byte & 15));
    (if exponent == 0 { fraction } else { (16 + fraction) << (exponent - 1) }) as f32
}

/// One of the two bytes around so many steps, which is right on average if `roll` is 16 even bits.
fn around(steps: f32, roll: u16) -> u8 {
    let shift = (steps as u32 | 16).ilog2() - 4;
    let rounded = f64::from(steps) / f64::from(1u32 << shift) + f64::from(roll) / 65536.0;
    (16 * shift + rounded as u32).min(u8::MAX.into()) as u8
}
