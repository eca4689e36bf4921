//! Bands: the smallest parts of a state that can take a step by themselves.
//!
//! A band is some chunks of parameters with the chunks of their slots. If all tensors have the same slots, that is one
//! chunk of each plane. LAMB ties a whole tensor together, and slots that only some tensors have may tie many.

use std::ops::Range;

use crate::model::STEPPED_PLANES;
use crate::{Model, Optimizer};

/// One band of a model.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Band {
    /// Its chunks in each plane, by their indices in a state.
    pub(crate) planes: [Range<u32>; STEPPED_PLANES],
    /// The tensor that it begins in, and how many of that one's values come before it.
    pub(crate) start: (usize, u64),
}

impl Band {
    /// The indices of its chunks in a gradient or an update.
    pub fn gradient(&self) -> Range<u32> {
        self.planes[0].clone()
    }

    /// The indices of its chunks in a state, in order.
    pub fn state(&self) -> impl Iterator<Item = u32> + use<> {
        self.planes.clone().into_iter().flatten()
    }
}

impl Model {
    /// Its bands, in order. Each chunk of a state is in one, but for the fixed tensors', which are in none.
    pub fn bands(&self) -> Vec<Band> {
        let chunk_len = self.chunk_len() as u64;
        let (mut starts, mut before) = (Vec::new(), [0_u64; STEPPED_PLANES]);
        for (at, tensor) in self.tensors().iter().enumerate() {
            let optimizer = self.groups()[tensor.group].optimizer;
            let has = |plane: usize| u64::from(plane <= optimizer.slots().len());
            let to_first_cut = before[0].next_multiple_of(chunk_len) - before[0];
            for skip in (to_first_cut..tensor.parameters()).step_by(self.chunk_len()) {
                let offsets: [u64; STEPPED_PLANES] = std::array::from_fn(|plane| before[plane] + has(plane) * skip);
                let is_cut = |plane: usize| {
                    offsets[plane].is_multiple_of(chunk_len) || offsets[plane] == self.plane_values(plane)
                };
                let may_begin = match optimizer {
                    Optimizer::Lamb(_) | Optimizer::Changes => skip == 0,
                    // It needs the flag before it.
                    Optimizer::Average(_) => false,
                    _ => true,
                };
                if may_begin && (0..STEPPED_PLANES).all(is_cut) {
                    starts.push((offsets.map(|offset| offset.div_ceil(chunk_len) as u32), (at, skip)));
                }
            }
            (0..STEPPED_PLANES).for_each(|plane| before[plane] += has(plane) * tensor.parameters());
        }
        let last = std::array::from_fn(|plane| self.plane_chunks(plane));
        let ends = starts.iter().skip(1).map(|&(firsts, _)| firsts).chain([last]);
        let bases: [u32; STEPPED_PLANES] = std::array::from_fn(|plane| self.plane_start(plane) as u32);
        let band = |(&(firsts, start), ends): (&([u32; STEPPED_PLANES], _), [u32; STEPPED_PLANES])| Band {
            planes: std::array::from_fn(|plane| bases[plane] + firsts[plane]..bases[plane] + ends[plane]),
            start,
        };
        starts.iter().zip(ends).map(band).collect()
    }
}
