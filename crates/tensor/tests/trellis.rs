//! The trellis formats.

mod gradients;

use gradients::{Gradient, error};
use proptest::prelude::*;
use swarmstep_tensor::{Coded, Format, Size, sum};

const TYPICAL: Format = Format::Trellis(Size::B95);
const SOME: [Format; 3] = [Format::Trellis(Size::B320), TYPICAL, Format::Trellis(Size::B25)];

fn formats() -> impl Iterator<Item = Format> {
    Format::ALL.into_iter().filter(|format| matches!(format, Format::Trellis(_)))
}

/// One matrix without strong directions, whose values are multiplied by what `size` gives for their row and column.
fn sized(height: usize, width: usize, size: impl Fn(usize, usize) -> f32) -> Gradient {
    let mut gradient = Gradient::default().with(height, width, 1000.0);
    (0..).zip(&mut gradient.values).for_each(|(at, value)| *value *= size(at / width, at % width) / 1000.0);
    gradient
}

fn noise(gradient: &Gradient, format: Format) -> f64 {
    error(gradient.encode(format, 1).decode().values(), &gradient.values)
}

/// It has strong directions, uneven rows and columns, both kinds of zeros, and a vector.
fn uneven() -> Gradient {
    let mut gradient = Gradient::default().with(150, 330, 0.2).with(1, 700, 1.0);
    for (at, value) in gradient.values.iter_mut().enumerate() {
        let (row, column) = (at / 330, at % 330);
        let size = [1.0, 0.3, 0.0, 1e-3, 1.0][row % 5] * if column % 16 == 0 { 10.0 } else { 1.0 };
        *value *= if at % 1009 == 0 { 0.0 } else { size };
    }
    gradient
}

#[test]
fn white_values_get_no_more_noise_than_is_reckoned_and_near_the_least_that_their_bytes_allow() {
    let gradient = sized(256, 1024, |_, _| 1.0);
    for format in formats() {
        let (Format::Trellis(size), found) = (format, noise(&gradient, format)) else { unreachable!() };
        // Shannon's bound for a code without bias, if it loses a twentieth of a bit to scales and a seventh of the rest.
        let near_bound = 1.0 / (4f64.powf((size.bits() - 0.05) * 6.0 / 7.0) - 1.0);
        assert!(found < format.added_variance().into() && found < 1.1 * near_bound, "{format}: {found}, {near_bound}");
        assert_eq!(gradient.encode(format, 1).gain_bytes(), 0, "{format}");
    }
}

#[test]
fn each_kind_of_unevenness_takes_noise_away() {
    let even = noise(&sized(256, 1024, |_, _| 1.0), TYPICAL);
    let cases = [
        ("strong directions", Gradient::default().with(256, 1024, 0.1), 0.05),
        ("strong columns", sized(256, 1024, |_, column| if column % 16 == 0 { 10.0 } else { 1.0 }), 0.4),
        ("strong rows", sized(256, 1024, |row, _| if row % 8 == 0 { 10.0 } else { 1.0 }), 0.3),
        ("unused rows", sized(256, 1024, |row, _| f32::from(row % 4 == 0)), 0.05),
        ("unused narrow rows", sized(4096, 64, |row, _| f32::from(row % 4 == 0)), 0.1),
    ];
    for (name, gradient, most) in cases {
        let found = noise(&gradient, TYPICAL);
        assert!(found < most * even, "{name}: {found} against {even}");
    }
}

#[test]
fn a_weak_tensor_loses_no_bytes_to_a_strong_one_of_its_width() {
    let mut gradient = sized(256, 512, |row, _| if row < 128 { 1.0 } else { 1e-3 });
    gradient.row_starts.insert(128, 128 * 512);
    let decoded = gradient.encode(TYPICAL, 1).decode();
    let weak = error(&decoded.values()[128 * 512..], &gradient.values[128 * 512..]);
    assert!(weak < TYPICAL.added_variance().into(), "{weak}");
}

#[test]
fn errors_cancel_over_seeds_in_every_row() {
    const TRIALS: u64 = 600;
    let gradient = uneven();
    for format in SOME {
        let parts = Vec::from_iter((0..TRIALS).map(|seed| gradient.encode(format, seed).decode()));
        let mean = sum(&parts, Some(TRIALS as f32));
        for (row, exact) in gradient.values.chunks(330).enumerate().filter(|(row, _)| row % 5 != 2) {
            let own = |values: &[f32]| error(&values[row * 330..], exact);
            let unbiased = parts.iter().map(|part| own(part.values())).sum::<f64>() / (TRIALS * TRIALS) as f64;
            assert!(own(mean.values()) < 1.8 * unbiased, "{format}, row {row}: {}, {unbiased}", own(mean.values()));
        }
        // A code that shrank its values by a thousandth would pass the test above.
        let along =
            |values: &[f32]| -> f64 { values.iter().zip(&gradient.values).map(|(a, b)| f64::from(a * b)).sum() };
        let ratio = along(mean.values()) / along(&gradient.values);
        assert!((ratio - 1.0).abs() < 3e-4, "{format}: {ratio}");
    }
}

