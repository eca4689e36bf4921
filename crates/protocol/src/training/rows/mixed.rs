//! Drawing from each of a run's data sets by its own leases, in the shares of the newest seal. Most runs have one.

use std::cmp::Reverse;
use std::ops::Range;

use rand_chacha::ChaCha8Rng;

use super::Batch;
use super::leased::Leased;
use crate::types::charter::{MAX_DATA_SETS, Mixture};
use crate::types::ids::{Epoch, PeerKey};
use crate::types::roster::Roster;
use crate::types::seal::{Leases, Seal};

#[derive(Default)]
pub(super) struct Mixed {
    sets: [Option<Leased>; MAX_DATA_SETS],
    mixture: Option<Mixture>,
    shares: [u64; MAX_DATA_SETS],
    /// By how much each has had less than its share, in the parts of a row that shares are counted in.
    owed: [i64; MAX_DATA_SETS],
}

impl Mixed {
    /// As [`Leased::follow`].
    pub fn follow(&mut self, seal: &Seal, leases: &Leases, roster: &Roster, own: Option<PeerKey>) {
        let mixture = leases.terms().data_sets();
        (self.mixture, self.shares) = (Some(mixture), leases.terms().shares());
        for (set, leased) in self.sets.iter_mut().enumerate() {
            leased.take_if(|it| it.ids != mixture.ids(set));
            if let Some(leases) = leases.of(set) {
                leased.get_or_insert_with(|| Leased::new(mixture.ids(set))).follow(seal, leases, roster, own);
            }
        }
    }

    /// The batches of one peer are never more than about a row away from the shares.
    pub fn draw(&mut self, count: u64, rng: &mut ChaCha8Rng) -> Batch {
        let (rows, mut counts) = (self.mixture.expect("it has followed a seal").rows, [0; MAX_DATA_SETS]);
        for _ in 0..count {
            self.owed.iter_mut().zip(self.shares).for_each(|(owed, share)| *owed += share as i64);
            // No batch has more rows than the first data set.
            let open = (0..MAX_DATA_SETS).filter(|&set| self.shares[set] > 0 && counts[set] < rows[set]);
            let set = open.min_by_key(|&set| Reverse(self.owed[set])).unwrap_or(0);
            (self.owed[set], counts[set]) = (self.owed[set] - Mixture::WHOLE as i64, counts[set] + 1);
        }
        let sets = self.sets.iter_mut().zip(counts);
        sets.filter_map(|(leased, count)| Some(leased.as_mut()?.draw(count, rng))).flatten().collect()
    }

    pub fn on_computed(&mut self, tag: Epoch, batch: &[Range<u64>]) {
        for ids in batch {
            self.of(ids).into_iter().for_each(|leased| leased.on_computed(tag, std::slice::from_ref(ids)));
        }
    }

    /// As [`Leased::release`].
    pub fn release(&mut self, ids: Range<u64>) {
        self.of(&ids).into_iter().for_each(|leased| leased.release(ids.clone()));
    }

    fn of(&mut self, ids: &Range<u64>) -> Option<&mut Leased> {
        self.sets[self.mixture?.set_of(ids)?].as_mut()
    }
}
