//! Trainers that could compute many epochs in the time that one takes to close: epochs stay near the target.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;
use serde_json::{Value, json};
use swarmstep_protocol::{Charter, Computed, Epoch, Peer, Samples, Seal, Staleness};

use crate::edited;
use crate::swarm::{Swarm, Trainer, charter, id};

const BATCH: u32 = 2;
const TARGET: u64 = 600;
const EPOCHS: u64 = 12;
const PATIENCE: Duration = Duration::from_secs(120);

/// Takes so many milliseconds for each batch.
struct Quick(u64);

impl Trainer for Quick {
    fn compute(&mut self, _: &Peer, _: Epoch, first_sample: u64) -> (Duration, Computed) {
        (Duration::from_millis(self.0), Computed::consecutive(first_sample, BATCH))
    }
}

fn swarm(staleness: Staleness, periods_ms: &[u64]) -> Swarm {
    let charter = Charter { target: Samples(TARGET), staleness, ..charter() };
    Swarm::of(1, charter, periods_ms.len(), |index| Box::new(Quick(periods_ms[index])))
}

fn samples(seal: &Seal, of_peer: Option<usize>) -> u64 {
    let contributions = seal.update.iter().flat_map(|update| update.contributions());
    contributions.filter(|it| of_peer.is_none_or(|peer| it.contributor == id(peer).key)).map(|it| it.samples().0).sum()
}

fn assert_near_the_target(swarm: &Swarm, peers: usize, case: &str) {
    let sizes: Vec<u64> = swarm.seals.values().map(|seal| samples(seal, None)).collect();
    let most = TARGET + TARGET / 10 + peers as u64 * u64::from(BATCH);
    assert!(sizes.iter().all(|&size| size <= most), "{case}: {sizes:?}");
}

#[test]
fn every_epoch_is_at_most_a_tenth_and_a_batch_for_each_peer_over_the_target() {
    let cases: [&[u64]; 8] =
        [&[1], &[1, 1], &[1; 4], &[1, 3, 9], &[1, 400, 400, 400], &[12, 12, 20, 30], &[2; 20], &[5; 70]];
    for (periods, staleness) in cases.into_iter().flat_map(|case| [(case, Staleness::Zero), (case, Staleness::One)]) {
        let mut swarm = swarm(staleness, periods);
        assert!(swarm.closes(EPOCHS, PATIENCE));
        assert_near_the_target(&swarm, periods.len(), &format!("{periods:?} at {staleness:?}"));
    }
}

#[test]
fn epochs_stay_near_the_target_while_a_trainer_freezes_and_after_it_wakes() {
    for frozen in 0..5 {
        let mut swarm = swarm(Staleness::One, &[1, 2, 2, 4, 8]);
        assert!(swarm.closes(5, PATIENCE));
        swarm.freeze(frozen, Duration::from_secs(8));
        assert!(swarm.closes(100, PATIENCE));
        assert_near_the_target(&swarm, 5, &format!("peer {frozen} froze"));
    }
}

/// Takes 3 ms for most batches, and waits half a second for its loader before one in ten.
struct Fitful(ChaCha12Rng);

impl Trainer for Fitful {
    fn compute(&mut self, _: &Peer, _: Epoch, first_sample: u64) -> (Duration, Computed) {
        let period_ms = if self.0.random_ratio(1, 10) { 500 } else { 3 };
        (Duration::from_millis(period_ms), Computed::consecutive(first_sample, BATCH))
    }
}

#[test]
fn trainers_of_a_fitful_pace_do_not_run_out_of_contributions() {
    let mut skipped = Vec::new();
    for (trainers, peers) in [(1, 1), (1, 3), (2, 2), (3, 3), (1, 12), (2, 12)] {
        for staleness in [Staleness::Zero, Staleness::One] {
            let charter = Charter { target: Samples(80), staleness, ..charter() };
            let mut swarm = Swarm::of(1, charter, peers, |index| match index < trainers {
                true => Box::new(Fitful(ChaCha12Rng::seed_from_u64(index as u64))),
                false => Box::new(Quick(36_000_000)),
            });
            assert!(swarm.closes(100, 100 * PATIENCE));
            let count = swarm.seals.values().filter(|seal| seal.epoch > Epoch(0) && seal.update.is_none()).count();
            skipped.extend((count > 0).then_some((trainers, peers, staleness, count)));
        }
    }
    assert_eq!(skipped, []);
}

#[test]
fn trainers_share_the_epochs_by_their_speeds() {
    let mut swarm = swarm(Staleness::One, &[1, 2, 2]);
    assert!(swarm.closes(EPOCHS, PATIENCE));
    let last = swarm.seals.values().last().unwrap();
    let quarters = [0, 1, 2].map(|peer| (4.0 * samples(last, Some(peer)) as f64 / TARGET as f64).round());
    assert_eq!(quarters, [2.0, 1.0, 1.0]);
}

#[test]
fn a_third_contribution_that_is_not_needed_is_left_out_in_a_run_with_rows() {
    for (trainer, period_ms) in [0, 1].into_iter().flat_map(|trainer| [0, 1, 2].map(|period| (trainer, period))) {
        let charter = Charter { target: Samples(24), rows: Some(10_000), ..charter() };
        let period = |index| if index == trainer { period_ms } else { 36_000_000 };
        let mut swarm = Swarm::of(1, charter, 2, |index| Box::new(Quick(period(index))));
        // A quick trainer can answer one request for a top-up twice. Here the request is never taken back.
        swarm.tamper = Box::new(|letter| {
            let ask = |outlook: &mut Value| *outlook = json!({ "Due": { "within": 0, "top_up": 12 } });
            edited(&letter, "/Round/1/Notice/outlook", ask).or(Some(letter))
        });
        assert!(swarm.closes(6, PATIENCE));
        let sizes: Vec<u64> = swarm.seals.values().map(|seal| samples(seal, None)).collect();
        assert!(sizes.iter().all(|&size| size <= 30), "trainer {trainer}, {period_ms} ms: {sizes:?}");
    }
}
