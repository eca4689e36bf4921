//! Honest trainers that leave batches out, or run out of rows in their lanes, close epochs and give none up.

use std::time::Duration;

use swarmstep_protocol::{Charter, Computed, Epoch, Peer, Rows, Samples, Staleness};

use crate::swarm::{Swarm, Trainer, charter};

const PATIENCE: Duration = Duration::from_secs(600);
const MANY_ROWS: u64 = 100_000_000;

/// A training loop.
#[derive(Clone, Copy)]
struct Habit {
    batch: u64,
    batch_ms: u64,
    /// Which batches it hands in, by their numbers.
    keeps: fn(u64) -> bool,
}

/// Draws rows as the sampler does.
struct Picky {
    rows: Rows,
    habit: Habit,
    batches: u64,
}

impl Trainer for Picky {
    fn compute(&mut self, peer: &Peer, tag: Epoch, _: u64) -> (Duration, Computed) {
        let Habit { batch, batch_ms, keeps } = self.habit;
        self.rows.begin(tag, &peer.seating().expect("only seated peers compute"));
        self.batches += 1;
        let ids = self.rows.draw(batch).ok().filter(|ids| keeps(self.batches) && self.rows.admit(ids));
        (Duration::from_millis(batch_ms), Computed { ids: ids.unwrap_or_default(), ..Computed::default() })
    }

    fn offered(&mut self, tag: Epoch) {
        self.rows.offered(tag);
    }
}

fn run_of(target: u64, rows: u64) -> Charter {
    Charter { target: Samples(target), rows: Some(rows), staleness: Staleness::One, ..charter() }
}

fn swarm_of(charter: &Charter, habits: &[Habit]) -> Swarm {
    Swarm::of(1, charter.clone(), habits.len(), |index| {
        let rows = Rows::new(charter, charter.rows.unwrap(), index as u64).unwrap();
        Box::new(Picky { rows, habit: habits[index], batches: 0 })
    })
}

fn skips(swarm: &Swarm) -> usize {
    swarm.seals.values().filter(|seal| seal.epoch > Epoch(0) && seal.update.is_none()).count()
}

fn assert_closes(epochs: u64, mut swarm: Swarm) {
    let closed = swarm.closes(epochs, PATIENCE);
    let skips = skips(&swarm);
    assert!(closed && skips == 0, "{} epochs and {skips} skips by {:?}", swarm.closed(), swarm.now);
}

#[test]
fn trainers_that_leave_out_one_batch_in_four_close_epochs() {
    let habit = Habit { batch: 8, batch_ms: 17, keeps: |number| !number.is_multiple_of(4) };
    assert_closes(4, swarm_of(&run_of(32_768, MANY_ROWS), &[habit; 4]));
}

#[test]
fn a_sole_trainer_may_leave_out_any_share_of_its_batches() {
    let shares: [fn(u64) -> bool; 3] =
        [|it| !it.is_multiple_of(20), |it| it.is_multiple_of(2), |it| it.is_multiple_of(20)];
    for keeps in shares {
        assert_closes(2, swarm_of(&run_of(32_768, MANY_ROWS), &[Habit { batch: 8, batch_ms: 2, keeps }]));
    }
}

/// Hands in batches in which no two ids are neighbours, as if it had left out every other batch of one sample.
struct Scattered(u64);

impl Trainer for Scattered {
    fn compute(&mut self, _: &Peer, _: Epoch, _: u64) -> (Duration, Computed) {
        let ids = (self.0..self.0 + 512).map(|id| 2 * id..2 * id + 1).collect();
        self.0 += 512;
        (Duration::from_millis(20), Computed { ids, ..Computed::default() })
    }
}

fn scattered(target: u64, peers: usize) -> Swarm {
    let charter = Charter { target: Samples(target), ..charter() };
    Swarm::of(1, charter, peers, |index| Box::new(Scattered((index as u64) << 40)))
}

#[test]
fn a_sole_trainer_closes_epochs_with_a_gap_after_every_sample() {
    assert_closes(2, scattered(32_768, 1));
}

#[test]
fn a_sole_trainer_closes_an_epoch_with_as_many_gaps_as_a_loop_may_leave() {
    let closed = scattered(1 << 18, 1).closes(1, Duration::from_secs(30));
    assert!(closed, "one peer's share of an epoch has no room for so many gaps");
}

