//! The organiser's visit for an order, which overrules the log: what it should say, what it may give up, and whether it has
//! taken effect.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use super::Visitor;
use super::warrants::{are_enough, signers_and_absent, speak_for_all, successors};
use crate::client::request::Wish;
use crate::types::anchor::{Anchor, AnchorBody, AnchorId, AnchorLog, MAX_SUPERSEDED, Order, Tier, Voter};
use crate::types::branch::{HOLDERS_TO_SAVE, Rank};
use crate::types::charter::{Amendments, Charter, Settings};
use crate::types::ids::{Epoch, PeerId, SealName};
use crate::types::seal::Seal;
use crate::wire::message::Message;

/// What the peers in reach know of the organiser's earlier orders and warrants. The key's folder compares it with its own lists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Basis {
    /// The run's id.
    pub run: Hash,
    /// The place of their last handover.
    pub handover: AnchorId,
    /// The ids of the orders and warrants that they have shown, and of those that these supersede.
    pub signed_ids: BTreeSet<u64>,
}

/// Whether the last rollback went back to the checkpoint that is wished for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repeat {
    /// It did not, or the wish is for a recovery.
    No,
    /// A recovery has followed it, and the anchors no longer say where it went.
    Perhaps,
    /// It did, and is the last order that the peers have.
    Yes,
}

/// An order for the organiser to sign, and what it will do.
#[derive(Clone, Debug)]
pub struct Draft {
    /// The order, in the era after the newest that is known here.
    pub order: AnchorBody,
    /// The state that was verified for it.
    pub state: Rank,
    /// The amendments of that state's seal.
    pub sealed: Amendments,
    /// The newest anchor, which it overrules.
    pub overruled: AnchorBody,
    /// The newest epoch that the anchored history is known to have reached.
    pub run_epoch: Epoch,
    /// How many voters there are so far.
    pub voters: usize,
    /// How many peers should have its state on their disks when it takes force.
    pub copies: usize,
    /// Whether a quorum was at work.
    pub is_at_work: bool,
    /// What the peers in reach have shown of earlier orders.
    pub basis: Basis,
    /// The newest backed epoch, if this is a recovery whose state lacks more than one backed update.
    pub lacks_backed: Option<Epoch>,
    /// What it does to saved checkpoints.
    pub stakes: Stakes,
}

/// What is known of the saved checkpoints that an order may give up.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stakes {
    /// The newest that it is known to give up. For a rollback, those of the anchored history do not count.
    pub given_up: Option<Epoch>,
    /// Whether it is a recovery from a state that the last rollback may have undone.
    pub undoes_rollback: bool,
    /// Whether some peer has another log of anchors, whose history it ends.
    pub has_conflict: bool,
    /// Whether so many voters have answered that they can have saved nothing which is unknown here.
    pub is_complete: bool,
    /// Whether enough voters are there to make anchors, counting those who report to a leader in reach.
    pub has_quorum: bool,
    /// Whether the voters who are away could go on without the order, or may have saved what nobody here remembers.
    pub are_many_away: bool,
    /// Whether the order would have one voter, or fewer peers are in reach than should have its state.
    pub lacks_peers: bool,
    /// The voters who have not answered, or have lost their vote files.
    pub silent: Vec<Voter>,
}

impl Draft {
    /// Whether its head is a working quorum's, and not the state that was verified. Nobody in reach need have it.
    pub fn is_head_unverified(&self) -> bool {
        self.order.head != self.state
    }

    /// The amendments that its order is to [name](Anchor::order_under): the most that its head can still be given, of those that
    /// an `anchored` seal has and those that the organiser's folder has seen `confirmed`. None before version 3003.
    pub fn amendments(&self, charter: &Charter, anchored: Option<Amendments>, confirmed: &Amendments) -> Amendments {
        let of_head = if self.is_head_unverified() { anchored.as_ref() } else { Some(&self.sealed) };
        let Some(of_head) = of_head else { return Amendments::default() };
        let named =
            anchored.iter().chain([confirmed]).fold(of_head, |best, it| if it.includes(best) { it } else { best });
        let began = |at: usize| (named.list()[at].from <= self.order.reached.next()).then_some(0);
        if Settings::under(charter, named.list(), began).version >= 3003 {
            named.clone()
        } else {
            Amendments::default()
        }
    }
}

