//! The `swarmstep` program.

fn main() -> std::process::ExitCode {
    swarmstep::run(std::env::args_os())
}
