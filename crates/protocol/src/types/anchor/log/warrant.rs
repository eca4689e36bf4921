//! Warrants: a signed statement that certain voters, if all of them sign, count as a quorum.
//!
//! The signers must be a *blocking* set: every set that could decide an anchor includes one of them. Their locks therefore
//! protect all that has been decided, and they hand over to the next voters through the same log. Nothing saved is given up.
//!
//! The organiser signs warrants, and so does the charter's *steward* if it is one of the signers.

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use super::AnchorLog;
use crate::types::anchor::{Anchor, Certificate, MAX_VOTERS, Proof, Voter, Voters};
use crate::types::bounded;
use crate::types::ids::PeerKey;
use crate::types::keys::{Signature, Verifier};
use crate::types::plan::Plan;

/// See the [module](self).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Warrant {
    /// Drawn by the organiser, or [`Warrant::BY_STEWARD`].
    pub id: u64,
    /// The hash of the handover that names the voters. The warrant ends with the next one.
    pub handover: Hash,
    /// Those voters who must all sign, in the order of their keys.
    #[serde(deserialize_with = "bounded::list::<MAX_VOTERS, _, _, _>")]
    pub signers: Vec<PeerKey>,
    /// To whom they hand over.
    pub next: Voters,
    /// The organiser's or the steward's, on [`Self::digest`].
    pub signature: Signature,
}

/// Why a warrant is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WarrantError {
    /// It lacks the signature of the organiser, or of a steward that is among its signers.
    #[error("a warrant is not signed by one who may sign it")]
    Unsigned,
    /// Its signers are not distinct voters in order, or it names no next voters.
    #[error("a warrant is malformed")]
    Malformed,
    /// The other voters could decide an anchor without its signers, as a quorum or under another warrant.
    #[error("a warrant names too few voters")]
    NotBlocking,
}

impl Warrant {
    /// The id of every warrant that the steward signs.
    pub const BY_STEWARD: u64 = 0;

    /// What the organiser or the steward signs.
    pub fn digest(&self) -> Hash {
        Hash::of_value("warrant", &(self.id, self.handover, &self.signers, &self.next))
    }

    /// Whether the two share a signer. Two that do not, for the same handover, could fork the log.
    pub fn meets(&self, other: &Self) -> bool {
        self.signers.iter().any(|peer| other.signers.contains(peer))
    }

    /// Whether every signer votes and still has its vote file. See [`AnchorLog::suffice`] for `forgot`.
    pub(crate) fn is_met(&self, voters: &Voters, forgot: impl Fn(&Voter) -> Option<bool>) -> bool {
        self.signers.iter().all(|peer| voters.get(peer).and_then(&forgot) == Some(false))
    }
}

impl Voters {
    /// The fewest signers that the steward's warrant may have. Were it enough alone among three, the other two could never go
    /// on without it, nor with its folder restored from a backup.
    pub(crate) fn fewest_with_steward(&self) -> usize {
        self.blocking().max(if self.list().len() > 2 { 2 } else { 1 })
    }

    /// The fewest with whom the steward signs. Among three or more that is one to spare, whose disk may go back to a snapshot.
    pub(crate) fn needed_by_steward(&self) -> usize {
        self.blocking() + usize::from(self.can_save())
    }

    /// Those who have lost their vote files count only if everybody votes, and they are not blocking. Otherwise they could
    /// have decided by themselves, under a warrant that they have forgotten too.
    pub(crate) fn have_quorum(&self, steward: Option<PeerKey>, forgot: impl Fn(&Voter) -> Option<bool>) -> bool {
        let is_marked = |peer: &PeerKey| self.get(peer).and_then(&forgot) == Some(true);
        self.suffice(self.list().iter().filter_map(&forgot))
            && self.pinned().is_none_or(|pinned| forgot(pinned).is_some())
            && !self.are_blocked_by(steward, is_marked)
    }

