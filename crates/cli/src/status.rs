//! `swarmstep status`: prints what a peer on this machine is doing, for people or as JSON.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use swarmstep_node::disk::default_folder;
use swarmstep_watch::Summary;

use crate::{Failure, print};

#[derive(Args)]
pub struct Command {
    /// The peer's folder [default: that of the only run that you have joined]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Print JSON, with the history of the epochs
    #[arg(long)]
    json: bool,
}

impl Command {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let status = swarmstep_watch::find(&self.dir.map_or_else(|| default_folder(None), Ok)?)?;
        let text = if self.json { serde_json::to_string_pretty(&status)? + "\n" } else { Summary(&status).to_string() };
        print(text)?;
        Ok(ExitCode::SUCCESS)
    }
}
