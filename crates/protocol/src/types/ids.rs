//! The names and quantities that the protocol speaks of.

use std::cmp::Ordering;
use std::fmt;
use std::iter::Sum;
use std::net::SocketAddr;
use std::ops::{Add, AddAssign};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

/// An epoch's number. The run starts at 0, and the first update is epoch 1's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl Epoch {
    /// The epoch after this one.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A count of samples. Sums saturate, since counts arrive from other peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Samples(pub u64);

impl Add for Samples {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl AddAssign for Samples {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for Samples {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self(0), Add::add)
    }
}

/// A link's speed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BytesPerSecond(pub u32);

impl BytesPerSecond {
    /// Stands for the speed of a peer that is to sum or serve only if no other can.
    pub(crate) const LAST_RESORT: Self = Self(1);
    /// For an uplink that has not been measured.
    pub(crate) const ASSUMED: Self = Self(1_000_000);

    /// How long `bytes` take at this speed.
    pub fn time_for(self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / f64::from(self.0.max(1)))
    }

    /// How many bytes pass in `time`.
    pub fn bytes_in(self, time: Duration) -> u64 {
        (f64::from(self.0) * time.as_secs_f64()) as u64
    }
}

/// A volunteer's lasting identity: an Ed25519 public key.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PeerKey(pub [u8; 32]);

impl Ord for PeerKey {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        Hash(self.0).cmp(&Hash(other.0))
    }
}

impl PartialOrd for PeerKey {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for PeerKey {
    /// Lower-case hex. A precision, as in `{:.8}`, shortens it.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Hash(self.0).fmt(f)
    }
}

impl fmt::Debug for PeerKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self:.8}")
    }
}

/// One life of a peer, from a start to an exit. Seats, votes and held parts belong to a life, so a restarted process
/// inherits none of them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PeerId {
    /// Drawn at random at each start.
    pub incarnation: u64,
    /// Whose life it is.
    pub key: PeerKey,
}

impl fmt::Debug for PeerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.8}.{:02x}", self.key, self.incarnation as u8)
    }
}

/// A peer and where to dial it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// Who.
    pub id: PeerId,
    /// `None` if it cannot be dialled: it is then reached only over a connection that it opened.
    pub address: Option<SocketAddr>,
}

impl From<PeerId> for Contact {
    /// For answering over the connection that a message came by.
    fn from(id: PeerId) -> Self {
        Self { id, address: None }
    }
}

/// A place in a round's roster, as an index into it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seat(pub u32);

/// Names one attempt to close an epoch: a parent seal and a roster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RoundId(pub Hash);

/// How a user names a seal: by the first 16 hex digits of its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct SealName(u64);

impl SealName {
    /// That of the seal with this hash.
    pub fn of(seal: Hash) -> Self {
        Self(seal.prefix())
    }
}

impl fmt::Display for SealName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl From<SealName> for String {
    fn from(name: SealName) -> Self {
        name.to_string()
    }
}

impl TryFrom<String> for SealName {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl std::str::FromStr for SealName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let prefix = text.get(..16).and_then(|digits| u64::from_str_radix(digits, 16).ok());
        prefix.map(Self).ok_or("a seal is named by at least 16 hex digits of its hash")
    }
}

/// Names a vote file. A peer that has lost its file draws a new one, and so is known to have forgotten its votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId(pub u64);

impl FileId {
    /// That of the charter's founder. No peer draws it.
    pub const FOUNDER: Self = Self(0);
    /// Stands in a peer info for the file of a peer that has yet to read its disk, and so does not vote.
    pub const UNREAD: Self = Self(u64::MAX);
}

/// Names an invitation that may vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct InvitationId(pub u64);
