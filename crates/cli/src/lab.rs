//! The `swarmstep lab` commands.

mod fuzz;
#[cfg(target_os = "linux")]
mod merge;
mod plot;
#[cfg(target_os = "linux")]
mod run;
mod sim;
mod source;
mod sweep;
mod time;
mod tracing;

use std::fs::File;
use std::io::BufReader;
use std::path::Path;
use std::process::ExitCode;

use clap::Subcommand;
use swarmstep_lab::folder::FolderError;
use swarmstep_lab::record::{self, Line};
use swarmstep_lab::report::Report;
use swarmstep_lab::sim::say;

use crate::Failure;

#[derive(Subcommand)]
pub enum Command {
    /// Play a scenario on real processes, one for each peer, over emulated links
    #[cfg(target_os = "linux")]
    Run(run::Run),
    /// Merge the logs of a `lab run` on many hosts into one record, check it, and report
    #[cfg(target_os = "linux")]
    Merge(merge::Merge),
    /// Be one peer of `lab run`, which says the rest on standard input
    #[cfg(target_os = "linux")]
    #[command(hide = true)]
    Peer {
        /// Only there to show in a list of processes
        name: String,
    },
    /// Say whether a scenario is well formed, and print it with every default filled in
    Show(source::Source),
    /// Play a scenario on simulated peers, in virtual time
    Sim(sim::Sim),
    /// Simulate a scenario at many sizes, and draw how epochs and a peer's load grow
    Sweep(sweep::Sweep),
    /// Simulate swarms and storms of faults drawn from seeds, and demand that each recovers
    Fuzz(fuzz::Fuzz),
    /// Draw where a run's time and memory went, as SVG files beside its record
    Plot(plot::Plot),
    /// Print when a run's machines finished each step of an epoch, what they did until then, and who was last
    Time(time::Time),
}

impl Command {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        // The simulator's threads would only queue for one pool.
        match self {
            Self::Fuzz(_) | Self::Sim(_) | Self::Sweep(_) => restart_for_simulating(),
            _ => swarmstep::share_one_pool(),
        }
        match self {
            #[cfg(target_os = "linux")]
            Self::Run(run) => run.execute(),
            #[cfg(target_os = "linux")]
            Self::Peer { .. } => Ok(swarmstep_lab::launch::peer().map(|()| ExitCode::SUCCESS)?),
            #[cfg(target_os = "linux")]
            Self::Merge(merge) => merge.execute(),
            Self::Sim(sim) => sim.execute(),
            Self::Sweep(sweep) => sweep.execute(),
            Self::Fuzz(fuzz) => fuzz.execute(),
            Self::Plot(plot) => plot.execute(),
            Self::Time(time) => time.execute(),
            Self::Show(source) => {
                say(format_args!("{}", source.load()?.to_toml().trim_end()));
                Ok(ExitCode::SUCCESS)
            }
        }
    }
}

/// The record in a run's folder.
fn read_record(dir: &Path) -> Result<Vec<Line>, Failure> {
    let path = dir.join("record.jsonl");
    let file = File::open(&path).map_err(|error| FolderError::Unusable(path, error))?;
    Ok(record::read(BufReader::new(file))?)
}

/// The exit code where promises were broken, but only by open bugs.
const FAILED_AS_EXPECTED: u8 = 3;

/// By the worst of these runs.
fn exit_code<'a>(reports: impl IntoIterator<Item = &'a Report>) -> ExitCode {
    let failed = Vec::from_iter(reports.into_iter().filter(|report| !report.passed()));
    match failed.iter().all(|report| report.is_as_expected()) {
        true if failed.is_empty() => ExitCode::SUCCESS,
        true => ExitCode::from(FAILED_AS_EXPECTED),
        false => ExitCode::FAILURE,
    }
}

/// Starts this program again with huge pages and a deep cache of free blocks for each thread, unless it has such
/// settings already. glibc reads them only at a start. It returns if that cannot be done, which costs only speed.
///
/// The simulator goes through gigabytes of small values over and over, and frees most on another thread than made them.
/// See journal/simulator-speed.md.
fn restart_for_simulating() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    if let (None, Ok(program)) = (std::env::var_os("GLIBC_TUNABLES"), std::env::current_exe()) {
        use std::os::unix::process::CommandExt;
        let _ = std::process::Command::new(program)
            .args(std::env::args_os().skip(1))
            .env("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1:glibc.malloc.tcache_count=1000")
            .exec();
    }
}
