//! The first peer's folder is copied to another machine, and the original is left behind.

use std::fs;
use std::process::Command;

use swarmstep_node::disk::read_votes;

use crate::run::{RECIPE, Run};

#[test]
fn of_two_copies_of_the_first_peer_only_the_one_that_is_claimed_begins_the_run() {
    let run = Run::describe(RECIPE);
    run.succeed("init run.toml --dir office");
    // As to another machine. Within one file system, `cp` may leave the bytes unread.
    fs::create_dir(run.path("moved")).unwrap();
    for line in ["-cf first.tar -C office/first-peer .", "-xf first.tar -C moved"] {
        assert!(Command::new("tar").args(line.split(' ')).current_dir(run.path(".")).status().unwrap().success());
    }
    let folders = ["office/first-peer", "moved"];
    let mut peers = folders.map(|folder| run.start(folder, ""));
    for (peer, folder) in peers.iter_mut().zip(folders) {
        peer.program.says(&format!("swarmstep claim --dir {folder}"));
        peer.program.says("this folder has been copied or restored");
        assert_eq!(read_votes(&run.path(folder)).unwrap().0.unwrap().newest(), None);
    }
    run.attempt("claim --dir moved").assert_refused("moved");
    drop(peers);

    assert!(run.succeed("claim --dir moved").contains("has its vote again"));
    let _moved = run.start("moved", "");
    run.anchor("moved");
}
