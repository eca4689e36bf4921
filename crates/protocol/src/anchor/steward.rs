//! The steward: a peer that signs a [`Warrant`] when too few voters are left, so that a small swarm needs no organiser awake.
//!
//! Each of its warrants names it as a signer, so any two of them meet. It is no server: a quorum goes on without it.

use super::log::{AnchorLog, Warrant};
use super::voters::{Voter, Voters};
use crate::context::{Context, SILENCE};
use crate::ids::PeerKey;
use crate::time::Time;

/// What the charter's steward knows in one life. No other peer uses it.
#[derive(Default)]
pub(super) struct Steward {
    /// Whether it has had a quorum since it started. Until then its disk may be an old one that has forgotten a warrant.
    pub is_current: bool,
    /// Those who its leader says would vote, and since when they have been the same.
    willing: Option<(Vec<Voter>, Time)>,
}

impl Steward {
    /// Takes its leader's word on who is there, and signs a warrant if they need one and have settled.
    pub fn on_willing(&mut self, cx: &mut Context, willing: Vec<Voter>) {
        self.willing.take_if(|(known, _)| *known != willing);
        let (willing, since) = self.willing.get_or_insert((willing, cx.now));
        // A fresh anchor shows that a quorum was there lately, unless a warrant made it.
        let is_stalled = cx.anchors.age(cx.now).is_none() || !cx.anchors.warrants().is_empty();
        if self.is_current
            && is_stalled
            && cx.since(*since) >= SILENCE
            && let Some(draft) = needed_warrant(&cx.anchors, cx.me.id.key, willing)
        {
            let warrant = Warrant { signature: cx.signer.sign(&draft.digest()), ..draft };
            let added = cx.anchors.add_warrant(warrant, &*cx.signer);
            debug_assert!(added.is_ok(), "the steward signed a warrant that is refused: {added:?}");
            cx.wake_soon();
        }
    }
}

/// The warrant by which the `willing` become the voters, if `me` may sign it and they cannot go on without it. It names every
/// voter among them as a signer, since each that it could do without makes up for one old disk.
fn needed_warrant(log: &AnchorLog, me: PeerKey, willing: &[Voter]) -> Option<Warrant> {
    let is_signer = |peer: &PeerKey| log.voters().get(peer).is_some_and(|voter| willing.contains(voter));
    let signers = Vec::from_iter(log.voters().list().iter().map(|voter| voter.peer).filter(is_signer));
    let mut candidates = willing.to_vec();
    candidates.sort_by_key(|voter| (voter.peer != me, !is_signer(&voter.peer)));
    let next = Voters::chosen(&candidates);
    let has_quorum = |of: &Voters| of.list().iter().filter(|voter| willing.contains(voter)).count() >= of.quorum();
    let will_do = |known: &Warrant| known.signers.iter().all(is_signer) && has_quorum(&known.next);
    let are_enough = signers.len() >= log.voters().fewest_with_steward() && log.is_blocking(is_signer);
    let may_sign = log.steward() == Some(me) && is_signer(&me) && are_enough;
    // A sole voter's old disk would be a quorum, and a steward that is alone can save nothing anyway.
    let is_needed = next.list().len() > 1 && !has_quorum(log.voters()) && !log.warrants().iter().any(will_do);
    (may_sign && is_needed).then(|| log.draft_warrant(Warrant::BY_STEWARD, signers, next))
}
