//! The trellis code at each of its rates.
//!
//! A block's code is one string of bits. Each value has a *window*, which is the last five bits up to its place in that
//! string. Its level is a sum of amplitudes, each negated if the window has an odd number of ones under a *tap*. So a
//! bit has a say in several values, and the string acts as one vector code for the whole block (Marcellin and Fischer,
//! 1990). The numbers were found by hill climbing on Gaussian values, and are part of the format.

use std::sync::LazyLock;

use crate::codec::block::BLOCK_LEN;

/// The pattern of places and taps repeats after so many values.
pub(super) const PERIOD: usize = 8;
pub(super) const PERIODS: usize = BLOCK_LEN / PERIOD;
/// The bits of a window but the newest.
pub(super) const MEMORY: usize = 4;
pub(super) const STATES: usize = 1 << MEMORY;
pub(super) const WINDOWS: usize = 2 * STATES;
pub(super) const MAX_BITS: usize = 28;
/// What the search takes as the deviation of the values, which it rounds to integers.
pub(super) const DEVIATION: f32 = 24.0;

/// Below one bit a value, several values share a window. The first has the first of these taps, and so on.
const SHARED_TAPS: &[&[u8]] = &[&[21, 12], &[19, 14], &[29, 6], &[15, 25], &[20, 9], &[27, 29], &[22, 9], &[23, 30]];

/// Bits a period, periods, the mean squared error for standard normal values, the amplitudes, and the taps.
type Numbers = (usize, usize, f32, &'static [f32], &'static [&'static [u8]]);

const NUMBERS: [Numbers; 17] = [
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
pub(super) static RATES: LazyLock<[Rate; NUMBERS.len()]> = LazyLock::new(|| NUMBERS.map(Rate::new));

pub(super) struct Rate {
    /// For each period.
    pub bits: usize,
    /// The levels of later ones are zeros. At the coarsest rates that is as good as spreading the bits thinner.
    pub periods: usize,
    /// The mean squared error for standard normal values, before the code is scaled to be unbiased.
    pub distortion: f32,
    pub amplitudes: &'static [f32],
    pub phases: [Phase; PERIOD],
}

/// How one of a period's values follows from the bits.
pub(super) struct Phase {
    /// Which of the period's bits is the newest in its window.
    pub place: usize,
    /// For each amplitude, its tap, with each bit spread over a word.
    pub taps: Vec<[u32; MEMORY + 1]>,
    /// For each window, its level in the search's integers, and half of that one's square.
    pub levels: [[i16; 2]; WINDOWS],
}

impl Rate {
    fn new((bits, periods, distortion, amplitudes, taps): Numbers) -> Self {
        let place = |phase: usize| ((phase + 1) * bits).div_ceil(PERIOD) - 1;
        let phases = std::array::from_fn(|phase| {
            let taps = &taps[(0..phase).filter(|&before| place(before) == place(phase)).count()][..amplitudes.len()];
            let is_odd = |window: usize, tap: u8| (window as u8 & tap).count_ones() % 2;
            let spread = |&tap: &u8| std::array::from_fn(|bit| u32::from(tap >> bit & 1).wrapping_neg());
            let levels = std::array::from_fn(|window| {
                let terms =
                    taps.iter().zip(amplitudes).map(|(&tap, &size)| [size, -size][is_odd(window, tap) as usize]);
                let level = (terms.sum::<f32>() * DEVIATION).round() as i16;
                [level, level * level / 2]
            });
            Phase { place: place(phase), taps: taps.iter().map(spread).collect(), levels }
        });
        Self { bits, periods, distortion, amplitudes, phases }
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
        self.amplitudes.iter().sum::<f32>() * ((PERIOD * self.periods) as f32).sqrt()
    }
}
