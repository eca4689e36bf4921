//! Kademlia, used only to find the peers closest to a key, and kept from dialling for its own sake.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use libp2p::kad::store::MemoryStore;
use libp2p::kad::{self, GetClosestPeersError, KBucketKey, NodeStatus, QueryResult};
use libp2p::{PeerId, StreamProtocol};
use swarmstep_tensor::Hash;

use crate::patience;
use crate::transport::{multiaddr, socket_address};
use crate::tuning::{CLOSEST, LOOKUP_TIMEOUT, REFRESH_EVERY};

pub(super) type Kademlia = kad::Behaviour<MemoryStore>;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_LOOKUPS: usize = 16;
const MAX_WAITING: usize = 256;

/// Keeps acquaintances out of the table for a while after the start.
///
/// A peer looks itself up as soon as the table has anybody, and at first it knows only the few that its invitation names.
/// A crowd that arrives together would so send all its first requests to them. By the time that the table opens, the
/// crowd is spread out, and each has met its own group. Only seconds in which the peer keeps up with its work count.
pub(super) struct Porch {
    wait_seconds: u32,
    waiting: HashMap<PeerId, SocketAddr>,
    /// This peer, if it has yet to make itself known to its neighbours at its present address.
    unknown: Option<PeerId>,
}

impl Porch {
    pub(super) fn new(wait_seconds: u32) -> Self {
        Self { wait_seconds, waiting: HashMap::new(), unknown: None }
    }

    /// Records where a connected peer says that it can be dialled.
    pub(super) fn learn(&mut self, kademlia: &mut Kademlia, peer: PeerId, address: Option<SocketAddr>) {
        match address {
            _ if self.wait_seconds == 0 => learn(kademlia, peer, address),
            Some(address) if self.waiting.len() < MAX_WAITING => _ = self.waiting.insert(peer, address),
            _ => _ = self.waiting.remove(&peer),
        }
        self.make_known(kademlia);
    }

    pub(super) fn pass_second(&mut self, kademlia: &mut Kademlia) {
        match self.wait_seconds {
            _ if patience::is_overloaded() => {}
            0 | 1 => self.open(kademlia),
            _ => self.wait_seconds -= 1,
        }
    }

    /// A new listener sets a timer for a bootstrap, which with nobody in the table would only log a warning.
    pub(super) fn on_listening(&self, kademlia: &mut Kademlia) {
        if self.wait_seconds > 0 {
            call_off_bootstrap(kademlia);
        }
    }

    pub(super) fn open(&mut self, kademlia: &mut Kademlia) {
        self.wait_seconds = 0;
        self.waiting.drain().for_each(|(peer, address)| learn(kademlia, peer, Some(address)));
        self.make_known(kademlia);
    }

    /// A peer answers lookups only while it can be dialled, and then makes itself known to its neighbours.
    pub(super) fn serve(&mut self, kademlia: &mut Kademlia, local: PeerId, dialable: bool) {
        kademlia.set_mode(Some(if dialable { kad::Mode::Server } else { kad::Mode::Client }));
        self.unknown = dialable.then_some(local);
        self.make_known(kademlia);
    }

    /// It looks itself up once. Kademlia's own bootstraps would take several times the dials.
    fn make_known(&mut self, kademlia: &mut Kademlia) {
        if let Some(local) = self.unknown.take_if(|_| !patience::is_overloaded() && kademlia.kbuckets().count() > 0) {
            kademlia.get_n_closest_peers(local, CLOSEST);
        }
    }
}

pub(super) fn kademlia(local: PeerId, run: Hash) -> Kademlia {
    let name = StreamProtocol::try_from_owned(format!("/swarmstep/kad/{run}")).expect("it begins with a slash");
    let mut config = kad::Config::new(name);
    config
        .set_query_timeout(LOOKUP_TIMEOUT)
        .set_substreams_timeout(REQUEST_TIMEOUT)
        .set_replication_factor(CLOSEST)
        .set_kbucket_inserts(kad::BucketInserts::Manual)
        .set_periodic_bootstrap_interval(Some(REFRESH_EVERY))
        // Records that others offer are reported and never stored.
        .set_record_filtering(kad::StoreInserts::FilterBoth)
        .set_replication_interval(None)
        .set_publication_interval(None)
        .set_provider_publication_interval(None);
    let mut kademlia = Kademlia::with_config(local, MemoryStore::new(local), config);
    kademlia.set_mode(Some(kad::Mode::Client));
    kademlia
}

