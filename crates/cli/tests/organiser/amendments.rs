//! Steering a running swarm with `amend`, and its end.

use std::fs;

use nix::sys::signal::Signal;
use swarmstep_node::trust::{Request, Subject};
use swarmstep_organiser::office::Office;
use swarmstep_protocol::{Amendment, Amendments, Change, Epoch, Halt, Proof, Seal};

use crate::backups::shell;
use crate::export::swarm;
use crate::orders::{answering, name_in_office, with_offline_key};
use crate::program::{Program, eventually};
use crate::run::{Helper, Outcome, RECIPE, Run};
use crate::trainer::Training;
use crate::warrants::have_voters;

/// The first weight after these seals, if the rate was 1 before the epoch `from` and a quarter since.
fn first_weight(seals: &[Seal], from: u64) -> f32 {
    let steps = seals.iter().filter(|seal| seal.update.is_some());
    let rates = steps.map(|seal| if seal.epoch.0 < from { 1.0 } else { 0.25 });
    rates.fold((0.0, 0.0), |(weight, velocity), rate| (weight - rate * (velocity * 0.5 + 1.0), velocity * 0.5 + 1.0)).0
}

fn exported_first_weight(run: &Run) -> (u64, f32) {
    let (steps, tensors) = run.exported();
    (steps, f32::from_le_bytes(*tensors["embed"].1.first_chunk().unwrap()))
}

#[test]
fn an_amendment_outlasts_a_rollback_and_a_blackout_and_the_run_then_ends_and_is_exported() {
    let (run, helpers, trainer, steps) = swarm("");
    name_in_office(&run, &helpers[0]);
    let saved = trainer.seals().iter().find(|seal| seal.closed == steps).unwrap().epoch;
    let said = run.succeed("amend --dir office --lr 0.25 --codec bf16 --checkpoint-every 100 --yes");
    assert!(said.contains("lr: 1 -> 0.25") && said.contains("Confirmed by a quorum"), "{said}");
    // The peers alone must keep it.
    fs::remove_file(run.path("office/amendments")).unwrap();
    run.succeed(&format!("rollback --dir office --to {saved} --yes"));
    trainer.until(|seal| seal.eras.rollback > 0 && seal.closed >= steps + 3);

    drop((trainer, helpers));
    let (_, log) = swarmstep_node::disk::read_votes(&run.path("first")).unwrap();
    assert_eq!(log.iter().find_map(|it| it.ordered_amendments()).map(|it| it.list().len()), Some(3));
    let first = run.start("first", "");
    // The trainer's folder comes back as a helper, or the other three would wait five minutes for it.
    let mut others = ["ada", "ben", "trainer"].map(|name| run.start(name, &format!("--peer {}", first.place)));
    others.iter_mut().for_each(|helper| drop(helper.program.says("In step with the swarm")));
    name_in_office(&run, &first);
    run.attempt("amend --dir office --close --yes").assert_refused("has not ended");
    let mut follower = Program::start(run.command("export exports --follow --dir ada"));
    follower.says(&format!("the saved checkpoint of epoch {saved}"));
    assert!(run.succeed("amend --dir office --end --yes").contains("and is ended"));
    assert!(follower.ends().success());

    let audit = swarmstep_node::audit::Audit::of(&run.path("first")).unwrap();
    let seals = Vec::from_iter(audit.kept().map(|entry| entry.seal.clone()));
    let last = seals.last().unwrap();
    let exports = fs::read_dir(run.path("exports")).unwrap().map(|entry| entry.unwrap().path());
    fs::copy(exports.max().unwrap(), run.path("model.safetensors")).unwrap();
    let from = last.course().amendments().list()[0].from.0;
    assert_eq!(exported_first_weight(&run), (last.closed, first_weight(&seals, from)));
    assert_ne!(first_weight(&seals, from), first_weight(&seals, u64::MAX));
    assert!(run.succeed("audit first").contains(", lr is 0.25"));

    run.succeed("amend --dir office --close --yes");
    for mut helper in others.into_iter().chain([first]) {
        helper.program.says("The run is over");
        assert!(helper.program.ends().success());
    }
}

