//! What the encoder chooses for one matrix: which factors and columns' units are worth their bytes, and its rows' levels.

use fearless_simd::dispatch;

use super::blocks::Blocks;
use super::matrix::{Factors, MAX_RANK, MEAN_LEVEL, Matrix, ZERO_LEVEL, factor_rate};
use super::rates::RATES;
use crate::codec::block::BLOCK_LEN;
use crate::codec::factors::products::dot;
use crate::codec::factors::search::Rows;
use crate::codec::level::level;

/// Factors get no more bits a value than this, and no more than this share of all.
const FACTOR_BITS: f64 = 0.16;
const FACTOR_SHARE: f64 = 0.25;
/// The most that the columns' units get.
const COLUMN_SHARE: f64 = 0.1;
/// Of a matrix whose largest row has a mean square outside these, products could overflow or vanish.
const ENERGIES: std::ops::Range<f64> = 1e-28..1e28;
/// A row with less of that one's energy has no part in the factors.
const LEAST_ROW: f64 = 1e-12;
/// What factors are taken to leave of a row's or a column's energy at least, since they are rounded. A row whose rest
/// is larger than was reckoned adds its noise to the other rows of its tile.
const LEAST_REST: f64 = 1.0 / 12.0;

/// The mean square of a row. `None` if a value is not finite.
pub(super) fn energy(row: &[f32]) -> Option<f64> {
    let quick = f64::from(dispatch!(level(), simd => dot(simd, row, row)));
    let sum = match ENERGIES.contains(&quick) {
        true => quick,
        false if crate::chunk::peak(row) == 0.0 => 0.0,
        false => row.iter().map(|&value| f64::from(value) * f64::from(value)).sum(),
    };
    sum.is_finite().then_some(sum / row.len() as f64)
}

/// Describes a matrix whose rows have these `energies`, and which may take `bytes` with its rest.
pub(super) fn describe(values: &[f32], mut energies: Vec<f64>, bytes: f64, seed: u64) -> Matrix<'static> {
    let (height, width) = (energies.len(), values.len() / energies.len());
    let largest = energies.iter().copied().fold(0.0, f64::max);
    let purse = Purse::new(bytes, height, width, energies.iter().filter(|&&energy| energy > 0.0).count());
    let (mut factors, mut layers, mut columns, mut unit_factor) = (Factors::default(), [0; 2], Vec::new(), 1.0);
    if height > 1 && ENERGIES.contains(&largest) {
        // Small rows count for more than their size, since the optimizer enlarges them.
        let unit = |&own: &f64| if own < largest * LEAST_ROW { 0.0 } else { (own * largest).sqrt().sqrt() as f32 };
        let units = Vec::from_iter(energies.iter().map(unit));
        let mut column_energies = column_energies(values, &units);
        let whole = column_energies.iter().sum();
        let (found, strengths) = strongest(values, &units, purse.directions(), seed);
        layers = purse.best_layers(whole, &strengths);
        factors =
            Factors { left: found.left[..layers[0] * height].into(), right: found.right[..layers[0] * width].into() };
        for direction in factors.left.chunks_mut(height) {
            direction.iter_mut().zip(&units).for_each(|(value, unit)| *value *= unit);
        }
        leave(&mut energies, &factors.left, strengths.iter().map(|strength| strength / width as f64));
        leave(&mut column_energies, &factors.right, std::iter::repeat(1.0));
        (columns, unit_factor) = purse.columns(&column_energies, layers).unwrap_or((columns, unit_factor));
    }
    let mean = energies.iter().sum::<f64>() / height as f64;
    let level = |&own: &f64| match own > 0.0 {
        true => (i32::from(MEAN_LEVEL) - nearest_octave(own / mean)).clamp(0, i32::from(ZERO_LEVEL) - 1) as u8,
        false => ZERO_LEVEL,
    };
    let mut matrix = Matrix {
        width: width as u32,
        unit: (mean.sqrt() * unit_factor).min(1e38) as f32,
        levels: energies.iter().map(level).collect(),
        columns: columns.into(),
        strengths: Vec::new(),
        layers: Vec::new(),
    };
    if layers[0] > 0 {
        matrix.write_factors(&factors, layers, seed);
    }
    matrix
}

/// The sum of each column's squares, with each row in its unit.
fn column_energies(values: &[f32], units: &[f32]) -> Vec<f64> {
    let mut sums = vec![0.0f32; values.len() / units.len()];
    dispatch!(level(), _simd => for (row, unit) in values.chunks(sums.len()).zip(units).filter(|it| *it.1 > 0.0) {
        let inverse = 1.0 / unit;
        for (sum, value) in sums.iter_mut().zip(row) {
            *sum += (value * inverse) * (value * inverse);
        }
    });
    sums.into_iter().map(f64::from).collect()
}

/// So many directions of the rows in their units, the strongest first, and the energy that each has.
fn strongest(values: &[f32], units: &[f32], rank: usize, seed: u64) -> (Factors, Vec<f64>) {
    if rank == 0 {
        return Default::default();
    }
    let (height, width) = (units.len(), values.len() / units.len());
    let rows = Rows::new(values, width, units.iter().copied());
    let left = rows.strongest_left_from_half(rank, !seed);
    let right = rows.right_for(&left);
    let strength = |right: &[f32]| f64::from(dispatch!(level(), simd => dot(simd, right, right)));
    let mut order = Vec::from_iter(right.chunks(width).map(strength).zip(left.chunks(height).zip(right.chunks(width))));
    order.sort_by(|one, other| other.0.total_cmp(&one.0));
    let (strengths, (left, right)): (Vec<_>, (Vec<_>, Vec<_>)) = order.into_iter().unzip();
    (Factors { left: left.concat(), right: right.concat() }, strengths)
}

