//! A rolling upgrade, to the trial release that `.ci/next-release` builds.

use std::path::Path;
use std::process::Command;

use nix::sys::signal::Signal;
use swarmstep_node::audit::{Audit, Standing};

use crate::export::swarm;
use crate::program::{Program, eventually};
use crate::run::Run;

/// What the next release prints when it gets its new message.
const NEW_BEHAVIOUR: &str = "A trial message has come.";

fn next_release(run: &Run, line: &str) -> Program {
    let this = run.command(line);
    let mut next = Command::new(Path::new(this.get_program()).with_file_name("examples/next-release"));
    next.args(this.get_args()).current_dir(run.path(""));
    next.envs(this.get_envs().filter_map(|(name, value)| Some((name, value?))));
    Program::start(next)
}

#[test]
#[ignore = "it needs a second build: run `make test-upgrade`"]
fn a_swarm_is_upgraded_one_peer_at_a_time_and_loses_no_epoch() {
    let (run, mut helpers, trainer, _) = swarm("");
    let newest = || trainer.seals().pop().unwrap();
    trainer.go_on();
    let upgrade = format!("amend --dir office --peer {} --upgrade --yes", helpers[0].place);
    for (name, helper) in ["first", "ada", "ben"].into_iter().zip(&mut helpers) {
        if name == "ben" {
            assert!(next_release(&run, &upgrade).says("these peers are older").contains("ben"));
        }
        helper.program.signal(Signal::SIGTERM);
        assert!(helper.program.ends().success());
        helper.program = next_release(&run, &format!("join --dir {name} --listen {}", helper.place));
        helper.program.says("In step with the swarm");
        let closed = newest().closed;
        eventually("epochs with both releases", || {
            Some(newest()).filter(|it| it.closed > closed + 5 && it.roster.0.len() == 4)
        });
    }
    let audit = Audit::of(&run.path("trainer")).unwrap();
    assert!(audit.entries.iter().all(|entry| entry.standing == Standing::Kept));
    assert!(helpers.iter_mut().all(|helper| !helper.program.has_said(NEW_BEHAVIOUR)));

    let before = newest();
    next_release(&run, &format!("{upgrade} --force")).says("Confirmed by a quorum");
    eventually("the new behaviour", || helpers.iter_mut().any(|it| it.program.has_said(NEW_BEHAVIOUR)).then_some(()));
    assert!(trainer.ending().unwrap_err().to_string().contains("install a newer swarmstep"));
    assert!(Audit::of(&run.path("first")).unwrap().tip.unwrap().descends_from(before.rank()));

    let late = format!("join {} --dir cleo --listen 127.0.0.1:0", run.invite("cleo", &helpers[0]));
    run.attempt(&late).assert_refused("install a newer swarmstep");
    next_release(&run, &late).says("In step with the swarm");
}
