//! The numbers of the `fitted`, `factored` and `lean` codecs. journal/small-codes.md and journal/factors.md say how they were
//! chosen.
//!
//! A run's seals and stored updates are read by these tables, so other numbers need a codec with another name.

use super::format::{Among, Bits, Format, Rest};

/// The formats of a codec in which each contribution fits its link.
pub(super) struct Ladder {
    /// What a contribution may take, finest first, and the variance that each is reckoned to add, over the values' own.
    pub uploads: [(Format, f32); 7],
    /// The coarsest upload that a typical link plans for.
    pub typical: Format,
    pub group_sum: Format,
}

const FITTED: Ladder = Ladder {
    uploads: [
        (Format::Rot(Bits::Two), 0.13),
        (Format::Rot(Bits::One), 0.57),
        (Format::OneOf(Among::Four), 0.86),
        (Format::OneOf(Among::Eight), 1.52),
        (Format::OneOf(Among::Sixteen), 2.72),
        (Format::OneOf(Among::ThirtyTwo), 4.85),
        (Format::OneOf(Among::SixtyFour), 8.6),
    ],
    typical: Format::Rot(Bits::One),
    group_sum: Format::Rot(Bits::Three),
};

/// The last two have half the factors, and so a larger rest.
const FACTORED: Ladder = Ladder {
    uploads: [
        (Format::Factored(Rest::Rot(Bits::Two)), 0.13),
        (Format::Factored(Rest::Rot(Bits::One)), 0.57),
        (Format::Factored(Rest::OneOf(Among::Four)), 0.86),
        (Format::Factored(Rest::OneOf(Among::Eight)), 1.52),
        (Format::Factored(Rest::OneOf(Among::Sixteen)), 2.72),
        (Format::Factored(Rest::OneOf(Among::ThirtyTwo)), 7.0),
        (Format::Factored(Rest::OneOf(Among::SixtyFour)), 12.0),
    ],
    typical: Format::Factored(Rest::OneOf(Among::Four)),
    group_sum: Format::Factored(Rest::Rot(Bits::Three)),
};

pub(super) const STEP: Among = Among::Sixteen;
pub(super) const LEAN_STEP: Among = Among::ThirtyTwo;

impl Ladder {
    /// The one that has this upload.
    pub fn of(upload: Format) -> &'static Self {
        if matches!(upload, Format::Factored(_)) { &FACTORED } else { &FITTED }
    }

    /// The uploads of both.
    pub fn all_uploads() -> impl Iterator<Item = Format> {
        [FITTED, FACTORED].into_iter().flat_map(|ladder| ladder.uploads.map(|(format, _)| format))
    }
}