/// Takes from each energy what a factor's directions have of it, each times its weight.
fn leave(energies: &mut [f64], factor: &[f32], weights: impl Iterator<Item = f64>) {
    let mut taken = vec![0.0; energies.len()];
    for (direction, weight) in factor.chunks(energies.len()).zip(weights) {
        taken.iter_mut().zip(direction).for_each(|(sum, &value)| *sum += f64::from(value) * f64::from(value) * weight);
    }
    energies.iter_mut().zip(taken).for_each(|(energy, taken)| *energy = (*energy - taken).max(*energy * LEAST_REST));
}

/// The logarithm to base 2, rounded. A library's may differ from one machine to the next.
fn nearest_octave(ratio: f64) -> i32 {
    ((ratio * std::f64::consts::SQRT_2).to_bits() >> 52) as i32 - 1023
}

/// The bytes that a matrix may take, and what it costs its rest to spend some on other things.
struct Purse {
    height: usize,
    width: usize,
    bytes: f64,
    /// The values in rows that are not zeros.
    used: f64,
}

impl Purse {
    fn new(bytes: f64, height: usize, width: usize, used_rows: usize) -> Self {
        Self { height, width, bytes, used: (used_rows * width).max(1) as f64 }
    }

    /// The variance that the rest's code adds if `spent` bytes go elsewhere. Infinite if too few are left.
    fn variance(&self, spent: usize) -> f64 {
        let block_bytes = (self.bytes - (spent + self.height) as f64) * BLOCK_LEN as f64 / self.used;
        let finer = RATES.partition_point(|rate| rate.block_bytes() as f64 <= block_bytes);
        let Some(coarser) = finer.checked_sub(1).map(|at| &RATES[at]) else { return f64::INFINITY };
        let Some(finer) = RATES.get(finer) else { return coarser.variance().into() };
        let way = (block_bytes - coarser.block_bytes() as f64) / (finer.block_bytes() - coarser.block_bytes()) as f64;
        f64::from(coarser.variance()) * (1.0 - way) + f64::from(finer.variance()) * way
    }

    fn factor_bytes(&self, layers: [usize; 2]) -> usize {
        let blocks = |count: usize| (count * (self.height + self.width)).div_ceil(BLOCK_LEN);
        let bytes =
            layers.iter().filter(|&&count| count > 0).map(|&it| 1 + Blocks::bytes([(factor_rate(), blocks(it))]));
        bytes.sum::<usize>() + layers[0] * size_of::<f32>()
    }

    /// How many directions it can pay for, counting those of the second layer too.
    fn directions(&self) -> usize {
        let most = (self.bytes * FACTOR_SHARE).min((self.height * self.width) as f64 * FACTOR_BITS / 8.0);
        let ranks = 1..=MAX_RANK.min(self.height).min(self.width);
        ranks.take_while(|&rank| self.factor_bytes([rank, 0]) as f64 <= most).count()
    }

    /// The layers that leave the least noise, in a matrix of energy `whole` whose directions have these `strengths`.
    fn best_layers(&self, whole: f64, strengths: &[f64]) -> [usize; 2] {
        let (distortion, most) = (f64::from(factor_rate().distortion), strengths.len());
        let noise = |layers @ [rank, twice]: [usize; 2]| {
            // Both factors are rounded.
            let error = |at: usize| 2.0 * if at < twice { distortion * distortion } else { distortion };
            let taken: f64 = (0..rank).map(|at| strengths[at] * (1.0 - error(at))).sum();
            (whole - taken).max(f64::MIN_POSITIVE) * self.variance(self.factor_bytes(layers))
        };
        let all = (0..=most).flat_map(|rank| (0..=rank.min(most - rank)).map(move |twice| [rank, twice]));
        all.map(|layers| (noise(layers), layers)).min_by(|one, other| one.0.total_cmp(&other.0)).unwrap_or_default().1
    }

    /// The columns' units if they pay, and by how much they lengthen the rows. The fourth root of each column's energy
    /// gives the least squared error.
    fn columns(&self, energies: &[f64], layers: [usize; 2]) -> Option<(Vec<u8>, f64)> {
        let (cost, spent) = (self.width.div_ceil(2), self.factor_bytes(layers));
        let (whole, roots) = energies.iter().fold((0.0, 0.0), |(whole, roots), it| (whole + it, roots + it.sqrt()));
        let noise = roots * roots / self.width as f64 * self.variance(spent + cost);
        (cost as f64 <= self.bytes * COLUMN_SHARE && noise < whole * self.variance(spent)).then(|| {
            let largest = energies.iter().copied().fold(0.0, f64::max);
            let quarters = |energy: &f64| (-nearest_octave(energy / largest)).min(15) as u8;
            let pairs = energies.chunks(2).map(|two| quarters(&two[0]) | two.get(1).map_or(0, quarters) << 4);
            (pairs.collect(), (largest.sqrt() * roots / whole).sqrt())
        })
    }
}
