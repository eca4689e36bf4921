//! The owners' optimizer as it is by default: the rule for each role, and every number of the recipe.
//!
//! The numbers are those of bench/gate/gate.plan, but for the rate itself and Nesterov's share.

use super::{Matrices, Role};
use crate::{Feedback, Format, Model, Moments, Muon, Optimizer, OwnersAdam, ParameterGroup, Schedule, Tensor};

/// The rate of an embedding that is not also the head, over that of matrices.
const EMBEDDING_RATE_SCALE: f64 = 3.3;
/// A head of up to this width has the rate of matrices. A wider one has less, so that its logits move no faster.
const HEAD_WIDTH: f64 = 43.0;
const VECTOR_RATE_SCALE: f64 = 0.1;
const MATRIX_WEIGHT_DECAY: f64 = 0.01;

impl Feedback {
    /// The default for a lookahead. With the coarsest code, an honest step is about a third of this limit.
    pub const fn looking_ahead(lookahead: f64) -> Self {
        Self { lookahead, keep: 0.99, limit: 6.0 + 2.0 * lookahead }
    }

    /// For a model whose run has no codec yet.
    pub const DEFAULT: Self = Self::looking_ahead(3.0);

    /// The default where gradients are up to `staleness` steps late, and steps travel in `format`. A code that adds a
    /// variance of v sends 1 / (1 + v) of what is left at each step, and so makes steps v late. That is rounded up.
    pub fn suited_to(staleness: u8, format: Format) -> Self {
        Self::looking_ahead(f64::from(staleness) + (2.0 * f64::from(format.added_variance())).ceil() / 2.0)
    }
}

impl Muon {
    /// The schedule's peak rate.
    pub const DEFAULT_RATE: f64 = 0.02;
    /// The same for weights that are trained already. See journal/rates-for-trained-weights.md.
    pub const FINE_TUNING_RATE: f64 = 0.002;

    /// The default. Nesterov's share is the momentum, as in PyTorch.
    pub const DEFAULT: Self = Self {
        momentum: 0.95,
        nesterov: 0.95,
        beta2: 0.95,
        iterations: 5,
        transposed: false,
        feedback: Feedback::DEFAULT,
    };
}

impl OwnersAdam {
    /// The default.
    pub const DEFAULT: Self = Self {
        moments: Moments { beta1: 0.9, beta2: 0.95, epsilon: 1e-10 },
        cautious: true,
        feedback: Feedback::DEFAULT,
    };
}

impl Role {
    /// How a tensor of this role is trained by default.
    pub fn group_for(self, tensor: &Tensor) -> ParameterGroup {
        match self {
            Self::Table => {
                ParameterGroup { rate_scale: (HEAD_WIDTH / tensor.as_matrix()[1] as f64).min(1.0), ..self.group() }
            }
            _ => self.group(),
        }
    }

    /// The same, if the tensor is narrow.
    pub fn group(self) -> ParameterGroup {
        let adam = Optimizer::OwnersAdam(OwnersAdam::DEFAULT);
        let (optimizer, weight_decay, rate_scale) = match self {
            Self::Matrices(Matrices { transposed, each }) => {
                let muon = Muon { transposed, ..Muon::DEFAULT };
                let optimizer = each.map_or(Optimizer::Muon(muon), |each| Optimizer::StackedMuon(muon, each));
                (optimizer, MATRIX_WEIGHT_DECAY, 1.0)
            }
            Self::Embedding => (adam, 0.0, EMBEDDING_RATE_SCALE),
            Self::Table => (adam, 0.0, 1.0),
            Self::Vector => (adam, 0.0, VECTOR_RATE_SCALE),
        };
        ParameterGroup { optimizer, weight_decay, rate_scale }
    }

    /// The role that a tensor's group shows. Only those of a model that steps at its owners show any.
    pub fn shown_by(group: ParameterGroup, tensor: &Tensor) -> Option<Self> {
        let matrices = |muon: Muon, each| Some(Self::Matrices(Matrices { transposed: muon.transposed, each }));
        let has_its_rate = |role: &Self| role.group_for(tensor).rate_scale == group.rate_scale;
        match group.optimizer.inner() {
            Optimizer::Muon(muon) => matrices(muon, None),
            Optimizer::StackedMuon(muon, each) => matrices(muon, Some(each)),
            Optimizer::OwnersAdam(_) => {
                let usual = [Self::Vector, Self::Embedding, Self::Table].into_iter().find(has_its_rate);
                usual.or(Some(if tensor.shape.len() == 2 { Self::Table } else { Self::Vector }))
            }
            _ => None,
        }
    }
}

impl Model {
    /// A model of these named and shaped tensors that steps at its owners, with the default group for each [`Role`].
    pub fn for_owners(tensors: impl IntoIterator<Item = (String, Vec<u64>)>, schedule: Schedule) -> Self {
        let mut tensors: Vec<Tensor> =
            tensors.into_iter().map(|(name, shape)| Tensor { name, shape, group: 0 }).collect();
        let mut groups = Vec::new();
        for (role, tensor) in Role::guesses(&tensors).into_iter().zip(&mut tensors) {
            tensor.group = role.group_for(tensor).index_in(&mut groups);
        }
        Self::in_shard_order(tensors, groups, schedule)
    }
}
