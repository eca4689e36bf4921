//! Redoes a run in one process, from the sample ids that its seals count, and compares the peers' hashes with its own.
//!
//! It takes no tensor and no result from the peers. If it agrees with them, then every update was exactly the mean
//! gradient of the sealed samples: none missing, none twice, and none in some chunks only.

mod keepers;

use std::collections::HashMap;

use swarmstep_protocol::{Amount, Encoding, Epoch, Samples};
use swarmstep_tensor::{Chunk, Codec, Coded, Stage, StepError};

use self::keepers::Keepers;
use crate::record::{Digest, Entry, History, Line, Name, Offered, Resets, Sealed, Span};
use crate::standin::{GradientSum, Network, StandIn};

/// A history, done again.
#[derive(Debug)]
pub struct Recomputed {
    /// One for each seal from epoch 0 on, skips included.
    pub epochs: Vec<RecomputedEpoch>,
    /// The state after the last of them.
    pub state: Vec<Chunk>,
    /// How many of the record's hashes were compared with these.
    pub hashes_compared: usize,
    /// Those that differ, in the record's order. Empty if the swarm was right.
    pub mismatches: Vec<Mismatch>,
}

/// What one seal should have led to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecomputedEpoch {
    /// The seal's epoch.
    pub epoch: u64,
    /// The seal's hash.
    pub seal: Digest,
    /// The update's root. `None` at epoch 0 and for a skip.
    pub update: Option<Digest>,
    /// The root of the state afterwards.
    pub state: Digest,
}

/// A line of the record with a wrong hash.
#[derive(Clone, Debug, PartialEq)]
pub struct Mismatch {
    /// What the peer or the seal said.
    pub line: Line,
    /// What it should have said.
    pub expected: RecomputedEpoch,
}

/// Why a record does not say enough to redo its run.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum RecomputeError {
    #[error("no chain of seals leads from epoch 0 to the last seal that the peers took")]
    BrokenChain,
    #[error("epoch {epoch} does not say in which groups its contributions were summed")]
    NoGroups { epoch: u64 },
    #[error("epoch {epoch} counts contribution {id}, whose spans are not in the record")]
    NeverOffered { epoch: u64, id: Name },
    #[error("epoch {epoch} counts contribution {id}, computed on state {state}, which is not on its history")]
    ForeignState { epoch: u64, id: Name, state: Digest },
    #[error("epoch {epoch} cannot be stepped: {error}")]
    Step { epoch: u64, error: StepError },
}

/// Redoes the history that the swarm ended on. It takes about as long as all its contributions took to make without
/// their sleeps, and the memory of two states and an update.
pub fn recompute(stand_in: &StandIn, record: &[Line]) -> Result<Recomputed, RecomputeError> {
    let (recomputed, obstacle) = recompute_while(stand_in, record, || true);
    obstacle.map_or(Ok(recomputed), Err)
}

/// As [`recompute`], but only for as long as `go_on` says and the record allows. Gives what stood in the way too.
pub fn recompute_while(
    stand_in: &StandIn,
    record: &[Line],
    go_on: impl Fn() -> bool,
) -> (Recomputed, Option<RecomputeError>) {
    let (mut state, mut epochs) = (stand_in.initial_state(), Vec::new());
    let obstacle = redo(stand_in, record, go_on, &mut state, &mut epochs).err();
    let (hashes_compared, mismatches) = compare(record, &epochs);
    (Recomputed { epochs, state, hashes_compared, mismatches }, obstacle)
}

fn redo(
    stand_in: &StandIn,
    record: &[Line],
    go_on: impl Fn() -> bool,
    state: &mut Vec<Chunk>,
    epochs: &mut Vec<RecomputedEpoch>,
) -> Result<(), RecomputeError> {
    let history = History::of(record);
    let mut past = Past { stand_in, history: &history, networks: HashMap::new() };
    let mut closed = 0;
    let (mut keepers, resets) = (Keepers::of(stand_in), Resets::of(record));
    for sealed in final_history(&history).ok_or(RecomputeError::BrokenChain)?.into_iter().take_while(|_| go_on()) {
        let Sealed { epoch, seal, .. } = *sealed;
        let mut update = sealed.is_step().then(|| past.update(sealed)).transpose()?;
        if let Some((update, noise)) = &mut update {
            closed += 1;
            if let Some(keepers) = &mut keepers {
                let mean = Vec::from_iter(update.iter().map(Coded::decode));
                let step = keepers.step(&mean, noise, &resets.in_seal(sealed), closed);
                *update = step.map_err(|error| RecomputeError::Step { epoch, error })?;
            }
            let update = stand_in.model().clipped(update.iter().map(Coded::decode).collect(), stand_in.clip_norm);
            *state =
                stand_in.model().step(state, &update, closed).map_err(|error| RecomputeError::Step { epoch, error })?;
        }
        let update = update.map(|(update, _)| Digest(Coded::root(&update)));
        epochs.push(RecomputedEpoch { epoch, seal, update, state: Digest(Chunk::root(state)) });
        // Filed under the seal's word for it: if that is wrong, it is reported as a mismatch and the work goes on.
        past.networks.extend(sealed.resulting_state().map(|root| (root, Network::of_state(state))));
    }
    Ok(())
}

