//! Shows a peer's [`Status`](swarmstep_node::Status): in a terminal, on a page, and to Prometheus.
//!
//! A program that runs a peer for a person starts a [`Terminal`], and calls [`publish`] so that `swarmstep status` and
//! `swarmstep dashboard` can [`find`] the peer from another process.

mod folder;
mod json;
mod metrics;
mod narrator;
mod public;
mod server;
mod stderr;
mod summary;
mod terminal;
mod words;

pub use folder::{NoPeer, Published, find, publish};
pub use json::json_with_texts;
pub use public::public_page;
pub use server::Server;
pub use stderr::AboveBar;
pub use summary::Summary;
pub use terminal::{Style, Terminal};
