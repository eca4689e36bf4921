//! The last few seals of the best history that a peer knows of.

use swarmstep_tensor::Hash;

use super::branch::Rank;
use super::charter::Staleness;
use super::ids::Epoch;
use super::plan::Plan;
use super::seal::{Seal, SealError, Update};

/// How many seals are kept behind the one that the peer is working from, and how many in all.
const KEPT_BEHIND: usize = 8;
const MAX_KEPT: usize = 64;
/// The most seals in one message.
pub(crate) const MAX_SENT: usize = 8;

/// Each seal follows from the one before it. Never empty.
#[derive(Clone)]
pub(crate) struct Chain(Vec<Seal>);

impl Chain {
    pub fn new(seal: Seal) -> Self {
        Self(vec![seal])
    }

    pub fn tip(&self) -> &Seal {
        self.0.last().expect("a chain is never empty")
    }

    /// The newest update in it.
    pub fn last_update(&self) -> Option<&Update> {
        self.0.iter().rev().find_map(|seal| seal.update.as_ref())
    }

    fn position(&self, seal: Hash) -> Option<usize> {
        self.0.iter().rposition(|known| known.hash() == seal)
    }

    pub fn get(&self, seal: Hash) -> Option<&Seal> {
        Some(&self.0[self.position(seal)?])
    }

    /// The seal of this epoch, unless the epoch was skipped or lies outside the chain.
    pub fn at(&self, epoch: Epoch) -> Option<&Seal> {
        self.0.iter().rfind(|seal| seal.epoch == epoch)
    }

    /// The seals after this one, if it is in the chain.
    pub fn after(&self, seal: Hash) -> Option<&[Seal]> {
        Some(&self.0[self.position(seal)? + 1..])
    }

    /// The seals up to and including this one.
    pub fn up_to(&self, seal: Hash) -> &[Seal] {
        &self.0[..self.position(seal).map_or(0, |at| at + 1)]
    }

    pub fn newest(&self, count: usize) -> &[Seal] {
        &self.0[self.0.len().saturating_sub(count)..]
    }

    /// What a peer whose tip is `theirs` needs: the seals since. If that is too far, those from the anchor's `head` on,
    /// which show that this is its branch, and in any case the tip and its parent.
    pub fn news_for(&self, theirs: Rank, head: Rank) -> &[Seal] {
        let from_head = self.after(head.seal).map(|since| since.len() + 1).filter(|&count| count <= MAX_SENT);
        let since = self.after(theirs.seal).filter(|since| since.len() <= MAX_SENT);
        since.unwrap_or(self.newest(from_head.unwrap_or(0).max(2)))
    }

    /// Whether `seal` is in the chain, and each later one was made by the round that its parent's roster fixes or
    /// else by `round`. Nobody else could have made such seals.
    pub fn is_inherited_from(&self, seal: Hash, round: Option<&Plan>) -> bool {
        let is_by = |seal: &Seal, plan: &Plan| seal.round == plan.id && seal.deciders == plan.decider_ids();
        let inherited = |pair: &[Seal]| is_by(&pair[1], pair[0].plan()) || round.is_some_and(|it| is_by(&pair[1], it));
        self.position(seal).is_some_and(|at| self.0[at..].windows(2).all(inherited))
    }

    /// Takes consecutive seals and makes the last the tip. If the first has no known parent it rests on its own
    /// votes and evidence, as the first seal of a branch would: any invited peers may begin one.
    pub fn extend(&mut self, seals: Vec<Seal>, staleness: Staleness) -> Result<(), SealError> {
        let known = seals.iter().take_while(|seal| self.position(seal.hash()).is_some()).count();
        let Some(first) = seals.get(known) else {
            seals.last().into_iter().for_each(|last| self.go_back_to(last));
            return Ok(());
        };
        let shared = self.up_to(first.parent);
        let mut links =
            shared.last().into_iter().chain(&seals[known..]).zip(&seals[known + usize::from(shared.is_empty())..]);
        links.try_for_each(|(parent, seal)| seal.check_follows(parent, staleness))?;
        self.0.truncate(shared.len());
        self.0.extend(seals.into_iter().skip(known));
        self.0.drain(..self.0.len().saturating_sub(MAX_KEPT));
        Ok(())
    }

    /// The hash of the seal before its first, if there is room for that.
    pub fn lacks(&self) -> Option<Hash> {
        (self.0.len() < MAX_KEPT).then(|| self.first().parent)
    }

    pub fn first(&self) -> &Seal {
        &self.0[0]
    }

    /// Takes the seal that it [`lacks`](Self::lacks). False if this is another, or if the first does not follow from it.
    pub fn prepend(&mut self, seal: Seal, staleness: Staleness) -> bool {
        let fits = self.lacks() == Some(seal.hash()) && self.first().check_follows(&seal, staleness).is_ok();
        if fits {
            self.0.insert(0, seal);
        }
        fits
    }

    /// Forgets what lies well before this seal.
    pub fn trim(&mut self, seal: Hash) {
        self.0.drain(..self.position(seal).unwrap_or(0).saturating_sub(KEPT_BEHIND));
    }

    /// Makes this seal the tip again.
    pub fn go_back_to(&mut self, seal: &Seal) {
        match self.position(seal.hash()) {
            Some(at) => self.0.truncate(at + 1),
            None => *self = Self::new(seal.clone()),
        }
    }
}
