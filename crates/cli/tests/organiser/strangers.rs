//! Signing up for an open run: the stock, an early comer, and who is trusted.

use swarmstep_node::disk::read_votes;
use swarmstep_node::trust::{Invitation, Rights};
use swarmstep_protocol::Epoch;

use crate::program::eventually;
use crate::revocations::copy_office;
use crate::run::{Helper, RECIPE, Run};
use crate::trainer::Training;

fn open_run() -> (Run, Helper) {
    let (run, first) = Run::begin_from(&format!("open = true\n{RECIPE}"), "");
    std::fs::write(run.path("office/peers"), &first.place).unwrap();
    (run, first)
}

fn join_trusted(run: &Run, name: &str) -> Helper {
    run.succeed(&format!("invite {name} --trusted --dir office --out {name}.txt"));
    run.start(name, &format!("{name}.txt"))
}

fn invitation(run: &Run, file: &str) -> Invitation {
    std::fs::read_to_string(run.path(file)).unwrap().parse().unwrap()
}

/// The rows of a stock's file: each name, its epoch and its invitation.
fn stock(run: &Run, file: &str) -> Vec<(String, u64, Invitation)> {
    let text = std::fs::read_to_string(run.path(file)).unwrap();
    assert!(text.starts_with("\"name\",\"from_epoch\",\"invitation\""), "{text}");
    let row = |line: &str| {
        let [name, epoch, invitation] = Vec::from_iter(line.split(',').map(|cell| cell.trim_matches('"')))[..] else {
            panic!("{line}")
        };
        (name.into(), epoch.parse().unwrap(), invitation.parse().unwrap())
    };
    text.lines().skip(1).map(row).collect()
}

fn voters(run: &Run) -> Option<usize> {
    let (file, mut anchors) = read_votes(&run.path("first")).ok()?;
    anchors.extend(file?.newest().cloned());
    anchors.iter().rev().find_map(|anchor| Some(anchor.body.voters.as_ref()?.list().len()))
}

#[test]
fn a_stock_opens_epoch_by_epoch_with_the_organiser_gone_and_an_early_comer_is_told_when() {
    let (run, _first) = open_run();
    let _ada = join_trusted(&run, "ada");
    run.succeed("invite ben --trusted --dir office --out ben.txt");
    let training = Training::start(&run, "ben", "ben.txt");
    run.succeed("invite --stock 3 --from-epoch 0 --every 8 --dir office --out stock.csv");
    let rows = stock(&run, "stock.csv");
    std::fs::write(run.path("one.txt"), rows[0].2.to_string()).unwrap();
    let stranger = Training::start(&run, "one", "one.txt");
    stranger.go_on();
    std::fs::rename(run.path("office"), run.path("safe")).unwrap();
    assert_eq!(
        Vec::from_iter(rows.iter().map(|row| (&*row.0, row.1))),
        [("stranger-00001", 0), ("stranger-00002", 8), ("stranger-00003", 16)]
    );
    let attempt = |at: usize| run.attempt(&format!("join {} --dir early --listen 127.0.0.1:0", rows[at].2));
    let reach = |epoch| {
        training.until(|seal| seal.epoch.0 >= epoch);
        for name in ["first", "ada", "ben"] {
            eventually("an anchor at that epoch", || (run.anchor(name).head.epoch.0 >= epoch).then_some(()));
        }
    };

    attempt(1).assert_refused("counts from epoch 8, and the run is at epoch 0");
    reach(8);
    let _two = run.start("two", &rows[1].2.to_string());
    attempt(2)
        .assert_refused("counts from epoch 16, and the run is at epoch 8: at its present pace, start again in about");
    assert!(!run.path("early/charter").exists(), "it has been given the charter");

    // Strangers add to what is saved, and have no say in it.
    reach(10);
    let key = swarmstep_node::disk::identity(&run.path("one")).unwrap();
    assert!(
        training
            .seals()
            .iter()
            .flat_map(|seal| &seal.update)
            .flat_map(|it| it.contributions())
            .any(|it| it.contributor == key)
    );
    ["first", "one", "two"].into_iter().for_each(|name| run.wait_until_saved(name, 10));
    assert_eq!(voters(&run), Some(3));
    run.succeed("export model.safetensors --dir two");
    assert_eq!(run.exported_steps(), 10);
}

#[test]
fn one_command_makes_a_stranger_a_voter_with_a_secret_that_the_old_invitation_does_not_give() {
    let (run, first) = open_run();
    let _ada = join_trusted(&run, "ada");
    let _ben = join_trusted(&run, "ben");
    eventually("three voters", || voters(&run).filter(|&voters| voters == 3));
    let mut cleo = run.join("cleo", &first, "");
    let old = invitation(&run, "cleo.txt");
    assert_eq!(old.volunteer().rights, Rights::Stranger(Epoch(0)));
    run.anchor("cleo");

    assert!(run.succeed("invite cleo --trusted --dir office --out cleo.txt").contains("TRUSTED"));
    assert_ne!(invitation(&run, "cleo.txt").volunteer().key, old.volunteer().key);
    cleo.program.says("revoked");
    drop(cleo);
    assert_eq!(voters(&run), Some(3));
    let _cleo = run.start("cleo", "cleo.txt");
    eventually("four voters", || voters(&run).filter(|&voters| voters == 4));
    run.attempt(&format!("join {old} --dir thief --listen 127.0.0.1:0")).assert_refused("revoked");
}

