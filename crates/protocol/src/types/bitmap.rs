//! A set of chunk indexes, in the form in which it travels.

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

/// One bit for each chunk. A peer keeps one for each neighbour and reads them all the time, so small ones are inline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bitmap(SmallVec<[u64; 4]>);

impl Bitmap {
    /// The empty set, with room for `len` chunks.
    pub fn new(len: usize) -> Self {
        Self(smallvec![0; len.div_ceil(64)])
    }

    /// Whether it is a set of chunks out of `len`.
    pub fn fits(&self, len: usize) -> bool {
        self.0.len() == len.div_ceil(64) && (len.is_multiple_of(64) || self.0[len / 64] >> (len % 64) == 0)
    }

    /// Whether a chunk is in it.
    pub fn contains(&self, index: u32) -> bool {
        self.0[index as usize / 64] >> (index % 64) & 1 == 1
    }

    /// Adds or removes a chunk, and says whether it was there.
    pub fn set(&mut self, index: u32, present: bool) -> bool {
        let word = &mut self.0[index as usize / 64];
        let was_present = *word >> (index % 64) & 1 == 1;
        *word = *word & !(1 << (index % 64)) | u64::from(present) << (index % 64);
        was_present
    }

    /// How many chunks are in it.
    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Whether it has any chunk that `other` lacks.
    pub fn exceeds(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).any(|(ours, theirs)| ours & !theirs != 0)
    }

    /// Of the chunks that are in it and not in `other`, the first with the least key.
    pub fn least_without<K: Ord>(&self, other: &Self, key: impl Fn(u32) -> K) -> Option<u32> {
        let first = self.without(other).next()?;
        let mut least = (key(first), first);
        for (at, (ours, theirs)) in (0..).step_by(64).zip(self.0.iter().zip(&other.0)) {
            let mut word = ours & !theirs;
            while word != 0 {
                let index = at | word.trailing_zeros();
                let its = key(index);
                if its < least.0 {
                    least = (its, index);
                }
                word &= word - 1;
            }
        }
        Some(least.1)
    }

    /// The chunks that are in it and not in `other`.
    pub fn without<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = u32> + 'a {
        (0..).zip(self.0.iter().zip(&other.0)).flat_map(|(at, (ours, theirs))| {
            let rest = |word: &u64| Some(word & (word - 1)).filter(|&word| word != 0);
            let words = std::iter::successors(Some(ours & !theirs).filter(|&word| word != 0), rest);
            words.map(move |word| at * 64 + word.trailing_zeros())
        })
    }
}
