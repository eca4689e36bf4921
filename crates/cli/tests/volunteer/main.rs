//! The volunteer's commands and caps, and the dashboard in a real browser, each on a running swarm.
#![cfg(target_os = "linux")]

mod browser;
mod credit;
mod dashboard;
mod disks;
mod join;
mod links;
mod program;
mod public_page;
mod swarm;
mod trouble;
mod unread;
