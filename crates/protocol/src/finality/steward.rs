//! The steward: a peer that signs a [`Warrant`] when too few voters are left, so that a small swarm needs no organiser awake.
//!
//! Each of its warrants names it as a signer, so any two of them meet. From version 3003 it signs none for more than three
//! voters: among four it is [pinned](crate::Stewardship::Pinned) instead.

use super::Position;
use crate::runtime::context::Context;
use crate::types::anchor::log::Warrant;
use crate::types::anchor::voters::{Consent, Voter, Voters};
use crate::types::ids::PeerKey;
use crate::types::plan::Plan;
use crate::types::time::Time;
use crate::types::timing::SILENCE;

/// What the charter's steward knows in one life. No other peer uses it.
#[derive(Default)]
pub(super) struct Steward {
    /// See [`OwnDisk::is_current`](super::own_disk::OwnDisk::is_current). An old disk may have forgotten a warrant.
    is_current: bool,
    /// Those who its leader says would vote, and since when they have been the same.
    willing: Option<(Vec<Voter>, Time)>,
    /// Theirs, if the leader has just spoken.
    consents: Option<Vec<Consent>>,
}

impl Steward {
    /// Whether this peer's votes may count under a warrant. Two of the steward's may share no other signer.
    pub fn counts_under(&self, cx: &Context, warrant: &Warrant) -> bool {
        self.is_current || warrant.id != Warrant::BY_STEWARD || cx.anchors.steward() != Some(cx.me.id.key)
    }

    /// Takes its leader's word on who is there.
    pub fn on_willing(&mut self, cx: &Context, willing: Vec<(Voter, Option<Consent>)>) {
        let (willing, consents): (Vec<_>, Vec<_>) = willing.into_iter().unzip();
        self.willing.take_if(|(known, _)| *known != willing);
        self.willing.get_or_insert((willing, cx.now));
        self.consents = Some(consents.into_iter().flatten().collect());
    }

    /// Signs a warrant if those who are there need one, and have been the same for a moment.
    pub fn advance(&mut self, cx: &mut Context, position: &Position, is_current: bool) {
        self.is_current = is_current;
        let (Some(consents), Some((willing, since))) = (self.consents.take(), &self.willing) else { return };
        // A fresh anchor shows that a quorum was there lately, unless a warrant made it.
        let is_stalled = cx.anchors.age(cx.now).is_none() || !cx.anchors.warrants().is_empty();
        if self.is_current
            && is_stalled
            && cx.since(*since) >= SILENCE
            && let Some(draft) = needed_warrant(cx, willing)
            && is_credible(cx, position.plan, willing, &consents)
        {
            let warrant = Warrant { signature: cx.signer.sign(&draft.digest()), ..draft };
            let added = cx.anchors.add_warrant(warrant, &*cx.signer);
            debug_assert!(added.is_ok(), "the steward signed a warrant that is refused: {added:?}");
            cx.wake_soon();
        }
    }
}

/// Whether this peer leaves its invitation's one place to the steward, which has the same invitation and is there to take it.
pub(super) fn is_owed_this_place(cx: &Context, plan: &Plan) -> bool {
    let (voters, me) = (cx.anchors.voters(), cx.me.id.key);
    let unseated = cx.charter.clauses.steward.filter(|steward| *steward != me && voters.get(steward).is_none());
    let steward = unseated.and_then(|steward| plan.info_of(&steward));
    steward.is_some_and(|it| it.invitation == cx.invitation && !it.disk_failed) && voters.have_one_place_each()
}

/// Any member may lead. So, as in any handover, it may leave out no voter that is in the roster and could vote, and may bring
/// in only nominees who have consented.
fn is_credible(cx: &Context, plan: &Plan, willing: &[Voter], consents: &[Consent]) -> bool {
    let (voters, nominees) = (cx.anchors.voters(), cx.anchors.voters().nominees(plan, &cx.resignations));
    let is_accounted_for = |voter: &Voter| {
        !voter.is_in(plan) || cx.resignations.has(&voter.peer) || willing.iter().any(|it| it.peer == voter.peer)
    };
    let is_genuine = |voter: &Voter| match voters.get(&voter.peer) {
        Some(listed) if listed == voter => true,
        None if !nominees.contains(&voter.peer) => false,
        _ => consents
            .iter()
            .any(|consent| consent.voter == *voter && consent.is_genuine(&*cx.signer, &*cx.passes, cx.anchors.id())),
    };
    voters.unrevoked(&*cx.passes).list().iter().all(is_accounted_for) && willing.iter().all(is_genuine)
}

/// The warrant by which the `willing` become the voters, if this peer may sign it and they cannot go on without it. It names every
/// voter among them as a signer, since each that it could do without makes up for one old disk.
fn needed_warrant(cx: &Context, willing: &[Voter]) -> Option<Warrant> {
    let (log, me) = (&cx.anchors, cx.me.id.key);
    let is_signer = |peer: &PeerKey| log.voters().get(peer).is_some_and(|voter| willing.contains(voter));
    let signers = Vec::from_iter(log.voters().list().iter().map(|voter| voter.peer).filter(is_signer));
    let mut candidates = willing.to_vec();
    candidates.sort_by_key(|voter| (voter.peer != me, !is_signer(&voter.peer)));
    let is_allowed = |next: &Voters| log.shares_places_fairly(next);
    let next = log.choose_fairly(&candidates, is_allowed)?;
    let has_quorum = |of: &Voters| of.are_quorum(|voter| willing.contains(voter));
    let will_do =
        |known: &Warrant| known.signers.iter().all(is_signer) && has_quorum(&known.next) && is_allowed(&known.next);
    let are_enough = signers.len() >= log.voters().needed_by_steward() && log.is_blocking(is_signer);
    let may_sign = log.steward() == Some(me) && is_signer(&me) && are_enough;
    // Among fewer than three it could decide alone, and they could save nothing anyway.
    let is_worth_it = next.can_save() || next.list().len() == 2 && !cx.charter.speaks_3003();
    let is_needed = is_worth_it && !has_quorum(log.voters()) && !log.warrants().iter().any(will_do);
    (may_sign && is_needed).then(|| log.draft_warrant(Warrant::BY_STEWARD, signers, next))
}
