//! The caps as a volunteer types them. The folder keeps them, lest a restart without them run up a bill.

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use bytesize::ByteSize;
use clap::Args;
use serde::{Deserialize, Serialize};

const CAPS_FILE: &str = "caps.json";

#[derive(Args)]
pub struct Caps {
    /// Such as 10Mbit/s or 2MB/s, or none. The folder remembers it
    #[arg(long, value_name = "SPEED", value_parser = speed)]
    max_upload: Option<Cap>,
    /// Data sent and received in a calendar month, such as 500GB, or none. The folder remembers it
    #[arg(long, value_name = "SIZE", value_parser = size)]
    max_monthly: Option<Cap>,
    /// The disk that older checkpoints may take, for rollbacks, such as 50GB or 0B. The folder remembers it [default: 16GB]
    #[arg(long, value_name = "SIZE", value_parser = room)]
    history: Option<u64>,
}

/// `None` lifts a cap.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Cap(Option<NonZeroU64>);

/// The caps in force.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Limits {
    /// Over all connections.
    pub max_upload_bytes_per_s: Option<NonZeroU64>,
    /// Sent and received together.
    pub max_monthly_bytes: Option<u64>,
    /// For older checkpoints, if it is not the node's default.
    pub history_bytes: Option<u64>,
}

#[derive(Debug, thiserror::Error)]
pub enum CapsError {
    #[error("give an amount above zero with its unit, such as {0}, or the word none")]
    Amount(&'static str),
    #[error("give a size with its unit, such as 50GB or 0B")]
    Room,
    #[error("{0} is damaged: delete it, and give the caps again")]
    Damaged(PathBuf),
    #[error("cannot use {0}: {1}")]
    Io(PathBuf, io::Error),
}

impl Caps {
    pub fn or_kept_in(&self, folder: &Path) -> Result<Limits, CapsError> {
        let kept = Limits::kept_in(folder)?;
        Ok(Limits {
            max_upload_bytes_per_s: self.max_upload.map_or(kept.max_upload_bytes_per_s, |cap| cap.0),
            max_monthly_bytes: self.max_monthly.map_or(kept.max_monthly_bytes, |cap| cap.0.map(NonZeroU64::get)),
            history_bytes: self.history.or(kept.history_bytes),
        })
    }
}

impl Limits {
    /// A cap as a volunteer types it, in bytes or in bytes a second. 0 stands for none.
    pub fn parse_cap(text: &str, is_speed: bool) -> Result<u64, CapsError> {
        Ok(if is_speed { speed(text) } else { size(text) }?.0.map_or(0, NonZeroU64::get))
    }

    /// Those that a peer's folder remembers.
    pub fn kept_in(folder: &Path) -> Result<Self, CapsError> {
        let path = folder.join(CAPS_FILE);
        match fs::read(&path) {
            Ok(bytes) => serde_json::from_slice(&bytes).map_err(|_| CapsError::Damaged(path)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            Err(error) => Err(CapsError::Io(path, error)),
        }
    }

    /// Has the folder remember these. If it does already nothing is written, so that a peer can start on a full disk.
    pub fn keep_in(&self, folder: &Path) -> Result<(), swarmstep_node::disk::FolderError> {
        if Self::kept_in(folder).is_ok_and(|kept| kept == *self) {
            return Ok(());
        }
        let json = serde_json::to_vec(self).expect("plain data always encodes");
        swarmstep_node::disk::write_secret(&folder.join(CAPS_FILE), &json)
    }
}

impl fmt::Display for Limits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let si = |bytes| ByteSize(bytes).display().si();
        match self.max_upload_bytes_per_s {
            Some(cap) => write!(f, "uploads capped at {}/s", si(cap.get()))?,
            None => write!(f, "no cap on uploads (--max-upload)")?,
        }
        match self.max_monthly_bytes {
            Some(cap) => write!(f, " and monthly data capped at {}", si(cap)),
            None => write!(f, " and no cap on monthly data (--max-monthly)"),
        }
    }
}

/// Links are sold in bits and data in bytes, so a unit that could be either, such as Mb, is refused.
fn speed(text: &str) -> Result<Cap, CapsError> {
    let amount = text.strip_suffix("/s").unwrap_or(text);
    let cap = match amount.strip_suffix("bit").or_else(|| amount.strip_suffix("bps")) {
        Some(bits) => bytes(&format!("{bits}B"), 8),
        None => bytes(amount, 1),
    };
    cap.ok_or(CapsError::Amount("10Mbit/s or 2MB/s"))
}

fn size(text: &str) -> Result<Cap, CapsError> {
    bytes(&text.to_uppercase(), 1).ok_or(CapsError::Amount("500GB"))
}

fn room(text: &str) -> Result<u64, CapsError> {
    let size = text.parse::<ByteSize>().ok().filter(|_| text.ends_with(['B', 'b']));
    size.map(|size| size.0).ok_or(CapsError::Room)
}

fn bytes(text: &str, divisor: u64) -> Option<Cap> {
    if text.eq_ignore_ascii_case("none") {
        return Some(Cap(None));
    }
    let bytes = text.parse::<ByteSize>().ok().filter(|_| text.ends_with('B'))?;
    NonZeroU64::new(bytes.0 / divisor).map(|cap| Cap(Some(cap)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn caps_are_written_only_when_they_change() {
        let folder = tempfile::tempdir().unwrap();
        let (path, capped) =
            (folder.path().join(CAPS_FILE), Limits { max_monthly_bytes: Some(5), ..Limits::default() });
        let spaced = serde_json::to_vec_pretty(&capped).unwrap();
        fs::write(&path, &spaced).unwrap();
        capped.keep_in(folder.path()).unwrap();
        assert_eq!(fs::read(&path).unwrap(), spaced);
        Limits::default().keep_in(folder.path()).unwrap();
        assert!(Limits::kept_in(folder.path()).unwrap() == Limits::default());
    }

    #[test]
    fn bits_and_bytes_are_told_apart_and_what_could_be_either_is_refused() {
        let read = |text| speed(text).ok().map(|cap| cap.0.map(NonZeroU64::get));
        for text in ["8Mbit/s", "8 Mbps", "1MB/s", "1000kB", "0.008Gbit"] {
            assert_eq!(read(text), Some(Some(1_000_000)), "{text}");
        }
        assert_eq!(read("none"), Some(None));
        for text in ["8Mb/s", "8M", "8", "0MB/s", "-1MB/s", "fast"] {
            assert_eq!(read(text), None, "{text}");
        }
        assert_eq!(size("1.5tb").unwrap(), Cap(NonZeroU64::new(1_500_000_000_000)));
    }
}
