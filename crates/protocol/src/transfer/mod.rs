//! Moving chunks: pacing the uplink, and fetching states and updates from whoever has them.

mod blob;
mod busy_owner;
mod capacity;
mod catch_up_quota;
mod catch_up_share;
mod download;
mod exchange;
mod intake;
mod parallelism;
mod priority;
mod speed;
#[cfg(test)]
mod tests;
mod uplink;
mod uploads;

pub use download::Download;
pub(crate) use exchange::Exchange;
pub(crate) use priority::Claim;
pub(crate) use uplink::Uplink;
