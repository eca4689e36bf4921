//! Compiles a plain loop for the widest vectors that the CPU has. The default on x86 has only four lanes.

use fearless_simd::{Level, dispatch};

/// Runs `work`, of which all that is inlined may use those vectors. Its operations and their order stay as written.
#[inline(always)]
pub fn with_widest_vectors<T>(work: impl FnOnce() -> T) -> T {
    dispatch!(Level::new(), _simd => work())
}
