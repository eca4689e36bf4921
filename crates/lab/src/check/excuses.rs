//! What the checker lets pass though a promise is not kept to the letter, and how often it did so.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A reason not to count something as a violation. docs/lab-formats.md says what evidence each needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Excuse {
    /// A sound disk has deleted a saved checkpoint that a recovery or a fork had abandoned.
    DeletedAbandoned,
}

impl Excuse {
    /// The open bug for which this is let pass. `None` if no system could do better, or the design orders it.
    pub fn known_issue(self) -> Option<&'static str> {
        match self {
            Self::DeletedAbandoned => Some("LOST 2"),
        }
    }
}

impl fmt::Display for Excuse {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(&mut *f)?;
        self.known_issue().map_or(Ok(()), |issue| write!(f, " (known issue {issue})"))
    }
}

/// The uses of one excuse in one record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Excused {
    /// Which.
    pub excuse: Excuse,
    /// For how many peers and epochs it was used.
    pub count: usize,
    /// What the record shows of the first.
    pub evidence: String,
}

impl fmt::Display for Excused {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, {} times, first {}", self.excuse, self.count, self.evidence)
    }
}
