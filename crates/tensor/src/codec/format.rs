//! The formats in which a chunk travels, and their sizes.
//!
//! `f32` is the values and nothing else. The others cut the chunk into blocks of 256 values, pad the last with zeros,
//! and are an 8-byte seed, then a 2-byte scale for each block (not `bf16`), then each block's codes, then the
//! [factors](super::factors) if the format has them, then the [gains](super::gains) of the few blocks that have any
//! (not `bf16`). Numbers are little-endian. The [trellis](super::trellis) formats have a layout of their own.
//! Any bytes of the right length mean something, if only "not finite".

use std::fmt;

use serde::{Deserialize, Serialize};

use super::block::BLOCK_LEN;
use super::fitted::Ladder;
use super::gains::MAX_ENTRY_BYTES;
use super::one_of;

pub(super) const SEED_BYTES: usize = size_of::<u64>();
/// This gives 256 rows of 1,024 values a rank of 7.
const VALUES_PER_FACTOR_BYTE: usize = 52;
/// What a trellis format has beside its bits for each value.
const TRELLIS_HEADER_BYTES: usize = 40;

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
    /// Rotated at random. Then, of each so many values, only the place and the sign of the largest.
    OneOf(Among),
    /// A few strong directions of each matrix, and what they leave in a rotating format.
    Factored(Rest),
    /// Strong directions, units for rows and columns, and a trellis code of the rest at a rate that suits each row.
    Trellis(Size),
}

/// Hundredths of a bit a value, with all that describes the values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Size {
    B320 = 320,
    B220 = 220,
    B160 = 160,
    B120 = 120,
    B95 = 95,
    B70 = 70,
    B50 = 50,
    B40 = 40,
    B32 = 32,
    B25 = 25,
}

impl Size {
    /// Bits a value.
    pub fn bits(self) -> f64 {
        f64::from(self as u16) / 100.0
    }
}

/// The [`Format`] of what factors leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Rest {
    Rot(Bits),
    OneOf(Among),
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

/// How many values share one place and one sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Among {
    Four,
    Eight,
    Sixteen,
    ThirtyTwo,
    SixtyFour,
}

impl Among {
    /// As a number.
    pub fn count(self) -> usize {
        4 << self as usize
    }
}

impl Format {
    /// Every format, in the order of their [tags](Self::tag). Tags are stored, so a new format goes last.
    pub const ALL: [Self; 31] = [
        Self::F32,
        Self::Bf16,
        Self::Int8,
        Self::Rot(Bits::One),
        Self::Rot(Bits::Two),
        Self::Rot(Bits::Three),
        Self::Rot(Bits::Four),
        Self::OneOf(Among::Four),
        Self::OneOf(Among::Eight),
        Self::OneOf(Among::Sixteen),
        Self::OneOf(Among::ThirtyTwo),
        Self::OneOf(Among::SixtyFour),
        Self::Factored(Rest::Rot(Bits::One)),
        Self::Factored(Rest::Rot(Bits::Two)),
        Self::Factored(Rest::Rot(Bits::Three)),
        Self::Factored(Rest::Rot(Bits::Four)),
        Self::Factored(Rest::OneOf(Among::Four)),
        Self::Factored(Rest::OneOf(Among::Eight)),
        Self::Factored(Rest::OneOf(Among::Sixteen)),
        Self::Factored(Rest::OneOf(Among::ThirtyTwo)),
        Self::Factored(Rest::OneOf(Among::SixtyFour)),
        Self::Trellis(Size::B320),
        Self::Trellis(Size::B220),
        Self::Trellis(Size::B160),
        Self::Trellis(Size::B120),
        Self::Trellis(Size::B95),
        Self::Trellis(Size::B70),
        Self::Trellis(Size::B50),
        Self::Trellis(Size::B40),
        Self::Trellis(Size::B32),
        Self::Trellis(Size::B25),
    ];

    /// The small number that stands for it.
    pub fn tag(self) -> u8 {
        Self::ALL.iter().position(|&format| format == self).expect("every format is listed") as u8
    }

    /// The format with this [tag](Self::tag).
    pub fn from_tag(tag: u8) -> Option<Self> {
        Self::ALL.get(usize::from(tag)).copied()
    }

    /// The variance that it adds to values, over their own. Formats that are no upload of a
    /// fitted codec count as adding none.
    pub fn added_variance(self) -> f32 {
        Ladder::of(self).uploads.iter().find(|(format, _)| *format == self).map_or(0.0, |&(_, variance)| variance)
    }

