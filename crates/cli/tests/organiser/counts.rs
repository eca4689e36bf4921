//! What `credit` and `volunteers` count, after absences and visits.

use swarmstep_node::audit::Audit;
use swarmstep_node::disk::keep_all_seals;

use crate::export::swarm;
use crate::orders::name_in_office;
use crate::program::eventually;

#[test]
fn peers_that_were_away_fetch_the_seals_that_they_missed_and_credit_every_epoch() {
    let (run, [first, ada, _ben], trainer, steps) = swarm("");
    let (_cleo, _dan) = (run.join("cleo", &ada, ""), run.join("dan", &ada, ""));
    let before = trainer.until(|seal| seal.closed > steps && seal.roster.0.len() == 6);
    drop(first);
    // That is more than any peer keeps in memory, or for replays.
    let back = trainer.until(|seal| seal.epoch.0 >= before + 80);
    let _first = run.start("first", &format!("--peer {}", ada.place));
    // A newcomer wants the seals before its first only if it keeps them all.
    let _eve = run.join("eve", &ada, "");
    keep_all_seals(&run.path("eve")).unwrap();
    trainer.until(|seal| seal.epoch.0 > back && seal.roster.0.len() == 7);
    for folder in ["first", "eve"] {
        eventually("a whole history", || {
            let audit = Audit::of(&run.path(folder)).ok()?;
            (audit.kept().last()?.seal.epoch.0 >= back && audit.gaps.is_empty()).then_some(())
        });
        let said = eventually("the trainer's name", || {
            Some(run.succeed(&format!("credit {folder}"))).filter(|it| it.contains("trainer"))
        });
        assert!(!said.contains("not counted"), "{said}");
    }
}

#[test]
fn a_commands_visit_is_no_machine() {
    let (run, [first, _ada, _ben], _trainer, _) = swarm("");
    name_in_office(&run, &first);
    for _ in 0..3 {
        run.succeed("export model.safetensors --dir ada");
        run.succeed("amend --dir office");
    }
    // The list is written whole, so the visits would be in it by the time that a newcomer is.
    let _cleo = run.join("cleo", &first, "");
    let machines = eventually("the newcomer", || {
        let said = run.succeed("volunteers --dir office --seen-by first");
        let rows = said.lines().filter(|line| line.starts_with("seen"));
        let machines = Vec::from_iter(rows.map(|line| line.split_whitespace().nth(2).unwrap().to_owned()));
        said.lines().any(|line| line.starts_with("seen") && line.ends_with("cleo")).then_some(machines)
    });
    assert!(machines.len() >= 4 && machines.iter().all(|count| count == "1"), "{machines:?}");
}
