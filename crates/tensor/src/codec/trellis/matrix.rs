//! What is sent of each matrix in a chunk beside its rest: a unit for each row and each column, and its factors.

use std::borrow::Cow;

use fearless_simd::dispatch;
use serde::{Deserialize, Serialize};

use super::blocks::Blocks;
use super::rates::Rate;
use super::tile::TILE_LEN;
use crate::chunk;
use crate::codec::block::BLOCK_LEN;
use crate::codec::factors::products::{Directions, add_outer};
use crate::codec::level::level;
use crate::codec::noise::draw;
use crate::codec::packed::Fit;

/// The level of a row whose rest has its matrix's mean energy. Each level more halves the energy.
pub(super) const MEAN_LEVEL: u8 = 20;
/// The level of a row of zeros, which takes no further bytes.
pub(super) const ZERO_LEVEL: u8 = u8::MAX;
pub(super) const MAX_RANK: usize = 16;
/// The strongest directions have a second layer, which codes the error of the first.
const MAX_LAYERS: usize = 2;
/// Three bits a value, and the scale.
const FACTOR_BLOCK_BYTES: u8 = 97;

/// Neighbouring rows of one width.
#[derive(Serialize, Deserialize)]
pub(super) struct Matrix<'a> {
    pub width: u32,
    /// That of a row at the mean level.
    pub unit: f32,
    /// One for each row.
    #[serde(borrow, serialize_with = "super::as_bytes")]
    pub levels: Cow<'a, [u8]>,
    /// Half a byte for each column: by how many quarters of an octave its unit is below 1. Empty if all are 1.
    #[serde(borrow, serialize_with = "super::as_bytes")]
    pub columns: Cow<'a, [u8]>,
    /// What each direction's product is multiplied by.
    pub strengths: Vec<f32>,
    /// For so many of the first directions, a value for each row and then one for each column, in their units.
    #[serde(borrow)]
    pub layers: Vec<(u8, Blocks<'a>)>,
}

/// A low-rank matrix. Both factors have a direction at a time.
#[derive(Default)]
pub(super) struct Factors {
    pub left: Vec<f32>,
    pub right: Vec<f32>,
}

pub(super) fn factor_rate() -> &'static Rate {
    Rate::with(FACTOR_BLOCK_BYTES).expect("it is listed")
}

/// Two to the power of `count` over `parts`, which is 2 or 4.
pub(super) fn octaves(count: i32, parts: i32) -> f64 {
    const QUARTERS: [f64; 4] = [1.0, 1.189_207_115, std::f64::consts::SQRT_2, 1.681_792_831];
    let quarters = count * (4 / parts);
    f64::from_bits(((1023 + (quarters >> 2)) as u64) << 52) * QUARTERS[(quarters & 3) as usize]
}

