//! A link: one connection, and the task that reads and writes its frames.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::channel::oneshot;
use futures::io::ReadHalf;
use futures::{AsyncReadExt, FutureExt, TryFutureExt};
use libp2p::Stream;
use libp2p::swarm::ConnectionId;
use swarmstep_protocol::{PeerId, PeerKey};
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep};

use super::allowance::{Allowance, Allowances, Share};
use super::copies::Doubt;
use super::frame::{Frame, FrameError, Hello, Reader, Signal};
use super::lanes::{self, Outbox, Parcel, Writer};
use super::streams::{Lease, Opened};
use crate::Counters;
use crate::patience::within;
use crate::quic::Punch;
use crate::tuning::{ANSWERED_TIMEOUT, HANDSHAKE_TIMEOUT, HEARD_EVERY};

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

/// The allowance of the other end's invitation, and the link's place in it. A peer that was dialled shows its invitation
/// only with its first bytes.
type Claim = Arc<OnceLock<(Allowance, Share)>>;

/// The other end, or another machine of its invitation, has fallen too far behind.
pub(super) struct Overflow;

/// Dropping a link closes its connection at once.
pub(super) struct Link {
    pub key: PeerKey,
    pub libp2p_peer: libp2p::PeerId,
    pub remote: SocketAddr,
    /// Whether this end dialled.
    pub dialled: bool,
    /// Whether both did, each at an address that nobody else could.
    is_punched: bool,
    /// The other end's, with its address kept up to date.
    pub hello: Option<Hello>,
    /// Holds the hello instead, while another life of the same key may be running.
    pub doubt: Option<Doubt>,
    /// For how long the other end has owed a sign of life.
    pub probed_seconds: Option<u32>,
    pub age_seconds: u32,
    pub lease: Lease,
    outbox: Option<Outbox>,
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
        let Opened { connection, peer, remote, listener, inbound, outbound, lease, released, .. } = opened;
        let (outbox, writer) = lanes::outbox();
        outbox.put(Signal::Hello(hello).into(), None);
        // After a punch each end has seen the other's pass already, so neither waits for the other to speak.
        let is_punched = Punch::target(&remote).is_some();
        let task = Task {
            connection,
            dialled: listener.is_none() && !is_punched,
            shared: shared.clone(),
            key,
            claim: claim.clone(),
        };
        Some(Self {
            key,
            libp2p_peer: peer,
            remote: hello.seen,
            dialled: listener.is_none(),
            is_punched,
            hello: None,
            doubt: None,
            probed_seconds: None,
            age_seconds: 0,
            lease,
            outbox: Some(outbox),
            claim,
            task: tokio::spawn(task.run(inbound, outbound, released, writer)).abort_handle(),
        })
    }

    /// Who is at the other end, once it has said.
    pub(super) fn peer(&self) -> Option<PeerId> {
        self.hello.map(|hello| PeerId { incarnation: hello.incarnation, key: self.key })
    }

    /// Whether the other end is known to listen at `address`.
    pub(super) fn leads_to(&self, address: SocketAddr) -> bool {
        self.hello.is_some_and(|hello| {
            hello.address == Some(address) || (self.dialled && !self.is_punched && self.remote == address)
        })
    }

    pub(super) fn send(&self, parcel: Parcel) -> Result<(), Overflow> {
        // Before the other end's hello it can have asked for nothing, and only this peer's own few signals are sent.
        let allowance = self.claim.get().filter(|_| self.hello.is_some());
        let room = allowance.map(|(allowance, _)| allowance.unsent(&parcel.frame).ok_or(Overflow)).transpose()?;
        if let Some(outbox) = &self.outbox {
            outbox.put(parcel, room);
        }
        Ok(())
    }

    /// Lets the outbox drain and then ends the streams, which the other end answers by closing.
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
    dialled: bool,
    shared: Shared,
    key: PeerKey,
    claim: Claim,
}

type Opening = oneshot::Receiver<Stream>;

