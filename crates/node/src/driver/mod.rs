//! The loop that feeds the protocol its events and carries out its actions.

mod actions;
mod arithmetic;
mod cores;
mod optimizing;
mod replaying;
mod seal_search;
mod shelving;
mod stepping;
mod storage;
mod summing;
#[cfg(test)]
mod tests;
mod training;
mod worker;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use swarmstep_protocol::{Charter, Event, Message, Peer, PeerId, PeerKey, Start, Time, Traffic};
use swarmstep_tensor::Chunk;
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};
use tracing::warn;

use self::actions::payload;
pub use self::cores::threads_for;
use self::storage::Storage;
use self::worker::{Reports, Worker};
use crate::admission::Admission;
use crate::clock::{Clock, Moment};
use crate::disk::{self, Dossier, Shelf, Survey};
use crate::net::{self, NetEvent, Network};
use crate::rendezvous::Rendezvous;
use crate::status::{self, Board, Watcher};
use crate::tuning::{MAX_QUEUED_CHUNK_BYTES, OPENING_SECONDS, QUEUE_SLACK_BYTES};
use crate::{Config, Counters, JoinError, Observer, StartError, StopError, Trainer, allocator, join, patience, places};

/// Timers do not run while the machine is suspended, so the clock is looked at this often.
const LONGEST_SLEEP: Duration = Duration::from_secs(1);
/// A tick that is later than this means that the process was frozen or starved.
const LATE: Duration = Duration::from_millis(250);
/// If the wall clock gains more than this on the boot clock between two ticks, the machine may have been paused.
const CLOCK_JUMP: Duration = Duration::from_millis(500);
const LOOK_FOR_CLAIM_EVERY: Duration = Duration::from_millis(500);
/// How long a peer that wakes late reads its sockets before it judges who has been silent.
const CATCH_UP: Duration = Duration::from_millis(50);
/// A flood of events holds up a tick no longer than this many take.
const MAX_EVENTS_BEFORE_TICK: usize = 256;

enum Input {
    Net(NetEvent),
    Worker(Result<Event, StopError>),
    Read(u64),
    Leave,
}

pub(crate) struct Driver {
    pub id: PeerId,
    pub network: Network,
    pub admission: Arc<Admission>,
    peer: Peer,
    rendezvous: Rendezvous,
    clock: Clock,
    ticked_at: Moment,
    looked_for_claim_at: Time,
    observer: Box<dyn Observer>,
    counters: Arc<Counters>,
    /// Changes once, when the user asks the peer to leave.
    leave: watch::Receiver<bool>,
    board: Arc<Board>,
    /// The numbers of the user's questions about what is saved.
    questions: watch::Receiver<u64>,
    offers: watch::Receiver<swarmstep_protocol::TrainersOffer>,
    reports: mpsc::UnboundedReceiver<Result<Event, StopError>>,
    training: Option<Worker<training::Task>>,
    summing: Worker<summing::Task>,
    arithmetic: Worker<arithmetic::Task>,
    /// Those that the protocol asks for together are handed over together.
    shard_jobs: Vec<optimizing::Job>,
    shelving: Worker<shelving::Task>,
    storage: Storage,
    charter: Arc<Charter>,
    /// Whether the trainer has a batch.
    is_computing: bool,
    /// Whether it would have the state at epoch 0 again if it were restarted.
    has_first_weights: bool,
    watcher: Watcher,
    /// Why it is leaving, if nobody asked it to.
    cause: Option<StopError>,
    stopped: bool,
}

