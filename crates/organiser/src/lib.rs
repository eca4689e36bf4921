//! The two ends of a run: making it from a short TOML file and the first weights, and taking its model out again.

mod recipe;

pub use recipe::{Flaw, Recipe, RecipeError};
