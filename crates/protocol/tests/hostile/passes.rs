//! A pass over a data set uses nearly every row once, however its trainers restart, come and go.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmstep_protocol::{AddedData, Change, Charter, Computed, Epoch, Peer, Rows, Samples, Seal, Staleness};
use swarmstep_tensor::Hash;

use crate::amendments::{deliver, signed_for};
use crate::swarm::{ORGANISER, Swarm, Trainer, charter};

const BATCH: u64 = 4;
const BATCH_TIME: Duration = Duration::from_millis(400);
const SLOWNESS: [u32; 5] = [1, 1, 2, 3, 10];
const PATIENCE: Duration = Duration::from_secs(3600);
/// A trainer's part of a pass is about so many shards.
const SHARDS_PER_PEER: u64 = 50;

/// One life of a trainer. It draws batches ahead, as a DataLoader's workers do.
struct Loader {
    rows: Rows,
    ahead: VecDeque<Vec<Range<u64>>>,
    batches_ahead: usize,
    batch_time: Duration,
    /// It leaves out a batch that has one of these.
    unreadable: Range<u64>,
    /// The shards that its machine has fetched, in all its lives.
    fetched: Rc<RefCell<BTreeSet<u64>>>,
    shard_rows: u64,
}

/// A trainer that can read all of a data set.
pub fn loader(charter: &Charter, seed: u64, batch_time: Duration) -> impl Trainer + use<> {
    let rows = Rows::new(charter, charter.rows.expect("it has a data set"), seed).unwrap();
    let (ahead, fetched) = Default::default();
    Loader { rows, ahead, batches_ahead: 2, batch_time, unreadable: 0..0, fetched, shard_rows: 1 }
}

impl Trainer for Loader {
    fn compute(&mut self, peer: &Peer, tag: Epoch, _: u64) -> (Duration, Computed) {
        self.rows.begin(tag, &peer.seating().expect("only seated peers compute"));
        while self.ahead.len() <= self.batches_ahead {
            self.ahead.push_back(self.rows.draw(BATCH).unwrap());
        }
        let ids = self.ahead.pop_front().unwrap();
        self.fetched.borrow_mut().extend(ids.iter().cloned().flatten().map(|id| id / self.shard_rows));
        if ids.iter().cloned().flatten().any(|id| self.unreadable.contains(&id)) {
            return (self.batch_time / 100, Computed::default());
        }
        let ids = if self.rows.admit(&ids) { ids } else { Vec::new() };
        (self.batch_time, Computed { ids, ..Computed::default() })
    }

    fn offered(&mut self, tag: Epoch) {
        self.rows.offered(tag);
    }
}

/// A member that never finishes a batch.
struct Idle;

impl Trainer for Idle {
    fn compute(&mut self, _: &Peer, _: Epoch, _: u64) -> (Duration, Computed) {
        (1000 * PATIENCE, Computed::default())
    }
}

#[derive(Clone, Debug)]
struct Story {
    version: u32,
    staleness: Staleness,
    trainers: usize,
    idle: usize,
    batches_ahead: usize,
    /// The data set, in targets.
    targets: u64,
    /// Each trainer begins anew about once in so many epochs. Every other time it has been away for a while.
    life_epochs: u64,
    unreadable: Range<u64>,
    /// What the organiser changes, once so many epochs have closed.
    changes: Vec<(u64, Change)>,
    seed: u64,
}

const USUAL: Story = Story {
    version: swarmstep_protocol::VERSION,
    staleness: Staleness::One,
    trainers: 16,
    idle: 0,
    batches_ahead: 4,
    targets: 150,
    life_epochs: 15,
    unreadable: 0..0,
    changes: Vec::new(),
    seed: 1,
};

#[derive(Debug)]
struct Outcome {
    /// The share of distinct rows in each data set's worth of samples.
    distinct: Vec<f64>,
    /// The shards fetched in the first pass, as a multiple of all shards.
    fetched: f64,
    /// The most that the leases took in a seal, for each member.
    bytes_per_member: usize,
}

/// The ids that the history of the swarm's best seal has counted, in order.
fn counted(swarm: &Swarm) -> Vec<u64> {
    let best = swarm.history.values().max_by_key(|seal| seal.rank());
    let mut seals = Vec::from_iter(std::iter::successors(best, |seal| swarm.history.get(&seal.parent)));
    seals.reverse();
    let contributions = seals.into_iter().flat_map(|seal| &seal.update).flat_map(|update| update.contributions());
    contributions.flat_map(|it| &it.spans).flat_map(|span| span.samples.clone()).collect()
}

