//! `swarmstep lab run`.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use swarmstep_lab::hosts::{Plan, Terms};
use swarmstep_lab::launch::{self, Finished, KernelLinks, Program, Setting, Share};

use super::source::Source;
use crate::Failure;

/// Below the ports that Linux gives to outgoing connections, with room for thousands of peers.
const FIRST_PORT: u16 = 10_000;

#[derive(Args)]
pub struct Run {
    #[command(flatten)]
    source: Source,
    /// Where to write: a folder that is new, empty, or holds an earlier run, which is replaced
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The port that the peers listen on, each at a loopback address of its own [default: any free one]. With --hosts,
    /// the first of one port for each enrolled peer [default: 10000]
    #[arg(long)]
    port: Option<u16>,
    /// Put each peer behind the kernel's own NAT and queues, in network namespaces, and emulate nothing. Needs root
    // Gains real headers, queues and NATs, which made epochs 4 to 9% slower than emulated links do. Off because it
    // needs root. Turn it on after changing the transport, or to check a figure. See journal/kernel-links.md.
    #[arg(long)]
    kernel_links: bool,
    /// On the kernel's links, give every class this `loss_percent`
    #[arg(long, value_name = "P", requires = "kernel_links")]
    loss_percent: Option<f64>,
    /// On the kernel's links, let peers choose BBR, as root may. Most volunteers have only Cubic
    // At 1% loss and 1085dbe, BBR gave 93 epochs an hour on a busy machine and Cubic none; Cubic has trained since
    // 1f3d4dd. Off because Linux grants BBR only to root, or where an administrator allows it. Turn it on to measure
    // such peers. See journal/kernel-links.md.
    #[arg(long, requires = "kernel_links")]
    allow_bbr: bool,
    /// Have each peer record its use of processor, link and disk five times a second, for `lab time`
    // Shows what machines were busy with. Off because it makes the record several times as large, and costs each peer
    // some processor time. Turn it on before you choose what to speed up. See journal/where-the-time-goes.md.
    #[arg(long, conflicts_with = "kernel_links")]
    usage: bool,
    #[command(flatten)]
    many: ManyHosts,
}

#[derive(Args)]
#[command(next_help_heading = "On many hosts")]
struct ManyHosts {
    /// The names or IPv4 addresses of all hosts, in the same order on each. This one plays only its share
    #[arg(long, value_name = "A,B,..", value_delimiter = ',', requires_all = ["place", "start_at"])]
    #[arg(conflicts_with = "kernel_links")]
    hosts: Vec<String>,
    /// This host's place in that list, from 0
    #[arg(long, value_name = "N", requires = "hosts")]
    place: Option<usize>,
    /// When all hosts launch their peers. The same command with the same time resumes a host's share
    #[arg(long, value_name = "UNIX_S", requires = "hosts")]
    start_at: Option<u64>,
    /// How long after that the scenario's clock starts: about as long as the first epoch takes
    #[arg(long, value_name = "S", default_value_t = 60, requires = "hosts")]
    lead_s: u32,
    /// Where the peers' disks and logs are [default: disks, in the folder of --out]
    #[arg(long, value_name = "DIR", requires = "hosts")]
    disks: Option<PathBuf>,
    /// The longest real round trip between hosts, for which sockets' buffers are sized
    #[arg(long, value_name = "MS", default_value_t = 5, requires = "hosts")]
    round_trip_ms: u16,
}

impl Run {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        // This goes on naming the running program even if a rebuild replaces its file in mid-run.
        let path = PathBuf::from(format!("/proc/{}/exe", std::process::id()));
        let program = Program { path: &path, notes_usage: self.usage };
        if let Some((place, start_at_s)) = self.many.place.zip(self.many.start_at) {
            return self.play_share(program, place, start_at_s);
        }
        let links = KernelLinks { loss_percent: self.loss_percent, allow_bbr: self.allow_bbr };
        let kernel_links = self.kernel_links.then_some(links);
        let setting = Setting { program, out: &self.out, port: self.port, kernel_links };
        let finished = launch::run(&self.source.load()?, setting)?;
        // The exit code is the run's verdict, whether or not anybody still reads the output.
        let _ = self.summarise(&finished);
        Ok(super::exit_code([&finished.report]))
    }

    fn play_share(self, program: Program, place: usize, start_at_s: u64) -> Result<ExitCode, Failure> {
        let ManyHosts { hosts, lead_s, disks, round_trip_ms, .. } = self.many;
        let plan = Plan::new(Terms { scenario: self.source.load()?, hosts, start_at_s, lead_s })?;
        let (disks, first_port) = (disks.unwrap_or_else(|| self.out.join("disks")), self.port.unwrap_or(FIRST_PORT));
        let share = Share { program, place, out: &self.out, disks: &disks, first_port, round_trip_ms };
        let crashes = launch::run_share(&plan, share)?;
        let out = self.out.display();
        let _ = writeln!(io::stdout(), "\nThis host's share is played, with {crashes} crashes. Its log is in {out}");
        Ok(if crashes == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    fn summarise(&self, Finished { report, checkpoint, overrun_packets }: &Finished) -> io::Result<()> {
        let mut output = io::stdout().lock();
        writeln!(output, "\n{report}\n")?;
        if *overrun_packets > 0 {
            writeln!(output, "The machine was too busy to carry {overrun_packets} packets, which no link lost")?;
        }
        writeln!(output, "The report, the plots, the record and each peer's log are in {}", self.out.display())?;
        if let Some((epoch, file)) = checkpoint {
            writeln!(output, "The checkpoint saved at epoch {epoch} is {}", file.display())?;
        }
        Ok(())
    }
}
