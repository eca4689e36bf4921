//! Where the network thread leaves what other threads make a status of.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard};

use swarmstep_protocol::{DropReason, Drops, Finish, Seal};

use super::backing::Backing;
use super::ledger::Ledger;
use super::report::{CatchUp, Phase, Progress, Status, Traffic, Warning};
use super::waits::{Awaited, Wait};
use crate::caps::{Account, Usage};
use crate::clock::Moment;
use crate::disk::last_epoch;
use crate::offers::ReferenceOffers;
use crate::reads::Reads;

/// The part of a status that is not in the ledger.
#[derive(Clone, Copy, Default)]
pub(super) struct Present {
    pub phase: Phase,
    pub trains: bool,
    pub is_in_touch: bool,
    pub finish: Option<Finish>,
    pub waits_for: Option<Wait>,
    pub swarm_epoch: u64,
    pub epochs_discarded: u64,
    pub batches_dropped: Drops,
    pub closed: u64,
    pub epochs_left: Option<u64>,
    pub time_left_s: Option<f64>,
    pub progress: Option<Progress>,
    pub catch_up: Option<CatchUp>,
    pub peers_online: u32,
    pub dialable_at: Option<SocketAddr>,
    pub is_sole_server: bool,
    pub traffic: Traffic,
    /// Of its trainer, of its rows, of the epochs, of the checkpoints, of its mark, of its branch, and of its anchors.
    pub warnings: [Option<Warning>; 8],
}

/// Empty until a node that keeps a status has started.
#[derive(Default)]
pub(crate) struct Board {
    posted: Mutex<Option<(Present, Arc<Ledger>)>>,
    backing: Mutex<Backing>,
    pub reads: Reads,
    pub offers: ReferenceOffers,
    awaited: Mutex<Awaited>,
    /// The batches that the trainer has dropped without the protocol hearing why.
    trainers_drops: Mutex<Drops>,
    /// Whether the trainer has said that it computes nothing for now.
    pub(crate) trainer_rests: AtomicBool,
}

impl Board {
    fn lock(&self) -> MutexGuard<'_, Option<(Present, Arc<Ledger>)>> {
        self.posted.lock().expect("copying cannot panic")
    }

    pub(super) fn backing(&self) -> MutexGuard<'_, Backing> {
        self.backing.lock().expect("comparing cannot panic")
    }

    pub(crate) fn backed_up_to(&self, seal: &Seal) -> Option<u64> {
        self.backing().backed_up_to(Moment::now(), seal).map(|epoch| epoch.0)
    }

    pub(crate) fn saved_before(&self, seal: &Seal) -> Option<u64> {
        self.backing().saved_before(seal).map(|epoch| epoch.0)
    }

    pub(crate) fn trainers_drops(&self) -> MutexGuard<'_, Drops> {
        self.trainers_drops.lock().expect("counting cannot panic")
    }

    pub(super) fn awaited(&self) -> MutexGuard<'_, Awaited> {
        self.awaited.lock().expect("copying cannot panic")
    }

    pub(crate) fn waiting(&self) -> Option<String> {
        let wait = self.lock().as_ref()?.0.waits_for?;
        Some(self.awaited().explain(wait))
    }

    pub(crate) fn finish(&self) -> Option<Finish> {
        self.lock().as_ref()?.0.finish
    }

    pub(super) fn post(&self, present: Present, ledger: Arc<Ledger>) {
        *self.lock() = Some((present, ledger));
    }

    pub(crate) fn status(&self) -> Status {
        let Some((present, ledger)) = self.lock().clone() else { return Status::default() };
        let (past, announced) = (ledger.status(), self.backing().announced().cloned());
        let epoch = announced.as_ref().map(|seal| seal.epoch.0);
        let backed_epoch = announced.and_then(|seal| self.backed_up_to(&seal));
        let is_behind = self.backing().knows_of_later_save();
        let drops = present.batches_dropped + *self.trainers_drops();
        let reasons = DropReason::ALL.into_iter().filter(|&reason| drops[reason] > 0);
        let cap = present.traffic.max_monthly_bytes.filter(|_| present.is_sole_server).map(|_| Warning::CappedServer);
        let is_unbacked = present.warnings.iter().any(|it| matches!(it, Some(Warning::NotBacked { .. })));
        let away = self.awaited().list().filter(|_| is_unbacked);
        Status {
            phase: present.phase,
            trains: present.trains,
            epoch,
            backed: epoch.is_some() && backed_epoch == epoch && present.is_in_touch && !is_behind,
            backed_epoch,
            waiting: present.waits_for.map(|wait| self.awaited().explain(wait)),
            waits_for: present.waits_for,
            away,
            swarm_epoch: present.swarm_epoch.max(past.swarm_epoch),
            epochs_discarded: present.epochs_discarded,
            batches_dropped: drops.total(),
            drop_reasons: reasons.map(|reason| (reason, drops[reason])).collect(),
            epochs_closed: present.closed.max(past.epochs_closed),
            epochs_left: present.epochs_left,
            time_left_s: present.time_left_s,
            progress: present.progress,
            catch_up: present.catch_up,
            peers_online: present.peers_online,
            dialable_at: present.dialable_at,
            is_sole_server: present.is_sole_server,
            traffic: present.traffic,
            warnings: present.warnings.into_iter().chain([cap]).flatten().chain(past.warnings).collect(),
            ..past
        }
    }
}

impl Status {
    /// What the peer in `folder` last wrote down, if a peer has run there. Its phase is [`Phase::Stopped`].
    pub fn from_folder(folder: &Path) -> Option<Self> {
        let traffic = Traffic { month_bytes: Usage::of(folder, Account::today()).bytes, ..Traffic::default() };
        Some(Self { epoch: last_epoch::read(folder), traffic, ..Ledger::file(folder).read()?.status() })
    }

    /// Has that say why the peer is [stopped](Self::stopped_because). False if no peer has run there.
    pub fn note_absence(folder: &Path, reason: String) -> bool {
        let Some(mut ledger) = Ledger::file(folder).read() else { return false };
        ledger.ending = Some(reason);
        // A peer that is running has the ledger to itself.
        let _ = crate::disk::while_idle(folder, None, || Ledger::file(folder).write(&ledger));
        true
    }
}
