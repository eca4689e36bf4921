//! A link: one connection, and the task that reads and writes its frames.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::AsyncWriteExt;
use futures::channel::oneshot;
use libp2p::Stream;
use libp2p::swarm::ConnectionId;
use swarmstep_protocol::{PeerId, PeerKey, Traffic};
use tokio::sync::{Notify, mpsc};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

use super::allowance::{Allowance, Allowances, Share};
use super::copies::Doubt;
use super::frame::{Frame, FrameError, Hello, Reader, Signal};
use super::streams::{Lease, Opened};
use crate::Counters;
use crate::tuning::{HANDSHAKE_TIMEOUT, HEARD_EVERY};

/// How long a failed direction waits for the other, so that last words are still delivered.
const LINGER: Duration = Duration::from_millis(500);

/// What all of a node's links share.
#[derive(Clone)]
pub(super) struct Shared {
    /// Bounded: when it is full, links stop reading.
    pub reports: mpsc::Sender<(ConnectionId, Report)>,
    pub counters: Arc<Counters>,
    pub max_chunk_values: usize,
    pub allowances: Arc<Allowances>,
}

/// A link reads nothing after the hello until this is dropped.
pub(super) type Pause = oneshot::Sender<Infallible>;

/// What a link's task tells the network. `Hello` comes before all but `Ended`.
#[derive(Debug)]
pub(super) enum Report {
    Hello(Hello, Pause),
    Frame(Frame, Option<Share>),
    Heard,
    Ended(LinkError),
}

#[derive(Debug, thiserror::Error)]
pub(super) enum LinkError {
    #[error("it did not begin with a hello")]
    NoHello,
    #[error("its hello did not come in time")]
    Timeout,
    #[error("its invitation has all the connections that it may")]
    NoRoom,
    #[error(transparent)]
    Frame(FrameError),
    #[error("the connection closed: {0}")]
    Closed(#[from] io::Error),
}

impl From<FrameError> for LinkError {
    fn from(error: FrameError) -> Self {
        match error {
            FrameError::Io(error) => Self::Closed(error),
            other => Self::Frame(other),
        }
    }
}

impl LinkError {
    /// Whether the other end said something unacceptable, as opposed to going away.
    pub(super) fn is_refusal(&self) -> bool {
        !matches!(self, Self::Timeout | Self::NoRoom | Self::Closed(_))
    }
}

/// A frame to send, and what its bytes count as.
pub(super) type Parcel = (Frame, Traffic);

/// The allowance of the other end's invitation, and the link's place in it. A peer that was dialled shows its invitation
/// only with its first bytes.
type Claim = Arc<OnceLock<(Allowance, Share)>>;

/// A parcel in an outbox, with the room that it takes there.
type Queued = (Parcel, Option<[Share; 2]>);

/// The other end, or another machine of its invitation, has fallen too far behind.
pub(super) struct Overflow;

/// Dropping a link closes its connection at once.
pub(super) struct Link {
    pub key: PeerKey,
    pub libp2p_peer: libp2p::PeerId,
    pub remote: SocketAddr,
    /// Whether this end dialled.
    pub dialled: bool,
    /// The other end's, with its address kept up to date.
    pub hello: Option<Hello>,
    /// Holds the hello instead, while another life of the same key may be running.
    pub doubt: Option<Doubt>,
    /// For how long the other end has owed a sign of life.
    pub probed_seconds: Option<u32>,
    pub age_seconds: u32,
    pub lease: Lease,
    outbox: Option<mpsc::UnboundedSender<Queued>>,
    /// What bounds the outbox.
    claim: Claim,
    task: AbortHandle,
}

impl Link {
    /// Starts the link's task, which says `hello` first. `None` if a caller's invitation has no room for another link.
    pub(super) fn start(opened: Opened, key: PeerKey, hello: Hello, shared: &Shared) -> Option<Self> {
        let claim: Claim = match opened.listener {
            Some(_) => Arc::new(shared.allowances.claim(&key)?.into()),
            None => Arc::default(),
        };
        let Opened { connection, peer, listener, inbound, outbound, lease, released, .. } = opened;
        let (outbox, parcels) = mpsc::unbounded_channel();
        let task =
            Task { connection, hello, dialled: listener.is_none(), shared: shared.clone(), key, claim: claim.clone() };
        Some(Self {
            key,
            libp2p_peer: peer,
            remote: hello.seen,
            dialled: listener.is_none(),
            hello: None,
            doubt: None,
            probed_seconds: None,
            age_seconds: 0,
            lease,
            outbox: Some(outbox),
            claim,
            task: tokio::spawn(task.run(inbound, outbound, released, parcels)).abort_handle(),
        })
    }

    /// Who is at the other end, once it has said.
    pub(super) fn peer(&self) -> Option<PeerId> {
        self.hello.map(|hello| PeerId { incarnation: hello.incarnation, key: self.key })
    }

