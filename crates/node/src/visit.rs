//! Calls on the swarm as a visitor with a key of its own, for a verified copy of a state or to give an order.
//!
//! It reads a peer's folder, but neither takes its lock nor changes its files, so it works beside a running peer.

mod amendments;
mod follow;
mod job_texts;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use swarmstep_protocol::{
    Action, Amendments, Anchor, AnchorId, AnchorLog, Arrival, Basis, Charter, Checkpoint, Course, Delivery, Draft,
    Epoch, Event, Footing, Handover, Message, NoWarrant, Note, OwnDisk, Passes, Payload, PeerKey, Quorum, Rank,
    Refusal, Repeat, RunEnd, Seal, SealName, StateCopy, Tier, Unanchored, VisitError, Visitor, Voter, Warrant, Wish,
};
use swarmstep_tensor::Chunk;
use swarmstep_tensor::weights::Slots;
use swarmstep_trust::{Invitation, Name, Place, Request, Revocation, SignedCharter, Subject};
use tokio::runtime::Runtime;
use tokio::time::{MissedTickBehavior, interval};

pub use self::amendments::KnownAmendments;
pub use self::follow::Next;
pub use self::job_texts::amended_in;
use crate::admission::Admission;
use crate::clock::Clock;
use crate::disk::{self, Addresses, Dossier, FolderError};
use crate::keys::Identity;
use crate::net::{self, NetEvent, Network};
use crate::rendezvous::{Dht, Rendezvous};
use crate::tuning::OPENING_SECONDS;
use crate::{Config, Ed25519Verifier, JoinError, StartError, join, places, transport};

const TICK: Duration = Duration::from_millis(100);
/// Somebody is waiting at the command line, and can try again.
const SEARCH_PATIENCE: Duration = Duration::from_secs(10);
/// The public DHT needs longer.
const RENDEZVOUS_PATIENCE: Duration = Duration::from_secs(40);
/// The spare copy of an order's state is fetched so many chunks at a time, since the whole state may not fit in memory.
const COPY_BATCH: u32 = 64;
/// A visitor sends nothing but requests and anchors.
const MAX_QUEUED_BYTES: u64 = 1 << 20;

/// A visit in progress. Each method blocks, and the connections are served only meanwhile.
pub struct Visit {
    folder: PathBuf,
    charter: SignedCharter,
    admission: Arc<Admission>,
    clock: Clock,
    visitor: Visitor,
    /// Those of its folder, and of the state that it has fetched.
    amendments: KnownAmendments,
    rendezvous: Rendezvous,
    /// The size of what it has been sent for, until that is here.
    total_bytes: Option<u64>,
    tell: Box<dyn FnMut(Tidings)>,
    /// `None` once it is closed.
    network: Option<Network>,
    runtime: Runtime,
}

/// What a visit has to tell while it lasts.
#[derive(Debug)]
#[allow(missing_docs)]
pub enum Tidings {
    /// So much of the state of this epoch has been verified. The epoch changes if all its lenders go.
    Progress { epoch: Epoch, bytes: u64, total_bytes: u64 },
    /// What it was sent for is not to be had, but these are.
    Otherwise(Unanchored),
    /// There will be no more progress.
    Finished,
    /// This volunteer's peer has sent something false, and is passed over.
    Liar(Option<Name>, Refusal),
    /// This volunteer's peer has genuine anchors that conflict with those which the visitor goes by. Told once.
    Conflict(Option<Name>),
}

