//! The trellis formats, which put a fixed number of bytes where they take away the most noise. See journal/trellis.md.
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
mod zeros;

use fearless_simd::dispatch;
use serde::{Deserialize, Serialize};

use self::blocks::Blocks;
use self::matrix::Matrix;
use self::order::Order;
use self::zeros::Zeros;
use super::block::{Aligned, BLOCK_LEN};
use super::factors::products::dot;
use super::format::SEED_BYTES;
use super::level::level;
use super::noise::draw;
use super::packed::Fit;
use super::rotation::GAIN;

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

/// Encodes `values` in `size` bytes and its gains, and spoils them.
pub(super) fn encode(values: &mut [f32], row_starts: &[u32], size: usize, fit: Fit, seed: u64) -> Vec<u8> {
    let (mut bytes, value_count) = (seed.to_le_bytes().to_vec(), values.len());
    let (mut matrices, mut zeros, mut start) = (Vec::new(), Zeros::default(), 0);
    for (index, [height, width]) in shapes(row_starts, value_count).into_iter().enumerate() {
        let own = &values[start..][..height * width];
        let Some(energies) = survey::row_energies(own, width) else {
            bytes.resize(size, 0);
            return bytes;
        };
        for (row, values) in own.chunks(width).enumerate().filter(|&(row, _)| energies[row] > 0.0) {
            zeros.note(start + row * width, values);
        }
        let share = size as f64 * own.len() as f64 / value_count as f64;
        matrices.push(survey::describe(own, energies, share, matrix_seed(seed, index)));
        start += own.len();
    }
    zeros.spare(values, |values| add_factors(&matrices, seed, -1.0, values));

    let order = Order::of(&matrices);
    let described = postcard::experimental::serialized_size(&matrices).expect("plain data always encodes");
    let (rates, mut pieces) = (order.rates(size.saturating_sub(SEED_BYTES + described).max(size / 2)), order.blocks());
    let rest = Blocks::encode(&rates, fit, seed, |block| {
        let pieces = pieces.next().expect("the blocks were counted");
        dispatch!(level(), _simd => for piece in pieces {
            let own = values[piece.in_chunk()].iter().zip(order.column_units(piece));
            for (levelled, (value, unit)) in block[piece.in_block()].iter_mut().zip(own) {
                *levelled = value / (unit * piece.unit);
            }
        });
        block[pieces[pieces.len() - 1].in_block().end..].fill(0.0);
    });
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
        body.rest.hold(order.value_count()).then_some(Self { seed: u64::from_le_bytes(*seed), body, order, zeros })
    }

    /// Adds its values.
    pub fn add_to(&self, total: &mut [f32]) {
        let Aligned(block) = &mut Aligned([0.0; BLOCK_LEN]);
        self.zeros.spare(total, |total| {
            let blocks = self.body.rest.iter().zip(self.order.blocks()).enumerate();
            dispatch!(level(), simd => for (index, (written, pieces)) in blocks {
                written.decode(simd, self.seed, index, block);
                for piece in pieces {
                    let own = block[piece.in_block()].iter().zip(self.order.column_units(piece));
                    for (total, (value, unit)) in total[piece.in_chunk()].iter_mut().zip(own) {
                        *total += value * (unit * piece.unit);
                    }
                }
            });
            add_factors(&self.body.matrices, self.seed, 1.0, total);
        });
    }

    /// None of its magnitudes is larger, and it is infinite if any might not be finite.
    pub fn peak(&self) -> f32 {
        // A thousandth more covers rounding, and the least normal number covers that of subnormal ones.
        let rounded_up = |bound: f32| if bound == 0.0 { 0.0 } else { bound * 1.001 + f32::MIN_POSITIVE };
        let of_rest = self.body.rest.iter().zip(self.order.blocks()).flat_map(|(written, pieces)| {
            // A rotation keeps lengths, and no value on its way is more than `GAIN` times as large.
            let length = rounded_up(written.scale * written.rate.length()) * GAIN / GAIN;
            pieces.iter().map(move |piece| length * piece.unit)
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
        let of_block = |(written, pieces): (blocks::Written, &[order::Piece])| {
            let units = pieces.iter().map(|piece| {
                let columns = self.order.column_units(piece);
                f64::from(piece.unit).powi(2) * f64::from(dispatch!(level(), simd => dot(simd, columns, columns)))
            });
            let distortion = f64::from(written.rate.distortion);
            f64::from(written.scale).powi(2) * distortion * (1.0 - distortion) * units.sum::<f64>()
        };
        // Zeros take no noise. They are taken to be spread evenly.
        let zeros = self.zeros.0.iter().map(|run| run.len()).sum::<usize>() as f64;
        let kept = (1.0 - zeros / self.order.value_count().max(1) as f64).max(0.0);
        kept * self.body.rest.iter().zip(self.order.blocks()).map(of_block).sum::<f64>()
    }
}
