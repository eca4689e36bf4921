//! All of a run's peers and their network, as something that takes the director's orders.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;

use swarmstep_node::disk;
use swarmstep_node::trust::Organiser;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;

use super::clock::Clock;
use super::error::LaunchError;
use super::homes::Homes;
use super::pipe::{Assignment, Briefing};
use super::process::{Keeper, News, Phase};
use crate::dht::PrivateDht;
use crate::director::{Backups, Conditions, Order, Partitions};
use crate::folder::Folder;
use crate::link::{Cut, Table, TooManyCuts};
use crate::report::PeerMeasurements;
use crate::scenario::{Enrolled, Scenario};

/// When this much news is waiting, the peers' pipes fill, and then the peers wait too.
const NEWS_MAX: usize = 4096;

pub(super) struct Troupe {
    pub links: Table,
    homes: Option<Rc<Homes>>,
    members: Vec<Member>,
    phase: watch::Sender<Phase>,
    _dht: Option<PrivateDht>,
}

struct Member {
    orders: mpsc::UnboundedSender<Order>,
    briefing: watch::Sender<Briefing>,
    keeper: JoinHandle<PeerMeasurements>,
    sent_bytes_at_first_close: u64,
    sent_bytes_told: u64,
}

/// Gives each peer a folder and an identity, and writes down who has which key.
pub(super) fn enrol(enrolled: &[Enrolled], folder: &Folder) -> Result<(), LaunchError> {
    let mut names = BTreeMap::new();
    for peer in enrolled {
        names.insert(disk::identity(&folder.peer(&peer.name))?.to_string(), &peer.name);
    }
    Ok(std::fs::write(folder.names(), super::pipe::encode(&names))?)
}

impl Troupe {
    /// No process is started yet. The news ends once the troupe is dismissed and its last process is gone.
    pub(super) fn new(
        scenario: &Scenario,
        organiser: &Organiser,
        program: super::Program,
        folder: &Folder,
        port: u16,
        homes: Option<&Rc<Homes>>,
        clock: Clock,
    ) -> std::io::Result<(Self, mpsc::Receiver<(usize, News)>)> {
        let enrolled = scenario.enrol();
        let links = Table::create(enrolled.len())?;
        let dht = scenario.rendezvous.then(PrivateDht::start).transpose()?;
        let bootstrap = enrolled.iter().filter(|peer| peer.bootstrap);
        let ip_of = |peer| homes.map_or_else(|| links.ip(peer), |homes| homes.public_ip(peer));
        let bootstrap: Vec<_> = bootstrap.map(|peer| (ip_of(peer.index), port).into()).collect();
        let ((news, heard), phase) = (mpsc::channel(NEWS_MAX), watch::Sender::new(Phase::Opening));
        let member = |peer: &Enrolled| {
            links.rows()[peer.index].set_link(peer.link);
            links.rows()[peer.index].set_dialable(peer.reachable);
            links.rows()[peer.index].set_punchability(peer.punchability);
            let ((orders, ordered), (briefing, briefed)) =
                (mpsc::unbounded_channel(), watch::channel(Briefing::default()));
            let volunteer =
                peer.name.parse().or_else(|_| format!("peer {}", peer.index).parse()).expect("a plain name");
            let invite = if peer.is_stranger { Organiser::invite_without_vote } else { Organiser::invite };
            let assignment = Assignment {
                seed: scenario.seed,
                run: scenario.run.clone(),
                clock,
                links: links.path(),
                names: folder.names(),
                charter: folder.charter(),
                invitation: invite(organiser, &volunteer, 0).to_string(),
                bootstrap: bootstrap.clone(),
                dht: dht.iter().flat_map(PrivateDht::nodes).copied().collect(),
                port,
                home_ip: homes.map(|homes| homes.public_ip(peer.index)),
                index: peer.index,
                folder: folder.peer(&peer.name),
                batch: peer.batch,
                capped: peer.capped,
                notes_usage: program.notes_usage,
            };
            let keeper = Keeper {
                program: program.path.into(),
                host: homes.map(|homes| homes.host(peer.index)),
                name: peer.name.clone(),
                log: folder.log(&peer.name),
                assignment,
                orders: ordered,
                briefing: briefed,
                phase: phase.subscribe(),
                news: news.clone(),
                backups: Backups::default(),
                usage: PeerMeasurements::default(),
            };
            let keeper = tokio::spawn(keeper.keep());
            Member { orders, briefing, keeper, sent_bytes_at_first_close: 0, sent_bytes_told: 0 }
        };
        let members = enrolled.iter().map(member).collect();
        Ok((Self { links, homes: homes.cloned(), members, phase, _dht: dht }, heard))
    }

