//! Random numbers that can be read at any position, and that no library's upgrade can change.

use serde::Serialize;
use swarmstep_tensor::{Hash, with_widest_vectors};

/// An endless sequence of random bits: SplitMix64, whose nth output needs none of those before it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Noise(u64);

impl Noise {
    /// The sequence that belongs to `key`, for one `purpose`.
    pub(super) fn new(purpose: &str, key: &impl Serialize) -> Self {
        Self(Hash::of_value(purpose, key).prefix())
    }

    #[inline(always)]
    fn bits(self, position: u64) -> u64 {
        let z = self.0.wrapping_add(position.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        z ^ (z >> 31)
    }

    /// The value at `position`, uniform between `-bound` and `bound`.
    #[inline(always)]
    pub(super) fn value(self, position: u64, bound: f32) -> f32 {
        (self.bits(position) >> 32) as i32 as f32 * (bound / -(i32::MIN as f32))
    }

    /// Writes the [values](Self::value) from position `first` on.
    pub(super) fn fill(self, first: u64, bound: f32, values: &mut [f32]) {
        with_widest_vectors(
            #[inline(always)]
            move || {
                for (at, value) in values.iter_mut().enumerate() {
                    *value = self.value(first.wrapping_add(at as u64), bound);
                }
            },
        );
    }

    /// Writes other values of the same kind, in 32-bit arithmetic, which takes a fraction of the time without AVX-512.
    pub(super) fn fill_quickly(self, first: u64, bound: f32, values: &mut [f32]) {
        let (key, scale) = (self.bits(first >> u32::BITS), bound / -(i32::MIN as f32));
        with_widest_vectors(
            #[inline(always)]
            move || {
                let mut place = (first as u32).wrapping_mul(0x9e37_79b9).wrapping_add(key as u32);
                for value in values {
                    let bits = (place ^ place >> 16).wrapping_mul(0x85eb_ca6b) ^ (key >> u32::BITS) as u32;
                    let bits = (bits ^ bits >> 13).wrapping_mul(0xc2b2_ae35);
                    (*value, place) = ((bits ^ bits >> 16) as i32 as f32 * scale, place.wrapping_add(0x9e37_79b9));
                }
            },
        );
    }

    /// Reads the sequence from its start, as whole numbers: each call gives one below its argument.
    pub(super) fn dice(self) -> impl FnMut(usize) -> usize {
        let mut position = 0;
        move |sides| {
            position += 1;
            (self.bits(position) % sides as u64) as usize
        }
    }
}
