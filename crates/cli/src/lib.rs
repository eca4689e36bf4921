//! The `swarmstep` command, as a library so that the Python package can offer it too. One module for each subcommand.

mod allocator;
mod audit;
mod claim;
mod dashboard;
mod export;
mod init;
mod invite;
mod join;
mod lab;
mod meter;
mod orders;
mod revoke;
mod status;
mod warrants;

use std::ffi::OsString;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
pub use join::{LEAVING_LIMIT, Limits, print_warnings};
use swarmstep_watch::AboveBar;

/// Trains one model on a swarm of volunteers' machines, with no central server.
#[derive(Parser)]
#[command(name = "swarmstep", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Make a run from a TOML file: the organiser's key, the signed charter and the first peer's folder
    Init(init::Command),
    /// Make a volunteer's invitation: one string to paste, good for all of their machines
    Invite(invite::Command),
    /// Expel a volunteer from the running swarm
    Revoke(revoke::Command),
    /// Let the voters who are online go on without the others. Without --force it gives up nothing saved
    Recover(orders::Recover),
    /// Take the run back to an earlier saved checkpoint, and undo all training since
    Rollback(orders::Rollback),
    /// Sign a recovery or a rollback with a key that is kept offline
    Sign(orders::Sign),
    /// Fetch the newest saved checkpoint from the swarm, verify it, and write it for load_state_dict
    Export(export::Command),
    /// Help a run without training: sum and serve for other peers, and hold checkpoints
    Join(join::Command),
    /// Say that a peer's or the organiser's folder was moved here, and is no backup or leftover copy
    Claim(claim::Command),
    /// Say what a peer on this machine is doing
    Status(status::Command),
    /// Serve a page on localhost that shows the run as a peer on this machine sees it
    Dashboard(dashboard::Command),
    /// Verify the chain of seals in a peer's folder, and say who contributed to each epoch
    Audit(audit::Command),
    /// Play a scenario, and check the promises
    #[command(subcommand)]
    Lab(lab::Command),
}

/// A command that could not be carried out. Its error prints as one line.
type Failure = Box<dyn std::error::Error>;

/// Clap uses 2 as well, for a bad command line. 1 is kept for a broken promise or a failed audit.
const NOT_CARRIED_OUT: u8 = 2;

/// Carries out a command line, whose first word is the program's name. Ends the process if the line makes no sense.
pub fn run(arguments: impl IntoIterator<Item = OsString>) -> ExitCode {
    run_as(None, arguments)
}

/// [`run`], inside a process that is not the command's own. The lab then launches its peers by running `program`.
pub fn run_as(program: Option<PathBuf>, arguments: impl IntoIterator<Item = OsString>) -> ExitCode {
    let command = Arguments::parse_from(arguments).command;
    // The simulator's threads would only queue for one pool.
    if !matches!(command, Command::Lab(lab::Command::Fuzz(_) | lab::Command::Sim(_) | lab::Command::Sweep(_))) {
        allocator::share_one_pool();
    } else if program.is_none() {
        allocator::restart_for_simulating();
    }
    let result = match command {
        Command::Init(command) => command.execute(),
        Command::Invite(command) => command.execute(),
        Command::Revoke(command) => command.execute(),
        Command::Recover(command) => command.execute(),
        Command::Rollback(command) => command.execute(),
        Command::Sign(command) => command.execute(),
        Command::Export(command) => command.execute(),
        Command::Join(command) => command.execute(),
        Command::Claim(command) => command.execute(),
        Command::Status(command) => command.execute(),
        Command::Dashboard(command) => command.execute(),
        Command::Audit(command) => command.execute(),
        Command::Lab(command) => command.execute(program),
    };
    result.unwrap_or_else(|failure| {
        let _ = AboveBar.write_all(format!("swarmstep: {failure}\n").as_bytes());
        ExitCode::from(NOT_CARRIED_OUT)
    })
}
