//! No command destroys a file that it did not make, another run's, or the organiser's key.

use std::fs;
use std::process::Command;

use nix::sys::signal::Signal;
use swarmstep_node::disk::state_files;

use crate::backups::shell;
use crate::program::{Program, eventually};
use crate::run::{RECIPE, Run};
use crate::trainer::Training;

const PRECIOUS: &[u8] = b"precious";

fn plant(run: &Run, name: &str) {
    fs::create_dir_all(run.path(name).parent().unwrap()).unwrap();
    fs::write(run.path(name), PRECIOUS).unwrap();
}

/// Runs a command that must be refused with these words, and leave a file as it was.
#[track_caller]
fn assert_spares(run: &Run, name: &str, line: &str, words: &str) {
    let before = fs::read(run.path(name)).unwrap();
    let mut program = Program::start(run.command(line));
    program.says(words);
    assert!(!program.ends().success() && fs::read(run.path(name)).unwrap() == before, "`{line}`");
}

/// Makes a second run, `other`, whose first peer is not started.
fn found_another(run: &Run, beside: &Run) {
    fs::write(beside.path("run.toml"), RECIPE.replace("'test'", "'other'")).unwrap();
    beside.succeed(&format!("init run.toml --dir {} --peer 127.0.0.1:1", run.path("other").display()));
}

#[test]
fn an_invitation_replaces_only_an_earlier_one_of_the_same_volunteer_and_run() {
    let run = Run::describe(RECIPE);
    run.succeed("init run.toml --dir office --peer 127.0.0.1:1");
    found_another(&run, &Run::describe(RECIPE));
    plant(&run, "ada.unfinished");
    (0..2).for_each(|_| _ = run.succeed("invite ada --dir office --out ada.txt"));
    assert_eq!(fs::read(run.path("ada.unfinished")).unwrap(), PRECIOUS);
    for (name, whom) in
        [("office/organiser.key", "ada --dir office"), ("ada.txt", "ben --dir office"), ("ada.txt", "ada --dir other")]
    {
        assert_spares(&run, name, &format!("invite {whom} --out {name}"), "is there already");
    }
}

#[test]
fn a_run_is_not_made_over_files_that_have_the_names_of_its_own() {
    let run = Run::describe(RECIPE);
    for name in ["peers", "volunteers", "orders", "organiser.unfinished", "charter.unfinished"] {
        let file = format!("in-{name}/{name}");
        plant(&run, &file);
        assert_spares(&run, &file, &format!("init run.toml --dir in-{name}"), "is there already");
    }
}

#[test]
fn a_peer_takes_no_folder_in_which_it_would_write_over_the_users_files() {
    let (run, first) = Run::begin("");
    let invitation = run.invite("ada", &first);
    let fragments = ["identity.unfinished", "charter.unfinished", "invitation.unfinished", "first-weights.unfinished"];
    for name in
        ["history", "seals.log", "addresses", "invitation", "first-weights.safetensors"].iter().chain(&fragments)
    {
        let file = format!("in-{name}/{name}");
        plant(&run, &file);
        assert_spares(&run, &file, &format!("join {invitation} --dir in-{name}"), "is there already");
    }
}

#[test]
fn a_peer_leaves_the_users_files_and_another_runs_among_its_states() {
    let (other, other_first) = Run::begin_from(&RECIPE.replace("'test'", "'other'"), "");
    Training::join(&other, &other_first).until(|seal| seal.closed == 2);
    let state = eventually("a state", || state_files(&other.path("trainer")).unwrap().pop());
    let copy = format!("ada/states/{}", state.file_name().unwrap().display());

    let (run, first) = Run::begin("");
    let own = ["ada/states/best.safetensors", "ada/states/best.unfinished", "ada/updates/notes.update"];
    own.iter().for_each(|name| plant(&run, name));
    fs::copy(&state, run.path(&copy)).unwrap();
    let mut ada = run.join("ada", &first, "");
    run.anchor("ada");
    ada.program.signal(Signal::SIGINT);
    ada.program.ends();
    let gone = Vec::from_iter(own.into_iter().chain([&*copy]).filter(|name| !run.path(name).exists()));
    assert!(gone.is_empty(), "{gone:?}");

    // Without its charter a folder is still its run's.
    fs::remove_file(other.path("trainer/charter")).unwrap();
    let line = format!("join {} --dir trainer", run.path("ada.txt").display());
    assert_spares(&other, "trainer/invitation", &line, "another run");
}

