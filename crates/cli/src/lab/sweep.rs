//! `swarmstep lab sweep`.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use swarmstep_lab::folder::FolderError;
use swarmstep_lab::plot;
use swarmstep_lab::report::Report;
use swarmstep_lab::sim::say;

use super::sim::simulate;
use super::source::Source;
use crate::Failure;

#[derive(Args)]
pub struct Sweep {
    #[command(flatten)]
    source: Source,
    /// How many peers are online in each run
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "50,100,200,400,800,1600,3200,10000",
        conflicts_with = "online"
    )]
    sizes: Vec<usize>,
    /// Where to write: a folder for each size, and sweep.svg
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Play only the sizes that have no report in DIR yet
    // Saves playing finished sizes again; the time was not measured. Off because their reports may be of other code.
    // Turn it on after a sweep was interrupted. It has no journal entry.
    #[arg(long)]
    resume: bool,
}

impl Sweep {
    pub fn execute(mut self) -> Result<ExitCode, Failure> {
        self.sizes.sort_unstable();
        let (scenario, mut runs) = (self.source.load()?, Vec::new());
        for online in self.sizes {
            let dir = self.out.join(online.to_string());
            let report = match Report::read(&dir).ok().filter(|_| self.resume) {
                Some(report) => report,
                None => simulate(&scenario.scaled_to(online)?, &dir, None)?,
            };
            runs.push((online, report));
        }
        say(format_args!("online  epochs an hour  median epoch  longest  control: median  greatest"));
        for (online, Report { epochs_per_hour, epoch_s, load, .. }) in &runs {
            let control = load.map(|load| load.control_share).unwrap_or_default();
            let (median, greatest) = (100.0 * control.p50, 100.0 * control.max);
            say(format_args!(
                "{online:6} {epochs_per_hour:15.1} {:11.1} s {:6.1} s {median:15.2}% {greatest:8.2}%",
                epoch_s.p50, epoch_s.max
            ));
        }
        let file = self.out.join("sweep.svg");
        plot::write_sweep(&file, &runs).map_err(|error| FolderError::Unusable(file, error))?;
        Ok(super::exit_code(runs.iter().map(|(_, report)| report)))
    }
}
