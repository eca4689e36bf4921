//! Sample ids for a trainer that only says how many samples a batch had. See journal/same-batches.md.
//!
//! Such a batch gets ids that follow from a hash of its gradient or its rows. Two peers that compute the same batch then offer the
//! same ids, and the rule that no sample counts twice (promise 2) leaves one of them out.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::types::contribution::{Computed, Contribution};
use crate::types::ids::{Epoch, PeerKey, Samples};

/// Where such ids begin: above those that a peer counts up, and with all of a batch below 2^53.
const FIRST_IDS: Range<u64> = 1 << 52..(1 << 53) - (1 << 32);
/// The most spans that such ids bring a contribution to.
const MAX_SPANS: usize = 128;
/// So many of a contribution's batches all get such ids. Each takes a span, so of the later ones only a few do.
const FIRST_BATCHES: u64 = MAX_SPANS as u64 / 2;
/// About how many more get them each time that the contribution's batches double.
const BATCHES_PER_DOUBLING: u64 = 8;
/// About the most batches of a whole epoch that get them, which bounds what they add to a seal.
const BATCHES_PER_EPOCH: u64 = 1 << 14;
/// The spans that are left for the other batches.
const SPARE_SPANS: usize = 8;
/// A trainer that repeats so many batches in a row has no others, and to leave them out would stall it.
const MAX_REPEATS: u32 = 16;

/// What becomes of a batch's ids.
pub(crate) enum Ids {
    /// It keeps those that it was offered.
    Kept,
    /// It gets these.
    Replaced(Range<u64>),
    /// This peer has had it before under the same tag, so it is left out.
    Repeated,
}

fn ids_of(fingerprint: u64, samples: u64) -> Range<u64> {
    let first = FIRST_IDS.start + fingerprint % (FIRST_IDS.end - FIRST_IDS.start);
    first..first + samples
}

impl Computed {
    /// Takes the ids that follow from its fingerprint, if those are what `contribution` has it under.
    pub fn take_ids_from(&mut self, contribution: &Contribution) {
        let Some(ids) = self.fingerprint.map(|fingerprint| ids_of(fingerprint, self.samples().0)) else { return };
        if contribution.spans.iter().any(|span| span.samples.contains(&ids.start)) {
            self.ids = vec![ids];
        }
    }
}

/// What a peer knows of its own trainer's fingerprints.
pub(crate) struct Fingerprints {
    pub target: Samples,
    /// Those of the epochs that are still open.
    seen: BTreeSet<(Epoch, u64)>,
    last: Option<u64>,
    repeats: u32,
    /// Whether the trainer's gradients have turned out not to tell which samples it had: it gave the same one twice
    /// running, or only repeats.
    is_abandoned: bool,
}

impl Fingerprints {
    pub fn new(target: Samples) -> Self {
        Self { target, seen: BTreeSet::new(), last: None, repeats: 0, is_abandoned: false }
    }

    /// Forgets the batches of the epochs before this one.
    pub fn begin(&mut self, epoch: Epoch) {
        self.seen = self.seen.split_off(&(epoch, 0));
    }

    /// Whether this peer's batches get their ids from their fingerprints.
    pub fn are_used(&self) -> bool {
        !self.is_abandoned && self.last.is_some()
    }

    /// The ids of a batch of so many `samples` with this `tag`, which is to join `accumulator`.
    pub fn ids(&mut self, fingerprint: u64, tag: Epoch, samples: u32, accumulator: Option<&Contribution>) -> Ids {
        self.is_abandoned |= self.last.replace(fingerprint) == Some(fingerprint) || self.repeats >= MAX_REPEATS;
        if self.is_abandoned {
            return Ids::Kept;
        }
        if !self.seen.insert((tag, fingerprint)) {
            self.repeats += 1;
            return Ids::Repeated;
        }
        self.repeats = 0;
        let (batches, spans) = accumulator
            .map_or((0, 0), |accumulator| (accumulator.samples().0 / u64::from(samples), accumulator.spans.len()));
        // The fingerprint decides, and each stride divides the next, so peers pick the same batches wherever they began.
        let stride = if batches < FIRST_BATCHES { 1 } else { (1 << batches.ilog2()) / BATCHES_PER_DOUBLING };
        let stride = stride.max((self.target.0 / u64::from(samples) / BATCHES_PER_EPOCH).next_power_of_two());
        match fingerprint.is_multiple_of(stride) && spans + SPARE_SPANS < MAX_SPANS {
            true => Ids::Replaced(ids_of(fingerprint, samples.into())),
            false => Ids::Kept,
        }
    }

