//! A copy of the high-water mark outside the peer's folder. A folder that is restored or emptied has forgotten which epochs
//! its peer has told, and the machine has not.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Once;

use swarmstep_protocol::{Epoch, PeerKey};
use swarmstep_tensor::Hash;
use tracing::warn;

use super::file;

const EXTENSION: &str = "mark";

/// Where this user's peers keep such copies: among the user's application state or, failing that, beside `folder`.
pub fn usual_mark_places(folder: &Path) -> Vec<PathBuf> {
    let state = dirs::state_dir().or_else(dirs::data_local_dir).map(|place| place.join("swarmstep-marks"));
    state.into_iter().chain(real_path(folder).parent().map(|parent| parent.join(".swarmstep-marks"))).collect()
}

/// One name for a folder, however its user has spelt it.
fn real_path(folder: &Path) -> PathBuf {
    fs::canonicalize(folder).or_else(|_| std::path::absolute(folder)).unwrap_or_else(|_| folder.into())
}

pub(crate) struct OuterMark {
    /// The first of these that can be written is. Each is named after the run and the folder's path.
    files: Vec<PathBuf>,
    key: PeerKey,
    warned: Once,
}

impl OuterMark {
    pub(super) fn new(places: &[PathBuf], run: Hash, folder: &Path, key: PeerKey) -> Self {
        let name = format!("{:.32}.{EXTENSION}", Hash::of(real_path(folder).as_os_str().as_encoded_bytes()));
        let files = places.iter().map(|place| place.join(format!("{run:.32}")).join(&name)).collect();
        Self { files, key, warned: Once::new() }
    }

    /// The highest epoch that was marked for this path, or under this key. An emptied folder has a new key, and a backup
    /// may be restored to another path.
    pub(super) fn read(&self) -> Epoch {
        let marks = self.files.iter().flat_map(|own| file::files(own.parent()?, EXTENSION).ok()).flatten();
        let own = marks.filter_map(|path| {
            let (key, epoch) = file::verified::<(PeerKey, [u8; 8])>(&fs::read(&path).ok()?)?;
            (key == self.key || self.files.contains(&path)).then_some(u64::from_le_bytes(epoch))
        });
        Epoch(own.max().unwrap_or(0))
    }

    /// A peer that can write nowhere but in its folder, as in some containers, goes on with the mark that is there.
    pub(crate) fn write(&self, epoch: Epoch) {
        let bytes = file::checksummed(&(self.key, epoch.0.to_le_bytes()));
        let mut failure = None;
        for path in &self.files {
            match path.parent().map_or(Ok(()), file::create_folder).and_then(|()| file::overwrite(path, &bytes)) {
                Ok(()) => return,
                Err(error) => _ = failure.get_or_insert(error),
            }
        }
        if let Some(error) = failure {
            self.warned.call_once(|| {
                warn!(
                    "this peer cannot note its epoch outside its folder ({error}), so it may tell a lower one if that \
                     folder is ever restored or emptied: make that place writable"
                );
            });
        }
    }
}
