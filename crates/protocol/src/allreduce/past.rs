//! What one round hands on to the next.

use super::round_leader::{DelayBudget, Dropouts};
use crate::types::norms::MedianNorm;

#[derive(Clone, Copy, Default)]
pub(crate) struct Past {
    pub delay_budget: DelayBudget,
    pub dropouts: Dropouts,
    /// What the contributions were held to when an epoch last closed.
    pub median_norm: Option<MedianNorm>,
    /// How many rounds for this same epoch stalled after long enough to have met their deadline.
    pub long_rounds: u32,
    /// How many rounds for this same epoch were begun again while they worked, and had uploads to lose.
    pub restarts: u32,
    /// How many of those had been anchored by their guests.
    pub restarts_for_voters: u32,
}
