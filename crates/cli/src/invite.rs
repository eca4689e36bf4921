//! `swarmstep invite`: gives one volunteer's invitation, those of a whole list, or a stock for strangers.

mod list;
mod stock;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::Args;
use swarmstep_node::disk::sync_name;
use swarmstep_node::trust::{Invitation, Name, Notice, Place, Rights};
use swarmstep_node::{Member, Scouted, are_delivered, find_members};
use swarmstep_organiser::office::Office;
use tempfile::NamedTempFile;

use self::list::{Form, List};
use self::stock::Stock;
use crate::join::dht_for;
use crate::names::{self, Spellings};
use crate::{Failure, revoke};

/// No invitation is longer.
const MAX_INVITATION_BYTES: u64 = 16 << 10;

#[derive(Args)]
pub struct Command {
    /// The volunteer, as all members will see them. Each needs a name of their own: inviting a name again renews its invitation
    #[arg(required_unless_present_any = ["from", "stock"], value_parser = names::pasted)]
    name: Option<Name>,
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
    /// In an open run: they may lead, sum and vote, and so could spoil the model. Anybody else is a stranger
    #[arg(long, conflicts_with_all = ["no_vote", "vote", "from", "stock"])]
    trusted: bool,
    #[command(flatten)]
    stock: Stock,
    /// Write it to a file that only you can read, instead of printing it. It replaces only an invitation of theirs
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Invite everybody new in a spreadsheet that is saved as CSV. Gives their rows again, with a column of invitations
    #[arg(long, value_name = "FILE", conflicts_with = "name")]
    from: Option<PathBuf>,
    #[command(flatten)]
    form: Form,
    /// Also give those in the list who were invited before their invitations again, with today's addresses
    #[arg(long, conflicts_with = "name")]
    renew: bool,
    /// Go ahead though no peer answers: the name's revocations have been delivered, and this folder lists them all
    #[arg(long)]
    vouch: bool,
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
    #[error(
        "this folder is a copy and no peer answers, so it cannot know who has been revoked since, and gives no invitation. Name a \
         peer that is online with --peer HOST:PORT. If you know that they have not been revoked since, give --vouch. If the \
         folder was only moved, run `swarmstep claim` on it"
    )]
    MayBeRevoked,
    #[error(
        "no peer is known to have the revocation of {0}, so they were not invited again: if this folder were then lost, nothing \
         would show that there is a new invitation to revoke. Name a peer that is online with --peer HOST:PORT. If \
         `swarmstep revoke --deliver` has said Revoked, give --vouch"
    )]
    StillRevoking(Name),
    #[error("in an open run a vote goes with every other role: if you trust them with the model, give --trusted")]
    VoteInOpenRun,
    #[error("this run takes no strangers, so everybody is trusted: leave out --trusted")]
    AllTrusted,
    #[error("{0} is there already, so nobody was invited: choose another name")]
    Exists(PathBuf),
    #[error("cannot write {0}: {1}")]
    Unwritable(PathBuf, io::Error),
}

