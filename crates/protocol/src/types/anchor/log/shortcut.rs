//! The shortcut by which a newcomer passes over an old run's handovers, and the filling of the gap that this leaves.
//!
//! The founder is the charter's only voter, so a log that has only the charter's anchor believes whatever handover the
//! founder signs. A *shortcut* is that signature on a recent handover. No other log moves for it, so nobody gains a power.

#[cfg(test)]
mod tests;

use swarmstep_tensor::Hash;

use super::{AnchorError, AnchorLog, MAX_ANCHORS_SENT};
use crate::types::anchor::{Anchor, AnchorBody, AnchorId, Proof, Voters};
use crate::types::ids::PeerKey;
use crate::types::keys::{Signer, Verifier};

/// The founder signs a shortcut after so many handovers. It then fits in one message with all that follows it.
const SHORTCUT_EVERY: usize = MAX_ANCHORS_SENT / 2;
/// The most handovers in an answer that fills a gap. Nobody waits for it, and it must hold up no other message for long.
pub(crate) const MAX_EARLIER_SENT: usize = 16;

fn digest(body: &AnchorBody) -> Hash {
    Hash::of_value("shortcut", body)
}

impl AnchorLog {
    /// The newest shortcut to a handover of this log.
    pub fn shortcut(&self) -> Option<&Anchor> {
        self.shortcut.as_ref()
    }

    /// Its place, or the charter's if there is none.
    pub(crate) fn shortcut_id(&self) -> AnchorId {
        self.shortcut.as_ref().map(|it| it.body.id).unwrap_or_default()
    }

    /// The oldest handover after the charter's, if those between the two are missing.
    pub fn gap_before(&self) -> Option<&AnchorBody> {
        self.handovers.get(1).filter(|_| self.has_gap).map(|oldest| &*oldest.body)
    }

    /// Whether it has been shown a shortcut to beyond its newest anchor, and could not take it.
    pub(crate) fn is_outrun(&self) -> bool {
        self.outrun_by > self.id()
    }

    /// Signs a shortcut to the last handover, if `me` is the founder and one is due. True if it does.
    pub(crate) fn sign_shortcut(&mut self, me: PeerKey, signer: &dyn Signer) -> bool {
        let since = self.handovers_after(self.shortcut_id());
        let is_due = me == self.founder && self.id().era == 0 && since.len() >= SHORTCUT_EVERY;
        let Some(body) = since.last().filter(|_| is_due).map(|last| last.body.clone()) else { return false };
        self.take_shortcut(Anchor { proof: Proof::Founder(signer.sign(&digest(&body))), body });
        self.unwritten.extend(self.shortcut.clone());
        true
    }

    /// See [`accept`](Self::accept).
    pub(super) fn accept_shortcut(&mut self, anchor: Anchor, verifier: &dyn Verifier) -> Result<bool, AnchorError> {
        let (before, body) = ((self.id(), self.shortcut_id()), &*anchor.body);
        let is_signed =
            matches!(&anchor.proof, Proof::Founder(it) if verifier.verify(&self.founder, &digest(body), it));
        if !is_signed || body.id.era > 0 || !body.voters.as_ref().is_some_and(Voters::is_well_formed) {
            return Err(AnchorError::Unsigned);
        }
        self.outrun_by = self.outrun_by.max(body.id);
        self.take_shortcut(anchor);
        if self.shortcut_id() > before.1 {
            self.unwritten.extend(self.shortcut.clone());
        }
        Ok(self.id() > before.0)
    }

    /// Goes on from a genuine shortcut if the log is empty, and keeps it for newcomers if it leads into this log.
    pub(super) fn take_shortcut(&mut self, anchor: Anchor) {
        let body = &*anchor.body;
        if self.id() == AnchorId::default() && body.id > self.id() && body.may_follow(self.newest()) {
            self.has_gap = true;
            self.push(anchor.clone());
        }
        let place = self.handovers.binary_search_by_key(&body.id, |it| it.body.id);
        if body.id > self.shortcut_id() && place.is_ok_and(|at| *self.handovers[at].body == *body) {
            self.shortcut = Some(anchor);
        }
    }

