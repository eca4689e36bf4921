//! Port mapping by PCP, or by NAT-PMP if the router knows only that.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU16;
use std::time::Duration;

use crab_nat::InternetProtocol::{self, Tcp, Udp};
use crab_nat::{PortMapping, PortMappingOptions, PortMappingType, TimeoutConfig, VersionCode, natpmp, pcp};
use swarmstep_protocol::PeerKey;
use tracing::debug;

use super::{LEASE_SECONDS, MappingError, Request, public};
use crate::net::route::local_ip_towards;

/// Under two seconds in all, since UPnP waits its turn.
const PATIENCE: Option<TimeoutConfig> =
    Some(TimeoutConfig { initial_timeout: Duration::from_millis(250), max_retries: 2, max_retry_timeout: None });

#[derive(Default)]
pub(super) struct Pcp {
    /// For TCP, and then for UDP if the router granted the same port.
    held: Vec<PortMapping>,
}

impl Pcp {
    pub(super) async fn renew(&mut self, request: Request) -> Result<SocketAddr, MappingError> {
        let outside = self.try_renew(request).await;
        if outside.is_err() {
            self.remove().await;
        }
        outside
    }

    async fn try_renew(&mut self, request: Request) -> Result<SocketAddr, MappingError> {
        for mapping in &mut self.held {
            mapping.renew().await.map_err(MappingError::failed)?;
        }
        if self.held.is_empty() {
            self.held.push(add(request, Tcp, request.fixed_port.unwrap_or(request.listen.port())).await?);
        }
        let (port, gateway) = (self.held[0].external_port(), self.held[0].gateway());
        let ip = public(match self.held[0].mapping_type() {
            PortMappingType::Pcp { external_ip, .. } => external_ip.to_canonical(),
            PortMappingType::NatPmp => {
                natpmp::external_address(gateway, PATIENCE).await.map_err(MappingError::failed)?.into()
            }
        })?;
        if request.fixed_port.is_some_and(|fixed| fixed != port.get()) {
            return Err(MappingError::Taken);
        }
        if self.held.len() == 1 {
            let for_udp = add(request, Udp, port.get()).await;
            self.held.extend(for_udp.inspect_err(|error| debug!("only TCP is forwarded: {error}")));
        }
        if let Some(useless) = self.held.pop_if(|for_udp| for_udp.external_port() != port) {
            let _ = useless.try_drop().await;
        }
        Ok(SocketAddr::new(ip, port.get()))
    }

    pub(super) async fn remove(&mut self) {
        while let Some(mapping) = self.held.pop() {
            if let Err((error, mapping)) = mapping.try_drop().await {
                debug!("the router would not close port {}: {error}", mapping.external_port());
            }
        }
    }
}

async fn add(
    Request { listen, owner, .. }: Request,
    protocol: InternetProtocol,
    port: u16,
) -> Result<PortMapping, MappingError> {
    let router = tokio::task::spawn_blocking(default_router).await.ok().flatten().ok_or(MappingError::NoRoute)?;
    // A router forwards only to the address that asks.
    let listens_at = |ip: &IpAddr| listen.ip().is_unspecified() || listen.ip() == *ip;
    let own = local_ip_towards((router, crab_nat::GATEWAY_PORT).into()).filter(listens_at);
    let (own, inside) = own.zip(NonZeroU16::new(listen.port())).ok_or(MappingError::NoRoute)?;
    let (external_port, lifetime_seconds) = (NonZeroU16::new(port), Some(LEASE_SECONDS));
    let options = PortMappingOptions { external_port, lifetime_seconds, timeout_config: PATIENCE };
    let request = pcp::BaseMapRequest::new(router.into(), own, protocol, inside);
    match pcp::port_mapping(request, Some(nonce_of(owner)), None, options).await {
        Err(pcp::Failure::UnsupportedVersion(VersionCode::NatPmp)) => {
            natpmp::port_mapping(router.into(), protocol, inside, options).await.map_err(MappingError::failed)
        }
        answer => answer.map_err(MappingError::failed),
    }
}

/// A router renews or closes a mapping only for its nonce, so that must outlast a failed renewal and a kill.
fn nonce_of(owner: PeerKey) -> pcp::Nonce {
    std::array::from_fn(|index| u32::from_le_bytes(owner.0.as_chunks().0[index]))
}

fn default_router() -> Option<Ipv4Addr> {
    netdev::default_gateway().ok()?.ipv4.first().copied()
}
