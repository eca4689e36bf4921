//! Who is present in a round, as the groups' proposers report it: the makings of the next roster, and the evidence
//! that a checkpoint is saved.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::branch::{Checkpoint, HOLDERS_TO_SAVE};
use crate::context::Context;
use crate::ids::{PeerId, PeerKey};
use crate::roster::Card;
use crate::time::{Time, ms};

/// A group's roll outlives its proposer by long enough for the members to find the next.
const ROLL_LIFE: Duration = ms(7000);
/// Only a roll this fresh is evidence of who holds a checkpoint.
const EVIDENCE_LIFE: Duration = ms(1200);

#[derive(Default)]
pub(in crate::round) struct Register {
    /// Each proposer's last roll: cards, each with whether that peer is seated.
    rolls: BTreeMap<PeerId, (Time, Vec<(Card, bool)>)>,
}

impl Register {
    pub fn enter(&mut self, now: Time, proposer: PeerId, roll: Vec<(Card, bool)>) {
        self.rolls.insert(proposer, (now, roll));
    }

    /// Removes a peer that is known to be gone.
    pub fn strike(&mut self, peer: PeerId) {
        if let Some((_, roll)) = self.rolls.get_mut(&peer) {
            roll.retain(|(card, _)| card.contact.id != peer);
        }
    }

    pub fn expire(&mut self, cx: &Context) {
        self.rolls.retain(|_, (at, _)| cx.since(*at) < ROLL_LIFE);
    }

    fn lines(&self) -> impl Iterator<Item = &(Card, bool)> {
        self.rolls.values().flat_map(|(_, roll)| roll)
    }

    /// Everyone present. A peer that has moved between proposers may be there twice, the newer card last.
    pub fn cards(&self) -> impl Iterator<Item = Card> {
        let mut rolls: Vec<_> = self.rolls.values().collect();
        rolls.sort_by_key(|(at, _)| *at);
        rolls.into_iter().flat_map(|(_, roll)| roll).map(|(card, _)| card.clone())
    }

    pub fn heads(&self) -> usize {
        self.rolls.values().map(|(_, roll)| roll.len()).sum()
    }

    pub fn guests(&self) -> usize {
        self.lines().filter(|(_, seated)| !seated).count()
    }

    /// The newest checkpoint that enough distinct seated peers hold right now, and who they are.
    pub fn saved(&self, cx: &Context) -> Option<(Checkpoint, Vec<PeerKey>)> {
        let fresh = self.rolls.values().filter(|(at, _)| cx.now - *at < EVIDENCE_LIFE).flat_map(|(_, roll)| roll);
        let mut holders = BTreeMap::<Checkpoint, BTreeSet<PeerKey>>::new();
        for (card, _) in fresh.filter(|(_, seated)| *seated) {
            card.checkpoints.iter().for_each(|&held| _ = holders.entry(held).or_default().insert(card.contact.id.key));
        }
        let (checkpoint, holders) = holders.into_iter().rfind(|(_, holders)| holders.len() >= HOLDERS_TO_SAVE)?;
        Some((checkpoint, holders.into_iter().collect()))
    }
}
