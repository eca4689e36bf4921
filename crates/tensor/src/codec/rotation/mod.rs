//! A random rotation of one block: three times over, flip signs at random and apply the Hadamard transform.
//!
//! One round is not enough. It turns a block with two spikes into four distinct values, of which one bit keeps only
//! the larger spike, whatever the signs. Two rounds still leave such a block a bias of 1%. See journal/codecs.md.

mod integers;
mod wide;

use std::ops::{Add, Sub};

use fearless_simd::prelude::*;
use fearless_simd::{f32x8, u8x32, u64x4};

pub(super) use self::integers::{Integers, MAX_BLOCKS, hadamard};
use super::block::{BLOCK_LEN, BitPlane, Block, LANES, rows};
use super::noise::draws;

const ROWS: usize = BLOCK_LEN / LANES;

const ROUNDS: u64 = 3;

/// By how much one transform lengthens a block.
pub(super) const GAIN: f32 = BLOCK_LEN.isqrt() as f32;

const _: () = assert!(BLOCK_LEN.isqrt().pow(2) == BLOCK_LEN && ROWS == 32);

/// Rotates `block * factor`.
#[inline(always)]
pub(super) fn rotate<S: Simd>(simd: S, block: &mut Block, block_seed: u64, factor: f32) {
    if wide::suits::<S>() {
        return wide::rotate(simd, block, block_seed, factor);
    }
    for round in 0..ROUNDS {
        flip(simd, block, signs(simd, block_seed, round), if round == 0 { factor / GAIN } else { 1.0 / GAIN });
        hadamard_of_floats(simd, block);
    }
}

/// Undoes [`rotate`]. No value on the way is more than [`GAIN`] times the block's length.
#[inline(always)]
pub(super) fn rotate_back<S: Simd>(simd: S, block: &mut Block, block_seed: u64) {
    if wide::suits::<S>() {
        return wide::rotate_back(simd, block, block_seed);
    }
    for round in (0..ROUNDS).rev() {
        hadamard_of_floats(simd, block);
        flip(simd, block, signs(simd, block_seed, round), 1.0 / GAIN);
    }
}

#[inline(always)]
fn signs<S: Simd>(simd: S, block_seed: u64, round: u64) -> BitPlane<S> {
    let words = draws::<S, u64x4<S>>(simd, block_seed, 4 * round).to_array().map(u64::to_le);
    BitPlane::read(simd, bytemuck::bytes_of(&words))
}

#[inline(always)]
fn flip<S: Simd>(simd: S, block: &mut Block, mut signs: BitPlane<S>, factor: f32) {
    for row in rows(block) {
        signs.negate(f32x8::from_slice(simd, row) * factor).store_slice(row);
    }
}

/// Not normalised. Two passes over the block, each with as many rows as fit in a CPU's registers.
#[inline(always)]
fn hadamard_of_floats<S: Simd>(simd: S, block: &mut Block) {
    let rows = rows(block);
    for four in rows.as_chunks_mut::<4>().0 {
        let mut held = [f32x8::splat(simd, 0.0); 4];
        for (held, row) in held.iter_mut().zip(&*four) {
            *held = across_lanes(simd, f32x8::from_slice(simd, row));
        }
        butterflies(&mut held, 1);
        butterflies(&mut held, 2);
        for (held, row) in held.iter().zip(four) {
            held.store_slice(row);
        }
    }
    for first in 0..4 {
        let mut held = [f32x8::splat(simd, 0.0); ROWS / 4];
        for (index, held) in held.iter_mut().enumerate() {
            *held = f32x8::from_slice(simd, &rows[first + 4 * index]);
        }
        butterflies(&mut held, 1);
        butterflies(&mut held, 2);
        butterflies(&mut held, 4);
        for (index, held) in held.iter().enumerate() {
            held.store_slice(&mut rows[first + 4 * index]);
        }
    }
}

/// Replaces each pair of rows that are `distance` apart by its sum and its difference.
#[inline(always)]
fn butterflies<Row: Copy + Add<Output = Row> + Sub<Output = Row>, const N: usize>(
    rows: &mut [Row; N],
    distance: usize,
) {
    for low in 0..N {
        if low & distance == 0 {
            let high = low | distance;
            (rows[low], rows[high]) = (rows[low] + rows[high], rows[low] - rows[high]);
        }
    }
}

/// The Hadamard transform of one row.
#[inline(always)]
fn across_lanes<S: Simd>(simd: S, row: f32x8<S>) -> f32x8<S> {
    let neighbours = u8x32::from_fn(simd, |byte| (byte as u8 % 16) ^ 4);
    let row = row.swizzle_dyn_within_blocks(neighbours) + negate_upper(row, 1);
    let row = row.slide_within_blocks::<2>(row) + negate_upper(row, 2);
    row.slide::<4>(row) + negate_upper(row, 4)
}

/// Negates the upper one of each pair of lanes that are `distance` apart.
#[inline(always)]
fn negate_upper<S: Simd>(row: f32x8<S>, distance: usize) -> f32x8<S> {
    row * f32x8::from_fn(row.simd, |lane| if lane & distance == 0 { 1.0 } else { -1.0 })
}
