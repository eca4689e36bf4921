//! A gradient that stays in Python's memory until the node knows which sum it belongs to, and is then added straight
//! into that. So a step makes one pass over it and no copy.
//!
//! Only the caller's thread may read that memory, so the sum travels to the caller and back.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;

use swarmstep_node::Gradient;
use swarmstep_protocol::{Charter, Contribution};
use swarmstep_tensor::Chunk;

use crate::patience::SLICE;
use crate::sums::HeldSum;

/// Summed gradients, cut as the model cuts them.
type Sum = Vec<Vec<f32>>;

/// A batch's gradient, or a pile's, as the node holds it.
#[derive(Default)]
pub enum Share {
    /// Of a batch that does not count, or of a pile that was lost as the peer left. The node sends no such thing.
    #[default]
    Nothing,
    Lent {
        charter: Arc<Charter>,
        ask: Sender<Sum>,
        answer: Receiver<Sum>,
    },
    Own(Sum),
    /// An `Optimizer` lends nothing, and keeps its sums itself.
    Held(HeldSum),
}

/// The caller's side.
pub struct Lender {
    chunk_len: usize,
    scale: f32,
    asked: Receiver<Sum>,
    answer: Sender<Sum>,
}

/// A loan of values that are to be multiplied by `scale`.
pub fn open(charter: &Arc<Charter>, scale: f32) -> (Lender, Share) {
    let ((ask, asked), (answer, answered)) = (mpsc::channel(), mpsc::channel());
    let lender = Lender { chunk_len: charter.model.chunk_len(), scale, asked, answer };
    (lender, Share::Lent { charter: charter.clone(), ask, answer: answered })
}

impl Lender {
    /// Waits a little. True once the node has had the `parts`, each given with its offset, or does not want them.
    pub fn settle(&mut self, parts: &[(usize, impl AsRef<[f32]>)]) -> bool {
        match self.asked.recv_timeout(SLICE) {
            Ok(mut sum) => {
                parts.iter().for_each(|(offset, values)| self.add(&mut sum, *offset, values.as_ref()));
                let _ = self.answer.send(sum);
                true
            }
            Err(error) => error == RecvTimeoutError::Disconnected,
        }
    }

    /// For a caller that cannot wait. The batch has been announced, so its gradient is still owed.
    pub fn settle_later(mut self, parts: &[(usize, &[f32])]) {
        let copy: Vec<(usize, Vec<f32>)> = parts.iter().map(|&(offset, values)| (offset, values.to_vec())).collect();
        let _ = thread::Builder::new().name("lender".into()).spawn(move || while !self.settle(&copy) {});
    }

    fn add(&self, sum: &mut Sum, mut offset: usize, mut values: &[f32]) {
        while !values.is_empty() {
            let room = &mut sum[offset / self.chunk_len][offset % self.chunk_len..];
            let (here, rest) = values.split_at(room.len().min(values.len()));
            room.iter_mut().zip(here).for_each(|(total, value)| *total += value * self.scale);
            (offset, values) = (offset + here.len(), rest);
        }
    }
}

impl Share {
    fn added_to(&self, sum: Sum) -> Self {
        let Self::Lent { ask, answer, .. } = self else { return Self::Nothing };
        ask.send(sum).ok().and_then(|()| answer.recv().ok()).map_or(Self::Nothing, Self::Own)
    }
}

impl Gradient for Share {
    fn keep(&mut self) {
        match self {
            Self::Lent { charter, .. } => {
                let zeros = |index| vec![0.0; charter.model.gradient_chunk_len(index)];
                let sum = (0..charter.model.gradient_chunks()).map(zeros).collect();
                *self = self.added_to(sum);
            }
            Self::Held(held) => held.keep(),
            Self::Nothing | Self::Own(_) => {}
        }
    }

    fn absorb(&mut self, other: Self) {
        match (&mut *self, other) {
            (Self::Held(held), Self::Held(other)) => held.absorb(other),
            (Self::Own(sum), other) => *self = other.added_to(std::mem::take(sum)),
            _ => *self = Self::Nothing,
        }
    }

    fn cut(&mut self) {
        if let Self::Held(held) = self {
            held.cut();
        }
    }

    fn revise(&mut self, contribution: &Contribution) -> Option<Contribution> {
        if let Self::Held(held) = self { held.revise(contribution) } else { None }
    }

    fn buffer_growth(&self) -> f32 {
        if let Self::Held(held) = self { held.buffer_growth } else { 1.0 }
    }

    fn length(&self) -> Option<f32> {
        if let Self::Held(held) = self { held.length } else { None }
    }

    fn is_proved(&self) -> bool {
        matches!(self, Self::Held(held) if held.is_proved)
    }

    fn into_chunks(self) -> impl Iterator<Item = impl Into<Chunk>> + Send {
        let chunks: Box<dyn Iterator<Item = Vec<f32>> + Send> = match self {
            Self::Own(sum) => Box::new(sum.into_iter()),
            Self::Held(held) => Box::new(held.into_chunks()),
            Self::Nothing | Self::Lent { .. } => Box::new(std::iter::empty()),
        };
        chunks.map(Chunk::from_values)
    }
}
