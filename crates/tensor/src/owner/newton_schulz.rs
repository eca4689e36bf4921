//! The Newton-Schulz iteration, which brings a matrix's singular values near 1 by matrix products alone.
//!
//! Each iteration is `X = Z X`, where `Z = aI + bR + cR²` and `R = X Xᵀ`. All the `Z` and `R` are symmetric and commute,
//! and the next `R` is `Z R Z`. So the iterations run on squares of the shorter side, each product needs only one
//! triangle, and `X` is multiplied only after several. journal/owners-optimizer.md has what each of those gains.

use super::products::{BAND_PANELS, Band, Operand, PANEL, Precision, Tile, transposed};
use super::threads;
use crate::clip::squared_length;
use crate::scratch::Scratch;
use crate::with_widest_vectors;

/// Muon's `a`, `b` and `c`. They raise small singular values fast, and leave the others between about 0.7 and 1.2.
const COEFFICIENTS: [f32; 3] = [3.4445, -4.775, 2.0315];
/// An entry below this share of the norm counts as zero, so that no product of a few is subnormal.
const FAINTEST: f32 = 1e-12;
/// Each iteration on the squares multiplies their rounding by 12, so in integers `X` is worked out afresh after so many.
const MOST_ROUNDED_ITERATIONS: u8 = 3;

/// The operations that a matrix of this shape takes in `f32`.
pub(super) fn flops(rows: usize, width: usize, iterations: u8) -> u64 {
    let (short, long) = (rows.min(width) as u64, rows.max(width) as u64);
    (short * short).saturating_mul(3 * long + (4 * u64::from(iterations) - 3) * short)
}

/// `values` are the matrix's rows, each of `width` finite values.
pub(super) fn orthogonalise(values: &mut [f32], width: usize, iterations: u8, threads: usize) {
    let side = width.min(values.len() / width);
    Squares { side, precision: Precision::suited_to(side), threads }.orthogonalise(values, width, iterations);
}

/// Arithmetic on symmetric matrices of one size.
#[derive(Clone, Copy)]
struct Squares {
    side: usize,
    precision: Precision,
    threads: usize,
}

/// A symmetric matrix.
struct Symmetric {
    /// Row by row. Only those up to the diagonal are written.
    tiles: Scratch<Tile>,
    /// The mean of its diagonal.
    shift: f32,
    /// It, less `shift` on the diagonal. Rounded as a whole, a `Z` that is near `aI` would lose all that matters in it.
    rest: Operand,
}

impl Squares {
    fn orthogonalise(self, values: &mut [f32], width: usize, iterations: u8) {
        let shrink = squared_length(values).sqrt().recip();
        if shrink.is_infinite() {
            return;
        }
        with_widest_vectors(
            #[inline(always)]
            || {
                for value in &mut *values {
                    let share = (f64::from(*value) * shrink) as f32;
                    *value = if share.abs() < FAINTEST { 0.0 } else { share };
                }
            },
        );
        let most = if self.precision == Precision::Integers { MOST_ROUNDED_ITERATIONS } else { iterations };
        for done in (0..iterations).step_by(most.into()) {
            self.iterate(values, width, most.min(iterations - done));
        }
    }

    fn iterate(self, values: &mut [f32], width: usize, iterations: u8) {
        let is_tall = values.len() / width > width;
        let factor = self.product_of_iterations(self.gram(self.lines(values, width, is_tall)), iterations);
        let x = self.lines(values, width, !is_tall);
        let (left, right) = if is_tall { (&x, &factor.rest) } else { (&factor.rest, &x) };
        threads::for_each(self.threads, values.chunks_mut(BAND_PANELS * PANEL * width).enumerate(), |(nth, rows)| {
            let panels = nth * BAND_PANELS..nth * BAND_PANELS + rows.len().div_ceil(PANEL * width);
            Band { left, right, panels, is_lower: false }.for_each_tile(
                #[inline(always)]
                |[panel, other], is_first, tile| {
                    let times = if is_first { factor.shift } else { 1.0 };
                    for (row, terms) in rows[panel % BAND_PANELS * PANEL * width..].chunks_mut(width).zip(tile) {
                        let add = |(value, term): (&mut f32, &f32)| *value = times * *value + term;
                        let row = row.get_mut(other * PANEL..).unwrap_or_default();
                        match row.first_chunk_mut::<PANEL>() {
                            Some(whole) => whole.iter_mut().zip(terms).for_each(add),
                            None => row.iter_mut().zip(terms).for_each(add),
                        }
                    }
                },
            );
        });
    }

    fn product_of_iterations(self, mut r: Symmetric, iterations: u8) -> Symmetric {
        let mut total = None;
        for iteration in 1..=iterations {
            let z = self.polynomial(COEFFICIENTS, &r, &r);
            if iteration < iterations {
                r = self.product(&z, &self.product(&z, &r));
            }
            total = Some(total.map(|total| self.product(&z, &total)).unwrap_or(z));
        }
        total.expect("Muon has at least one iteration")
    }

