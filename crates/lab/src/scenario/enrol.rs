//! Expands a scenario's classes into its enrolled peers.

use std::sync::Arc;

use rand::seq::SliceRandom;
use rand_distr::{Distribution, LogNormal};
use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use super::{Link, Punchability, Scenario};

/// The invitation names at most this many peers.
pub const BOOTSTRAP_PEERS_MAX: usize = 4;

/// One enrolled volunteer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enrolled {
    /// Its place in [`Scenario::enrol`], by which the director's orders name it.
    pub index: usize,
    /// Its name in the record, such as `cable-17`.
    pub name: Arc<str>,
    /// Its place in [`Scenario::classes`].
    pub class: usize,
    /// Whether it is a stranger in an open run.
    #[serde(default)]
    pub is_stranger: bool,
    /// Its own speed, drawn from the seed.
    pub samples_per_s: f64,
    /// Samples per local step.
    pub batch: u32,
    /// Its link while nothing throttles it.
    pub link: Link,
    /// Whether it can be dialled.
    pub reachable: bool,
    /// If not, to whom it can punch a hole.
    pub punchability: Punchability,
    /// See [`Class::core_share`](super::Class::core_share).
    pub core_share: Option<f64>,
    /// See [`Class::capped`](super::Class::capped).
    pub capped: bool,
    /// Whether it is started at the launch.
    pub online_at_start: bool,
    /// Whether the invitation names it.
    pub bootstrap: bool,
}

impl Scenario {
    /// Every enrolled peer, class by class. A peer's speed depends only on the seed, its name and its class.
    pub fn enrol(&self) -> Vec<Enrolled> {
        let mut peers = Vec::new();
        for (class_index, class) in self.classes.iter().enumerate() {
            let sigma = class.speed_spread;
            let spread = LogNormal::new(-sigma * sigma / 2.0, sigma).expect("a validated sigma is finite");
            let mut speeds = self.stream("speeds", Hash::of(class.name.as_bytes()).prefix());
            for number in 0..class.count + class.spare {
                peers.push(Enrolled {
                    index: peers.len(),
                    name: format!("{}-{number}", class.name).into(),
                    class: class_index,
                    is_stranger: !self.trusts(class),
                    samples_per_s: class.samples_per_s * spread.sample(&mut speeds),
                    batch: class.batch,
                    link: Link {
                        up_mbit: class.up_mbit,
                        down_mbit: class.down_mbit,
                        latency_ms: class.latency_ms,
                        loss_percent: class.loss_percent,
                    },
                    reachable: class.reachable,
                    punchability: Punchability {
                        share: class.punch_share,
                        luck: Hash::of_value("punch", &(self.seed, peers.len() as u64)).prefix(),
                    },
                    core_share: class.core_share,
                    capped: class.capped,
                    online_at_start: number < class.count,
                    bootstrap: false,
                });
            }
        }
        let may_be_named = |peer: &&mut Enrolled| peer.reachable && peer.online_at_start && !peer.is_stranger;
        let mut dialable: Vec<_> = peers.iter_mut().filter(may_be_named).collect();
        dialable.shuffle(&mut self.stream("bootstrap", 0));
        for peer in dialable.into_iter().take(BOOTSTRAP_PEERS_MAX) {
            peer.bootstrap = true;
        }
        peers
    }
}

impl Enrolled {
    /// The peer that `swarmstep init` would have made: the first that invitations name, or else the first online.
    pub fn founder(enrolled: &[Self]) -> &Self {
        let founder = enrolled.iter().min_by_key(|peer| (!peer.bootstrap, !peer.online_at_start));
        founder.expect("a validated scenario has peers")
    }
}
