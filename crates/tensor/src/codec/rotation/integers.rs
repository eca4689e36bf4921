//! Blocks of "1 of n" rotated back in 16-bit integers, with the bits that `f32` gives.
//!
//! Such a block is its scale times zeros and ±1, so every value on the way back is the scale times an integer, over a
//! power of two. The integers have 15 bits and the scale has 9, so `f32` rounds nothing, and any order of additions will
//! do. Each lane of a vector holds a block of its own here, so that no transform needs a shuffle.

use fearless_simd::prelude::*;
use fearless_simd::{dispatch, f32x16, i16x16, i32x16, u64x8};

use super::{GAIN, ROUNDS, butterflies, signs};
use crate::codec::block::{BLOCK_LEN, Block};
use crate::codec::format::Among;
use crate::codec::level::level;
use crate::codec::noise::{block_seed, draws};
use crate::codec::one_of;
use crate::scratch::Scratch;

/// The most lanes that a vector has.
pub(in crate::codec) const MAX_BLOCKS: usize = 32;
/// A block's picks, or its signs of two rounds, are no more 16-bit words than this.
const WORDS: usize = 32;
/// With a scale outside these, `f32` might round or overflow.
const SCALES: std::ops::Range<f32> = 1e-30..1e30;

/// A vector for each place in a block, with a lane for each block.
type Lanes = [[i16; MAX_BLOCKS]; BLOCK_LEN];

/// Some neighbouring blocks of a chunk, rotated back but for the scale and the last signs.
pub(in crate::codec) struct Integers {
    blocks: Scratch<[i16; BLOCK_LEN]>,
    is_exact: [bool; MAX_BLOCKS],
}

impl Integers {
    /// `count` blocks from `first` on, of a chunk with these picks and this seed.
    pub fn new(picks: (Among, &[u8], u64), first: usize, count: usize) -> Self {
        let mut blocks = Scratch::new(MAX_BLOCKS);
        let is_exact =
            dispatch!(level(), simd => Self::fill(simd, &mut blocks, &mut Scratch::new(1)[0], picks, first, count));
        Self { blocks, is_exact }
    }

    #[inline(always)]
    fn fill<S: Simd>(
        simd: S,
        blocks: &mut [[i16; BLOCK_LEN]],
        values: &mut Lanes,
        (among, codes, seed): (Among, &[u8], u64),
        first: usize,
        count: usize,
    ) -> [bool; MAX_BLOCKS] {
        let mut is_exact = [false; MAX_BLOCKS];
        for at in (0..count).step_by(S::i16s::LEN) {
            let (mut picks, mut flips) = ([[0; WORDS]; MAX_BLOCKS], [[0; WORDS]; MAX_BLOCKS]);
            for lane in 0..S::i16s::LEN.min(count - at) {
                let index = first + at + lane;
                picks[lane][..16].copy_from_slice(&one_of::words(among, codes, index));
                let draws = draws::<S, u64x8<S>>(simd, block_seed(seed, index), 4).to_array().map(u64::to_le);
                flips[lane] = bytemuck::cast::<_, [i16; WORDS]>(draws).map(i16::from_le);
            }
            spread(simd, among, &into_lanes(simd, &picks, 16), values);
            let doubtful = transform(simd, values, &into_lanes(simd, &flips, WORDS));
            for lane in 0..S::i16s::LEN {
                is_exact[at + lane] = doubtful >> lane & 1 == 0;
            }
            for nth in 0..BLOCK_LEN / S::i16s::LEN {
                let turned = transposed(simd, |at| load(simd, values, nth * S::i16s::LEN + at));
                for (block, vector) in blocks[at..][..S::i16s::LEN].iter_mut().zip(&turned) {
                    vector.store_slice(&mut block[nth * S::i16s::LEN..][..S::i16s::LEN]);
                }
            }
        }
        is_exact
    }

    /// Whether [`add`](Self::add) gives the bits of `f32` for block `at`, as it does for all but about one in a thousand.
    #[inline(always)]
    pub fn is_exact(&self, at: usize, scale: f32) -> bool {
        self.is_exact[at] && SCALES.contains(&scale)
    }

    /// Adds the values of block `at`, each plus `zero`, which decides the sign of those that are zero.
    #[inline(always)]
    pub fn add<S: Simd>(&self, simd: S, at: usize, (scale, block_seed): (f32, u64), zero: f32, total: &mut Block) {
        let factor = i32x16::splat(simd, (scale / GAIN.powi(ROUNDS as i32)).to_bits() as i32);
        let mut signs = signs(simd, block_seed, 0).by_sixteen();
        for (integers, total) in self.blocks[at].as_chunks::<16>().0.iter().zip(total.as_chunks_mut::<16>().0) {
            let (low, high) = i16x16::from_slice(simd, integers).widen();
            let values: f32x16<S> = low.combine(high).to_float();
            let values = values.mul_add((signs & i32::MIN | factor).bitcast::<f32x16<S>>(), zero);
            (f32x16::from_slice(simd, total) + values).store_slice(total);
            signs <<= 2;
        }
    }
}

#[inline(always)]
fn load<S: Simd>(simd: S, values: &Lanes, place: usize) -> S::i16s {
    S::i16s::from_slice(simd, &values.as_flattened()[place % BLOCK_LEN * S::i16s::LEN..][..S::i16s::LEN])
}

#[inline(always)]
fn store<S: Simd>(vector: S::i16s, values: &mut Lanes, place: usize) {
    vector.store_slice(&mut values.as_flattened_mut()[place % BLOCK_LEN * S::i16s::LEN..][..S::i16s::LEN]);
}

