//! How a peer that has no charter gets one from a member who calls it.
//!
//! The peer that invitations name has only its own address to ask once its folder is lost, but the members go on
//! dialling that. It answers [`Answer::NeedsCharter`], and the caller ends the connection with a [`Parcel`].

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{AsyncReadExt, AsyncWriteExt, StreamExt};
use libp2p::core::UpgradeInfo;
use libp2p::core::transport::{ListenerId, TransportEvent};
use libp2p::core::upgrade::InboundConnectionUpgrade;
use libp2p::{Transport, noise};
use multistream_select::listener_select_proto;
use serde::{Deserialize, Serialize};
use swarmstep_trust::door::{self, Answer, Knock, Rebuff};
use swarmstep_trust::{Gate, Invitation, SignedCharter, VolunteerKey};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::timeout;
use tracing::debug;

use super::errand::{ErrandError, MAX_CHARTER_BYTES, TIME_LIMIT};
use super::pool::{Pool, WhenFair, source_of};
use super::{Admission, Directory, wire};
use crate::keys::{Identity, key_of};
use crate::transport::{RawTransport, Socket, multiaddr, socket_address};
use crate::tuning::HANDSHAKE_TIMEOUT;

const MAX_HANDSHAKES: usize = 128;
const MAX_PARCELS: usize = 64;
/// The charter of a model with a billion parameters has less.
const SHORT_PARCEL_BYTES: u64 = 1 << 20;

/// Each volunteer may send one longer parcel at a time. Places that all shared could be held by a few.
type LongParcels = Mutex<HashMap<VolunteerKey, Arc<Semaphore>>>;

/// It is followed by its length, as 64 bits. That is how it is found, since a dialler writes before it has its answer.
#[derive(Serialize, Deserialize)]
struct Parcel {
    charter: Vec<u8>,
    directory: Directory,
}

/// The caller's part.
pub(crate) async fn bring_charter(admission: Arc<Admission>, mut stream: impl Socket) -> io::Result<()> {
    let parcel = Parcel { charter: admission.charter.encode(), directory: admission.directory() };
    let bytes = postcard::to_stdvec(&parcel).expect("plain data always encodes");
    stream.write_all(&bytes).await?;
    stream.write_all(&(bytes.len() as u64).to_le_bytes()).await?;
    stream.close().await
}

/// Listens until a member has brought the charter that `invitation` names, and gives the addresses that came with it.
/// If it cannot listen, that is never.
pub(crate) async fn await_charter(
    mut transport: RawTransport,
    listen: SocketAddr,
    version: u32,
    invitation: &Invitation,
) -> (SignedCharter, Vec<SocketAddr>) {
    // Nobody can know a port that is chosen only now. One that is taken is reported when the peer starts.
    if listen.port() == 0 || transport.listen_on(ListenerId::next(), multiaddr(listen)).is_err() {
        return std::future::pending().await;
    }
    let identity = Identity::generate();
    let (handshakes, parcels) = (Pool::new(MAX_HANDSHAKES, WhenFair::Evict), Pool::new(MAX_PARCELS, WhenFair::Refuse));
    let long_parcels = &LongParcels::default();
    let (identity, parcels, mut calls) = (&identity, &parcels, FuturesUnordered::new());
    loop {
        tokio::select! {
            event = transport.select_next_some() => {
                let TransportEvent::Incoming { upgrade, send_back_addr, .. } = event else { continue };
                let Some(caller) = socket_address(&send_back_addr) else { continue };
                let asking = async move { ask(upgrade.await?, identity, version, invitation).await };
                let asking = handshakes.admit(source_of(caller.ip()), timeout(HANDSHAKE_TIMEOUT, asking));
                calls.push(async move {
                    let (volunteer, stream) = asking?.await?.ok()?.ok()?;
                    let reading = timeout(TIME_LIMIT, read(stream, volunteer, long_parcels));
                    let taken = parcels.admit(volunteer, reading)?.await?.ok()?.and_then(|it| open(&it, invitation));
                    let (charter, directory) = taken.inspect_err(|error| debug!(%error, "no charter")).ok()?;
                    Some((charter, directory.addresses_from(caller).collect()))
                });
            }
            Some(outcome) = calls.next() => if let Some(brought) = outcome { return brought },
        }
    }
}

/// Asks a caller for the charter, if it is a member that wants to enter. Anybody else is hung up on, this peer too.
async fn ask(
    socket: Box<dyn Socket>,
    identity: &Identity,
    version: u32,
    invitation: &Invitation,
) -> Result<(VolunteerKey, impl Socket + use<>), ErrandError> {
    let noise = noise::Config::new(&identity.keypair()).expect("an Ed25519 key can sign");
    let (name, socket) = listener_select_proto(socket, noise.protocol_info()).await.map_err(io::Error::other)?;
    let (peer, mut stream) = noise.upgrade_inbound(socket, name).await.map_err(io::Error::other)?;
    let (caller, gate) = (key_of(&peer).ok_or(Rebuff::Stranger)?, Gate::new(invitation.run()));
    match wire::read(&mut stream).await? {
        (theirs, Knock::Enter(pass)) if door::agree(version, theirs).is_ok() && gate.judge(&caller, &pass).is_ok() => {
            wire::write(&mut stream, version, &Answer::NeedsCharter(invitation.pass(identity.key(), identity))).await?;
            Ok((pass.volunteer.key, stream))
        }
        _ => Err(Rebuff::Stranger.into()),
    }
}

async fn read(
    mut stream: impl Socket,
    caller: VolunteerKey,
    long_parcels: &LongParcels,
) -> Result<Vec<u8>, ErrandError> {
    let mut bytes = Vec::new();
    if (&mut stream).take(SHORT_PARCEL_BYTES).read_to_end(&mut bytes).await? as u64 == SHORT_PARCEL_BYTES {
        let place = long_parcels.lock().await.entry(caller).or_insert_with(|| Semaphore::new(1).into()).clone();
        let _held = place.try_acquire().map_err(|_| io::Error::from(io::ErrorKind::ResourceBusy))?;
        stream.take(MAX_CHARTER_BYTES).read_to_end(&mut bytes).await?;
    }
    Ok(bytes)
}

/// The caller need not be trusted: the invitation names the charter's hash.
fn open(bytes: &[u8], invitation: &Invitation) -> Result<(SignedCharter, Directory), ErrandError> {
    let unpack = || {
        let (before, length) = bytes.split_last_chunk()?;
        let start = before.len().checked_sub(u64::from_le_bytes(*length).try_into().ok()?)?;
        let Parcel { charter, directory } = postcard::from_bytes(&before[start..]).ok()?;
        Some((SignedCharter::decode(&charter).ok()?, directory))
    };
    Ok(unpack().filter(|(charter, _)| charter.run() == invitation.run()).ok_or(Rebuff::Stranger)?)
}
