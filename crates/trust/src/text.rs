//! Values as one word to paste: `swarmstep_<kind>_`, and then a format, the value and a checksum in base 58.

use serde::Serialize;
use serde::de::DeserializeOwned;
use swarmstep_tensor::Hash;

const FORMAT: u8 = 1;
const CHECKSUM_BYTES: usize = 4;
/// Decoding base 58 takes quadratic time. The longest names at the most places fit in this.
const MAX_LETTERS: usize = 8192;
/// How many stretches of a message are tried, for the same reason.
const MAX_CANDIDATES: usize = 64;
const NOT_BASE_58: &[u8] = b"0OIl_";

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

/// The first intact value in a text. White space and punctuation are ignored, since mail and chat programs break and
/// quote long lines, and so are the words around it.
pub(crate) fn read<T: DeserializeOwned>(kind: &'static str, text: &str) -> Result<T, TextError> {
    read_up_to(MAX_LETTERS, kind, text)
}

/// The same for a kind that may have so many letters.
pub(crate) fn read_up_to<T: DeserializeOwned>(most: usize, kind: &'static str, text: &str) -> Result<T, TextError> {
    let (mut joined, mut word_ends) = (String::new(), Vec::new());
    for word in text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_').filter(|word| !word.is_empty()) {
        joined.push_str(word);
        word_ends.push(joined.len());
    }
    let prefix = format!("swarmstep_{kind}_");
    let mut starts = joined.match_indices(&prefix).map(|(at, _)| at + prefix.len()).peekable();
    starts.peek().ok_or(TextError::NotOne(kind))?;
    // Only the checksum can tell the value's last line from the words that follow it.
    let candidates = starts.flat_map(|start| {
        let letters = joined[start..].bytes().take(most).take_while(|letter| !NOT_BASE_58.contains(letter));
        let longest = start + letters.count();
        let shorter = word_ends.iter().rev().copied().filter(move |&end| start < end && end < longest);
        [longest].into_iter().chain(shorter).map(move |end| start..end)
    });
    let intact = candidates.take(MAX_CANDIDATES).find_map(|range| without_checksum(&joined[range]));
    match intact.ok_or(TextError::Mistyped(kind))?.as_slice() {
        [FORMAT, body @ ..] => postcard::from_bytes(body).map_err(|_| TextError::Mistyped(kind)),
        _ => Err(TextError::Format(kind)),
    }
}

/// What the letters stand for, if they end in its checksum.
fn without_checksum(letters: &str) -> Option<Vec<u8>> {
    let bytes = bs58::decode(letters).into_vec().ok()?;
    let (body, sum) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
    Hash::of(body).0.starts_with(sum).then(|| body.to_vec())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_found_in_whatever_message_it_was_pasted_with() {
        let value = Vec::from_iter(0..100_u8);
        let line = write("note", &value);
        let (head, tail) = line.split_at(70);
        for text in [
            format!("`{line}`"),
            format!("```text\n{line}\n```"),
            format!("\u{201c}{line}\u{201d}."),
            format!("Hi Ada,\r\n\r\n{line}\r\n\r\nThanks and see you\r\nBen"),
            format!("It begins with swarmstep_note_ as usual:\n> {head}\n> {tail}\n> Thanks"),
        ] {
            assert_eq!(read("note", &text), Ok(value.clone()), "{text}");
        }
        assert_eq!(read::<Vec<u8>>("note", &format!("Hi, {head} Thanks")), Err(TextError::Mistyped("note")));
        assert_eq!(read::<Vec<u8>>("note", "Hi Ada"), Err(TextError::NotOne("note")));
    }
}
