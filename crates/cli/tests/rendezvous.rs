//! Finding a swarm whose named peers have gone, through a DHT of the test's own on loopback.
#![cfg(target_os = "linux")] // Elsewhere loopback may have only one address.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mainline::{MutableItem, SigningKey};
use swarmstep_lab::dht::PrivateDht;
use swarmstep_lab::scenario::Scenario;
use swarmstep_lab::standin::StandIn;
use swarmstep_node::rendezvous::{self, Access, Dht};
use swarmstep_node::{Config, Invitation, NoTrainer, Node, disk};
use swarmstep_organiser::office::{FIRST_PEER_FOLDER, Office};
use tempfile::{TempDir, tempdir};

/// No other test listens on this host, so none can answer for a peer that has gone.
const HOST: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 9);

struct Run {
    home: TempDir,
    dht: PrivateDht,
}

impl Run {
    /// With its first peer, which is the only one that the organiser's folder names.
    fn begin(rendezvous: bool, first_folder: &str) -> (Self, Node) {
        let run = Self { home: tempdir().unwrap(), dht: PrivateDht::start().unwrap() };
        let file = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/demo.toml"));
        let scenario = Scenario { rendezvous, ..Scenario::load(file, &["run.padding_mb=0".into()]).unwrap() };
        let (stand_in, folder) = (StandIn::of(&scenario), run.home.path().join(first_folder));
        let charter = stand_in.charter(&scenario.run, &stand_in.initial_state(), disk::identity(&folder).unwrap());
        let office = Office::found(run.home.path(), charter, &[]).unwrap();
        office.prepare_peer(&folder, &"organiser".parse().unwrap()).unwrap();
        disk::make_founder(&folder).unwrap();
        let config = Config { initial_state: Some(stand_in.initial_state()), ..run.config(first_folder, None) };
        let first = Node::start(config, None::<NoTrainer>, ()).unwrap();
        fs::write(run.home.path().join("peers"), format!("{}\n", first.listen_address())).unwrap();
        (run, first)
    }

    fn config(&self, folder: &str, invitation: Option<Invitation>) -> Config {
        let (host, usual) = ((HOST, 0).into(), Config::new(self.home.path().join(folder), invitation));
        Config { listen: host, public_address: Some(host), dht: self.access(), ..usual }
    }

    fn access(&self) -> Dht {
        let nodes = self.dht.nodes().to_vec();
        Dht::Private(Arc::new(move || Some(Access { nodes: nodes.clone(), from: HOST })))
    }

    fn swarmstep(&self, arguments: &[&str]) -> String {
        let mut command = Command::new(env!("CARGO_BIN_EXE_swarmstep"));
        let nodes = self.dht.nodes().iter().map(ToString::to_string).collect::<Vec<_>>().join(",");
        let output = command.env("SWARMSTEP_DHT", nodes).current_dir(&self.home).args(arguments).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    fn invite(&self, name: &str) -> Invitation {
        self.swarmstep(&["invite", name]).parse().unwrap()
    }

    /// Returns once the peer has the run's state, and a quorum.
    fn join(&self, invitation: &Invitation) -> Node {
        let config = self.config(&invitation.volunteer().name.to_string(), Some(invitation.clone()));
        let peer = Node::start(config, None::<NoTrainer>, ()).unwrap();
        wait_until("the peer is in", || peer.handle().status().backed);
        peer
    }

    fn listed(&self, reader: &Invitation) -> Vec<SocketAddr> {
        rendezvous::look_up(reader, &self.access()).unwrap()
    }
}

fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(120), "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn leave(peer: Node) {
    peer.handle().leave();
    peer.wait().unwrap();
}

#[test]
fn newcomers_and_the_organisers_commands_find_the_swarm_after_the_first_peer_has_gone() {
    let (run, first) = Run::begin(true, "elsewhere");
    let (ben, late) = (run.invite("ben"), run.invite("late"));
    run.invite("mal");
    assert!(rendezvous::notice(&run.config("elsewhere", None)).is_some_and(|it| it.contains("IP address")));
    let ben = run.join(&ben);
    wait_until("a record names Ben", || run.listed(&late).contains(&ben.listen_address()));
    leave(first);

    assert_eq!(Node::charter(&mut run.config("late", Some(late.clone()))).unwrap().id(), late.run().id);
    let unused_folder = run.home.path().join("cleo");
    Office::open(run.home.path()).unwrap().prepare_peer(&unused_folder, &"cleo".parse().unwrap()).unwrap();
    run.swarmstep(&["export", "model.safetensors", "--dir", "cleo", "--newest"]);
    assert!(run.home.path().join("model.safetensors").exists());
    assert!(run.invite("late").peers().contains(&ben.listen_address().into()));
    assert!(run.swarmstep(&["revoke", "mal"]).contains("Revoked"));
}

#[test]
fn a_member_that_spoils_its_record_for_good_hides_nobody_in_another() {
    let (run, first) = Run::begin(true, "elsewhere");
    let secret = |invitation: &Invitation| invitation.record_keys().unwrap().secret;
    let mal = run.invite("mal");
    let client = mainline::Dht::builder().bootstrap(run.dht.nodes()).bind_address(HOST).port(0).build().unwrap();
    let rubbish = MutableItem::new(SigningKey::from_bytes(&secret(&mal)), &[0xff; 900], i64::MAX, None);
    tokio::runtime::Runtime::new().unwrap().block_on(client.as_async().put_mutable(rubbish, None)).unwrap();

    let ben = (0..).map(|number| run.invite(&format!("ben {number}"))).find(|it| secret(it) != secret(&mal)).unwrap();
    let ben = run.join(&ben);
    leave(first);
    wait_until("a record names Ben", || run.listed(&mal).contains(&ben.listen_address()));
}

#[test]
fn without_the_dht_inviting_again_goes_by_what_the_first_peer_last_saw() {
    let (run, first) = Run::begin(false, FIRST_PEER_FOLDER);
    let (ben, late) = (run.invite("ben"), run.invite("late"));
    assert!(late.record_keys().is_none() && rendezvous::notice(&run.config("late", Some(late))).is_none());
    let ben = run.join(&ben);
    let has_seen_ben = || Office::open(run.home.path()).unwrap().seen_by_first_peer().contains(&ben.listen_address());
    wait_until("the first peer has noted Ben", has_seen_ben);
    leave(first);
    wait_until("an invitation names Ben", || run.invite("late").peers().contains(&ben.listen_address().into()));
}