/// A state that matches its seal.
pub struct Fetched {
    /// The run.
    pub charter: Arc<Charter>,
    /// The seal.
    pub seal: Seal,
    /// The amendments under which the run goes on from this state. Some may have come after its seal.
    pub course: Course,
    /// All the amendments that were heard of.
    pub amendments: KnownAmendments,
    /// The chunks. Those that were not asked for may be empty.
    pub state: Vec<Chunk>,
    /// See [`StateCopy::is_saved`].
    pub is_saved: bool,
    /// See [`StateCopy::is_newest`]. For [`read_stored`], whether the disk has nothing of a later epoch.
    pub is_newest: bool,
    /// See [`StateCopy::is_current`].
    pub is_current: bool,
    /// See [`StateCopy::later_saved`].
    pub later_saved: Option<Epoch>,
    /// See [`StateCopy::is_at_recovery`].
    pub is_at_recovery: bool,
    /// See [`StateCopy::has_conflict`].
    pub has_conflict: bool,
    /// See [`StateCopy::has_answer`].
    pub has_answer: bool,
    /// The newest epoch that has been heard of.
    pub run_epoch: Epoch,
    /// See [`StateCopy::first`].
    pub first: Anchor,
}

/// Why there is no state. Each message is one line for the user.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum FetchError {
    #[error(transparent)]
    Start(#[from] StartError),
    #[error(transparent)]
    Visit(#[from] VisitError),
    #[error(
        "{0} holds no sound state that its anchors allow: a peer stores one when it holds a checkpoint, and when it leaves. {1}"
    )]
    NothingStored(PathBuf, Unanchored),
    #[error(
        "handovers.log in {0} is damaged: it lacks an order that the peer had, which may have undone any state there. Use another \
         peer's folder. {1}"
    )]
    LacksOrder(PathBuf, Unanchored),
    #[error("{0}. It may be sound: try again, or move it away to do without it")]
    Unreadable(FolderError),
}

impl Visit {
    /// `folder` is a peer's or the organiser's, for what it knows of the run, or it is empty. Without an `invitation`
    /// the folder's is used. The swarm is looked for at `peers`, the invitation's peers, and those that the folder remembers,
    /// and then in the `dht` if the run has records there.
    pub fn begin(
        folder: &Path,
        invitation: Option<Invitation>,
        peers: &[Place],
        dht: Dht,
        tell: impl FnMut(Tidings) + 'static,
    ) -> Result<Self, FetchError> {
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(StartError::Threads)?;
        let has_records = invitation.as_ref().is_some_and(|it| it.record_keys().is_some());
        let search_patience = if has_records { RENDEZVOUS_PATIENCE } else { SEARCH_PATIENCE };
        let mut config = Config { search_patience, dht, ..Config::new(folder, invitation) };
        let remembered = Addresses::of(folder);
        // The folder's own peer may be running, and may be the only one that this machine can reach.
        let own = remembered.ports().into_iter().map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
        config.bootstrap = runtime.block_on(places::resolve(peers)).into_iter().chain(own).collect();
        let (invitation, signed) = runtime.block_on(join::papers(&mut config))?;
        let mut addresses = runtime.block_on(places::resolve(&join::places_of(&invitation, &config.bootstrap)));
        addresses.extend(remembered.read());

        let (charter, identity, clock) = (signed.charter().clone(), Identity::generate(), Clock::start());
        let admission =
            Admission::new(net::VERSION, &identity, &invitation, signed.clone(), Dossier::borrowed_from(folder));
        if admission.is_revoked() {
            return Err(StartError::from(JoinError::Revoked(invitation.volunteer().name)).into());
        }
        let network = runtime.block_on(undialable_network(&charter, &identity, &admission, clock))?;
        // Whatever cannot be read is left out, since the swarm may have it.
        let disk = own_disk(folder, &signed).0;
        let amendments = KnownAmendments::on_disk(&disk.anchors);
        let arrival = Arrival {
            disk,
            charter,
            organiser: PeerKey(signed.run().organiser.0),
            verifier: Arc::new(identity),
            passes: admission.clone(),
            addresses,
        };
        Ok(Self {
            folder: folder.into(),
            charter: signed,
            admission,
            clock,
            visitor: Visitor::new(arrival, clock.now()),
            amendments,
            rendezvous: Rendezvous::start(&invitation, &config.dht).map_err(StartError::Threads)?,
            total_bytes: None,
            tell: Box::new(tell),
            network: Some(network),
            runtime,
        })
    }

