//! `recover` by a warrant: the voters who are there hand over, and nothing saved is given up.

use std::fs;

use nix::sys::signal::Signal;
use swarmstep_node::disk::read_votes;
use swarmstep_node::trust::{Request, Subject};
use swarmstep_organiser::office::Office;
use swarmstep_protocol::{AnchorLog, Basis, PeerKey};

use crate::backups::shell;
use crate::orders::{answering, name_in_office, save_beyond};
use crate::program::eventually;
use crate::run::{Helper, RECIPE, Run};
use crate::trainer::Training;

const RECOVER: &str = "recover --dir office --yes";
/// Two of four voters have no signer to spare.
const FORCED: &str = "recover --dir office --yes --force";

/// Four voters who have saved a checkpoint: Ada, Ben, Cleo and the trainer. The first peer has gone for good.
pub fn friends() -> (Run, [Helper; 3], Training, u64) {
    let (run, first) = Run::begin("");
    let helpers = ["ada", "ben", "cleo"].map(|name| run.join(name, &first, ""));
    let trainer = Training::join(&run, &first);
    trainer.until(|seal| seal.roster.0.len() == 5);
    eventually("five voters", || have_voters(&run, 5));
    drop(first);
    trainer.until(|seal| seal.roster.0.len() == 4);
    eventually("four voters", || have_voters(&run, 4));
    let steps = save_beyond(&run, &trainer, trainer.seals().last().unwrap().closed, &["ada", "ben", "cleo"]);
    name_in_office(&run, &helpers[0]);
    (run, helpers, trainer, steps)
}

pub fn have_voters(run: &Run, count: usize) -> Option<()> {
    let voters = |name| Some(read_votes(&run.path(name)).ok()?.1.pop()?.body.voters.as_ref()?.list().len());
    ["ada", "ben", "cleo", "trainer"].into_iter().all(|name| voters(name) == Some(count)).then_some(())
}

/// Starts two peers again, and names one in the organiser's folder.
pub fn wake(run: &Run, names: [&str; 2]) -> [Helper; 2] {
    let one = run.start(names[0], "");
    name_in_office(run, &one);
    [run.start(names[1], &format!("--peer {}", one.place)), one]
}

fn has_signed_nothing(run: &Run) -> bool {
    !run.path("office/orders").exists() && !run.path("office/warrants").exists()
}

#[test]
fn recover_on_a_timer_signs_nothing_until_voters_are_back_who_know_all_that_was_saved() {
    let (run, [ada, ben, cleo], trainer, steps) = friends();
    run.attempt(RECOVER).assert_refused("needs no recovery");
    // Ada goes to bed early, and the others save more.
    drop(ada);
    let later = save_beyond(&run, &trainer, steps + 2, &["ben", "cleo"]);
    drop((ben, cleo, trainer));
    run.attempt(RECOVER).assert_refused("no peer has answered");

    let ada = run.start("ada", "");
    let _dan = run.join("dan", &ada, "");
    name_in_office(&run, &ada);
    run.attempt(RECOVER).assert_refused("away, or have lost their votes: ben, cleo, trainer");
    assert!(has_signed_nothing(&run));

    let _ben = run.start("ben", &format!("--peer {}", ada.place));
    run.attempt(RECOVER).assert_refused("could get a second history");
    run.attempt("recover --dir office --force").assert_refused("nothing was signed");
    assert!(has_signed_nothing(&run));
    let said = run.succeed(FORCED);
    assert!(said.contains("The new voters: ada, ben, dan.") && said.contains("In effect"), "{said}");
    assert!(run.anchor("ada").id.era == 0 && !run.path("office/orders").exists());
    run.succeed("export model.safetensors --dir ada");
    assert_eq!(run.exported_steps(), later);

    // Those who were away follow the same log, and the saving goes on.
    let _cleo = run.start("cleo", &format!("--peer {}", ada.place));
    let trainer = Training::join(&run, &ada);
    let last = save_beyond(&run, &trainer, later, &["ada", "ben", "cleo", "dan"]);
    assert!(trainer.seals()[0].closed >= later);
    let said = run.succeed("export model.safetensors --dir cleo");
    assert!(run.exported_steps() == last && said.contains("the newest saved checkpoint"), "{said}");
}

