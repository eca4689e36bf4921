//! The organiser's visit for a warrant: whether the voters need one, whom it should name, and whether it has taken effect.
//!
//! All of this goes by the peers' word. A warrant that rests on a false word has no effect, and gives nothing up.

use std::time::Duration;

use super::Visitor;
use crate::types::anchor::{AnchorLog, MAX_SETBACK, Tier, Voter, Voters, Warrant};
use crate::types::branch::Rank;
use crate::types::ids::PeerKey;
use crate::types::time::ms;

/// An anchor that some peer calls fresh is followed by another within this long, if there is a quorum.
const NEXT_ANCHOR: Duration = ms(30_000);

/// How far the voters are with the handover that drops those of them who are revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Handover {
    /// None of these voters is revoked.
    Done {
        /// How many there are.
        voters: usize,
    },
    /// None is revoked in the newest list in reach, but that may not be the last.
    Unconfirmed,
    /// The others are a quorum, and have not made it yet.
    Pending,
    /// The others are no quorum, so it takes a warrant.
    NeedsWarrant,
}

/// Whether the voters can make anchors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quorum {
    /// They have made one during this visit.
    Working,
    /// Enough of them are there with their vote files, and they have a state to go on from.
    InReach,
    /// Neither.
    Lacking,
    /// No peer has answered.
    Unknown,
}

/// Why no warrant will do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NoWarrant {
    /// These voters are away or have lost their vote files, and could have made anchors without the others.
    TooFew(Vec<Voter>),
    /// These voters are away or have lost their vote files. If they came back alone they could confirm each other, and
    /// train without what is saved under the warrant.
    ManyAway(Vec<Voter>),
    /// These voters are away or have lost their vote files. If one of the others is on an old disk, they may have saved
    /// what nobody here remembers.
    NoneToSpare(Vec<Voter>),
    /// The peers in reach have two logs.
    TwoLogs,
    /// No peer in reach has a state on which the voters would vote.
    NoState,
}

/// The warrant under which the peers that are `present` take over, without its id and signature. `states` are theirs.
///
/// Every present voter signs, since a warrant bears as many old disks as it has signers to spare.
pub fn warrant_for(
    log: &AnchorLog,
    present: &[Voter],
    mut states: impl Iterator<Item = (Tier, Rank)>,
    is_forced: bool,
) -> Result<Warrant, NoWarrant> {
    let (signers, away) = signers_and_absent(log, present);
    if !log.is_blocking(|peer| signers.contains(peer)) {
        return Err(NoWarrant::TooFew(away));
    }
    if !states.any(|state| is_usable(log, state)) {
        return Err(NoWarrant::NoState);
    }
    if !is_forced && log.could_others_confirm(&signers) {
        return Err(NoWarrant::ManyAway(away));
    }
    if !is_forced && !have_one_to_spare(log, &signers) {
        return Err(NoWarrant::NoneToSpare(away));
    }
    Ok(log.draft_warrant(Warrant::BY_STEWARD, signers, successors(log, present)))
}

/// The voters who are `present` with their vote files, and the others.
pub(super) fn signers_and_absent(log: &AnchorLog, present: &[Voter]) -> (Vec<PeerKey>, Vec<Voter>) {
    let has_file = |voter: &Voter| present.iter().any(|it| (it.peer, it.file) == (voter.peer, voter.file));
    let (signers, away): (Vec<Voter>, Vec<Voter>) = log.voters().list().iter().copied().partition(has_file);
    (signers.iter().map(|voter| voter.peer).collect(), away)
}

/// Whether these voters are blocking without any one of them, whose disk may be a snapshot.
fn have_one_to_spare(log: &AnchorLog, signers: &[PeerKey]) -> bool {
    !signers.is_empty() && signers.iter().all(|one| log.is_blocking(|peer| peer != one && signers.contains(peer)))
}

/// Whether those who are `present` may speak for all the voters: the others can have saved nothing by themselves, and could
/// not go on by themselves.
pub(super) fn speak_for_all(log: &AnchorLog, present: &[Voter]) -> bool {
    let (signers, _) = signers_and_absent(log, present);
    log.is_quorum(log.voters(), |voter| has_forgotten(present, voter))
        || have_one_to_spare(log, &signers) && !log.could_others_confirm(&signers)
}

