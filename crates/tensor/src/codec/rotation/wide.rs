//! The same rotation with the same bits, for a CPU whose registers hold a whole block.

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i32x16};

use super::{GAIN, ROUNDS, butterflies, signs};
use crate::codec::block::{BitPlane, Block};

type Held<S> = [f32x16<S>; 16];

/// With narrower vectors this way is two or three times slower than the other.
#[inline(always)]
pub(super) fn suits<S: Simd>() -> bool {
    size_of::<S::f32s>() == size_of::<f32x16<S>>()
}

#[inline(always)]
pub(super) fn rotate<S: Simd>(simd: S, block: &mut Block, block_seed: u64, factor: f32) {
    let mut held = load(simd, block);
    for round in 0..ROUNDS {
        flip(simd, &mut held, signs(simd, block_seed, round), if round == 0 { factor / GAIN } else { 1.0 / GAIN });
        hadamard(&mut held);
    }
    store(&held, block);
}

#[inline(always)]
pub(super) fn rotate_back<S: Simd>(simd: S, block: &mut Block, block_seed: u64) {
    let mut held = load(simd, block);
    for round in (0..ROUNDS).rev() {
        hadamard(&mut held);
        flip(simd, &mut held, signs(simd, block_seed, round), 1.0 / GAIN);
    }
    store(&held, block);
}

#[inline(always)]
fn load<S: Simd>(simd: S, block: &Block) -> Held<S> {
    let mut held = [f32x16::splat(simd, 0.0); 16];
    for (held, values) in held.iter_mut().zip(block.as_chunks::<16>().0) {
        *held = f32x16::from_slice(simd, values);
    }
    held
}

#[inline(always)]
fn store<S: Simd>(held: &Held<S>, block: &mut Block) {
    for (held, values) in held.iter().zip(block.as_chunks_mut::<16>().0) {
        held.store_slice(values);
    }
}

#[inline(always)]
fn flip<S: Simd>(simd: S, held: &mut Held<S>, signs: BitPlane<S>, factor: f32) {
    let (mut signs, factor) = (signs.by_sixteen(), i32x16::splat(simd, factor.to_bits() as i32));
    for values in held {
        *values *= (signs & i32::MIN | factor).bitcast::<f32x16<S>>();
        signs <<= 2;
    }
}

#[inline(always)]
fn hadamard<S: Simd>(held: &mut Held<S>) {
    // Five passes of sums and differences of neighbours transform 32 values, and leave them in order (Pease, 1968).
    for _ in 0..5 {
        for [low, high] in held.as_chunks_mut().0 {
            let (even, odd) = low.deinterleave(*high);
            (*low, *high) = (even + odd, even - odd);
        }
    }
    butterflies(held, 2);
    butterflies(held, 4);
    butterflies(held, 8);
}
