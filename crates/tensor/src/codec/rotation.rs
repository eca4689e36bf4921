//! A random rotation of one block: twice over, flip signs at random and apply the Hadamard transform.
//!
//! One round is not enough. It turns a block with two spikes into four distinct values, of which one bit keeps only
//! the larger spike, whatever the signs. The second round starts from a flat block, and ends close to a Gaussian one.

use super::block::{BLOCK_LEN, BitPlane, Block, LANES};
use super::noise::draw;

/// By how much the two transforms lengthen a block, in either direction.
const GAIN: f32 = BLOCK_LEN as f32;

/// Rotates `block * factor`.
#[inline(always)]
pub(super) fn rotate(block: &mut Block, block_seed: u64, factor: f32) {
    flip(block, signs(block_seed, 0), factor);
    hadamard(block);
    flip(block, signs(block_seed, 1), 1.0 / GAIN);
    hadamard(block);
}

/// Undoes [`rotate`]. No value on the way is more than 16 times the block's length.
#[inline(always)]
pub(super) fn rotate_back(block: &mut Block, block_seed: u64) {
    hadamard(block);
    flip(block, signs(block_seed, 1), 1.0 / GAIN);
    hadamard(block);
    flip(block, signs(block_seed, 0), 1.0);
}

#[inline(always)]
fn signs(block_seed: u64, round: usize) -> BitPlane {
    let mut plane = [0; LANES];
    for (index, pair) in plane.as_chunks_mut().0.iter_mut().enumerate() {
        let bits = draw(block_seed, (round * LANES + index) as u64);
        *pair = [bits as u32, (bits >> 32) as u32];
    }
    plane
}

#[inline(always)]
fn flip(block: &mut Block, signs: BitPlane, factor: f32) {
    for (bit, row) in block.as_chunks_mut::<LANES>().0.iter_mut().enumerate() {
        for lane in 0..LANES {
            row[lane] *= f32::from_bits(factor.to_bits() ^ (signs[lane] >> bit) << 31);
        }
    }
}

#[inline(always)]
fn hadamard(block: &mut Block) {
    let mut other = [0.0; BLOCK_LEN];
    for _ in 0..2 {
        butterflies(block, &mut other);
        butterflies(&other, block);
    }
}

/// Transforms along the top two bits of the index and moves them to the bottom, so that all passes are alike.
#[inline(always)]
fn butterflies(from: &Block, to: &mut Block) {
    const QUARTER: usize = BLOCK_LEN / 4;
    for (i, four) in to.as_chunks_mut().0.iter_mut().enumerate() {
        let [a, b, c, d] = [from[i], from[i + QUARTER], from[i + 2 * QUARTER], from[i + 3 * QUARTER]];
        *four = [(a + b) + (c + d), (a - b) + (c - d), (a + b) - (c + d), (a - b) - (c - d)];
    }
}