    /// Whether another peer's contribution among `counted` has a batch of one of this peer's `own`.
    pub fn shares_a_batch<'a>(
        &self,
        own: impl Iterator<Item = &'a Contribution>,
        counted: impl Iterator<Item = &'a Contribution>,
    ) -> bool {
        let batches = |contribution: &'a Contribution| {
            let firsts = contribution.spans.iter().map(|span| span.samples.start).filter(|id| FIRST_IDS.contains(id));
            firsts.map(|first| (first, contribution.contributor))
        };
        let own: BTreeMap<u64, PeerKey> = own.flat_map(batches).collect();
        self.are_used()
            && !own.is_empty()
            && counted.flat_map(batches).any(|(first, peer)| own.get(&first).is_some_and(|me| *me != peer))
    }
}

#[cfg(test)]
mod tests {
    use swarmstep_tensor::Hash;

    use super::*;
    use crate::types::contribution::{Computed, SampleSet};

    /// One peer's contribution of these batches of a stream that all peers share.
    fn accumulator(peer: u8, batches: impl Iterator<Item = u64>) -> Contribution {
        let (mut fingerprints, mut next) = (Fingerprints::new(Samples(1000)), u64::from(peer) << 40);
        let empty = Contribution {
            contributor: PeerKey([peer; 32]),
            epoch: Epoch(1),
            spans: Vec::new(),
            loss: None,
            weight: None,
            format: None,
        };
        batches.fold(empty, |accumulator, number| {
            let ids = match fingerprints.ids(
                Hash::of_value("batch", &number).prefix(),
                accumulator.epoch,
                2,
                Some(&accumulator),
            ) {
                Ids::Kept => {
                    next += 2;
                    next - 2..next
                }
                Ids::Replaced(ids) => ids,
                Ids::Repeated => return accumulator,
            };
            accumulator
                .with(&Computed { ids: vec![ids], ..Computed::default() }, Hash::of(b"state"))
                .expect("there is room")
        })
    }

    fn collide(one: &Contribution, other: &Contribution) -> bool {
        let mut samples = SampleSet::default();
        samples.insert(one).unwrap();
        samples.insert(other).is_err()
    }

    #[test]
    fn short_contributions_collide_exactly_if_they_share_a_batch() {
        for start in 0..2 * FIRST_BATCHES {
            let (one, other) = (accumulator(1, 0..FIRST_BATCHES), accumulator(2, start..start + FIRST_BATCHES));
            assert_eq!(collide(&one, &other), start < FIRST_BATCHES);
        }
    }

    #[test]
    fn long_contributions_have_room_for_every_batch_and_mostly_collide_if_they_share_half() {
        assert_eq!(accumulator(1, 0..200_000).samples(), Samples(400_000));
        let shifted =
            |from: &u64| collide(&accumulator(1, *from..from + 1000), &accumulator(2, from + 500..from + 1500));
        let caught = (0..200).map(|trial| trial * 2000).filter(shifted).count();
        println!("{caught} of 200");
        assert!(caught >= 180, "{caught} of 200");
    }

    #[test]
    fn a_batch_that_comes_again_counts_once_and_the_later_ones_still_collide() {
        let again = accumulator(1, [0, 1, 0, 2].into_iter());
        assert_eq!(again.samples(), Samples(6));
        assert!(collide(&again, &accumulator(2, 2..3)));
    }

    #[test]
    fn a_trainer_with_one_gradient_or_a_few_goes_on_counting() {
        assert_eq!(accumulator(1, [7; 1000].into_iter()).samples(), Samples(2000));
        for period in [2, 300] {
            let cycle = accumulator(1, (0..1000).map(|number| number % period));
            assert_eq!(cycle.samples(), Samples(2 * (1000 - u64::from(MAX_REPEATS))));
        }
    }
}
