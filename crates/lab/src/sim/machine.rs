//! One volunteer's machine, which outlasts the processes that run on it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmstep_node::threads_for;
use swarmstep_protocol::{Charter, FakeSigner, Payload, Peer, PeerId, PeerKey, Start, Time};

use super::attack::Attacker;
use super::cores::Cores;
use super::costs;
use super::disk::Disk;
use super::meter::Meter;
use super::passes::{Badge, Badges, Pass};
use super::process::Process;
use super::processor::Processor;
use super::trainer::Trainer;
use crate::director::{Backups, Conditions};
use crate::record::Entry;
use crate::scenario::{Attack, Enrolled, Scenario};

/// The key that signs the organiser's orders.
pub const ORGANISER: PeerKey = PeerKey([0xff; 32]);
/// Room for a few old checkpoints.
const HISTORY_STATES: u64 = 3;

/// What every volunteer is given.
pub struct Invitation {
    pub charter: Arc<Charter>,
    pub initial_state: Arc<[Payload]>,
    pub addresses: Vec<SocketAddr>,
    pub one_state: bool,
}

pub struct Machine {
    pub enrolled: Enrolled,
    pub key: PeerKey,
    pass: Pass,
    /// If it has one, it stands for its pass.
    badge: Option<Badge>,
    pub disk: Disk,
    pub backups: Backups<Disk>,
    /// Whether an event has filled its disk.
    pub is_filled: bool,
    /// Whether it has ever been hostile. Nothing that it does is audited from then on.
    pub has_attacked: bool,
    /// The index of the machine whose invitation it attacks with.
    pub liar: usize,
    pub meter: Meter,
    pub process: Option<Process>,
    /// How far it has got. Within a span of time, machines differ.
    pub now: Duration,
    /// What it has written for the record in this span, and when.
    pub entries: Vec<(Duration, Entry)>,
    /// When its process was asked to leave.
    pub leaving_since: Option<Duration>,
    /// A start that waits for that process to stop.
    pub next_start: Option<Conditions>,
    pub rng: ChaCha8Rng,
}

impl Machine {
    pub fn new(scenario: &Scenario, enrolled: Enrolled) -> Self {
        let mut rng = scenario.stream("machine", enrolled.index as u64);
        Self {
            has_attacked: false,
            liar: enrolled.index,
            enrolled,
            key: PeerKey(rng.random()),
            pass: Pass::default(),
            badge: None,
            // Its first start is on a new folder. Nobody claims it for a later one.
            disk: Disk { has_token: true, ..Disk::default() },
            backups: Backups::default(),
            is_filled: false,
            meter: Meter::default(),
            process: None,
            now: Duration::ZERO,
            entries: Vec::new(),
            leaving_since: None,
            next_start: None,
            rng,
        }
    }

    /// Starts a process on whatever is on the disk.
    pub fn boot(&mut self, now: Duration, invitation: &Invitation, conditions: Conditions) -> PeerId {
        let id = PeerId { incarnation: self.rng.random(), key: self.key };
        self.fill_disk(conditions.disk_full);
        self.disk.faults.restart(conditions.disk_faults);
        let start = Start {
            charter: invitation.charter.clone(),
            organiser: ORGANISER,
            id,
            signer: Arc::new(FakeSigner(self.key)),
            passes: if self.badge.is_some() { Arc::new(Badges) } else { Arc::new(self.pass) },
            seed: self.rng.random(),
            trains: true,
            is_capped: self.enrolled.capped,
            one_state: invitation.one_state,
            addresses: [&invitation.addresses[..], &self.disk.remembered].concat(),
            initial_state: Some(invitation.initial_state.clone()),
            mark: self.disk.mark,
            stored: self.disk.listing(),
            updates: self.disk.updates.values().map(|(seal, _)| seal.unchecked()).collect(),
            unreadable: None,
            votes: self.disk.votes.clone(),
            handovers: self.disk.handovers.clone(),
            is_claimed: self.disk.has_token,
            history_bytes: HISTORY_STATES * invitation.charter.state_bytes(),
        };
        let trainer = Trainer::new(self.enrolled.batch, conditions.samples_per_s, conditions.poisoned);
        let processor = Processor::new(now, self.enrolled.core_share);
        let cores = Cores::new(costs::cores(&invitation.charter), threads_for(&invitation.charter.model));
        let download = self.disk.download.as_ref().map(|(seal, _)| seal.unchecked());
        let peer = Peer::new(start, Time::default()).with_download(download);
        self.process = Some(Process::new(now, id, peer, trainer, processor, cores));
        id
    }

    /// Gives it the invitation of the machine that began with this key.
    pub fn share_invitation(&mut self, first_key: PeerKey) {
        self.pass.first_key = Some(first_key);
    }

    /// Gives it an invitation that may not vote.
    pub fn withhold_vote(&mut self) {
        self.pass.is_voteless = true;
    }

    /// The key goes with everything else. The volunteer still has the invitation.
    pub fn empty_folder(&mut self) {
        self.disk.wipe();
        self.pass.first_key.get_or_insert(self.key);
        self.key = PeerKey(self.rng.random());
        self.badge.into_iter().for_each(|badge| self.wear(badge));
    }

    /// Makes its process hostile in this way, or honest.
    pub fn set_attack(&mut self, how: Option<Attack>) {
        let Some(process) = self.process.as_mut().filter(|it| it.attacker.as_ref().map(|it| it.how) != how) else {
            return;
        };
        let turn = |how| Box::new(Attacker::new(how, process.id, self.liar, ChaCha8Rng::from_rng(&mut self.rng)));
        process.attacker = how.map(turn);
        self.has_attacked = true;
    }

    /// This changes its key.
    pub fn wear(&mut self, badge: Badge) {
        (self.badge, self.key) = (Some(badge), badge.on(self.key));
    }

    pub fn fill_disk(&mut self, full: bool) {
        if std::mem::replace(&mut self.is_filled, full) != full {
            self.disk.full = full;
        }
    }

    pub fn is_awake(&self) -> bool {
        self.process.as_ref().is_some_and(|process| !process.is_frozen())
    }

    pub fn end_process(&mut self, has_left: bool) {
        self.leaving_since = None;
        if let Some(process) = self.process.take() {
            process.end(has_left, &mut self.disk, &mut self.rng);
        }
    }
}
