//! Whole states and gradients as lists of chunks: cutting them, checking their shape, and making the first state.

use crate::model::FIXED_PLANE;
use crate::{Chunk, Model};

/// Why there is no next state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum StepError {
    #[error("the state's chunks are not cut as the model's are")]
    StateLayout,
    #[error("the update's chunks are not cut as the model's are")]
    UpdateLayout,
    #[error("steps are numbered from 1")]
    NumberZero,
    /// Also what keeps replicas equal: CPUs agree on every finite result, but not on the bits of a NaN.
    #[error("chunk {0} of the state would hold a value that is not finite")]
    NotFinite(u32),
}

impl Model {
    /// Cuts [`parameters`](Self::parameters) values, laid out as the model's tensors are, into chunks.
    ///
    /// # Panics
    /// If there are more or fewer values.
    pub fn cut(&self, values: &[f32]) -> Vec<Chunk> {
        assert_eq!(values.len() as u64, self.parameters(), "one value for each parameter");
        values.chunks(self.chunk_len()).map(|values| Chunk::from_values(values.to_vec())).collect()
    }

    /// Whether `chunks` are as many and as long as a gradient's or an update's.
    pub fn fits_gradient(&self, chunks: &[Chunk]) -> bool {
        chunks.iter().map(Chunk::len).eq((0..self.gradient_chunks()).map(|index| self.gradient_chunk_len(index)))
    }

    /// Whether `chunks` are as many and as long as a state's.
    pub fn fits_state(&self, chunks: &[Chunk]) -> bool {
        chunks.iter().map(Chunk::len).eq((0..self.state_chunks()).map(|index| self.state_chunk_len(index)))
    }

    /// The state before the first step of a model without fixed tensors: `parameters`, cut as a gradient is, and every
    /// slot at zero.
    pub fn initial_state(&self, parameters: Vec<Chunk>) -> Result<Vec<Chunk>, StepError> {
        self.initial_state_with(parameters, &[])
    }

    /// The same, with the fixed tensors' values end to end. Those need not be finite: a mask may hold infinities.
    pub fn initial_state_with(&self, parameters: Vec<Chunk>, fixed: &[f32]) -> Result<Vec<Chunk>, StepError> {
        if !self.fits_gradient(&parameters) || fixed.len() as u64 != self.fixed_values() {
            return Err(StepError::StateLayout);
        }
        let mut state = parameters;
        let zeros = |len| Chunk::from_values(vec![0.0; len]);
        let full = zeros(self.chunk_len());
        let slot_lens =
            (self.gradient_chunks()..self.plane_start(FIXED_PLANE) as u32).map(|index| self.state_chunk_len(index));
        state.extend(slot_lens.map(|len| if len == full.len() { full.clone() } else { zeros(len) }));
        let fixed = fixed.chunks(self.chunk_len()).map(|values| Chunk::from_values(values.to_vec()));
        Ok(finite(0.., state)?.into_iter().chain(fixed).collect())
    }
}

/// Gives `chunks` back if all their values are finite. `indices` are their places in a state.
pub(crate) fn finite(indices: impl Iterator<Item = u32>, chunks: Vec<Chunk>) -> Result<Vec<Chunk>, StepError> {
    match chunks.iter().zip(indices).find(|(chunk, _)| chunk.peak().is_infinite()) {
        Some((_, index)) => Err(StepError::NotFinite(index)),
        None => Ok(chunks),
    }
}
