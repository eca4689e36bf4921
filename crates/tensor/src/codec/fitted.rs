//! The numbers of the `fitted`, `factored` and `trellis` codecs. journal/small-codes.md, journal/factors.md and
//! journal/trellis.md say how they were chosen.
//!
//! A run's seals and stored updates are read by these tables, so other numbers need a codec with another name.

use super::format::{Among, Bits, Format, Rest, Size};

/// The formats of a codec in which each contribution fits its link.
pub(super) struct Ladder {
    /// What a contribution may take, finest first, and the variance that each is reckoned to add, over the values' own.
    pub uploads: &'static [(Format, f32)],
    /// The coarsest upload that a typical link plans for.
    pub typical: Format,
    group_sum: Format,
}

const FITTED: Ladder = Ladder {
    uploads: &[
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
    uploads: &[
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

/// As above, a variance is that of the rest's code when the factors take all that they may. Uneven rows and columns
/// lower it, which is not reckoned with.
const TRELLIS: Ladder = Ladder {
    uploads: &[
        (Format::Trellis(Size::B320), 0.03),
        (Format::Trellis(Size::B220), 0.1),
        (Format::Trellis(Size::B160), 0.24),
        (Format::Trellis(Size::B120), 0.44),
        (Format::Trellis(Size::B95), 0.72),
        (Format::Trellis(Size::B70), 1.3),
        (Format::Trellis(Size::B50), 2.3),
        (Format::Trellis(Size::B40), 3.2),
        (Format::Trellis(Size::B32), 4.4),
        (Format::Trellis(Size::B25), 6.5),
    ],
    typical: Format::Trellis(Size::B95),
    // It takes a third of the time to encode that a trellis format would, and adds little to coarse uploads' noise.
    group_sum: FACTORED.group_sum,
};

/// The formats of a group's sum and of the step, where uploads are at most this fine. The finest codecs are for links
/// that have room, and would be held back by the usual ones.
pub(super) fn sum_and_step(finest: Format) -> [Format; 2] {
    let usual_sum = Ladder::of(finest).group_sum;
    match finest {
        Format::Trellis(Size::B320) => [finest, Format::Rot(Bits::Two)],
        Format::Trellis(Size::B220) => [Format::Trellis(Size::B320), Format::Rot(Bits::One)],
        Format::Trellis(Size::B160) => [usual_sum, Format::OneOf(Among::Four)],
        _ => [usual_sum, Format::OneOf(Among::Sixteen)],
    }
}

impl Ladder {
    /// The one that has this upload.
    pub fn of(upload: Format) -> &'static Self {
        match upload {
            Format::Trellis(_) => &TRELLIS,
            Format::Factored(_) => &FACTORED,
            _ => &FITTED,
        }
    }

    /// The uploads of all.
    pub fn all_uploads() -> impl Iterator<Item = Format> {
        [FITTED, FACTORED, TRELLIS].into_iter().flat_map(|ladder| ladder.uploads).map(|&(format, _)| format)
    }
}
