//! The file that `swarmstep.save_fingerprint` writes, which goes into the charter as it is.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use serde::Deserialize;
use serde::de::IgnoredAny;

use super::Flaw;

/// As in python/swarmstep/data/fingerprint.py.
const FORMAT: &str = "swarmstep fingerprint 2";
/// Runs that have this one go on. No new run takes it, since short rows can be read out of it.
const OLD_FORMAT: &str = "swarmstep fingerprint 1";
/// That function writes about 100 kB at most, unless the parts of a row have very long names.
const MAX_BYTES: usize = 1 << 20;

#[derive(Deserialize)]
struct Fingerprint {
    format: String,
    rows: u64,
    parts: BTreeMap<String, IgnoredAny>,
}

/// The file's text, if it is the fingerprint of a data set of so many rows.
pub(super) fn read(path: &Path, rows: Option<u64>) -> Result<String, Flaw> {
    let bytes = fs::read(path).map_err(|cause| Flaw::NoFingerprint { path: path.into(), cause })?;
    let text = String::from_utf8(bytes).ok().filter(|text| text.len() <= MAX_BYTES).unwrap_or_default();
    let must_be = |rule| Err(Flaw::Impossible { key: "fingerprint", rule });
    match serde_json::from_str::<Fingerprint>(&text).ok().filter(|it| !it.parts.is_empty()) {
        Some(found) if found.format == OLD_FORMAT => {
            must_be("made again with swarmstep.save_fingerprint, since members could read rows out of this older one")
        }
        Some(found) if found.format == FORMAT && Some(found.rows) == rows => Ok(text),
        Some(found) if found.format == FORMAT => Err(Flaw::OtherRows(found.rows)),
        _ => must_be("a file that swarmstep.save_fingerprint wrote"),
    }
}
