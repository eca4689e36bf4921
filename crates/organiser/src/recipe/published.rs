//! What a tensor is, where a file has only its name and its values to say so.

use std::collections::BTreeMap;

use swarmstep_tensor::weights::Values;

/// What PyTorch's norm layers call their statistics.
const STATISTICS: [&str; 3] = ["running_mean", "running_var", "num_batches_tracked"];
const CONSTANTS: [&str; 4] = ["inv_freq", "masked_bias", "cos_cached", "sin_cached"];
/// How the names of output layers end, and what those of token embeddings contain.
const HEADS: [&str; 4] = ["head.weight", "decoder.weight", "output.weight", "proj_out.weight"];
const EMBEDDINGS: [&str; 3] = ["emb", "wte", "shared"];

fn last_part(name: &str) -> &str {
    name.rsplit_once('.').map_or(name, |(_, last)| last)
}

pub(super) fn is_statistic(name: &str) -> bool {
    STATISTICS.contains(&last_part(name))
}

/// Whether a tensor is one of the well-known constant buffers, or a causal attention mask.
pub(super) fn is_constant(name: &str, Values { dtype, shape, bytes }: &Values) -> bool {
    let is_causal_mask = |side: u64| {
        let is_right = |(at, value)| dtype.widen(value) == Some(f32::from(u8::from(at % side <= at / side)));
        (0..).zip(bytes.chunks_exact(dtype.bytes())).all(is_right)
    };
    CONSTANTS.contains(&last_part(name))
        || matches!(shape[..], [.., rows, columns] if rows == columns && rows > 2 && is_causal_mask(rows))
}

/// Each copy of a token embedding, with that embedding's name: an output layer, or T5's and BART's `embed_tokens`.
///
/// Equal values alone would not do, since layers that are cloned from one begin equal and then part.
pub(super) fn ties(tensors: &BTreeMap<String, Values>) -> BTreeMap<String, String> {
    let mut ties = BTreeMap::new();
    for (alias, values) in tensors.iter().filter(|(_, values)| values.shape.len() == 2) {
        let is_head = HEADS.iter().any(|ending| alias.ends_with(ending));
        if !(is_head || alias.ends_with("embed_tokens.weight")) || !values.is_varied() {
            continue;
        }
        let equals =
            || tensors.iter().filter(|&(name, theirs)| name != alias && theirs == values).map(|(name, _)| name);
        let is_embedding = |name: &&String| {
            EMBEDDINGS.iter().any(|part| name.contains(part)) && !HEADS.iter().any(|ending| name.ends_with(ending))
        };
        let shared = equals().find(|name| name.ends_with("shared.weight"));
        if let Some(name) = shared.or_else(|| equals().find(is_embedding).filter(|_| is_head)) {
            ties.insert(alias.clone(), name.clone());
        }
    }
    ties
}
