//! Catches signals for a peer that was made off Python's main thread, which alone can set a handler of Python's.

use std::ffi::c_int;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use pyo3::prelude::*;

/// From now on these signals are only noted, unless the program sets a handler of its own.
#[pyclass(module = "swarmstep._core", frozen)]
pub struct SignalWatch {
    caught: Arc<AtomicUsize>,
}

#[pymethods]
impl SignalWatch {
    #[new]
    fn new(numbers: Vec<u8>) -> PyResult<Self> {
        let caught = Arc::default();
        for number in numbers {
            signal_hook::flag::register_usize(number.into(), Arc::clone(&caught), number.into())?;
        }
        Ok(Self { caught })
    }

    /// The number of the last one that came.
    fn caught(&self) -> Option<usize> {
        Some(self.caught.load(Relaxed)).filter(|&number| number != 0)
    }

    /// Does what the signal would have done.
    #[staticmethod]
    fn end_process(number: c_int) -> PyResult<()> {
        Ok(signal_hook::low_level::emulate_default_handler(number)?)
    }
}
