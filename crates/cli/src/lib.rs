//! The `swarmstep` command, as a library so that the Python package can offer it too. One module for each subcommand.
//!
//! The lab is not here, so that its fault injection stays out of what volunteers install. The program adds it.

mod allocator;
mod amend;
mod audit;
mod claim;
mod credit;
mod dashboard;
mod eval;
mod export;
mod in_python;
mod init;
mod invite;
mod join;
mod meter;
mod names;
mod orders;
mod revoke;
mod sheet;
mod status;
mod volunteers;
mod warrants;

use std::ffi::OsString;
use std::io::{self, Write};
use std::process::ExitCode;

pub use allocator::share_one_pool;
use clap::{Parser, Subcommand};
pub use in_python::call_python_with;
pub use join::{Given, LEAVING_LIMIT, Limits, print_warnings};
use swarmstep_watch::AboveBar;

/// Trains one model on a swarm of volunteers' machines, with no central server.
#[derive(Parser)]
#[command(name = "swarmstep", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

/// What organisers and volunteers can ask for.
#[derive(Subcommand)]
pub enum Command {
    /// Turn text into the token shards of a run's job
    Shard(in_python::Command),
    /// Make a run from a TOML file: the organiser's key, the signed charter and the first peer's folder
    Init(init::Command),
    /// Make a volunteer's invitation, or a whole list's: one string to paste, good for all of their machines
    Invite(invite::Command),
    /// List who is invited, who has been seen, and who is revoked
    Volunteers(volunteers::Command),
    /// Expel a volunteer from the running swarm
    Revoke(revoke::Command),
    /// Change the settings of the running swarm, or pause, resume or end the run
    Amend(Box<amend::Command>),
    /// Let the voters who are online go on without the others. Without --force it gives up nothing saved
    Recover(orders::Recover),
    /// Take the run back to an earlier saved checkpoint, and undo all training since
    Rollback(orders::Rollback),
    /// Sign an amendment, a recovery or a rollback with a key that is kept offline
    Sign(orders::Sign),
    /// Fetch the newest saved checkpoint from the swarm, verify it, and write it for load_state_dict or from_pretrained
    Export(export::Command),
    /// Give a language model's loss on held-out shards, for any saved checkpoint
    Eval(eval::Command),
    /// Train for a run: all it takes is the invitation
    Train(in_python::Command),
    /// Have `train` stop computing. After five minutes it leaves the run, and frees the card
    Pause(in_python::Command),
    /// Have `train` compute again
    Resume(in_python::Command),
    /// Have systemd, or Windows' Task Scheduler, start `train` by itself
    Service(in_python::Command),
    /// Help a run without training: sum and serve for other peers, and hold checkpoints
    Join(join::Command),
    /// Say that a peer's or the organiser's folder was moved here, and is no backup or leftover copy
    Claim(claim::Command),
    /// Say what a peer on this machine is doing
    Status(status::Command),
    /// Serve a page on localhost that shows the run as a peer on this machine sees it, or write one to publish
    Dashboard(dashboard::Command),
    /// Write the dashboard's curves and warnings as events for TensorBoard
    Tensorboard(in_python::Command),
    /// Verify the chain of seals in a peer's folder, and say who contributed to each epoch
    Audit(audit::Command),
    /// Give everybody's samples by name: printed, for a spreadsheet, or as a page to publish
    Credit(credit::Command),
}

/// A command that could not be carried out. Its error prints as one line.
pub type Failure = Box<dyn std::error::Error>;

/// Clap uses 2 as well, for a bad command line. 1 is kept for a broken promise or a failed audit.
const NOT_CARRIED_OUT: u8 = 2;

/// Carries out a command line, whose first word is the program's name. Ends the process if the line makes no sense.
pub fn run(arguments: impl IntoIterator<Item = OsString>) -> ExitCode {
    Arguments::parse_from(arguments).command.execute()
}

impl Command {
    /// Carries it out. Call this before any thread is started.
    pub fn execute(self) -> ExitCode {
        share_one_pool();
        exit_code(match self {
            Self::Shard(command)
            | Self::Train(command)
            | Self::Pause(command)
            | Self::Resume(command)
            | Self::Tensorboard(command)
            | Self::Service(command) => command.execute(),
            Self::Init(command) => command.execute(),
            Self::Invite(command) => command.execute(),
            Self::Volunteers(command) => command.execute(),
            Self::Revoke(command) => command.execute(),
            Self::Amend(command) => command.execute(),
            Self::Recover(command) => command.execute(),
            Self::Rollback(command) => command.execute(),
            Self::Sign(command) => command.execute(),
            Self::Export(command) => command.execute(),
            Self::Eval(command) => command.execute(),
            Self::Join(command) => command.execute(),
            Self::Claim(command) => command.execute(),
            Self::Status(command) => command.execute(),
            Self::Dashboard(command) => command.execute(),
            Self::Audit(command) => command.execute(),
            Self::Credit(command) => command.execute(),
        })
    }
}

/// Writes to standard output, whose reader may have had enough, as `head` does.
fn print(bytes: impl AsRef<[u8]>) -> io::Result<()> {
    match io::stdout().write_all(bytes.as_ref()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result,
    }
}

/// Prints the failure, if there is one.
pub fn exit_code(result: Result<ExitCode, Failure>) -> ExitCode {
    result.unwrap_or_else(|failure| {
        let _ = AboveBar.write_all(format!("swarmstep: {failure}\n").as_bytes());
        ExitCode::from(NOT_CARRIED_OUT)
    })
}
