//! Orders from an organiser's folder that is a copy, and may have forgotten earlier ones.

use std::fs;
use std::process::Command;
use std::time::SystemTime;

use swarmstep_node::office::Office;
use swarmstep_node::trust::Request;
use swarmstep_protocol::AnchorBody;

use crate::export::swarm;
use crate::run::{Outcome, RECIPE, Run};

const WARNING: &str = "AN EARLIER ORDER MAY BE UNDONE";

fn shell(run: &Run, line: &str) {
    assert!(Command::new("sh").args(["-ec", line]).current_dir(run.path(".")).status().unwrap().success());
}

fn founded() -> Run {
    let run = Run::describe(RECIPE);
    run.succeed("init run.toml --dir office --peer 127.0.0.1:1");
    run
}

fn last_era(run: &Run, folder: &str) -> u64 {
    let orders = fs::read_to_string(run.path(folder).join("orders")).unwrap_or_default();
    orders.lines().last().map_or(0, |era| era.parse().unwrap())
}

/// Asks for an order's signature, on behalf of peers that have every order which the folder lists.
fn sign(run: &Run, folder: &str, options: &str) -> Outcome {
    sign_at(run, folder, options, SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs())
}

fn sign_at(run: &Run, folder: &str, options: &str, seconds: u64) -> Outcome {
    let era = last_era(run, folder) + 1;
    let order = AnchorBody::genesis(Office::open(&run.path(folder)).unwrap().charter().charter()).in_era(era);
    run.attempt(&format!("sign {} --dir {folder} --yes {options}", Request { order, seconds }))
}

#[test]
fn a_restored_folder_promises_nothing_of_peers_that_may_have_missed_an_order_and_signs_only_by_force() {
    let (run, helpers, trainer, _) = swarm("");
    drop((helpers, trainer));
    shell(&run, "cp -a office backup");
    let first = run.start("first", "");
    run.succeed(&format!("recover --dir office --yes --peer {}", first.place));
    drop(first);
    shell(&run, "rm -r office; cp -a backup office");

    // Two of four meet every quorum, so they can rule out all but an order.
    let (ada, ben) = (run.start("ada", ""), run.start("ben", ""));
    let floor = run.anchor("ada").floor.rank.epoch;
    for command in ["recover".into(), format!("rollback --to {floor}")] {
        let outcome = run.attempt(&format!("{command} --dir office --yes --peer {} --peer {}", ada.place, ben.place));
        outcome.assert_refused(WARNING);
        assert!(!outcome.said.contains("Nothing that"), "{}", outcome.said);
    }
    assert!(!run.path("office/orders").exists());
}

#[test]
fn a_backup_is_noticed_however_it_is_put_back_until_it_has_signed_an_order_that_outranks_the_forgotten() {
    for (back_up, restore) in [
        ("cp -a office backup", "rm -r office; mv backup office"),
        ("cp -a office backup", "cp -a backup/. office"),
        ("cp -al office backup", "mv backup/original backup/orders office"),
        ("cp office/orders orders", "cp orders office"),
    ] {
        let run = founded();
        assert!(sign(&run, "office", "").succeeded);
        shell(&run, back_up);
        assert!(sign(&run, "office", "").succeeded, "a backup does not disturb its original");
        shell(&run, restore);
        sign(&run, "office", "").assert_refused(WARNING);
        run.succeed("invite ada --dir office --no-vote");
        sign(&run, "office", "").assert_refused(WARNING);
        assert!(sign(&run, "office", "--force").succeeded && sign(&run, "office", "").succeeded);
    }
}

#[test]
fn a_folder_that_was_renamed_or_is_claimed_signs_as_before() {
    let run = founded();
    shell(&run, "mv office renamed");
    assert!(sign(&run, "renamed", "").succeeded);
    shell(&run, "cp -a renamed moved; rm -r renamed");
    sign(&run, "moved", "").assert_refused("swarmstep claim");
    run.succeed("claim --dir moved");
    assert!(sign(&run, "moved", "").succeeded);
}

#[test]
#[should_panic(expected = "known issue LOST 16")]
fn a_folder_that_was_left_behind_knows_that_its_copy_may_have_signed_an_order() {
    let run = founded();
    shell(&run, "cp -a office copy");
    assert!(sign(&run, "copy", "--force").succeeded);
    assert!(!sign(&run, "office", "").succeeded, "known issue LOST 16: it undoes its copy's order without a word");
}

#[test]
fn whichever_folder_signs_and_whatever_its_clock_says_the_order_that_is_asked_for_later_outranks_the_others() {
    let run = founded();
    shell(&run, "cp -a office backup; cp -a office copy");
    // To the signer it is as if its own clock were sixty years behind. No folder, and no peer, hears of another's order.
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 60 * 365 * 86_400;
    let mut last = now - 1;
    for (minute, folder) in (0..).zip(["backup", "office", "copy", "backup", "office"]) {
        assert!(sign_at(&run, folder, "--force", now + 60 * minute).succeeded);
        let era = last_era(&run, folder);
        assert!(era > last, "{folder} has signed in era {era}, after an order in era {last}");
        last = era;
    }
}

#[test]
fn a_folder_that_may_have_forgotten_a_revocation_says_so_with_every_order_until_it_is_claimed() {
    let run = founded();
    shell(&run, "cp -a office backup");
    for options in ["--force", ""] {
        assert!(sign(&run, "backup", options).said.contains("MAY HAVE BEEN REVOKED"));
    }
    run.succeed("claim --dir backup");
    assert!(!sign(&run, "backup", "").said.contains("MAY HAVE BEEN REVOKED"));
}

#[test]
fn a_list_of_volunteers_that_is_old_or_missing_is_noticed() {
    for restore in ["cp volunteers office", "rm office/volunteers"] {
        let run = founded();
        shell(&run, "cp office/volunteers volunteers");
        run.succeed("invite dora --dir office --no-vote");
        shell(&run, restore);
        run.attempt("invite dora --dir office").assert_refused("--vote or --no-vote");
        // The list is as long again.
        ["ada", "ben", "cleo"].iter().for_each(|name| _ = run.succeed(&format!("invite {name} --dir office --vote")));
        sign(&run, "office", "").assert_refused(WARNING);
        run.attempt("invite dora --dir office").assert_refused("--vote or --no-vote");
    }
}

/// Whoever loads this has a wall clock that is `$SHIFT` seconds ahead.
#[cfg(target_os = "linux")]
const FALSE_CLOCK: &str = "#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += atol(getenv(\"SHIFT\"));
    return result;
}";

#[test]
#[cfg(target_os = "linux")]
fn an_order_goes_by_its_voters_clocks_where_the_organisers_is_wrong() {
    let (run, [first, _ada, _ben], _trainer, _) = swarm("");
    fs::write(run.path("clock.c"), FALSE_CLOCK).unwrap();
    shell(&run, "cc -shared -fPIC -o clock.so clock.c");
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    for shift in ["-3600", "3600"] {
        let mut recover = run.command(&format!("recover --dir office --yes --force --peer {}", first.place));
        let before = now();
        let outcome = recover.env("LD_PRELOAD", run.path("clock.so")).env("SHIFT", shift).output().unwrap();
        assert!(outcome.status.success(), "{outcome:?}");
        let era = last_era(&run, "office");
        assert!((before..=now()).contains(&era), "era {era} at {before}, with a shift of {shift}");
    }
}
