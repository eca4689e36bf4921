//! The block: the values that share a scale and a rotation, and so share their noise.

use fearless_simd::prelude::*;
use fearless_simd::{f32x8, f32x16, i32x8, i32x16, mask32x8};

pub(super) const BLOCK_LEN: usize = 256;

/// Values worked on side by side. It is the same whatever the width of the CPU's vectors, and so are all results.
pub(super) const LANES: usize = 8;

pub(super) type Block = [f32; BLOCK_LEN];

/// So that no vector straddles two cache lines.
#[repr(align(64))]
pub(super) struct Aligned<T>(pub T);

/// One bit for each value of a block, in a word for each lane. The first row has the words' highest bits.
#[derive(Clone, Copy)]
pub(super) struct BitPlane<S: Simd>(pub i32x8<S>);

impl<S: Simd> BitPlane<S> {
    pub const BYTES: usize = BLOCK_LEN / 8;

    #[inline(always)]
    pub fn read(simd: S, bytes: &[u8]) -> Self {
        let words: [i32; LANES] = bytemuck::pod_read_unaligned(&bytes[..Self::BYTES]);
        Self(words.map(i32::from_le).simd_into(simd))
    }

    #[inline(always)]
    pub fn write(self, bytes: &mut [u8]) {
        let words: [i32; LANES] = self.0.into();
        bytes[..Self::BYTES].copy_from_slice(bytemuck::bytes_of(&words.map(i32::to_le)));
    }

    /// Appends a row's bits.
    #[inline(always)]
    pub fn push(&mut self, bits: mask32x8<S>) {
        let shifted = self.0 + self.0;
        self.0 = shifted | bits.select(i32x8::splat(shifted.simd, 1), i32x8::splat(shifted.simd, 0));
    }

    /// For two rows at a time: their bits are the highest, and a shift by two brings the next.
    #[inline(always)]
    pub fn by_sixteen(self) -> i32x16<S> {
        self.0.combine(self.0 + self.0)
    }

    /// Takes the next row's bits.
    #[inline(always)]
    pub fn pop(&mut self) -> mask32x8<S> {
        let bits = self.0.simd_lt(0);
        self.0 += self.0;
        bits
    }

    /// Takes the next row's bits, and negates `row` where they are set.
    #[inline(always)]
    pub fn negate(&mut self, row: f32x8<S>) -> f32x8<S> {
        let signs = self.0 & i32::MIN;
        self.0 += self.0;
        (row.bitcast::<i32x8<S>>() ^ signs).bitcast()
    }
}

#[inline(always)]
pub(super) fn rows(block: &mut Block) -> &mut [[f32; LANES]] {
    block.as_chunks_mut().0
}

/// Adds the lanes in a fixed order, which a library's own reduction need not.
#[inline(always)]
pub(super) fn add_lanes<S: Simd>(row: f32x8<S>) -> f32 {
    let [a, b, c, d, e, f, g, h] = row.into();
    ((a + e) + (c + g)) + ((b + f) + (d + h))
}

/// The sum of the squares.
#[inline(always)]
pub(super) fn energy<S: Simd>(simd: S, block: &mut Block) -> f32 {
    // Four running totals, so that no addition waits for the one before.
    let mut pairs = [f32x16::splat(simd, 0.0); 2];
    for four in block.as_chunks::<32>().0 {
        for (totals, rows) in pairs.iter_mut().zip(four.as_chunks::<16>().0) {
            let rows = f32x16::from_slice(simd, rows);
            *totals += rows * rows;
        }
    }
    let ((first, second), (third, fourth)) = (pairs[0].split(), pairs[1].split());
    add_lanes((first + second) + (third + fourth))
}
