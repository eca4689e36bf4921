//! `swarmstep lab sim`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread::available_parallelism;
use std::time::Instant;

use clap::Args;
use swarmstep_lab::folder::{Folder, FolderError};
use swarmstep_lab::plot;
use swarmstep_lab::report::Report;
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Options, Played, Trace, say};

use super::source::Source;
use super::tracing::Tracing;
use crate::Failure;

/// More threads than this gain little. Their number does not change the result. `RAYON_NUM_THREADS` sets another.
const THREADS_MAX: usize = 8;

#[derive(Args)]
pub struct Sim {
    #[command(flatten)]
    source: Source,
    /// Where to write: a folder that is new, empty, or holds an earlier run, which is replaced
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    tracing: Tracing,
}

impl Sim {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let report = simulate(&self.source.load()?, &self.out, self.tracing.trace())?;
        Ok(super::exit_code([&report]))
    }
}

/// Plays a scenario into a folder, and says how it went.
pub fn simulate(scenario: &Scenario, out: &Path, trace: Option<Trace>) -> Result<Report, FolderError> {
    let began = Instant::now();
    let asked = std::env::var("RAYON_NUM_THREADS").ok().and_then(|count| count.parse().ok()).filter(|&count| count > 0);
    let threads = asked.unwrap_or_else(|| available_parallelism().map_or(1, |cores| cores.get().min(THREADS_MAX)));
    let _claim = Folder::claim(out, &scenario.to_toml())?;
    let played = sim::play(scenario, &Options { talks: true, threads, trace, ..Options::default() });
    let written = played.report.write(out, &played.lines).and_then(|()| plot::write(out, &played.lines));
    written.map_err(|error| FolderError::Unusable(out.into(), error))?;
    say(format_args!("{}", played.report));
    if let Some(halt) = &played.halt {
        say(format_args!("halted: {halt}"));
    }
    say(format_args!("simulated {:.0} s in {:.1} s", played_s(&played), began.elapsed().as_secs_f64()));
    Ok(played.report)
}

fn played_s(played: &Played) -> f64 {
    played.lines.last().zip(played.lines.first()).map_or(0.0, |(last, first)| last.t - first.t)
}
