//! Quantities as people read them.

use bytesize::ByteSize;
use indicatif::{HumanCount, HumanDuration};

/// In powers of a thousand, as links and data plans are sold.
pub(crate) fn bytes(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}

/// `1 peer`, `1,200 peers`.
pub(crate) fn count(count: u64, noun: &str) -> String {
    format!("{} {noun}{}", HumanCount(count), if count == 1 { "" } else { "s" })
}

pub(crate) fn seconds(seconds: f64) -> String {
    match seconds {
        ..10.0 => format!("{seconds:.1} s"),
        ..120.0 => format!("{seconds:.0} s"),
        _ => HumanDuration(std::time::Duration::try_from_secs_f64(seconds).unwrap_or_default()).to_string(),
    }
}

/// `3.5 hours a day`, `0.20 hours a day (12 minutes)`.
pub(crate) fn hours_a_day(hours: f64) -> String {
    match hours {
        1.0.. => format!("{hours:.1} hours a day"),
        _ => format!("{hours:.2} hours a day ({})", seconds(3600.0 * hours)),
    }
}

/// Somebody else's text, without the characters that would steer a terminal.
pub(crate) fn harmless(text: &str) -> String {
    text.chars().map(|letter| if letter.is_control() { char::REPLACEMENT_CHARACTER } else { letter }).collect()
}
