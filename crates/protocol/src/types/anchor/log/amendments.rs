//! The newest amendments that a peer knows of. They are kept beside the handovers, and so outlast any order or change of branch.

use swarmstep_tensor::Hash;

use super::AnchorLog;
use crate::types::anchor::{Anchor, Proof};
use crate::types::charter::{Amendments, JobText};
use crate::types::ids::PeerKey;
use crate::types::seal::Seal;

impl AnchorLog {
    /// The key that signs orders and amendments.
    pub fn organiser(&self) -> &PeerKey {
        &self.organiser
    }

    /// The newest that its peer knows of. The next seal that this peer proposes has them.
    pub fn amendments(&self) -> &Amendments {
        &self.amendments
    }

    /// Takes checked amendments in place of its own, and has them written before its peer's next vote.
    pub(crate) fn keep_amendments(&mut self, amendments: Amendments) {
        self.write_record(Proof::Amendments(Box::new(amendments.clone())));
        self.amendments = amendments;
    }

    /// The same for a text, if its amendments name that.
    pub(crate) fn keep_job_text(&mut self, text: JobText) {
        let digest = text.digest();
        let is_named = self.amendments.list().iter().any(|it| it.change.text() == Some(digest));
        if is_named && self.job_texts.insert(digest, text.clone()).is_none() {
            self.write_record(Proof::Job(text));
        }
    }

    /// The text with this digest, if it has that.
    pub fn job_text(&self, digest: Hash) -> Option<&JobText> {
        self.job_texts.get(&digest)
    }

    fn write_record(&mut self, proof: Proof) {
        self.unwritten.push(Anchor { body: self.handovers[self.handovers.len() - 1].body.clone(), proof });
    }

    /// Takes the last order's amendments in place of a list that lacks some. They are on the disk with that order.
    pub(super) fn keep_ordered_amendments(&mut self) {
        if let Some(ordered) = self.handovers[0].ordered_amendments().filter(|it| !self.amendments.includes(it)) {
            self.amendments = ordered.clone();
        }
    }

    /// Whether a seal has a rival of those, so that no history which goes on from it could have them.
    pub(super) fn is_against_order(&self, seal: &Seal) -> bool {
        let sealed = seal.course().amendments();
        self.handovers[0].ordered_amendments().is_some_and(|it| !it.includes(sealed) && !sealed.includes(it))
    }

    pub(crate) fn has_unwritten_amendments(&self) -> bool {
        self.unwritten.iter().any(|record| matches!(record.proof, Proof::Amendments(_) | Proof::Job(_)))
    }
}
