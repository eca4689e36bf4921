//! Port mapping by UPnP. A router that grants only permanent leases is left alone, since a kill would leave its port open.

use std::net::SocketAddr;

use igd_next::PortMappingProtocol::{self, TCP, UDP};
use igd_next::aio::tokio::{Tokio, search_gateway};
use igd_next::aio::{Gateway, Provider};
use igd_next::{AddPortError, RequestError, SearchOptions};
use tracing::debug;

use super::{LEASE_SECONDS, MappingError, Request, public};
use crate::net::route::local_ip_towards;

/// What the router's own pages show.
const DESCRIPTION: &str = "swarmstep";
/// How many ports, from this peer's own upwards, are asked for. Another machine in the house may have the first.
const PORTS_TRIED: usize = 8;
/// How many of the router's mappings are searched for this peer's own.
const MAX_ENTRIES: u32 = 256;
/// The port has been forwarded by hand, or by another protocol.
const CONFLICT_WITH_OTHER_MECHANISMS: u16 = 729;

#[derive(Default)]
pub(super) struct Upnp {
    /// The router, and the port that it last granted.
    held: Option<(Gateway<Tokio>, u16)>,
    /// Whether it granted the same port for UDP.
    holds_udp: bool,
}

impl Upnp {
    /// Searches afresh each time, since the machine may have moved and a restarted router listens elsewhere.
    pub(super) async fn renew(
        &mut self,
        Request { listen, fixed_port, .. }: Request,
    ) -> Result<SocketAddr, MappingError> {
        let gateway = search_gateway(SearchOptions::default()).await.map_err(MappingError::failed)?;
        let outside = public(gateway.get_external_ip().await.map_err(MappingError::failed)?)?;
        let bound = Some(listen.ip()).filter(|ip| !ip.is_unspecified());
        let ip = bound.or_else(|| local_ip_towards(gateway.addr)).ok_or(MappingError::NoRoute)?;
        let inside = SocketAddr::new(ip, listen.port());
        let first = fixed_port.or(self.held.as_ref().map(|(_, port)| *port)).unwrap_or(inside.port());
        for port in (first..=u16::MAX).take(if fixed_port.is_some() { 1 } else { PORTS_TRIED }) {
            match add(&gateway, TCP, port, inside).await {
                Err(MappingError::Taken) => continue,
                added => added?,
            }
            let (gateway, _) = self.held.insert((gateway, port));
            let for_udp = add(gateway, UDP, port, inside).await;
            self.holds_udp = for_udp.inspect_err(|error| debug!("only TCP is forwarded: {error}")).is_ok();
            return Ok(SocketAddr::new(outside, port));
        }
        // What it held is now another machine's, and must not be removed.
        self.held = None;
        Err(MappingError::Taken)
    }

    pub(super) async fn remove(&mut self) {
        let Some((gateway, port)) = self.held.take() else { return };
        for protocol in [TCP].into_iter().chain(self.holds_udp.then_some(UDP)) {
            if let Err(error) = gateway.remove_port(protocol, port).await {
                debug!("the router would not close port {port}: {error}");
            }
        }
    }
}

async fn add(
    gateway: &Gateway<impl Provider>,
    protocol: PortMappingProtocol,
    port: u16,
    inside: SocketAddr,
) -> Result<(), MappingError> {
    let ask = || gateway.add_port(protocol, port, inside, LEASE_SECONDS, DESCRIPTION);
    let mut answer = ask().await;
    // Some routers take a renewal for a conflict with the mapping that it renews.
    if matches!(answer, Err(AddPortError::PortInUse)) && leads_to(gateway, protocol, port, inside).await {
        gateway.remove_port(protocol, port).await.map_err(MappingError::failed)?;
        answer = ask().await;
    }
    answer.map_err(|error| match error {
        AddPortError::PortInUse
        | AddPortError::ActionNotAuthorized
        | AddPortError::RequestError(RequestError::ErrorCode(CONFLICT_WITH_OTHER_MECHANISMS, _)) => MappingError::Taken,
        error => MappingError::failed(error),
    })
}

