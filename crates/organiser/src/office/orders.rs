//! The orders and warrants that the key has signed, and what they mean for the next one.

use std::collections::BTreeSet;

use swarmstep_node::disk::{Certainty, file};
use swarmstep_node::invitation_id;
use swarmstep_node::trust::{Approval, Request, Subject};
use swarmstep_protocol::{AnchorId, Basis, Warrant};
use swarmstep_tensor::Hash;

use super::{Office, OfficeError};

pub(super) const ORDERS_FILE: &str = "orders";
pub(super) const WARRANTS_FILE: &str = "warrants";
/// The eras of the orders that were signed here and never put in force.
const WITHHELD_FILE: &str = "withheld-orders";
/// The era up to which no order can be abandoned: peers may have it, or it has made a copy of the folder sure of itself.
const FINAL_FILE: &str = "final-order";
/// A new id is above every known one by a random number up to this, so that two copies of a folder choose different ones.
const ID_SPREAD: u64 = 1 << 32;

/// Why signing a request could cost saved work, from the least certain reason to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Risk {
    /// The folder is a copy, so the key may have signed an order or a warrant that it does not list.
    FolderIsCopy,
    /// Voters who are out of reach may have gone on under an earlier warrant.
    EarlierWarrant,
    /// The peers in reach have missed the folder's last order.
    MissedOrder,
    /// The amendments leave out one that the folder has signed.
    MissedAmendment,
}

/// A line in the list of warrants.
struct Warranted {
    id: u64,
    /// The place and the hash of the handover that named its voters.
    handover: (AnchorId, String),
    signers: BTreeSet<String>,
}

impl Warranted {
    fn new(id: u64, basis: &Basis, warrant: &Warrant) -> Self {
        let signers = warrant.signers.iter().map(|peer| Hash(peer.0).to_string()).collect();
        Self { id, handover: (basis.handover, warrant.handover.to_string()), signers }
    }

    fn parse(line: &str) -> Option<Self> {
        let [id, era, number, hash, signers @ ..] = &Vec::from_iter(line.split(' '))[..] else { return None };
        let handover = (AnchorId { era: era.parse().ok()?, number: number.parse().ok()? }, hash.to_string());
        let is_hash =
            |word: &&str| word.len() == 2 * size_of::<Hash>() && word.bytes().all(|it| it.is_ascii_hexdigit());
        let is_whole = !signers.is_empty() && signers.iter().chain([hash]).all(is_hash);
        is_whole.then_some(Self {
            id: id.parse().ok()?,
            handover,
            signers: signers.iter().map(|it| it.to_string()).collect(),
        })
    }

    fn line(&self) -> String {
        let (AnchorId { era, number }, hash) = &self.handover;
        format!("{} {era} {number} {hash} {}\n", self.id, Vec::from_iter(self.signers.iter().cloned()).join(" "))
    }
}

impl Office {
    /// Refuses what is never to be signed: a request for another run, or with a voter who is revoked.
    pub fn check(&self, request: &Request) -> Result<(), OfficeError> {
        if request.basis.run != self.charter().charter().id() {
            return Err(OfficeError::AnotherRun);
        }
        if let Subject::Amendments { earlier, added } = &request.subject {
            return self.check_amendments(earlier, added);
        }
        self.check_amendments(&request.subject.ordered_amendments(), &[])?;
        let voters = request.voters().map_or(&[][..], |voters| voters.list());
        let is_named = |key| voters.iter().any(|voter| voter.invitation == invitation_id(key));
        let named = self.revoked_keys()?.into_iter().find(|&(_, key)| is_named(key));
        named.map_or(Ok(()), |(name, _)| Err(OfficeError::RevokedVoter(name)))
    }