    /// Has it keep away from those who are revoked, though no peer in reach may know of that. Call it before the rest.
    pub fn exclude(&mut self, revocations: Vec<Revocation>) {
        revocations.into_iter().for_each(|revocation| _ = self.admission.revoke(revocation));
    }

    /// The run.
    pub fn charter(&self) -> &SignedCharter {
        &self.charter
    }

    /// Whose peer one is that has answered.
    pub fn name_of(&self, peer: &PeerKey) -> Option<Name> {
        self.admission.volunteer_of(peer).map(|volunteer| volunteer.name)
    }

    /// Whether the swarm, or a call of [`exclude`](Self::exclude), has shown that a voter's invitation is revoked.
    pub fn is_revoked(&self, voter: &Voter) -> bool {
        self.admission.knows_revoked(voter.invitation)
    }

    /// Fetches a state, with or without the optimizer's slots.
    pub fn fetch(mut self, wish: Wish, slots: Slots) -> Result<Fetched, FetchError> {
        let charter = self.charter.charter().clone();
        let wanted: Vec<u32> = slots.chunks(&charter.model).collect();
        let values: u64 = wanted.iter().map(|&index| charter.model.state_chunk_len(index) as u64).sum();
        self.total_bytes = Some(values * size_of::<f32>() as u64);
        self.visitor.fetch(wish, wanted);
        loop {
            let copy = self.outcome()?;
            let StateCopy { has_conflict, has_answer, later_saved, run_epoch, first, last, .. } = copy;
            let StateCopy { seal, chunks, is_saved, is_newest, is_current, is_at_recovery, .. } = copy;
            let state = match chunks {
                Some(chunks) => {
                    let chunk =
                        |index| chunks.get(&index).map_or(Chunk::from_values(Vec::new()), |it| it.coded().decode());
                    Some((0..charter.model.state_chunks()).map(chunk).collect())
                }
                None => disk::read_state(&self.folder, &charter, &seal).ok().flatten(),
            };
            if let Some(state) = state {
                self.finish_progress();
                self.amendments.add(seal.course().amendments());
                let known = self.amendments()?;
                return Ok(Fetched {
                    course: known.course_after(&charter, &seal, &first.body, &last.body),
                    amendments: known,
                    charter,
                    seal,
                    state,
                    is_saved,
                    is_newest,
                    is_current,
                    later_saved,
                    is_at_recovery,
                    has_conflict,
                    has_answer,
                    run_epoch,
                    first,
                });
            }
        }
    }

    /// Says which state an order is to name. See [`Visitor::verify`].
    pub fn verify(&mut self, wish: Wish) {
        self.total_bytes = Some(self.charter.charter().model.state_values() * size_of::<f32>() as u64);
        self.visitor.verify(wish);
    }

    /// Finds out whether the voters can make anchors.
    pub fn quorum(&mut self) -> Result<Quorum, FetchError> {
        self.until(|visitor| visitor.quorum())
    }

    /// Waits so long at most for the voters to drop those who are revoked. `None` if no peer has answered.
    pub fn handover(&mut self, patience: Duration) -> Result<Option<Handover>, FetchError> {
        let (clock, deadline) = (self.clock, self.clock.now() + patience);
        let is_over = |it: &Option<Handover>| it.is_some_and(|it| it != Handover::Pending) || clock.now() > deadline;
        self.until(|visitor| Some(visitor.handover()).filter(is_over))
    }

    /// See [`Visitor::warrant`].
    pub fn warrant(&self, is_forced: bool) -> Result<Warrant, NoWarrant> {
        self.visitor.warrant(is_forced)
    }

    /// See [`Visitor::warrant_after_revocation`].
    pub fn warrant_after_revocation(&self) -> Result<Warrant, NoWarrant> {
        self.visitor.warrant_after_revocation()
    }