impl Driver {
    /// Everything that can be refused is checked before the folder is touched.
    pub(crate) async fn start<T: Trainer>(
        mut config: Config,
        trainer: Option<T>,
        observer: Box<dyn Observer>,
        counters: Arc<Counters>,
        board: Arc<Board>,
        leave: watch::Receiver<bool>,
    ) -> Result<Self, StartError> {
        let watching = status::Settings::of(&config, trainer.is_some());
        let (invitation, signed) = join::papers(&mut config).await?;
        let rendezvous = Rendezvous::start(&invitation, &config.dht).map_err(StartError::Threads)?;
        let (history_bytes, datagrams) = (config.history_bytes, config.datagrams.take());
        let Config { folder, initial_state, listen, public_address, upnp, bootstrap, one_state, transport, .. } =
            config;
        let charter = signed.charter().clone();
        charter.model.validate().map_err(StartError::Model)?;
        if trainer.is_some() && charter.model.local_steps().is_some() && !T::TAKES_LOCAL_STEPS {
            return Err(StartError::LocalSteps);
        }
        if initial_state.as_ref().is_some_and(|state| Chunk::root(state) != charter.initial_state.root()) {
            return Err(StartError::InitialState);
        }
        if charter.is_large() {
            allocator::be_thrifty();
        }
        let mut survey = Survey::of(&folder, signed.run())?;
        survey.mark_places = config.mark_places;
        let initial_state = initial_state.or_else(|| disk::read_first_weights(&folder, &charter));
        let has_first_weights = initial_state.is_some();
        let identity = survey.identity.clone();
        let admission = Admission::new(net::VERSION, &identity, &invitation, signed.clone(), Dossier::of(&folder));
        if admission.is_revoked() {
            return Err(JoinError::Revoked(invitation.volunteer().name).into());
        }
        let bootstrap = places::resolve(&join::places_of(&invitation, &bootstrap)).await;
        let id = PeerId { incarnation: rand::random(), key: identity.key() };
        let watcher = Watcher::new(watching, &folder, &charter, id.key, board.clone(), admission.clone())?;
        let clock = Clock::start();
        let settings = net::Settings {
            identity: identity.clone(),
            incarnation: id.incarnation,
            admission: admission.clone(),
            listen,
            public_address,
            former_ports: survey.former_ports(),
            routing_wait_seconds: rand::random_range(1..=OPENING_SECONDS),
            upnp,
            datagrams: datagrams.map(|datagrams| watcher.meter.wrap_datagrams(datagrams)),
            max_chunk_values: charter.model.longest_chunk_len(),
            max_queued_bytes: (2 * charter.state_bytes()).min(MAX_QUEUED_CHUNK_BYTES) + QUEUE_SLACK_BYTES,
            counters: counters.clone(),
            clock,
        };
        let network = Network::start(watcher.meter.wrap(transport()), settings).await;
        let mut network = network.map_err(|cause| StartError::Listen { address: listen, cause })?;
        network.look_for(invitation.peers().into());

        let mut folder = survey.occupy(&signed, &invitation)?;
        folder.addresses.keep_port(network.listen_address().port(), listen.port() != 0);
        let remembered = folder.addresses.read().into_iter().filter(|address| !bootstrap.contains(address));
        let found = std::mem::take(&mut folder.found);
        let shelf = Arc::new(Shelf::new(folder.path.clone()));
        let start = Start {
            charter: charter.clone(),
            organiser: PeerKey(signed.run().organiser.0),
            id,
            signer: Arc::new(identity),
            passes: admission.clone(),
            seed: rand::random(),
            trains: trainer.is_some(),
            is_capped: config.max_monthly_bytes.is_some(),
            one_state: one_state || charter.is_large(),
            addresses: bootstrap.iter().copied().chain(remembered).collect(),
            initial_state: initial_state.map(|state| state.into_iter().map(payload).collect()),
            mark: found.mark,
            stored: found.stored,
            updates: found.updates,
            unreadable: folder.unreadable.highest_epoch(),
            votes: found.votes,
            handovers: found.handovers,
            is_claimed: found.is_claimed,
            history_bytes,
        };
        let (sender, reports) = mpsc::unbounded_channel();
        let outlet = Reports(sender);
        let training = trainer.map(|trainer| training::spawn(trainer, counters.clone(), &outlet)).transpose();
        Ok(Self {
            id,
            network,
            admission,
            peer: Peer::new(start, clock.now())
                .with_norms(disk::norms(&folder.path).read().unwrap_or_default())
                .with_download(disk::download_seal(&folder.path)),
            rendezvous,
            clock,
            ticked_at: Moment::now(),
            looked_for_claim_at: clock.now(),
            observer,
            counters: counters.clone(),
            leave,
            questions: board.reads.questions(),
            offers: board.offers.watch(),
            board,
            reports,
            training: training.map_err(StartError::Threads)?,
            summing: summing::spawn(&charter.model, counters.clone(), &outlet).map_err(StartError::Threads)?,
            arithmetic: arithmetic::spawn(charter.clone(), shelf.clone(), counters.clone(), &outlet)
                .map_err(StartError::Threads)?,
            shard_jobs: Vec::new(),
            shelving: shelving::spawn(shelf, &outlet).map_err(StartError::Threads)?,
            storage: Storage::spawn(folder, charter.clone(), &outlet).map_err(StartError::Threads)?,
            charter,
            is_computing: false,
            has_first_weights,
            watcher,
            cause: None,
            stopped: false,
        })
    }

    /// Runs until the peer has left. A trainer in mid-batch is not waited for.
    pub(crate) async fn run(mut self) -> Result<(), StopError> {
        match self.drive().await {
            // The thread that is stuck may be one that would be waited for.
            Err(stuck @ StopError::Backlog(_)) => return Err(stuck),
            // The folder must not pass to another life while this one's writes are under way.
            Err(cause) => self.cause = Some(cause),
            Ok(()) => {}
        }
        self.network.close().await;
        // No byte may be sent after the last count of them.
        crate::turns::end_relief();
        self.storage.files.submit(storage::Task::Paperwork(self.watcher.last_paperwork(self.cause.as_ref())));
        self.admission.save().unwrap_or_else(|error| warn!("{error}"));
        self.storage.close();
        self.cause.map_or(Ok(()), Err)
    }

