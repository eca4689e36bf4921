//! The progress of a peer's downloads, for showing to its user.

/// How far a peer has come with all that it is fetching.
#[derive(Clone, Copy, Debug, Default)]
pub struct Download {
    /// What it has verified, with each chunk at the mean size of its kind.
    pub verified_bytes: u64,
    /// That, and what it lacks.
    pub bytes: u64,
    /// Whether nothing is on order, because donors have just been too busy to take one.
    pub declined: bool,
}
