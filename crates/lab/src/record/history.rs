//! An index of a record's seals and contributions: the tree of all histories, and the one that the swarm ends on.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::iter;
use std::ops::RangeInclusive;

use super::{Anchored, Digest, Entry, Exit, Line, Name, Offered, Sealed, Warranted};

/// A seal, and what the record says of it.
#[derive(Debug)]
pub struct Known<'a> {
    /// Its line.
    pub sealed: &'a Sealed,
    /// When it was made.
    pub t: f64,
    /// When each peer that applied it did so, in order.
    pub applied_at_s: Vec<f64>,
    /// How many updates lead to it.
    closed: usize,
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
    /// The first seal with each epoch and state.
    checkpoints: HashMap<(u64, Digest), Digest>,
    /// In order, each with its time.
    anchors: Vec<(f64, &'a Anchored)>,
    /// The anchors that the organiser signed.
    orders: Vec<(f64, &'a Anchored)>,
    warrants: Vec<(f64, &'a Warranted)>,
    /// The peer that began with the charter's vote file.
    founder: Option<&'a Name>,
}

impl<'a> History<'a> {
    /// Indexes a merged record.
    pub fn of(lines: &'a [Line]) -> Self {
        let (seals, offers, checkpoints, anchors, orders, warrants) = Default::default();
        let mut history =
            Self { lines, seals, offers, start: None, checkpoints, anchors, orders, warrants, founder: None };
        for line in lines {
            match (&line.entry, &line.peer) {
                (Entry::Sealed(sealed), _) => {
                    history.start = history.start.or((sealed.epoch == 0).then_some(sealed));
                    let known = Known { sealed, t: line.t, applied_at_s: Vec::new(), closed: 0 };
                    history.seals.entry(sealed.seal).or_insert(known);
                    if let Some(state) = sealed.resulting_state() {
                        history.checkpoints.entry((sealed.epoch, state)).or_insert(sealed.seal);
                    }
                }
                (Entry::Anchored(anchor), leader) => {
                    history.anchors.push((line.t, anchor));
                    history.orders.extend(leader.is_none().then_some((line.t, &**anchor)));
                }
                (Entry::Warranted(warrant), _) => history.warrants.push((line.t, warrant)),
                (Entry::VoteFile { id: 0 }, Some(peer)) => history.founder = history.founder.or(Some(peer)),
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
        let mut by_epoch: Vec<_> = history.seals.values().map(|known| known.sealed).collect();
        by_epoch.sort_by_key(|sealed| sealed.epoch);
        for sealed in by_epoch {
            let before = history.ancestry(sealed.seal).nth(1).map_or(0, |parent| parent.closed);
            history.seals.entry(sealed.seal).and_modify(|known| known.closed = before + usize::from(sealed.is_step()));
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

    /// Whether a seal has this ancestor, or is it. Two seals with one epoch and one state stand for each other.
    pub fn descends(&self, seal: Digest, ancestor: Digest) -> bool {
        let Some(ancestor) = self.seal(ancestor).map(|known| known.sealed) else { return false };
        let found = self.ancestry(seal).map(|known| known.sealed).find(|sealed| sealed.epoch <= ancestor.epoch);
        found.is_some_and(|it| it.epoch == ancestor.epoch && it.resulting_state() == ancestor.resulting_state())
    }

    /// The seal that names a checkpoint.
    pub fn checkpoint(&self, epoch: u64, state: Digest) -> Option<Digest> {
        self.checkpoints.get(&(epoch, state)).copied()
    }

    /// The anchors that were made between two times, each with its time.
    pub fn anchors(&self, during_s: RangeInclusive<f64>) -> &[(f64, &'a Anchored)] {
        let from = self.anchors.partition_point(|(t, _)| t < during_s.start());
        &self.anchors[from..self.anchors.partition_point(|(t, _)| t <= during_s.end()).max(from)]
    }

    /// The organiser's orders up to a time, each with its own.
    pub fn orders(&self, until_s: f64) -> impl Iterator<Item = (f64, &'a Anchored)> {
        self.orders.iter().copied().take_while(move |(t, _)| *t <= until_s)
    }

    /// The last of those that is a rollback, unless a forced recovery has since gone on from a state that it undid.
    pub fn rollback(&self, until_s: f64) -> Option<(f64, &'a Anchored)> {
        let rollback = self.orders(until_s).filter(|(_, order)| order.rollback == order.era).last()?;
        let mut later = self.orders(until_s).filter(|(_, order)| order.era > rollback.1.era);
        (!later.any(|(_, order)| self.undoes(rollback, order.floor))).then_some(rollback)
    }

    /// The organiser's warrants up to a time, each with its own.
    pub fn warrants(&self, until_s: f64) -> impl Iterator<Item = (f64, &'a Warranted)> {
        self.warrants.iter().copied().take_while(move |(t, _)| *t <= until_s)
    }

    /// The peer whose first key is the steward's, if the run has one.
    pub fn steward(&self) -> Option<&'a Name> {
        self.founder.filter(|_| self.start.is_some_and(|start| start.has_steward))
    }

    /// Whether a rollback has by this time undone a seal, or one that it descends from.
    pub fn is_undone(&self, seal: Digest, until_s: f64) -> bool {
        self.rollback(until_s).is_some_and(|rollback| self.undoes(rollback, seal))
    }

    fn undoes(&self, (at_s, rollback): (f64, &Anchored), seal: Digest) -> bool {
        let base = self.ancestry(seal).find(|known| known.t <= at_s);
        base.is_some_and(|base| !self.descends(rollback.floor, base.sealed.seal))
    }

    /// The history that the swarm ends on, oldest seal first. Of those that peers are on at the end, one that has the
    /// newest anchor's floor comes first, then the one with the most closed epochs, then the one with the most peers.
    pub fn last(&self) -> Vec<&Known<'a>> {
        let mut last_seals: HashMap<&Name, (Digest, bool)> = HashMap::new();
        // One that waits is on no history, whatever it told before.
        let mut waiting = HashSet::new();
        for line in self.lines {
            let Some(peer) = &line.peer else { continue };
            match line.entry {
                Entry::Applied { seal, .. } | Entry::CaughtUp { seal, .. } => {
                    last_seals.entry(peer).or_insert((seal, true)).0 = seal;
                    waiting.remove(peer);
                }
                Entry::Waiting { wait: Some(wait) } if wait.may_excuse() => _ = waiting.insert(peer),
                Entry::Online | Entry::Offline { .. } => {
                    let stays = matches!(line.entry, Entry::Online | Entry::Offline { how: Exit::End });
                    last_seals.entry(peer).and_modify(|(_, is_online)| *is_online = stays);
                }
                _ => {}
            }
        }
        let mut online_on: BTreeMap<Digest, usize> = BTreeMap::new();
        for (peer, (seal, is_online)) in last_seals {
            *online_on.entry(seal).or_default() += usize::from(is_online && !waiting.contains(peer));
        }
        let floor = self.anchors.iter().max_by_key(|(_, it)| (it.era, it.number)).map(|(_, newest)| newest.floor);
        // A peer that has left still shows how far its history went, if those who stay are on that history too.
        let rank = |(seal, _): &(&Digest, &usize)| {
            let online: usize = self.ancestry(**seal).filter_map(|known| online_on.get(&known.sealed.seal)).sum();
            let has_floor = floor.is_none_or(|floor| self.descends(**seal, floor) || self.descends(floor, **seal));
            (has_floor && !self.is_undone(**seal, f64::MAX), self.closed(**seal), online)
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
        self.seal(seal).map_or(0, |known| known.closed)
    }
}
