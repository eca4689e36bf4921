//! Draws a swarm that physics allows to keep the promises: mostly a small one, with mixed links and speeds.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use swarmstep_protocol::PeerKey;
use swarmstep_tensor::{Format, LocalSteps, Shard, Stage};

use super::{Feature, rounded, spread, stream, weighted};
use crate::scenario::{Class, Codec, PaddingOptimizer, Run, Scenario};
use crate::standin::{self, StandIn};

/// A fault may leave one dialable peer to serve everybody. Its uplink can give each a state in this long.
const SERVE_ALL_S: f64 = 15.0;
/// The same where uplinks are short. It leaves half of the minute that promise 4 allows.
const SERVE_ALL_SHORT_S: f64 = 30.0;
/// Where updates are small, epochs are no shorter than this, since each costs the simulator as much as a long one.
const EPOCH_S_MIN: f64 = 2.0;
/// Matrices of this width are much work for their size.
const WIDE: u64 = 1024;
pub const MOST_PEERS: usize = 200;
/// With so many peers online, and so many of them dialable, a roster has two groups or more.
pub const SEVERAL_GROUPS: (usize, usize) = (48, 6);

/// A scenario with no events, and no duration yet. Its first class can be dialled.
pub fn draw(seed: u64, features: &BTreeSet<Feature>) -> Scenario {
    let (has, rng) = (|feature| features.contains(&feature), &mut stream(seed, "swarm"));
    let rng_of = |feature: Feature| has(feature).then(|| feature.stream(seed));
    let sizes = match (has(Feature::SeveralGroups), has(Feature::ShortUplinks)) {
        (true, _) => weighted(rng, &[(16, 50..65), (3, 65..101), (1, 101..MOST_PEERS + 1)]),
        _ if has(Feature::UndialableKeepers) => 4..17,
        (false, true) => weighted(rng, &[(25, 4..7), (45, 7..17), (30, 17..48)]),
        (false, false) => weighted(rng, &[(4, 1..2), (10, 2..3), (30, 3..6), (40, 6..17), (16, 17..48)]),
    };
    let size = rng.random_range(sizes);
    let (least_online, least_dialable) = if has(Feature::SeveralGroups) { SEVERAL_GROUPS } else { (1, 1) };
    let mut scenario = loop {
        let mut scenario = of_size(seed, rng, size);
        if let Some(rng) = &mut rng_of(Feature::ShortUplinks) {
            shorten_uplinks(&mut scenario, rng, least_dialable);
        }
        if let Some(rng) = &mut rng_of(Feature::UndialableKeepers) {
            outgrow_the_dialable(&mut scenario, rng);
        }
        if online(&scenario, |_| true) >= least_online && online(&scenario, |class| class.reachable) >= least_dialable {
            break scenario;
        }
    };
    (scenario.overtaking, scenario.run.steward) = (has(Feature::Overtaking), has(Feature::Steward));
    if let Some(rng) = &mut rng_of(Feature::Punching) {
        for class in scenario.classes.iter_mut().filter(|class| !class.reachable) {
            class.punch_share = weighted(rng, &[(12, 1.0), (3, 0.95), (2, 0.7), (1, 0.0)]);
        }
    }
    if has(Feature::Muon) && !has(Feature::UndialableKeepers) {
        step_at_owners(&mut scenario.run, &mut Feature::Muon.stream(seed));
    }
    if let Some(rng) = &mut rng_of(Feature::Codec) {
        let (other, is_fitted) = (lossy_codec(rng), rng.random_ratio(3, 4));
        scenario.run.codec = if has(Feature::Muon) && is_fitted { Codec::FITTED } else { other };
    }
    if [Feature::Trellis, Feature::Muon, Feature::Codec].into_iter().all(has) || has(Feature::UndialableKeepers) {
        scenario.run.codec = trellis_codec(&mut Feature::Trellis.stream(seed));
    }
    if let Some(rng) = &mut rng_of(Feature::LocalSteps) {
        take_local_steps(&mut scenario, rng);
    }
    if has(Feature::ShortUplinks) {
        let epoch_s = spreading_s(&scenario) / spread(&mut stream(seed, "haste"), 1.1..3.0);
        scenario.run.target_samples = (samples_per_s(&scenario) * epoch_s.max(EPOCH_S_MIN)).ceil() as u64;
    }
    scenario.run.target_samples = scenario.run.target_samples.max(fewest_samples(&scenario.run));
    scenario
}

