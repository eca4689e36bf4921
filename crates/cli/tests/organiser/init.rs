//! Making a run, and how its first weights get from the organiser to everyone else.

use std::fs;

use swarmstep_node::disk::read_charter;
use swarmstep_node::trust::MAX_PLACES;

use crate::program::eventually;
use crate::run::{RECIPE, Run};
use crate::trainer::Training;

const FIRST_WEIGHTS: &str = "first-weights.safetensors";

#[test]
fn a_mistake_in_the_file_is_named_by_its_line_and_nothing_is_made() {
    let run = Run::describe(&RECIPE.replace("['frozen']", "['frozn']"));
    run.attempt("init run.toml --dir office").assert_refused("run.toml, line 6: \"frozn\" matches no tensor");
    assert!(!run.path("office").exists());
}

#[test]
fn init_says_what_a_run_from_an_export_inherits() {
    let (run, first) = Run::begin("");
    Training::join(&run, &first).until(|seal| seal.closed >= 2);
    run.succeed("export model.safetensors --dir first --newest");
    let steps = run.exported_steps();
    let recipe = RECIPE.replace("first.safetensors", "model.safetensors").replace("frozen = ['frozen']", "");
    fs::write(run.path("second.toml"), recipe).unwrap();
    let said = run.succeed("init second.toml --dir second");
    assert!(said.contains("the weights fix \"frozen\"") && said.contains(&format!("skip_epochs = {steps}")), "{said}");
}

#[test]
fn too_many_peers_are_refused_and_nothing_is_made() {
    let run = Run::describe(RECIPE);
    let peers: String = (0..=MAX_PLACES).map(|port| format!(" --peer 127.0.0.1:{}", port + 1)).collect();
    run.attempt(&format!("init run.toml --dir office{peers}")).assert_refused("peers can be named");
    assert!(!run.path("office").exists());
}

#[test]
fn the_first_peer_is_the_steward_unless_the_file_wants_none() {
    for (line, has_one) in [("", true), ("steward = false", false)] {
        let run = Run::describe(&format!("{RECIPE}{line}"));
        assert_eq!(run.succeed("init run.toml --dir office").contains("so leave it running"), has_one);
        let charter = read_charter(&run.path("office")).unwrap().unwrap();
        assert_eq!(charter.clauses.steward, has_one.then_some(charter.founder));
    }
}

#[test]
fn the_public_dht_is_off_unless_the_file_asks_for_it_or_somebody_says_yes() {
    for (line, is_on) in [("", false), ("rendezvous = false", false), ("rendezvous = true", true)] {
        let run = Run::describe(&format!("{RECIPE}{line}"));
        // `init` calls nobody.
        assert_eq!(run.succeed("init run.toml --dir office --peer 192.0.2.1:4001").contains("asks BitTorrent"), is_on);
        assert_eq!(read_charter(&run.path("office")).unwrap().unwrap().clauses.rendezvous, is_on);
    }
}

#[test]
fn going_on_alone_is_off_unless_the_file_asks_for_it() {
    for (line, goes_on) in [("", false), ("go_on_alone = true", true)] {
        let run = Run::describe(&format!("{RECIPE}{line}"));
        assert_eq!(run.succeed("init run.toml --dir office").contains("finds no quorum trains"), goes_on);
        assert_eq!(read_charter(&run.path("office")).unwrap().unwrap().go_on_alone, goes_on);
    }
}