/// Kademlia has no other way to stop the timer of an automatic bootstrap than to begin one.
fn call_off_bootstrap(kademlia: &mut Kademlia) {
    if let Some(mut query) = kademlia.bootstrap().ok().and_then(|id| kademlia.query_mut(&id)) {
        query.finish();
    }
}

fn learn(kademlia: &mut Kademlia, peer: PeerId, address: Option<SocketAddr>) {
    let Some(bucket) = kademlia.kbucket(peer) else { return };
    let known = bucket.iter().find(|entry| *entry.node.key.preimage() == peer);
    if known.as_ref().and_then(|entry| socket_address(entry.node.value.first())) == address {
        return;
    }
    // To a full bucket Kademlia would dial an old entry, whose hello might fill a bucket there, and so on round the
    // swarm. Volunteers come and go, so the peer just heard from is the better bet anyway.
    let outgoing = if known.is_some() {
        Some(peer)
    } else if bucket.num_entries() >= kad::K_VALUE.get() {
        let Some(oldest) = bucket.iter().find(|entry| entry.status == NodeStatus::Disconnected) else { return };
        Some(*oldest.node.key.preimage())
    } else {
        None
    };
    if let Some(outgoing) = outgoing {
        kademlia.remove_peer(&outgoing);
    }
    if let Some(address) = address {
        kademlia.add_address(&peer, multiaddr(address));
        // While the table is small, each entry would set one off.
        call_off_bootstrap(kademlia);
    }
}

/// Starts a lookup, and gives the closest peers that are known already.
pub(super) fn look_up(kademlia: &mut Kademlia, key: Hash) -> Vec<SocketAddr> {
    let key = key.0.to_vec();
    let target = KBucketKey::new(key.clone());
    if kademlia.iter_queries().count() < MAX_LOOKUPS {
        kademlia.get_n_closest_peers(key, CLOSEST);
    }
    let mut known = Vec::new();
    for bucket in kademlia.kbuckets() {
        known.extend(
            bucket
                .iter()
                .filter_map(|entry| Some((target.distance(entry.node.key), socket_address(entry.node.value.first())?))),
        );
    }
    known.sort_unstable();
    known.into_iter().take(CLOSEST.get()).map(|(_, address)| address).collect()
}

/// What one of Kademlia's events amounts to.
#[derive(Default)]
pub(super) struct Outcome {
    /// Requests sent or served. A lookup's are all counted at its end, which can only overstate a peak.
    pub requests: u64,
    pub found: Vec<SocketAddr>,
}

pub(super) fn digest(kademlia: &mut Kademlia, event: kad::Event) -> Outcome {
    let (id, result, stats) = match event {
        kad::Event::InboundRequest { .. } => return Outcome { requests: 1, found: Vec::new() },
        kad::Event::OutboundQueryProgressed { id, result, stats, .. } => (id, result, stats),
        _ => return Outcome::default(),
    };
    let peers = match result {
        // Only this peer's own key has no bucket.
        QueryResult::GetClosestPeers(Ok(closest)) if kademlia.kbucket(closest.key.clone()).is_none() => Vec::new(),
        QueryResult::GetClosestPeers(Ok(closest)) => closest.peers,
        QueryResult::GetClosestPeers(Err(GetClosestPeersError::Timeout { peers, .. })) => peers,
        _ => {
            // A bootstrap has found this peer's neighbours, and would go on to a lookup in every far bucket. Those
            // fill up anyway with the peers that the protocol talks to.
            if let Some(mut rest) = kademlia.query_mut(&id) {
                rest.finish();
            }
            Vec::new()
        }
    };
    let found = peers.iter().filter_map(|peer| peer.addrs.iter().find_map(socket_address)).collect();
    Outcome { requests: stats.num_requests().into(), found }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn acquaintances_enter_the_table_only_when_the_wait_is_over() {
        let (mut kademlia, mut porch) = (kademlia(PeerId::random(), Hash::default()), Porch::new(3));
        let (stays, moves, address) = (PeerId::random(), PeerId::random(), "192.0.2.1:4001".parse().ok());
        for (peer, address) in [(stays, address), (moves, address), (moves, None)] {
            porch.learn(&mut kademlia, peer, address);
        }
        let known = [(); 3].map(|()| {
            porch.pass_second(&mut kademlia);
            kademlia.kbuckets().map(|bucket| bucket.num_entries()).sum::<usize>()
        });
        assert_eq!(known, [0, 0, 1]);
    }
}
