//! Clipping an update by its global norm, as `torch.nn.utils.clip_grad_norm_` does, with the same bits on every machine.
//!
//! The norm is of the decoded update, and is put together from one number for each chunk. So the chunks can be read
//! one at a time, on any threads or peers. Owners, whose codecs are the coarsest, take the codec's noise out of it.

use crate::{Chunk, Model, Shard, with_widest_vectors};

/// PyTorch adds this to the norm.
const EPSILON: f64 = 1e-6;
/// Running totals that are kept side by side, which lets the compiler use vectors and fixes the order of additions.
const LANES: usize = 16;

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
    use crate::{Chunk, Model};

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