#[test]
fn an_export_replaces_only_an_export_of_the_same_run_and_never_a_key_or_a_pipe() {
    let ((other, _other_first), (run, _first)) =
        (Run::begin_from(&RECIPE.replace("'test'", "'other'"), ""), Run::begin(""));
    other.succeed(&format!("export {} --dir first --newest", run.path("theirs").display()));
    fs::write(run.path("empty"), "").unwrap();
    for name in ["theirs", "empty"] {
        assert_spares(&run, name, &format!("export {name} --dir first --newest"), "--force");
    }
    let key = "office/organiser.key";
    assert_spares(&run, key, &format!("export {key} --dir first --newest --force"), "never replaced");
    assert!(Command::new("mkfifo").arg(run.path("pipe")).status().unwrap().success());
    run.attempt("export pipe --dir first --newest --force").assert_refused("never replaced");
    run.succeed("export theirs --dir first --newest --force");
    run.succeed("export theirs --dir first --newest");
}

#[test]
fn status_finds_a_peer_that_could_not_write_down_its_port_at_its_start() {
    let run = Run::describe(RECIPE);
    run.succeed("init run.toml --dir office");
    let obstacle = run.path("office/first-peer/status.port");
    fs::create_dir(&obstacle).unwrap();
    let mut peer = Program::start(run.command("join --dir office/first-peer --listen 127.0.0.1:0"));
    peer.says("will not find this peer");
    fs::remove_dir(obstacle).unwrap();
    let is_found = |said: String| said.contains("\"phase\"") && !said.contains("\"stopped\"");
    eventually("the peer to be found", || {
        is_found(run.attempt("status --json --dir office/first-peer").said).then_some(())
    });
}

#[test]
fn status_of_a_copy_does_not_show_the_peer_that_runs_in_the_original() {
    let (run, mut first) = Run::begin("");
    let is_running = |folder: &str| {
        let said = run.attempt(&format!("status --json --dir {folder}")).said;
        said.contains("\"phase\"") && !said.contains("\"stopped\"")
    };
    first.program.says("In step with the swarm");
    // Files may vanish under `cp`, which is of no matter here.
    shell(&run, "cp -a first copy; cp -al first linked; test -s copy/status.port -a -s linked/status.port");
    assert_eq!(["first", "copy", "linked"].map(is_running), [true, false, false]);
}

#[test]
fn join_ends_though_it_cannot_clear_its_port_from_a_disk_that_hangs() {
    let (run, mut first) = Run::begin("");
    // To open a pipe that has no writer takes for ever.
    shell(&run, "rm first/status.port && mkfifo first/status.port");
    first.program.signal(Signal::SIGTERM);
    assert!(first.program.ends().success());
}

#[test]
fn an_init_that_fails_leaves_no_first_peer_and_is_finished_by_the_same_command() {
    let run = Run::describe(RECIPE);
    let init = "init run.toml --dir office";
    // Only the weights are over this limit on a file's size.
    shell(&run, &format!("ulimit -c 0; ulimit -f 200; ! '{}' {init}", env!("CARGO_BIN_EXE_swarmstep")));
    assert!(!run.path("office/first-peer").exists());
    let key = fs::read(run.path("office/organiser.key")).unwrap();
    fs::write(run.path("other.toml"), RECIPE.replace("'test'", "'other'")).unwrap();
    shell(&run, "cp -r office copy");
    for other in ["init other.toml --dir office", &format!("{init} --peer 127.0.0.1:1"), "init run.toml --dir copy"] {
        run.attempt(other).assert_refused("is there already");
    }
    run.succeed(init);
    run.attempt(init).assert_refused("is there already");
    assert_eq!(fs::read(run.path("office/organiser.key")).unwrap(), key);
    let first = run.start("office/first-peer", "");
    Training::join(&run, &first).until(|seal| seal.closed == 1);
}
