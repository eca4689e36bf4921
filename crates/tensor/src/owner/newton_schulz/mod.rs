//! The Newton-Schulz iteration, which brings a matrix's singular values near 1 by matrix products alone.
//!
//! Each iteration is `X = Z X`, where `Z = aI + bR + cR²` and `R = X Xᵀ`. All the `Z` and `R` are symmetric and commute,
//! and the next `R` is `Z R Z`. So the iterations run on squares of the shorter side, each product needs only one
//! triangle, and `X` is multiplied only after several. journal/owners-optimizer.md has what each of those gains.

mod floats;
mod integers;
mod products;
#[cfg(test)]
mod tests;

use self::floats::Floats;
use self::integers::Integers;
use crate::clip::squared_length;
use crate::with_widest_vectors;

/// Muon's `a`, `b` and `c`. They raise small singular values fast, and leave the others between about 0.7 and 1.2.
const COEFFICIENTS: [f32; 3] = [3.4445, -4.775, 2.0315];
/// An entry below this share of the norm counts as zero, so that no product of a few is subnormal.
const FAINTEST: f32 = 1e-12;
/// Smaller matrices take too little time to be worth any rounding.
const LEAST_SIDE_FOR_INTEGERS: usize = 256;

/// Arithmetic on the symmetric matrices of one size. A matrix `X` is its rows, each of `width` values.
trait Squares: Copy {
    type Symmetric;
    /// Each iteration multiplies the squares' rounding by 12, so `X` is worked out afresh after so many.
    const MOST_ITERATIONS: u8;

    /// The dot products of `X`'s rows, or of its columns if those are fewer.
    fn gram(self, x: &[f32], width: usize) -> Self::Symmetric;
    /// They must commute.
    fn product(self, left: &Self::Symmetric, right: &Self::Symmetric) -> Self::Symmetric;
    /// `aI + bR + cR²`.
    fn quadratic(self, coefficients: [f32; 3], r: &Self::Symmetric) -> Self::Symmetric;
    /// Multiplies `X` on its shorter side.
    fn apply(self, factor: &Self::Symmetric, x: &mut [f32], width: usize);
}

/// The operations that a matrix of this shape takes in `f32`.
pub(super) fn flops(rows: usize, width: usize, iterations: u8) -> u64 {
    let (short, long) = (rows.min(width) as u64, rows.max(width) as u64);
    (short * short).saturating_mul(3 * long + (4 * u64::from(iterations) - 3) * short)
}

/// `values` are the matrix's rows, each of `width` finite values.
pub(super) fn orthogonalise(values: &mut [f32], width: usize, iterations: u8, threads: usize) {
    let side = width.min(values.len() / width);
    if side >= LEAST_SIDE_FOR_INTEGERS && products::are_fast() {
        iterate(Integers { side, threads }, values, width, iterations);
    } else {
        iterate(Floats::new(side, threads), values, width, iterations);
    }
}

fn iterate<S: Squares>(squares: S, values: &mut [f32], width: usize, iterations: u8) {
    let shrink = squared_length(values).sqrt().recip();
    if shrink.is_infinite() {
        return;
    }
    with_widest_vectors(
        #[inline(always)]
        || {
            for value in &mut *values {
                let share = (f64::from(*value) * shrink) as f32;
                *value = if share.abs() < FAINTEST { 0.0 } else { share };
            }
        },
    );
    for done in (0..iterations).step_by(S::MOST_ITERATIONS.into()) {
        let count = S::MOST_ITERATIONS.min(iterations - done);
        squares.apply(&product_of_iterations(squares, squares.gram(values, width), count), values, width);
    }
}

fn product_of_iterations<S: Squares>(squares: S, mut r: S::Symmetric, iterations: u8) -> S::Symmetric {
    let mut total = None;
    for iteration in 1..=iterations {
        let z = squares.quadratic(COEFFICIENTS, &r);
        if iteration < iterations {
            r = squares.product(&squares.product(&z, &r), &z);
        }
        total = Some(total.map(|total| squares.product(&z, &total)).unwrap_or(z));
    }
    total.expect("Muon has at least one iteration")
}