async fn leads_to(
    gateway: &Gateway<impl Provider>,
    protocol: PortMappingProtocol,
    port: u16,
    inside: SocketAddr,
) -> bool {
    for index in 0..MAX_ENTRIES {
        let Ok(entry) = gateway.get_generic_port_mapping_entry(index).await else { break };
        if (entry.protocol, entry.external_port) == (protocol, port) {
            return (entry.internal_client.parse(), entry.internal_port) == (Ok(inside.ip()), inside.port());
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::collections::VecDeque;

    use futures::FutureExt;

    use super::*;

    /// The action that a router expects next, and its answer or its error code.
    type Turn = (&'static str, Result<String, u16>);

    thread_local!(static SCRIPT: RefCell<VecDeque<Turn>> = RefCell::default());

    struct Scripted;

    impl Provider for Scripted {
        async fn send_async(_: &str, action: &str, _: &str) -> Result<String, RequestError> {
            let (expected, answer) = SCRIPT.with_borrow_mut(VecDeque::pop_front).expect("no more was to be asked");
            assert!(action.contains(expected), "{action} in place of {expected}");
            let body = match answer {
                Ok(fields) => format!("<{expected}Response>{fields}</{expected}Response>"),
                Err(code) => format!(
                    "<Fault><detail><UPnPError><errorCode>{code}</errorCode>\
                     <errorDescription>no</errorDescription></UPnPError></detail></Fault>"
                ),
            };
            Ok(format!("<Envelope><Body>{body}</Body></Envelope>"))
        }
    }

    fn add_with(script: impl Into<VecDeque<Turn>>) -> Result<(), MappingError> {
        SCRIPT.set(script.into());
        let gateway = Gateway {
            addr: ([127, 0, 0, 1], 1).into(),
            root_url: "/".into(),
            control_url: "/".into(),
            control_schema_url: "/".into(),
            control_schema: [ADD, DELETE].map(|action| (action.into(), Vec::new())).into(),
            service_type: "urn:schemas-upnp-org:service:WANIPConnection:1".into(),
            provider: Scripted,
        };
        let added = add(&gateway, TCP, 4001, ([192, 168, 1, 2], 4001).into()).now_or_never().unwrap();
        assert_eq!(SCRIPT.take(), []);
        added
    }

    const ADD: &str = "AddPortMapping";
    const DELETE: &str = "DeletePortMapping";

    fn entry_for(ip: &str) -> Turn {
        let fields = [
            ("RemoteHost", ""),
            ("ExternalPort", "4001"),
            ("Protocol", "TCP"),
            ("InternalPort", "4001"),
            ("InternalClient", ip),
            ("Enabled", "1"),
            ("PortMappingDescription", DESCRIPTION),
            ("LeaseDuration", "540"),
        ];
        let fields = fields.map(|(name, value)| format!("<New{name}>{value}</New{name}>"));
        ("GetGenericPortMappingEntry", Ok(fields.concat()))
    }

    #[test]
    fn a_mapping_that_conflicts_with_its_own_renewal_is_replaced_and_a_housemates_is_not() {
        let done = |action| (action, Ok(String::new()));
        assert!(add_with([(ADD, Err(718)), entry_for("192.168.1.2"), done(DELETE), done(ADD)]).is_ok());
        assert!(matches!(add_with([(ADD, Err(718)), entry_for("192.168.1.3")]), Err(MappingError::Taken)));
    }

    #[test]
    fn a_port_that_was_forwarded_by_hand_is_passed_over() {
        assert!(matches!(add_with([(ADD, Err(729))]), Err(MappingError::Taken)));
    }

    #[test]
    fn no_permanent_lease_is_asked_for() {
        assert!(matches!(add_with([(ADD, Err(725))]), Err(MappingError::Failed(_))));
    }
}
