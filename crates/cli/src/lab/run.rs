//! `swarmstep lab run`.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use swarmstep_lab::launch::{self, Finished, Setting};

use super::source::Source;
use crate::Failure;

#[derive(Args)]
pub struct Run {
    #[command(flatten)]
    source: Source,
    /// Where to write: a folder that is new, empty, or holds an earlier run, which is replaced
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The port that the peers listen on, each at a loopback address of its own [default: any free one]
    #[arg(long)]
    port: Option<u16>,
    /// Put each peer behind the kernel's own NAT and queues, in network namespaces, and emulate nothing. Needs root
    #[arg(long)]
    kernel_links: bool,
}

impl Run {
    pub fn execute(self, program: Option<PathBuf>) -> Result<ExitCode, Failure> {
        // This goes on naming the running program even if a rebuild replaces its file in mid-run.
        let program = program.unwrap_or_else(|| format!("/proc/{}/exe", std::process::id()).into());
        let setting = Setting { program: &program, out: &self.out, port: self.port, kernel_links: self.kernel_links };
        let finished = launch::run(&self.source.load()?, setting)?;
        // The exit code is the run's verdict, whether or not anybody still reads the output.
        let _ = self.summarise(&finished);
        Ok(if finished.report.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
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
