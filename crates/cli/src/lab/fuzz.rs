//! `swarmstep lab fuzz`.

use std::collections::BTreeSet;
use std::fs;
use std::num::ParseIntError;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Instant;

use clap::Args;
use swarmstep_lab::folder::{Folder, FolderError};
use swarmstep_lab::fuzz::{self, Case, Coverage, Feature};
use swarmstep_lab::sim::{Played, say};

use super::tracing::Tracing;
use crate::Failure;

#[derive(Args)]
pub struct Fuzz {
    /// The seeds from A up to but not including B, or one seed, which is then played with a line for each seal
    #[arg(long, value_name = "A..B", value_parser = seeds, required_unless_present = "case")]
    seeds: Option<Range<u64>>,
    /// Play the case in this file, as --out has written it
    #[arg(long, value_name = "FILE", conflicts_with_all = ["seeds", "add", "without", "one_state", "wrong_steps"])]
    case: Option<PathBuf>,
    /// How many seeds to play at once [default: one for each core]
    #[arg(long)]
    jobs: Option<usize>,
    /// Stop at the first seed that fails by breaking this promise
    #[arg(long, value_name = "1-6", value_parser = clap::value_parser!(u8).range(1..=6))]
    until_promise: Option<u8>,
    /// Give every seed these features, such as muon,trellis or open,attackers. docs/lab-formats.md lists them. Otherwise each seed draws its own
    #[arg(long, value_name = "FEATURE,..", value_delimiter = ',', value_parser = feature)]
    add: Vec<Feature>,
    /// Give no seed these features. Those with several groups take most of the time
    #[arg(long, value_name = "FEATURE,..", value_delimiter = ',', value_parser = feature)]
    without: Vec<Feature>,
    /// The same as --add one-state
    #[arg(long, hide = true)]
    one_state: bool,
    /// The same as --add wrong-steps
    #[arg(long, hide = true)]
    wrong_steps: bool,
    /// Write the case, record and report of each failure, or of the one seed, to DIR/SEED
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    #[command(flatten)]
    tracing: Tracing,
}

fn seeds(text: &str) -> Result<Range<u64>, ParseIntError> {
    match text.split_once("..") {
        Some((first, past_last)) => Ok(first.parse()?..past_last.parse()?),
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1)),
    }
}

fn feature(name: &str) -> Result<Feature, String> {
    let found = Feature::all().find(|feature| feature.to_string() == name);
    found.ok_or_else(|| {
        format!("the features are {}", Vec::from_iter(Feature::all().map(|it| it.to_string())).join(", "))
    })
}

impl Fuzz {
    fn features(&self, seed: u64) -> BTreeSet<Feature> {
        let all = Feature::drawn_by(seed).into_iter().chain(self.add.iter().copied());
        all.filter(|feature| !self.without.contains(feature)).collect()
    }

    pub fn execute(mut self) -> Result<ExitCode, Failure> {
        self.add.extend(self.one_state.then_some(Feature::OneState));
        self.add.extend(self.wrong_steps.then_some(Feature::WrongSteps));
        let given = self.case.as_deref().map(read).transpose()?;
        let seeds = given.as_ref().map(|case| case.scenario.seed..case.scenario.seed + 1);
        let seeds = seeds.or(self.seeds.clone()).unwrap_or_default();
        let (began, count) = (Instant::now(), seeds.end.saturating_sub(seeds.start));
        if i64::try_from(seeds.end).is_err() {
            return Err(format!("a case's file has no room for a seed beyond {}", i64::MAX - 1).into());
        }
        if count == 0 {
            return Err("there is no seed in that range".into());
        }
        let jobs = self.jobs.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from));
        let totals = Mutex::new((Coverage::default(), 0, Ok(())));
        // Seeds are begun in order and those under way are finished, so the first is the same for any number of jobs.
        let (first_breaking, played_count) = (AtomicU64::new(u64::MAX), AtomicU64::new(0));
        let expected_count = AtomicU64::new(0);
        fuzz::for_each_seed(seeds, jobs, |seed| {
            if seed > first_breaking.load(Relaxed) {
                return;
            }
            played_count.fetch_add(1, Relaxed);
            let mut case = given.clone().unwrap_or_else(|| Case::draw_with(seed, &self.features(seed)));
            (case.options.talks, case.options.trace) = (count == 1, self.tracing.trace());
            let (played, failure) = case.play();
            let (coverage, failures, written) = &mut *totals.lock().expect("adding up cannot panic");
            coverage.add(seed, &played);
            if let Some(failure) = &failure {
                *failures += 1;
                if failure.promise().is_some_and(|broken| Some(broken.number()) == self.until_promise.map(usize::from))
                {
                    first_breaking.fetch_min(seed, Relaxed);
                }
                let (peers, zero_s) = (case.scenario.enrol().len(), played.lines.first().map_or(0.0, |line| -line.t));
                say(format_args!("seed {seed} ({peers} peers, t = 0 at {zero_s:.1} s): {failure}"));
                let mut flags = String::from_iter(self.add.iter().map(|feature| format!(" --add {feature}")));
                flags.extend(self.without.iter().map(|feature| format!(" --without {feature}")));
                if given.is_none() {
                    say(format_args!("    swarmstep lab fuzz --seeds {seed}{flags}"));
                }
            } else if played.report.known_issues().next().is_some() {
                expected_count.fetch_add(1, Relaxed);
            }
            if let Some(out) = self.out.as_ref().filter(|_| written.is_ok() && (count == 1 || failure.is_some())) {
                *written = write(&out.join(seed.to_string()), &case, &played);
            }
        });
        let (coverage, failures, written) = totals.into_inner().expect("adding up cannot panic");
        let (count, seed) = (played_count.into_inner(), first_breaking.into_inner());
        say(format_args!("{coverage}\n{failures} of {count} seeds failed, in {:.1} s", began.elapsed().as_secs_f64()));
        let expected = expected_count.into_inner();
        if expected > 0 {
            say(format_args!("{expected} more failed as expected, by the known issues above"));
        }
        if let Some(promise) = self.until_promise.filter(|_| seed < u64::MAX) {
            say(format_args!("promise {promise} is first broken by seed {seed}"));
        }
        written?;
        Ok(ExitCode::from(if failures == 0 && expected > 0 {
            super::FAILED_AS_EXPECTED
        } else {
            u8::from(failures > 0)
        }))
    }
}

fn read(path: &Path) -> Result<Case, String> {
    let text = fs::read_to_string(path).map_err(|error| format!("cannot read {}: {error}", path.display()))?;
    Case::parse(&text).map_err(|error| format!("{}: {error}", path.display()))
}

fn write(dir: &Path, case: &Case, played: &Played) -> Result<(), FolderError> {
    let folder = Folder::claim(dir, &case.scenario.to_toml())?;
    let written = fs::write(folder.case(), case.to_toml()).and_then(|()| played.report.write(dir, &played.lines));
    written.map_err(|error| FolderError::Unusable(dir.into(), error))
}
