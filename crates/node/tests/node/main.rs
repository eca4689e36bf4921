//! Whole nodes in one process, on loopback, with a toy trainer.

mod caps;
mod codecs;
mod joining;
mod reads;
mod refusals;
mod status;
#[cfg(target_os = "linux")]
mod syncs;
mod toy;
mod training;
