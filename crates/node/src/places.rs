//! Turns the host names in an invitation into addresses, in bounded time.

use std::net::{SocketAddr, ToSocketAddrs};
use std::thread;
use std::time::Duration;

use futures::future::join_all;
use swarmstep_trust::Place;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tracing::debug;

const LOOKUP_LIMIT: Duration = Duration::from_secs(4);
const MAX_ADDRESSES_OF_A_NAME: usize = 4;

/// The addresses of all that can be found, in order.
pub(crate) async fn resolve(places: &[Place]) -> Vec<SocketAddr> {
    let mut addresses = Vec::new();
    for address in join_all(places.iter().map(addresses_of)).await.into_iter().flatten() {
        if !addresses.contains(&address) {
            addresses.push(address);
        }
    }
    addresses
}

/// A host name that the system cannot look up.
#[derive(Debug, thiserror::Error)]
#[error("cannot look up {0}: check the name, or give an IP address")]
pub struct UnknownHost(Place);

/// The addresses of places that a user has typed, for [`Config::bootstrap`](crate::Config::bootstrap). Blocks.
pub fn look_up(places: &[Place]) -> Result<Vec<SocketAddr>, UnknownHost> {
    let mut addresses = Vec::new();
    for place in places {
        let found = place.as_str().to_socket_addrs().map_err(|_| UnknownHost(place.clone()))?;
        addresses.extend(found.take(MAX_ADDRESSES_OF_A_NAME));
    }
    Ok(addresses)
}

async fn addresses_of(place: &Place) -> Vec<SocketAddr> {
    if let Some(address) = place.address() {
        return vec![address];
    }
    let ((tell, told), name) = (oneshot::channel(), place.clone());
    // The system's resolver cannot be interrupted, and a runtime would wait for one of its own threads when it ends.
    let _ = thread::Builder::new().name("resolver".into()).spawn(move || tell.send(name.as_str().to_socket_addrs()));
    match timeout(LOOKUP_LIMIT, told).await {
        Ok(Ok(Ok(addresses))) => addresses.take(MAX_ADDRESSES_OF_A_NAME).collect(),
        _ => {
            debug!(%place, "this name cannot be looked up");
            Vec::new()
        }
    }
}
