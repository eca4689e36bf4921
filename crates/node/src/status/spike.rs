//! Finds that the loss has risen and stayed up, and the saved checkpoint from before that.

use super::report::Warning;

/// A loss is compared with the lowest median of so many in a row. The newest would follow a slow rise.
const USUAL_EPOCHS: usize = 11;
/// It is high if it exceeds that by this share, and by so many times the recent median change from one epoch to the next.
const LEAST_RISE: f64 = 0.1;
const NOISE_FACTOR: f64 = 8.0;
/// A rise takes some epochs to get high. It had not begun while the loss was within this share of that margin.
const CALM_SHARE: f64 = 0.25;
/// Fewer high losses in a row may be hard batches.
const HIGH_EPOCHS: usize = 3;
/// An epoch's loss is of the state one or two epochs before.
const LAG_EPOCHS: u64 = 2;

/// Takes epochs with their losses, oldest first, and the epochs of the saved checkpoints.
pub(super) fn find(losses: impl Iterator<Item = (u64, f64)>, saved: impl Iterator<Item = u64>) -> Option<Warning> {
    let (mut usual, mut last_calm, mut high) = (Vec::new(), 0, Vec::new());
    let (mut level, mut margin) = (f64::INFINITY, 0.0);
    for (epoch, loss) in losses {
        if loss > level + margin {
            high.push((epoch, (100.0 * (loss - level) / level.abs()) as u32));
            continue;
        }
        high.clear();
        usual.push(loss);
        if let Some(&recent) = usual.last_chunk() {
            level = level.min(median(recent));
            margin = (LEAST_RISE * level.abs()).max(NOISE_FACTOR * noise(recent));
            // One easy batch in the middle of a rise is no calm.
            if loss.max(median(recent)) <= level + CALM_SHARE * margin {
                last_calm = epoch;
            }
        }
    }
    let sound = last_calm.saturating_sub(LAG_EPOCHS);
    let checkpoint = saved.filter(|&epoch| epoch <= sound).max();
    (high.len() >= HIGH_EPOCHS).then(|| Warning::LossSpike { epoch: high[0].0, percent: high[0].1, sound, checkpoint })
}

fn noise(losses: [f64; USUAL_EPOCHS]) -> f64 {
    median::<{ USUAL_EPOCHS - 1 }>(std::array::from_fn(|at| (losses[at + 1] - losses[at]).abs()))
}

fn median<const N: usize>(mut values: [f64; N]) -> f64 {
    *values.select_nth_unstable_by(N / 2, f64::total_cmp).1
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After so many epochs of a falling loss with 3% of noise, to which `rise` is added.
    fn warning(epochs: u64, rise: impl Fn(u64) -> f64) -> Option<Warning> {
        let loss = |epoch: f64| (3.0 + 8.0 / epoch.sqrt()) * (1.0 + 0.03 * (epoch * epoch).sin());
        find((1..=epochs).map(|epoch| (epoch, loss(epoch as f64) + rise(epoch))), (50..=epochs).step_by(10))
    }

    #[test]
    fn a_jump_is_told_with_the_checkpoint_before_it_for_as_long_as_the_loss_stays_up() {
        let jump = |epoch| if (102..300).contains(&epoch) { 3.0 } else { 0.0 };
        // The state of epoch 100 may be the one that gave epoch 102 its loss.
        let spike = Warning::LossSpike { epoch: 102, percent: 75, sound: 99, checkpoint: Some(90) };
        for epochs in 1..400 {
            assert_eq!(warning(epochs, jump), (104..300).contains(&epochs).then_some(spike), "{epochs}");
        }
        let early = warning(60, |epoch| if epoch >= 40 { 9.0 } else { 0.0 });
        assert_eq!(early, Some(Warning::LossSpike { epoch: 40, percent: 200, sound: 37, checkpoint: None }));
    }

    #[test]
    fn a_slow_rise_is_told_with_a_checkpoint_from_where_it_was_still_within_the_noise() {
        for each_epoch in [0.01, 0.03, 0.1] {
            let rise = |epoch: u64| epoch.saturating_sub(200) as f64 * each_epoch;
            let Some(Warning::LossSpike { checkpoint: Some(named), .. }) = warning(400, rise) else {
                panic!("a rise of {each_epoch} an epoch is not told");
            };
            assert!(named >= 190 && rise(named) < 0.4, "{named}, at {each_epoch} an epoch");
        }
    }

    #[test]
    fn a_small_step_after_a_long_creep_is_told_as_the_whole_rise_and_not_as_a_jump() {
        let told = |creep: f64| {
            let loss =
                |epoch: u64| 2.0 + creep * epoch.saturating_sub(100) as f64 + if epoch < 180 { 0.0 } else { 0.1 };
            find((1..185).map(|epoch| (epoch, loss(epoch))), [].into_iter()).map(|warning| warning.to_string())
        };
        assert_eq!(told(0.0), None);
        let told = told(0.0021).unwrap();
        assert!(told.starts_with("the loss has risen by 13% from epoch 121 to epoch 180"), "{told}");
    }

    #[test]
    fn noise_and_a_few_hard_batches_are_no_spike() {
        assert!((1..400).all(|epochs| warning(epochs, |epoch| if epoch % 30 < 2 { 5.0 } else { 0.0 }).is_none()));
    }
}