impl Command {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let office = Office::open(&self.dir)?;
        match office.charter().charter().is_open() {
            true if self.vote => return Err(Problem::VoteInOpenRun.into()),
            false if self.trusted => return Err(Problem::AllTrusted.into()),
            _ => {}
        }
        let spellings = Spellings::of(&office.volunteers()?);
        let name = self.name.as_ref().map(|name| spellings.resolve(name)).transpose()?;
        if let Some(name) = name.as_ref().filter(|_| self.trusted) {
            self.check_out_file(&office, name)?;
            if office.revoke_to_trust(name, &self.peers)? {
                eprintln!(
                    "{name} was a stranger. That invitation is revoked, and their peer stops until it has the new one."
                );
            }
        }
        let revoking = revoke::deliver_pending(&office, &self.peers)?;
        match (&name, &self.from) {
            (Some(name), _) => self.invite_one(&office, name, &revoking)?,
            (None, Some(file)) => self.invite_list(&office, file)?,
            (None, None) => self.stock.sign(&office, &self)?,
        }
        Ok(ExitCode::SUCCESS)
    }

    /// Gives the invitations, and whether the first is a renewal. The swarm is asked for its members with that one.
    fn issue(&self, office: &Office, names: &[Name]) -> Result<(Vec<Invitation>, bool), Failure> {
        let Some(first) = names.first() else { return Ok((Vec::new(), false)) };
        let vote = (self.vote || self.trusted || self.no_vote).then_some(!self.no_vote);
        // Each further turn takes a revocation that the key has signed.
        loop {
            let is_renewal = office.has_invited(first)?;
            let invitations = office.invite_all(names, vote, &office.peers_or(&self.peers)?)?;
            let (known, scouted) = self.scout(office, &invitations[0])?;
            let found = match scouted {
                Scouted::Members(found) => Some(found),
                Scouted::Nobody if self.vouch || office.knows_all_volunteers()? => None,
                Scouted::Nobody => return Err(Problem::MayBeRevoked.into()),
                Scouted::Revoked => {
                    eprintln!("The swarm has a revocation of {first} that this folder lacked.");
                    office.catch_up_with_revocation(first)?;
                    if self.from.is_some() {
                        return self.issue(office, &names[1..]);
                    }
                    continue;
                }
            };
            let peers = with_members(invitations[0].peers(), found, known, office)?;
            return Ok((invitations.into_iter().map(|it| it.with_peers(peers.clone())).collect(), is_renewal));
        }
    }

    /// The members that were known before, and what asking the swarm with an invitation brings now.
    fn scout(&self, office: &Office, invitation: &Invitation) -> Result<(Vec<Member>, Scouted), Failure> {
        let known = if self.peers.is_empty() { office.members()? } else { Vec::new() };
        let mut leads: Vec<_> = known.iter().map(|it| it.address).collect();
        leads.extend(office.seen_by_first_peer().into_iter().filter(|_| self.peers.is_empty()));
        Ok((known, find_members(invitation, &leads, &office.revoked()?, &dht_for(&self.dir))?))
    }

    /// Refuses a file that `name`'s invitation could not be written to.
    fn check_out_file(&self, office: &Office, name: &Name) -> Result<(), Problem> {
        self.out
            .as_deref()
            .map_or(Ok(()), |file| earlier_in(file, name, office).and_then(|_| Draft::new(file)).map(drop))
    }

    fn invite_list(&self, office: &Office, file: &Path) -> Result<(), Failure> {
        let (mut list, volunteers, unsent) = (List::read(file, &self.form)?, office.volunteers()?, office.unsent()?);
        let spellings = Spellings::of(&volunteers);
        list.names = list.names.iter().map(|name| spellings.resolve(name)).collect::<Result<_, _>>()?;
        let is_new = |name: &Name| !volunteers.contains_key(name) || unsent.contains(name);
        // An invitation by name that was never given out has let nobody back in.
        let ever_revoked = office.ever_revoked()?;
        let is_revoked =
            |name: &Name| volunteers.get(name) == Some(&None) || is_new(name) && ever_revoked.contains(name);
        let (revoked, others): (Vec<_>, Vec<_>) = list.names.iter().cloned().partition(is_revoked);
        let (names, earlier): (Vec<_>, Vec<_>) = others.into_iter().partition(|name| self.renew || is_new(name));
        tell_of_left_out(&revoked, "revoked", "To let one back in, invite them by name");
        tell_of_left_out(&earlier, "invited before", "--renew gives them too, and a namesake needs another name");
        if names.is_empty() {
            eprintln!("Nobody is left to invite, so nothing was written.");
            return Ok(());
        }
        if let Some(path) = self.out.as_ref().filter(|path| path.symlink_metadata().is_ok()) {
            return Err(Problem::Exists(path.clone()).into());
        }
        // First, so that a mistyped folder leaves nobody listed as invited.
        self.out.as_deref().map(Draft::new).transpose()?;
        office.note_unsent(names.iter().filter(|name| is_new(name)).cloned())?;
        let invitations = without_revoked(office, self.issue(office, &names)?.0, self.vouch)?;
        match (list.with_invitations(&invitations), &self.out) {
            (bytes, Some(path)) => Draft::new(path)?.finish(&bytes)?,
            (bytes, None) => io::stdout().write_all(&bytes).and_then(|()| io::stdout().flush())?,
        }
        office.note_sent(&names)?;
        eprintln!("Invited {}. Send each their own privately: whoever has it can join as them.", invitations.len());
        if !office.knows_all_volunteers()? {
            eprintln!("This folder is a copy. Those invited since have the same secret, and those revoked stay so.");
        }
        Ok(())
    }

    fn invite_one(&self, office: &Office, name: &Name, revoking: &BTreeSet<Name>) -> Result<(), Failure> {
        if revoking.contains(name) && !office.has_invited(name)? && !self.vouch {
            return Err(Problem::StillRevoking(name.clone()).into());
        }
        self.check_out_file(office, name)?;
        if !office.has_invited(name)? {
            office.note_unsent([name.clone()])?;
        }
        let (mut invitations, is_renewal) = self.issue(office, std::slice::from_ref(name))?;
        let invitation = invitations.remove(0);
        match &self.out {
            Some(file) => keep(file, &invitation, office)?,
            None => writeln!(io::stdout(), "{invitation}")?,
        }
        office.note_sent(std::slice::from_ref(name))?;
        let advice = format!("To invite somebody else, give them a name of their own, such as \"{name} 2\".");
        if is_renewal {
            eprintln!("This is a RENEWAL: {name} was invited before, and it has the same secret. {advice}");
        } else if !office.knows_all_volunteers()? {
            eprintln!(
                "If {name} was invited since this folder was copied, this is a RENEWAL with the same secret. {advice}"
            );
        }
        eprintln!("Send this to {name} privately: whoever has it can join the run as {name}.");
        match invitation.volunteer().rights {
            Rights::NoVote => eprintln!("It has no vote. To give {name} one, revoke it and invite them again."),
            Rights::Stranger(_) => {
                eprintln!("It is a stranger's. If you come to trust {name}, invite them again with --trusted.")
            }
            Rights::Vote if self.trusted => {
                eprintln!("It is TRUSTED: whoever has it can spoil the model, or stop the run.")
            }
            Rights::Vote => {}
        }
        if self.no_vote && !office.knows_all_volunteers()? {
            eprintln!("If {name} was given a vote since this folder was copied, they keep it until revoked.");
        }
        if office.undelivered()?.iter().any(|(whose, _)| whose == name) {
            eprintln!("It is a new one. The old one works until its revocation is delivered.");
        } else if office.has_revoked(name)? {
            eprintln!("It is not the one that was revoked, which stays so. Revoking {name} again would end this one.");
        }
        Ok(())
    }
}

