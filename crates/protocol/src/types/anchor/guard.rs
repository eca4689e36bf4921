//! How many voters must name a downloaded state before a peer takes it.

use serde::{Deserialize, Serialize};

/// How many witnesses a downloaded state needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Guard {
    /// None. No quorum has stayed in touch since the last anchor, so any peer may have the best state that is left.
    Off,
    /// One. A quorum has stayed in touch, but not on one state, so some must take the word of another.
    One,
    /// Two, of whom one is honest. The anchor is fresh, or a quorum has stayed on one state since.
    Two,
}
