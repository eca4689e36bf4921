//! Recomputing the record of a swarm that is played by hand, with real trainers and whole gradients.

use swarmstep_node::{Gradient, Trainer};
use swarmstep_tensor::Hash;

use swarmstep_tensor::sum;

use super::*;
use crate::scenario::PaddingOptimizer;
use crate::standin::tests::{FLAT_OUT, batch};

const BATCH: u64 = 2;

/// A seal, with the state that it leads to.
struct Head {
    sealed: Sealed,
    state: Vec<Chunk>,
}

struct Swarm {
    stand_in: StandIn,
    record: Vec<Line>,
    next_sample: u64,
    /// The fault to plant: the last chunk of each update lacks the last group.
    mixes_partly: bool,
}

fn root(chunks: &[Chunk]) -> Digest {
    Chunk::root(chunks).into()
}

impl Swarm {
    fn start() -> (Self, Head) {
        let stand_in = StandIn::new(5, 0.1, PaddingOptimizer::AdamW);
        let state = stand_in.initial_state();
        let mut swarm = Self { stand_in, record: Vec::new(), next_sample: 0, mixes_partly: false };
        let head = swarm.seal(Sealed::start(swarm.fresh_seal(), root(&state), 1, 1), state);
        (swarm, head)
    }

    /// Each line is another peer's, so that somebody ends on every branch.
    fn write(&mut self, entry: Entry) {
        let peer = (!matches!(entry, Entry::Sealed(_))).then(|| format!("peer-{}", self.record.len()).into());
        self.record.push(Line { t: 0.0, entry, peer });
    }

    fn fresh_seal(&self) -> Digest {
        Hash::of_value("seal", &self.record.len()).into()
    }

    fn seal(&mut self, sealed: Sealed, state: Vec<Chunk>) -> Head {
        let Sealed { epoch, seal, update, .. } = sealed;
        self.write(Entry::Sealed(sealed.clone().into()));
        self.write(match update {
            Some(update) => Entry::Applied { epoch, seal, update, state: root(&state), backed: true },
            None => Entry::CaughtUp { epoch, seal, state: root(&state), backed: true },
        });
        Head { sealed, state }
    }

    /// A contribution of one batch on each of `bases`.
    fn offer(&mut self, epoch: u64, bases: &[&Head]) -> (Name, Vec<Chunk>) {
        let mut trainer = self.stand_in.trainer(FLAT_OUT, BATCH as u32);
        let (mut spans, mut gradients) = (Vec::new(), Vec::new());
        for base in bases {
            gradients.push(trainer.compute(batch(&base.state, self.next_sample)).1);
            spans.push(Span(self.next_sample, self.next_sample + BATCH, root(&base.state)));
            self.next_sample += BATCH;
        }
        let mut total = gradients.remove(0);
        gradients.into_iter().for_each(|gradient| total.absorb(gradient));
        let id = Name::from(format!("c{}", self.next_sample));
        self.write(Entry::Offered(Offered::new(id.clone(), epoch, spans).into()));
        (id, total.into_chunks().map(Into::into).collect())
    }

    /// Closes an epoch with three groups of three.
    fn step(&mut self, parent: &Head, bases: &[&Head]) -> Head {
        let (epoch, closed) = (parent.sealed.epoch + 1, parent.sealed.closed + 1);
        let groups = [(); 3].map(|()| [(); 3].map(|()| self.offer(epoch, bases)));
        let chunks = self.stand_in.model().gradient_chunks() as usize;
        let mean = |index: usize| {
            let sums = groups.each_ref().map(|group| sum(&group.each_ref().map(|(_, all)| all[index].clone()), None));
            let counted = if self.mixes_partly && index + 1 == chunks { 2 } else { 3 };
            sum(&sums[..counted], Some((9 * BATCH * bases.len() as u64) as f32))
        };
        let update: Vec<Chunk> = (0..chunks).map(mean).collect();
        let state = self.stand_in.model().step(&parent.state, &update, closed).unwrap();
        let ids = groups.map(|group| group.map(|(id, _)| id).to_vec()).to_vec();
        let seal = self.fresh_seal();
        self.seal(Sealed::step(epoch, seal, parent.sealed.seal, closed, ids, root(&update), root(&state)), state)
    }

    fn skip(&mut self, parent: &Head, epoch: u64) -> Head {
        let Sealed { seal, closed, .. } = parent.sealed;
        self.seal(Sealed::skip(epoch, self.fresh_seal(), seal, closed, root(&parent.state)), parent.state.clone())
    }

    fn recompute(&self) -> Result<Recomputed, RecomputeError> {
        recompute(&self.stand_in, &self.record)
    }
}

#[test]
fn a_history_with_stale_gradients_a_skip_and_a_lost_branch_is_redone_bit_for_bit() {
    let (mut swarm, start) = Swarm::start();
    let first = swarm.step(&start, &[&start]);
    let second = swarm.step(&first, &[&start, &first]);
    let skipped = swarm.skip(&second, 7);
    let last = swarm.step(&skipped, &[&first, &skipped]);
    let lost = swarm.step(&first, &[&first]);
    swarm.skip(&lost, 20);

    let redone = swarm.recompute().unwrap();
    assert_eq!(redone.epochs.iter().map(|epoch| epoch.epoch).collect::<Vec<_>>(), [0, 1, 2, 7, 8]);
    assert_eq!(redone.state, last.state);
    assert_eq!((redone.hashes_compared, redone.mismatches), (16, vec![]));
}

#[test]
fn a_partly_mixed_update_is_caught_though_every_peer_agrees_on_it() {
    let (mut swarm, start) = Swarm::start();
    let sound = swarm.step(&start, &[&start]);
    swarm.mixes_partly = true;
    swarm.step(&sound, &[&sound]);
    let mismatches = swarm.recompute().unwrap().mismatches;
    assert_eq!(mismatches.iter().map(|mismatch| mismatch.expected.epoch).collect::<Vec<_>>(), [2, 2]);
}

#[test]
fn one_peer_with_a_wrong_state_is_caught() {
    let (mut swarm, start) = Swarm::start();
    let first = swarm.step(&start, &[&start]);
    let wrong = Entry::CaughtUp { epoch: 1, seal: first.sealed.seal, state: root(&start.state), backed: true };
    swarm.write(wrong.clone());
    let mismatches = swarm.recompute().unwrap().mismatches;
    assert_eq!(mismatches.into_iter().map(|mismatch| mismatch.line.entry).collect::<Vec<_>>(), [wrong]);
}

#[test]
fn a_gradient_from_another_branch_is_refused() {
    let (mut swarm, start) = Swarm::start();
    let (lost, first) = (swarm.step(&start, &[&start]), swarm.step(&start, &[&start]));
    swarm.step(&first, &[&lost]);
    assert!(matches!(swarm.recompute(), Err(RecomputeError::ForeignState { epoch: 2, .. })));
}

#[test]
fn a_record_that_lacks_an_offer_or_a_seal_is_refused() {
    let (mut swarm, start) = Swarm::start();
    swarm.step(&start, &[&start]);
    swarm.record.retain(|line| !matches!(&line.entry, Entry::Offered(offered) if &*offered.id == "c4"));
    assert_eq!(swarm.recompute().unwrap_err(), RecomputeError::NeverOffered { epoch: 1, id: "c4".into() });
    swarm.record.remove(0);
    assert_eq!(swarm.recompute().unwrap_err(), RecomputeError::BrokenChain);
}
