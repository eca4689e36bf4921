//! Follows which awake peers have some way of finding each other, for the check that they converge (promise 4).
//!
//! This is what physics allows, whatever the protocol makes of it. A peer can dial the invitation's addresses and any
//! that it was told. Peers that can reach each other tell each other all that they know, and only an empty or old disk
//! makes them forget. That takes no time, except that a newcomer, whose address nobody knows, must first be heard and answered, word
//! of a move must first arrive, a peer that cannot be dialled must first notice that another has moved, and nothing crosses
//! a healed cut sooner than the run's shortest path allows. So peers are in different circles only if nobody could have told
//! them the way to one another. With a rendezvous, all who are in no partition can find any of them who can be dialled.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::rc::Rc;

use crate::record::{Entry, Line, Name};
use crate::scenario::Deed;

/// A peer, and how often it had moved.
type Address<'a> = (&'a Name, u32);

/// A peer that moves knows it at once, and can dial others to tell them. Those that it cannot dial are left with a
/// silent connection, and ask around only after this long.
const NOTICE_MOVE_S: f64 = 3.0;

#[derive(Default)]
struct Peer<'a> {
    is_online: bool,
    has_started: bool,
    latency_s: f64,
    /// The partitions that it is in, and its island in each. Peers for whom these are equal can talk both ways.
    side: Vec<(u32, u32)>,
    moves: u32,
    is_undialable: bool,
    /// Whether the invitation does not lead to it.
    is_unlisted: bool,
    /// Every address that it could have been told. A circle shares one set, or two just after a move.
    told: Rc<BTreeSet<Address<'a>>>,
    /// What that has been, and since when.
    told_before: Vec<(f64, Rc<BTreeSet<Address<'a>>>)>,
}

impl<'a> Peer<'a> {
    fn tell(&mut self, t: f64, told: Rc<BTreeSet<Address<'a>>>) {
        if self.told_before.last().is_none_or(|(_, last)| last.len() != told.len() || !self.is_online) {
            self.told_before.push((t, told.clone()));
        }
        self.told = told;
    }
}

/// Word of a move, on its way to those whose addresses the mover had. It arrives even if the mover then stops.
struct Word<'a> {
    arrives_at_s: f64,
    address: Address<'a>,
    to: Rc<BTreeSet<Address<'a>>>,
    side: Vec<(u32, u32)>,
}

/// Awake peers that can find each other.
pub(super) struct Circle<'a> {
    pub members: Vec<&'a Name>,
    /// Whether the invitation leads to one of them.
    pub is_listed: bool,
}

