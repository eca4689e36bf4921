//! A voter whose invitation is revoked comes back with another, honestly or not.

use std::sync::Arc;
use std::time::Duration;

use swarmstep_protocol::{FakePasses, InvitationId, Note, Passes, PeerKey};

use crate::swarm::{Steady, Swarm, charter, id};
use crate::{RECOVERY, leader};

const NEW_INVITATION: InvitationId = InvitationId(7);

/// What a peer knows once the first invitations of `revoked` are. `own` is its pass: empty for its first invitation.
struct Revoked {
    revoked: Vec<PeerKey>,
    own: Vec<u8>,
}

impl Passes for Revoked {
    fn own(&self) -> Vec<u8> {
        self.own.clone()
    }

    fn invitation(&self, peer: &PeerKey, pass: &[u8]) -> Option<InvitationId> {
        match pass {
            b"vote" => Some(NEW_INVITATION),
            _ => FakePasses.invitation(peer, pass).filter(|_| !self.revoked.contains(peer)),
        }
    }

    fn knows_revoked(&self, invitation: InvitationId) -> bool {
        self.revoked.iter().any(|peer| FakePasses.invitation(peer, &[]) == Some(invitation))
    }
}

fn of_voters(peers: usize) -> Swarm {
    let mut swarm = Swarm::of(1, charter(), peers, |_| Box::new(Steady));
    let is_settled = |swarm: &Swarm| {
        swarm.peers().all(|peer| peer.anchors().voters().list().len() == peers && peer.anchors().saved().is_some())
    };
    assert!(swarm.run(RECOVERY, is_settled, |_, _| {}));
    swarm
}

/// A swarm of voters, all of which have restarted since one was revoked. That one has `pass`, or else pretends that
/// nothing has happened. Gives its key too.
fn after_revoking(peers: usize, leads: bool, pass: Option<&[u8]>) -> (Swarm, PeerKey) {
    let mut swarm = of_voters(peers);
    let member = (leader(&swarm) + usize::from(!leads)) % peers;
    let revoked = id(member).key;
    for index in 0..peers {
        let own = if index == member { pass } else { Some(&[][..]) };
        swarm.disk(index).passes = own.map(|own| Arc::new(Revoked { revoked: vec![revoked], own: own.into() }) as _);
        swarm.reboot(index);
    }
    swarm.notes.clear();
    swarm.run(Duration::from_secs(150), |_| false, |_, _| {});
    (swarm, revoked)
}

/// The signers of each anchor since.
fn signers(swarm: &Swarm) -> Vec<&[PeerKey]> {
    let notes = swarm.notes.iter().map(|(_, note)| note);
    notes.filter_map(|note| if let Note::Anchored { signers, .. } = note { Some(&signers[..]) } else { None }).collect()
}

#[test]
fn a_revoked_voter_that_is_back_without_a_vote_signs_no_anchor_and_loses_its_place() {
    for (leads, pass) in [(false, Some(&b"no vote"[..])), (true, Some(b"no vote")), (false, None), (true, None)] {
        let (swarm, revoked) = after_revoking(4, leads, pass);
        assert!(signers(&swarm).len() > 10, "leads: {leads}, {pass:?}");
        assert!(signers(&swarm).iter().all(|signers| !signers.contains(&revoked)), "leads: {leads}, {pass:?}");
        assert!(swarm.peers().all(|peer| peer.anchors().voters().get(&revoked).is_none()));
    }
}

#[test]
fn nor_does_it_make_up_a_quorum_of_three() {
    for (leads, pass) in [(false, Some(&b"no vote"[..])), (false, None), (true, None)] {
        assert_eq!(signers(&after_revoking(3, leads, pass).0).len(), 0, "leads: {leads}, {pass:?}");
    }
}

#[test]
fn one_that_is_invited_again_with_a_vote_keeps_its_place_under_the_new_invitation() {
    let (swarm, revoked) = after_revoking(3, false, Some(b"vote"));
    assert!(signers(&swarm).len() > 10);
    assert_eq!(swarm.peer(0).anchors().voters().get(&revoked).map(|voter| voter.invitation), Some(NEW_INVITATION));
}

#[test]
#[should_panic(expected = "known issue HOLE 7")]
fn a_peer_believes_no_new_anchor_of_a_quorum_that_is_revoked() {
    let mut swarm = of_voters(4);
    let revoked = Vec::from_iter((1..4).map(|index| id(index).key));
    swarm.disk(0).passes = Some(Arc::new(Revoked { revoked, own: Vec::new() }));
    (0..4).for_each(|index| swarm.reboot(index));
    let before = swarm.peers().map(|peer| peer.anchors().id().number).max().unwrap();
    swarm.run(Duration::from_secs(150), |_| false, |_, _| {});
    // One may have been decided before the revocation.
    let since = swarm.peer(0).anchors().id().number.saturating_sub(before);
    assert!(since <= 1, "known issue HOLE 7: it has believed {since} anchors that revoked voters made alone");
}
