//! Hands a revocation to a running swarm. It takes no invitation and no folder, so any machine can do it.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::TryFutureExt;
use futures::future::{join_all, try_join_all};
use swarmstep_protocol::InvitationId;
use swarmstep_trust::{Notice, Place};

use crate::admission::errand::{self, ErrandError};
use crate::net::VERSION;
use crate::{places, transport};

/// A peer takes only a few handshakes at once from one address.
const QUESTIONS_AT_ONCE: usize = 4;

/// What came of offering a notice at one place.
type Outcome = (Place, Result<(), Unconfirmed>);

/// Why no member has said that it has a notice.
#[derive(Debug, thiserror::Error)]
pub enum Unconfirmed {
    /// No connection was made, so nothing was sent.
    #[error(transparent)]
    Unsent(ErrandError),
    /// It may have arrived, and the answer was lost.
    #[error(transparent)]
    Unanswered(io::Error),
    /// It may have been taken by a peer whose word does not count.
    #[error("its answer does not count, as it is the revoked volunteer's peer, a stranger's, or no member of this run")]
    Untrusted,
}

impl Unconfirmed {
    /// Whether a peer may have the notice all the same.
    pub fn may_have_arrived(&self) -> bool {
        !matches!(self, Self::Unsent(_))
    }
}

/// Offers `notice` to all the peers that it names, and says what came of each. One success is enough: that peer has
/// synced every revocation in it to its disk, and spreads them. Blocks for some seconds for each at most.
/// The word of those who are known to be `revoked` does not count, since the swarm will not hear them.
pub fn deliver(notice: &Notice, revoked: &[InvitationId]) -> io::Result<Vec<Outcome>> {
    let deliveries = notice.peers.iter().map(|place| async {
        let errands = addresses(place).await.into_iter().map(|address| deliver_at(address, notice, revoked));
        let unknown = io::Error::new(io::ErrorKind::NotFound, "the name cannot be looked up");
        let outcomes = join_all(errands).await.into_iter();
        let best = outcomes.max_by_key(|it| (it.is_ok(), it.as_ref().is_err_and(Unconfirmed::may_have_arrived)));
        (place.clone(), best.unwrap_or(Err(Unconfirmed::Unsent(unknown.into()))))
    });
    block_on(join_all(deliveries))
}

/// Whether any of the peers that `notice` names has its newest revocation already. `None` if none of them answers.
pub fn is_delivered(notice: &Notice, revoked: &[InvitationId]) -> io::Result<Option<bool>> {
    let questions = notice.peers.iter().map(|place| async {
        let mut transport = transport::tcp();
        let ask = |address| errand::has_revocation(errand::dial(&mut transport, address), VERSION, notice, revoked);
        join_all(addresses(place).await.into_iter().map(ask)).await
    });
    Ok(block_on(join_all(questions))?.into_iter().flatten().flatten().max())
}

/// The same for many notices that name the same `peers`. One that fails to answer is asked no further.
pub fn are_delivered(peers: &[Place], notices: &[Notice], revoked: &[InvitationId]) -> io::Result<Vec<Option<bool>>> {
    let ask_all = |address| async move {
        let (mut transport, mut answers) = (transport::tcp(), Vec::new());
        for some in notices.chunks(QUESTIONS_AT_ONCE) {
            let ask = |notice| errand::has_revocation(errand::dial(&mut transport, address), VERSION, notice, revoked);
            let Ok(more) = try_join_all(some.iter().map(ask)).await else { break };
            answers.extend(more);
        }
        answers
    };
    let answers = block_on(async { join_all(places::resolve(peers).await.into_iter().map(ask_all)).await })?;
    Ok((0..notices.len()).map(|at| answers.iter().filter_map(|theirs| theirs.get(at).copied()).max()).collect())
}

async fn deliver_at(address: SocketAddr, notice: &Notice, revoked: &[InvitationId]) -> Result<(), Unconfirmed> {
    let (mut transport, has_connected) = (transport::tcp(), Arc::new(AtomicBool::new(false)));
    for revocation in notice.revocations() {
        let flag = has_connected.clone();
        let dialling = errand::dial(&mut transport, address).inspect_ok(move |_| flag.store(true, Relaxed));
        errand::deliver(Box::pin(dialling), VERSION, notice, revocation, revoked).await.map_err(
            |error| match error {
                _ if !has_connected.load(Relaxed) => Unconfirmed::Unsent(error),
                ErrandError::Silence(cause) => Unconfirmed::Unanswered(cause),
                ErrandError::Rebuff(_) => Unconfirmed::Untrusted,
            },
        )?;
    }
    Ok(())
}

async fn addresses(place: &Place) -> Vec<SocketAddr> {
    places::resolve(std::slice::from_ref(place)).await
}

fn block_on<T>(future: impl Future<Output = T>) -> io::Result<T> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future))
}
