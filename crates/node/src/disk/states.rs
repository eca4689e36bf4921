//! States on the disk: safetensors files, each with its seal in its metadata.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use swarmstep_protocol::{Charter, Contents, Epoch, Seal, StoredState};
use swarmstep_tensor::checkpoint::{self, Metadata};
use swarmstep_tensor::{Chunk, Hash, Model};
use swarmstep_trust::SignedCharter;
use tracing::warn;

use super::error::FolderError;
use super::file::{self, files, is_of};
use super::page::{Page, Spot};
use crate::Ed25519Verifier;

pub(super) const STATES_FOLDER: &str = "states";
const EXTENSION: &str = "safetensors";
const EPOCH_KEY: &str = "swarmstep.epoch";
/// The seal and the checkpoint flag, checksummed, in hex.
const SEAL_KEY: &str = "swarmstep.seal";

/// The files in `folder` that hold states, oldest epoch first.
pub fn state_files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    files(&folder.join(STATES_FOLDER), EXTENSION)
}

/// The highest epoch that a state or an update in `folder` is named after, whether or not it can be read.
pub(crate) fn last_stored_epoch(folder: &Path) -> io::Result<Epoch> {
    let paths = [state_files(folder)?, super::update_files(folder)?].concat();
    let epoch = |path: &PathBuf| path.file_name()?.to_str()?.split_once('-')?.0.parse().ok();
    Ok(Epoch(paths.iter().filter(|path| file::is_of_a_seal(path)).filter_map(epoch).max().unwrap_or(0)))
}

/// The seals of the states in `folder`, and what could not be read. Nothing is changed, so its peer may be running.
pub(crate) fn stored_seals(folder: &Path, charter: &SignedCharter) -> Vec<Result<Seal, FolderError>> {
    let seal = |path: PathBuf| {
        let header = if_sound(&path, File::open(&path).map_err(checkpoint::Error::Io).and_then(read_header));
        header.map(|header| charter.check(header??.seal, &Ed25519Verifier).ok()).transpose()
    };
    match state_files(folder) {
        Ok(paths) => paths.into_iter().filter_map(seal).collect(),
        Err(error) => vec![Err(FolderError::at(&folder.join(STATES_FOLDER))(error))],
    }
}

/// One of those states, if it is still there and matches its seal.
pub(crate) fn read_state(folder: &Path, charter: &Charter, seal: &Seal) -> Result<Option<Vec<Chunk>>, FolderError> {
    let states = States::of(folder);
    let state = if_sound(&states.path(seal), states.load(&charter.model, seal))?;
    Ok(state.filter(|state| Chunk::root(state) == seal.state_root()))
}

/// Writes a state into `folder` as a peer stores a checkpoint, and gives the file's path. Nothing else there is touched.
pub(crate) fn write_spare_state(
    folder: &Path,
    model: &Model,
    seal: &Seal,
    state: impl IntoIterator<Item = Chunk>,
) -> Result<PathBuf, FolderError> {
    file::create_folder(folder)?;
    let states = States { folder: folder.into() };
    let (path, metadata, chunks) = (states.path(seal), metadata(seal, true), state.into_iter().map(Ok));
    let written =
        file::replace(&path, |file| checkpoint::write_each(file, model, seal.state_root(), chunks, &metadata));
    written.map_err(io::Error::other).map_err(FolderError::at(&path))?;
    Ok(path)
}

fn metadata(seal: &Seal, checkpoint: bool) -> Metadata {
    Metadata::from([
        (EPOCH_KEY.into(), seal.epoch.to_string()),
        (SEAL_KEY.into(), hex::encode(file::checksummed(&(seal.unchecked(), checkpoint)))),
    ])
}

/// `None` for a file that is gone or damaged, and an error for one that could not be read.
pub(super) fn if_sound<T>(path: &Path, read: Result<T, checkpoint::Error>) -> Result<Option<T>, FolderError> {
    match read {
        Err(checkpoint::Error::Io(error)) if error.kind() != io::ErrorKind::NotFound => {
            Err(FolderError::at(path)(error))
        }
        read => Ok(read.ok()),
    }
}

pub(crate) struct States {
    folder: PathBuf,
}

impl States {
    fn of(folder: &Path) -> Self {
        Self { folder: folder.join(STATES_FOLDER) }
    }

