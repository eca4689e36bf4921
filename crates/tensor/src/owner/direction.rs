//! Muon's and Adam's arithmetic on one piece of a shard: from a gradient to the optimizer's own step.

use super::shard::{Piece, Rows, Rule};
use super::{StepOrder, flushed, newton_schulz};
use crate::rule::Adam;
use crate::{Muon, OwnersAdam, with_widest_vectors};

/// A larger gradient counts as this, so that its square is finite and no average is spoilt for good.
const LARGEST_GRADIENT: f32 = 1e18;
/// Keeps the divisor of an output that has never moved above zero.
const LEAST_MEAN_SQUARE: f32 = 1e-20;

/// The moving averages of one piece.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub(super) struct Averages {
    means: Vec<f32>,
    /// Adam's of each squared gradient, or Muon's of each output's mean squared step. An outer step keeps its size here.
    squares: Vec<f32>,
}

impl Averages {
    pub fn zeros(piece: &Piece) -> Self {
        let [means, squares] = Self::lens_for(piece).map(|len| vec![0.0; len]);
        Self { means, squares }
    }

    pub fn lens_for(piece: &Piece) -> [usize; 2] {
        match piece.rule {
            Rule::Adam(_) => [piece.span.len(); 2],
            Rule::Outer(_) => [piece.span.len(), 1],
            Rule::Muon(muon, rows) => [piece.span.len(), if muon.transposed { rows.width } else { rows.count }],
        }
    }

    pub fn lens(&self) -> [usize; 2] {
        [self.means.len(), self.squares.len()]
    }

    /// Takes in the gradient in `values`, and leaves there what is to be subtracted from the weights. `size` is the
    /// root mean square of a full step, and `count` the number of this one among those of these averages.
    pub fn turn_into_step(&mut self, piece: &Piece, values: &mut [f32], size: f32, count: u64, order: &StepOrder) {
        with_widest_vectors(
            #[inline(always)]
            || {
                values.iter_mut().for_each(|value| *value = value.clamp(-LARGEST_GRADIENT, LARGEST_GRADIENT));
                match piece.rule {
                    Rule::Adam(adam) => self.adam(adam, values, size, count),
                    Rule::Outer(local) => local.turn_into_step(values, &mut self.means, size, &mut self.squares[0]),
                    Rule::Muon(muon, rows) => self.muon(muon, rows, values, size, order),
                }
            },
        );
    }

    #[inline(always)]
    fn adam(&mut self, settings: OwnersAdam, values: &mut [f32], size: f32, count: u64) {
        let adam = Adam::new(settings.moments, 0.0, count);
        for ((value, mean), square) in values.iter_mut().zip(&mut self.means).zip(&mut self.squares) {
            adam.advance(mean, square, *value);
            (*mean, *square) = (flushed(*mean), flushed(*square));
            let is_held = settings.cautious && *mean * *value <= 0.0;
            *value = if is_held { 0.0 } else { size * adam.quotient(*mean, *square) };
        }
    }

    #[inline(always)]
    fn muon(&mut self, muon: Muon, rows: Rows, values: &mut [f32], size: f32, order: &StepOrder) {
        let (momentum, nesterov) = (muon.momentum as f32, muon.nesterov as f32);
        // However far its momentum had faded, it would be scaled up to a full step.
        if order.holds_idle && values.iter().all(|&value| value == 0.0) {
            return self.means.iter_mut().for_each(|mean| *mean = flushed(momentum * *mean));
        }
        for (value, mean) in values.iter_mut().zip(&mut self.means) {
            *mean = flushed(momentum * *mean + (1.0 - momentum) * *value);
            *value = nesterov * *mean + (1.0 - nesterov) * *value;
        }
        // What other shards have of the first and last rows counts as zero.
        let (own, len) = (rows.skip..rows.skip + values.len(), rows.count * rows.width);
        let mut padded =
            (own.len() < len).then(|| [&vec![0.0; own.start], &*values, &vec![0.0; len - own.end]].concat());
        let matrix = padded.as_deref_mut().unwrap_or(&mut *values);
        newton_schulz::orthogonalise(matrix, rows.width, muon.iterations, order.threads);
        matrix[..own.start].fill(0.0);
        matrix[own.end..].fill(0.0);

        // An orthogonal matrix has a root mean square of one over the root of its longer side.
        let own_share = own.len() as f32 / len as f32;
        let scale = size * (rows.count.max(rows.width) as f32 * own_share).sqrt();
        let inputs = |output: usize| match muon.transposed {
            true => rows.count,
            false => own.end.min((output + 1) * rows.width) - own.start.max(output * rows.width),
        };
        let factors = self.output_factors(muon, matrix, rows.width, inputs, scale);
        for (at, row) in matrix.chunks_mut(rows.width).enumerate() {
            match muon.transposed {
                true => row.iter_mut().zip(&factors).for_each(|(value, factor)| *value *= factor),
                false => row.iter_mut().for_each(|value| *value *= factors[at]),
            }
        }
        if let Some(padded) = padded {
            values.copy_from_slice(&padded[own]);
        }
    }

    /// For each output, one over its running root mean square, all scaled to multiply the matrix's norm by `scale`.
    fn output_factors(
        &mut self,
        muon: Muon,
        matrix: &[f32],
        width: usize,
        inputs: impl Fn(usize) -> usize,
        scale: f32,
    ) -> Vec<f32> {
        let mut sums = vec![0.0; self.squares.len()];
        for (at, row) in matrix.chunks(width).enumerate() {
            match muon.transposed {
                true => sums.iter_mut().zip(row).for_each(|(sum, value)| *sum += value * value),
                false => sums[at] = crate::clip::squared_length(row) as f32,
            }
        }
        let keep = muon.beta2 as f32;
        let (mut before, mut after) = (0.0, f64::MIN_POSITIVE);
        for (output, (square, &sum)) in self.squares.iter_mut().zip(&sums).enumerate() {
            *square = flushed(keep * *square + (1.0 - keep) * sum / inputs(output) as f32);
            before += f64::from(sum);
            after += f64::from(sum) / f64::from(*square + LEAST_MEAN_SQUARE);
        }
        let scale = scale * (before / after).sqrt() as f32;
        self.squares.iter().map(|square| scale / (square + LEAST_MEAN_SQUARE).sqrt()).collect()
    }
}
