//! The caps and switches that a volunteer sets. The folder keeps them, lest a restart without them run up a bill.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use bytesize::ByteSize;
use clap::Args;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use swarmstep_node::Config;
use swarmstep_node::disk::{self, FolderError};
use swarmstep_node::rendezvous::Dht;
use swarmstep_organiser::office::FIRST_PEER_FOLDER;
use swarmstep_tensor::Hash;

const CAPS_FILE: &str = "caps.json";
/// The key in that file that holds a checksum of the others. Older files have none.
const CHECK: &str = "check";

#[derive(Args)]
pub struct Caps {
    /// Such as 10Mbit/s or 2MB/s, or none. The folder remembers it
    #[arg(long, value_name = "SPEED", value_parser = speed)]
    max_upload: Option<Cap>,
    /// Data sent and received in a month, such as 500GB, or none. The folder remembers it
    #[arg(long, value_name = "SIZE", value_parser = size)]
    max_monthly: Option<Cap>,
    /// The day on which your provider's month begins, from 1 to 31. The folder remembers it [default: 1]
    #[arg(long, value_name = "DAY", value_parser = clap::value_parser!(u8).range(1..=31))]
    month_starts: Option<u8>,
    /// The disk that older checkpoints may take, for rollbacks, such as 50GB or 0B. At most 1,024 are kept, however much room there is. The folder remembers it [default: 16GB]
    #[arg(long, value_name = "SIZE", value_parser = room)]
    history: Option<u64>,
}

/// `None` lifts a cap.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Cap(Option<NonZeroU64>);

/// What a volunteer has given at one start. `None` keeps what the folder remembers, and 0 lifts a cap.
#[derive(Clone, Copy, Default)]
pub struct Given {
    /// Over all connections.
    pub max_upload_bytes_per_s: Option<u64>,
    /// Sent and received together.
    pub max_monthly_bytes: Option<u64>,
    /// The day on which that month begins.
    pub month_starts: Option<u8>,
    /// For older checkpoints.
    pub history_bytes: Option<u64>,
    /// For a job's shards.
    pub cache_bytes: Option<u64>,
    /// Whether the router is to be left alone from now on.
    pub no_upnp: bool,
}

/// The caps and switches in force.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Over all connections.
    pub max_upload_bytes_per_s: Option<NonZeroU64>,
    /// Sent and received together. 0 if it has been lifted, lest `swarmstep train` take it for lost and put it back.
    pub max_monthly_bytes: Option<u64>,
    /// The day on which that month begins, if it is not the first. Release 0.1.0 refuses a file that has this key.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub month_starts: Option<u8>,
    /// For older checkpoints, if it is not the node's default.
    pub history_bytes: Option<u64>,
    /// For a job's shards, if it is not the default of `swarmstep train`.
    pub cache_bytes: Option<u64>,
    /// Whether the router is left alone.
    pub no_upnp: bool,
    /// Whether the public DHT is.
    pub no_public_dht: bool,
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
    pub fn given(&self, no_upnp: bool) -> Given {
        let number = |cap: Option<Cap>| cap.map(|cap| cap.0.map_or(0, NonZeroU64::get));
        Given {
            max_upload_bytes_per_s: number(self.max_upload),
            max_monthly_bytes: number(self.max_monthly),
            month_starts: self.month_starts,
            history_bytes: self.history,
            cache_bytes: None,
            no_upnp,
        }
    }
}