    /// Does what an order does to a peer's link, which is all that hosts other than its own see of it.
    pub(super) fn shape_link(&self, peer: usize, order: Order) {
        let row = &self.links.rows()[peer];
        match order {
            Order::Start(conditions) | Order::Set(conditions) => row.set_link(conditions.link),
            Order::Freeze => row.set_frozen(true),
            Order::Wake => {
                row.set_frozen(false);
                self.refresh_links();
            }
            Order::Readdress => {
                row.readdress();
                self.refresh_links();
            }
            Order::Stop(_) | Order::BackUp { .. } | Order::Restore { .. } => {}
        }
    }

    /// Does what an order does to a peer's process.
    pub(super) fn command(&self, peer: usize, order: Order) {
        let member = &self.members[peer];
        if let Order::Start(conditions) | Order::Set(conditions) = order {
            let Conditions { samples_per_s, poisoned, disk_full, link: _, skew_s: _, disk_faults: _, attack } =
                conditions;
            member.briefing.send_modify(|briefing| {
                let loss_of_epoch = briefing.loss_of_epoch.filter(|_| matches!(order, Order::Set(_)));
                *briefing = Briefing { samples_per_s, poisoned, attack, disk_full, loss_of_epoch };
            });
        }
        // A keeper listens until it is dismissed. If it has panicked, `dismiss` says so.
        let _ = member.orders.send(order);
    }

    pub(super) fn partition(&self, partitions: &Partitions) -> Result<(), TooManyCuts> {
        for (peer, row) in self.links.rows().iter().enumerate() {
            let cuts = partitions.places(peer).map(|(partition, island, one_way)| Cut { partition, island, one_way });
            row.set_cuts(cuts)?;
        }
        self.refresh_links();
        Ok(())
    }

    pub(super) fn ask_for_loss(&self, peer: usize, epoch: u64) {
        self.members[peer].briefing.send_modify(|briefing| briefing.loss_of_epoch = Some(epoch));
    }

    /// What each peer has sent since the last call.
    pub(super) fn newly_sent_bytes(&mut self) -> impl Iterator<Item = u64> {
        self.read_meters();
        self.members.iter_mut().zip(self.links.rows()).map(|(member, row)| {
            let sent_bytes = row.counters.sent_bytes.load(Relaxed);
            sent_bytes - std::mem::replace(&mut member.sent_bytes_told, sent_bytes)
        })
    }

    pub(super) fn begin_measuring(&mut self) {
        self.read_meters();
        self.phase.send_replace(Phase::Measuring);
        for (member, row) in self.members.iter_mut().zip(self.links.rows()) {
            member.sent_bytes_at_first_close = row.counters.sent_bytes.load(Relaxed);
        }
    }

    /// What a peer has sent since the measuring began.
    pub(super) fn measured_sent_bytes(&self, peer: usize) -> u64 {
        self.links.rows()[peer].counters.sent_bytes.load(Relaxed) - self.members[peer].sent_bytes_at_first_close
    }

    /// Kills every process, frozen ones too. The news must be read meanwhile.
    pub(super) async fn dismiss(self) -> Vec<PeerMeasurements> {
        self.read_meters();
        self.phase.send_replace(Phase::Over);
        let mut measurements = Vec::new();
        for (member, row) in self.members.into_iter().zip(self.links.rows()) {
            drop(member.orders);
            let usage = member.keeper.await.expect("a keeper does not panic");
            let sent_bytes = row.counters.sent_bytes.load(Relaxed) - member.sent_bytes_at_first_close;
            measurements.push(PeerMeasurements { sent_bytes, ..usage });
        }
        measurements
    }

    /// An emulated link counts its own bytes.
    fn read_meters(&self) {
        for (peer, row) in self.links.rows().iter().enumerate() {
            if let Some(bytes) = self.homes.as_ref().and_then(|homes| homes.sent_bytes(peer)) {
                row.counters.sent_bytes.store(bytes, Relaxed);
            }
        }
    }

    fn refresh_links(&self) {
        self.members.iter().for_each(|member| member.briefing.send_modify(|_| {}));
    }
}
