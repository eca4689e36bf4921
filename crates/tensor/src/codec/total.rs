//! Adding up chunks of any formats. Decoding is the sum of one term, and so is what a contribution encodes.

use fearless_simd::Simd;

use super::block::{BLOCK_LEN, Block};
use super::factors::LowRank;
use super::noise::block_seed;
use super::packed::Packed;
use super::rotation::rotate_back;

/// Blocks added up at a time: few enough to stay in the fastest cache, and enough for the CPU to read each term ahead.
const TILE_BLOCKS: usize = 16;

/// Aligned, so that no vector straddles two cache lines.
#[repr(align(64))]
struct Tile([Block; TILE_BLOCKS]);

impl Tile {
    #[inline(always)]
    fn zeros() -> Self {
        Self([[0.0; BLOCK_LEN]; TILE_BLOCKS])
    }
}

/// Aligned likewise, for one block.
#[repr(align(64))]
struct Aligned(Block);

/// One of the things that are added up.
#[derive(Clone, Copy)]
pub(super) enum Term<'a> {
    Plain(&'a [f32]),
    Packed(Packed<'a>),
}

/// Terms that share a rotation, which is undone once for all of them.
struct Batch<'a> {
    rotation_seed: Option<u64>,
    terms: Vec<Term<'a>>,
}

/// A sum that is worked out a tile at a time, as it is read.
pub(super) struct Total<'a> {
    /// In the order of their first terms.
    batches: Vec<Batch<'a>>,
    low_ranks: Vec<LowRank<'a>>,
    divisor: Option<f32>,
    pub value_count: usize,
    next_block: usize,
    tile: Tile,
}

impl<'a> Total<'a> {
    /// There must be at least one term, and each must have `value_count` values.
    pub fn new(terms: impl IntoIterator<Item = Term<'a>>, value_count: usize, divide_by: Option<f32>) -> Self {
        let (mut batches, mut low_ranks) = (Vec::<Batch>::new(), Vec::new());
        for term in terms {
            let rotation_seed = match term {
                Term::Plain(_) => None,
                Term::Packed(packed) => {
                    low_ranks.extend(LowRank::of(packed, value_count));
                    packed.rotation_seed()
                }
            };
            match batches.iter_mut().find(|batch| batch.rotation_seed == rotation_seed) {
                Some(batch) => batch.terms.push(term),
                None => batches.push(Batch { rotation_seed, terms: vec![term] }),
            }
        }
        Self { batches, low_ranks, divisor: divide_by, value_count, next_block: 0, tile: Tile::zeros() }
    }

    /// The next few blocks, the last of all padded with zeros, and the index of the first.
    #[inline(always)]
    pub fn next_blocks<S: Simd>(&mut self, simd: S) -> Option<(usize, &mut [Block])> {
        let first_block = self.next_block;
        let len = self.value_count.saturating_sub(first_block * BLOCK_LEN).min(TILE_BLOCKS * BLOCK_LEN);
        if len == 0 {
            return None;
        }
        self.next_block += TILE_BLOCKS;
        let blocks = &mut self.tile.0[..len.div_ceil(BLOCK_LEN)];
        self.batches[0].write(simd, first_block, blocks);
        let mut other = None;
        for batch in &mut self.batches[1..] {
            let other = other.get_or_insert_with(Tile::zeros);
            batch.write(simd, first_block, &mut other.0[..blocks.len()]);
            add(other.0.as_flattened(), blocks);
        }
        for low_rank in &mut self.low_ranks {
            low_rank.add_blocks(simd, first_block, blocks);
        }
        let (values, padding) = blocks.as_flattened_mut().split_at_mut(len);
        if let Some(divisor) = self.divisor {
            values.iter_mut().for_each(|value| *value /= divisor);
        }
        padding.fill(0.0);
        Some((first_block, blocks))
    }

    #[inline(always)]
    pub fn write<S: Simd>(&mut self, simd: S, values: &mut [f32]) {
        while let Some((first_block, blocks)) = self.next_blocks(simd) {
            let rest = &mut values[first_block * BLOCK_LEN..];
            let len = rest.len().min(blocks.len() * BLOCK_LEN);
            rest[..len].copy_from_slice(&blocks.as_flattened()[..len]);
        }
    }
}

impl Batch<'_> {
    #[inline(always)]
    fn write<S: Simd>(&mut self, simd: S, first_block: usize, blocks: &mut [Block]) {
        blocks.as_flattened_mut().fill(0.0);
        // Gains apply after the rotation is undone, so blocks that have them are decoded one by one and added here.
        let mut with_gains: Option<Box<Tile>> = None;
        // Which blocks have had anything else added.
        let mut is_rotated = [false; TILE_BLOCKS];
        for term in &mut self.terms {
            match term {
                Term::Plain(values) => add(&values[first_block * BLOCK_LEN..], blocks),
                Term::Packed(packed) => {
                    for (at, block) in blocks.iter_mut().enumerate() {
                        let index = first_block + at;
                        let Some(gains) = packed.gains.take(index) else {
                            packed.add_block(simd, index, block);
                            is_rotated[at] = true;
                            continue;
                        };
                        let Aligned(own) = &mut Aligned([0.0; BLOCK_LEN]);
                        packed.add_block(simd, index, own);
                        if let Some(seed) = self.rotation_seed {
                            rotate_back(simd, own, block_seed(seed, index));
                        }
                        gains.apply(simd, own);
                        let tile = with_gains.get_or_insert_with(|| Box::new(Tile::zeros()));
                        add(own, &mut tile.0[at..=at]);
                    }
                }
            }
        }
        if let Some(seed) = self.rotation_seed {
            for (at, block) in blocks.iter_mut().enumerate() {
                if is_rotated[at] {
                    rotate_back(simd, block, block_seed(seed, first_block + at));
                }
            }
        }
        if let Some(tile) = with_gains {
            add(tile.0.as_flattened(), blocks);
        }
    }
}

#[inline(always)]
fn add(values: &[f32], blocks: &mut [Block]) {
    blocks.as_flattened_mut().iter_mut().zip(values).for_each(|(total, value)| *total += value);
}
