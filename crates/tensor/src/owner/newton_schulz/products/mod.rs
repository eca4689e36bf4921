//! Products of large matrices, in 16-bit integers, at twice the speed of `f32`.
//!
//! Each row is rounded to multiples of a unit of its own, about a tenth as coarsely as by `bf16`. The sums are exact.
//! See journal/fast-arithmetic.md.

mod kernel;
mod operand;

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{dispatch, f32x16, i32x16};

pub(super) use self::kernel::are_fast;
pub(super) use self::operand::{Operand, transposed};
use crate::codec::level::level;

/// The rows of a *panel*, which lie side by side in a vector.
pub(super) const PANEL: usize = 16;
/// Panels of the left operand that stay in the second cache while all of the right one passes.
pub(super) const BAND_PANELS: usize = 8;
/// Words of two right panels that stay in the first cache while a band passes.
const WORDS_AT_ONCE: usize = 128;

/// A square piece of a matrix, row by row.
pub(super) type Tile = [[f32; PANEL]; PANEL];

/// Some of the dot products of `left`'s rows with `right`'s.
pub(super) struct Band<'a> {
    pub left: &'a Operand,
    pub right: &'a Operand,
    /// At most [`BAND_PANELS`] of `left`'s.
    pub panels: Range<usize>,
    /// Whether the tiles above the diagonal are left out.
    pub is_lower: bool,
}

impl Band<'_> {
    /// Gives `add` each tile's panel of `left` and of `right`, whether this is its first term, and a term of it.
    /// `add` should be inlined.
    #[inline(always)]
    pub fn for_each_tile(&self, mut add: impl FnMut([usize; 2], bool, &Tile)) {
        let right_panels = if self.is_lower { self.panels.end } else { self.right.panels() };
        for slab in 0..self.left.slabs() {
            for pair in (0..right_panels).step_by(2) {
                let panels = self.panels.start.max(if self.is_lower { pair } else { 0 })..self.panels.end;
                let mut sums = kernel::Sums([[[[0; PANEL]; PANEL]; 2]; BAND_PANELS]);
                self.sum(slab, panels.clone(), pair, &mut sums);
                dispatch!(level(), simd => for (panel, sums) in panels.zip(&sums.0) {
                    for (other, sums) in (pair..).zip(sums).filter(|&(other, _)| !self.is_lower || other <= panel) {
                        add([panel, other], slab == 0, &self.scaled(simd, slab, [panel, other], sums));
                    }
                });
            }
        }
    }

    fn sum(&self, slab: usize, panels: Range<usize>, pair: usize, sums: &mut kernel::Sums) {
        let right = [pair, pair + 1].map(|panel| self.right.words(panel, slab));
        for first in (0..right[0].len()).step_by(WORDS_AT_ONCE) {
            let words = first..right[0].len().min(first + WORDS_AT_ONCE);
            let right = right.map(|all| &all[words.clone()]);
            for (panel, sums) in panels.clone().zip(&mut sums.0) {
                kernel::add_products(&self.left.words(panel, slab)[words.clone()], right, sums);
            }
        }
    }

    #[inline(always)]
    fn scaled<S: Simd>(&self, simd: S, slab: usize, [panel, other]: [usize; 2], sums: &kernel::Square) -> Tile {
        let (mut tile, units) = ([[0.0; PANEL]; PANEL], f32x16::from_slice(simd, self.right.units(other, slab)));
        for ((row, sums), &unit) in tile.iter_mut().zip(sums).zip(self.left.units(panel, slab)) {
            (i32x16::from_slice(simd, sums).to_float::<f32x16<S>>() * (units * unit)).store_slice(row);
        }
        tile
    }
}
