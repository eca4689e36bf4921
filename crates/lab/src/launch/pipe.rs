//! What the launcher and a peer's process tell each other, as lines of JSON on its standard input and output.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::clock::Clock;
use crate::record::{Digest, Line};
use crate::scenario::{Attack, Run};

/// The first line in. Of all this, the node is told only what a volunteer's would be: its folder, the charter, its
/// invitation, its port and, if it is among the bootstrap peers, its own address.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Assignment {
    pub seed: u64,
    pub run: Run,
    pub clock: Clock,
    pub links: PathBuf,
    pub names: PathBuf,
    pub charter: PathBuf,
    pub invitation: String,
    /// An invitation has room for only a few peers, and a scenario may name any number.
    pub bootstrap: Vec<SocketAddr>,
    /// The nodes of the lab's own DHT, if the scenario has one.
    pub dht: Vec<SocketAddrV4>,
    pub port: u16,
    /// On the kernel's links, its router's public address.
    pub home_ip: Option<Ipv4Addr>,
    pub index: usize,
    pub folder: PathBuf,
    pub batch: u32,
    pub capped: bool,
    pub notes_usage: bool,
}

/// Every later line in. Each replaces the last, and also says that the table of links may have changed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Briefing {
    pub samples_per_s: f64,
    pub poisoned: bool,
    pub attack: Option<Attack>,
    pub disk_full: bool,
    /// Evaluate the loss of your state, once it is of this epoch or a later one.
    pub loss_of_epoch: Option<u64>,
}

/// Every line out.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Word {
    Line(Line),
    Tally(Tally),
    /// A seal has told it of a newer saved checkpoint. Only that seal's proposer writes a `saved` line.
    Saved {
        epoch: u64,
        state: Digest,
    },
}

/// What the node has counted in this life. It is sent at most once a second, so a kill loses that much.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Tally {
    pub state_sent_bytes: u64,
    pub peak_dht_requests_per_s: u64,
}

/// With its newline, so that one write puts all of it out.
pub(super) fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = serde_json::to_vec(value).expect("plain data always encodes");
    bytes.push(b'\n');
    bytes
}
