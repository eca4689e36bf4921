//! A holder's journal on the disk: a file for each epoch, with its seal and then its update as that travelled.
//!
//! If any chunk has gains, the chunks are preceded by the length of each one's (32 bits, little endian). A file that
//! is no longer than its chunks without gains has no such list.

use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};

use swarmstep_protocol::{Charter, Contents, Seal, UncheckedSeal};
use swarmstep_tensor::{Coded, CodedBuffer, Hash, Stage};
use tracing::warn;

use super::error::FolderError;
use super::file::{self, files, is_of};
use super::page::Page;

/// The folder, in a peer's, that holds the updates.
pub const UPDATES_FOLDER: &str = "updates";
const EXTENSION: &str = "update";

/// The files of the updates that the peer in `folder` has stored, oldest first.
pub fn update_files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    files(&folder.join(UPDATES_FOLDER), EXTENSION)
}

#[derive(Clone)]
pub(crate) struct Updates(PathBuf);

impl Updates {
    /// Lists the stored updates' seals, and clears away files that were never finished or whose seals are damaged.
    /// Files that cannot be read are added to `unreadable`.
    pub(super) fn open(
        folder: &Path,
        unreadable: &mut Vec<PathBuf>,
    ) -> Result<(Self, Vec<UncheckedSeal>), FolderError> {
        let folder = folder.join(UPDATES_FOLDER);
        file::create_folder(&folder)?;
        let list = |extension| files(&folder, extension).map_err(FolderError::at(&folder));
        let (mut useless, mut seals) = (list(file::UNFINISHED)?, Vec::new());
        for path in list(EXTENSION)? {
            match File::open(&path).and_then(|mut file| read_seal(&mut file)) {
                Ok(Some(seal)) if is_of(&path, seal.proposal.hash()) => seals.push(seal),
                Ok(_) => useless.push(path),
                Err(error) => {
                    warn!("cannot read {}: {error}", path.display());
                    unreadable.push(path);
                }
            }
        }
        for path in useless.into_iter().filter(|path| file::is_of_a_seal(path)) {
            file::patiently(|| fs::remove_file(&path)).map_err(FolderError::at(&path))?;
        }
        // The last life may have been killed between naming an update and syncing the name.
        if let Some(Err(error)) = list(EXTENSION)?.last().map(|path| file::sync_name(path)) {
            warn!("cannot sync {}: {error}", folder.display());
        }
        Ok((Self(folder), seals))
    }

    pub(crate) fn path(&self, seal: &Seal) -> PathBuf {
        self.0.join(format!("{:012}-{}.{EXTENSION}", seal.epoch.0, seal.hash()))
    }

    pub(crate) fn store(&self, seal: &Seal, update: Vec<Page>) -> io::Result<()> {
        file::restore_folder(&self.0)?;
        super::format::raise_for_seal(&self.0, &seal.unchecked())?;
        let mut gain_lengths = Vec::new();
        if update.iter().any(|page| page.gain_bytes() > 0) {
            super::format::raise_around(&self.0, 5)?;
            gain_lengths.extend(update.iter().flat_map(|page| (page.gain_bytes() as u32).to_le_bytes()));
        }
        file::replace(&self.path(seal), |file| {
            file.write_all(&[seal_header(seal), gain_lengths].concat())?;
            update.into_iter().try_for_each(|page| file.write_all(&page.read()?.bytes()))
        })
    }

    pub(crate) fn load(&self, charter: &Charter, seal: &Seal) -> io::Result<Vec<Coded>> {
        let mut file = file::open_stored(&self.path(seal))?;
        read_seal(&mut file)?;
        let mut gain_lengths = vec![[0; size_of::<u32>()]; charter.model.gradient_chunks() as usize];
        if file.metadata()?.len() > file.stream_position()? + charter.bytes(Stage::Update) {
            file.read_exact(gain_lengths.as_flattened_mut())?;
        }
        let chunk = |(index, gain_bytes)| {
            let format = charter.codec_of(index).format(Stage::Update);
            let (len, gain_bytes) = (charter.model.gradient_chunk_len(index), u32::from_le_bytes(gain_bytes) as usize);
            // This kind tells a damaged file from one that may yet be read.
            let damaged = |error| io::Error::new(io::ErrorKind::UnexpectedEof, error);
            let mut buffer = CodedBuffer::new(format, len, gain_bytes).map_err(damaged)?;
            file.read_exact(buffer.bytes_mut()).map(|()| buffer.finish())
        };
        (0..).zip(gain_lengths).map(chunk).collect()
    }

    pub(crate) fn delete(&self, seal: Hash) -> io::Result<()> {
        let paths = files(&self.0, EXTENSION)?;
        paths.iter().filter(|path| is_of(path, seal)).try_for_each(|path| file::patiently(|| fs::remove_file(path)))
    }
}

pub(super) fn seal_header(seal: &Seal) -> Vec<u8> {
    let bytes = file::checksummed(&seal.unchecked());
    [&(bytes.len() as u32).to_le_bytes()[..], &bytes].concat()
}

/// `None` if the file is torn or damaged there.
pub(super) fn read_seal(file: &mut File) -> io::Result<Option<UncheckedSeal>> {
    let mut read = |bytes: u64| {
        let mut buffer = Vec::new();
        Read::by_ref(file).take(bytes).read_to_end(&mut buffer).map(|_| buffer)
    };
    let Ok(length) = read(size_of::<u32>() as u64)?.try_into() else { return Ok(None) };
    Ok(file::verified(&read(u32::from_le_bytes(length).into())?))
}
