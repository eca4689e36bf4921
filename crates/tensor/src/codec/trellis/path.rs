//! From a block's bits to its levels, and Viterbi's search for the bits whose levels are nearest to a block.
//!
//! Value `phase` of period `period` is at place `phase * PERIODS + period`, so that a tile's row is half of one phase.
//! The string is written in planes: a number for each place in a period, in which each period has a bit, the first
//! period the highest.

use fearless_simd::prelude::*;

use super::rates::{MAX_BITS, MEMORY, PERIODS, Rate, STATES, Step, TABLE_LEN};
use super::tile::{LANES, Lanes, Line, Side, Tile};
use crate::codec::block::{Aligned, BLOCK_LEN};

/// A tile's planes: for the first 16 periods and for the others, each plane's bits.
pub(super) type Planes = [[Lanes; MAX_BITS]; 2];
/// What the search notes for every [`MEMORY`] bits of the string: each state's cost.
pub(super) type Costs = [Lanes; STATES];
/// The lowest bits of a cost, which say in which state its path was [`MEMORY`] bits ago.
const TAG: u16 = STATES as u16 - 1;

/// The levels of some blocks.
pub(super) struct Levels<'a, S: Simd> {
    lanes: Side<S>,
    rate: &'a Rate,
    /// Those of the period before come first.
    planes: [[S::i16s; MEMORY + MAX_BITS]; 2],
}

impl<'a, S: Simd> Levels<'a, S> {
    #[inline(always)]
    pub fn new(lanes: Side<S>, rate: &'a Rate, written: &Planes) -> Self {
        let mut planes = [[lanes.splat(0); MEMORY + MAX_BITS]; 2];
        for (planes, written) in planes.iter_mut().zip(written) {
            for (plane, written) in planes[MEMORY..].iter_mut().zip(&written[..rate.bits]) {
                *plane = lanes.load(written);
            }
        }
        for at in (0..MEMORY).rev() {
            let (early, late) = (planes[0][at + rate.bits], planes[1][at + rate.bits]);
            planes[0][at] = (early.cast_unsigned() >> 1).cast_signed();
            planes[1][at] = (late.cast_unsigned() >> 1).cast_signed() | early << 15;
        }
        Self { lanes, rate, planes }
    }

    #[inline(always)]
    pub fn row(&self, row: usize) -> Line<S> {
        let (phase, zero) = (&self.rate.phases[row / 2], self.lanes.splat(0));
        let window = &self.planes[row % 2][phase.place..][..=MEMORY];
        let mut held = [self.lanes.splat(self.rate.top); 16];
        for (tap, &amplitude) in phase.taps.iter().zip(&self.rate.amplitudes) {
            let (mut odd, twice) = (zero, self.lanes.splat(2 * amplitude));
            for (&plane, &tap) in window.iter().zip(tap) {
                odd ^= plane & tap;
            }
            for level in &mut held {
                (*level, odd) = (*level - (odd >> 15 & twice), odd + odd);
            }
        }
        match self.rate.periods.saturating_sub(row % 2 * 16) {
            0 => held = [zero; 16],
            8 => held[8..].fill(zero),
            _ => {}
        }
        held
    }
}

/// Writes the planes whose levels are nearest to these rotated blocks. `trail` is room for the search's notes.
///
/// A cost is a sum of squared errors, and stays at the top if it would overflow. Its [`TAG`] comes along with it through
/// each choice, so no choice needs to be noted.
#[inline(always)]
pub(super) fn nearest<S: Simd>(lanes: Side<S>, rate: &Rate, tile: &Tile, trail: &mut [Costs], planes: &mut Planes) {
    let Aligned(tables) = &mut Aligned([[0; TABLE_LEN * LANES + LANES]; 2]);
    // Every string begins in state 0.
    let [mut costs, mut others] = [[S::u16s::splat(lanes.simd, u16::MAX); STATES]; 2];
    costs[0] = S::u16s::splat(lanes.simd, 0);
    let (mut period, mut place) = (0, 0);
    let trail = &mut trail[..rate.bits * rate.periods / MEMORY];
    for noted in &mut *trail {
        let (mut before, mut after) = (&mut costs, &mut others);
        for _ in 0..MEMORY {
            let step = &rate.steps[place];
            for (group, table) in step.groups.iter().zip(&mut *tables) {
                let values = group.phases.clone().map(|phase| &tile[(phase * PERIODS + period) % BLOCK_LEN]);
                match (rate.searched_levels.len(), group.phases.len()) {
                    (2, 2) => tabulate::<S, 2, 2>(lanes, rate, values, table),
                    (2, 3) => tabulate::<S, 2, 3>(lanes, rate, values, table),
                    (2, 4) => tabulate::<S, 2, 4>(lanes, rate, values, table),
                    (4, 1) => tabulate::<S, 4, 1>(lanes, rate, values, table),
                    (4, 2) => tabulate::<S, 4, 2>(lanes, rate, values, table),
                    (8, 1) => tabulate::<S, 8, 1>(lanes, rate, values, table),
                    (16, 1) => tabulate::<S, 16, 1>(lanes, rate, values, table),
                    (32, 1) => tabulate::<S, 32, 1>(lanes, rate, values, table),
                    _ => unreachable!("no rate has such a group"),
                }
            }
            match step.groups.len() {
                0 => extend::<S, 0>(lanes.simd, before, step, tables, after),
                1 => extend::<S, 1>(lanes.simd, before, step, tables, after),
                _ => extend::<S, 2>(lanes.simd, before, step, tables, after),
            }
            (before, after) = (after, before);
            (period, place) = if place + 1 == rate.bits { (period + 1, 0) } else { (period, place + 1) };
        }
        for (cost, noted) in costs.iter().zip(noted) {
            lanes.store(cost.cast_signed(), noted);
        }
        let least = least::<S>(&costs) & !TAG;
        for (state, cost) in (0..).zip(&mut costs) {
            *cost = (*cost - least) & !TAG | state;
        }
    }
    trace_back(lanes, rate, (least::<S>(&costs) & TAG).cast_signed(), trail, planes);
}

