//! The order in which the rest's rows fill the blocks, and how the bytes are dealt among those.
//!
//! Rows go from the lowest level to the highest, so that a block has rows that deserve the same rate.

use std::ops::Range;

use super::blocks::Blocks;
use super::matrix::{Matrix, ZERO_LEVEL, octaves};
use super::rates::{RATE_COUNT, RATES, Rate};
use super::tile::LANES;
use crate::codec::block::BLOCK_LEN;

/// No block falls further below the mean size than this, nor below half of it.
const MOST_BELOW_MEAN: usize = 24;
/// From so many blocks on, rates change only after a half of a tile, since lanes take their time even if they are empty.
const MANY_BLOCKS: usize = 16 * LANES;

/// The rows that are not zeros.
pub(super) struct Order {
    rows: Vec<Piece>,
    /// How many values they have.
    pub value_count: usize,
}

/// Some neighbouring values of one row.
#[derive(Clone, Copy)]
pub(super) struct Piece {
    /// Where it begins in the chunk, and in its row.
    start: u32,
    column: u32,
    len: u32,
    matrix: u32,
    level: u8,
    pub unit: f32,
}

impl Piece {
    pub fn matrix(&self) -> usize {
        self.matrix as usize
    }

    pub fn in_chunk(&self) -> Range<usize> {
        self.start as usize..(self.start + self.len) as usize
    }

    pub fn in_row(&self) -> Range<usize> {
        self.column as usize..(self.column + self.len) as usize
    }
}

/// The values of an [`Order`] that have not been taken yet.
pub(super) struct Cursor<'a> {
    rows: &'a [Piece],
    column: u32,
}

impl Cursor<'_> {
    /// The pieces of the next `len` values, each with its place among those. The last block's padding has none.
    #[inline(always)]
    pub fn take(&mut self, len: usize) -> impl Iterator<Item = (usize, Piece)> {
        let mut at = 0;
        std::iter::from_fn(move || {
            let (row, later) = self.rows.split_first().filter(|_| at < len)?;
            let (column, own) = (self.column, (row.len - self.column).min((len - at) as u32));
            (self.rows, self.column) = if column + own == row.len { (later, 0) } else { (self.rows, column + own) };
            at += own as usize;
            Some((at - own as usize, Piece { start: row.start + column, column, len: own, ..*row }))
        })
    }
}

impl Order {
    pub fn of(matrices: &[Matrix]) -> Self {
        let (mut rows, mut start) = (Vec::with_capacity(matrices.iter().map(Matrix::height).sum()), 0);
        for (index, matrix) in (0..).zip(matrices) {
            for (row, &level) in matrix.levels.iter().enumerate() {
                if level != ZERO_LEVEL {
                    let unit = matrix.row_unit(row);
                    rows.push(Piece { start, column: 0, len: matrix.width, matrix: index, level, unit });
                }
                start += matrix.width;
            }
        }
        rows.sort_by_key(|row| row.level);
        Self { value_count: rows.iter().map(|row| row.len as usize).sum(), rows }
    }

    pub fn cursor(&self) -> Cursor<'_> {
        Cursor { rows: &self.rows, column: 0 }
    }

    /// How many blocks get each rate, the finest first, for the least weighted error in `bytes`. If even the coarsest
    /// rate takes more, all have that.
    ///
    /// A row's relative error counts by its size over its matrix's. By its energy would give the least squared error, but
    /// the optimizer enlarges small rows, and their noise with them.
    pub fn rates(&self, bytes: usize) -> [(&'static Rate, usize); RATE_COUNT] {
        let (count, mut cursor) = (self.value_count.div_ceil(BLOCK_LEN), self.cursor());
        let grain = if count < MANY_BLOCKS { 1 } else { LANES / 2 };
        // They fall a little within a level too, so that the bytes can be used to the last block.
        let weight = |at: usize| {
            let sizes =
                cursor.take(grain * BLOCK_LEN).map(|(_, it)| f64::from(it.len) * octaves(-i32::from(it.level), 2));
            sizes.sum::<f64>() / (grain * BLOCK_LEN) as f64 * (1.0 - at as f64 / (8 * count) as f64)
        };
        let weights = Vec::from_iter((0..count).step_by(grain).map(weight));
        let mean_bytes = bytes / count.max(1);
        let least_bytes = mean_bytes.saturating_sub(MOST_BELOW_MEAN).max(mean_bytes / 2);
        let coarsest = RATES.partition_point(|rate| rate.block_bytes() < least_bytes).min(RATES.len() - 1);
        // A block moves to the next rate if that takes more than `price` off the error for each byte.
        let gain = |(rate, next): (&Rate, &Rate)| {
            f64::from(rate.variance() - next.variance()) / (next.block_bytes() - rate.block_bytes()) as f64
        };
        let gains = Vec::from_iter(RATES[coarsest..].iter().zip(&RATES[coarsest + 1..]).map(gain));
        let at_price = |price: f64| {
            let (mut counts, mut left) = (RATES.each_ref().map(|rate| (rate, 0)), count);
            for ((_, own), gain) in counts[coarsest..].iter_mut().zip(&gains) {
                let finer = weights[..left.div_ceil(grain)].partition_point(|weight| weight * gain > price) * grain;
                (*own, left) = (left.saturating_sub(finer), left.min(finer));
            }
            counts[RATE_COUNT - 1].1 = left;
            counts.reverse();
            counts
        };
        // Floats order as their bits do.
        let price = |high_bits: u32| f64::from_bits(u64::from(high_bits) << 32);
        let (mut low, mut high) = (0, (1f64.to_bits() >> 32) as u32 + (1 << 20));
        while low < high {
            let middle = low.midpoint(high);
            (low, high) =
                if Blocks::bytes(at_price(price(middle))) <= bytes { (low, middle) } else { (middle + 1, high) };
        }
        at_price(price(high))
    }
}
