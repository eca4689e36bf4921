//! The progress of a peer's downloads, for showing to its user.

/// How far a peer has come with all that it is fetching.
#[derive(Clone, Copy, Debug, Default)]
pub struct Download {
    /// The chunks that it has verified.
    pub verified_chunks: u64,
    /// Those, and the ones that it lacks.
    pub chunks: u64,
    /// Whether nothing is on order, because donors have just been too busy to take one.
    pub declined: bool,
}
