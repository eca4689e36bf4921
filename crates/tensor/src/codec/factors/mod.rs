//! Low-rank factors: a few strong directions of each matrix in a chunk, which are sent apart from the rest.
//!
//! A rotating format adds noise in proportion to what it codes, and spreads it evenly. Most of a transformer's gradient
//! lies in a few directions, so their noise would drown all the others. The rest is what the *decoded* factors leave,
//! so the code stays unbiased however poor they are. See journal/factors.md.
//!
//! The section has a fixed size. It holds one entry for each matrix, in order, and then zeros:
//!
//! | bytes | |
//! | --- | --- |
//! | 4 each | where the matrix begins in the chunk, its height and its width |
//! | 1 each | the rank, and the `f32` exponent of the largest row's unit |
//! | 1/2 a row | how often that unit is halved for the row. With 15 the row has no low-rank part |
//! | a 4-bit chunk | the left factor, a direction at a time, in the rows' units |
//! | a 4-bit chunk | the right factor, likewise |
//!
//! An entry that is cut short, out of order or outside the chunk is ignored, with all that follow.

pub(super) mod products;
pub(super) mod search;

use std::collections::VecDeque;
use std::ops::Range;

use fearless_simd::{Simd, dispatch};

use self::products::Directions;
use super::block::{BLOCK_LEN, Block};
use super::coded::Coded;
use super::format::{Bits, Format};
use super::level::level;
use super::noise::draw;
use super::packed::Packed;
use crate::scratch::Scratch;
use crate::{Chunk, chunk};

const FORMAT: Format = Format::Rot(Bits::Four);
const HEADER_BYTES: usize = 14;
const MAX_RANK: usize = 16;
const NO_UNIT: u8 = 15;
/// A row whose peak has an exponent outside these has no low-rank part, so that no product overflows or vanishes.
const EXPONENTS: Range<u8> = 47..208;

/// Whole rows of one width in a chunk, and how many directions of them are sent.
#[derive(Clone, Copy)]
struct Shape {
    start: usize,
    height: usize,
    width: usize,
    rank: usize,
}

/// One entry, decoded. Both factors have a direction at a time, and the left one includes the rows' units.
struct Factors {
    shape: Shape,
    left: Vec<f32>,
    right: Directions,
}

/// The low-rank part of a chunk, which is read from the first block to the last.
pub(super) struct LowRank<'a> {
    entries: VecDeque<Factors>,
    /// It says which values are zero.
    rest: Packed<'a>,
}

impl Shape {
    /// Each run of rows that are equally wide, with the rank that fits its share of `bytes`.
    fn all_in(row_starts: &[u32], value_count: usize, bytes: usize) -> Vec<Self> {
        let ends = row_starts.iter().skip(1).map(|&end| end as usize).chain([value_count]);
        let rows: Vec<Range<usize>> = row_starts.iter().zip(ends).map(|(&start, end)| start as usize..end).collect();
        let fitted = |run: &[Range<usize>]| {
            let (start, height, width) = (run[0].start, run.len(), run[0].len());
            let share = (bytes as u64 * (height * width) as u64 / value_count.max(1) as u64) as usize;
            (1..=MAX_RANK).rev().map(|rank| Self { start, height, width, rank }).find(|shape| shape.bytes() <= share)
        };
        rows.chunk_by(|row, next| row.len() == next.len()).filter_map(fitted).collect()
    }

    fn span(self) -> Range<usize> {
        self.start..self.start + self.height * self.width
    }

    /// Of the rows' units, the left factor and the right one.
    fn part_bytes(self) -> [usize; 3] {
        [self.height.div_ceil(2), FORMAT.bytes(self.rank * self.height), FORMAT.bytes(self.rank * self.width)]
    }

    fn bytes(self) -> usize {
        HEADER_BYTES + self.part_bytes().iter().sum::<usize>()
    }
}