/// Each has the target at the same moment, so all of their contributions could be summed.
#[test]
fn many_gaps_do_not_swell_a_seal() {
    let mut swarm = scattered(16_384, 12);
    assert!(swarm.closes(2, PATIENCE));
    for update in swarm.seals.values().filter_map(|seal| seal.update.as_ref()) {
        let spans: usize = update.contributions().map(|contribution| contribution.spans.len()).sum();
        assert!(spans <= 1 << 16, "a seal has {spans} spans");
    }
}

/// The three steady ones alone close an epoch in 17 s.
#[test]
fn a_quick_trainer_that_skips_nearly_every_batch_holds_nobody_up() {
    let steady = Habit { batch: 8, batch_ms: 100, keeps: |_| true };
    let habits: [fn(u64) -> bool; 4] =
        [|it| it < 500, |it| it.is_multiple_of(15), |it| it.is_multiple_of(200), |it| it % 600 < 20];
    for keeps in habits {
        let quick = Habit { batch: 8, batch_ms: 10, keeps };
        let mut swarm = swarm_of(&run_of(4096, MANY_ROWS), &[steady, steady, steady, quick]);
        assert!(swarm.closes(6, Duration::from_secs(150)), "{} epochs", swarm.closed());
    }
}

/// So many trainers among helpers, whose batches never end, on the smallest data set. An epoch should take 3 s or less.
fn among_helpers(trainers: usize, peers: usize, staleness: Staleness) -> Swarm {
    let mut habits = vec![Habit { batch: 8, batch_ms: 10_000_000_000, keeps: |_| true }; peers];
    habits[..trainers].iter_mut().for_each(|habit| habit.batch_ms = 47);
    swarm_of(&Charter { staleness, ..run_of(1024, Charter::fewest_rows(Samples(1024))) }, &habits)
}

#[test]
fn two_trainers_among_eight_helpers_close_epochs_on_the_smallest_data_set() {
    assert_closes(4, among_helpers(2, 10, Staleness::One));
}

#[test]
fn a_few_trainers_among_thirty_peers_give_no_epoch_up_on_the_smallest_data_set() {
    let mut given_up = 0;
    for (trainers, staleness) in [(3, Staleness::Zero), (6, Staleness::One)] {
        let mut swarm = among_helpers(trainers, 30, staleness);
        assert!(swarm.closes(2, PATIENCE));
        given_up += skips(&swarm);
    }
    assert!(given_up == 0, "trainers that outran their lanes collided, and {given_up} epochs were skipped");
}

/// Whether the first epoch is given up, with trainers in the first of thirty seats. `luck` seeds each one's rows.
fn gives_up_the_first_epoch(trainers: usize, staleness: Staleness, luck: impl Fn(u64) -> u64) -> bool {
    let charter = Charter { staleness, ..run_of(1024, Charter::fewest_rows(Samples(1024))) };
    let mut swarm = Swarm::of(1, charter.clone(), 30, |index| {
        let rows = Rows::new(&charter, charter.rows.unwrap(), luck(index as u64)).unwrap();
        let batch_ms = if index < trainers { 47 } else { 10_000_000_000 };
        Box::new(Picky { rows, habit: Habit { batch: 8, batch_ms, keeps: |_| true }, batches: 0 })
    });
    assert!(swarm.run(PATIENCE, |swarm| swarm.seals.contains_key(&Epoch(1)), |_, _| {}));
    skips(&swarm) > 0
}

#[test]
fn neighbours_that_outrun_their_lanes_do_not_run_out_of_contributions() {
    for seed in 0..16 {
        for (trainers, staleness) in [(3, Staleness::Zero), (3, Staleness::One), (4, Staleness::One)] {
            let luck = |index| 100 * seed + index;
            assert!(!gives_up_the_first_epoch(trainers, staleness, luck), "{trainers}, {staleness:?}, seed {seed}");
        }
    }
}

/// They all jump to the same places, which stands for bad luck.
#[test]
#[should_panic(expected = "known issue HANG 14")]
fn neighbours_give_no_epoch_up_wherever_they_jump() {
    let is_given_up = (0..100).any(|seed| gives_up_the_first_epoch(3, Staleness::One, |_| seed));
    assert!(!is_given_up, "known issue HANG 14: too many contributions collided");
}
