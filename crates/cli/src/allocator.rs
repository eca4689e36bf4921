//! The allocator's settings. The measurements are in journal/transport.md.

/// The Python package links this crate, and so has it too.
#[global_allocator]
static ALLOCATOR: swarmstep_node::Allocator = swarmstep_node::Allocator;

/// Makes all threads allocate from one pool. Call it before any thread is started.
///
/// glibc gives each thread a pool of its own. A peer's chunks are made on one thread and freed on another, so each
/// pool would grow to its own peak and keep it.
pub fn share_one_pool() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code, reason = "glibc's settings have no safe wrapper")]
    // SAFETY: `mallopt` takes two integers, and no other thread is allocating yet.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}
