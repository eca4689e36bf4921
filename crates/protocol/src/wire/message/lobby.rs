//! The messages by which peers find the swarm, and its newest seal and round.

use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use crate::types::anchor::{AnchorId, Tier};
use crate::types::bounded;
use crate::types::branch::Rank;
use crate::types::chain::MAX_SENT;
use crate::types::ids::{PeerId, RoundId};
use crate::types::plan::Plan;
use crate::types::roster::{MAX_ROSTER, PeerInfo, Roster};
use crate::types::seal::PackedSeal;
use crate::types::time::Millis;

/// See [`Message::Hail`](super::Message::Hail).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hail {
    /// Where the sender stands.
    pub standing: Standing,
    /// Whether it would like to know the same of the receiver.
    pub answer: bool,
    /// Whether it has no working round, and looks to the receiver to start one.
    pub enlist: bool,
    /// How long the receiver should wait before it enlists with the sender.
    pub turn_in: Millis,
    /// Whether it is too busy to hand out papers.
    pub busy: bool,
    /// Where to try next.
    pub hints: Vec<SocketAddr>,
}

/// A peer's place in the run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    /// The peer.
    pub info: PeerInfo,
    /// The best seal that it knows.
    pub tip: Rank,
    /// Its newest anchor.
    pub anchor: AnchorId,
    /// How its tip agrees with that.
    pub tier: Tier,
    /// The seal whose state it has, unless it may not go on from that.
    pub held: Option<Rank>,
    /// The round that it is in, if that is working.
    pub round: Option<Turnout>,
}

/// A round that has not been given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turnout {
    /// How many peers are present.
    pub heads: u32,
    /// Which round.
    pub id: RoundId,
    /// Whether it has given a sign of life in the last few seconds.
    pub lively: bool,
}

impl Turnout {
    /// Whether this round draws the peers of another on the same seal.
    ///
    /// A round that has been replaced is still spoken of for a while, with the heads that it once had, so only a lively
    /// one draws. One that is merely between two leaders is not given up for a much smaller one.
    pub(crate) fn draws_from(self, other: Self) -> bool {
        let greater =
            if other.lively { (self.heads, self.id) > (other.heads, other.id) } else { self.heads > other.heads / 2 };
        self.lively && self.id != other.id && greater
    }
}

/// See [`Message::Papers`](super::Message::Papers).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Papers {
    /// Consecutive seals, oldest first; none if the receiver has the tip.
    #[serde(deserialize_with = "bounded::list::<MAX_SENT, _, _, _>")]
    pub seals: Vec<PackedSeal>,
    /// The hash of the sender's best seal.
    pub tip: Hash,
    /// The round on that seal, and how long ago it began or was last known to work. The receiver takes over that age,
    /// so that a dead round cannot be kept alive by hearsay.
    pub round: Option<(NewView, Millis)>,
    /// For a peer that asked: where others have listened, who may not be in this round.
    #[serde(deserialize_with = "bounded::list::<MAX_TOLD, _, _, _>")]
    pub addresses: Vec<SocketAddr>,
    /// Those to whom the receiver should pass these papers on.
    #[serde(deserialize_with = "bounded::list::<MAX_ROSTER, _, _, _>")]
    pub pass_to: Vec<PeerId>,
}

/// Where a round's roster comes from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NewView {
    /// The parent seal.
    Inherited,
    /// Whoever checked in.
    Mustered {
        /// Above 0, and above the term of the round that it replaces.
        term: u32,
        /// Who they are.
        roster: Roster,
        /// What follows from that, until it is encoded. Simulated peers so share one plan, and do not each work it out.
        #[serde(skip)]
        plan: Option<Arc<Plan>>,
    },
}

/// The most addresses that one peer tells another at a time.
pub(crate) const MAX_TOLD: usize = 96;

/// Most untested addresses lead nowhere, so the book takes only this many in any `UNTESTED_SPAN`, not counting those
/// that a roster has since settled.
pub(crate) const MAX_UNTESTED: usize = 8;

#[cfg(test)]
mod tests {
    use super::*;

    fn round(name: u8, heads: u32, lively: bool) -> Turnout {
        Turnout { heads, id: RoundId(Hash([name; 32])), lively }
    }

    #[test]
    fn of_two_lively_rounds_exactly_one_draws_the_other() {
        for (a, b) in [(round(1, 9, true), round(2, 3, true)), (round(2, 5, true), round(1, 5, true))] {
            assert!(a.draws_from(b) && !b.draws_from(a));
        }
    }

    #[test]
    fn a_round_that_has_gone_quiet_draws_nobody_and_loses_its_peers_to_one_of_like_size() {
        let replaced = round(1, 14, false);
        assert!(!replaced.draws_from(round(2, 10, true)));
        assert!(round(2, 10, true).draws_from(replaced));
        assert!(!round(3, 1, true).draws_from(replaced));
    }
}
