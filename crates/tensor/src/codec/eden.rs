//! One block in 1 to 4 bits a value, after EDEN (Vargaftik et al., 2022).
//!
//! A rotated block `y` looks Gaussian, so each value is rounded to the nearest Lloyd-Max level, giving `q`. The scale
//! `|y|² / <y, q>` makes the error orthogonal to `y`, and over the random rotations what is orthogonal cancels.
//! The codes are bit planes: the signs, then the bits of the level's number from the highest down.

use fearless_simd::prelude::*;
use fearless_simd::{f32x8, f32x16, i32x8, i32x16, mask32x16};

use super::block::{self, BLOCK_LEN, BitPlane, Block, rows};
use super::format::Bits;
use super::scale::Scale;

/// The positive levels with the least squared error for a standard normal value.
const fn levels(bits: usize) -> &'static [f32] {
    match bits {
        1 => &[0.7979],
        2 => &[0.4528, 1.5104],
        3 => &[0.2451, 0.7560, 1.3439, 2.1519],
        _ => &[0.1284, 0.3880, 0.6568, 0.9423, 1.2562, 1.6180, 2.0690, 2.7326],
    }
}

/// Writes the codes of a rotated block whose squares add up to `energy`, and returns `<y, q>`.
#[inline(always)]
pub(super) fn round<S: Simd>(simd: S, bits: Bits, block: &mut Block, energy: f32, codes: &mut [u8]) -> f32 {
    let deviation = (energy / BLOCK_LEN as f32).sqrt();
    match bits {
        Bits::One => write_levels::<S, 1>(simd, block, deviation, codes),
        Bits::Two => write_levels::<S, 2>(simd, block, deviation, codes),
        Bits::Three => write_levels::<S, 3>(simd, block, deviation, codes),
        Bits::Four => write_levels::<S, 4>(simd, block, deviation, codes),
    }
}

#[inline(always)]
fn write_levels<S: Simd, const BITS: usize>(simd: S, block: &mut Block, deviation: f32, codes: &mut [u8]) -> f32 {
    let levels = levels(BITS);
    let mut planes = [BitPlane(i32x8::splat(simd, 0)); BITS];
    let mut overlap = f32x8::splat(simd, 0.0);
    for row in rows(block) {
        let row = f32x8::from_slice(simd, row);
        let mut code = [row.simd_lt(0.0); BITS];
        // A binary search among the borders, which lie halfway between the levels.
        for known in 1..BITS {
            let border: f32x8<S> = pick(simd, &code[1..known], |high_bits| {
                let above = (2 * high_bits + 1) << (BITS - 1 - known);
                (levels[above - 1] + levels[above]) / 2.0 * deviation
            });
            code[known] = row.abs().simd_gt(border);
        }
        overlap += row.abs() * pick::<S, f32x8<S>>(simd, &code[1..], |number| levels[number]);
        for (plane, bits) in planes.iter_mut().zip(code) {
            plane.push(bits);
        }
    }
    for (index, plane) in planes.into_iter().enumerate() {
        plane.write(&mut codes[index * BitPlane::<S>::BYTES..]);
    }
    block::add_lanes(overlap)
}

/// Adds the block as it is written, still rotated.
#[inline(always)]
pub(super) fn add<S: Simd>(simd: S, bits: Bits, scale: Scale, codes: &[u8], total: &mut Block) {
    match bits {
        Bits::One => add_levels::<S, 1>(simd, scale.value(), codes, total),
        Bits::Two => add_levels::<S, 2>(simd, scale.value(), codes, total),
        Bits::Three => add_levels::<S, 3>(simd, scale.value(), codes, total),
        Bits::Four => add_levels::<S, 4>(simd, scale.value(), codes, total),
    }
}

#[inline(always)]
fn add_levels<S: Simd, const BITS: usize>(simd: S, scale: f32, codes: &[u8], total: &mut Block) {
    let mut planes = [i32x16::splat(simd, 0); BITS];
    for (index, plane) in planes.iter_mut().enumerate() {
        *plane = BitPlane::read(simd, &codes[index * BitPlane::<S>::BYTES..]).by_sixteen();
    }
    for rows in total.as_chunks_mut::<16>().0 {
        let mut code = [mask32x16::splat(simd, false); BITS];
        for index in 1..BITS {
            code[index] = planes[index].simd_lt(0);
        }
        let magnitudes: f32x16<S> = pick(simd, &code[1..], |number| levels(BITS)[number] * scale);
        let values = (magnitudes.bitcast::<i32x16<S>>() ^ planes[0] & i32::MIN).bitcast::<f32x16<S>>();
        (f32x16::from_slice(simd, rows) + values).store_slice(rows);
        for plane in &mut planes {
            *plane <<= 2;
        }
    }
}

/// In each lane, `table(number)` for the number that up to three `bits` spell, the highest first.
#[inline(always)]
fn pick<S: Simd, V: SimdBase<S, Element = f32>>(simd: S, bits: &[V::Mask], table: impl Fn(usize) -> f32) -> V {
    macro_rules! pick {
        ($number:expr;) => { V::splat(simd, table($number)) };
        ($number:expr; $high:ident $($lower:ident)*) => {
            $high.select(pick!(2 * $number + 1; $($lower)*), pick!(2 * $number; $($lower)*))
        };
    }
    match *bits {
        [] => pick!(0;),
        [a] => pick!(0; a),
        [a, b] => pick!(0; a b),
        [a, b, c, ..] => pick!(0; a b c),
    }
}

/// No block with this scale is longer.
pub(super) fn length(bits: Bits, scale: Scale) -> f32 {
    let top_level = levels(bits.count()).last().expect("there are levels");
    scale.value() * top_level * (BLOCK_LEN as f32).sqrt()
}

/// The expected squared error of a block whose scale is 1.
pub(super) fn noise(bits: Bits) -> f32 {
    // The levels' mean squared error for a standard normal value.
    let distortion = [0.3634, 0.1175, 0.03454, 0.009497][bits.count() - 1];
    BLOCK_LEN as f32 * distortion * (1.0 - distortion)
}
