//! The learning rate as a function of how many epochs have closed.

use serde::{Deserialize, Serialize};

/// A linear warm-up to a peak, then a decay.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Schedule {
    /// The highest learning rate.
    pub peak_rate: f64,
    /// Step `n` of the first `warmup_steps` has `n / warmup_steps` of the peak rate.
    pub warmup_steps: u64,
    /// What follows the warm-up.
    pub decay: Decay,
}

/// How the learning rate falls after the warm-up.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Decay {
    /// It stays at the peak.
    None,
    /// In a straight line.
    Linear {
        /// How many steps the fall takes.
        steps: u64,
        /// The share of the peak rate that is left from then on.
        final_share: f64,
    },
    /// Along half a cosine wave.
    Cosine {
        /// How many steps the fall takes.
        steps: u64,
        /// The share of the peak rate that is left from then on.
        final_share: f64,
    },
    /// It stays at the peak, and then falls in a straight line: warm-up, stable, decay.
    AfterStable {
        /// How many steps it stays at the peak.
        stable_steps: u64,
        /// How many steps the fall takes.
        steps: u64,
        /// The share of the peak rate that is left from then on.
        final_share: f64,
    },
}

impl Decay {
    /// A straight fall, after so many steps at the peak.
    pub fn linear(stable_steps: u64, steps: u64, final_share: f64) -> Self {
        match stable_steps {
            0 => Self::Linear { steps, final_share },
            _ => Self::AfterStable { stable_steps, steps, final_share },
        }
    }

    /// The steps before the fall, those of the fall, and the share of the peak rate that is left.
    pub fn fall(self) -> Option<(u64, u64, f64)> {
        match self {
            Self::None => None,
            Self::Linear { steps, final_share } | Self::Cosine { steps, final_share } => Some((0, steps, final_share)),
            Self::AfterStable { stable_steps, steps, final_share } => Some((stable_steps, steps, final_share)),
        }
    }

    /// Whether its settings are in range.
    pub fn is_valid(self) -> bool {
        self.fall().is_none_or(|(_, steps, final_share)| steps > 0 && (0.0..=1.0).contains(&final_share))
    }
}

impl Schedule {
    /// The same rate at every step.
    pub fn constant(rate: f64) -> Self {
        Self { peak_rate: rate, warmup_steps: 0, decay: Decay::None }
    }

    /// The learning rate of step `number`. The first step is number 1.
    pub fn rate(&self, number: u64) -> f64 {
        if number < self.warmup_steps {
            return self.peak_rate * number as f64 / self.warmup_steps as f64;
        }
        let Some((stable_steps, steps, final_share)) = self.decay.fall() else { return self.peak_rate };
        let progress = (number - self.warmup_steps).saturating_sub(stable_steps).min(steps) as f64 / steps as f64;
        let height = match self.decay {
            Decay::Cosine { .. } => {
                // (1 + cos x) / 2, as a square so that rounding cannot make it negative.
                let root = cosine(std::f64::consts::FRAC_PI_2 * progress);
                root * root
            }
            _ => 1.0 - progress,
        };
        self.peak_rate * (final_share + (1.0 - final_share) * height)
    }

    /// The step at which the rate has decayed to 0, if it ever does.
    pub fn last_step(&self) -> Option<u64> {
        let (stable_steps, steps, final_share) = self.decay.fall()?;
        (final_share == 0.0).then(|| self.warmup_steps.saturating_add(stable_steps).saturating_add(steps))
    }

    pub(crate) fn is_valid(&self) -> bool {
        (0.0..f64::INFINITY).contains(&self.peak_rate) && self.decay.is_valid()
    }
}

/// The cosine of an angle up to a quarter turn, by its Taylor series: `f64::cos` differs between platforms.
fn cosine(radians: f64) -> f64 {
    (1..=11).rev().fold(1.0, |tail, k| 1.0 - radians * radians / f64::from(2 * k * (2 * k - 1)) * tail)
}
