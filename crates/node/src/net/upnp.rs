//! Asks the home router, by UPnP, to forward a port to this peer. Routers lie, so a call back must still prove it.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use igd_next::PortMappingProtocol::{self, TCP, UDP};
use igd_next::aio::tokio::{Tokio, search_gateway};
use igd_next::{AddPortError, GetExternalIpError, SearchError, SearchOptions};
use swarmstep_protocol::Scope;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::sleep;
use tracing::{debug, info};

use super::route::local_ip_towards;

/// Setting this to 0 turns UPnP off, whatever the configuration says.
const SWITCH: &str = "SWARMSTEP_UPNP";
/// What the router's own pages show.
const DESCRIPTION: &str = "swarmstep";
/// A peer that is killed leaves its port open this long.
const LEASE_SECONDS: u32 = 600;
/// Far more often than the lease needs, since a router that restarts forgets.
const RENEW_EVERY: Duration = Duration::from_secs(60);
const FIRST_RETRY: Duration = Duration::from_secs(5);
const LONGEST_RETRY: Duration = Duration::from_secs(600);
/// How many ports, from this peer's own upwards, are asked for. Another machine in the house may have the first.
const PORTS_TRIED: usize = 8;

type Gateway = igd_next::aio::Gateway<Tokio>;

#[derive(Debug, thiserror::Error)]
enum UpnpError {
    #[error("no router answered: {0}")]
    Search(#[from] SearchError),
    #[error("the router has no address: {0}")]
    Address(#[from] GetExternalIpError),
    #[error("the router is behind another NAT, at {0}")]
    Nested(IpAddr),
    #[error("there is no route to the router")]
    NoRoute,
    #[error("the router refused: {0}")]
    Refused(#[from] AddPortError),
}

/// A task that keeps a port forwarded for as long as it can.
pub(super) struct Upnp {
    /// The port on the router's outside, while there is one.
    pub port: watch::Receiver<Option<u16>>,
    stop: oneshot::Sender<()>,
    task: JoinHandle<()>,
}

impl Upnp {
    /// Forwards a port to `listen`: `fixed_port`, if that is given. `None` if the environment forbids it, or no router
    /// could reach that address.
    pub(super) fn start(listen: SocketAddr, fixed_port: Option<u16>) -> Option<Self> {
        if listen.ip().is_loopback() || std::env::var_os(SWITCH).is_some_and(|value| value == "0") {
            return None;
        }
        let ((told, port), (stop, stopped)) = (watch::channel(None), oneshot::channel());
        let mut forward = Forward { listen, fixed_port, held: None, holds_udp: false };
        let task = tokio::spawn(async move {
            tokio::select! {
                () = forward.keep(told) => {}
                _ = stopped => {}
            }
            forward.remove().await;
        });
        Some(Self { port, stop, task })
    }

    /// Has the router close the port again.
    pub(super) async fn close(self) {
        drop(self.stop);
        let _ = self.task.await;
    }
}

struct Forward {
    listen: SocketAddr,
    fixed_port: Option<u16>,
    /// The router, and the port that it last granted.
    held: Option<(Gateway, u16)>,
    /// Whether it granted the same port for UDP.
    holds_udp: bool,
}

impl Forward {
    async fn keep(&mut self, told: watch::Sender<Option<u16>>) {
        let mut retry = FIRST_RETRY;
        loop {
            let port = self.renew().await.inspect_err(|error| debug!("no UPnP: {error}")).ok();
            if told.send_if_modified(|old| std::mem::replace(old, port) != port) {
                port.inspect(|port| info!("the router has agreed to forward port {port} to this machine"));
            }
            sleep(if port.is_some() { RENEW_EVERY } else { retry }).await;
            retry = if port.is_some() { FIRST_RETRY } else { LONGEST_RETRY.min(2 * retry) };
        }
    }

    /// Searches afresh each time, since the machine may have moved and a restarted router listens elsewhere.
    async fn renew(&mut self) -> Result<u16, UpnpError> {
        let gateway = search_gateway(SearchOptions::default()).await?;
        let outside = gateway.get_external_ip().await?;
        if Scope::of(outside) < Scope::World {
            return Err(UpnpError::Nested(outside));
        }
        let bound = Some(self.listen.ip()).filter(|ip| !ip.is_unspecified());
        let ip = bound.or_else(|| local_ip_towards(gateway.addr)).ok_or(UpnpError::NoRoute)?;
        let inside = SocketAddr::new(ip, self.listen.port());
        let first = self.fixed_port.or(self.held.as_ref().map(|(_, port)| *port)).unwrap_or(inside.port());
        for port in (first..=u16::MAX).take(if self.fixed_port.is_some() { 1 } else { PORTS_TRIED }) {
            match add(&gateway, TCP, port, inside).await {
                Ok(()) => {
                    let (gateway, _) = self.held.insert((gateway, port));
                    let for_udp = add(gateway, UDP, port, inside).await;
                    self.holds_udp = for_udp.inspect_err(|error| debug!("only TCP is forwarded: {error}")).is_ok();
                    return Ok(port);
                }
                Err(AddPortError::PortInUse | AddPortError::ActionNotAuthorized) => {}
                Err(error) => return Err(error.into()),
            }
        }
        // What it held is now another machine's, and must not be removed.
        self.held = None;
        Err(AddPortError::PortInUse.into())
    }

    async fn remove(self) {
        let Some((gateway, port)) = self.held else { return };
        for protocol in [TCP].into_iter().chain(self.holds_udp.then_some(UDP)) {
            if let Err(error) = gateway.remove_port(protocol, port).await {
                debug!("the router would not close port {port}: {error}");
            }
        }
    }
}

async fn add(
    gateway: &Gateway,
    protocol: PortMappingProtocol,
    port: u16,
    inside: SocketAddr,
) -> Result<(), AddPortError> {
    match gateway.add_port(protocol, port, inside, LEASE_SECONDS, DESCRIPTION).await {
        Err(AddPortError::OnlyPermanentLeasesSupported) => {
            gateway.add_port(protocol, port, inside, 0, DESCRIPTION).await
        }
        result => result,
    }
}
