//! The formats below one bit, and the step's code.

use proptest::prelude::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swarmstep_tensor::{Chunk, Codec, Coded, Format, Stage, sum};

fn small_formats() -> Vec<Format> {
    Format::ALL.into_iter().filter(|format| matches!(format, Format::OneOf(_))).collect()
}

fn gaussian(seed: u64, len: usize) -> Chunk {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut value =
        |_| (-2.0 * (1.0 - rng.random::<f64>()).ln()).sqrt() * (std::f64::consts::TAU * rng.random::<f64>()).cos();
    Chunk::from_values((0..len).map(|at| value(at) as f32).collect())
}

fn energy(values: &[f32]) -> f64 {
    values.iter().map(|&value| f64::from(value).powi(2)).sum()
}

fn minus(left: &Chunk, right: &Chunk) -> Chunk {
    Chunk::from_values(left.values().iter().zip(right.values()).map(|(left, right)| left - right).collect())
}

/// Squared, and relative to `exact`.
fn error(found: &Chunk, exact: &Chunk) -> f64 {
    energy(minus(found, exact).values()) / energy(exact.values())
}

#[test]
fn uploads_of_400m_values_go_from_53_mb_down_to_9() {
    let sizes = Codec::FITTED.uploads().map(|format| format.bytes(400_000_000) / 100_000);
    assert_eq!(Vec::from_iter(sizes), [531, 406, 281, 187, 125, 85]);
    assert_eq!("fitted-1of32".parse::<Codec>().unwrap().uploads().count(), 2);
    assert_eq!(Vec::from_iter(Codec::Int8.uploads()), [Format::Int8]);
}

#[test]
fn each_upload_adds_the_variance_that_the_table_says_and_the_nearest_code_less() {
    let chunk = gaussian(0, 200_000);
    for format in "fitted-2bit".parse::<Codec>().unwrap().uploads() {
        let variance = f64::from(format.added_variance());
        let unbiased = error(&Coded::encode(format, &chunk, &[], 1).decode(), &chunk) / variance;
        let nearest = error(&Coded::nearest(format, &chunk, &[], 1).decode(), &chunk) / (variance / (1.0 + variance));
        assert!([unbiased, nearest].iter().all(|it| (0.97..1.03).contains(it)), "{format}: {unbiased}, {nearest}");
    }
}

#[test]
fn errors_cancel_over_seeds_whatever_the_values() {
    const TRIALS: u64 = 3000;
    let block = |value: fn(usize) -> f32| Chunk::from_values((0..256).map(value).collect());
    let blocks = [
        gaussian(0, 256),
        Chunk::from_values(gaussian(1, 256).values().iter().map(|value| value.powi(5)).collect()),
        block(|_| 0.3),
        block(|at| if at == 9 { 0.3 } else { 1e-30 }),
        block(|at| [0.3, 0.1].get(at).copied().unwrap_or(1e-30)),
    ];
    for format in small_formats() {
        for (case, chunk) in blocks.iter().enumerate() {
            let parts = Vec::from_iter((0..TRIALS).map(|seed| Coded::encode(format, chunk, &[], seed)));
            assert!(parts.iter().all(|part| part.peak() <= 0.8 * format.peak_slack() * chunk.peak()));
            let found = error(&Coded::total(&parts, Some(TRIALS as f32)), chunk) * TRIALS as f64;
            assert!(found < 1.4 * f64::from(format.added_variance()), "{format}, case {case}: {found}");
        }
    }
}

#[test]
fn what_the_steps_code_leaves_unsent_stays_bounded() {
    let (format, step) = (Codec::FITTED.format(Stage::Update), gaussian(0, 2048));
    let mut unsent = Chunk::from_values(vec![0.0; step.len()]);
    for seed in 0..300 {
        let owed = sum(&[unsent, step.clone()], None);
        unsent = minus(&owed, &Coded::nearest(format, &owed, &[], seed).decode());
    }
    // In theory it settles at 4.2 steps.
    assert!(energy(unsent.values()) < 25.0 * energy(step.values()));
}

#[test]
fn the_bound_on_a_dense_chunks_root_mean_square_is_tight() {
    for format in small_formats() {
        let coded = Coded::nearest(format, &gaussian(0, 2560), &[], 0);
        let ratio = f64::from(coded.rms_bound()) / (energy(coded.decode().values()) / 2560.0).sqrt();
        assert!((1.0..1.002).contains(&ratio), "{format}: {ratio}");
    }
}

fn any_bytes() -> impl Strategy<Value = Coded> {
    (prop::sample::select(small_formats()), 0..900usize).prop_flat_map(|(format, len)| {
        prop::collection::vec(any::<u8>(), format.bytes(len))
            .prop_map(move |bytes| Coded::from_bytes(format, len, &bytes).unwrap())
    })
}

proptest! {
    #[test]
    fn any_bytes_decode_within_both_bounds(coded in any_bytes()) {
        let decoded = coded.decode();
        prop_assert!(decoded.peak() <= coded.peak());
        if (1e-30..f32::INFINITY).contains(&coded.peak()) {
            prop_assert!(decoded.values().chunks(256).all(|block| energy(block).sqrt() <= coded.peak().into()));
            prop_assert!(energy(decoded.values()) <= f64::from(coded.rms_bound()).powi(2) * decoded.len() as f64);
        }
    }
}
