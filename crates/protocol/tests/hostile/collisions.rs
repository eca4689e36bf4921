//! Trainers that pick their own sample ids: the round outlives those that collide, and lanes make that rare.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use swarmstep_protocol::{Charter, Computed, Epoch, Peer, Rows, Samples, Staleness};
use swarmstep_tensor::Hash;

use crate::swarm::{Swarm, Trainer, charter, id};

const BATCH: u64 = 4;
const BATCH_TIME: Duration = Duration::from_millis(400);
const PATIENCE: Duration = Duration::from_secs(3600);

/// Begins every epoch with the same ids as its twins, and goes on with ids of its own after so many contributions.
struct Twin {
    shared_from: u64,
    collisions: usize,
    tag: Epoch,
    batches: u64,
    offers: usize,
}

impl Trainer for Twin {
    fn compute(&mut self, _: &Peer, tag: Epoch, first_sample: u64) -> (Duration, Computed) {
        if tag != std::mem::replace(&mut self.tag, tag) {
            (self.batches, self.offers) = (0, 0);
        }
        self.batches += 1;
        let first = if self.offers < self.collisions { self.shared_from + self.batches * BATCH } else { first_sample };
        (BATCH_TIME, Computed::consecutive(first, BATCH as u32))
    }

    fn offered(&mut self, _: Epoch) {
        self.offers += 1;
    }
}

/// Runs twins for some epochs. Gives the most groups in a seal. No epoch may need its round to be begun again.
fn outlive_twins(peers: usize, twins: usize, collisions: usize) -> usize {
    let charter = Charter { target: Samples(32 * peers as u64), ..charter() };
    let twin = |index: usize| -> Box<dyn Trainer> {
        Box::new(Twin {
            shared_from: (index / twins) as u64 * 1_000_000,
            collisions,
            tag: Epoch(0),
            batches: 0,
            offers: 0,
        })
    };
    let mut swarm = Swarm::of(1, charter, peers, twin);
    assert!(swarm.closes(5, PATIENCE), "stalled after {} epochs", swarm.closed());
    let settled: Vec<_> = swarm.seals.range(Epoch(2)..).map(|(_, seal)| seal).collect();
    assert!(settled.iter().all(|seal| seal.lineage == settled[0].lineage), "a round was given up");
    assert!(lost_share(&swarm) > 0.1, "the twins should have collided");
    settled.iter().filter_map(|seal| Some(seal.update.as_ref()?.groups.len())).max().unwrap_or(0)
}

#[test]
fn a_round_outlives_contributions_that_overlap_in_one_group() {
    for (twins, collisions) in [(2, 1), (8, 1), (8, 3)] {
        assert_eq!(outlive_twins(8, twins, collisions), 1);
    }
}

#[test]
fn a_round_outlives_contributions_that_overlap_across_groups() {
    for (twins, collisions) in [(2, 1), (4, 2)] {
        assert_eq!(outlive_twins(64, twins, collisions), 2);
    }
}

/// Walks through the same batches as every other in each epoch: the worst that scripts with one seed can do.
struct Seeded {
    batch_time: Duration,
    batches: BTreeMap<Epoch, u64>,
}

impl Trainer for Seeded {
    fn compute(&mut self, _: &Peer, tag: Epoch, first_sample: u64) -> (Duration, Computed) {
        let number = *self.batches.entry(tag).and_modify(|number| *number += 1).or_default();
        let fingerprint = Some(Hash::of_value("batch", &(tag, number)).prefix());
        (self.batch_time, Computed { fingerprint, ..Computed::consecutive(first_sample, BATCH as u32) })
    }
}

#[test]
fn peers_that_all_compute_the_same_batches_close_epochs_and_find_that_out() {
    for (peers, staleness) in [(2, Staleness::Zero), (12, Staleness::Zero), (12, Staleness::One), (64, Staleness::Zero)]
    {
        let seeded = |index: usize| -> Box<dyn Trainer> {
            Box::new(Seeded { batch_time: BATCH_TIME.mul_f64(1.0 + index as f64 / 1000.0), batches: BTreeMap::new() })
        };
        let mut swarm =
            Swarm::of(1, Charter { target: Samples(8 * peers as u64), staleness, ..charter() }, peers, seeded);
        assert!(swarm.closes(4, PATIENCE), "{peers} peers stalled after {} epochs", swarm.closed());
        assert!(swarm.seals.range(Epoch(2)..).all(|(_, seal)| seal.update.is_some()), "a round was given up");
        let told = swarm.peers().filter(|peer| peer.snapshot().shared_epochs > 0).count();
        println!("{peers} peers, {staleness:?}: {told} told, 4 epochs by {:?}", swarm.now);
        assert!(told >= peers / 2, "only {told} of {peers} peers found out");
    }
}

/// Draws batches ahead, as a DataLoader's workers do.
struct Loader {
    rows: Rows,
    ahead: VecDeque<Vec<Range<u64>>>,
    batch_time: Duration,
}

const BATCHES_AHEAD: usize = 4;

