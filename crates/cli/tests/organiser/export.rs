//! Taking the model out of a swarm that is running, one that has stopped training, and one that is failing.

use std::collections::BTreeSet;
use std::fs;

use nix::sys::signal::Signal;
use swarmstep_node::disk::{identity, read_votes, state_files, update_files};
use swarmstep_node::rendezvous::Dht;
use swarmstep_node::visit::{FetchError, Visit};
use swarmstep_protocol::{Seal, VisitError, Wish};
use swarmstep_tensor::weights::Slots;

use crate::program::{Program, eventually};
use crate::run::{Helper, Run};
use crate::trainer::Training;

const HELPERS: [&str; 3] = ["first", "ada", "ben"];

/// Three helpers and a trainer, all voters, halted at a saved checkpoint that all four hold. Gives its steps too.
pub fn swarm(join_options: &str) -> (Run, [Helper; 3], Training, u64) {
    let (run, first) = Run::begin(join_options);
    let (ada, ben) = (run.join("ada", &first, join_options), run.join("ben", &first, join_options));
    let trainer = Training::join(&run, &first);
    trainer.until(|seal| seal.roster.0.len() == 4);
    let voters = || read_votes(&run.path("first")).ok()?.1.pop()?.body.voters.clone();
    eventually("four voters", || voters().filter(|voters| voters.list().len() == 4));
    let epoch = trainer.until(|seal| seal.roster.0.len() == 4 && seal.floor.closed > 0 && seal.closed % 2 == 0);
    for name in HELPERS {
        let is_it = |path: &std::path::PathBuf| path.to_string_lossy().contains(&format!("{epoch:012}-"));
        eventually("the checkpoint", || state_files(&run.path(name)).ok()?.into_iter().find(is_it));
    }
    let steps = trainer.seals().last().unwrap().closed;
    HELPERS.iter().for_each(|name| run.wait_until_saved(name, steps));
    (run, [first, ada, ben], trainer, steps)
}

#[test]
fn a_running_swarm_gives_a_saved_checkpoint_to_a_visitor_that_takes_no_seat() {
    let (run, [first, ..], trainer, steps) = &swarm("");
    trainer.go_on();
    let saved = |seal: &Seal| Some(seal.floor.closed).filter(|closed| closed > steps);
    let saved_before = eventually("a later checkpoint", || saved(trainer.seals().last()?));
    for source in [format!("--invitation {}", run.invite("cleo", first)), "--dir ada".into()] {
        let said = run.succeed(&format!("export model.safetensors {source}"));
        assert!(said.contains("the newest saved checkpoint"), "{said}");
        let exported = run.exported_steps();
        assert!(exported >= saved_before && exported % 2 == 0, "{exported} after {saved_before} was saved");
    }
    let exported = run.exported_steps();
    eventually("more epochs", || trainer.seals().pop().filter(|seal| seal.closed > exported + 4));
    let members: BTreeSet<_> =
        HELPERS.iter().chain(&["trainer"]).map(|name| identity(&run.path(name)).unwrap()).collect();
    let seated =
        trainer.seals().into_iter().flat_map(|seal| seal.roster.0.to_vec()).map(|member| member.info.contact.id.key);
    assert_eq!(BTreeSet::from_iter(seated), members);
}

#[test]
fn the_last_checkpoint_is_exported_after_training_has_stopped_but_not_to_the_revoked() {
    let (run, [first, ..], trainer, steps) = &swarm("");
    assert!(trainer.seals().iter().all(|seal| seal.floor.closed < *steps));
    let invitation = run.invite("cleo", first);
    run.succeed(&format!("export model.safetensors --invitation {invitation}"));
    assert_eq!(run.exported_steps(), *steps);

    run.succeed(&format!("export model.safetensors --invitation {invitation} --optimizer"));
    assert!(run.exported().1.contains_key("__optimizer__.embed.momentum_buffer"));

    run.succeed(&format!("revoke cleo --dir office --peer {}", first.place));
    run.attempt(&format!("export other.safetensors --invitation {invitation}")).assert_refused("has revoked cleo's");
}