#[derive(Default)]
pub(super) struct Circles<'a> {
    peers: BTreeMap<&'a Name, Peer<'a>>,
    /// When there was a change that `circles` does not show yet.
    changed_at_s: Option<f64>,
    circles: Vec<Circle<'a>>,
    /// Moves that are yet to be noticed, and when they will be.
    moves: VecDeque<(f64, &'a Name)>,
    words: Vec<Word<'a>>,
    /// Cuts that have healed, and when the first word can have crossed.
    healings: VecDeque<(f64, &'a Name, u32)>,
    /// Newcomers that no answer could have reached yet, and when their first word could have arrived anywhere.
    unanswered: BTreeMap<&'a Name, f64>,
    /// When a newcomer's first word will have arrived, been passed on, or been answered.
    arrivals_s: Vec<f64>,
    /// Of any link in the whole run.
    least_latency_s: f64,
    has_rendezvous: bool,
}

impl<'a> Circles<'a> {
    pub fn new(lines: &[Line]) -> Self {
        let latency_s = |line: &Line| match line.entry {
            Entry::Link { latency_ms, .. } => Some(latency_ms / 1e3),
            _ => None,
        };
        let has_rendezvous = lines.iter().any(|line| matches!(&line.entry, Entry::Sealed(it) if it.has_rendezvous));
        Self {
            has_rendezvous,
            least_latency_s: lines.iter().filter_map(latency_s).reduce(f64::min).unwrap_or(0.0),
            ..Self::default()
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Circle<'a>> {
        self.circles.iter()
    }

    /// Whether no partition lies between two peers.
    pub fn are_on_one_side(&self, one: &Name, other: &Name) -> bool {
        self.peers[one].side == self.peers[other].side
    }

    /// Takes in a line. Changes that are made at one instant take effect together, once time has moved on.
    pub fn follow(&mut self, line: &'a Line) {
        self.advance_to(line.t);
        let Some(name) = &line.peer else { return };
        if matches!(line.entry, Entry::Offline { .. }) {
            self.answer_those_heard(name, line.t);
        }
        let peer = self.peers.entry(name).or_default();
        match line.entry {
            Entry::Online => {
                if !peer.has_started && peer.is_unlisted {
                    let flight_s = peer.latency_s + self.least_latency_s;
                    let heard_at_s = line.t + flight_s;
                    self.unanswered.insert(name, heard_at_s);
                    self.arrivals_s.extend([
                        heard_at_s,
                        heard_at_s + 2.0 * self.least_latency_s,
                        heard_at_s + flight_s,
                    ]);
                }
                (peer.is_online, peer.has_started) = (true, true);
            }
            Entry::Offline { how } if how.clears_disk() => {
                peer.is_online = false;
                peer.tell(line.t, Rc::default());
            }
            Entry::Restored { age_s } => {
                let then = peer.told_before.iter().rfind(|(since_s, _)| *since_s < line.t - age_s);
                peer.tell(line.t, then.map(|(_, told)| told.clone()).unwrap_or_default());
            }
            Entry::Offline { .. } => peer.is_online = false,
            Entry::Cut { partition, island, .. } => {
                // Too soon for anything to have crossed.
                if let Some(at) = self.healings.iter().position(|&(_, who, which)| (who, which) == (name, partition)) {
                    self.healings.remove(at);
                    peer.side.retain(|(other, _)| *other != partition);
                }
                peer.side.push((partition, island));
                peer.side.sort_unstable();
            }
            Entry::Healed { partition } => {
                return self.healings.push_back((line.t + 2.0 * self.least_latency_s, name, partition));
            }
            Entry::Link { latency_ms, reachable, bootstrap, .. } => {
                (peer.latency_s, peer.is_undialable, peer.is_unlisted) = (latency_ms / 1e3, !reachable, !bootstrap);
            }
            Entry::Disturbed { deed: Deed::Readdress, .. } => {
                peer.moves += 1;
                self.moves.push_back((line.t + NOTICE_MOVE_S, name));
                if peer.is_online && !peer.is_undialable {
                    let arrives_at_s = line.t + peer.latency_s + self.least_latency_s;
                    let (to, side) = (peer.told.clone(), peer.side.clone());
                    self.words.push(Word { arrives_at_s, address: (name, peer.moves), to, side });
                }
            }
            _ => return,
        }
        self.changed_at_s = Some(line.t);
    }

    /// What a peer has sent arrives even if it then stops, so whoever could have been heard before `t` has an answer.
    fn answer_those_heard(&mut self, stopping: &Name, t: f64) {
        if self.unanswered.extract_if(.., |name, heard_at_s| *name != stopping && *heard_at_s < t).count() > 0 {
            self.changed_at_s = Some(f64::MIN);
            self.advance_to(t);
        }
    }

    pub fn advance_to(&mut self, t: f64) {
        while let Some((at_s, name, partition)) = self.healings.pop_front_if(|(at_s, ..)| *at_s < t) {
            self.peers.entry(name).or_default().side.retain(|(other, _)| *other != partition);
            self.changed_at_s.get_or_insert(at_s);
        }
        while let Some((at_s, _)) = self.moves.pop_front_if(|(at_s, _)| *at_s < t) {
            self.changed_at_s.get_or_insert(at_s);
        }
        for at_s in self.arrivals_s.extract_if(.., |at_s| *at_s < t) {
            self.changed_at_s.get_or_insert(at_s);
        }
        for word in self.words.extract_if(.., |word| word.arrives_at_s < t) {
            for (name, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.is_online && peer.side == word.side) {
                if !peer.is_undialable && word.to.contains(&(*name, peer.moves)) {
                    Rc::make_mut(&mut peer.told).insert(word.address);
                }
            }
            self.changed_at_s.get_or_insert(word.arrives_at_s);
        }
        if self.changed_at_s.take_if(|at_s| *at_s < t).is_none() {
            return;
        }
        // One round trip. Our handshake takes longer, but another transport's need not.
        self.unanswered
            .retain(|name, heard_at_s| *heard_at_s + (self.peers[name].latency_s + self.least_latency_s) >= t);
        self.hear_newcomers(t - 2.0 * self.least_latency_s);
        let mut sides: BTreeMap<&[_], Vec<&'a Name>> = BTreeMap::new();
        for (name, peer) in
            self.peers.iter().filter(|(name, peer)| peer.is_online && !self.unanswered.contains_key(*name))
        {
            sides.entry(&peer.side).or_default().push(name);
        }
        self.circles = sides.into_values().flat_map(|side| self.split(side)).collect();
        for Circle { members, .. } in &self.circles {
            let mut told: BTreeSet<_> = members.iter().filter_map(|name| self.address(name)).collect();
            self.words.iter().for_each(|word| _ = told.remove(&word.address));
            let (sets, mut added) = (members.iter().map(|name| &self.peers[name].told), HashSet::new());
            sets.filter(|set| added.insert(Rc::as_ptr(set))).for_each(|set| told.extend(set.iter()));
            let told = Rc::new(told);
            let mut noticed = told.clone();
            for (_, mover) in &self.moves {
                Rc::make_mut(&mut noticed).remove(&(*mover, self.peers[mover].moves));
            }
            for name in members {
                let peer = self.peers.entry(name).or_default();
                peer.tell(t, if peer.is_undialable { noticed.clone() } else { told.clone() });
            }
        }
        // Too late to have been passed on.
        self.hear_newcomers(t);
    }

    /// Tells those that the invitation leads to where the newcomers are whose first word could have come before `t`.
    fn hear_newcomers(&mut self, t: f64) {
        let heard = self.unanswered.iter().filter(|(name, at_s)| **at_s < t && self.peers[*name].is_online);
        for address in heard.filter_map(|(name, _)| self.address(name)).collect::<Vec<_>>() {
            let side = self.peers[address.0].side.clone();
            for peer in self.peers.values_mut().filter(|peer| peer.is_online && !peer.is_unlisted && peer.side == side)
            {
                Rc::make_mut(&mut peer.told).insert(address);
            }
        }
    }

    fn address(&self, name: &'a Name) -> Option<Address<'a>> {
        let peer = &self.peers[name];
        (!peer.is_undialable).then_some((name, peer.moves))
    }

    /// The circles on one side of all partitions.
    fn split(&self, side: Vec<&'a Name>) -> Vec<Circle<'a>> {
        let live: BTreeSet<_> = side.iter().filter_map(|name| self.address(name)).collect();
        let is_listed = |peer: &Peer| !peer.is_unlisted || self.has_rendezvous && peer.side.is_empty();
        if live.iter().any(|(name, _)| is_listed(&self.peers[name])) {
            return vec![Circle { members: side, is_listed: true }];
        }
        // Each with the live addresses at which its members can meet.
        let mut circles: Vec<(BTreeSet<Address>, Vec<&Name>)> = Vec::new();
        for name in side {
            let (mut places, mut members) = (&*self.peers[name].told & &live, vec![name]);
            places.extend(self.address(name));
            let met: Vec<_> = circles.extract_if(.., |(theirs, _)| !theirs.is_disjoint(&places)).collect();
            for (mut their_places, mut their_members) in met {
                places.append(&mut their_places);
                members.append(&mut their_members);
            }
            circles.push((places, members));
        }
        circles.into_iter().map(|(_, members)| Circle { members, is_listed: false }).collect()
    }
}
