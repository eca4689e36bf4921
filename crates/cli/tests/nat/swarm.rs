//! A run on an internet of namespaces, and what must be true of everything that its peers adopt.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use swarmstep_lab::netns::{Host, Internet, Nat, Router};
use swarmstep_protocol::PeerKey;
use swarmstep_tensor::{Hash, checkpoint};
use tempfile::TempDir;

use crate::peer::{ARGUMENTS, Adopted, ORDERS, Orders, PARAMETERS, model};

const PROGRAM: &str = env!("CARGO_BIN_EXE_swarmstep");
const UPNP_SWITCH: &str = "SWARMSTEP_UPNP";
const RECIPE: &str =
    "name = 'nat'\nweights = 'first.safetensors'\ntarget_samples = 128\ncheckpoint_every = 4\nstaleness = 0";
const FIRST_PEER: &str = "run/first-peer";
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
    /// Where its user says that it can be dialled.
    pub public_address: Option<SocketAddr>,
}

impl Default for Way {
    fn default() -> Self {
        Self { port: PORT, upnp: false, also_knows: None, public_address: None }
    }
}

struct Peer {
    key: PeerKey,
    process: Child,
    /// If not, it is `swarmstep join`, which says nothing of its state.
    trains: bool,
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
    /// The only place that trainers' invitations name, if not the usual ones.
    pub named: Option<SocketAddr>,
    pub founder: Host,
    pub internet: Internet,
    folder: TempDir,
}

impl Swarm {
    /// Starts a run on one public machine. `None` where there are no namespaces, unless this is CI.
    pub fn found() -> Option<Self> {
        Self::of(RECIPE)
    }

    /// The same for a test in which peers start when one of two or three voters may have gone for good.
    pub fn found_to_go_on_alone() -> Option<Self> {
        Self::of(&format!("{RECIPE}\ngo_on_alone = true"))
    }

    fn of(recipe: &str) -> Option<Self> {
        let mut internet = Internet::new().inspect_err(skip).ok()?;
        let (tell, told) = mpsc::channel();
        let mut swarm = Self {
            peers: BTreeMap::new(),
            true_addresses: Vec::new(),
            states: HashMap::new(),
            newest_epoch: 0,
            tell,
            told,
            named: None,
            founder: internet.host().unwrap(),
            internet,
            folder: TempDir::new().unwrap(),
        };
        let (model, address) = (model(), at(&swarm.founder));
        let weights = File::create(swarm.folder().join("first.safetensors")).unwrap();
        checkpoint::write(weights, &model, &model.cut(&vec![1.0; PARAMETERS]), &Default::default()).unwrap();
        fs::write(swarm.folder().join("run.toml"), recipe).unwrap();
        swarm.as_organiser(&["init", "run.toml", "--dir", "run", "--peer", &address.to_string()]);
        let mut join = join_on(&swarm.founder);
        join.args(["--dir", FIRST_PEER, "--no-upnp"]);
        swarm.start("founder", FIRST_PEER, join, false, Some(address));
        Some(swarm)
    }

    fn as_organiser(&self, arguments: &[&str]) -> String {
        let output = Command::new(PROGRAM).args(arguments).current_dir(self.folder()).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim().into()
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    pub fn home(&mut self, nat: Nat) -> Router {
        Router::home(self.internet.host().unwrap(), nat).unwrap()
    }

    /// Starts a peer that trains. It is not told `address`: that is what it should find out.
    pub fn join(&mut self, name: &'static str, host: &Host, way: Way, address: Option<SocketAddr>) {
        let named = self.named.map(|place| format!("--peer={place}"));
        let invitation =
            self.as_organiser(&Vec::from_iter(["invite", name, "--dir", "run"].into_iter().chain(named.as_deref())));
        let Way { port, also_knows, public_address, .. } = way;
        let orders = Orders { invitation, folder: name.into(), port, also_knows, public_address };
        let mut command = host.command(std::env::current_exe().unwrap());
        command.args(ARGUMENTS).env(ORDERS, serde_json::to_string(&orders).unwrap());
        command.env(UPNP_SWITCH, if way.upnp { "1" } else { "0" });
        self.start(name, name, command, true, address);
        // A given address may stand in rosters until it has been tested.
        self.true_addresses.extend(public_address.map(|given| (self.peers[name].key, given)));
    }

    /// Runs `swarmstep join` as a volunteer would, who has set nothing but a port.
    pub fn help(&mut self, name: &'static str, host: &Host, address: Option<SocketAddr>) {
        let invitation = self.as_organiser(&["invite", name, "--dir", "run"]);
        let mut join = join_on(host);
        join.args([&invitation, "--dir", name]).env_remove(UPNP_SWITCH);
        self.start(name, name, join, false, address);
    }

    fn start(
        &mut self,
        name: &'static str,
        folder: &str,
        mut command: Command,
        trains: bool,
        address: Option<SocketAddr>,
    ) {
        let key = swarmstep_node::disk::identity(&self.folder().join(folder)).unwrap();
        let log = File::options().create(true).append(true).open(self.folder().join(format!("{name}.log"))).unwrap();
        command.current_dir(self.folder()).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log);
        let mut process = command.spawn().unwrap();
        let (lines, tell) = (BufReader::new(process.stdout.take().unwrap()).lines(), self.tell.clone());
        std::thread::spawn(move || {
            for adopted in lines.map_while(Result::ok).filter_map(|line| serde_json::from_str(&line).ok()) {
                let _ = tell.send((name, adopted));
            }
        });
        self.true_addresses.extend(address.map(|address| (key, address)));
        self.peers.insert(name, Peer { key, process, trains, address });
    }

    pub fn leave(&mut self, name: &str) {
        let mut peer = self.peers.remove(name).unwrap();
        if !peer.trains {
            kill(Pid::from_raw(peer.process.id() as i32), Signal::SIGINT).unwrap();
        }
        // Waiting ends a trainer's input.
        assert!(peer.process.wait().unwrap().success(), "{name} did not leave cleanly");
    }

    pub fn expect_address(&mut self, name: &str, address: Option<SocketAddr>) {
        self.peers.get_mut(name).unwrap().address = address;
    }

    pub fn remembered_by(&self, name: &str) -> String {
        fs::read_to_string(self.folder().join(name).join("addresses")).unwrap()
    }

    /// Waits for an epoch, begun after this call, that counts every trainer's samples, whose roster gives every peer's
    /// true address, and whose state every trainer holds. Gives its number.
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
                adopted.contributors.contains(&peer.key) == peer.trains
                    && seat.is_some_and(|(_, claimed)| claimed.zip(peer.address).map_or(*claimed == peer.address, fits))
            };
            if adopted.epoch > under_way && self.peers.values().all(is_right) {
                let holders = holders.entry(adopted.seal).or_default();
                holders.insert(name);
                if self.peers.iter().all(|(name, peer)| holders.contains(name) == peer.trains) {
                    return adopted.epoch;
                }
            }
        }
    }

    /// Waits for a roster with or without hubs, and then [trains together](Self::train_together).
    pub fn train_with_hubs(&mut self, has_hubs: bool) {
        let deadline = Instant::now() + PATIENCE;
        while self.next(deadline).1.has_hubs != has_hubs {}
        self.train_together();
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

/// `swarmstep join`, which dies with the test however that ends.
fn join_on(host: &Host) -> Command {
    let mut command = host.command("setpriv");
    command.args(["--pdeathsig", "KILL", PROGRAM, "join", "--listen", &format!("0.0.0.0:{PORT}")]);
    command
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
