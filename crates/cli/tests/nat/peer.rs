//! A training peer's process, which is this program again: an ordinary node that says what it adopts.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmstep_node::{Batch, Config, Gradient, Node, Observer, Trainer};
use swarmstep_protocol::{Assurance, Computed, Note, PeerKey, Seal};
use swarmstep_tensor::{Chunk, Hash, Model};
use tracing_subscriber::filter::LevelFilter;

/// The arguments that make this program a peer.
pub const ARGUMENTS: [&str; 4] = ["--exact", "peer::process", "--ignored", "--nocapture"];
/// The environment variable that holds its [`Orders`].
pub const ORDERS: &str = "NAT_TEST_PEER";

/// Enough for every dialable peer to own some chunks, so that every member must reach them all.
pub const PARAMETERS: usize = 500_000;
const BATCH_SAMPLES: u32 = 4;
const BATCH_TIME: Duration = Duration::from_millis(100);

pub fn model() -> Model {
    Model::flat(PARAMETERS as u64, 0.1)
}

#[derive(Serialize, Deserialize)]
pub struct Orders {
    pub invitation: String,
    pub folder: PathBuf,
    pub port: u16,
    pub also_knows: Option<SocketAddr>,
    pub public_address: Option<SocketAddr>,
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
    pub has_hubs: bool,
}

struct Teller;

impl Observer for Teller {
    fn note(&mut self, _: &Note) {}

    fn adopt(&mut self, seal: &Seal, state: &[Chunk], _: Assurance) {
        let contributions = seal.update.iter().flat_map(|update| update.contributions());
        let contacts = seal.roster.0.iter().map(|member| member.info.contact);
        let adopted = Adopted {
            epoch: seal.epoch.0,
            seal: seal.hash(),
            state: Hash::of(&state.iter().flat_map(|chunk| chunk.bytes().to_vec()).collect::<Vec<_>>()),
            contributors: contributions.map(|contribution| contribution.contributor).collect(),
            roster: contacts.map(|contact| (contact.id.key, contact.address)).collect(),
            has_hubs: seal.roster.0.iter().any(|member| member.is_hub),
        };
        println!("\n{}", serde_json::to_string(&adopted).unwrap());
    }
}

/// Its gradients differ from batch to batch and from value to value, and mean nothing.
struct Toy;

struct Sum(Vec<f32>);

impl Trainer for Toy {
    type Gradient = Sum;

    fn compute(&mut self, batch: Batch) -> (Computed, Sum) {
        std::thread::sleep(BATCH_TIME);
        let values =
            (1..=PARAMETERS as u64).map(|index| (batch.first_sample % 1009 * index % 17) as f32 / 800.0 - 0.01);
        (Computed::consecutive(batch.first_sample, BATCH_SAMPLES), Sum(values.collect()))
    }
}

impl Gradient for Sum {
    fn absorb(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(sum, value)| *sum += value);
    }

    fn into_chunks(self) -> impl Iterator<Item = impl Into<Chunk>> + Send {
        model().cut(&self.0).into_iter()
    }
}

/// Trains until its input ends.
#[test]
#[ignore = "the other tests run this, as their peers"]
fn process() {
    let Ok(orders) = std::env::var(ORDERS) else { return };
    let Orders { invitation, folder, port, also_knows, public_address } = serde_json::from_str(&orders).unwrap();
    tracing_subscriber::fmt().with_max_level(LevelFilter::INFO).with_writer(io::stderr).init();
    let config = Config {
        listen: (Ipv4Addr::UNSPECIFIED, port).into(),
        bootstrap: also_knows.into_iter().collect(),
        public_address,
        upnp: true,
        ..Config::new(folder, Some(invitation.parse().unwrap()))
    };
    let node = Node::start(config, Some(Toy), Teller).unwrap();
    io::copy(&mut io::stdin(), &mut io::sink()).unwrap();
    node.handle().leave();
    node.wait().unwrap();
}