fn play(story: &Story, passes: u64) -> Outcome {
    play_with_ids(story, passes).0
}

fn play_with_ids(story: &Story, passes: u64) -> (Outcome, Vec<u64>) {
    let (target, mut rng) = (16 * story.trainers.max(4) as u64, ChaCha8Rng::seed_from_u64(story.seed));
    let (rows, shards) = (target * story.targets, SHARDS_PER_PEER * story.trainers as u64);
    let mut charter = Charter { target: Samples(target), rows: Some(rows), staleness: story.staleness, ..charter() };
    (charter.clauses.version, charter.clauses.preshuffled) = (story.version, !story.changes.is_empty());
    let fetched = Vec::from_iter((0..story.trainers).map(|_| Rc::<RefCell<BTreeSet<u64>>>::default()));
    let loader = |index: usize, seed: u64| Loader {
        rows: Rows::new(&charter, rows, seed).unwrap(),
        ahead: VecDeque::new(),
        batches_ahead: story.batches_ahead,
        batch_time: BATCH_TIME * SLOWNESS[index % SLOWNESS.len()],
        unreadable: story.unreadable.clone(),
        fetched: fetched[index].clone(),
        shard_rows: rows.div_ceil(shards),
    };
    let mut swarm = Swarm::of(story.seed, charter.clone(), story.trainers + story.idle, |_| Box::new(Idle));
    (0..story.trainers).for_each(|index| swarm.set_trainer(index, loader(index, rng.random())));
    let (mut samples, mut fetched_in_a_pass) = (0, 0);
    while samples < passes * rows {
        let closed = |swarm: &Swarm| swarm.seals.values().next_back().map_or(0, |seal| seal.closed);
        let goal = closed(&swarm) + 1;
        assert!(swarm.run(PATIENCE, |swarm| closed(swarm) >= goal, |_, _| {}), "{story:?} stalled at {goal}");
        let due = Vec::from_iter(story.changes.iter().filter(|(at, _)| *at <= closed(&swarm)).map(|&(_, it)| it));
        if due.len() > swarm.peer(0).anchors().amendments().list().len() {
            deliver(&mut swarm, 0, &signed_for(&charter, ORGANISER, Epoch(1), &due));
        }
        for index in 0..story.trainers {
            if rng.random_range(0..story.life_epochs) == 0 {
                swarm.set_trainer(index, loader(index, rng.random()));
                if rng.random() && !swarm.is_frozen(index) {
                    swarm.freeze(index, Duration::from_secs(20));
                }
            }
        }
        if samples < rows {
            fetched_in_a_pass = fetched.iter().map(|shards| shards.borrow().len()).sum();
        }
        samples = counted(&swarm).len() as u64;
    }
    let bytes = |seal: &Seal| postcard::to_stdvec(&seal.eras.leases).unwrap().len() / seal.roster.0.len().max(4);
    let distinct = |pass: &[u64]| BTreeSet::from_iter(pass).len() as f64 / rows as f64;
    let outcome = Outcome {
        distinct: counted(&swarm).chunks_exact(rows as usize).map(distinct).collect(),
        fetched: fetched_in_a_pass as f64 / shards as f64,
        bytes_per_member: swarm.history.values().map(bytes).max().unwrap(),
    };
    println!("{story:?}\n    {outcome:.4?} by {:?}", swarm.now);
    (outcome, counted(&swarm))
}

fn assert_distinct(story: Story) {
    let Outcome { distinct, fetched, bytes_per_member } = play(&story, 1);
    assert!(distinct[0] >= 0.98, "{distinct:?} of the rows are distinct in {story:?}");
    assert!(fetched < 1.25 && bytes_per_member < 64, "{fetched} of the shards, {bytes_per_member} bytes a member");
}

#[test]
fn three_trainers_that_restart_use_nearly_every_row_once() {
    for staleness in [Staleness::Zero, Staleness::One] {
        assert_distinct(Story { trainers: 3, staleness, ..USUAL });
    }
}

