//! The trellis formats, which put a fixed number of bytes where they take away the most noise. See journal/trellis.md,
//! and journal/cheaper-arithmetic.md for their speed.
//!
//! A chunk is cut into [matrices](matrix). Each may send a few strong directions apart. What the *decoded* factors leave
//! is divided by a unit for its row and one for its column. Rows of zeros are left out, and the others are
//! [sorted](order) into [blocks], which are rotated and take a [trellis code](rates) at a rate that suits their energy.
//! Nothing but that code depends on the blocks' rotations, so with EDEN's scale the whole is unbiased.
//!
//! The bytes are the seed, a [`Body`] in postcard's encoding, and zeros up to the format's size. The [zeros] of the
//! values come after that, and count as gains. So does the end of a body whose matrices need more than half of the
//! size, as those with very narrow rows do.
//! Bytes that are none of this stand for values that are not finite.

mod blocks;
mod matrix;
mod order;
mod path;
mod rates;
mod survey;
mod tile;
mod zeros;

use fearless_simd::dispatch;
use serde::{Deserialize, Serialize, Serializer};

use self::blocks::Blocks;
use self::matrix::Matrix;
use self::order::Order;
use self::zeros::Zeros;
use super::block::BLOCK_LEN;
use super::format::SEED_BYTES;
use super::level::level;
use super::noise::draw;
use super::packed::Fit;
use crate::scratch::Scratch;

/// A row that is narrower counts as the end of the one before, so that describing rows has a bounded cost.
const LEAST_WIDTH: usize = 4;
/// Likewise, a chunk with more matrices than this for each block is coded as if it had no rows.
const MATRICES_PER_BLOCK: usize = 4;

#[derive(Serialize, Deserialize)]
struct Body<'a> {
    /// They cover the chunk.
    #[serde(borrow)]
    matrices: Vec<Matrix<'a>>,
    #[serde(borrow)]
    rest: Blocks<'a>,
}

/// A chunk whose bytes are well formed.
pub(super) struct Trellis<'a> {
    seed: u64,
    body: Body<'a>,
    order: Order,
    zeros: Zeros,
}

/// Encodes `values` over `divisor` in `size` bytes and its gains.
pub(super) fn encode(values: &[f32], divisor: f32, row_starts: &[u32], size: usize, fit: Fit, seed: u64) -> Vec<u8> {
    let (mut bytes, value_count) = (Vec::with_capacity(size), values.len());
    bytes.extend(seed.to_le_bytes());
    let (mut matrices, mut zeros, mut start) = (Vec::new(), Zeros::default(), 0);
    for (index, [height, width]) in shapes(row_starts, value_count).into_iter().enumerate() {
        let (own, mut energies) = (&values[start..][..height * width], Vec::with_capacity(height));
        for row in own.chunks(width) {
            let Some(energy) = survey::energy(row) else {
                bytes.resize(size, 0);
                return bytes;
            };
            if energy > 0.0 {
                zeros.note(start, row);
            }
            energies.push(energy);
            start += width;
        }
        let share = size as f64 * own.len() as f64 / value_count as f64;
        matrices.push(survey::describe(own, energies, share, matrix_seed(seed, index)));
    }
    let less_factors = matrices.iter().any(|matrix| !matrix.strengths.is_empty()).then(|| {
        let mut rest = Scratch::new(value_count);
        rest.copy_from_slice(values);
        zeros.spare(&mut rest, |rest| add_factors(&matrices, seed, -1.0, rest));
        rest
    });
    let values = less_factors.as_deref().unwrap_or(values);

    let order = Order::of(&matrices);
    let described = postcard::experimental::serialized_size(&matrices).expect("plain data always encodes");
    let (rates, mut cursor) = (order.rates(size.saturating_sub(SEED_BYTES + described).max(size / 2)), order.cursor());
    let mut inverses = Vec::from_iter(matrices.iter().map(Matrix::column_units));
    inverses.iter_mut().flatten().for_each(|unit| *unit = unit.recip());
    let mut rest = Blocks::encode(&rates, fit, seed, |tile| {
        let mut filled = 0;
        dispatch!(level(), _simd => for (at, piece) in cursor.take(tile.len()) {
            let (own, inverse) = (&values[piece.in_chunk()], piece.unit.recip());
            let columns = &inverses[piece.matrix()][piece.in_row()];
            for ((levelled, value), column) in tile[at..].iter_mut().zip(own).zip(columns) {
                *levelled = value * inverse * column;
            }
            filled = at + own.len();
        });
        tile[filled..].fill(0.0);
    });
    rest.step /= divisor;
    matrices.iter_mut().flat_map(|matrix| &mut matrix.strengths).for_each(|strength| *strength /= divisor);
    let mut bytes = postcard::to_extend(&Body { matrices, rest }, bytes).expect("plain data always encodes");
    bytes.resize(size.max(bytes.len()), 0);
    bytes.extend(zeros.to_bytes(value_count));
    bytes.shrink_to_fit();
    bytes
}

