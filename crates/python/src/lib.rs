//! `swarmstep._core`: a node that a Python loop drives, and the command. python/swarmstep is what users see.
//!
//! A node asks its trainer for batches, and a training loop asks its optimizer for steps. The two meet at the
//! [`desk`]. Python runs only on the caller's thread, or on one that the caller waits for, so nothing here can outlive
//! or hold up the interpreter.

mod calls;
mod checksum;
mod chunker;
mod describe;
mod desk;
mod errors;
mod jobs;
mod life;
mod loan;
mod node;
mod patience;
mod row_hashes;
mod signals;
mod sums;
mod survey;
mod threads;
mod turn;

use std::ffi::OsString;
use std::process::ExitCode;
use std::{panic, thread};

use numpy::PyReadonlyArray1;
use pyo3::prelude::*;
use swarmstep_protocol::Weight;
use twox_hash::XxHash3_64;

/// What a main thread has on Linux. Rust's default is less than Python counts on.
const PYTHON_STACK_BYTES: usize = 8 << 20;

/// Carries out a command line, and gives its exit code.
#[pyfunction]
fn command(py: Python<'_>, arguments: Vec<OsString>) -> u8 {
    swarmstep_organiser::prepare_jobs_with(jobs::prepare, jobs::check);
    swarmstep_organiser::check_job_parts_with(jobs::check_part);
    swarmstep::call_python_with(jobs::call);
    let code = py.detach(|| swarmstep::run(arguments));
    (0..u8::MAX).find(|&number| ExitCode::from(number) == code).unwrap_or(u8::MAX)
}

/// A quick hash of these values' bits, to tell whether they have changed.
#[pyfunction]
fn fingerprint(py: Python<'_>, values: PyReadonlyArray1<'_, f32>) -> PyResult<u64> {
    let values = values.as_slice()?;
    Ok(py.detach(|| XxHash3_64::oneshot(bytemuck::cast_slice(values))))
}

/// Calls `work`, and lets no signal's handler run until it has ended.
///
/// Python runs handlers only on the main thread, between that thread's bytecodes. So the work is done on another, while
/// this one waits here. Swapping the handlers out instead would undo those that other libraries have set natively.
#[pyfunction]
fn call_without_handlers(py: Python<'_>, work: Py<PyAny>) -> PyResult<()> {
    let call = || Python::attach(|py| work.call0(py).map(drop));
    py.detach(|| {
        thread::scope(|scope| {
            match thread::Builder::new().name("loader".into()).stack_size(PYTHON_STACK_BYTES).spawn_scoped(scope, call)
            {
                Ok(thread) => thread.join().unwrap_or_else(|cause| panic::resume_unwind(cause)),
                Err(error) => Err(error.into()),
            }
        })
    })
}

/// Frees a loader's worker, which has just been forked, of its copy of the peer's states and sums.
#[pyfunction]
#[allow(unsafe_code, reason = "only the caller knows that the values are of no more use")]
fn shed_values() {
    // SAFETY: no array of Python's is in Rust's memory, an inherited node refuses to work, and so does a new one.
    unsafe { swarmstep_node::shed_values() }
}

#[pymodule]
mod _core {
    #[pymodule_export]
    use super::{call_without_handlers, command, fingerprint, shed_values};
    #[pymodule_export]
    use crate::checksum::checksum;
    #[pymodule_export]
    use crate::jobs::{
        cap_renews, data_sets, default_folder, keep_limits, note_absence, parse_cap, preview, replace_file, status_of,
        sync_name,
    };
    #[pymodule_export]
    use crate::node::PyNode;
    #[pymodule_export]
    use crate::row_hashes::{hash_rows, sketch_rows};
    #[pymodule_export]
    use crate::signals::SignalWatch;
    #[pymodule_export]
    use crate::survey::survey;
    #[pymodule_export]
    use crate::turn::{Plane, Turn};

    /// The least weight of a batch that counts as more than zero, and the most that it may have.
    #[pymodule_export]
    const WEIGHT_RANGE: (f64, f64) = (super::Weight::LEAST, super::Weight::MAX_IN_BATCH.get());
}
