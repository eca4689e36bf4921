//! `swarmstep revoke`: signs a revocation, hands it to the swarm, or both.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use swarmstep_node::office::Office;
use swarmstep_node::trust::{Name, Notice, Place};
use swarmstep_node::{deliver, text_or_file};

use crate::Failure;

#[derive(Args)]
pub struct Command {
    /// The volunteer, whose newest invitation is revoked
    #[arg(required_unless_present = "deliver")]
    name: Option<Name>,
    /// The folder with the organiser's key
    #[arg(long, value_name = "DIR", default_value = ".")]
    dir: PathBuf,
    /// Only sign and print the revocation, to be carried to a machine that is online
    #[arg(long)]
    offline: bool,
    /// Hand over what --offline printed, given as text or in a file. This needs no key and no invitation
    #[arg(long, value_name = "REVOCATION", conflicts_with_all = ["name", "dir", "offline"])]
    deliver: Option<String>,
    /// A peer to hand it to. Any one will do [default: those in DIR/peers when it was signed]
    #[arg(long = "peer", value_name = "HOST:PORT")]
    peers: Vec<Place>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "no peer has taken the revocation, so it is not in force yet: run this again, with --peer HOST:PORT naming any \
     peer that is online"
)]
struct Undelivered;

impl Command {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let notice = match (&self.name, &self.deliver) {
            (Some(name), _) => Office::open(&self.dir)?.revoke(name, &self.peers)?,
            (None, given) => text_or_file::<Notice>(given.as_deref().unwrap_or_default())?,
        };
        if self.offline {
            writeln!(io::stdout(), "{notice}")?;
            eprintln!("Not in force yet. On any machine that is online, run: swarmstep revoke --deliver <that line>");
            return Ok(ExitCode::SUCCESS);
        }
        let notice = if self.peers.is_empty() { notice } else { Notice { peers: self.peers, ..notice } };
        let outcomes = deliver(&notice)?;
        for (place, outcome) in &outcomes {
            outcome.as_ref().err().inspect(|error| eprintln!("{place}: {error}"));
        }
        match outcomes.iter().filter(|(_, outcome)| outcome.is_ok()).count() {
            0 => return Err(Undelivered.into()),
            taken => println!("Revoked. {taken} of {} peers have it on disk, and are passing it on.", outcomes.len()),
        }
        Ok(ExitCode::SUCCESS)
    }
}
