//! Sums up what a seal itself says of its contributions, so that it can be judged though their `offered` lines are lost.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Digest, Name, Offered};

/// A seal's own account of its contributions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    /// Whose each is, in the order of the seal's `contributions`.
    pub peers: Vec<Name>,
    /// Their distinct tags.
    pub tags: BTreeSet<u64>,
    /// The distinct states that they were computed on.
    pub on_states: BTreeSet<Digest>,
    /// How many samples they hold, added up.
    pub samples: u64,
    /// How many of those are different.
    pub distinct_samples: u64,
}

impl Listing {
    /// Of these contributions, each with its contributor.
    pub fn of(contributions: impl IntoIterator<Item = (Name, Offered)>) -> Self {
        let (mut listing, mut ranges) = (Self::default(), Vec::new());
        for (peer, offered) in contributions {
            listing.peers.push(peer);
            listing.tags.insert(offered.epoch);
            listing.samples += offered.sample_count();
            listing.on_states.extend(offered.on_states);
            ranges.extend(offered.samples);
        }
        ranges.sort_unstable();
        let mut furthest = 0;
        for [first, past_last] in ranges {
            listing.distinct_samples += past_last.saturating_sub(first.max(furthest));
            furthest = furthest.max(past_last);
        }
        listing
    }
}