impl Matrix<'_> {
    pub fn height(&self) -> usize {
        self.levels.len()
    }

    pub fn width(&self) -> usize {
        self.width as usize
    }

    /// How many values it has, if it is well formed. Nothing else may be asked if it is not.
    pub fn checked_len(&self) -> Option<usize> {
        let (len, rank) = (self.height().checked_mul(self.width())?, self.strengths.len());
        let holds = |(count, blocks): &(u8, Blocks)| {
            let value_count = self.height().saturating_add(self.width()).saturating_mul((*count).into());
            usize::from(*count) <= rank && blocks.hold(value_count)
        };
        let is_sound = len > 0
            && (0.0..f32::INFINITY).contains(&self.unit)
            && [0, self.width().div_ceil(2)].contains(&self.columns.len())
            && rank <= MAX_RANK.min(self.height()).min(self.width())
            && self.layers.len() <= MAX_LAYERS
            && self.layers.iter().all(holds);
        is_sound.then_some(len)
    }

    pub fn row_unit(&self, row: usize) -> f32 {
        match self.levels[row] {
            ZERO_LEVEL => 0.0,
            level => {
                let unit = f64::from(self.unit) * octaves(i32::from(MEAN_LEVEL) - i32::from(level), 2);
                unit.clamp(1e-36, 1e38) as f32
            }
        }
    }

    pub fn column_units(&self) -> Vec<f32> {
        let units: [f32; 16] = std::array::from_fn(|quarters| octaves(-(quarters as i32), 4) as f32);
        let mut all = vec![1.0; self.width()];
        for (two, &pair) in all.chunks_mut(2).zip(&*self.columns) {
            two.iter_mut().zip([pair & 15, pair >> 4]).for_each(|(unit, at)| *unit = units[usize::from(at)]);
        }
        all
    }

    /// Writes `factors` in its units, with so many directions in each layer.
    pub fn write_factors(&mut self, factors: &Factors, layers: [usize; MAX_LAYERS], seed: u64) {
        let (rows, columns) = (Vec::from_iter((0..self.height()).map(|row| self.row_unit(row))), self.column_units());
        let mut unsent = Vec::new();
        for (left, right) in factors.left.chunks(rows.len()).zip(factors.right.chunks(columns.len())) {
            let mut strength = 1.0;
            for (values, units) in [(left, &rows), (right, &columns)] {
                let own = values.iter().zip(units).map(|(value, &unit)| if unit > 0.0 { value / unit } else { 0.0 });
                let energy: f64 = own.clone().map(|value| f64::from(value * value)).sum();
                let size = ((energy / values.len() as f64).sqrt() as f32).max(f32::MIN_POSITIVE);
                unsent.extend(own.map(|value| value / size));
                strength *= size;
            }
            self.strengths.push(strength);
        }
        for (layer, count) in layers.into_iter().enumerate().filter(|&(_, count)| count > 0) {
            let (values, seed) = (&mut unsent[..count * (rows.len() + columns.len())], draw(seed, layer as u64));
            let (counts, mut rest) = ([(factor_rate(), values.len().div_ceil(BLOCK_LEN))], values.chunks(TILE_LEN));
            let blocks = Blocks::encode(&counts, Fit::Nearest, seed, |tile| {
                let own = rest.next().expect("they were counted");
                tile[..own.len()].copy_from_slice(own);
                tile[own.len()..].fill(0.0);
            });
            if layers.get(layer + 1).is_some_and(|&next| next > 0) {
                add_layer(&blocks, seed, -1.0, values);
            }
            self.layers.push((count as u8, blocks));
        }
    }

    pub fn factors(&self, seed: u64) -> Factors {
        if self.strengths.is_empty() {
            return Factors::default();
        }
        let (rows, columns) = (Vec::from_iter((0..self.height()).map(|row| self.row_unit(row))), self.column_units());
        let (len, mut factors) = (rows.len() + columns.len(), Factors::default());
        let mut values = vec![0.0; self.strengths.len() * len];
        for (layer, (count, blocks)) in self.layers.iter().enumerate() {
            add_layer(blocks, draw(seed, layer as u64), 1.0, &mut values[..usize::from(*count) * len]);
        }
        factors.left.reserve(self.strengths.len() * rows.len());
        factors.right.reserve(self.strengths.len() * columns.len());
        dispatch!(level(), _simd => for (direction, strength) in values.chunks(len).zip(&self.strengths) {
            let (left, right) = direction.split_at(rows.len());
            factors.left.extend(left.iter().zip(&rows).map(|(value, unit)| value * strength * unit));
            factors.right.extend(right.iter().zip(&columns).map(|(value, unit)| value * unit));
        });
        factors
    }
}

fn add_layer(blocks: &Blocks, seed: u64, sign: f32, mut values: &mut [f32]) {
    blocks.decode(
        seed,
        #[inline(always)]
        |decoded| {
            let own = values.split_off_mut(..decoded.len().min(values.len())).unwrap_or_default();
            own.iter_mut().zip(decoded).for_each(|(value, decoded)| *value += sign * decoded);
        },
    );
}

impl Factors {
    /// Adds their product to a matrix of this width.
    pub fn add_to(&self, matrix: &mut [f32], width: usize) {
        if self.left.is_empty() {
            return;
        }
        let right = Directions::from_values(&self.right, width);
        let terms = self.left.chunks(matrix.len() / width).zip((0..self.right.len() / width).map(|at| right.get(at)));
        dispatch!(level(), simd => add_outer(simd, matrix, width, terms));
    }

    /// No value of their product is larger, but for rounding. It may be NaN.
    pub fn peak(&self, height: usize, width: usize) -> f32 {
        let mut peak = 0.0;
        dispatch!(level(), _simd => for (left, right) in self.left.chunks(height).zip(self.right.chunks(width)) {
            peak += chunk::peak(left) * chunk::peak(right);
        });
        peak
    }
}
