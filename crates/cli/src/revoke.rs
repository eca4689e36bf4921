//! `swarmstep revoke`: signs a revocation, hands it to the swarm, or both.

mod pending;

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::Args;
use swarmstep_node::trust::{Name, Notice, Place};
use swarmstep_node::visit::Visit;
use swarmstep_node::{Scouted, Unconfirmed, deliver, find_members, is_delivered, text_or_file};
use swarmstep_organiser::office::Office;
use swarmstep_protocol::Handover;

pub use self::pending::{deliver_carried, deliver_pending, warn_of_undelivered};
use crate::join::dht_for;
use crate::names::{self, Spellings};
use crate::{Failure, warrants};

/// A handover takes a few round trips and writes, or some seconds more if the revoked voter was the leader.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(30);
/// A line for --deliver has up to so many of the folder's other revocations, so that it takes no revoked peer's word.
const CARRIED_REVOCATIONS: usize = 32;
/// A folder that is a copy revokes so many of a name's next invitations too. The original may have given them after
/// revocations that it never delivered, and then nothing shows that they exist.
const UNSEEN_INVITATIONS: usize = 8;
const IF_IT_VOTED: &str = "If this volunteer was a voter, revoke no other until `swarmstep status` shows that epochs are \
                           backed. If they stay unbacked, start the absent voters, or run `swarmstep recover`.";

#[derive(Args)]
pub struct Command {
    /// The volunteer, all of whose invitations so far are revoked
    #[arg(required_unless_present = "deliver", value_parser = names::pasted)]
    name: Option<Name>,
    /// The folder with the organiser's key
    #[arg(long, value_name = "DIR", default_value = ".")]
    dir: PathBuf,
    /// Only sign and print the revocation, to be carried to a machine that is online
    #[arg(long)]
    offline: bool,
    /// Hand over what --offline printed, given as text or in a file. This needs no key and no invitation
    #[arg(long, value_name = "REVOCATION", conflicts_with_all = ["name", "dir", "offline"])]
    deliver: Option<String>,
    /// A peer to hand it to. Any one will do [default: those in DIR/peers when it was signed]
    #[arg(long = "peer", value_name = "HOST:PORT")]
    peers: Vec<Place>,
}

#[derive(Debug, thiserror::Error)]
enum Problem {
    #[error(
        "no peer has taken the revocation, so it is not in force yet, unless an earlier try has delivered it: run this \
         again, with --peer HOST:PORT naming any peer that is online"
    )]
    Undelivered,
    #[error(
        "THE REVOCATION MAY BE IN FORCE: a peer may have taken it, but none whose word counts has said so. To make sure, run \
         this again, with --peer HOST:PORT naming another volunteer's peer"
    )]
    Unconfirmed,
    #[error(
        "the swarm had this revocation already. That is as it should be if you have delivered this line before, or one \
         that was signed after it. If not, the organiser's folder is out of date, and a later invitation may still get in: \
         sign and deliver again, until this says Revoked"
    )]
    Old,
    #[error("a peer has taken the revocation, but none said whether it knows of later invitations: run this again")]
    Unasked,
    #[error("that name has been revoked too often for all of it to fit in a line: run this without --offline")]
    TooLong,
    #[error("the others have a warrant to drop them, and have not done so yet")]
    NoHandover,
}

