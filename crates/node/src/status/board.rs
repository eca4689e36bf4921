//! Where the network thread leaves what other threads make a status of.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use super::ledger::Ledger;
use super::report::{CatchUp, Phase, Progress, Status, Traffic, Warning};
use crate::caps::{Account, Usage};
use crate::disk::last_epoch;

/// The part of a status that is not in the ledger.
#[derive(Clone, Copy, Default)]
pub(super) struct Present {
    pub phase: Phase,
    pub trains: bool,
    pub epoch: Option<u64>,
    pub swarm_epoch: u64,
    pub epochs_discarded: u64,
    pub closed: u64,
    pub progress: Option<Progress>,
    pub catch_up: Option<CatchUp>,
    pub peers_online: u32,
    pub dialable_at: Option<SocketAddr>,
    pub traffic: Traffic,
    /// Of its trainer, of the epochs, of the checkpoints, of its mark, and of its branch.
    pub warnings: [Option<Warning>; 5],
}

/// Empty until a node that keeps a status has started.
#[derive(Default)]
pub(crate) struct Board(Mutex<Option<(Present, Arc<Ledger>)>>);

impl Board {
    fn lock(&self) -> MutexGuard<'_, Option<(Present, Arc<Ledger>)>> {
        self.0.lock().expect("copying cannot panic")
    }

    pub(super) fn post(&self, present: Present, ledger: Arc<Ledger>) {
        *self.lock() = Some((present, ledger));
    }

    pub(crate) fn status(&self) -> Status {
        let Some((present, ledger)) = self.lock().clone() else { return Status::default() };
        let past = ledger.status();
        Status {
            phase: present.phase,
            trains: present.trains,
            epoch: present.epoch,
            swarm_epoch: present.swarm_epoch.max(past.swarm_epoch),
            epochs_discarded: present.epochs_discarded,
            epochs_closed: present.closed.max(past.epochs_closed),
            progress: present.progress,
            catch_up: present.catch_up,
            peers_online: present.peers_online,
            dialable_at: present.dialable_at,
            traffic: present.traffic,
            warnings: present.warnings.into_iter().flatten().collect(),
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
}