#[test]
fn nobody_is_trusted_by_mistake() {
    let (run, _first) = open_run();
    run.succeed("invite ada --trusted --dir office");
    run.succeed("invite --stock 2 --from-epoch 5 --every 0.5 --dir office --out one.csv");
    std::fs::write(run.path("list.csv"), "name\nben\ncleo\n").unwrap();
    let listed = run.succeed("invite --from list.csv --dir office");
    assert!(listed.parse::<Invitation>().unwrap().volunteer().is_stranger());

    std::fs::write(run.path("list.csv"), "name\nAda\ndan\n").unwrap();
    for (line, words) in [
        ("ada", "is trusted"),
        ("ada --no-vote", "is trusted"),
        ("organiser", "is trusted"),
        ("--from list.csv --renew", "is trusted"),
        ("eve --vote", "give --trusted"),
        ("--from list.csv --trusted", "cannot be used with"),
        ("--stock 2 --from-epoch 0 --every 1 --out two.csv --trusted", "cannot be used with"),
        ("stranger-00001 --trusted", "never trusted"),
        ("stranger-00900 --trusted", "never trusted"),
        ("--stock 2 --from-epoch 0 --every 1 --out one.csv", "is there already"),
        ("--stock 2 --out two.csv", "--every"),
    ] {
        let outcome = run.attempt(&format!("invite --dir office {line}"));
        outcome.assert_refused(words);
        assert!(!outcome.said.contains("swarmstep_invitation_"), "{line}");
    }
    let volunteers = run.succeed("volunteers --dir office");
    assert_eq!(volunteers.lines().filter(|line| line.contains(" yes ")).count(), 2, "{volunteers}");

    run.succeed("invite --stock 1 --from-epoch 9 --every 1 --dir office --out two.csv");
    assert_eq!(stock(&run, "two.csv")[0].0, "stranger-00003");
    assert_eq!(Vec::from_iter(stock(&run, "one.csv").iter().map(|row| row.2.volunteer().first_epoch().0)), [5, 5]);
}

/// A name's secret follows from the key, and is the same for a stranger as for somebody trusted.
#[test]
fn a_backup_of_the_folder_only_renews_invitations() {
    let (run, _first) = open_run();
    run.succeed("invite ada --dir office");
    copy_office(&run);
    run.succeed("invite ben --dir office");
    run.succeed("invite cleo --trusted --dir office");
    for line in [
        "ben --trusted",
        "cleo --no-vote",
        "cleo",
        "ada --trusted",
        "--stock 1 --from-epoch 0 --every 1 --out stock.csv",
    ] {
        run.attempt(&format!("invite --dir copy {line}")).assert_refused("might have the secret");
    }
    assert!(run.succeed("invite ada --dir copy").contains("RENEWAL"));
}

#[test]
fn a_run_that_is_not_open_has_no_stock() {
    let (run, first) = Run::begin("");
    let invite = |line| run.attempt(&format!("invite {line} --dir office --peer {}", first.place));
    invite("--stock 2 --from-epoch 0 --every 1 --out stock.csv").assert_refused("takes no strangers");
    invite("ada --trusted").assert_refused("everybody is trusted");
    assert!(!run.path("stock.csv").exists());
}

#[test]
fn a_stranger_is_named_in_no_invitation_and_its_word_confirms_no_revocation() {
    let (run, first) = open_run();
    let ada = run.join("ada", &first, "");
    run.anchor("ada");
    run.succeed("invite ben --dir office --out ben.txt");
    assert_eq!(
        Vec::from_iter(invitation(&run, "ben.txt").peers().iter().map(|it| it.to_string())),
        [first.place.as_str()]
    );
    run.attempt(&format!("revoke ben --dir office --peer {}", ada.place)).assert_refused("MAY BE IN FORCE");
}

#[test]
fn a_strangers_second_machine_is_told_that_it_has_no_seat_and_not_to_recover() {
    let (run, first) = open_run();
    let _ada = join_trusted(&run, "ada");
    run.succeed("invite ben --trusted --dir office --out ben.txt");
    let training = Training::start(&run, "ben", "ben.txt");
    let _one = run.join("cleo", &first, "");
    training.until(|seal| seal.roster.0.len() == 4);
    let _other = run.start("other", "cleo.txt");
    training.go_on();
    let warns = |text: &String| text.contains("seats only one machine") || text.contains("swarmstep recover");
    let text = eventually("a warning", || Some(run.succeed("status --dir other")).filter(warns));
    assert!(!text.contains("swarmstep recover"), "{text}");
}
