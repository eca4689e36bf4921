//! `swarmstep lab fuzz`.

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
use swarmstep_lab::fuzz::{self, Case, Coverage, Extra};
use swarmstep_lab::sim::{Played, say};

use super::tracing::Tracing;
use crate::Failure;

#[derive(Args)]
pub struct Fuzz {
    /// The seeds from A up to but not including B, or one seed, which is then played with a line for each seal.
    /// From 1000000 on they draw a codec too. From 10000000 on a quarter do, a third have several groups, and a third
    /// are short of uplink. From 1000000000 on the owners run the optimizer.
    /// From 1000000000000 on the run is amended, and half have Muon. From 20000000000000 on the peers punch holes
    #[arg(long, value_name = "A..B", value_parser = seeds, required_unless_present = "case")]
    seeds: Option<Range<u64>>,
    /// Play the case in this file, as --out has written it
    #[arg(long, value_name = "FILE", conflicts_with = "seeds")]
    case: Option<PathBuf>,
    /// How many seeds to play at once [default: one for each core]
    #[arg(long)]
    jobs: Option<usize>,
    /// Stop at the first seed that fails by breaking this promise
    #[arg(long, value_name = "1-6", value_parser = clap::value_parser!(u8).range(1..=6))]
    until_promise: Option<u8>,
    /// Have peers keep only one state in memory, as those of a large model do
    // Tests large models' code at small sizes; seeds 604990, 10003022 and 10007116 showed bugs with it. Off because a
    // small model's peers keep both states, and a seed should play what they do. Turn it on after changing the step or
    // catching up. See journal/one-state.md, journal/fuzzing.md and journal/short-uplinks.md.
    #[arg(long)]
    one_state: bool,
    /// Have up to a quarter of the machines miscalculate their steps for a while, on top of the seed's faults
    // Found that a sole decider's wrong step was sealed, in 7 of 400 seeds at e00b87c. Off so that each seed keeps its
    // own faults. Turn it on after changing how steps are checked. See journal/fuzzing.md, "Wrong steps".
    #[arg(long)]
    wrong_steps: bool,
    /// Add these kinds of fault to the seed's own: empty-folders, old-disks, full-disks, hung-disks, failed-reads,
    /// broken-pairs
    // Finds what the usual faults miss: `failed-reads` failed 31 of 80 seeds before LOST 6 was fixed. Off so that old
    // seeds replay as they were. Turn them on after any change to disks or connections. See
    // journal/bugs/check-01-kind-faults.md.
    #[arg(long, value_name = "KIND,..", value_delimiter = ',', value_parser = extra)]
    add: Vec<Extra>,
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

fn extra(name: &str) -> Result<Extra, String> {
    let found = Extra::ALL.into_iter().find(|extra| extra.to_string() == name);
    found.ok_or_else(|| format!("the kinds are {}", Extra::ALL.map(|extra| extra.to_string()).join(", ")))
}

impl Fuzz {
    pub fn execute(self) -> Result<ExitCode, Failure> {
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
            let mut case = given.clone().unwrap_or_else(|| Case::draw(seed));
            (case.options.talks, case.options.trace) = (count == 1, self.tracing.trace());
            case.options.one_state |= self.one_state;
            if self.wrong_steps {
                case.add_wrong_steps();
            }
            self.add.iter().for_each(|extra| case.add(*extra));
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
                let flags = [(self.one_state, " --one-state"), (self.wrong_steps, " --wrong-steps")];
                let mut flags: String = flags.into_iter().filter_map(|(given, flag)| given.then_some(flag)).collect();
                flags.extend(self.add.iter().map(|extra| format!(" --add {extra}")));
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
