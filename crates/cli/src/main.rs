//! The `swarmstep` program of a checkout: the library's commands, and the lab.

mod lab;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use swarmstep::Failure;

/// Trains one model on a swarm of volunteers' machines, with no central server.
#[derive(Parser)]
#[command(name = "swarmstep", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Product(swarmstep::Command),
    /// Play a scenario, and check the promises
    #[command(subcommand)]
    Lab(lab::Command),
}

fn main() -> ExitCode {
    match Arguments::parse().command {
        Command::Product(command) => command.execute(),
        Command::Lab(command) => swarmstep::exit_code(command.execute()),
    }
}
