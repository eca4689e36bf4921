//! One block in less than a bit a value: of each `n` rotated values, the place and the sign of the largest.
//!
//! The rotated block `y` is read as `n` rows, and each column gives one *pick*: twice the row of its largest magnitude,
//! plus one if that value is negative. That makes a vector `q` of zeros and ±1. The picks of a whole chunk are one
//! string of bits, the lowest first. See journal/small-codes.md.

use fearless_simd::prelude::*;
use fearless_simd::{f32x8, u32x8};

use super::block::{BLOCK_LEN, Block, LANES, rows};
use super::format::Among;
use super::scale::Scale;

/// The bits of a float's fraction that give way to its pick while the largest is sought.
const PICK_MASK: u32 = 127;

/// Calls a function with the `n` of an [`Among`] as its last constant.
macro_rules! with_count {
    ($among:expr, $function:ident::<$($simd:ident,)? _>$arguments:tt) => {
        match $among {
            Among::Four => $function::<$($simd,)? 4>$arguments,
            Among::Eight => $function::<$($simd,)? 8>$arguments,
            Among::Sixteen => $function::<$($simd,)? 16>$arguments,
            Among::ThirtyTwo => $function::<$($simd,)? 32>$arguments,
            Among::SixtyFour => $function::<$($simd,)? 64>$arguments,
        }
    };
}

pub(super) const fn pick_bits(n: usize) -> usize {
    n.ilog2() as usize + 1
}

/// The size of one block's picks.
pub(super) const fn block_bits(n: usize) -> usize {
    BLOCK_LEN / n * pick_bits(n)
}

/// Writes the picks of block `index` into the chunk's `codes`, which are zero there, and returns `<y, q>`.
#[inline(always)]
pub(super) fn round<S: Simd>(simd: S, among: Among, block: &mut Block, index: usize, codes: &mut [u8]) -> f32 {
    with_count!(among, write_picks::<S, _>(simd, block, index, codes))
}

#[inline(always)]
fn write_picks<S: Simd, const N: usize>(simd: S, block: &mut Block, index: usize, codes: &mut [u8]) -> f32 {
    let columns = BLOCK_LEN / N;
    let (stride, width) = (columns.div_ceil(LANES), columns.min(LANES));
    let mut overlaps = [0.0; LANES];
    for first in 0..stride {
        // A magnitude with its pick in the lowest bits orders as an integer, so one maximum finds both.
        let mut best = u32x8::splat(simd, 0);
        let mut places = u32x8::from_fn(simd, |lane| 2 * (lane / columns) as u32);
        for step in 0..BLOCK_LEN / LANES / stride {
            let bits: u32x8<S> = f32x8::from_slice(simd, &rows(block)[first + step * stride]).bitcast();
            best = best.max(bits & (u32::MAX >> 1 & !PICK_MASK) | places | bits >> 31);
            places += 2 * (LANES / width) as u32;
        }
        let best: [u32; LANES] = best.into();
        let mut word = 0;
        for lane in 0..width {
            // With four columns, each has two lanes.
            let key = best[lane].max(best[(lane + width) % LANES]);
            overlaps[lane] += f32::from_bits(key);
            word |= u64::from(key & PICK_MASK) << (lane * pick_bits(N));
        }
        let at = index * block_bits(N) + first * LANES * pick_bits(N);
        let bytes = &mut codes[at / 8..][..(width * pick_bits(N)).div_ceil(8)];
        for (byte, bits) in bytes.iter_mut().zip((word << (at % 8)).to_le_bytes()) {
            *byte |= bits;
        }
    }
    super::block::add_lanes(f32x8::from_slice(simd, &overlaps))
}

/// Adds block `index` as it is written, still rotated.
#[inline(always)]
pub(super) fn add(among: Among, scale: Scale, codes: &[u8], index: usize, total: &mut Block) {
    with_count!(among, add_picks::<_>(scale.value(), codes, index, total));
}

#[inline(always)]
fn add_picks<const N: usize>(scale: f32, codes: &[u8], index: usize, total: &mut Block) {
    let columns = BLOCK_LEN / N;
    let width = columns.min(LANES);
    for first in (0..columns).step_by(LANES) {
        let (at, len) = (index * block_bits(N) + first * pick_bits(N), (width * pick_bits(N)).div_ceil(8));
        let mut word = [0; 8];
        word[..len].copy_from_slice(&codes[at / 8..][..len]);
        let word = u64::from_le_bytes(word) >> (at % 8);
        for lane in 0..width {
            let pick = (word >> (lane * pick_bits(N))) as u32;
            total[(pick >> 1) as usize % N * columns + first + lane] += f32::from_bits(scale.to_bits() | pick << 31);
        }
    }
}

/// The picks of block `index`, from the first word's lowest bit on, and then any bits.
#[inline(always)]
pub(super) fn words(among: Among, codes: &[u8], index: usize) -> [i16; 16] {
    let at = index * block_bits(among.count());
    let bytes = codes[at / 8..].first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; 32];
        padded[..codes.len() - at / 8].copy_from_slice(&codes[at / 8..]);
        padded
    });
    // A block that begins inside a byte has only 28 bits.
    let mut longs: [u64; 4] = bytemuck::cast(bytes);
    longs[0] = (u64::from_le(longs[0]) >> (at % 8)).to_le();
    bytemuck::cast::<_, [i16; 16]>(longs).map(i16::from_le)
}

/// `<q, q>`, which is the same for all blocks.
pub(super) fn energy(among: Among) -> f32 {
    (BLOCK_LEN / among.count()) as f32
}
