//! What a volunteer is called.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The name on the first peer's invitation, and on the one with which the organiser calls on the swarm.
pub const OWN_NAME: &str = "organiser";
const MAX_BYTES: usize = 64;

/// A name that the organiser gave. It cannot hold markup or move a terminal's cursor.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(String);

/// A text that is not fit to be a [`Name`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a name is 1 to {MAX_BYTES} bytes of letters, digits and . _ - @ +, with spaces and ' only inside it")]
pub struct NameError;

impl Name {
    /// The name itself.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Name {
    type Error = NameError;

    fn try_from(text: String) -> Result<Self, NameError> {
        // Unicode's identifiers add the combining marks, without which Hindi or Thai cannot be written.
        let is_letter = |letter: char| letter.is_alphanumeric() || unicode_ident::is_xid_continue(letter);
        let plain = text.chars().all(|letter| is_letter(letter) || " '._-@+".contains(letter));
        let trimmed = text.trim_matches([' ', '\'']) == text;
        (plain && trimmed && (1..=MAX_BYTES).contains(&text.len())).then_some(Self(text)).ok_or(NameError)
    }
}

impl FromStr for Name {
    type Err = NameError;

    fn from_str(text: &str) -> Result<Self, NameError> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
