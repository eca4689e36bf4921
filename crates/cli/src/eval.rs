//! `swarmstep eval`: a checkpoint's loss on held-out shards, which python/swarmstep/jobs/evaluation.py works out.

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::Args;
use serde_json::json;
use swarmstep_protocol::Charter;

use crate::export::source::Source;
use crate::{Failure, in_python};

#[derive(Args)]
pub struct Command {
    /// Files that `export` has written, in place of a checkpoint that is fetched
    #[arg(conflicts_with_all = ["epoch", "seal", "newest"])]
    files: Vec<PathBuf>,
    /// Shards of text that the run does not train on
    #[arg(long, value_name = "DIR")]
    held_out: PathBuf,
    /// Take only so many of their rows. `train --held-out` takes 256 [default: all]
    #[arg(long, value_name = "COUNT")]
    rows: Option<NonZero<u64>>,
    /// Such as cpu or cuda:1 [default: the best that there is]
    #[arg(long)]
    device: Option<String>,
    #[command(flatten)]
    source: Source,
}

impl Command {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let python = in_python::module("evaluation")?;
        let request = |charter: &Charter, files: &[&Path]| {
            json!({
                "job": charter.clauses.job,
                "run": charter.id().to_string(),
                "files": Vec::from_iter(files.iter().map(|it| it.to_string_lossy())),
                "held_out": self.held_out.to_string_lossy(),
                "folder": self.source.peers_folder().as_ref().map(|it| it.to_string_lossy()),
                "rows": self.rows,
                "device": self.device,
            })
        };
        if self.files.is_empty() {
            let check = |charter: &Charter| python("evaluate", &request(charter, &[]));
            let (fetched, file) = self.source.fetch_into(&std::env::temp_dir(), check)?;
            self.source.describe("Evaluating".into(), &fetched);
            python("evaluate", &request(&fetched.charter, &[&file]))?;
        } else {
            let files = Vec::from_iter(self.files.iter().map(PathBuf::as_path));
            python("evaluate", &request(&self.source.charter()?, &files))?;
        }
        Ok(ExitCode::SUCCESS)
    }
}
