//! Orders: forcing the recovery of a run whose voters are gone, and rolling one back.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::time::Duration;

use nix::sys::signal::Signal;
use swarmstep_node::audit::Audit;
use swarmstep_node::disk::state_files;
use swarmstep_node::rendezvous::Dht;
use swarmstep_node::trust::{Organiser, Request, Subject};
use swarmstep_node::visit::Visit;
use swarmstep_organiser::office::{Office, Risk};
use swarmstep_protocol::{Anchor, AnchorBody, Body, Delivery, Epoch, Lineage, PastFloor, Wish};

use crate::backups::shell;
use crate::export::swarm;
use crate::forged_logs::{forge, sign_alone};
use crate::program::{PATIENCE, Program, eventually};
use crate::run::{Helper, Outcome, Run};
use crate::trainer::Training;

/// Trains until each of these peers knows of a saved checkpoint with more than so many steps, and stops at that.
pub fn save_beyond(run: &Run, trainer: &Training, steps: u64, peers: &[&str]) -> u64 {
    trainer.until(|seal| seal.closed > steps && seal.closed % 2 == 0 && seal.roster.0.len() >= 3);
    let steps = trainer.seals().last().unwrap().closed;
    peers.iter().for_each(|peer| run.wait_until_saved(peer, steps));
    steps
}

/// Goes on until a checkpoint is a past floor, and gives the newest of those.
fn past_floor(run: &Run, trainer: &Training, steps: u64) -> PastFloor {
    save_beyond(run, trainer, steps, &["first", "ada", "ben"]);
    save_beyond(run, trainer, steps + 2, &["first", "ada", "ben"]);
    run.anchor("first").past[0]
}

pub fn name_in_office(run: &Run, peer: &Helper) {
    fs::write(run.path("office/peers"), &peer.place).unwrap();
}

/// Runs a command, and types in an answer to each line that has `prompt` in it.
pub fn answering(run: &Run, line: &str, prompt: &str, mut answer: impl FnMut(&str) -> String) -> Outcome {
    let mut command = run.command(line);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = String::new();
    for line in BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap) {
        if line.contains(prompt) {
            writeln!(child.stdin.as_mut().unwrap(), "{}", answer(&line)).unwrap();
        }
        said += &(line + "\n");
    }
    let output = child.wait_with_output().unwrap();
    Outcome { succeeded: output.status.success(), said: said + &String::from_utf8(output.stderr).unwrap() }
}

/// Runs a command with --offline, and has each of its requests signed.
pub fn with_offline_key(run: &Run, line: &str) -> Outcome {
    answering(run, line, "swarmstep_request_", |request| {
        run.succeed(&format!("sign {request} --dir office --yes")).lines().last().unwrap().into()
    })
}

/// A visit from a peer's folder, and its request for an order.
fn request(run: &Run, folder: &str, wish: Wish) -> (Visit, Request) {
    let mut visit = Visit::begin(&run.path(folder), None, &[], Dht::Off, drop).unwrap();
    visit.verify(wish);
    let draft = visit.draft().unwrap().unwrap();
    (visit, Request { basis: draft.basis, subject: Subject::Order(draft.order.into()) })
}

fn signed(run: &Run, request: &Request) -> Anchor {
    let office = Office::open(&run.path("office")).unwrap();
    request.signed_order(&office.charter().run(), &office.approve(request, None).unwrap()).unwrap()
}

/// Recovers a run by an order although a warrant would do, which no command does.
pub fn overrule(run: &Run, peer: &str) {
    let (mut visit, request) = request(run, peer, Wish::Best);
    assert_eq!(visit.deliver(signed(run, &request), PATIENCE).unwrap(), Delivery::InEffect);
}

#[test]
fn a_run_with_too_few_voters_for_a_warrant_is_recovered_by_force_with_its_saved_checkpoint_and_saves_again() {
    let (run, [first, ada, ben], trainer, steps) = swarm("");
    name_in_office(&run, &ada);
    run.attempt("recover --dir office --yes").assert_refused("needs no recovery");
    drop((first, ada, ben, trainer));
    ["first", "ben", "trainer"].into_iter().for_each(|name| fs::remove_dir_all(run.path(name)).unwrap());
    let ada = run.start("ada", "");
    let _cleo = run.join("cleo", &ada, "");
    name_in_office(&run, &ada);

    run.attempt("recover --dir office --yes").assert_refused("too few voters");
    run.attempt("recover --dir office --force").assert_refused("nothing was signed");
    assert!(run.anchor("ada").id.era == 0 && !run.path("office/orders").exists());
    let said = run.succeed("recover --dir office --yes --force");
    assert!(said.contains("LATER CHECKPOINTS MAY HAVE BEEN SAVED") && said.contains("In effect"), "{said}");
    assert!(!said.contains("Nothing that") && !said.contains("ARE GIVEN UP"), "{said}");
    assert!(said.contains("lost their votes: ben, organiser, trainer."), "{said}");
    assert!(said.contains("1 of the 4 voters answered. The new voters: ada, cleo."), "{said}");
    assert_eq!(run.anchor("ada").floor.rank.closed, steps);

    let trainer = Training::join(&run, &ada);
    let later = save_beyond(&run, &trainer, steps, &["ada", "cleo"]);
    assert!(trainer.seals()[0].closed >= steps);
    run.succeed("export model.safetensors --dir cleo");
    assert_eq!(run.exported_steps(), later);
}

