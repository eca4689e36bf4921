//! `swarmstep dashboard`: serves the page and the metrics of a peer on this machine, at an address that outlasts the
//! peer's restarts.

use std::io;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use swarmstep_node::disk::default_folder;
use swarmstep_watch::{Server, find};

use crate::Failure;

#[derive(Args)]
pub struct Command {
    /// The peer's folder [default: that of the only run that you have joined]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// The port on localhost; 0 takes any that is free
    #[arg(long, default_value_t = 7437)]
    port: u16,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot listen on port {0} ({1}): choose another with --port")]
struct ListenError(u16, io::Error);

impl Command {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let folder = self.dir.map_or_else(|| default_folder(None), Ok)?;
        find(&folder)?;
        let server = Server::start(self.port, move || find(&folder).ok());
        let server = server.map_err(|cause| ListenError(self.port, cause))?;
        println!(
            "The dashboard is at http://{0}/ and the metrics at http://{0}/metrics. Ctrl-C ends this.",
            server.address()
        );
        // There is nothing to put away, so a signal may end the process.
        loop {
            std::thread::park();
        }
    }
}
