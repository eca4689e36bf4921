//! Plays the run's organiser, who can order a recovery or a rollback. It reaches the awake peers that are in no
//! partition, and knows only what they have.

use std::collections::VecDeque;

use serde::Serialize;
use swarmstep_protocol::{
    Anchor, AnchorBody, Event, FakeSigner, Message, Order, PeerId, Proof, Seal, Signer, Tier, Voters,
};

use super::halt::Cause;
use super::machine::{Machine, ORGANISER};
use super::world::World;
use crate::record::{Entry, Line};

/// Something that the organiser does.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub enum Intervention {
    /// Names new voters, and keeps the best history that is to be had.
    Recovery,
    /// Undoes everything after a checkpoint that is on some disk.
    Rollback {
        /// 0 is the floor, 1 the newest before it, and so on. With fewer, it is the oldest.
        back: usize,
    },
}

/// What the organiser has yet to do, and its last order.
pub struct Organiser {
    /// In order, each with its time on the scenario's clock.
    plan: VecDeque<(f64, Intervention)>,
    order: Option<Anchor>,
}

impl Organiser {
    pub fn new(plan: &[(f64, Intervention)]) -> Self {
        Self { plan: plan.iter().copied().collect(), order: None }
    }
}

impl World<'_> {
    /// Called once a second. The last order is sent again for as long as no peer within reach has it on its disk.
    pub fn play_organiser(&mut self, clock_s: f64) -> Result<(), Cause> {
        if let Some((_, intervention)) = self.organiser.plan.pop_front_if(|(at_s, _)| *at_s <= clock_s) {
            self.intervene(intervention);
        }
        let Some(order) = self.organiser.order.clone() else { return Ok(()) };
        let has_it = |machine: &Machine| {
            let newest = machine.disk.votes.as_ref().and_then(|file| file.newest());
            newest.is_some_and(|newest| newest.body.id >= order.body.id)
        };
        if self.within_reach().any(has_it) {
            return Ok(());
        }
        let is_alone = self.machines.len() == 1;
        let dialable = self.within_reach().filter(|machine| machine.enrolled.reachable || is_alone);
        for index in dialable.map(|machine| machine.enrolled.index).collect::<Vec<_>>() {
            let (from, message) = (PeerId { incarnation: 0, key: ORGANISER }, Message::order(order.clone()));
            let process = self.machines[index].process.as_mut().expect("it is awake");
            process.backlog.push_back(Event::Received { from, message, payload: None });
            self.settle(index)?;
        }
        Ok(())
    }

    /// Signs an order, unless no voter or no checkpoint for it is within reach.
    pub fn intervene(&mut self, intervention: Intervention) {
        let Some(body) = self.draw_up(intervention) else { return };
        let voters = body.voters.as_ref().expect("an order names voters");
        let entry = Entry::of_anchor(&body, &[], voters, |key| self.names[key].clone());
        self.write(Line { t: self.now.as_secs_f64(), entry, peer: None });
        let proof = Proof::Organiser(FakeSigner(ORGANISER).sign(&body.hash()));
        self.organiser.order = Some(Anchor { body: body.into(), proof });
    }

    fn within_reach(&self) -> impl Iterator<Item = &Machine> {
        let is_cut_off = |machine: &Machine| self.director.partitions().places(machine.enrolled.index).next().is_some();
        self.machines.iter().filter(move |machine| machine.is_awake() && !is_cut_off(machine))
    }

    fn draw_up(&self, intervention: Intervention) -> Option<AnchorBody> {
        let charter = &self.invitation.charter;
        let peers = || self.within_reach().filter_map(|machine| Some((machine, &machine.process.as_ref()?.peer)));
        let own = self.organiser.order.as_ref().map(|order| &*order.body);
        let newest = peers().map(|(_, peer)| peer.anchors().newest()).chain(own).max_by_key(|body| body.id)?;

        let mut able: Vec<_> = peers().filter(|(machine, _)| machine.disk.takes_files()).collect();
        able.sort_by_key(|(machine, _)| !machine.enrolled.reachable);
        let voters = Voters::new(able.iter().filter_map(|(_, peer)| peer.voter()));
        voters.list().first()?;

        let files = self.within_reach().flat_map(|machine| machine.disk.files.values());
        let sound = files.filter(|file| self.audit.taken(charter, file.seal.hash(), &file.state).is_ok());
        let stored: Vec<Seal> = sound.map(|file| file.seal.clone()).collect();
        let (floor, head) = match intervention {
            Intervention::Recovery => {
                let held = peers().filter_map(|(_, peer)| peer.snapshot().held);
                let states = stored
                    .into_iter()
                    .chain(held)
                    .filter(|seal| seal.eras.rollback == newest.rollback || seal.hash() == newest.floor.rank.seal);
                let best = states.max_by_key(|seal| newest.merit(seal)).unwrap_or_else(|| Seal::genesis(charter));
                let floor = if newest.tier(&best) == Tier::BelowFloor { best.checkpoint() } else { newest.floor };
                (floor, Some(best.rank()))
            }
            Intervention::Rollback { back } => {
                let floors = [newest.floor.rank.seal].into_iter().chain(newest.past.iter().map(|past| past.seal));
                let kept = floors.filter_map(|floor| stored.iter().find(|seal| seal.hash() == floor));
                (kept.take(back + 1).last()?.checkpoint(), None)
            }
        };
        let reached = self.within_reach().map(|machine| machine.disk.mark).max()?;
        Some(newest.overruled(charter, Order { era: newest.id.era + 1, floor, head, reached, voters }))
    }
}
