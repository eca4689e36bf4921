//! The lab's peer process: an ordinary node with the stand-in trainer, on an emulated link.
//!
//! `skew` does nothing here. The protocol reads no wall clock, and a node takes a jump of it only for a possible pause.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use nix::sys::prctl::set_pdeathsig;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::Signal;
use serde::de::DeserializeOwned;
use swarmstep_node::rendezvous::{Access, Dht};
use swarmstep_node::trust::SignedCharter;
use swarmstep_node::{Config, Handle, Invitation, Node, Observer, StartError, StopError, transport};
use swarmstep_protocol::{Assurance, Note, PeerKey, Seal, Traffic};
use swarmstep_tensor::{Chunk, Hash};
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::net::unix::pipe::Receiver;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use super::clock::Clock;
use super::pipe::{self, Assignment, Briefing, Tally, Word};
use super::usage::{USAGE_EVERY, UsageMeter};
use crate::link::{LinkTransport, Router, Table, datagrams};
use crate::record::{Entry, Line, Name};
use crate::standin::{Controls, Network, StandIn};

const TALLY_EVERY: Duration = Duration::from_secs(1);

/// Only a seal's maker notes it. About so many of those who take it write it down too, so that it outlives a host.
const SEAL_WITNESSES: u64 = 16;

/// What Rust's own runtime exits with after a panic on the main thread.
const PANICKED: i32 = 101;

/// Why a peer's process failed.
#[derive(Debug, thiserror::Error)]
pub enum PeerError {
    /// It was not started by a launcher, or that has gone.
    #[error("cannot hear from the launcher: {0}")]
    Launcher(#[from] io::Error),
    /// Its node did not start.
    #[error(transparent)]
    Start(#[from] StartError),
    /// Its node failed.
    #[error(transparent)]
    Stop(#[from] StopError),
}

/// Is the peer that standard input describes, until SIGTERM. Only the launcher has any use for this.
pub fn peer() -> Result<(), PeerError> {
    // This works on a frozen process too. If the launcher died before now, the end of the input says so.
    set_pdeathsig(Signal::SIGKILL).map_err(io::Error::from)?;
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report_panic(panic);
        // A panic on any thread must fail the run, and not leave half a peer behind.
        std::process::exit(PANICKED);
    }));
    let wanted = std::env::var("RUST_LOG").ok().and_then(|targets| targets.parse().ok());
    let filter: Targets = wanted.unwrap_or_else(|| Targets::new().with_default(LevelFilter::INFO));
    // On a full disk the log cannot be written either, and saying so there would panic.
    let log = tracing_subscriber::fmt::layer().with_writer(io::stderr).log_internal_errors(false);
    tracing_subscriber::registry().with(log).with(filter).init();

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(live());
    runtime.shutdown_background();
    result
}

async fn live() -> Result<(), PeerError> {
    let mut terminate = signal(SignalKind::terminate())?;
    // With a handler, a write beyond the limit on files merely fails.
    let _file_too_large = signal(SignalKind::from_raw(Signal::SIGXFSZ as i32))?;
    let mut input = BufReader::new(Receiver::from_owned_fd(io::stdin().as_fd().try_clone_to_owned()?)?).lines();
    let assignment: Assignment = read(&mut input).await?;
    let first_briefing: Briefing = read(&mut input).await?;
    tracing::info!(pid = std::process::id(), since_launch = ?assignment.clock.now(), "starting");
    let (mut peer, node) = Peer::start(&assignment, first_briefing)?;

    let mut ended = tokio::task::spawn_blocking(|| node.wait());
    let mut tallies = tokio::time::interval(TALLY_EVERY);
    tallies.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let (mut meter, mut readings) = (UsageMeter::default(), tokio::time::interval(USAGE_EVERY));
    readings.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = readings.tick(), if assignment.notes_usage => peer.note_usage(&mut meter),
            briefing = read(&mut input) => peer.follow(briefing?),
            Ok(()) = peer.adopted.changed(), if peer.loss_owed => peer.pay_loss(),
            _ = tallies.tick() => peer.tally(),
            _ = terminate.recv() => peer.node.leave(),
            result = &mut ended => {
                peer.tally();
                return Ok(result.map_err(io::Error::other)??);
            }
        }
    }
}

