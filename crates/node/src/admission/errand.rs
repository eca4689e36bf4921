//! Calls made by those who are not peers yet, or at all: to fetch the charter or addresses, or to deliver a revocation.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::AsyncReadExt;
use libp2p::core::transport::{DialOpts, PortUse};
use libp2p::core::upgrade::OutboundConnectionUpgrade;
use libp2p::core::{Endpoint, UpgradeInfo};
use libp2p::{Transport, noise};
use multistream_select::{Version, dialer_select_proto};
use swarmstep_protocol::{InvitationId, PeerKey};
use swarmstep_trust::door::{self, Answer, Knock, Rebuff};
use swarmstep_trust::{Gate, Invitation, Notice, Pass, Revocation, SignedCharter};
use tokio::time::error::Elapsed;
use tokio::time::timeout;

use super::{Directory, invitation_id, wire};
use crate::keys::{Identity, key_of};
use crate::transport::{RawTransport, Socket, multiaddr};

/// From the dial to the answer.
pub(crate) const ANSWER_LIMIT: Duration = Duration::from_secs(6);
/// For all that follows a welcome. The 400M model's charter is under a megabyte.
pub(super) const TIME_LIMIT: Duration = Duration::from_secs(60);
pub(super) const MAX_CHARTER_BYTES: u64 = 64 << 20;

/// Why an errand to one address came to nothing.
#[derive(Debug, thiserror::Error)]
pub enum ErrandError {
    /// Nobody was there, or the connection broke.
    #[error(transparent)]
    Silence(#[from] io::Error),
    /// Somebody was, and would not or could not help.
    #[error(transparent)]
    Rebuff(#[from] Rebuff),
}

impl From<Elapsed> for ErrandError {
    fn from(_: Elapsed) -> Self {
        Self::Silence(io::ErrorKind::TimedOut.into())
    }
}

/// A dial that has been begun.
pub(crate) type Dialling = futures::future::BoxFuture<'static, io::Result<Box<dyn Socket>>>;

pub(crate) fn dial(transport: &mut RawTransport, address: SocketAddr) -> Dialling {
    let dial = transport.dial(multiaddr(address), DialOpts { role: Endpoint::Dialer, port_use: PortUse::New });
    Box::pin(async { dial.map_err(io::Error::other)?.await })
}

/// Encrypts a connection, and says who is at its other end.
async fn secure(dialling: Dialling, identity: &Identity) -> io::Result<(PeerKey, impl Socket + use<>)> {
    let noise = noise::Config::new(&identity.keypair()).expect("an Ed25519 key can sign");
    let (name, socket) = dialer_select_proto(dialling.await?, noise.protocol_info(), Version::V1Lazy).await?;
    let (peer, stream) = noise.upgrade_outbound(socket, name).await.map_err(io::Error::other)?;
    Ok((key_of(&peer).ok_or(io::ErrorKind::Unsupported)?, stream))
}

/// Gives the listener's key, its version, its answer, and the stream.
pub(crate) async fn knock(
    dialling: Dialling,
    identity: &Identity,
    version: u32,
    knock: Knock,
) -> Result<(PeerKey, u32, Answer, impl Socket + use<>), ErrandError> {
    let exchange = async {
        let (listener, mut stream) = secure(dialling, identity).await?;
        wire::write(&mut stream, version, &knock).await?;
        let (version, answer) = wire::read(&mut stream).await?;
        Ok((listener, version, answer, stream))
    };
    timeout(ANSWER_LIMIT, exchange).await?
}

/// Knocks with a pass made for this one call. If a member of this version welcomes it, gives that member's pass.
async fn call_as_invited(
    dialling: Dialling,
    version: u32,
    invitation: &Invitation,
    wish: fn(Pass) -> Knock,
) -> Result<(Pass, impl Socket + use<>), ErrandError> {
    let identity = Identity::generate();
    let wish = wish(invitation.pass(identity.key(), &identity));
    let (listener, theirs, answer, stream) = knock(dialling, &identity, version, wish).await?;
    let pass = answer.accept(&Gate::new(invitation.run()), &listener, &invitation.volunteer().key)?;
    door::agree(version, theirs)?;
    Ok((pass, stream))
}

/// A member's pass, and where it says that others are.
pub(crate) async fn fetch_directory(
    dialling: Dialling,
    version: u32,
    invitation: &Invitation,
) -> Result<(Pass, Directory), ErrandError> {
    let (pass, mut stream) = call_as_invited(dialling, version, invitation, Knock::Directory).await?;
    let (_, directory) = timeout(ANSWER_LIMIT, wire::read(&mut stream)).await??;
    Ok((pass, directory))
}

/// The charter that `invitation` names.
pub(crate) async fn fetch_charter(
    dialling: Dialling,
    version: u32,
    invitation: &Invitation,
) -> Result<SignedCharter, ErrandError> {
    let (_, stream) = call_as_invited(dialling, version, invitation, Knock::Charter).await?;
    let mut bytes = Vec::new();
    timeout(TIME_LIMIT, stream.take(MAX_CHARTER_BYTES).read_to_end(&mut bytes)).await??;
    let charter = SignedCharter::decode(&bytes).map_err(io::Error::other)?;
    Ok(Some(charter).filter(|charter| charter.run() == invitation.run()).ok_or(Rebuff::Stranger)?)
}

/// Succeeds once a member, other than the one expelled, says that one revocation of a notice is on its disk.
pub(crate) async fn deliver(
    dialling: Dialling,
    version: u32,
    notice: &Notice,
    revocation: Revocation,
    revoked: &[InvitationId],
) -> Result<(), ErrandError> {
    let (listener, _, answer, _) = knock(dialling, &Identity::generate(), version, Knock::Deliver(revocation)).await?;
    from_member(notice, revoked, &listener, answer)
}

/// Whether a member proves that it has a notice's newest revocation already.
pub(crate) async fn has_revocation(
    dialling: Dialling,
    version: u32,
    notice: &Notice,
    revoked: &[InvitationId],
) -> Result<bool, ErrandError> {
    let question = Knock::Ask(notice.revocation.volunteer);
    match knock(dialling, &Identity::generate(), version, question).await? {
        (_, _, Answer::Revoked(proof), _) if proof == notice.revocation => Ok(true),
        (listener, _, answer, _) => from_member(notice, revoked, &listener, answer).map(|()| false),
    }
}

/// Succeeds for a welcome from a member whom the notice does not expel, who was not `revoked` before, and who is
/// no stranger.
fn from_member(
    notice: &Notice,
    revoked: &[InvitationId],
    listener: &PeerKey,
    answer: Answer,
) -> Result<(), ErrandError> {
    let mut gate = Gate::new(notice.run);
    notice.revocations().try_for_each(|revocation| gate.revoke(revocation).map(drop)).map_err(io::Error::other)?;
    match answer {
        Answer::Welcome(pass)
            if gate.judge(listener, &pass).is_ok()
                && !pass.volunteer.is_stranger()
                && !revoked.contains(&invitation_id(pass.volunteer.key)) =>
        {
            Ok(())
        }
        _ => Err(Rebuff::Stranger.into()),
    }
}
