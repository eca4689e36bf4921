//! Asks the home router to forward a port to this peer, by PCP, NAT-PMP or UPnP. Routers lie, so a call back must still
//! prove it. See journal/port-mapping.md for the choice of libraries.

mod pcp;
mod upnp;

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use swarmstep_protocol::{PeerKey, Scope};
use tokio::sync::{oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};
use tracing::{debug, info};

use self::pcp::Pcp;
use self::upnp::Upnp;

/// Setting this to anything but 1 turns all three protocols off, whatever the configuration says.
const SWITCH: &str = "SWARMSTEP_UPNP";
/// A peer that is killed leaves its port open this long.
const LEASE_SECONDS: u32 = 600;
/// Far more often than the lease needs, since a router that restarts forgets.
const RENEW_EVERY: Duration = Duration::from_secs(60);
const FIRST_RETRY: Duration = Duration::from_secs(5);
const LONGEST_RETRY: Duration = Duration::from_secs(600);
/// A router that was switched on with the machine takes no longer to start.
const ROUTERS_START: Duration = Duration::from_secs(300);

#[derive(Debug, thiserror::Error)]
enum MappingError {
    #[error("there is no route to the router")]
    NoRoute,
    #[error("the router is behind another NAT, at {0}")]
    Nested(IpAddr),
    #[error("the port is taken")]
    Taken,
    #[error("the router did not answer, or refused: {0}")]
    Failed(Box<dyn std::error::Error + Send + Sync>),
}

impl MappingError {
    fn failed(error: impl std::error::Error + Send + Sync + 'static) -> Self {
        Self::Failed(error.into())
    }
}

#[derive(Clone, Copy)]
struct Request {
    listen: SocketAddr,
    /// The outside port, if no other will do.
    fixed_port: Option<u16>,
    owner: PeerKey,
}

/// A task that keeps a port forwarded for as long as it can.
pub(crate) struct PortMapping {
    /// The router's outside address and the port on it, while there is one.
    pub outside: watch::Receiver<Option<SocketAddr>>,
    /// The port at which this peer is known to be dialable.
    pub proved: watch::Sender<Option<u16>>,
    stop: oneshot::Sender<()>,
    task: JoinHandle<()>,
}

impl PortMapping {
    /// Forwards a port to `listen`: `fixed_port`, if that is given. `None` if the environment forbids it, or no router
    /// could reach that address.
    pub(crate) fn start(listen: SocketAddr, fixed_port: Option<u16>, owner: PeerKey) -> Option<Self> {
        if listen.ip().is_loopback() || std::env::var_os(SWITCH).is_some_and(|value| value != "1") {
            return None;
        }
        let ((told, outside), (stop, stopped)) = (watch::channel(None), oneshot::channel());
        let (proved, proof) = watch::channel(None);
        let task = tokio::spawn(async move {
            let (mut pcp, mut upnp) = Default::default();
            tokio::select! {
                () = keep(Request { listen, fixed_port, owner }, &mut pcp, &mut upnp, told, proof) => {}
                _ = stopped => {}
            }
            tokio::join!(pcp.remove(), upnp.remove());
        });
        Some(Self { outside, proved, stop, task })
    }

    /// Has the router close the port again.
    pub(crate) async fn close(self) {
        drop(self.stop);
        let _ = self.task.await;
    }
}

async fn keep(
    request: Request,
    pcp: &mut Pcp,
    upnp: &mut Upnp,
    told: watch::Sender<Option<SocketAddr>>,
    proved: watch::Receiver<Option<u16>>,
) {
    let (began, mut has_granted, mut by_upnp) = (Instant::now(), false, false);
    loop {
        // What worked last is tried first, since another protocol would get another port.
        let mut outside = None;
        for protocol_is_upnp in [by_upnp, !by_upnp] {
            let mapped = if protocol_is_upnp { upnp.renew(request).await } else { pcp.renew(request).await };
            if let Ok(mapped) = mapped.inspect_err(|error| debug!(protocol_is_upnp, "no port mapping: {error}")) {
                (outside, by_upnp) = (Some(mapped), protocol_is_upnp);
                break;
            }
        }
        if told.send_if_modified(|old| std::mem::replace(old, outside) != outside) {
            outside.inspect(|it| info!("the router has agreed to forward port {} to this machine", it.port()));
        }
        has_granted |= outside.is_some();
        let Some(port) = outside.map(|it| it.port()) else {
            sleep(retry_after(began.elapsed(), has_granted)).await;
            continue;
        };
        sleep(RENEW_EVERY / 2).await;
        // Nobody knows of another port than its own until a call has come through. Its own may be free by now.
        if port != request.fixed_port.unwrap_or(request.listen.port()) && *proved.borrow() != Some(port) {
            tokio::join!(pcp.remove(), upnp.remove());
        } else {
            sleep(RENEW_EVERY / 2).await;
        }
    }
}

/// Only a router that has never granted a port is asked ever more rarely.
fn retry_after(since_start: Duration, has_granted: bool) -> Duration {
    if has_granted { FIRST_RETRY } else { since_start.saturating_sub(ROUTERS_START).clamp(FIRST_RETRY, LONGEST_RETRY) }
}

fn public(outside: IpAddr) -> Result<IpAddr, MappingError> {
    if Scope::of(outside) == Scope::World { Ok(outside) } else { Err(MappingError::Nested(outside)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_router_that_may_be_starting_is_asked_again_within_seconds() {
        let wait = |seconds, has_granted| retry_after(Duration::from_secs(seconds), has_granted).as_secs();
        assert_eq!([wait(200, false), wait(86_400, true), wait(86_400, false)], [5, 5, 600]);
    }
}
