//! Which of the epochs that a peer has announced are backed, and which saved checkpoints they descend from.
//!
//! The protocol speaks of the peer's newest epoch at its last tick. A user may hold an older epoch, and may ask before
//! a peer that was frozen has ticked again.

use std::collections::VecDeque;
use std::time::Duration;

use swarmstep_protocol::{AnchorBody, Assurance, Checkpoint, Epoch, Rank, Seal};

use crate::clock::Moment;

/// A peer ticks four times a second. One that has not for this long was frozen, and the swarm may have left it behind.
const FROZEN: Duration = Duration::from_secs(2);
/// A user whose epoch is older than so many saved checkpoints is told of none.
const MAX_SAVED: usize = 1024;

#[derive(Default)]
pub(super) struct Backing {
    announced: Option<Seal>,
    /// While it has a quorum: the epoch at which that began, and when it was last seen to be so.
    backed: Option<(Epoch, Moment)>,
    assurance: Assurance,
    saved: VecDeque<Checkpoint>,
    /// The newest anchor. All of `saved` is in its history, or was saved late.
    anchor: Option<AnchorBody>,
    /// The era of the last anchor that `saved` was compared with, and whether one was beyond its floor.
    compared: (u64, bool),
    /// The checkpoint that was saved beyond a recovery's floor, while the peer has one.
    late: Option<Checkpoint>,
    /// The last announced seal that is known to have such a checkpoint, which its lineage may have forgotten.
    descendant: Option<(Checkpoint, Seal)>,
}

impl Backing {
    pub(super) fn announce(&mut self, now: Moment, seal: &Seal, assurance: Assurance) {
        self.announced = Some(seal.clone());
        self.look(now, assurance);
    }

    pub(super) fn look(&mut self, now: Moment, assurance: Assurance) {
        let since = match self.backed {
            // It may have been frozen just after it worked this assurance out.
            Some((_, at)) if is_old(at, now) => None,
            Some((since, _)) => Some(since),
            None => self.announced.as_ref().map(|seal| seal.epoch),
        };
        self.backed = since.filter(|_| assurance.has_quorum).map(|since| (since, now));
        self.assurance = assurance;
        // Only the organiser takes one back.
        while self.saved.pop_back_if(|known| Some(*known) > assurance.saved).is_some() {}
        self.saved.extend(assurance.saved.filter(|saved| self.saved.back() != Some(saved)));
        self.saved.drain(..self.saved.len().saturating_sub(MAX_SAVED));
        if let Some((late, seal)) = self.late.zip(self.announced.as_ref()) {
            let descent = self.anchor.as_ref().and_then(|anchor| anchor.late_descent(late));
            let has_it = seal.has_behind_it(late.rank)
                || descent.is_some_and(|descent| descent.is_behind(seal))
                || self.descendant.as_ref().is_some_and(|(it, last)| *it == late && seal.has_behind_it(last.rank()));
            if has_it {
                self.descendant = Some((late, seal.clone()));
            }
        }
    }

    /// Forgets the saved checkpoints that an order may have given up. A peer that was away hears of the order together
    /// with later checkpoints, so it never sees the newest one fall.
    /// Those up to one that was saved `late`, beyond a recovery's floor, stay for as long as that does.
    pub(super) fn follow(&mut self, anchor: &AnchorBody, late: Option<Checkpoint>) {
        let (now, is_late) = ((anchor.id.era, late.is_some()), late.is_some() && late.as_ref() >= self.saved.back());
        if std::mem::replace(&mut self.compared, now) != now && !is_late {
            self.saved.retain(|saved| anchor.has_passed(saved.rank) == Some(true));
        }
        if self.anchor.as_ref().is_none_or(|last| last.id != anchor.id) {
            self.anchor = Some(anchor.clone());
        }
        self.late = late;
    }

    pub(super) fn end(&mut self) {
        self.backed = None;
    }

    pub(super) fn announced(&self) -> Option<&Seal> {
        self.announced.as_ref()
    }

    /// The newest backed epoch up to `seal`, if the peer has had a quorum ever since it was at `seal`.
    pub(super) fn backed_up_to(&self, now: Moment, seal: &Seal) -> Option<Epoch> {
        let has_quorum = self.backed.is_some_and(|(since, at)| seal.epoch >= since && !is_old(at, now));
        let newest = self.announced.as_ref().filter(|newest| has_quorum && newest.has_behind_it(seal.rank()))?;
        self.assurance.backed_in(newest).map(|epoch| epoch.min(seal.epoch))
    }

