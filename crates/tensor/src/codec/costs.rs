//! What each format costs a volunteer's processor, for the simulator and for `init`'s choices.
//!
//! The figures are those of the `codec_costs` and `epoch_costs` examples on one core with AVX2. At 400M, real peers have
//! paid several times that, on hyperthreads of older processors. See journal/cheaper-arithmetic.md.

use super::format::{Bits, Format};

/// How many times the benchmark's figure real peers paid, in the formats that have factors.
const REAL_ENCODING: f64 = 1.7;
const REAL_ADDING: f64 = 3.8;

/// One core's nanoseconds for one value.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    /// To encode it.
    pub encode_ns: f64,
    /// To add it to a sum. Parts share their rotation if their format allows that.
    pub add_ns: f64,
    /// To decode it by itself.
    pub decode_ns: f64,
}

impl Format {
    /// What it costs.
    pub fn costs(self) -> Costs {
        let real = |encode_ns: f64, decode_ns: f64| {
            (encode_ns * REAL_ENCODING, decode_ns * REAL_ADDING, decode_ns * REAL_ADDING)
        };
        let (encode_ns, add_ns, decode_ns) = match self {
            Self::F32 => (0.0, 1.0, 0.0),
            Self::Bf16 => (1.5, 0.13, 0.26),
            Self::Int8 => (1.5, 0.11, 0.28),
            Self::Rot(Bits::One) => (2.0, 0.17, 1.2),
            Self::Rot(Bits::Two) => (2.1, 0.24, 1.3),
            Self::Rot(Bits::Three) => (2.4, 0.35, 1.4),
            Self::Rot(Bits::Four) => (2.9, 0.52, 1.5),
            Self::OneOf(_) => (2.0, 0.17, 0.8),
            Self::Factored(_) => {
                let rest = self.of_blocks();
                real(rest.costs().encode_ns + 2.0, if let Self::OneOf(_) = rest { 0.65 } else { 1.1 })
            }
            // The search takes a step for each bit, but finer rates have less else to do.
            Self::Trellis(size) => real((1.7 + 2.4 * size.bits()).min(5.2), 0.54 + 0.08 * size.bits()),
        };
        Costs { encode_ns, add_ns, decode_ns }
    }
}