/// Writes the factors of `values` into `section`, which must be zeros, and leaves the rest in `values`.
pub(super) fn take_out(values: &mut [f32], row_starts: &[u32], seed: u64, mut section: &mut [u8]) {
    for shape in Shape::all_in(row_starts, values.len(), section.len()) {
        let entry = entry(&values[shape.span()], shape, seed);
        let factors = Factors::read(&mut &entry[..], 0..values.len()).expect("the entry was just written");
        dispatch!(level(), simd => factors.subtract_from(simd, &mut values[shape.span()]));
        section.split_off_mut(..entry.len()).expect("each entry fits its share").copy_from_slice(&entry);
    }
}

fn entry(matrix: &[f32], shape: Shape, seed: u64) -> Vec<u8> {
    let peak = |row| dispatch!(level(), _simd => chunk::peak(row));
    let exponent = |row| Some((peak(row).to_bits() >> 23) as u8).filter(|it| EXPONENTS.contains(it));
    let exponents: Vec<Option<u8>> = matrix.chunks(shape.width).map(exponent).collect();
    let largest = exponents.iter().flatten().copied().max().unwrap_or(0);
    let halvings = |row: &Option<u8>| row.map_or(NO_UNIT, |own| (largest - own).min(NO_UNIT));
    let pairs: Vec<u8> =
        exponents.chunks(2).map(|two| halvings(&two[0]) | two.get(1).map_or(0, halvings) << 4).collect();

    let rows = search::Rows::new(matrix, shape.width, units(largest, &pairs));
    let left = coded(rows.strongest_left(shape.rank, seed), draw(seed, 1));
    let right = coded(rows.right_for(decoded(&left, shape.rank * shape.height).values()), draw(seed, 2));
    let place = [shape.start, shape.height, shape.width].map(|number| (number as u32).to_le_bytes());
    [place.as_flattened(), &[shape.rank as u8, largest], &pairs, &left, &right].concat()
}

fn units(largest: u8, pairs: &[u8]) -> impl Iterator<Item = f32> {
    pairs.iter().flat_map(|pair| [pair & 15, pair >> 4]).map(move |halvings| match halvings {
        NO_UNIT => 0.0,
        _ => f32::from_bits(u32::from(largest.saturating_sub(halvings)) << 23),
    })
}

/// Without gains, so that the size is fixed.
fn coded(factor: Vec<f32>, seed: u64) -> Vec<u8> {
    let bytes = FORMAT.bytes(factor.len());
    Coded::nearest(FORMAT, &Chunk::from_values(factor), &[], seed).bytes()[..bytes].to_vec()
}

fn decoded(bytes: &[u8], value_count: usize) -> Chunk {
    Coded::from_bytes(FORMAT, value_count, bytes).expect("the length follows from the count").decode()
}

impl Factors {
    /// The next entry of any bytes, if its matrix lies in `room`.
    fn read(bytes: &mut &[u8], room: Range<usize>) -> Option<Self> {
        let (place, &[rank, largest]) = bytes.split_off(..HEADER_BYTES)?.as_chunks::<4>() else { return None };
        let [start, height, width] = [0, 1, 2].map(|at| u32::from_le_bytes(place[at]) as usize);
        let (shape, end) = (Shape { start, height, width, rank: rank.into() }, height.checked_mul(width)?);
        if !(1..=MAX_RANK.min(height).min(width)).contains(&shape.rank)
            || start < room.start
            || end.checked_add(start)? > room.end
        {
            return None;
        }
        let [pairs, left, right] = shape.part_bytes().map(|len| bytes.split_off(..len));
        let mut left = decoded(left?, shape.rank * height).into_values();
        for direction in left.chunks_mut(height) {
            direction.iter_mut().zip(units(largest, pairs?)).for_each(|(value, unit)| *value *= unit);
        }
        Some(Self { shape, left, right: Directions::from_values(decoded(right?, shape.rank * width).values(), width) })
    }

    /// No value of the product is larger.
    fn peak(&self) -> f32 {
        let directions = self.left.chunks(self.shape.height).zip(self.right.iter());
        let mut peak = 0.0;
        dispatch!(level(), _simd => for (left, right) in directions {
            peak += chunk::peak(left) * chunk::peak(right);
        });
        // A thousandth more covers rounding.
        if peak.is_nan() { f32::INFINITY } else { peak * 1.001 }
    }

