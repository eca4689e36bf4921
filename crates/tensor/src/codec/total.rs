//! Adding up chunks of any formats. Decoding is the sum of one term, and so is what a contribution encodes.

use fearless_simd::{Simd, dispatch};

use super::block::{Aligned, BLOCK_LEN, Block};
use super::factors::LowRank;
use super::level::level;
use super::noise::block_seed;
use super::packed::Packed;
use super::rotation::{Integers, MAX_BLOCKS, rotate_back};
use crate::scratch::Scratch;

/// Blocks added up at a time: few enough to stay in the fastest cache, and enough for the CPU to read each term ahead.
const TILE_BLOCKS: usize = MAX_BLOCKS;
/// If one of so many blocks has gains, a batch's zeros are positive in all of them. Stored steps depend on that.
const SPAN_BLOCKS: usize = 16;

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

/// A sum that is worked out a tile at a time.
pub(super) struct Total<'a> {
    /// In the order of their first terms.
    batches: Vec<Batch<'a>>,
    low_ranks: Vec<LowRank<'a>>,
    divisor: Option<f32>,
    pub value_count: usize,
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
        Self { batches, low_ranks, divisor: divide_by, value_count }
    }

    /// Gives `take` the index of the first of a few blocks, and those blocks. The last of all is padded with zeros.
    pub fn for_each_tile(mut self, mut take: impl FnMut(usize, &mut [Block])) {
        let count = self.value_count.div_ceil(BLOCK_LEN);
        let mut tile = Scratch::new(TILE_BLOCKS.min(count));
        for first_block in (0..count).step_by(TILE_BLOCKS) {
            let blocks = &mut tile[..TILE_BLOCKS.min(count - first_block)];
            self.write(first_block, blocks);
            take(first_block, blocks);
        }
    }

    /// All its blocks at once.
    pub fn into_blocks(mut self) -> Scratch<Block> {
        let mut blocks = Scratch::new(self.value_count.div_ceil(BLOCK_LEN));
        for (first_block, tile) in (0..).step_by(TILE_BLOCKS).zip(blocks.chunks_mut(TILE_BLOCKS)) {
            self.write(first_block, tile);
        }
        blocks
    }

    fn write(&mut self, first_block: usize, blocks: &mut [Block]) {
        // Adding to this changes nothing, not even the sign of a zero.
        dispatch!(level(), _simd => blocks.as_flattened_mut().fill(-0.0));
        for batch in &mut self.batches {
            match &mut batch.terms[..] {
                [Term::Packed(packed)] if batch.rotation_seed.is_some() => add_lone(packed, first_block, blocks),
                [Term::Plain(values)] => dispatch!(level(), _simd => {
                    let pairs = blocks.as_flattened_mut().iter_mut().zip(&values[first_block * BLOCK_LEN..]);
                    pairs.for_each(|(total, value)| *total += 0.0 + value);
                }),
                _ => batch.add(first_block, blocks),
            }
        }
        for low_rank in &mut self.low_ranks {
            low_rank.add_blocks(first_block, blocks);
        }
        let len = (self.value_count - first_block * BLOCK_LEN).min(blocks.len() * BLOCK_LEN);
        let (values, padding) = blocks.as_flattened_mut().split_at_mut(len);
        if let Some(divisor) = self.divisor {
            dispatch!(level(), _simd => values.iter_mut().for_each(|value| *value /= divisor));
        }
        padding.fill(0.0);
    }
}

/// Each with the index of its first block.
#[inline(always)]
fn spans(first_block: usize, blocks: &mut [Block]) -> impl Iterator<Item = (usize, &mut [Block])> {
    (first_block..).step_by(SPAN_BLOCKS).zip(blocks.chunks_mut(SPAN_BLOCKS))
}

/// Adds a term that has a rotation of its own.
fn add_lone(packed: &mut Packed, first_block: usize, blocks: &mut [Block]) {
    let integers = packed.picks().map(|picks| Integers::new(picks, first_block, blocks.len()));
    dispatch!(level(), simd => for (first, span) in spans(first_block, blocks) {
        let has_gains = (first..first + span.len()).any(|index| { packed.gains }.take(index).is_some());
        let zero = if has_gains { 0.0 } else { -0.0 };
        for (index, block) in (first..).zip(span) {
            let (at, scale, seed) = (index - first_block, packed.scale(index).value(), block_seed(packed.seed, index));
            let integers = integers.as_ref().filter(|integers| integers.is_exact(at, scale));
            let gains = packed.gains.take(index);
            if let (Some(integers), None) = (integers, &gains) {
                integers.add(simd, at, (scale, seed), zero, block);
                continue;
            }
            let Aligned(own) = &mut Aligned([0.0; BLOCK_LEN]);
            if let Some(integers) = integers {
                integers.add(simd, at, (scale, seed), zero, own);
            } else {
                packed.add_block(simd, index, own);
                rotate_back(simd, own, seed);
            }
            if let Some(gains) = gains {
                gains.apply(simd, own);
            }
            block.iter_mut().zip(own).for_each(|(total, own)| *total += *own + zero);
        }
    });
}

impl Batch<'_> {
    fn add(&mut self, first_block: usize, blocks: &mut [Block]) {
        dispatch!(level(), simd => for (first, span) in spans(first_block, blocks) {
            let Aligned(own) = &mut Aligned([[0.0; BLOCK_LEN]; SPAN_BLOCKS]);
            self.write(simd, first, &mut own[..span.len()]);
            add(own.as_flattened(), span);
        });
    }

    /// `blocks` are a span of zeros.
    #[inline(always)]
    fn write<S: Simd>(&mut self, simd: S, first_block: usize, blocks: &mut [Block]) {
        // Gains apply after the rotation is undone, so blocks that have them are decoded one by one and added here.
        let mut with_gains: Option<Vec<Block>> = None;
        // Which blocks have had anything else added.
        let mut is_rotated = [false; SPAN_BLOCKS];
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
                        let tile = with_gains.get_or_insert_with(|| vec![[0.0; BLOCK_LEN]; SPAN_BLOCKS]);
                        add(own, &mut tile[at..=at]);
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
            add(tile.as_flattened(), blocks);
        }
    }
}

#[inline(always)]
fn add(values: &[f32], blocks: &mut [Block]) {
    blocks.as_flattened_mut().iter_mut().zip(values).for_each(|(total, value)| *total += value);
}