    /// See [`Visitor::basis`].
    pub fn basis(&self) -> Basis {
        self.visitor.basis()
    }

    /// See [`Visitor::amendments_in_reach`].
    pub fn amendments_in_reach(&self) -> usize {
        self.visitor.amendments_in_reach()
    }

    /// See [`Visitor::has_conflict`].
    pub fn has_conflict(&self) -> bool {
        self.visitor.has_conflict()
    }

    /// See [`Visitor::go_by`].
    pub fn go_by(&mut self, peer: &Place) -> Result<(), FetchError> {
        let addresses = self.runtime.block_on(places::resolve(std::slice::from_ref(peer)));
        (!addresses.is_empty()).then(|| self.visitor.go_by(addresses)).ok_or(VisitError::NoAnswer.into())
    }

    /// See [`Visitor::newest`].
    pub fn newest(&self) -> AnchorId {
        self.visitor.newest()
    }

    /// Hands over a signed warrant, and waits so long at most for it to take effect. True if it does.
    pub fn deliver_warrant(&mut self, warrant: Warrant, patience: Duration) -> Result<bool, FetchError> {
        let (clock, deadline) = (self.clock, self.clock.now() + patience);
        self.visitor.deliver_warrant(warrant);
        self.until(|visitor| {
            let is_over = visitor.has_warrant_lapsed() || clock.now() > deadline;
            Some(visitor.is_warrant_in_effect()).filter(|&is_in_effect| is_in_effect || is_over)
        })
    }

    /// Waits until that state has been verified, and drafts the order. See [`Visitor::draft`].
    pub fn draft(&mut self) -> Result<Option<Draft>, FetchError> {
        self.outcome()?;
        self.finish_progress();
        Ok(self.visitor.draft())
    }

    /// See [`Visitor::repeat`].
    pub fn repeat(&self) -> Repeat {
        self.visitor.repeat()
    }

