//! What a peer keeps on its disk, besides the signed values of [`types`](crate::types).

pub(crate) mod checkpoint_record;
pub(crate) mod vote_file;
