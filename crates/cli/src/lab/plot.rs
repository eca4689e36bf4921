//! `swarmstep lab plot`.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use swarmstep_lab::folder::FolderError;
use swarmstep_lab::plot;
use swarmstep_lab::sim::say;

use crate::Failure;

#[derive(Args)]
pub struct Plot {
    /// The folder of a real or simulated run. Only its record.jsonl is read
    dir: PathBuf,
}

impl Plot {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let lines = super::read_record(&self.dir)?;
        let written = plot::write(&self.dir, &lines).map_err(|error| FolderError::Unusable(self.dir, error))?;
        written.iter().for_each(|file| say(format_args!("{}", file.display())));
        if written.is_empty() {
            say(format_args!("There is nothing to draw: fewer than two epochs closed."));
        }
        Ok(ExitCode::from(u8::from(written.is_empty())))
    }
}
