//! `swarmstep dashboard`: serves the page and the metrics of a peer on this machine, at an address that outlasts the
//! peer's restarts. Or it writes a page to publish.

use std::io;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use swarmstep_node::audit::Audit;
use swarmstep_node::disk::default_folder;
use swarmstep_watch::{Server, find, public_page};

use crate::{Failure, credit, sheet};

#[derive(Args)]
pub struct Command {
    /// The peer's folder [default: that of the only run that you have joined]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// The port on localhost; 0 takes any that is free
    #[arg(long, default_value_t = 7437)]
    port: u16,
    /// Write a public page to DIR/index.html instead, with the curves and the credits, and no address
    #[arg(long, value_name = "DIR", conflicts_with = "port")]
    write: Option<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot listen on port {0} ({1}): choose another with --port")]
struct ListenError(u16, io::Error);

#[derive(Debug, thiserror::Error)]
#[error("cannot make the folder {0}: {1}")]
struct NoFolder(PathBuf, io::Error);

impl Command {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let folder = self.dir.map_or_else(|| default_folder(None), Ok)?;
        let status = find(&folder)?;
        if let Some(out) = &self.write {
            let (audit, file) = (Audit::of(&folder)?, out.join("index.html"));
            std::fs::create_dir_all(out).map_err(|cause| NoFolder(out.clone(), cause))?;
            sheet::write_report(&file, public_page(&status, &audit, credit::to_publish(&audit)).as_bytes())?;
            println!("Wrote {}, which needs no other file. Run this again to bring it up to date.", file.display());
            return Ok(ExitCode::SUCCESS);
        }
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
