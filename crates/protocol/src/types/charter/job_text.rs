//! The text with which an amendment replaces part of a run's job.
//!
//! Every seal has all amendments, so those have only the text's hash. The peers pass the text on by itself.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use swarmstep_tensor::Hash;

/// A script, or the places that have a language model's shards. Only the organiser's tools and the Python package look into it.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JobText(pub Arc<str>);

impl JobText {
    /// Every peer keeps it, and it travels in one message.
    pub const MAX_BYTES: usize = 500_000;

    /// Its SHA-256, which the organiser and the volunteers can check against a file with their own tools.
    pub fn digest(&self) -> Hash {
        Hash(Sha256::digest(self.0.as_bytes()).into())
    }
}

impl fmt::Debug for JobText {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a text of {} bytes", self.0.len())
    }
}
