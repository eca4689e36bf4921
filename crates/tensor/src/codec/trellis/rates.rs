//! The trellis code at each of its rates.
//!
//! A block's code is one string of bits. Each value has a *window*, which is the last five bits up to its place in that
//! string. Its level is a sum of amplitudes, each negated if the window has an odd number of ones under a *tap*. So a
//! bit has a say in several values, and the string acts as one vector code for the whole block (Marcellin and Fischer,
//! 1990). The numbers were found by hill climbing on Gaussian values, and are part of the format.

use std::ops::Range;
use std::sync::LazyLock;

use super::tile::{DEVIATION, LANES, Lanes, ROUNDING};
use crate::codec::block::BLOCK_LEN;

/// The pattern of places and taps repeats after so many values.
pub(super) const PERIOD: usize = 8;
pub(super) const PERIODS: usize = BLOCK_LEN / PERIOD;
/// The bits of a window but the newest.
pub(super) const MEMORY: usize = 4;
pub(super) const STATES: usize = 1 << MEMORY;
pub(super) const WINDOWS: usize = 2 * STATES;
pub(super) const MAX_BITS: usize = 28;
/// The most choices of levels that the search tabulates together.
pub(super) const TABLE_LEN: usize = 32;

/// Below one bit a value, several values share a window. The first has the first of these taps, and so on.
const SHARED_TAPS: &[&[u8]] = &[&[21, 12], &[19, 14], &[29, 6], &[15, 25], &[20, 9], &[27, 29], &[22, 9], &[23, 30]];

