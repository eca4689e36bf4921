//! Products of a thin matrix and a wide one. They are written out since a library's kernels give other bits on other CPUs.

use fearless_simd::prelude::*;
use fearless_simd::{f32x8, f32x16};

use crate::codec::block::add_lanes;
use crate::scratch::{self, Scratch};

/// Rows of a result that share each load of a term.
const ROWS_AT_ONCE: usize = 4;
/// A dot product has a running sum for each place in so many values.
const STRIP: usize = 64;

/// A right factor's directions. Each begins at a cache line, and in another cache set than its neighbours.
pub struct Directions {
    values: Scratch<f32>,
    width: usize,
    stride: usize,
}

impl Directions {
    pub fn from_values(values: &[f32], width: usize) -> Self {
        let stride = scratch::stride(width);
        let mut spaced = Scratch::new(values.len() / width * stride);
        for (place, direction) in spaced.chunks_mut(stride).zip(values.chunks(width)) {
            place[..width].copy_from_slice(direction);
        }
        Self { values: spaced, width, stride }
    }

    #[inline(always)]
    pub fn get(&self, at: usize) -> &[f32] {
        &self.values[at * self.stride..][..self.width]
    }

    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = &[f32]> {
        self.values.chunks(self.stride).map(|direction| &direction[..self.width])
    }
}

/// Calls a function with a count of rows as its first constant.
macro_rules! with_rows {
    ($count:expr, $function:ident $(::<$other:literal>)? ($($argument:expr),*)) => {
        match $count {
            1 => $function::<1, $($other,)? _>($($argument),*),
            2 => $function::<2, $($other,)? _>($($argument),*),
            3 => $function::<3, $($other,)? _>($($argument),*),
            _ => $function::<ROWS_AT_ONCE, $($other,)? _>($($argument),*),
        }
    };
}

/// Adds each term to the matrix `total`, in order. A term is a factor for each row, and a value for each column.
#[inline(always)]
pub fn add_outer<'a, S: Simd>(
    simd: S,
    total: &mut [f32],
    width: usize,
    terms: impl Iterator<Item = (&'a [f32], &'a [f32])> + Clone,
) {
    for (index, rows) in total.chunks_mut(ROWS_AT_ONCE * width).enumerate() {
        let terms = terms.clone().map(|(factors, values)| (&factors[index * ROWS_AT_ONCE..], &values[..width]));
        match S::f32s::LEN {
            16 => with_rows!(rows.len() / width, add_to_rows::<4>(simd, rows, terms)),
            _ => with_rows!(rows.len() / width, add_to_rows::<2>(simd, rows, terms)),
        }
    }
}

#[inline(always)]
fn add_to_rows<'a, const ROWS: usize, const VECTORS: usize, S: Simd>(
    simd: S,
    rows: &mut [f32],
    mut terms: impl Iterator<Item = (&'a [f32], &'a [f32])>,
) {
    const TERMS_AT_ONCE: usize = 16;
    let (width, lanes) = (rows.len() / ROWS, size_of::<S::f32s>() / size_of::<f32>());
    let whole = width - width % (VECTORS * lanes);
    loop {
        let (mut held, mut count) = ([([0.0; ROWS], &[][..]); TERMS_AT_ONCE], 0);
        for (held, (factors, values)) in held.iter_mut().zip(&mut terms) {
            (*held, count) = ((std::array::from_fn(|row| factors[row]), values), count + 1);
        }
        if count == 0 {
            return;
        }
        for first in (0..whole).step_by(VECTORS * lanes) {
            let mut sums = [[S::f32s::splat(simd, 0.0); VECTORS]; ROWS];
            for (row, sums) in sums.iter_mut().enumerate() {
                *sums = load(simd, &rows[row * width + first..]);
            }
            for (factors, values) in &held[..count] {
                let values: [S::f32s; VECTORS] = load(simd, &values[first..]);
                for (sums, &factor) in sums.iter_mut().zip(factors) {
                    for (sum, &value) in sums.iter_mut().zip(&values) {
                        *sum += value * factor;
                    }
                }
            }
            for (row, sums) in sums.iter().enumerate() {
                let strip = &mut rows[row * width + first..][..VECTORS * lanes];
                for (sum, place) in sums.iter().zip(strip.chunks_exact_mut(lanes)) {
                    sum.store_slice(place);
                }
            }
        }
        for (factors, values) in &held[..if whole < width { count } else { 0 }] {
            for (row, factor) in rows.chunks_mut(width).zip(factors) {
                row[whole..].iter_mut().zip(&values[whole..]).for_each(|(total, value)| *total += value * factor);
            }
        }
    }
}

#[inline(always)]
fn load<S: Simd, V: SimdBase<S, Element = f32>, const N: usize>(simd: S, values: &[f32]) -> [V; N] {
    let (mut vectors, lanes) = ([V::splat(simd, 0.0); N], size_of::<V>() / size_of::<f32>());
    for (vector, values) in vectors.iter_mut().zip(values[..N * lanes].chunks_exact(lanes)) {
        *vector = V::from_slice(simd, values);
    }
    vectors
}

/// The dot product of `values` with each row of `matrix`.
#[inline(always)]
pub(super) fn dots<S: Simd>(simd: S, matrix: &[f32], values: &[f32], products: &mut [f32]) {
    // Narrower vectors have no room in the registers for several rows' sums.
    let at_once = if size_of::<S::f32s>() == size_of::<f32x16<S>>() { ROWS_AT_ONCE } else { 1 };
    for (rows, products) in matrix.chunks(at_once * values.len()).zip(products.chunks_mut(at_once)) {
        with_rows!(products.len(), dot_rows(simd, rows, values, products));
    }
}

#[inline(always)]
pub fn dot<S: Simd>(simd: S, first: &[f32], second: &[f32]) -> f32 {
    let mut product = [0.0];
    dot_rows::<1, _>(simd, first, second, &mut product);
    product[0]
}

#[inline(always)]
fn dot_rows<const ROWS: usize, S: Simd>(simd: S, rows: &[f32], values: &[f32], products: &mut [f32]) {
    let (strips, tail) = values.as_chunks::<STRIP>();
    let rows: [_; ROWS] = std::array::from_fn(|row| rows[row * values.len()..][..values.len()].as_chunks::<STRIP>());
    let mut sums = [[f32x16::splat(simd, 0.0); 4]; ROWS];
    for (index, strip) in strips.iter().enumerate() {
        let strip: [f32x16<S>; 4] = load(simd, strip);
        for (sums, (row, _)) in sums.iter_mut().zip(&rows) {
            let row: [f32x16<S>; 4] = load(simd, &row[index]);
            for at in 0..4 {
                sums[at] += strip[at] * row[at];
            }
        }
    }
    for ((product, sums), (_, row_tail)) in products.iter_mut().zip(&sums).zip(&rows) {
        let whole = add_lanes((halves(sums[0]) + halves(sums[1])) + (halves(sums[2]) + halves(sums[3])));
        *product = tail.iter().zip(*row_tail).fold(whole, |sum, (own, other)| sum + own * other);
    }
}

#[inline(always)]
fn halves<S: Simd>(values: f32x16<S>) -> f32x8<S> {
    let (low, high) = values.split();
    low + high
}
