//! Warrants for `recover` and `revoke`: the voters who are there hand over through the log, so nothing saved is given up.

use std::fmt;
use std::path::Path;

use swarmstep_node::trust::{Request, Subject};
use swarmstep_node::visit::Visit;
use swarmstep_organiser::office::{Office, Risk};
use swarmstep_protocol::{NoWarrant, Voter, Warrant};

use crate::Failure;
use crate::orders::{Invited, names};

/// The signers first finish any handover that they are locked on. That ends their warrant, and may leave no quorum again.
pub const MAX_IN_A_ROW: usize = 3;

/// Why `recover` or `revoke` signs no warrant.
#[derive(Debug, thiserror::Error)]
pub enum Obstacle {
    #[error("too few voters are online to know what has been saved. These are away, or have lost their votes: {0}")]
    TooFew(Away),
    #[error(
        "so many voters are away that, if they came back alone, they would train on without what is saved from now on: {0}"
    )]
    ManyAway(Away),
    #[error(
        "so few voters are online that, if one of them has been put back from a snapshot of its disk, the run could get a second \
         history. These are away, or have lost their votes: {0}"
    )]
    NoneToSpare(Away),
    #[error("the run has two histories, whose anchors or orders conflict. Name a peer of the one to keep with --peer")]
    TwoLogs,
    #[error("no peer in reach has the saved checkpoint, with all but the last few backed updates. Start one that has")]
    NoState,
    #[error("{}", match .0 {
        Risk::MissedAmendment => "the peers in reach have missed an amendment",
        Risk::MissedOrder =>
            "no peer in reach has the last order that this key signed. Start one, or name it with --peer. If its answer \
             was never pasted, or its command stopped before the delivery, run `swarmstep sign --abandon`",
        Risk::EarlierWarrant =>
            "an earlier recovery named only voters who are away now, but for one at most, and they may have saved more. Start \
             some of them",
        Risk::FolderIsCopy =>
            "the organiser's folder has been copied or restored, so it may have forgotten an order or a recovery. If it was \
             only moved, run `swarmstep claim --dir DIR`",
    })]
    Risk(Risk),
}

/// The voters who did not answer, and what to do about them.
#[derive(Debug)]
pub struct Away {
    may_return: String,
    revoked: String,
}

impl Away {
    fn of(visit: &Visit, invited: &Invited, voters: Vec<Voter>) -> Self {
        let (revoked, may_return): (Vec<_>, Vec<_>) = voters.into_iter().partition(|voter| visit.is_revoked(voter));
        Self { may_return: names(visit, invited, &may_return), revoked: names(visit, invited, &revoked) }
    }
}

impl fmt::Display for Away {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.may_return.is_empty() {
            true => write!(f, "{}, who are revoked and cannot come back", self.revoked),
            false => write!(f, "{}. Start some of them", self.may_return),
        }
    }
}

/// The request for the warrant that a visit suggests.
pub fn draft(visit: &Visit, invited: &Invited, force: bool) -> Result<Request, Obstacle> {
    request(visit, invited, visit.warrant(force))
}

fn request(visit: &Visit, invited: &Invited, warrant: Result<Warrant, NoWarrant>) -> Result<Request, Obstacle> {
    let warrant = warrant.map_err(|reason| match reason {
        NoWarrant::TooFew(away) => Obstacle::TooFew(Away::of(visit, invited, away)),
        NoWarrant::ManyAway(away) => Obstacle::ManyAway(Away::of(visit, invited, away)),
        NoWarrant::NoneToSpare(away) => Obstacle::NoneToSpare(Away::of(visit, invited, away)),
        NoWarrant::TwoLogs => Obstacle::TwoLogs,
        NoWarrant::NoState => Obstacle::NoState,
    })?;
    Ok(Request { basis: visit.basis(), subject: Subject::Warrant(warrant) })
}

/// Whether a warrant may be signed at this risk. Even `--force` gets past only a copy's doubt: in the other cases the warrant
/// could fork the log, so it takes an order.
pub fn allow(risk: Option<Risk>, force: bool) -> Result<(), Obstacle> {
    risk.filter(|&risk| !force || risk > Risk::FolderIsCopy).map_or(Ok(()), |risk| Err(Obstacle::Risk(risk)))
}

/// Drafts a warrant and signs it with the key in `dir`, without asking.
pub fn sign(visit: &Visit, dir: &Path) -> Result<Warrant, Failure> {
    let office = Office::open(dir)?;
    let request = request(visit, &office.names()?, visit.warrant_after_revocation())?;
    allow(office.risk(&request)?, false)?;
    let warrant = request.signed_warrant(&office.charter().run(), &office.approve(&request, None)?);
    Ok(warrant.expect("the key has just signed it"))
}