#[test]
fn a_recovery_without_any_holder_says_that_it_gives_up_saved_epochs_and_no_epoch_number_falls() {
    let (run, helpers, trainer, _) = swarm("");
    let reached = trainer.seals().last().unwrap().epoch;
    drop((helpers, trainer));
    state_files(&run.path("first")).unwrap().into_iter().for_each(|file| fs::remove_file(file).unwrap());
    let first = run.start("first", "");
    let recover = format!("recover --dir office --yes --peer {}", first.place);
    run.attempt(&recover).assert_refused("give up saved work");
    assert!(!run.path("office/orders").exists());
    let said = run.succeed(&format!("{recover} --force"));
    assert!(said.contains("SAVED EPOCHS ARE GIVEN UP") && said.contains("goes on from epoch 0"), "{said}");

    fs::remove_dir_all(run.path("trainer")).unwrap();
    let (_cleo, trainer) = (run.join("cleo", &first, ""), Training::join(&run, &first));
    save_beyond(&run, &trainer, 0, &["first"]);
    assert!(trainer.seals().iter().all(|seal| seal.epoch >= reached));
}

#[test]
fn a_saved_checkpoint_that_a_recovery_gave_up_is_warned_of_and_can_be_exported_and_gone_back_to() {
    let (run, helpers, trainer, steps) = swarm("");
    drop((helpers, trainer));
    state_files(&run.path("first")).unwrap().into_iter().for_each(|file| fs::remove_file(file).unwrap());
    let first = run.start("first", "");
    name_in_office(&run, &first);
    run.succeed("recover --dir office --yes --force");
    fs::remove_dir_all(run.path("trainer")).unwrap();
    let (_cleo, trainer) = (run.join("cleo", &first, ""), Training::join(&run, &first));
    save_beyond(&run, &trainer, steps + 2, &["first"]);

    let warning = "--offline --seal ";
    let mut ada = run.start("ada", &format!("--peer {}", first.place));
    ada.program.says(warning);
    drop(ada);
    let mut ada = run.start("ada", "");
    let seal: String = ada.program.says(warning).chars().take(16).collect();
    for source in ["--dir ada --offline".into(), format!("--dir cleo --peer {}", ada.place)] {
        let said = run.succeed(&format!("export model.safetensors {source} --seal {seal}"));
        assert!(said.contains("outside the run's history") && run.exported_steps() == steps, "{said}");
    }
    let mut ben = run.start("ben", &format!("--peer {}", first.place));
    ben.program.says(warning);
    let is_warned = || run.succeed("status --dir ben --json").contains("set_aside");
    eventually("the warning in the status", || is_warned().then_some(()));
    state_files(&run.path("ben")).unwrap().into_iter().for_each(|file| _ = fs::remove_file(file));
    eventually("the warning to end with the file", || (!is_warned()).then_some(()));
    let said = run.succeed(&format!("rollback --seal {seal} --dir office --yes --peer {}", ada.place));
    assert!(said.contains("SINCE THE TWO PARTED IS UNDONE"), "{said}");
    trainer.until(|it| it.eras.rollback > 0);
    assert!(format!("{}", run.anchor("first").floor.rank.seal).starts_with(&seal));
}

