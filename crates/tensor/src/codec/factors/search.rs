//! Finds a matrix's strongest directions, by subspace iteration from a random start.
//!
//! The products are written out here since a library's kernels give other bits on other CPUs.

use fearless_simd::prelude::*;
use fearless_simd::{dispatch, f32x8};

use crate::codec::block::{LANES, add_lanes};
use crate::codec::level::level;
use crate::codec::noise::draw;

/// With one pass the rest of a real gradient has a tenth more noise.
const PASSES: usize = 2;
/// Values that stay in registers while something is added to them.
const STRIP: usize = 64;
/// Rows that stay in the cache while every direction uses them.
const ROWS_AT_ONCE: usize = 8;
/// What is left of a direction is only rounding below this share of its squared length.
const LEAST_LEFT: f32 = 1e-10;

/// A matrix with each row counted in a unit of its own, so that small rows matter as much as large ones.
pub(super) struct Rows<'a> {
    /// The index, one over the unit, and the values of each row that has a unit.
    rows: Vec<(usize, f32, &'a [f32])>,
    height: usize,
    width: usize,
}

impl<'a> Rows<'a> {
    /// A row whose unit is zero counts as zeros.
    pub fn new(matrix: &'a [f32], width: usize, units: impl Iterator<Item = f32>) -> Self {
        let rows = matrix.chunks(width).zip(units).enumerate().filter(|(_, (_, unit))| *unit > 0.0);
        let rows = rows.map(|(index, (values, unit))| (index, 1.0 / unit, values)).collect();
        Self { rows, height: matrix.len() / width, width }
    }

    /// Orthonormal directions with a value for each row. Some are zeros if the matrix has fewer than `rank`.
    pub fn strongest_left(&self, rank: usize, seed: u64) -> Vec<f32> {
        let uniform = |at| draw(seed, at as u64) as i64 as f32 / i64::MAX as f32;
        let mut left: Vec<f32> = (0..rank * self.height).map(uniform).collect();
        for _ in 0..PASSES {
            let right = self.right_for(&left);
            left.fill(0.0);
            dispatch!(level(), simd => {
                for &(row, inverse, values) in &self.rows {
                    for (at, direction) in right.chunks(self.width).enumerate() {
                        left[at * self.height + row] = dot(simd, values, direction) * inverse;
                    }
                }
                orthonormalise(simd, &mut left, self.height);
            });
        }
        left
    }

    /// The right factor that goes best with these orthonormal directions.
    pub fn right_for(&self, left: &[f32]) -> Vec<f32> {
        let mut right = vec![0.0; left.len() / self.height * self.width];
        dispatch!(level(), _simd => for rows in self.rows.chunks(ROWS_AT_ONCE) {
            for (left, right) in left.chunks(self.height).zip(right.chunks_mut(self.width)) {
                add_multiples(right, rows.iter().map(|&(row, inverse, values)| (left[row] * inverse, values)));
            }
        });
        right
    }
}

/// Adds a multiple of the first values of each term.
#[inline(always)]
pub(super) fn add_multiples<'a>(total: &mut [f32], terms: impl Iterator<Item = (f32, &'a [f32])> + Clone) {
    let (strips, tail) = total.as_chunks_mut::<STRIP>();
    for (index, strip) in strips.iter_mut().enumerate() {
        let mut sums = *strip;
        for (times, values) in terms.clone() {
            add_multiple(&mut sums, times, &values[index * STRIP..][..STRIP]);
        }
        *strip = sums;
    }
    for (times, values) in terms.take(if tail.is_empty() { 0 } else { usize::MAX }) {
        add_multiple(tail, times, &values[strips.len() * STRIP..]);
    }
}

#[inline(always)]
fn add_multiple(total: &mut [f32], times: f32, values: &[f32]) {
    for (total, value) in total.iter_mut().zip(values) {
        *total += times * value;
    }
}

#[inline(always)]
fn dot<S: Simd>(simd: S, first: &[f32], second: &[f32]) -> f32 {
    let ((strips, tail), (other_strips, other_tail)) = (first.as_chunks::<STRIP>(), second.as_chunks::<STRIP>());
    let mut sums = [f32x8::splat(simd, 0.0); STRIP / LANES];
    for (strip, other) in strips.iter().zip(other_strips) {
        for ((sum, own), other) in sums.iter_mut().zip(strip.chunks_exact(LANES)).zip(other.chunks_exact(LANES)) {
            *sum += f32x8::from_slice(simd, own) * f32x8::from_slice(simd, other);
        }
    }
    let [a, b, c, d, e, f, g, h] = sums;
    let whole = add_lanes(((a + b) + (c + d)) + ((e + f) + (g + h)));
    tail.iter().zip(other_tail).fold(whole, |sum, (own, other)| sum + own * other)
}

/// Gram-Schmidt, twice over, since one direction may be far stronger than the next.
#[inline(always)]
fn orthonormalise<S: Simd>(simd: S, directions: &mut [f32], len: usize) {
    for first in (0..directions.len()).step_by(len) {
        let (before, own) = directions[..first + len].split_at_mut(first);
        let whole = dot(simd, own, own);
        for other in before.chunks(len).chain(before.chunks(len)) {
            add_multiple(own, -dot(simd, own, other), other);
        }
        let left = dot(simd, own, own);
        let scale = if left > whole * LEAST_LEFT { 1.0 / left.sqrt() } else { 0.0 };
        own.iter_mut().for_each(|value| *value *= scale);
    }
}
