//! A small internet of network namespaces, with the kernel's own NATs and queues, on which any program can be run.
//!
//! Nothing in it has a route to the machine's own network or a name in its file system, and all of it goes when the
//! process that made it ends, however that ends.

mod delay;
mod internet;
mod namespace;
mod router;

pub use internet::Internet;
pub use namespace::Host;
pub use router::{Nat, Router};