#[test]
fn what_a_rollback_has_undone_stays_undone_when_a_sleeper_wakes_and_after_a_blackout() {
    let (run, [mut first, ada, ben], trainer, steps) = swarm("");
    let cleo = run.join("cleo", &first, "");
    trainer.until(|seal| seal.roster.0.len() == 5);
    let target = past_floor(&run, &trainer, trainer.seals().last().unwrap().closed.max(steps) + 8);
    let target = *run.anchor("first").past.iter().rfind(|past| past.closed >= steps).unwrap_or(&target);
    let undone = trainer.seals().pop().unwrap();
    assert!(undone.closed > target.closed + 4, "the undone branch must stay the longer one");
    run.wait_until_saved("ben", undone.closed);
    ben.program.signal(Signal::SIGSTOP);

    name_in_office(&run, &first);
    run.attempt("rollback --to 1 --dir office --yes").assert_refused(&format!("{}", target.epoch));
    let said = run.succeed(&format!("rollback --to {} --dir office --yes", target.epoch));
    assert!(said.contains(&format!("AFTER EPOCH {} IS UNDONE", target.epoch)) && said.contains("In effect"), "{said}");
    let era = run.anchor("first").rollback;
    trainer.until(|seal| seal.eras.rollback == era);
    let resumed = trainer.seals().into_iter().find(|seal| seal.eras.rollback == era).unwrap();
    // It skips to the epoch that had been reached, with the checkpoint's state.
    assert_eq!((resumed.closed, resumed.epoch), (target.closed, undone.epoch));
    let cause = first.program.says("this peer's branch ");
    assert!(cause.contains("the organiser's order"), "{cause}");

    ben.program.signal(Signal::SIGCONT);
    trainer.until(|seal| seal.eras.rollback == era);
    eventually("the sleeper to hear of it", || (run.anchor("ben").rollback == era).then_some(()));
    let saved = save_beyond(&run, &trainer, target.closed, &["first", "ada", "ben"]);
    let before = trainer.seals();
    assert!(saved < undone.closed, "the undone branch must stay the longer one");
    drop((first, ada, ben, cleo, trainer));

    let helpers = ["ben", "first", "ada", "cleo"].map(|name| run.start(name, ""));
    let trainer = Training::join(&run, &helpers[1]);
    let later = save_beyond(&run, &trainer, saved, &["first", "ben"]);
    let told = [before, trainer.seals()].concat();
    assert!(told.is_sorted_by_key(|seal| (seal.epoch, seal.eras.rollback)));
    assert!(told.iter().filter(|seal| seal.epoch > undone.epoch).all(|seal| seal.eras.rollback == era));
    assert!(
        told.iter().skip_while(|seal| seal.eras.rollback != era).is_sorted_by(|a, b| b.closed.abs_diff(a.closed) <= 1)
    );
    run.succeed("export model.safetensors --dir ben");
    assert_eq!(run.exported_steps(), later);
    run.attempt(&format!("export model.safetensors --dir ben --epoch {}", undone.epoch)).assert_refused("is kept");
}

#[test]
fn peers_that_never_held_the_checkpoint_fetch_it_after_a_rollback() {
    let (run, [first, ..], trainer, steps) = &swarm("");
    let target = past_floor(run, trainer, *steps);
    // Without them the holders are no quorum.
    let newcomers = ["cleo", "dan", "eve"].map(|name| (name, run.join(name, first, "")));
    let floor = run.anchor("first").floor;
    newcomers.iter().for_each(|(name, _)| run.wait_until_saved(name, floor.rank.closed));
    let said = run.succeed(&format!("rollback --to {} --dir office --yes --peer {}", target.epoch, first.place));
    assert!(said.contains("The new voters: ada, ben, cleo, dan, eve, organiser"), "{said}");
    trainer.until(|seal| seal.eras.rollback > 0 && seal.roster.0.len() == 7);
}

#[test]
fn a_key_that_is_offline_signs_a_request_and_its_approval_is_good_for_no_other() {
    let (run, _helpers, trainer, steps) = swarm("");
    let target = past_floor(&run, &trainer, steps);
    let roll_back = |answer: &dyn Fn(&str) -> String| {
        let rollback = format!("rollback --to {} --dir ada --offline", target.epoch);
        answering(&run, &rollback, "swarmstep_request_", answer).succeeded
    };
    let sign =
        |request: &str| run.succeed(&format!("sign {request} --dir office --yes")).lines().last().unwrap().into();
    assert!(!roll_back(&|request| {
        let mut request: Request = request.parse().unwrap();
        let Subject::Order(order) = &mut request.subject else { panic!("a rollback is an order") };
        order.reached = Epoch(1000);
        sign(&request.to_string())
    }));
    assert_eq!(run.anchor("ada").id.era, 0);

    // The swarm has never seen this order.
    fs::write(run.path("office/orders"), "9000000000\n").unwrap();
    assert!(roll_back(&|request| {
        // The checkpoint outlasts the wait for the key, although the anchors let go of it.
        let is_dropped = || !run.anchor("ada").past.contains(&target);
        while !is_dropped() {
            save_beyond(&run, &trainer, trainer.seals().last().unwrap().closed, &["ada"]);
        }
        save_beyond(&run, &trainer, trainer.seals().last().unwrap().closed, &["ada"]);
        run.attempt(&format!("sign {request} --dir office --yes")).assert_refused("AN EARLIER ORDER IS UNDONE");
        sign(&format!("{request} --force"))
    }));
    let era: u64 = fs::read_to_string(run.path("office/orders")).unwrap().lines().last().unwrap().parse().unwrap();
    assert!((9_000_000_001..=9_000_000_000 + (1 << 32)).contains(&era), "{era}");
    trainer.until(|seal| seal.eras.rollback == era);
    assert!(trainer.seals().last().unwrap().closed <= target.closed + 1);
}