    /// What this folder knows against signing a request.
    pub fn risk(&self, request: &Request) -> Result<Option<Risk>, OfficeError> {
        let Request { basis, subject } = request;
        if let Subject::Amendments { earlier, added } = subject {
            let missed = self.has_missed_amendments(earlier, added)?.then_some(Risk::MissedAmendment);
            return Ok(missed.max(self.has_missed_order(basis)?.then_some(Risk::MissedOrder)));
        }
        let is_in_the_way = |earlier: &Warranted| match subject {
            // Two for the same voters that share just one signer could each decide an anchor, if its disk went back.
            Subject::Warrant(warrant) => {
                let ours = Warranted::new(0, basis, warrant);
                earlier.handover == ours.handover && earlier.signers.intersection(&ours.signers).count() < 2
            }
            _ => earlier.handover.0 >= basis.handover && !basis.signed_ids.contains(&earlier.id),
        };
        Ok(if self.has_missed_order(basis)? {
            Some(Risk::MissedOrder)
        } else if self.warrants()?.iter().any(is_in_the_way) {
            Some(Risk::EarlierWarrant)
        } else {
            (!self.knows_all_orders()?).then_some(Risk::FolderIsCopy)
        })
    }

    /// Whether the peers in reach have missed the last order that may have been delivered, which supersedes all before it.
    pub fn has_missed_order(&self, basis: &Basis) -> Result<bool, OfficeError> {
        Ok((&self.eras()? - &self.withheld()?).last().is_some_and(|era| !basis.signed_ids.contains(era)))
    }

    /// As [`approve`](Self::approve), for an order that the caller delivers only after [`release`](Self::release). If it
    /// never gets that far, no peer is expected to have the order.
    pub fn approve_withheld(&self, request: &Request, accepted: Option<Risk>) -> Result<Approval, OfficeError> {
        self.sign(request, accepted, true)
    }

    /// Notes that the last order which is not yet withheld has not been delivered. False if there is none, or it is final.
    pub fn withhold_last_order(&self) -> Result<bool, OfficeError> {
        let (last, last_final) = ((&self.eras()? - &self.withheld()?).pop_last(), self.final_era()?);
        let Some(era) = last.filter(|_| last > last_final) else { return Ok(false) };
        self.write_withheld(&(&self.withheld()? | &[era].into())).map(|()| true)
    }

    /// Notes that the order of this era is about to be delivered. Refuses if the key has signed another, or a warrant, since.
    pub fn release(&self, era: u64) -> Result<(), OfficeError> {
        (self.last_id()? == era).then_some(()).ok_or(OfficeError::SignedMeanwhile)?;
        let withheld = self.withheld()?;
        // A write can fail after it has replaced the file.
        self.write_withheld(&(&withheld - &[era].into())).inspect_err(|_| _ = self.write_withheld(&withheld))?;
        if !self.knows_all_orders()? {
            // If this fails the folder stays unsure, which is no reason to hold the order back.
            let sure = Certainty { last_era: Some(era), ..self.certainty()? };
            let _ = self.make_final(Some(era)).and_then(|()| Ok(sure.write(&self.folder)?));
        }
        Ok(())
    }

    /// Notes that a released order may reach a peer from now on, so that it cannot be abandoned.
    pub fn note_delivering(&self, era: u64) -> Result<(), OfficeError> {
        self.make_final(Some(era))
    }

    fn final_era(&self) -> Result<Option<u64>, OfficeError> {
        Ok(self.lines(FINAL_FILE, |line| line.parse().ok())?.pop())
    }

    fn make_final(&self, era: Option<u64>) -> Result<(), OfficeError> {
        match era {
            Some(era) if Some(era) > self.final_era()? => {
                Ok(file::write(&self.folder.join(FINAL_FILE), format!("{era}\n").as_bytes())?)
            }
            _ => Ok(()),
        }
    }

    fn withheld(&self) -> Result<BTreeSet<u64>, OfficeError> {
        Ok(self.lines(WITHHELD_FILE, |line| line.parse().ok())?.into_iter().collect())
    }