    /// What a contribution's weight is divided by, so that a mean of several formats has the least noise.
    pub fn discount(self) -> f32 {
        1.0 + self.added_variance()
    }

    /// Whether it rotates its blocks.
    pub fn rotates(self) -> bool {
        matches!(self.of_blocks(), Self::Rot(_) | Self::OneOf(_) | Self::Trellis(_))
    }

    /// The format of its blocks: itself, unless it is factored.
    pub fn of_blocks(self) -> Self {
        match self {
            Self::Factored(Rest::Rot(bits)) => Self::Rot(bits),
            Self::Factored(Rest::OneOf(among)) => Self::OneOf(among),
            _ => self,
        }
    }

    /// The size of a chunk of `value_count` values without its gains, of which a dense gradient has next to none.
    pub fn bytes(self, value_count: usize) -> usize {
        match self {
            Self::F32 => value_count * size_of::<f32>(),
            Self::Factored(_) => self.of_blocks().bytes(value_count) + self.factor_bytes(value_count),
            Self::Trellis(_) => TRELLIS_HEADER_BYTES + (value_count.div_ceil(BLOCK_LEN) * self.code_bits()).div_ceil(8),
            _ => {
                SEED_BYTES + (value_count.div_ceil(BLOCK_LEN) * (8 * self.scale_bytes() + self.code_bits())).div_ceil(8)
            }
        }
    }

    /// How much of that is for factors.
    pub(super) fn factor_bytes(self, value_count: usize) -> usize {
        match self {
            Self::Factored(Rest::OneOf(Among::ThirtyTwo | Among::SixtyFour)) => {
                value_count / VALUES_PER_FACTOR_BYTE / 2
            }
            Self::Factored(_) => value_count / VALUES_PER_FACTOR_BYTE,
            _ => 0,
        }
    }

    /// The most that gains add to a chunk's size.
    pub fn max_gain_bytes(self, value_count: usize) -> usize {
        self.least_shift().map_or(0, |_| value_count.div_ceil(BLOCK_LEN) * MAX_ENTRY_BYTES)
    }

    /// A row gets a gain if it is at least `2^this` times smaller than its block's peak. `None` if values share no noise.
    pub(super) fn least_shift(self) -> Option<u32> {
        match self {
            Self::F32 | Self::Bf16 => None,
            Self::Int8 => Some(4),
            Self::Rot(_) | Self::OneOf(_) | Self::Factored(_) | Self::Trellis(_) => Some(2),
        }
    }

    /// How many times a chunk's [`peak`](super::Coded::peak) may exceed that of the values that were encoded.
    pub fn peak_slack(self) -> f32 {
        match self {
            Self::F32 => 1.0,
            Self::Bf16 | Self::Int8 => 1.02,
            Self::Rot(_) => 64.0,
            Self::OneOf(_) => 128.0,
            Self::Factored(_) | Self::Trellis(_) => 512.0,
        }
    }

    /// The size of one block's scale.
    pub(super) fn scale_bytes(self) -> usize {
        match self {
            Self::F32 | Self::Bf16 | Self::Trellis(_) => 0,
            Self::Int8 | Self::Rot(_) | Self::OneOf(_) | Self::Factored(_) => 2,
        }
    }

    /// The size of one block's codes.
    pub(super) fn code_bits(self) -> usize {
        match self {
            Self::F32 => 32 * BLOCK_LEN,
            Self::Bf16 => 16 * BLOCK_LEN,
            Self::Int8 => 8 * BLOCK_LEN,
            Self::Rot(bits) => bits.count() * BLOCK_LEN,
            Self::OneOf(among) => one_of::block_bits(among.count()),
            Self::Factored(_) => self.of_blocks().code_bits(),
            Self::Trellis(size) => size as usize * BLOCK_LEN / 100,
        }
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::F32 => f.pad("f32"),
            Self::Bf16 => f.pad("bf16"),
            Self::Int8 => f.pad("int8"),
            Self::Rot(bits) => f.pad(&format!("{}bit", bits.count())),
            Self::OneOf(among) => f.pad(&format!("1of{}", among.count())),
            Self::Factored(_) => f.pad(&format!("{}+", self.of_blocks())),
            Self::Trellis(size) => f.pad(&format!("t{}", size.bits())),
        }
    }
}
