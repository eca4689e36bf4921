//! The factored formats.

mod gradients;

use gradients::{Gradient, error};
use proptest::prelude::*;
use swarmstep_tensor::{Codec, Coded, Format, Stage, sum};

fn formats() -> Vec<Format> {
    Format::ALL.into_iter().filter(|format| matches!(format, Format::Factored(_))).collect()
}

#[test]
fn strong_directions_add_no_noise_wherever_their_matrix_lies() {
    let end_of_a_row = Gradient { values: vec![0.01; 77], row_starts: Vec::new() };
    let gradient = end_of_a_row.with(300, 576, 0.1).with(500, 300, 0.1).with(1, 123, 0.1);
    for format in formats() {
        let [factored, plain] =
            [format, format.of_blocks()].map(|it| error(gradient.encode(it, 1).decode().values(), &gradient.values));
        assert!(factored < plain / 20.0, "{format}: {factored} against {plain}");
    }
}

#[test]
fn a_matrix_without_strong_directions_or_with_nothing_else_is_no_worse_off() {
    for noise in [0.0, 100.0] {
        let (gradient, format) = (Gradient::default().with(256, 1024, noise), formats()[0]);
        let [factored, plain] =
            [format, format.of_blocks()].map(|it| error(gradient.encode(it, 1).decode().values(), &gradient.values));
        assert!(factored < plain, "{noise}: {factored} against {plain}");
    }
}

#[test]
fn errors_cancel_over_seeds() {
    let gradient = Gradient::default().with(200, 330, 0.1);
    for format in ["factored", "factored-1of64"].map(|name| name.parse::<Codec>().unwrap().format(Stage::Contribution))
    {
        let parts: Vec<Coded> = (0..400).map(|seed| gradient.encode(format, seed)).collect();
        let of_one = error(parts[0].decode().values(), &gradient.values);
        let of_all = error(Coded::total(&parts, Some(400.0)).values(), &gradient.values);
        assert!(of_all < of_one / 300.0, "{format}: {of_all} against {of_one}");
    }
}

#[test]
fn a_sum_has_the_factors_of_every_part() {
    let gradient = Gradient::default().with(200, 330, 0.1);
    let parts: Vec<Coded> = (0..).zip(Format::ALL).map(|(at, format)| gradient.encode(format, at % 3)).collect();
    let exact = sum(&parts.iter().map(Coded::decode).collect::<Vec<_>>(), None);
    assert!(error(Coded::total(&parts, None).values(), exact.values()) < 1e-12);
    let group_sum = Codec::FACTORED.sum(&parts, &gradient.row_starts, None, Stage::GroupSum);
    assert!(error(group_sum.decode().values(), exact.values()) < 0.005);
}

#[test]
fn zeros_stay_zero_and_small_rows_keep_their_own_noise() {
    let mut gradient = Gradient::default().with(300, 600, 0.1);
    for (at, value) in gradient.values.iter_mut().enumerate() {
        let (row, column) = (at / 600, at % 600);
        let is_zero = row % 10 == 3 || column == 17 || at % 1009 == 0 || (row == 8 && column > 20);
        *value *= if is_zero { 0.0 } else { [1.0, 1e-3, 1e-9][row % 3] };
    }
    let decoded = gradient.encode(formats()[0], 1).decode();
    for (row, (found, exact)) in decoded.values().chunks(600).zip(gradient.values.chunks(600)).enumerate() {
        assert!(found.iter().zip(exact).all(|(&found, &exact)| exact != 0.0 || found == 0.0), "row {row}");
        // The smallest rows have no low-rank part.
        let most = if row % 3 == 2 { 2.0 } else { 0.9 };
        assert!(row % 10 == 3 || error(found, exact) < most, "row {row}: {}", error(found, exact));
    }
    assert!(error(decoded.values(), &gradient.values) < 0.04);
}

#[test]
fn a_value_that_is_not_finite_shows_in_the_peak() {
    for bad in [f32::NAN, f32::INFINITY] {
        let mut gradient = Gradient::default().with(200, 330, 0.1);
        gradient.values[1000] = bad;
        assert_eq!(gradient.encode(formats()[0], 1).peak(), f32::INFINITY);
    }
}

#[test]
fn the_peak_is_within_its_slack_for_hard_matrices_of_any_magnitude() {
    let plain = Gradient::default().with(256, 1024, 1.0);
    let kinds: [fn(usize, f32) -> f32; 5] = [
        |_, value| value.signum(),
        |_, _| 1.0,
        |at, _| f32::from(at % 1025 == 0),
        |at, value| if at % 1024 == 5 { 1.0 } else { value * 1e-4 },
        |at, _| if ((at / 1024) & at & 7).count_ones().is_multiple_of(2) { 1.0 } else { -1.0 },
    ];
    for (kind, size) in kinds.into_iter().flat_map(|kind| [1e-24, 1.0, 1e24, 1e30].map(|size| (kind, size))) {
        let values = plain.values.iter().enumerate().map(|(at, &value)| size * kind(at, value)).collect();
        let gradient = Gradient { values, row_starts: plain.row_starts.clone() };
        for format in formats() {
            let coded = gradient.encode(format, 1);
            assert!(coded.decode().peak() <= coded.peak(), "{format}");
            assert!(coded.peak() <= 0.5 * format.peak_slack() * size, "{format}: {}", coded.peak() / size);
        }
    }
}

proptest! {
    #[test]
    fn damaged_factors_decode_within_the_peak(
        damage in prop::collection::vec((prop_oneof![0..14usize, 0..1000usize], any::<u8>()), 1..6),
    ) {
        let (gradient, format) = (Gradient::default().with(200, 330, 0.1), formats()[0]);
        let mut bytes = gradient.encode(format, 1).bytes().to_vec();
        for (at, byte) in damage {
            bytes[format.of_blocks().bytes(gradient.values.len()) + at] = byte;
        }
        let coded = Coded::from_bytes(format, gradient.values.len(), &bytes).unwrap();
        prop_assert!(coded.decode().peak() <= coded.peak());
    }
}
