//! The Newton-Schulz iteration, which brings a matrix's singular values near 1 by matrix products alone.
//!
//! Each iteration is `X = Z X`, where `Z = aI + bR + cR²` and `R = X Xᵀ`. All the `Z` and `R` are symmetric and commute,
//! and the next `R` is `Z R Z`. So the iterations run on squares of the shorter side, each product needs only one
//! triangle, and `X` is multiplied once, at the end. journal/owners-optimizer.md has what each of those gains.

use faer::linalg::matmul::matmul;
use faer::linalg::matmul::triangular::{self, BlockStructure};
use faer::{Accum, MatMut, MatRef, Par};

use crate::clip::squared_length;

/// Muon's `a`, `b` and `c`. They raise small singular values fast, and leave the others between about 0.7 and 1.2.
const COEFFICIENTS: [f32; 3] = [3.4445, -4.775, 2.0315];
/// An entry below this share of the norm counts as zero, so that no product of a few is subnormal.
const FAINTEST: f32 = 1e-12;
/// The side of the tiles in which a triangle is mirrored: a cache line.
const TILE: usize = 16;

/// The operations that a matrix of this shape takes.
pub(super) fn flops(rows: usize, width: usize, iterations: u8) -> u64 {
    let (short, long) = (rows.min(width) as u64, rows.max(width) as u64);
    (short * short).saturating_mul(3 * long + (4 * u64::from(iterations) - 3) * short)
}

/// `values` are the matrix's rows, each of `width` finite values, and so is the result.
pub(super) fn orthogonalised(mut values: Vec<f32>, width: usize, iterations: u8, threads: usize) -> Vec<f32> {
    let shrink = squared_length(&values).sqrt().recip();
    if shrink.is_infinite() {
        return values;
    }
    for value in &mut values {
        let share = (f64::from(*value) * shrink) as f32;
        *value = if share.abs() < FAINTEST { 0.0 } else { share };
    }
    let (rows, mut result) = (values.len() / width, vec![0.0; values.len()]);
    let mut x = MatRef::from_row_major_slice(&values, rows, width);
    let mut out = MatMut::from_row_major_slice_mut(&mut result, rows, width);
    if rows > width {
        (x, out) = (x.transpose(), out.transpose_mut());
    }
    let squares = Squares { side: x.nrows(), par: if threads > 1 { Par::rayon(threads) } else { Par::Seq } };
    let factor = squares.product_of_iterations(x, iterations);
    matmul(out, Accum::Replace, squares.view(&factor), x, 1.0, squares.par);
    result
}

/// Arithmetic on symmetric matrices of one size.
struct Squares {
    side: usize,
    par: Par,
}

impl Squares {
    fn product_of_iterations(&self, x: MatRef<f32>, iterations: u8) -> Vec<f32> {
        let [a, b, c] = COEFFICIENTS;
        let [mut r, mut z, mut total, mut spare] = std::array::from_fn(|_| vec![0.0; self.side * self.side]);
        self.multiply(&mut r, x, x.transpose());
        for iteration in 1..=iterations {
            self.multiply(&mut z, self.view(&r), self.view(&r));
            z.iter_mut().zip(&r).for_each(|(z, r)| *z = b * r + c * *z);
            z.iter_mut().step_by(self.side + 1).for_each(|z| *z += a);
            if iteration == 1 {
                total.copy_from_slice(&z);
            } else {
                self.multiply(&mut spare, self.view(&z), self.view(&total));
                std::mem::swap(&mut spare, &mut total);
            }
            if iteration < iterations {
                self.multiply(&mut spare, self.view(&z), self.view(&r));
                self.multiply(&mut r, self.view(&spare), self.view(&z));
            }
        }
        total
    }

    fn view<'a>(&self, values: &'a [f32]) -> MatRef<'a, f32> {
        MatRef::from_column_major_slice(values, self.side, self.side)
    }

    /// For a product that is known to be symmetric.
    fn multiply(&self, product: &mut [f32], left: MatRef<f32>, right: MatRef<f32>) {
        let (side, whole) = (self.side, BlockStructure::Rectangular);
        let (out, half) = (MatMut::from_column_major_slice_mut(product, side, side), BlockStructure::TriangularLower);
        triangular::matmul(out, half, Accum::Replace, left, whole, right, whole, 1.0, self.par);
        for first in (0..side).step_by(TILE) {
            for column in first + 1..side {
                for row in first..column.min(first + TILE) {
                    product[column * side + row] = product[row * side + column];
                }
            }
        }
    }
}
