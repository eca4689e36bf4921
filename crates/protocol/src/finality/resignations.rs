//! Voters who give up their places: because they are leaving, or because they cannot write their votes.
//!
//! A resignation casts no vote and makes no quorum smaller. It only lets the next handover drop a voter that is still in
//! the roster. That handover takes a quorum like any anchor, so a voter that is leaving stays a moment to vote for it.
//! If too few stay, the voters remain as they are, unless the steward stays. It is then pinned among four.
//! One whose disk works again consents to vote. That brings on a handover that keeps it, and so voids its resignation.

use swarmstep_tensor::Hash;

use crate::runtime::context::Context;
use crate::types::anchor::Resignation;
use crate::types::ids::{Contact, PeerId};
use crate::wire::message::{AnchorMessage, Resigned};

fn digest(handover: Hash, id: PeerId) -> Hash {
    Hash::of_value("resignation", &(handover, id))
}

/// Gives up this peer's place, if it has one.
pub(super) fn resign(cx: &mut Context) {
    let id = cx.me.id;
    if cx.anchors.voters().get(&id.key).is_some() && !cx.resignations.has(&id.key) {
        let signature = cx.signer.sign(&digest(cx.anchors.handover(), id));
        cx.resignations.insert(Resignation { id, signature }, cx.now);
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
        let is_new = (id.key != cx.me.id.key || *id == cx.me.id) && !cx.resignations.has(&id.key);
        if is_new
            && cx.anchors.voters().get(&id.key).is_some()
            && cx.signer.verify(&id.key, &digest(cx.anchors.handover(), *id), signature)
        {
            cx.resignations.insert(*resignation, cx.now);
            cx.wake_soon();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{CHARTER, context, info, peer};
    use crate::types::ids::{Epoch, PeerKey};
    use crate::types::keys::{FakeSigner, Signer};
    use crate::types::plan::Plan;
    use crate::types::roster::{PeerInfo, Roster};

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
            let info = PeerInfo { contact: founder().into(), ..info(0, true, 1000) };
            let plan = Plan::new(Hash::default(), 1, Roster::default().succeed([info], Epoch(0)));
            cx.resignations.keep_current(me, &plan);
            assert_eq!(cx.resignations.list(), []);
        }
    }
}
