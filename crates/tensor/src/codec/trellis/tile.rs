//! A tile is up to 32 blocks side by side in 16-bit integers, each in a lane of its own, so that rotating needs no shuffles.
//!
//! The rotation is that of [the other formats](crate::codec::rotation): three times over, random signs and the Hadamard
//! transform. A transform is a pass *across* each of 16 rows of 16 places, and one *down* each column. Those commute, so
//! a flip and the passes on both its sides need one load. Integers wrap, so any bytes give the same bits everywhere.

use fearless_simd::prelude::*;

use crate::codec::block::{Aligned, BLOCK_LEN};
use crate::codec::rotation::hadamard;

pub(super) const LANES: usize = 32;
pub(super) const TILE_LEN: usize = LANES * BLOCK_LEN;
/// The root mean square of a block's integers. Even if one value has all of the energy, a transform's result then fits.
pub(super) const DEVIATION: f32 = 96.0;
/// A transform lengthens a block by two to this power.
const GAIN_BITS: u32 = 4;
/// [`rotate_back`] leaves a block so many times too long, to keep its last bits.
pub(super) const GAIN: f32 = (1 << GAIN_BITS) as f32;
/// A block's rounding on the way back is no longer than this.
pub(super) const ROUNDING: f32 = 20.0;

/// A number for each block.
pub(super) type Lanes = [i16; LANES];
/// Those of each place in the blocks.
pub(super) type Tile = [Lanes; BLOCK_LEN];
/// A row or a column, for as many blocks as a vector has lanes.
pub(super) type Line<S> = [<S as Simd>::i16s; 16];

/// For each round and line, a bit for each of its places.
pub(super) struct Signs(Aligned<[[Lanes; 16]; 3]>);

impl Signs {
    #[inline(always)]
    pub fn new(seed: u64) -> Self {
        let mut signs = Self(Aligned([[[0; LANES]; 16]; 3]));
        // Only 32-bit arithmetic, which vectorises.
        for (at, pair) in (0u32..).zip(signs.0.0.as_flattened_mut().as_flattened_mut().as_chunks_mut::<2>().0) {
            let mut bits = at.wrapping_mul(0x9e37_79b9).wrapping_add(seed as u32);
            bits = (bits ^ bits >> 16).wrapping_mul(0x85eb_ca6b) ^ (seed >> 32) as u32;
            bits = (bits ^ bits >> 13).wrapping_mul(0xc2b2_ae35);
            *pair = bytemuck::cast::<_, [i16; 2]>((bits ^ bits >> 16).to_le()).map(i16::from_le);
        }
        signs
    }

    #[inline(always)]
    fn of<S: Simd>(&self, lanes: Side<S>, round: usize, line: usize) -> S::i16s {
        lanes.load(&self.0.0[round][line])
    }
}

/// As many neighbouring lanes as one of this CPU's vectors has.
#[derive(Clone, Copy)]
pub(super) struct Side<S> {
    pub simd: S,
    first: usize,
}

impl<S: Simd> Side<S> {
    /// Those that cover the first `count` lanes.
    #[inline(always)]
    pub fn all(simd: S, count: usize) -> impl Iterator<Item = Self> {
        (0..count.div_ceil(S::i16s::LEN)).map(move |nth| Self { simd, first: nth * S::i16s::LEN % LANES })
    }

    #[inline(always)]
    pub fn splat(self, value: i16) -> S::i16s {
        S::i16s::splat(self.simd, value)
    }

    #[inline(always)]
    pub fn load(self, lanes: &Lanes) -> S::i16s {
        S::i16s::from_slice(self.simd, &lanes[self.first..][..S::i16s::LEN])
    }

    #[inline(always)]
    pub fn store(self, vector: S::i16s, lanes: &mut Lanes) {
        vector.store_slice(&mut lanes[self.first..][..S::i16s::LEN]);
    }

    /// Line `line` of those whose places are `STRIDE` apart.
    #[inline(always)]
    fn load_line<const STRIDE: usize>(self, tile: &Tile, line: usize) -> Line<S> {
        let mut held = [self.splat(0); 16];
        for (at, held) in held.iter_mut().enumerate() {
            *held = self.load(&tile[line * (16 / STRIDE) + at * STRIDE]);
        }
        held
    }

    #[inline(always)]
    pub fn store_line<const STRIDE: usize>(self, held: &Line<S>, tile: &mut Tile, line: usize) {
        for (at, held) in held.iter().enumerate() {
            self.store(*held, &mut tile[line * (16 / STRIDE) + at * STRIDE]);
        }
    }
}

pub(super) const ACROSS: usize = 1;
const DOWN: usize = 16;

/// Rotates blocks whose values are each a half more than their integers.
#[inline(always)]
pub(super) fn rotate<S: Simd>(lanes: Side<S>, signs: &Signs, tile: &mut Tile) {
    for column in 0..16 {
        let mut held = lanes.load_line::<DOWN>(tile, column);
        flip_and_transform::<S>(&mut held, signs.of(lanes, 0, column), 0);
        lanes.store_line::<DOWN>(&held, tile, column);
    }
    between_rounds::<S, ACROSS>(lanes, signs, 1, tile);
    between_rounds::<S, DOWN>(lanes, signs, 2, tile);
    for row in 0..16 {
        let mut held = lanes.load_line::<ACROSS>(tile, row);
        // All of the results get this, and so are rounded to the nearest.
        held[0] += 1 << (GAIN_BITS - 1);
        hadamard(&mut held);
        for value in &mut held {
            *value >>= GAIN_BITS;
        }
        lanes.store_line::<ACROSS>(&held, tile, row);
    }
}

/// Undoes [`rotate`] for the blocks of which `row` gives each row.
#[inline(always)]
pub(super) fn rotate_back<S: Simd>(lanes: Side<S>, signs: &Signs, row: impl Fn(usize) -> Line<S>, tile: &mut Tile) {
    for at in 0..16 {
        let mut held = row(at);
        hadamard(&mut held);
        lanes.store_line::<ACROSS>(&held, tile, at);
    }
    between_rounds::<S, DOWN>(lanes, signs, 2, tile);
    between_rounds::<S, ACROSS>(lanes, signs, 1, tile);
    for column in 0..16 {
        let (mut held, mut signs) = (lanes.load_line::<DOWN>(tile, column), signs.of(lanes, 0, column));
        hadamard(&mut held);
        for value in &mut held {
            let ones = signs >> 15;
            (*value, signs) = ((*value ^ ones) - ones, signs + signs);
        }
        lanes.store_line::<DOWN>(&held, tile, column);
    }
}

/// The last pass of one transform, a round's flip, and the first pass of the next.
#[inline(always)]
fn between_rounds<S: Simd, const STRIDE: usize>(lanes: Side<S>, signs: &Signs, round: usize, tile: &mut Tile) {
    for line in 0..16 {
        let mut held = lanes.load_line::<STRIDE>(tile, line);
        hadamard(&mut held);
        flip_and_transform::<S>(&mut held, signs.of(lanes, round, line), GAIN_BITS);
        lanes.store_line::<STRIDE>(&held, tile, line);
    }
}

/// A shift rounds down, so what it gives stands for a half more. Inverting its bits negates that, and the transform puts
/// all the halves into its first result.
#[inline(always)]
fn flip_and_transform<S: Simd>(held: &mut Line<S>, mut signs: S::i16s, shift: u32) {
    for value in &mut *held {
        (*value, signs) = (*value >> shift ^ signs >> 15, signs + signs);
    }
    hadamard(held);
    held[0] += 8;
}
