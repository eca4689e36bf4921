//! `garble`: true messages with a few values wrong. It works on their JSON, so it reaches fields that are yet to be added.

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use serde_json::{Value, json};
use swarmstep_protocol::Message;

/// Longer messages are seals, and are slow to take apart.
const MOST_BYTES: usize = 4096;

/// Changes up to three values in every other message.
pub fn garble(message: &mut Message, rng: &mut ChaCha8Rng) {
    if rng.random() || message.encoded_len() > MOST_BYTES {
        return;
    }
    for _ in 0..rng.random_range(1..=3) {
        let (mut json, mut leaves) = (json!(message), Vec::new());
        collect(&mut json, &mut leaves);
        if leaves.is_empty() {
            return;
        }
        let leaf = leaves.swap_remove(rng.random_range(0..leaves.len()));
        let near = leaf.as_u64().unwrap_or(1);
        let extremes = [0, 1, near.saturating_add(1), near.saturating_mul(30), 60_000, u32::MAX.into(), u64::MAX];
        *leaf = leaf.as_bool().map_or_else(|| json!(extremes.choose(rng)), |flag| json!(!flag));
        if let Ok(garbled) = Message::deserialize(&json) {
            *message = garbled;
        }
    }
}

/// The numbers and flags, but for the bytes of hashes and keys.
fn collect<'a>(value: &'a mut Value, leaves: &mut Vec<&'a mut Value>) {
    match value {
        Value::Array(items) => {
            let is_hash = items.len() == 32;
            items.iter_mut().filter(|_| !is_hash).for_each(|item| collect(item, leaves));
        }
        Value::Object(fields) => fields.values_mut().for_each(|field| collect(field, leaves)),
        Value::Bool(_) | Value::Number(_) => leaves.push(value),
        Value::Null | Value::String(_) => {}
    }
}
