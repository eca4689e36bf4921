//! The owners' optimizer as it is by default: which tensors get which rule, and every number of the recipe.
//!
//! The numbers are those of bench/gate/gate.plan, but for the rate itself.

use crate::{Feedback, Format, Model, Moments, Muon, Optimizer, OwnersAdam, ParameterGroup, Schedule, Tensor};

/// The rate of an embedding that is not also the head, over that of matrices.
const EMBEDDING_RATE_SCALE: f64 = 3.3;
/// A head of up to this width has the rate of matrices. A wider one has less, so that its logits move no faster.
const HEAD_WIDTH: f64 = 43.0;
const VECTOR_RATE_SCALE: f64 = 0.1;
const MATRIX_WEIGHT_DECAY: f64 = 0.01;

/// A matrix with a shorter side than this has too few directions to even out.
const LEAST_SIDE: u64 = 16;
/// A matrix with this many times more rows than columns has a row for each token, whatever its name.
const TABLE_ASPECT: u64 = 12;
/// Usual names for the modules of embeddings, beside those with "embed" in them.
const EMBEDDING_MODULES: [&str; 5] = ["wte", "wpe", "shared", "tokens", "positions"];
const HEAD_MODULES: [&str; 5] = ["head", "lm_head", "embed_out", "classifier", "score"];

impl Feedback {
    /// The default for a lookahead. With the coarsest code, an honest step is about a third of this limit.
    pub const fn looking_ahead(lookahead: f64) -> Self {
        Self { lookahead, keep: 0.99, limit: 6.0 + 2.0 * lookahead }
    }

    /// One step makes up for late gradients, and two for the lag of a coarse code.
    pub const DEFAULT: Self = Self::looking_ahead(3.0);

    /// The default where gradients are up to `staleness` steps late, and steps travel in `format`.
    pub fn suited_to(staleness: u8, format: Format) -> Self {
        let is_coarse = format.bytes(Model::MAX_CHUNK_LEN) < Model::MAX_CHUNK_LEN / 8;
        Self::looking_ahead(f64::from(staleness) + if is_coarse { Self::DEFAULT.lookahead - 1.0 } else { 0.0 })
    }
}

impl Muon {
    /// The schedule's peak rate.
    pub const DEFAULT_RATE: f64 = 0.02;

    /// The default.
    pub const DEFAULT: Self = Self {
        momentum: 0.95,
        nesterov: 0.9,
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

/// What a trained tensor is to the owners' optimizer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// A hidden layer's weights, with a row for each output. A convolution's kernel is one too.
    Matrix,
    /// The same, with a column for each output.
    TransposedMatrix,
    /// The tokens' embedding, in a model that has a head of the same shape apart from it.
    Embedding,
    /// A head or any other embedding: a row for each token, place or class.
    Table,
    /// Anything else: biases, gains and very thin matrices.
    Vector,
}

impl Role {
    /// All of them.
    pub const ALL: [Self; 5] = [Self::Matrix, Self::TransposedMatrix, Self::Embedding, Self::Table, Self::Vector];

    /// The role of each of a model's trained tensors, by its name and shape.
    pub fn of_each(tensors: &[Tensor]) -> Vec<Self> {
        // GPT-2's `Conv1D` and its imitations' `Linear` have the same names. The fused attention matrix tells them apart.
        let has_conv1d = tensors.iter().any(|it| module(it) == "c_attn" && matches!(it.shape[..], [a, b] if a < b));
        let is_head =
            |it: &Tensor| HEAD_MODULES.contains(&module(it)) || ["fc.weight", "output.weight"].contains(&&*it.name);
        let role = |tensor: &Tensor| {
            let ((rows, width), module) = (tensor.as_matrix(), module(tensor));
            let is_embedding = module.contains("embed")
                || module.split('_').any(|word| word == "emb")
                || EMBEDDING_MODULES.contains(&module);
            match tensor.shape.len() {
                _ if rows.min(width) < LEAST_SIDE => Self::Vector,
                2 if is_head(tensor) => Self::Table,
                2 if is_embedding && tensors.iter().any(|it| is_head(it) && it.shape == tensor.shape) => {
                    Self::Embedding
                }
                2 if is_embedding || rows / width >= TABLE_ASPECT => Self::Table,
                2 if has_conv1d && ["c_attn", "q_attn", "c_proj", "c_fc"].contains(&module) => Self::TransposedMatrix,
                _ => Self::Matrix,
            }
        };
        tensors.iter().map(role).collect()
    }

    /// Whether Muon steps it.
    pub fn is_matrix(self) -> bool {
        matches!(self, Self::Matrix | Self::TransposedMatrix)
    }

    /// How a tensor of this role is trained by default.
    pub fn group_for(self, tensor: &Tensor) -> ParameterGroup {
        match self {
            Self::Table => {
                ParameterGroup { rate_scale: (HEAD_WIDTH / tensor.as_matrix().1 as f64).min(1.0), ..self.group() }
            }
            _ => self.group(),
        }
    }

    /// The same, if the tensor is narrow.
    pub fn group(self) -> ParameterGroup {
        let muon = Optimizer::Muon(Muon { transposed: self == Self::TransposedMatrix, ..Muon::DEFAULT });
        let adam = Optimizer::OwnersAdam(OwnersAdam::DEFAULT);
        let (optimizer, weight_decay, rate_scale) = match self {
            Self::Matrix | Self::TransposedMatrix => (muon, MATRIX_WEIGHT_DECAY, 1.0),
            Self::Embedding => (adam, 0.0, EMBEDDING_RATE_SCALE),
            Self::Table => (adam, 0.0, 1.0),
            Self::Vector => (adam, 0.0, VECTOR_RATE_SCALE),
        };
        ParameterGroup { optimizer, weight_decay, rate_scale }
    }
}

/// The last part of a tensor's name, but for "weight".
fn module(tensor: &Tensor) -> &str {
    tensor.name.rsplit('.').find(|part| *part != "weight").unwrap_or_default()
}

impl Model {
    /// A model of these named and shaped tensors that steps at its owners, with the default group for each [`Role`].
    pub fn for_owners(tensors: impl IntoIterator<Item = (String, Vec<u64>)>, schedule: Schedule) -> Self {
        let mut tensors: Vec<Tensor> =
            tensors.into_iter().map(|(name, shape)| Tensor { name, shape, group: 0 }).collect();
        let mut groups = Vec::new();
        for (role, tensor) in Role::of_each(&tensors).into_iter().zip(&mut tensors) {
            tensor.group = role.group_for(tensor).index_in(&mut groups);
        }
        Self::in_shard_order(tensors, groups, schedule)
    }
}
