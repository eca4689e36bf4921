//! The month's count of bytes, in two copies that are overwritten in place, as the mark's are. So a full disk takes it.

use std::path::{Path, PathBuf};

use tracing::warn;

use super::error::FolderError;
use super::file;
use crate::caps::Usage;

/// Every count is padded to this length, which is more than any needs.
const PADDED_BYTES: usize = 256;

pub(crate) struct TrafficFile([PathBuf; 2]);

impl TrafficFile {
    pub(crate) fn of(folder: &Path) -> Self {
        Self(["traffic", "traffic.1"].map(|name| folder.join(name)))
    }

    /// The first copy that is intact, which is the newer.
    pub(crate) fn read(&self) -> Option<Usage> {
        let intact = |path| postcard::from_bytes(&file::verified::<Vec<u8>>(&std::fs::read(path).ok()?)?).ok();
        let usage = self.0.iter().find_map(intact);
        if usage.is_none() && self.0[1].is_file() {
            warn!("{} cannot be read, so the month's count begins again", self.0[0].display());
        }
        usage
    }

    pub(crate) fn write(&self, usage: &Usage) -> Result<(), FolderError> {
        let mut bytes = postcard::to_stdvec(usage).expect("plain data always encodes");
        bytes.resize(PADDED_BYTES, 0);
        self.0.iter().try_for_each(|path| file::overwrite(path, &file::checksummed(&bytes)))
    }
}