#[test]
fn an_offline_key_pauses_a_run_and_signs_nothing_stale_or_forged() {
    let (run, first) = Run::begin("");
    name_in_office(&run, &first);
    let trainer = Training::join(&run, &first);
    trainer.go_on();
    let mut requests = Vec::new();
    let mut offline = |options: &str, signs: bool| {
        answering(&run, &format!("amend --dir first --offline {options}"), "swarmstep_request_", |request| {
            requests.push(request.to_owned());
            let said = if signs { run.succeed(&format!("sign {request} --dir office --yes")) } else { "no".into() };
            said.lines().last().unwrap().into()
        })
    };
    offline("--lr 0.5", false).assert_refused("approval");
    let paused = offline("--pause", true);
    assert!(paused.succeeded && paused.said.contains("and is paused"), "{}", paused.said);
    run.attempt(&format!("sign {} --dir office --yes", requests[0])).assert_refused("IS LEFT OUT");

    let mut forged: Request = requests[1].parse().unwrap();
    let smuggled = Amendments::new(&[Amendment { from: Epoch(1), change: Change::PeakRate(9.0) }], Default::default());
    forged.subject = Subject::Amendments { earlier: smuggled, added: Vec::new() };
    run.attempt(&format!("sign {forged} --dir office --yes --force"))
        .assert_refused("not signed by this run's organiser");
    run.attempt("amend --dir office --lr -1 --yes").assert_refused("the learning rate must be");
    run.attempt("amend --dir office --lr 0.5 --from 1 --yes").assert_refused("name a later epoch");
    assert_eq!(Office::open(&run.path("office")).unwrap().amendments().unwrap().list().len(), 1);

    let last = trainer.seals().pop().unwrap();
    assert_eq!(last.halt(), Some(Halt::Paused));
    run.succeed("amend --dir office --resume --yes");
    eventually("the run to go on", || trainer.seals().pop().filter(|seal| seal.closed > last.closed + 2));
}

#[test]
fn a_follower_goes_on_past_the_checkpoint_at_which_a_resumed_run_had_ended() {
    let (run, helpers, trainer, steps) = swarm("");
    name_in_office(&run, &helpers[0]);
    trainer.until(|seal| seal.closed == steps + 1);
    run.succeed("amend --dir office --end --yes");
    run.wait_until_saved("ada", steps + 1);
    drop(trainer);
    run.succeed("amend --dir office --resume --yes");

    let mut follower = Program::start(run.command("export exports --follow --dir ada"));
    follower.says("the saved checkpoint of epoch");
    let trainer = Training::join(&run, &helpers[0]);
    trainer.until(|seal| seal.closed == steps + 2);
    run.succeed("amend --dir office --end --yes");
    assert!(follower.ends().success());
    assert_eq!(fs::read_dir(run.path("exports")).unwrap().count(), 2);
}

#[test]
fn a_small_run_ends_its_follower_and_is_resumed_only_with_its_amended_settings() {
    let (run, first) = Run::begin("");
    name_in_office(&run, &first);
    let trainer = Training::join(&run, &first);
    trainer.until(|seal| seal.closed == 1);
    run.succeed("amend --dir office --lr 0.125 --end --yes");
    run.attempt("export exports --follow --dir first").assert_refused("--newest");

    run.succeed("export first.safetensors --dir first --newest --optimizer");
    let init = |name: &str, recipe: &str| {
        fs::write(run.path("next.toml"), format!("resume = true\n{recipe}")).unwrap();
        run.attempt(&format!("init next.toml --dir {name}"))
    };
    init("kept", RECIPE).assert_refused("`lr` was 0.125, and is 1.0 here");
    let meant = init("meant", &format!("change_settings = true\n{RECIPE}"));
    assert!(meant.succeeded && meant.said.contains("changed   `lr` was 0.125"), "{}", meant.said);
    let same = init("same", &RECIPE.replace("lr = 1", "lr = 0.125"));
    assert!(same.succeeded && !same.said.contains("changed  "), "{}", same.said);
}

#[test]
fn a_run_whose_voters_have_gone_at_its_end_is_closed_without_them() {
    let (run, [mut first, ada, ben], trainer, _) = swarm("");
    name_in_office(&run, &first);
    run.succeed("amend --dir office --end --yes");
    first.program.says("has ended");
    drop((ada, ben, trainer));
    let said = run.succeed("amend --dir office --close --yes");
    assert!(said.contains("No quorum is there"), "{said}");
    assert!(first.program.ends().success());
}