    /// Adds the product's values from its place `at` on.
    #[inline(always)]
    fn add_from<S: Simd>(&self, simd: S, mut at: usize, mut total: &mut [f32]) {
        let Shape { height, width, rank, .. } = self.shape;
        while !total.is_empty() {
            let (row, column) = (at / width, at % width);
            let columns = total.len().min(width - column);
            let len = if columns == width { total.len() / width * width } else { columns };
            let (rows, later) = total.split_at_mut(len);
            let terms = (0..rank).map(|at| (&self.left[at * height + row..], &self.right.get(at)[column..]));
            products::add_outer(simd, rows, columns, terms);
            (at, total) = (at + len, later);
        }
    }

    /// Zeros stay zero, and nothing else becomes zero.
    #[inline(always)]
    fn subtract_from<S: Simd>(&self, simd: S, matrix: &mut [f32]) {
        let mut product = Scratch::<f32>::new(4 * self.shape.width);
        for (at, values) in (0..).step_by(product.len()).zip(matrix.chunks_mut(product.len())) {
            product.fill(0.0);
            self.add_from(simd, at, &mut product[..values.len()]);
            for (value, &low) in values.iter_mut().zip(product.iter()) {
                let rest = if *value == low { low * f32::EPSILON } else { *value - low };
                *value = if *value == 0.0 { 0.0 } else { rest };
            }
        }
    }
}

impl<'a> LowRank<'a> {
    /// `None` if the chunk has none.
    pub fn of(rest: Packed<'a>, value_count: usize) -> Option<Self> {
        let (mut bytes, mut entries, mut first_free) = (rest.factors, VecDeque::new(), 0);
        while let Some(entry) = Factors::read(&mut bytes, first_free..value_count) {
            first_free = entry.shape.span().end;
            entries.push_back(entry);
        }
        (!entries.is_empty()).then_some(Self { entries, rest })
    }

    /// None of its magnitudes is larger, and it is infinite if any is not finite.
    pub fn peak(&self) -> f32 {
        self.entries.iter().map(Factors::peak).fold(0.0, f32::max)
    }

    /// Adds its part of some blocks, which are taken together since their rows share the right factor.
    pub fn add_blocks(&mut self, first_block: usize, blocks: &mut [Block]) {
        while self.entries.front().is_some_and(|entry| entry.shape.span().end <= first_block * BLOCK_LEN) {
            self.entries.pop_front();
        }
        // A block with zeros takes the product by itself, and then gets its total back.
        let (mut with_zeros, mut totals) = (Vec::new(), Scratch::<Block>::new(blocks.len()));
        for (at, block) in blocks.iter_mut().enumerate() {
            let entry = self.rest.gains.take(first_block + at);
            if entry.is_some() || self.rest.is_zero(first_block + at) {
                totals[with_zeros.len()] = std::mem::replace(block, [0.0; BLOCK_LEN]);
                with_zeros.push((at, entry));
            }
        }
        self.add_product(first_block, blocks.as_flattened_mut());
        dispatch!(level(), simd => for ((at, entry), total) in with_zeros.into_iter().zip(totals.iter()) {
            let Some(entry) = entry else {
                blocks[at] = *total;
                continue;
            };
            let mut gains = [1.0; BLOCK_LEN];
            entry.apply(simd, &mut gains);
            for ((own, total), gain) in blocks[at].iter_mut().zip(total).zip(&gains) {
                *own = total + if *gain == 0.0 { 0.0 } else { *own };
            }
        });
    }

    fn add_product(&self, first_block: usize, total: &mut [f32]) {
        let (first, end) = (first_block * BLOCK_LEN, first_block * BLOCK_LEN + total.len());
        for entry in self.entries.iter().take_while(|entry| entry.shape.start < end) {
            let (from, to) = (first.max(entry.shape.start), end.min(entry.shape.span().end));
            if from < to {
                let total = &mut total[from - first..to - first];
                dispatch!(level(), simd => entry.add_from(simd, from - entry.shape.start, total));
            }
        }
    }
}