async fn read<T: DeserializeOwned>(input: &mut Lines<BufReader<Receiver>>) -> io::Result<T> {
    Ok(serde_json::from_str(&input.next_line().await?.ok_or(io::ErrorKind::UnexpectedEof)?)?)
}

fn read_names(path: &Path) -> io::Result<BTreeMap<String, Name>> {
    Ok(serde_json::from_slice(&std::fs::read(path)?)?)
}

/// Standard output is flushed at each newline, so the word is out of the process when this returns.
fn say(word: &Word) {
    io::stdout().write_all(&pipe::encode(word)).expect("the launcher outlives its peers");
}

fn record(clock: Clock, entry: Entry) {
    say(&Word::Line(Line { t: clock.now().as_secs_f64(), entry, peer: None }));
}

/// Makes every write of this process to a file fail, or work again.
fn fill_disk(full: bool) -> nix::Result<()> {
    let (_, most_bytes) = getrlimit(Resource::RLIMIT_FSIZE)?;
    setrlimit(Resource::RLIMIT_FSIZE, if full { 0 } else { most_bytes }, most_bytes)
}

/// The lab's DHT, called from wherever the peer is just then. No peer of the lab is ever given the public one.
fn own_dht(assignment: &Assignment) -> io::Result<Dht> {
    let (links, index, nodes) = (Table::open(&assignment.links)?, assignment.index, assignment.dht.clone());
    Ok(Dht::Private(Arc::new(move || {
        (!links.rows()[index].is_cut_off()).then(|| Access { nodes: nodes.clone(), from: links.ip(index) })
    })))
}

/// The lab's handles on a running node.
struct Peer {
    node: Handle,
    trainer: Controls,
    router: Arc<Router>,
    stand_in: StandIn,
    clock: Clock,
    briefing: Briefing,
    /// The epoch and the small network of its state.
    adopted: watch::Receiver<(u64, Arc<Network>)>,
    loss_owed: bool,
    tally: Tally,
}

impl Peer {
    fn start(assignment: &Assignment, briefing: Briefing) -> Result<(Self, Node), PeerError> {
        let Assignment { seed, ref run, clock, port, index, .. } = *assignment;
        let stand_in = StandIn::of_run(seed, run);
        let state = stand_in.initial_state();
        let (adopt, adopted) = watch::channel((0, Arc::new(Network::of_state(&state))));
        let (names, names_file) = (read_names(&assignment.names)?, assignment.names.clone());
        let trainer = stand_in.trainer(briefing.samples_per_s, assignment.batch);
        let controls = trainer.controls();
        controls.poison(briefing.poisoned);
        controls.attack(briefing.attack);

        let links = Table::open(&assignment.links)?;
        let own_address = SocketAddr::from((assignment.home_ip.unwrap_or(links.ip(index)), port));
        let router = Router::new(Arc::new(links), index);
        let link = router.clone();
        let config = Config {
            listen: (Ipv4Addr::UNSPECIFIED, port).into(),
            public_address: assignment.bootstrap.contains(&own_address).then_some(own_address),
            bootstrap: assignment.bootstrap.clone(),
            dht: own_dht(assignment)?,
            charter: Some(SignedCharter::decode(&std::fs::read(&assignment.charter)?).map_err(io::Error::other)?),
            // Nobody looks at a lab peer's status, and its link is the scenario's affair.
            keeps_status: false,
            slow_link_patience: None,
            max_monthly_bytes: assignment.capped.then_some(u64::MAX / 2),
            datagrams: Some(match assignment.home_ip {
                Some(_) => transport::udp(),
                None => datagrams(router.clone()),
            }),
            transport: match assignment.home_ip {
                Some(_) => Box::new(transport::tcp),
                None => Box::new(move || transport::boxed(LinkTransport::new(link.clone()))),
            },
            ..Config::new(&assignment.folder, assignment.invitation.parse::<Invitation>().map_err(io::Error::other)?)
        };
        let config = Config { initial_state: Some(state), ..config };
        let node =
            Node::start(config, Some(trainer), Scribe { index, clock, names, names_file, adopt, saved_epoch: 0 })?;
        let mut peer = Self {
            node: node.handle(),
            trainer: controls,
            router,
            stand_in,
            clock,
            briefing: Briefing::default(),
            adopted,
            loss_owed: false,
            tally: Tally::default(),
        };
        peer.follow(briefing);
        Ok((peer, node))
    }

