//! The organiser's side of a run: making it from a short TOML file and the first weights, the [`office`] that keeps its key,
//! and taking its model out again.

mod choice;
mod estimate;
mod export;
mod group;
mod in_force;
mod init;
pub mod office;
mod recipe;
mod replaced_job;
mod trusted;
mod worth;

pub use choice::{
    ADAMW_FINE_TUNING_RATE, MAX_DAILY_WRITES, MOST_LOCAL_TRAINERS, checkpoint_interval, checkpoint_interval_of,
    codec_for, codecs_to_consider, local_steps_for, recommends_owners, with_owners,
};
pub use estimate::{Estimate, USUAL_OWNERS, Volunteers, inner_bytes, memory_bytes};
pub use export::{Destination, ExportError, Occupant};
pub use group::Group;
pub use init::{Founded, InitError, init};
pub use recipe::{Flaw, JobChecker, JobPreparer, Recipe, RecipeError, prepare_jobs_with};
pub use replaced_job::{Job, PartChecker, ReplaceError, check_job_parts_with};
pub use trusted::trusted_machines;
pub use worth::{Way, choose};
