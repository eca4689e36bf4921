//! Says beforehand whether the machine has room for a scenario.

use std::path::Path;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::statvfs::statvfs;
use swarmstep_protocol::PeerKey;

use super::kernel;
use crate::scenario::{Deed, PaddingOptimizer, Scenario};
use crate::standin::StandIn;

/// A peer's process, without its tensors.
const PROCESS_MB: f64 = 10.0;
const THREADS_PER_PEER: f64 = 9.0;
/// The launcher holds two pipes and a handle for each peer, and a peer may be connected to every other.
const DESCRIPTORS_PER_PEER: f64 = 3.0;
const DESCRIPTORS_SPARE: f64 = 64.0;
/// A few holders each keep a few checkpoints.
const HOLDERS: f64 = 4.0;
const CHECKPOINTS_EACH: f64 = 3.0;

/// The machine has too little of something.
#[derive(Debug, thiserror::Error)]
#[error("this scenario needs about {needed} {what}, and this machine has {available} to give")]
pub struct Shortage {
    what: &'static str,
    needed: u64,
    available: u64,
}

/// Raises this process's soft limits, which its peers inherit, and compares what there is with a low estimate of
/// what is needed: a scenario that is refused could not have run.
pub(super) fn check(scenario: &Scenario, out: &Path, hosts: usize) -> Result<(), Shortage> {
    let all_peers = peak_online(scenario);
    let peers = all_peers / hosts as f64;
    let gradient_mb = scenario.run.padding_mb;
    let state_mb = gradient_mb * if scenario.run.padding_optimizer == PaddingOptimizer::AdamW { 3.0 } else { 1.0 };
    let keeps_one_state = StandIn::of(scenario).charter(&scenario.run, &[], PeerKey([0; 32])).is_large();
    let tensors_mb = if keeps_one_state { state_mb } else { 2.0 * state_mb + gradient_mb };
    let holders = (HOLDERS / hosts as f64).max(1.0).min(peers);
    let stored_states = holders * CHECKPOINTS_EACH + quitters(scenario) / hosts as f64;

    let memory_limits = ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"];
    let memory_bytes = memory_limits.into_iter().filter_map(kernel::number).chain(kernel::available_memory_bytes());
    let thread_limits = ["/proc/sys/kernel/pid_max", "/proc/sys/kernel/threads-max", "/sys/fs/cgroup/pids.max"];
    let threads = thread_limits.into_iter().filter_map(kernel::number).chain(raise(Resource::RLIMIT_NPROC));
    let megabytes = |bytes: Option<u64>| bytes.map(|bytes| bytes / 1_000_000);

    let needs = [
        ("MB of memory", peers * (PROCESS_MB + tensors_mb), megabytes(memory_bytes.min())),
        (
            "file descriptors (ulimit -n)",
            (peers * DESCRIPTORS_PER_PEER).max(all_peers) + DESCRIPTORS_SPARE,
            raise(Resource::RLIMIT_NOFILE),
        ),
        ("process ids (ulimit -u)", peers * THREADS_PER_PEER, threads.min()),
        ("MB of disk", stored_states * state_mb, megabytes(free_disk_bytes(out))),
    ];
    for (what, needed, available) in needs {
        if let Some(available) = available.filter(|available| *available < needed as u64) {
            return Err(Shortage { what, needed: needed as u64, available });
        }
    }
    Ok(())
}

/// Those online at the start, and those who join them for good.
fn peak_online(scenario: &Scenario) -> f64 {
    let starters: usize = scenario.classes.iter().map(|class| class.count).sum();
    let spares: usize = scenario.classes.iter().map(|class| class.spare).sum();
    let joins = scenario.events.iter().filter(|event| event.deed == Deed::Join);
    let joiners = joins.map(|event| event.share.map_or(event.count.unwrap_or(1) as f64, |share| share * spares as f64));
    starters as f64 + joiners.sum::<f64>().min(spares as f64)
}

/// How many peers are expected to end a stay by quitting, which leaves a state on the disk.
fn quitters(scenario: &Scenario) -> f64 {
    let of_class = scenario.classes.iter().filter_map(|class| {
        let stays = class.count as f64 * scenario.duration_s / class.stay_s?;
        let exits = class.exits;
        Some((stays * exits.quit / (exits.quit + exits.kill + exits.sleep)).min((class.count + class.spare) as f64))
    });
    of_class.sum()
}

/// The soft limit, after raising it as far as is allowed.
fn raise(resource: Resource) -> Option<u64> {
    let (soft, hard) = getrlimit(resource).ok()?;
    Some(if setrlimit(resource, hard, hard).is_ok() { hard } else { soft })
}

fn free_disk_bytes(out: &Path) -> Option<u64> {
    let disk = std::path::absolute(out).ok()?.ancestors().find_map(|path| statvfs(path).ok())?;
    Some(disk.blocks_available() * disk.fragment_size())
}
