//! The subcommands that the Python package carries out itself. This program lists them, and says how to get them.

use std::ffi::OsString;
use std::process::ExitCode;

use clap::Args;

use crate::Failure;

#[derive(Args)]
#[command(disable_help_flag = true)]
pub struct Command {
    #[arg(trailing_var_arg = true, allow_hyphen_values = true, hide = true)]
    _arguments: Vec<OsString>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "this needs the swarmstep command that comes with the Python package: install it with `pip install '.[train]'` in \
     swarmstep's folder, and use that one"
)]
struct NeedsPython;

impl Command {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        Err(NeedsPython.into())
    }
}