impl Command {
    pub fn execute(mut self) -> Result<ExitCode, Failure> {
        self.name = self.name.as_ref().map(|name| self.as_listed(name)).transpose()?;
        let sign = |name, more| {
            let office = Office::open(&self.dir)?;
            let is_listed = office.has_heard_of(name)?;
            office.revoke_ahead(name, more, &self.peers).inspect(|_| {
                if !is_listed {
                    eprintln!(
                        "This folder is a copy, and does not list \"{name}\". Only the invitations of exactly that name are \
                         revoked, so check its spelling."
                    );
                }
            })
        };
        let is_copy = self.name.is_some() && !Office::open(&self.dir)?.knows_all_volunteers()?;
        let unseen = if is_copy { UNSEEN_INVITATIONS } else { 0 };
        let mut notice = match (&self.name, &self.deliver) {
            (Some(name), _) => sign(name, unseen)?,
            (None, given) => text_or_file::<Notice>(given.as_deref().unwrap_or_default())?,
        };
        if self.offline {
            let others = Office::open(&self.dir)?.revocations()?.into_iter().rev();
            let others = others.filter(|other| notice.revocations().all(|own| own != *other));
            let others = Vec::from_iter(others.take(CARRIED_REVOCATIONS.saturating_sub(notice.earlier.len())));
            notice.earlier.extend(others);
            notice.to_string().parse::<Notice>().map_err(|_| Problem::TooLong)?;
            writeln!(io::stdout(), "{notice}")?;
            eprintln!("Not in force yet. On any machine that is online, run: swarmstep revoke --deliver <that line>");
            return Ok(ExitCode::SUCCESS);
        }
        if !self.peers.is_empty() {
            notice.peers = self.peers.clone();
        }
        let revoked = if self.name.is_some() { Office::open(&self.dir)?.revoked()? } else { Vec::new() };
        // If the swarm has what was signed just now, the folder is an old one, and the name may have been invited since.
        let has_swarm_had = |notice: &Notice| {
            let revocation =
                notice.revocations().nth(notice.earlier.len() - unseen).expect("the unseen ones follow it");
            is_delivered(&Notice { revocation, ..notice.clone() }, &revoked)
        };
        let mut is_old = has_swarm_had(&notice)?;
        if is_old.is_none()
            && let Some(members) = self.members_from_dht()?
        {
            notice.peers = members;
            is_old = has_swarm_had(&notice)?;
        }
        while let (Some(true), Some(name)) = (is_old, &self.name) {
            notice = Notice { peers: notice.peers, ..sign(name, 0)? };
            is_old = has_swarm_had(&notice)?;
        }
        let outcomes = deliver(&notice, &revoked)?;
        for (place, outcome) in &outcomes {
            outcome.as_ref().err().inspect(|error| eprintln!("{place}: {error}"));
        }
        let may_have_arrived = outcomes.iter().any(|(_, it)| it.as_ref().is_err_and(Unconfirmed::may_have_arrived));
        match outcomes.iter().filter(|(_, outcome)| outcome.is_ok()).count() {
            0 if may_have_arrived => return Err(Problem::Unconfirmed.into()),
            0 => return Err(Problem::Undelivered.into()),
            _ if is_old.is_none() => return Err(Problem::Unasked.into()),
            _ if is_old == Some(true) => return Err(Problem::Old.into()),
            taken => println!("Revoked. {taken} of {} peers have it on disk, and are passing it on.", outcomes.len()),
        }
        if self.name.is_some() {
            let office = Office::open(&self.dir)?;
            office.note_delivered(notice.revocations())?;
            deliver_pending(&office, &notice.peers)?;
        }
        match self.name.as_ref().map(|_| self.drop_revoked_voters(&notice)) {
            Some(Ok(Some(voters))) => eprintln!("No voter is revoked now. The run has {voters}."),
            Some(Err(reason)) => {
                eprintln!("THE SAVING MAY HAVE ENDED, as revoked voters are still listed: {reason}.\n{IF_IT_VOTED}")
            }
            Some(Ok(None)) | None => eprintln!("{IF_IT_VOTED}"),
        }
        Ok(ExitCode::SUCCESS)
    }

    /// The name as the folder spells it. A backup keeps the given spelling, which may be of a volunteer whom it lacks.
    fn as_listed(&self, name: &Name) -> Result<Name, Failure> {
        let office = Office::open(&self.dir)?;
        let volunteers = office.volunteers()?;
        let spellings = Spellings::of(&volunteers);
        let name = if office.knows_all_volunteers()? { spellings.resolve(name)? } else { name.clone() };
        for other in spellings.alike(&name).iter().filter(|&other| *other != name && volunteers[other].is_some()) {
            eprintln!(
                "\"{other}\" has an invitation of their own, WHICH STAYS. If that is the same person, revoke it too."
            );
        }
        Ok(name)
    }

    /// Who is online, in a run that uses the DHT. Its records are closed to a machine that only carries the notice.
    fn members_from_dht(&self) -> Result<Option<Vec<Place>>, Failure> {
        let office = self.name.as_ref().map(|_| Office::open(&self.dir)).transpose()?;
        let Some(office) = office.filter(|it| it.charter().charter().clauses.rendezvous) else { return Ok(None) };
        Ok(
            match find_members(&office.passing_invitation(&self.peers)?, &[], &office.revoked()?, &dht_for(&self.dir))?
            {
                Scouted::Members(found) if !found.is_empty() => {
                    Some(found.iter().map(|it| it.address.into()).collect())
                }
                _ => None,
            },
        )
    }

    /// A vote ends at once, but dropping the voter takes a quorum of the old list, or else a warrant. Gives the number of
    /// voters after that. `None` if the swarm cannot say who they are, which does not undo the revocation.
    fn drop_revoked_voters(&self, notice: &Notice) -> Result<Option<usize>, Failure> {
        let begin = || -> Result<_, Failure> {
            let office = Office::open(&self.dir)?;
            let (invitation, revocations) = (office.passing_invitation(&notice.peers)?, office.revocations()?);
            drop(office);
            let mut visit = Visit::begin(&self.dir, Some(invitation), &notice.peers, dht_for(&self.dir), drop)?;
            visit.exclude(revocations);
            Ok((visit.handover(HANDOVER_PATIENCE)?, visit))
        };
        let Ok((mut handover, mut visit)) = begin() else { return Ok(None) };
        let mut warrants_left = warrants::MAX_IN_A_ROW;
        while matches!(handover, Some(Handover::Pending | Handover::NeedsWarrant)) {
            let warrant = warrants::sign(&visit, &self.dir)?;
            let before = visit.basis().handover;
            eprintln!(
                "The other voters have not dropped the revoked by themselves, so this has signed a warrant for them."
            );
            visit.deliver_warrant(warrant, HANDOVER_PATIENCE)?;
            warrants_left -= 1;
            (visit.basis().handover != before && warrants_left > 0).then_some(()).ok_or(Problem::NoHandover)?;
            handover = visit.handover(HANDOVER_PATIENCE)?;
        }
        // Voters who have missed an order take their own list for the last. A copied folder may not list that order.
        let office = Office::open(&self.dir)?;
        let is_sure = office.knows_all_orders()? && !office.has_missed_order(&visit.basis())?;
        Ok(if let (Some(Handover::Done { voters }), true) = (handover, is_sure) { Some(voters) } else { None })
    }
}