#[test]
fn peers_take_no_order_that_is_forged_or_older_than_one_that_they_have() {
    let (run, [first, ..], trainer, steps) = &swarm("");
    let target = past_floor(run, trainer, *steps);
    name_in_office(run, first);
    let (mut visit, request) = request(run, "ada", Wish::Epoch(target.epoch));
    let patience = Duration::from_secs(8);

    let forger = Organiser::new(visit.charter().charter().clone());
    let forged = request.signed_order(&forger.charter().run(), &forger.approve(&request, 1, &[].into())).unwrap();
    assert!(matches!(visit.deliver(forged, patience).unwrap(), Delivery::Pending { taken: 0, .. }));
    let stale = signed(run, &request);
    let altered = Anchor { body: stale.body.in_era(u64::MAX).into(), ..stale.clone() };
    assert!(matches!(visit.deliver(altered, patience).unwrap(), Delivery::Pending { taken: 0, .. }));
    assert_eq!(run.anchor("first").id.era, 0);
    drop(visit);

    let floor = run.anchor("first").floor;
    // The peers have missed the last order, so this takes another.
    run.succeed("recover --dir office --yes --force");
    let mut visit = Visit::begin(&run.path("ada"), None, &[], Dht::Off, drop).unwrap();
    assert_eq!(visit.deliver(stale, patience).unwrap(), Delivery::Outranked);
    save_beyond(run, trainer, floor.rank.closed, &["first", "ada", "ben"]);
    assert!(trainer.seals().iter().all(|seal| seal.eras.rollback == 0));
}

#[test]
fn an_order_that_the_peers_in_reach_have_missed_is_undone_only_by_force() {
    let (run, helpers, trainer, _) = swarm("");
    drop((helpers, trainer));
    let first = run.start("first", "");
    name_in_office(&run, &first);
    let floor = run.anchor("first").floor.rank.epoch;
    fs::write(run.path("office/orders"), "1\n").unwrap();
    let refusals = [("recover".into(), "give up saved work"), (format!("rollback --to {floor}"), "ORDER IS UNDONE")];
    let _ada = run.start("ada", &format!("--peer {}", first.place));
    for (command, refusal) in refusals {
        let outcome = run.attempt(&format!("{command} --dir office --yes"));
        outcome.assert_refused(refusal);
        outcome.assert_refused("the last order that this key signed");
        assert!(!outcome.said.contains("Nothing that"), "{}", outcome.said);
    }
    assert_eq!(fs::read(run.path("office/orders")).unwrap(), b"1\n");
    assert!(!run.path("office/warrants").exists());
}

#[test]
fn no_order_names_a_voter_whom_the_folder_has_revoked_though_no_peer_in_reach_has_heard_of_that() {
    let (run, helpers, trainer, _) = swarm("");
    drop((helpers, trainer));
    run.succeed("revoke ben --dir office --offline");
    let ben = run.start("ben", "");
    name_in_office(&run, &ben);
    let floor = run.anchor("ben").floor.rank.epoch;
    for command in ["recover".into(), format!("rollback --to {floor}")] {
        run.attempt(&format!("{command} --dir office --yes --force")).assert_refused("no peer has answered");
    }
    // Without the key's folder, nothing tells the visitor.
    let (_visit, request) = request(&run, "ben", Wish::Best);
    run.attempt(&format!("sign {request} --dir office --yes --force")).assert_refused("\"ben\" as a voter");
    assert!(Office::open(&run.path("office")).unwrap().approve(&request, None).is_err());
    assert!(!run.path("office/orders").exists());

    let ada = run.start("ada", "");
    let said = run.succeed(&format!("recover --dir office --yes --force --peer {} --peer {}", ben.place, ada.place));
    assert!(said.contains("The new voters: ada."), "{said}");
}

#[test]
fn an_order_whose_takers_have_gone_out_of_reach_is_not_said_to_be_out_of_force() {
    let (run, [first, ada, ben], trainer, _) = swarm("");
    drop((first, ada, ben, trainer));
    // These two cannot find each other, so no anchor can end the wait.
    let [first, ada] = ["first", "ada"].map(|name| {
        shell(&run, &format!("rm {name}/port"));
        run.start(name, "")
    });
    let (epoch, peers) = (run.anchor("first").floor.rank.epoch, format!("--peer {} --peer {}", first.place, ada.place));
    let mut command = run.command(&format!("rollback --to {epoch} --dir office --yes --force {peers}"));
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    eventually("the order to be taken", || (run.anchor("first").rollback > 0).then_some(()));
    drop((first, ada));
    let said = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("MAY BE IN FORCE") && !said.contains("not in force"), "{said}");
}

