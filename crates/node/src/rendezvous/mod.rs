//! Reads and writes a run's [records](swarmstep_protocol::rendezvous) in BitTorrent's DHT, on a thread of its own.

mod access;
mod session;

use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;
use std::{io, thread};

use futures::executor::block_on;
use swarmstep_protocol::Event;
use swarmstep_protocol::rendezvous::{Announcement, RECORDS};
use swarmstep_trust::{Invitation, RecordKeys};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::timeout;
use tracing::debug;

pub use self::access::{Access, Dht};
use self::session::Session;
use crate::{Config, disk};

const NOTICE: &str = "This run's peers find each other through BitTorrent's public DHT. Strangers there can see this \
                      machine's IP address and port, but no names, model or data. SWARMSTEP_DHT=0 keeps this peer \
                      from calling the DHT, though others may still list its address.";
/// Somebody is waiting at the command line.
const LOOKUP_LIMIT: Duration = Duration::from_secs(20);

enum Request {
    Ask,
    /// With the port that the peer listens on.
    Announce(Announcement, u16),
}

/// The default does nothing, as in a run that uses no DHT.
#[derive(Default)]
pub(crate) struct Rendezvous(Option<(Sender<Request>, UnboundedReceiver<Event>)>);

impl Rendezvous {
    /// Nothing is sent, and no name is looked up, before the first request.
    pub(crate) fn start(invitation: &Invitation, dht: &Dht) -> io::Result<Self> {
        let Some(keys) = invitation.record_keys().cloned() else { return Ok(Self::default()) };
        let Some(way) = dht.way(invitation.peers()) else { return Ok(Self::default()) };
        let ((requests, requested), (raise, events)) = (channel(), unbounded_channel());
        thread::Builder::new().name("rendezvous".into()).spawn(move || serve(&way, &keys, &requested, &raise))?;
        Ok(Self(Some((requests, events))))
    }

    pub(crate) fn is_on(&self) -> bool {
        self.0.is_some()
    }

    /// See [`Action::AskRendezvous`](swarmstep_protocol::Action::AskRendezvous).
    pub(crate) fn ask(&self) {
        self.request(Request::Ask);
    }

    /// See [`Action::Announce`](swarmstep_protocol::Action::Announce).
    pub(crate) fn announce(&self, announcement: Announcement, port: u16) {
        self.request(Request::Announce(announcement, port));
    }

    fn request(&self, request: Request) {
        if let Some((requests, _)) = &self.0 {
            let _ = requests.send(request);
        }
    }

    /// `None` if there will never be one.
    pub(crate) async fn next(&mut self) -> Option<Event> {
        self.0.as_mut()?.1.recv().await
    }

    /// The addresses that have been read since the last call.
    pub(crate) fn take_listed(&mut self) -> Vec<SocketAddr> {
        std::iter::from_fn(|| self.0.as_mut()?.1.try_recv().ok()).flat_map(listed).collect()
    }
}

/// What to tell a volunteer before a peer with these settings starts, if its run uses the DHT.
pub fn notice(config: &Config) -> Option<&'static str> {
    let invitation = config.invitation.clone().or_else(|| disk::read_invitation(&config.folder).ok()?)?;
    invitation.record_keys().map(|_| NOTICE)
}

/// What the records of `invitation`'s run name, if it has any. Blocks.
pub fn look_up(invitation: &Invitation, dht: &Dht) -> io::Result<Vec<SocketAddr>> {
    let (mut rendezvous, mut addresses) = (Rendezvous::start(invitation, dht)?, Vec::new());
    rendezvous.ask();
    let read = async {
        for _ in 0..RECORDS {
            addresses.extend(rendezvous.next().await.into_iter().flat_map(listed));
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    let _ = runtime.block_on(async { timeout(LOOKUP_LIMIT, read).await });
    Ok(addresses)
}

fn listed(event: Event) -> Vec<SocketAddr> {
    if let Event::Listed(addresses) = event { addresses } else { Vec::new() }
}

fn serve(way: &access::Way, keys: &RecordKeys, requests: &Receiver<Request>, events: &UnboundedSender<Event>) {
    let (raise, mut known_nodes) = (|event| _ = events.send(event), Vec::new());
    while let Ok(first) = requests.recv() {
        // Of those that have piled up behind a slow session, one of each kind is enough.
        let (mut asks, mut announcement) = (false, None);
        for request in [first].into_iter().chain(requests.try_iter()) {
            match request {
                Request::Ask => asks = true,
                Request::Announce(newest, port) => announcement = Some((newest, port)),
            }
        }
        let to_read = if asks { &keys.public[..] } else { &[] };
        match Session::open(way, &known_nodes) {
            Ok(session) => block_on(async {
                if let Some((announcement, port)) = &announcement
                    && !session.write(&keys.secret, announcement, *port).await
                {
                    raise(Event::Unannounced);
                }
                session.read_each(to_read, |addresses| raise(Event::Listed(addresses))).await;
                known_nodes = session.nodes().await;
            }),
            Err(error) => {
                debug!(%error, "the DHT is out of reach");
                to_read.iter().for_each(|_| raise(Event::Listed(Vec::new())));
                announcement.iter().for_each(|_| raise(Event::Unannounced));
            }
        }
    }
}