impl Trainer for Loader {
    fn compute(&mut self, peer: &Peer, tag: Epoch, _: u64) -> (Duration, Computed) {
        self.rows.begin(tag, &peer.seating().expect("only seated peers compute"));
        while self.ahead.len() <= BATCHES_AHEAD {
            self.ahead.push_back(self.rows.draw(BATCH).unwrap());
        }
        let ids = self.ahead.pop_front().filter(|ids| self.rows.admit(ids)).unwrap_or_default();
        (self.batch_time, Computed { ids, ..Computed::default() })
    }

    fn offered(&mut self, tag: Epoch) {
        self.rows.offered(tag);
    }
}

/// Sixteen peers whose batches take these multiples of the usual time, in turn, on so many epochs' worth of rows.
fn loaders(epochs_of_rows: u64, staleness: Staleness, slowness: &[u32]) -> (Swarm, u64) {
    let (target, rows) = (Samples(256), 256 * epochs_of_rows);
    let charter = Charter { target, rows: Some(rows), staleness, ..charter() };
    let loader = |index: usize| -> Box<dyn Trainer> {
        let rows = Rows::new(&charter, rows, index as u64).unwrap();
        Box::new(Loader { rows, ahead: VecDeque::new(), batch_time: BATCH_TIME * slowness[index % slowness.len()] })
    };
    (Swarm::of(1, charter.clone(), 16, loader), rows)
}

/// The share of the contributions offered that did not count and overlap one that did.
fn lost_share(swarm: &Swarm) -> f64 {
    let judged = swarm.offers.iter().filter_map(|offer| Some((offer, swarm.seals.get(&offer.epoch)?.update.as_ref()?)));
    let lost = judged.clone().filter(|(offer, update)| {
        let counted = || update.contributions().flat_map(|counted| &counted.spans).map(|span| &span.samples);
        let meets = |ids: &Range<u64>| counted().any(|other| ids.start < other.end && other.start < ids.end);
        update.contributions().all(|counted| counted != *offer) && offer.spans.iter().any(|span| meets(&span.samples))
    });
    lost.count() as f64 / judged.count() as f64
}

#[test]
fn peers_that_come_and_go_on_a_small_data_set_seldom_collide_and_reach_every_row() {
    for (epochs_of_rows, staleness) in [4, 16, 64].into_iter().flat_map(|n| [(n, Staleness::Zero), (n, Staleness::One)])
    {
        let (mut swarm, rows) = loaders(epochs_of_rows, staleness, &[1, 1, 2, 3, 10]);
        for absent in 0..16 {
            assert!(swarm.closes(10, PATIENCE), "stalled after {} epochs", swarm.closed());
            swarm.freeze(absent, Duration::from_secs(20));
        }
        let updates = swarm.seals.values().filter_map(|seal| seal.update.as_ref());
        let spans = updates.flat_map(|update| update.contributions()).flat_map(|contribution| &contribution.spans);
        let seen: BTreeSet<u64> = spans.flat_map(|span| span.samples.clone()).collect();
        let (lost, reached) = (lost_share(&swarm), seen.len() as f64 / rows as f64);
        println!(
            "{rows} rows, {staleness:?}: {lost:.4} lost, {reached:.4} reached, {} epochs by {:?}",
            swarm.closed(),
            swarm.now
        );
        // Without lanes a fifth are lost on the smallest data set.
        assert!(lost < 0.05, "{lost} of the contributions collided");
        assert!(epochs_of_rows > 4 || reached == 1.0, "only {reached} of the rows were used");
    }
}

#[test]
fn one_pass_of_uneven_peers_over_a_large_data_set_uses_nearly_every_row_and_so_does_the_next() {
    for staleness in [Staleness::Zero, Staleness::One] {
        let (mut swarm, rows) = loaders(150, staleness, &[1, 1, 2, 3, 10]);
        assert!((0..30).all(|_| swarm.closes(10, PATIENCE)), "stalled after {} epochs", swarm.closed());
        let updates = swarm.seals.values().filter_map(|seal| seal.update.as_ref());
        let spans = updates.flat_map(|update| update.contributions()).flat_map(|contribution| &contribution.spans);
        let ids = Vec::from_iter(spans.flat_map(|span| span.samples.clone()));
        let used = ids.chunks_exact(rows as usize).map(|pass| BTreeSet::from_iter(pass).len() as f64 / rows as f64);
        let (used, lost) = (Vec::from_iter(used), lost_share(&swarm));
        println!("{staleness:?}: {used:.4?} used, {lost:.4} lost, by {:?}", swarm.now);
        assert!(used[0] >= 0.97 && used[1] >= 0.95 && lost < 0.05, "{used:?} used, {lost} lost");
    }
}

#[test]
fn a_peer_that_does_nearly_all_the_work_gets_the_rows_for_it() {
    let mut slowness = [10_000; 16];
    slowness[5] = 1;
    let (mut swarm, _) = loaders(4, Staleness::Zero, &slowness);
    assert!(swarm.closes(4, PATIENCE), "stalled after {} epochs", swarm.closed());
    let last = swarm.seals[&Epoch(4)].update.as_ref().unwrap();
    assert!(last.contributions().all(|contribution| contribution.contributor == id(5).key));
}
