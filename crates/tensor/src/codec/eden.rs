//! One block in 1 to 4 bits a value, after EDEN (Vargaftik et al., 2022).
//!
//! A rotated block `y` looks Gaussian, so each value is rounded to the nearest Lloyd-Max level, giving `q`. The scale
//! `|y|² / <y, q>` makes the error orthogonal to `y`, and over the random rotations what is orthogonal cancels.
//! The codes are bit planes: the signs, then the bits of the level's number from the highest down.

use super::block::{self, BLOCK_LEN, BitPlane, Block, LANES};
use super::format::Bits;
use super::noise::Dice;
use super::rotation::rotate;
use super::scale::Scale;

const PLANE_BYTES: usize = size_of::<BitPlane>();

/// The positive levels with the least squared error for a standard normal value.
const fn levels(bits: usize) -> &'static [f32] {
    match bits {
        1 => &[0.7979],
        2 => &[0.4528, 1.5104],
        3 => &[0.2451, 0.7560, 1.3439, 2.1519],
        _ => &[0.1284, 0.3880, 0.6568, 0.9423, 1.2562, 1.6180, 2.0690, 2.7326],
    }
}

#[inline(always)]
pub(super) fn encode(bits: Bits, block: &mut Block, block_seed: u64, dice: Dice, codes: &mut [u8]) -> Scale {
    let peak = block::peak(block);
    if peak == 0.0 {
        return Scale::ZERO;
    }
    if !peak.is_finite() {
        return Scale::INFINITE;
    }
    // Counted in a power of two near the peak, squares neither overflow nor vanish.
    let unit = f32::from_bits((peak.to_bits() >> 23).clamp(1, 253) << 23);
    rotate(block, block_seed, 1.0 / unit);
    let energy = block::dot(block, block);
    let deviation = (energy / BLOCK_LEN as f32).sqrt();
    let rounded = match bits {
        Bits::One => round::<1>(block, deviation, codes),
        Bits::Two => round::<2>(block, deviation, codes),
        Bits::Three => round::<3>(block, deviation, codes),
        Bits::Four => round::<4>(block, deviation, codes),
    };
    Scale::around(energy / block::dot(block, &rounded) * unit, dice.roll(0))
}

/// Writes the codes and returns the levels that they stand for.
#[inline(always)]
fn round<const BITS: usize>(block: &Block, deviation: f32, codes: &mut [u8]) -> Block {
    let levels = levels(BITS);
    let mut planes = [[0; LANES]; BITS];
    for (bit, row) in block.as_chunks::<LANES>().0.iter().enumerate() {
        for lane in 0..LANES {
            let borders = levels.windows(2).map(|pair| (pair[0] + pair[1]) / 2.0 * deviation);
            let number: u32 = borders.map(|border| u32::from(row[lane].abs() > border)).sum();
            let code = (row[lane].to_bits() >> 31) << (BITS - 1) | number;
            for (index, plane) in planes.iter_mut().enumerate() {
                plane[lane] |= (code >> (BITS - 1 - index) & 1) << bit;
            }
        }
    }
    for (bytes, word) in codes.as_chunks_mut().0.iter_mut().zip(planes.as_flattened()) {
        *bytes = word.to_le_bytes();
    }
    let mut rounded = [0.0; BLOCK_LEN];
    add_levels::<BITS>(1.0, codes, &mut rounded);
    rounded
}

/// Adds the block as it is written, still rotated.
#[inline(always)]
pub(super) fn add(bits: Bits, scale: Scale, codes: &[u8], total: &mut Block) {
    match bits {
        Bits::One => add_levels::<1>(scale.value(), codes, total),
        Bits::Two => add_levels::<2>(scale.value(), codes, total),
        Bits::Three => add_levels::<3>(scale.value(), codes, total),
        Bits::Four => add_levels::<4>(scale.value(), codes, total),
    }
}

#[inline(always)]
fn add_levels<const BITS: usize>(scale: f32, codes: &[u8], total: &mut Block) {
    let words = codes[..BITS * PLANE_BYTES].as_chunks().0;
    let planes: [BitPlane; BITS] =
        std::array::from_fn(|index| std::array::from_fn(|lane| u32::from_le_bytes(words[index * LANES + lane])));
    let scaled: [f32; 8] = std::array::from_fn(|number| levels(BITS).get(number).map_or(0.0, |level| level * scale));
    for (bit, row) in total.as_chunks_mut::<LANES>().0.iter_mut().enumerate() {
        for lane in 0..LANES {
            // Halving the candidates bit by bit vectorises, and looking one up does not.
            let mut candidates = scaled;
            for index in (1..BITS).rev() {
                let is_set = planes[index][lane] >> bit & 1 == 1;
                for at in 0..1 << (index - 1) {
                    candidates[at] = if is_set { candidates[2 * at + 1] } else { candidates[2 * at] };
                }
            }
            row[lane] += f32::from_bits(candidates[0].to_bits() ^ (planes[0][lane] >> bit) << 31);
        }
    }
}

/// No value of a block with this scale is larger: a rotation keeps the block's length, and no value exceeds that.
pub(super) fn peak(bits: Bits, scale: Scale) -> f32 {
    let top_level = levels(bits.count()).last().expect("there are levels");
    let root = (BLOCK_LEN as f32).sqrt();
    // A thousandth more covers rounding.
    let length = scale.value() * top_level * root * 1.001;
    if (length * root).is_finite() { length } else { f32::INFINITY }
}
