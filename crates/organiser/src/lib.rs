//! The two ends of a run: making it from a short TOML file and the first weights, and taking its model out again.

mod estimate;
mod export;
mod init;
mod recipe;

pub use estimate::{Estimate, codec_for, memory_bytes};
pub use export::{Destination, ExportError, Occupant};
pub use init::{Founded, InitError, init};
pub use recipe::{Flaw, Recipe, RecipeError};
