//! What becomes of the voters when some of them are revoked.

use nix::sys::signal::Signal;
use swarmstep_node::disk::read_votes;

use crate::program::eventually;
use crate::run::{Helper, Run};

fn voters(run: &Run) -> Option<usize> {
    voters_known_to(run, "first")
}

fn voters_known_to(run: &Run, folder: &str) -> Option<usize> {
    let (file, mut anchors) = read_votes(&run.path(folder)).ok()?;
    anchors.extend(file?.newest().cloned());
    anchors.iter().rev().find_map(|anchor| Some(anchor.body.voters.as_ref()?.list().len()))
}

/// The first peer and these helpers, all of them voters.
fn swarm(names: &[&str]) -> (Run, Vec<Helper>) {
    let (run, first) = Run::begin("");
    std::fs::write(run.path("office/peers"), &first.place).unwrap();
    let mut helpers = Vec::from_iter(names.iter().map(|name| run.join(name, &first, "")));
    helpers.push(first);
    for name in names.iter().chain(&["first"]) {
        eventually("all to vote", || voters_known_to(&run, name).filter(|&voters| voters == helpers.len()));
        run.anchor(name);
    }
    (run, helpers)
}

pub fn copy_office(run: &Run) {
    std::fs::create_dir(run.path("copy")).unwrap();
    for file in std::fs::read_dir(run.path("office")).unwrap().flatten().filter(|it| it.path().is_file()) {
        std::fs::copy(file.path(), run.path("copy").join(file.file_name())).unwrap();
    }
}

#[test]
fn two_of_five_voters_can_be_revoked_in_a_row() {
    let (run, _helpers) = swarm(&["ada", "ben", "cleo", "dan"]);
    let said = ["cleo", "dan"].map(|name| run.succeed(&format!("revoke {name} --dir office")));
    eventually("three voters", || voters(&run).filter(|&voters| voters == 3));
    assert!(said.iter().all(|said| said.contains("No voter is revoked")), "{said:?}");
}

/// Ada and Ben, once the first peer has gone for good and a recovery has made them the only voters.
fn pair() -> (Run, Vec<Helper>) {
    let (run, mut helpers) = swarm(&["ada", "ben"]);
    std::fs::write(run.path("office/peers"), &helpers[0].place).unwrap();
    let first = helpers.pop().unwrap();
    first.program.signal(Signal::SIGKILL);
    run.succeed("recover --dir office --yes --force");
    eventually("two voters", || voters_known_to(&run, "ada").filter(|&voters| voters == 2));
    (run, helpers)
}

#[test]
fn the_other_goes_on_when_one_of_two_voters_is_revoked() {
    let (run, _helpers) = pair();
    let said = run.succeed("revoke ben --dir office");
    assert!(said.contains("signed a warrant") && said.contains("No voter is revoked now. The run has 1."), "{said}");
    assert_eq!((voters_known_to(&run, "ada"), run.anchor("ada").id.era), (Some(1), 0));
}

#[test]
fn a_copy_of_the_folder_signs_no_warrant_and_says_that_the_saving_may_have_ended() {
    let (run, _helpers) = pair();
    copy_office(&run);
    let warrants = || std::fs::read(run.path("copy/warrants")).unwrap();
    let (before, said) = (warrants(), run.succeed("revoke ben --dir copy"));
    assert!(said.contains("THE SAVING MAY HAVE ENDED") && warrants() == before, "{said}");
}

#[test]
fn revoke_says_that_the_saving_may_have_ended_if_no_voter_can_confirm_the_list() {
    let (run, helpers) = swarm(&["ben", "cleo"]);
    run.succeed(&format!("invite ada --dir office --no-vote --peer {}", helpers[0].place));
    let ada = run.join("ada", &helpers[0], "");
    eventually("ada to know the voters", || voters_known_to(&run, "ada").filter(|&voters| voters == 3));
    drop(helpers);
    let said = run.succeed(&format!("revoke ben --dir office --peer {}", ada.place));
    assert!(said.contains("THE SAVING MAY HAVE ENDED") && !said.contains("NOTHING"), "{said}");
}

#[test]
fn the_others_go_on_when_one_of_three_voters_is_revoked() {
    let (run, _helpers) = swarm(&["ada", "ben"]);
    let said = run.succeed("revoke ben --dir office");
    assert!(said.contains("No voter is revoked"), "{said}");
    eventually("two voters", || voters(&run).filter(|&voters| voters == 2));
}

#[test]
fn revoke_says_nothing_of_the_voters_on_the_word_of_one_peer_that_is_behind() {
    let (run, mut helpers) = swarm(&["ada", "ben", "cleo"]);
    drop(helpers.pop());
    helpers.push(run.join("dan", &helpers[0], ""));
    let (old, ada) = (run.anchor("first").handover, || run.anchor("ada").handover);
    eventually("other voters", || (ada() != old).then_some(()));
    drop(helpers);

    let first = run.start("first", "");
    let said = run.succeed(&format!("revoke dan --dir office --peer {}", first.place));
    assert!(said.contains("Revoked.") && said.contains("If this volunteer was a voter"), "{said}");
}

/// What `revoke` says of a recovery's voter, if it reaches only the two old voters who have missed that recovery.
fn revoke_after_missed_recovery(recovering: &str, revoking: &str) -> String {
    let (run, mut helpers) = swarm(&["ada", "ben", "cleo"]);
    let is_known = |name: &str| run.anchor(name).handover == run.anchor("first").handover;
    eventually("all to know the voters", || ["ada", "ben", "cleo"].into_iter().all(is_known).then_some(()));
    helpers.truncate(2);
    helpers.push(run.join("dan", &helpers[0], ""));
    copy_office(&run);
    run.succeed(&format!("recover --dir {recovering} --yes --force --vouch --peer {}", helpers[0].place));
    drop(helpers);

    let (first, cleo) = (run.start("first", ""), run.start("cleo", ""));
    let said = run.succeed(&format!("revoke dan --dir {revoking} --peer {} --peer {}", first.place, cleo.place));
    assert!(said.contains("Revoked."), "{said}");
    said
}

#[test]
fn revoke_says_nothing_of_the_voters_on_the_word_of_peers_that_have_missed_a_recovery() {
    let said = revoke_after_missed_recovery("office", "office");
    assert!(said.contains("If this volunteer was a voter"), "{said}");
}

#[test]
fn nor_from_a_copy_of_the_folder_that_is_older_than_the_recovery() {
    let said = revoke_after_missed_recovery("office", "copy");
    assert!(said.contains("If this volunteer was a voter"), "{said}");
}

#[test]
fn nor_from_the_original_if_a_copy_has_signed_the_recovery() {
    let said = revoke_after_missed_recovery("copy", "office");
    assert!(!said.contains("No voter is revoked"), "{said}");
}