#[test]
fn so_do_sixteen_in_the_first_pass_and_the_next() {
    let distinct = play(&USUAL, 2).distinct;
    assert!(distinct[0] >= 0.98 && distinct[1] >= 0.98, "{distinct:?}");
}

#[test]
fn so_do_several_groups() {
    assert_distinct(Story { trainers: 80, targets: 100, ..USUAL });
}

#[test]
fn so_do_a_few_trainers_among_many_members_that_compute_nothing() {
    assert_distinct(Story { trainers: 3, idle: 12, ..USUAL });
}

#[test]
fn so_do_loaders_that_draw_far_ahead() {
    assert_distinct(Story { trainers: 5, batches_ahead: 16, targets: 300, ..USUAL });
}

#[test]
fn rows_that_nobody_can_read_hold_up_neither_the_rest_nor_the_next_pass() {
    let distinct = play(&Story { trainers: 4, unreadable: 2000..2960, ..USUAL }, 3).distinct;
    // A tenth of the rows cannot be had.
    assert!(distinct[0] >= 0.88 && distinct.iter().all(|&share| share >= 0.8), "{distinct:?}");
}

#[test]
fn a_run_of_an_earlier_version_still_has_only_what_each_trainer_has_seen() {
    let outcome = play(&Story { version: 3002, trainers: 3, ..USUAL }, 1);
    assert!(outcome.distinct[0] < 0.8 && outcome.bytes_per_member == 0, "{outcome:?}");
}

/// For each data set, its share of the ids in a stretch of `epochs`, and the share of distinct ones in its first pass.
fn mixed(ids: &[u64], rows: &[u64], epochs: Range<usize>) -> Vec<(f64, f64)> {
    let stretch = &ids[epochs.start * 128..epochs.end * 128];
    let of_set = |(set, &rows): (u64, &u64)| {
        let pass = Vec::from_iter(ids.iter().filter(|&id| id >> 48 == set).take(rows as usize));
        assert!(pass.iter().all(|&id| id % (1 << 48) < rows));
        let share = stretch.iter().filter(|&id| id >> 48 == set).count() as f64 / stretch.len() as f64;
        (share, BTreeSet::from_iter(&pass).len() as f64 / pass.len() as f64)
    };
    Vec::from_iter((0..).zip(rows).map(of_set))
}

fn added(set: u8, rows: u64) -> Change {
    Change::Data(AddedData { set, rows, index: Hash::default(), sources: Hash::default() })
}

#[test]
fn added_data_gets_its_share_and_no_change_of_the_mixture_repeats_rows() {
    let mix = |first, second, third| Change::Mix([first, second, third, 0, 0, 0, 0, 0]);
    let rows = [150 * 128, 6000, 100_000];
    let changes = vec![
        (40, added(1, rows[1])),
        (40, mix(70, 30, 0)),
        (110, added(2, rows[2])),
        (110, mix(1, 0, 1)),
        (170, mix(5, 4, 1)),
    ];
    for (seed, staleness) in [(1, Staleness::One), (2, Staleness::Zero)] {
        let ids = play_with_ids(&Story { trainers: 8, changes: changes.clone(), seed, staleness, ..USUAL }, 2).1;
        // An epoch may have more than its target.
        for (epochs, shares) in [
            (0..38, [1.0, 0.0, 0.0]),
            (60..105, [0.7, 0.3, 0.0]),
            (140..165, [0.5, 0.0, 0.5]),
            (220..300, [0.5, 0.4, 0.1]),
        ] {
            let found = mixed(&ids, &rows, epochs);
            println!("{found:.4?}");
            let is_right =
                |(&(share, distinct), meant): (&(f64, f64), f64)| (share - meant).abs() < 0.01 && distinct >= 0.98;
            assert!(found.iter().zip(shares).all(is_right), "{found:?}, and not {shares:?}");
        }
    }
}

#[test]
fn a_data_set_that_is_too_small_for_its_weight_gets_less_and_stops_nothing() {
    let changes = vec![(5, added(1, 3)), (5, added(2, 512)), (5, Change::Mix([0, 1, 1, 0, 0, 0, 0, 0]))];
    let ids = play_with_ids(&Story { trainers: 8, targets: 60, changes, ..USUAL }, 1).1;
    let found = mixed(&ids, &[60 * 128, 3, 512], 15..60);
    assert!(found[1].0 < 0.01 && (found[2].0 - 0.25).abs() < 0.01, "{found:?}");
}
