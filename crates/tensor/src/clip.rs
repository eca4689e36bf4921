//! Clipping an update by its global norm, as `torch.nn.utils.clip_grad_norm_` does, with the same bits on every machine.
//!
//! The norm is of the decoded update, and is put together from one number for each chunk. So the chunks can be read
//! one at a time, on any threads or peers. Owners, whose codecs are the coarsest, take the codec's noise out of it.

use crate::{Chunk, Coded, Model, Shard, with_widest_vectors};

/// PyTorch adds this to the norm.
const EPSILON: f64 = 1e-6;
/// Running totals that are kept side by side, which lets the compiler use vectors and fixes the order of additions.
const LANES: usize = 16;
/// A stranger's part may be so many times as long as the trusted ones.
const LONGEST_PART: f64 = 2.0;

/// What an update's gradients are multiplied by. It is at most 1.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Clip(f32);

impl Clip {
    /// Changes nothing.
    pub const NONE: Self = Self(1.0);

    /// Brings an update's norm down to `max_norm`, given the [`squared_norm`](Model::squared_norm) of each chunk in order.
    pub fn to_norm(max_norm: f64, squared_norms: impl IntoIterator<Item = f64>) -> Self {
        let norm = squared_norms.into_iter().sum::<f64>().sqrt();
        Self((max_norm / (norm + EPSILON)).min(1.0) as f32)
    }

    /// Clips chunk `index` of the update, in place if it has no other handle. Averaged buffers stay as they are.
    pub fn apply(self, model: &Model, index: u32, chunk: Chunk) -> Chunk {
        if self == Self::NONE {
            return chunk;
        }
        let mut values = chunk.into_values();
        values.iter_mut().take(model.trained_len(index)).for_each(|value| *value *= self.0);
        Chunk::from_values(values)
    }
}

/// Who sent one part of a group's sum, in a run that takes strangers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sender {
    /// Whether its part is a measure for the others, and is never shrunk.
    pub is_trusted: bool,
    /// The weight of its contribution.
    pub weight: f64,
    /// What the length of its part is multiplied by to give that of its gradient, without the format's noise and discount.
    pub gain: f64,
}

/// What to multiply each sender's part of one chunk by, given their lengths. A stranger's is brought down to twice the
/// median trusted one.
///
/// A sum grows with its weight where the samples agree, and with the weight's square root where they are noise. So a part may
/// be as long as either allows.
pub fn shrinking(senders: &[Sender], lengths: &[f64]) -> Vec<f32> {
    let median = |measure: fn(f64) -> f64| {
        let trusted = senders.iter().zip(lengths).filter(|(it, _)| it.is_trusted && it.weight > 0.0);
        let mut sizes = Vec::from_iter(trusted.map(|(it, length)| length * it.gain / measure(it.weight)));
        sizes.sort_by(f64::total_cmp);
        sizes.get(sizes.len() / 2).copied().unwrap_or(0.0)
    };
    let (per_weight, per_root_weight) = (median(|weight| weight), median(f64::sqrt));
    let factor = |(sender, length): (&Sender, &f64)| {
        let most =
            LONGEST_PART * (per_weight * sender.weight).max(per_root_weight * sender.weight.sqrt()) / sender.gain;
        if sender.is_trusted || *length <= most { 1.0 } else { (most / length) as f32 }
    };
    senders.iter().zip(lengths).map(factor).collect()
}

/// The parts of one chunk, with the strangers' [shrunk](shrinking) if they are too long. The others keep their bytes.
pub fn shrunk(mut parts: Vec<Coded>, senders: &[Sender]) -> Vec<Coded> {
    let lengths =
        Vec::from_iter(parts.iter().take(senders.len()).map(|it| squared_length(it.decode().values()).sqrt()));
    for (part, factor) in parts.iter_mut().zip(shrinking(senders, &lengths)).filter(|(_, factor)| *factor != 1.0) {
        // A factor that is no number comes from a part that is none.
        let shrink = |value: &f32| if factor > 0.0 { value * factor } else { 0.0 };
        *part = Chunk::from_values(part.decode().values().iter().map(shrink).collect()).into();
    }
    parts
}

/// The length of a vector whose parts have these lengths. Owners clip by that of their shards.
pub fn joint_length(lengths: impl IntoIterator<Item = f32>) -> f32 {
    lengths.into_iter().map(|length| f64::from(length) * f64::from(length)).sum::<f64>().sqrt() as f32
}

impl Model {
    /// The sum of the squares of the gradients in chunk `index` of a gradient or an update. Averaged buffers do not count.
    pub fn squared_norm(&self, index: u32, chunk: &Chunk) -> f64 {
        squared_length(&chunk.values()[..self.trained_len(index).min(chunk.len())])
    }

    /// The Euclidean length of a shard's `mean` gradient, without `noise`, which is its expected squared error.
    pub fn shard_length(&self, shard: &Shard, mean: &[Chunk], noise: f64) -> f32 {
        let squared: f64 = shard.chunks().zip(mean).map(|(index, chunk)| self.squared_norm(index, chunk)).sum();
        (squared - noise.min(squared)).sqrt() as f32
    }

