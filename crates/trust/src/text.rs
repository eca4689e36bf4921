//! Values as one word to paste: `swarmstep_<kind>_`, and then a format, the value and a checksum in base 58.

use serde::Serialize;
use serde::de::DeserializeOwned;
use swarmstep_tensor::Hash;

const FORMAT: u8 = 1;
const CHECKSUM_BYTES: usize = 4;
/// Decoding base 58 takes quadratic time. The longest names at the most places fit in this.
const MAX_LETTERS: usize = 8192;

/// Why a text is not the invitation or the revocation that it should be. No message repeats the text.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum TextError {
    #[error("this is no {0}: paste the whole line that begins with swarmstep_{0}_, or name a file that holds it")]
    NotOne(&'static str),
    #[error("there is no such file to read: check its name, or paste the whole line that begins with swarmstep_{0}_")]
    NoFile(&'static str),
    #[error("the {0} is mistyped or cut short: copy it again, all of it")]
    Mistyped(&'static str),
    #[error("the {0} was made by another version of swarmstep: install the version that the organiser uses")]
    Format(&'static str),
    #[error("the {0} does not bear its organiser's signature: ask the organiser for a new one")]
    Forged(&'static str),
}

pub(crate) fn write(kind: &str, value: &impl Serialize) -> String {
    let mut bytes = postcard::to_stdvec(&(FORMAT, value)).expect("plain data always encodes");
    bytes.extend_from_slice(&Hash::of(&bytes).0[..CHECKSUM_BYTES]);
    format!("swarmstep_{kind}_{}", bs58::encode(bytes).into_string())
}

/// White space is ignored, since mail and chat programs break long lines.
pub(crate) fn read<T: DeserializeOwned>(kind: &'static str, text: &str) -> Result<T, TextError> {
    read_up_to(MAX_LETTERS, kind, text)
}

/// The same for a kind that may have so many letters.
pub(crate) fn read_up_to<T: DeserializeOwned>(most: usize, kind: &'static str, text: &str) -> Result<T, TextError> {
    let word: String = text.chars().filter(|letter| !letter.is_whitespace()).take(most).collect();
    let letters = word.strip_prefix(&format!("swarmstep_{kind}_")).ok_or(TextError::NotOne(kind))?;
    let bytes = bs58::decode(letters).into_vec().unwrap_or_default();
    let intact = bytes.split_last_chunk::<CHECKSUM_BYTES>().filter(|(body, sum)| Hash::of(body).0.starts_with(*sum));
    match intact.ok_or(TextError::Mistyped(kind))?.0 {
        [FORMAT, body @ ..] => postcard::from_bytes(body).map_err(|_| TextError::Mistyped(kind)),
        _ => Err(TextError::Format(kind)),
    }
}