#[test]
fn two_of_five_voters_who_are_told_to_leave_hand_over_so_that_saving_needs_no_recovery() {
    let (run, [ada, _ben, cleo], trainer, _) = friends();
    let mut leavers = [run.join("dan", &ada, ""), cleo];
    trainer.until(|seal| seal.roster.0.len() == 5);
    eventually("five voters", || have_voters(&run, 5));
    leavers.iter().for_each(|it| it.program.signal(Signal::SIGTERM));
    leavers.iter_mut().for_each(|it| _ = it.program.ends());
    // Three of five would be no quorum.
    save_beyond(&run, &trainer, trainer.seals().last().unwrap().closed, &["ada", "ben"]);
}

fn five_in_a_blackout() -> Run {
    let (run, helpers, trainer, _) = friends();
    let dan = run.join("dan", &helpers[0], "");
    trainer.until(|seal| seal.roster.0.len() == 5);
    eventually("five voters", || have_voters(&run, 5));
    // Were they killed one by one, the last four might hand over.
    helpers.iter().for_each(|helper| helper.program.signal(Signal::SIGSTOP));
    drop((helpers, dan, trainer));
    run
}

#[test]
fn recover_on_a_timer_signs_for_three_of_five_voters() {
    let run = five_in_a_blackout();
    let [_, ada] = &wake(&run, ["ada", "ben"]);
    let _cleo = run.start("cleo", &format!("--peer {}", ada.place));
    let said = run.succeed(RECOVER);
    assert!(said.contains("The new voters: ada, ben, cleo.") && !run.path("office/orders").exists(), "{said}");
}

#[test]
fn two_warrants_for_the_same_voters_must_share_two_signers() {
    let run = Run::describe(RECIPE);
    run.succeed("init run.toml --dir office");
    let charter = Office::open(&run.path("office")).unwrap().charter().charter().clone();
    let log = AnchorLog::new(&charter, PeerKey([0; 32]));
    let sign = |signers: [u8; 3]| {
        let warrant = log.draft_warrant(0, signers.map(|it| PeerKey([it; 32])), log.voters().clone());
        let basis = Basis { run: charter.id(), handover: log.id(), signed_ids: [].into() };
        run.attempt(&format!("sign {} --dir office --yes", Request { basis, subject: Subject::Warrant(warrant) }))
    };
    assert!(sign([1, 2, 3]).succeeded);
    sign([3, 4, 5]).assert_refused("an earlier recovery");
    assert!(sign([2, 3, 4]).succeeded);
}

#[test]
fn what_a_quorum_saves_while_the_prompt_waits_is_kept_and_force_signs_no_order_beside_it() {
    let (run, _helpers, trainer, steps) = friends();
    let mut saved = 0;
    let said = answering(&run, "recover --dir office --force", "The new voters", |_| {
        saved = save_beyond(&run, &trainer, steps + 4, &["ada", "ben", "cleo"]);
        "yes".into()
    });
    assert!(said.succeeded && !run.path("office/orders").exists(), "{}", said.said);
    assert_eq!((run.anchor("ada").id.era, run.anchor("ada").floor.rank.closed), (0, saved));
}

#[test]
fn a_forced_order_is_not_signed_if_enough_voters_for_a_warrant_come_back_during_the_prompt() {
    let (run, helpers, trainer, _) = friends();
    drop((helpers, trainer));
    let (ada, mut ben) = (run.start("ada", ""), None);
    name_in_office(&run, &ada);
    let said = answering(&run, "recover --dir office --force", "These did not answer", |_| {
        ben = Some(run.start("ben", &format!("--peer {}", ada.place)));
        let is_met =
            || run.succeed("status --dir ada --json").parse::<serde_json::Value>().unwrap()["peers_online"] == 2;
        eventually("the two to meet", || is_met().then_some(()));
        "yes".into()
    });
    said.assert_refused("the swarm has changed");
    assert!(has_signed_nothing(&run));
}

