//! The optional rules of a charter, stored so that a new kind of rule leaves the ids of older runs as they are.

use serde::{Deserialize, Deserializer, Serialize};

use super::Amended;
use crate::types::ids::{Epoch, PeerKey};

/// The rules that a run may leave out. The default of each is what a charter without it means.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Clauses {
    /// What a few of the data set's rows are like. Only python/swarmstep/data/fingerprint.py looks into it.
    pub fingerprint: Option<String>,
    /// The peer that may sign a [`Warrant`](crate::Warrant) for a few voters, itself among them.
    pub steward: Option<PeerKey>,
    /// Whether the first weights were a published file, which may have old buffers and heads that the model has not.
    pub published_weights: bool,
    /// Each update is [clipped](swarmstep_tensor::Clip) to this global norm before the optimizer sees it.
    pub clip_norm: Option<f64>,
    /// The epoch of the first state, in a run that goes on from another. Its seal is still epoch 0's, but the first
    /// anchor counts this epoch as reached, so the swarm skips here before any peer answers or trains.
    pub first_epoch: Epoch,
    /// How many times the trainers' median norm a contribution may be, if not ten. It may be infinite.
    pub outlier_factor: Option<f64>,
    /// Whether its peers keep [records](crate::rendezvous) in the public DHT, and look for each other there.
    pub rendezvous: bool,
    /// What `swarmstep train` is to run. Only python/swarmstep/jobs looks into it.
    pub job: Option<String>,
    /// Whether the rows were shuffled before they were stored. A sample's id is then its row, so that a peer reads
    /// neighbouring rows, and needs few of a data set's shards at a time.
    pub preshuffled: bool,
    /// The [`VERSION`](crate::VERSION) with which the run began, or 0 if its charter does not say.
    pub version: u32,
    /// The buffers that the organiser has listed as averaged. A trainer does not doubt that their mean is of use.
    pub listed_buffers: Vec<String>,
    /// The rows in each batch of every trainer, for a loss in which they affect each other. Only Python looks at it.
    pub batch_size: Option<u64>,
    /// By what share a loss may fail the Python package's checks, if not by the usual one.
    pub loss_tolerance: Option<f64>,
    /// Whether it takes strangers: volunteers who may not vote, and whose word counts for nothing but their own gradients.
    pub open: bool,
    /// Set only in a charter that a seal has amended, and never stored.
    pub amended: Option<Amended>,
}

/// One rule as it is stored and signed. A variant's place is its tag, so add new ones at the end and change none.
#[derive(Serialize, Deserialize)]
enum Clause {
    Fingerprint(String),
    Steward(PeerKey),
    PublishedWeights,
    ClipNorm(f64),
    FirstEpoch(Epoch),
    OutlierFactor(f64),
    Rendezvous,
    Job(String),
    Preshuffled,
    Version(u32),
    ListedBuffer(String),
    BatchSize(u64),
    LossTolerance(f64),
    Open,
}

/// The first two variants are how folder formats 3 and 4 encode an optional fingerprint.
#[derive(Serialize, Deserialize)]
enum Stored {
    Nothing,
    Fingerprint(String),
    List(Vec<Clause>),
}

impl Clauses {
    /// Whether a charter with these needs folder format 5.
    pub fn need_format_5(&self) -> bool {
        matches!(Stored::from(self.clone()), Stored::List(_))
    }

    pub(super) fn are_default(&self) -> bool {
        *self == Self::default()
    }

    /// Reads them from the end of a charter, where there may be none. Damaged ones read as none too: the charter then
    /// has another id, which its organiser has not signed.
    pub(super) fn if_present<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self::deserialize(deserializer).unwrap_or_default())
    }
}

impl From<Clauses> for Stored {
    fn from(clauses: Clauses) -> Self {
        let Clauses {
            fingerprint,
            steward,
            published_weights,
            clip_norm,
            first_epoch,
            outlier_factor,
            rendezvous,
            job,
            preshuffled,
            version,
            listed_buffers,
            batch_size,
            loss_tolerance,
            open,
            amended: _,
        } = clauses;
        let mut list = Vec::new();
        list.extend(fingerprint.map(Clause::Fingerprint));
        list.extend(steward.map(Clause::Steward));
        list.extend(published_weights.then_some(Clause::PublishedWeights));
        list.extend(clip_norm.map(Clause::ClipNorm));
        list.extend((first_epoch > Epoch(0)).then_some(Clause::FirstEpoch(first_epoch)));
        list.extend(outlier_factor.map(Clause::OutlierFactor));
        list.extend(rendezvous.then_some(Clause::Rendezvous));
        list.extend(job.map(Clause::Job));
        list.extend(preshuffled.then_some(Clause::Preshuffled));
        list.extend((version > 0).then_some(Clause::Version(version)));
        list.extend(listed_buffers.into_iter().map(Clause::ListedBuffer));
        list.extend(batch_size.map(Clause::BatchSize));
        list.extend(loss_tolerance.map(Clause::LossTolerance));
        list.extend(open.then_some(Clause::Open));
        match list.as_slice() {
            [] => Self::Nothing,
            [Clause::Fingerprint(text)] => Self::Fingerprint(text.clone()),
            _ => Self::List(list),
        }
    }
}

impl From<Stored> for Clauses {
    fn from(stored: Stored) -> Self {
        let list = match stored {
            Stored::Nothing => Vec::new(),
            Stored::Fingerprint(text) => vec![Clause::Fingerprint(text)],
            Stored::List(list) => list,
        };
        let mut clauses = Self::default();
        for clause in list {
            match clause {
                Clause::Fingerprint(text) => clauses.fingerprint = Some(text),
                Clause::Steward(peer) => clauses.steward = Some(peer),
                Clause::PublishedWeights => clauses.published_weights = true,
                Clause::ClipNorm(norm) => clauses.clip_norm = Some(norm),
                Clause::FirstEpoch(epoch) => clauses.first_epoch = epoch,
                Clause::OutlierFactor(factor) => clauses.outlier_factor = Some(factor),
                Clause::Rendezvous => clauses.rendezvous = true,
                Clause::Job(text) => clauses.job = Some(text),
                Clause::Preshuffled => clauses.preshuffled = true,
                Clause::Version(version) => clauses.version = version,
                Clause::ListedBuffer(name) => clauses.listed_buffers.push(name),
                Clause::BatchSize(rows) => clauses.batch_size = Some(rows),
                Clause::LossTolerance(share) => clauses.loss_tolerance = Some(share),
                Clause::Open => clauses.open = true,
            }
        }
        clauses
    }
}
