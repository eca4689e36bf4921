//! The order in which the rest's rows fill the blocks, and how the bytes are dealt among those.
//!
//! Rows go from the lowest level to the highest, so that a block has rows that deserve the same rate.

use std::ops::Range;

use super::blocks::Blocks;
use super::matrix::{Matrix, ZERO_LEVEL, octaves};
use super::rates::{RATES, Rate};
use crate::codec::block::BLOCK_LEN;

/// No block falls further below the mean size than this, nor below half of it.
const MOST_BELOW_MEAN: usize = 24;

/// The rows that are not zeros, cut where blocks end.
pub(super) struct Order {
    pieces: Vec<Piece>,
    /// Each matrix's.
    column_units: Vec<Vec<f32>>,
}

/// What one block has of one row.
pub(super) struct Piece {
    /// Where it begins among the values of all blocks, in the chunk, and in its row.
    place: u32,
    start: u32,
    column: u32,
    len: u32,
    matrix: u32,
    level: u8,
    pub unit: f32,
}

impl Piece {
    pub fn in_block(&self) -> Range<usize> {
        let first = self.place as usize % BLOCK_LEN;
        first..first + self.len as usize
    }

    pub fn in_chunk(&self) -> Range<usize> {
        self.start as usize..(self.start + self.len) as usize
    }
}

impl Order {
    pub fn of(matrices: &[Matrix]) -> Self {
        let (mut rows, mut start) = (Vec::new(), 0);
        for (index, matrix) in (0..).zip(matrices) {
            for (row, &level) in matrix.levels.iter().enumerate() {
                rows.extend((level != ZERO_LEVEL).then(|| (level, start, index, matrix.row_unit(row))));
                start += matrix.width;
            }
        }
        rows.sort_unstable_by_key(|&(level, start, ..)| u64::from(level) << 32 | u64::from(start));
        let (mut pieces, mut place) = (Vec::with_capacity(rows.len() + start as usize / BLOCK_LEN), 0);
        for (level, start, matrix, unit) in rows {
            let (mut column, width) = (0, matrices[matrix as usize].width);
            while column < width {
                let len = (width - column).min(BLOCK_LEN as u32 - place % BLOCK_LEN as u32);
                pieces.push(Piece { place, start: start + column, column, len, matrix, level, unit });
                (column, place) = (column + len, place + len);
            }
        }
        Self { pieces, column_units: matrices.iter().map(Matrix::column_units).collect() }
    }

    /// How many values the blocks hold.
    pub fn value_count(&self) -> usize {
        self.pieces.last().map_or(0, |last| (last.place + last.len) as usize)
    }

    /// The pieces of each block.
    pub fn blocks(&self) -> impl Iterator<Item = &[Piece]> {
        self.pieces.chunk_by(|_, next| next.in_block().start > 0)
    }

    pub fn column_units(&self, piece: &Piece) -> &[f32] {
        &self.column_units[piece.matrix as usize][piece.column as usize..][..piece.len as usize]
    }

    /// How many blocks get each rate, the finest first, for the least weighted error in `bytes`. If even the coarsest
    /// rate takes more, all have that.
    ///
    /// A row's relative error counts by its size over its matrix's. By its energy would give the least squared error, but
    /// the optimizer enlarges small rows, and their noise with them.
    pub fn rates(&self, bytes: usize) -> Vec<(&'static Rate, usize)> {
        let count = self.value_count().div_ceil(BLOCK_LEN);
        // They fall a little within a level too, so that the bytes can be used to the last block.
        let weight = |(at, pieces): (usize, &[Piece])| {
            octaves(-i32::from(pieces[0].level), 2) * (1.0 - at as f64 / (8 * count) as f64)
        };
        let weights = Vec::from_iter(self.blocks().enumerate().map(weight));
        let mean_bytes = bytes / count.max(1);
        let least_bytes = mean_bytes.saturating_sub(MOST_BELOW_MEAN).max(mean_bytes / 2);
        let coarsest = RATES.partition_point(|rate| rate.block_bytes() < least_bytes).min(RATES.len() - 1);
        // A block moves to the next rate if that takes more than `price` off the error for each byte.
        let at_price = |price: f64| {
            let (mut counts, mut left) = (Vec::with_capacity(RATES.len()), count);
            for (rate, next) in RATES[coarsest..].iter().zip(&RATES[coarsest + 1..]) {
                let gain =
                    f64::from(rate.variance() - next.variance()) / (next.block_bytes() - rate.block_bytes()) as f64;
                let finer = weights[..left].partition_point(|weight| weight * gain > price);
                counts.push((rate, left - finer));
                left = finer;
            }
            counts.push((&RATES[RATES.len() - 1], left));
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