    /// The newest saved checkpoint that is `seal`'s state, or comes before it in its history.
    pub(super) fn saved_before(&self, seal: &Seal) -> Option<Epoch> {
        // A seal remembers only so much of its history, but all that was saved before its floor is part of that,
        // unless an order has given the floor up. The checkpoints of the new history may then rank below it.
        let anchor = self.anchor.as_ref()?;
        let has_floor = seal.eras.order == anchor.id.era || anchor.has_passed(seal.floor) == Some(true);
        // Of two seals in one history, the later has the earlier.
        let late = self
            .descendant
            .as_ref()
            .filter(|(late, last)| late.rank.epoch <= seal.epoch && last.has_behind_it(seal.rank()));
        let is_late = |rank: Rank| late.is_some_and(|(late, _)| late.rank == rank);
        let mut ranks = self.saved.iter().map(|saved| saved.rank);
        let has_it = |&rank: &Rank| has_floor && rank <= seal.floor || seal.has_behind_it(rank) || is_late(rank);
        ranks.rfind(has_it).map(|rank| rank.epoch)
    }
}

fn is_old(at: Moment, now: Moment) -> bool {
    now.since(at) > FROZEN
}

#[cfg(test)]
mod tests {
    use swarmstep_protocol::{
        AnchorId, AnchorLog, Ballot, Body, BytesPerSecond, Card, Charter, Eras, FakeSigner, Lineage, Manifest, PeerId,
        PeerKey, Roster, RoundId, Samples, Signer, Staleness, UncheckedProposal, UncheckedSeal,
    };
    use swarmstep_tensor::{Chunk, Codec, Hash, Model};

    use super::*;

    const KEY: PeerKey = PeerKey([1; 32]);
    /// How many branches a lineage remembers, up to the anchored head's.
    const REMEMBERED: u8 = 16;

    fn charter() -> Charter {
        let model = Model::flat(8, 0.1);
        Charter {
            name: "late".into(),
            initial_state: Manifest(model.cut(&[0.0; 8]).iter().map(Chunk::hash).collect()),
            model,
            target: Samples(10),
            rows: None,
            staleness: Staleness::Zero,
            checkpoint_every: 1,
            gradient_limit: 1.0,
            codec: Codec::F32,
            founder: KEY,
            go_on_alone: false,
            clauses: Default::default(),
        }
    }

    /// The seal of this epoch in a history in which each epoch takes a muster. A recovery comes after the first.
    fn mustered(epoch: u8) -> Seal {
        let (genesis, at) = (Seal::genesis(&charter()), |epoch: u8| Epoch(epoch.into()));
        let lineage = (epoch.saturating_sub(REMEMBERED)..epoch).fold(Lineage::default(), |lineage, from| {
            lineage.fork(RoundId(Hash([from + 1; 32])), Rank { epoch: at(from), ..Rank::default() })
        });
        let id = PeerId { key: KEY, incarnation: 0 };
        let card = Card {
            contact: id.into(),
            uplink: BytesPerSecond(0),
            checkpoints: Vec::new(),
            disk_failed: false,
            invitation: None,
            wakes: 0,
            started: None,
        };
        let proposal = UncheckedProposal::new(Body {
            epoch: at(epoch),
            lineage,
            deciders: vec![id],
            roster: Roster::default().succeed([card], at(epoch)),
            bases: vec![genesis.state_root()],
            floor: genesis.rank(),
            eras: Eras { order: (epoch > 1).into(), rollback: 0 },
            ..Body::clone(&genesis)
        });
        let votes = [Some(FakeSigner(KEY).sign(&Ballot(0).digest(proposal.hash())))].into();
        UncheckedSeal { proposal, ballot: Ballot(0), votes }.check(&charter(), &FakeSigner(KEY)).unwrap()
    }

    #[test]
    fn a_user_is_told_what_was_saved_late_after_more_musters_than_a_lineage_remembers() {
        let (mut backing, late) = (Backing::default(), mustered(1).checkpoint());
        let recovery =
            AnchorBody { id: AnchorId { era: 1, number: 0 }, ..AnchorLog::new(&charter(), KEY).newest().clone() };
        let mut saved_after = |musters: u8| {
            let seal = mustered(1 + musters);
            backing.follow(&recovery, Some(late));
            backing.announce(Moment::now(), &seal, Assurance { saved: Some(late), ..Assurance::default() });
            backing.saved_before(&seal)
        };
        assert_eq!(saved_after(REMEMBERED - 1), Some(Epoch(1)));
        assert_eq!(saved_after(REMEMBERED), Some(Epoch(1)));
    }

    #[test]
    fn so_is_one_whose_peer_has_restarted_since_but_only_of_seals_that_are_known_to_have_it() {
        let (late, head) = (mustered(1).checkpoint(), mustered(40));
        let genesis = AnchorLog::new(&charter(), KEY).newest().clone();
        let anchor = AnchorBody { id: AnchorId { era: 1, number: 9 }, head: head.rank(), ..genesis };
        let saved_before = |announced: u8, held: u8| {
            let (mut backing, assurance) =
                (Backing::default(), Assurance { saved: Some(late), ..Assurance::default() });
            backing.follow(&anchor, Some(late));
            backing.announce(Moment::now(), &mustered(announced), assurance);
            backing.saved_before(&mustered(held))
        };
        assert_eq!([39, 40, 41].map(|held| saved_before(41, held)), [Some(Epoch(1)); 3]);
        assert_eq!([saved_before(41, 20), saved_before(60, 60)], [None; 2]);
    }
}
