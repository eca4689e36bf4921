//! The planner: how long an epoch's uploads may take, and who then sends what.

use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use swarmstep_tensor::{Codec, Model};

use crate::fixtures::CHARTER;
use crate::training::formats::Part;
use crate::types::schedule::{Arrival, Ladder, Means, Patience, Planner, Schedule};
use crate::types::time::ms;
use crate::*;

/// Peers of one kind: how many, their uplink in Mbit/s, and their samples a second.
type Class = (usize, u32, f32);

const HOMES: [Class; 3] = [(25, 300, 3.0), (55, 35, 3.0), (20, 10, 3.0)];

fn means(&(_, up_mbit, rate): &Class) -> Means {
    let [delay, serving, lag, tail, encoding] = [200, 0, 1000, 2000, 500].map(|time| ms(time).into());
    Means {
        speed: BytesPerSecond(up_mbit * 112_000),
        delay,
        serving,
        rate,
        lag,
        tail: Some(tail),
        encoding,
        is_capped: false,
    }
}

/// A swarm that trains 400M parameters.
struct Swarm {
    ladder: Ladder,
    target: Samples,
    all: Vec<Means>,
}

impl Swarm {
    fn new(target: u64, classes: &[Class]) -> Self {
        let (model, target) = (Model::flat(400_000_000, 1.0), Samples(target));
        let charter = Charter { model, codec: Codec::FACTORED, target, ..Charter::clone(&CHARTER) };
        let all = Vec::from_iter(classes.iter().flat_map(|class| vec![means(class); class.0]));
        Self { ladder: Ladder::new(&charter, all.len(), None).unwrap(), target, all }
    }

    fn plan(&self, staleness: u8) -> Option<Schedule> {
        Planner { ladder: &self.ladder, target: self.target, staleness, arithmetic: ms(0) }.plan(&self.all)
    }

    fn part(&self, class: &Class) -> Part {
        Part::of(&self.ladder, self.plan(1).unwrap(), Some(means(class)))
    }

    fn format(&self, class: &Class) -> String {
        let part = self.part(class);
        part.format.filter(|_| !part.sits_out).map_or("none".into(), |format| format.to_string())
    }
}

#[test]
fn the_longer_compute_makes_an_epoch_the_finer_the_formats_of_slow_links() {
    let formats = |target| HOMES.map(|class| Swarm::new(target, &HOMES).format(&class));
    assert_eq!(formats(1100), ["2bit+", "1of32+", "none"]);
    assert_eq!(formats(4500), ["1bit+", "1of4+", "1of64+"]);
    assert_eq!(formats(100_000), ["1bit+"; 3]);
}

#[test]
fn a_link_that_carries_no_format_within_the_window_computes_one_batch() {
    let part = Swarm::new(1100, &HOMES).part(&HOMES[2]);
    assert_eq!((part.sits_out, part.samples), (true, Some(Samples(1))));
}

#[test]
fn an_epoch_waits_for_slow_links_only_if_they_have_the_compute() {
    let epoch_s = |classes: &[Class]| Swarm::new(3000, classes).plan(1).unwrap().epoch.get().as_secs();
    assert!(epoch_s(&[(10, 300, 100.0), (10, 10, 1.0)]) < 8);
    assert!(epoch_s(&[(10, 300, 1.0), (10, 10, 100.0)]) > 12);
}

#[test]
fn bytes_follow_the_samples_at_both_ends() {
    let classes = [(2, 1000, 100.0), (30, 1000, 10.0), (2, 1000, 2.0), (2, 1000, 0.1)];
    let swarm = Swarm::new(50_000, &classes);
    assert_eq!(classes.map(|class| swarm.format(&class)), ["2bit+", "1bit+", "1of32+", "1of64+"]);
}

#[test]
fn spare_compute_is_left_unused_on_the_coarser_links_first() {
    let classes = [(1, 300, 3.0), (99, 35, 3.0)];
    let swarm = Swarm::new(700, &classes);
    let [fine, coarse] = classes.map(|class| swarm.part(&class).samples.unwrap().0);
    assert!(fine > coarse && fine <= 2 * coarse && (700..=900).contains(&(fine + 99 * coarse)), "{fine}, {coarse}");
    assert_eq!(Swarm::new(100_000, &classes).plan(1).unwrap().turn, None);
}

#[test]
fn where_trainers_idle_during_their_uploads_the_window_is_shorter() {
    let [fresh, stale] = [0, 1].map(|staleness| Swarm::new(9000, &HOMES).plan(staleness).unwrap());
    assert!(fresh.window < stale.window && fresh.epoch > stale.epoch, "{fresh:?}, {stale:?}");
}