    fn write_withheld(&self, eras: &BTreeSet<u64>) -> Result<(), OfficeError> {
        let lines = String::from_iter(eras.iter().map(|era| format!("{era}\n")));
        Ok(file::write(&self.folder.join(WITHHELD_FILE), lines.as_bytes())?)
    }

    /// Signs a request, unless its risk is greater than the one that the organiser has `accepted`. It is listed on the disk
    /// before the signature exists. An order supersedes all that is listed here, and all that the peers in reach have shown.
    pub fn approve(&self, request: &Request, accepted: Option<Risk>) -> Result<Approval, OfficeError> {
        self.sign(request, accepted, false)
    }

    fn sign(&self, request: &Request, accepted: Option<Risk>, is_withheld: bool) -> Result<Approval, OfficeError> {
        self.check(request)?;
        if self.risk(request)? > accepted {
            return Err(OfficeError::SignedMeanwhile);
        }
        self.make_final((&self.eras()? & &request.basis.signed_ids).pop_last())?;
        if matches!(request.subject, Subject::Amendments { .. }) {
            return self.approve_amendments(request);
        }
        let (mut eras, mut warrants, certainty) = (self.eras()?, self.warrants()?, self.certainty()?);
        let listed = BTreeSet::from_iter(eras.iter().copied().chain(warrants.iter().map(|warrant| warrant.id)));
        let highest = listed.last().max(request.basis.signed_ids.last()).copied().unwrap_or(0);
        let id = highest.checked_add(rand::random_range(1..=ID_SPREAD)).ok_or(OfficeError::NoIdLeft)?;
        // A warrant supersedes nothing, so it leaves a copy as unsure as it was. So does an order until it is released.
        let is_sure = request.subject.order().is_some() && !is_withheld || self.knows_all_orders()?;
        let (name, lines): (_, String) = match &request.subject {
            Subject::Warrant(warrant) => {
                warrants.push(Warranted::new(id, &request.basis, warrant));
                (WARRANTS_FILE, warrants.iter().map(Warranted::line).collect())
            }
            _ => {
                if is_withheld {
                    // First, so that no failure leaves it listed as one that the peers should have.
                    self.write_withheld(&(&self.withheld()? | &[id].into()))?;
                } else {
                    // A copy is sure of itself once it has signed an order, which is right only if the peers take that.
                    self.make_final((!self.knows_all_orders()?).then_some(id))?;
                }
                eras.insert(id);
                (ORDERS_FILE, eras.iter().map(|era| format!("{era}\n")).collect())
            }
        };
        // First, so that a list with lines missing never looks whole for its new last line.
        Certainty { last_era: certainty.last_era.filter(|_| is_sure), ..certainty }.write(&self.folder)?;
        file::write(&self.folder.join(name), lines.as_bytes())?;
        Certainty { last_era: is_sure.then_some(id), ..certainty }.write(&self.folder)?;
        Ok(self.organiser.approve(request, id, &listed))
    }

    /// False if the folder has been copied or restored since its last order, so that the key may have signed more.
    pub fn knows_all_orders(&self) -> Result<bool, OfficeError> {
        let listed = self.last_id()?;
        Ok(self.certainty()?.last_era.is_some_and(|id| id <= listed))
    }

    /// The id of the last order or warrant that this folder lists, or 0.
    pub(super) fn last_id(&self) -> Result<u64, OfficeError> {
        Ok(self.warrants()?.iter().map(|warrant| warrant.id).chain(self.eras()?).max().unwrap_or(0))
    }

    fn eras(&self) -> Result<BTreeSet<u64>, OfficeError> {
        Ok(self.lines(ORDERS_FILE, |line| line.parse().ok())?.into_iter().collect())
    }

    fn warrants(&self) -> Result<Vec<Warranted>, OfficeError> {
        self.lines(WARRANTS_FILE, Warranted::parse)
    }
}
