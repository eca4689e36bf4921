//! A trainer in the test's own process, which goes only as far as the test lets it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use swarmstep_node::disk::read_charter;
use swarmstep_node::{Batch, Computed, Config, Gradient, Node, Observer, StopError, Trainer, find_invitation};
use swarmstep_protocol::{Assurance, Seal};
use swarmstep_tensor::Chunk;

use crate::program::eventually;
use crate::run::{Helper, Run};

const BATCH_SAMPLES: u32 = 4;
const BATCH_TIME: Duration = Duration::from_millis(50);

/// Every sample's gradient is 1. It waits in the first batch of any epoch beyond its limit.
struct Ones {
    gradient_chunks: usize,
    last_epoch: Arc<AtomicU64>,
}

/// So many samples' gradients, and the lengths of the chunks that they fill.
struct Sum(u32, Vec<usize>);

impl Trainer for Ones {
    type Gradient = Sum;

    fn compute(&mut self, batch: Batch) -> (Computed, Sum) {
        std::thread::sleep(BATCH_TIME);
        while batch.epoch.0 > self.last_epoch.load(Relaxed) && Arc::strong_count(&self.last_epoch) > 1 {
            std::thread::sleep(BATCH_TIME);
        }
        let lens = batch.state[..self.gradient_chunks].iter().map(Chunk::len).collect();
        (Computed::consecutive(batch.first_sample, BATCH_SAMPLES), Sum(BATCH_SAMPLES, lens))
    }
}

impl Gradient for Sum {
    fn absorb(&mut self, other: Self) {
        self.0 += other.0;
    }

    fn into_chunks(self) -> impl Iterator<Item = impl Into<Chunk>> + Send {
        self.1.into_iter().map(move |len| Chunk::from_values(vec![self.0 as f32; len]))
    }
}

struct Diary(Arc<Mutex<Vec<Seal>>>);

impl Observer for Diary {
    fn adopt(&mut self, seal: &Seal, _: &[Chunk], _: Assurance) {
        self.0.lock().unwrap().push(seal.clone());
    }
}

/// It leaves when this is dropped.
pub struct Training {
    node: Option<Node>,
    last_epoch: Arc<AtomicU64>,
    seals: Arc<Mutex<Vec<Seal>>>,
}

impl Training {
    /// Joins with an invitation alone, and computes nothing yet.
    pub fn join(run: &Run, contact: &Helper) -> Self {
        Self::start(run, "trainer", &run.invite("trainer", contact))
    }

    /// The same in a folder, with the invitation in a file.
    pub fn start(run: &Run, folder: &str, file: &str) -> Self {
        let invitation = find_invitation(run.path(file).to_str()).unwrap();
        let config = Config { listen: ([127, 0, 0, 1], 0).into(), ..Config::new(run.path(folder), invitation) };
        let (last_epoch, seals) = (Arc::<AtomicU64>::default(), Arc::<Mutex<_>>::default());
        let gradient_chunks = read_charter(&run.path("office")).unwrap().unwrap().model.gradient_chunks() as usize;
        let ones = Ones { gradient_chunks, last_epoch: last_epoch.clone() };
        let node = Node::start(config, Some(ones), Diary(seals.clone())).unwrap();
        Self { node: Some(node), last_epoch, seals }
    }

    /// Trains until there is a seal that is wanted, and gives its epoch. It goes no further than that.
    pub fn until(&self, wanted: impl Fn(&Seal) -> bool) -> u64 {
        eventually("the wanted seal", || {
            let newest = self.seals().pop()?;
            self.last_epoch.store(newest.epoch.0 + u64::from(!wanted(&newest)), Relaxed);
            wanted(&newest).then_some(newest.epoch.0)
        })
    }

    pub fn go_on(&self) {
        self.last_epoch.store(u64::MAX, Relaxed);
    }

    /// Waits for the peer to stop by itself.
    pub fn ending(mut self) -> Result<(), StopError> {
        self.node.take().unwrap().wait()
    }

    pub fn seals(&self) -> Vec<Seal> {
        self.seals.lock().unwrap().clone()
    }
}

impl Drop for Training {
    fn drop(&mut self) {
        if let Some(node) = self.node.take() {
            node.handle().leave();
            let _ = node.wait();
        }
    }
}