impl Stakes {
    /// Whether something saved, or a rollback, is known to be lost.
    pub fn is_loss(&self) -> bool {
        self.given_up.is_some() || self.undoes_rollback || self.has_conflict
    }
}

/// How far an order has got.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// Its voters have made an anchor.
    InEffect,
    /// The swarm has an order that supersedes it, or conflicts with it.
    Outranked,
    /// Neither, so far.
    Pending {
        /// How many peers in reach have taken it. Others may have, and have gone out of reach since.
        taken: usize,
        /// How many of its voters must vote.
        needed: usize,
        /// Those of its voters who have not taken it, are out of reach, or have no state that it allows.
        missing: Vec<Voter>,
    },
}

impl Visitor {
    /// What the peers in reach know of earlier orders and warrants.
    pub fn basis(&self) -> Basis {
        let signed_ids = self.survey.signed_ids().into_iter().rev().take(MAX_SUPERSEDED).collect();
        Basis { run: self.charter.id(), handover: self.survey.anchors.handover_id(), signed_ids }
    }

    /// The most amendments that a peer in reach knows of.
    pub fn amendments_in_reach(&self) -> usize {
        self.survey.answers().map(|(_, holdings)| holdings.amendments).max().unwrap_or(0)
    }

    /// Whether the peers in reach, or they and its own disk, have two logs.
    pub fn has_conflict(&self) -> bool {
        self.survey.has_conflict
    }

    /// Has it go by the log of the peer at these addresses, whatever its own disk and the others say. Call it before the rest.
    pub fn go_by(&mut self, addresses: Vec<SocketAddr>) {
        self.survey.follow(AnchorLog::new(&self.charter, *self.survey.anchors.organiser()), addresses);
    }

    /// The place of the newest anchor in reach.
    pub fn newest(&self) -> AnchorId {
        self.survey.anchors.id()
    }

    /// The order that goes on from the state which it has [verified](Self::verify): a rollback to a checkpoint that was
    /// wished for, or else a recovery. `None` if no peer in reach may vote.
    pub fn draft(&self) -> Option<Draft> {
        let (seal, log) = (&self.download.as_ref()?.seal, &self.survey.anchors);
        let newest = log.newest();
        let (floor, head) = match self.wish? {
            Wish::Saved | Wish::Epoch(_) | Wish::Seal(_) => (seal.checkpoint(), None),
            // The holders of a fresh anchor's floor and head were there a moment ago, and may be back in time.
            _ if self.survey.is_fresh() => (newest.floor, Some(head_beside_quorum(newest, seal))),
            _ if newest.tier(seal) > Tier::BelowFloor => (newest.floor, Some(seal.rank())),
            _ => (seal.checkpoint(), Some(seal.rank())),
        };
        let marks = self.survey.holdings().map(|(_, holdings)| holdings.mark);
        let reached = marks.filter(|&mark| mark <= newest.epoch_limit()).fold(seal.epoch, Epoch::max);
        let voters = successors(log, &self.nominees(head.is_none()));
        let voters = Some(voters).filter(|voters| !voters.list().is_empty())?;
        // Epoch 0 is no checkpoint, and nothing is lost with it.
        let most = voters.list().len().max(log.voters().list().len());
        let copies = if seal.epoch == Epoch(0) { 0 } else { most.clamp(2, HOLDERS_TO_SAVE) };
        let order = Order { era: newest.id.era.saturating_add(1), floor, head, reached, voters };
        // Epoch numbers do not show that, as a stale branch skips to the run's.
        let is_lacking = head.is_some() && newest.lacks_lasting(seal);
        let mut draft = Draft {
            order: log.draft(&self.charter, order, seal),
            state: seal.rank(),
            sealed: seal.course().amendments().clone(),
            overruled: newest.clone(),
            run_epoch: self.survey.run_epoch(),
            voters: log.voters().list().len(),
            copies,
            is_at_work: self.survey.is_fresh(),
            basis: self.basis(),
            lacks_backed: is_lacking.then_some(newest.lasting.epoch),
            stakes: Stakes::default(),
        };
        draft.stakes = self.stakes(&draft, seal);
        Some(draft)
    }

    /// Who may vote under an order. A recovery is the last resort, so it counts only on peers that have answered themselves.
    fn nominees(&self, is_rollback: bool) -> Vec<Voter> {
        if is_rollback { self.survey.present() } else { self.survey.candidates().collect() }
    }