fn tell_of_left_out(names: &[Name], why: &str, advice: &str) {
    if !names.is_empty() {
        eprintln!("Left out as {why}: {}. {advice}.", names::some_of(names));
    }
}

/// A folder that is a copy asks the peers about each invitation, since it may have been revoked since.
fn without_revoked(
    office: &Office,
    invitations: Vec<Invitation>,
    is_vouched: bool,
) -> Result<Vec<Invitation>, Failure> {
    if invitations.is_empty() || office.knows_all_volunteers()? {
        return Ok(invitations);
    }
    let notices = Vec::from_iter(invitations.iter().map(|it| Notice {
        run: it.run(),
        revocation: office.revocation_of(it.volunteer().key),
        earlier: Vec::new(),
        peers: Vec::new(),
    }));
    let answers = are_delivered(invitations[0].peers(), &notices, &office.revoked()?)?;
    let whose = |answer| {
        let rows = invitations.iter().zip(&answers).filter(|(_, it)| **it == answer);
        Vec::from_iter(rows.map(|(invitation, _)| invitation.volunteer().name))
    };
    let (revoked, unasked) = (whose(Some(true)), whose(None));
    revoked.iter().try_for_each(|name| office.catch_up_with_revocation(name))?;
    tell_of_left_out(&revoked, "revoked since this folder was copied", "To let one back in, invite them by name");
    (unasked.is_empty() || is_vouched).then_some(()).ok_or(Problem::MayBeRevoked)?;
    Ok(invitations.into_iter().zip(answers).filter(|(_, answer)| *answer != Some(true)).map(|(it, _)| it).collect())
}

/// The `given` places, and then the members `found` just now, or else those `known` from before.
fn with_members(
    given: &[Place],
    found: Option<Vec<Member>>,
    known: Vec<Member>,
    office: &Office,
) -> Result<Vec<Place>, Failure> {
    match &found {
        Some(found) if *found != known => office.keep_members(found).unwrap_or_else(|error| eprintln!("{error}")),
        Some(_) => {}
        None => {
            eprintln!(
                "No peer answers, so this names only peers that were known before. That will do if one of them is \
                 started. Otherwise invite again once a peer answers, a list with --renew."
            );
        }
    }
    let members =
        found.unwrap_or(known).into_iter().map(|it| Place::from(it.address)).filter(|place| !given.contains(place));
    Ok(given.iter().cloned().chain(members).collect())
}

/// Writes an invitation to a file that only its owner can read, and touches no other.
fn keep(path: &Path, invitation: &Invitation, office: &Office) -> Result<(), Failure> {
    let name = invitation.volunteer().name;
    if earlier_in(path, &name, office)?.map(|earlier| office.lists(&earlier)).transpose()? == Some(false) {
        return Err(Problem::Later(path.into(), name).into());
    }
    Ok(Draft::new(path)?.finish(format!("{invitation}\n").as_bytes())?)
}

/// The invitation of `name`'s that is at a path, if anything is there. Anything else is refused.
fn earlier_in(path: &Path, name: &Name, office: &Office) -> Result<Option<Invitation>, Problem> {
    let Ok(found) = path.symlink_metadata() else { return Ok(None) };
    let read = || File::open(path).and_then(|file| io::read_to_string(file.take(MAX_INVITATION_BYTES))).ok();
    let earlier = found.is_file().then(read).flatten().and_then(|text| text.parse::<Invitation>().ok());
    let theirs = earlier.filter(|it| it.run() == office.charter().run() && it.volunteer().name == *name);
    theirs.map(Some).ok_or_else(|| Problem::Taken(path.into(), name.clone()))
}

/// A file that only its owner can read, and that appears whole or not at all.
struct Draft<'a>(&'a Path, NamedTempFile);

impl<'a> Draft<'a> {
    fn new(path: &'a Path) -> Result<Self, Problem> {
        let file = std::path::absolute(path).and_then(|whole| NamedTempFile::new_in(whole.parent().unwrap_or(path)));
        file.map(|file| Self(path, file)).map_err(|cause| Problem::Unwritable(path.into(), cause))
    }

    fn finish(self, bytes: &[u8]) -> Result<(), Problem> {
        let Self(path, mut file) = self;
        let write = || {
            file.write_all(bytes)?;
            file.as_file().sync_all()?;
            file.persist(path)?;
            sync_name(path)
        };
        write().map_err(|cause| Problem::Unwritable(path.into(), cause))
    }
}
