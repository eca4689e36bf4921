//! Noise, and then a knock and its answer, as one libp2p upgrade.
//!
//! The knock travels with the dialler's last handshake message, and the answer with the listener's first data, so
//! admission adds no round trip. The listener sends nothing but the answer before it has judged the knock. The dialler
//! reads nothing before it has judged the answer. It may write at once, which Kademlia does to the keys of known members.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, FutureExt};
use libp2p::core::UpgradeInfo;
use libp2p::core::upgrade::{InboundConnectionUpgrade, OutboundConnectionUpgrade};
use libp2p::{PeerId, noise};
use serde::Serialize;
use swarmstep_protocol::PeerKey;
use swarmstep_trust::door::{self, Answer, Knock};
use swarmstep_trust::{Denial, VolunteerKey};
use tokio::time::timeout;
use tracing::{debug, warn};

use super::pool::Pool;
use super::{Admission, Presence, callers, errand, wire};
use crate::keys::{Identity, key_of};
use crate::transport::Socket;

/// How long a dialler gets to take a last answer and hang up.
const LINGER: Duration = Duration::from_secs(2);
/// More than a dialler sends before it has an answer.
const MAX_UNREAD_BYTES: u64 = 16 << 10;

#[derive(Clone)]
pub(crate) struct Doorway {
    noise: noise::Config,
    admission: Arc<Admission>,
}

impl Doorway {
    pub(crate) fn new(identity: &Identity, admission: Arc<Admission>) -> Self {
        Self { noise: noise::Config::new(&identity.keypair()).expect("an Ed25519 key can sign"), admission }
    }

    /// Asks to enter, on a stream that is encrypted already, and waits for the answer.
    pub(crate) async fn knock(self, listener: PeerKey, mut stream: impl Socket) -> io::Result<Presence> {
        wire::write(&mut stream, self.admission.version(), &Knock::Enter(self.admission.pass.clone())).await?;
        let (version, answer) = wire::read(&mut stream).await?;
        accept(&self.admission, &listener, version, answer)
    }

    /// The other side of [`Self::knock`].
    pub(crate) async fn answer(self, caller: PeerKey, stream: impl Socket) -> io::Result<Presence> {
        Ok(receive(self.admission, caller, stream).await?.0)
    }
}

fn accept(admission: &Arc<Admission>, listener: &PeerKey, version: u32, answer: Answer) -> io::Result<Presence> {
    let accepted = admission.on_answer(listener, version, answer);
    accepted.inspect_err(|rebuff| debug!(peer = ?listener, "no connection: {rebuff}")).map_err(io::Error::other)
}

impl UpgradeInfo for Doorway {
    type Info = <noise::Config as UpgradeInfo>::Info;
    type InfoIter = <noise::Config as UpgradeInfo>::InfoIter;

    fn protocol_info(&self) -> Self::InfoIter {
        self.noise.protocol_info()
    }
}

impl<S: Socket> InboundConnectionUpgrade<S> for Doorway {
    type Output = (PeerId, Guarded<noise::Output<S>>);
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Output>>;

    fn upgrade_inbound(self, socket: S, info: Self::Info) -> Self::Future {
        async move {
            let (peer, stream) = self.noise.upgrade_inbound(socket, info).await.map_err(io::Error::other)?;
            let key = key_of(&peer).ok_or(io::ErrorKind::Unsupported)?;
            let (presence, stream) = receive(self.admission, key, stream).await?;
            Ok((peer, Guarded { stream: Some(stream), standing: Standing::Admitted { _presence: presence } }))
        }
        .boxed()
    }
}

impl<S: Socket> OutboundConnectionUpgrade<S> for Doorway {
    type Output = (PeerId, Guarded<noise::Output<S>>);
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Output>>;

    fn upgrade_outbound(self, socket: S, info: Self::Info) -> Self::Future {
        let Self { noise, admission } = self;
        async move {
            let (peer, mut stream) = noise.upgrade_outbound(socket, info).await.map_err(io::Error::other)?;
            let listener = key_of(&peer).ok_or(io::ErrorKind::Unsupported)?;
            wire::write(&mut stream, admission.version(), &Knock::Enter(admission.pass.clone())).await?;
            Ok((
                peer,
                Guarded {
                    stream: Some(stream),
                    standing: Standing::Awaited { admission, listener, answer: Vec::new() },
                },
            ))
        }
        .boxed()
    }
}

