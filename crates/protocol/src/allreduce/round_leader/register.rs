//! Who is present in a round, as the groups' proposers report it: the makings of the next roster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::runtime::context::Context;
use crate::types::hubs::Links;
use crate::types::ids::{PeerId, PeerKey, Seat};
use crate::types::roster::PeerInfo;
use crate::types::time::{Time, ms};

/// A group's roll outlives its proposer by long enough for the members to find the next. The next roll may also be
/// held up behind its chunks.
const ROLL_LIFE: Duration = ms(7000);

#[derive(Default)]
pub(crate) struct Register {
    /// Each proposer's last roll: peer infos, each with whether that peer is seated.
    rolls: BTreeMap<PeerId, (Time, Vec<(PeerInfo, bool)>)>,
    mentions: Mentions,
    /// Those that came with each proposer's last roll.
    links: BTreeMap<PeerId, Links>,
}

/// How many lines of the rolls name each key.
#[derive(Default)]
struct Mentions(BTreeMap<PeerKey, u32>);

impl Mentions {
    fn add(&mut self, info: &PeerInfo) {
        *self.0.entry(info.contact.id.key).or_default() += 1;
    }

    fn remove(&mut self, info: &PeerInfo) {
        match self.0.get_mut(&info.contact.id.key) {
            Some(lines @ 2..) => *lines -= 1,
            _ => _ = self.0.remove(&info.contact.id.key),
        }
    }
}

impl Register {
    pub fn enter(&mut self, now: Time, proposer: PeerId, roll: Vec<(PeerInfo, bool)>) {
        roll.iter().for_each(|(info, _)| self.mentions.add(info));
        let (_, old) = self.rolls.insert(proposer, (now, roll)).unwrap_or_default();
        old.iter().for_each(|(info, _)| self.mentions.remove(info));
    }

    /// Takes the [links](crate::wire::message::GroupTally::links) that came with the roll just entered.
    pub fn link(&mut self, proposer: PeerId, links: Vec<Vec<Seat>>) {
        let peers = self.rolls[&proposer].1.iter().map(|(info, _)| info.contact.id);
        self.links.insert(proposer, peers.zip(links).filter(|(_, links)| !links.is_empty()).collect());
    }

    pub fn links(&self) -> Links {
        self.links.values().flat_map(Links::clone).collect()
    }

    /// Removes a peer that is known to be gone.
    pub fn strike(&mut self, peer: PeerId) {
        if let Some((_, roll)) = self.rolls.get_mut(&peer) {
            roll.extract_if(.., |(info, _)| info.contact.id == peer).for_each(|(info, _)| self.mentions.remove(&info));
        }
    }

    pub fn expire(&mut self, cx: &Context) {
        let expired =
            self.rolls.extract_if(.., |&proposer, (at, _)| cx.since(*at) >= ROLL_LIFE + cx.head_of_line(proposer));
        expired.flat_map(|(_, (_, roll))| roll).for_each(|(info, _)| self.mentions.remove(&info));
        self.links.retain(|proposer, _| self.rolls.contains_key(proposer));
    }

    fn lines(&self) -> impl Iterator<Item = &(PeerInfo, bool)> {
        self.rolls.values().flat_map(|(_, roll)| roll)
    }

    /// The peer infos of each roll, the newest roll last.
    pub fn rolls(&self) -> impl Iterator<Item = impl Iterator<Item = &PeerInfo> + Clone> {
        let mut rolls: Vec<_> = self.rolls.values().collect();
        rolls.sort_by_key(|(at, _)| *at);
        rolls.into_iter().map(|(_, roll)| roll.iter().map(|(info, _)| info))
    }

    /// Everyone present, in no order. A peer that has moved between proposers may be there twice.
    pub fn present(&self) -> impl Iterator<Item = &PeerInfo> {
        self.lines().map(|(info, _)| info)
    }

    pub fn has(&self, peer: PeerId) -> bool {
        self.mentions.0.contains_key(&peer.key)
    }

    /// Those who are on the roll of one who no longer `proposes`, and on no other.
    pub fn orphans(&self, proposes: impl Fn(PeerId) -> bool) -> impl Iterator<Item = PeerId> {
        let left = self.rolls.iter().filter(move |(proposer, _)| !proposes(**proposer)).flat_map(|(_, (_, roll))| roll);
        left.map(|(info, _)| info.contact.id).filter(|peer| self.mentions.0.get(&peer.key) == Some(&1))
    }

    /// How many peers are present, each counted once.
    pub fn peers(&self) -> usize {
        self.mentions.0.len()
    }

    /// The lines of all rolls. For a while after a group changes its proposer, its members have two each.
    pub fn heads(&self) -> usize {
        self.rolls.values().map(|(_, roll)| roll.len()).sum()
    }

    /// A stranger counts once, in however many groups it has machines.
    pub fn guests(&self) -> usize {
        let mut strangers = BTreeSet::new();
        let guests = self.lines().filter(|(_, seated)| !seated);
        guests.filter(|(info, _)| info.stranger.is_none_or(|it| strangers.insert(it.invitation))).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{context, info, peer};

    #[test]
    fn a_peer_on_the_rolls_of_an_old_and_a_new_proposer_is_counted_once() {
        let roll = |indices: std::ops::Range<u32>| indices.map(|index| (info(index, true, 1), true)).collect();
        let (mut register, mut cx) = (Register::default(), context(peer(0)));
        register.enter(cx.now, peer(0), roll(0..10));
        cx.now = cx.now + ROLL_LIFE;
        register.enter(cx.now, peer(1), roll(1..6));
        register.enter(cx.now, peer(1), roll(1..8));
        assert_eq!(register.peers(), 10);
        register.strike(peer(0));
        assert_eq!(register.peers(), 9);
        register.expire(&cx);
        assert_eq!(register.peers(), 7);
    }
}
