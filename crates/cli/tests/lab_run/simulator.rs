//! The simulator's commands treat their folder and their output as `lab run` does.

use std::process::Command;
use std::{fs, io};

use crate::lab::{Lab, swarm};

#[test]
fn a_simulation_leaves_nothing_of_the_real_run_that_it_replaces() {
    let lab = Lab::new(&swarm(1, 5));
    lab.pass();
    let results = || ["epochs.svg", "record.jsonl", "report.json", "timeline.svg"].map(|name| lab.out().join(name));
    let real = results().map(|path| fs::read(path).unwrap());
    assert!(lab.subcommand("sim").output().unwrap().status.success());
    for (path, real) in results().into_iter().zip(real) {
        assert!(fs::read(&path).unwrap() != real, "{} is the real run's", path.display());
    }
    let mut names: Vec<_> = fs::read_dir(lab.out()).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    names.sort();
    assert_eq!(names, ["epochs.svg", "record.jsonl", "report.json", "scenario.toml", "timeline.svg"]);
}

#[test]
fn a_reader_that_has_gone_changes_no_exit_code() {
    let lab = Lab::new(&swarm(2, 5));
    let [mut fuzz, mut show] = [env!("CARGO_BIN_EXE_swarmstep"); 2].map(Command::new);
    fuzz.args(["lab", "fuzz", "--seeds", "0"]);
    show.args(["lab", "show"]).arg(lab.file());
    for mut command in [lab.subcommand("sim"), fuzz, show] {
        let (_, unread) = io::pipe().unwrap();
        let output = command.stdout(unread).output().unwrap();
        assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    }
}
