//! Checks what is really in the symbolic chunks against what the seals say, without trusting any of the protocol's
//! hashes.
//!
//! Deciders step before there is a seal, so the check has two halves. A step takes only an update whose chunks are all
//! the mean of one set, and the state remembers that set. A state is then taken for a seal only if the sets that it
//! remembers are exactly those of the seal's history.

use rustc_hash::FxHashMap;
use swarmstep_protocol::{Charter, Manifest, Payload, Seal};
use swarmstep_tensor::{Hash, Stage};

use super::amendments::{Due, step_settings};
use super::symbol::{self, Lineage, Makeup, Meaning, Symbol};

/// Something that the protocol must never do to tensor data, or ask of its driver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Breach {
    /// A list has too many or too few chunks.
    #[error("{0} chunks were taken for a whole state or update")]
    WrongLength(usize),
    /// A chunk that was damaged on a link or a disk is in use, so nobody has checked its hash.
    #[error("chunk {0} is damaged, and was used unverified")]
    Damaged(usize),
    /// A chunk is of the wrong kind, or in another's place.
    #[error("chunk {0} is out of place")]
    Misplaced(usize),
    /// The average is partly mixed, or the state is pieced together from several.
    #[error("chunk {0} is made of other contributions than chunk 0")]
    Mixed(usize),
    /// The update is not a mean.
    #[error("a sum of {samples} samples was divided by {divisor}")]
    #[allow(missing_docs)]
    WrongDivisor { samples: u64, divisor: u64 },
    /// A poisoned gradient got through.
    #[error("chunk {0} of an update is not finite, or enormous")]
    Unsound(usize),
    /// The step's hyperparameters are another epoch's.
    #[error("step {number} was taken on a state after {steps} steps")]
    #[allow(missing_docs)]
    WrongNumber { number: u64, steps: u64 },
    /// A contribution is missing, doubled, foreign or out of order in one of the updates that led to a state.
    #[error("a state was taken for seal {0:.8}, but its updates are not the sealed contributions once each, in order")]
    NotAsSealed(Hash),
    /// An unsealed round or an abandoned branch has left a trace in a keeper.
    #[error("the optimizer state of the shard at chunk {0} is not the one that the last sealed step left")]
    ForeignOptimizerState(u32),
    /// A keeper has not clipped by the norm of the whole gradient.
    #[error("the shard at chunk {0} was clipped by the wrong factor")]
    WrongClip(u32),
    /// A seal drops an amendment, lifts an end with no resume, or has an update that is below the amended target or follows a halt.
    #[error("seal {0:.8} goes against the amendments in its history")]
    AgainstAmendments(Hash),
    /// A seal is in use that no peer has said that it made.
    #[error("seal {0:.8} came from nowhere")]
    UnknownSeal(Hash),
    /// A contribution lies about its tag, its samples or their states.
    #[error("a contribution does not describe the batches in its pile")]
    MisdescribedPile,
    /// The trainer was driven against its contract.
    #[error("a batch was begun during another, or accumulated when there was none")]
    BatchOutOfTurn,
    /// The network was driven against its contract.
    #[error("a message is addressed to its own sender, or too long, or does not survive encoding")]
    Unsendable,
}

/// What the history of each seal must have made of the state.
pub struct Audit {
    lineages: FxHashMap<Hash, Lineage>,
    /// For each seal, the last update on its history.
    updates: FxHashMap<Hash, Manifest>,
    due: FxHashMap<Hash, Due>,
}

impl Audit {
    pub fn new(genesis: Hash) -> Self {
        Self {
            lineages: FxHashMap::from_iter([(genesis, Lineage::default())]),
            updates: FxHashMap::default(),
            due: FxHashMap::default(),
        }
    }

    /// A seal has been made.
    pub fn sealed(&mut self, charter: &Charter, seal: &Seal) -> Result<(), Breach> {
        let parent = self.lineage_of(seal.parent)?;
        let update = seal.update.as_ref().and_then(|update| Makeup::of_update(&update.groups));
        let due = self.due_after(seal.parent).unwrap_or_else(|| Due::at_start(charter));
        self.due.insert(seal.hash(), due.then(charter, seal)?);
        let stepped = |update| parent.after(update).with_settings(charter, due.step_settings(charter, seal.closed));
        self.lineages.insert(seal.hash(), update.map_or(parent, stepped));
        if let Some(last) = seal.update_manifest().or(self.updates.get(&seal.parent)).cloned() {
            self.updates.insert(seal.hash(), last);
        }
        Ok(())
    }

    /// A state is adopted or stored under a seal's name.
    pub fn taken(&self, charter: &Charter, seal: Hash, state: &[Payload]) -> Result<(), Breach> {
        let as_sealed = whole_state(charter, state)? == self.lineage_of(seal)?;
        if as_sealed { Ok(()) } else { Err(Breach::NotAsSealed(seal)) }
    }