/// The height and width of each run of equally wide rows in one tensor. A lone row, such as a vector, is cut into blocks.
fn shapes(row_starts: &[u32], value_count: usize) -> Vec<[usize; 2]> {
    let (mut runs, mut start, mut is_new_tensor) = (Vec::<[usize; 2]>::new(), 0, true);
    for end in row_starts.iter().map(|&end| end as usize).chain([value_count]) {
        let width = end - start;
        is_new_tensor |= width == 0;
        if width == 0 || width < LEAST_WIDTH && end < value_count {
            continue;
        }
        match runs.last_mut() {
            Some([height, same]) if *same == width && !is_new_tensor => *height += 1,
            _ => runs.push([1, width]),
        }
        (start, is_new_tensor) = (end, false);
    }
    let cut = |[height, width]: [usize; 2]| match height {
        1 => [[width / BLOCK_LEN, BLOCK_LEN], [1, width % BLOCK_LEN]],
        _ => [[height, width], [0, 0]],
    };
    let all = Vec::from_iter(runs.into_iter().flat_map(cut).filter(|[height, width]| height * width > 0));
    if all.len() > MATRICES_PER_BLOCK * value_count.div_ceil(BLOCK_LEN) { shapes(&[], value_count) } else { all }
}

/// All at once. serde would otherwise write them one by one.
fn as_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

fn matrix_seed(seed: u64, index: usize) -> u64 {
    draw(!seed, index as u64)
}

fn add_factors(matrices: &[Matrix], seed: u64, sign: f32, mut values: &mut [f32]) {
    for (index, matrix) in matrices.iter().enumerate() {
        let own = values.split_off_mut(..matrix.height() * matrix.width()).expect("the matrices cover the chunk");
        let mut factors = matrix.factors(matrix_seed(seed, index));
        factors.left.iter_mut().for_each(|value| *value *= sign);
        factors.add_to(own, matrix.width());
    }
}

#[inline(always)]
fn add_in_units(total: &mut [f32], values: &[f32], row_unit: f32, column_units: &[f32]) {
    for ((total, value), unit) in total.iter_mut().zip(values).zip(column_units) {
        *total += value * (unit * row_unit);
    }
}

impl<'a> Trellis<'a> {
    /// Reads any bytes, of which the format has `size`. `None` if they are not those of `value_count` finite values.
    pub fn read(bytes: &'a [u8], size: usize, value_count: usize) -> Option<Self> {
        let (seed, after_seed) = bytes.split_first_chunk()?;
        let (body, after_body) = postcard::take_from_bytes::<Body>(after_seed).ok()?;
        let covered = body.matrices.iter().try_fold(0usize, |sum, matrix| sum.checked_add(matrix.checked_len()?))?;
        if covered != value_count {
            return None;
        }
        let zeros = Zeros::from_bytes(bytes.get(size.max(bytes.len() - after_body.len())..)?, value_count)?;
        let order = Order::of(&body.matrices);
        body.rest.hold(order.value_count).then_some(Self { seed: u64::from_le_bytes(*seed), body, order, zeros })
    }

    /// Adds its values.
    pub fn add_to(&self, total: &mut [f32]) {
        let (columns, mut cursor) = (self.column_units(), self.order.cursor());
        self.zeros.spare(total, |total| {
            self.body.rest.decode(
                self.seed,
                #[inline(always)]
                |values| {
                    for (at, piece) in cursor.take(values.len()) {
                        let units = &columns[piece.matrix()][piece.in_row()];
                        add_in_units(&mut total[piece.in_chunk()], &values[at..], piece.unit, units);
                    }
                },
            );
            add_factors(&self.body.matrices, self.seed, 1.0, total);
        });
    }

    fn column_units(&self) -> Vec<Vec<f32>> {
        self.body.matrices.iter().map(Matrix::column_units).collect()
    }

    /// None of its magnitudes is larger, and it is infinite if any might not be finite.
    pub fn peak(&self) -> f32 {
        // A thousandth more covers rounding, and the least normal number covers that of subnormal ones.
        let rounded_up = |bound: f32| if bound == 0.0 { 0.0 } else { bound * 1.001 + f32::MIN_POSITIVE };
        let mut cursor = self.order.cursor();
        let of_rest = self.body.rest.tiles().map(|tile| {
            let unit = cursor.take(tile.value_count()).map(|(_, piece)| piece.unit).fold(0.0, f32::max);
            // A rotation keeps lengths.
            rounded_up(tile.largest_scale() * tile.rate.length()) * unit
        });
        let of_factors =
            self.body.matrices.iter().enumerate().map(|(index, matrix)| {
                matrix.factors(matrix_seed(self.seed, index)).peak(matrix.height(), matrix.width())
            });
        let [of_rest, of_factors] = [of_rest.collect(), Vec::from_iter(of_factors)].map(|all| crate::chunk::peak(&all));
        rounded_up(of_rest + of_factors)
    }

    /// The expected squared error, if it was encoded without bias.
    pub fn noise(&self) -> f64 {
        let mean_square = |units: &Vec<f32>| crate::clip::squared_length(units) / units.len() as f64;
        let (columns, mut cursor) = (Vec::from_iter(self.column_units().iter().map(mean_square)), self.order.cursor());
        let of_tile = |tile: blocks::Written| {
            let pieces = cursor.take(tile.value_count());
            let units =
                pieces.map(|(_, it)| f64::from(it.unit).powi(2) * columns[it.matrix()] * it.in_row().len() as f64);
            let scales = tile.scales().map(|scale| f64::from(scale).powi(2)).sum::<f64>();
            let distortion = f64::from(tile.rate.distortion);
            scales * BLOCK_LEN as f64 / tile.value_count() as f64 * distortion * (1.0 - distortion) * units.sum::<f64>()
        };
        // Zeros take no noise. They are taken to be spread evenly.
        let zeros = self.zeros.0.iter().map(|run| run.len()).sum::<usize>() as f64;
        let kept = (1.0 - zeros / self.order.value_count.max(1) as f64).max(0.0);
        kept * self.body.rest.tiles().map(of_tile).sum::<f64>()
    }
}
