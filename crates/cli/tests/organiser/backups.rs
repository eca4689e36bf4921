//! Orders from an organiser's folder that is a copy, and may have forgotten earlier ones.

use std::fs;
use std::process::Command;

use swarmstep_node::disk::state_files;
use swarmstep_node::trust::{Request, Subject};
use swarmstep_organiser::office::Office;
use swarmstep_protocol::{AnchorBody, AnchorId, Basis};

use crate::export::swarm;
use crate::orders::save_beyond;
use crate::program::eventually;
use crate::run::{Outcome, RECIPE, Run};
use crate::trainer::Training;
use crate::warrants::{friends, wake};

const WARNING: &str = "has been copied or restored";

pub fn shell(run: &Run, line: &str) {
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
    let charter = Office::open(&run.path(folder)).unwrap().charter().charter().clone();
    let signed_ids = orders.lines().map(|era| era.parse().unwrap()).collect();
    let basis = Basis { run: charter.id(), handover: AnchorId::default(), signed_ids };
    let request = Request { basis, subject: Subject::Order(AnchorBody::genesis(&charter).in_era(1).into()) };
    run.attempt(&format!("sign {request} --dir {folder} --yes {options}"))
}

#[test]
fn a_restored_folder_promises_nothing_of_peers_that_may_have_missed_an_order_and_signs_only_by_force() {
    let (run, helpers, trainer, _) = friends();
    drop((helpers, trainer));
    shell(&run, "cp -a office backup");
    let cleo = run.start("cleo", "");
    run.succeed(&format!("recover --dir office --yes --force --peer {}", cleo.place));
    drop(cleo);
    shell(&run, "rm -r office; cp -a backup office");

    // Two of four meet every quorum, so they can rule out all but an order.
    let (ada, ben) = (run.start("ada", ""), run.start("ben", ""));
    let floor = run.anchor("ada").floor.rank.epoch;
    for command in ["recover".into(), format!("rollback --to {floor}")] {
        let outcome = run.attempt(&format!("{command} --dir office --yes --peer {} --peer {}", ada.place, ben.place));
        outcome.assert_refused(WARNING);
        assert!(!outcome.said.contains("Nothing that"), "{}", outcome.said);
    }
    assert!(!run.path("office/orders").exists() && !run.path("office/warrants").exists());
}

#[test]
fn a_backup_is_noticed_however_it_is_put_back_until_it_has_signed_an_order() {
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
        run.succeed("invite ada --dir office --no-vote --vouch");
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

/// A copy of the folder forces a recovery with Ada alone, who then saves more with two newcomers. The original cannot know
/// of that, and gives the other voters a rollback.
#[test]
fn orders_of_two_folders_that_know_nothing_of_each_other_lose_nothing_until_a_third_names_the_history_to_keep() {
    let (run, helpers, trainer, steps) = friends();
    drop((helpers, trainer));
    shell(&run, "cp -a office copy; rm -r trainer");
    let ada = run.start("ada", "");
    run.succeed(&format!("recover --dir copy --yes --force --vouch --peer {}", ada.place));
    let (dan, trainer) = (run.join("dan", &ada, ""), Training::join(&run, &ada));
    let later = save_beyond(&run, &trainer, steps + 2, &["ada", "dan"]);
    drop((ada, dan, trainer));
    let [_cleo, mut ben] = wake(&run, ["ben", "cleo"]);
    run.succeed(&format!("rollback --to {} --dir office --yes --force", run.anchor("ben").floor.rank.epoch));
    let (ours, theirs) = (run.anchor("ada"), run.anchor("ben"));
    let files = state_files(&run.path("ada")).unwrap();

    let mut ada = run.start("ada", &format!("--peer {}", ben.place));
    for peer in [&mut ada, &mut ben] {
        peer.program.says("conflict");
    }
    run.attempt("recover --dir office --yes").assert_refused("two histories");
    let said = run.succeed("export model.safetensors --dir ada");
    assert!(run.exported_steps() == later && said.contains("two histories"), "{said}");
    assert_eq!((run.anchor("ada").floor, run.anchor("ben").floor), (ours.floor, theirs.floor));
    assert!(files.iter().all(|file| file.exists()));

    // The named peer chooses the history, and not the folder that stands in for a key which is offline.
    let said = run.attempt(&format!("recover --dir ben --offline --force --peer {}", ada.place)).said;
    assert!(said.contains(&format!("never goes back beyond epoch {},", ours.floor.rank.epoch)), "{said}");

    let said = run.succeed(&format!("recover --dir office --yes --force --peer {}", ada.place));
    assert!(said.contains("the run has a second history"), "{said}");
    let era = run.anchor("ada").id.era;
    assert!(era > ours.id.era.max(theirs.id.era));
    eventually("one log", || ["ben", "cleo"].iter().all(|name| run.anchor(name).id.era == era).then_some(()));
    let said = run.succeed("export model.safetensors --dir cleo");
    assert!(run.exported_steps() == later && !said.contains("two histories"), "{said}");
}

#[test]
fn two_copies_of_a_folder_choose_different_eras_above_all_that_they_list() {
    let run = founded();
    fs::write(run.path("office/orders"), "9000000000\n").unwrap();
    shell(&run, "cp -a office copy");
    let eras = ["office", "copy"].map(|folder| {
        assert!(sign(&run, folder, "--force").succeeded);
        fs::read_to_string(run.path(folder).join("orders")).unwrap().lines().last().unwrap().parse::<u64>().unwrap()
    });
    assert!(eras[0] != eras[1] && eras.iter().all(|&era| era > 9_000_000_000), "{eras:?}");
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
        ["ada", "ben", "cleo"]
            .iter()
            .for_each(|name| _ = run.succeed(&format!("invite {name} --dir office --vote --vouch")));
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

#[test]
fn a_backup_that_lacks_only_an_amendment_is_noticed_too() {
    let (run, first) = Run::begin("");
    let amend = |rate| run.succeed(&format!("amend --dir office --peer {} --lr {rate} --yes", first.place));
    amend(0.5);
    shell(&run, "cp -a office backup");
    amend(0.25);
    shell(&run, "cp -a backup/. office");
    sign(&run, "office", "").assert_refused(WARNING);
}