fn of_size(seed: u64, rng: &mut ChaCha8Rng, size: usize) -> Scenario {
    let run = Run {
        target_samples: 1,
        padding_mb: if rng.random_bool(0.1) { 0.0 } else { spread(rng, 0.1..if size > 48 { 0.8 } else { 2.5 }) },
        padding_optimizer: weighted(rng, &[(3, PaddingOptimizer::Sgd), (1, PaddingOptimizer::AdamW)]),
        padding_width: None,
        clip_norm: None,
        local_steps: None,
        checkpoint_every: rng.random_range(1..=6),
        codec: Codec::F32,
        staleness: rng.random_range(0..=1),
        steward: true,
        open: false,
        go_on_alone: false,
    };
    let mut scenario = Scenario {
        seed,
        duration_s: 1.0,
        rendezvous: false,
        overtaking: false,
        run,
        classes: Vec::new(),
        events: Vec::new(),
    };
    let dialable_mbit_min = (size as f64 * state_mbit(&scenario) / SERVE_ALL_S).ceil();

    let (mut left, kinds) = (size, rng.random_range(1..=4));
    for kind in 0..kinds {
        let count = if kind + 1 == kinds { left } else { rng.random_range(1..=left) };
        scenario.classes.push(class(rng, kind, count, dialable_mbit_min));
        left -= count;
        if left == 0 {
            break;
        }
    }
    scenario.run.target_samples = (samples_per_s(&scenario) * spread(rng, 3.0..20.0)).ceil() as u64;
    scenario
}

/// Leaves only so many peers dialable, in a class of their own.
fn leave_dialable(scenario: &mut Scenario, dialable: usize) {
    let first = scenario.classes[0].clone();
    for class in &mut scenario.classes {
        (class.name, class.reachable) = (format!("{}-nat", class.name.replace("-nat", "")), false);
    }
    for _ in 0..dialable {
        scenario.classes.iter_mut().max_by_key(|class| class.count).expect("there is a class").count -= 1;
    }
    scenario.classes.retain(|class| class.count > 0);
    scenario.classes.insert(0, Class { name: "server".into(), count: dialable, spare: 0, ..first });
}

/// Leaves only a few peers dialable, on thin uplinks.
fn shorten_uplinks(scenario: &mut Scenario, rng: &mut ChaCha8Rng, least_dialable: usize) {
    let size = scenario.enrol().len();
    leave_dialable(scenario, rng.random_range(least_dialable..=least_dialable.max(size / 5)));

    // The state is as large as one of those uplinks can give to everybody in time, and the update is nearly all of it.
    let serve_all_s = spread(rng, SERVE_ALL_SHORT_S / 2.0..SERVE_ALL_SHORT_S);
    scenario.run.padding_optimizer = PaddingOptimizer::Sgd;
    scenario.run.padding_mb = rounded(spread(rng, 4.0..12.0) * serve_all_s / 8.0 / size as f64);
    scenario.classes[0].up_mbit = Some((size as f64 * state_mbit(scenario) / serve_all_s).ceil());
}

/// Leaves only a few peers dialable, and gives the model wide matrices: a second of Muon for each, and for a few more.
fn outgrow_the_dialable(scenario: &mut Scenario, rng: &mut ChaCha8Rng) {
    let size = scenario.enrol().len();
    let dialable = rng.random_range(1..=online(scenario, |_| true).div_ceil(4));
    leave_dialable(scenario, dialable);
    step_at_owners(&mut scenario.run, rng);
    scenario.run.padding_width = Some(WIDE);
    let work = Duration::from_secs(dialable as u64 + rng.random_range(1..=3));
    while Duration::from_nanos(StandIn::of(scenario).model().shards().iter().map(Shard::cost).sum()) < work {
        scenario.run.padding_mb = rounded(scenario.run.padding_mb + 1.0);
    }
    // After a partition any peer may have the only copy of the state, and must get it to a dialable one in time.
    let one_copy_mbit = state_mbit(scenario) / SERVE_ALL_S;
    for Class { up_mbit, down_mbit, reachable, .. } in &mut scenario.classes {
        let mbit_min = (if *reachable { size as f64 } else { 1.0 } * one_copy_mbit).ceil();
        [up_mbit, down_mbit].into_iter().flatten().for_each(|mbit| *mbit = mbit.max(mbit_min));
    }
}

