//! Carries the digests by which trainers compare their data sets, in a run that has no fingerprint.
//!
//! A trainer shows its signed digest on each of its links. Two trainers may have no link to each other, so any peer
//! passes on some of those that it was shown, when it is asked. The node never looks into a digest, and nothing here
//! holds anything up. python/swarmstep/data/trainers.py compares them.

use std::collections::{HashMap, HashSet};
use std::sync::{Mutex, MutexGuard};

use libp2p::swarm::ConnectionId;
use rand::seq::{IteratorRandom, SliceRandom};
use swarmstep_protocol::{PeerKey, Signer, Verifier};
use swarmstep_tensor::Hash;
use swarmstep_trust::{OWN_NAME, Volunteer};
use tokio::sync::Notify;

use super::Network;
use super::frame::{RowSignal, Signal, SignedDigest};

/// The longest digest. With its pass and its signature it fits a signal.
pub const MAX_ROW_DIGEST_BYTES: usize = 1400;
/// How many links a new trainer asks at once, and how many digests an answer passes on.
const FANOUT: usize = 8;
/// After that it asks one link at a time.
const ASK_EVERY_SECONDS: u32 = 10;
/// How long a digest that was passed on is believed, since its peer may have left.
const RELAYED_SECONDS: u32 = 3 * ASK_EVERY_SECONDS;
const MAX_RELAYED: usize = 256;

/// What the network and the trainer share.
#[derive(Default)]
pub struct RowDigests {
    state: Mutex<State>,
    pub(super) changed: Notify,
}

#[derive(Default)]
struct State {
    own: Option<String>,
    /// The links that have been shown `own`, and those that have been shown an earlier one.
    up_to_date: HashSet<ConnectionId>,
    ever_shown: HashSet<ConnectionId>,
    direct: HashMap<ConnectionId, SignedDigest>,
    /// Each with its age in seconds.
    relayed: HashMap<PeerKey, (SignedDigest, u32)>,
    wants_to_ask: bool,
    awaited: HashSet<ConnectionId>,
    seconds: u32,
}

impl RowDigests {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds this")
    }

    /// Shows this digest to the other peers from now on, or none.
    pub fn show(&self, digest: Option<String>) {
        assert!(digest.as_ref().is_none_or(|digest| digest.len() <= MAX_ROW_DIGEST_BYTES));
        let mut state = self.state();
        if state.own != digest {
            state.own = digest;
            state.up_to_date.clear();
            self.changed.notify_one();
        }
    }

    /// Asks several peers for the digests that they know.
    pub fn ask(&self) {
        self.state().wants_to_ask = true;
        self.changed.notify_one();
    }

    /// Whether all who were asked have answered or gone.
    pub fn is_answered(&self) -> bool {
        let state = self.state();
        !state.wants_to_ask && state.awaited.is_empty()
    }

    /// The other peers' digests, each with its volunteer.
    pub fn others(&self) -> Vec<(Volunteer, String)> {
        let state = self.state();
        let all = state.relayed.values().map(|(signed, _)| signed).chain(state.direct.values());
        let newest: HashMap<_, _> = all.map(|signed| (signed.pass.peer, signed)).collect();
        newest.into_values().map(|signed| (signed.pass.volunteer.clone(), signed.digest.clone())).collect()
    }
}

impl Network {
    /// Call each second.
    pub(super) fn review_row_digests(&mut self) {
        let admission = self.admission.clone();
        let mut state = admission.row_digests.state();
        let is_open = |link: &ConnectionId| self.sessions.links.contains_key(link);
        state.up_to_date.retain(is_open);
        state.ever_shown.retain(is_open);
        state.awaited.retain(is_open);
        state.direct.retain(|link, _| is_open(link));
        state.relayed.retain(|_, (_, age)| {
            *age += 1;
            *age < RELAYED_SECONDS
        });
        state.seconds = state.seconds.wrapping_add(1);
        if state.own.is_some()
            && state.seconds.is_multiple_of(ASK_EVERY_SECONDS)
            && let Some(link) = self.greeted_links().choose(&mut rand::rng())
        {
            self.sessions.signal(link, Signal::Rows(RowSignal::Ask));
        }
        drop(state);
        self.send_row_digests();
    }

    /// Shows this peer's digest on the links that lack it, and sends the trainer's question.
    pub(super) fn send_row_digests(&mut self) {
        let admission = self.admission.clone();
        let mut state = admission.row_digests.state();
        let lacks_it = |link: &ConnectionId| {
            !state.up_to_date.contains(link) && (state.own.is_some() || state.ever_shown.contains(link))
        };
        let behind: Vec<_> = self.greeted_links().filter(lacks_it).collect();
        let signed = state.own.clone().filter(|_| !behind.is_empty()).map(|digest| {
            let signature = self.identity.sign(&self.signed_hash(&digest));
            Box::new(SignedDigest { pass: admission.pass().clone(), digest, signature })
        });
        for link in behind {
            self.sessions.signal(link, Signal::Rows(RowSignal::Show(signed.clone())));
            state.up_to_date.insert(link);
            state.ever_shown.insert(link);
        }
        if std::mem::take(&mut state.wants_to_ask) {
            state.awaited = self.greeted_links().sample(&mut rand::rng(), FANOUT).into_iter().collect();
            state.awaited.iter().for_each(|&link| self.sessions.signal(link, Signal::Rows(RowSignal::Ask)));
        }
    }

    pub(super) fn on_row_signal(&mut self, link: ConnectionId, from: PeerKey, signal: RowSignal) {
        let admission = self.admission.clone();
        let digests = &admission.row_digests;
        match signal {
            RowSignal::Show(signed) => {
                let signed = signed.filter(|signed| signed.pass.peer == from && self.is_genuine(signed));
                let mut state = digests.state();
                state.relayed.remove(&from);
                state.direct.retain(|_, earlier| earlier.pass.peer != from);
                state.direct.extend(signed.map(|signed| (link, *signed)));
            }
            RowSignal::Ask => {
                self.send_row_digests();
                let state = digests.state();
                let mut known: Vec<_> = state.direct.values().filter(|signed| signed.pass.peer != from).collect();
                known.shuffle(&mut rand::rng());
                known.sort_by_key(|signed| signed.pass.volunteer.name.to_string() != OWN_NAME);
                let relays = known.into_iter().take(FANOUT).map(|signed| RowSignal::Relay(Box::new(signed.clone())));
                relays.chain([RowSignal::Answered]).for_each(|signal| self.sessions.signal(link, Signal::Rows(signal)));
            }
            RowSignal::Relay(signed) => {
                let mut state = digests.state();
                let has_room = state.relayed.len() < MAX_RELAYED || state.relayed.contains_key(&signed.pass.peer);
                if has_room && self.is_genuine(&signed) {
                    state.relayed.insert(signed.pass.peer, (*signed, 0));
                }
            }
            RowSignal::Answered => _ = digests.state().awaited.remove(&link),
        }
    }

    fn signed_hash(&self, digest: &str) -> Hash {
        Hash::of_value("row digest", &(self.admission.run(), digest))
    }

    /// Whether it is another member's own word, and no stranger's.
    fn is_genuine(&self, SignedDigest { pass, digest, signature }: &SignedDigest) -> bool {
        digest.len() <= MAX_ROW_DIGEST_BYTES
            && pass.peer != self.identity.key()
            && !self.admission.is_strangers(pass)
            && self.admission.gate(|gate| gate.revocation_of(&pass.volunteer.key).is_none())
            && pass.is_genuine(&self.admission.run())
            && self.identity.verify(&pass.peer, &self.signed_hash(digest), signature)
    }
}