#[test]
fn a_peer_that_passes_the_update_on_has_less_time_for_its_own_upload() {
    let swarm = Swarm::new(4500, &HOMES);
    let format = |serving: Duration| {
        let means = Means { serving: serving.into(), ..means(&HOMES[1]) };
        Part::of(&swarm.ladder, swarm.plan(1).unwrap(), Some(means)).format.unwrap().to_string()
    };
    assert_eq!([0, 2000].map(ms).map(format), ["1of4+", "1of8+"]);
}

#[test]
fn an_unmeasured_link_sends_the_coarsest_format_and_no_compute_gives_no_plan() {
    let swarm = Swarm::new(4500, &HOMES);
    let parts =
        [Part::of(&swarm.ladder, swarm.plan(1).unwrap(), None), Part::unplanned(&swarm.ladder, ms(60_000), None, None)];
    assert_eq!(
        parts.map(|part| (part.format.unwrap().to_string(), part.sits_out)),
        [(); 2].map(|()| ("1of64+".into(), false))
    );
    assert_eq!(Swarm::new(4500, &[(3, 35, 0.0)]).plan(1), None);
}

#[test]
fn a_large_swarm_is_planned_like_a_small_one_of_its_kind() {
    let large = Swarm::new(45_000 * 3, &HOMES.map(|(count, up_mbit, rate)| (30 * count, up_mbit, rate)));
    let [small, large] = [Swarm::new(4500, &HOMES), large].map(|swarm| swarm.plan(1).unwrap());
    assert_eq!(small.window, large.window);
    assert!(small.epoch.get().abs_diff(large.epoch.get()) < ms(200), "{small:?}, {large:?}");
}

#[test]
fn a_plan_is_outgrown_when_much_of_the_compute_has_come_or_gone() {
    let swarm = Swarm::new(4500, &HOMES);
    let planner = Planner { ladder: &swarm.ladder, target: swarm.target, staleness: 1, arithmetic: ms(0) };
    let has_outgrown = |peers| planner.has_outgrown(swarm.plan(1).unwrap(), &vec![means(&HOMES[0]); peers]);
    assert_eq!([0, 70, 85, 100, 120, 140].map(has_outgrown), [true, true, false, false, false, true]);
}

/// For how many seconds a sum waits that has 1,000 samples after one second, if one more upload is `late`. The planned
/// epoch takes 8 s, and the swarm's compute alone would allow `least_s`.
fn waits_s(wanted: u64, least_s: u64, (late_s, samples, effective_samples): (u64, u64, f64)) -> u64 {
    let [epoch, least_epoch] = [8000, 1000 * least_s].map(|time| ms(time).into());
    let schedule = Schedule { epoch, least_epoch, ..Swarm::new(1100, &HOMES).plan(1).unwrap() };
    let arrivals =
        [(late_s, samples, effective_samples), (1, 1000, 500.0)].map(|(seconds, samples, effective_samples)| Arrival {
            within: ms(1000 * seconds),
            samples: Samples(samples),
            effective_samples,
        });
    Patience { free: ms(2000), schedule }.cutoff(arrivals.into(), Samples(wanted)).as_secs()
}

#[test]
fn a_sum_waits_for_a_late_upload_only_if_that_is_free_or_needed_or_worth_the_time() {
    let (home, server) = ((4, 20, 3.0), (4, 300, 270.0));
    assert_eq!(waits_s(1000, 4, home), 1);
    assert_eq!([waits_s(1000, 4, (2, 20, 3.0)), waits_s(1010, 4, home), waits_s(1000, 4, server)], [2, 4, 4]);
    assert_eq!(waits_s(1000, 8, home), 4, "a swarm that is short of compute wastes none");
}

proptest! {
    #[test]
    fn those_who_take_part_can_make_up_the_target(
        classes in vec((1..20usize, 1..2000u32, 0.01..1000.0f32), 1..5),
        target in 1..5000u64,
    ) {
        let swarm = Swarm::new(target, &classes);
        let schedule = swarm.plan(1).unwrap();
        let samples = |means: &Means| {
            let (part, most) = (Part::of(&swarm.ladder, schedule, Some(*means)), means.rate * schedule.epoch.get().as_secs_f32());
            if part.sits_out { 0.0 } else { part.samples.map_or(most, |samples| most.min(samples.0 as f32)) }
        };
        prop_assert!(swarm.all.iter().map(samples).sum::<f32>() >= target as f32, "{schedule:?}");
    }

    #[test]
    fn no_claim_of_a_member_upsets_the_planner(speed in 1..=u32::MAX, rate in 0.0..=f32::MAX, times in any::<[u32; 5]>()) {
        let mut swarm = Swarm::new(4500, &HOMES);
        let [delay, serving, lag, tail, encoding] = times.map(|time| ms(time.into()).into());
        swarm.all.push(Means { speed: BytesPerSecond(speed), delay, serving, rate, lag, tail: Some(tail), encoding, is_capped: false });
        prop_assert!(swarm.plan(1).is_some());
    }
}
