//! A turn: the node's request for one batch, with the state that it must be computed on.

use std::sync::Arc;
use std::time::Duration;

use numpy::PyReadwriteArray1;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use swarmstep_protocol::{Charter, Epoch, Reference, Seal};
use swarmstep_tensor::{Chunk, Hash, Model};

use crate::threads;

/// A reference as Python has it.
pub type Parts = [Option<Vec<u8>>; Reference::PARTS];

pub fn parts_of(reference: &Reference) -> Parts {
    reference.0.each_ref().map(|text| Some(text.as_ref()?.0.to_vec()))
}

/// A request for one batch.
#[pyclass(module = "swarmstep._core")]
pub struct Turn {
    /// The batch's tag.
    #[pyo3(get)]
    tag: u64,
    /// The epoch of the state.
    #[pyo3(get)]
    epoch: u64,
    /// Its root.
    #[pyo3(get)]
    state: String,
    /// The learning rate of the step that is to use the batch.
    #[pyo3(get)]
    rate: f64,
    /// The rate from which local steps go to that.
    #[pyo3(get)]
    rate_before: f64,
    /// How long the batch's epoch is forecast to take more.
    #[pyo3(get)]
    due_in_s: Option<f64>,
    /// That step's target.
    #[pyo3(get)]
    target: u64,
    /// The norm to which that step clips its mean gradient.
    #[pyo3(get)]
    clip_norm: Option<f64>,
    /// The rows that the batch must have, if the organiser has fixed that.
    #[pyo3(get)]
    batch_size: Option<u64>,
    /// By what share the loss may fail its checks, if the organiser has said.
    #[pyo3(get)]
    loss_tolerance: Option<f64>,
    /// Whether the run is over, so that this only brings its last state.
    #[pyo3(get)]
    is_last: bool,
    /// A number that changes when the run's reference begins anew. `None` if the run's version has no reference.
    #[pyo3(get)]
    pub edition: Option<usize>,
    /// The digest of the text that has replaced part of the run's job.
    pub job: Option<Hash>,
    /// The seal of the state.
    pub seal: Seal,
    planes: (Plane, Plane),
}

impl Turn {
    pub fn last(charter: &Arc<Charter>, seal: &Seal, state: &[Chunk]) -> Self {
        Self { is_last: true, ..Self::new(charter, seal.epoch.next(), seal, state, None) }
    }

    pub fn new(charter: &Arc<Charter>, tag: Epoch, seal: &Seal, state: &[Chunk], due_in: Option<Duration>) -> Self {
        let next = seal.next_charter(charter);
        let Charter { model, target, clauses, .. } = &*next;
        let fixed_chunks = model.fixed_values().div_ceil(model.chunk_len() as u64) as usize;
        let number = seal.closed + tag.0.saturating_sub(seal.epoch.0);
        Self {
            tag: tag.0,
            epoch: seal.epoch.0,
            state: seal.state_root().to_string(),
            rate: model.rate(number),
            rate_before: model.rate_before(number),
            due_in_s: due_in.map(|it| it.as_secs_f64()),
            target: target.0,
            clip_norm: clauses.clip_norm,
            batch_size: clauses.batch_size,
            loss_tolerance: clauses.loss_tolerance,
            is_last: false,
            edition: next.speaks_3004().then(|| seal.edition()),
            job: seal.course().settings(charter, seal.closed + 1).job,
            seal: seal.clone(),
            planes: (Plane::parameters(model, state), Plane(state[state.len() - fixed_chunks..].to_vec())),
        }
    }
}

#[pymethods]
impl Turn {
    /// The parts of the run's reference that are sealed.
    #[getter]
    fn reference(&self) -> Parts {
        parts_of(&self.seal.eras.reference)
    }

    /// The parameters and the fixed tensors. They are given away, so that the node can free a state once it is read.
    fn take_planes(&mut self) -> (Plane, Plane) {
        std::mem::take(&mut self.planes)
    }

    /// Whether its history has all of an earlier turn's, and the organiser has ordered no rollback since.
    fn follows(&self, earlier: &Self) -> bool {
        self.seal.has_behind_it(earlier.seal.rank()) && self.seal.eras.rollback == earlier.seal.eras.rollback
    }
}

/// Tensors end to end, in chunks of one length but for the last.
#[pyclass(module = "swarmstep._core", frozen)]
#[derive(Default)]
pub struct Plane(Vec<Chunk>);

impl Plane {
    pub fn parameters(model: &Model, state: &[Chunk]) -> Self {
        Self(state[..model.gradient_chunks() as usize].to_vec())
    }

    fn copy(&self, mut offset: usize, mut into: &mut [f32]) -> Option<()> {
        let mut copies = Vec::new();
        while !into.is_empty() {
            let chunk_len = self.0.first()?.len();
            let values = self.0.get(offset / chunk_len)?.values().get(offset % chunk_len..)?;
            let len = Some(values.len().min(into.len())).filter(|&len| len > 0)?;
            copies.push((into.split_off_mut(..len)?, &values[..len]));
            offset += len;
        }
        threads::copy(copies);
        Some(())
    }
}

#[pymethods]
impl Plane {
    /// Fills an array with the values from `offset` on.
    fn read(&self, py: Python<'_>, offset: usize, mut into: PyReadwriteArray1<'_, f32>) -> PyResult<()> {
        let into = into.as_slice_mut()?;
        py.detach(|| self.copy(offset, into)).ok_or_else(|| PyValueError::new_err("the state has no such values"))
    }
}