#[test]
fn init_says_what_to_expect_keeps_the_key_from_the_first_peer_and_never_replaces_it() {
    let run = Run::describe(RECIPE);
    let said = run.succeed("init run.toml --dir office --peer peer.example.org:4555");
    for words in
        ["262144 parameters", "head is embed", "4.2 MB an epoch", "--dir office/first-peer --listen 0.0.0.0:4555"]
    {
        assert!(said.contains(words), "no {words:?} in:\n{said}");
    }
    for words in
        ["staleness 0: every", "codec     f32", "an epoch every 2 s, plus the time", "4.8 TB a month", "MB of memory"]
    {
        assert!(said.contains(words), "no {words:?} in:\n{said}");
    }
    assert!(said.contains("cannot begin without it") && said.contains("Claim one copy, once"), "{said}");
    let key = fs::read(run.path("office/organiser.key")).unwrap();
    for file in
        fs::read_dir(run.path("office/first-peer")).unwrap().filter_map(|entry| fs::read(entry.ok()?.path()).ok())
    {
        assert!(!file.windows(key.len()).any(|window| window == key));
    }
    run.attempt("init run.toml --dir office").assert_refused("is there already");
    assert_eq!(fs::read(run.path("office/organiser.key")).unwrap(), key);
}

#[test]
fn a_newcomer_finds_the_swarm_by_a_host_name_of_its_own() {
    let (run, first) = Run::begin("");
    run.succeed("invite ada --dir office --peer 127.0.0.1:1 --out ada.txt");
    run.attempt("join ada.text --dir ada").assert_refused("there is no such file");
    let place = first.place.replace("127.0.0.1", "localhost");
    run.start("ada", &format!("ada.txt --peer {place}")).program.says("In step with the swarm");
}

#[test]
fn the_first_weights_are_handed_on_before_any_epoch_and_outlive_the_first_peer() {
    // The first peer may be lost while it is still the only voter.
    let (run, first) = Run::begin_from(&format!("{RECIPE}go_on_alone = true"), "");
    let has_weights =
        |name| eventually("the first weights", || run.path(name).join(FIRST_WEIGHTS).exists().then_some(()));
    let ada = run.join("ada", &first, "");
    has_weights("ada");
    drop((first, ada));
    fs::remove_dir_all(run.path("first")).unwrap();

    let ada = run.start("ada", "");
    let ben = run.join("ben", &ada, "");
    has_weights("ben");
    drop(ada);

    let trainer = Training::join(&run, &ben);
    trainer.until(|seal| seal.closed == 3);
    run.succeed("export model.safetensors --dir trainer --newest");
    assert_eq!(run.exported_steps(), 3);
}

#[test]
fn damaged_first_weights_are_not_used_but_fetched_again() {
    let (run, first) = Run::begin("");
    let (ada, path) = (run.join("ada", &first, ""), run.path("ada").join(FIRST_WEIGHTS));
    let sound = eventually("the first weights", || fs::read(&path).ok());
    drop(ada);
    let mut damaged = sound.clone();
    damaged[sound.len() / 4] ^= 1;
    fs::write(&path, damaged).unwrap();
    let mut ada = run.start("ada", "");
    ada.program.says("is damaged");
    eventually("sound weights", || (fs::read(&path).ok()? == sound).then_some(()));
}

#[test]
fn an_audit_prints_no_control_character_of_the_runs_name() {
    let (run, first) = Run::begin_from(&RECIPE.replace("'test'", r#""a\u001b[2Jb""#), "");
    let trainer = Training::join(&run, &first);
    trainer.until(|seal| seal.closed == 2);
    assert!(run.succeed("audit first").contains("run a [2Jb"));
}

/// The folder may be carried to a Windows machine, which keeps no claim until the start.
#[test]
fn init_advises_a_claim_after_the_start_for_windows() {
    let said = Run::describe(RECIPE).succeed("init run.toml --dir office");
    let (_, after_start) = said.split_once("swarmstep join").unwrap();
    assert!(after_start.contains("On Windows, claim it again after each start, while it runs"), "{said}");
}

#[test]
fn init_succeeds_though_nobody_reads_what_it_says() {
    let (run, (_, writer)) =
        (Run::describe(RECIPE), std::io::pipe().map(|(reader, writer)| (drop(reader), writer)).unwrap());
    assert!(run.command("init run.toml --dir office").stdout(writer).status().unwrap().success());
}
