//! Whole nodes in one process, on loopback, with a toy trainer.

mod caps;
mod joining;
mod refusals;
mod status;
mod toy;
mod training;
