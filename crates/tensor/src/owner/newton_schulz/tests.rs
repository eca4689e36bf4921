//! Both kinds of arithmetic, against Muon's own iteration.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::codec::level::tests::{FORCED, levels};

/// Muon's own iteration, with `round` applied to each matrix.
fn textbook(values: &[f32], width: usize, round: fn(f64) -> f64) -> Vec<f32> {
    let ([a, b, c], height) = (COEFFICIENTS.map(f64::from), values.len() / width);
    let product = |left: &[f64], right: &[f64], width: usize| -> Vec<f64> {
        let mut rows = vec![0.0; height * width];
        for (row, factors) in rows.chunks_mut(width).zip(left.chunks(right.len() / width)) {
            for (factor, other) in factors.iter().zip(right.chunks(width)) {
                row.iter_mut().zip(other).for_each(|(sum, value)| *sum += factor * value);
            }
        }
        rows.into_iter().map(round).collect()
    };
    let length = squared_length(values).sqrt();
    let mut x = Vec::from_iter(values.iter().map(|&value| round(f64::from(value) / length)));
    for _ in 0..5 {
        let r = product(&x, &turned(&x, width), height);
        let z = Vec::from_iter(r.iter().zip(product(&r, &r, height)).map(|(r, square)| round(b * r + c * square)));
        x = x.iter().zip(product(&z, &x, width)).map(|(x, change)| round(a * x + change)).collect();
    }
    x.into_iter().map(|value| value as f32).collect()
}

fn turned<T: Copy>(values: &[T], width: usize) -> Vec<T> {
    (0..width).flat_map(|column| values[column..].iter().step_by(width).copied()).collect()
}

fn in_integers(values: &[f32], width: usize) -> Vec<f32> {
    let mut values = values.to_vec();
    iterate(Integers { side: width.min(values.len() / width), threads: 2 }, &mut values, width, 5);
    values
}

fn in_floats(values: &[f32], width: usize) -> Vec<f32> {
    let mut values = values.to_vec();
    iterate(Floats::new(width.min(values.len() / width), 2), &mut values, width, 5);
    values
}

fn error(values: &[f32], exact: &[f32]) -> f64 {
    let differences = Vec::from_iter(values.iter().zip(exact).map(|(value, exact)| value - exact));
    (squared_length(&differences) / squared_length(exact)).sqrt()
}

/// Its `n`th direction has the strength `n^-power`.
fn spectrum([height, width]: [usize; 2], rank: usize, power: i32) -> Vec<f32> {
    let (mut rng, mut values) = (ChaCha8Rng::seed_from_u64(1), vec![0.0; height * width]);
    for nth in 1..=rank {
        let right = Vec::from_iter((0..width).map(|_| rng.random_range(-1.0..1.0_f32)));
        for row in values.chunks_mut(width) {
            let left = rng.random_range(-1.0..1.0) / (nth as f32).powi(power);
            row.iter_mut().zip(&right).for_each(|(value, right)| *value += left * right);
        }
    }
    values
}

#[test]
fn any_shape_gets_the_textbooks_result_with_any_instructions() {
    for shape @ [height, width] in [[1, 1], [1, 40], [16, 16], [33, 47], [150, 161], [40, 2100]] {
        let values = spectrum(shape, height.max(40), 0);
        let exact = textbook(&values, width, |it| it);
        for level in levels() {
            FORCED.set(Some(level));
            for (ours, most) in [(in_floats as fn(&[f32], usize) -> _, 1e-4), (in_integers, 2e-3)] {
                let tall = turned(&ours(&turned(&values, width), height), height);
                let errors = [ours(&values, width), tall].map(|values| error(&values, &exact));
                assert!(errors.iter().all(|&it| it < most), "{errors:?} for {shape:?}, {level:?}");
            }
        }
    }
}

/// Muon is usually run in `bf16`.
#[test]
fn integers_err_less_than_a_tenth_as_much_as_bf16() {
    let (shape, to_bf16) = ([256, 400], |it| half::bf16::from_f64(it).to_f64());
    let mut cases =
        [(256, 0), (256, 1), (256, 2), (8, 0), (1, 0)].map(|(rank, power)| spectrum(shape, rank, power)).to_vec();
    let uneven = |(at, value): (usize, &f32)| value * (at / 400 % 7).pow(4) as f32 * (1 + at % 400 % 5).pow(2) as f32;
    cases.push(cases[1].iter().enumerate().map(uneven).collect());
    for (nth, values) in cases.iter().enumerate() {
        let exact = textbook(values, 400, |it| it);
        let errors = [in_integers(values, 400), textbook(values, 400, to_bf16)].map(|it| error(&it, &exact));
        assert!(errors[0] < errors[1] / 10.0, "{errors:?} in case {nth}");
    }
}

/// Equal values are all rounded the same way, so their errors add up. Five iterations on the squares erred by 19 here.
#[test]
fn matrices_of_a_few_distinct_values_get_their_step_too() {
    for side in [256, 300, 777] {
        let patterns: [fn(usize, usize) -> f32; 7] = [
            |_, _| 1.0,
            |row, column| f32::from(row % 2 == column % 2),
            |row, column| f32::from(row % 3 == column % 3),
            |row, column| f32::from(row % 16 == column % 16),
            |row, column| (1 + row % 3) as f32 * (column % 5) as f32,
            |row, column| f32::from(row == column),
            |row, column| f32::from(row == 7 || column == 9),
        ];
        for (nth, pattern) in patterns.into_iter().enumerate() {
            let values = Vec::from_iter((0..side * side).map(|at| pattern(at / side, at % side)));
            let error = error(&in_integers(&values, side), &in_floats(&values, side));
            assert!(error < 0.1, "{error} for pattern {nth} at {side}");
        }
    }
}
