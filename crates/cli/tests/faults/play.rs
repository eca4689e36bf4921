//! Plays a scenario of scenarios/faults, and insists on what every run must show.

use std::fs::{self, File};
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::process::Command;

use swarmstep_lab::record;
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::sim::{self, Mischief, Options};

use crate::run::Run;

const SIMULATED_SEEDS: u64 = 8;

fn file(scenario: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/faults/{scenario}.toml"))
}

/// One run for each of a few seeds, at each staleness.
pub fn simulated(scenario: &str, overrides: &[&str], mischief: Vec<Mischief>) -> impl Iterator<Item = Run> {
    let options = Options { mischief, ..Options::default() };
    (1..=SIMULATED_SEEDS).flat_map(|seed| [(seed, 0), (seed, 1)]).map(move |(seed, staleness)| {
        let varied = [format!("seed={seed}"), format!("run.staleness={staleness}")];
        let overrides: Vec<String> = overrides.iter().map(|&set| set.into()).chain(varied).collect();
        println!("swarmstep lab sim scenarios/faults/{scenario}.toml --set {}", overrides.join(" --set "));
        let played = sim::play(&Scenario::load(&file(scenario), &overrides).unwrap(), &options);
        assert_eq!(played.halt, None);
        Run { lines: played.lines, report: played.report, folder: None }.passed()
    })
}

/// Its folder is left in the build's scratch space, for whoever has to find out why it failed.
pub fn real(scenario: &str) -> Run {
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join("faults").join(scenario);
    println!("the run is in {}", folder.display());
    let mut command = Command::new(env!("CARGO_BIN_EXE_swarmstep"));
    let output = command.args(["lab", "run"]).arg(file(scenario)).arg("--out").arg(&folder).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{said}");
    let lines = record::read(BufReader::new(File::open(folder.join("record.jsonl")).unwrap())).unwrap();
    let report = serde_json::from_slice(&fs::read(folder.join("report.json")).unwrap()).unwrap();
    Run { lines, report, folder: Some(folder) }.passed()
}
