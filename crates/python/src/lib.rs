//! `swarmstep._core`: a node that a Python loop drives, and the command. python/swarmstep is what users see.
//!
//! A node asks its trainer for batches, and a training loop asks its optimizer for steps. The two meet at the
//! [`desk`]. No thread but the caller's ever runs Python, so nothing here can outlive or hold up the interpreter.

mod calls;
mod describe;
mod desk;
mod errors;
mod life;
mod loan;
mod node;
mod patience;
mod survey;
mod turn;

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;

use numpy::PyReadonlyArray1;
use pyo3::prelude::*;
use twox_hash::XxHash3_64;

/// Carries out a command line, and gives its exit code. `program` is a file that does the same.
#[pyfunction]
fn command(py: Python<'_>, program: PathBuf, arguments: Vec<OsString>) -> u8 {
    let code = py.detach(|| swarmstep::run_as(Some(program), arguments));
    (0..u8::MAX).find(|&number| ExitCode::from(number) == code).unwrap_or(u8::MAX)
}

/// A quick hash of these values' bits, to tell whether they have changed.
#[pyfunction]
fn fingerprint(py: Python<'_>, values: PyReadonlyArray1<'_, f32>) -> PyResult<u64> {
    let values = values.as_slice()?;
    Ok(py.detach(|| XxHash3_64::oneshot(bytemuck::cast_slice(values))))
}

#[pymodule]
mod _core {
    #[pymodule_export]
    use super::{command, fingerprint};
    #[pymodule_export]
    use crate::node::PyNode;
    #[pymodule_export]
    use crate::turn::{Plane, Turn};
}
