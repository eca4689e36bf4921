//! Networks on loopback for tests to steer, and a relay that makes the path between two of them slow or dead.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use swarmstep_protocol::{Charter, Clauses, Contact, Lane, Manifest, PeerId, Samples, Staleness, Traffic};
use swarmstep_tensor::{Chunk, Codec, Hash, Model};
use swarmstep_trust::{Invitation, Organiser};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until, timeout};

use crate::admission::Admission;
use crate::clock::Clock;
use crate::disk::Dossier;
use crate::keys::Identity;
use crate::net::{NetEvent, Network, Settings, VERSION};
use crate::transport;

pub const OPEN_RUN: &str = "open";
pub const CHUNK_VALUES: usize = 64 << 10;
/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

pub fn any_port() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

pub fn organiser(run: &str) -> Organiser {
    let charter = Charter {
        name: run.into(),
        model: Model::flat(1, 0.1),
        initial_state: Manifest(vec![Hash::default()].into_iter().collect()),
        target: Samples(1),
        staleness: Staleness::Zero,
        checkpoint_every: 1,
        gradient_limit: 1.0,
        codec: Codec::F32,
        founder: crate::disk::public_key([2; 32]),
        go_on_alone: false,
        clauses: Clauses { open: run == OPEN_RUN, ..Default::default() },
        rows: None,
    };
    Organiser::with_secret([1; 32], charter)
}

/// One whose name begins with `stranger` has no vote.
pub fn invitation(run: &str, name: &str) -> Invitation {
    let invite = if name.starts_with("stranger") { Organiser::invite_without_vote } else { Organiser::invite };
    invite(&organiser(run), &name.parse().unwrap(), 0)
}

pub fn settings() -> Settings {
    settings_of(Identity::generate(), "ours", "ada", VERSION)
}

/// The host has no folder, so nothing that it would save is kept.
pub fn settings_of(identity: Identity, run: &str, name: &str, version: u32) -> Settings {
    let (charter, nowhere) =
        (organiser(run).charter().clone(), Dossier::borrowed_from(tempfile::tempdir().unwrap().path()));
    Settings {
        admission: Admission::new(version, &identity, &invitation(run, name), charter, nowhere),
        identity,
        incarnation: rand::random(),
        listen: any_port(),
        public_address: None,
        former_ports: Vec::new(),
        upnp: false,
        datagrams: Some(transport::udp()),
        routing_wait_seconds: 0,
        max_chunk_values: CHUNK_VALUES,
        max_queued_bytes: 1 << 32,
        counters: Arc::default(),
        clock: Clock::start(),
    }
}

pub fn full_chunk() -> Chunk {
    Chunk::from_values((0..CHUNK_VALUES).map(|index| index as f32).collect())
}

type Order = Box<dyn FnOnce(&mut Network) + Send>;

/// A network that runs by itself.
pub struct Host {
    pub id: PeerId,
    pub address: SocketAddr,
    orders: mpsc::UnboundedSender<Order>,
    events: mpsc::UnboundedReceiver<NetEvent>,
    task: JoinHandle<()>,
}

impl Host {
    pub async fn new() -> Self {
        Self::with(settings()).await
    }

    pub async fn with(settings: Settings) -> Self {
        let id = PeerId { incarnation: settings.incarnation, key: settings.identity.key() };
        let mut network = Network::start(transport::tcp(), settings).await.unwrap();
        let address = network.listen_address();
        let (orders, mut ordered) = mpsc::unbounded_channel::<Order>();
        let (tell, events) = mpsc::unbounded_channel();
        let task = tokio::spawn(async move {
            loop {
                tokio::select! {
                    biased;
                    order = ordered.recv() => match order {
                        Some(order) => order(&mut network),
                        None => return network.close().await,
                    },
                    event = network.next() => drop(tell.send(event)),
                }
            }
        });
        Self { id, address, orders, events, task }
    }

    pub fn contact(&self) -> Contact {
        self.via(self.address)
    }

    pub fn via(&self, address: SocketAddr) -> Contact {
        Contact { id: self.id, address: Some(address) }
    }

    pub fn without_address(&self) -> Contact {
        Contact { id: self.id, address: None }
    }

    pub fn order(&self, order: impl FnOnce(&mut Network) + Send + 'static) {
        assert!(self.orders.send(Box::new(order)).is_ok());
    }

