//! Starts the command on a scenario in a scratch folder, and reads what it leaves.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Lines};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use nix::unistd::Pid;
use swarmstep_lab::record::{self, Line};
use swarmstep_lab::report::Report;
use swarmstep_lab::scenario::Scenario;
use tempfile::TempDir;

/// So many peers, which between them compute about two epochs a second.
pub fn swarm(peers: usize, duration_s: u32) -> String {
    format!(
        "seed = 5\nduration_s = {duration_s}\n\
         [run]\ntarget_samples = 128\npadding_mb = 0.5\ncheckpoint_every = 2\nstaleness = 0\n\
         [[class]]\nname = \"open\"\ncount = {peers}\nsamples_per_s = {}\n\
         up_mbit = 100\ndown_mbit = 300\nlatency_ms = 2\n",
        256 / peers
    )
}

pub struct Lab {
    pub scratch: TempDir,
}

impl Lab {
    pub fn new(scenario: &str) -> Self {
        let lab = Self { scratch: TempDir::new().unwrap() };
        fs::write(lab.file(), scenario).unwrap();
        lab
    }

    pub fn file(&self) -> PathBuf {
        self.scratch.path().join("scenario.toml")
    }

    pub fn out(&self) -> PathBuf {
        self.scratch.path().join("out")
    }

    pub fn scenario(&self) -> Scenario {
        Scenario::load(&self.file(), &[]).unwrap()
    }

    pub fn command(&self) -> Command {
        self.subcommand("run")
    }

    pub fn subcommand(&self, name: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_swarmstep"));
        command.args(["lab", name]).arg(self.file()).arg("--out").arg(self.out());
        command
    }

    /// Plays the scenario to its end, and insists that it passes.
    pub fn pass(&self) -> Report {
        self.pass_with(&[])
    }

    pub fn pass_with(&self, options: &[&str]) -> Report {
        let output = self.command().args(options).output().unwrap();
        let said = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{said}");
        let report = self.report();
        assert!(report.violations.is_empty() && report.events_missed.is_empty(), "{said}");
        report
    }

    pub fn start(&self) -> Running {
        Running::start(&mut self.command())
    }

    pub fn report(&self) -> Report {
        serde_json::from_slice(&fs::read(self.out().join("report.json")).unwrap()).unwrap()
    }

    pub fn record(&self) -> Vec<Line> {
        record::read(BufReader::new(File::open(self.out().join("record.jsonl")).unwrap())).unwrap()
    }
}

/// A run that is under way. It is killed if the test ends first.
pub struct Running {
    pub launcher: Child,
    output: Lines<BufReader<ChildStdout>>,
}

impl Running {
    /// In a process group of its own, as a shell would start it.
    pub fn start(command: &mut Command) -> Self {
        let mut launcher = command.stdout(Stdio::piped()).process_group(0).spawn().unwrap();
        Self { output: BufReader::new(launcher.stdout.take().unwrap()).lines(), launcher }
    }

    pub fn wait_for_line(&mut self, text: &str) {
        assert!(self.output.any(|line| line.unwrap().contains(text)), "the run ended without saying `{text}`");
    }

    pub fn pid(&self) -> Pid {
        Pid::from_raw(self.launcher.id() as i32)
    }

    pub fn peers(&self) -> Vec<Pid> {
        let pids = fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        pids.map(Pid::from_raw).filter(|pid| status(*pid).is_some_and(|(_, parent)| parent == self.pid())).collect()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.launcher.kill().and_then(|()| self.launcher.wait());
    }
}

/// A process's state (`T` is stopped, `Z` is dead but not yet reaped) and its parent.
pub fn status(pid: Pid) -> Option<(char, Pid)> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let mut words = text.rsplit_once(')')?.1.split_whitespace();
    Some((words.next()?.parse().ok()?, Pid::from_raw(words.next()?.parse().ok()?)))
}

pub fn wait_until(what: &str, condition: impl Fn() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < Duration::from_secs(60), "it never came true that {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}