    /// A whole update, clipped to `max_norm` if there is one. A step from the owners stays as it is: they have clipped.
    pub fn clipped(&self, update: Vec<Chunk>, max_norm: Option<f64>) -> Vec<Chunk> {
        let max_norm = max_norm.filter(|_| !self.steps_at_owners());
        let squared_norms = (0..).zip(&update).map(|(index, chunk)| self.squared_norm(index, chunk));
        let clip = max_norm.map_or(Clip::NONE, |max_norm| Clip::to_norm(max_norm, squared_norms));
        (0..).zip(update).map(|(index, chunk)| clip.apply(self, index, chunk)).collect()
    }
}

/// The sum of the squares.
pub(crate) fn squared_length(values: &[f32]) -> f64 {
    let (rows, rest) = values.as_chunks::<LANES>();
    let mut totals = with_widest_vectors(
        #[inline(always)]
        || {
            let mut totals = [0.0; LANES];
            for row in rows {
                add_squares(&mut totals, row);
            }
            totals
        },
    );
    add_squares(&mut totals, rest);
    totals.into_iter().sum()
}

#[inline(always)]
fn add_squares(totals: &mut [f64; LANES], row: &[f32]) {
    for (total, &value) in totals.iter_mut().zip(row) {
        *total += f64::from(value) * f64::from(value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Codec, Stage};

    fn sender(is_trusted: bool, weight: f64) -> Sender {
        Sender { is_trusted, weight, gain: 1.0 }
    }

    #[test]
    fn strangers_are_held_to_twice_the_median_trusted_part_even_where_they_are_most() {
        let senders = [true, true, true, false, false, false, false].map(|is_trusted| sender(is_trusted, 8.0));
        let factors = shrinking(&senders, &[1.0, 2.0, 900.0, 4.0, 16.0, 16.0, 4e30]);
        assert_eq!(factors, [1.0, 1.0, 1.0, 1.0, 0.25, 0.25, 1e-30]);
    }

    #[test]
    fn a_part_may_grow_with_its_weight_or_with_the_root_of_it() {
        let senders = [sender(true, 16.0), sender(false, 64.0), sender(false, 1.0), sender(false, 0.0)];
        assert_eq!(shrinking(&senders, &[1.0, 8.0, 0.5, 0.0]), [1.0; 4]);
        assert_eq!(shrinking(&senders, &[1.0, 16.0, 1.0, 1.0]), [1.0, 0.5, 0.5, 0.0]);
    }

    #[test]
    fn in_every_codec_an_honest_part_is_summed_as_it_is_and_a_huge_one_adds_about_two_honest_ones() {
        let noise = |seed: u64, size: f32| {
            let value = |at: u64| size * (crate::Hash::of_value("noise", &(seed, at)).prefix() as i64 as f32 / 9e18);
            Chunk::from_values((0..4096).map(value).collect())
        };
        let senders = [true, true, true, false].map(|is_trusted| sender(is_trusted, 1.0));
        let length = |part: &Coded| squared_length(part.decode().values()).sqrt();
        for codec in Codec::all() {
            let parts = |size| {
                Vec::from_iter((0..4).map(|it| codec.encode(&noise(it, if it < 3 { 1.0 } else { size }), &[], it)))
            };
            let sum = |parts: &[Coded]| codec.sum(parts, &[], None, Stage::GroupSum);
            assert_eq!(sum(&shrunk(parts(1.0), &senders)).hash(), sum(&parts(1.0)).hash(), "{codec}");
            let bounded = shrunk(parts(1000.0), &senders);
            assert!((1.7..2.3).contains(&(length(&bounded[3]) / length(&bounded[0]))), "{codec}");
            assert!(length(&sum(&bounded)) < 3.2 * length(&bounded[0]), "{codec}");
        }
    }

    fn clipped(values: &[f32], max_norm: Option<f64>) -> Vec<f32> {
        let model = Model::flat(values.len() as u64, 1.0).with_chunk_len(20);
        model.clipped(model.cut(values), max_norm).iter().flat_map(Chunk::values).copied().collect()
    }

    #[test]
    fn an_update_is_scaled_as_a_whole_and_only_if_its_norm_is_over_the_limit() {
        // The norm is 13, and no chunk's is over 12.
        let mut values = [0.0; 45];
        (values[0], values[19], values[44]) = (3.0, -4.0, 12.0);
        assert_eq!(clipped(&values, Some(12.5)), values.map(|value| value * (12.5 / 13.000_001_f64) as f32));
        assert_eq!([clipped(&values, Some(13.1)), clipped(&values, None)], [values; 2]);
    }

    #[test]
    fn neither_zeros_nor_values_whose_squares_overflow_spoil_it() {
        assert_eq!(clipped(&[0.0; 4], Some(1.0)), [0.0; 4]);
        assert!(clipped(&[1e30; 4], Some(1.0)).iter().all(|value| (value - 0.5).abs() < 1e-6));
    }
}
