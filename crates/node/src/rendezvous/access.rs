//! Which DHT a peer uses. Only [`choose`] can pick the public one.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;

use swarmstep_protocol::Scope;
use swarmstep_trust::Place;
use tracing::warn;

const SWITCH: &str = "SWARMSTEP_DHT";
const PUBLIC: &str = "public";

/// Which DHT to use, in a run whose charter asks for one.
#[derive(Clone, Default)]
pub enum Dht {
    /// The public one, unless `SWARMSTEP_DHT` is `0` for none, or lists the nodes of another as `IP:PORT,IP:PORT`.
    #[default]
    Usual,
    /// None.
    Off,
    /// One of the caller's own. This is asked before each use, and gives `None` while it is out of reach.
    Private(Arc<dyn Fn() -> Option<Access> + Send + Sync>),
}

/// The way to a private DHT.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Access {
    /// Some of its nodes.
    pub nodes: Vec<SocketAddrV4>,
    /// The address to call them from.
    pub from: Ipv4Addr,
}

pub(super) enum Way {
    Public,
    Private(Arc<dyn Fn() -> Option<Access> + Send + Sync>),
}

impl Dht {
    /// Whether `SWARMSTEP_DHT` allows the public one, if it is set at all.
    pub fn is_public_allowed() -> Option<bool> {
        std::env::var_os(SWITCH).map(|switch| switch == PUBLIC)
    }

    /// For a run whose invitation names these `places`. `None` if the user wants none.
    pub(super) fn way(&self, places: &[Place]) -> Option<Way> {
        match self {
            Self::Usual => choose(std::env::var_os(SWITCH).as_ref().map(|it| it.to_string_lossy()).as_deref(), places),
            Self::Off => None,
            Self::Private(access) => Some(Way::Private(access.clone())),
        }
    }
}

fn choose(switch: Option<&str>, places: &[Place]) -> Option<Way> {
    let is_here = |place: &Place| place.address().is_some_and(|it| Scope::of(it.ip()) == Scope::Machine);
    let list = match switch.filter(|&switch| switch != PUBLIC) {
        // A run on one machine is a trial, and has nothing to tell the world.
        None if !places.is_empty() && places.iter().all(is_here) => return None,
        None => return Some(Way::Public),
        Some("0") => return None,
        Some(list) => list,
    };
    let nodes = list.split(',').map(|node| node.trim().parse()).collect::<Result<Vec<SocketAddrV4>, _>>();
    let nodes =
        nodes.inspect_err(|_| warn!("no DHT is used: {SWITCH} must be 0, or IPv4 nodes as IP:PORT,IP:PORT")).ok()?;
    // Nothing that is sent from a loopback address can leave the machine.
    let from = if nodes.iter().all(|it| it.ip().is_loopback()) { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
    Some(Way::Private(Arc::new(move || Some(Access { nodes: nodes.clone(), from }))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_public_dht_needs_the_switch_unset_and_a_run_beyond_this_machine() {
        let [here, there] = ["127.0.0.1:1", "192.0.2.1:1"].map(|place| [place.parse().unwrap()]);
        assert!(matches!(choose(None, &there), Some(Way::Public)));
        assert!(choose(None, &here).is_none());
        for switch in ["0", "", "1", "off", "node.example.org:6881", "127.0.0.1:1,"] {
            assert!(choose(Some(switch), &there).is_none(), "{switch}");
        }
        let Some(Way::Private(access)) = choose(Some("127.0.0.1:1, 127.0.0.1:2"), &there) else { panic!() };
        assert_eq!(access().map(|it| (it.nodes.len(), it.from)), Some((2, Ipv4Addr::LOCALHOST)));
    }

    #[test]
    fn nothing_that_cargo_runs_gets_the_public_dht() {
        assert!(!matches!(Dht::Usual.way(&[]), Some(Way::Public)));
    }
}
