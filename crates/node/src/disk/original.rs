//! The file by which an organiser's folder tells whether it is a copy, whose lists may lack what the key has signed since.
//!
//! It says where it was written, and is written anew with each change to a list. So it is out of place in any copy, and
//! in a folder over which an older copy has been put.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::error::FolderError;
use super::file;
use super::place::Place;
use super::votes::{RETIRED, retire};

/// Its name.
pub const ORIGINAL_FILE: &str = "original";

/// What a folder is sure of. A copy is sure of nothing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Certainty {
    /// The key has signed no order in a later era, and no warrant with a higher id.
    pub last_era: Option<u64>,
    /// Whether every invitation and revocation is in the list of volunteers.
    pub has_all_volunteers: bool,
    /// How many lines that list had. If it has fewer, an older one has been put in its place.
    pub volunteer_lines: usize,
}

impl Certainty {
    /// That of an organiser's folder.
    pub fn read(folder: &Path) -> Result<Self, FolderError> {
        let path = folder.join(ORIGINAL_FILE);
        let read = |mut file: File| {
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            let (here, is_retired) = (Place::of(&file, folder)?, file.metadata()?.modified().ok() == Some(RETIRED));
            let is_original = |(_, place): &(Self, Place)| *place == here && here.is_telling() && !is_retired;
            Ok(file::verified(&bytes).filter(is_original).map(|(certainty, _)| certainty).unwrap_or_default())
        };
        match File::open(&path).and_then(read) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            result => result.map_err(FolderError::at(&path)),
        }
    }

    /// Keeps it there, with where that is.
    pub fn write(self, folder: &Path) -> Result<(), FolderError> {
        let path = folder.join(ORIGINAL_FILE);
        // Windows cannot replace a file that is open.
        let before = cfg!(unix).then(|| File::open(&path).ok()).flatten();
        let fill = |file: &mut File| file.write_all(&file::checksummed(&(self, Place::of(file, folder)?)));
        file::replace(&path, fill).and_then(|()| before.iter().try_for_each(retire)).map_err(FolderError::at(&path))
    }
}