#[test]
fn a_copy_of_the_folder_closes_it_so_once_it_is_claimed() {
    let (run, [mut first, ada, ben], trainer, _) = swarm("");
    name_in_office(&run, &first);
    run.succeed("amend --dir office --end --yes");
    first.program.says("has ended");
    drop((ada, ben, trainer));
    shell(&run, "cp -r office copy");
    run.attempt("amend --dir copy --close --yes").assert_refused("swarmstep claim");
    run.succeed("claim --dir copy");
    run.succeed("amend --dir copy --close --yes");
    assert!(first.program.ends().success());
}

#[test]
fn a_rollback_keeps_in_force_what_had_begun_and_delivers_nothing_that_was_only_signed() {
    let (run, helpers, trainer, steps) = swarm("");
    name_in_office(&run, &helpers[0]);
    let saved = trainer.seals().iter().find(|seal| seal.closed == steps).unwrap().epoch;
    run.succeed("amend --dir office --lr 0.25 --from 90 --yes");
    // As if it had been seen at that epoch, among peers that are lost since.
    let office = Office::open(&run.path("office")).unwrap();
    let earlier = office.confirmed_amendments().unwrap().0;
    assert_eq!(earlier, office.amendments().unwrap());
    office.note_confirmed(&earlier, Epoch(90)).unwrap();
    drop(office);
    let abandoned = answering(&run, "amend --dir first --offline --lr 8", "swarmstep_request_", |request| {
        run.succeed(&format!("sign {request} --dir office --yes"));
        "no".into()
    });
    abandoned.assert_refused("approval");

    run.succeed(&format!("rollback --dir office --to {saved} --yes"));
    trainer.until(|seal| seal.eras.rollback > 0 && seal.closed > steps);
    let first = trainer.seals().into_iter().find(|seal| seal.eras.rollback > 0 && seal.closed > steps).unwrap();
    assert_eq!(Vec::from_iter(first.course().changes(steps + 1)), [Change::PeakRate(0.25)]);
}

#[test]
fn a_follower_outlasts_the_peer_that_it_was_sent_to_and_does_not_go_by_a_stopped_peers_folder() {
    let (run, [first, ada, _ben], trainer, steps) = swarm("");
    let _cleo = run.join("cleo", &first, "");
    let mut follower =
        Program::start(run.command(&format!("export one --follow --invitation {}", run.invite("archive", &ada))));
    follower.says("the saved checkpoint of epoch");
    drop(ada);
    trainer.go_on();
    let epochs = |folder: &str| {
        let names = fs::read_dir(run.path(folder)).unwrap().map(|entry| entry.unwrap().file_name());
        Vec::from_iter(names.filter_map(|name| name.to_str()?.split('-').nth(1)?.parse::<u64>().ok()))
    };
    // A visit that began before Ada left could write one more.
    eventually("three more files", || (epochs("one").len() >= 4).then_some(()));

    let stale = trainer.seals().iter().find(|seal| seal.closed == steps).unwrap().epoch;
    let mut follower = Program::start(run.command("export two --follow --dir ada"));
    follower.says("the saved checkpoint of epoch");
    assert!(epochs("two").iter().all(|&epoch| epoch > stale.0));
}

/// The rate of the first step that a new trainer makes in the run of this peer.
fn next_rate(run: &Run, peer: &Helper) -> f64 {
    fs::remove_dir_all(run.path("trainer")).unwrap();
    let trainer = Training::join(run, peer);
    let closed = eventually("a seal", || trainer.seals().pop()).closed;
    trainer.until(|seal| seal.closed > closed);
    let charter = swarmstep_node::disk::read_charter(&run.path("office")).unwrap().unwrap();
    trainer.seals().pop().unwrap().course().settings(&charter, closed + 1).schedule.peak_rate
}

/// Ada alone, who was off while the others took an amendment of the rate and came to its epoch. Gives their last epoch too.
fn survivor_of_a_scheduled_amendment() -> (Run, Helper, u64) {
    let (run, [first, ada, ben], trainer, _) = swarm("");
    name_in_office(&run, &first);
    drop(ada);
    // In a pause it is sealed at once, though the trainer stands still.
    run.succeed("amend --dir office --pause --yes");
    let from = trainer.seals().pop().unwrap().epoch.0 + 12;
    run.succeed(&format!("amend --dir office --lr 0.25 --from {from} --yes"));
    run.succeed("amend --dir office --resume --yes");
    let reached = trainer.until(|seal| seal.epoch.0 >= from);
    drop((first, ben, trainer));
    let ada = run.start("ada", "");
    name_in_office(&run, &ada);
    (run, ada, reached)
}

