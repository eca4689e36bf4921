//! Which versions of the protocol this release speaks.

/// Raise this with any change to the messages, to the node's frames, or to the bits that a codec or a step gives. What changes
/// must begin only once [`Charter::version`](crate::Charter::version) is the new number.
/// docs/upgrades.md has the rules.
pub const VERSION: u32 = 3004;
/// The oldest version that this one can still behave as.
pub const OLDEST_VERSION: u32 = 3000;
