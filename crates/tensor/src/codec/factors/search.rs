//! Finds a matrix's strongest directions, by subspace iteration from a random start.

use fearless_simd::{Simd, dispatch};

use super::products::{add_outer, dot, dots};
use crate::codec::level::level;
use crate::codec::noise::draw;
use crate::scratch::Scratch;

/// With one pass the rest of a real gradient has a tenth more noise.
const PASSES: usize = 2;
/// With fewer rows than this for each direction, half of them would say too little.
const LEAST_TO_HALVE: usize = 12;
/// Rows that stay in the cache while every direction uses them.
const ROWS_AT_ONCE: usize = 8;
/// What is left of a direction is only rounding below this share of its squared length.
const LEAST_LEFT: f32 = 1e-10;

/// A matrix with each row counted in a unit of its own, so that small rows matter as much as large ones.
pub struct Rows<'a> {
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
            left = self.left_for(&self.aligned_right_for(&left));
        }
        left
    }

    /// As good, in half the time. The start is sums of rows, and the first pass takes a random half of them.
    pub fn strongest_left_from_half(&self, rank: usize, seed: u64) -> Vec<f32> {
        let (mut sums, bits) = (Scratch::<f32>::new(rank * self.width), |row: usize| draw(seed, row as u64));
        sums.fill(0.0);
        dispatch!(level(), _simd => for (nth, &(row, inverse, values)) in self.rows.iter().enumerate() {
            let factor = if bits(row) & 1 == 0 { inverse } else { -inverse };
            sums[nth % rank * self.width..].iter_mut().zip(values).for_each(|(sum, value)| *sum += value * factor);
        });
        let is_taken = |(row, ..): &&(usize, _, _)| self.rows.len() < LEAST_TO_HALVE * rank || bits(*row) & 2 == 0;
        let half = Self { rows: self.rows.iter().filter(is_taken).copied().collect(), ..*self };
        self.left_for(&half.aligned_right_for(&half.left_for(&sums)))
    }

    /// The orthonormal directions that go best with a right factor.
    fn left_for(&self, right: &[f32]) -> Vec<f32> {
        let rank = right.len() / self.width;
        let (mut left, mut products) = (vec![0.0; rank * self.height], vec![0.0; rank]);
        dispatch!(level(), simd => {
            for &(row, inverse, values) in &self.rows {
                dots(simd, right, values, &mut products);
                for (at, product) in products.iter().enumerate() {
                    left[at * self.height + row] = product * inverse;
                }
            }
            orthonormalise(simd, &mut left, self.height);
        });
        left
    }

    /// The right factor that goes best with these orthonormal directions.
    pub fn right_for(&self, left: &[f32]) -> Vec<f32> {
        self.aligned_right_for(left).to_vec()
    }

    fn aligned_right_for(&self, left: &[f32]) -> Scratch<f32> {
        let rank = left.len() / self.height;
        let (mut right, mut factors) = (Scratch::new(rank * self.width), vec![0.0; ROWS_AT_ONCE * rank]);
        right.fill(0.0);
        dispatch!(level(), simd => for rows in self.rows.chunks(ROWS_AT_ONCE) {
            for (factors, &(row, inverse, _)) in factors.chunks_mut(rank).zip(rows) {
                for (at, factor) in factors.iter_mut().enumerate() {
                    *factor = left[at * self.height + row] * inverse;
                }
            }
            add_outer(simd, &mut right, self.width, factors.chunks(rank).zip(rows.iter().map(|row| row.2)));
        });
        right
    }
}

/// Gram-Schmidt, twice over, since one direction may be far stronger than the next.
#[inline(always)]
fn orthonormalise<S: Simd>(simd: S, directions: &mut [f32], len: usize) {
    for first in (0..directions.len()).step_by(len) {
        let (before, own) = directions[..first + len].split_at_mut(first);
        let whole = dot(simd, own, own);
        for other in before.chunks(len).chain(before.chunks(len)) {
            let overlap = dot(simd, own, other);
            own.iter_mut().zip(other).for_each(|(own, other)| *own -= overlap * other);
        }
        let left = dot(simd, own, own);
        let scale = if left > whole * LEAST_LEFT { 1.0 / left.sqrt() } else { 0.0 };
        own.iter_mut().for_each(|value| *value *= scale);
    }
}
