//! What is to be measured, and the launch of its two processes.

use std::path::PathBuf;
use std::process::Command;

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use serde::Deserialize;
use swarmstep_lab::link::Table;
use swarmstep_lab::scenario::Link;
use swarmstep_tensor::Format;

pub const FORMAT: Format = Format::Int8;
/// The owner's latency, and a member's, in ms.
pub const LATENCIES_MS: [f64; 2] = [10.0, 25.0];

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    pub members: u8,
    /// What the owner's link carries.
    pub up_mbit: u32,
    pub down_mbit: u32,
    /// The owner has the system's own sockets, and not an emulated link. Members' packets then reach it one by one, as
    /// from a home, unless they are `servers`.
    pub kernel: bool,
    pub servers: bool,
    /// Each takes about a byte.
    pub chunk_values: usize,
    /// The owner keeps chunks until it has this much, and then frees them all, as a round does.
    pub round_mb: usize,
    pub warm_up_s: u64,
    pub seconds: u64,
    /// A third of the cores, if it is 0.
    pub owner_cores: usize,
    /// These are set by the launch.
    pub role: Option<String>,
    pub table: Option<PathBuf>,
    pub port: u16,
}

impl Default for Load {
    fn default() -> Self {
        Self {
            members: 48,
            up_mbit: 300,
            down_mbit: 500,
            kernel: false,
            servers: false,
            chunk_values: 33 << 10,
            round_mb: 200,
            warm_up_s: 5,
            seconds: 8,
            owner_cores: 0,
            role: None,
            table: None,
            port: 0,
        }
    }
}

impl Load {
    pub fn of_arguments() -> Self {
        toml::from_str(&Vec::from_iter(std::env::args().skip(1)).join("\n")).unwrap_or_else(|error| panic!("{error}"))
    }

    pub fn chunk_bytes(&self) -> usize {
        FORMAT.bytes(self.chunk_values)
    }

    /// A member's share of the owner's downlink.
    pub fn member_mbit(&self) -> f64 {
        f64::from(self.down_mbit) / f64::from(self.members)
    }

    pub fn launch(&self) {
        let table = Table::create(usize::from(self.members) + 1).unwrap();
        let link = |up_mbit, down_mbit, latency_ms| Link { up_mbit, down_mbit, latency_ms, loss_percent: 0.0 };
        table.rows().iter().for_each(|row| row.set_link(link(Some(self.member_mbit()), None, LATENCIES_MS[1])));
        table.rows()[0].set_link(link(Some(self.up_mbit.into()), Some(self.down_mbit.into()), LATENCIES_MS[0]));
        table.rows()[0].set_dialable(true);

        // Below those that the system gives to diallers.
        let port = 12_000 + std::process::id() % 8000;
        let allowed = sched_getaffinity(Pid::from_raw(0)).unwrap();
        let cores = Vec::from_iter((0..CpuSet::count()).filter(|core| allowed.is_set(*core).unwrap()));
        assert!(cores.len() > self.owner_cores.max(1), "the members need a core of their own");
        let (owners, members) =
            cores.split_at(if self.owner_cores > 0 { self.owner_cores } else { cores.len().div_ceil(3) });
        let start = |role: &str, cores: &[usize]| {
            let mut set = CpuSet::new();
            cores.iter().for_each(|core| set.set(*core).unwrap());
            sched_setaffinity(Pid::from_raw(0), &set).unwrap();
            let mut command = Command::new(std::env::current_exe().unwrap());
            command.args(std::env::args().skip(1));
            command.args([
                format!("role='{role}'"),
                format!("table='{}'", table.path().display()),
                format!("port={port}"),
            ]);
            // As the `swarmstep` command has it.
            command.envs((role == "owner").then_some(("MALLOC_ARENA_MAX", "1"))).spawn().unwrap()
        };
        for mut child in [start("owner", owners), start("members", members)] {
            assert!(child.wait().unwrap().success());
        }
    }
}