#[test]
fn one_holder_is_enough_when_another_freezes_and_a_third_is_killed_in_mid_download() {
    // The cap makes the download last, and the trainer, which has none, leaves.
    let (run, [first, ada, _ben], trainer, steps) = swarm("--max-upload 200kB");
    drop(trainer);
    let invitation = run.invite("cleo", &first);
    let mut export =
        Program::start(run.command(&format!("export model.safetensors --invitation {invitation} --optimizer")));
    assert!(export.says("Epoch ").contains(": 0% of"));
    drop(first);
    ada.program.signal(Signal::SIGSTOP);
    assert!(!run.path("model.safetensors").exists(), "it was over before the faults");
    assert!(export.ends().success());
    let (exported, mut tensors) = run.exported();
    tensors.retain(|name, _| !name.starts_with("__optimizer__."));
    assert!(exported == steps && tensors == crate::run::weights_after(steps));
}

#[test]
fn a_checkpoint_that_has_rotted_on_some_disks_comes_from_the_sound_one() {
    let (run, _helpers, trainer, steps) = &swarm("");
    // Nobody has it in memory any longer.
    trainer.until(|seal| seal.closed == steps + 1 && seal.floor.closed == *steps);
    for path in ["first", "ada", "trainer"].into_iter().flat_map(|name| state_files(&run.path(name)).unwrap()) {
        let Ok(mut bytes) = fs::read(&path) else { continue };
        let at = bytes.len() / 4;
        bytes[at] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    run.succeed("export model.safetensors --dir first");
    assert_eq!(run.exported_steps(), *steps);
}

#[test]
fn without_a_saved_checkpoint_export_says_what_to_do_and_that_works() {
    let (run, mut first) = Run::begin("");
    fs::write(run.path("model.safetensors"), "precious").unwrap();
    run.attempt("export model.safetensors --dir first --force").assert_refused("takes three peers, and the run has 1");
    assert_eq!(fs::read(run.path("model.safetensors")).unwrap(), b"precious");
    run.succeed("export model.safetensors --dir first --newest --force");
    assert_eq!(run.exported_steps(), 0);

    let trainer = Training::join(&run, &first);
    trainer.until(|seal| seal.closed == 3);
    run.attempt("export model.safetensors --dir first").assert_refused("--newest");
    drop(trainer);
    first.program.signal(Signal::SIGINT);
    first.program.ends();
    run.attempt("export model.safetensors --dir trainer").assert_refused("--offline");
    run.succeed("export model.safetensors --dir trainer --offline");
    assert_eq!(run.exported_steps(), 3);
}

#[test]
fn export_does_not_advise_waiting_for_a_save_that_too_few_voters_cannot_make() {
    let (run, first) = Run::begin("");
    let _helpers = ["ada", "ben"].map(|name| {
        run.succeed(&format!("invite {name} --dir office --no-vote --peer {}", first.place));
        run.join(name, &first, "")
    });
    let trainer = Training::join(&run, &first);
    trainer.until(|seal| seal.roster.0.len() == 4);
    let outcome = run.attempt("export model.safetensors --dir first");
    outcome.assert_refused("takes three voters");
    assert!(!outcome.said.contains("wait,"), "{}", outcome.said);
}

#[test]
fn a_checkpoint_that_a_swarm_of_two_has_left_behind_is_exported_with_word_of_where_the_run_is() {
    let (run, [_first, ada, ben], trainer, steps) = swarm("");
    trainer.until(|seal| seal.floor.closed == steps);
    for mut helper in [ada, ben] {
        helper.program.signal(Signal::SIGINT);
        helper.program.ends();
    }
    let epoch = trainer.until(|seal| seal.roster.0.len() == 2 && seal.closed >= steps + 8);
    let said = run.succeed("export model.safetensors --dir first");
    assert!(run.exported_steps() < steps + 8);
    assert!(said.contains(&format!("The run is at epoch {epoch}: --newest takes that")), "{said}");
}

#[test]
fn a_holder_that_is_back_alone_after_a_blackout_gives_the_saved_checkpoint_and_so_does_its_disk() {
    let (run, helpers, trainer, steps) = swarm("");
    // The state that it goes on from is not the checkpoint.
    trainer.until(|seal| seal.closed == steps + 1);
    drop((helpers, trainer));
    let export = |source: &str| {
        let said = run.succeed(&format!("export model.safetensors {source}"));
        assert!(said.contains(", a saved checkpoint") && said.contains("a newer checkpoint may exist"), "{said}");
        assert_eq!(run.exported_steps(), steps);
        fs::remove_file(run.path("model.safetensors")).unwrap();
    };
    export("--dir ben");
    let ada = run.start("ada", "");
    export(&format!("--invitation {}", run.invite("cleo", &ada)));
    let said = run.succeed("export model.safetensors --invitation cleo.txt --newest");
    assert!(said.contains("a newer checkpoint may exist") && run.exported_steps() >= steps, "{said}");
}

#[test]
fn an_older_checkpoint_is_exported_by_its_epoch_and_for_any_other_epoch_those_are_listed() {
    let (run, [first, ..], trainer, steps) = &swarm("");
    for more in [2, 4, 6] {
        trainer.until(|seal| seal.closed == steps + more);
        run.wait_until_saved("ada", steps + more);
    }
    let anchor = run.anchor("ada");
    let source = format!("--invitation {}", run.invite("cleo", first));
    assert!(anchor.past.len() >= 2);
    for past in &anchor.past {
        let said = run.succeed(&format!("export model.safetensors {source} --epoch {}", past.epoch));
        assert!(said.contains(", a saved checkpoint") && run.exported_steps() == past.closed, "{said}");
    }
    let kept = anchor.past.iter().rev().map(|past| past.epoch).chain([anchor.floor.rank.epoch]);
    let kept = Vec::from_iter(kept.map(|epoch| epoch.to_string())).join(", ");
    run.attempt(&format!("export model.safetensors {source} --epoch 1"))
        .assert_refused(&format!("can be had: {kept}:"));
}

#[test]
fn the_newest_state_of_a_swarm_that_is_training_is_exported_as_unconfirmed() {
    let (run, _helpers, trainer, steps) = &swarm("");
    trainer.until(|seal| seal.closed == steps + 1);
    let said = run.succeed("export model.safetensors --dir ada --newest");
    assert!(said.contains("unconfirmed") && run.exported_steps() == steps + 1, "{said}");
    trainer.go_on();
    let reached = eventually("more epochs", || trainer.seals().pop().filter(|seal| seal.closed > steps + 10)).closed;
    run.succeed("export model.safetensors --dir ada --newest");
    assert!(run.exported_steps() >= reached);
}

#[test]
fn a_file_that_is_not_an_export_is_kept_and_the_organisers_folder_is_told_from_a_peers() {
    let run = Run::describe(crate::run::RECIPE);
    run.succeed("init run.toml --dir office");
    let weights = fs::read(run.path("first.safetensors")).unwrap();
    run.attempt("export first.safetensors --dir office/first-peer --offline").assert_refused("--force");
    assert!(fs::read(run.path("first.safetensors")).unwrap() == weights);
    for command in ["export model.safetensors", "join"] {
        run.attempt(&format!("{command} --dir office")).assert_refused("such as office/first-peer");
    }
}

#[test]
fn a_file_that_cannot_be_written_is_refused_before_the_swarm_is_asked() {
    let run = Run::describe("");
    run.attempt("export nowhere/model.safetensors --dir first").assert_refused("cannot write nowhere/model");
}

#[test]
fn a_stored_state_that_the_journal_is_ahead_of_is_not_called_the_newest() {
    let (run, helpers, trainer, steps) = swarm("");
    let epoch = trainer.until(|seal| seal.closed == steps + 1);
    let is_it = |path: &std::path::PathBuf| path.to_string_lossy().contains(&format!("{epoch:012}-"));
    eventually("the update", || update_files(&run.path("ada")).ok()?.into_iter().find(is_it));
    drop(helpers);
    let said = run.succeed("export model.safetensors --dir ada --offline");
    assert!(run.exported_steps() == steps && !said.contains("the newest") && said.contains("journal"), "{said}");
}

#[test]
fn a_disk_that_is_behind_replaces_a_later_export_only_by_force() {
    let (run, [first, ada, ben], trainer, steps) = swarm("");
    drop(ben);
    trainer.until(|seal| seal.closed == steps + 1);
    run.succeed("export model.safetensors --dir ada --newest");
    drop((first, ada, trainer));
    for options in ["--offline", ""] {
        run.attempt(&format!("export model.safetensors --dir ben {options}")).assert_refused("later");
        assert_eq!(run.exported_steps(), steps + 1);
    }
    run.succeed("export model.safetensors --dir ben --offline --force");
    assert_eq!(run.exported_steps(), steps);
}

#[test]
fn where_no_peer_answers_export_does_not_advise_asking_one_for_the_newest_state() {
    let (run, helpers, trainer, steps) = swarm("");
    let epoch = trainer.until(|seal| seal.closed == steps + 1);
    eventually("the anchor", || (run.anchor("ada").head.epoch.0 >= epoch).then_some(()));
    drop((helpers, trainer));
    let said = run.succeed("export model.safetensors --dir ada");
    assert!(said.contains("No peer has answered") && !said.contains("--newest takes"), "{said}");
}

#[test]
fn a_run_of_one_peer_says_that_saving_takes_three() {
    let (run, mut first) = Run::begin("");
    first.program.says("In step with the swarm");
    let visit = Visit::begin(&run.path("first"), None, &[], Dht::Off, drop).unwrap();
    let error = visit.fetch(Wish::Saved, Slots::Without).err().unwrap();
    assert!(matches!(error, FetchError::Visit(VisitError::TooFewPeers { peers: 1, .. })), "{error}");
    run.attempt("export model.safetensors --dir first").assert_refused("start more peers, or take the newest");
}

#[test]
fn a_voter_that_awaits_a_claim_is_no_proof_of_what_is_saved() {
    let (run, first) = Run::begin("");
    Training::join(&run, &first).until(|seal| seal.closed == 1);
    drop(first);
    swarmstep_node::disk::withdraw_claim(&run.path("first")).unwrap();
    let mut first = run.start("first", "");
    first.program.says("waiting for a claim");
    run.attempt("export model.safetensors --dir first").assert_refused("so one may exist");
    assert!(run.succeed("export model.safetensors --dir first --newest").contains("a newer checkpoint may exist"));
    eventually("the claim", || run.attempt("claim --dir first").succeeded.then_some(()));
    let is_sure = || run.attempt("export model.safetensors --dir first").said.contains("no checkpoint is saved");
    eventually("its word", || is_sure().then_some(()));
}

#[test]
fn an_export_that_another_has_overtaken_leaves_the_later_checkpoint_in_the_file() {
    // The cap makes the download last, and the trainer, which has none, leaves meanwhile.
    let (run, [first, _ada, _ben], trainer, steps) = swarm("--max-upload 200kB");
    drop(trainer);
    let invitation = run.invite("cleo", &first);
    let mut slow =
        Program::start(run.command(&format!("export model.safetensors --invitation {invitation} --optimizer")));
    slow.says("Epoch ");
    slow.signal(Signal::SIGSTOP);
    assert!(!run.path("model.safetensors").exists(), "it was over before it was stopped");
    let trainer = Training::start(&run, "trainer", "trainer.txt");
    trainer.until(|seal| seal.closed == steps + 2);
    run.wait_until_saved("ada", steps + 2);
    run.succeed("export model.safetensors --dir ada");
    slow.signal(Signal::SIGCONT);
    slow.ends();
    assert_eq!(run.exported().0, steps + 2);
}

#[test]
fn a_longer_branch_that_lacks_the_saved_checkpoint_in_a_file_replaces_it_only_by_force() {
    let (run, helpers, trainer, steps) = swarm("");
    helpers.iter().for_each(|helper| helper.program.signal(Signal::SIGSTOP));
    trainer.until(|seal| seal.closed == steps + 8);
    drop((trainer, helpers));
    let first = run.start("first", "");
    let _others = ["ada", "ben"].map(|name| run.start(name, &format!("--peer {}", first.place)));
    crate::run::wait_for_absent_voters();
    let trainer = Training::start(&run, "cleo", &run.invite("cleo", &first));
    trainer.until(|seal| seal.closed == steps + 2);
    run.wait_until_saved("ada", steps + 2);
    run.succeed("export model.safetensors --dir ada");

    run.attempt("export model.safetensors --dir trainer --offline").assert_refused("of a branch that lacks that");
    assert_eq!(run.exported().0, steps + 2);
    run.succeed("export model.safetensors --dir trainer --offline --force");
    assert_eq!(run.exported().0, steps + 8);
}
