//! Prints what each codec costs on one core, and the error that each stage adds to Gaussian values.
//!
//! `cargo run --release -p swarmstep-tensor --example codec_costs [CODEC...]`
//!
//! `WIDTH` in the environment is the length of a row. `ROWS` and `VALUES` are the shares of each that are not zero.

use std::error::Error;
use std::hint::black_box;
use std::time::Instant;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmstep_tensor::{Chunk, Codec, Coded, Stage, sum};

/// As in a model of 400M parameters.
const CHUNK_LEN: usize = 256 << 10;
const PARTS: usize = 64;
const REPEATS: usize = 15;

fn main() -> Result<(), Box<dyn Error>> {
    let mut names: Vec<String> = std::env::args().skip(1).collect();
    if names.is_empty() {
        names = ["f32", "bf16", "int8", "rot4-4", "rot3-3", "rot2-2", "rot1-1", "fitted", "lean", "lean-1of8"]
            .map(String::from)
            .into();
    }
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let setting = |name, usual| std::env::var(name).map_or(Ok(usual), |text| text.parse::<f64>());
    let (width, rows, values) = (setting("WIDTH", 576.0)? as usize, setting("ROWS", 1.0)?, setting("VALUES", 1.0)?);
    let mut chunk = || {
        let mut chunk = vec![0.0; CHUNK_LEN];
        for row in chunk.chunks_mut(width) {
            let share = if rng.random_bool(rows) { values } else { 0.0 };
            for value in row {
                if rng.random_bool(share) {
                    *value = (0..12).map(|_| rng.random::<f64>() - 0.5).sum::<f64>() as f32;
                }
            }
        }
        Chunk::from_values(chunk)
    };
    let chunks: Vec<_> = (0..PARTS).map(|_| chunk()).collect();
    let starts: Vec<u32> = (0..CHUNK_LEN as u32).step_by(width).collect();
    println!("Times are medians in ns a value. Sums have {PARTS} parts, and their times are for each part.\n");
    println!("| codec | stage | bits a value | encode or sum | decode | hash and peak | relative squared error |");
    println!("| --- | --- | --- | --- | --- | --- | --- |");
    for name in names {
        measure(name.parse()?, &chunks, &starts);
    }
    Ok(())
}

fn measure(codec: Codec, chunks: &[Chunk], starts: &[u32]) {
    let seed = |peer| if matches!(codec, Codec::Fitted { .. }) { peer } else { 1 };
    let encode = || (0..).zip(chunks).map(|(peer, chunk)| codec.encode(chunk, starts, seed(peer))).collect::<Vec<_>>();
    let contributions = encode();
    print_row(codec, Stage::Contribution, median_ns(encode) / PARTS as f64, &contributions[0], &chunks[0]);
    let group_sums: Vec<_> =
        contributions.chunks(1).map(|part| codec.sum(part, starts, None, Stage::GroupSum)).collect();
    for (parts, divide_by, to) in [(contributions, None, Stage::GroupSum), (group_sums, Some(7.0), Stage::Update)] {
        let exact = sum(&parts.iter().map(Coded::decode).collect::<Vec<_>>(), divide_by);
        let add = || codec.sum(&parts, starts, divide_by, to);
        print_row(codec, to, median_ns(add) / PARTS as f64, &add(), &exact);
    }
}

fn print_row(codec: Codec, stage: Stage, make_ns: f64, coded: &Coded, exact: &Chunk) {
    let bits = 8.0 * coded.bytes().len() as f64 / CHUNK_LEN as f64;
    let decode_ns = median_ns(|| coded.decode());
    let copy = |_| Coded::from_bytes(coded.format(), CHUNK_LEN, &coded.bytes()).expect("its own bytes");
    let mut unchecked: Vec<_> = (0..REPEATS).map(copy).collect();
    let check_ns = median_ns(|| unchecked.pop().map(|coded| (coded.hash(), coded.peak(), coded)));
    let decoded = coded.decode();
    let error: f64 = decoded.values().iter().zip(exact.values()).map(|(a, b)| f64::from(a - b).powi(2)).sum();
    let error = error / exact.values().iter().map(|value| f64::from(*value).powi(2)).sum::<f64>();
    println!("| {codec} | {stage:?} | {bits:.2} | {make_ns:.2} | {decode_ns:.2} | {check_ns:.2} | {error:.2e} |");
}

/// For each value of a chunk.
fn median_ns<T>(mut work: impl FnMut() -> T) -> f64 {
    let mut times = [(); REPEATS].map(|()| {
        let start = Instant::now();
        let _result = black_box(work());
        start.elapsed()
    });
    times.sort();
    times[REPEATS / 2].as_nanos() as f64 / CHUNK_LEN as f64
}
