//! A block's scale in 16 bits: an `f32` without its sign and without the lower 15 bits of its fraction.

const DROPPED_BITS: u32 = 15;

/// Orders as the number that it stands for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Scale(pub u16);

impl Scale {
    pub const ZERO: Self = Self(0);
    pub const ONE: Self = Self(0x7f00);
    /// Marks a block in which something is not finite. All scales above it mean the same.
    pub const INFINITE: Self = Self(0xff00);

    /// The first scale above `value`, which is not negative.
    pub fn above(value: f32) -> Self {
        Self::below_bits(value.to_bits() + (1 << DROPPED_BITS))
    }

    /// One of the two scales around `value`, which is right on average if `roll` is 16 even bits.
    pub fn around(value: f32, roll: u16) -> Self {
        Self::below_bits(value.to_bits() + u32::from(roll >> (16 - DROPPED_BITS)))
    }

    fn below_bits(bits: u32) -> Self {
        Self((bits >> DROPPED_BITS).min(Self::INFINITE.0.into()) as u16)
    }

    pub fn value(self) -> f32 {
        f32::from_bits(u32::from(self.min(Self::INFINITE).0) << DROPPED_BITS)
    }
}
