//! Lanes: the sample ids, taken as a ring, cut into a stretch for each seat of a round.

use std::collections::BTreeMap;

use crate::types::ids::{Epoch, PeerKey, Samples};
use crate::types::roster::{Member, Roster};
use crate::types::seal::Seal;

/// Every so many epochs the ring turns under the lanes, so that no row stays with a slow peer or one that does not
/// train. After a turn, the batches that loaders have drawn ahead may collide.
const EPOCHS_PER_TURN: u64 = 32;
/// The golden ratio's share of a circle, in 64 bits: turns by it spread evenly, however many there are.
const TURN: u64 = 0x9e37_79b9_7f4a_7c15;

/// A peer's place in a round, from which all its members work out the same lanes.
#[derive(Clone, Debug)]
pub struct Seating {
    pub(crate) parent: Seal,
    pub(crate) roster: Roster,
    pub(crate) own: PeerKey,
    /// `None` for a guest.
    pub(crate) seat: Option<usize>,
    /// That of the round, which an amendment may have changed.
    pub(crate) target: Samples,
    pub(crate) version: u32,
}

impl Seating {
    /// False for a guest.
    pub fn has_seat(&self) -> bool {
        self.seat.is_some()
    }

    /// The samples of each contributor to the last seal.
    fn last_samples(&self) -> BTreeMap<PeerKey, u64> {
        let mut samples = BTreeMap::new();
        for contribution in self.parent.update.iter().flat_map(|update| update.contributions()) {
            *samples.entry(contribution.contributor).or_default() += contribution.samples().0;
        }
        samples
    }

    pub(super) fn epoch(&self) -> Epoch {
        self.parent.epoch.next()
    }
}

/// `len` ids from `start` on, in a ring of `ring`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Lane {
    start: u64,
    pub len: u64,
    ring: u64,
}

impl Lane {
    pub fn whole(ring: u64) -> Self {
        Self { start: 0, len: ring, ring }
    }

    /// Lanes are equal, so that they stay put from epoch to epoch. Only a peer that has used more than three
    /// quarters of such a lane gets more of them, enough for twice its samples: a change of one width moves every lane.
    pub fn of(seating: &Seating, ring: u64) -> Self {
        let Some(seat) = seating.seat else { return Self::whole(ring) };
        let (members, last_samples) = (&seating.roster.0, seating.last_samples());
        let width = |member: &Member| {
            let samples = last_samples.get(&member.info.contact.id.key).copied().unwrap_or(0);
            let (if_all_did_so, ring) = (u128::from(samples) * members.len() as u128, u128::from(ring));
            if 4 * if_all_did_so <= 3 * ring { 1 } else { (2 * if_all_did_so).div_ceil(ring) }
        };
        let (before, all) = (members[..seat].iter().map(width).sum(), members.iter().map(width).sum::<u128>());
        let edge = |widths: u128| (u128::from(ring) * widths / all) as u64;
        let turned = (u128::from((seating.epoch().0 / EPOCHS_PER_TURN).wrapping_mul(TURN)) * u128::from(ring)) >> 64;
        let len = edge(before + width(&members[seat])) - edge(before);
        if len == ring { Self::whole(ring) } else { Self { start: (edge(before) + turned as u64) % ring, len, ring } }
    }

    /// How far round the ring from its start an id is.
    pub fn offset_of(self, id: u64) -> u64 {
        (id + self.ring - self.start) % self.ring
    }

    pub fn id_at(self, offset: u64) -> u64 {
        (self.start + offset) % self.ring
    }
}