/// How long all dialable uplinks together need to give one update to each peer that cannot be dialled.
pub fn spreading_s(scenario: &Scenario) -> f64 {
    let servers = scenario.classes.iter().filter(|class| class.reachable);
    let up_mbit: f64 = servers.map(|class| class.count as f64 * class.up_mbit.unwrap_or(f64::INFINITY)).sum();
    let update_bytes = StandIn::of(scenario).charter(&scenario.run, &[], PeerKey([0; 32])).bytes(Stage::Update);
    online(scenario, |class| !class.reachable) as f64 * update_bytes as f64 * 8.0 / 1e6 / up_mbit
}

/// How many peers of some kind are online at the start.
pub fn online(scenario: &Scenario, kind: fn(&Class) -> bool) -> usize {
    scenario.classes.iter().filter(|class| kind(class)).map(|class| class.count).sum()
}

pub fn lossy_codec(rng: &mut ChaCha8Rng) -> Codec {
    let weight = |codec| match codec {
        Codec::F32 | Codec::Fitted { .. } => 0,
        Codec::Rot { .. } => 1,
        _ => 4,
    };
    weighted(rng, &Codec::all().map(|codec| (weight(codec), codec)).collect::<Vec<_>>())
}

/// Mostly `trellis` itself.
pub fn trellis_codec(rng: &mut ChaCha8Rng) -> Codec {
    let others = Vec::from_iter(Codec::all().filter(|codec| is_trellis(*codec)));
    if rng.random_ratio(3, 4) { Codec::TRELLIS } else { *others.choose(rng).expect("there are some") }
}

pub fn is_trellis(codec: Codec) -> bool {
    matches!(codec.format(Stage::Contribution), Format::Trellis(_))
}

/// Gives a run local steps, and what they need.
fn take_local_steps(scenario: &mut Scenario, rng: &mut ChaCha8Rng) {
    let run = &mut scenario.run;
    (run.local_steps, run.staleness) = (Some(weighted(rng, &[(2, 2), (2, 8), (1, 32)])), 0);
    if run.padding_optimizer != PaddingOptimizer::Muon {
        run.padding_optimizer = PaddingOptimizer::AdamW;
    }
    if !LocalSteps::bears(run.codec) || rng.random() {
        run.codec = swarmstep_organiser::codec_for(&standin::model_of(run));
    }
}

/// The least target that a run may have.
pub fn fewest_samples(run: &Run) -> u64 {
    run.local_steps.map_or(1, |steps| LocalSteps::of(steps).fewest_samples())
}

/// Gives a run Muon. A third of such runs clip.
fn step_at_owners(run: &mut Run, rng: &mut ChaCha8Rng) {
    run.padding_optimizer = PaddingOptimizer::Muon;
    run.padding_width = weighted(rng, &[(1, None), (1, Some(50)), (2, Some(128))]);
    run.clip_norm = rng.random_ratio(1, 3).then_some(1.0);
}

fn state_mbit(scenario: &Scenario) -> f64 {
    StandIn::of(scenario).model().state_values() as f64 * 32.0 / 1e6
}

/// What those who are online at the start compute.
pub fn samples_per_s(scenario: &Scenario) -> f64 {
    scenario.classes.iter().map(|class| class.count as f64 * class.samples_per_s).sum()
}

fn class(rng: &mut ChaCha8Rng, kind: usize, size: usize, dialable_mbit_min: f64) -> Class {
    let (link, up_mbit, down_mbit, latency_ms) = weighted(
        rng,
        &[
            (3, ("fibre", 300.0, 500.0, 10.0)),
            (4, ("cable", 35.0, 300.0, 25.0)),
            (2, ("dsl", 10.0, 60.0, 60.0)),
            (1, ("far", 20.0, 100.0, 120.0)),
            (1, ("lan", 1000.0, 1000.0, 0.0)),
        ],
    );
    let reachable = kind == 0 || rng.random_bool(0.35);
    let mbit_min = if reachable { dialable_mbit_min } else { 0.0 };
    let name = format!("{link}{}{kind}", if reachable { "" } else { "-nat" });
    let spare = if rng.random_bool(0.3) { rng.random_range(0..=size / 2) } else { 0 };
    let samples_per_s = if kind > 0 && rng.random_bool(0.2) { 0.5 } else { spread(rng, 2.0..8.0) };
    Class {
        spare,
        speed_spread: weighted(rng, &[(1, 0.0), (3, 0.3)]),
        batch: weighted(rng, &[(1, 1), (4, 4), (1, 8)]),
        up_mbit: Some(f64::max(up_mbit, mbit_min)),
        down_mbit: Some(f64::max(down_mbit, mbit_min)),
        latency_ms,
        reachable,
        ..Class::new(&name, size - spare, samples_per_s)
    }
}
