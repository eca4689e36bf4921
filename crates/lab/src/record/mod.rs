//! The record of a run: what each trainer handed in and got back, and what was done to it.

mod digest;
mod file;
mod history;
mod honest;
mod keys;
mod line;
mod listing;
mod merge;
mod note;
mod resets;
#[cfg(test)]
pub(crate) mod script;
#[cfg(test)]
mod tests;

pub use digest::Digest;
pub use file::{ReadError, read, write};
pub use history::{History, Known};
pub use honest::{attackers, honest, strangers};
pub use keys::Keys;
pub use line::{
    Anchored, Entry, Exit, FOOTPRINT_EVERY, Line, Name, Offered, Sealed, Span, Stewardship, Usage, Wait, Warranted,
    class_of,
};
pub use listing::Listing;
pub use merge::Merger;
pub(crate) use resets::Resets;
