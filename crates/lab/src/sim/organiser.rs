//! Plays the run's organiser, who signs warrants and orders as `recover` and `rollback` do. It reaches the awake peers
//! that are in no partition, and knows only what they have.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use swarmstep_protocol::{
    Anchor, AnchorBody, AnchorLog, Change, Event, FakeSigner, Message, Order, Peer, PeerId, Seal, Signer, Tier, Voter,
    Voters, Warrant, warrant_for,
};

use super::amendments::Amender;
use super::halt::Cause;
use super::machine::{Machine, ORGANISER};
use super::world::World;
use crate::record::{Entry, Line, Warranted};

/// Something that the organiser does.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Intervention {
    /// `recover`: names new voters by a warrant, or does nothing if no warrant will do.
    Warrant,
    /// `recover --force`: the same however many voters are away, or else an order that keeps the best history in reach. The command also turns to an
    /// order if its warrant brings no anchor. This does not, so that the checker finds such a warrant.
    Recovery,
    /// Undoes everything after a checkpoint that is on some disk.
    Rollback {
        /// 0 is the floor, 1 the newest before it, and so on. With fewer, it is the oldest.
        back: usize,
    },
    /// `amend`.
    Amend {
        /// What changes.
        #[serde(with = "super::amendments::as_json")]
        change: Change,
        /// From so many epochs after the newest. 1 is at once.
        ahead: u64,
    },
    /// From now on a copy of the organiser's folder gives a rival of the last confirmed amendment to each peer that lacks that.
    /// A forced recovery may rightly keep the rival, so this does not go with one.
    Rival,
}

/// What the organiser has yet to do, and what it has signed.
pub struct Organiser {
    /// In order, each with its time on the scenario's clock.
    plan: VecDeque<(f64, Intervention)>,
    /// The last one.
    order: Option<Anchor>,
    warrants: Vec<Warrant>,
    /// What the last warrant was signed for, until its voters have handed over.
    awaited: Option<Intervention>,
    /// The eras of all its orders, and the ids of its warrants.
    signed: BTreeSet<u64>,
    pub amender: Amender,
}

impl Organiser {
    pub fn new(plan: &[(f64, Intervention)]) -> Self {
        Self {
            plan: plan.iter().copied().collect(),
            order: None,
            warrants: Vec::new(),
            awaited: None,
            signed: BTreeSet::new(),
            amender: Amender::default(),
        }
    }

    /// Whether voters have made an anchor in this log since the last order.
    pub fn is_known_to(&self, log: &AnchorLog) -> bool {
        self.order.as_ref().is_none_or(|order| log.id() > order.body.id)
    }

    /// There is one copy of this organiser's key, so its ids need not be random.
    fn next_id(&self) -> u64 {
        self.signed.last().map_or(1, |last| last + 1)
    }
}

