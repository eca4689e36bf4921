//! A toy run, whose every step can be recomputed from its seal, and peers that report what they adopt.

use std::cell::Cell;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use swarmstep_node::trust::Organiser;
use swarmstep_node::{Batch, Config, Gradient, Handle, Invitation, Node, Observer, Status, Trainer, disk};
use swarmstep_protocol::{Assurance, Charter, Computed, Manifest, Note, Samples, Seal, Staleness};
use swarmstep_tensor::{Chunk, Codec, Model};

const PARAMETERS: usize = 1000;
const FOUNDERS_SECRET: [u8; 32] = [2; 32];
const BATCH_SAMPLES: u32 = 4;
const BATCH_TIME: Duration = Duration::from_millis(20);
/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(90);

thread_local! {
    static VERSION: Cell<u32> = const { Cell::new(swarmstep_protocol::VERSION) };
}

/// Gives the calling test's runs version 3002, the last in which two peers become two voters.
pub fn allow_two_voters() {
    VERSION.set(3002);
}

pub fn model() -> Model {
    Model::flat(PARAMETERS as u64, 0.1).with_chunk_len(128)
}

pub fn initial_state() -> Vec<Chunk> {
    model().cut(&[1.0; PARAMETERS])
}

pub fn charter(name: &str) -> Arc<Charter> {
    Arc::new(Charter {
        name: name.into(),
        model: model(),
        initial_state: Manifest(initial_state().iter().map(Chunk::hash).collect()),
        target: Samples(128),
        rows: None,
        staleness: Staleness::Zero,
        checkpoint_every: 2,
        gradient_limit: 100.0,
        codec: Codec::F32,
        founder: disk::public_key(FOUNDERS_SECRET),
        go_on_alone: false,
        clauses: swarmstep_protocol::Clauses { version: VERSION.get(), ..Default::default() },
    })
}

pub fn organiser(run: &str) -> Organiser {
    Organiser::with_secret([1; 32], charter(run))
}

pub fn invitation(run: &str, name: &str) -> Invitation {
    organiser(run).invite(&name.parse().unwrap(), 0)
}

/// A peer that has nothing but what it is given here.
pub fn invited(folder: &Path, invitation: impl Into<Option<Invitation>>) -> Config {
    Config { listen: ([127, 0, 0, 1], 0).into(), ..Config::new(folder, invitation) }
}

/// A peer that has the charter too.
pub fn config(folder: &Path) -> Config {
    Config { charter: Some(organiser("toy").charter().clone()), ..invited(folder, invitation("toy", "ada")) }
}

/// Gives a folder the key and the vote file of the charter's founder.
pub fn found(folder: &Path) {
    disk::identity_from(folder, FOUNDERS_SECRET).unwrap();
    disk::make_founder(folder).unwrap();
}

/// The peer that opens the run: it has the initial state, and knows that it can be dialled.
pub fn founder(folder: &Path) -> Config {
    found(folder);
    let config = config(folder);
    Config { initial_state: Some(initial_state()), public_address: Some(config.listen), ..config }
}

/// A peer that has nothing but an invitation.
pub fn newcomer(folder: &Path, swarm: SocketAddr) -> Config {
    invited(folder, invitation("toy", "ben").with_peers([swarm.into()]))
}

/// A newcomer whose invitation has no vote.
pub fn non_voter(folder: &Path, swarm: SocketAddr) -> Config {
    invited(folder, organiser("toy").invite_without_vote(&"nan".parse().unwrap(), 0).with_peers([swarm.into()]))
}

/// Waits until the vote file in each folder says that there are so many voters.
pub fn until_voters(folders: &[&Path], count: usize) {
    let began = std::time::Instant::now();
    let voters = |folder: &Path| {
        let (file, handovers) = disk::read_votes(folder).unwrap();
        let newest = file?.newest()?.body.id;
        Some(handovers.iter().rfind(|it| it.body.id <= newest)?.body.voters.as_ref()?.list().len())
    };
    while folders.iter().any(|folder| voters(folder) != Some(count)) {
        assert!(began.elapsed() < PATIENCE, "there never were {count} voters");
        std::thread::sleep(BATCH_TIME);
    }
}