impl Task {
    async fn run(self, inbound: Opening, outbound: Opening, released: oneshot::Receiver<Infallible>, writer: Writer) {
        let greeted = Notify::new();
        // Each end writes its prompt lane on the stream that it has opened, and its bulk lane back along the other's.
        let ((give_bulk_in, bulk_in), (give_bulk_out, bulk_out)) = (oneshot::channel(), oneshot::channel());
        let prompt_in = inbound.map_err(aborted).map_ok(|stream| {
            let (prompt_in, bulk_out) = stream.split();
            let _ = give_bulk_out.send(bulk_out);
            prompt_in
        });
        let write = async {
            let (bulk_in, prompt_out) = outbound.await.map_err(aborted)?.split();
            let _ = give_bulk_in.send(bulk_in);
            writer.run(prompt_out, bulk_out.map_err(aborted), &self.shared.counters).await
        };
        let reading = async {
            let Err(error) = self.read(prompt_in, bulk_in, &greeted).await;
            error
        };
        let writing = async {
            // Whoever was dialled may be a stranger until something has been read from it. No message waits for this,
            // since none is sent before the other end's hello anyway.
            if self.dialled {
                greeted.notified().await;
            }
            let Err(error) = write.await else { return std::future::pending().await };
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

    async fn read(
        &self,
        prompt: impl Future<Output = io::Result<ReadHalf<Stream>>>,
        bulk: oneshot::Receiver<ReadHalf<Stream>>,
        greeted: &Notify,
    ) -> Result<Infallible, LinkError> {
        let opening = async {
            let mut reader = self.reader(prompt.await?);
            if self.claim.get().is_none() {
                let _ = self.claim.set(self.shared.allowances.claim(&self.key).ok_or(LinkError::NoRoom)?);
            }
            match self.next_frame(&mut reader).await?.0 {
                Frame::Signal(Signal::Hello(hello)) => Ok((reader, hello)),
                _ => Err(LinkError::NoHello),
            }
        };
        let limit = if self.dialled { ANSWERED_TIMEOUT } else { HANDSHAKE_TIMEOUT };
        let (reader, hello) = within(limit, opening).await.map_err(|_| LinkError::Timeout)??;
        greeted.notify_one();
        let (pause, paused) = oneshot::channel();
        self.report(Report::Hello(hello, pause)).await;
        let _ = paused.await;
        // When one lane ends, the other may still hold last words.
        let ended = |Err(error): Result<Infallible, LinkError>| if error.is_refusal() { Err(error) } else { Ok(error) };
        let (count, counted) = watch::channel(1);
        Err(tokio::try_join!(self.read_prompt(reader, count).map(ended), self.read_bulk(bulk, counted).map(ended))?.0)
    }

    async fn read_prompt(
        &self,
        mut reader: Reader<ReadHalf<Stream>, impl FnMut()>,
        count: watch::Sender<u64>,
    ) -> Result<Infallible, LinkError> {
        loop {
            let (frame, room) = self.next_frame(&mut reader).await?;
            self.report(Report::Frame(frame, room)).await;
            count.send_modify(|count| *count += 1);
        }
    }

    async fn read_bulk(
        &self,
        stream: oneshot::Receiver<ReadHalf<Stream>>,
        mut prompt_count: watch::Receiver<u64>,
    ) -> Result<Infallible, LinkError> {
        let mut reader = self.reader(stream.await.map_err(aborted)?);
        loop {
            lanes::await_turn(&mut reader.stream, &mut prompt_count).await?;
            let (frame, room) = self.next_frame(&mut reader).await?;
            self.report(Report::Frame(frame, room)).await;
        }
    }

    fn reader(&self, stream: ReadHalf<Stream>) -> Reader<ReadHalf<Stream>, impl FnMut()> {
        let mut heard_at = Instant::now();
        let on_progress = move || {
            if heard_at.elapsed() >= HEARD_EVERY {
                heard_at = Instant::now();
                let _ = self.shared.reports.try_send((self.connection, Report::Heard));
            }
        };
        Reader { stream, max_chunk_values: self.shared.max_chunk_values, on_progress }
    }

    async fn next_frame(
        &self,
        reader: &mut Reader<ReadHalf<Stream>, impl FnMut()>,
    ) -> Result<(Frame, Option<Share>), FrameError> {
        let header = reader.header().await?;
        let (allowance, _) = self.claim.get().expect("it is made before the first frame");
        let room = allowance.received(header.body_bytes).await;
        Ok((reader.rest(header).await?, room))
    }

    async fn report(&self, report: Report) {
        // This fails only once the network is gone.
        let _ = self.shared.reports.send((self.connection, report)).await;
    }
}

fn aborted(_: oneshot::Canceled) -> io::Error {
    io::ErrorKind::ConnectionAborted.into()
}
