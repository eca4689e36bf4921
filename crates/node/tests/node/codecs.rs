//! Nodes end with the same bits whatever the codec, and one that was away replays the encoded updates.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use swarmstep_node::trust::Organiser;
use swarmstep_node::{Batch, Config, Gradient, Node, Observer, Trainer};
use swarmstep_protocol::{Assurance, Charter, Computed, Manifest, Note, Samples, Seal, Traffic};
use swarmstep_tensor::{Chunk, Codec, Model, Moments, Optimizer, ParameterGroup, Schedule, Tensor};
use tempfile::tempdir;

use crate::toy::{self, PATIENCE};

/// The last chunk is short, and ends in the middle of a codec's block.
const PARAMETERS: usize = 50_000;

fn model() -> Model {
    let adamw = ParameterGroup::new(Optimizer::AdamW(Moments { beta1: 0.9, beta2: 0.99, epsilon: 1e-8 }));
    Model::new(vec![Tensor::new("weights", &[PARAMETERS as u64], 0)], vec![adamw], Schedule::constant(0.1))
}

/// Computes only up to the epoch that the test has opened. Every gradient is positive.
struct Gated(Arc<AtomicU64>);

struct Sum(Vec<f32>);

impl Trainer for Gated {
    type Gradient = Sum;

    fn compute(&mut self, batch: Batch) -> (Computed, Sum) {
        std::thread::sleep(Duration::from_millis(20));
        let samples = if batch.epoch.0 <= self.0.load(Relaxed) { 8 } else { 0 };
        let values = (0..PARAMETERS as u64).map(|index| (8 + (batch.first_sample + index) % 7) as f32);
        (Computed::consecutive(batch.first_sample, samples), Sum(values.collect()))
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

struct Reporter(mpsc::Sender<(Seal, Vec<Chunk>)>);

impl Observer for Reporter {
    fn note(&mut self, _: &Note) {}

    fn adopt(&mut self, seal: &Seal, state: &[Chunk], _: Assurance) {
        let _ = self.0.send((seal.clone(), state.to_vec()));
    }
}

struct Member {
    node: Node,
    adopted: mpsc::Receiver<(Seal, Vec<Chunk>)>,
}

impl Member {
    fn start(config: Config, open: &Arc<AtomicU64>) -> Self {
        let (reporter, adopted) = mpsc::channel();
        Self { node: Node::start(config, Some(Gated(open.clone())), Reporter(reporter)).unwrap(), adopted }
    }

    fn state_at(&self, epoch: u64) -> Vec<Chunk> {
        let deadline = Instant::now() + PATIENCE;
        let next = || self.adopted.recv_timeout(deadline.checked_duration_since(Instant::now())?).ok();
        std::iter::from_fn(next).find(|(seal, _)| seal.epoch.0 >= epoch).expect("the epoch never came").1
    }

    fn leave(self) {
        self.node.handle().leave();
        self.node.wait().unwrap();
    }
}

fn train_and_replay(codec: &str) {
    let (home, open, codec) = (tempdir().unwrap(), Arc::new(AtomicU64::new(0)), codec.parse::<Codec>().unwrap());
    let first = model().initial_state(model().cut(&vec![0.0; PARAMETERS])).unwrap();
    let initial_state = Manifest(first.iter().map(Chunk::hash).collect());
    let charter =
        Charter { model: model(), initial_state, target: Samples(64), codec, ..(*toy::charter("coded")).clone() };
    let organiser = Organiser::with_secret([1; 32], charter.clone());
    let invitation = organiser.invite(&"ada".parse().unwrap(), 0);
    let config = |name: &str| toy::invited(&home.path().join(name), invitation.clone());
    let founder = config("founder");
    toy::found(&founder.folder);
    let (signed, public_address) = (Some(organiser.charter().clone()), Some(founder.listen));
    let founder =
        Member::start(Config { charter: signed, initial_state: Some(first), public_address, ..founder }, &open);
    let join = |name| Member::start(Config { bootstrap: vec![founder.node.listen_address()], ..config(name) }, &open);
    let (stayer, leaver) = (join("stayer"), join("leaver"));
    let agree = |epoch, others: &[&Member]| {
        open.store(epoch, Relaxed);
        let state = founder.state_at(epoch);
        assert!(others.iter().all(|other| other.state_at(epoch) == state), "the states differ at epoch {epoch}");
        state
    };

    agree(0, &[&stayer, &leaver]);
    agree(3, &[&stayer, &leaver]);
    leaver.leave();
    let state = agree(5, &[&stayer]);
    let weights = &state[..model().gradient_chunks() as usize];
    let mean = weights.iter().flat_map(Chunk::values).sum::<f32>() / PARAMETERS as f32;
    assert!(mean < -0.2, "five steps of 0.1 against the gradient leave the weights at {mean}");

    let served = || [&founder, &stayer].map(|donor| donor.node.handle().counters().sent_bytes(Traffic::State));
    let (before, returner): (u64, _) = (served().iter().sum(), join("leaver"));
    assert!(returner.state_at(5) == state, "replaying gave another state");
    let bytes = served().iter().sum::<u64>() - before;
    assert!(bytes < 3 * charter.gradient_bytes(), "{bytes} bytes are a whole state, not two updates");
    agree(7, &[&stayer, &returner]);
    [stayer, returner, founder].into_iter().for_each(Member::leave);
}

#[test]
fn peers_agree_and_one_replays_in_bf16() {
    train_and_replay("bf16");
}

#[test]
fn peers_agree_and_one_replays_in_int8() {
    train_and_replay("int8");
}

#[test]
fn peers_agree_and_one_replays_with_rotation() {
    train_and_replay("rot1-2");
}