    /// Keeps in touch with the swarm, and keeps the state on loan, while `work` waits for the user.
    pub fn meanwhile<T: Send + 'static>(&mut self, work: impl FnOnce() -> T + Send + 'static) -> Result<T, FetchError> {
        let (done, result) = std::sync::mpsc::channel();
        std::thread::spawn(move || done.send(work()));
        self.until(|_| result.try_recv().ok())
    }

    /// Asks the swarm once more. See [`Visitor::still_holds`].
    pub fn still_holds(&mut self, draft: &Draft) -> Result<bool, FetchError> {
        self.visitor.tick(self.clock.now());
        self.visitor.look_again();
        self.until(|visitor| visitor.still_holds(draft))
    }

    /// Has the peers copy and keep a signed order's state, and says how many have it. See [`Visitor::reserve`].
    pub fn reserve(&mut self, order: &Anchor) -> Result<usize, FetchError> {
        self.visitor.reserve(order);
        self.copies()
    }

    /// See [`Visitor::copies`].
    pub fn copies(&mut self) -> Result<usize, FetchError> {
        self.until(|visitor| visitor.copies())
    }

    /// Whether the peer's folder at this path has a state.
    pub fn is_stored_in(&self, folder: &Path, state: Rank) -> bool {
        disk::stored_seals(folder, &self.charter).into_iter().flatten().any(|seal| seal.rank() == state)
    }

    /// Fetches the state of a draft into `folder`, as a file that any peer can start from. Gives its path.
    pub fn keep_copy(&mut self, draft: &Draft, folder: &Path) -> Result<PathBuf, FetchError> {
        let charter = self.charter.charter().clone();
        self.total_bytes = Some(charter.model.state_values() * size_of::<f32>() as u64);
        let count = charter.model.state_chunks();
        let (seal, mut failure) = (self.outcome()?.seal, None);
        (seal.rank() == draft.state).then_some(()).ok_or(VisitError::NoState)?;
        let batches = (0..count).step_by(COPY_BATCH as usize).map_while(|first| {
            self.visitor.fetch_again(first..count.min(first + COPY_BATCH));
            self.outcome().map_err(|error| failure = Some(error)).ok()?.chunks
        });
        let state = batches.flatten().map(|(_, chunk)| chunk.coded().decode());
        let written = disk::write_spare_state(folder, &charter.model, &seal, state);
        self.finish_progress();
        failure.map_or(Ok(()), Err)?;
        Ok(written.map_err(StartError::from)?)
    }

    /// Asks the swarm once more, if the request is for a warrant. See [`Visitor::are_signers_there`].
    pub fn are_signers_there(&mut self, request: &Request) -> Result<bool, FetchError> {
        let Subject::Warrant(warrant) = &request.subject else { return Ok(true) };
        self.visitor.tick(self.clock.now());
        self.visitor.look_again();
        self.until(|visitor| visitor.are_signers_there(warrant))
    }

    /// Hands over a signed order, and waits so long at most for it to take effect.
    pub fn deliver(&mut self, order: Anchor, patience: Duration) -> Result<Delivery, FetchError> {
        let (clock, deadline) = (self.clock, self.clock.now() + patience);
        self.visitor.deliver(order);
        let is_over = |delivery: &Delivery| !matches!(delivery, Delivery::Pending { .. }) || clock.now() > deadline;
        self.until(|visitor| visitor.delivery().filter(is_over))
    }

    /// Waits so long at most to know where the run stands. See [`Visitor::footing`].
    pub fn footing(&mut self, patience: Duration) -> Result<Option<Footing>, FetchError> {
        let (clock, deadline) = (self.clock, self.clock.now() + patience);
        self.visitor.forget_head();
        self.until(|visitor| Some(visitor.footing()).filter(|it| it.is_some() || clock.now() > deadline))
    }

    /// See [`Visitor::older_than`].
    pub fn older_than(&mut self, version: u32) -> Result<Vec<PeerKey>, FetchError> {
        self.until(|visitor| visitor.older_than(version))
    }

    /// See [`Visitor::deliver_amendments`].
    pub fn bring(&mut self, amendments: Amendments) {
        self.visitor.deliver_amendments(amendments);
    }

    /// See [`Visitor::run_end`].
    pub fn run_end(&self) -> RunEnd {
        self.visitor.run_end()
    }

    /// Hands over signed amendments, and waits so long at most for a peer to have them. True if one does.
    pub fn hand_over(&mut self, amendments: Amendments, patience: Duration) -> Result<bool, FetchError> {
        let (clock, deadline, count) = (self.clock, self.clock.now() + patience, amendments.list().len());
        self.bring(amendments);
        self.until(|visitor| Some(visitor.amendments_in_reach() >= count).filter(|&has| has || clock.now() > deadline))
    }

    /// Hands over signed amendments, and gives the first anchored seal that has them, or has others in their place. `None` if
    /// no quorum has been at work for as long as `patience`.
    pub fn confirm(&mut self, amendments: Amendments, patience: Duration) -> Result<Option<Seal>, FetchError> {
        let (clock, mut worked_at) = (self.clock, self.clock.now());
        self.bring(amendments);
        self.until(|visitor| {
            if visitor.quorum() == Some(Quorum::Working) {
                worked_at = clock.now();
            }
            let head = visitor.are_amendments_anchored().and_then(|_| visitor.head().cloned());
            (head.is_some() || clock.now() - worked_at > patience).then_some(head)
        })
    }

    fn finish_progress(&mut self) {
        self.total_bytes = None;
        (self.tell)(Tidings::Finished);
    }

    fn outcome(&mut self) -> Result<StateCopy, FetchError> {
        match (self.until(Visitor::outcome)?, self.admission.only_other_version()) {
            (Err(_), Some(theirs)) => {
                Err(StartError::from(JoinError::Version { ours: swarmstep_protocol::VERSION, theirs }).into())
            }
            (outcome, _) => Ok(outcome.inspect_err(|_| (self.tell)(Tidings::Otherwise(self.visitor.unanchored())))?),
        }
    }

    /// Drives the visitor until it has the answer to a question.
    fn until<T>(&mut self, mut answer: impl FnMut(&mut Visitor) -> Option<T>) -> Result<T, FetchError> {
        let Self { admission, clock, visitor, rendezvous, total_bytes, tell, network, runtime, .. } = self;
        let network = network.as_mut().expect("it is closed only when the visit is dropped");
        let name = |peer: &PeerKey| admission.volunteer_of(peer).map(|volunteer| volunteer.name);
        runtime.block_on(async {
            let mut ticks = interval(TICK);
            ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            loop {
                tokio::select! {
                    event = network.next() => translate(event)?.into_iter().for_each(|event| visitor.handle(clock.now(), event)),
                    Some(event) = rendezvous.next() => visitor.handle(clock.now(), event),
                    _ = ticks.tick() => {
                        visitor.tick(clock.now());
                        if let Some(((epoch, bytes), total_bytes)) = visitor.progress().zip(*total_bytes) {
                            tell(Tidings::Progress { epoch, bytes, total_bytes });
                        }
                        if let Some(answer) = answer(visitor) {
                            return Ok(answer);
                        }
                    }
                }
                while let Some(action) = visitor.poll() {
                    match action {
                        Action::Send { to, message, .. } => network.send(to, message.encode(), None, message.traffic(), message.lane()),
                        Action::Greet(address) => network.greet(address),
                        Action::AskRendezvous => rendezvous.ask(),
                        Action::Hangup(peer) => network.hang_up(peer),
                        Action::Note(Note::Refused { from: Some(liar), reason }) => tell(Tidings::Liar(name(&liar.key), reason)),
                        Action::Note(Note::Conflict(peer)) => tell(Tidings::Conflict(name(&peer.key))),
                        other => unreachable!("a visitor never asks for {other:?}"),
                    }
                }
            }
        })
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        self.network.take().into_iter().for_each(|network| self.runtime.block_on(network.close()));
    }
}

