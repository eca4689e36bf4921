//! Orders from an organiser's folder that is a copy, and may have forgotten earlier ones.

use std::fs;
use std::process::Command;
use std::time::{Duration, SystemTime};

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

/// Asks for an order's signature, on behalf of peers that have every order which the folder lists.
fn sign(run: &Run, folder: &str, options: &str) -> Outcome {
    let orders = fs::read_to_string(run.path(folder).join("orders")).unwrap_or_default();
    let era = orders.lines().last().map_or(0, |era| era.parse().unwrap()) + 1;
    let order = AnchorBody::genesis(Office::open(&run.path(folder)).unwrap().charter().charter()).in_era(era);
    run.attempt(&format!("sign {} --dir {folder} --yes {options}", Request(order)))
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

/// Whether a backup's first order outranks a forgotten one, which was signed when the clock was so far ahead of now.
fn outranks_the_forgotten(ahead_seconds: u64) -> bool {
    let run = founded();
    shell(&run, "cp -a office backup");
    assert!(sign(&run, "backup", "--force").succeeded);
    let era: u64 = fs::read_to_string(run.path("backup/orders")).unwrap().trim().parse().unwrap();
    era > SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + ahead_seconds
}

#[test]
fn a_backup_outranks_its_originals_orders_on_a_clock_that_is_sixty_years_behind() {
    assert!(outranks_the_forgotten(60 * 365 * 86_400));
}

#[test]
#[should_panic(expected = "known issue LOST 16")]
fn a_backup_outranks_another_copys_order_on_a_clock_that_is_an_hour_behind() {
    assert!(outranks_the_forgotten((1 << 32) + 3600), "known issue LOST 16: two copies go by their clocks");
}

/// The eras of two orders, which a folder and then its original sign two seconds apart among peers that have the era `known`.
fn rival_eras(run: &Run, known: u64) -> [u64; 2] {
    let order = AnchorBody::genesis(Office::open(&run.path("office")).unwrap().charter().charter()).in_era(known + 1);
    ["copy", "office"].map(|folder| {
        std::thread::sleep(Duration::from_millis(2100));
        run.succeed(&format!("sign {} --dir {folder} --yes --force", Request(order.clone())));
        fs::read_to_string(run.path(folder).join("orders")).unwrap().lines().last().unwrap().parse().unwrap()
    })
}

#[test]
fn once_the_swarm_has_an_order_of_a_copy_the_later_of_two_folders_orders_still_outranks_the_other() {
    let run = founded();
    shell(&run, "cp -a office copy");
    let [known, _] = rival_eras(&run, 0);
    let [earlier, later] = rival_eras(&run, known);
    assert!(earlier < later, "{earlier} and then {later}");
}

#[test]
fn so_it_does_if_that_order_was_signed_on_a_clock_that_was_an_hour_ahead() {
    let run = founded();
    shell(&run, "cp -a office copy");
    let [earlier, later] = rival_eras(&run, SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + (1 << 32) + 3600);
    assert!(earlier < later, "{earlier} and then {later}");
}

#[test]
#[should_panic(expected = "known issue LOST 16")]
fn so_it_does_if_the_peers_in_reach_have_never_had_an_order_of_the_copy() {
    let run = founded();
    shell(&run, "cp -a office copy");
    let [earlier, later] = rival_eras(&run, 0);
    assert!(earlier < later, "known issue LOST 16: the copy's lead outranks its original's later order");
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

#[test]
fn a_backup_gives_orders_though_the_organisers_own_invitation_has_been_revoked_since() {
    let (run, [_first, ada, _ben], trainer, _) = swarm("");
    drop(trainer);
    shell(&run, "cp -a office one; cp -a office other");
    let revocation = run.succeed("revoke organiser --dir office --offline");
    let revocation = revocation.lines().last().unwrap();
    run.succeed(&format!("revoke --deliver {revocation} --peer {}", ada.place));

    let floor = run.anchor("ada").floor.rank.epoch;
    let said = run.succeed(&format!("rollback --to {floor} --dir one --yes --force --peer {}", ada.place));
    assert!(said.contains("a revocation of organiser that this folder lacked"), "{said}");
    run.attempt(&format!("recover --dir other --yes --peer {}", ada.place)).assert_refused("give --force");
    // The folder cannot know whether that name has been invited again, or with a vote.
    run.attempt(&format!("invite organiser --dir other --peer {}", ada.place)).assert_refused("--vote or --no-vote");
}
