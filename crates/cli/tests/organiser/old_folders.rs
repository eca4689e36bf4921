//! The state comes out of folders of b89677d and e00b87c, and a new run goes on from an export. See ../stored/README.md.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use safetensors::SafeTensors;
use swarmstep_node::disk::{state_files, update_files};

use crate::program::eventually;
use crate::run::{Helper, RECIPE, Run, Tensors};
use crate::trainer::Training;
use crate::versions::files;

const PARTED: [&str; 2] = ["e00b87c/parted", "b89677d/parted"];
const EXPORT: &str = "export model.safetensors --dir ada --offline --optimizer";

/// A copy of a stored run, with its own run.toml.
fn stored(name: &str) -> Run {
    let (run, stored) = (Run::describe(RECIPE), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored").join(name));
    assert!(Command::new("cp").arg("-R").arg(stored.join(".")).arg(run.path("")).status().unwrap().success());
    run
}

fn read(run: &Run, name: &str) -> (HashMap<String, String>, Tensors) {
    let bytes = fs::read(run.path(name)).unwrap();
    let tensors = SafeTensors::deserialize(&bytes).unwrap().tensors().into_iter();
    let tensors = tensors.map(|(name, view)| (name, (view.dtype(), view.data().to_vec()))).collect();
    (SafeTensors::read_metadata(&bytes).unwrap().1.metadata().clone().unwrap(), tensors)
}

/// Checks that `model.safetensors` has every bit and every entry of the metadata that the old program wrote.
#[track_caller]
fn assert_exported(run: &Run, old_export: &str) {
    let ((metadata, tensors), (old_metadata, old_tensors)) = (read(run, "model.safetensors"), read(run, old_export));
    assert_eq!(tensors, old_tensors);
    old_metadata.iter().for_each(|(key, value)| assert_eq!(&metadata[key], value, "{key}"));
}

fn flip(path: &Path, at: impl Fn(&[u8]) -> usize) {
    let mut bytes = fs::read(path).unwrap();
    let at = at(&bytes);
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn newest_state(run: &Run) -> PathBuf {
    state_files(&run.path("ada")).unwrap().pop().unwrap()
}

/// Writes new.toml, which is the stored recipe with `model.safetensors` as its weights, and then edited.
fn write_recipe(run: &Run, edit: impl Fn(String) -> String) {
    let recipe = fs::read_to_string(run.path("run.toml")).unwrap().replace("first.safetensors", "model.safetensors");
    fs::write(run.path("new.toml"), edit(recipe)).unwrap();
}

/// Makes the run of new.toml in the old organiser's place, and starts its first peer.
fn begin(run: &Run) -> Helper {
    for folder in ["office", "first", "trainer"] {
        let _ = fs::remove_dir_all(run.path(folder));
    }
    let _ = fs::remove_file(run.path("trainer.txt"));
    run.succeed("init new.toml --dir office");
    fs::rename(run.path("office/first-peer"), run.path("first")).unwrap();
    run.succeed("claim --dir first");
    run.start("first", "")
}

fn first_answer(trainer: &Training) -> (u64, u64) {
    eventually("a first answer", || trainer.seals().first().map(|seal| (seal.epoch.0, seal.closed)))
}

/// Exports the newest state, once the first peer has this one.
fn export_epoch(run: &Run, epoch: u64) {
    eventually("the first peer to have the state", || {
        let succeeded = run.attempt("export model.safetensors --dir first --newest --optimizer --force").succeeded;
        (succeeded && read(run, "model.safetensors").0["swarmstep.epoch"] == epoch.to_string()).then_some(())
    });
}

#[test]
fn an_old_folder_gives_what_the_old_program_exported_and_is_left_as_it_is() {
    for name in PARTED.into_iter().chain(["e00b87c/killed"]) {
        let run = stored(name);
        let before = files(&run.path("ada"));
        run.succeed(EXPORT);
        assert_exported(&run, "ada.safetensors");
        run.succeed("export model.safetensors --dir ada --offline");
        assert_exported(&run, "ada-weights.safetensors");
        assert!(files(&run.path("ada")) == before, "{name} has changed");
    }
}

#[test]
fn the_updates_after_an_old_checkpoint_are_replayed_as_far_as_they_are_sound() {
    let run = stored("b89677d/killed");
    assert!(run.succeed(EXPORT).contains("the updates after it, 3 in all"));
    assert_exported(&run, "newest.safetensors");

    let updates = update_files(&run.path("ada")).unwrap();
    let [fifth, sixth, _] = updates.last_chunk().unwrap();
    flip(sixth, |bytes| bytes.len() - 1);
    run.attempt(EXPORT).assert_refused("holds epoch 7 of this run, which is later than epoch 5");
    fs::write(fifth, "").unwrap();
    assert!(run.succeed(&format!("{EXPORT} --force")).contains(".update, which is damaged"));
    assert_exported(&run, "ada.safetensors");
}

#[test]
fn a_damaged_newest_state_is_named_and_skipped() {
    let in_seal = |bytes: &[u8]| bytes.windows(14).position(|it| it == b"swarmstep.seal").unwrap() + 200;
    for place in [|bytes: &[u8]| bytes.len() - 1, |_: &[u8]| 0, in_seal] {
        let run = stored("e00b87c/parted");
        let newest = newest_state(&run);
        flip(&newest, place);
        let said = run.succeed(EXPORT);
        assert!(said.contains(&format!("{}, which is damaged", newest.file_name().unwrap().display())), "{said}");
        assert_exported(&run, "ben.safetensors");

        state_files(&run.path("ada")).unwrap().iter().for_each(|path| fs::write(path, "").unwrap());
        run.attempt(EXPORT).assert_refused("holds no sound state");
    }
}

#[test]
fn a_state_that_an_old_rollback_undid_is_exported_only_by_name() {
    let run = stored("b89677d/rolled-back");
    let said = run.succeed(EXPORT);
    // The journal has the skip seal that took the run back to epoch 7 with the state of step 2.
    let is_rolled_back = || {
        let (metadata, tensors) = read(&run, "model.safetensors");
        metadata["swarmstep.epoch"] == "7" && tensors == read(&run, "ada.safetensors").1
    };
    assert!(is_rolled_back());
    let seal = said.split_once("--seal ").expect(&said).1.split_once(' ').unwrap().0;
    run.succeed(&format!("{EXPORT} --seal {seal}"));
    assert_eq!(run.exported().0, 6);

    // The order is among the handovers too.
    flip(&run.path("ada/votes"), |_| 40);
    assert!(run.succeed(&format!("{EXPORT} --force")).contains("votes, which is damaged"));
    assert!(is_rolled_back());
}

#[test]
fn other_commands_refuse_an_old_folder_and_say_how_to_get_the_state_out() {
    for name in PARTED {
        let run = stored(name);
        let before = files(&run.path(""));
        for command in [
            "join --dir ada --no-upnp",
            "export --dir ada model.safetensors",
            "status --dir ada",
            "audit ada",
            "claim --dir ada",
            "invite --dir office cleo",
            "recover --dir office",
        ] {
            run.attempt(command).assert_refused("--offline --optimizer`, and give that file to `swarmstep init`");
            assert!(files(&run.path("")) == before, "{command} has changed a file");
        }
    }
}

/// Begins a run from the state of epoch 5. The old run's sixth gradient was 1 everywhere, as the trainer's is.
fn resume(name: &str) -> (Run, Helper, Training) {
    let run = stored(name);
    run.succeed(EXPORT);
    write_recipe(&run, |recipe| recipe);
    let first = begin(&run);
    let trainer = Training::join(&run, &first);
    assert_eq!(first_answer(&trainer), (5, 0));
    (run, first, trainer)
}

#[test]
fn a_run_from_a_folder_of_e00b87c_takes_the_old_runs_next_step() {
    let (run, _first, trainer) = resume("e00b87c/parted");
    // At staleness 1 this trainer cannot be stopped at one epoch, and may be shown the second state next.
    trainer.go_on();
    let seal = eventually("an update", || trainer.seals().into_iter().find(|seal| seal.closed > 0));
    assert!(seal.closed <= 2 && seal.epoch.0 == 5 + seal.closed, "{seal:?}");
    let root = if seal.closed == 1 { seal.state_root() } else { seal.bases[0] };
    assert_eq!(root.to_string(), read(&run, "next.safetensors").0["swarmstep.state_root"]);
}

#[test]
fn a_run_from_a_folder_of_b89677d_takes_the_old_runs_next_step_and_can_be_resumed_in_turn() {
    let (run, first, trainer) = resume("b89677d/parted");
    assert_eq!(trainer.until(|seal| seal.closed == 1), 6);
    export_epoch(&run, 6);
    assert_eq!(read(&run, "model.safetensors").1, read(&run, "next.safetensors").1);
    run.succeed("audit first");
    trainer.until(|seal| seal.closed == 2);
    let seventh = trainer.seals().pop().unwrap().state_root();
    drop((trainer, first));

    // With `go_on_alone` a first answer needs no anchor, and must not be of epoch 0 for that.
    write_recipe(&run, |recipe| format!("resume = true\ngo_on_alone = true\n{recipe}"));
    let first = begin(&run);
    let trainer = Training::join(&run, &first);
    assert_eq!(first_answer(&trainer), (6, 0));
    assert_eq!(trainer.until(|seal| seal.closed == 1), 7);
    assert_eq!(trainer.seals().pop().unwrap().state_root(), seventh);
}

#[test]
fn a_run_resumed_at_a_high_epoch_trains_saves_restarts_and_rolls_back() {
    const EPOCH: u64 = 5_000_001;
    let run = Run::describe(RECIPE);
    let bytes = fs::read(run.path("first.safetensors")).unwrap();
    let mut metadata = read(&run, "first.safetensors").0;
    metadata.extend([("swarmstep.epoch".into(), EPOCH.to_string()), ("swarmstep.steps".into(), "9".into())]);
    let tensors = SafeTensors::deserialize(&bytes).unwrap().tensors();
    fs::write(run.path("model.safetensors"), safetensors::serialize(tensors, Some(metadata)).unwrap()).unwrap();
    write_recipe(&run, |recipe| format!("resume = true\n{recipe}"));

    let first = begin(&run);
    export_epoch(&run, EPOCH);
    let (ada, _ben) = (run.join("ada", &first, ""), run.join("ben", &first, ""));
    let trainer = Training::join(&run, &first);
    assert_eq!(first_answer(&trainer), (EPOCH, 0));
    eventually("three voters", || {
        let handovers = swarmstep_node::disk::read_votes(&run.path("first")).ok()?.1;
        (handovers.last()?.body.voters.as_ref()?.list().len() >= 3).then_some(())
    });
    let saved = trainer.until(|seal| seal.closed == 2);
    run.wait_until_saved("first", 2);
    drop(ada);
    let _ada = run.start("ada", "");
    trainer.until(|seal| seal.closed == 4);
    run.wait_until_saved("ada", 4);
    run.succeed("export model.safetensors --dir ada");
    assert_eq!(run.exported_steps(), 4);
    run.succeed(&format!("rollback --to {saved} --dir office --peer {} --yes", first.place));
    assert!(trainer.until(|seal| seal.eras.rollback > 0) >= EPOCH + 4);
    run.succeed("audit first");
}

#[test]
fn resuming_is_asked_for_and_refuses_what_would_not_go_on_as_the_old_run_did() {
    let run = stored("b89677d/parted");
    run.succeed(EXPORT);
    let init = |edit: &dyn Fn(String) -> String| {
        let _ = fs::remove_dir_all(run.path("new"));
        write_recipe(&run, edit);
        run.attempt("init new.toml --dir new")
    };
    let resumes = |edit: &dyn Fn(String) -> String| {
        let outcome = init(edit);
        assert!(outcome.succeeded, "{}", outcome.said);
        outcome.said.contains("resumes   at epoch 5")
    };
    init(&|it| it.replace("adamw", "lamb")).assert_refused(r#"it was made by {"AdamW""#);
    init(&|it| it.replace("adamw", "sgd")).assert_refused("which this run's optimizer does not use");
    init(&|it| it.replace("staleness = 0", "staleness = 1")).assert_refused("signed_exp_avg_sq\", which it lacks");
    init(&|it| it.replace("[schedule]", "[schedule]\nskip_epochs = 3")).assert_refused("had come to 5");
    assert!(!run.path("new").exists());
    assert!(resumes(&|it| it.replace("[schedule]", "[schedule]\nskip_epochs = 5")));
    assert!(resumes(&|it| it.replace("\"adamw\"", "\"lamb\"\nreset = true")));
    assert!(!resumes(&|it| format!("resume = false\n{}", it.replace("adamw", "lamb"))));

    // What the old program exported could always be given as weights, and began at epoch 0.
    let old_export = |recipe: String| recipe.replace("model.safetensors", "ada-weights.safetensors");
    assert!(!resumes(&old_export));
    assert!(resumes(&|it| format!("resume = true\n{}", old_export(it))));
    init(&|_| format!("resume = true\n{RECIPE}")).assert_refused("`resume` needs weights from `swarmstep export`");
}

#[test]
fn init_does_not_guess_whether_what_an_old_export_fixes_is_a_buffer() {
    let run = stored("b89677d/killed");
    let init = |dir: &str, keys: &str| {
        let recipe =
            fs::read_to_string(run.path("run.toml")).unwrap().replace("first.safetensors", "ada-weights.safetensors");
        fs::write(run.path("next.toml"), recipe.replace("frozen = [\"frozen\"]", keys)).unwrap();
        run.attempt(&format!("init next.toml --dir {dir}"))
    };
    init("unsaid", "").assert_refused("whether \"frozen\" is a frozen parameter or a buffer");
    assert!(init("buffer", "averaged = ['frozen']").said.contains("the largest is \"frozen\""));
    assert!(init("none", "averaged = []").succeeded && init("named", "frozen = ['frozen']").succeeded);
}
