//! The forecast of a close.

use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;

use crate::Samples;
use crate::types::progress::{Curve, Outlook, Pace, overshoot};
use crate::types::time::ms;

fn arrivals(list: &[(u64, u64)]) -> Vec<(Duration, Samples)> {
    list.iter().map(|&(at_ms, samples)| (ms(at_ms), Samples(samples))).collect()
}

fn forecast(first: &[(u64, u64)], extra: &[(u64, u64)]) -> Outlook {
    Outlook::forecast(Samples(100), overshoot(10, false), arrivals(first), arrivals(extra))
}

fn due(within_ms: u64, top_up: bool) -> Outlook {
    // The forecasts here aim at 103 samples, of which first contributions bring 90.
    Outlook::Due { within: ms(within_ms).into(), top_up: top_up.then_some(Samples(13)) }
}

#[test]
fn top_ups_are_asked_for_only_once_they_are_needed_and_then_until_they_have_come() {
    let extra = arrivals(&[(1000, 6), (2000, 7), (3000, 50)]);
    let timed = |within_ms, before| due(within_ms, true).just_in_time(before, ms(4000), extra.clone());
    assert_eq!(timed(12_000, due(12_000, false)), due(12_000, false));
    assert_eq!(timed(6500, due(7000, false)), due(2500, true));
    assert_eq!(timed(3000, due(7000, false)), due(2000, true));
    assert_eq!(timed(12_000, due(2000, true)), due(8000, true));
}

fn pace(samples: u64, batch: u32, [period, next_in, upload]: [Duration; 3]) -> Pace {
    Pace { samples: Samples(samples), batch, period: period.into(), next_in: next_in.into(), upload: upload.into() }
}

fn by(time: Duration, arrivals: impl Iterator<Item = (Duration, Samples)>) -> Samples {
    arrivals.filter(|(at, _)| *at <= time).map(|(_, samples)| samples).sum()
}

#[test]
fn the_forecast_aims_a_little_over_the_target_unless_that_takes_much_longer() {
    assert_eq!(forecast(&[(1200, 50), (1000, 100), (9000, 50)], &[]), due(1200, false));
    assert_eq!(forecast(&[(1000, 100), (60_000, 50)], &[]), due(1000, false));
}

#[test]
fn there_is_no_forecast_while_samples_are_short() {
    assert_eq!(forecast(&[(1000, 50)], &[(1000, 49)]), Outlook::Unknown);
}

#[test]
fn top_ups_are_asked_for_only_if_they_are_needed_or_save_much_time() {
    assert_eq!(forecast(&[(0, 90)], &[(4000, 20)]), due(4000, true));
    assert_eq!(forecast(&[(0, 90), (60_000, 20)], &[(4000, 20)]), due(4000, true));
    assert_eq!(forecast(&[(0, 90), (4500, 20)], &[(4000, 20)]), due(4500, false));
}

#[test]
fn an_outlook_ages_and_only_a_real_change_is_news() {
    assert_eq!([400, 5000].map(|age| due(1000, true).aged(ms(age))), [due(600, true), due(0, true)]);
    let news = [due(10_050, false), due(5000, false), due(10_000, true), Outlook::Closing];
    assert_eq!(news.map(|outlook| outlook.is_news(due(10_000, false))), [false, true, true, true]);
}

#[test]
fn a_pace_delivers_each_batch_one_upload_after_it_is_done() {
    let delivered: Vec<_> = pace(7, 4, [1000, 300, 500].map(ms)).arrivals(ms(100), ms(2000)).collect();
    assert_eq!(delivered, arrivals(&[(500, 7), (700, 4), (1700, 4)]));
}

proptest! {
    #[test]
    fn a_curve_is_small_keeps_every_sample_and_never_flatters(
        list in vec((0..32u32, any::<u32>(), 0..1000u64), 0..2000),
    ) {
        let list = arrivals(&list.iter().map(|&(shift, at, count)| ((at >> shift).into(), count)).collect::<Vec<_>>());
        let curve = Curve::of(list.clone());
        prop_assert!(curve.is_well_formed());
        prop_assert_eq!(by(Duration::MAX, curve.steps()), by(Duration::MAX, list.iter().copied()));
        prop_assert!(curve.steps().all(|(at, _)| by(at, curve.steps()) <= by(at, list.iter().copied())));
    }

    #[test]
    fn no_pace_however_absurd_breaks_the_forecast(samples: u64, batch: u32, times: [u32; 5], target: u64) {
        let [times @ .., age, horizon] = times.map(|time| ms((time >> (time % 32)).into()));
        let curve = Curve::of(pace(samples, batch, times).arrivals(age, horizon).collect());
        prop_assert!(curve.is_well_formed());
        let outlook = Outlook::forecast(Samples(target), overshoot(10, false), curve.steps().collect(), Vec::new());
        prop_assert!(outlook.within().is_none_or(|within| within <= horizon));
    }
}
