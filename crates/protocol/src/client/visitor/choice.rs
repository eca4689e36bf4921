//! Which state a visitor takes. The anchors decide that, and the peers' word only says whom to ask for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Visitor;
use crate::client::download::Download;
use crate::client::request::{Unanchored, VisitError, Wish};
use crate::peer::lender::MAX_STORED;
use crate::types::anchor::{PastFloor, Tier};
use crate::types::branch::{HOLDERS_TO_SAVE, Rank};
use crate::types::chain::Chain;
use crate::types::ids::{Epoch, PeerId, SealName};
use crate::types::seal::Seal;
use crate::types::time::ms;
use crate::wire::message::{Borrow, Holdings, Sought, Visit};

/// Those who say that they have the newest state get this long to lend it, before the next best are asked too.
const HEAD_START: Duration = ms(1500);

impl Visitor {
    /// Whether the newest anchor names a state as its floor or as a past floor.
    pub(super) fn is_anchored(&self, state: &Rank) -> bool {
        let anchor = self.survey.anchors.newest();
        let Rank { epoch, closed, seal, .. } = *state;
        *state == anchor.floor.rank || anchor.past.contains(&PastFloor { epoch, closed, seal })
    }

    /// The newest floor that is known to have had three holders' receipts. They may have been on an anchor that only the
    /// peers have seen. The word of two voters is taken for that, but only of what is anchored anyway.
    pub fn saved(&self) -> Option<Rank> {
        let voters = self.survey.anchors.voters();
        let said = self.survey.holdings().filter(|(peer, _)| voters.get(&peer.key).is_some());
        let said = said.filter_map(|(peer, holdings)| Some((peer.key, holdings.saved?.rank)));
        let said = BTreeMap::from_iter(said.filter(|(_, rank)| self.is_anchored(rank)));
        let mut said = Vec::from_iter(said.into_values());
        said.sort_by_key(|rank| rank.closed);
        let own = self.disk.saved.map(|saved| saved.rank).filter(|rank| self.is_anchored(rank));
        let proved = self.survey.anchors.saved().map(|saved| saved.rank);
        [said.into_iter().nth_back(1), own, proved].into_iter().flatten().max_by_key(|rank| rank.closed)
    }

    /// The newest anchored checkpoint that anybody says is saved. That is enough to fetch it, and not to call it so.
    fn said_to_be_saved(&self) -> Option<Rank> {
        let said = self.survey.holdings().filter_map(|(_, holdings)| Some(holdings.saved?.rank));
        said.filter(|rank| self.is_anchored(rank)).chain(self.saved()).max_by_key(|rank| rank.closed)
    }

    /// Whether a state is anchored or is the very one that the user has named.
    fn is_allowed(&self, state: &Rank) -> bool {
        let is_named = self.wish == Some(Wish::Seal(SealName::of(state.seal)));
        self.is_anchored(state) || is_named
    }

    /// Those of them that a peer in reach, or the visitor's own disk, is said to have.
    fn in_reach(&self) -> BTreeSet<Rank> {
        let stored = self.survey.holdings().flat_map(|(_, it)| it.stored.iter().copied().chain(it.held.map(|it| it.1)));
        let all = stored.chain(self.disk.states.iter().map(|seal| seal.rank()));
        all.filter(|rank| rank.closed > 0 && self.is_allowed(rank)).collect()
    }

    /// What else the disks in reach are said to have, for one whose wish cannot be met.
    pub fn unanchored(&self) -> Unanchored {
        let stored = self.survey.holdings().flat_map(|(_, it)| it.stored.iter().copied());
        let all = stored.chain(self.disk.states.iter().map(|seal| seal.rank()));
        let epoch = if let Some(Wish::Epoch(epoch)) = self.wish { Some(epoch) } else { None };
        Unanchored::near(epoch, all.filter(|rank| !self.is_allowed(rank)))
    }

    /// Tells a peer whose catalogue is full what is wished for, so that its next ones list that.
    pub(super) fn seek(&mut self, peer: PeerId) {
        let sought = match self.wish {
            Some(Wish::Epoch(epoch)) => Sought::Near(epoch),
            Some(Wish::Seal(name)) => Sought::Seal(name),
            _ => return,
        };
        let has_more = |it: &Holdings| it.stored.len() == MAX_STORED && it.version >= Sought::VERSION;
        if self.survey.holdings().any(|(other, holdings)| other == peer && has_more(holdings)) {
            self.survey.say(peer, Visit::Seek(sought));
        }
    }

