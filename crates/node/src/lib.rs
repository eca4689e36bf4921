//! Drives the protocol with tokio, libp2p and the disk. [`Node`] is the front door.
//!
//! One thread runs the protocol and all connections. Whatever blocks (the trainer, sums and steps, the disk) has a
//! thread of its own and reports back.

pub mod audit;
mod caps;
mod clock;
mod config;
mod counters;
pub mod disk;
mod driver;
mod error;
mod keys;
mod net;
mod node;
mod observer;
pub mod status;
mod trainer;
pub mod transport;

pub use caps::MonthlyCap;
pub use config::Config;
pub use counters::Counters;
pub use error::{StartError, StopError};
pub use keys::Ed25519Verifier;
pub use node::{Handle, Node};
pub use observer::Observer;
pub use status::Status;
pub use swarmstep_protocol::{Computed, Loss};
pub use trainer::{Batch, Gradient, Trainer};
