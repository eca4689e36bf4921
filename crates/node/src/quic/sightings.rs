//! Where each connected peer's datagrams come from. A router may give them another port than it gives that peer's TCP.

use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};

use noq::PathId;
use swarmstep_protocol::PeerKey;

use super::connection::{Connection, WeakConnection};

/// Oldest first.
#[derive(Default)]
pub(crate) struct Sightings(Mutex<Vec<(PeerKey, WeakConnection)>>);

impl Sightings {
    pub(super) fn add(&self, key: PeerKey, connection: &Connection) {
        let mut all = self.all();
        all.retain(|(_, connection)| connection.strong_count() > 0);
        all.push((key, connection.downgrade()));
    }

    pub(crate) fn of(&self, key: PeerKey) -> Option<SocketAddr> {
        let remote = |connection: &WeakConnection| {
            connection.upgrade()?.with(|it| it.path(PathId::ZERO)?.remote_address().ok()).ok()?
        };
        let address = self.all().iter().rev().filter(|(other, _)| *other == key).find_map(|(_, it)| remote(it))?;
        Some(SocketAddr::new(address.ip().to_canonical(), address.port()))
    }

    fn all(&self) -> MutexGuard<'_, Vec<(PeerKey, WeakConnection)>> {
        self.0.lock().expect("nothing panics while it holds this")
    }
}