    fn follow(&mut self, briefing: Briefing) {
        self.router.refresh();
        self.trainer.set_speed(briefing.samples_per_s);
        self.trainer.poison(briefing.poisoned);
        self.trainer.attack(briefing.attack);
        if briefing.disk_full != self.briefing.disk_full {
            fill_disk(briefing.disk_full).expect("a soft limit can be set to anything up to the hard one");
        }
        self.loss_owed |= briefing.loss_of_epoch != self.briefing.loss_of_epoch;
        self.briefing = briefing;
        self.pay_loss();
    }

    fn pay_loss(&mut self) {
        let (epoch, network) = self.adopted.borrow_and_update().clone();
        if self.loss_owed && self.briefing.loss_of_epoch.is_some_and(|wanted| wanted <= epoch) {
            self.loss_owed = false;
            record(self.clock, Entry::Loss { epoch, value: self.stand_in.loss_of(&network) });
        }
    }

    fn note_usage(&self, meter: &mut UsageMeter) {
        let sent_bytes = self.router.row().counters.sent_bytes.load(Relaxed);
        record(self.clock, Entry::Usage(meter.read(sent_bytes, self.node.counters().received_bytes())));
    }

    fn tally(&mut self) {
        let counters = self.node.counters();
        let tally = Tally {
            state_sent_bytes: counters.sent_bytes(Traffic::State),
            peak_dht_requests_per_s: counters.peak_dht_requests_per_second(),
        };
        if std::mem::replace(&mut self.tally, tally) != tally {
            say(&Word::Tally(tally));
        }
    }
}

/// Writes down each note before the node acts on it.
struct Scribe {
    index: usize,
    clock: Clock,
    /// By public key, in hex.
    names: BTreeMap<String, Name>,
    /// It also has the keys of those whose folders have been emptied since this process started.
    names_file: PathBuf,
    adopt: watch::Sender<(u64, Arc<Network>)>,
    saved_epoch: u64,
}

impl Scribe {
    /// A key that nobody enrolled stands for itself, and the checker will find that no such peer did anything.
    fn name_of(&self, key: &PeerKey) -> Name {
        let key = key.to_string();
        let known = self.names.get(&key).cloned();
        known.or_else(|| read_names(&self.names_file).ok()?.remove(&key)).unwrap_or_else(|| key.into())
    }

    fn is_witness(&self, seal: &Seal) -> bool {
        let draw = Hash::of_value("witness", &(seal.hash(), self.index)).prefix();
        draw % (seal.roster.0.len().max(1) as u64) < SEAL_WITNESSES
    }
}

impl Observer for Scribe {
    fn note(&mut self, note: &Note) {
        record(self.clock, Entry::from_note(note, |key| self.name_of(key)));
    }

    fn adopt(&mut self, seal: &Seal, state: &[Chunk], assurance: Assurance) {
        self.adopt.send_replace((seal.epoch.0, Arc::new(Network::of_state(state))));
        if seal.epoch.0 > 0 && self.is_witness(seal) {
            record(self.clock, Entry::of_seal(seal, |key| self.name_of(key)));
        }
        if let Some(saved) = assurance.saved.filter(|saved| saved.rank.epoch.0 > self.saved_epoch) {
            self.saved_epoch = saved.rank.epoch.0;
            say(&Word::Saved { epoch: self.saved_epoch, state: saved.state.into() });
        }
    }
}
