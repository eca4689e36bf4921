//! A link's two lanes in each direction, so that no message waits behind a chunk.
//!
//! Each lane keeps its own order. A frame in the bulk lane is preceded by the number of frames that were put in the other
//! before it (64 bits, little endian), and is not read until those have been. So it can be overtaken, but never overtakes.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use swarmstep_protocol::{Lane, Traffic};
use tokio::sync::{mpsc, watch};

use super::allowance::Share;
use super::frame::{Frame, Signal};
use crate::Counters;

/// A frame to send.
pub(super) struct Parcel {
    pub frame: Frame,
    /// What its bytes count as.
    pub traffic: Traffic,
    pub lane: Lane,
}

impl From<Signal> for Parcel {
    fn from(signal: Signal) -> Self {
        Self { frame: Frame::Signal(signal), traffic: Traffic::Control, lane: Lane::Prompt }
    }
}

struct Queued {
    parcel: Parcel,
    /// How many were put in the prompt lane before it.
    after: u64,
    _room: Option<[Share; 2]>,
}

/// Takes a link's parcels. Dropping it ends both lanes once they are empty.
pub(super) struct Outbox {
    prompt: mpsc::UnboundedSender<Queued>,
    bulk: mpsc::UnboundedSender<Queued>,
    prompt_count: AtomicU64,
}

/// Writes them.
pub(super) struct Writer {
    prompt: mpsc::UnboundedReceiver<Queued>,
    bulk: mpsc::UnboundedReceiver<Queued>,
}

pub(super) fn outbox() -> (Outbox, Writer) {
    let (prompt, bulk) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    (Outbox { prompt: prompt.0, bulk: bulk.0, prompt_count: 0.into() }, Writer { prompt: prompt.1, bulk: bulk.1 })
}

impl Outbox {
    /// `room` is given back once the parcel has been written.
    pub(super) fn put(&self, parcel: Parcel, room: Option<[Share; 2]>) {
        let after = self.prompt_count.fetch_add((parcel.lane == Lane::Prompt).into(), Relaxed);
        let lane = if parcel.lane == Lane::Prompt { &self.prompt } else { &self.bulk };
        // If the writer has stopped, the report that says so is on its way.
        let _ = lane.send(Queued { parcel, after, _room: room });
    }
}

impl Writer {
    /// Runs until the outbox is dropped and empty. The bulk lane's stream may come later than the other.
    pub(super) async fn run<S: AsyncWrite + Unpin>(
        mut self,
        mut prompt: S,
        bulk: impl Future<Output = io::Result<S>>,
        counters: &Counters,
    ) -> io::Result<()> {
        let (written, mut seen) = watch::channel(0);
        let prompt = async {
            while let Some(queued) = self.prompt.recv().await {
                write(&queued.parcel, &mut prompt, counters).await?;
                written.send_modify(|count| *count += 1);
            }
            prompt.close().await
        };
        let bulk = async {
            let mut bulk = bulk.await?;
            while let Some(queued) = self.bulk.recv().await {
                // Over TCP the lanes share a socket, where a frame that must wait would block those that it waits for.
                wait_for(&mut seen, queued.after).await?;
                bulk.write_all(&queued.after.to_le_bytes()).await?;
                write(&queued.parcel, &mut bulk, counters).await?;
            }
            bulk.close().await
        };
        tokio::try_join!(prompt, bulk).map(drop)
    }
}

async fn write(parcel: &Parcel, stream: &mut (impl AsyncWrite + Unpin), counters: &Counters) -> io::Result<()> {
    counters.count_sent(parcel.traffic, parcel.frame.write(stream).await?);
    stream.flush().await
}

/// Waits until the next frame of the `bulk` lane may be read. `prompt_count` says how many of the other have been.
pub(super) async fn await_turn(
    bulk: &mut (impl AsyncRead + Unpin),
    prompt_count: &mut watch::Receiver<u64>,
) -> io::Result<()> {
    let mut after = [0; size_of::<u64>()];
    bulk.read_exact(&mut after).await?;
    wait_for(prompt_count, u64::from_le_bytes(after)).await
}

async fn wait_for(count: &mut watch::Receiver<u64>, least: u64) -> io::Result<()> {
    count.wait_for(|count| *count >= least).await.map(drop).map_err(|_| io::ErrorKind::UnexpectedEof.into())
}
