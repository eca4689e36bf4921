//! A peer's own measure of what it uses, several times a second.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs;
use std::time::Duration;

use nix::unistd::Pid;

use super::kernel;
use crate::record::Usage;

pub(super) const USAGE_EVERY: Duration = Duration::from_millis(200);

/// The names of the node's threads that wait for the disk whenever they do not run or sleep.
const DISK_THREADS: [&str; 5] = ["disk", "mark", "votes", "updates", "shelf"];
/// How the names of the node's threads for the protocol and the sockets begin.
const NETWORK_THREADS: &str = "network";

/// Turns the kernel's and the node's totals into what was used since the last reading.
#[derive(Default)]
pub(super) struct UsageMeter {
    /// Each of the network's threads' time on a core, and in the queue for one.
    threads: HashMap<OsString, [Duration; 2]>,
    cpu: Duration,
    sent_bytes: u64,
    received_bytes: u64,
}

impl UsageMeter {
    pub(super) fn read(&mut self, sent_bytes: u64, received_bytes: u64) -> Usage {
        let (mut network, mut queued, mut on_disk) = (Duration::ZERO, Duration::ZERO, false);
        for thread in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
            let Some((name, state)) = kernel::thread_state(&thread.path()) else { continue };
            on_disk |= DISK_THREADS.contains(&&*name) && state != 'S';
            if name.starts_with(NETWORK_THREADS)
                && let Some(times) = kernel::thread_times(&thread.path())
            {
                let before = self.threads.insert(thread.file_name(), times).unwrap_or_default();
                network += times[0].saturating_sub(before[0]);
                queued += times[1].saturating_sub(before[1]);
            }
        }
        let cpu = kernel::cpu_time(Pid::this()).unwrap_or(self.cpu);
        let all = cpu.saturating_sub(std::mem::replace(&mut self.cpu, cpu));
        // Rounding the totals, and not their differences, loses nothing over time.
        let kb_since = |before: &mut u64, now: u64| now / 1000 - std::mem::replace(before, now) / 1000;
        let ms = |time: Duration| (time.as_secs_f64() * 1e3).round() as u64;
        Usage {
            arithmetic_ms: ms(all.saturating_sub(network)),
            network_ms: ms(network),
            queued_ms: ms(queued),
            sent_kb: kb_since(&mut self.sent_bytes, sent_bytes),
            received_kb: kb_since(&mut self.received_bytes, received_bytes),
            on_disk,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use nix::time::{ClockId, clock_gettime};

    use super::*;

    #[test]
    fn the_networks_time_is_told_from_the_rest_and_counted_once() {
        let ((spun, has_spun), (end, is_ended)) = (mpsc::channel(), mpsc::channel::<()>());
        let spin = move || {
            let ran = || Duration::from(clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).unwrap());
            while ran() < Duration::from_millis(100) {}
            spun.send(()).unwrap();
            let _ = is_ended.recv();
        };
        std::thread::Builder::new().name("network-2".into()).spawn(spin).unwrap();
        has_spun.recv().unwrap();
        let mut meter = UsageMeter::default();
        let (first, second) = (meter.read(1500, 0), meter.read(3000, 7000));
        drop(end);
        assert!(first.network_ms >= 80 && second.network_ms < 20, "{first:?}, then {second:?}");
        assert_eq!((first.sent_kb, second.sent_kb, second.received_kb), (1, 2, 7));
    }
}
