//! The Newton-Schulz iteration, which brings a matrix's singular values near 1 by matrix products alone.
//!
//! Each iteration is `X = Z X`, where `Z = aI + bR + cR²` and `R = X Xᵀ`. All the `Z` and `R` are symmetric and commute,
//! and the next `R` is `Z R Z`. So the iterations run on squares of the shorter side, each product needs only one
//! triangle, and `X` is multiplied once, at the end. journal/owners-optimizer.md has what each of those gains.

use std::sync::Mutex;

use faer::linalg::matmul::matmul;
use faer::linalg::matmul::triangular::{self, BlockStructure};
use faer::{Accum, MatMut, MatRef, Par};

use crate::clip::squared_length;

/// Muon's `a`, `b` and `c`. They raise small singular values fast, and leave the others between about 0.7 and 1.2.
const COEFFICIENTS: [f32; 3] = [3.4445, -4.775, 2.0315];
/// An entry below this share of the norm counts as zero, so that no product of a few is subnormal.
const FAINTEST: f32 = 1e-12;
/// Values in a cache line.
const LINE: usize = 16;
/// Columns of a product that one thread works out at a time.
const PANEL: usize = 128;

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
    // Read column by column, the same values are the transposed matrix.
    let (rows, mut result) = (values.len() / width, vec![0.0; values.len()]);
    let turned = MatRef::from_column_major_slice(&values, width, rows);
    let squares = Squares::new(rows.min(width), threads);
    let factor = squares.product_of_iterations(if rows > width { turned } else { turned.transpose() }, iterations);
    let (left, right) = if rows > width { (squares.view(&factor), turned) } else { (turned, squares.view(&factor)) };
    for_each_panel(&mut result, width, threads, |first, count, panel| {
        let out = MatMut::from_column_major_slice_mut(panel, width, count);
        matmul(out, Accum::Replace, left, right.subcols(first, count), 1.0, Par::Seq);
    });
    result
}

/// Shares a matrix's columns among threads. `work` is given the first of a panel's columns, their count and their values.
/// The panels are the same for any number of threads, and so are the result's bits.
fn for_each_panel(matrix: &mut [f32], stride: usize, threads: usize, work: impl Fn(usize, usize, &mut [f32]) + Sync) {
    let panels = matrix.chunks_mut(PANEL * stride);
    let (threads, queue) = (threads.min(panels.len()), Mutex::new(panels.enumerate()));
    let next = || queue.lock().expect("taking a panel cannot panic").next();
    let drain = || std::iter::from_fn(next).for_each(|(at, panel)| work(at * PANEL, panel.len() / stride, panel));
    if threads <= 1 {
        return drain();
    }
    rayon::in_place_scope(|scope| {
        (1..threads).for_each(|_| scope.spawn(|_| drain()));
        drain();
    });
}

/// Arithmetic on symmetric matrices of one size.
#[derive(Clone, Copy)]
struct Squares {
    side: usize,
    /// From one column to the next: an odd number of cache lines, or a row's values would all fall in one cache set.
    stride: usize,
    threads: usize,
}

impl Squares {
    fn new(side: usize, threads: usize) -> Self {
        Self { side, stride: (side.div_ceil(LINE) | 1) * LINE, threads }
    }

    fn product_of_iterations(&self, x: MatRef<f32>, iterations: u8) -> Vec<f32> {
        let [a, b, c] = COEFFICIENTS;
        let [mut r, mut z, mut total, mut spare] = std::array::from_fn(|_| vec![0.0; self.side * self.stride]);
        self.multiply(&mut r, x, x.transpose());
        for iteration in 1..=iterations {
            self.multiply(&mut z, self.view(&r), self.view(&r));
            z.iter_mut().zip(&r).for_each(|(z, r)| *z = b * r + c * *z);
            z.iter_mut().step_by(self.stride + 1).for_each(|z| *z += a);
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
        MatRef::from_column_major_slice(values, self.stride, self.side).subrows(0, self.side)
    }

    /// For a product that is known to be symmetric.
    fn multiply(&self, product: &mut [f32], left: MatRef<f32>, right: MatRef<f32>) {
        let (Self { side, stride, threads }, whole) = (*self, BlockStructure::Rectangular);
        for_each_panel(product, stride, threads, |first, count, panel| {
            let panel = MatMut::from_column_major_slice_mut(panel, stride, count);
            let (corner, below) = panel.subrows_mut(first, side - first).split_at_row_mut(count);
            let (upper, lower) = left.subrows(first, side - first).split_at_row(count);
            let (right, half) = (right.subcols(first, count), BlockStructure::TriangularLower);
            triangular::matmul(corner, half, Accum::Replace, upper, whole, right, whole, 1.0, Par::Seq);
            matmul(below, Accum::Replace, lower, right, 1.0, Par::Seq);
        });
        for first in (0..side).step_by(LINE) {
            for column in first + 1..side {
                for row in first..column.min(first + LINE) {
                    product[column * stride + row] = product[row * stride + column];
                }
            }
        }
    }
}
