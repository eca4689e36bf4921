//! Which optimizer steps which parameters, and with what settings.

use serde::{Deserialize, Serialize};

use crate::{Dtype, Feedback, Inner, LocalSteps, Muon, OwnersAdam, Tensor};

/// A rule that turns the mean gradient into new parameters.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Optimizer {
    /// As `torch.optim.SGD`: weight decay is added to the gradient.
    Sgd {
        /// With 0 there is no slot, so the state is no larger than the parameters.
        momentum: f64,
    },
    /// As `torch.optim.AdamW`.
    AdamW(Moments),
    /// LAMB (You et al., 2020): AdamW's direction, rescaled for each tensor to the length of its parameters.
    Lamb(Moments),
    /// AdamW with two remedies for gradients that come a step late (journal/staleness.md).
    Lookahead(Lookahead),
    /// Not trained: a scalar that says how much of the update has changed the next tensor. See [`buffers`](crate::buffers).
    Flag,
    /// Not trained: a buffer of this type, which becomes the mean of what the epoch's batches made of it.
    Average(Dtype),
    /// Muon, [at the owners](crate::Model::steps_at_owners).
    Muon(Muon),
    /// Adam, at the owners.
    OwnersAdam(OwnersAdam),
    /// Not trained: by how much the epoch's batches have changed each integer of the next tensor, and then its flag.
    Changes,
    /// Muon on each of the matrices, of so many rows and columns, that a tensor has end to end, as stacked experts do.
    /// Only runs that began at version 3003 or later have it.
    StackedMuon(Muon, [u64; 2]),
    /// Each trainer takes steps of its own with the inner rule, and owners step along their mean. Since version 3003 too.
    Local(LocalSteps, Inner),
}

/// With no `steps` and no caution this is AdamW.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lookahead {
    /// As AdamW's.
    pub moments: Moments,
    /// The state's parameters are AdamW's plus this many times its last step: a guess at the parameters that a late
    /// gradient will be applied to.
    pub steps: f64,
    /// A parameter whose average gradient and newest gradient do not have one sign is *held*: that step only decays
    /// it (Liang et al., 2024, without their rescaling).
    pub cautious: bool,
}

/// The settings of Adam's two moving averages.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Moments {
    /// The share of the gradient's average that each step keeps.
    pub beta1: f64,
    /// The share of the squared gradient's average that each step keeps.
    pub beta2: f64,
    /// Added to the divisor, to keep it above zero.
    pub epsilon: f64,
}

impl Default for Moments {
    /// PyTorch's defaults.
    fn default() -> Self {
        Self { beta1: 0.9, beta2: 0.999, epsilon: 1e-8 }
    }
}

impl Optimizer {
    /// Whether its part of an update is a true gradient.
    pub fn takes_gradients(&self) -> bool {
        !matches!(self, Self::Flag | Self::Changes | Self::Average(_))
    }

    /// Its settings, if it is Muon.
    pub fn muon(&self) -> Option<Muon> {
        match *self {
            Self::Muon(muon) | Self::StackedMuon(muon, _) => Some(muon),
            _ => None,
        }
    }

    /// The rows and columns of each matrix that it takes a tensor for.
    pub fn matrix_in(&self, tensor: &Tensor) -> [u64; 2] {
        match self.inner() {
            Self::StackedMuon(_, matrix) => matrix,
            _ => tensor.as_matrix(),
        }
    }

    /// How its steps are sent, if it runs at the owners.
    pub fn feedback(&self) -> Option<Feedback> {
        match *self {
            Self::OwnersAdam(adam) => Some(adam.feedback),
            Self::Local(local, _) => Some(local.feedback),
            _ => self.muon().map(|muon| muon.feedback),
        }
    }

    /// The settings of its moving averages, if it has Adam's in its slots.
    pub fn moments(&self) -> Option<Moments> {
        match *self {
            Self::Sgd { .. } | Self::Flag | Self::Changes | Self::Average(_) => None,
            Self::Muon(_) | Self::StackedMuon(..) | Self::OwnersAdam(_) | Self::Local(..) => None,
            Self::AdamW(moments) | Self::Lamb(moments) | Self::Lookahead(Lookahead { moments, .. }) => Some(moments),
        }
    }

    /// The values that a state keeps for each parameter, under PyTorch's names for them.
    pub fn slots(&self) -> &'static [&'static str] {
        match *self {
            Self::Sgd { momentum: 0.0 }
            | Self::Flag
            | Self::Changes
            | Self::Average(_)
            | Self::Muon(_)
            | Self::StackedMuon(..)
            | Self::OwnersAdam(_)
            | Self::Local(..) => &[],
            Self::Sgd { .. } => &["momentum_buffer"],
            Self::AdamW(_) | Self::Lamb(_) => &["exp_avg", "exp_avg_sq"],
            // Not PyTorch's name, since PyTorch would take the root of a negative value.
            Self::Lookahead(_) => &["exp_avg", "signed_exp_avg_sq"],
        }
    }
}

/// How some of a model's tensors are trained.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ParameterGroup {
    /// The rule that steps them.
    pub optimizer: Optimizer,
    /// The pull towards zero, in the optimizer's own sense.
    pub weight_decay: f64,
    /// Multiplies the schedule's learning rate.
    pub rate_scale: f64,
}

impl ParameterGroup {
    /// A group with no weight decay, at the schedule's own rate.
    pub fn new(optimizer: Optimizer) -> Self {
        Self { optimizer, weight_decay: 0.0, rate_scale: 1.0 }
    }

    /// Its place among `groups`, to which it is added unless an equal one is there.
    pub fn index_in(self, groups: &mut Vec<Self>) -> usize {
        groups.iter().position(|other| *other == self).unwrap_or_else(|| {
            groups.push(self);
            groups.len() - 1
        })
    }

    pub(crate) fn is_valid(&self, peak_rate: f64) -> bool {
        let is_share = |value: f64| (0.0..1.0).contains(&value);
        let is_amount = |value: f64| (0.0..f32::INFINITY).contains(&(value as f32));
        let are_moments = |Moments { beta1, beta2, epsilon }| {
            is_share(beta1) && is_share(beta2) && is_amount(epsilon) && epsilon as f32 > 0.0
        };
        let is_sent =
            |feedback: Feedback| feedback.is_valid() && peak_rate * self.rate_scale * self.weight_decay <= 1.0;
        is_amount(self.weight_decay)
            && is_amount(self.rate_scale)
            && match self.optimizer {
                Optimizer::Flag | Optimizer::Changes | Optimizer::Average(_) => true,
                Optimizer::Sgd { momentum } => is_share(momentum),
                Optimizer::AdamW(moments) | Optimizer::Lamb(moments) => are_moments(moments),
                Optimizer::Lookahead(Lookahead { moments, steps, .. }) => {
                    // A step that decayed a weight to nothing could not be worked out again afterwards.
                    let most_decay = (1.0 + steps) * peak_rate * self.rate_scale * self.weight_decay;
                    are_moments(moments) && is_amount(steps) && most_decay <= 0.5
                }
                Optimizer::Muon(muon) | Optimizer::StackedMuon(muon, _) => muon.is_valid() && is_sent(muon.feedback),
                Optimizer::OwnersAdam(adam) => are_moments(adam.moments) && is_sent(adam.feedback),
                Optimizer::Local(local, _) => {
                    let inner = Self { optimizer: self.optimizer.inner(), ..*self };
                    local.is_valid() && is_sent(local.feedback) && inner.is_valid(peak_rate)
                }
            }
    }
}