    /// The checkpoint that is wished for, if the wish is for one.
    pub(super) fn target(&self) -> Option<Rank> {
        let floor = Some(self.survey.anchors.newest().floor.rank).filter(|floor| floor.closed > 0);
        match self.wish? {
            // A floor that is not saved yet may have no holder in reach.
            Wish::Saved => floor.filter(|floor| self.in_reach().contains(floor)).or(self.said_to_be_saved()).or(floor),
            // Not all of a past floor's rank is anchored, so a liar can list it under a false one. Then the two take turns.
            Wish::Epoch(epoch) => {
                let ranks = Vec::from_iter(self.in_reach().into_iter().filter(|rank| rank.epoch == epoch));
                ranks.get(self.turn().checked_rem(ranks.len())?).copied()
            }
            Wish::Seal(name) => {
                let ranks = Vec::from_iter(self.in_reach().into_iter().filter(|rank| SealName::of(rank.seal) == name));
                ranks.get(self.turn().checked_rem(ranks.len())?).copied()
            }
            Wish::Newest | Wish::Best => None,
        }
    }

    fn turn(&self) -> usize {
        self.choosing_since.map_or(0, |since| (self.survey.now - since).div_duration_f64(HEAD_START) as usize)
    }

    /// Whether it has heard enough to choose. A past floor may soon be dropped, so that is borrowed at once.
    pub(super) fn may_choose(&self) -> bool {
        match self.wish {
            None => false,
            Some(Wish::Epoch(_) | Wish::Seal(_)) => true,
            Some(Wish::Saved | Wish::Newest) => self.survey.has_settled() && !self.awaits_last_save(),
            Some(Wish::Best) => self.survey.has_searched_widely(),
        }
    }

    /// Whether the run has paused or ended, and the voters are about to save its last state.
    pub(super) fn awaits_last_save(&self) -> bool {
        let saved = self.saved().map_or(0, |saved| saved.closed);
        let is_beyond = |(tier, held): (Tier, Rank)| tier >= Tier::HasHead && held.closed > saved;
        self.wish == Some(Wish::Saved)
            && self.survey.is_fresh()
            && self.survey.anchors.voters().can_save()
            && self.survey.age() < self.saving_patience()
            && self.survey.holdings().any(|(_, it)| it.halt.is_some() && it.held.is_some_and(is_beyond))
    }

    /// The worst that the newest state may be. Saved epochs are given up only if no peer says that it has them, or may have.
    fn lowest_tier(&self) -> Tier {
        let (id, floor) = (self.survey.anchors.id(), self.survey.anchors.newest().floor.rank);
        let has_none = |it: &Holdings| {
            let is_known = it.anchor == id && !it.is_reading;
            is_known && !it.stored.contains(&floor) && it.held.is_none_or(|(tier, _)| tier == Tier::BelowFloor)
        };
        let gives_up = self.wish == Some(Wish::Best) && self.survey.holdings().all(|(_, holdings)| has_none(holdings));
        if gives_up { Tier::BelowFloor } else { Tier::LacksBacked }
    }

    /// The states that the peers are at, if the wish is for one of them.
    pub(super) fn newest_states(&self) -> impl Iterator<Item = (PeerId, (Tier, Rank))> {
        let (lowest, is_wished) = (self.lowest_tier(), matches!(self.wish, Some(Wish::Newest | Wish::Best)));
        let read = self.survey.holdings().filter(move |(_, holdings)| is_wished && !holdings.is_reading);
        read.filter_map(|(peer, holdings)| Some((peer, holdings.held?))).filter(move |(_, held)| held.0 >= lowest)
    }

    /// How to ask a peer for its newest state, if its turn has come.
    pub(super) fn newest_of(&self, peer: PeerId) -> Option<Borrow> {
        let (_, theirs) = self.newest_states().find(|(other, _)| *other == peer)?;
        let better = BTreeSet::from_iter(self.newest_states().map(|(_, held)| held).filter(|&held| held > theirs));
        let head = self.survey.anchors.newest().head;
        let borrow = if self.survey.is_fresh() { Borrow::NewestFrom(head) } else { Borrow::Newest };
        (better.len() <= self.turn() && !self.lacks_witnesses(theirs.1)).then_some(borrow)
    }

    /// Whether a state is wished for as the newest beside a quorum, and is neither the anchored head nor held by two
    /// voters. One member can make itself the only decider of an inherited round, and seal any state there.
    /// If fewer voters are in reach, those will do: peers hold only their tips, which in a quick run are never the head.
    fn lacks_witnesses(&self, state: Rank) -> bool {
        let (voters, head) = (self.survey.anchors.voters(), self.survey.anchors.newest().head);
        let in_reach = self.survey.holdings().map(|(peer, _)| peer.key);
        let in_reach = BTreeSet::from_iter(in_reach.filter(|key| voters.get(key).is_some()));
        let witnesses = self.survey.holders_of(state).map(|peer| peer.key).filter(|key| in_reach.contains(key));
        let is_guarded = self.wish == Some(Wish::Newest) && self.survey.is_fresh() && !voters.are_few();
        is_guarded && state != head && BTreeSet::from_iter(witnesses).len() < in_reach.len().min(2)
    }

