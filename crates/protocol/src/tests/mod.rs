//! Tests of the protocol's pure parts, a file for each.

mod addresses;
mod amendments;
mod ancestry;
mod bitmap;
mod clipping;
mod contribution;
mod durations;
mod formats;
mod hubs;
mod layers;
mod layout;
mod leases;
mod lineage;
mod packed;
mod placement;
mod plan;
mod progress;
mod reference;
mod roster;
mod schedule;
mod seal;
mod training;
mod weight;
