//! Prints the core-seconds that each piece of an epoch's arithmetic takes at 400M parameters, from a few chunks of each.
//!
//! `cargo run --release -p swarmstep-tensor --example epoch_costs [encode|sum|mean|muon|step...]`
//!
//! `THREADS` in the environment share each of Muon's matrices, and its figure is then wall time. `CODEC` names another
//! codec than `trellis`. With `WHITE=1` the gradient has no strong directions, as the lab's stand-in has none.

use std::hint::black_box;
use std::sync::LazyLock;
use std::time::Instant;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmstep_tensor::{Chunk, Clip, Codec, Coded, Format, Model, Muon, Schedule, Stage, StepOrder};

const PARAMETERS: f64 = 400e6;
const CHUNK_LEN: usize = 256 << 10;
const WIDTH: u64 = 1024;
static CODEC: LazyLock<Codec> =
    LazyLock::new(|| std::env::var("CODEC").map_or(Codec::TRELLIS, |name| name.parse().expect("a codec")));
/// In a group.
const PARTS: usize = 64;
/// A fibre owner sums about a seventh of its group's chunks.
const OWNERS_SHARE: f64 = 0.14;
/// With 800 online.
const GROUPS: usize = 13;

fn main() {
    let asked: Vec<String> = std::env::args().skip(1).collect();
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let chunks = [(); 16].map(|()| gradient(&mut rng));
    let pieces = [("encode", encode as fn(&[Chunk])), ("sum", sum), ("mean", mean), ("muon", muon), ("step", step)];
    println!("| work | median, s | least, s |\n| --- | --- | --- |");
    for (name, piece) in pieces {
        if asked.is_empty() || asked.iter().any(|it| it == name) {
            piece(&chunks);
        }
    }
}

/// Noise, and directions whose strengths fall as those of a transformer's gradient do.
fn gradient(rng: &mut ChaCha8Rng) -> Chunk {
    let mut uniform = |len: usize| Vec::from_iter((0..len).map(|_| rng.random_range(-1.0..1.0f32)));
    let mut values = uniform(CHUNK_LEN);
    for nth in 1..if std::env::var("WHITE").is_ok() { 0 } else { 32u8 } {
        let (left, right) = (uniform(CHUNK_LEN / WIDTH as usize), uniform(WIDTH as usize));
        for (row, left) in values.chunks_mut(WIDTH as usize).zip(left) {
            row.iter_mut().zip(&right).for_each(|(value, right)| *value += 10.0 / f32::from(nth) * left * right);
        }
    }
    Chunk::from_values(values)
}

/// Times `work` on so many `values`, for a peer that has this `share` of the model's.
fn print<T>(name: &str, values: usize, share: f64, mut work: impl FnMut() -> T) {
    let mut times = [(); 15].map(|()| {
        let start = Instant::now();
        black_box(work());
        start.elapsed().as_secs_f64() * share * PARAMETERS / values as f64
    });
    times.sort_by(f64::total_cmp);
    println!("| {name} | {:.3} | {:.3} |", times[times.len() / 2], times[0]);
}

fn row_starts() -> Vec<u32> {
    (0..CHUNK_LEN as u32).step_by(WIDTH as usize).collect()
}

fn parts(format: Format, chunks: &[Chunk], count: usize) -> Vec<Coded> {
    let part = |(seed, chunk)| Coded::encode_divided(format, chunk, format.discount(), &row_starts(), seed);
    (0..count as u64).zip(chunks.iter().cycle()).map(part).collect()
}

fn model(shape: [u64; 2]) -> Model {
    Model::for_owners([("matrix".into(), shape.into())], Schedule::constant(Muon::DEFAULT_RATE))
        .with_chunk_len(CHUNK_LEN)
}

fn encode(chunks: &[Chunk]) {
    for format in CODEC.uploads().step_by(2) {
        print(&format!("encode {format}"), chunks.len() * CHUNK_LEN, 1.0, || {
            parts(format, chunks, chunks.len()).iter().map(|part| (part.hash(), part.peak())).collect::<Vec<_>>()
        });
    }
}

fn sum(chunks: &[Chunk]) {
    for format in CODEC.uploads() {
        let parts = parts(format, chunks, PARTS);
        print(&format!("an owner's sums of {format}"), CHUNK_LEN, OWNERS_SHARE, || {
            CODEC.sum(&parts, &row_starts(), None, Stage::GroupSum)
        });
    }
}

fn mean(chunks: &[Chunk]) {
    let sums = parts(CODEC.format(Stage::GroupSum), chunks, GROUPS);
    print("all keepers' means", CHUNK_LEN, 1.0, || Coded::total(&sums, Some(7.0)));
}

/// A transformer's layer has these matrices.
fn muon(chunks: &[Chunk]) {
    let threads = std::env::var("THREADS").map_or(1, |text| text.parse().expect("a number"));
    let order = StepOrder {
        number: 1,
        clip: Clip::NONE,
        format: CODEC.format(Stage::Update),
        seed: 0,
        threads,
        holds_idle: true,
    };
    for (shape, share) in
        [([WIDTH, WIDTH], 1.0 / 3.0), ([4 * WIDTH, WIDTH], 1.0 / 3.0), ([WIDTH, 4 * WIDTH], 1.0 / 3.0)]
    {
        let (model, mut state) = (model(shape), None);
        let shard = &model.shards()[0];
        print(&format!("all keepers' Muon, on {shape:?}"), model.parameters() as usize, share, || {
            let mean = chunks[..shard.chunks().len()].to_vec();
            state = Some(model.step_shard(shard, state.as_ref(), mean, &order).expect("it fits").1);
        });
    }
}

fn step(chunks: &[Chunk]) {
    let model = model([64 * WIDTH, WIDTH]);
    let step = |(seed, chunk)| Coded::nearest(CODEC.format(Stage::Update), chunk, &[], seed);
    let steps: Vec<_> = (0..).zip(chunks).map(step).collect();
    let mut weights: Vec<_> = model.bands().into_iter().map(|band| (band, vec![chunks[0].clone()])).collect();
    print("decode, apply and hash", model.parameters() as usize, 1.0, || {
        for ((band, weights), step) in weights.iter_mut().zip(steps.iter().cycle()) {
            *weights = model.step_band(band, std::mem::take(weights), &[step.decode()], 1).expect("it fits");
            black_box(weights[0].hash());
        }
    });
}
