//! Voters who give up their places: because they are leaving, or because they cannot write their votes.
//!
//! A resignation casts no vote and makes no quorum smaller. It only lets the next handover drop a voter that is still in
//! the roster. That handover takes a quorum like any anchor, so a voter that is leaving stays a moment to vote for it.
//! If too few stay, the voters remain as they are, unless the steward stays. The list then follows the leavers down to two.
//! One whose disk works again consents to vote. That brings on a handover that keeps it, and so voids its resignation.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use crate::context::Context;
use crate::ids::{Contact, PeerId, PeerKey};
use crate::keys::Signature;
use crate::message::{AnchorMessage, Resigned};
use crate::plan::Plan;
use crate::time::Time;

/// A voter's signed word that it may be dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resignation {
    /// It holds for this one life of the voter, and not once that has been started again.
    pub id: PeerId,
    /// On that and the last handover, so that it cannot cost a place that the voter has been given since.
    pub signature: Signature,
}

fn digest(handover: Hash, id: PeerId) -> Hash {
    Hash::of_value("resignation", &(handover, id))
}

/// Those that a peer knows of since the last handover, each with when it learned of it. Voters and their leader repeat
/// them to each other, so they outlast those who signed them, and the leader too.
#[derive(Default)]
pub(crate) struct Resignations {
    handover: Option<Hash>,
    known: BTreeMap<PeerKey, (Resignation, Time)>,
}

impl Resignations {
    /// Whether this voter has resigned.
    pub fn has(&self, peer: &PeerKey) -> bool {
        self.known.contains_key(peer)
    }

    /// For how long this voter has been known to have resigned.
    pub fn age(&self, now: Time, peer: &PeerKey) -> Option<Duration> {
        self.known.get(peer).map(|(_, at)| now - *at)
    }

    pub fn list(&self) -> Vec<Resignation> {
        self.known.values().map(|(resignation, _)| *resignation).collect()
    }

    /// Forgets those from before this handover.
    pub(super) fn keep_since(&mut self, handover: Hash) {
        if self.handover.replace(handover) != Some(handover) {
            self.known.clear();
        }
    }

    /// Forgets those of voters who are in the roster in another life.
    pub(super) fn keep_current(&mut self, me: PeerId, plan: &Plan) {
        let is_current = |id: PeerId| id == me || plan.card_of(&id.key).is_none_or(|card| card.contact.id == id);
        self.known.retain(|_, (resignation, _)| is_current(resignation.id));
    }
}

/// Gives up this peer's place, if it has one.
pub(super) fn resign(cx: &mut Context) {
    let id = cx.me.id;
    if cx.anchors.voters().get(&id.key).is_some() && !cx.resignations.has(&id.key) {
        let signature = cx.signer.sign(&digest(cx.anchors.handover(), id));
        cx.resignations.known.insert(id.key, (Resignation { id, signature }, cx.now));
    }
}

/// Tells a peer of all that this one knows, if there are any.
pub(super) fn tell(cx: &mut Context, to: Contact, may_leave: bool) {
    let resignations = cx.resignations.list();
    if !resignations.is_empty() {
        cx.send_anchoring(to, AnchorMessage::Resigned(Resigned { resignations, may_leave }));
    }
}

/// Takes in those that are genuine and new. One that is not genuine may only be from before the last handover.
pub(super) fn learn(cx: &mut Context, resignations: &[Resignation]) {
    for resignation @ Resignation { id, signature } in resignations {
        let is_new = id.key != cx.me.id.key && !cx.resignations.has(&id.key);
        if is_new
            && cx.anchors.voters().get(&id.key).is_some()
            && cx.signer.verify(&id.key, &digest(cx.anchors.handover(), *id), signature)
        {
            cx.resignations.known.insert(id.key, (*resignation, cx.now));
            cx.wake_soon();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{CHARTER, card, context, peer};
    use crate::ids::Epoch;
    use crate::keys::{FakeSigner, Signer};
    use crate::roster::{Card, Roster};

    fn founder() -> PeerId {
        PeerId { key: CHARTER.founder, ..peer(0) }
    }

    fn signed(by: PeerKey, handover: Hash, id: PeerId) -> Resignation {
        Resignation { id, signature: FakeSigner(by).sign(&digest(handover, id)) }
    }

    #[test]
    fn only_a_voters_own_resignation_since_the_last_handover_counts() {
        let mut cx = context(peer(7));
        let (handover, voter, other) = (cx.anchors.handover(), founder(), peer(8));
        let earlier = Hash::of(b"an earlier handover");
        let false_ones =
            [signed(other.key, handover, voter), signed(voter.key, earlier, voter), signed(other.key, handover, other)];
        learn(&mut cx, &false_ones);
        assert_eq!(cx.resignations.list(), []);
        learn(&mut cx, &[signed(voter.key, handover, voter)]);
        assert!(cx.resignations.has(&voter.key));
    }

    #[test]
    fn a_resignation_is_void_once_its_voter_has_started_again() {
        let earlier_life = PeerId { incarnation: founder().incarnation ^ 1, ..founder() };
        for me in [peer(7), founder()] {
            let mut cx = context(me);
            let old = signed(earlier_life.key, cx.anchors.handover(), earlier_life);
            learn(&mut cx, &[old]);
            let card = Card { contact: founder().into(), ..card(0, true, 1000) };
            let plan = Plan::new(Hash::default(), 1, Roster::default().succeed([card], Epoch(0)));
            cx.resignations.keep_current(me, &plan);
            assert_eq!(cx.resignations.list(), []);
        }
    }
}