/// What can be read, and the errors for what cannot.
fn own_disk(folder: &Path, charter: &SignedCharter) -> (OwnDisk, Vec<FolderError>) {
    let mut errors = Vec::new();
    let (file, mut anchors) = disk::read_votes(folder).map_err(|error| errors.push(error)).unwrap_or_default();
    let newest = file.as_ref().and_then(|file| file.newest());
    // An order is in the log before it is in the vote file, and may have given up what that calls saved.
    let is_overruled = anchors.iter().any(|it| it.body.id.era > newest.map_or(0, |newest| newest.body.id.era));
    // A file of format 4 may name a checkpoint beyond the floor of an order.
    let is_kept = |saved: &Checkpoint| newest.is_some_and(|it| saved.rank.epoch <= it.body.floor.rank.epoch);
    let saved = file.as_ref().and_then(|file| file.saved()).filter(|saved| !is_overruled && is_kept(saved));
    anchors.extend(newest.cloned());
    let seals = disk::stored_seals(folder, charter).into_iter();
    let states = seals.filter_map(|seal| seal.map_err(|error| errors.push(error)).ok()).collect();
    (OwnDisk { anchors, saved, states }, errors)
}

async fn undialable_network(
    charter: &Charter,
    identity: &Identity,
    admission: &Arc<Admission>,
    clock: Clock,
) -> Result<Network, StartError> {
    let listen = (Ipv4Addr::LOCALHOST, 0).into();
    let settings = net::Settings {
        routing_wait_seconds: OPENING_SECONDS,
        identity: identity.clone(),
        incarnation: rand::random(),
        admission: admission.clone(),
        listen,
        public_address: None,
        former_ports: Vec::new(),
        upnp: false,
        datagrams: None,
        max_chunk_values: charter.model.longest_chunk_len(),
        max_queued_bytes: MAX_QUEUED_BYTES,
        counters: Arc::default(),
        clock,
    };
    let network = Network::start(transport::tcp(), settings).await;
    let mut network = network.map_err(|cause| StartError::Listen { address: listen, cause })?;
    network.stay_undialable();
    Ok(network)
}

