//! What cannot be run is refused in one line, and nothing is changed.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::lab::{Lab, swarm};

fn contents(path: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let below = fs::read_dir(path).into_iter().flatten().flat_map(|entry| contents(&entry.unwrap().path()));
    below.chain([(path.into(), fs::read(path).ok())]).collect()
}

fn assert_one_line(command: &mut Command, reason: &str) {
    let output = command.output().unwrap();
    let error = String::from_utf8(output.stderr).unwrap();
    assert_eq!((output.status.code(), error.lines().count(), output.stdout.len()), (Some(2), 1, 0), "{error}");
    assert!(error.contains(reason), "{error}");
}

fn assert_refused(lab: &Lab, command: &mut Command, reason: &str) {
    let before = contents(lab.scratch.path());
    assert_one_line(command, reason);
    assert_eq!(contents(lab.scratch.path()), before);
}

#[test]
fn a_malformed_scenario_is_refused_with_its_line() {
    let lab = Lab::new(&swarm(2, 5).replace("padding_mb", "pudding_mb"));
    assert_refused(&lab, &mut lab.command(), "line 5");
}

#[test]
fn an_impossible_override_is_refused() {
    let lab = Lab::new(&swarm(2, 5));
    assert_refused(&lab, lab.command().args(["--set", "run.staleness=2"]), "--set run.staleness=2");
}

#[test]
fn an_attack_that_takes_more_than_a_trainer_is_refused() {
    let lab = Lab::new(&(swarm(2, 5) + "[[event]]\nat_s = 1\ndo = 'attack'\nhow = 'stall'"));
    assert_refused(&lab, &mut lab.command(), "play `stall` with `swarmstep lab sim`");
}

#[test]
fn a_port_in_use_is_refused() {
    let (lab, listener) = (Lab::new(&swarm(2, 5)), TcpListener::bind("127.0.0.1:0").unwrap());
    let port = listener.local_addr().unwrap().port().to_string();
    assert_refused(&lab, lab.command().args(["--port", &port]), &format!("cannot use port {port}"));
}

#[test]
fn a_folder_that_holds_something_else_is_refused() {
    let lab = Lab::new(&swarm(2, 5));
    fs::create_dir_all(lab.out().join("peers")).unwrap();
    fs::write(lab.out().join("scenario.toml"), "somebody's own file").unwrap();
    assert_refused(&lab, &mut lab.command(), "holds something other than an earlier lab run");
    assert_refused(&lab, &mut lab.subcommand("sim"), "holds something other than an earlier lab run");
}

#[test]
fn a_scenario_too_big_for_the_memory_is_refused() {
    let lab = Lab::new(&swarm(2, 5));
    let sets = ["--set", "class.open.count=9000", "--set", "run.padding_mb=1600"];
    assert_refused(&lab, lab.command().args(sets), "MB of memory");
}

#[test]
fn a_scenario_that_needs_more_file_descriptors_is_refused() {
    let lab = Lab::new(&swarm(2, 5));
    let (run, mut shell) = (lab.command(), Command::new("sh"));
    shell.args(["-c", "ulimit -n 32 && exec \"$@\"", "sh"]).arg(run.get_program()).args(run.get_args());
    assert_refused(&lab, &mut shell, "file descriptors");
}

#[test]
fn a_folder_in_use_by_another_lab_is_refused_and_is_free_once_that_has_ended() {
    let lab = Lab::new(&swarm(1, 600));
    let mut first = lab.start();
    first.wait_for_line("epoch 1 ");
    let kept = || ["scenario.toml", "names.json"].map(|file| fs::read(lab.out().join(file)).unwrap());
    let before = kept();
    assert_one_line(lab.command().args(["--set", "seed=6"]), "in use by another lab");
    assert_one_line(lab.subcommand("sim").args(["--set", "seed=6"]), "in use by another lab");
    assert_eq!(kept(), before);
    first.wait_for_line("epoch 3 ");
    drop(first);

    fs::write(lab.file(), swarm(1, 1)).unwrap();
    lab.pass();
    assert_ne!(kept()[1], before[1], "the new run has peers of its own");
}

#[test]
fn a_folder_that_only_looks_like_an_earlier_run_is_refused() {
    let (lab, reason) = (Lab::new(&swarm(2, 5)), "holds something other than an earlier lab run");
    fs::create_dir_all(lab.out()).unwrap();
    fs::write(lab.out().join("report.json"), "somebody's own file").unwrap();
    assert_refused(&lab, &mut lab.subcommand("sim"), reason);

    fs::write(lab.out().join("scenario.toml"), "# Played by `swarmstep lab`, and copied here").unwrap();
    fs::create_dir(lab.out().join("logs")).unwrap();
    fs::write(lab.out().join("logs/training.txt"), "somebody's own file").unwrap();
    assert_refused(&lab, &mut lab.subcommand("sim"), reason);
}

#[test]
fn the_fuzzer_writes_over_no_scenario_of_the_users() {
    let out = tempfile::tempdir().unwrap();
    fs::create_dir(out.path().join("0")).unwrap();
    fs::write(out.path().join("0/scenario.toml"), "somebody's own file").unwrap();
    let (before, mut fuzz) = (contents(out.path()), Command::new(env!("CARGO_BIN_EXE_swarmstep")));
    let output = fuzz.args(["lab", "fuzz", "--seeds", "0", "--out"]).arg(out.path()).output().unwrap();
    assert!(output.status.code() == Some(2) && contents(out.path()) == before);
}