#[test]
fn a_rollback_that_is_in_effect_is_repeated_only_by_force() {
    let (run, [first, ..], trainer, steps) = &swarm("");
    name_in_office(run, first);
    let target = run.anchor("first").floor.rank;
    let rollback = format!("rollback --to {} --dir office --yes", target.epoch);
    run.succeed(&rollback);
    trainer.until(|seal| seal.eras.rollback > 0);
    save_beyond(run, trainer, *steps, &["first", "ada", "ben"]);
    let era = run.anchor("first").rollback;
    run.attempt(&rollback).assert_refused("ALREADY BEEN ROLLED BACK");
    assert_eq!(fs::read_to_string(run.path("office/orders")).unwrap(), format!("{era}\n"));
    run.succeed(&format!("{rollback} --force"));
}

#[test]
fn a_checkpoint_that_was_given_up_is_not_called_saved_by_a_disk_that_has_the_order_only_in_its_log() {
    let (run, helpers, trainer, _) = swarm("");
    drop((helpers, trainer));
    let saved = run.anchor("first").floor.rank.seal;
    state_files(&run.path("first")).unwrap().into_iter().for_each(|file| fs::remove_file(file).unwrap());
    let first = run.start("first", "");
    run.succeed(&format!("recover --dir office --yes --force --peer {}", first.place));
    drop(first);
    // As if Ada's peer had been killed between writing the log and the vote file.
    fs::copy(run.path("first/handovers.log"), run.path("ada/handovers.log")).unwrap();
    let said = run.succeed(&format!("export model.safetensors --dir ada --offline --seal {saved:.16}"));
    assert!(said.contains("outside the run's history"), "{said}");
}

#[test]
fn what_is_saved_while_a_forced_recovery_is_on_its_way_stays_in_exports_and_on_disks() {
    let (run, [first, _ada, ben], trainer, steps) = swarm("");
    name_in_office(&run, &first);
    let (visit, request) = request(&run, "ada", Wish::Best);
    let order = signed(&run, &request);
    let id = order.body.id;
    drop(visit);
    let later = save_beyond(&run, &trainer, steps + 4, &["first", "ada", "ben"]);
    let seal = run.anchor("first").floor.rank.seal;
    run.succeed("export model.safetensors --dir first");
    // The rest are no quorum, so no anchor follows the order.
    drop(ben);
    let mut visit = Visit::begin(&run.path("ada"), None, &[], Dht::Off, drop).unwrap();
    drop(trainer);
    visit.deliver(order, Duration::from_secs(10)).unwrap();
    drop(visit);
    ["first", "ada"].into_iter().for_each(|name| eventually("the order", || (run.anchor(name).id == id).then_some(())));

    run.attempt("export model.safetensors --dir first").assert_refused("which is later than");
    for options in ["--dir first", "--dir ada --offline"] {
        let said = run.succeed(&format!("export model.safetensors {options} --seal {seal:.16}"));
        assert!(run.exported_steps() == later && said.contains("outside the run's history"), "{said}");
    }
}

#[test]
fn an_audit_counts_no_epoch_that_a_rollback_has_undone_though_nothing_was_sealed_since() {
    let (run, helpers, trainer, steps) = swarm("");
    let target = run.anchor("first").floor.rank;
    save_beyond(&run, &trainer, steps, &["first", "ada", "ben"]);
    name_in_office(&run, &helpers[0]);
    let seals = fs::read(run.path("ada/seals.log")).unwrap();
    run.succeed(&format!("rollback --to {} --dir office --yes", target.epoch));
    eventually("the order", || (run.anchor("ada").rollback > 0).then_some(()));
    drop((helpers, trainer));
    // As if Ada's peer had been stopped before it had a state to go on from.
    fs::write(run.path("ada/seals.log"), seals).unwrap();
    let audit = Audit::of(&run.path("ada")).unwrap();
    assert_eq!(audit.kept().last().unwrap().seal.rank(), target);

    // The same if the undone epochs had more view changes than a lineage remembers.
    let last = &audit.entries.last().unwrap().seal;
    let mut late = Body { floor: last.rank(), parent: Default::default(), ..Body::clone(last) };
    late.lineage = (0..40).fold(Lineage::default(), |lineage, _| lineage.fork(last.round, last.rank()));
    (late.epoch.0, late.update, late.bases) = (last.epoch.0 + 50, None, [last.state_root()].into());
    let seals = audit.entries.iter().map(|entry| entry.seal.unchecked()).chain([sign_alone(late)]);
    fs::write(run.path("ada/seals.log"), forge(&Vec::from_iter(seals))).unwrap();
    assert_eq!(Audit::of(&run.path("ada")).unwrap().kept().last().unwrap().seal.rank(), target);
}

