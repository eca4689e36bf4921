//! The innermost loop of a product, which keeps its sums in registers.

#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::{_mm256_madd_epi16, _mm512_dpwssd_epi32};

use fearless_simd::prelude::*;
use fearless_simd::{dispatch, i32x16};

use super::{BAND_PANELS, PANEL};
use crate::codec::level::level;

/// For each row of a panel, two `i16`.
pub(super) type Word = [i32; PANEL];
/// The running sums of a tile.
pub(super) type Square = [Word; PANEL];

/// Those of a band and two right panels.
#[repr(align(64))]
pub(super) struct Sums(pub [[Square; 2]; BAND_PANELS]);

/// Whether they beat `f32` here, as they do where one instruction multiplies and adds pairs of 16-bit integers.
pub fn are_fast() -> bool {
    #[cfg(target_arch = "x86_64")]
    if level().as_avx2().is_some() {
        return true;
    }
    false
}

/// Adds the dot product of each row of `left` with each row of the two `right` panels.
pub(super) fn add_products(left: &[Word], right: [&[Word]; 2], sums: &mut [Square; 2]) {
    dispatch!(level(), simd => in_registers(simd, left, right, sums));
}

/// As many sums at a time as fill half the registers.
#[inline(always)]
fn in_registers<S: Simd>(simd: S, left: &[Word], right: [&[Word]; 2], sums: &mut [Square; 2]) {
    if S::f32s::LEN == PANEL {
        return add_rows::<S, 8, 2>(simd, left, right, sums);
    }
    for (right, sums) in right.into_iter().zip(sums) {
        add_rows::<S, 4, 1>(simd, left, [right], std::array::from_mut(sums));
    }
}

#[inline(always)]
fn add_rows<S: Simd, const ROWS: usize, const PANELS: usize>(
    simd: S,
    left: &[Word],
    right: [&[Word]; PANELS],
    sums: &mut [Square; PANELS],
) {
    assert!(right.iter().all(|right| right.len() == left.len()));
    for nth in 0..PANEL / ROWS {
        let mut held = [[i32x16::splat(simd, 0); ROWS]; PANELS];
        for (held, sums) in held.iter_mut().zip(&*sums) {
            for (held, sums) in held.iter_mut().zip(&sums[nth * ROWS..]) {
                *held = i32x16::from_slice(simd, sums);
            }
        }
        for (at, left) in left.iter().enumerate() {
            for (row, &left) in left.as_chunks::<ROWS>().0[nth].iter().enumerate() {
                for (held, right) in held.iter_mut().zip(&right) {
                    let (left, right) = (i32x16::splat(simd, left), i32x16::from_slice(simd, &right[at]));
                    held[row] = add_pairs(held[row], left, right);
                }
            }
        }
        for (held, sums) in held.iter().zip(&mut *sums) {
            for (held, sums) in held.iter().zip(&mut sums[nth * ROWS..]) {
                held.store_slice(sums);
            }
        }
    }
}

/// Adds the product of each lane's lower halves, and that of its upper halves. The sums may wrap on the way.
#[inline(always)]
fn add_pairs<S: Simd>(sums: i32x16<S>, left: i32x16<S>, right: i32x16<S>) -> i32x16<S> {
    #[cfg(target_arch = "x86_64")]
    {
        if let Some(avx512) = sums.simd.level().as_avx512() {
            return add_pairs_512(avx512, *sums, *left, *right).simd_into(sums.simd);
        }
        if let Some(avx2) = sums.simd.level().as_avx2() {
            let ((left_low, left_high), (right_low, right_high)) = (left.split(), right.split());
            let low: fearless_simd::i32x8<S> = pairs_256(avx2, *left_low, *right_low).simd_into(sums.simd);
            return sums + low.combine(pairs_256(avx2, *left_high, *right_high));
        }
    }
    sums + (left << 16 >> 16) * (right << 16 >> 16) + (left >> 16) * (right >> 16)
}

#[cfg(target_arch = "x86_64")]
fearless_simd::kernel!(
    #[inline(always)]
    fn add_pairs_512(avx512: Avx512, sums: Word, left: Word, right: Word) -> Word {
        let [sums, left, right] = [sums, left, right].map(
            #[inline(always)]
            |word| i32x16::simd_from(avx512, word).into(),
        );
        *i32x16::simd_from(avx512, _mm512_dpwssd_epi32(sums, left, right))
    }
);

#[cfg(target_arch = "x86_64")]
fearless_simd::kernel!(
    #[inline(always)]
    fn pairs_256(_avx2: Avx2, left: [i32; 8], right: [i32; 8]) -> [i32; 8] {
        bytemuck::cast(_mm256_madd_epi16(bytemuck::cast(left), bytemuck::cast(right)))
    }
);