/// The seals of [`History::last`], if they lead back to epoch 0.
fn final_history<'a>(history: &History<'a>) -> Option<Vec<&'a Sealed>> {
    let mut seals: Vec<_> = history.last().iter().map(|known| known.sealed).collect();
    if seals.is_empty() {
        seals.extend(history.start());
    }
    seals.first()?.parent.is_none().then_some(seals)
}

/// What an update is made from.
struct Past<'a> {
    stand_in: &'a StandIn,
    history: &'a History<'a>,
    /// The small network of every state so far, which is all that a gradient needs of one.
    networks: HashMap<Digest, Network>,
}

impl Past<'_> {
    /// Encodes, sums within each group, then across the groups, and divides by the weight: the swarm's order of operations.
    /// It also gives the noise that keepers take out of each chunk's squared norm.
    fn update(&self, sealed: &Sealed) -> Result<(Vec<Coded>, Vec<f64>), RecomputeError> {
        let epoch = sealed.epoch;
        if sealed.groups.is_empty() || sealed.groups.iter().any(Vec::is_empty) {
            return Err(RecomputeError::NoGroups { epoch });
        }
        let codec = self.stand_in.codec();
        let format = codec.format(Stage::GroupSum);
        let notes_noise =
            self.stand_in.model().steps_at_owners() && self.stand_in.clip_norm.is_some() && format.rotates();
        let (mut total, mut groups) = (Amount::default(), Vec::new());
        for ids in &sealed.groups {
            let (mut amount, mut group) = (Amount::default(), Vec::new());
            for id in ids {
                let offered =
                    self.history.offer(id).map(|(_, offered)| offered).filter(|offered| !offered.spans.is_empty());
                let offered = offered.ok_or_else(|| RecomputeError::NeverOffered { epoch, id: id.clone() })?;
                amount = amount + Amount::from(Samples(offered.sample_count())).discounted(offered.format);
                let encoding = Encoding {
                    epoch: Epoch(epoch),
                    first_sample: offered.spans[0].0,
                    format: offered.format,
                    rotates_apart: notes_noise,
                };
                group.push((encoding, self.gradient(epoch, offered)?.chunks(self.stand_in)));
            }
            total = total + amount;
            groups.push(group);
        }
        let next_chunk = |index| {
            let starts = self.stand_in.model().row_starts(index);
            let group_sums = groups.iter_mut().map(|group| {
                let parts: Vec<Coded> = group
                    .iter_mut()
                    .filter_map(|(encoding, chunks)| Some(encoding.encode(codec, index, &chunks.next()?, &starts)))
                    .collect();
                match notes_noise {
                    true => Coded::sum_noting_noise(format, &parts, &starts),
                    false => codec.sum(&parts, &starts, None, Stage::GroupSum),
                }
            });
            // Keepers step the mean as it is.
            let codec = if self.stand_in.model().steps_at_owners() { Codec::F32 } else { codec };
            let (group_sums, divisor) = (Vec::from_iter(group_sums), total.weight().divisor());
            let noise: f64 = group_sums.iter().filter(|_| notes_noise).map(Coded::noted_noise).sum();
            (codec.sum(&group_sums, &starts, Some(divisor), Stage::Update), noise / f64::from(divisor).powi(2))
        };
        Ok((0..self.stand_in.model().gradient_chunks()).map(next_chunk).collect())
    }

    fn gradient(&self, epoch: u64, offered: &Offered) -> Result<GradientSum, RecomputeError> {
        let mut total = GradientSum::default();
        for &Span(first, past_last, state) in &offered.spans {
            let foreign = || RecomputeError::ForeignState { epoch, id: offered.id.clone(), state };
            total.absorb(self.stand_in.gradient(self.networks.get(&state).ok_or_else(foreign)?, first..past_last));
        }
        Ok(total)
    }
}

/// Checks every hash that the record gives for a seal of `epochs`.
fn compare(record: &[Line], epochs: &[RecomputedEpoch]) -> (usize, Vec<Mismatch>) {
    let by_seal: HashMap<Digest, RecomputedEpoch> = epochs.iter().map(|epoch| (epoch.seal, *epoch)).collect();
    let (mut compared, mut mismatches) = (0, Vec::new());
    for line in record {
        let (seal, update, state) = match &line.entry {
            Entry::Sealed(sealed) => (&sealed.seal, sealed.update, sealed.resulting_state()),
            Entry::Applied { seal, update, state, .. } => (seal, Some(*update), Some(*state)),
            Entry::CaughtUp { seal, state, .. } => (seal, None, Some(*state)),
            _ => continue,
        };
        let Some(&expected) = by_seal.get(seal) else { continue };
        compared += update.iter().chain(&state).count();
        if (update.is_some() && update != expected.update) || state != Some(expected.state) {
            mismatches.push(Mismatch { line: line.clone(), expected });
        }
    }
    (compared, mismatches)
}

#[cfg(test)]
mod tests;