/// Whether those who are `present` can make anchors, even if they have all just started.
pub(super) fn are_enough(log: &AnchorLog, present: &[Voter]) -> bool {
    log.suffice_after_start(|voter| has_forgotten(present, voter))
}

/// See [`AnchorLog::suffice`].
fn has_forgotten(present: &[Voter], voter: &Voter) -> Option<bool> {
    Some(present.iter().find(|it| it.peer == voter.peer)?.file != voter.file)
}

fn is_usable(log: &AnchorLog, (tier, state): (Tier, Rank)) -> bool {
    tier > Tier::BelowFloor && state.closed.saturating_add(MAX_SETBACK) >= log.newest().lasting.closed
}

/// The next voters among these peers. Those who vote already keep their places.
pub(super) fn successors(log: &AnchorLog, peers: &[Voter]) -> Voters {
    let mut peers = peers.to_vec();
    peers.sort_by_key(|peer| log.voters().get(&peer.peer).is_none());
    // If only one volunteer is left, the run goes on saving with its machines.
    log.choose_fairly(&peers, Voters::can_save).unwrap_or_else(|| Voters::chosen(&peers))
}

impl Visitor {
    /// What has become of the revoked voters, once the peers in reach have been heard.
    pub fn handover(&self) -> Option<Handover> {
        let (survey, voters) = (&self.survey, self.survey.anchors.voters());
        match voters.list().len() - survey.revoked_voters() {
            _ if !survey.is_quorum_unrevoked() => survey.has_searched_widely().then_some(Handover::NeedsWarrant),
            left if left < voters.list().len() => survey.is_complete().then_some(Handover::Pending),
            voters if survey.knows_voters() => survey.is_complete().then_some(Handover::Done { voters }),
            _ => survey.has_waited_in_vain().then_some(Handover::Unconfirmed),
        }
    }

    /// Whether the voters can make anchors, once that is known.
    pub fn quorum(&self) -> Option<Quorum> {
        let (survey, log) = (&self.survey, &self.survey.anchors);
        let Some((first, since)) = self.surveyed else {
            return self.is_deserted().then_some(Quorum::Unknown);
        };
        if survey.is_fresh() && log.id() > first {
            return survey.has_searched_widely().then_some(Quorum::Working);
        }
        let can_go_on = self.states().any(|state| is_usable(log, state)) && self.are_enough_present();
        let is_known = survey.has_searched_widely() && (!survey.is_fresh() || survey.now - since > NEXT_ANCHOR);
        is_known.then_some(if can_go_on { Quorum::InReach } else { Quorum::Lacking })
    }

    fn are_enough_present(&self) -> bool {
        are_enough(&self.survey.anchors, &self.survey.present())
    }

    fn states(&self) -> impl Iterator<Item = (Tier, Rank)> {
        self.survey.holdings().filter_map(|(_, holdings)| holdings.held)
    }

    /// See [`warrant_for`]. Ask once [`quorum`](Self::quorum) or [`handover`](Self::handover) has an answer.
    ///
    /// A peer that is still reading its disk is taken to have the floor, so that nothing is given up for want of patience.
    pub fn warrant(&self, is_forced: bool) -> Result<Warrant, NoWarrant> {
        let (survey, newest) = (&self.survey, self.survey.anchors.newest());
        if survey.has_conflict {
            return Err(NoWarrant::TwoLogs);
        }
        let is_reading = survey.holdings().any(|(_, holdings)| holdings.is_reading);
        let unread = is_reading.then_some((Tier::HasHead, newest.head));
        warrant_for(&survey.anchors, &survey.present(), self.states().chain(unread), is_forced)
    }

    /// The unforced warrant that drops revoked voters. It needs no signer to spare if all the others sign, since there is
    /// nobody left to wait for.
    pub fn warrant_after_revocation(&self) -> Result<Warrant, NoWarrant> {
        match self.warrant(false) {
            Err(NoWarrant::NoneToSpare(away)) if away.len() == self.survey.revoked_voters() => self.warrant(true),
            other => other,
        }
    }