impl World<'_> {
    /// Called once a second. The last order is sent again for as long as no peer within reach has it on its disk, and the
    /// last warrant for as long as one lacks it.
    pub fn play_organiser(&mut self, clock_s: f64) -> Result<(), Cause> {
        if let Some((_, intervention)) = self.organiser.plan.pop_front_if(|(at_s, _)| *at_s <= clock_s) {
            self.intervene(intervention);
        }
        self.deliver_amendments()?;
        self.deliver_rival()?;
        self.follow_up_warrant();
        if let Some(warrant) = self.organiser.warrants.last().cloned() {
            let lacks_it = |log: &AnchorLog| log.handover() == warrant.handover && !log.warrants().contains(&warrant);
            self.deliver(&Message::warrant(warrant.clone()), lacks_it)?;
        }
        let Some(order) = self.organiser.order.clone() else { return Ok(()) };
        let has_it = |machine: &Machine| {
            let newest = machine.disk.votes.as_ref().and_then(|file| file.newest());
            newest.is_some_and(|newest| newest.body.id >= order.body.id)
        };
        if self.within_reach().any(|(machine, _)| has_it(machine)) {
            return Ok(());
        }
        self.deliver(&Message::order(order), |_| true)
    }

    /// Signs a warrant or an order, unless no voter or no checkpoint for it is within reach.
    pub fn intervene(&mut self, intervention: Intervention) {
        if let Intervention::Amend { change, ahead } = intervention {
            return self.sign_amendment(change, ahead);
        }
        if intervention == Intervention::Rival {
            self.organiser.amender.has_rival = true;
            return;
        }
        let is_recovery = matches!(intervention, Intervention::Warrant | Intervention::Recovery);
        let Some((warrant, warranted)) =
            self.draw_up_warrant(intervention == Intervention::Recovery).filter(|_| is_recovery)
        else {
            return self.sign_order(intervention);
        };
        self.organiser.signed.insert(warrant.id);
        self.organiser.warrants.push(warrant);
        self.organiser.awaited = Some(intervention);
        self.write(Line { t: self.now.as_secs_f64(), entry: Entry::Warranted(Box::new(warranted)), peer: None });
    }

    /// Signs an order, without looking for a warrant.
    pub fn sign_order(&mut self, intervention: Intervention) {
        let Some(body) = self.draw_up_order(intervention) else { return };
        let voters = body.voters.as_ref().expect("an order names voters");
        let entry = Entry::of_anchor(&body, &[], voters, |key| self.names[key].clone());
        if let Some(head) = self.states().into_iter().find(|seal| seal.hash() == body.head.seal) {
            self.give_way_to(&head.course().amendments().clone());
        }
        let (signed, named) = (&self.organiser.signed, self.amendments_to_name());
        let order = Anchor::order_under(body, signed, &named, |digest| FakeSigner(ORGANISER).sign(digest));
        self.organiser.signed.insert(order.body.id.era);
        self.organiser.order = Some(order);
        // The peers must keep them through a rollback by themselves, as they must for an offline key.
        if intervention == Intervention::Recovery {
            self.organiser.amender.confirmed = 0;
        }
        self.write(Line { t: self.now.as_secs_f64(), entry, peer: None });
    }

    /// Signers first finish any lock. If that is on a handover, it ends the warrant, and its voters may need another.
    fn follow_up_warrant(&mut self) {
        let Some((intervention, warrant)) = self.organiser.awaited.zip(self.organiser.warrants.last()) else { return };
        let Some(log) = self.newest_log().filter(|log| log.handover() != warrant.handover) else { return };
        let present = self.candidates();
        let has_quorum = log.suffice(|voter| present.contains(voter).then_some(false));
        self.organiser.awaited = None;
        if !has_quorum {
            self.intervene(intervention);
        }
    }

    pub fn newest_log(&self) -> Option<&AnchorLog> {
        self.within_reach().map(|(_, peer)| peer.anchors()).max_by_key(|log| log.id())
    }

    pub fn deliver(&mut self, message: &Message, wants: impl Fn(&AnchorLog) -> bool) -> Result<(), Cause> {
        let receivers = self.dialable().filter(|(_, peer)| wants(peer.anchors()));
        for index in Vec::from_iter(receivers.map(|(machine, _)| machine.enrolled.index)) {
            let from = PeerId { incarnation: 0, key: ORGANISER };
            let process = self.machines[index].process.as_mut().expect("it is awake");
            process.backlog.push_back(Event::Received { from, message: message.clone(), payload: None });
            self.settle(index)?;
        }
        Ok(())
    }

    fn within_reach(&self) -> impl Iterator<Item = (&Machine, &Peer)> {
        let is_cut_off = |machine: &Machine| self.director.partitions().places(machine.enrolled.index).next().is_some();
        // The commands believe no stranger.
        let is_believed = |machine: &Machine| !machine.has_attacked && !machine.enrolled.is_stranger;
        let machines = self.machines.iter().filter(move |it| it.is_awake() && is_believed(it) && !is_cut_off(it));
        machines.filter_map(|machine| Some((machine, &machine.process.as_ref()?.peer)))
    }

    fn dialable(&self) -> impl Iterator<Item = (&Machine, &Peer)> {
        self.within_reach().filter(|(machine, _)| machine.enrolled.reachable || self.machines.len() == 1)
    }

    /// The peers within reach that could vote, the dialable ones first.
    fn candidates(&self) -> Vec<Voter> {
        let mut able: Vec<_> = self.within_reach().filter(|(machine, _)| machine.disk.takes_files()).collect();
        able.sort_by_key(|(machine, _)| !machine.enrolled.reachable);
        able.iter().filter_map(|(_, peer)| peer.voter()).collect()
    }

    /// The sound states on the disks within reach, but for those that are being deleted.
    fn stored(&self) -> Vec<Seal> {
        let files = self.within_reach().flat_map(|(machine, _)| {
            let process = machine.process.as_ref().expect("it is awake");
            machine.disk.files.values().filter(|file| !process.is_deleting(file.seal.hash()))
        });
        let charter = &self.invitation.charter;
        let sound = files.filter(|file| self.audit.taken(charter, file.seal.hash(), &file.state).is_ok());
        sound.map(|file| file.seal.clone()).collect()
    }

    /// Those, and the states that are in memory.
    fn states(&self) -> Vec<Seal> {
        self.stored().into_iter().chain(self.within_reach().filter_map(|(_, peer)| peer.snapshot().held)).collect()
    }

    fn draw_up_warrant(&self, is_forced: bool) -> Option<(Warrant, Warranted)> {
        self.dialable().next()?;
        let log = self.newest_log()?;
        let is_overruled = self.organiser.order.as_ref().is_some_and(|order| order.body.id > log.id());
        if is_overruled || self.within_reach().any(|(_, peer)| peer.snapshot().has_conflict) {
            return None;
        }
        // A voter that awaits a claim takes a warrant only from the command, which turns to an order if it has no effect.
        let awaits_claim = |(_, peer): &(&Machine, &Peer)| peer.awaits_claim();
        if self.within_reach().filter(awaits_claim).count() > self.dialable().filter(awaits_claim).count() {
            return None;
        }
        let states = self.states().into_iter().map(|seal| (log.newest().tier(&seal), seal.rank()));
        let mut warrant = warrant_for(log, &self.candidates(), states, is_forced).ok()?;
        warrant.id = self.organiser.next_id();
        if self.organiser.warrants.iter().any(|it| it.handover == warrant.handover && !it.meets(&warrant)) {
            return None;
        }
        warrant.signature = FakeSigner(ORGANISER).sign(&warrant.digest());
        let voters = log.voters().list().iter().map(|voter| (self.names[&voter.peer].clone(), voter.file.0)).collect();
        let signers = warrant.signers.iter().map(|key| self.names[key].clone()).collect();
        Some((warrant, Warranted { era: log.id().era, voters, signers }))
    }

    fn draw_up_order(&self, intervention: Intervention) -> Option<AnchorBody> {
        let charter = &self.invitation.charter;
        let own = self.organiser.order.as_ref().map(|order| &*order.body);
        let known = self.within_reach().map(|(_, peer)| peer.anchors().newest());
        let newest = known.chain(own).max_by_key(|body| body.id)?;
        let voters = Some(Voters::new(self.candidates())).filter(|voters| !voters.list().is_empty())?;
        let (floor, head) = match intervention {
            Intervention::Warrant | Intervention::Amend { .. } | Intervention::Rival => return None,
            Intervention::Recovery => {
                // A state that the last rollback may have undone is the last resort.
                let is_kept = |seal: &Seal| {
                    seal.eras.rollback == newest.rollback
                        || seal.hash() == newest.floor.rank.seal
                        || newest.past.iter().any(|past| past.seal == seal.hash())
                };
                let best = self.states().into_iter().max_by_key(|seal| (is_kept(seal), newest.merit(seal)));
                let best = best.unwrap_or_else(|| Seal::genesis(charter));
                let floor = if newest.tier(&best) == Tier::BelowFloor { best.checkpoint() } else { newest.floor };
                (floor, Some(best.rank()))
            }
            Intervention::Rollback { back } => {
                let stored = self.stored();
                let floors = [newest.floor.rank.seal].into_iter().chain(newest.past.iter().map(|past| past.seal));
                let kept = floors.filter_map(|floor| stored.iter().find(|seal| seal.hash() == floor));
                (kept.take(back + 1).last()?.checkpoint(), None)
            }
        };
        let reached = self.within_reach().map(|(machine, _)| machine.disk.mark).max()?;
        Some(newest.overruled(charter, Order { era: self.organiser.next_id(), floor, head, reached, voters }))
    }
}