    /// Whether the other end is known to listen at `address`.
    pub(super) fn leads_to(&self, address: SocketAddr) -> bool {
        self.hello.is_some_and(|hello| hello.address == Some(address) || (self.dialled && self.remote == address))
    }

    pub(super) fn send(&self, parcel: Parcel) -> Result<(), Overflow> {
        // Before the other end's hello it can have asked for nothing, and only this peer's own few signals are sent.
        let allowance = self.claim.get().filter(|_| self.hello.is_some());
        let room = allowance.map(|(allowance, _)| allowance.unsent(&parcel.0).ok_or(Overflow)).transpose()?;
        // If the writer has stopped, the report that says so is on its way.
        if let Some(outbox) = &self.outbox {
            let _ = outbox.send((parcel, room));
        }
        Ok(())
    }

    /// Lets the outbox drain and then ends the stream, which the other end answers by closing.
    pub(super) fn finish(&mut self) {
        self.outbox = None;
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct Task {
    connection: ConnectionId,
    hello: Hello,
    dialled: bool,
    shared: Shared,
    key: PeerKey,
    claim: Claim,
}

type Opening = oneshot::Receiver<Stream>;

impl Task {
    async fn run(
        self,
        inbound: Opening,
        outbound: Opening,
        released: oneshot::Receiver<Infallible>,
        parcels: mpsc::UnboundedReceiver<Queued>,
    ) {
        let greeted = Notify::new();
        let reading = async {
            let Err(error) = self.read(inbound, &greeted).await;
            error
        };
        let writing = async {
            // Whoever was dialled may be a stranger until something has been read from it. No message waits for this,
            // since none is sent before the other end's hello anyway.
            if self.dialled {
                greeted.notified().await;
            }
            let Err(error) = self.write(outbound, parcels).await else { return std::future::pending().await };
            sleep(LINGER).await;
            error.into()
        };
        let ending = async {
            let Err(released) = released.await;
            sleep(LINGER).await;
            aborted(released).into()
        };
        let error =
            tokio::select! { biased; error = reading => error, error = writing => error, error = ending => error };
        self.report(Report::Ended(error)).await;
    }

    async fn read(&self, inbound: Opening, greeted: &Notify) -> Result<Infallible, LinkError> {
        let mut heard_at = Instant::now();
        let on_progress = move || {
            if heard_at.elapsed() >= HEARD_EVERY {
                heard_at = Instant::now();
                let _ = self.shared.reports.try_send((self.connection, Report::Heard));
            }
        };
        let opening = async {
            let stream = inbound.await.map_err(aborted)?;
            if self.claim.get().is_none() {
                let _ = self.claim.set(self.shared.allowances.claim(&self.key).ok_or(LinkError::NoRoom)?);
            }
            let mut reader = Reader { stream, max_chunk_values: self.shared.max_chunk_values, on_progress };
            match self.next_frame(&mut reader).await?.0 {
                Frame::Signal(Signal::Hello(hello)) => Ok((reader, hello)),
                _ => Err(LinkError::NoHello),
            }
        };
        let (mut reader, hello) = timeout(HANDSHAKE_TIMEOUT, opening).await.map_err(|_| LinkError::Timeout)??;
        greeted.notify_one();
        let (pause, paused) = oneshot::channel();
        self.report(Report::Hello(hello, pause)).await;
        let _ = paused.await;
        loop {
            let (frame, room) = self.next_frame(&mut reader).await?;
            self.report(Report::Frame(frame, room)).await;
        }
    }

    async fn next_frame(
        &self,
        reader: &mut Reader<Stream, impl FnMut()>,
    ) -> Result<(Frame, Option<Share>), FrameError> {
        let header = reader.header().await?;
        let (allowance, _) = self.claim.get().expect("it is made before the first frame");
        let room = allowance.received(header.body_bytes).await;
        Ok((reader.rest(header).await?, room))
    }

    async fn write(&self, outbound: Opening, mut parcels: mpsc::UnboundedReceiver<Queued>) -> io::Result<()> {
        let mut stream = outbound.await.map_err(aborted)?;
        let bytes = Frame::Signal(Signal::Hello(self.hello)).write(&mut stream).await?;
        self.shared.counters.count_sent(Traffic::Control, bytes);
        loop {
            stream.flush().await?;
            let Some(((frame, traffic), _room)) = parcels.recv().await else { return stream.close().await };
            let bytes = frame.write(&mut stream).await?;
            self.shared.counters.count_sent(traffic, bytes);
        }
    }

    async fn report(&self, report: Report) {
        // This fails only once the network is gone.
        let _ = self.shared.reports.send((self.connection, report)).await;
    }
}

fn aborted(_: oneshot::Canceled) -> io::Error {
    io::ErrorKind::ConnectionAborted.into()
}