    /// Whether the wish repeats a rollback. That is known even if the checkpoint is no longer to be had.
    pub fn repeat(&self) -> Repeat {
        let (last, seal) = (self.survey.anchors.first(), self.download.as_ref().map(|download| &download.seal));
        let is_same = match (self.wish, seal) {
            (None | Some(Wish::Newest | Wish::Best), _) => return Repeat::No,
            (_, Some(seal)) => seal.checkpoint() == last.floor,
            (Some(Wish::Epoch(epoch)), None) if epoch > last.reached => return Repeat::No,
            (Some(Wish::Epoch(epoch)), None) => epoch == last.floor.rank.epoch,
            (Some(Wish::Seal(name)), None) => name == SealName::of(last.floor.rank.seal),
            (Some(Wish::Saved), None) => false,
        };
        match last.is_rollback() {
            true if is_same => Repeat::Yes,
            false if seal.map_or(0, |seal| seal.eras.rollback) < last.rollback => Repeat::Perhaps,
            _ => Repeat::No,
        }
    }

    /// What the order of a draft, whose state is that of `seal`, would give up by all that is known now.
    fn stakes(&self, draft: &Draft, seal: &Seal) -> Stakes {
        let (survey, order, newest) = (&self.survey, &draft.order, self.survey.anchors.newest());
        let keeps_floor = newest.floor == order.floor;
        // Beside a quorum the order's floor may be beyond the state that was verified.
        let is_kept = |saved: Rank| keeps_floor && newest.has_passed(saved) == Some(true);
        let leaves_floor = !keeps_floor && !order.is_rollback();
        let is_past = seal.epoch == Epoch(0) || newest.has_passed(seal.rank()) == Some(true);
        let undoes_rollback = leaves_floor && seal.eras.rollback < newest.rollback && !is_past;
        // An undone state is below the floor even if it descends from it, as it may until something later is saved.
        let may_have_floor = undoes_rollback
            && newest.floor.rank.rollback < newest.rollback
            && seal.descent_from(&newest.floor) != Some(false);
        let floor = Some(newest.floor.rank).filter(|_| leaves_floor && !may_have_floor);
        // These are only the peers' word, but one may be all that is left of a later anchor, or of another log.
        let is_lost = |saved: &Rank| match order.is_rollback() {
            true => saved.closed > newest.floor.rank.closed,
            // A peer that has long been off names one that is older than the floor, and than the lineage remembers.
            false if saved.closed < order.floor.rank.closed && !seal.lineage.reaches_back_to(saved.epoch) => false,
            false => !(seal.has_behind_it(*saved) || is_kept(*saved)),
        };
        let claimed = survey.claims().filter(|saved| !self.is_anchored(saved) && is_lost(saved));
        let (present, is_alone) = (survey.surely_present(), order.voters.iter().any(|it| it.list().len() == 1));
        Stakes {
            given_up: claimed.chain(floor).map(|saved| saved.epoch).max(),
            undoes_rollback,
            has_conflict: survey.has_conflict,
            is_complete: survey.knows_last_floor(),
            has_quorum: are_enough(&survey.anchors, &present),
            are_many_away: !speak_for_all(&survey.anchors, &present),
            lacks_peers: is_alone || survey.peers_in_reach() < draft.copies,
            silent: signers_and_absent(&survey.anchors, &self.nominees(order.is_rollback())).1,
        }
    }

    /// Asks everybody anew, after a wait for the organiser. See [`Self::still_holds`].
    pub fn look_again(&mut self) {
        self.survey.renew();
    }

