//! A peer's process, which is this program again: an ordinary node on TCP that says what it adopts.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use swarmstep_lab::scenario::{Codec, PaddingOptimizer, Run};
use swarmstep_lab::standin::StandIn;
use swarmstep_node::trust::Organiser;
use swarmstep_node::{Config, Node, Observer};
use swarmstep_protocol::{Note, PeerKey, Seal};
use swarmstep_tensor::{Chunk, Hash};

/// The arguments that make this program a peer.
pub const ARGUMENTS: [&str; 4] = ["--exact", "peer::process", "--ignored", "--nocapture"];
/// The environment variable that holds its [`Orders`].
pub const ORDERS: &str = "NAT_TEST_PEER";

#[derive(Serialize, Deserialize)]
pub struct Orders {
    pub folder: PathBuf,
    pub port: u16,
    /// Only the founder is told its address, and only it has the first weights.
    pub public_address: Option<SocketAddr>,
    pub bootstrap: Vec<SocketAddr>,
}

/// One line of its output.
#[derive(Debug, Serialize, Deserialize)]
pub struct Adopted {
    pub epoch: u64,
    pub seal: Hash,
    /// Of the values that this peer holds, hashed afresh.
    pub state: Hash,
    pub contributors: Vec<PeerKey>,
    pub roster: Vec<(PeerKey, Option<SocketAddr>)>,
}

struct Teller;

impl Observer for Teller {
    fn note(&mut self, _: &Note) {}

    fn adopt(&mut self, seal: &Seal, state: &[Chunk]) {
        let contributions = seal.update.iter().flat_map(|update| update.contributions());
        let adopted = Adopted {
            epoch: seal.epoch.0,
            seal: seal.hash(),
            state: Hash::of(&state.iter().flat_map(|chunk| chunk.bytes().to_vec()).collect::<Vec<_>>()),
            contributors: contributions.map(|contribution| contribution.contributor).collect(),
            roster: seal
                .roster
                .0
                .iter()
                .map(|member| (member.card.contact.id.key, member.card.contact.address))
                .collect(),
        };
        println!("\n{}", serde_json::to_string(&adopted).unwrap());
    }
}

/// Trains until its input ends.
#[test]
#[ignore = "the other tests run this, as their peers"]
fn process() {
    let Ok(orders) = std::env::var(ORDERS) else { return };
    let Orders { folder, port, public_address, bootstrap } = serde_json::from_str(&orders).unwrap();
    tracing_subscriber::fmt()
        .with_max_level(tracing_subscriber::filter::LevelFilter::INFO)
        .with_writer(io::stderr)
        .init();
    let padding_optimizer = PaddingOptimizer::Sgd;
    let run = Run {
        target_samples: 128,
        padding_mb: 2.0,
        padding_optimizer,
        checkpoint_every: 4,
        codec: Codec::F32,
        staleness: 0,
    };
    let stand_in = StandIn::new(1, run.padding_mb, padding_optimizer);
    let state = stand_in.initial_state();
    let organiser = Organiser::with_secret([1; 32], stand_in.charter(&run, &state));
    let config = Config {
        listen: (Ipv4Addr::UNSPECIFIED, port).into(),
        public_address,
        bootstrap,
        upnp: true,
        initial_state: public_address.map(|_| state.clone()),
        charter: Some(organiser.charter().clone()),
        ..Config::new(folder, organiser.invite(&"ada".parse().unwrap(), 0))
    };
    let node = Node::start(config, Some(stand_in.trainer(40.0, 4)), Teller).unwrap();
    io::copy(&mut io::stdin(), &mut io::sink()).unwrap();
    node.handle().leave();
    node.wait().unwrap();
}
