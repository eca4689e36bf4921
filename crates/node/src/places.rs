//! Turns the host names in an invitation into addresses, in bounded time.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use futures::future::join_all;
use swarmstep_trust::Place;
use tokio::sync::oneshot;
use tokio::time::timeout;
use tracing::debug;

/// A resolver commonly waits 5 s for a name server that is dead, and then asks the next.
const LOOKUP_LIMIT: Duration = Duration::from_secs(7);
const MAX_ADDRESSES_OF_A_NAME: usize = 4;

/// What each name's last lookup found after it had been given up. That stands in for later ones that are too slow.
static LATE: Mutex<BTreeMap<String, Vec<SocketAddr>>> = Mutex::new(BTreeMap::new());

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

/// The address that a user has typed for [`Config::public_address`](crate::Config::public_address). A host name is looked
/// up now, and stands for its IPv4 address if it has one. Blocks.
pub fn look_up_own(text: &str) -> Result<SocketAddr, NoSuchAddress> {
    let found = text.to_socket_addrs().ok().and_then(|found| found.min_by_key(SocketAddr::is_ipv6));
    found.ok_or_else(|| NoSuchAddress(text.into()))
}

/// Text that is neither an address nor a known host name with a port.
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not an address such as 192.0.2.1:4001, or a host name that can be looked up, with its port")]
pub struct NoSuchAddress(String);

async fn addresses_of(place: &Place) -> Vec<SocketAddr> {
    if let Some(address) = place.address() {
        return vec![address];
    }
    in_time(place, LOOKUP_LIMIT, |name| {
        Some(name.as_str().to_socket_addrs().ok()?.take(MAX_ADDRESSES_OF_A_NAME).collect())
    })
    .await
}

async fn in_time(place: &Place, limit: Duration, resolver: fn(&Place) -> Option<Vec<SocketAddr>>) -> Vec<SocketAddr> {
    let late = || LATE.lock().unwrap_or_else(PoisonError::into_inner);
    let ((tell, told), name) = (oneshot::channel(), place.clone());
    // The system's resolver cannot be interrupted, and a runtime would wait for one of its own threads when it ends.
    let _ = thread::Builder::new().name("resolver".into()).spawn(move || {
        if let Err(Some(addresses)) = tell.send(resolver(&name)) {
            late().insert(name.as_str().into(), addresses);
        }
    });
    let found = timeout(limit, told).await.map(|told| told.ok().flatten());
    found.unwrap_or_else(|_| late().get(place.as_str()).cloned()).unwrap_or_else(|| {
        debug!(%place, "this name cannot be looked up");
        Vec::new()
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn a_public_address_may_be_a_host_name_and_needs_a_port() {
        assert_eq!(look_up_own("localhost:4001").unwrap(), ([127, 0, 0, 1], 4001).into());
        assert_eq!(look_up_own("192.0.2.1:0").unwrap(), ([192, 0, 2, 1], 0).into());
        assert!(look_up_own("localhost").is_err());
    }

    #[tokio::test]
    async fn a_name_whose_every_lookup_is_too_slow_is_found_by_a_later_try() {
        static GIVEN_UP: Barrier = Barrier::new(2);
        let place = "slow.example.org:1".parse().unwrap();
        let slow = |_: &Place| {
            GIVEN_UP.wait();
            Some(vec![([192, 0, 2, 1], 1).into()])
        };
        for _ in 0..500 {
            let found = in_time(&place, Duration::from_millis(10), slow).await;
            GIVEN_UP.wait();
            if !found.is_empty() {
                return;
            }
        }
        panic!("the name was never found");
    }
}
