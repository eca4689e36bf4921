//! An index of a record's seals and contributions: the tree of all histories, and the one that the swarm ends on.

use std::collections::{BTreeMap, HashMap};
use std::iter;

use super::{Digest, Entry, Exit, Line, Name, Offered, Sealed};

/// A seal, and what the record says of it.
#[derive(Debug)]
pub struct Known<'a> {
    /// Its line.
    pub sealed: &'a Sealed,
    /// When it was made.
    pub t: f64,
    /// When each peer that applied it did so, in order.
    pub applied_at_s: Vec<f64>,
}

impl Known<'_> {
    /// When half of the peers that apply it have applied it. `None` if none does.
    pub fn closed_at_s(&self) -> Option<f64> {
        self.applied_at_s.get(self.applied_at_s.len().checked_sub(1)? / 2).copied()
    }
}

/// The index. Where a record has two lines for one seal or contribution, it knows the first.
#[derive(Debug)]
pub struct History<'a> {
    lines: &'a [Line],
    seals: HashMap<Digest, Known<'a>>,
    offers: HashMap<&'a str, (&'a Name, &'a Offered)>,
    start: Option<&'a Sealed>,
}

impl<'a> History<'a> {
    /// Indexes a merged record.
    pub fn of(lines: &'a [Line]) -> Self {
        let mut history = Self { lines, seals: HashMap::new(), offers: HashMap::new(), start: None };
        for line in lines {
            match (&line.entry, &line.peer) {
                (Entry::Sealed(sealed), _) => {
                    history.start = history.start.or((sealed.epoch == 0).then_some(sealed));
                    history.seals.entry(sealed.seal).or_insert(Known { sealed, t: line.t, applied_at_s: Vec::new() });
                }
                (Entry::Offered(offered), Some(peer)) => {
                    history.offers.entry(&offered.id).or_insert((peer, offered));
                }
                _ => {}
            }
        }
        for line in lines {
            if let Entry::Applied { seal, .. } = &line.entry {
                history.seals.entry(*seal).and_modify(|known| known.applied_at_s.push(line.t));
            }
        }
        history
    }

    /// The epoch-0 line.
    pub fn start(&self) -> Option<&'a Sealed> {
        self.start
    }

    /// The seal with this hash.
    pub fn seal(&self, seal: Digest) -> Option<&Known<'a>> {
        self.seals.get(&seal)
    }

    /// Every `sealed` line, in the record's order.
    pub fn seals(&self) -> impl Iterator<Item = &'a Sealed> + use<'a> {
        self.lines
            .iter()
            .filter_map(|line| if let Entry::Sealed(sealed) = &line.entry { Some(&**sealed) } else { None })
    }

    /// When the first epoch closed, on any history.
    pub fn first_close_s(&self) -> Option<f64> {
        self.seals.values().filter_map(Known::closed_at_s).reduce(f64::min)
    }

    /// The contribution with this id, and who offered it.
    pub fn offer(&self, id: &str) -> Option<(&'a Name, &'a Offered)> {
        self.offers.get(id).copied()
    }

    /// A seal, its parent, and so on back to the start. It stops where epochs do not fall, so a broken record cannot
    /// send it in circles.
    pub fn ancestry(&self, seal: Digest) -> impl Iterator<Item = &Known<'a>> {
        iter::successors(self.seal(seal), |child| {
            self.seal(child.sealed.parent?).filter(|parent| parent.sealed.epoch < child.sealed.epoch)
        })
    }

    /// The history that the swarm ends on, oldest seal first: of those that peers are on at the end, the one with the
    /// most closed epochs, and among equals the one with the most peers.
    pub fn last(&self) -> Vec<&Known<'a>> {
        let mut last_seals: HashMap<&Name, (Digest, bool)> = HashMap::new();
        for line in self.lines {
            let Some(peer) = &line.peer else { continue };
            match line.entry {
                Entry::Applied { seal, .. } | Entry::CaughtUp { seal, .. } => {
                    last_seals.entry(peer).or_insert((seal, true)).0 = seal;
                }
                Entry::Online | Entry::Offline { .. } => {
                    let stays = matches!(line.entry, Entry::Online | Entry::Offline { how: Exit::End });
                    last_seals.entry(peer).and_modify(|(_, is_online)| *is_online = stays);
                }
                _ => {}
            }
        }
        let mut online_on: BTreeMap<Digest, usize> = BTreeMap::new();
        for (seal, is_online) in last_seals.into_values() {
            *online_on.entry(seal).or_default() += usize::from(is_online);
        }
        // A peer that has left still shows how far its history went, if those who stay are on that history too.
        let rank = |(seal, _): &(&Digest, &usize)| {
            let online: usize = self.ancestry(**seal).filter_map(|known| online_on.get(&known.sealed.seal)).sum();
            (self.closed(**seal), online)
        };
        let Some((best, _)) = online_on.iter().max_by_key(|tip| (*tip.1 > 0, rank(tip))) else { return Vec::new() };
        let extends_best = |seal: &Digest| self.ancestry(*seal).any(|known| known.sealed.seal == *best);
        let tip = online_on.iter().filter(|(seal, _)| extends_best(seal)).max_by_key(rank).map_or(best, |tip| tip.0);
        let mut history: Vec<_> = self.ancestry(*tip).collect();
        history.reverse();
        history
    }

    /// How many updates lead to a seal.
    pub fn closed(&self, seal: Digest) -> usize {
        self.ancestry(seal).filter(|known| known.sealed.is_step()).count()
    }
}