/// Small whole numbers, so that their sum is the same in any order.
fn gradient_sum(samples: impl Iterator<Item = u64>) -> Vec<f32> {
    let mut sum = vec![0.0; PARAMETERS];
    for sample in samples {
        for (index, value) in sum.iter_mut().enumerate() {
            *value += ((sample % 1009 + 1) * (index as u64 + 1) % 17) as f32 - 8.0;
        }
    }
    sum
}

/// The state that must follow `before`, given the samples that `seal` counts.
pub fn state_after(before: &[Chunk], seal: &Seal) -> Vec<Chunk> {
    let Some(update) = &seal.update else { return before.to_vec() };
    let spans = update.contributions().flat_map(|contribution| &contribution.spans);
    let samples: Vec<u64> = spans.flat_map(|span| span.samples.clone()).collect();
    let mean: Vec<f32> = gradient_sum(samples.iter().copied()).iter().map(|sum| sum / samples.len() as f32).collect();
    model().step(before, &model().cut(&mean), seal.closed).unwrap()
}

pub struct Toy;

pub struct Sum(Vec<f32>);

impl Trainer for Toy {
    type Gradient = Sum;

    fn compute(&mut self, batch: Batch) -> (Computed, Sum) {
        std::thread::sleep(BATCH_TIME);
        (
            Computed::consecutive(batch.first_sample, BATCH_SAMPLES),
            Sum(gradient_sum((batch.first_sample..).take(BATCH_SAMPLES as usize))),
        )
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

struct Reporter {
    adopted: mpsc::Sender<(Seal, Vec<Chunk>)>,
    notes: mpsc::Sender<Note>,
}

impl Observer for Reporter {
    fn note(&mut self, note: &Note) {
        let _ = self.notes.send(note.clone());
    }

    fn adopt(&mut self, seal: &Seal, state: &[Chunk], _: Assurance) {
        let _ = self.adopted.send((seal.clone(), state.to_vec()));
    }
}

/// The first status that is wanted.
pub fn status_when(node: &Handle, wanted: impl Fn(&Status) -> bool) -> Status {
    let began = std::time::Instant::now();
    loop {
        let status = node.status();
        if wanted(&status) {
            return status;
        }
        assert!(began.elapsed() < PATIENCE, "the wanted status never came: {status:?}");
        std::thread::sleep(BATCH_TIME);
    }
}

pub struct Volunteer {
    pub node: Node,
    pub notes: mpsc::Receiver<Note>,
    adopted: mpsc::Receiver<(Seal, Vec<Chunk>)>,
    last: Option<(Seal, Vec<Chunk>)>,
}

impl Volunteer {
    pub fn start(config: Config) -> Self {
        let (adoptions, notes) = (mpsc::channel(), mpsc::channel());
        let node = Node::start(config, Some(Toy), Reporter { adopted: adoptions.0, notes: notes.0 }).unwrap();
        Self { node, notes: notes.1, adopted: adoptions.1, last: None }
    }

    /// Follows the peer up to the first state whose seal is wanted, and recomputes each step on the way.
    pub fn until(&mut self, wanted: impl Fn(&Seal) -> bool) -> (Seal, Vec<Chunk>) {
        let deadline = std::time::Instant::now() + PATIENCE;
        loop {
            let left = deadline.saturating_duration_since(std::time::Instant::now());
            let (seal, state) = self.adopted.recv_timeout(left).expect("the wanted state never came");
            if let Some((parent, before)) = &self.last {
                assert!(seal.epoch >= parent.epoch, "the epoch fell from {} to {}", parent.epoch, seal.epoch);
                if seal.parent == parent.hash() {
                    assert_eq!(state, state_after(before, &seal), "epoch {} is not its samples' mean", seal.epoch);
                }
            }
            self.last = Some((seal.clone(), state.clone()));
            if wanted(&seal) {
                return (seal, state);
            }
        }
    }

    pub fn leave(self) {
        self.node.handle().leave();
        self.node.wait().unwrap();
    }
}
