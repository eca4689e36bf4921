//! Numbers that look random and follow from a seed. They are part of the formats, so no library may change them.

use std::ops::{BitXor, Shr};

use fearless_simd::prelude::*;

use super::block::Block;

const STRIDE: u64 = 0x9e37_79b9_7f4a_7c15;

/// The `index`th number of the SplitMix64 sequence that starts from `seed`.
#[inline(always)]
pub(super) fn draw(seed: u64, index: u64) -> u64 {
    mixed(place(seed, index), u64::wrapping_mul)
}

/// A vector of them, from the `first` on.
#[inline(always)]
pub(super) fn draws<S: Simd, V: SimdInt<S, Element = u64>>(simd: S, seed: u64, first: u64) -> V {
    let places = V::from_fn(simd, |lane| place(0, first + lane as u64)) + seed;
    mixed(
        places,
        #[inline(always)]
        |bits, factor| bits * factor,
    )
}

#[inline(always)]
fn place(seed: u64, index: u64) -> u64 {
    seed.wrapping_add(index.wrapping_add(1).wrapping_mul(STRIDE))
}

#[inline(always)]
fn mixed<T: Copy + BitXor<Output = T> + Shr<u32, Output = T>>(bits: T, times: impl Fn(T, u64) -> T) -> T {
    let bits = times(bits ^ bits >> 30, 0xbf58_476d_1ce4_e5b9);
    let bits = times(bits ^ bits >> 27, 0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}

/// Each block has a seed of its own. The rows of a gradient are often alike, and their errors should not be.
#[inline(always)]
pub(super) fn block_seed(chunk_seed: u64, block_index: usize) -> u64 {
    draw(chunk_seed, block_index as u64)
}

/// The dice with which one block is rounded.
#[derive(Clone, Copy)]
pub(super) struct Dice(u32);

impl Dice {
    /// The values are mixed in because contributors share a seed, and errors must be independent to average out.
    #[inline(always)]
    pub fn new(block_seed: u64, block: &Block) -> Self {
        let content = block.iter().map(|value| value.to_bits() ^ value.to_bits() >> 15).fold(0, u32::wrapping_add);
        Self(draw(!block_seed, content.into()) as u32)
    }

    /// Sixteen even bits for the value at `index`. Only 32-bit arithmetic, which vectorises.
    #[inline(always)]
    pub fn roll(self, index: usize) -> u32 {
        let mut bits = self.0.wrapping_add((index as u32).wrapping_mul(0x9e37_79b9));
        bits = (bits ^ bits >> 16).wrapping_mul(0x85eb_ca6b);
        (bits ^ bits >> 13).wrapping_mul(0xc2b2_ae35) >> 16
    }
}