    /// Lists the stored states, and clears away files that were never finished or whose headers are damaged.
    /// Files that cannot be read are added to `unreadable`.
    pub(super) fn open(folder: &Path, unreadable: &mut Vec<PathBuf>) -> Result<(Self, Vec<StoredState>), FolderError> {
        let states = Self::of(folder);
        file::create_folder(&states.folder)?;
        let list = |extension| files(&states.folder, extension).map_err(FolderError::at(&states.folder));
        let mut useless = list(file::UNFINISHED)?;
        let mut stored = Vec::new();
        for path in list(EXTENSION)? {
            match File::open(&path).map_err(checkpoint::Error::Io).and_then(read_header) {
                Ok(Some(state)) if is_of(&path, state.seal.proposal.hash()) => stored.push(state),
                Ok(_) => warn!("{} was renamed, or written by another version, and is left alone", path.display()),
                // The file itself may be sound, and may be somebody's third copy of a checkpoint.
                Err(checkpoint::Error::Io(error)) => {
                    warn!("cannot read {}: {error}", path.display());
                    unreadable.push(path);
                }
                Err(_) => useless.push(path),
            }
        }
        for path in useless.into_iter().filter(|path| file::is_of_a_seal(path)) {
            warn!("removing {}, which is torn or damaged", path.display());
            file::patiently(|| fs::remove_file(&path)).map_err(FolderError::at(&path))?;
        }
        // The last life may have been killed between naming a state and syncing the name.
        if let Some(Err(error)) = list(EXTENSION)?.last().map(|path| file::sync_name(path)) {
            warn!("cannot sync {}: {error}", states.folder.display());
        }
        Ok((states, stored))
    }

    pub(crate) fn path(&self, seal: &Seal) -> PathBuf {
        self.folder.join(format!("{:012}-{}.{EXTENSION}", seal.epoch.0, seal.hash()))
    }

    /// Lets go of each page as soon as it is written, so that the next step finds few of them held.
    pub(crate) fn store(
        &self,
        model: &Model,
        seal: &Seal,
        state: Vec<Page>,
        checkpoint: bool,
    ) -> Result<(), checkpoint::Error> {
        let metadata = metadata(seal, checkpoint);
        let root = Hash::root(&state.iter().map(Contents::hash).collect::<Vec<_>>());
        let chunks = state.into_iter().map(|page| Ok(page.read()?.decode()));
        file::restore_folder(&self.folder)?;
        super::format::raise_for_seal(&self.folder, &seal.unchecked())?;
        file::replace(&self.path(seal), |file| checkpoint::write_each(file, model, root, chunks, &metadata))
    }

    pub(crate) fn load(&self, model: &Model, seal: &Seal) -> Result<Vec<Chunk>, checkpoint::Error> {
        Ok(checkpoint::read(File::open(self.path(seal))?, model)?.state)
    }

    /// Reads a state through, and gives pages that lie in its file.
    pub(crate) fn open_state(&self, model: &Model, seal: &Seal) -> Result<Vec<Page>, checkpoint::Error> {
        let reader = file::open_stored(&self.path(seal))?;
        forget_cached(&reader);
        let header_bytes = reader.metadata()?.len().checked_sub(model.state_values() * size_of::<f32>() as u64);
        let mut offset = header_bytes.ok_or(checkpoint::Error::Torn)?;
        let (file, mut pages) = (Arc::new(Mutex::new(reader.try_clone()?)), Vec::new());
        checkpoint::read_each(reader, model, |chunk| {
            let spot = Spot::new(file.clone(), offset, &chunk);
            offset += size_of_val(chunk.values()) as u64;
            pages.push(Page::stored(spot));
        })?;
        Ok(pages)
    }

    /// The hashes of the seals that the files are named after.
    pub(crate) fn list(&self) -> io::Result<Vec<Hash>> {
        let seal = |path: &PathBuf| hex::decode(path.file_stem()?.to_str()?.rsplit('-').next()?).ok()?.try_into().ok();
        Ok(files(&self.folder, EXTENSION)?.iter().filter_map(seal).map(Hash).collect())
    }

    pub(crate) fn delete(&self, seal: Hash) -> io::Result<()> {
        files(&self.folder, EXTENSION)?
            .iter()
            .filter(|path| is_of(path, seal))
            .try_for_each(|path| file::patiently(|| fs::remove_file(path)))
    }
}

/// Has the next read come from the disk, where a file rots, and not from the system's cache.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub(super) fn forget_cached(file: &File) {
    // SAFETY: the descriptor is open, and the call touches none of this process's memory.
    unsafe { libc::posix_fadvise(std::os::fd::AsRawFd::as_raw_fd(file), 0, 0, libc::POSIX_FADV_DONTNEED) };
}

#[cfg(not(target_os = "linux"))]
pub(super) fn forget_cached(_: &File) {}

/// `None` if the header is intact, but holds no seal that this version can decode.
pub(super) fn read_header(file: File) -> Result<Option<StoredState>, checkpoint::Error> {
    let metadata = checkpoint::read_metadata(file)?;
    let bytes = metadata.get(SEAL_KEY).and_then(|text| hex::decode(text).ok());
    let bytes = bytes.filter(|bytes| file::intact(bytes).is_some()).ok_or(checkpoint::Error::Header)?;
    Ok(file::verified(&bytes).map(|(seal, checkpoint)| StoredState { seal, checkpoint }))
}
