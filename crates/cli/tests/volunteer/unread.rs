//! A peer whose standard error nobody reads: a full pipe, or Ctrl-S.

use std::io::Write;
use std::os::unix::net::UnixStream;

use nix::sys::signal::Signal;

use crate::program::{Program, eventually, swarmstep};
use crate::swarm::Swarm;

#[test]
fn a_helper_saves_and_leaves_although_nobody_reads_what_it_says() {
    let mut swarm = Swarm::found("bowl");
    swarm.train(swarm.config("ben"));
    let (_unread, mut full) = UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(b"\n").is_ok() {}
    full.set_nonblocking(false).unwrap();

    let invitation = swarm.invitation("cy").to_string();
    let join = swarmstep(&swarm.folder("home"), &["join", &invitation, "--listen=127.0.0.1:0"]);
    let mut helper = Program::start_unheard(join, full.into());
    // The helper is the third holder that "saved" needs.
    eventually("a saved checkpoint", || swarm.ada().status().saved);
    helper.signal(Signal::SIGTERM);
    assert!(helper.ends().success());
}
