//! The dials that are under way: one for each address, however many wait for it.

use std::net::SocketAddr;

use libp2p::swarm::ConnectionId;
use libp2p::swarm::dial_opts::DialOpts;
use swarmstep_protocol::PeerId;
use tracing::{debug, warn};

use super::Network;
use super::frame::Whereabouts;
use crate::transport::multiaddr;

/// A dial, from its start to the other end's hello.
pub(super) struct Dial {
    connection: ConnectionId,
    /// The address, or a shortcut to it.
    pub way: SocketAddr,
    pub greets: bool,
    /// Whether this peer has answered it itself.
    led_here: bool,
    /// The link over which a call back to this address was asked for.
    pub caller: Option<ConnectionId>,
}

impl Network {
    /// The one dial of `address`, begun now if need be. `None` if it has failed already.
    pub(super) fn dial(&mut self, address: SocketAddr) -> Option<&mut Dial> {
        if Some(address) == self.announced {
            self.sessions.dial_ended(address);
            return None;
        }
        self.dial_even_own(address)
    }

    /// The same, also for this peer's own address, if that may be another's.
    pub(super) fn dial_even_own(&mut self, address: SocketAddr) -> Option<&mut Dial> {
        if !self.dials.contains_key(&address) {
            let is_in_doubt = Some(address) == self.reach.worth_dialling();
            let way = if is_in_doubt { address } else { self.shortcuts.way_to(address) };
            let options = DialOpts::unknown_peer_id().address(multiaddr(way)).allocate_new_port().build();
            let connection = options.connection_id();
            let is_own = address == self.listen_address || (Some(address) == self.announced && !is_in_doubt);
            if is_own || self.swarm.dial(options).inspect_err(|error| debug!(%address, %error, "no dial")).is_err() {
                self.sessions.dial_ended(address);
                return None;
            }
            debug!(%address, "dialling");
            self.dials.insert(address, Dial { connection, way, greets: false, led_here: false, caller: None });
        }
        self.dials.get_mut(&address).inspect(|dial| _ = self.tries.remove(dial.way))
    }

    /// The dial that `connection` came from has reached this peer itself.
    pub(super) fn dial_led_here(&mut self, connection: ConnectionId) {
        self.dials.values_mut().filter(|dial| dial.connection == connection).for_each(|dial| dial.led_here = true);
    }

    /// Ends the dial that `connection` came from, if any: `answered` by a peer of this run, or not.
    pub(super) fn end_dial(&mut self, connection: ConnectionId, answered: Option<PeerId>) {
        let dial = self.dials.extract_if(|_, dial| dial.connection == connection).next();
        if let Some(peer) = answered {
            let greeted = dial.as_ref().filter(|(_, dial)| dial.greets).map(|(address, _)| *address);
            self.sessions.introduce(peer, connection, greeted);
        }
        self.end_punch(connection, answered);
        let Some((address, dial)) = dial else { return };
        self.sessions.dial_ended(address);
        if answered.is_none() {
            self.shortcuts.failed(address, dial.way);
        } else if self.reach.given.as_mut().is_some_and(|given| given.address == address && given.withdraw()) {
            warn!("another peer answers at the public address {address}, so it is not used: give this machine's own");
        }
        if let Some(caller) = dial.caller
            && self.sessions.links.get(&caller).is_some_and(|link| link.peer() != answered)
        {
            self.tell(caller, Whereabouts::CallBackFailed);
        }
        if dial.way == address {
            self.on_dialled(address, dial.led_here);
        }
    }
}
