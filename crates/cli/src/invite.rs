//! `swarmstep invite`: prints one volunteer's invitation.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::Args;
use swarmstep_node::disk::sync_name;
use swarmstep_node::office::Office;
use swarmstep_node::trust::{Invitation, Name, Place};
use swarmstep_node::{Member, Scouted, find_members};
use tempfile::NamedTempFile;

use crate::Failure;

/// No invitation is longer.
const MAX_INVITATION_BYTES: u64 = 16 << 10;

#[derive(Args)]
pub struct Command {
    /// The volunteer, as all members will see them. Each needs a name of their own: inviting a name again renews its invitation
    name: Name,
    /// The folder with the organiser's key
    #[arg(long, value_name = "DIR", default_value = ".")]
    dir: PathBuf,
    /// A peer that can be dialled. Members that answer are named too [default: those in DIR/peers]
    #[arg(long = "peer", value_name = "HOST:PORT")]
    peers: Vec<Place>,
    /// Their machines never become voters. For those whom you trust less, or who will seldom be online
    // Keeps a volunteer from holding up the quorum, or from replacing the weights as a hostile voter can. That gain was
    // not measured. Off because saving needs voters, four or more to bear a loss. Turn it on for strangers, once enough
    // steady members vote. See journal/bugs/hole-03-one-member-replaces-the-weights.md.
    #[arg(long)]
    no_vote: bool,
    /// They may become voters, as is usual. Only a folder that has been copied or restored needs to be told
    #[arg(long, conflicts_with = "no_vote")]
    vote: bool,
    /// Write it to a file that only you can read, instead of printing it. It replaces only an invitation of theirs
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
enum Problem {
    #[error("{0} is there already, and is not {1}'s invitation to this run: choose another name")]
    Taken(PathBuf, Name),
    #[error(
        "{0} holds a later invitation of {1}'s than this folder knows of, so the folder is out of date, and its own is \
         revoked: invite them again once a peer answers"
    )]
    Later(PathBuf, Name),
    #[error("cannot write {0}: {1}")]
    Unwritable(PathBuf, io::Error),
}

impl Command {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let office = Office::open(&self.dir)?;
        let invite = match (self.vote, self.no_vote) {
            (true, _) => Office::invite_with_vote,
            (_, true) => Office::invite_without_vote,
            _ => Office::invite,
        };
        // Each further turn takes a revocation that the key has signed.
        let (invitation, is_renewal) = loop {
            let is_renewal = office.has_invited(&self.name)?;
            let invitation = invite(&office, &self.name, &office.peers_or(&self.peers)?)?;
            let known = if self.peers.is_empty() { office.members()? } else { Vec::new() };
            let mut leads: Vec<_> = known.iter().map(|it| it.address).collect();
            leads.extend(office.seen_by_first_peer().into_iter().filter(|_| self.peers.is_empty()));
            let found = match find_members(&invitation, &leads, &office.revoked()?)? {
                Scouted::Members(found) => Some(found),
                Scouted::Nobody => None,
                Scouted::Revoked => {
                    eprintln!("The swarm has a revocation of {} that this folder lacked.", self.name);
                    office.catch_up_with_revocation(&self.name)?;
                    continue;
                }
            };
            break (with_members(invitation, found, known, &office)?, is_renewal);
        };
        match &self.out {
            Some(file) => keep(file, &invitation, &office)?,
            None => writeln!(io::stdout(), "{invitation}")?,
        }
        let advice = format!("To invite somebody else, give them a name of their own, such as \"{} 2\".", self.name);
        if is_renewal {
            eprintln!("This is a RENEWAL: {} was invited before, and it has the same secret. {advice}", self.name);
        } else if !office.knows_all_volunteers()? {
            eprintln!(
                "If {} was invited since this folder was copied, this is a RENEWAL with the same secret. {advice}",
                self.name
            );
        }
        eprintln!("Send this to {0} privately: whoever has it can join the run as {0}.", self.name);
        if !invitation.volunteer().may_vote {
            eprintln!("It has no vote. To give {} one, revoke it and invite them again.", self.name);
        }
        if self.no_vote && !office.knows_all_volunteers()? {
            eprintln!("If {} was given a vote since this folder was copied, they keep it until revoked.", self.name);
        }
        if office.has_revoked(&self.name)? {
            eprintln!(
                "It is not the one that was revoked, which stays so. Revoking {} again would end this one.",
                self.name
            );
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// Fills an invitation's spare places with the members `found` just now, or else with those `known` from before.
fn with_members(
    invitation: Invitation,
    found: Option<Vec<Member>>,
    known: Vec<Member>,
    office: &Office,
) -> Result<Invitation, Failure> {
    match &found {
        Some(found) if *found != known => office.keep_members(found).unwrap_or_else(|error| eprintln!("{error}")),
        Some(_) => {}
        None => {
            eprintln!("No peer answers, so this names only peers that were known before. Invite again once one does.");
            if !office.knows_all_volunteers()? {
                eprintln!(
                    "This folder is a copy, so the invitation MAY HAVE BEEN REVOKED since. Only a peer can tell."
                );
            }
        }
    }
    let given = invitation.peers().to_vec();
    let members =
        found.unwrap_or(known).into_iter().map(|it| Place::from(it.address)).filter(|place| !given.contains(place));
    Ok(invitation.with_peers(given.iter().cloned().chain(members)))
}

/// Writes an invitation to a file that only its owner can read, and touches no other.
fn keep(path: &Path, invitation: &Invitation, office: &Office) -> Result<(), Failure> {
    let name = invitation.volunteer().name;
    let theirs = || {
        let text = File::open(path).and_then(|file| io::read_to_string(file.take(MAX_INVITATION_BYTES)));
        let earlier = text.ok().and_then(|text| text.parse::<Invitation>().ok());
        earlier.filter(|earlier| earlier.run() == invitation.run() && earlier.volunteer().name == name)
    };
    if let Ok(found) = path.symlink_metadata() {
        let earlier =
            found.is_file().then(theirs).flatten().ok_or_else(|| Problem::Taken(path.into(), name.clone()))?;
        if !office.lists(&earlier)? {
            return Err(Problem::Later(path.into(), name).into());
        }
    }
    let write = || {
        let mut draft = NamedTempFile::new_in(std::path::absolute(path)?.parent().unwrap_or(path))?;
        writeln!(draft, "{invitation}")?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        sync_name(path)
    };
    Ok(write().map_err(|cause| Problem::Unwritable(path.into(), cause))?)
}
