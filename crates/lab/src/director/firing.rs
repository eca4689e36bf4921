//! One occurrence of an event, from the moment when it is due until it has found its victims.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use rand::seq::SliceRandom;

use super::cast::{Cast, Member, Return};
use crate::scenario::{Activity, Deed, Event, Pick, Scenario};

/// A drawn victim that lets this many epochs go by without doing what `during` asks gives way to any peer that does.
const PATIENCE_EPOCHS: u32 = 2;

pub(super) struct Firing {
    /// Unique in the run. It names the partition, or the burden, that this firing brings.
    pub id: u32,
    /// Its event's place in the scenario.
    pub event_index: usize,
    pub event: Event,
    pub victims: BTreeSet<usize>,
    pub epochs_waited: u32,
    class: Option<usize>,
    /// Every enrolled peer, shuffled. Victims are the first of them that fit, so that a peer more or less online
    /// changes at most one victim.
    order: Vec<usize>,
    /// The victims whose `during` is awaited. `None` if any peer that fits will do.
    awaited: Option<BTreeSet<usize>>,
}

impl Firing {
    pub fn new(scenario: &Scenario, cast: &Cast, id: u32, event_index: usize, occurrence: u32) -> Self {
        let mut event = scenario.events[event_index].clone();
        let class = scenario.classes.iter().position(|class| Some(&class.name) == event.class.as_ref());
        let mut order: Vec<usize> = (0..cast.members.len()).collect();
        order.shuffle(&mut scenario.stream("victims", (event_index as u64) << 32 | u64::from(occurrence)));
        let share = event.share.take();
        let mut firing =
            Self { id, event_index, event, victims: BTreeSet::new(), epochs_waited: 0, class, order, awaited: None };
        if let Some(share) = share {
            let pool = cast.members.iter().filter(|member| firing.fits(cast, member)).count();
            firing.event.count = Some(((share * pool as f64).round() as usize).max(1));
        }
        firing
    }

    fn wanted(&self) -> usize {
        self.event.count.unwrap_or(1) - self.victims.len()
    }

    /// One that needs no particular moment makes do with the victims that there are. Others wait for their count.
    pub fn is_done(&self) -> bool {
        let needs_moment = self.event.during.is_some() || matches!(self.event.pick, Pick::Decider | Pick::Holder);
        self.wanted() == 0 || (!needs_moment && !self.victims.is_empty())
    }

    /// Goes through all peers, and gives the ones to strike now.
    pub fn draw(&mut self, cast: &Cast) -> Vec<usize> {
        let mut fitting: Vec<usize> =
            self.order.iter().copied().filter(|peer| self.fits(cast, &cast.members[*peer])).collect();
        if self.event.pick == Pick::Busiest {
            fitting.sort_by_key(|peer| Reverse(cast.members[*peer].sent_lately_bytes(cast.now)));
        } else if self.event.deed == Deed::Join {
            fitting.sort_by_key(|peer| cast.members[*peer].returns() == Some(Return::LastResort));
        }
        self.awaited = self.draws_before_waiting().then(|| fitting.iter().copied().take(self.wanted()).collect());
        fitting.into_iter().filter(|peer| self.is_ripe(cast, *peer)).take(self.wanted()).collect()
    }

    /// Whether to strike this peer now.
    pub fn is_ripe(&self, cast: &Cast, peer: usize) -> bool {
        let member = &cast.members[peer];
        self.fits(cast, member)
            && self.event.during.is_none_or(|activity| member.doing.contains(&activity))
            && self.awaited.as_ref().is_none_or(|awaited| awaited.contains(&peer))
    }

    /// Whether this peer's coming or going calls for a new draw.
    pub fn is_upset_by(&self, cast: &Cast, peer: usize) -> bool {
        let fits = self.fits(cast, &cast.members[peer]);
        match &self.awaited {
            Some(awaited) if awaited.contains(&peer) => !fits && !self.victims.contains(&peer),
            Some(awaited) => fits && awaited.len() < self.event.count.unwrap_or(1),
            None => self.is_ripe(cast, peer),
        }
    }

    /// Taking whoever begins first would always hit the fastest peers, so where every peer does the activity in every
    /// epoch, the victims are drawn first. Where few ever do it, that would wait for nothing.
    fn draws_before_waiting(&self) -> bool {
        use Activity::{Applying, Averaging, Contributing, Matching};
        let draws_first = match self.event.pick {
            Pick::Random => matches!(self.event.during, Some(Matching | Averaging | Contributing | Applying)),
            Pick::Busiest => self.event.during.is_some(),
            Pick::Decider | Pick::Holder | Pick::Bootstrap => false,
        };
        draws_first && self.epochs_waited < PATIENCE_EPOCHS
    }

    fn fits(&self, cast: &Cast, member: &Member) -> bool {
        let is_available = match self.event.deed {
            Deed::Join => member.returns().is_some_and(|returns| returns != Return::OnUndo),
            Deed::Attack => member.is_online() && !member.is_hostile(),
            _ => member.is_online(),
        };
        let is_picked = match self.event.pick {
            Pick::Random | Pick::Busiest => true,
            Pick::Decider => member.is_decider,
            Pick::Holder => cast.newest_saved.is_some_and(|(_, state)| member.checkpoints.contains(&state)),
            Pick::Bootstrap => member.enrolled.bootstrap,
        };
        is_available
            && is_picked
            && self.class.is_none_or(|class| class == member.enrolled.class)
            && !self.victims.contains(&member.enrolled.index)
    }
}
