//! The front door: start a peer, steer it, and wait for it to end.

use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use swarmstep_protocol::{Charter, Finish, PeerId, PeerKey, Seal};
use swarmstep_trust::Volunteer;
use tokio::sync::watch;

use crate::admission::Admission;
use crate::driver::Driver;
use crate::net::evaluations::Evaluation;
use crate::net::shortages::Shortage;
use crate::status::{Board, DropReason};
use crate::turns::Turns;
use crate::{Config, Counters, Observer, RowDigests, StartError, Status, StopError, Trainer, join};

const THREAD: &str = "network";

/// A running peer, on threads of its own. Dropping this does not stop it: see [`Handle::leave`].
pub struct Node {
    id: PeerId,
    listen_address: SocketAddr,
    handle: Handle,
    thread: JoinHandle<Result<(), StopError>>,
}

/// Steers a [`Node`] from any thread.
#[derive(Clone)]
pub struct Handle {
    leave: watch::Sender<bool>,
    counters: Arc<Counters>,
    admission: Arc<Admission>,
    board: Arc<Board>,
}

impl Node {
    /// The charter that a peer with these settings will run on, for a user who needs it to make a trainer. If it has
    /// to be fetched from the swarm, that takes bounded time, and `config` keeps it for [`Self::start`].
    pub fn charter(config: &mut Config) -> Result<Arc<Charter>, StartError> {
        let fetch = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let (invitation, signed) = runtime.map_err(StartError::Threads)?.block_on(join::papers(config))?;
            crate::disk::refuse_anothers(&config.folder, &invitation)?;
            Ok(config.charter.insert(signed).charter().clone())
        };
        // The caller's own thread may be inside another runtime.
        thread::scope(|scope| {
            let fetching = thread::Builder::new().spawn_scoped(scope, fetch).map_err(StartError::Threads)?;
            fetching.join().expect("the thread that fetches the charter panicked")
        })
    }

    /// Starts a peer, which first fetches the charter if it has none. It is listening when this returns. A peer that is
    /// refused leaves the disk as it was.
    pub fn start(config: Config, trainer: Option<impl Trainer>, observer: impl Observer) -> Result<Self, StartError> {
        let (leave, asked) = watch::channel(false);
        let (counters, board) = (Arc::<Counters>::default(), Arc::<Board>::default());
        let starting = Driver::start(config, trainer, Box::new(observer), counters.clone(), board.clone(), asked);
        let (tell, told) = mpsc::sync_channel(1);
        let life = move || {
            crate::floats::use_standard_mode();
            let started = Turns::new()
                .map_err(StartError::Threads)
                .and_then(|runtime| Ok((runtime.block_on(starting)?, runtime)));
            match started {
                Ok((driver, runtime)) => {
                    let _ = tell.send(Ok((driver.id, driver.network.listen_address(), driver.admission.clone())));
                    runtime.block_on(driver.run())
                }
                Err(error) => {
                    let _ = tell.send(Err(error));
                    Ok(())
                }
            }
        };
        let thread = thread::Builder::new().name(THREAD.into()).spawn(life).map_err(StartError::Threads)?;
        let (id, listen_address, admission) = told.recv().expect("the network thread panicked as it started")?;
        Ok(Self { id, listen_address, handle: Handle { leave, counters, board, admission }, thread })
    }

    /// This life of the peer.
    pub fn id(&self) -> PeerId {
        self.id
    }

    /// Where it began to listen.
    pub fn listen_address(&self) -> SocketAddr {
        self.listen_address
    }

    /// A way to steer it.
    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// Blocks until it has left, and its folder and its port are free.
    pub fn wait(self) -> Result<(), StopError> {
        self.thread.join().unwrap_or(Err(StopError::Panicked(THREAD)))
    }
}

impl Handle {
    /// Asks the peer to store its state and leave. Returns at once.
    pub fn leave(&self) {
        self.leave.send_if_modified(|asked| !std::mem::replace(asked, true));
    }

    /// What it is doing, and what it has seen. This never waits for the peer, and is a quarter of a second old at most.
    pub fn status(&self) -> Status {
        let mut status = Status { cpu: self.counters.cpu(), ..self.board.status() };
        status.warnings.extend(self.admission.shortages.warning().filter(|_| status.phase.is_live()));
        status
    }

    /// Says what data the trainer cannot get for now, so that every peer's status shows it.
    pub fn report_shortage(&self, shortage: Option<Shortage>) {
        self.admission.shortages.report(shortage);
    }

    /// Says whether the trainer computes nothing for now, as when it is paused, so that the status does not blame it.
    pub fn set_resting(&self, rests: bool) {
        self.board.trainer_rests.store(rests, std::sync::atomic::Ordering::Relaxed);
    }

    /// Counts a batch that the trainer has dropped for a reason of its own, so that the status shows it.
    pub fn count_dropped(&self, reason: DropReason) {
        self.board.trainers_drops().count(reason);
    }

    /// The newest backed epoch that an announced one is, or descends from, if the peer has had a quorum since it was there.
    /// Like [`Self::saved_before`] and [`Self::waiting`], this needs [`Config::keeps_status`].
    pub fn backed_up_to(&self, seal: &Seal) -> Option<u64> {
        self.board.backed_up_to(seal)
    }

    /// The epoch of the newest saved checkpoint that an announced epoch is, or descends from.
    pub fn saved_before(&self, seal: &Seal) -> Option<u64> {
        self.board.saved_before(seal)
    }

    /// Asks a quorum of the voters whether `seal` has every checkpoint that was saved before this call. That takes a few
    /// round trips. False if they have not answered in [`READ_PATIENCE`](swarmstep_protocol::READ_PATIENCE).
    pub fn has_all_saved(&self, seal: &Seal) -> bool {
        self.board.reads.read().is_some_and(|floor| floor.is_under(seal))
    }

    /// Why it announces no new epoch, if that has lasted a few seconds. See [`Status::waiting`](crate::status::Status::waiting).
    pub fn waiting(&self) -> Option<String> {
        self.board.waiting()
    }

    /// What is left for it to do, once the run is over and the last state that it announced is final.
    pub fn finish(&self) -> Option<Finish> {
        self.board.finish()
    }

    /// Whose peer this is.
    pub fn volunteer(&self) -> &Volunteer {
        self.admission.volunteer()
    }

    /// Whose peer `key` is, as the organiser named them. Returns at once. A peer that this one has never met is `None`
    /// at first: others are then asked for the proof, so try again later.
    pub fn volunteer_of(&self, key: &PeerKey) -> Option<Volunteer> {
        self.admission.volunteer_of(key)
    }

    /// Has every member's status show the loss of a seal's state, under this volunteer's name. Returns at once. Only the
    /// last report in each second counts, and only if it is finite and of a later seal than the volunteer's last.
    pub fn report_held_out_loss(&self, seal: &Seal, loss: f32) {
        self.admission.evaluations.report(Evaluation { rank: seal.rank(), loss });
    }

    /// Where the trainer offers a reference for the run.
    pub fn reference_offers(&self) -> &crate::ReferenceOffers {
        &self.board.offers
    }

    /// The digests by which trainers compare their data sets.
    pub fn row_digests(&self) -> &RowDigests {
        &self.admission.row_digests
    }

    /// What it has counted so far.
    pub fn counters(&self) -> &Counters {
        &self.counters
    }
}
