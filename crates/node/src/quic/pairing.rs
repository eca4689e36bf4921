//! Answers calls by QUIC, and hands each to the TCP socket that names it, or to the punch that waits for its key.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use noq::{Endpoint, Incoming};
use swarmstep_protocol::PeerKey;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;

use super::breaker::Guarded;
use super::connection::Connection;
use crate::admission::pool::{Pool, WhenFair, source_of};
use crate::patience::{self, within};
use crate::tuning::HANDSHAKE_TIMEOUT;

/// How many calls may be waiting to be named.
pub(super) const MAX_CALLS: usize = 512;
/// More callers than a group has are a crowd, whose datagrams would wait in one queue for longer than a handshake may.
const CROWD: usize = 64;
/// With more than these, a caller must first show that its address is its own, which takes it a round trip.
const MAX_UNPROVEN_CALLS: usize = 128;
/// The last packet of the handshake is sent with the name, and again if it is lost.
pub(super) const CLAIM_PATIENCE: Duration = Duration::from_secs(2);

/// What both ends of a connection call it, and nobody else can guess.
pub(super) type Tag = [u8; 16];

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Name {
    Tag(Tag),
    Key(PeerKey),
}

pub(super) fn tag_of(connection: &Connection) -> io::Result<Tag> {
    let mut tag = Tag::default();
    let exported = connection.with(|it| it.export_keying_material(&mut tag, b"swarmstep pairing", b""))?;
    exported.or(Err(io::ErrorKind::Unsupported))?;
    Ok(tag)
}

/// The sockets that wait for their connections. Each is a handshake, and those are bounded.
#[derive(Clone, Default)]
pub(super) struct Pairing(watch::Sender<HashMap<Name, oneshot::Sender<Connection>>>);

impl Pairing {
    /// The connection with this name, once its handshake has ended.
    pub(super) async fn claim(&self, name: Name) -> Option<Connection> {
        let (give, given) = oneshot::channel();
        self.0.send_modify(|claims| {
            claims.retain(|_, claim| !claim.is_closed());
            claims.insert(name, give);
        });
        given.await.ok()
    }

    /// Starts a task that does so until the endpoint is closed.
    pub(super) fn answer_calls(&self, endpoint: Arc<Guarded<Endpoint>>) {
        let (pairing, pool, mut calls) = (self.clone(), Pool::new(MAX_CALLS, WhenFair::Evict), JoinSet::new());
        tokio::spawn(async move {
            while let Ok(Some(call)) = endpoint.wait(Endpoint::accept).await {
                let (source, is_proven) =
                    (source_of(call.remote_address().ip().to_canonical()), call.remote_address_validated());
                let call = endpoint.breaker.guard(call);
                while calls.try_join_next().is_some() {}
                // That costs no arithmetic, and its caller goes on by TCP at once. A punch has no TCP.
                if (patience::is_overloaded() || calls.len() >= CROWD) && !pairing.awaits_punch() {
                    let _ = call.consume(Incoming::refuse);
                    continue;
                }
                if calls.len() >= MAX_UNPROVEN_CALLS && !is_proven {
                    let _ = call.consume(|call| drop(call.retry()));
                    continue;
                }
                if let Some(call) = pool.admit(source, within(HANDSHAKE_TIMEOUT, pairing.clone().hand_over(call))) {
                    calls.spawn(call);
                }
            }
        });
    }

    fn awaits_punch(&self) -> bool {
        self.0.borrow().iter().any(|(name, claim)| matches!(name, Name::Key(_)) && !claim.is_closed())
    }

    async fn hand_over(self, call: Guarded<Incoming>) -> io::Result<()> {
        let handshake = call.breaker.clone().guard(call.consume(Incoming::accept)??);
        let connection = Connection::establish(handshake).await?;
        let names = [Name::Tag(tag_of(&connection)?), Name::Key(super::identify(&connection)?.1)];
        // The sender is in `self`, so the wait cannot fail.
        let _ = self.0.subscribe().wait_for(|claims| names.iter().any(|name| claims.contains_key(name))).await;
        self.0.send_if_modified(|claims| {
            names.iter().find_map(|name| claims.remove(name)).map(|claim| claim.send(connection));
            false
        });
        Ok(())
    }
}