#[test]
fn a_recovery_asks_whether_a_scheduled_amendment_had_begun_among_those_who_are_lost() {
    let (run, ada, reached) = survivor_of_a_scheduled_amendment();
    let recover = "recover --dir office --force --yes";
    let refusal = run.attempt(recover);
    ["lr will be 0.25", "--reached EPOCH"].into_iter().for_each(|words| refusal.assert_refused(words));
    assert!(!run.path("office/orders").exists());
    run.succeed(&format!("{recover} --reached {reached}"));
    assert_eq!(next_rate(&run, &ada), 0.25);
}

#[test]
fn an_offline_keys_order_brings_the_amendments_that_the_peers_have_missed() {
    let (run, ada, reached) = survivor_of_a_scheduled_amendment();
    let recover = "recover --dir ada --force --offline";
    with_offline_key(&run, recover).assert_refused("--reached EPOCH");
    run.succeed("sign --abandon --dir office");
    let outcome = with_offline_key(&run, &format!("{recover} --reached {reached}"));
    assert!(outcome.succeeded, "{}", outcome.said);
    assert_eq!(next_rate(&run, &ada), 0.25);
}

#[test]
fn every_export_has_the_amendments_that_were_made_in_a_pause() {
    let (run, [first, ada, ben], trainer, steps) = swarm("");
    name_in_office(&run, &first);
    let older = run.anchor("ada").floor.rank.epoch;
    trainer.until(|seal| seal.closed == steps + 1);
    run.succeed("amend --dir office --pause --yes");
    run.wait_until_saved("ada", steps + 1);
    run.succeed("amend --dir office --lr 0.125 --end --yes");
    let ended_at = Office::open(&run.path("office")).unwrap().confirmed_amendments().unwrap().1;
    eventually("Ada to have it on her disk", || {
        let (_, log) = swarmstep_node::disk::read_votes(&run.path("ada")).ok()?;
        let has_all = log.iter().any(|it| matches!(&it.proof, Proof::Amendments(all) if all.list().len() == 3));
        (has_all && run.anchor("ada").head.epoch >= ended_at).then_some(())
    });
    let resume = |source: &str, recipe: &str| {
        shell(&run, "rm -rf next first.safetensors");
        run.succeed(&format!("export first.safetensors --optimizer {source}"));
        fs::write(run.path("next.toml"), format!("resume = true\n{recipe}")).unwrap();
        run.attempt("init next.toml --dir next")
    };
    let invitation = format!("--invitation {}", run.invite("archive", &ada));
    resume(&invitation, RECIPE).assert_refused("`lr` was 0.125, and is 1.0 here");
    let same = resume("--dir ada", &RECIPE.replace("lr = 1", "lr = 0.125"));
    assert!(same.succeeded, "{}", same.said);
    resume(&format!("{invitation} --epoch {older}"), RECIPE).assert_refused("an amendment was set for epoch");
    drop((first, ben, trainer));
    for source in [&format!("{invitation} --epoch {older}"), "--dir ada --offline"] {
        resume(source, RECIPE).assert_refused("change_settings");
    }
}

#[test]
fn an_amendment_that_was_signed_and_not_delivered_is_finished_by_the_same_command() {
    let (run, first) = Run::begin("");
    name_in_office(&run, &first);
    let interrupted = answering(&run, "amend --dir first --offline --end", "swarmstep_request_", |request| {
        run.succeed(&format!("sign {request} --dir office --yes"));
        String::new()
    });
    interrupted.assert_refused("approval");
    run.attempt("amend --dir office --lr -1 --yes").assert_refused("NOT CONFIRMED");
    assert!(run.succeed("amend --dir office --end --yes").contains("Confirmed by a quorum"));
    assert!(run.succeed("amend --dir office").contains("and is ended"));
    run.attempt("amend --dir office --end --yes").assert_refused("has those settings already");
}