/// From words for each block to a vector for each of the first `count` words.
#[inline(always)]
fn into_lanes<S: Simd>(simd: S, blocks: &[[i16; WORDS]; MAX_BLOCKS], count: usize) -> [S::i16s; WORDS] {
    let (mut words, lanes) = ([S::i16s::splat(simd, 0); WORDS], S::i16s::LEN);
    for first in (0..count).step_by(lanes) {
        let turned = transposed(simd, |at| S::i16s::from_slice(simd, &blocks[at][first..][..lanes]));
        words[first..][..lanes].copy_from_slice(&turned[..lanes]);
    }
    words
}

/// Takes as many rows as a vector has lanes, and gives that many columns first.
#[inline(always)]
fn transposed<S: Simd>(simd: S, row: impl Fn(usize) -> S::i16s) -> [S::i16s; MAX_BLOCKS] {
    let mut held = [S::i16s::splat(simd, 0); MAX_BLOCKS];
    for (at, held) in held[..S::i16s::LEN].iter_mut().enumerate() {
        *held = row(at);
    }
    // Written out, since a loop would keep the vectors in memory.
    held = interleaved::<S>(interleaved::<S>(interleaved::<S>(held)));
    if S::i16s::LEN > 8 {
        held = interleaved::<S>(held);
    }
    if S::i16s::LEN > 16 {
        held = interleaved::<S>(held);
    }
    held
}

#[inline(always)]
fn interleaved<S: Simd>(before: [S::i16s; MAX_BLOCKS]) -> [S::i16s; MAX_BLOCKS] {
    let (mut after, half) = (before, S::i16s::LEN / 2);
    for at in 0..half {
        (after[2 * at], after[2 * at + 1]) = before[at].interleave(before[at + half]);
    }
    after
}

/// Writes the zeros and ±1 that the picks in `words` stand for.
#[inline(always)]
fn spread<S: Simd>(simd: S, among: Among, words: &[S::i16s; WORDS], values: &mut Lanes) {
    let (columns, bits) = (BLOCK_LEN / among.count(), one_of::pick_bits(among.count()));
    let (zero, one) = (S::i16s::splat(simd, 0), S::i16s::splat(simd, 1));
    for column in 0..columns {
        let (word, shift) = (column * bits / 16, (column * bits % 16) as u32);
        let [low, high] = [words[word % WORDS], words[(word + 1) % WORDS]];
        let pick = (low.cast_unsigned() >> shift).cast_signed() | (high + high) << (15 - shift);
        let (mut row, value) = (pick >> 1 & (among.count() as i16 - 1), one - ((pick + pick) & 2));
        for four in 0..among.count() / 4 {
            for nth in 0..4 {
                store::<S>(row.simd_eq(nth as i16).select(value, zero), values, (4 * four + nth) * columns + column);
            }
            row -= 4;
        }
    }
}

/// The three transforms, and the two flips between them. Each transform is a pass *across* a block's lanes and halves,
/// and a pass *down* a half's rows. They commute, so a flip and the passes on both its sides need one load.
///
/// Gives a bit for each block in which `f32` might make a negative zero, or an integer might overflow. The first needs
/// the last transform to be given two zeros and then two equal magnitudes, and the second equal magnitudes throughout.
#[inline(always)]
fn transform<S: Simd>(simd: S, values: &mut Lanes, flips: &[S::i16s; WORDS]) -> u64 {
    // A lane's first sixteen rows have their signs in the upper half of its 32 bits.
    let flip = |round: usize, column: usize| flips[16 * (round - 1) + 2 * (column % 8) + 1 - column / 8];
    let place = |row: usize, column: usize| column / 8 * 128 + 8 * row + column % 8;
    let mut doubtful = 0;
    macro_rules! pass {
        (|$line:ident, $at:ident| $place:expr, |$held:ident| $between:block) => {
            for $line in 0..16 {
                let mut $held = [S::i16s::splat(simd, 0); 16];
                for $at in 0..16 {
                    $held[$at] = load(simd, values, $place);
                }
                hadamard(&mut $held);
                $between
                for $at in 0..16 {
                    store::<S>($held[$at], values, $place);
                }
            }
        };
    }
    pass!(|row, column| place(row, column), |held| {});
    pass!(|column, row| place(row, column), |held| {
        for (row, value) in held.iter_mut().enumerate() {
            *value = negated_by(*value, flip(2, column), i16::MIN.rotate_right(row as u32));
        }
        hadamard(&mut held);
    });
    pass!(|row, column| place(row, column), |held| {
        for (column, value) in held.iter_mut().enumerate() {
            *value = negated_by(*value, flip(1, column), i16::MIN.rotate_right(row as u32));
        }
        if row == 0 {
            doubtful = (held[0].abs().simd_eq(held[1].abs()) & held[2].abs().simd_eq(held[3].abs())).to_bitmask();
        }
        hadamard(&mut held);
    });
    pass!(|column, row| place(row, column), |held| {});
    doubtful
}

/// Negates the lanes in which `signs` has the `bit`.
#[inline(always)]
fn negated_by<V: SimdInt<S, Element = i16>, S: Simd>(values: V, signs: V, bit: i16) -> V {
    let (set, zero) = ((signs & bit).simd_eq(bit), V::splat(values.token(), 0));
    // Only AVX-512 can subtract in some lanes alone.
    if V::LEN == MAX_BLOCKS {
        return set.select(zero - values, values);
    }
    let ones = set.select(!zero, zero);
    (values ^ ones) - ones
}

#[inline(always)]
pub(in crate::codec) fn hadamard<V: SimdInt<S>, S: Simd>(held: &mut [V; 16]) {
    butterflies(held, 1);
    butterflies(held, 2);
    butterflies(held, 4);
    butterflies(held, 8);
}