    /// A keeper goes on after `parent` from a state, for the shard that begins with chunk `first`.
    pub fn resumed(&self, parent: Hash, first: u32, state: &Payload) -> Result<(), Breach> {
        let sealed = self.updates.get(&parent).map(|update| Meaning::Optimizer(update.0[first as usize]));
        if sealed == Some(Symbol::of(state).meaning) { Ok(()) } else { Err(Breach::ForeignOptimizerState(first)) }
    }

    pub fn due_after(&self, seal: Hash) -> Option<Due> {
        self.due.get(&seal).copied()
    }

    fn lineage_of(&self, seal: Hash) -> Result<Lineage, Breach> {
        self.lineages.get(&seal).copied().ok_or(Breach::UnknownSeal(seal))
    }
}

/// The lineage of the state after a step.
pub fn step(charter: &Charter, state: &[Payload], update: &[Payload], number: u64) -> Result<Lineage, Breach> {
    let lineage = whole_state(charter, state)?;
    let Meaning::Gradient(makeup) = whole(update, charter.model.gradient_chunks())? else {
        return Err(Breach::Misplaced(0));
    };
    if let Some(at) = update.iter().position(|chunk| chunk.format() != charter.codec.format(Stage::Update)) {
        return Err(Breach::Misplaced(at));
    }
    if makeup.divisor != makeup.samples {
        return Err(Breach::WrongDivisor { samples: makeup.samples, divisor: makeup.divisor });
    }
    if let Some(at) = update.iter().position(|chunk| chunk.peak() > charter.gradient_limit) {
        return Err(Breach::Unsound(at));
    }
    if charter.model.steps_at_owners() {
        let limits = charter.model.step_peak_limits(number, charter.codec.format(Stage::Update));
        if let Some(at) = update.iter().zip(limits).position(|(chunk, limit)| chunk.peak() > limit) {
            return Err(Breach::Unsound(at));
        }
    }
    if number != lineage.steps + 1 {
        return Err(Breach::WrongNumber { number, steps: lineage.steps });
    }
    Ok(lineage.after(makeup).with_settings(charter, step_settings(charter, number)))
}

/// What a step makes of the bands of `state` that are whole. All that is there must fit into one whole state, and one
/// whole update.
pub fn carry(
    charter: &Charter,
    state: &[Option<Payload>],
    update: &[Option<Payload>],
    number: u64,
) -> Result<Vec<Payload>, Breach> {
    let Some(Meaning::State(lineage)) = state.iter().flatten().next().map(|chunk| Symbol::of(chunk).meaning) else {
        return Err(Breach::Misplaced(0));
    };
    let known = update.iter().flatten().next().ok_or(Breach::WrongLength(0))?;
    let whole_update: Vec<_> =
        (0..).zip(update).map(|(index, ours)| ours.clone().unwrap_or_else(|| symbol::sibling(known, index))).collect();
    let filled =
        state.iter().zip(symbol::state(&charter.model, lineage)).map(|(ours, due)| ours.clone().unwrap_or(due));
    let mut next = symbol::state(&charter.model, step(charter, &filled.collect::<Vec<_>>(), &whole_update, number)?);
    for band in charter.model.bands() {
        let lacks_update = band.gradient().any(|index| update[index as usize].is_none());
        if lacks_update || band.state().any(|index| state[index as usize].is_none()) {
            band.state().for_each(|index| next[index as usize] = Payload::hollow(Hash::default()));
        }
    }
    Ok(next)
}

/// The lineage that all chunks of a state share.
pub fn whole_state(charter: &Charter, state: &[Payload]) -> Result<Lineage, Breach> {
    match whole(state, charter.model.state_chunks())? {
        Meaning::State(lineage) => Ok(lineage),
        _ => Err(Breach::Misplaced(0)),
    }
}

/// The meaning that all of `count` chunks share, each in its place.
fn whole(chunks: &[Payload], count: u32) -> Result<Meaning, Breach> {
    if chunks.len() != count as usize {
        return Err(Breach::WrongLength(chunks.len()));
    }
    let first = Symbol::of(&chunks[0]).meaning;
    for (at, chunk) in chunks.iter().map(Symbol::of).enumerate() {
        if matches!(chunk.meaning, Meaning::Damaged(_)) {
            return Err(Breach::Damaged(at));
        }
        if chunk.index as usize != at || matches!(chunk.meaning, Meaning::Garbage(_)) {
            return Err(Breach::Misplaced(at));
        }
        if chunk.meaning != first {
            return Err(Breach::Mixed(at));
        }
    }
    Ok(first)
}
