//! The organiser's visit for an amendment: which ones the run has, and whether a quorum has the new one.
//!
//! Both rest on the seal that an anchor names as its head, and on no peer's word. A voter has synced that seal's amendments
//! before its vote left.

use std::time::Duration;

use swarmstep_tensor::Hash;

use super::Visitor;
use crate::types::charter::Amendments;
use crate::types::ids::{Epoch, PeerId, PeerKey};
use crate::types::seal::{Seal, UncheckedSeal};
use crate::types::time::{Time, ms};
use crate::wire::message::{Message, Visit};
use crate::wire::note::Refusal;

/// Seals are large, so one peer is asked at a time, and given this long.
const HEAD_PATIENCE: Duration = ms(2000);
/// The first [`VERSION`](crate::VERSION) that knows [`Visit::AskAmendments`]. Older peers show theirs only with a head.
const ASKING_VERSION: u32 = 3002;

#[derive(Default)]
pub(super) struct Amending {
    wants_head: bool,
    /// Whether that of an old anchor will do.
    takes_old_head: bool,
    wants_all: bool,
    asked_at: Option<Time>,
    /// The heads that have been asked for and have not come, oldest first.
    asked: Vec<Hash>,
    head: Option<Seal>,
    /// The longest list that it has been shown, of those that include the head's.
    newest: Amendments,
    delivering: Amendments,
    /// The longest list that it has been shown, with a head or without.
    longest: Amendments,
    /// The most that any peer has said that it has.
    most_said: usize,
}

/// Where a run stands, for one who would amend it.
#[derive(Clone, Debug)]
pub struct Footing {
    /// A seal that a quorum has anchored.
    pub head: Seal,
    /// The head's amendments, and any that are on their way into a seal.
    pub amendments: Amendments,
    /// The newest epoch that anybody in reach is at.
    pub run_epoch: Epoch,
}

impl Visitor {
    /// Where the run stands. The first call begins to ask, and it is known only while a quorum is at work.
    pub fn footing(&mut self) -> Option<Footing> {
        self.amending.wants_head = true;
        let head = self.amending.head.clone().filter(|_| self.survey.is_complete() && self.survey.is_fresh())?;
        self.amending.wants_head = false;
        Some(Footing { head, amendments: self.amending.newest.clone(), run_epoch: self.survey.run_epoch() })
    }

    /// Has the next [`footing`](Self::footing) rest on a head that is asked for after this.
    pub fn forget_head(&mut self) {
        self.amending.head = None;
        self.survey.hurry();
    }

    /// The longest list of amendments that the peers have shown, and the length of the longest that one says that it has.
    /// The first call begins to ask.
    pub fn amendments_shown(&mut self) -> (&Amendments, usize) {
        if !std::mem::replace(&mut self.amending.wants_all, true) {
            self.survey.hurry();
        }
        (&self.amending.longest, self.amending.most_said)
    }

    /// The amendments of an anchored seal, once a peer has shown that. The first call begins to ask, and that needs no quorum.
    pub fn anchored_amendments(&mut self) -> Option<Amendments> {
        let amendments = self.amending.head.as_ref().map(|head| head.course().amendments().clone());
        (self.amending.wants_head, self.amending.takes_old_head) = (amendments.is_none(), amendments.is_none());
        amendments
    }

    /// The newest epoch that anybody in reach is at, once all have been heard.
    pub fn run_epoch(&self) -> Option<Epoch> {
        self.survey.is_complete().then(|| self.survey.run_epoch())
    }

    /// Begins to hand signed amendments to every peer in reach that lacks them.
    pub fn deliver_amendments(&mut self, amendments: Amendments) {
        self.amending.delivering = amendments;
        self.survey.hurry();
    }

    /// True once an anchored seal has those, and false once one has others that leave them out.
    pub fn are_amendments_anchored(&mut self) -> Option<bool> {
        self.amending.wants_head = true;
        let (sealed, ours) = (self.amending.head.as_ref()?.course().amendments(), &self.amending.delivering);
        (sealed.includes(ours) || !ours.includes(sealed)).then(|| sealed.includes(ours))
    }

    /// The newest anchored seal that it has asked for and got.
    pub fn head(&self) -> Option<&Seal> {
        self.amending.head.as_ref()
    }

    /// The peers in reach whose [`VERSION`](crate::VERSION) is below this one, once it has searched for all.
    pub fn older_than(&mut self, version: u32) -> Option<Vec<PeerKey>> {
        self.survey.widen();
        let older = self.survey.holdings().filter(|(_, holdings)| holdings.version < version);
        self.survey.has_searched_widely().then(|| older.map(|(peer, _)| peer.key).collect())
    }

    /// Follows up a peer's catalogue.
    pub(super) fn amend(&mut self, peer: PeerId) {
        let Some((_, theirs)) = self.survey.holdings().find(|(other, _)| *other == peer) else { return };
        let (amending, anchor, now) = (&mut self.amending, self.survey.anchors.newest(), self.survey.now);
        let lacks_ours = theirs.amendments < amending.delivering.list().len();
        let (head, round) = (anchor.head.seal, anchor.round);
        amending.most_said = amending.most_said.max(theirs.amendments);
        let has_more = amending.wants_all && theirs.amendments > amending.longest.list().len();
        let can_be_asked = theirs.version >= ASKING_VERSION;
        if (amending.wants_head && (theirs.is_fresh || amending.takes_old_head) || has_more && !can_be_asked)
            && theirs.anchor == anchor.id
            && amending.head.as_ref().is_none_or(|known| known.hash() != head)
            && amending.asked_at.is_none_or(|at| now - at >= HEAD_PATIENCE)
        {
            amending.asked_at = Some(now);
            amending.asked.retain(|&earlier| earlier != head);
            amending.asked.push(head);
            self.survey.say(peer, Visit::AskHead(round));
        }
        if has_more && can_be_asked {
            self.survey.say(peer, Visit::AskAmendments);
        }
        if lacks_ours {
            self.survey.send(peer, Message::amendments(self.amending.delivering.clone()));
        }
    }

    pub(super) fn on_amendments(&mut self, theirs: &Amendments) -> Result<(), Refusal> {
        theirs.check(&self.charter, self.survey.anchors.organiser(), &*self.survey.verifier)?;
        if theirs.list().len() > self.amending.longest.list().len() {
            self.amending.longest = theirs.clone();
        }
        Ok(())
    }

    pub(super) fn on_head(&mut self, seal: UncheckedSeal, known: Amendments) -> Result<(), Refusal> {
        self.on_amendments(&known)?;
        let (amending, organiser, verifier) =
            (&mut self.amending, self.survey.anchors.organiser(), &*self.survey.verifier);
        let Some(at) = amending.asked.iter().position(|&head| head == seal.proposal.hash()) else { return Ok(()) };
        let seal = seal.check(&self.charter, organiser, verifier)?;
        let shown = [std::mem::take(&mut amending.newest), known];
        let longer = |best: Amendments, other: Amendments| if other.includes(&best) { other } else { best };
        amending.newest = shown.into_iter().fold(seal.course().amendments().clone(), longer);
        amending.asked.drain(..=at);
        (amending.head, amending.asked_at) = (Some(seal), None);
        Ok(())
    }
}
