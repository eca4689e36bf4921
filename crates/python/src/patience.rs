//! Waiting without the GIL, in a way that Ctrl-C can end.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use pyo3::prelude::*;

use crate::errors::StoppedError;

/// How long a wait goes without letting Python handle its signals.
pub const SLICE: Duration = Duration::from_millis(50);

/// Calls `attempt`, which blocks for about [`SLICE`] at most, until it gives something.
pub fn until<T: Send>(py: Python<'_>, mut attempt: impl FnMut() -> Option<T> + Send) -> PyResult<T> {
    loop {
        if let Some(found) = py.detach(&mut attempt) {
            return Ok(found);
        }
        py.check_signals()?;
    }
}

/// Waits for work that cannot be cut short. After an interrupt it ends by itself, and what it gives is dropped.
pub fn in_background<T: Send + 'static>(py: Python<'_>, work: impl FnOnce() -> T + Send + 'static) -> PyResult<T> {
    let (tell, told) = mpsc::channel();
    thread::Builder::new().name("starter".into()).spawn(move || drop(tell.send(work())))?;
    until(py, move || match told.recv_timeout(SLICE) {
        Err(RecvTimeoutError::Timeout) => None,
        outcome => Some(outcome.ok()),
    })?
    .ok_or_else(|| StoppedError::new_err("the peer panicked as it started"))
}
