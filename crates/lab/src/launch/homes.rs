//! Puts each peer in a home of its own, behind the kernel's NAT and queues, in place of the emulated links.

use std::net::Ipv4Addr;
use std::sync::Arc;

use super::error::LaunchError;
use crate::netns::{Host, Internet, Nat, Router};
use crate::scenario::{Deed, Link, Scenario};

/// What the kernel's links are like, beyond the scenario's rates and latencies.
#[derive(Clone, Copy, Debug)]
pub struct KernelLinks {
    /// How many packets every line loses each way, in place of what the scenario says.
    pub loss_percent: Option<f64>,
    /// Whether peers may use BBR in place of Cubic.
    pub allow_bbr: bool,
}

/// By the peers' indices.
pub(super) struct Homes {
    homes: Vec<(Router, Arc<Host>)>,
    pub internet: Internet,
}

impl Homes {
    /// Refuses a scenario that changes the network as it goes.
    pub(super) fn build(scenario: &Scenario, port: u16, links: KernelLinks) -> Result<Self, LaunchError> {
        if scenario.rendezvous {
            return Err(LaunchError::NoRendezvous);
        }
        let mut deeds = scenario.events.iter().map(|event| event.deed);
        if let Some(deed) = deeds.find(|deed| matches!(deed, Deed::Partition | Deed::Readdress | Deed::Throttle)) {
            return Err(LaunchError::NeedsEmulation(deed));
        }
        let (mut internet, mut homes) = (Internet::new()?, Vec::new());
        let peers = scenario.enrol();
        for peer in &peers {
            let loss_percent = links.loss_percent.unwrap_or(peer.link.loss_percent);
            let mut router = internet.home(Nat::PortPreserving, Link { loss_percent, ..peer.link })?;
            let host = router.host()?;
            if peer.reachable {
                router.forward(port, &host)?;
            }
            if links.allow_bbr {
                host.unlock_congestion_control()?;
            }
            homes.push((router, Arc::new(host)));
        }
        let hidden = peers.iter().filter(|peer| !peer.reachable);
        for peer in hidden.clone() {
            let apart = hidden.clone().filter(|other| !peer.punchability.joins(other.punchability));
            homes[peer.index].0.shut_out(apart.map(|other| homes[other.index].0.outside.ip))?;
        }
        Ok(Self { homes, internet })
    }

    pub(super) fn public_ip(&self, peer: usize) -> Ipv4Addr {
        self.homes[peer].0.outside.ip
    }

    pub(super) fn sent_bytes(&self, peer: usize) -> Option<u64> {
        self.homes[peer].0.outside.sent_bytes()
    }

    pub(super) fn host(&self, peer: usize) -> Arc<Host> {
        self.homes[peer].1.clone()
    }
}