#[test]
fn a_recoverys_floor_replaces_a_later_export_only_by_force_though_nobody_remembers_that() {
    let (run, [first, ada, ben], trainer, steps) = swarm("");
    drop(ada);
    let later = save_beyond(&run, &trainer, steps + 2, &["first", "ben"]);
    run.succeed("export model.safetensors --dir first");
    drop((first, ben, trainer));
    let ada = run.start("ada", "");
    let _cleo = run.join("cleo", &ada, "");
    name_in_office(&run, &ada);
    run.succeed("recover --dir office --yes --force");

    run.attempt("export model.safetensors --dir ada").assert_refused("which is later than");
    assert_eq!(run.exported_steps(), later);
    run.succeed("export model.safetensors --dir ada --force");
    assert_eq!(run.exported_steps(), steps);
}

#[test]
fn a_recoverys_floor_replaces_a_later_export_that_a_rollback_has_undone() {
    let (run, [first, _ada, _ben], trainer, steps) = swarm("");
    let past = past_floor(&run, &trainer, steps);
    run.succeed("export model.safetensors --dir first");
    drop(trainer);
    name_in_office(&run, &first);
    run.succeed(&format!("rollback --to {} --dir office --yes", past.epoch));
    overrule(&run, "first");

    run.succeed("export model.safetensors --dir first");
    assert_eq!(run.exported_steps(), past.closed);
}

#[test]
fn a_rollback_that_is_run_again_tells_of_the_first_though_its_checkpoint_is_gone_or_a_recovery_has_followed() {
    let (run, [first, ..], trainer, steps) = &swarm("");
    name_in_office(run, first);
    let rollback = format!("rollback --to {} --dir office --yes", run.anchor("first").floor.rank.epoch);
    run.succeed(&rollback);
    overrule(run, "first");
    run.attempt(&rollback).assert_refused("MAY ALREADY HAVE BEEN ROLLED BACK");

    // The oldest is never dropped, so this takes a later one.
    trainer.until(|seal| seal.eras.rollback > 0);
    save_beyond(run, trainer, *steps, &["first", "ada", "ben"]);
    if run.anchor("first").floor.rank.closed % 4 == 0 {
        save_beyond(run, trainer, trainer.seals().last().unwrap().closed, &["first", "ada", "ben"]);
    }
    let (target, era) = (run.anchor("first").floor.rank, run.anchor("first").rollback);
    let rollback = format!("rollback --to {} --dir office --yes", target.epoch);
    run.succeed(&rollback);
    trainer.until(|seal| seal.eras.rollback > era);
    let is_kept =
        |anchor: AnchorBody| anchor.floor.rank == target || anchor.past.iter().any(|past| past.seal == target.seal);
    while is_kept(run.anchor("first")) {
        save_beyond(run, trainer, trainer.seals().last().unwrap().closed, &["first", "ada", "ben"]);
    }
    run.attempt(&rollback).assert_refused("HAS ALREADY BEEN ROLLED BACK");
}

#[test]
fn a_checkpoint_that_the_anchors_drop_during_its_download_is_not_said_to_be_of_another_history() {
    let (run, [first, ..], trainer, steps) = &swarm("");
    name_in_office(run, first);
    if save_beyond(run, trainer, *steps, &["first", "ada", "ben"]).is_multiple_of(4) {
        save_beyond(run, trainer, trainer.seals().last().unwrap().closed, &["first", "ada", "ben"]);
    }
    let mut command = run.command(&format!("rollback --to {} --dir office", run.anchor("first").floor.rank.epoch));
    let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(progress.any(|line| line.starts_with("Epoch ")));
    // The command looks for voters for some seconds more.
    trainer.go_on();
    let said = String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap();
    assert!(said.contains("IS UNDONE") && !said.contains("another history"), "{said}");
}

#[test]
fn a_disk_that_missed_a_rollback_does_not_replace_an_export_with_what_was_undone() {
    let (run, [first, ada, ben], trainer, steps) = swarm("");
    name_in_office(&run, &first);
    let target = run.anchor("first").floor.rank.epoch;
    save_beyond(&run, &trainer, steps, &["first", "ada", "ben"]);
    drop(ben);
    run.succeed(&format!("rollback --to {target} --dir office --yes"));
    run.succeed("export model.safetensors --dir first");
    let good = run.exported_steps();
    drop((first, ada, trainer));
    for options in ["--offline", ""] {
        run.attempt(&format!("export model.safetensors --dir ben {options}"))
            .assert_refused("rollback that is unknown");
        assert_eq!(run.exported_steps(), good);
    }
    run.succeed("export model.safetensors --dir first --offline");
}

