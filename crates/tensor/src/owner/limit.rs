//! The limit on a step's size, which follows from the charter alone.
//!
//! Nobody can check an owner's arithmetic, since only it has the optimizer's state. Instead deciders refuse a chunk
//! whose [peak](Coded::peak) is over its limit, and replicas clamp each value. An owner keeps within both by itself.

use super::{Shard, StepOrder};
use crate::{Chunk, Coded, Format, Hash, Model, ParameterGroup, StepError, Tensor, with_widest_vectors};

/// One value may be this many times the largest root mean square.
const PEAK_OVER_RMS: f64 = 4.0;
/// A chunk that is over its limit is shrunk to this share of it, since a code's scales are rounded.
const MARGIN: f32 = 0.97;

impl ParameterGroup {
    /// The root mean square of a full step of one of its tensors, when the schedule's rate is 1.
    pub(super) fn step_unit(&self, tensor: &Tensor) -> f64 {
        let [rows, width] = self.optimizer.matrix_in(tensor);
        let inner = match self.optimizer.inner().muon() {
            Some(muon) => self.rate_scale / (if muon.transposed { rows } else { width } as f64).sqrt(),
            None => self.rate_scale,
        };
        self.optimizer.local_steps().map_or(inner, |local| inner * local.full_step())
    }
}

/// It must have the same bits everywhere.
fn largest_move(rate: f64, unit: f64, limit: f64) -> f32 {
    ((PEAK_OVER_RMS * limit * rate * unit) as f32).min(f32::MAX)
}

/// The peak of a chunk in `format` that has the largest root mean square allowed, or else the largest value.
fn peak_limit(largest_move: f32, format: Format) -> f32 {
    let peak_over_rms = match format {
        Format::F32 | Format::Bf16 | Format::Int8 | Format::Factored(_) | Format::Trellis(_) => {
            return largest_move * format.peak_slack();
        }
        Format::Rot(bits) => 12.0 + 8.0 * bits.count() as f32,
        Format::OneOf(_) => 16.0,
    };
    largest_move / PEAK_OVER_RMS as f32 * peak_over_rms
}

impl Model {
    /// For each chunk of step `number`, the largest [peak](Coded::peak) that it may have in `format`. It is infinite for
    /// a chunk that holds averaged buffers, which are no step.
    pub fn step_peak_limits(&self, number: u64, format: Format) -> Vec<f32> {
        let (chunk_len, mut limits) = (self.chunk_len() as u64, vec![0.0_f32; self.gradient_chunks() as usize]);
        for (tensor, values) in self.trained_spans() {
            let own = peak_limit(self.largest_move(tensor, number), format);
            let chunks = (values.start / chunk_len) as usize..values.end.div_ceil(chunk_len) as usize;
            limits[chunks].iter_mut().for_each(|limit| *limit = limit.max(own));
        }
        (0..).zip(limits).map(|(index, limit)| if self.holds_buffers(index) { f32::INFINITY } else { limit }).collect()
    }

    /// The most that step `number` takes from or adds to one of a tensor's weights, beside their decay.
    pub fn largest_move(&self, tensor: &Tensor, number: u64) -> f32 {
        let group = self.groups()[tensor.group];
        let within = |feedback: crate::Feedback| {
            largest_move(self.highest_rate(number), group.step_unit(tensor), feedback.limit)
        };
        group.optimizer.feedback().map_or(f32::INFINITY, within)
    }

    /// Encodes as much of chunk `index` of a step as the limits allow, and takes from `wanted` what replicas will apply.
    pub(super) fn send_within_limit(
        &self,
        shard: &Shard,
        index: u32,
        wanted: &mut [f32],
        order: &StepOrder,
    ) -> Result<Coded, StepError> {
        let moves = shard.pieces_in(index, self.chunk_len()).map(|(piece, span)| {
            (span, largest_move(self.highest_rate(order.number), piece.unit, piece.feedback().limit))
        });
        let clamped = |mut values: Vec<f32>| {
            for (span, most) in moves.clone() {
                with_widest_vectors(
                    #[inline(always)]
                    || values[span].iter_mut().for_each(move |value| *value = value.clamp(-most, most)),
                );
            }
            values
        };
        let (format, limit) = match self.holds_buffers(index) {
            true => (Format::F32, f32::INFINITY),
            false => (order.format, moves.clone().map(|(_, most)| peak_limit(most, order.format)).fold(0.0, f32::max)),
        };
        let seed = Hash::of_value("step seed", &(order.seed, order.number, index)).prefix();
        let row_starts = self.row_starts(index);
        let mut chunk = Chunk::from_values(clamped(wanted.to_vec()));
        let mut coded = Coded::nearest(format, &chunk, &row_starts, seed);
        if coded.peak().is_infinite() {
            return Err(StepError::NotFinite(index));
        }
        // The second try sends zeros. It is for limits too small for a scale to express.
        for margin in [MARGIN, 0.0] {
            if coded.peak() > limit {
                let shrink = margin * limit / coded.peak();
                chunk = Chunk::from_values(chunk.values().iter().map(|value| value * shrink).collect());
                coded = Coded::nearest(format, &chunk, &row_starts, seed);
            }
        }
        wanted.iter_mut().zip(clamped(coded.decode().into_values())).for_each(|(wanted, sent)| *wanted -= sent);
        Ok(coded)
    }
}
