//! Designs under comparison, chosen by `SWARMSTEP_VARIANT`. The results are in journal/trade-offs.md.

use std::sync::LazyLock;

static CHOSEN: LazyLock<String> = LazyLock::new(|| std::env::var("SWARMSTEP_VARIANT").unwrap_or_default());

/// Whether this variant is chosen.
pub(crate) fn is(name: &str) -> bool {
    *CHOSEN == name
}

/// The number in a chosen variant such as `group-16`.
pub(crate) fn number(name: &str) -> Option<f64> {
    CHOSEN.strip_prefix(name)?.strip_prefix('-')?.parse().ok()
}