#[test]
fn a_rollback_by_one_voter_takes_force_and_keeps_a_copy_from_which_an_emptied_peer_goes_on() {
    let (run, helpers, trainer, steps) = swarm("");
    drop((helpers, trainer));
    let ada = run.start("ada", "");
    name_in_office(&run, &ada);
    let rollback = format!("rollback --to {} --dir office --yes", run.anchor("ada").floor.rank.epoch);
    run.attempt(&rollback).assert_refused("COULD GO ON WITHOUT THIS ROLLBACK");
    assert!(!run.path("office/orders").exists());
    let said = run.succeed(&format!("{rollback} --force"));
    assert!(said.contains("THE ORDER IS LOST IF THAT DISK IS") && !said.contains("In effect"), "{said}");
    drop(ada);

    state_files(&run.path("ada")).unwrap().into_iter().for_each(|file| fs::remove_file(file).unwrap());
    shell(&run, "cp office/spare-states/* ada/states");
    let ada = run.start("ada", "");
    run.succeed(&format!("export model.safetensors --invitation {}", run.invite("cleo", &ada)));
    assert_eq!(run.exported_steps(), steps);
}

#[test]
fn peers_that_have_missed_the_last_order_confirm_no_amendment_unless_it_was_never_delivered() {
    let (run, [first, ..], ..) = &swarm("");
    name_in_office(run, first);
    let (_, request) = request(run, "ada", Wish::Best);
    let office = || Office::open(&run.path("office")).unwrap();
    let approval = office().approve_withheld(&request, None).unwrap();
    run.succeed("amend --dir office");

    let order = request.signed_order(&office().charter().run(), &approval).unwrap();
    office().release(order.body.id.era).unwrap();
    for changes in ["", "--lr 0.5 --yes"] {
        run.attempt(&format!("amend --dir office {changes}")).assert_refused("MAY HAVE BEEN OVERRULED");
    }
    let mut signing = None;
    answering(run, "amend --dir ada --lr 0.5 --offline", "swarmstep_request_", |request| {
        signing = Some(run.attempt(&format!("sign {request} --dir office --yes")));
        String::new()
    });
    signing.unwrap().assert_refused("MAY HAVE BEEN OVERRULED");
    run.succeed("sign --abandon --dir office");
    run.attempt("recover --dir office --yes").assert_refused("needs no recovery");
}

#[test]
fn a_disk_whose_log_has_lost_a_rollback_exports_only_a_state_that_is_named() {
    let (run, helpers, trainer, steps) = swarm("");
    let target = run.anchor("first").floor.rank;
    save_beyond(&run, &trainer, steps, &["first", "ada", "ben"]);
    name_in_office(&run, &helpers[0]);
    run.succeed(&format!("rollback --to {} --dir office --yes", target.epoch));
    eventually("the order", || (run.anchor("ada").rollback > 0).then_some(()));
    drop((helpers, trainer));
    let mut log = fs::read(run.path("ada/handovers.log")).unwrap();
    log.truncate(50);
    fs::write(run.path("ada/handovers.log"), log).unwrap();
    let (export, seal) = ("export model.safetensors --dir ada --offline", format!("--seal {:.16}", target.seal));
    run.attempt(export).assert_refused(&seal);
    run.attempt("audit ada").assert_refused("lacks an order");
    run.succeed(&format!("{export} {seal}"));
    assert_eq!(run.exported_steps(), steps);
}

#[test]
fn only_orders_that_no_peer_has_shown_and_no_copy_has_signed_can_be_abandoned() {
    let (run, ..) = &swarm("");
    let (_, mut request) = request(run, "ada", Wish::Best);
    let sign = |folder: &str, request: &Request| {
        let office = Office::open(&run.path(folder)).unwrap();
        let approval = office.approve(request, office.risk(request).unwrap()).unwrap();
        request.signed_order(&office.charter().run(), &approval).unwrap().body.id.era
    };
    let delivered = sign("office", &request);
    request.basis.signed_ids.insert(delivered);
    (0..2).for_each(|_| _ = sign("office", &request));
    (0..2).for_each(|_| _ = run.succeed("sign --abandon --dir office"));
    assert_eq!(Office::open(&run.path("office")).unwrap().risk(&request).unwrap(), None);
    run.attempt("sign --abandon --dir office").assert_refused("no order to abandon");

    shell(run, "cp -r office backup");
    sign("backup", &request);
    run.attempt("sign --abandon --dir backup").assert_refused("no order to abandon");
}

