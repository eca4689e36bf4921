//! The stored settings of the optimizers that run at the owners.

use serde::{Deserialize, Serialize};

use crate::Moments;

/// Muon (Jordan et al., 2024): a matrix moves along its momentum with all singular values made about equal. Each
/// output's weights are then divided by their running size, as in NorMuon (Li et al., 2025).
///
/// The first dimension counts the outputs and the others the inputs. At rate 1, each output's weights move by a length
/// of about 1.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Muon {
    /// The share of the gradient's average that each step keeps.
    pub momentum: f64,
    /// The share of that average in the direction. The rest is the newest gradient.
    pub nesterov: f64,
    /// The share of each output's mean square that each step keeps.
    pub beta2: f64,
    /// How many Newton-Schulz iterations even out the singular values.
    pub iterations: u8,
    /// Whether the first dimension counts the inputs instead, as in GPT-2's `Conv1D`.
    pub transposed: bool,
    /// How its steps are sent.
    pub feedback: Feedback,
}

/// Adam for the tensors that do not suit [`Muon`]. Its bias correction counts the steps of each shard.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OwnersAdam {
    /// As AdamW's.
    pub moments: Moments,
    /// As in [`Lookahead`](crate::Lookahead).
    pub cautious: bool,
    /// How its steps are sent.
    pub feedback: Feedback,
}

/// How an owner makes up for late gradients and a coarse code.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Feedback {
    /// The owner aims the weights this many times its last step ahead of the optimizer's.
    pub lookahead: f64,
    /// The share of what the code left out that is added to the next step.
    pub keep: f64,
    /// The root mean square of a step as it is sent is at most this many times that of a full step of the optimizer.
    pub limit: f64,
}

impl Muon {
    /// The most iterations. Each multiplies the rounding errors in a matrix of low rank by 12.
    pub const MAX_ITERATIONS: u8 = 5;

    pub(crate) fn is_valid(&self) -> bool {
        [self.momentum, self.beta2].iter().all(|share| (0.0..1.0).contains(share))
            && (0.0..=1.0).contains(&self.nesterov)
            && (1..=Self::MAX_ITERATIONS).contains(&self.iterations)
    }
}

impl Feedback {
    /// The most steps of lookahead.
    pub const MAX_LOOKAHEAD: f64 = 100.0;

    pub(crate) fn is_valid(&self) -> bool {
        (0.0..=Self::MAX_LOOKAHEAD).contains(&self.lookahead)
            && (0.0..=1.0).contains(&self.keep)
            && (1.0..=1e6).contains(&self.limit)
    }
}