    /// What [`news_for`](Self::news_for) gives, but a newcomer is spared all before the shortcut.
    pub(crate) fn shortest_news_for(&self, theirs: AnchorId) -> Vec<Anchor> {
        match self.shortcut.as_ref().filter(|_| theirs == AnchorId::default()) {
            Some(it) => [it.clone()].into_iter().chain(self.news_for(it.body.id)).take(MAX_ANCHORS_SENT).collect(),
            None => self.news_for(theirs),
        }
    }

    /// The handover with this id and some before it, oldest first, for a peer that has a gap there.
    pub(crate) fn handovers_up_to(&self, id: AnchorId) -> Vec<Anchor> {
        let known = &self.handovers[usize::from(self.has_gap)..];
        let end = known.binary_search_by_key(&id, |it| it.body.id).map_or(0, |at| at + 1);
        known[end.saturating_sub(MAX_EARLIER_SENT)..end].to_vec()
    }

    /// Takes such an answer, and says whether the gap is the smaller for it. The gap is filled from its later end, where
    /// each handover names the one before by hash, so that former voters cannot fill it with a fork.
    pub fn fill_gap(&mut self, earlier: Vec<Anchor>, verifier: &dyn Verifier) -> Result<bool, AnchorError> {
        if earlier.len() < 2 || earlier.last().map(|last| &*last.body) != self.gap_before() {
            return Ok(false);
        }
        for (before, next) in earlier.iter().zip(&earlier[1..]).rev() {
            let is_linked = next.body.handover == before.body.hash() && before.body.id < next.body.id;
            let voters = before.body.voters.as_ref().filter(|_| is_linked).ok_or(AnchorError::Unlinked)?;
            self.check_signed(next, voters, verifier)?;
        }
        self.unwritten.extend_from_slice(&earlier[1..]);
        self.has_gap = earlier[0].body != self.handovers[0].body;
        self.handovers.splice(1..2, earlier.into_iter().skip(usize::from(!self.has_gap)));
        Ok(true)
    }

    /// Adds the handovers, shortcuts and warrants that this peer accepted in earlier lives, in the order in which it wrote them.
    pub(crate) fn restore_all(&mut self, records: Vec<Anchor>) {
        let is_anchor = |it: &Anchor| {
            !matches!(it.proof, Proof::Overruled(_) | Proof::Warrant(_) | Proof::Amendments(_) | Proof::Job(_))
        };
        let (mut written, others): (Vec<_>, Vec<_>) = records.into_iter().partition(is_anchor);
        written.iter().for_each(|anchor| _ = self.restore(anchor.clone()));
        for record in others {
            match record.proof {
                Proof::Warrant(warrant) => self.keep_warrant(*warrant),
                Proof::Amendments(amendments) => self.amendments = *amendments,
                Proof::Job(text) => _ = self.job_texts.insert(text.digest(), text),
                _ => {}
            }
        }
        self.keep_ordered_amendments();
        self.unwritten.clear();
        written.sort_by_key(|anchor| anchor.body.id);
        if let Some(mut wanted) = self.gap_before().map(AnchorBody::hash) {
            let mut earlier = Vec::new();
            for anchor in written.iter().rev().filter(|it| !it.is_shortcut()) {
                if anchor.body.hash() == wanted {
                    wanted = anchor.body.handover;
                    earlier.push(anchor.clone());
                }
            }
            if !earlier.is_empty() {
                self.has_gap = wanted != self.handovers[0].body.hash();
                self.handovers.splice(1..2, earlier.into_iter().rev());
            }
        }
        // One may have been written just before its handover.
        written.into_iter().rfind(Anchor::is_shortcut).into_iter().for_each(|it| self.take_shortcut(it));
    }
}