impl Given {
    /// These and the environment's switches, and for the rest what `folder` remembers.
    pub fn or_kept_in(self, folder: &Path) -> Result<Limits, CapsError> {
        let kept = Limits::kept_in(folder)?;
        let monthly = self.max_monthly_bytes.filter(|&cap| cap > 0 || kept.max_monthly_bytes.is_some());
        Ok(Limits {
            max_upload_bytes_per_s: self.max_upload_bytes_per_s.map_or(kept.max_upload_bytes_per_s, NonZeroU64::new),
            max_monthly_bytes: monthly.or(kept.max_monthly_bytes),
            month_starts: self.month_starts.or(kept.month_starts).filter(|&day| day > 1),
            history_bytes: self.history_bytes.or(kept.history_bytes),
            cache_bytes: self.cache_bytes.or(kept.cache_bytes),
            no_upnp: self.no_upnp || std::env::var_os("SWARMSTEP_UPNP").map_or(kept.no_upnp, |switch| switch != "1"),
            no_public_dht: Dht::is_public_allowed().map_or(kept.no_public_dht, |is_allowed| !is_allowed),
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
            Ok(bytes) => Self::decode(&bytes).ok_or(CapsError::Damaged(path)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            Err(error) => Err(CapsError::Io(path, error)),
        }
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let mut fields: Fields = serde_json::from_slice(bytes).ok()?;
        let is_intact = fields.remove(CHECK).is_none_or(|check| check == checksum(&fields));
        serde_json::from_value(Value::from_iter(fields)).ok().filter(|_| is_intact)
    }

    fn encode(&self) -> Vec<u8> {
        let mut fields: Fields = serde_json::from_value(json!(self)).expect("a struct is a map");
        fields.insert(CHECK.into(), checksum(&fields).into());
        json!(fields).to_string().into_bytes()
    }

    fn monthly_cap(&self) -> Option<u64> {
        self.max_monthly_bytes.filter(|&cap| cap > 0)
    }

    /// Puts a node under these.
    pub fn apply_to(&self, config: &mut Config) {
        config.max_upload_bytes_per_s = self.max_upload_bytes_per_s;
        config.max_monthly_bytes = self.monthly_cap();
        config.month_begins_on = self.month_starts.unwrap_or(1);
        config.history_bytes = self.history_bytes.unwrap_or(config.history_bytes);
        config.upnp = !self.no_upnp;
        if self.no_public_dht && Dht::is_public_allowed().is_none() {
            config.dht = Dht::Off;
        }
    }

    /// Has the folder remember these before a start, which may fail: a lowered cap is often used up already.
    /// Gives whether it does. An error is one that the start would meet too, such as a folder that is in use.
    pub fn keep_before_start(&self, config: &Config) -> Result<bool, FolderError> {
        let keep = || self.keep_in(&config.folder).is_ok();
        Ok(disk::while_idle(&config.folder, config.invitation.as_ref(), keep)? == Some(true))
    }

    /// Has the folder remember these. If it does already nothing is written, so that a peer can start on a full disk.
    pub fn keep_in(&self, folder: &Path) -> Result<(), FolderError> {
        if Self::kept_in(folder).is_ok_and(|kept| kept == *self) {
            return Ok(());
        }
        disk::write_secret(&folder.join(CAPS_FILE), &self.encode())
    }
}

/// The DHT for a command that is given this folder: a peer's, or the organiser's, which may hold the first peer's.
pub fn dht_for(folder: &Path) -> Dht {
    if Dht::is_public_allowed().is_none() && forbids_public_dht(folder) { Dht::Off } else { Dht::Usual }
}

/// A file that cannot be read may have said so.
fn forbids_public_dht(folder: &Path) -> bool {
    let forbids = |folder: &Path| Limits::kept_in(folder).map_or(true, |kept| kept.no_public_dht);
    forbids(folder) || forbids(&folder.join(FIRST_PEER_FOLDER))
}

type Fields = BTreeMap<String, Value>;

fn checksum(fields: &Fields) -> String {
    format!("{:016x}", Hash::of(json!(fields).to_string().as_bytes()).prefix())
}

impl fmt::Display for Limits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let si = |bytes| ByteSize(bytes).display().si();
        match self.max_upload_bytes_per_s {
            Some(cap) => write!(f, "uploads capped at {}/s", si(cap.get()))?,
            None => write!(f, "no cap on uploads (--max-upload)")?,
        }
        match self.monthly_cap() {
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
    fn commands_keep_off_the_public_dht_if_their_folder_or_the_first_peers_in_it_says_so() {
        let office = tempfile::tempdir().unwrap();
        let peer = office.path().join(FIRST_PEER_FOLDER);
        let forbid = || [office.path(), &peer].map(forbids_public_dht);
        assert_eq!(forbid(), [false; 2]);
        fs::create_dir(&peer).unwrap();
        for no_public_dht in [true, false] {
            Limits { no_public_dht, ..Limits::default() }.keep_in(&peer).unwrap();
            assert_eq!(forbid(), [no_public_dht; 2]);
        }
        fs::write(peer.join(CAPS_FILE), "damaged").unwrap();
        assert_eq!(forbid(), [true; 2]);
    }

    #[test]
    fn no_flipped_bit_changes_a_cap() {
        let capped = Limits { max_monthly_bytes: Some(50_000), no_upnp: true, ..Limits::default() };
        assert!(Limits::decode(&capped.encode()) == Some(capped));
        for bit in 0..8 * capped.encode().len() {
            let mut bytes = capped.encode();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(Limits::decode(&bytes).is_none(), "{}", String::from_utf8_lossy(&bytes));
        }
    }

    #[test]
    fn an_older_file_has_no_checksum_and_is_read_unless_a_name_is_damaged() {
        let older = r#"{"max_upload_bytes_per_s":null,"max_monthly_bytes":5,"history_bytes":null}"#;
        assert_eq!(Limits::decode(older.as_bytes()).unwrap().max_monthly_bytes, Some(5));
        assert!(Limits::decode(older.replace("monthly", "lonthly").as_bytes()).is_none());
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
