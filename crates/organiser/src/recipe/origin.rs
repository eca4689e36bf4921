//! Whether a run begins from trained weights, which the rates for training from scratch would spoil.

use swarmstep_tensor::weights::{Values, Weights};

use crate::in_force::InForce;

/// What a run's first weights have been through.
#[derive(Clone, Copy)]
pub(super) enum Origin {
    /// Nothing that shows.
    Random,
    /// Somebody else's training.
    Trained,
    /// A run with this peak rate.
    Export(f64),
}

impl Origin {
    /// `is_named_model` says that the run's job names a trained model.
    pub fn of(weights: &Weights, is_named_model: bool) -> Self {
        let is_trained = is_named_model || has_trained_gains(weights);
        let rate = weights.settings.as_deref().and_then(|text| serde_json::from_str::<InForce>(text).ok()?.rate());
        match weights.schedule_steps {
            Some(steps) if steps > 0 || is_trained => Self::Export(rate.unwrap_or(f64::INFINITY)),
            None if is_trained => Self::Trained,
            _ => Self::Random,
        }
    }

    /// Whether the weights should have this rate for fine-tuning. An export bears the rate that it was trained at, and a
    /// recipe that is used again must give what it gave.
    pub fn needs(self, fine_tuning_rate: f64) -> bool {
        match self {
            Self::Random => false,
            Self::Trained => true,
            Self::Export(rate) => rate <= fine_tuning_rate,
        }
    }
}

/// A norm layer's gains all begin equal, and training parts them.
fn has_trained_gains(weights: &Weights) -> bool {
    let is_norm = |word: &str| word.contains("norm") || ["ln", "bn"].contains(&word.trim_end_matches(char::is_numeric));
    let is_gain =
        |name: &str| !name.ends_with("bias") && !name.contains("running") && name.split(['.', '_']).any(is_norm);
    let gains = weights.tensors.iter().filter(|(name, it)| it.shape.len() == 1 && is_gain(&name.to_lowercase()));
    let (varied, even): (Vec<&Values>, Vec<_>) = gains.map(|(_, values)| values).partition(|it| it.is_varied());
    varied.len() > even.len()
}
