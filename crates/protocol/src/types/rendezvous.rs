//! What a run keeps in a public DHT, so that a peer that knows no live address can find it.
//!
//! There are a few records, each under a key of its own. Every invitation can read all of them and write one, so a
//! member that writes rubbish spoils only that one. See journal/finding-the-swarm.md.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::time::ms;

/// How many records a run has.
pub const RECORDS: usize = 8;
/// The addresses that a peer knows have this long to answer before it asks the DHT.
pub const ASK_AFTER: Duration = ms(3000);
/// About as long as reading all the records takes at worst.
pub const ASK_EVERY: Duration = ms(10_000);
const MAX_TESTED: usize = 6;
const MAX_UNTESTED: usize = 4;

/// Addresses to try, the newest first. They are only hints: whoever answers must still prove that it is a member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    tested: Vec<SocketAddr>,
    /// Kept apart, so that a crowd of peers that cannot be dialled does not push out those that can.
    untested: Vec<SocketAddr>,
}

/// What a peer adds to its invitation's record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Announcement {
    /// Where it is known to listen, and then where a few others do.
    Tested(Vec<SocketAddr>),
    /// It has nobody to tell it its address. The driver takes the IP address that the DHT sees, and its own port.
    Untested,
}

impl Record {
    /// Rubbish reads as an empty record.
    pub fn decode(bytes: &[u8]) -> Self {
        let is_bounded = |it: &Self| it.tested.len() <= MAX_TESTED && it.untested.len() <= MAX_UNTESTED;
        postcard::from_bytes(bytes).ok().filter(is_bounded).unwrap_or_default()
    }

    /// For the DHT.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("plain data always encodes")
    }

    /// All that it names.
    pub fn addresses(&self) -> Vec<SocketAddr> {
        [&self.tested[..], &self.untested].concat()
    }

    /// Takes in the announcement of a peer that seems to be at `seen_at`, and forgets the oldest addresses.
    pub fn add(&mut self, announcement: &Announcement, seen_at: Option<SocketAddr>) {
        let tested = match announcement {
            Announcement::Tested(addresses) => &addresses[..],
            Announcement::Untested => &[],
        };
        // A peer that is alone cannot find out that its tested address is no longer its own.
        let moved_to = seen_at.filter(|seen| tested.first().is_none_or(|own| own.ip() != seen.ip()));
        for (list, new, most) in
            [(&mut self.tested, tested, MAX_TESTED), (&mut self.untested, moved_to.as_slice(), MAX_UNTESTED)]
        {
            list.retain(|old| !new.contains(old));
            list.splice(..0, new.iter().copied());
            list.truncate(most);
        }
        self.untested.retain(|address| !self.tested.contains(address));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(port: u16) -> SocketAddr {
        ([192, 0, 2, 1], port).into()
    }

    #[test]
    fn untested_addresses_never_push_out_a_tested_one() {
        let mut record = Record::default();
        record.add(&Announcement::Tested(vec![at(1)]), None);
        (2..100).for_each(|port| record.add(&Announcement::Untested, Some(at(port))));
        assert_eq!(Record::decode(&record.encode()).addresses(), [1, 99, 98, 97, 96].map(at));
    }

    #[test]
    fn a_peer_that_the_dht_sees_elsewhere_than_at_its_tested_address_is_named_at_both() {
        let (mut record, elsewhere) = (Record::default(), ([192, 0, 2, 2], 1).into());
        record.add(&Announcement::Tested(vec![at(1)]), Some(at(2)));
        assert_eq!(record.addresses(), [at(1)]);
        record.add(&Announcement::Tested(vec![at(1)]), Some(elsewhere));
        assert_eq!(record.addresses(), [at(1), elsewhere]);
    }

    #[test]
    fn rubbish_and_overlong_lists_name_nobody() {
        let long = Record { tested: (1..100).map(at).collect(), untested: Vec::new() };
        for bytes in [&long.encode()[..], b"\xff rubbish", b""] {
            assert_eq!(Record::decode(bytes), Record::default());
        }
    }
}