    pub async fn ask<T: Send + 'static>(&self, question: impl FnOnce(&mut Network) -> T + Send + 'static) -> T {
        let (tell, answer) = oneshot::channel();
        self.order(|network| _ = tell.send(question(network)));
        answer.await.unwrap()
    }

    /// Waits until something is true of the network.
    pub async fn until(&self, condition: impl Fn(&mut Network) -> bool + Send + Copy + 'static) {
        let mut polls = tokio::time::interval(Duration::from_millis(10));
        let met = async {
            while !self.ask(condition).await {
                polls.tick().await;
            }
        };
        timeout(PATIENCE, met).await.expect("the condition never held");
    }

    pub fn send(&self, to: Contact, number: u32, chunk: Option<Chunk>) {
        let lane = if chunk.is_some() { Lane::Bulk } else { Lane::Prompt };
        self.order(move |network| {
            network.send(to, number.to_le_bytes().into(), chunk.map(Into::into), Traffic::Gradient, lane)
        });
    }

    pub fn greet(&self, address: SocketAddr) {
        self.order(move |network| network.greet(address));
    }

    /// Skips events until one is picked.
    pub async fn first<T>(&mut self, mut pick: impl FnMut(NetEvent) -> Option<T>) -> T {
        let found = async {
            loop {
                if let Some(picked) = pick(self.events.recv().await.unwrap()) {
                    return picked;
                }
            }
        };
        timeout(PATIENCE, found).await.expect("the event never came")
    }

    /// The next `Received`, `Met` or `Lost`.
    pub async fn news(&mut self) -> NetEvent {
        use NetEvent::{Lost, Met, Received};
        self.first(|event| matches!(event, Received { .. } | Met(_) | Lost(_)).then_some(event)).await
    }

    pub async fn reachable(&mut self) -> Option<SocketAddr> {
        self.first(|event| if let NetEvent::Reachable(address) = event { Some(address) } else { None }).await
    }

    /// The next news must be this message.
    pub async fn expect(&mut self, from: PeerId, number: u32) {
        match self.news().await {
            NetEvent::Received { from: sender, body, .. } => {
                assert_eq!((sender, body), (from, number.to_le_bytes().into()))
            }
            other => panic!("expected message {number}, got {other:?}"),
        }
    }

    pub async fn leave(self) {
        drop(self.orders);
        self.task.await.unwrap();
    }
}

/// What a [`Relay`] does to each direction of each connection.
#[derive(Clone, Copy)]
pub struct Path {
    pub delay: Duration,
    pub bits_per_second: f64,
}

pub const FAST: Path = Path { delay: Duration::ZERO, bits_per_second: f64::INFINITY };

pub struct Relay {
    pub address: SocketAddr,
    /// Towards the target, and back.
    cuts: [watch::Sender<()>; 2],
    target: watch::Sender<SocketAddr>,
}

impl Relay {
    pub async fn to(target: SocketAddr, path: Path) -> Self {
        let listener = TcpListener::bind(any_port()).await.unwrap();
        let (address, cuts) = (listener.local_addr().unwrap(), [(); 2].map(watch::Sender::new));
        let [there, back] = cuts.clone();
        let (target, current) = watch::channel(target);
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                let target = *current.borrow();
                let Ok(far) = TcpSocket::new_v4().unwrap().connect(target).await else { continue };
                near.set_nodelay(true).and(far.set_nodelay(true)).unwrap();
                let ((near_in, near_out), (far_in, far_out)) = (near.into_split(), far.into_split());
                tokio::spawn(carry(near_in, far_out, path, there.subscribe()));
                tokio::spawn(carry(far_in, near_out, path, back.subscribe()));
            }
        });
        Self { address, cuts, target }
    }

    /// New connections go there.
    pub fn lead_to(&self, target: SocketAddr) {
        self.target.send_replace(target);
    }

    /// The connections that are open now fall silent for good, and neither end is told.
    pub fn cut(&self) {
        self.cuts.iter().for_each(|cut| cut.send_replace(()));
    }

    /// The same for what the target sends, and only that.
    pub fn cut_replies(&self) {
        self.cuts[1].send_replace(());
    }
}

async fn carry(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, path: Path, mut cut: watch::Receiver<()>) {
    let (enter, mut in_flight) = mpsc::unbounded_channel();
    let reading = async {
        let (enter, mut free_at, mut buffer) = (enter, Instant::now(), vec![0; 64 << 10]);
        while let Ok(count @ 1..) = from.read(&mut buffer).await {
            free_at = free_at.max(Instant::now()) + Duration::from_secs_f64(count as f64 * 8.0 / path.bits_per_second);
            let _ = enter.send((free_at + path.delay, buffer[..count].to_vec()));
            if free_at > Instant::now() + Duration::from_millis(5) {
                sleep_until(free_at - Duration::from_millis(5)).await;
            }
        }
    };
    let writing = async {
        while let Some((due, bytes)) = in_flight.recv().await {
            if due > Instant::now() {
                sleep_until(due).await;
            }
            if to.write_all(&bytes).await.is_err() {
                break;
            }
        }
        let _ = to.shutdown().await;
    };
    tokio::select! {
        biased;
        _ = cut.changed() => std::future::pending().await,
        _ = async { tokio::join!(reading, writing) } => {}
    }
}
