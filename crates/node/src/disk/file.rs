//! Files that are whole or absent, and values that are intact or refused.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Once;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use swarmstep_tensor::Hash;
use tracing::{Level, warn};

use super::error::FolderError;
use super::mark::MARK_FILES;

/// The extension of a file that is still being written.
pub const UNFINISHED: &str = "unfinished";

/// The file that says which run a folder belongs to, and in what format.
pub(super) const CHARTER_FILE: &str = "charter";

/// The epoch in a file's name is padded to this many digits.
const EPOCH_DIGITS: usize = 12;

/// Windows' codes for a file that another program has open.
const ACCESS_DENIED: i32 = 5;
const SHARING_VIOLATION: i32 = 32;
/// Each is twice the last, which makes five seconds in all.
const SCANNER_PAUSES: u32 = 9;
const FIRST_SCANNER_PAUSE: Duration = Duration::from_millis(10);

/// Replaces `path` with what `fill` writes, durably. After a failure or a crash, the old file is still there.
pub(super) fn replace<E: From<io::Error>>(path: &Path, fill: impl FnOnce(&mut File) -> Result<(), E>) -> Result<(), E> {
    replace_with(OpenOptions::new(), path, fill)
}

/// As [`replace`], for a few bytes.
pub fn write(path: &Path, bytes: &[u8]) -> Result<(), FolderError> {
    replace(path, |file| file.write_all(bytes)).map_err(FolderError::at(path))
}

/// As [`write`], for a file that always has the same length. That takes no new room, but a crash may tear it.
pub(super) fn overwrite(path: &Path, bytes: &[u8]) -> Result<(), FolderError> {
    let in_place = OpenOptions::new().write(true).open(path).and_then(|mut file| {
        file.write_all(bytes)?;
        file.set_len(bytes.len() as u64)?;
        file.sync_data()
    });
    in_place.or_else(|_| write(path, bytes))
}

/// Replaces a file durably, and makes it readable by its owner alone. On Windows a file takes its folder's access rights instead.
pub fn write_secret(path: &Path, bytes: &[u8]) -> Result<(), FolderError> {
    #[cfg_attr(not(unix), allow(unused_mut))]
    let mut options = OpenOptions::new();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    // A fragment that is there already would keep its own mode.
    let _ = fs::remove_file(path.with_extension(UNFINISHED));
    replace_with(options, path, |file| file.write_all(bytes)).map_err(FolderError::at(path))
}

fn replace_with<E: From<io::Error>>(
    options: OpenOptions,
    path: &Path,
    fill: impl FnOnce(&mut File) -> Result<(), E>,
) -> Result<(), E> {
    let unfinished = path.with_extension(UNFINISHED);
    let attempt = move |unfinished: &Path| {
        let mut options = options;
        let mut file = options.write(true).create(true).truncate(true).open(unfinished)?;
        fill(&mut file)?;
        file.sync_all()?;
        drop(file);
        patiently(|| fs::rename(unfinished, path))?;
        Ok(sync_name(path)?)
    };
    // On a full disk the fragment would take the last of the room.
    attempt(&unfinished).inspect_err(|_| _ = fs::remove_file(&unfinished))
}

/// Makes a folder and those above it if they are missing, durably.
pub fn create_synced_folder(path: &Path) -> io::Result<()> {
    let missing: Vec<_> = path.ancestors().take_while(|it| !it.as_os_str().is_empty() && !it.is_dir()).collect();
    fs::create_dir_all(path).and_then(|()| missing.into_iter().try_for_each(sync_name))
}

/// The same, with an error that names it.
pub fn create_folder(path: &Path) -> Result<(), FolderError> {
    create_synced_folder(path).map_err(FolderError::at(path))
}

/// Makes a folder again that has been removed. Those above it are not made: their disk may only be unplugged.
pub(super) fn restore_folder(path: &Path) -> io::Result<()> {
    fs::create_dir(path).map_or(Ok(()), |()| sync_name(path))
}

/// Opens the file of a state or an update. It is "not found" only if its disk is there: an unplugged one may be back.
pub(super) fn open_stored(path: &Path) -> io::Result<File> {
    let is_unplugged =
        |folder: &Path| !folder.is_dir() && (folder.is_symlink() || !folder.with_file_name(MARK_FILES[0]).exists());
    File::open(path).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound if path.parent().is_some_and(is_unplugged) => io::Error::other("its disk is not there"),
        _ => error,
    })
}

