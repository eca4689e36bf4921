//! A contribution while it grows: the network's gradient and the sample ids, from which the padding's follows.

use std::ops::Range;

use bytemuck::Zeroable;
use swarmstep_tensor::Chunk;

use super::StandIn;
use super::network::Network;
use super::noise::Noise;

/// The fixed-point value of 1. It leaves room for sums of up to two thousand million.
const ONE: f32 = (1u64 << 32) as f32;

/// The largest padding gradient of a single sample.
const PADDING_BOUND: f32 = 0.1;

/// A sum of samples' gradients. It takes 50 KB however much padding there is.
#[derive(Default)]
pub(crate) struct GradientSum {
    /// In fixed point: integers add up the same in any order, so batch boundaries leave no trace. Empty means zero.
    network: Vec<i64>,
    samples: Vec<Range<u64>>,
}

impl GradientSum {
    pub(super) fn of(stand_in: &StandIn, network: &Network, samples: Range<u64>) -> Self {
        let mut sum = Self { network: Vec::new(), samples: vec![samples.clone()] };
        for id in samples {
            sum.add(network.gradient(&stand_in.language.sample(id)).values().iter().map(|value| (value * ONE) as i64));
        }
        sum
    }

    pub(crate) fn absorb(&mut self, other: Self) {
        self.add(other.network.into_iter());
        self.samples.extend(other.samples);
        // One spelling for one set of samples, since the padding's gradient is drawn from it.
        self.samples.sort_by_key(|range| range.start);
        self.samples.dedup_by(|next, range| {
            let touches = range.end == next.start;
            if touches {
                range.end = next.end;
            }
            touches
        });
    }

    fn add(&mut self, values: impl Iterator<Item = i64>) {
        self.network.resize(Network::PARAMETERS, 0);
        self.network.iter_mut().zip(values).for_each(|(total, value)| *total = total.wrapping_add(value));
    }

    /// The contribution's chunks, each made only when it is asked for.
    pub(crate) fn chunks<'a>(&self, stand_in: &'a StandIn) -> impl Iterator<Item = Chunk> + use<'a> {
        (0..stand_in.model.gradient_chunks()).map(self.values(stand_in.clone())).map(Chunk::from_values)
    }

    /// Makes the values of the chunk with any index.
    pub(super) fn values(&self, stand_in: StandIn) -> impl Fn(u32) -> Vec<f32> + use<> {
        let mut network = Network::zeroed();
        network.values_mut().iter_mut().zip(&self.network).for_each(|(value, &total)| *value = total as f32 / ONE);
        let padding = Noise::new("padding gradient", &(stand_in.seed, &self.samples));
        // It grows as a sum of independent gradients would.
        let count: u64 = self.samples.iter().map(|range| range.end - range.start).sum();
        let bound = PADDING_BOUND * (count as f32).sqrt();
        move |index| stand_in.chunk_values(index, &network, |first, rest| padding.fill_quickly(first, bound, rest))
    }
}
