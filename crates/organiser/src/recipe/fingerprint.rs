//! The file that `swarmstep.save_fingerprint` writes, which goes into the charter as it is.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use serde::Deserialize;

use super::Flaw;

/// As in python/swarmstep/fingerprint.py.
const FORMAT: &str = "swarmstep fingerprint 1";
/// That function writes about 710 kB at most.
const MAX_BYTES: usize = 1 << 20;

#[derive(Deserialize)]
struct Fingerprint {
    format: String,
    rows: u64,
    parts: BTreeMap<String, String>,
}

/// The file's text, if it is the fingerprint of a data set of so many rows.
pub(super) fn read(path: &Path, rows: Option<u64>) -> Result<String, Flaw> {
    let bytes = fs::read(path).map_err(|cause| Flaw::NoFingerprint { path: path.into(), cause })?;
    let text = String::from_utf8(bytes).ok().filter(|text| text.len() <= MAX_BYTES).unwrap_or_default();
    match serde_json::from_str::<Fingerprint>(&text).ok().filter(|it| it.format == FORMAT && !it.parts.is_empty()) {
        None => Err(Flaw::Impossible { key: "fingerprint", rule: "a file that swarmstep.save_fingerprint wrote" }),
        Some(found) if Some(found.rows) != rows => Err(Flaw::OtherRows(found.rows)),
        Some(_) => Ok(text),
    }
}