#[test]
fn blocks_that_are_far_from_gaussian_have_no_bias_either() {
    const TRIALS: u64 = 20_000;
    // Each fills two blocks. The first one's floor is below what a block's integers can tell from zero.
    let kinds: [fn(usize) -> f32; 3] = [
        |at| [3.0, 3.0, 1.0, 1.0].get(at % 256).copied().unwrap_or(1e-3),
        |at| if at % 256 < 2 { 1.0 } else { 0.01 },
        |_| 1.0,
    ];
    for (case, kind) in kinds.into_iter().enumerate() {
        let gradient = Gradient { values: (0..512).map(kind).collect(), row_starts: vec![0] };
        let parts = Vec::from_iter((0..TRIALS).map(|seed| gradient.encode(SOME[0], seed).decode()));
        let unbiased =
            parts.iter().map(|part| error(part.values(), &gradient.values)).sum::<f64>() / TRIALS.pow(2) as f64;
        let found = error(sum(&parts, Some(TRIALS as f32)).values(), &gradient.values);
        assert!(found < 1.5 * unbiased, "case {case}: {found} against {unbiased}");
    }
}

#[test]
fn a_sum_says_how_much_noise_it_has() {
    let gradient = Gradient::default().with(256, 512, 0.5);
    let energy: f64 = gradient.values.iter().map(|value| f64::from(value * value)).sum();
    for format in formats() {
        let parts = [1, 2].map(|seed| gradient.encode(format, seed));
        let total = Coded::sum_noting_noise(SOME[0], &parts, &gradient.row_starts);
        let found = 4.0 * energy * error(sum(&[total.decode()], Some(2.0)).values(), &gradient.values);
        assert!((total.noted_noise() / found - 1.0).abs() < 0.05, "{format}: {} for {found}", total.noted_noise());
    }
}

#[test]
fn the_noise_and_the_peak_keep_their_proportions_for_hard_matrices_of_any_magnitude() {
    let plain = sized(128, 1024, |_, _| 1.0);
    let kinds: [fn(usize, f32) -> f32; 7] = [
        |_, value| value.signum(),
        |_, _| 1.0,
        |at, _| f32::from(at % 1025 == 0),
        |at, value| if at % 1024 == 5 { 1.0 } else { value * 1e-4 },
        |at, value| if at % 1024 == 5 && at > 1024 || at < 1024 { value.signum() } else { value * 1e-4 },
        |at, value| if at < 1024 { value } else { value * 1e-7 },
        |at, _| if ((at / 1024) & at & 7).count_ones().is_multiple_of(2) { 1.0 } else { -1.0 },
    ];
    for (case, kind) in kinds.into_iter().enumerate() {
        for (size, format) in [1e-30, 1e-13, 1.0, 1e13, 1e30].into_iter().flat_map(|size| SOME.map(|it| (size, it))) {
            let values = plain.values.iter().enumerate().map(|(at, &value)| size * kind(at, value)).collect();
            let gradient = Gradient { values, row_starts: plain.row_starts.clone() };
            let (coded, name) = (gradient.encode(format, 1), format!("{format}, case {case} at {size}"));
            assert!(coded.decode().peak() <= coded.peak(), "{name}");
            assert!(coded.peak() <= 0.5 * format.peak_slack() * size, "{name}: {}", coded.peak() / size);
            assert!(noise(&gradient, format) < 1.2 * f64::from(format.added_variance()), "{name}");
        }
    }
}

proptest! {
    #[test]
    fn any_rows_and_tensors_are_taken_back(
        widths in prop::collection::vec((prop_oneof![0..6u32, 0..700u32], 1..20usize), 1..60),
        zeros in 1..300usize,
        format in prop::sample::select(SOME.to_vec()),
    ) {
        let mut gradient = Gradient::default();
        for width in widths.into_iter().flat_map(|(width, height)| vec![width; height]) {
            gradient.row_starts.push(gradient.values.len() as u32);
            let places = gradient.values.len()..gradient.values.len() + width as usize;
            gradient.values.extend(places.map(|at| (at * at % 97 + 1) as f32 * f32::from(at % zeros != 1)));
        }
        let coded = Coded::from_bytes(format, gradient.values.len(), &gradient.encode(format, 1).bytes()).unwrap();
        prop_assert!(coded.decode().peak() <= coded.peak() && coded.peak() <= 97.0 * format.peak_slack());
        prop_assert!(coded.decode().values().iter().zip(&gradient.values).all(|(&it, &exact)| exact != 0.0 || it == 0.0));
    }

    #[test]
    fn any_bytes_decode_within_their_peak(
        damage in prop::collection::vec((prop_oneof![0..20usize, 0..800usize, 0..30_000usize], any::<u8>()), 1..6),
        extra in prop::collection::vec(any::<u8>(), 0..20),
        format in prop::sample::select(SOME.to_vec()),
    ) {
        let gradient = uneven();
        let mut bytes = [&gradient.encode(format, 1).bytes(), &extra[..]].concat();
        for (at, byte) in damage {
            let len = bytes.len();
            bytes[at % len] = byte;
        }
        let coded = Coded::from_bytes(format, gradient.values.len(), &bytes).unwrap();
        prop_assert!(coded.decode().peak() <= coded.peak());
        let total = Coded::sum_noting_noise(SOME[0], &[coded.clone(), coded.clone()], &gradient.row_starts);
        prop_assert!(total.decode().peak() <= total.peak() && (coded.peak() > 1e33 || total.peak().is_finite()));
    }
}

#[test]
fn bytes_that_describe_nothing_stand_for_values_that_are_not_finite() {
    for byte in [0, 1, 0xff] {
        let coded = Coded::from_bytes(TYPICAL, 1000, &vec![byte; TYPICAL.bytes(1000)]).unwrap();
        assert_eq!((coded.peak(), coded.decode().peak()), (f32::INFINITY, f32::INFINITY));
    }
}
