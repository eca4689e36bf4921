//! The folder that a real or simulated run writes to: what is where, and whether it may be used.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use crate::plot;

const SCENARIO: &str = "scenario.toml";
const CASE: &str = "case.toml";
const NAMES: &str = "names.json";
const CHARTER: &str = "charter";
const PEERS: &str = "peers";
const LOGS: &str = "logs";
const RECORD: &str = "record.jsonl";
const REPORT: &str = "report.json";
const CHECKPOINT: &str = "checkpoint.safetensors";

/// How the scenario's copy begins. It marks the folder as a lab's, whose files may be replaced.
const MARK: &str = "# Played by `swarmstep lab";

/// Why a folder cannot take a run.
#[derive(Debug, thiserror::Error)]
pub enum FolderError {
    /// Another lab is running in it.
    #[error("{} is in use by another lab", .0.display())]
    InUse(PathBuf),
    /// It holds something that is not a lab's to replace.
    #[error("{} holds something other than an earlier lab run; name a new or empty folder", .0.display())]
    Foreign(PathBuf),
    /// It cannot be read or written.
    #[error("cannot use {}: {}", .0.display(), .1)]
    Unusable(PathBuf, io::Error),
}

/// A folder that is this run's alone, until this is dropped or the process ends.
pub struct Folder {
    path: PathBuf,
    /// Only Unix can lock a folder.
    _lock: Option<File>,
}

impl Folder {
    /// Clears away an earlier run and writes down this one's scenario. A refusal changes nothing.
    pub fn claim(path: &Path, scenario_toml: &str) -> Result<Self, FolderError> {
        let unusable = |error| FolderError::Unusable(path.into(), error);
        let folder = Self { path: path.into(), _lock: Self::lock(path)? };
        if !folder.is_replaceable().map_err(unusable)? {
            return Err(FolderError::Foreign(path.into()));
        }
        folder.lay_out(scenario_toml).map_err(unusable)?;
        Ok(folder)
    }

    /// Takes up a folder that this same run has claimed before, and leaves its files be.
    pub fn resume(path: &Path, scenario_toml: &str) -> Result<Self, FolderError> {
        let folder = Self { path: path.into(), _lock: Self::lock(path)? };
        folder.mark(scenario_toml).map_err(|error| FolderError::Unusable(path.into(), error))?;
        Ok(folder)
    }

    /// Makes a folder if need be, and keeps other labs out of it for as long as the result is held.
    pub fn lock(path: &Path) -> Result<Option<File>, FolderError> {
        let unusable = |error| FolderError::Unusable(path.into(), error);
        fs::create_dir_all(path).map_err(unusable)?;
        let lock = cfg!(unix).then(|| File::open(path)).transpose().map_err(unusable)?;
        lock.iter().try_for_each(File::try_lock).map_err(|error| match error {
            TryLockError::WouldBlock => FolderError::InUse(path.into()),
            TryLockError::Error(error) => unusable(error),
        })?;
        Ok(lock)
    }

    fn mark(&self, scenario_toml: &str) -> io::Result<()> {
        fs::write(
            self.path.join(SCENARIO),
            format!("{MARK}`. A later run in this folder replaces this one's files.\n\n{scenario_toml}"),
        )
    }

    fn is_replaceable(&self) -> io::Result<bool> {
        if fs::read_to_string(self.path.join(SCENARIO)).is_ok_and(|text| text.starts_with(MARK)) {
            // The scenario may have been copied here. A run of real peers makes the file of names before any other.
            let is_vacant = |name| {
                let path = self.path.join(name);
                !path.exists() || fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_none())
            };
            return Ok(self.names().exists() || [CHARTER, CHECKPOINT, LOGS, PEERS].into_iter().all(is_vacant));
        }
        // These alone can only be a lab's, if the record is among them.
        let names: Vec<_> = fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name())).collect::<io::Result<_>>()?;
        let are_ours = names.iter().all(|name| [RECORD, REPORT].iter().chain(&plot::FILES).any(|ours| name == ours));
        Ok(are_ours && (names.is_empty() || self.record().exists()))
    }

    fn lay_out(&self, scenario_toml: &str) -> io::Result<()> {
        let unless_absent = |result: io::Result<()>| match result {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            other => other,
        };
        self.mark(scenario_toml)?;
        for file in [CASE, REPORT, RECORD, CHECKPOINT, NAMES, CHARTER].into_iter().chain(plot::FILES) {
            unless_absent(fs::remove_file(self.path.join(file)))?;
        }
        [PEERS, LOGS].iter().try_for_each(|folder| unless_absent(fs::remove_dir_all(self.path.join(folder))))
    }

    /// Makes the folders that only real peers need.
    pub fn make_room_for_peers(&self) -> io::Result<()> {
        // The names come later, but their file shows from now on that these folders are a lab's.
        File::options().append(true).create(true).open(self.names())?;
        [PEERS, LOGS].iter().try_for_each(|folder| fs::create_dir_all(self.path.join(folder)))
    }

    /// Each peer's public key, with its name in the record.
    pub fn names(&self) -> PathBuf {
        self.path.join(NAMES)
    }

    /// All that the fuzzer has drawn.
    pub fn case(&self) -> PathBuf {
        self.path.join(CASE)
    }

    /// The signed charter.
    pub fn charter(&self) -> PathBuf {
        self.path.join(CHARTER)
    }

    /// A peer's own folder.
    pub fn peer(&self, name: &str) -> PathBuf {
        self.path.join(PEERS).join(name)
    }

    /// A peer's log.
    pub fn log(&self, name: &str) -> PathBuf {
        self.path.join(LOGS).join(format!("{name}.log"))
    }

    /// The record.
    pub fn record(&self) -> PathBuf {
        self.path.join(RECORD)
    }

    /// The newest saved checkpoint.
    pub fn checkpoint(&self) -> PathBuf {
        self.path.join(CHECKPOINT)
    }
}