    /// Whether the voters who are not `included` could make no anchor, as a quorum or under a warrant of the `steward`.
    ///
    /// No set without a pinned voter counts. So every warrant has that voter as a signer, as every quorum does.
    pub(crate) fn are_blocked_by(&self, steward: Option<PeerKey>, included: impl Fn(&PeerKey) -> bool) -> bool {
        if let Some(pinned) = self.pinned() {
            return included(&pinned.peer);
        }
        let others = self.list().iter().filter(|voter| !included(&voter.peer)).count();
        let lacks_steward = self.stewarded_by(steward).is_some_and(|steward| !included(&steward));
        others < if lacks_steward { self.fewest_with_steward() } else { self.quorum() }
    }
}

impl AnchorLog {
    /// Whether some of `voters` can make an anchor with no warrant. See [`suffice`](Self::suffice) for `forgot`.
    pub(crate) fn is_quorum(&self, voters: &Voters, forgot: impl Fn(&Voter) -> Option<bool>) -> bool {
        voters.have_quorum(self.steward, forgot)
    }

    /// Whether a certificate has enough of the `voters` with no warrant. The stored ones of a run that has no steward may be
    /// from before warrants, with the marked votes of a blocking set. No leader gathers those now.
    pub(crate) fn accepts_as_quorum(&self, voters: &Voters, votes: &Certificate) -> bool {
        match self.steward {
            Some(_) => self.is_quorum(voters, votes.marks(voters)),
            None => voters.suffice(voters.list().iter().filter_map(votes.marks(voters))),
        }
    }

    /// The known warrants for the present voters, oldest first.
    pub fn warrants(&self) -> &[Warrant] {
        &self.warrants
    }

    /// The peer that may sign warrants for the present voters, beside the organiser.
    pub fn steward(&self) -> Option<PeerKey> {
        self.voters().stewarded_by(self.steward)
    }

    /// The steward, if no anchor can be made without it: it is pinned, or one of two.
    pub(crate) fn needed_steward(&self) -> Option<PeerKey> {
        let of_two = self.steward().filter(|_| !self.voters().can_save());
        self.voters().pinned().map(|voter| voter.peer).or(of_two)
    }

    /// Whether a voter could have handed over with no other's vote, since there were last enough voters to save.
    pub(crate) fn could_have_gone_on_alone(&self, peer: PeerKey) -> bool {
        let lists = self.handovers.iter().rev().flat_map(|handover| &handover.body.voters);
        let mut few = lists.take_while(|voters| !voters.can_save() && voters.get(&peer).is_some());
        few.any(|voters| voters.list().len() == 1 || self.steward == Some(peer))
    }

    /// Whether the `included` voters have a member of every set that could make an anchor, as far as this log knows.
    pub fn is_blocking(&self, included: impl Fn(&PeerKey) -> bool) -> bool {
        self.voters().are_blocked_by(self.steward, &included)
            && self.warrants.iter().all(|warrant| warrant.signers.iter().any(&included))
    }

    /// The same for voters who may follow these. No warrant for them is known yet.
    pub fn is_blocking_among(&self, voters: &Voters, included: impl Fn(&PeerKey) -> bool) -> bool {
        voters.are_blocked_by(self.steward, included)
    }

    /// Whether some voters can make an anchor, as a quorum or under a known warrant. `forgot` gives `None` for a voter that
    /// does not vote, and otherwise whether it has lost its vote file.
    pub fn suffice(&self, forgot: impl Fn(&Voter) -> Option<bool>) -> bool {
        self.is_quorum(self.voters(), &forgot)
            || self.warrants.iter().any(|warrant| warrant.is_met(self.voters(), &forgot))
    }

    /// The same for voters who have all just started. The steward does not then vote under its own warrants.
    pub(crate) fn suffice_after_start(&self, forgot: impl Fn(&Voter) -> Option<bool>) -> bool {
        let mut organisers = self.warrants.iter().filter(|warrant| warrant.id != Warrant::BY_STEWARD);
        self.is_quorum(self.voters(), &forgot) || organisers.any(|warrant| warrant.is_met(self.voters(), &forgot))
    }

