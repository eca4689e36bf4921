//! A matrix laid out for products with its rows, and rounded.

use fearless_simd::prelude::*;
use fearless_simd::{dispatch, f32x16, i32x16};

use super::kernel::Word;
use super::{PANEL, Tile};
use crate::codec::level::level;
use crate::owner::threads;
use crate::scratch::Scratch;

/// Rows are cut into *slabs* of so many tiles, each with a unit of its own, so that long rows are rounded no worse.
const SLAB_TILES: usize = 64;
/// No rounded row of a slab is longer than the root of `2^31`, so no dot product overflows.
const LONGEST_IN_UNITS: f32 = 46_000.0;
const LARGEST_IN_UNITS: f32 = 32_700.0;
/// The product of two units is not subnormal, and a value whose square vanishes is rounded to zero.
const LEAST_UNIT: f32 = 1e-18;
/// Added to a small number, this leaves the nearest integer in the sum's lowest bits.
const ROUNDER: f32 = (3 << 22) as f32;

/// A matrix whose rows are padded with zeros to whole tiles, and to an even number of panels.
pub struct Operand {
    /// For each panel and each of its slabs, the rows' units and then their words.
    words: Scratch<Word>,
    panels: usize,
    /// In a row.
    tiles: usize,
}

impl Operand {
    /// `columns(panel, nth, tile)` writes the `nth` sixteen columns of a panel, a column at a time. It should be inlined.
    #[inline(always)]
    pub fn new([height, width]: [usize; 2], threads: usize, columns: impl Fn(usize, usize, &mut Tile) + Sync) -> Self {
        let (panels, tiles) = (height.div_ceil(PANEL).next_multiple_of(2), width.div_ceil(PANEL));
        let (slab_len, panel_len) = Self::lens(tiles);
        let mut words = Scratch::new(panels * panel_len);
        threads::for_each(threads, words.chunks_mut(panel_len).enumerate(), |(panel, words)| {
            let mut values = Scratch::<Tile>::new(SLAB_TILES.min(tiles));
            for (first, words) in (0..).step_by(SLAB_TILES).zip(words.chunks_mut(slab_len)) {
                let values = &mut values[..SLAB_TILES.min(tiles - first)];
                dispatch!(level(), _simd => for (nth, tile) in (first..).zip(&mut *values) {
                    columns(panel, nth, tile);
                });
                write_slab(values.as_flattened(), words);
            }
        });
        Self { words, panels, tiles }
    }

    /// The words of a whole slab, and of a panel.
    fn lens(tiles: usize) -> (usize, usize) {
        (1 + SLAB_TILES * PANEL / 2, tiles.div_ceil(SLAB_TILES) + tiles * PANEL / 2)
    }

    pub fn panels(&self) -> usize {
        self.panels
    }

    pub(super) fn slabs(&self) -> usize {
        self.tiles.div_ceil(SLAB_TILES)
    }

    #[inline(always)]
    fn slab(&self, panel: usize, slab: usize) -> &[Word] {
        let (slab_len, panel_len) = Self::lens(self.tiles);
        &self.words[panel * panel_len..][slab * slab_len..panel_len.min((slab + 1) * slab_len)]
    }

    #[inline(always)]
    pub(super) fn units(&self, panel: usize, slab: usize) -> &[f32; PANEL] {
        bytemuck::cast_ref(&self.slab(panel, slab)[0])
    }

    pub(super) fn words(&self, panel: usize, slab: usize) -> &[Word] {
        &self.slab(panel, slab)[1..]
    }
}

fn write_slab(columns: &[[f32; PANEL]], slab: &mut [Word]) {
    let (units, words) = slab.split_first_mut().expect("a slab has its units");
    dispatch!(level(), simd => {
        let [mut squares, mut peaks] = [[f32x16::splat(simd, 0.0); 4]; 2];
        for four in columns.as_chunks::<4>().0 {
            for (at, column) in four.iter().enumerate() {
                let column = f32x16::from_slice(simd, column);
                (squares[at], peaks[at]) = (squares[at] + column * column, peaks[at].max(column.abs()));
            }
        }
        let length = ((squares[0] + squares[1]) + (squares[2] + squares[3])).sqrt();
        let peak = peaks[0].max(peaks[1]).max(peaks[2].max(peaks[3]));
        let unit = (length / LONGEST_IN_UNITS).max(peak / LARGEST_IN_UNITS).max(LEAST_UNIT);
        unit.store_slice(bytemuck::cast_slice_mut(units));
        let inverse = unit.recip();
        for (word, [low, high]) in words.iter_mut().zip(columns.as_chunks().0) {
            let low: i32x16<_> = (f32x16::from_slice(simd, low) * inverse + ROUNDER).bitcast();
            let high: i32x16<_> = (f32x16::from_slice(simd, high) * inverse + ROUNDER).bitcast();
            ((low & 0xffff) | (high << 16)).store_slice(word);
        }
    });
}

/// A tile's columns.
pub fn transposed(tile: &Tile, columns: &mut Tile) {
    dispatch!(level(), simd => {
        let mut held = [f32x16::splat(simd, 0.0); PANEL];
        for (held, row) in held.iter_mut().zip(tile) {
            *held = f32x16::from_slice(simd, row);
        }
        for (held, column) in interleaved(interleaved(interleaved(interleaved(held)))).iter().zip(columns) {
            held.store_slice(column);
        }
    });
}

#[inline(always)]
fn interleaved<S: Simd>(before: [f32x16<S>; PANEL]) -> [f32x16<S>; PANEL] {
    let mut after = before;
    for at in 0..PANEL / 2 {
        (after[2 * at], after[2 * at + 1]) = before[at].interleave(before[at + PANEL / 2]);
    }
    after
}