#[test]
fn a_followers_last_file_has_the_amendments_that_were_made_in_a_pause() {
    let (run, helpers, trainer, steps) = swarm("");
    name_in_office(&run, &helpers[0]);
    trainer.until(|seal| seal.closed == steps + 1);
    run.succeed("amend --dir office --pause --yes");
    run.wait_until_saved("ada", steps + 1);
    let mut follower = Program::start(run.command("export exports --follow --dir ada"));
    follower.says("the saved checkpoint of epoch");
    run.succeed("amend --dir office --lr 0.125 --end --yes");
    assert!(follower.ends().success());

    let exports = fs::read_dir(run.path("exports")).unwrap().map(|entry| entry.unwrap().path());
    fs::copy(exports.max().unwrap(), run.path("first.safetensors")).unwrap();
    fs::write(run.path("next.toml"), format!("resume = true\n{RECIPE}")).unwrap();
    run.attempt("init next.toml --dir next").assert_refused("change_settings");
}

#[test]
fn a_follower_adds_the_optimizers_state_to_the_last_file_and_never_takes_it_out() {
    let (run, helpers, trainer, steps) = swarm("");
    name_in_office(&run, &helpers[0]);
    trainer.until(|seal| seal.closed == steps + 1);
    run.succeed("amend --dir office --end --yes");
    run.wait_until_saved("ada", steps + 1);
    let has_slots = ["", "--optimizer", ""].map(|options| {
        run.succeed(&format!("export exports --follow --dir ada {options}"));
        let exports = fs::read_dir(run.path("exports")).unwrap().map(|entry| entry.unwrap().path());
        fs::copy(exports.max().unwrap(), run.path("model.safetensors")).unwrap();
        run.exported().1.keys().any(|name| name.starts_with("__optimizer__"))
    });
    assert_eq!(has_slots, [false, true, true]);
}

#[test]
fn a_holder_that_has_restarted_since_the_end_leaves_when_the_run_is_closed_without_a_quorum() {
    let (run, [mut first, ada, ben], trainer, steps) = swarm("");
    name_in_office(&run, &first);
    trainer.until(|seal| seal.closed == steps + 1);
    run.succeed("amend --dir office --end --yes");
    run.wait_until_saved("first", steps + 1);
    first.program.says("has ended");
    drop((ada, ben, trainer));
    first.program.signal(nix::sys::signal::Signal::SIGTERM);
    first.program.ends();
    let mut first = run.start("first", "");
    name_in_office(&run, &first);
    run.succeed("amend --dir office --close --yes");
    assert!(first.program.ends().success());
}

#[test]
fn a_listing_delivers_what_an_offline_key_has_signed_only_if_it_is_told_to() {
    let (run, first) = Run::begin("");
    name_in_office(&run, &first);
    answering(&run, "amend --dir first --offline --end", "swarmstep_request_", |request| {
        run.succeed(&format!("sign {request} --dir office --yes"));
        String::new()
    });
    (0..2).for_each(|_| assert!(!run.succeed("amend --dir office").contains("and is ended")));
    assert!(run.succeed("amend --dir office --yes").contains("and is ended"));
}

/// Has a change signed offline, and does not paste the answer.
fn sign_only(run: &Run, change: &str) {
    answering(run, &format!("amend --dir first --offline {change}"), "swarmstep_request_", |request| {
        run.succeed(&format!("sign {request} --dir office --yes"));
        String::new()
    });
}

/// The rate after Ada alone is recovered by `recover`. She has missed a rate of 0.25 that was pasted, and one of 8 is only signed.
fn rate_after_a_recovery(pasted: &str, recover: fn(&Run, &str) -> Outcome) -> f64 {
    let (run, [first, ada, ben], trainer, _) = swarm("");
    drop(ada);
    trainer.go_on();
    assert!(with_offline_key(&run, "amend --dir first --offline --lr 0.25").succeeded);
    sign_only(&run, "--lr 8");
    let reached = trainer.seals().pop().unwrap().epoch.0 + 10;
    drop((first, ben, trainer));
    let ada = run.start("ada", "");
    name_in_office(&run, &ada);
    let refusal = recover(&run, &format!("--reached {reached}"));
    ["lr will be 8", "--pasted no"].into_iter().for_each(|words| refusal.assert_refused(words));
    run.attempt("sign --abandon --dir office");
    let outcome = recover(&run, &format!("--reached {reached} --pasted {pasted}"));
    assert!(outcome.succeeded, "{}", outcome.said);
    next_rate(&run, &ada)
}

