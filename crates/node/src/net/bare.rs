//! A peer's network without the protocol above it, for benchmarks such as `crates/lab/examples/owner_costs`.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use swarmstep_protocol::{Contact, Lane, PeerId, Traffic};
use swarmstep_tensor::Coded;
use swarmstep_trust::Organiser;

use super::{NetEvent, Network, Settings, VERSION};
use crate::admission::Admission;
use crate::caps::Meter;
use crate::clock::Clock;
use crate::disk::Dossier;
use crate::keys::Identity;
use crate::transport::{Datagrams, RawTransport};
use crate::tuning::MAX_QUEUED_CHUNK_BYTES;
use crate::turns::Turns;

/// All that lies between a node's protocol and its sockets, as it is set up for a large model.
pub struct Bare(Network);

impl Bare {
    /// Runs a future as a node's network thread does.
    pub fn run<F: Future>(future: F) -> io::Result<F::Output> {
        Ok(Turns::new()?.block_on(future))
    }

    /// The peer whose secret key is this byte, repeated.
    pub fn id(number: u8) -> PeerId {
        PeerId { incarnation: 0, key: Identity::from_secret([number; 32]).key() }
    }

    /// Starts that peer, with an invitation of its own. It reads `folder` and writes nothing.
    pub async fn start(
        (organiser, number, folder): (&Organiser, u8, &Path),
        listen: SocketAddr,
        raw: RawTransport,
        datagrams: Datagrams,
    ) -> io::Result<Self> {
        crate::allocator::be_thrifty();
        let (identity, meter, charter) = (Identity::from_secret([number; 32]), Meter::new(None), organiser.charter());
        let invitation = organiser.invite(&"bare".parse().map_err(io::Error::other)?, number.into());
        let settings = Settings {
            admission: Admission::new(VERSION, &identity, &invitation, charter.clone(), Dossier::borrowed_from(folder)),
            identity,
            incarnation: 0,
            listen,
            public_address: None,
            former_ports: Vec::new(),
            upnp: false,
            datagrams: Some(meter.wrap_datagrams(datagrams)),
            routing_wait_seconds: u32::MAX,
            max_chunk_values: usize::MAX,
            max_queued_bytes: MAX_QUEUED_CHUNK_BYTES,
            counters: Arc::default(),
            clock: Clock::start(),
        };
        let mut network = Network::start(meter.wrap(raw), settings).await?;
        network.stay_undialable();
        Ok(Self(network))
    }

    /// Sends a message, in the bulk lane if it has a chunk.
    pub fn send(&mut self, to: Contact, body: Vec<u8>, chunk: Option<Coded>) {
        let lane = if chunk.is_some() { Lane::Bulk } else { Lane::Prompt };
        self.0.send(to, body, chunk, Traffic::Gradient, lane);
    }

    /// The next message, or else the peer that was lost. Nothing is lost if the future is dropped.
    pub async fn receive(&mut self) -> Result<(PeerId, Vec<u8>, Option<Coded>), PeerId> {
        loop {
            match self.0.next().await {
                NetEvent::Received { from, body, chunk } => return Ok((from, body, chunk)),
                NetEvent::Lost(peer) => return Err(peer),
                _ => {}
            }
        }
    }
}
