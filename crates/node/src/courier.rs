//! Hands a revocation to a running swarm. It takes no invitation and no folder, so any machine can do it.

use std::io;
use std::net::SocketAddr;

use futures::future::join_all;
use swarmstep_trust::{Notice, Place};

use crate::admission::errand::{self, ErrandError};
use crate::net::VERSION;
use crate::{places, transport};

/// What came of offering a notice at one place.
type Outcome = (Place, Result<(), ErrandError>);

/// Offers `notice` to all the peers that it names, and says what came of each. One success is enough: that peer has
/// synced every revocation in it to its disk, and spreads them. Blocks for some seconds for each at most.
pub fn deliver(notice: &Notice) -> io::Result<Vec<Outcome>> {
    let deliveries = notice.peers.iter().map(|place| async {
        let errands = addresses(place).await.into_iter().map(|address| deliver_at(address, notice));
        let unknown = || Err(io::Error::new(io::ErrorKind::NotFound, "the name cannot be looked up").into());
        (place.clone(), join_all(errands).await.into_iter().reduce(Result::or).unwrap_or_else(unknown))
    });
    block_on(join_all(deliveries))
}

/// Whether any of the peers that `notice` names has its newest revocation already. `None` if none of them answers.
pub fn is_delivered(notice: &Notice) -> io::Result<Option<bool>> {
    let questions = notice.peers.iter().map(|place| async {
        let mut transport = transport::tcp();
        let ask = |address| errand::has_revocation(errand::dial(&mut transport, address), VERSION, notice);
        join_all(addresses(place).await.into_iter().map(ask)).await
    });
    Ok(block_on(join_all(questions))?.into_iter().flatten().flatten().max())
}

async fn deliver_at(address: SocketAddr, notice: &Notice) -> Result<(), ErrandError> {
    let mut transport = transport::tcp();
    for revocation in notice.revocations() {
        errand::deliver(errand::dial(&mut transport, address), VERSION, notice, revocation).await?;
    }
    Ok(())
}

async fn addresses(place: &Place) -> Vec<SocketAddr> {
    places::resolve(std::slice::from_ref(place)).await
}

fn block_on<T>(future: impl Future<Output = T>) -> io::Result<T> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future))
}
