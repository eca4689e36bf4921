//! What a node asks of whatever computes gradients.

use std::time::Duration;

use swarmstep_protocol::{Computed, Contribution, Epoch, Seating};
use swarmstep_tensor::Chunk;

/// One batch for a [`Trainer`] to compute.
#[derive(Debug)]
pub struct Batch {
    /// Its tag, which it keeps.
    pub epoch: Epoch,
    /// The consecutive ids from this one on are free for its samples, unless the trainer has ids of its own.
    pub first_sample: u64,
    /// The peer's place in its round, by which [`Rows`](swarmstep_protocol::Rows) keeps out of the others' way.
    pub seating: Option<Seating>,
    /// How long the open epoch is forecast to take more batches.
    pub due_in: Option<Duration>,
    /// The state to compute on. A trainer that drops these early lets the node free a state that it has moved past.
    pub state: Vec<Chunk>,
}

/// Computes gradients, one batch at a time, on a thread of its own.
pub trait Trainer: Send + 'static {
    /// The form in which it keeps gradients until they are sent.
    type Gradient: Gradient;

    /// Whether it knows that in a run with [local steps](swarmstep_tensor::Model::local_steps) its sums must be how far it
    /// has moved, times their weight. A node refuses any other trainer there.
    const TAKES_LOCAL_STEPS: bool = false;

    /// Blocks until the batch is done. Gives which samples it took, and their mean gradient times the batch's
    /// [weight](Computed::weight). By default that is the sum of their gradients.
    fn compute(&mut self, batch: Batch) -> (Computed, Self::Gradient);
}

/// The sum of some samples' gradients. Its methods are called on another thread than the trainer's, maybe while the
/// trainer is in mid-batch.
pub trait Gradient: Send + 'static {
    /// Called when this becomes the first gradient of a sum, and so has to outlast its batch.
    fn keep(&mut self) {}

    /// Adds a later batch's gradient to this one.
    fn absorb(&mut self, other: Self);

    /// Called when the sum is cut into a contribution, before any later batch is kept or absorbed. It must be quick. The
    /// methods below are then called on a third thread, while later batches are added up.
    fn cut(&mut self) {}

    /// What the sum is made of, if that is not `contribution`. With no spans, nothing is offered.
    ///
    /// A trainer may report a batch before its device has finished it, and learn only later what its loss and weight
    /// are, or that it was unsound and has been left out of the sum.
    fn revise(&mut self, _contribution: &Contribution) -> Option<Contribution> {
        None
    }

    /// How many times larger than the state's its batches made the averaged buffers. It multiplies the norm by which
    /// outliers are found, since garbage in BatchNorm's statistics need not show in a gradient.
    fn buffer_growth(&self) -> f32 {
        1.0
    }

    /// The Euclidean length by which outliers are found, if not its own. Local steps are of one size whatever the gradients.
    fn length(&self) -> Option<f32> {
        None
    }

    /// Whether the trainer has proved that its machine computed all the batches rightly. The sum is then no outlier.
    fn is_proved(&self) -> bool {
        false
    }

    /// The sum, cut as the model cuts gradients. If it ends early, nothing is offered.
    ///
    /// Several threads take turns at the iterator. Each makes its item a chunk, encodes that and frees it, so a sum that
    /// is kept elsewhere is never whole in the node's memory.
    fn into_chunks(self) -> impl Iterator<Item = impl Into<Chunk>> + Send;
}

/// For starting a peer that does not train: `Node::start(config, None::<NoTrainer>, ())`.
pub enum NoTrainer {}

impl Trainer for NoTrainer {
    type Gradient = Self;

    fn compute(&mut self, _: Batch) -> (Computed, Self) {
        match *self {}
    }
}

impl Gradient for NoTrainer {
    fn absorb(&mut self, _: Self) {}

    fn into_chunks(self) -> impl Iterator<Item = impl Into<Chunk>> + Send {
        std::iter::empty::<Chunk>()
    }
}
