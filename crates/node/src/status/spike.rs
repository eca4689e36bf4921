//! Finds that the loss has jumped and stayed up, and the saved checkpoint from before that.

use super::report::Warning;

/// A loss is compared with the median of so many before it.
const USUAL_EPOCHS: usize = 11;
/// It is high if it exceeds that by this share, and by so many times their median change from one epoch to the next.
const LEAST_RISE: f64 = 0.1;
const NOISE_FACTOR: f64 = 8.0;
/// Fewer high losses in a row may be hard batches.
const HIGH_EPOCHS: usize = 3;
/// An epoch's loss is of the state one or two epochs before.
const LAG_EPOCHS: u64 = 2;

/// Takes epochs with their losses, oldest first, and the epochs of the saved checkpoints.
pub(super) fn find(losses: impl Iterator<Item = (u64, f64)>, saved: impl Iterator<Item = u64>) -> Option<Warning> {
    let (mut usual, mut last_usual, mut high) = (Vec::new(), 0, Vec::new());
    for (epoch, loss) in losses {
        if usual.last_chunk().is_some_and(|&before| loss > ceiling(before)) {
            high.push(epoch);
        } else {
            usual.push(loss);
            high.clear();
            last_usual = epoch;
        }
    }
    let sound = last_usual.saturating_sub(LAG_EPOCHS);
    let checkpoint = saved.filter(|&epoch| epoch <= sound).max();
    (high.len() >= HIGH_EPOCHS).then(|| Warning::LossSpike { epoch: high[0], sound, checkpoint })
}

fn ceiling(before: [f64; USUAL_EPOCHS]) -> f64 {
    let changes: [f64; USUAL_EPOCHS - 1] = std::array::from_fn(|at| (before[at + 1] - before[at]).abs());
    let level = median(before);
    level + (LEAST_RISE * level.abs()).max(NOISE_FACTOR * median(changes))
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
        let spike = Warning::LossSpike { epoch: 102, sound: 99, checkpoint: Some(90) };
        for epochs in 1..400 {
            assert_eq!(warning(epochs, jump), (104..300).contains(&epochs).then_some(spike), "{epochs}");
        }
        let early = warning(60, |epoch| if epoch >= 40 { 9.0 } else { 0.0 });
        assert_eq!(early, Some(Warning::LossSpike { epoch: 40, sound: 37, checkpoint: None }));
    }

    #[test]
    fn noise_and_a_few_hard_batches_are_no_spike() {
        assert!((1..400).all(|epochs| warning(epochs, |epoch| if epoch % 30 < 2 { 5.0 } else { 0.0 }).is_none()));
    }
}