fn translate(event: NetEvent) -> Result<Option<Event>, StartError> {
    Ok(match event {
        NetEvent::Received { from, body, chunk } => Message::decode(&body).ok().map(|message| Event::Received {
            from,
            message,
            payload: chunk.map(Payload::from),
        }),
        NetEvent::Heard(peer) => Some(Event::Heard(peer)),
        NetEvent::Met(contact) => Some(Event::Met(contact)),
        NetEvent::Lost(peer) => Some(Event::Lost(peer)),
        NetEvent::Barred(error) => return Err(error.into()),
        NetEvent::Reachable(_) | NetEvent::Untested(..) | NetEvent::Punched(_) | NetEvent::Found(_) => None,
    })
}

/// The best state in a peer's folder that its own anchors allow, or else the one that is `named`. The swarm may have gone
/// on since, or another way.
pub fn read_stored(folder: &Path, named: Option<SealName>) -> Result<Fetched, FetchError> {
    let nothing = |others| FetchError::NothingStored(folder.into(), others);
    let signed =
        disk::read_signed_charter(folder).map_err(StartError::from)?.ok_or_else(|| nothing(Unanchored::default()))?;
    let charter = signed.charter().clone();
    let (OwnDisk { anchors, saved, mut states }, mut errors) = own_disk(folder, &signed);
    // What cannot be read may be a better state, or the order that has undone this one.
    let is_found = states.iter().any(|seal| Some(SealName::of(seal.hash())) == named);
    if let Some(error) = errors.pop().filter(|_| !is_found) {
        return Err(FetchError::Unreadable(error));
    }
    let mut log = AnchorLog::new(&charter, PeerKey(signed.run().organiser.0));
    let amendments = KnownAmendments::on_disk(&anchors);
    let last_era = anchors.last().map_or(0, |anchor| anchor.body.id.era);
    anchors.into_iter().for_each(|anchor| _ = log.accept(anchor, &Ed25519Verifier));
    let others = states.iter().map(|seal| seal.rank()).filter(|it| Some(SealName::of(it.seal)) != named);
    let others = Unanchored::near(None, others);
    if log.id().era < last_era && !is_found {
        return Err(FetchError::LacksOrder(folder.into(), others));
    }
    // A past floor is old, but unlike a state that an anchor has left behind it is in the run's history.
    let anchor = log.newest();
    states.retain(|seal| match named {
        Some(name) => SealName::of(seal.hash()) == name,
        None => anchor.tier(seal) > Tier::BelowFloor || anchor.past.iter().any(|past| past.seal == seal.hash()),
    });
    states.sort_by_key(|seal| anchor.merit(seal));
    let read = |seal: Seal| disk::read_state(folder, &charter, &seal).map(|state| Some(seal).zip(state)).transpose();
    let (seal, state) =
        states.into_iter().rev().find_map(read).ok_or_else(|| nothing(others))?.map_err(FetchError::Unreadable)?;
    let (is_saved, run_epoch) = (saved == Some(seal.checkpoint()), anchor.head.epoch.max(seal.epoch));
    // The journal may be further on, and so may a state that is damaged.
    let is_newest = disk::last_stored_epoch(folder).is_ok_and(|last| last <= seal.epoch);
    let (is_current, is_at_recovery, has_conflict, has_answer) = Default::default();
    let first = log.first_anchor().clone();
    Ok(Fetched {
        course: amendments.course_after(&charter, &seal, &first.body, anchor),
        amendments,
        charter,
        seal,
        state,
        is_saved,
        is_newest,
        is_current,
        later_saved: None,
        is_at_recovery,
        has_conflict,
        has_answer,
        run_epoch,
        first,
    })
}
