//! Measures what an owner's network costs, and the most that it carries, through all of a node's stack.
//!
//! `cargo run --release --example owner_costs -- [KEY=VALUE ...]`, with the keys of [`load::Load`]. The owner is one
//! process, on the first third of the cores, and its members are the threads of another, on the rest. Each member sends
//! it chunks and is sent chunks, under windows like the protocol's, and times the answers to its heartbeats.

#[cfg(target_os = "linux")]
mod home;
#[cfg(target_os = "linux")]
mod load;
#[cfg(target_os = "linux")]
mod peers;

#[global_allocator]
static ALLOCATOR: swarmstep_node::Allocator = swarmstep_node::Allocator;

#[cfg(target_os = "linux")]
fn main() {
    use tracing_subscriber::prelude::*;
    let wanted = std::env::var("RUST_LOG").ok().and_then(|it| it.parse::<tracing_subscriber::filter::Targets>().ok());
    tracing_subscriber::registry()
        .with(tracing_subscriber::fmt::layer().with_thread_ids(true))
        .with(wanted.unwrap_or_default())
        .init();
    let load = load::Load::of_arguments();
    match (load.role.as_deref(), &load.table) {
        (Some("owner"), Some(table)) => peers::owner(&load, table),
        (Some("members"), Some(table)) => peers::members(&load, table),
        _ => load.launch(),
    }
}

#[cfg(not(target_os = "linux"))]
fn main() {}
