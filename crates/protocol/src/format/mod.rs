//! What a peer keeps on its disk, and the rules by which every stored or signed form may change.
//!
//! These forms are encoded by postcard, which writes no field names, and signatures cover the hash of those bytes. So
//! **never add, remove or reorder a field, and add variants only at the end of an enum.** Names may change freely.
//!
//! | form | where a new version goes |
//! | --- | --- |
//! | [`Charter`](crate::Charter) | a variant of `Clause`, behind [`Clauses`](crate::Clauses) |
//! | [`Contribution`](crate::Contribution) | a variant of [`Summary`](crate::types::contribution::Summary) |
//! | [`Anchor`](crate::Anchor) | a variant of [`Proof`](crate::Proof) |
//! | [`VoteFile`](vote_file::VoteFile) | a variant of [`Record`](checkpoint_record::Record) |
//! | a seal's [`Body`](crate::Body), [`PeerInfo`](crate::PeerInfo), [`AnchorBody`](crate::AnchorBody) | they have no version of their own |
//!
//! A run's folder has a format number in the first line of its charter, by which an older release refuses what it cannot
//! read. Folders that older releases wrote are in `crates/cli/tests/stored`, and every later release must open them.

pub(crate) mod checkpoint_record;
mod legacy;
pub(crate) mod vote_file;
