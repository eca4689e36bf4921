//! Times an owner's step on the shards of a transformer of width 1024, and a replica's part of it.
//!
//! `cargo run --release -p swarmstep-tensor --example shard_costs -- [CODEC]`

use std::hint::black_box;
use std::time::Instant;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmstep_tensor::{Clip, Codec, Model, Muon, Schedule, Shard, Stage, StepOrder};

fn median_ms(mut work: impl FnMut()) -> f64 {
    let mut times = [(); 7].map(|()| {
        let start = Instant::now();
        work();
        start.elapsed()
    });
    times.sort();
    times[3].as_secs_f64() * 1e3
}

fn main() {
    let codec: Codec = std::env::args().nth(1).as_deref().unwrap_or("rot2-4").parse().expect("a codec's name");
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    println!("| tensor | owner, ms | on 4 cores | `Shard::cost` | replica: decode, apply, hash |");
    println!("| --- | --- | --- | --- | --- |");
    for (name, shape) in [("q", [1024, 1024]), ("up", [4096, 1024]), ("down", [1024, 4096]), ("wte", [1024, 1024])] {
        let schedule = Schedule::constant(Muon::DEFAULT_RATE);
        let model = Model::for_owners([(name.into(), shape.into())], schedule).with_chunk_len(256 << 10);
        let mean = model.cut(&Vec::from_iter((0..model.parameters()).map(|_| rng.random_range(-1.0..1.0))));
        let (shards, format) = (model.shards(), codec.format(Stage::Update));
        let (mut states, mut step) = (vec![None; shards.len()], Vec::new());
        let [alone, shared] = [1, 4].map(|threads| {
            median_ms(|| {
                step.clear();
                for (shard, state) in shards.iter().zip(&mut states) {
                    let order = StepOrder { number: 1, clip: Clip::NONE, format, seed: 0, threads, holds_idle: true };
                    let mean = shard.chunks().map(|index| mean[index as usize].clone()).collect();
                    let (chunks, next) = model.step_shard(shard, state.as_ref(), mean, &order).expect("it fits");
                    step.extend(chunks);
                    *state = Some(next);
                }
            })
        });
        let mut weights: Vec<_> = mean.into_iter().map(|chunk| vec![chunk]).collect();
        let replica = median_ms(|| {
            for ((band, weights), step) in model.bands().iter().zip(&mut weights).zip(&step) {
                *weights = model.step_band(band, std::mem::take(weights), &[step.decode()], 1).expect("it fits");
                black_box(weights[0].hash());
            }
        });
        let cost = shards.iter().map(Shard::cost).sum::<u64>() as f64 / 1e6;
        println!("| {name} {shape:?} | {alone:.1} | {shared:.1} | {cost:.1} | {replica:.2} |");
    }
}
