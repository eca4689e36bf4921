//! Folders that an earlier release wrote still export, start, vote and save. See ../stored/README.md.

use std::fs;
use std::path::Path;
use std::process::Command;

use swarmstep_node::disk::{read_charter, read_votes};

use crate::program::eventually;
use crate::run::{Helper, RECIPE, Run, weights_after};
use crate::trainer::Training;

/// The stored runs have only this many parameters.
const VALUES: usize = 4;

/// A copy of a stored run, whose voters are running.
struct Resumed {
    run: Run,
    voters: [&'static str; 3],
    helpers: Vec<Helper>,
}

/// Exports, checks every bit of the result, and gives its number of steps.
#[track_caller]
fn export(run: &Run, options: &str) -> u64 {
    run.succeed(&format!("export model.safetensors --force {options}"));
    let (steps, tensors) = run.exported();
    let mut expected = weights_after(steps);
    for name in ["embed", "head"] {
        expected.get_mut(name).unwrap().1.truncate(VALUES * size_of::<f32>());
    }
    assert_eq!(tensors, expected, "after {steps} steps");
    steps
}

fn copy_of(name: &str) -> Run {
    let run = Run::describe(RECIPE);
    let stored = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored").join(name).join(".");
    assert!(Command::new("cp").arg("-R").arg(stored).arg(run.path("")).status().unwrap().success());
    run.succeed("claim --dir office");
    run
}

/// Audits a voter's copied folder, claims it and starts it.
fn start_again(run: &Run, voter: &str, contact: Option<&Helper>) -> Helper {
    run.succeed(&format!("audit {voter}"));
    run.succeed(&format!("claim --dir {voter}"));
    // On its old port it would be found by any other copy of this run that is being tested at the same time.
    fs::remove_file(run.path(voter).join("port")).unwrap();
    run.start(voter, &contact.map(|it| format!("--peer {}", it.place)).unwrap_or_default())
}

impl Resumed {
    /// Checks what each folder gives offline, starts the voters, and checks that they still have the saved checkpoint.
    fn start(name: &str, voters: [&'static str; 3], saved_steps: u64) -> Self {
        let run = copy_of(name);
        let mut helpers = Vec::<Helper>::new();
        for voter in voters {
            let votes = read_votes(&run.path(voter)).unwrap().0.expect("the vote file is intact");
            assert_eq!(votes.saved().unwrap().rank.closed, saved_steps);
            assert!(export(&run, &format!("--dir {voter} --offline")) >= saved_steps);
            helpers.push(start_again(&run, voter, helpers.first()));
        }
        fs::write(run.path("office/peers"), &helpers[0].place).unwrap();
        assert_eq!(export(&run, "--dir first"), saved_steps);
        Self { run, voters, helpers }
    }

    /// Checks that training goes on from exactly `stored_steps`, and that two more checkpoints are saved.
    fn train(&self, stored_steps: u64) -> Training {
        let trainer = Training::join(&self.run, &self.helpers[0]);
        assert_eq!(eventually("a first answer", || trainer.seals().first().map(|seal| seal.closed)), stored_steps);
        let next = (stored_steps + 1).next_multiple_of(2);
        for steps in [next, next + 2] {
            trainer.until(|seal| seal.closed == steps);
            self.voters.iter().for_each(|voter| self.run.wait_until_saved(voter, steps));
            assert_eq!(export(&self.run, "--dir ada"), steps);
        }
        trainer
    }

    /// Checks that the peers take a new order from the stored organiser's folder.
    fn roll_back(&self, trainer: &Training) {
        let before = self.run.anchor("first");
        let target = before.past[0];
        self.run.succeed(&format!("rollback --to {} --dir office --yes", target.epoch));
        trainer.until(|seal| seal.eras.rollback > before.rollback);
        assert_eq!(self.run.anchor("first").floor.rank.closed, target.closed);
    }
}

#[test]
fn a_stored_run_that_was_stopped_in_good_order_goes_on() {
    Resumed::start("5a969e5/plain", ["first", "ada", "ben"], 4).train(5);
}

#[test]
fn a_stored_run_with_an_open_lock_decides_the_locked_handover_and_goes_on() {
    let resumed = Resumed::start("5a969e5/locked", ["first", "ada", "ben"], 4);
    crate::run::wait_for_absent_voters();
    resumed.train(5);
    // The fourth voter never comes back, so only the lock can have seated it.
    let handovers = read_votes(&resumed.run.path("ben")).unwrap().1;
    assert!(handovers.iter().filter_map(|it| it.body.voters.as_ref()).any(|voters| voters.list().len() == 4));
}

#[test]
fn a_stored_run_that_was_recovered_goes_on_and_takes_a_new_order() {
    let resumed = Resumed::start("5a969e5/recovered", ["first", "ada", "cleo"], 6);
    resumed.roll_back(&resumed.train(7));
}

#[test]
fn a_stored_run_that_was_rolled_back_goes_on_without_the_undone_steps_and_takes_a_new_order() {
    let resumed = Resumed::start("5a969e5/rolled-back", ["first", "ada", "ben"], 4);
    assert_eq!(export(&resumed.run, "--dir ben --offline"), 4);
    resumed.roll_back(&resumed.train(4));
}

#[test]
fn a_stored_run_with_amendments_keeps_them_and_goes_on() {
    let resumed = Resumed::start("31daad28/amended", ["first", "ada", "ben"], 4);
    let newest = resumed.train(5).seals().pop().unwrap();
    let charter = read_charter(&resumed.run.path("office")).unwrap().unwrap();
    assert_eq!(newest.charter(&charter.into()).target.0, 12);
    assert!(resumed.run.succeed("amend --dir office").contains("epoch 1000"));
}

#[test]
fn a_stored_run_with_a_steward_that_was_amended_and_rolled_back_goes_on_and_takes_a_new_order() {
    let resumed = Resumed::start("31daad28/rolled-back", ["first", "ada", "ben"], 4);
    resumed.roll_back(&resumed.train(5));
}

#[test]
fn a_stored_run_with_a_withdrawn_amendment_and_a_rollback_goes_on_and_takes_a_new_order() {
    let resumed = Resumed::start("07173f4d/rolled-back", ["first", "ada", "ben"], 4);
    let trainer = resumed.train(5);
    assert!(resumed.run.succeed("amend --dir office").contains("is withdrawn"));
    resumed.roll_back(&trainer);
}

#[test]
fn a_stored_run_of_version_3002_goes_on_after_its_upgrade_and_takes_a_new_order() {
    let resumed = Resumed::start("c82c81d5/rolled-back", ["first", "ada", "ben"], 4);
    resumed.run.succeed("amend --dir office --upgrade --yes");
    let trainer = resumed.train(4);
    let charter = read_charter(&resumed.run.path("office")).unwrap().unwrap();
    let charter = trainer.seals().pop().unwrap().charter(&charter.into());
    assert_eq!((charter.target.0, charter.version()), (12, swarmstep_protocol::VERSION));
    resumed.roll_back(&trainer);
}

#[test]
fn a_stored_run_with_two_voters_keeps_its_steps_and_saves_once_a_third_has_come() {
    let run = copy_of("c82c81d5/two-voters");
    let mut helpers = Vec::new();
    for voter in ["first", "ada"] {
        assert_eq!(export(&run, &format!("--dir {voter} --offline")), 2);
        helpers.push(start_again(&run, voter, helpers.first()));
    }
    fs::write(run.path("office/peers"), &helpers[0].place).unwrap();
    helpers.push(run.join("ben", &helpers[0], ""));
    Resumed { run, voters: ["first", "ada", "ben"], helpers }.train(3);
}

#[test]
fn a_stored_run_of_version_3003_goes_on_after_its_upgrade_and_takes_a_new_order() {
    let resumed = Resumed::start("ed69aff3/rolled-back", ["first", "ada", "ben"], 4);
    resumed.run.succeed("amend --dir office --upgrade --yes");
    let trainer = resumed.train(5);
    let charter = read_charter(&resumed.run.path("office")).unwrap().unwrap();
    let charter = trainer.seals().pop().unwrap().charter(&charter.into());
    assert_eq!((charter.target.0, charter.version()), (12, swarmstep_protocol::VERSION));
    resumed.roll_back(&trainer);
}

#[test]
fn a_stored_run_whose_steward_is_pinned_goes_on() {
    let resumed = Resumed::start("ed69aff3/pinned", ["first", "ada", "ben"], 4);
    crate::run::wait_for_absent_voters();
    resumed.train(5);
}
