//! The allocator's settings. The measurements are in journal/transport.md and journal/simulator-speed.md.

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

/// Starts this program again with huge pages and a deep cache of free blocks for each thread, unless it has such
/// settings already. glibc reads them only at a start. It returns if that cannot be done, which costs only speed.
///
/// The simulator goes through gigabytes of small values over and over, and frees most on another thread than made them.
pub fn restart_for_simulating() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    if let (None, Ok(program)) = (std::env::var_os("GLIBC_TUNABLES"), std::env::current_exe()) {
        use std::os::unix::process::CommandExt;
        let _ = std::process::Command::new(program)
            .args(std::env::args_os().skip(1))
            .env("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1:glibc.malloc.tcache_count=1000")
            .exec();
    }
}
