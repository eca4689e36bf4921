//! What each fuzz target does with its bytes, and the real inputs that it starts from.
//!
//! The node's decoders are private to it, so their source files are compiled in here as they are.

pub mod codec;
pub mod disk;
pub mod files;
pub mod net;
pub mod protocol;
#[allow(dead_code)]
#[path = "../../crates/protocol/tests/hostile/swarm.rs"]
mod swarm;
pub mod trust;

/// Real inputs, each with the name of its target.
pub type Seeds = Vec<(&'static str, Vec<u8>)>;
