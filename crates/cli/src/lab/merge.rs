//! `swarmstep lab merge`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::Args;
use swarmstep_lab::hosts;
use swarmstep_lab::sim::say;

use crate::Failure;

#[derive(Args)]
pub struct Merge {
    /// The folders that the hosts wrote to, or folders that hold those. Of several copies of a log, the longest counts
    #[arg(value_name = "DIR", required = true)]
    folders: Vec<PathBuf>,
    /// Where to write: a folder that is new, empty, or holds an earlier run, which is replaced
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// What was done to hosts from outside: lines of UNIX_S PLACES KIND, such as `1800000000 0-24,30 cut`
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// Recompute the updates, from the first on, until this many seconds have passed
    #[arg(long, value_name = "S", default_value_t = 30)]
    recompute_s: u64,
}

impl Merge {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let faults = self.faults.as_deref().map(hosts::read_faults).transpose()?.unwrap_or_default();
        let report = hosts::merge(&self.folders, &faults, Duration::from_secs(self.recompute_s), &self.out)?;
        say(format_args!("{report}\n\nThe report, the plots and the record are in {}", self.out.display()));
        Ok(super::exit_code([&report]))
    }
}