    /// Whether the order of a draft would still do what was said of it, by the answers since the last look. Its state must be
    /// on loan, a quorum of its voters must be there, and there must have been no other order or warrant, no new anchor, and
    /// no news of a greater loss.
    pub fn still_holds(&self, draft: &Draft) -> Option<bool> {
        let (survey, newest, said) = (&self.survey, self.survey.anchors.newest(), &draft.stakes);
        let lent = self.download.as_ref().filter(|it| it.seal.rank() == draft.state && self.sure_lenders().count() > 0);
        let is_as_said = |now: Stakes| {
            // Voters who are at work have votes open, so they seldom know their last floor.
            let is_at_work = draft.is_at_work && survey.is_fresh() && now.has_quorum;
            (now.is_complete || !said.is_complete || is_at_work)
                && now.given_up <= said.given_up
                && now.has_conflict == said.has_conflict
                && now.has_quorum >= said.has_quorum
                && now.are_many_away <= said.are_many_away
                && now.lacks_peers <= said.lacks_peers
        };
        let present = survey.surely_present();
        let has_voters = draft.order.voters.iter().all(|voters| {
            voters
                .list()
                .iter()
                .filter(|voter| present.iter().any(|it| (it.peer, it.file) == (voter.peer, voter.file)))
                .count()
                >= voters.quorum()
        });
        // A quorum that was at work goes on making anchors. The organiser was told that a rollback undoes those, but a
        // recovery must not put the floor back.
        let keeps_floor = draft.order.is_rollback() || newest.floor == draft.overruled.floor;
        let is_unchanged = newest.id == draft.overruled.id || draft.is_at_work && keeps_floor;
        let is_same = is_unchanged && self.basis().signed_ids.is_subset(&draft.basis.signed_ids);
        let holds = is_same && has_voters && lent.is_some_and(|it| is_as_said(self.stakes(draft, &it.seal)));
        (survey.is_complete() && (holds || !is_same || survey.is_renewal_over())).then_some(holds)
    }

    /// Begins to put a signed order in force. The state's lenders get it first, and only once as many have reserved
    /// it as have [copies](Self::copies) now. No other peer gets it before one of them has it.
    pub fn deliver(&mut self, order: Anchor) {
        self.order = Some((order, self.keepers().min(HOLDERS_TO_SAVE)));
        self.forget_prepared_copies();
        self.survey.hurry();
    }

    /// How far the order has got, if there is one.
    pub fn delivery(&self) -> Option<Delivery> {
        let (signed, ours) = (&self.order.as_ref()?.0, self.survey.anchors.id());
        let order = &signed.body;
        let voters = order.voters.as_ref()?;
        let taken = self.survey.holdings().filter(|(_, holdings)| holdings.anchor.era == order.id.era);
        let ready = taken.clone().filter(|(_, it)| it.held.is_some_and(|(tier, _)| tier > Tier::BelowFloor));
        let missing = voters.list().iter().filter(|voter| ready.clone().all(|(peer, _)| peer.key != voter.peer));
        Some(match ours {
            AnchorId { era, number: 1.. } if era == order.id.era => Delivery::InEffect,
            AnchorId { era, .. } if era > order.id.era || self.survey.anchors.is_rival(signed) => Delivery::Outranked,
            _ => {
                Delivery::Pending { taken: taken.count(), needed: voters.quorum(), missing: missing.copied().collect() }
            }
        })
    }

    /// Gives a peer that has just answered the order if it lacks that. Before there is one, it gives the anchors to a peer
    /// that has no quorum to get them from, which can then say whether its state descends from the floor, and any warrant.
    pub(super) fn bring_up_to_date(&mut self, peer: PeerId) {
        let Some((order, copies)) = &self.order else {
            if self.is_for_order() && !self.survey.is_fresh() && self.survey.is_complete() {
                self.survey.inform(peer);
            }
            if let Some(warrant) = self.warrant.clone().filter(|it| it.handover == self.survey.anchors.handover()) {
                self.survey.send(peer, Message::warrant(warrant));
            }
            return;
        };
        let has_it = |peer| self.survey.holdings().any(|(other, it)| other == peer && it.anchor >= order.body.id);
        let is_first = self.sure_lenders().any(|(lender, _)| lender == peer) && self.keepers() >= *copies;
        let is_due = is_first || self.download.is_none() || self.survey.anchors.id() >= order.body.id;
        // A voter that awaits a claim goes only by the command's own word.
        let may_await = order.body.voters.iter().any(|voters| !voters.can_save() && voters.get(&peer.key).is_some());
        if is_due && (!has_it(peer) || may_await) {
            self.survey.send(peer, Message::order(order.clone()));
        }
    }
}

/// The head for a recovery while a quorum is at work. The anchors may have passed the verified `seal`, or left its branch.
fn head_beside_quorum(newest: &AnchorBody, seal: &Seal) -> Rank {
    if newest.tier(seal) >= Tier::HasHead { seal.rank() } else { newest.head }
}
