//! Rows that no sample uses stay zero through every codec, and small rows keep only their own noise.

use proptest::prelude::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmstep_tensor::{Chunk, Codec, Coded, Stage, sum};

const LEN: usize = 4700;

/// Gaussian values, each times a factor that depends on its place.
fn gradient(seed: u64, size: impl Fn(usize) -> f32) -> Chunk {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut gaussian = || (0..12).map(|_| rng.random::<f32>()).sum::<f32>() - 6.0;
    Chunk::from_values((0..LEN).map(|at| size(at) * gaussian()).collect())
}

fn starts(width: usize) -> Vec<u32> {
    (0..LEN as u32).step_by(width).collect()
}

/// The decoded mean of four gradients, in two groups.
fn update(codec: Codec, gradients: &[Chunk; 4], starts: &[u32], seed: u64) -> Chunk {
    let parts = gradients.each_ref().map(|chunk| codec.encode(chunk, starts, seed));
    let groups = [&parts[..3], &parts[3..]].map(|parts| codec.sum(parts, starts, None, Stage::GroupSum));
    let update = codec.sum(&groups, starts, Some(4.0), Stage::Update);
    // As it is read from a socket or a disk.
    let read = Coded::from_bytes(update.format(), LEN, &update.bytes()).unwrap();
    assert!(read.decode().peak() <= read.peak());
    read.decode()
}

/// The squared error of the chosen values, relative to their own size.
fn error(found: &[f32], exact: &[f32], is_chosen: impl Fn(usize) -> bool) -> f64 {
    let chosen = || (0..LEN).filter(|&at| is_chosen(at)).map(|at| (f64::from(found[at]), f64::from(exact[at])));
    chosen().map(|(found, exact)| (found - exact).powi(2)).sum::<f64>() / chosen().map(|(_, it)| it * it).sum::<f64>()
}

fn lossy() -> [Codec; 8] {
    ["int8", "rot1-1", "rot2-4", "rot3-3", "rot4-4", "fitted-1of4", "fitted-1of64", "trellis"]
        .map(|name| name.parse().unwrap())
}

#[test]
fn what_is_zero_in_every_contribution_is_zero_in_the_update() {
    let rows = [1, 3, 8, 50, 64, 300, 576]
        .map(|width: usize| Box::new(move |at: usize| !(at / width).is_multiple_of(3)) as Box<dyn Fn(usize) -> bool>);
    let others: [Box<dyn Fn(usize) -> bool>; 4] = [
        Box::new(|at| at % 100 == 7),
        Box::new(|at| at != 1000),
        Box::new(|at| at >= LEN - 5),
        Box::new(|at| (at * 2_654_435_761) >> 9 & 1 == 0),
    ];
    for (case, is_unused) in rows.iter().chain(&others).enumerate() {
        let gradients = [0, 1, 2, 3].map(|peer| gradient(peer, |at| if is_unused(at) { 0.0 } else { 1.0 }));
        for codec in Codec::all() {
            let found = update(codec, &gradients, &[], 1);
            assert!((0..LEN).all(|at| !is_unused(at) || found.values()[at] == 0.0), "{codec}, case {case}");
            assert!(found.peak() > 0.0, "{codec}, case {case}");
        }
    }
}

#[test]
fn a_row_that_one_peer_uses_a_little_is_as_exact_as_if_it_had_no_loud_neighbours() {
    for codec in lossy() {
        let alone = [0, 1, 2, 3].map(|peer| gradient(peer, |_| if peer == 1 { 1.0 } else { 0.0 }));
        let usual = error(update(codec, &alone, &[], 1).values(), sum(&alone, Some(4.0)).values(), |_| true);
        for width in [8, 50, 64, 300, 576] {
            let is_rare = |at: usize| at / width % 2 == 1;
            let size = |peer, at| match is_rare(at) {
                true if peer == 1 => 1e-6,
                true => 0.0,
                false => 1.0,
            };
            let gradients = [0, 1, 2, 3].map(|peer| gradient(peer, |at| size(peer, at)));
            let found = update(codec, &gradients, &starts(width), 1);
            let rare = error(found.values(), sum(&gradients, Some(4.0)).values(), is_rare);
            assert!(rare < 4.0 * usual, "{codec} at width {width}: {rare} against {usual}");
        }
    }
}

#[test]
fn errors_cancel_over_seeds_in_small_rows_and_in_large_ones() {
    const TRIALS: u64 = 400;
    let size = |at: usize| if at % 7 == 3 { 0.0 } else { [1.0, 1e-3, 0.0, 0.1][at / 50 % 4] };
    let gradients = [0, 1, 2, 3].map(|peer| gradient(peer, size));
    let exact = sum(&gradients, Some(4.0));
    for codec in lossy() {
        let updates = Vec::from_iter((0..TRIALS).map(|seed| update(codec, &gradients, &starts(50), seed)));
        let mean = sum(&updates, Some(TRIALS as f32));
        for row in [0, 1, 3] {
            let error = |found: &Chunk| error(found.values(), exact.values(), |at| at / 50 % 4 == row);
            let unbiased = updates.iter().map(error).sum::<f64>() / (TRIALS * TRIALS) as f64;
            assert!(error(&mean) < 1.3 * unbiased, "{codec}, row {row}: {} against {unbiased}", error(&mean));
        }
    }
}

#[test]
fn a_dense_gradient_needs_no_gains_and_scattered_zeros_about_a_bit_a_value() {
    for codec in lossy() {
        for width in [16, 64, 576] {
            assert_eq!(codec.encode(&gradient(0, |_| 1.0), &starts(width), 1).gain_bytes(), 0, "{codec}");
        }
        let scattered = codec.encode(&gradient(0, |at| (at % 2) as f32), &starts(64), 1);
        assert!(scattered.gain_bytes() <= LEN.div_ceil(256) * 35, "{codec}");
    }
}

proptest! {
    #[test]
    fn any_rows_of_any_sizes_encode_to_bytes_that_are_taken_back(
        sizes in prop::collection::vec(prop_oneof![Just(0.0f32), (-44..30i32).prop_map(|it| 10f32.powi(it))], 1..200),
        width in 1..40usize,
        codec in prop::sample::select(lossy().to_vec()),
    ) {
        let chunk = gradient(0, |at| sizes[at / width % sizes.len()]);
        let coded = codec.encode(&chunk, &starts(width), 1);
        let found = Coded::from_bytes(coded.format(), LEN, &coded.bytes()).unwrap().decode();
        prop_assert!(found.values().iter().zip(chunk.values()).all(|(&found, &exact)| exact != 0.0 || found == 0.0));
        prop_assert!(found.peak() <= coded.peak());
        prop_assert!(chunk.peak() < 1e-30 || coded.peak() <= coded.format().peak_slack() * chunk.peak());
    }

    #[test]
    fn any_gains_decode_to_no_more_than_the_peak(
        entries in prop::collection::vec((0..3u8, prop_oneof![0..4u8, 128..132u8], prop::collection::vec(any::<u8>(), 0..45)), 0..4),
        codec in prop::sample::select(lossy().to_vec()),
    ) {
        let plain = codec.encode(&gradient(0, |_| 1.0), &[], 1);
        let gains = entries.into_iter().flat_map(|(block, contents, rest)| [vec![block, 0, contents], rest].concat());
        let bytes = Vec::from_iter(plain.bytes().iter().copied().chain(gains));
        let coded = Coded::from_bytes(plain.format(), LEN, &bytes).unwrap();
        prop_assert!(coded.decode().peak() <= coded.peak());
        prop_assert_eq!(coded.hash() == plain.hash(), coded.gain_bytes() == 0);
    }
}
