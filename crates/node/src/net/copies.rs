//! Tells a peer that has restarted from a second copy of one that is still running.
//!
//! Either shows as a new life under a key to which there is a link already. The new link is not read until the old life
//! has been asked for a sign of life. If none comes, the old one is gone. If one does, it is passed on to the new life.
//! It is signed with the key that the two share, so no other member can make a peer believe that it is a copy.
//!
//! If the new link's life has been running for longer, it takes the other's place, and that one is told when it dials again.

use libp2p::swarm::ConnectionId;
use swarmstep_protocol::{PeerId, Signature, Signer, Verifier};
use swarmstep_tensor::Hash;
use tracing::warn;

use super::Network;
use super::frame::{Hello, Signal};
use super::link::{Link, Pause};
use crate::JoinError;

/// A life that is silent for longer is taken to be gone. Only a machine that has crashed leaves its links open.
const PROBE_SECONDS: u32 = 2;

/// A link's hello, while it is not known whether an earlier life of its key is over.
pub(super) struct Doubt {
    hello: Hello,
    _pause: Pause,
}

/// What a life signs to show that it has run for so long, at a moment when `other` had begun.
fn sign_of_life(other: u64, up_ms: u64) -> Hash {
    Hash::of_value("sign of life", &(other, up_ms))
}

impl Network {
    /// Takes up a link's hello, at once unless it has a rival.
    pub(super) fn doubt_hello(&mut self, id: ConnectionId, hello: Hello, pause: Pause) {
        if let Some(link) = self.sessions.links.get_mut(&id) {
            link.doubt = Some(Doubt { hello, _pause: pause });
            self.review_doubt(id);
        }
    }

    /// Call each second. The wait is counted on the old link, so it does not begin again if the new life dials again.
    pub(super) fn review_probes(&mut self) {
        let silent = self.sessions.links.values_mut().filter_map(|link| {
            link.probed_seconds = link.probed_seconds.map(|seconds| seconds + 1);
            link.peer().filter(|_| link.probed_seconds > Some(PROBE_SECONDS))
        });
        silent.collect::<Vec<_>>().into_iter().for_each(|gone| self.sessions.hang_up(gone));
        self.review_doubts();
    }

    /// Call when a link has ended.
    pub(super) fn review_doubts(&mut self) {
        let doubted = self.sessions.links.iter().filter(|(_, link)| link.doubt.is_some()).map(|(id, _)| *id);
        doubted.collect::<Vec<_>>().into_iter().for_each(|id| self.review_doubt(id));
    }

    fn review_doubt(&mut self, id: ConnectionId) {
        let Some(&Link { key, doubt: Some(Doubt { hello, .. }), .. }) = self.sessions.links.get(&id) else { return };
        let other = hello.incarnation;
        let is_rival = |link: &Link| link.key == key && link.hello.is_some_and(|it| it.incarnation != other);
        let mut has_rival = false;
        for (_, rival) in self.sessions.links.range_mut(..id).filter(|(_, link)| is_rival(link)) {
            has_rival = true;
            if rival.probed_seconds.is_none() {
                rival.probed_seconds = Some(0);
                let _ = rival.send(Signal::Probe { other }.into());
            }
        }
        if !has_rival {
            self.sessions.links.entry(id).and_modify(|link| link.doubt = None);
            self.on_hello(id, hello);
        }
    }

    pub(super) fn on_probe(&mut self, id: ConnectionId, other: u64) {
        if other != self.incarnation {
            let up_ms = self.up_ms();
            let signature = self.identity.sign(&sign_of_life(other, up_ms));
            self.sessions.signal(id, Signal::Alive { other, up_ms, signature });
        }
    }

    /// `from` has answered a probe, or passes on such an answer.
    pub(super) fn on_alive(&mut self, from: PeerId, other: u64, up_ms: u64, signature: Signature) {
        self.sessions.links.values_mut().filter(|it| it.peer() == Some(from)).for_each(|it| it.probed_seconds = None);
        let is_copy = |link: &Link| link.doubt.as_ref().is_some_and(|doubt| doubt.hello.incarnation == other);
        // The hello came before the answer, so a life that had run for longer even then is surely the older.
        let is_older = |link: &Link| link.doubt.as_ref().is_some_and(|doubt| doubt.hello.up_ms > up_ms);
        let original = self.sessions.links.values().find(|it| it.key == from.key && is_copy(it) && is_older(it));
        if let Some(link) = original {
            let _ = link.send(Signal::Alive { other, up_ms, signature }.into());
            self.sessions.hang_up(from);
            return self.review_doubts();
        }
        let copies = self.sessions.links.extract_if(.., |_, link| link.key == from.key && is_copy(link));
        for (id, link) in copies.collect::<Vec<_>>() {
            let _ = link.send(Signal::Alive { other, up_ms, signature }.into());
            self.part_with(id, link);
        }
        if other == self.incarnation
            && self.identity.verify(&self.identity.key(), &sign_of_life(other, up_ms), &signature)
        {
            // Each may be the first that some third peer has met, and only one of them must leave.
            if self.up_ms() < up_ms {
                self.give_up(JoinError::Copy);
            } else if !std::mem::replace(&mut self.has_warned_of_copy, true) {
                warn!(
                    "a copy of this peer's folder has been started elsewhere: stop it, and give that machine a new folder"
                );
            }
        }
    }

    pub(super) fn up_ms(&self) -> u64 {
        self.clock.now().0.as_millis() as u64
    }
}