#[test]
fn voters_who_wait_for_a_lost_checkpoint_copy_the_one_that_a_rollback_goes_to() {
    let (run, helpers, trainer, steps) = swarm("");
    let target = past_floor(&run, &trainer, steps);
    helpers.iter().for_each(|helper| helper.program.signal(Signal::SIGSTOP));
    drop((helpers, trainer));
    for name in ["first", "ada", "ben", "trainer"] {
        _ = fs::remove_dir_all(run.path(name).join("updates"));
        for file in fs::read_dir(run.path(name).join("states")).unwrap().map(|entry| entry.unwrap().path()) {
            if name != "first" || !file.to_string_lossy().contains(&target.seal.to_string()) {
                fs::remove_file(file).unwrap();
            }
        }
    }
    let first = run.start("first", "");
    let others = ["ada", "ben"].map(|name| run.start(name, &format!("--peer {}", first.place)));
    let peers = String::from_iter(others.iter().chain([&first]).map(|peer| format!(" --peer {}", peer.place)));
    let said = run.succeed(&format!("rollback --to {} --dir office --yes{peers}", target.epoch));
    assert!(said.contains("In effect"), "{said}");
}

#[test]
fn a_forced_rollback_keeps_its_spare_copy_outside_the_only_holders_folder() {
    let (run, helpers, trainer, steps) = swarm("");
    helpers.iter().for_each(|helper| helper.program.signal(Signal::SIGSTOP));
    drop((helpers, trainer));
    // As in the guide, where the first peer may stay in the organiser's folder.
    fs::rename(run.path("ada"), run.path("office/first-peer")).unwrap();
    let holder = run.start("office/first-peer", "");
    name_in_office(&run, &holder);
    let rollback = format!("rollback --to {} --force", run.anchor("office/first-peer").floor.rank.epoch);
    run.attempt(&format!("{rollback} --dir office --yes")).assert_refused("--spare FOLDER");
    let offline = format!("{rollback} --dir office/first-peer --offline");
    run.attempt(&offline).assert_refused("--spare FOLDER");
    run.attempt(&format!("{offline} --spare office/first-peer/spare")).assert_refused("is inside");
    run.attempt(&format!("{offline} --spare run.toml")).assert_refused("cannot keep a copy");
    assert_eq!(run.anchor("office/first-peer").id.era, 0);
    let outcome = with_offline_key(&run, &format!("{offline} --spare stick"));
    assert!(outcome.succeeded, "{}", outcome.said);
    drop(holder);

    shell(&run, "rm office/first-peer/states/* && cp stick/* office/first-peer/states");
    run.succeed("export model.safetensors --dir office/first-peer --offline");
    assert_eq!(run.exported_steps(), steps);
}

#[test]
fn an_order_that_fails_or_is_interrupted_before_its_delivery_is_not_expected_of_the_peers() {
    let (run, ..) = &swarm("");
    let (_, request) = request(run, "ada", Wish::Best);
    shell(run, "cp -r office backup && mkdir office/withheld-orders.unfinished");
    let office = Office::open(&run.path("office")).unwrap();
    assert!(office.approve_withheld(&request, None).is_err());
    assert_eq!(office.risk(&request).unwrap(), None);

    let backup = Office::open(&run.path("backup")).unwrap();
    let approval = backup.approve_withheld(&request, Some(Risk::FolderIsCopy)).unwrap();
    assert_eq!(backup.risk(&request).unwrap(), Some(Risk::FolderIsCopy));
    backup.release(request.signed_order(&backup.charter().run(), &approval).unwrap().body.id.era).unwrap();
    assert!(backup.knows_all_orders().unwrap() && backup.has_missed_order(&request.basis).unwrap());
}

#[test]
fn an_order_whose_delivery_has_begun_cannot_be_abandoned() {
    let (run, helpers, ..) = &swarm("");
    name_in_office(run, &helpers[0]);
    let rollback = format!("rollback --to {} --dir office --yes", run.anchor("first").floor.rank.epoch);
    Program::start(run.command(&rollback)).says("Delivering the order");
    run.attempt("sign --abandon --dir office").assert_refused("no order to abandon");
}

#[test]
fn an_offline_keys_order_brings_the_revocations_that_the_peers_have_missed() {
    let (run, [first, ada, ben], trainer, _) = swarm("");
    let invitation = run.invite("mal", &first);
    drop(ada);
    run.succeed(&format!("revoke mal --dir office --peer {}", first.place));
    drop((first, ben, trainer));
    let ada = run.start("ada", "");
    let outcome = with_offline_key(&run, "recover --dir ada --force --offline");
    assert!(outcome.succeeded, "{}", outcome.said);
    let export = format!("export model.safetensors --invitation {invitation} --peer {}", ada.place);
    run.attempt(&export).assert_refused("has revoked mal's");
}

#[test]
fn an_older_checkpoint_is_called_saved_though_only_the_folders_own_disk_has_it() {
    let (run, helpers, trainer, steps) = swarm("");
    let epoch = past_floor(&run, &trainer, steps).epoch;
    drop((helpers, trainer));
    let said = run.succeed(&format!("export model.safetensors --dir first --epoch {epoch}"));
    assert!(said.contains("a saved checkpoint"), "{said}");
}
