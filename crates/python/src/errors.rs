//! Which of `swarmstep.errors` each of the node's errors becomes. The messages are the node's own.

use pyo3::PyErr;
use pyo3::exceptions::PyValueError;
use swarmstep_node::{JoinError, StartError, StopError};
use swarmstep_protocol::RowsError;

pyo3::import_exception!(swarmstep.errors, DataSetError);
pyo3::import_exception!(swarmstep.errors, FolderError);
pyo3::import_exception!(swarmstep.errors, InvitationError);
pyo3::import_exception!(swarmstep.errors, JobChangedError);
pyo3::import_exception!(swarmstep.errors, JobError);
pyo3::import_exception!(swarmstep.errors, LinkTooSlowError);
pyo3::import_exception!(swarmstep.errors, ListenError);
pyo3::import_exception!(swarmstep.errors, MonthlyCapError);
pyo3::import_exception!(swarmstep.errors, NoRouteError);
pyo3::import_exception!(swarmstep.errors, ProtocolVersionError);
pyo3::import_exception!(swarmstep.errors, RevokedError);
pyo3::import_exception!(swarmstep.errors, RunEndedError);
pyo3::import_exception!(swarmstep.errors, StoppedError);

pub fn of_join(error: &JoinError) -> PyErr {
    let message = error.to_string();
    match error {
        JoinError::NoRoute(_) => NoRouteError::new_err(message),
        JoinError::Revoked(_) => RevokedError::new_err(message),
        JoinError::Version { .. } => ProtocolVersionError::new_err(message),
        JoinError::Copy => FolderError::new_err(message),
        _ => InvitationError::new_err(message),
    }
}

pub fn of_start(error: &StartError) -> PyErr {
    let message = error.to_string();
    match error {
        StartError::Join(error) => of_join(error),
        StartError::Folder(_) => FolderError::new_err(message),
        StartError::Listen { .. } => ListenError::new_err(message),
        StartError::MonthlyCap(_) => MonthlyCapError::new_err(message),
        _ => StoppedError::new_err(message),
    }
}

pub fn of_stop(error: &StopError) -> PyErr {
    let message = error.to_string();
    match error {
        StopError::Join(error) => of_join(error),
        StopError::MonthlyCap(_) => MonthlyCapError::new_err(message),
        StopError::LinkTooSlow(_) => LinkTooSlowError::new_err(message),
        _ => StoppedError::new_err(message),
    }
}

pub fn of_folder(error: impl std::error::Error) -> PyErr {
    FolderError::new_err(error.to_string())
}

pub fn of_rows(error: RowsError) -> PyErr {
    match error {
        RowsError::Batch { .. } => PyValueError::new_err(error.to_string()),
        RowsError::TooFew { .. }
        | RowsError::NotTheRuns { .. }
        | RowsError::Undeclared
        | RowsError::TooManyGaps { .. } => DataSetError::new_err(error.to_string()),
    }
}
