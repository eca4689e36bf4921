//! What each trained tensor is to the owners' optimizer. The module that owns it knows, and python/swarmstep/model/roles.py
//! asks it. A published file has no modules, so there the role is guessed from names and shapes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Tensor;

/// A matrix with a shorter side than this has too few directions to even out.
const LEAST_SIDE: u64 = 16;
/// A matrix with this many times more rows than columns has a row for each token, whatever its name.
const TABLE_ASPECT: u64 = 12;
/// Usual names for the modules of embeddings, beside those with "embed" in them.
const EMBEDDING_MODULES: [&str; 5] = ["wte", "wpe", "shared", "tokens", "positions"];
const HEAD_MODULES: [&str; 5] = ["head", "lm_head", "embed_out", "classifier", "score"];
const CONV1D_MODULES: [&str; 4] = ["c_attn", "q_attn", "c_proj", "c_fc"];

/// What a trained tensor is to the owners' optimizer. Files of weights have it as JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// A hidden layer's weights. A convolution's kernel is one too, and so is a mixture's router.
    Matrices(Matrices),
    /// The tokens' embedding, in a model that has a head of the same shape apart from it.
    Embedding,
    /// A head or any other embedding: a row for each token, place or class.
    Table,
    /// Anything else: biases, gains and very thin matrices.
    Vector,
}

/// How a tensor's values make matrices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Matrices {
    /// Whether each output has a column, and not a row.
    pub transposed: bool,
    /// If it is a stack, the rows and columns of each matrix. Otherwise its first dimension counts the rows of one.
    pub each: Option<[u64; 2]>,
}

impl Role {
    /// One matrix, with a row for each output.
    pub const MATRIX: Self = Self::Matrices(Matrices { transposed: false, each: None });
    /// One matrix, with a column for each output.
    pub const TRANSPOSED_MATRIX: Self = Self::Matrices(Matrices { transposed: true, each: None });

    /// Whether Muon steps it.
    pub fn is_matrix(self) -> bool {
        matches!(self, Self::Matrices(_))
    }

    /// The same, unless the tensor or each of its matrices is too thin for it.
    pub fn unless_thin(self, tensor: &Tensor) -> Self {
        let sides = match self {
            Self::Matrices(Matrices { each: Some(each), .. }) => each,
            _ => tensor.as_matrix(),
        };
        if sides.iter().any(|&side| side < LEAST_SIDE) { Self::Vector } else { self }
    }

    /// The likely role of each of a model's trained tensors, by its name and shape.
    pub fn guesses(tensors: &[Tensor]) -> Vec<Self> {
        let shapes: BTreeMap<&str, &[u64]> = tensors.iter().map(|it| (&*it.name, &*it.shape)).collect();
        // GPT-2's `Conv1D` and its imitations' `Linear` have the same names. The fused attention matrix tells them apart.
        let has_conv1d = tensors.iter().any(|it| module(it) == "c_attn" && matches!(it.shape[..], [a, b] if a < b));
        let is_head =
            |it: &Tensor| HEAD_MODULES.contains(&module(it)) || ["fc.weight", "output.weight"].contains(&&*it.name);
        let role = |tensor: &Tensor| {
            let module = module(tensor);
            let is_embedding = module.contains("embed")
                || module.split('_').any(|word| word == "emb")
                || EMBEDDING_MODULES.contains(&module);
            match tensor.shape[..] {
                _ if module.ends_with("bias") || module.contains("norm") || module == "A_log" => Self::Vector,
                // A kernel of one dimension is seldom as long as a matrix's side.
                [_, rows, width] if !tensor.name.contains("conv") && rows.min(width) >= LEAST_SIDE => {
                    match is_embedding {
                        true => Self::Vector,
                        false => Self::Matrices(Matrices {
                            transposed: has_transposed_experts(&shapes, &tensor.name),
                            each: Some([rows, width]),
                        }),
                    }
                }
                [_, _] if is_head(tensor) => Self::Table,
                [_, _] if is_embedding && tensors.iter().any(|it| is_head(it) && it.shape == tensor.shape) => {
                    Self::Embedding
                }
                [rows, width] if is_embedding || rows >= width.saturating_mul(TABLE_ASPECT) => Self::Table,
                [_, _] if has_conv1d && CONV1D_MODULES.contains(&module) => Self::TRANSPOSED_MATRIX,
                _ => Self::MATRIX,
            }
        };
        tensors.iter().map(|tensor| role(tensor).unless_thin(tensor)).collect()
    }
}

/// The last part of a tensor's name, but for "weight".
fn module(tensor: &Tensor) -> &str {
    tensor.name.rsplit('.').find(|part| *part != "weight").unwrap_or_default()
}

/// Whether the stack `name` is among experts whose fused gate has its two halves in the last dimension.
fn has_transposed_experts(shapes: &BTreeMap<&str, &[u64]>, name: &str) -> bool {
    let experts = name.rsplit_once('.').map_or("", |(experts, _)| experts);
    let shape = |part| shapes.get(&*format!("{experts}.{part}")).copied();
    matches!((shape("gate_up_proj"), shape("down_proj")), (Some([_, _, outputs]), Some([_, inputs, _])) if *outputs == 2 * inputs)
}
