//! The numbers of the `fitted` codecs. journal/small-codes.md says how they were chosen.
//!
//! A run's seals and stored updates are read by this table, so other numbers need a codec with another name.

use super::format::{Among, Bits, Format};

/// The formats that a contribution may take, finest first, and the variance that each adds, over the values' own.
pub(super) const UPLOADS: [(Format, f32); 7] = [
    (Format::Rot(Bits::Two), 0.13),
    (Format::Rot(Bits::One), 0.57),
    (Format::OneOf(Among::Four), 0.86),
    (Format::OneOf(Among::Eight), 1.52),
    (Format::OneOf(Among::Sixteen), 2.72),
    (Format::OneOf(Among::ThirtyTwo), 4.85),
    (Format::OneOf(Among::SixtyFour), 8.6),
];

/// The finest upload of plain `fitted`.
pub(super) const USUAL_FINEST: Format = Format::Rot(Bits::One);

pub(super) const GROUP_SUM: Format = Format::Rot(Bits::Three);

pub(super) const STEP: Format = Format::OneOf(Among::Sixteen);