#[inline(always)]
fn least<S: Simd>(costs: &[S::u16s; STATES]) -> S::u16s {
    let mut least = costs[0];
    for cost in costs {
        least = least.min(*cost);
    }
    least
}

/// Costs, each in [`LANES`] numbers of which a vector fills the first.
type Table = [u16; TABLE_LEN * LANES + LANES];

/// Writes the cost of each choice of levels for these values. The first value's choice changes fastest.
#[inline(always)]
fn tabulate<'a, S: Simd, const LEVELS: usize, const VALUES: usize>(
    lanes: Side<S>,
    rate: &Rate,
    mut values: impl Iterator<Item = &'a Lanes>,
    table: &mut Table,
) {
    let levels = &rate.searched_levels[..LEVELS];
    // No error may be so large that its square overflows.
    let (most, shift) = (lanes.splat(i16::from(u8::MAX) - levels[0][0]), rate.search_shift);
    let mut searched = [most; VALUES];
    for (searched, value) in searched.iter_mut().zip(&mut values) {
        *searched = ((lanes.load(value) + (1 << shift >> 1)) >> shift).min(most).max(-most);
    }
    for (choice, entry) in table.as_chunks_mut::<LANES>().0[..LEVELS.pow(VALUES as u32)].iter_mut().enumerate() {
        let mut sum = S::u16s::splat(lanes.simd, 0);
        for (nth, &value) in (0..).zip(&searched) {
            let error = value - lanes.load(&levels[choice / LEVELS.pow(nth) % LEVELS]);
            sum = sum.saturating_add((error * error).cast_unsigned() & !TAG);
        }
        sum.store_slice(&mut entry[..S::u16s::LEN]);
    }
}

/// Writes the costs `after` one more bit.
#[inline(always)]
fn extend<S: Simd, const GROUPS: usize>(
    simd: S,
    before: &[S::u16s; STATES],
    step: &Step,
    tables: &[Table; 2],
    after: &mut [S::u16s; STATES],
) {
    let groups = &step.groups[..GROUPS];
    for (pair, &costs) in before.as_chunks::<2>().0.iter().enumerate() {
        for state in [pair, pair + STATES / 2] {
            let mut both = costs;
            for (oldest, cost) in both.iter_mut().enumerate() {
                for (group, table) in groups.iter().zip(tables) {
                    let at = usize::from(group.entries[2 * state + oldest]) * 4;
                    *cost = cost.saturating_add(S::u16s::from_slice(simd, &table[at..][..S::u16s::LEN]));
                }
            }
            after[state] = both[0].min(both[1]);
        }
    }
}

/// Writes the string that ends in `state`. A state is the last [`MEMORY`] bits, the newest highest.
#[inline(always)]
fn trace_back<S: Simd>(lanes: Side<S>, rate: &Rate, mut state: S::i16s, trail: &[Costs], planes: &mut Planes) {
    for planes in &mut *planes {
        planes[..rate.bits].iter_mut().for_each(|plane| lanes.store(lanes.splat(0), plane));
    }
    let (mut period, mut place) = (rate.periods, 0);
    for noted in trail.iter().rev() {
        let mut costs = [state; STATES];
        for (cost, noted) in costs.iter_mut().zip(noted) {
            *cost = lanes.load(noted);
        }
        for bit in (0..MEMORY).rev() {
            (period, place) = if place == 0 { (period - 1, rate.bits - 1) } else { (period, place - 1) };
            let (ones, plane) = (state << (15 - bit as u32) >> 15, &mut planes[period / 16 % 2][place]);
            lanes.store(lanes.load(plane) | ones & (0x8000u16 >> (period % 16)) as i16, plane);
            for low in 0..1 << bit {
                costs[low] ^= (costs[low] ^ costs[low + (1 << bit)]) & ones;
            }
        }
        state = costs[0] & TAG as i16;
    }
}