    async fn drive(&mut self) -> Result<(), StopError> {
        // What is known from the start, such as a public address, comes before the first tick.
        self.perform_actions();
        self.take_pending_input(Duration::ZERO).await?;
        while !self.stopped {
            let (now, due) = (self.clock.now(), self.peer.wake_at());
            if now < due {
                if let Ok(input) = timeout((due - now).min(LONGEST_SLEEP), self.next_input()).await {
                    self.take(input)?;
                }
            } else {
                self.take_pending_input(now - due).await?;
                self.tick(self.clock.now());
                // A protocol that is always due must not starve the connections.
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    /// Delivers what has already arrived, lest the tick that follows take this peer's delay for others' silence.
    async fn take_pending_input(&mut self, overdue: Duration) -> Result<(), StopError> {
        if overdue > LATE {
            let mut enough = std::pin::pin!(sleep(CATCH_UP));
            loop {
                tokio::select! {
                    () = &mut enough => break,
                    input = self.next_input() => self.take(input)?,
                }
            }
        }
        for _ in 0..MAX_EVENTS_BEFORE_TICK {
            let Some(input) = self.next_input().now_or_never() else { break };
            self.take(input)?;
        }
        Ok(())
    }

    async fn next_input(&mut self) -> Input {
        tokio::select! {
            event = self.network.next() => Input::Net(event),
            Some(report) = self.reports.recv() => Input::Worker(report),
            Some(event) = self.rendezvous.next() => Input::Worker(Ok(event)),
            Ok(()) = self.questions.changed() => Input::Read(*self.questions.borrow_and_update()),
            Ok(()) = self.offers.changed() => Input::Worker(Ok(Event::Offer(self.offers.borrow_and_update().clone()))),
            Ok(()) = self.leave.changed() => Input::Leave,
        }
    }

    fn take(&mut self, input: Input) -> Result<(), StopError> {
        let event = match input {
            Input::Net(event) => self.translate(event),
            Input::Worker(report) => Some(report?),
            Input::Read(number) => Some(Event::Read(number)),
            Input::Leave => Some(Event::Leave),
        };
        if let Some(event) = event.filter(|_| !self.stopped) {
            let ends_batch = matches!(event, Event::Computed(_));
            self.is_computing &= !ends_batch;
            self.peer.handle(self.clock.now(), event);
            self.perform_actions();
            // The trainer may be waiting to know what becomes of its gradient, and a halted run asks for no next batch.
            if let Some(training) = self.training.as_ref().filter(|_| ends_batch && !self.is_computing) {
                training.submit(training::Task::Release);
            }
        }
        Ok(())
    }

    fn tick(&mut self, now: Time) {
        if !self.stopped {
            let before = std::mem::replace(&mut self.ticked_at, Moment::now());
            if self.ticked_at.missed_since(before) > CLOCK_JUMP {
                self.peer.suspect_pause();
            }
            self.peer.tick(now);
            patience::set_stretch(self.peer.stretch());
            self.perform_actions();
            self.watch(now);
        }
    }

    /// Brings the status up to date, and leaves if a cap, the link or an amendment says so.
    fn watch(&mut self, now: Time) {
        let (ours, theirs) = (swarmstep_protocol::VERSION, self.peer.charter().version());
        self.admission.require(theirs);
        self.admission.reach(now, self.peer.anchors().newest().head.epoch);
        let is_new_enough = (ours >= theirs).then_some(()).ok_or(JoinError::Version { ours, theirs }.into());
        if let Err(cause) = self.watcher.look(now, &self.peer).and(is_new_enough)
            && self.cause.is_none()
        {
            self.cause = Some(cause);
            self.peer.handle(now, Event::Leave);
            self.perform_actions();
        }
        if self.peer.awaits_claim() && now - self.looked_for_claim_at >= LOOK_FOR_CLAIM_EVERY {
            self.looked_for_claim_at = now;
            self.storage.files.submit(storage::Task::LookForClaim);
        }
        if let Some(paperwork) = self.watcher.paperwork(now) {
            self.storage.files.submit(storage::Task::Paperwork(paperwork));
        }
    }

    fn translate(&mut self, event: NetEvent) -> Option<Event> {
        Some(match event {
            NetEvent::Received { from, body, chunk } => {
                let decoded = Message::decode(&body).inspect_err(|error| {
                    warn!("closing the connection to {from:?}: {error}");
                    self.network.hang_up(from);
                });
                let message = decoded.ok()?;
                self.count(message.traffic());
                self.counters.count_received(body.len() + chunk.as_ref().map_or(0, |chunk| chunk.bytes().len()));
                if matches!(message, Message::Hail(_) | Message::Round(..)) {
                    self.admission.take_for_machine(&from.key);
                }
                Event::Received { from, message, payload: chunk.map(payload) }
            }
            NetEvent::Barred(error) => {
                self.cause = Some(error.into());
                Event::Leave
            }
            NetEvent::Heard(peer) => Event::Heard(peer),
            NetEvent::Met(contact) => Event::Met(contact),
            NetEvent::Lost(peer) => Event::Lost(peer),
            NetEvent::Reachable(address) => Event::Reachable(address),
            NetEvent::Punched(peer) => Event::Punched(peer),
            NetEvent::Untested(peer, address) => Event::Untested(peer, address),
            NetEvent::Found(addresses) => Event::Found(addresses),
        })
    }

    fn count(&self, traffic: Traffic) {
        if traffic == Traffic::Dht {
            self.counters.count_dht_requests(self.clock.now(), 1);
        }
    }
}
