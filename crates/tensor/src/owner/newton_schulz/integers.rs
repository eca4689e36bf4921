//! The iteration's arithmetic with products in 16-bit integers. Sums of matrices stay in `f32`.

use super::Squares;
use super::products::{BAND_PANELS, Band, Operand, PANEL, Tile, transposed};
use crate::owner::threads;
use crate::scratch::Scratch;

#[derive(Clone, Copy)]
pub(super) struct Integers {
    pub side: usize,
    pub threads: usize,
}

/// A symmetric matrix.
pub(super) struct Symmetric {
    /// Row by row. Only those up to the diagonal are written.
    tiles: Scratch<Tile>,
    /// The mean of its diagonal.
    shift: f32,
    /// It, less `shift` on the diagonal. Rounded as a whole, a `Z` that is near `aI` would lose all that matters in it.
    rest: Operand,
}

impl Squares for Integers {
    type Symmetric = Symmetric;
    const MOST_ITERATIONS: u8 = 3;

    fn gram(self, values: &[f32], width: usize) -> Symmetric {
        self.symmetric(
            [&self.lines(values, width, values.len() / width > width); 2],
            1.0,
            #[inline(always)]
            |_, tile| *tile = [[0.0; PANEL]; PANEL],
        )
    }

    fn product(self, left: &Symmetric, right: &Symmetric) -> Symmetric {
        self.polynomial([0.0, 0.0, 1.0], left, right)
    }

    fn quadratic(self, coefficients: [f32; 3], r: &Symmetric) -> Symmetric {
        self.polynomial(coefficients, r, r)
    }

    fn apply(self, factor: &Symmetric, values: &mut [f32], width: usize) {
        let is_tall = values.len() / width > width;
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
}

impl Integers {
    /// A matrix's rows as an operand, or else its columns.
    fn lines(self, values: &[f32], width: usize, are_columns: bool) -> Operand {
        let height = values.len() / width;
        Operand::new(
            if are_columns { [width, height] } else { [height, width] },
            self.threads,
            #[inline(always)]
            |panel, nth, columns| match are_columns {
                true => *columns = tile_of(values, width, nth, panel),
                false => transposed(&tile_of(values, width, panel, nth), columns),
            },
        )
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