    /// Whether a quorum, or every signer of a known warrant, is in a round's roster.
    pub(crate) fn have_quorum_in(&self, plan: &Plan) -> bool {
        self.suffice(|voter| voter.is_in(plan).then_some(false))
    }

    /// A warrant for the present voters that has yet to be signed.
    pub fn draft_warrant(&self, id: u64, signers: impl IntoIterator<Item = PeerKey>, next: Voters) -> Warrant {
        let mut signers = Vec::from_iter(signers);
        signers.sort_unstable();
        signers.dedup();
        Warrant { id, handover: self.handover, signers, next, signature: Signature::default() }
    }

    /// Adds a warrant for the present voters, if it is valid. False if it is known, or is for other voters.
    pub fn add_warrant(&mut self, warrant: Warrant, verifier: &dyn Verifier) -> Result<bool, WarrantError> {
        if warrant.handover != self.handover || self.warrants.contains(&warrant) {
            return Ok(false);
        }
        self.check_warrant(&warrant, self.voters(), verifier)?;
        if !self.warrants.iter().all(|known| known.meets(&warrant)) {
            return Err(WarrantError::NotBlocking);
        }
        self.keep_warrant(warrant);
        Ok(true)
    }

    /// Whether a warrant is valid for `voters`, who are those of its handover.
    pub(super) fn check_warrant(
        &self,
        warrant: &Warrant,
        voters: &Voters,
        verifier: &dyn Verifier,
    ) -> Result<(), WarrantError> {
        let Warrant { id, signers, next, signature, .. } = warrant;
        let issuer = match *id {
            Warrant::BY_STEWARD => voters.stewarded_by(self.steward).filter(|steward| signers.contains(steward)),
            _ => Some(self.organiser),
        };
        let are_voters = signers.is_sorted_by(|a, b| a < b) && signers.iter().all(|peer| voters.get(peer).is_some());
        let is_too_few = *id == Warrant::BY_STEWARD && signers.len() < voters.fewest_with_steward();
        if !issuer.is_some_and(|issuer| verifier.verify(&issuer, &warrant.digest(), signature)) {
            Err(WarrantError::Unsigned)
        } else if !(are_voters && next.is_well_formed()) {
            Err(WarrantError::Malformed)
        } else if is_too_few || !voters.are_blocked_by(self.steward, |peer| signers.contains(peer)) {
            Err(WarrantError::NotBlocking)
        } else {
            Ok(())
        }
    }

    /// Keeps a checked warrant if it is new and for the present voters, and has it written beside the handovers.
    pub(super) fn keep_warrant(&mut self, warrant: Warrant) {
        if warrant.handover == self.handover && !self.warrants.contains(&warrant) {
            let body = self.handovers[self.handovers.len() - 1].body.clone();
            self.unwritten.push(Anchor { body, proof: Proof::Warrant(Box::new(warrant.clone())) });
            self.warrants.push(warrant);
        }
    }

    /// The known warrants that are on this peer's disk.
    pub(crate) fn written_warrants(&self) -> impl Iterator<Item = &Warrant> {
        let is_record_of = |record: &Anchor, it: &Warrant| matches!(&record.proof, Proof::Warrant(own) if **own == *it);
        self.warrants.iter().filter(move |it| !self.unwritten.iter().any(|record| is_record_of(record, it)))
    }

    /// The proof of an anchor that has these precommits. They are a quorum's, or meet a known warrant.
    pub(crate) fn proof_of(&self, votes: Certificate) -> Proof {
        let is_met = |warrant: &&Warrant| warrant.is_met(self.voters(), votes.marks(self.voters()));
        match self
            .warrants
            .iter()
            .find(is_met)
            .filter(|_| !self.is_quorum(self.voters(), votes.marks(self.voters())))
            .cloned()
        {
            Some(warrant) => Proof::Warranted(votes, Box::new(warrant)),
            None => Proof::Votes(votes),
        }
    }
}
