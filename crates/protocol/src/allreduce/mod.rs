//! The all-reduce, which sums an epoch's contributions at two levels: in each group, and then across the groups.
//!
//! Every peer is a [`member`] of a group, which has a [`group_leader`]. Those with work at the second level report to the
//! [`round_leader`], each as a [`delegate`]. Both sums are made alike: a [`feeder`] sends parts to each [`owner`], and
//! the leader directs them with a [`reducer`]. Where owners run the optimizer, those of the second level are
//! [`keeper`]s, and the [`placement`] of their shards lasts from round to round.

pub(crate) mod allowance;
pub(crate) mod cadence;
pub(crate) mod delegate;
pub(crate) mod eviction;
pub(crate) mod feeder;
pub(crate) mod follower;
pub(crate) mod group_leader;
pub(crate) mod keeper;
pub(crate) mod leading;
pub(crate) mod member;
#[cfg(test)]
mod model;
pub(crate) mod outliers;
pub(crate) mod owner;
pub(crate) mod past;
pub(crate) mod placement;
pub(crate) mod reducer;
pub(crate) mod round_leader;
