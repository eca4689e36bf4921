//! The partitions in force, and who can send to whom through them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// Every partition in force. They overlap freely: a packet passes only if each of them lets it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partitions {
    cuts: Vec<Partition>,
    /// Peers, each with a firing and a pair of that firing's. Two who share both cannot reach each other.
    severed: BTreeSet<(usize, u32, u32)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Partition {
    id: u32,
    one_way: bool,
    /// Each member and its island, sorted by member. Never empty.
    members: Vec<(usize, u32)>,
}

impl Partition {
    fn place(&self, peer: usize) -> Result<usize, usize> {
        self.members.binary_search_by_key(&peer, |(member, _)| *member)
    }

    fn island(&self, peer: usize) -> Option<u32> {
        self.place(peer).ok().map(|place| self.members[place].1)
    }
}

impl Partitions {
    /// Whether what `from` sends reaches `to` now.
    pub fn can_send(&self, from: usize, to: usize) -> bool {
        let mut pairs = self.severed.range((from, 0, 0)..(from + 1, 0, 0));
        if pairs.any(|&(_, id, pair)| from != to && self.severed.contains(&(to, id, pair))) {
            return false;
        }
        self.cuts.iter().all(|partition| {
            let sender = partition.island(from);
            sender == partition.island(to) || (partition.one_way && sender.is_none())
        })
    }

    /// For each partition that a peer is in: its id, the peer's island, and whether it is one-way.
    pub fn places(&self, peer: usize) -> impl Iterator<Item = (u32, u32, bool)> {
        self.cuts.iter().filter_map(move |partition| Some((partition.id, partition.island(peer)?, partition.one_way)))
    }

    /// Whether the network is whole.
    pub fn is_empty(&self) -> bool {
        self.cuts.is_empty() && self.severed.is_empty()
    }

    /// Makes a peer one of a pair that cannot reach each other.
    pub fn sever(&mut self, peer: usize, id: u32, pair: u32) {
        self.severed.insert((peer, id, pair));
    }

    /// Undoes that.
    pub fn mend(&mut self, peer: usize, id: u32) {
        self.severed.retain(|&(member, its_id, _)| (member, its_id) != (peer, id));
    }

    /// Puts a peer on an island of the partition `id`, which begins with its first member.
    pub fn cut(&mut self, peer: usize, id: u32, island: u32, one_way: bool) {
        let index = self.cuts.iter().position(|partition| partition.id == id).unwrap_or_else(|| {
            self.cuts.push(Partition { id, one_way, members: Vec::new() });
            self.cuts.len() - 1
        });
        let partition = &mut self.cuts[index];
        match partition.place(peer) {
            Ok(place) => partition.members[place].1 = island,
            Err(place) => partition.members.insert(place, (peer, island)),
        }
    }

    /// Takes a peer out of the partition `id`, which ends with its last member.
    pub fn heal(&mut self, peer: usize, id: u32) {
        self.cuts.retain_mut(|partition| {
            if let (true, Ok(place)) = (partition.id == id, partition.place(peer)) {
                partition.members.remove(place);
            }
            !partition.members.is_empty()
        });
    }
}
