//! The organiser's warrants, orders and amendments, as two strings: one to carry to the key, and one to carry back.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use swarmstep_protocol::{Amendment, Amendments, Anchor, AnchorBody, Basis, Signature, Voters, Warrant};
use swarmstep_tensor::Hash;

use crate::charter::Run;
use crate::key::signed;
use crate::revocation::Revocation;
use crate::text::{self, TextError};

const REQUEST: &str = "request";
const APPROVAL: &str = "approval";
/// An order with the most voters, ids and amendments fits in this, and so does its approval.
const MAX_LETTERS: usize = 98_304;

/// A warrant, an order or an amendment that is yet to be signed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// What the peers in reach knew.
    pub basis: Basis,
    /// What is to be signed.
    pub subject: Subject,
}

/// See [`Request`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Subject {
    /// It gives nothing up.
    Warrant(Warrant),
    /// A forced recovery, or a rollback.
    Order(Box<AnchorBody>),
    /// Changes to the run's settings.
    Amendments {
        /// All that there have been.
        earlier: Amendments,
        /// The new ones.
        added: Vec<Amendment>,
    },
    /// An order that says which amendments count.
    OrderUnder(Box<AnchorBody>, Amendments),
}

impl Subject {
    /// An order, in the form that older releases know unless it names `amendments`.
    pub fn of_order(body: AnchorBody, amendments: Amendments) -> Self {
        if amendments.list().is_empty() { Self::Order(body.into()) } else { Self::OrderUnder(body.into(), amendments) }
    }

    /// If it is an order, what that says.
    pub fn order(&self) -> Option<&AnchorBody> {
        if let Self::Order(body) | Self::OrderUnder(body, _) = self { Some(body) } else { None }
    }

    /// The amendments that an order names.
    pub fn ordered_amendments(&self) -> Amendments {
        if let Self::OrderUnder(_, amendments) = self { amendments.clone() } else { Amendments::default() }
    }
}

/// The organiser's answer to a [`Request`]. It is short enough to paste into a terminal, and it is no secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Approval {
    /// The order's era, or the warrant's id. Amendments need none.
    id: u64,
    /// What an order supersedes besides the ids of its request.
    unseen: BTreeSet<u64>,
    signature: Signature,
    /// Comes with an order. In the text it follows the rest, where older releases ignore what they do not know of it.
    #[serde(skip)]
    pub record: AmendmentRecord,
    /// The key's revocations, which come after that, with a warrant too.
    #[serde(skip)]
    pub revocations: Vec<Revocation>,
}

/// What the key's folder knows of the run's amendments. The peers who are left for an order may have missed some.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AmendmentRecord {
    /// Those that a command has delivered, or has set out to.
    pub sent: Amendments,
    /// The same and more, if the answer for those was printed, and may never have been pasted.
    pub carried: Option<Amendments>,
    /// Whether the folder is a copy, so that the key may have signed others.
    pub is_copy: bool,
    /// Whether the peers that were asked have missed an order or a warrant, under which others may have been amended.
    pub are_peers_overruled: bool,
}

impl Request {
    /// Who is to vote.
    pub fn voters(&self) -> Option<&Voters> {
        match &self.subject {
            Subject::Warrant(warrant) => Some(&warrant.next),
            Subject::Order(order) | Subject::OrderUnder(order, _) => order.voters.as_ref(),
            Subject::Amendments { .. } => None,
        }
    }

    /// Has it signed under `id`. An order then supersedes the ids that are `listed`, as well as the request's.
    pub(crate) fn approve(&self, id: u64, listed: &BTreeSet<u64>, sign: impl FnOnce(&Hash) -> Signature) -> Approval {
        let (mut signature, mut unseen) = (Signature::default(), BTreeSet::new());
        match &self.subject {
            Subject::Warrant(warrant) => signature = sign(&Warrant { id, ..warrant.clone() }.digest()),
            Subject::Amendments { earlier, added } => {
                signature = sign(&Amendments::digest(self.basis.run, &[earlier.list(), added].concat()));
            }
            Subject::Order(body) | Subject::OrderUnder(body, _) => {
                let (supersedes, amendments) = (listed | &self.basis.signed_ids, self.subject.ordered_amendments());
                let order = Anchor::order_under(body.in_era(id), &supersedes, &amendments, |digest| {
                    signature = sign(digest);
                    signature
                });
                unseen = order.signed_ids().filter(|it| *it != id && !self.basis.signed_ids.contains(it)).collect();
            }
        }
        Approval { id, unseen, signature, record: AmendmentRecord::default(), revocations: Vec::new() }
    }

    /// The signed order, if the organiser of `run` gave `approval` for this very request.
    pub fn signed_order(&self, run: &Run, approval: &Approval) -> Option<Anchor> {
        let (body, amendments) = (self.subject.order()?, self.subject.ordered_amendments());
        let (supersedes, mut holds) = (&approval.unseen | &self.basis.signed_ids, false);
        let order = Anchor::order_under(body.in_era(approval.id), &supersedes, &amendments, |digest| {
            holds = signed(&run.organiser.0, digest, &approval.signature);
            approval.signature
        });
        holds.then_some(order)
    }

    /// The same for amendments.
    pub fn signed_amendments(&self, run: &Run, approval: &Approval) -> Option<Amendments> {
        let Subject::Amendments { earlier, added } = &self.subject else { return None };
        let list = [earlier.list(), added].concat();
        let holds = signed(&run.organiser.0, &Amendments::digest(run.id, &list), &approval.signature);
        holds.then(|| Amendments::new(&list, approval.signature))
    }

    /// The same for a warrant.
    pub fn signed_warrant(&self, run: &Run, approval: &Approval) -> Option<Warrant> {
        let Subject::Warrant(warrant) = &self.subject else { return None };
        let warrant = Warrant { id: approval.id, signature: approval.signature, ..warrant.clone() };
        signed(&run.organiser.0, &warrant.digest(), &warrant.signature).then_some(warrant)
    }
}

impl FromStr for Request {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, TextError> {
        let request: Self = text::read_up_to(MAX_LETTERS, REQUEST, text)?;
        match request.subject.order() {
            Some(body) if !body.is_order() => Err(TextError::NotOne(REQUEST)),
            _ => Ok(request),
        }
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&text::write(REQUEST, self))
    }
}

impl FromStr for Approval {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, TextError> {
        let older = |_| {
            let (approval, sent) = text::read_up_to(MAX_LETTERS, APPROVAL, text)?;
            Ok::<_, TextError>((approval, AmendmentRecord { sent, ..AmendmentRecord::default() }, Vec::new()))
        };
        match text::read_up_to(MAX_LETTERS, APPROVAL, text).or_else(older) {
            Ok((approval, record, revocations)) => Ok(Self { record, revocations, ..approval }),
            Err(_) => text::read_up_to(MAX_LETTERS, APPROVAL, text),
        }
    }
}

impl fmt::Display for Approval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&text::write(APPROVAL, &(self, &self.record, &self.revocations)))
    }
}
