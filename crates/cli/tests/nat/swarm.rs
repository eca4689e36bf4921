//! A run on an internet of namespaces, and what must be true of everything that its peers adopt.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use swarmstep_lab::netns::{Host, Internet, Nat, Router};
use swarmstep_protocol::PeerKey;
use swarmstep_tensor::Hash;
use tempfile::TempDir;

use crate::peer::{ARGUMENTS, Adopted, ORDERS, Orders};

pub const PORT: u16 = 4001;
/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(180);

pub fn at(host: &Host) -> SocketAddr {
    (host.ip, PORT).into()
}

/// How a volunteer starts its peer.
#[derive(Clone, Copy)]
pub struct Way {
    pub port: u16,
    /// If not, `SWARMSTEP_UPNP=0` forbids it.
    pub upnp: bool,
    /// An address besides the invitation's.
    pub also_knows: Option<SocketAddr>,
}

impl Default for Way {
    fn default() -> Self {
        Self { port: PORT, upnp: false, also_knows: None }
    }
}

struct Peer {
    key: PeerKey,
    process: Child,
    /// Where it can truly be dialled. Port 0 is any.
    address: Option<SocketAddr>,
}

impl Drop for Peer {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

pub struct Swarm {
    peers: BTreeMap<&'static str, Peer>,
    /// Every address that a peer has ever truly had.
    true_addresses: Vec<(PeerKey, SocketAddr)>,
    states: HashMap<Hash, Hash>,
    newest_epoch: u64,
    tell: mpsc::Sender<(&'static str, Adopted)>,
    told: mpsc::Receiver<(&'static str, Adopted)>,
    founder: Host,
    pub internet: Internet,
    folder: TempDir,
}

impl Swarm {
    /// Starts a run on one public machine. `None` where there are no namespaces, unless this is CI.
    pub fn found() -> Option<Self> {
        let mut internet = Internet::new().inspect_err(skip).ok()?;
        let (tell, told) = mpsc::channel();
        let mut swarm = Self {
            peers: BTreeMap::new(),
            true_addresses: Vec::new(),
            states: HashMap::new(),
            newest_epoch: 0,
            tell,
            told,
            founder: internet.host().unwrap(),
            internet,
            folder: TempDir::new().unwrap(),
        };
        let address = Some(at(&swarm.founder));
        let orders =
            Orders { folder: swarm.folder().join("founder"), port: PORT, public_address: address, bootstrap: vec![] };
        let peer = swarm.start("founder", &swarm.founder, &orders, false, address);
        swarm.admit("founder", peer);
        Some(swarm)
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    pub fn home(&mut self, nat: Nat) -> Router {
        Router::home(self.internet.host().unwrap(), nat).unwrap()
    }

    /// Starts a peer, which is not told `address`: that is what it should find out.
    pub fn join(&mut self, name: &'static str, host: &Host, way: Way, address: Option<SocketAddr>) {
        let bootstrap = way.also_knows.into_iter().chain([at(&self.founder)]).collect();
        let orders = Orders { folder: self.folder().join(name), port: way.port, public_address: None, bootstrap };
        let peer = self.start(name, host, &orders, way.upnp, address);
        self.admit(name, peer);
    }

    fn start(&self, name: &'static str, host: &Host, orders: &Orders, upnp: bool, address: Option<SocketAddr>) -> Peer {
        let key = swarmstep_node::disk::identity(&orders.folder).unwrap();
        let mut command = host.command(std::env::current_exe().unwrap());
        command.args(ARGUMENTS).env(ORDERS, serde_json::to_string(orders).unwrap());
        command.env("SWARMSTEP_UPNP", if upnp { "1" } else { "0" });
        let log = File::options().create(true).append(true).open(self.folder().join(format!("{name}.log"))).unwrap();
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log).spawn().unwrap();
        let (lines, tell) = (BufReader::new(process.stdout.take().unwrap()).lines(), self.tell.clone());
        std::thread::spawn(move || {
            for adopted in lines.map_while(Result::ok).filter_map(|line| serde_json::from_str(&line).ok()) {
                let _ = tell.send((name, adopted));
            }
        });
        Peer { key, process, address }
    }

    fn admit(&mut self, name: &'static str, peer: Peer) {
        self.true_addresses.extend(peer.address.map(|address| (peer.key, address)));
        self.peers.insert(name, peer);
    }

    pub fn leave(&mut self, name: &str) {
        assert!(self.peers.remove(name).unwrap().process.wait().unwrap().success(), "{name} did not leave cleanly");
    }

    pub fn expect_undialable(&mut self, name: &str) {
        self.peers.get_mut(name).unwrap().address = None;
    }

    pub fn remembered_by(&self, name: &str) -> String {
        fs::read_to_string(self.folder().join(name).join("addresses")).unwrap()
    }

    /// Waits for an epoch, begun after this call, that counts every peer's samples, whose roster gives every peer's
    /// true address, and whose state every peer holds. Gives its number.
    pub fn train_together(&mut self) -> u64 {
        while let Ok((_, adopted)) = self.told.try_recv() {
            self.check(&adopted);
        }
        let (under_way, deadline) = (self.newest_epoch + 1, Instant::now() + PATIENCE);
        let mut holders = HashMap::<Hash, HashSet<&str>>::new();
        loop {
            let (name, adopted) = self.next(deadline);
            let is_right = |peer: &Peer| {
                let seat = adopted.roster.iter().find(|(key, _)| *key == peer.key);
                adopted.contributors.contains(&peer.key)
                    && seat.is_some_and(|(_, claimed)| claimed.zip(peer.address).map_or(*claimed == peer.address, fits))
            };
            if adopted.epoch > under_way && self.peers.values().all(is_right) {
                let holders = holders.entry(adopted.seal).or_default();
                holders.insert(name);
                if self.peers.keys().all(|name| holders.contains(name)) {
                    return adopted.epoch;
                }
            }
        }
    }

    pub fn train_until(&mut self, condition: impl Fn() -> bool) {
        let deadline = Instant::now() + PATIENCE;
        while !condition() {
            self.next(deadline);
        }
    }

    fn next(&mut self, deadline: Instant) -> (&'static str, Adopted) {
        let left = deadline.checked_duration_since(Instant::now());
        let (name, adopted) = left.and_then(|left| self.told.recv_timeout(left).ok()).expect("it never came to pass");
        let name_of = |key| self.peers.iter().find(|(_, peer)| peer.key == key).map_or("gone", |(name, _)| name);
        let seats =
            adopted.roster.iter().map(|(key, address)| (name_of(*key), address, adopted.contributors.contains(key)));
        println!("{name} has epoch {}: {:?}", adopted.epoch, seats.collect::<Vec<_>>());
        self.check(&adopted);
        (name, adopted)
    }

    fn check(&mut self, adopted: &Adopted) {
        self.newest_epoch = self.newest_epoch.max(adopted.epoch);
        assert_eq!(*self.states.entry(adopted.seal).or_insert(adopted.state), adopted.state, "two states for one seal");
        for (key, claimed) in adopted.roster.iter().filter_map(|(key, address)| Some((*key, (*address)?))) {
            let was_true =
                self.true_addresses.iter().any(|(owner, address)| *owner == key && fits((claimed, *address)));
            assert!(was_true, "a roster gives {claimed}, where the world could never dial that peer");
        }
    }
}

impl Drop for Swarm {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            println!("the peers' logs are in {}", self.folder().display());
        }
    }
}

fn fits((claimed, true_one): (SocketAddr, SocketAddr)) -> bool {
    claimed == true_one || true_one == (claimed.ip(), 0).into()
}

fn skip(error: &io::Error) {
    assert!(std::env::var_os("CI").is_none(), "CI must be able to make network namespaces: {error}");
    // Written past the test runner, which hides what a passing test prints.
    let _ =
        writeln!(io::stderr(), "\n*** SKIPPED, NOT PASSED: a NAT test, for want of network namespaces: {error} ***");
}