#[test]
fn an_order_leaves_out_the_amendment_that_was_never_pasted_and_no_other() {
    let recover = |run: &Run, told: &str| with_offline_key(run, &format!("recover --dir ada --force --offline {told}"));
    assert_eq!(rate_after_a_recovery("no", recover), 0.25);
}

#[test]
fn an_order_brings_an_amendment_that_may_have_been_pasted_only_if_it_is_told_to() {
    let recover = |run: &Run, told: &str| run.attempt(&format!("recover --dir office --force --yes {told}"));
    assert_eq!(rate_after_a_recovery("yes", recover), 8.0);
}

#[test]
fn another_change_does_not_take_along_an_amendment_that_was_never_pasted() {
    let (run, first) = Run::begin("");
    name_in_office(&run, &first);
    sign_only(&run, "--lr 8");
    run.attempt("amend --dir office --pause --yes").assert_refused("IS LEFT OUT");
    run.succeed("amend --dir office --pause --yes --force");
    let said = run.succeed("amend --dir office");
    assert!(said.contains("and is paused") && !said.contains("lr will be") && !said.contains("lr is"), "{said}");
}

#[test]
fn a_part_of_what_was_never_pasted_does_not_take_the_rest_along() {
    let (run, first) = Run::begin("");
    name_in_office(&run, &first);
    sign_only(&run, "--lr 8 --end");
    for part in ["--lr 8", "--end"] {
        run.attempt(&format!("amend --dir office {part}")).assert_refused("IS LEFT OUT");
    }
    assert!(run.succeed("amend --dir office --lr 8 --end").contains("and is ended"));
}

#[test]
fn a_backup_asks_before_its_order_gives_up_amendments_that_nothing_in_reach_has() {
    let (run, [first, ada, ben], trainer, _) = swarm("");
    name_in_office(&run, &first);
    shell(&run, "cp -a office backup; cp -a office offline");
    drop(ada);
    run.succeed("amend --dir office --pause --yes");
    drop((first, ben, trainer));
    let ada = run.start("ada", "");
    let offline = answering(&run, "recover --dir ada --force --offline", "swarmstep_request_", |request| {
        run.succeed(&format!("sign {request} --dir offline --yes --force")).lines().last().unwrap().into()
    });
    offline.assert_refused("only these amendments: none");
    let recover = format!("recover --dir backup --force --yes --peer {}", ada.place);
    run.attempt(&recover).assert_refused("only these amendments: none");
    assert_eq!(run.anchor("ada").id.era, 0);
    run.succeed(&format!("{recover} --vouch"));
}

#[test]
fn an_offline_keys_order_for_overruled_peers_does_not_drop_what_the_others_have_confirmed() {
    let (run, helpers, trainer, _) = swarm("");
    // Ada stays away later, and only four voters of five go on without a long wait.
    let cleo = run.join("cleo", &helpers[0], "");
    trainer.until(|seal| seal.roster.0.len() == 5);
    eventually("five voters", || have_voters(&run, 5));
    helpers.iter().for_each(|helper| helper.program.signal(Signal::SIGSTOP));
    drop((helpers, cleo, trainer));
    let ada = run.start("ada", "");
    for command in ["recover --force", "amend --pause"] {
        let outcome = with_offline_key(&run, &format!("{command} --dir ada --offline"));
        assert!(outcome.succeeded, "{}", outcome.said);
    }
    drop(ada);
    let first = run.start("first", "");
    let [mut ben, _cleo] = ["ben", "cleo"].map(|name| run.start(name, &format!("--peer {}", first.place)));
    let trainer = Training::join(&run, &first);
    ben.program.says("In step with the swarm");
    let rollback = format!("rollback --to {} --force --reached 500", run.anchor("first").floor.rank.epoch);
    run.attempt(&format!("{rollback} --dir office --yes --peer {}", first.place)).assert_refused("--pasted yes");
    let outcome =
        answering(&run, &format!("{rollback} --dir first --offline --pasted yes"), "swarmstep_request_", |it| {
            run.succeed(&format!("sign {it} --dir office --yes --force")).lines().last().unwrap().into()
        });
    assert!(outcome.succeeded, "{}", outcome.said);
    trainer.go_on();
    eventually("the pause", || trainer.seals().pop().filter(|seal| seal.halt() == Some(Halt::Paused)));
}
