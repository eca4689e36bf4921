//! One short visit to the DHT, whose signed, mutable items (BEP 44) hold the records.
//!
//! The client lasts only for the visit. One that stayed would turn itself into a server for strangers after a while.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use futures::{StreamExt, future, stream};
use mainline::async_dht::AsyncDht;
use mainline::{MutableItem, SigningKey};
use swarmstep_protocol::Scope;
use swarmstep_protocol::rendezvous::{Announcement, Record};
use tracing::debug;

use super::access::Way;
use crate::tuning::RECORDS_AT_ONCE;

/// So many nodes are kept for the next visit, which then does not depend on the DHT's bootstrap hosts.
const KEPT_NODES: usize = 8;

pub(super) struct Session {
    client: AsyncDht,
    /// Addresses that carry less far are neither written nor believed.
    scope: Scope,
}

impl Session {
    pub(super) fn open(way: &Way, known_nodes: &[SocketAddrV4]) -> io::Result<Self> {
        let mut builder = mainline::Dht::builder();
        let (builder, from, scope) = match way {
            Way::Public => (builder.bootstrap(&mainline::DEFAULT_BOOTSTRAP_NODES), Ipv4Addr::UNSPECIFIED, Scope::World),
            Way::Private(access) => {
                let access = access().ok_or(io::ErrorKind::NetworkUnreachable)?;
                (builder.bootstrap(&access.nodes), access.from, Scope::Machine)
            }
        };
        Ok(Self { client: builder.extra_bootstrap(known_nodes).bind_address(from).port(0).build()?.as_async(), scope })
    }

    /// Tells what each record names as soon as it is read, which is nothing if it cannot be.
    pub(super) async fn read_each(&self, keys: &[[u8; 32]], tell: impl Fn(Vec<SocketAddr>)) {
        let mut records = stream::iter(keys).map(|key| self.read(key)).buffer_unordered(RECORDS_AT_ONCE);
        while let Some((_, record)) = records.next().await {
            tell(self.in_scope(&record.addresses()));
        }
    }

    /// False if it is worth another try. Of two peers that write one record at once, one may be overwritten unnoticed.
    pub(super) async fn write(&self, secret: &[u8; 32], announcement: &Announcement, port: u16) -> bool {
        let key = SigningKey::from_bytes(secret);
        let (version, mut record) = self.read(key.verifying_key().as_bytes()).await;
        let announcement = match announcement {
            // A peer that only its own house has dialled may yet be within the world's reach.
            Announcement::Tested(all) if !self.in_scope(all).is_empty() => Announcement::Tested(self.in_scope(all)),
            _ => Announcement::Untested,
        };
        let seen_at = self.client.info().await.public_address().map(|seen| SocketAddr::from((*seen.ip(), port)));
        record.add(&announcement, seen_at);
        let item = MutableItem::new(key, &record.encode(), version.saturating_add(1), None);
        self.client.put_mutable(item, None).await.inspect_err(|error| debug!(%error, "not announced")).is_ok()
    }

    /// Some of the nodes that have answered.
    pub(super) async fn nodes(&self) -> Vec<SocketAddrV4> {
        self.client.to_bootstrap().await.iter().filter_map(|node| node.parse().ok()).take(KEPT_NODES).collect()
    }

    /// The newest version of a record, and its number.
    async fn read(&self, key: &[u8; 32]) -> (i64, Record) {
        let items = self.client.get_mutable(key, None, None).filter(|item| future::ready(item.key() == key));
        let newest = items.collect::<Vec<_>>().await.into_iter().max_by_key(MutableItem::seq);
        newest.map(|item| (item.seq(), Record::decode(item.value()))).unwrap_or_default()
    }

    fn in_scope(&self, addresses: &[SocketAddr]) -> Vec<SocketAddr> {
        addresses.iter().copied().filter(|address| Scope::of(address.ip()) >= self.scope).collect()
    }
}
