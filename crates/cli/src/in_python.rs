//! What only the Python package can do: its own subcommands, which this program only lists, and parts of others.

use std::ffi::OsString;
use std::process::ExitCode;
use std::sync::OnceLock;

use clap::Args;
use serde_json::Value;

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
pub struct NeedsPython;

/// Calls a function of a module in python/swarmstep/jobs with JSON, and gives what it has raised in words.
type Caller = fn(module: &str, function: &str, request: &str) -> Result<(), String>;

static CALLER: OnceLock<Caller> = OnceLock::new();

/// Lets this process carry out the subcommands that build a model.
pub fn call_python_with(caller: Caller) {
    CALLER.get_or_init(|| caller);
}

/// A way to call the functions of one such module.
pub fn module(name: &str) -> Result<impl Fn(&str, &Value) -> Result<(), Failure>, NeedsPython> {
    let caller = CALLER.get().ok_or(NeedsPython)?;
    Ok(move |function: &str, request: &Value| Ok(caller(name, function, &request.to_string())?))
}

impl Command {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        Err(NeedsPython.into())
    }
}
