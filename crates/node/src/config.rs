//! What a node is started with.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use swarmstep_tensor::Chunk;
use swarmstep_trust::{Invitation, SignedCharter};

use crate::rendezvous::Dht;
use crate::transport::{self, Datagrams, RawTransport};

/// A node's settings. Begin with [`Config::new`], and change the fields that matter.
pub struct Config {
    /// Where it keeps its identity, its mark and its states. Made if it is missing.
    pub folder: PathBuf,
    /// Where it keeps a copy of its mark outside that folder: in the first of these that can be written. None here, so that
    /// tests and the lab leave nothing behind. A program for volunteers gives the [usual ones](crate::disk::usual_mark_places).
    pub mark_places: Vec<PathBuf>,
    /// Its right to be in the run, which the folder then keeps. `None` uses the one that is kept there.
    pub invitation: Option<Invitation>,
    /// The run's charter, for a peer that neither has it in its folder nor can fetch it from the swarm.
    pub charter: Option<SignedCharter>,
    /// The state at epoch 0, if this peer has it. `None` uses the one in its folder, or else asks the swarm.
    pub initial_state: Option<Vec<Chunk>>,
    /// Where to listen. Port 0 takes the one that it had last time, or else any free one.
    pub listen: SocketAddr,
    /// Where others are known to reach it; port 0 stands for the one that it listens on. Without this it finds out
    /// for itself whether it can be dialled.
    pub public_address: Option<SocketAddr>,
    /// Whether to ask the home router to forward a port. `SWARMSTEP_UPNP=0` in the environment overrules this.
    // Gains: a peer behind a router that allows it can be dialled, and so can sum and serve for others. The gain in
    // epochs was not measured. Off here so that tests and the lab never ask a real router; `swarmstep join` and the
    // Python package turn it on, as any program for volunteers should. See journal/port-mapping.md.
    pub upnp: bool,
    /// Where to look for the swarm, besides the invitation's peers and the remembered ones.
    pub bootstrap: Vec<SocketAddr>,
    /// Where it looks if none of those answers. Unused unless the run's charter has `rendezvous`.
    pub dht: Dht,
    /// The most that it sends in a second, over all connections.
    // Leaves room on a shared line. Off because the swarm's pace follows the uplinks, and QUIC gives way to the household
    // anyway. Turn it on where uploads go by TCP, or the provider asks for it. See journal/slow-links-and-caps.md.
    pub max_upload_bytes_per_s: Option<NonZeroU64>,
    /// The most that it sends and receives, together, in a month. It then leaves, with
    /// [`StopError::MonthlyCap`](crate::StopError::MonthlyCap). See also [`is_capped`](swarmstep_protocol::Start::is_capped).
    // Gains: no bill, and a dialable peer on cable sent 2.2 GB an hour in place of 11.4. Off because the others then send
    // more, and its own work counts for less. Turn it on for a metered line. See journal/caps-and-hours.md.
    pub max_monthly_bytes: Option<u64>,
    /// The day (UTC) on which that month begins, from 1 to 31. A month that has no such day has its last.
    pub month_begins_on: u8,
    /// Whether it also leaves once it has moved the share of that cap that falls to the days so far.
    // Gains a volunteer who is there on every day of the month, and not only on its first few. Off because somebody must
    // start the peer again each day: turn it on in a program that does, as `swarmstep train` and `join` have. See journal/caps-and-hours.md.
    pub spreads_cap: bool,
    /// How much of the disk may go to the checkpoints before the saved one, which an organiser can roll back to.
    pub history_bytes: u64,
    /// How long its link may prove too slow to keep up before it leaves, with
    /// [`StopError::LinkTooSlow`](crate::StopError::LinkTooSlow). With `None` it tries for ever.
    pub slow_link_patience: Option<Duration>,
    /// How long it tries to fetch the charter before it gives up, with [`JoinError::NoRoute`](crate::JoinError::NoRoute).
    /// A call that is under way by then is let finish.
    pub search_patience: Duration,
    /// Whether it keeps a [`Status`](crate::Status) up to date, and the run's history in its folder.
    pub keeps_status: bool,
    /// Whether it keeps only one state in memory even if that is small, as it does if it is
    /// [large](swarmstep_protocol::Charter::is_large). All peers of a run must say the same.
    // Gains a state's worth of memory or more. At 400M, this and the shelf took a peer from 20 GB in all to under 7.7
    // GB beside its trainer's 3.9; small models were not measured. Off because a decider then steps twice, and a state
    // under 512 MB is cheap to keep. Turn it on to test large models' code on a small one. See journal/one-state.md.
    pub one_state: bool,
    /// Makes the transport beneath encryption. Called inside a tokio runtime.
    pub transport: Box<dyn Fn() -> RawTransport + Send>,
    /// Makes the socket beneath QUIC. With `None`, or `SWARMSTEP_QUIC=0` in the environment, all goes over `transport`.
    pub datagrams: Option<Datagrams>,
}

impl Config {
    /// A peer that listens on any free port and knows only what its invitation and its folder tell it.
    pub fn new(folder: impl Into<PathBuf>, invitation: impl Into<Option<Invitation>>) -> Self {
        Self {
            folder: folder.into(),
            mark_places: Vec::new(),
            invitation: invitation.into(),
            charter: None,
            initial_state: None,
            listen: (Ipv4Addr::UNSPECIFIED, 0).into(),
            public_address: None,
            upnp: false,
            bootstrap: Vec::new(),
            dht: Dht::Usual,
            max_upload_bytes_per_s: None,
            max_monthly_bytes: None,
            month_begins_on: 1,
            spreads_cap: false,
            history_bytes: 16_000_000_000,
            slow_link_patience: Some(Duration::from_secs(300)),
            search_patience: Duration::from_secs(60),
            keeps_status: true,
            one_state: false,
            transport: Box::new(transport::tcp),
            datagrams: Some(transport::udp()),
        }
    }
}
