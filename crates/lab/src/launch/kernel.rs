//! Figures that Linux keeps about processes and the machine. One that cannot be read is `None`.

use std::fs;
use std::path::Path;
use std::time::Duration;

use nix::sched::sched_getaffinity;
use nix::time::{clock_getcpuclockid, clock_gettime};
use nix::unistd::Pid;

/// The number that a file begins with.
pub(super) fn number(path: &str) -> Option<u64> {
    fs::read_to_string(path).ok()?.split_whitespace().next()?.parse().ok()
}

/// The value of a line such as `MemAvailable: 12 kB`.
fn field_bytes(path: &str, field: &str) -> Option<u64> {
    let text = fs::read_to_string(path).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix(field))?;
    Some(1024 * value.split_whitespace().next()?.parse::<u64>().ok()?)
}

pub(super) fn memory_bytes() -> Option<u64> {
    field_bytes("/proc/meminfo", "MemTotal:")
}

pub(super) fn available_memory_bytes() -> Option<u64> {
    field_bytes("/proc/meminfo", "MemAvailable:")
}

/// The most that a living process has had in memory.
pub(super) fn peak_rss_bytes(pid: Pid) -> Option<u64> {
    field_bytes(&format!("/proc/{pid}/status"), "VmHWM:")
}

/// What a living process has in memory now.
pub(super) fn rss_bytes(pid: Pid) -> Option<u64> {
    field_bytes(&format!("/proc/{pid}/status"), "VmRSS:")
}

pub(super) fn open_files(pid: Pid) -> Option<u64> {
    Some(fs::read_dir(format!("/proc/{pid}/fd")).ok()?.count() as u64)
}

/// The time that all of a process's threads have run.
pub(super) fn cpu_time(pid: Pid) -> Option<Duration> {
    Some(clock_gettime(clock_getcpuclockid(pid).ok()?).ok()?.into())
}

/// The name of the thread that has this folder in /proc, and the letter of its state.
pub(super) fn thread_state(folder: &Path) -> Option<(String, char)> {
    let text = fs::read_to_string(folder.join("stat")).ok()?;
    let (name, rest) = text.split_once('(')?.1.rsplit_once(") ")?;
    Some((name.into(), rest.chars().next()?))
}

/// How long that thread has run, and how long it has waited for a core.
pub(super) fn thread_times(folder: &Path) -> Option<[Duration; 2]> {
    let text = fs::read_to_string(folder.join("schedstat")).ok()?;
    let mut times = text.split_whitespace().map(|ns| ns.parse().ok().map(Duration::from_nanos));
    Some([times.next()??, times.next()??])
}

/// Clock ticks of the cores that this process may use, by whoever used them.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CoreTicks {
    pub busy: u64,
    pub all: u64,
}

pub(super) fn core_ticks() -> Option<CoreTicks> {
    let (allowed, mut ticks) = (sched_getaffinity(Pid::this()).ok()?, CoreTicks::default());
    for line in fs::read_to_string("/proc/stat").ok()?.lines() {
        let mut words = line.split_whitespace();
        let core = words.next().and_then(|name| name.strip_prefix("cpu")?.parse().ok());
        if core.is_some_and(|core| allowed.is_set(core) == Ok(true)) {
            // User, nice, system, idle, waiting for the disk, hard and soft interrupts, stolen by the hypervisor.
            let columns: Vec<u64> = words.take(8).filter_map(|word| word.parse().ok()).collect();
            let all: u64 = columns.iter().sum();
            ticks.all += all;
            ticks.busy += all - columns.get(3..5)?.iter().sum::<u64>();
        }
    }
    Some(ticks)
}

/// How long, since the boot, at least one task has waited for `resource`: "cpu", "memory" or "io".
pub(super) fn pressure(resource: &str) -> Option<Duration> {
    let text = fs::read_to_string(format!("/proc/pressure/{resource}")).ok()?;
    Some(Duration::from_micros(text.lines().next()?.rsplit_once("total=")?.1.parse().ok()?))
}
