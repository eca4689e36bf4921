//! The formats in which a chunk travels, and their sizes.
//!
//! `f32` is the values and nothing else. The others cut the chunk into blocks of 256 values, pad the last with zeros,
//! and are an 8-byte seed, then a 2-byte scale for each block (not `bf16`), then each block's codes, then the
//! [gains](super::gains) of the few blocks that have any (not `bf16`). Numbers are little-endian.
//! Any bytes of the right length mean something, if only "not finite".

use serde::{Deserialize, Serialize};

use super::block::BLOCK_LEN;
use super::gains::MAX_ENTRY_BYTES;

pub(super) const SEED_BYTES: usize = size_of::<u64>();

/// How one chunk's values are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Format {
    /// As they are.
    F32,
    /// The upper 16 bits, rounded up or down at random.
    Bf16,
    /// A multiple of the block's scale from -127 to 127, rounded up or down at random.
    Int8,
    /// Rotated at random, then rounded to the nearest of a few levels.
    Rot(Bits),
}

/// How far a chunk has come on its way from a trainer to the optimizer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stage {
    /// One peer's gradient.
    Contribution,
    /// The sum of a group's contributions.
    GroupSum,
    /// The average that every peer applies.
    Update,
}

/// Bits a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Bits {
    One,
    Two,
    Three,
    Four,
}

impl Bits {
    /// From the fewest to the most.
    pub const ALL: [Self; 4] = [Self::One, Self::Two, Self::Three, Self::Four];

    /// As a number.
    pub fn count(self) -> usize {
        self as usize + 1
    }
}

impl Format {
    /// The size of a chunk of `value_count` values without its gains, of which a dense gradient has next to none.
    pub fn bytes(self, value_count: usize) -> usize {
        match self {
            Self::F32 => value_count * size_of::<f32>(),
            _ => SEED_BYTES + value_count.div_ceil(BLOCK_LEN) * (self.scale_bytes() + self.code_bytes()),
        }
    }

    /// The most that gains add to that.
    pub fn max_gain_bytes(self, value_count: usize) -> usize {
        self.least_shift().map_or(0, |_| value_count.div_ceil(BLOCK_LEN) * MAX_ENTRY_BYTES)
    }

    /// A row gets a gain if it is at least `2^this` times smaller than its block's peak. `None` if values share no noise.
    pub(super) fn least_shift(self) -> Option<u32> {
        match self {
            Self::F32 | Self::Bf16 => None,
            Self::Int8 => Some(4),
            Self::Rot(_) => Some(2),
        }
    }

    /// How many times a chunk's [`peak`](super::Coded::peak) may exceed that of the values that were encoded.
    pub fn peak_slack(self) -> f32 {
        match self {
            Self::F32 => 1.0,
            Self::Bf16 | Self::Int8 => 1.02,
            Self::Rot(_) => 64.0,
        }
    }

    /// The size of one block's scale.
    pub(super) fn scale_bytes(self) -> usize {
        match self {
            Self::F32 | Self::Bf16 => 0,
            Self::Int8 | Self::Rot(_) => 2,
        }
    }

    /// The size of one block's codes.
    pub(super) fn code_bytes(self) -> usize {
        let bits = match self {
            Self::F32 => 32,
            Self::Bf16 => 16,
            Self::Int8 => 8,
            Self::Rot(bits) => bits.count(),
        };
        bits * BLOCK_LEN / 8
    }
}
