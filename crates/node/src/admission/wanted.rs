//! The peers whose volunteers this peer's user wants named, and when to ask around for them.

use std::collections::BTreeSet;

use rand::seq::IteratorRandom;
use swarmstep_protocol::PeerKey;
use swarmstep_trust::MAX_ACQUAINTANCES;

/// As many as fit in a signal.
const KEYS_IN_A_QUESTION: usize = 60;
/// Some peers are known to nobody who is left, and must not cost much to go on asking about.
const LONGEST_WAIT_SECONDS: u32 = 64;

#[derive(Default)]
pub(super) struct Wanted {
    keys: BTreeSet<PeerKey>,
    /// Since a key was last added or found.
    quiet_seconds: u32,
}

impl Wanted {
    pub(super) fn insert(&mut self, peer: PeerKey) {
        if self.keys.len() < MAX_ACQUAINTANCES && self.keys.insert(peer) {
            self.quiet_seconds = 0;
        }
    }

    pub(super) fn contains(&self, peer: &PeerKey) -> bool {
        self.keys.contains(peer)
    }

    pub(super) fn found(&mut self, peer: &PeerKey) {
        if self.keys.remove(peer) {
            self.quiet_seconds = 0;
        }
    }

    /// The keys to ask about in this second. The waits double while nothing comes of it.
    pub(super) fn pass_second(&mut self) -> Vec<PeerKey> {
        self.quiet_seconds = self.quiet_seconds.wrapping_add(1);
        if self.quiet_seconds.is_power_of_two() || self.quiet_seconds.is_multiple_of(LONGEST_WAIT_SECONDS) {
            return self.keys.iter().copied().sample(&mut rand::rng(), KEYS_IN_A_QUESTION);
        }
        Vec::new()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_nobody_knows_is_asked_about_ever_more_rarely() {
        let mut wanted = Wanted::default();
        let asked = (1..200).filter(|_| {
            wanted.insert(PeerKey([7; 32]));
            !wanted.pass_second().is_empty()
        });
        assert_eq!(asked.collect::<Vec<_>>(), [1, 2, 4, 8, 16, 32, 64, 128, 192]);
    }
}
