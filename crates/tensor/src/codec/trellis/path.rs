//! From a block's bits to its levels, and Viterbi's search for the bits whose levels are nearest to a block.
//!
//! Value `phase` of period `period` is at `phase * PERIODS + period` in the block, so that a vector holds one phase.
//! The string is written in planes: a number for each place in a period, in which bit `period` is that period's.

use fearless_simd::prelude::*;
use fearless_simd::{dispatch, f32x16, u32x16};

use super::rates::{MAX_BITS, MEMORY, PERIOD, PERIODS, Rate, STATES, WINDOWS};
use crate::codec::block::{BLOCK_LEN, Block};
use crate::codec::level::level;
use crate::codec::rotation::transposed;

/// Blocks that are searched side by side, each in a lane of its own.
pub(super) const BATCH: usize = 32;
/// How far behind the other states begin than state 0, in which every string does.
const HANDICAP: i16 = 8000;

/// A number for each block of a batch.
type Lanes = [i16; BATCH];
/// A block in the search's integers.
type Rounded = [i16; BLOCK_LEN];

/// Overwrites `block` with the levels that `code` stands for, times `scale`.
#[inline(always)]
pub(super) fn levels<S: Simd>(simd: S, rate: &Rate, code: &[u8], scale: f32, block: &mut Block) {
    // The planes of the period before come first.
    let mut planes = [0; MEMORY + MAX_BITS];
    if rate.periods == PERIODS {
        for (plane, bytes) in planes[MEMORY..].iter_mut().zip(code.as_chunks().0) {
            *plane = u32::from_le_bytes(*bytes);
        }
    } else {
        for (plane, bytes) in planes[MEMORY..].iter_mut().zip(code.chunks(rate.periods / 8)) {
            *plane = bytes.iter().rev().fold(0, |plane, &byte| plane << 8 | u32::from(byte));
        }
    }
    for at in (0..MEMORY).rev() {
        planes[at] = planes[at + rate.bits] << 1;
    }
    let is_coded = u32x16::from_fn(simd, |lane| 16 + lane as u32).simd_lt(rate.periods as u32);
    let to_sign = u32x16::from_fn(simd, |lane| 31 - lane as u32);
    for (phase, values) in rate.phases.iter().zip(block.as_chunks_mut::<PERIODS>().0) {
        let mut sums = [f32x16::splat(simd, 0.0); 2];
        let window: [u32; MEMORY + 1] = *planes[phase.place..].first_chunk().expect("there are planes for each place");
        for (tap, amplitude) in phase.taps.iter().zip(rate.amplitudes) {
            let odd = window.iter().zip(tap).fold(0, |odd, (plane, tap)| odd ^ plane & tap);
            let (odd, amplitude) = (u32x16::splat(simd, odd), (amplitude * scale).to_bits());
            sums[0] += (odd << to_sign & 1 << 31 ^ amplitude).bitcast::<f32x16<S>>();
            sums[1] += (odd << (to_sign - 16) & 1 << 31 ^ amplitude).bitcast::<f32x16<S>>();
        }
        sums[0].store_slice(&mut values[..16]);
        is_coded.select(sums[1], f32x16::splat(simd, 0.0)).store_slice(&mut values[16..]);
    }
}

/// The codes of the first `count` blocks, sixteen bits at a time. The search is in integers, which may wrap: only
/// differences of scores count.
pub(super) fn nearest(rate: &Rate, blocks: &[Rounded; BATCH], count: usize) -> [Lanes; 2 * MAX_BITS] {
    let mut words = [[0; BATCH]; 2 * MAX_BITS];
    dispatch!(level(), simd => search(simd, rate, blocks, count, &mut words));
    words
}

#[inline(always)]
fn search<S: Simd>(simd: S, rate: &Rate, blocks: &[Rounded; BATCH], count: usize, words: &mut [Lanes]) {
    let zero = S::i16s::splat(simd, 0);
    // For each bit of the string, and in it for each state, whether the oldest bit of the best window was 0.
    let mut choices = Vec::with_capacity(rate.bits * rate.periods);
    for first in (0..count).step_by(S::i16s::LEN) {
        let lanes = first..first + S::i16s::LEN;
        let mut values = [zero; BLOCK_LEN];
        for (nth, square) in values.chunks_exact_mut(S::i16s::LEN).enumerate() {
            let own = |lane: usize| &blocks[first + lane][nth * S::i16s::LEN..][..S::i16s::LEN];
            let turned = transposed(
                simd,
                #[inline(always)]
                |lane| S::i16s::from_slice(simd, own(lane)),
            );
            square.copy_from_slice(&turned[..S::i16s::LEN]);
        }
        let mut scores = [zero - HANDICAP; STATES];
        scores[0] = zero;
        choices.clear();
        for period in 0..rate.periods {
            let mut phase = 0;
            for place in 0..rate.bits {
                let mut windows = [zero; WINDOWS];
                for window in 0..WINDOWS {
                    windows[window] = scores[window % STATES];
                }
                while phase < PERIOD && rate.phases[phase].place == place {
                    let value = values[phase * PERIODS + period];
                    for (score, &[level, half_square]) in windows.iter_mut().zip(&rate.phases[phase].levels) {
                        *score += value * level - half_square;
                    }
                    phase += 1;
                }
                let mut choice = zero.cast_unsigned();
                for state in (0..STATES).rev() {
                    let lead = windows[2 * state + 1] - windows[2 * state];
                    scores[state] = windows[2 * state] + lead.max(zero);
                    choice = (choice + choice) | (lead.cast_unsigned() >> 15);
                }
                choices.push(choice);
            }
        }
        let (mut best, mut state) = (zero, zero);
        for other in 1..STATES {
            let lead = scores[other] - scores[0];
            state = lead.simd_gt(best).select(zero + other as i16, state);
            best = best.max(lead);
        }
        let mut state = state.cast_unsigned();
        for (half, choices) in choices.chunks(16 * rate.bits).enumerate().rev() {
            let mut planes = [zero.cast_unsigned(); MAX_BITS];
            for period in choices.chunks(rate.bits).rev() {
                for (&choice, plane) in period.iter().zip(&mut planes).rev() {
                    *plane = (*plane + *plane) | (state >> (MEMORY as u32 - 1));
                    state = ((state + state) | (!choice >> state & 1)) & (STATES as u16 - 1);
                }
            }
            for (place, plane) in planes[..rate.bits].iter().enumerate() {
                plane.cast_signed().store_slice(&mut words[2 * place + half][lanes.clone()]);
            }
        }
    }
}
