//! Where each connected peer's datagrams come from. A router may give them another port than it gives that peer's TCP.

use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};

use noq::{Connection, PathId, WeakConnectionHandle};
use swarmstep_protocol::PeerKey;

/// Oldest first.
#[derive(Default)]
pub(crate) struct Sightings(Mutex<Vec<(PeerKey, WeakConnectionHandle)>>);

impl Sightings {
    pub(super) fn add(&self, key: PeerKey, connection: &Connection) {
        let mut all = self.all();
        all.retain(|(_, connection)| connection.is_alive());
        all.push((key, connection.weak_handle()));
    }

    pub(crate) fn of(&self, key: PeerKey) -> Option<SocketAddr> {
        let remote =
            |connection: &WeakConnectionHandle| connection.upgrade()?.path(PathId::ZERO)?.remote_address().ok();
        let address = self.all().iter().rev().filter(|(other, _)| *other == key).find_map(|(_, it)| remote(it))?;
        Some(SocketAddr::new(address.ip().to_canonical(), address.port()))
    }

    fn all(&self) -> MutexGuard<'_, Vec<(PeerKey, WeakConnectionHandle)>> {
        self.0.lock().expect("nothing panics while it holds this")
    }
}
