//! Hands a revocation to a running swarm. It takes no invitation and no folder, so any machine can do it.

use std::io;

use futures::future::join_all;
use swarmstep_trust::{Notice, Place};

use crate::admission::errand::{self, ErrandError};
use crate::net::VERSION;
use crate::{places, transport};

/// Offers `notice` to all the peers that it names, and says what came of each. One success is enough: that peer has
/// synced the revocation to its disk, and spreads it. Blocks for ten seconds at most.
pub fn deliver(notice: &Notice) -> io::Result<Vec<(Place, Result<(), ErrandError>)>> {
    let deliveries =
        join_all(notice.peers.iter().map(|place| async { (place.clone(), deliver_at(place, notice).await) }));
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(deliveries))
}

async fn deliver_at(place: &Place, notice: &Notice) -> Result<(), ErrandError> {
    let mut transport = transport::tcp();
    let addresses = places::resolve(std::slice::from_ref(place)).await.into_iter();
    let errands = addresses.map(|address| errand::deliver(errand::dial(&mut transport, address), VERSION, notice));
    let unknown = || Err(io::Error::new(io::ErrorKind::NotFound, "the name cannot be looked up").into());
    join_all(errands).await.into_iter().reduce(Result::or).unwrap_or_else(unknown)
}