    /// Whether the last of these seals is what was asked for.
    ///
    /// A seal can claim any ancestors. So while there is a quorum, the newest state must be linked to the anchor's head
    /// by inherited rounds, whose seals nobody but their deciders can make.
    pub(super) fn is_as_asked(&self, asked: Borrow, seals: &[Seal]) -> bool {
        let (anchor, [first, ..], [.., last]) = (self.survey.anchors.newest(), seals, seals) else { return false };
        match asked {
            Borrow::Exactly(rank) => last.rank() == rank && self.is_still_right(last),
            Borrow::Newest => {
                !self.survey.is_fresh() && last.epoch <= anchor.epoch_limit() && self.is_still_right(last)
            }
            Borrow::NewestFrom(head) => {
                let mut chain = Chain::new(first.clone());
                chain.extend(seals.to_vec(), self.charter.staleness).is_ok()
                    && chain.tip().hash() == last.hash()
                    && chain.is_inherited_from(head.seal, None)
                    && (last.rank() == head || !self.lacks_witnesses(last.rank()))
            }
        }
    }

    /// Whether a state will do, after all that has been learnt since it was chosen. The floor moves on during a download,
    /// which must not start again for that. An order does end it.
    pub(super) fn is_still_right(&self, seal: &Seal) -> bool {
        let anchor = self.survey.anchors.newest();
        let is_same_era = self.download.as_ref().is_some_and(|download| download.era == anchor.id.era);
        match self.wish {
            Some(Wish::Newest | Wish::Best) if is_same_era && self.survey.is_fresh() => true,
            Some(Wish::Newest | Wish::Best) => anchor.tier(seal) >= self.lowest_tier(),
            _ => is_same_era || self.is_allowed(&seal.rank()),
        }
    }

    /// Whether anybody says that it has what is wished for.
    pub(super) fn has_choice(&self) -> bool {
        self.target().is_some_and(|target| self.in_reach().contains(&target)) || self.newest_states().next().is_some()
    }

    pub(super) fn has_other_than(&self, download: &Download) -> bool {
        let ours = download.seal.rank();
        self.has_choice() && self.target() != Some(ours) && self.survey.holders_of(ours).next().is_none()
            || self.newest_states().any(|(_, (_, rank))| rank != ours)
    }

    /// Why the wish cannot be had, if that is clear or time `is_up`.
    pub(super) fn failure(&self, is_up: bool) -> Option<VisitError> {
        let (anchor, target) = (self.survey.anchors.newest(), self.target());
        let in_reach = |except: Epoch| {
            let epochs = BTreeSet::from_iter(self.in_reach().into_iter().map(|rank| rank.epoch));
            epochs.into_iter().filter(|&epoch| epoch != except).collect()
        };
        let no_lender = |epoch| VisitError::NoLender { epoch, in_reach: in_reach(epoch) };
        match self.wish? {
            _ if self.survey.is_outrun() => is_up.then_some(VisitError::LogOutOfReach),
            Wish::Saved => match self.download.as_ref().map(|download| download.seal.rank()).or(target) {
                Some(rank) => is_up.then(|| no_lender(rank.epoch)),
                None => self.survey.has_settled().then(|| self.nothing_saved()),
            },
            Wish::Epoch(epoch) if self.download.is_some() || target.is_some() => is_up.then(|| no_lender(epoch)),
            Wish::Epoch(epoch) => self.survey.has_searched_widely().then(|| {
                let is_kept = anchor.floor.rank.epoch == epoch || anchor.past.iter().any(|past| past.epoch == epoch);
                if is_kept || !self.survey.is_confirmed() {
                    no_lender(epoch)
                } else {
                    VisitError::NotKept { epoch, in_reach: in_reach(epoch) }
                }
            }),
            Wish::Seal(name) => {
                let is_absent = self.download.is_none() && target.is_none() && self.survey.has_searched_widely();
                (is_up || is_absent).then_some(VisitError::NoSuchSeal(name))
            }
            Wish::Newest | Wish::Best => is_up.then_some(VisitError::NoState),
        }
    }

    fn nothing_saved(&self) -> VisitError {
        let (epoch, answered) = (self.survey.run_epoch(), self.survey.holdings().count() as u32);
        let peers = self.survey.holdings().map(|(_, holdings)| holdings.peers).fold(answered, u32::max);
        let voters = self.survey.anchors.voters().list().len();
        match peers as usize {
            _ if !self.survey.is_confirmed() => VisitError::NoneKnown,
            ..HOLDERS_TO_SAVE => VisitError::TooFewPeers { epoch, peers },
            _ if voters < HOLDERS_TO_SAVE => VisitError::TooFewVoters { epoch, voters },
            _ => VisitError::NoneSavedYet { epoch, every: self.charter.checkpoint_every },
        }
    }
}