/// Answers a knock. An error means that the connection is not for the swarm, though an errand may go on with it.
async fn receive<S: Socket>(admission: Arc<Admission>, peer: PeerKey, mut stream: S) -> io::Result<(Presence, S)> {
    let (version, knock) = wire::read(&mut stream).await?;
    let judged = match &knock {
        Knock::Enter(pass) | Knock::Charter(pass) | Knock::Directory(pass) => admission.judge(&peer, pass),
        Knock::Deliver(revocation) => admission.revoke(*revocation).map_err(|_| Denial::NotInvited),
        Knock::Ask(key) => admission.gate(|gate| gate.revocation_of(key)).map_or(Ok(()), |it| Err(Denial::Revoked(it))),
    };
    if let (Ok(()), Knock::Enter(pass) | Knock::Charter(pass) | Knock::Directory(pass)) = (judged, &knock)
        && let Some(pace) = admission.too_early(pass)
    {
        debug!(?peer, "refused: its invitation counts from epoch {}", pass.volunteer.first_epoch());
        last_word(stream, admission.version(), Answer::Early(admission.pass.clone(), pace)).await?;
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    let welcome = Answer::Welcome(admission.pass.clone());
    match (judged, knock) {
        (Err(denial), _) => {
            debug!(?peer, "refused: {denial}");
            last_word(stream, admission.version(), Answer::from(denial)).await?;
        }
        (Ok(()), Knock::Enter(_) | Knock::Charter(_) | Knock::Directory(_))
            if door::agree(admission.version(), version).is_err() =>
        {
            debug!(?peer, "refused: it speaks version {version} of the protocol");
            last_word(stream, admission.version(), welcome).await?;
        }
        (Ok(()), Knock::Ask(_)) => last_word(stream, admission.version(), welcome).await?,
        (Ok(()), Knock::Directory(_)) => {
            wire::write(&mut stream, admission.version(), &welcome).await?;
            last_word(stream, admission.version(), admission.directory()).await?;
        }
        (Ok(()), Knock::Enter(pass)) => {
            let presence = admission.enter(pass);
            wire::write(&mut stream, admission.version(), &welcome).await?;
            return Ok((presence, stream));
        }
        (Ok(()), Knock::Charter(pass)) => attend(&admission.newcomers.clone(), pass.volunteer.key, async move {
            wire::write(&mut stream, admission.version(), &welcome).await?;
            stream.write_all(&admission.charter.encode()).await?;
            stream.close().await
        }),
        // Anybody can bring old revocations, so those take no courier's place.
        (Ok(()), Knock::Deliver(_)) if !admission.has_unsaved_revocations() => {
            last_word(stream, admission.version(), welcome).await?;
        }
        (Ok(()), Knock::Deliver(revocation)) => attend(&admission.couriers.clone(), revocation.volunteer, async move {
            let version = admission.version();
            let saved = tokio::task::spawn_blocking(move || admission.save_revocations()).await?;
            saved.inspect_err(|error| warn!("cannot keep a revocation: {error}")).map_err(io::Error::other)?;
            last_word(stream, version, welcome).await
        }),
    }
    Err(io::ErrorKind::PermissionDenied.into())
}

/// Sees to an errand outside the handshake's time limit, unless there are too many. The caller will try again.
fn attend(
    pool: &Pool<VolunteerKey>,
    source: VolunteerKey,
    errand: impl Future<Output = io::Result<()>> + Send + 'static,
) {
    if let Some(errand) = pool.admit(source, timeout(errand::TIME_LIMIT, errand)) {
        tokio::spawn(errand);
    }
}

/// Closing a socket that has unread bytes resets it, which could take the answer with it.
async fn last_word(mut stream: impl Socket, version: u32, answer: impl Serialize) -> io::Result<()> {
    wire::write(&mut stream, version, &answer).await?;
    let _ = timeout(LINGER, futures::io::copy(stream.take(MAX_UNREAD_BYTES), &mut futures::io::sink())).await;
    Ok(())
}

/// A stream that yields no byte unless its other end has been admitted.
pub(crate) struct Guarded<S> {
    /// `None` once an errand has taken it over.
    stream: Option<S>,
    standing: Standing,
}

enum Standing {
    Awaited { admission: Arc<Admission>, listener: PeerKey, answer: Vec<u8> },
    Admitted { _presence: Presence },
}

fn open<S: Unpin>(stream: &mut Option<S>) -> io::Result<Pin<&mut S>> {
    Ok(Pin::new(stream.as_mut().ok_or(io::ErrorKind::NotConnected)?))
}

impl<S: Socket> AsyncRead for Guarded<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        let Self { stream, standing } = self.get_mut();
        if let Standing::Awaited { admission, listener, answer } = standing {
            let (version, answer) = ready!(wire::poll_read(&mut open(stream)?, answer, cx))?;
            if let Answer::NeedsCharter(pass) = &answer
                && admission.judge(listener, pass).is_ok()
                && let Some(stream) = stream.take()
            {
                attend(&admission.newcomers, pass.volunteer.key, callers::bring_charter(admission.clone(), stream));
                return Poll::Ready(Err(io::ErrorKind::NotConnected.into()));
            }
            *standing = Standing::Admitted { _presence: accept(admission, listener, version, answer)? };
        }
        open(stream)?.poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Guarded<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        open(&mut self.stream)?.poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        open(&mut self.stream)?.poll_flush(cx)
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        open(&mut self.stream)?.poll_close(cx)
    }
}