/// Syncs the folder that lists `path`. Where that cannot be done, as on Windows and on some network, shared and FUSE
/// mounts, it syncs the file again under its new name.
pub fn sync_name(path: &Path) -> io::Result<()> {
    match std::path::absolute(path)?.parent() {
        Some(folder) if cfg!(unix) => match File::open(folder).and_then(|folder| folder.sync_all()) {
            Err(error) if means_folders_cannot_be_synced(&error) => {
                tell_once_of_unsynced_folder(folder, &error);
                // Many file systems commit a file's name with the file.
                if path.is_file() { File::open(path)?.sync_all() } else { Ok(()) }
            }
            result => result,
        },
        _ if path.is_file() => patiently(|| OpenOptions::new().write(true).open(path))?.sync_all(),
        _ => Ok(()),
    }
}

/// Whether opening or syncing a folder failed because that is not offered there, and not because the disk failed.
fn means_folders_cannot_be_synced(error: &io::Error) -> bool {
    #[cfg(unix)]
    {
        use rustix::io::Errno;
        // ACCESS is for a folder that may be written and not listed. macOS answers NOTTY or NOTSUP on network mounts.
        let not_offered =
            [Errno::INVAL, Errno::BADF, Errno::NOSYS, Errno::NOTSUP, Errno::OPNOTSUPP, Errno::NOTTY, Errno::ACCESS];
        Errno::from_io_error(error).is_some_and(|code| not_offered.contains(&code))
    }
    #[cfg(not(unix))]
    {
        error.kind() == io::ErrorKind::Unsupported
    }
}

fn tell_once_of_unsynced_folder(folder: &Path, error: &io::Error) {
    static TOLD: Once = Once::new();
    TOLD.call_once(|| {
        let message = format!(
            "The file system cannot sync the folder {} ({error}). Files are still synced, but a power cut may undo \
             the last few that were written there. A local disk is safer.",
            folder.display()
        );
        // Only a running peer prints its log.
        if tracing::enabled!(Level::WARN) { warn!("{message}") } else { _ = writeln!(io::stderr(), "{message}") }
    });
}

/// On Windows, virus scanners and indexers open each new file for a moment, in a way that keeps everyone else off it.
pub(super) fn patiently<T>(mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    for pause in (0..SCANNER_PAUSES).map(|count| FIRST_SCANNER_PAUSE * (1 << count)) {
        match attempt() {
            Err(error) if cfg!(windows) && matches!(error.raw_os_error(), Some(ACCESS_DENIED | SHARING_VIOLATION)) => {
                std::thread::sleep(pause)
            }
            result => return result,
        }
    }
    attempt()
}

/// Fails if writing `path` would destroy a file, there or under the name that it has while it is unfinished.
pub fn refuse_if_there(path: &Path) -> Result<(), FolderError> {
    let found = [path.into(), path.with_extension(UNFINISHED)].into_iter().find(|it| it.symlink_metadata().is_ok());
    found.map_or(Ok(()), |path| Err(FolderError::Foreign(path)))
}

/// A file's bytes, or `None` if there is no such file.
pub fn read(path: &Path) -> Result<Option<Vec<u8>>, FolderError> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(FolderError::at(path)),
    }
}

/// A value's encoding, after its hash.
pub fn checksummed(value: &impl Serialize) -> Vec<u8> {
    let bytes = postcard::to_stdvec(value).expect("plain data always encodes");
    [&Hash::of(&bytes).0[..], &bytes].concat()
}

/// The value that [`checksummed`] was given, if not a bit has changed.
pub fn verified<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(intact(bytes)?).ok()
}

/// The same, still encoded.
pub(super) fn intact(bytes: &[u8]) -> Option<&[u8]> {
    let (hash, bytes) = bytes.split_first_chunk()?;
    (Hash::of(bytes).0 == *hash).then_some(bytes)
}

/// The files in `folder` that have this extension, in the order of their names.
pub(super) fn files(folder: &Path, extension: &str) -> io::Result<Vec<PathBuf>> {
    let mut paths = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        entries => entries?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?,
    };
    paths.retain(|path| path.extension().is_some_and(|found| found == extension));
    paths.sort();
    Ok(paths)
}

/// The hash in a file's name, if that is `<epoch>-<seal>` as a peer spells it. Any other file is the user's.
fn seal_in_name(path: &Path) -> Option<&str> {
    let (epoch, seal) = path.file_stem()?.to_str()?.split_once('-')?;
    let is_epoch = epoch.len() >= EPOCH_DIGITS && epoch.bytes().all(|digit| digit.is_ascii_digit());
    (is_epoch && seal.len() == 2 * size_of::<Hash>() && seal.bytes().all(|it| it.is_ascii_hexdigit())).then_some(seal)
}

/// Whether a file is named after some seal. A peer deletes no other from among its states and updates.
pub(super) fn is_of_a_seal(path: &Path) -> bool {
    seal_in_name(path).is_some()
}

/// Whether a file is named after this seal.
pub(super) fn is_of(path: &Path, seal: Hash) -> bool {
    seal_in_name(path) == Some(&seal.to_string())
}