/// Bits a period, periods, the mean squared error for standard normal values, the amplitudes, and the taps.
type Numbers = (usize, usize, f32, &'static [f32], &'static [&'static [u8]]);

pub(super) const RATE_COUNT: usize = 17;
const NUMBERS: [Numbers; RATE_COUNT] = [
    (1, 16, 0.9374, &[0.354], SHARED_TAPS),
    (1, PERIODS, 0.8747, &[0.354], SHARED_TAPS),
    (2, 24, 0.8142, &[0.497], SHARED_TAPS),
    (2, PERIODS, 0.7522, &[0.497], SHARED_TAPS),
    (3, PERIODS, 0.6415, &[0.599], SHARED_TAPS),
    (4, PERIODS, 0.5510, &[0.671], SHARED_TAPS),
    (5, PERIODS, 0.4762, &[0.716, 0.116], SHARED_TAPS),
    (6, PERIODS, 0.4114, &[0.723, 0.304], SHARED_TAPS),
    (7, PERIODS, 0.3525, &[0.745, 0.374], SHARED_TAPS),
    (8, PERIODS, 0.2987, &[0.773, 0.429], SHARED_TAPS),
    (10, PERIODS, 0.2236, &[0.770, 0.392, 0.377], &[&[27, 10, 14]]),
    (12, PERIODS, 0.1652, &[0.772, 0.520, 0.364], &[&[23, 14, 4]]),
    (14, PERIODS, 0.1201, &[0.864, 0.492, 0.352, 0.071], &[&[31, 10, 4, 17]]),
    (16, PERIODS, 0.0861, &[0.924, 0.529, 0.295, 0.094], &[&[19, 9, 4, 30]]),
    (20, PERIODS, 0.0504, &[0.872, 0.594, 0.454, 0.242], &[&[15, 4, 29, 8]]),
    (24, PERIODS, 0.0262, &[0.914, 0.694, 0.289, 0.431, 0.145], &[&[5, 25, 3, 21, 1]]),
    (MAX_BITS, PERIODS, 0.0151, &[1.013, 0.517, 0.502, 0.385, 0.249], &[&[21, 18, 1, 24, 17]]),
];

/// From the coarsest to the finest.
pub(super) static RATES: LazyLock<[Rate; RATE_COUNT]> = LazyLock::new(|| NUMBERS.map(Rate::new));

pub(super) struct Rate {
    /// For each period.
    pub bits: usize,
    /// The levels of later ones are zeros. At the coarsest rates that is as good as spreading the bits thinner.
    pub periods: usize,
    /// The mean squared error for standard normal values, before the code is scaled to be unbiased.
    pub distortion: f32,
    /// In a tile's integers.
    pub amplitudes: Vec<i16>,
    /// Their sum, which is the largest level.
    pub top: i16,
    pub phases: [Phase; PERIOD],
    /// The search drops so many bits of values and levels. Coarse rates add up more errors, and larger ones.
    pub search_shift: u32,
    /// Those levels, for each choice of the amplitudes to negate.
    pub searched_levels: Vec<Lanes>,
    /// One for each of a period's bits.
    pub steps: Vec<Step>,
}

/// How one of a period's values follows from the bits.
pub(super) struct Phase {
    /// Which of the period's bits is the newest in its window.
    pub place: usize,
    /// For each amplitude, its tap, with each bit spread over a word.
    pub taps: Vec<[i16; MEMORY + 1]>,
}

/// The values that have one window.
pub(super) struct Step {
    /// There are two at most.
    pub groups: Vec<Group>,
}

/// Values whose costs are tabulated together.
pub(super) struct Group {
    pub phases: Range<usize>,
    /// For each window, where its cost is in the table, in units of eight bytes, by which a CPU can scale an index.
    pub entries: [u8; WINDOWS],
}

impl Rate {
    fn new((bits, periods, distortion, amplitudes, taps): Numbers) -> Self {
        let amplitudes = Vec::from_iter(amplitudes.iter().map(|amplitude| (amplitude * DEVIATION).round() as i16));
        let place = |phase: usize| ((phase + 1) * bits).div_ceil(PERIOD) - 1;
        let first_at = |own: usize| (0..PERIOD).take_while(|&phase| place(phase) < own).count();
        let taps = |phase: usize| &taps[phase - first_at(place(phase))][..amplitudes.len()];
        let spread = |&tap: &u8| std::array::from_fn(|bit| -i16::from(tap >> bit & 1));
        let phases = std::array::from_fn(|at| Phase { place: place(at), taps: taps(at).iter().map(spread).collect() });

        let search_shift = if bits < 4 { 2 } else { 1 };
        let level = |negated: usize| {
            let terms = amplitudes.iter().enumerate().map(|(nth, &size)| [size, -size][negated >> nth & 1]);
            [(f32::from(terms.sum::<i16>()) / (1 << search_shift) as f32).round() as i16; LANES]
        };
        let group = |phases: Range<usize>| {
            let entries = std::array::from_fn(|window| {
                let odd = phases.clone().flat_map(taps).map(|tap| (window as u8 & tap).count_ones() as usize % 2);
                (odd.rev().fold(0, |entry, odd| 2 * entry + odd) * size_of::<[u16; LANES]>() / 8) as u8
            });
            Group { phases, entries }
        };
        let step = |own: usize| {
            let (end, most) = (first_at(own + 1), (MEMORY / amplitudes.len()).max(1));
            Step {
                groups: (first_at(own)..end).step_by(most).map(|first| group(first..end.min(first + most))).collect(),
            }
        };
        let (searched_levels, steps) = ((0..1 << amplitudes.len()).map(level).collect(), (0..bits).map(step).collect());
        let top = amplitudes.iter().sum();
        Self { bits, periods, distortion, amplitudes, top, phases, search_shift, searched_levels, steps }
    }

    /// The one whose blocks have this size.
    pub fn with(block_bytes: u8) -> Option<&'static Self> {
        RATES.iter().find(|rate| rate.block_bytes() == usize::from(block_bytes))
    }

    /// The size of a block with its scale.
    pub fn block_bytes(&self) -> usize {
        1 + self.bits * self.periods / 8
    }

    /// What it adds when it is unbiased, over the values' own.
    pub fn variance(&self) -> f32 {
        self.distortion / (1.0 - self.distortion)
    }

    /// No block whose scale is 1 is longer.
    pub fn length(&self) -> f32 {
        (f32::from(self.top) * ((PERIOD * self.periods) as f32).sqrt() + ROUNDING) / DEVIATION
    }
}
