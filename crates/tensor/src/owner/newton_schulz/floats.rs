//! The iteration's arithmetic in `f32`, by a library that has kernels for every kind of CPU.

use faer::linalg::matmul::matmul;
use faer::linalg::matmul::triangular::{self, BlockStructure};
use faer::{Accum, MatMut, MatRef, Par};

use super::Squares;
use crate::owner::threads;
use crate::scratch::{self, Scratch};

/// Values in a cache line.
const LINE: usize = 16;
/// Columns of a product that one thread works out at a time.
const PANEL: usize = 128;

#[derive(Clone, Copy)]
pub(super) struct Floats {
    side: usize,
    /// From one column to the next.
    stride: usize,
    threads: usize,
}

impl Squares for Floats {
    type Symmetric = Scratch<f32>;
    const MOST_ITERATIONS: u8 = u8::MAX;

    fn gram(self, values: &[f32], width: usize) -> Scratch<f32> {
        let x = if values.len() / width > width { turned(values, width) } else { turned(values, width).transpose() };
        self.multiply(x, x.transpose())
    }

    fn product(self, left: &Scratch<f32>, right: &Scratch<f32>) -> Scratch<f32> {
        self.multiply(self.view(left), self.view(right))
    }

    fn quadratic(self, [a, b, c]: [f32; 3], r: &Scratch<f32>) -> Scratch<f32> {
        let mut z = self.product(r, r);
        for (at, (z, r)) in z.chunks_mut(self.stride).zip(r.chunks(self.stride)).enumerate() {
            z[..self.side].iter_mut().zip(r).for_each(|(z, r)| *z = b * r + c * *z);
            z[at] += a;
        }
        z
    }

    fn apply(self, factor: &Scratch<f32>, values: &mut [f32], width: usize) {
        let (mut result, x, factor) = (Scratch::new(values.len()), turned(values, width), self.view(factor));
        let (left, right) = if values.len() / width > width { (factor, x) } else { (x, factor) };
        self.for_each_panel(&mut result, width, |first, count, panel| {
            let out = MatMut::from_column_major_slice_mut(panel, width, count);
            matmul(out, Accum::Replace, left, right.subcols(first, count), 1.0, Par::Seq);
        });
        values.copy_from_slice(&result);
    }
}

impl Floats {
    pub fn new(side: usize, threads: usize) -> Self {
        Self { side, stride: scratch::stride(side), threads }
    }

    fn view<'a>(&self, values: &'a [f32]) -> MatRef<'a, f32> {
        MatRef::from_column_major_slice(values, self.stride, self.side).subrows(0, self.side)
    }

    /// For a product that is known to be symmetric.
    fn multiply(&self, left: MatRef<f32>, right: MatRef<f32>) -> Scratch<f32> {
        let (Self { side, stride, .. }, whole) = (*self, BlockStructure::Rectangular);
        let mut scratch = Scratch::new(side * stride);
        let product = &mut *scratch;
        self.for_each_panel(product, stride, |first, count, panel| {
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
        scratch
    }

    /// `work` is given the first of a panel's columns, their count and their values.
    fn for_each_panel(self, matrix: &mut [f32], stride: usize, work: impl Fn(usize, usize, &mut [f32]) + Sync) {
        let panels = matrix.chunks_mut(PANEL * stride).enumerate();
        threads::for_each(self.threads, panels, |(at, panel)| work(at * PANEL, panel.len() / stride, panel));
    }
}

/// Read column by column, a matrix's rows are its transpose.
fn turned(values: &[f32], width: usize) -> MatRef<'_, f32> {
    MatRef::from_column_major_slice(values, width, values.len() / width)
}
