//! Plays scenarios on real or simulated peers, and checks the record against the promises.

pub mod check;
pub mod dht;
pub mod director;
pub mod folder;
pub mod fuzz;
mod home_router;
#[cfg(target_os = "linux")]
pub mod hosts;
#[cfg(target_os = "linux")]
pub mod launch;
#[cfg(target_os = "linux")]
pub mod link;
#[cfg(target_os = "linux")]
pub mod netns;
pub mod plot;
pub mod recompute;
pub mod record;
pub mod report;
pub mod scenario;
pub mod sim;
pub mod standin;
pub mod time_table;
