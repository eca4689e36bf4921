//! `swarmstep lab time`.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use swarmstep_lab::sim::say;
use swarmstep_lab::time_table::TimeTable;

use crate::Failure;

#[derive(Args)]
pub struct Time {
    /// The folder of a real or simulated run. Only its record.jsonl is read
    dir: PathBuf,
}

impl Time {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let Some(table) = TimeTable::of(&super::read_record(&self.dir)?) else {
            say(format_args!("There is nothing to time: fewer than two epochs closed."));
            return Ok(ExitCode::FAILURE);
        };
        say(format_args!("{}", table.to_string().trim_end()));
        Ok(ExitCode::SUCCESS)
    }
}