    /// A matrix's rows as an operand, or else its columns.
    fn lines(self, values: &[f32], width: usize, are_columns: bool) -> Operand {
        let height = values.len() / width;
        Operand::new(
            self.precision,
            if are_columns { [width, height] } else { [height, width] },
            self.threads,
            #[inline(always)]
            |panel, nth, columns| match are_columns {
                true => *columns = tile_of(values, width, nth, panel),
                false => transposed(&tile_of(values, width, panel, nth), columns),
            },
        )
    }

    /// The dot products of the rows.
    fn gram(self, rows: Operand) -> Symmetric {
        self.symmetric(
            [&rows; 2],
            1.0,
            #[inline(always)]
            |_, tile| *tile = [[0.0; PANEL]; PANEL],
        )
    }

    /// They must commute.
    fn product(self, left: &Symmetric, right: &Symmetric) -> Symmetric {
        self.polynomial([0.0, 0.0, 1.0], left, right)
    }

    /// `aI + b right + c left right`.
    fn polynomial(self, [a, b, c]: [f32; 3], left: &Symmetric, right: &Symmetric) -> Symmetric {
        let (of_left, of_right, diagonal) = (c * right.shift, b + c * left.shift, a - c * left.shift * right.shift);
        let (left_tiles, right_tiles, panels) = (&*left.tiles, &*right.tiles, self.panels());
        self.symmetric(
            [&left.rest, &right.rest],
            c,
            #[inline(always)]
            |[panel, other], tile| {
                let (left, right) = (&left_tiles[panel * panels + other], &right_tiles[panel * panels + other]);
                let pairs = left.as_flattened().iter().zip(right.as_flattened());
                for (value, (left, right)) in tile.as_flattened_mut().iter_mut().zip(pairs) {
                    *value = of_left * left + of_right * right;
                }
                if panel == other {
                    add_to_diagonal(tile, diagonal);
                }
            },
        )
    }

    fn panels(self) -> usize {
        self.side.div_ceil(PANEL).next_multiple_of(2)
    }

    /// What `begin` writes in each tile, plus the operands' product `times` a number.
    #[inline(always)]
    fn symmetric(
        self,
        [left, right]: [&Operand; 2],
        times: f32,
        begin: impl Fn([usize; 2], &mut Tile) + Sync,
    ) -> Symmetric {
        let (mut tiles, count) = (Scratch::<Tile>::new(self.panels().pow(2)), self.panels());
        // The longest bands first.
        threads::for_each(self.threads, tiles.chunks_mut(BAND_PANELS * count).enumerate().rev(), |(nth, tiles)| {
            let panels = nth * BAND_PANELS..nth * BAND_PANELS + tiles.len() / count;
            Band { left, right, panels, is_lower: true }.for_each_tile(
                #[inline(always)]
                |[panel, other], is_first, terms| {
                    let tile = &mut tiles[panel % BAND_PANELS * count + other];
                    if is_first {
                        begin([panel, other], tile);
                    }
                    let pairs = tile.as_flattened_mut().iter_mut().zip(terms.as_flattened());
                    pairs.for_each(|(value, term)| *value += times * term);
                },
            );
        });
        let diagonal = (0..self.side).map(|at| f64::from(tiles[at / PANEL * (count + 1)][at % PANEL][at % PANEL]));
        let (shift, lower) = ((diagonal.sum::<f64>() / self.side as f64) as f32, &*tiles);
        let rest = Operand::new(
            self.precision,
            [self.side; 2],
            self.threads,
            #[inline(always)]
            |panel, nth, columns| {
                match nth > panel {
                    true => *columns = lower[nth * count + panel],
                    false => transposed(&lower[panel * count + nth], columns),
                }
                if nth == panel {
                    add_to_diagonal(columns, -shift);
                }
            },
        );
        Symmetric { tiles, shift, rest }
    }
}

#[inline(always)]
fn add_to_diagonal(tile: &mut Tile, value: f32) {
    (0..PANEL).for_each(|at| tile[at][at] += value);
}

