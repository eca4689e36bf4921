//! The one hash of the project, BLAKE3, by which everything is named and verified.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Serialize};

/// A BLAKE3 hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hash(pub [u8; 32]);

impl Hash {
    /// Hashes raw bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self(*blake3::hash(bytes).as_bytes())
    }

    /// Hashes a value's canonical encoding. `domain` keeps values of different kinds from sharing a hash.
    pub fn of_value<T: Serialize + ?Sized>(domain: &str, value: &T) -> Self {
        match postcard::to_slice(&(domain, value), &mut [0; 128]) {
            Ok(short) => Self::of(short),
            Err(_) => Self::of(&postcard::to_stdvec(&(domain, value)).expect("plain data always encodes")),
        }
    }

    /// The root of a state or an update, given the hashes of its chunks in order.
    pub fn root(chunks: &[Hash]) -> Self {
        Self::of_value("root", chunks)
    }

    /// The first eight bytes as a number, for seeding draws.
    #[inline]
    pub fn prefix(&self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("a hash has 32 bytes"))
    }
}

impl Ord for Hash {
    /// The order of the bytes. The first eight nearly always decide, which saves a call of `memcmp`.
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let by_rest = || if self == other { Ordering::Equal } else { self.0.cmp(&other.0) };
        self.prefix().cmp(&other.prefix()).then_with(by_rest)
    }
}

impl PartialOrd for Hash {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for Hash {
    /// Lower-case hex. A precision, as in `{:.8}`, shortens it.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&blake3::Hash::from_bytes(self.0).to_hex())
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self:.8}")
    }
}
