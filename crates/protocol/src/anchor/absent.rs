//! Whether anybody is away who may have the backed epochs that a branch lacks, and which rosters can tell.

use std::time::Duration;

use super::{AnchorLog, Tier};
use crate::ids::PeerKey;
use crate::plan::Plan;
use crate::roster::Card;
use crate::seal::Seal;
use crate::time::ms;

/// How long everybody must have been in a voter's rosters for it to wait no longer. A holder needs time to be heard.
pub(crate) const SHORT_GRACE: Duration = ms(20_000);

/// One that has yet to read its disk may still bring what is on it.
pub(crate) fn is_away(plan: &Plan, peer: &PeerKey) -> bool {
    plan.card_of(peer).is_none_or(Card::has_unread_disk)
}

impl AnchorLog {
    /// Whether to anchor a round on `head` would give up backed epochs that somebody who is not in it may still have.
    pub(crate) fn lacks_backed(&self, plan: &Plan, head: &Seal) -> bool {
        let (anchor, keepers) = (self.newest(), || self.voters_and_holders().chain(self.former_voters()));
        // A blackout may cost the last of them. But while only unread disks can be dialled no epoch would close, so to give
        // it up gains nothing.
        let is_hosted_unread = || plan.dialable().all(Card::has_unread_disk);
        let lacks_any = anchor.tier(head) < Tier::HasHead && !head.has_behind_it(anchor.lasting);
        anchor.lacks_lasting(head) && keepers().any(|peer| is_away(plan, peer))
            || lacks_any
                && is_hosted_unread()
                && keepers().any(|peer| plan.card_of(peer).is_some_and(Card::has_unread_disk))
    }

    /// Whether that may be so, for all that a peer in this round can tell. A roster that has no seat for this life of it
    /// may be a sleeper's, which lists those who have gone since.
    pub(crate) fn may_lack_backed(&self, plan: &Plan, head: &Seal, is_seated: bool) -> bool {
        let may_be_old = !is_seated || self.may_list_the_absent(plan, head);
        may_be_old && self.newest().lacks_lasting(head) || self.lacks_backed(plan, head)
    }

    /// Whether a roster came with a seal from before the backed epochs, or with a skip. That may keep the roster before
    /// it, as its host need not have had the newest anchor.
    fn may_list_the_absent(&self, plan: &Plan, head: &Seal) -> bool {
        plan.term == 0 && (head.epoch < self.newest().lasting.epoch || head.update.is_none())
    }

    /// Whether the voters wait only because they cannot believe this roster, so that it takes a new one.
    pub(crate) fn doubts_roster(&self, plan: &Plan, head: &Seal) -> bool {
        self.may_lack_backed(plan, head, true) && !self.lacks_backed(plan, head)
    }

    /// Whether a skip from `parent` keeps in the roster those who have not checked in.
    pub(crate) fn skip_keeps_unheard(&self, parent: &Seal) -> bool {
        !self.newest().lacks_lasting(parent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::anchor::{Anchor, AnchorBody, FileId, InvitationId, Order, Proof, Voter, Voters};
    use crate::fixtures::{CHARTER, ORGANISER, VERIFIER, chunks, closing, peer, roster, sealed, skipping};
    use crate::{Epoch, FakeSigner, Signer};

    /// Three voters have backed the fifth epoch. Gives the first, at which a sleeper is, and the fifth.
    fn backed() -> (AnchorLog, Seal, Seal) {
        let first = sealed(closing(&Seal::genesis(&CHARTER), 1, &chunks(1.0)));
        let fifth = (2..=5).fold(first.clone(), |parent, epoch| sealed(closing(&parent, 0, &chunks(epoch as f32))));
        let mut log = AnchorLog::new(&CHARTER, ORGANISER);
        let voter = |index| Voter { peer: peer(index).key, file: FileId(1), invitation: InvitationId(index.into()) };
        let (head, voters) = (fifth.rank(), Voters::new((0..3).map(voter)));
        let order = Order { era: 1, floor: log.newest().floor, head: Some(head), reached: head.epoch, voters };
        let body = AnchorBody { backed: head, synced: head, lasting: head, ..log.newest().overruled(&CHARTER, order) };
        let proof = Proof::Organiser(FakeSigner(ORGANISER).sign(&body.hash()));
        assert_eq!(log.accept(Anchor { body: body.into(), proof }, VERIFIER), Ok(true));
        (log, first, fifth)
    }

    fn mustered(head: &Seal, members: u32) -> Plan {
        Plan::new(head.hash(), 2, roster(members))
    }

    #[test]
    fn a_roster_that_lacks_this_life_of_a_voter_does_not_show_it_that_everybody_is_back() {
        let (log, first, fifth) = backed();
        let waits = |head, is_seated| log.may_lack_backed(&mustered(head, 3), head, is_seated);
        assert_eq!([waits(&first, false), waits(&first, true), waits(&fifth, false)], [true, false, false]);
    }

    #[test]
    fn nor_does_one_that_came_with_a_seal_from_before_the_backed_epochs() {
        let (log, first, _) = backed();
        assert!(!log.lacks_backed(first.plan(), &first) && log.may_lack_backed(first.plan(), &first, true));
    }

    #[test]
    fn nor_does_one_that_came_with_a_skip_until_an_update_follows() {
        let (log, first, _) = backed();
        let skip = sealed(skipping(&first, 2, Epoch(9)));
        let next = sealed(closing(&skip, 0, &chunks(-1.0)));
        assert_eq!([&skip, &next].map(|head| log.may_lack_backed(head.plan(), head, true)), [true, false]);
    }

    #[test]
    fn a_new_roster_is_due_only_if_the_voters_wait_for_nothing_else() {
        let (log, first, fifth) = backed();
        let [stale, sound] = [&first, &fifth].map(|parent| sealed(skipping(parent, 2, Epoch(9))));
        assert!(log.doubts_roster(stale.plan(), &stale));
        assert!(!log.doubts_roster(&mustered(&stale, 3), &stale) && !log.doubts_roster(sound.plan(), &sound));
        assert!(!log.doubts_roster(&Plan::new(stale.hash(), 0, roster(2)), &stale));
    }

    #[test]
    fn a_skip_on_a_branch_that_lacks_the_backed_epochs_keeps_only_those_who_have_checked_in() {
        let (log, first, fifth) = backed();
        assert_eq!([&first, &fifth].map(|parent| log.skip_keeps_unheard(parent)), [false, true]);
    }
}
