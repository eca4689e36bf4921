//! The organiser's visit for a warrant: whether the voters need one, whom it should name, and whether it has taken effect.
//!
//! All of this goes by the peers' word. A warrant that rests on a false word has no effect, and gives nothing up.

use std::time::Duration;

use super::Visitor;
use crate::types::anchor::{AnchorLog, MAX_SETBACK, Tier, Voter, Voters, Warrant};
use crate::types::branch::Rank;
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
    let has_file = |voter: &Voter| present.iter().any(|it| (it.peer, it.file) == (voter.peer, voter.file));
    let (signers, away): (Vec<Voter>, Vec<Voter>) = log.voters().list().iter().copied().partition(has_file);
    let signers = Vec::from_iter(signers.iter().map(|voter| voter.peer));
    if !log.is_blocking(|peer| signers.contains(peer)) {
        return Err(NoWarrant::TooFew(away));
    }
    if !states.any(|state| is_usable(log, state)) {
        return Err(NoWarrant::NoState);
    }
    if !is_forced && log.could_others_confirm(&signers) {
        return Err(NoWarrant::ManyAway(away));
    }
    Ok(log.draft_warrant(Warrant::BY_STEWARD, signers, successors(log, present)))
}

fn is_usable(log: &AnchorLog, (tier, state): (Tier, Rank)) -> bool {
    tier > Tier::BelowFloor && state.closed.saturating_add(MAX_SETBACK) >= log.newest().lasting.closed
}

/// The next voters among these peers. Those who vote already keep their places.
pub(super) fn successors(log: &AnchorLog, peers: &[Voter]) -> Voters {
    let mut peers = peers.to_vec();
    peers.sort_by_key(|peer| log.voters().get(&peer.peer).is_none());
    Voters::chosen(&peers)
}

impl Visitor {
    /// What has become of the revoked voters, once the peers in reach have been heard.
    pub fn handover(&self) -> Option<Handover> {
        let (survey, voters) = (&self.survey, self.survey.anchors.voters());
        let is_last = survey.confirmed.is_some_and(|(era, _)| era == survey.anchors.id().era) && !survey.has_conflict;
        match voters.list().len() - survey.revoked_voters() {
            left if left < voters.quorum() => survey.has_searched_widely().then_some(Handover::NeedsWarrant),
            left if left < voters.list().len() => survey.is_complete().then_some(Handover::Pending),
            voters if is_last => survey.is_complete().then_some(Handover::Done { voters }),
            _ => survey.has_settled().then_some(Handover::Unconfirmed),
        }
    }

    /// Whether the voters can make anchors, once that is known.
    pub fn quorum(&self) -> Option<Quorum> {
        let (survey, log) = (&self.survey, &self.survey.anchors);
        let Some((_, since)) = self.surveyed else {
            return self.is_deserted().then_some(Quorum::Unknown);
        };
        if self.has_seen_quorum_work() {
            return survey.has_searched_widely().then_some(Quorum::Working);
        }
        let can_go_on = self.states().any(|state| is_usable(log, state)) && self.are_enough_present();
        let is_known = survey.has_searched_widely() && (!survey.is_fresh() || survey.now - since > NEXT_ANCHOR);
        is_known.then_some(if can_go_on { Quorum::InReach } else { Quorum::Lacking })
    }

    /// Whether the voters have made an anchor during the visit. To know that takes no search for all peers.
    pub fn has_seen_quorum_work(&self) -> bool {
        self.survey.is_fresh() && self.surveyed.is_some_and(|(first, _)| self.survey.anchors.id() > first)
    }

    fn are_enough_present(&self) -> bool {
        let present = self.survey.present();
        self.survey.anchors.suffice(|voter| Some(present.iter().find(|it| it.peer == voter.peer)?.file != voter.file))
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
