//! What one host writes down as it plays: lines of JSON, compressed, and readable wherever they are cut off.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use super::Terms;
use crate::record::{Digest, Line};
use crate::report::{Machine, PeerMeasurements};

const PREFIX: &str = "host-";
const SUFFIX: &str = ".jsonl.zst";
/// Most of a log is hashes, on which higher levels gain nothing.
const COMPRESSION_LEVEL: i32 = 7;
/// Logs are looked for this many folders deep.
const DEPTH_MAX: usize = 4;

/// The first line of a log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Heading {
    pub terms: Terms,
    pub fingerprint: Digest,
    pub place: usize,
    /// How often the command was run on this host before.
    pub life: usize,
}

/// Every later line. Times are seconds since the start time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Item {
    /// Of one of this host's peers.
    Line(Line),
    /// The host was running then.
    Alive(f64),
    /// The host did not run between these times.
    Frozen(f64, f64),
    /// The measurements of this life so far, with each peer's index.
    Measured(Machine, Vec<(usize, PeerMeasurements)>),
    /// The share was played to its end.
    Ended,
}

/// One run of the command on one host.
#[derive(Clone, Debug)]
pub(crate) struct Life {
    pub heading: Heading,
    pub items: Vec<Item>,
}

impl Life {
    /// Up to where the file was cut off. `None` if that was within the heading.
    pub fn read(path: &Path) -> io::Result<Option<Self>> {
        let mut reader = BufReader::new(zstd::Decoder::new(File::open(path)?)?);
        let mut next = || {
            let mut bytes = Vec::new();
            match reader.read_until(b'\n', &mut bytes) {
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error),
                _ => Ok(bytes.ends_with(b"\n").then_some(bytes)),
            }
        };
        let Some(heading) = next()? else { return Ok(None) };
        let mut life = Self { heading: serde_json::from_slice(&heading)?, items: Vec::new() };
        while let Some(bytes) = next()? {
            life.items.push(serde_json::from_slice(&bytes)?);
        }
        Ok(Some(life))
    }

    pub fn lines(&self) -> impl Iterator<Item = &Line> {
        self.items.iter().filter_map(|item| if let Item::Line(line) = item { Some(line) } else { None })
    }

    pub fn has_ended(&self) -> bool {
        self.items.last() == Some(&Item::Ended)
    }
}

/// The logs that are in a folder.
pub(crate) fn files_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    files(folder, 0)
}

/// The logs that are in a folder or in those beneath it.
pub(crate) fn files_under(folder: &Path) -> io::Result<Vec<PathBuf>> {
    files(folder, DEPTH_MAX)
}

fn files(folder: &Path, depth: usize) -> io::Result<Vec<PathBuf>> {
    let is_log = |name: &str| name.starts_with(PREFIX) && name.ends_with(SUFFIX);
    let mut found = Vec::new();
    for entry in WalkDir::new(folder).min_depth(1).max_depth(depth + 1).sort_by_file_name() {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(is_log) {
            found.push(entry.into_path());
        }
    }
    Ok(found)
}

/// Each life has a file of its own, since the last one's may end anywhere.
pub(crate) struct Writer(zstd::Encoder<'static, File>);

impl Writer {
    pub fn create(folder: &Path, heading: &Heading) -> io::Result<Self> {
        let file = File::create(folder.join(format!("{PREFIX}{}.{}{SUFFIX}", heading.place, heading.life)))?;
        let mut writer = Self(zstd::Encoder::new(file, COMPRESSION_LEVEL)?);
        writer.put(heading)?;
        writer.flush()?;
        Ok(writer)
    }

    pub fn write(&mut self, item: &Item) -> io::Result<()> {
        self.put(item)
    }

    /// All that was written survives this process.
    pub fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }

    pub fn finish(self) -> io::Result<()> {
        self.0.finish().map(drop)
    }

    fn put(&mut self, value: &impl Serialize) -> io::Result<()> {
        self.0.write_all((serde_json::to_string(value)? + "\n").as_bytes())
    }
}
