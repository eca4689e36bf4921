//! A small swarm in this process, whose trainers walk a model down a bowl and report its loss.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use swarmstep_node::trust::Organiser;
use swarmstep_node::{Batch, Computed, Config, Gradient, Handle, Invitation, Loss, Node, Trainer, disk};
use swarmstep_protocol::{Charter, Manifest, Samples, Staleness};
use swarmstep_tensor::{Chunk, Codec, Model};
use tempfile::TempDir;

pub const PARAMETERS: usize = 50_000;
const BATCH_SAMPLES: u32 = 4;
const BATCH_TIME: Duration = Duration::from_millis(50);

fn model() -> Model {
    Model::flat(PARAMETERS as u64, 0.02).with_chunk_len(2048)
}

/// Every sample's loss is half the parameters' mean square.
pub struct Bowl;

pub struct Slope(pub Vec<f32>);

impl Trainer for Bowl {
    type Gradient = Slope;

    fn compute(&mut self, batch: Batch) -> (Computed, Slope) {
        std::thread::sleep(BATCH_TIME);
        let parameters = || batch.state.iter().flat_map(Chunk::values).take(PARAMETERS);
        let loss = parameters().map(|value| value * value).sum::<f32>() / (2 * PARAMETERS) as f32;
        let computed = Computed::consecutive(batch.first_sample, BATCH_SAMPLES);
        let slope = parameters().map(|value| value * BATCH_SAMPLES as f32).collect();
        (Computed { loss: Some(Loss::new(loss)), ..computed }, Slope(slope))
    }
}

impl Gradient for Slope {
    fn absorb(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(sum, value)| *sum += value);
    }

    fn into_chunks(self) -> impl Iterator<Item = impl Into<Chunk>> + Send {
        model().cut(&self.0).into_iter()
    }
}

pub struct Swarm {
    organiser: Organiser,
    founder: Option<SocketAddr>,
    nodes: Vec<Node>,
    home: TempDir,
}

impl Swarm {
    /// A run that "ada" has begun, alone.
    pub fn found(run: &str) -> Self {
        let (state, home) = (model().cut(&[2.0; PARAMETERS]), tempfile::tempdir().unwrap());
        let first = home.path().join("ada");
        let charter = Charter {
            name: run.into(),
            model: model(),
            initial_state: Manifest(state.iter().map(Chunk::hash).collect()),
            target: Samples(64),
            rows: None,
            staleness: Staleness::Zero,
            checkpoint_every: 4,
            gradient_limit: 100.0,
            codec: Codec::F32,
            founder: disk::identity(&first).unwrap(),
            go_on_alone: false,
            clauses: swarmstep_protocol::Clauses { version: swarmstep_protocol::VERSION, ..Default::default() },
        };
        disk::make_founder(&first).unwrap();
        let organiser = Organiser::new(Arc::new(charter));
        let mut swarm = Self { organiser, founder: None, nodes: Vec::new(), home };
        let config = swarm.config("ada");
        let charter = Some(swarm.organiser.charter().clone());
        swarm.train(Config { charter, initial_state: Some(state), public_address: Some(config.listen), ..config });
        swarm.founder = Some(swarm.nodes[0].listen_address());
        swarm
    }

    pub fn invitation(&self, name: &str) -> Invitation {
        self.organiser.invite(&name.parse().unwrap(), 0).with_peers(self.founder.map(Into::into))
    }

    pub fn folder(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    pub fn config(&self, name: &str) -> Config {
        Config { listen: ([127, 0, 0, 1], 0).into(), ..Config::new(self.folder(name), self.invitation(name)) }
    }

    /// Adds a trainer.
    pub fn train(&mut self, config: Config) -> Handle {
        self.train_with(config, Bowl)
    }

    pub fn train_with(&mut self, config: Config, trainer: impl Trainer) -> Handle {
        let node = Node::start(config, Some(trainer), ()).unwrap();
        let handle = node.handle();
        self.nodes.push(node);
        handle
    }

    pub fn ada(&self) -> Handle {
        self.nodes[0].handle()
    }

    pub fn stop(&mut self) {
        self.nodes.iter().for_each(|node| node.handle().leave());
        self.nodes.drain(..).for_each(|node| _ = node.wait());
    }
}

impl Drop for Swarm {
    fn drop(&mut self) {
        self.stop();
    }
}