/// The tile of a matrix that is so many down and across. What lies outside the matrix is zeros.
#[inline(always)]
fn tile_of(values: &[f32], width: usize, down: usize, across: usize) -> Tile {
    let mut tile = [[0.0; PANEL]; PANEL];
    for (place, row) in tile.iter_mut().zip(values.get(down * PANEL * width..).unwrap_or_default().chunks(width)) {
        let row = row.get(across * PANEL..).unwrap_or_default();
        match row.first_chunk() {
            Some(whole) => *place = *whole,
            None => place[..row.len()].copy_from_slice(row),
        }
    }
    tile
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::codec::level::tests::{FORCED, levels};

    /// Muon's own iteration, with `round` applied to each matrix.
    fn textbook(values: &[f32], width: usize, round: fn(f64) -> f64) -> Vec<f32> {
        let ([a, b, c], height) = (COEFFICIENTS.map(f64::from), values.len() / width);
        let product = |left: &[f64], right: &[f64], width: usize| -> Vec<f64> {
            let mut rows = vec![0.0; height * width];
            for (row, factors) in rows.chunks_mut(width).zip(left.chunks(right.len() / width)) {
                for (factor, other) in factors.iter().zip(right.chunks(width)) {
                    row.iter_mut().zip(other).for_each(|(sum, value)| *sum += factor * value);
                }
            }
            rows.into_iter().map(round).collect()
        };
        let length = squared_length(values).sqrt();
        let mut x = Vec::from_iter(values.iter().map(|&value| round(f64::from(value) / length)));
        for _ in 0..5 {
            let r = product(&x, &turned(&x, width), height);
            let z = Vec::from_iter(r.iter().zip(product(&r, &r, height)).map(|(r, square)| round(b * r + c * square)));
            x = x.iter().zip(product(&z, &x, width)).map(|(x, change)| round(a * x + change)).collect();
        }
        x.into_iter().map(|value| value as f32).collect()
    }

    fn turned<T: Copy>(values: &[T], width: usize) -> Vec<T> {
        (0..width).flat_map(|column| values[column..].iter().step_by(width).copied()).collect()
    }

    fn ours(values: &[f32], width: usize, precision: Precision) -> Vec<f32> {
        let mut values = values.to_vec();
        Squares { side: width.min(values.len() / width), precision, threads: 2 }.orthogonalise(&mut values, width, 5);
        values
    }

    fn error(values: &[f32], exact: &[f32]) -> f64 {
        let differences = Vec::from_iter(values.iter().zip(exact).map(|(value, exact)| value - exact));
        (squared_length(&differences) / squared_length(exact)).sqrt()
    }

    /// Its `n`th direction has the strength `n^-power`.
    fn spectrum([height, width]: [usize; 2], rank: usize, power: i32) -> Vec<f32> {
        let (mut rng, mut values) = (ChaCha8Rng::seed_from_u64(1), vec![0.0; height * width]);
        for nth in 1..=rank {
            let right = Vec::from_iter((0..width).map(|_| rng.random_range(-1.0..1.0_f32)));
            for row in values.chunks_mut(width) {
                let left = rng.random_range(-1.0..1.0) / (nth as f32).powi(power);
                row.iter_mut().zip(&right).for_each(|(value, right)| *value += left * right);
            }
        }
        values
    }

    #[test]
    fn any_shape_gets_the_textbooks_result_with_any_instructions() {
        for shape @ [height, width] in [[1, 1], [1, 40], [16, 16], [33, 47], [150, 161], [40, 2100]] {
            let values = spectrum(shape, height.max(40), 0);
            let exact = textbook(&values, width, |it| it);
            for level in levels() {
                FORCED.set(Some(level));
                for (precision, most) in [(Precision::Floats, 1e-4), (Precision::Integers, 1e-2)] {
                    let tall = turned(&ours(&turned(&values, width), height, precision), height);
                    let errors = [ours(&values, width, precision), tall].map(|values| error(&values, &exact));
                    assert!(errors.iter().all(|&it| it < most), "{errors:?} for {shape:?}, {precision:?}, {level:?}");
                }
            }
        }
    }

    /// Muon is usually run in `bf16`.
    #[test]
    fn integers_err_less_than_a_tenth_as_much_as_bf16() {
        let (shape, to_bf16) = ([256, 400], |it| half::bf16::from_f64(it).to_f64());
        let mut cases =
            [(256, 0), (256, 1), (256, 2), (8, 0), (1, 0)].map(|(rank, power)| spectrum(shape, rank, power)).to_vec();
        let uneven =
            |(at, value): (usize, &f32)| value * (at / 400 % 7).pow(4) as f32 * (1 + at % 400 % 5).pow(2) as f32;
        cases.push(cases[1].iter().enumerate().map(uneven).collect());
        for (nth, values) in cases.iter().enumerate() {
            let exact = textbook(values, 400, |it| it);
            let errors =
                [ours(values, 400, Precision::Integers), textbook(values, 400, to_bf16)].map(|it| error(&it, &exact));
            assert!(errors[0] < errors[1] / 10.0, "{errors:?} in case {nth}");
        }
    }

    /// Equal values are all rounded the same way, so their errors add up. Five iterations on the squares erred by 19 here.
    #[test]
    fn matrices_of_a_few_distinct_values_get_their_step_too() {
        for side in [256, 300, 777] {
            let patterns: [fn(usize, usize) -> f32; 7] = [
                |_, _| 1.0,
                |row, column| f32::from(row % 2 == column % 2),
                |row, column| f32::from(row % 3 == column % 3),
                |row, column| f32::from(row % 16 == column % 16),
                |row, column| (1 + row % 3) as f32 * (column % 5) as f32,
                |row, column| f32::from(row == column),
                |row, column| f32::from(row == 7 || column == 9),
            ];
            for (nth, pattern) in patterns.into_iter().enumerate() {
                let values = Vec::from_iter((0..side * side).map(|at| pattern(at / side, at % side)));
                let error = error(&ours(&values, side, Precision::Integers), &ours(&values, side, Precision::Floats));
                assert!(error < 0.1, "{error} for pattern {nth} at {side}");
            }
        }
    }
}
