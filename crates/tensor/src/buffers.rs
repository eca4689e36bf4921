//! Buffers that a forward pass changes, such as BatchNorm's statistics, averaged over an epoch's batches.
//!
//! They follow the parameters in the first plane, so they are summed and sealed with the gradient. Each is preceded by
//! a scalar flag. A batch that has changed a buffer hands in some factor `c > 0` for the flag, and `c` times the new
//! values. Any other batch hands in zeros. The ratio of the two in the update is then the mean of the new values.
//!
//! A mean of values, unlike a sum of changes, is right for batches of an older state too, and cannot make a variance
//! negative. The flag lets a constant buffer keep its bits, which a mean of equal values would not.
//!
//! An `f32` mean of large integers is not exact either. So an integer buffer's flag begins with `c` times the change of
//! each value, and the state keeps fractions, which loads and exports round. Runs from before version 3001 do neither.
//! journal/averaged-buffers.md has the alternatives.

use crate::{Codec, Dtype, Model, Optimizer, ParameterGroup, Stage, Tensor};

/// A buffer's flag goes by the buffer's name with this in front.
pub const FLAG_PREFIX: &str = "__changed__.";
/// A buffer that is no part of its module's `state_dict` goes by its name with this in front.
pub const UNSAVED_PREFIX: &str = "__unsaved__.";

/// The share by which rounding may have moved a mean over an epoch's batches, and the least fraction of an integer.
const ROUNDING: f64 = 1.0 / 16384.0;

/// Lays a buffer out after `tensors`, and adds the groups that this needs.
pub fn append(tensors: &mut Vec<Tensor>, groups: &mut Vec<ParameterGroup>, name: &str, shape: &[u64], dtype: Dtype) {
    let mut group_of = |optimizer| ParameterGroup::new(optimizer).index_in(groups);
    tensors.push(Tensor::new(format!("{FLAG_PREFIX}{name}"), &[], group_of(Optimizer::Flag)));
    tensors.push(Tensor::new(name, shape, group_of(Optimizer::Average(dtype))));
}

/// As [`append`], with room in the flag for the changes that keep integers exact.
pub fn append_integers(
    tensors: &mut Vec<Tensor>,
    groups: &mut Vec<ParameterGroup>,
    name: &str,
    shape: &[u64],
    dtype: Dtype,
) {
    let mut group_of = |optimizer| ParameterGroup::new(optimizer).index_in(groups);
    let buffer = Tensor::new(name, shape, group_of(Optimizer::Average(dtype)));
    tensors.push(Tensor::new(format!("{FLAG_PREFIX}{name}"), &[buffer.parameters() + 1], group_of(Optimizer::Changes)));
    tensors.push(buffer);
}

/// One step of an integer that comes with [`Optimizer::Changes`]. The last three are values of the update.
pub(crate) fn average_integer(value: &mut f32, scaled: f32, change: f32, flag: f32) {
    if flag > 0.0 && change != 0.0 {
        let mean_of = |scaled: f32| (f64::from(scaled) / f64::from(flag) / ROUNDING).round_ties_even() * ROUNDING;
        let (mean, moved) = (mean_of(scaled), f64::from(*value) + mean_of(change));
        // If the two differ by more than rounding, batches began from an older value, and this one may have their change.
        let next = if (mean - moved).abs() <= ROUNDING * mean.abs() { moved } else { mean } as f32;
        if next.is_finite() {
            *value = next;
        }
    }
}

/// One step of [`Optimizer::Average`], for a buffer whose flag has the value `flag` in the update.
pub(crate) fn average(values: &mut [f32], update: &[f32], flag: f32, dtype: Dtype) {
    if flag > 0.0 {
        for (value, &scaled) in values.iter_mut().zip(update) {
            let mean = scaled / flag;
            // A faulty peer's overflow must not make the step impossible.
            if mean.is_finite() {
                *value = if dtype.is_float() { mean } else { mean.round_ties_even() };
            }
        }
    }
}

impl Model {
    /// The tensors that have true gradients: all of [`tensors`](Self::tensors) but the averaged buffers and their flags.
    pub fn trained(&self) -> &[Tensor] {
        let is_trained =
            |tensor: &Tensor| self.groups().get(tensor.group).is_none_or(|group| group.optimizer.takes_gradients());
        &self.tensors()[..self.tensors().iter().take_while(|tensor| is_trained(tensor)).count()]
    }

    /// The averaged buffers, in order.
    pub fn averaged(&self) -> impl Iterator<Item = &Tensor> {
        self.tensors()[self.trained().len()..].iter().skip(1).step_by(2)
    }

    /// How many leading values of chunk `index` of a gradient or an update are true gradients.
    pub fn trained_len(&self, index: u32) -> usize {
        let before = u64::from(index) * self.chunk_len() as u64;
        self.trained_values().saturating_sub(before).min(self.chunk_len() as u64) as usize
    }

    /// Whether chunk `index` of a gradient or an update has part of an averaged buffer, which no codec may round.
    pub fn holds_buffers(&self, index: u32) -> bool {
        self.trained_len(index) < self.gradient_chunk_len(index)
    }

    /// The size of a whole gradient at `stage`, with the chunks that [hold buffers](Self::holds_buffers) as `f32`.
    pub fn coded_bytes(&self, codec: Codec, stage: Stage) -> u64 {
        let chunk_len = self.chunk_len() as u64;
        let full_chunks = self.trained_values() / chunk_len;
        let rest = self.parameters() - full_chunks * chunk_len;
        let codec_of_rest = if self.trained_values() < self.parameters() { Codec::F32 } else { codec };
        let rest_bytes = if rest == 0 { 0 } else { codec_of_rest.bytes(stage, rest as usize) };
        full_chunks * codec.bytes(stage, self.chunk_len()) as u64 + rest_bytes as u64
    }

    /// Whether all that follows the trained tensors is pairs of a flag and a buffer.
    pub(crate) fn has_buffers_in_order(&self) -> bool {
        let rule = |tensor: &Tensor| self.groups()[tensor.group].optimizer;
        let is_flag_of = |flag: &Tensor, buffer: &Tensor| match rule(flag) {
            Optimizer::Flag => flag.shape.is_empty(),
            Optimizer::Changes => flag.shape == [buffer.parameters().saturating_add(1)],
            _ => false,
        };
        self.tensors()[self.trained().len()..].chunks(2).all(|pair| {
            matches!(pair, [flag, buffer] if is_flag_of(flag, buffer)
                && matches!(rule(buffer), Optimizer::Average(_)))
        })
    }
}