#[test]
fn two_halves_that_never_meet_do_not_both_get_a_warrant() {
    let (run, helpers, trainer, _) = friends();
    drop((helpers, trainer));
    let half = wake(&run, ["ada", "ben"]);
    shell(&run, "cp -a office backup");
    run.succeed(FORCED);
    let warrants = fs::read(run.path("office/warrants")).unwrap();
    drop(half);

    let [_, cleo] = &wake(&run, ["cleo", "trainer"]);
    run.attempt(RECOVER).assert_refused("an earlier recovery named only voters who are away");
    let refusal = run.attempt(&format!("recover --dir backup --yes --peer {}", cleo.place));
    refusal.assert_refused("has been copied or restored");
    assert!(fs::read(run.path("office/warrants")).unwrap() == warrants && !run.path("backup/warrants").exists());

    // An order does it, and supersedes the warrant.
    let said = run.succeed(FORCED);
    assert!(said.contains("an earlier recovery has let voters go on"), "{said}");
    let (_ada, era) = (run.start("ada", &format!("--peer {}", cleo.place)), run.anchor("cleo").id.era);
    eventually("Ada to take the order", || (era > 0 && run.anchor("ada").id.era == era).then_some(()));
}

#[test]
fn a_key_that_is_offline_signs_a_warrant() {
    let (run, helpers, trainer, steps) = friends();
    drop((helpers, trainer));
    let _half = wake(&run, ["ada", "ben"]);
    let said = answering(&run, "recover --dir ada --offline --force", "swarmstep_request_", |request| {
        let said = run.succeed(&format!("sign {request} --dir office --yes"));
        assert!(said.contains("gives up nothing saved: 2 voters hand over to 2"), "{said}");
        said.lines().last().unwrap().into()
    });
    assert!(said.succeeded && said.said.contains("In effect"), "{}", said.said);
    assert_eq!((run.anchor("ada").id.era, run.anchor("ada").floor.rank.closed), (0, steps));
}

#[test]
fn a_warrant_whose_signer_has_gone_is_followed_by_an_order_if_that_was_forced() {
    let (run, helpers, trainer, steps) = friends();
    drop((helpers, trainer));
    let [ben, _ada] = wake(&run, ["ada", "ben"]);
    let mut ben = Some(ben);
    let said = answering(&run, "recover --dir office --force", "The new voters", |_| {
        drop(ben.take());
        "yes".into()
    });
    assert!(said.succeeded && said.said.contains("The warrant has had no effect"), "{}", said.said);
    assert!(run.anchor("ada").id.era > 0 && run.anchor("ada").floor.rank.closed == steps);
}

#[test]
fn an_offline_key_refuses_a_warrant_that_could_fork_the_log_and_signs_an_order_by_force() {
    let (run, helpers, trainer, _) = friends();
    drop((helpers, trainer));
    let half = wake(&run, ["ada", "ben"]);
    run.succeed(FORCED);
    drop(half);
    let _other_half = wake(&run, ["cleo", "trainer"]);
    let mut requests = 0;
    let said = answering(&run, "recover --dir cleo --offline --force", "swarmstep_request_", |request| {
        let outcome = run.attempt(&format!("sign {request} --dir office --yes --force"));
        requests += 1;
        if requests == 1 {
            outcome.assert_refused("answer it with an empty line");
            return String::new();
        }
        outcome.said.lines().last().unwrap().into()
    });
    assert!(said.succeeded && requests == 2 && run.anchor("cleo").id.era > 0, "{}", said.said);
}

#[test]
fn no_warrant_is_signed_for_a_voter_who_has_left_during_the_prompt() {
    let run = five_in_a_blackout();
    let [ben, ada] = wake(&run, ["ada", "ben"]);
    let _cleo = run.start("cleo", &format!("--peer {}", ada.place));
    let mut ben = Some(ben);
    let outcome = answering(&run, "recover --dir office", "The new voters", |_| {
        drop(ben.take());
        "yes".into()
    });
    outcome.assert_refused("the swarm has changed");
    assert!(has_signed_nothing(&run));
}

#[test]
fn recover_does_not_advise_starting_a_voter_who_is_revoked() {
    let (run, helpers, trainer, _) = friends();
    helpers.iter().for_each(|helper| helper.program.signal(Signal::SIGSTOP));
    drop((helpers, trainer));
    let ada = run.start("ada", "");
    name_in_office(&run, &ada);
    run.attempt("revoke cleo --dir office");
    run.attempt(RECOVER).assert_refused("their votes: ben, trainer. Start");
}