    /// Whether all the signers of a warrant have been there since the [last look](Self::look_again), once that is known.
    pub fn are_signers_there(&self, warrant: &Warrant) -> Option<bool> {
        let (present, _) = signers_and_absent(&self.survey.anchors, &self.survey.surely_present());
        let are_there = warrant.signers.iter().all(|signer| present.contains(signer));
        (are_there || self.survey.is_renewal_over()).then_some(are_there)
    }

    /// Begins to hand a signed warrant to every peer in reach.
    pub fn deliver_warrant(&mut self, warrant: Warrant) {
        _ = self.survey.anchors.add_warrant(warrant.clone(), &*self.survey.verifier);
        self.warrant = Some(warrant);
        self.survey.hurry();
    }

    /// Whether that has ended in a handover to others than it names, too few of whom are there. Its signers were locked on
    /// that handover, so it takes a second warrant.
    pub fn has_warrant_lapsed(&self) -> bool {
        let log = &self.survey.anchors;
        self.warrant.as_ref().is_some_and(|it| it.handover != log.handover() && it.next != *log.voters())
            && !self.are_enough_present()
    }

    /// Whether the voters have handed over since that, and their successors have made an anchor.
    pub fn is_warrant_in_effect(&self) -> bool {
        let log = &self.survey.anchors;
        self.warrant.as_ref().is_some_and(|it| it.handover != log.handover()) && log.newest().voters.is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{CHARTER, ORGANISER, VERIFIER, peer};
    use crate::types::anchor::{Anchor, Order, Proof};
    use crate::types::charter::Charter;
    use crate::types::ids::{Epoch, FileId, InvitationId};
    use crate::types::keys::{FakeSigner, Signer};
    use crate::types::seal::Seal;

    #[test]
    fn recover_does_not_count_on_the_warrant_of_a_steward_that_may_have_restarted() {
        let voter =
            |index: u32| Voter { peer: peer(index).key, file: FileId(1), invitation: InvitationId(index.into()) };
        let (mut charter, present) = (Charter::clone(&CHARTER), [0, 1].map(voter));
        charter.clauses.steward = Some(present[0].peer);
        let mut log = AnchorLog::new(&charter, ORGANISER);
        let (floor, voters) = (log.newest().floor, Voters::new((0..4).map(voter)));
        let body = log.newest().overruled(&charter, Order { era: 1, floor, head: None, reached: Epoch(0), voters });
        log.accept(Anchor::order(body, &[].into(), |digest| FakeSigner(ORGANISER).sign(digest)), VERIFIER).unwrap();
        for (id, signer, is_enough) in [(Warrant::BY_STEWARD, present[0].peer, false), (2, ORGANISER, true)] {
            let draft = log.draft_warrant(id, present.map(|it| it.peer), Voters::new(present));
            let warrant = Warrant { signature: FakeSigner(signer).sign(&draft.digest()), ..draft };
            assert_eq!(log.add_warrant(warrant, VERIFIER), Ok(true));
            assert_eq!(are_enough(&log, &present), is_enough);
        }
    }

    #[test]
    fn once_four_invitations_have_voted_the_organiser_gives_none_of_them_a_quorum_while_another_is_there() {
        let voter = |(index, of)| Voter { peer: peer(index).key, file: FileId::FOUNDER, invitation: InvitationId(of) };
        let mut log = AnchorLog::new(&CHARTER, ORGANISER);
        let four = Voters::new([(0, 0), (1, 1), (2, 2), (3, 3)].map(voter));
        let body = log.next(&Seal::genesis(&CHARTER), Default::default(), log.newest().floor, Some(four));
        assert!(log.restore(Anchor { body: body.into(), proof: Proof::Charter }));
        let places = |present: &[Voter]| {
            let next = successors(&log, present);
            (next.list().iter().filter(|it| it.invitation == InvitationId(1)).count(), next.quorum())
        };
        assert_eq!(places(&[(1, 1), (4, 1), (5, 1), (6, 1), (0, 0)].map(voter)), (2, 3));
        assert_eq!(places(&[(1, 1), (4, 1), (5, 1), (7, 7), (0, 0)].map(voter)), (1, 3));
        assert_eq!(places(&[(1, 1), (4, 1), (5, 1)].map(voter)), (3, 3));
    }
}
