//! The organiser's folder, which belongs on a machine that is offline. No peer needs anything in it.
//!
//! | file | holds |
//! | --- | --- |
//! | `organiser.key` | the secret key |
//! | `charter` | the signed charter |
//! | `peers` | the places that invitations name, one to a line; it may be edited |
//! | `members-seen` | the members that answered when the last invitation was made, and whose they are, one to a line |
//! | `volunteers` | who has been invited, with or without a vote, and who revoked, one to a line |
//! | `delivered` | the ids of the revoked invitations whose revocation a member has synced, one to a line |
//! | `unsent` | the names that are listed as invited, though their invitation has yet to be written, one to a line |
//! | `orders` | the era of each forced recovery and rollback that has been signed, one to a line |
//! | `withheld-orders` | the eras of those that were never put in force |
//! | `final-order` | the era of the newest that cannot be abandoned |
//! | `spare-states/` | the states of forced orders that too few peers had |
//! | `warrants` | the id, the handover and the signers of each warrant that has been signed, one to a line |
//! | `amendments` | the last list of amendments that has been signed |
//! | `amendments-confirmed` | the last that was seen in an anchored seal, and the epoch of that |
//! | `amendments-carried` | the last that `swarmstep sign` has left to the organiser to deliver |
//! | `original` | where it was written, by which a copy of the folder knows that its lists may be out of date |
//! | `office.lock` | nothing; locked while a command works here |

mod amendments;
mod deliveries;
mod orders;
mod stock;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::slice::from_ref;
use std::sync::Arc;

use swarmstep_node::disk::{self, Certainty, FolderError, ORIGINAL_FILE, file};
pub use swarmstep_node::disk::{FIRST_PEER_FOLDER, KEY_FILE};
pub use swarmstep_node::trust::OWN_NAME;
use swarmstep_node::trust::{
    Invitation, MAX_PLACES, Name, Notice, Organiser, Place, Revocation, SignedCharter, VolunteerKey,
};
use swarmstep_node::{Member, invitation_id};
use swarmstep_protocol::{Charter, InvitationId};

use self::deliveries::{DELIVERED_FILE, UNSENT_FILE};
pub use self::orders::Risk;
use self::orders::{ORDERS_FILE, WARRANTS_FILE};

const CHARTER_FRAGMENT: &str = "charter.unfinished";
const PEERS_FILE: &str = "peers";
const MEMBERS_FILE: &str = "members-seen";
const VOLUNTEERS_FILE: &str = "volunteers";
const LOCK_FILE: &str = "office.lock";

/// Why the organiser's folder cannot do what was asked.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum OfficeError {
    #[error("{0} already holds an organiser's key, which must not be lost: give the new run a folder of its own")]
    Taken(PathBuf),
    #[error("{0} holds no organiser's key: name the folder in which `swarmstep init` put {KEY_FILE}")]
    NoKey(PathBuf),
    #[error("nobody called \"{name}\" has been invited: the names are in {list}")]
    Unknown { name: Name, list: PathBuf },
    #[error("nobody called \"{name}\" has been invited: do you mean \"{like}\"? `swarmstep volunteers` lists them all")]
    Misspelt { name: Name, like: Name },
    #[error("\"{0}\" already has an invitation that may vote: revoke it first, and then invite them without a vote")]
    HasVote(Name),
    #[error("\"{0}\" already has an invitation without a vote: revoke it first, and then invite them with one")]
    HasNoVote(Name),
    #[error(
        "this folder is a copy or is out of date, so it cannot know whether \"{0}\" has been invited without a vote since: \
         give --vote or --no-vote. If the folder was only moved, run `swarmstep claim` on it"
    )]
    VoteUnknown(Name),
    #[error(
        "\"{0}\" is trusted, and so would this invitation be. If it is for them, give --trusted. If it is for somebody else, \
         choose another name"
    )]
    IsTrusted(Name),
    #[error(
        "\"{0}\" is a name from the stock, which is never trusted: give the person a name of their own, as in `swarmstep invite \
         NAME --trusted`"
    )]
    StockName(Name),
    #[error("this run takes no strangers: that needs `open = true` in its file when it is made")]
    NotOpen,
    #[error(
        "this folder is a copy or is out of date, so a new invitation might have the secret of one that has been handed out since, \
         to a stranger or to somebody trusted. Use the original. If it was only moved, run `swarmstep claim` on it"
    )]
    SecretsUnknown,
    #[error("line {line} of {file} makes no sense: correct it")]
    Line { file: PathBuf, line: usize },
    #[error("an invitation must say where the swarm is: give --peer HOST:PORT, or list some peers in {0}")]
    NoPeers(PathBuf),
    #[error("at most {MAX_PLACES} peers can be named")]
    TooManyPeers,
    #[error("that request is for another run: name its organiser's folder with --dir")]
    AnotherRun,
    #[error(
        "that request names \"{0}\" as a voter, by an invitation that is revoked, so nothing was signed: deliver the \
         revocation, or name a peer that has it with --peer HOST:PORT, and begin again"
    )]
    RevokedVoter(Name),
    #[error("the key has signed another order, warrant or amendment meanwhile, so nothing was signed: begin again")]
    SignedMeanwhile,
    #[error("that request lists an order whose era is the highest that there is, so nothing was signed")]
    NoIdLeft,
    #[error("the file system of {0} keeps nothing by which to tell a folder from its copies: move it to another")]
    Unclaimable(PathBuf),
    #[error(transparent)]
    Amendments(#[from] swarmstep_protocol::AmendmentError),
    #[error(transparent)]
    Folder(#[from] FolderError),
}

/// An organiser, with the list of who has been invited. Others wait to open the folder until this is dropped.
#[derive(Debug)]
pub struct Office {
    folder: PathBuf,
    organiser: Organiser,
    _lock: File,
}

/// One name's lines in the list of volunteers.
#[derive(Clone, Copy, Default)]
struct Standing {
    revocations: u32,
    /// How their newest invitation was given, unless it has been revoked.
    invited: Option<Deed>,
}

/// The first word of a line in the list of volunteers.
#[derive(Clone, Copy, PartialEq)]
enum Deed {
    Invited,
    InvitedWithoutVote,
    Revoked,
}

impl Deed {
    const ALL: [Self; 3] = [Self::Invited, Self::InvitedWithoutVote, Self::Revoked];

    fn word(self) -> &'static str {
        match self {
            Self::Invited => "invited",
            Self::InvitedWithoutVote => "invited-without-vote",
            Self::Revoked => "revoked",
        }
    }
}

impl Office {
    /// Makes a new key in `folder`, and signs `charter` with it. Invitations will name `peers` unless told otherwise.
    pub fn found(folder: &Path, charter: impl Into<Arc<Charter>>, peers: &[Place]) -> Result<Self, OfficeError> {
        let peers = bounded(peers.into())?;
        file::create_folder(folder)?;
        let lock = lock(folder)?;
        if file::read(&folder.join(KEY_FILE))?.is_some() {
            return Err(OfficeError::Taken(folder.into()));
        }
        let written = [
            KEY_FILE,
            PEERS_FILE,
            MEMBERS_FILE,
            VOLUNTEERS_FILE,
            DELIVERED_FILE,
            UNSENT_FILE,
            ORDERS_FILE,
            WARRANTS_FILE,
            ORIGINAL_FILE,
            CHARTER_FRAGMENT,
        ];
        written.iter().try_for_each(|name| file::refuse_if_there(&folder.join(name)))?;
        let organiser = Organiser::new(charter);
        disk::keep_charter(folder, organiser.charter())?;
        let lines: String = peers.iter().map(|place| format!("{place}\n")).collect();
        file::write(&folder.join(PEERS_FILE), lines.as_bytes())?;
        Certainty { last_era: Some(0), has_all_volunteers: true, volunteer_lines: 0 }.write(folder)?;
        file::write_secret(&folder.join(KEY_FILE), organiser.secret())?;
        Ok(Self { folder: folder.into(), organiser, _lock: lock })
    }

    /// Opens what [`Self::found`] made.
    pub fn open(folder: &Path) -> Result<Self, OfficeError> {
        let path = folder.join(KEY_FILE);
        let secret = file::read(&path)?.ok_or_else(|| OfficeError::NoKey(folder.into()))?;
        let signed = disk::read_signed_charter(folder)?.ok_or_else(|| OfficeError::NoKey(folder.into()))?;
        let organiser = secret.try_into().ok().map(|secret| Organiser::with_secret(secret, signed.charter().clone()));
        let organiser = organiser.filter(|it| it.charter().run() == signed.run()).ok_or(FolderError::Damaged(path))?;
        Ok(Self { folder: folder.into(), organiser, _lock: lock(folder)? })
    }

    /// Takes the organiser's word that this copy of the folder has all that the key has signed.
    pub fn claim(&self) -> Result<(), OfficeError> {
        let (last_era, volunteer_lines) = (Some(self.last_id()?), self.volunteer_lines()?.len());
        Certainty { last_era, has_all_volunteers: true, volunteer_lines }.write(&self.folder)?;
        self.knows_all_orders()?.then_some(()).ok_or_else(|| OfficeError::Unclaimable(self.folder.clone()))
    }

    /// Where it is.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// The signed charter.
    pub fn charter(&self) -> &SignedCharter {
        self.organiser.charter()
    }

    /// The invitation for `name`, naming `peers` or, if there are none, the usual ones. Asking again gives the same
    /// volunteer again, without a vote if they had none; after a revocation it gives a new one. A folder that may
    /// have forgotten an invitation gives only those that it lists.
    pub fn invite(&self, name: &Name, peers: &[Place]) -> Result<Invitation, OfficeError> {
        Ok(self.invite_all(from_ref(name), None, peers)?.remove(0))
    }

    /// The same for a volunteer whose machines never become voters.
    pub fn invite_without_vote(&self, name: &Name, peers: &[Place]) -> Result<Invitation, OfficeError> {
        Ok(self.invite_all(from_ref(name), Some(false), peers)?.remove(0))
    }

    /// The same for many, who may be told to have a vote or none. If one is refused, nobody is invited.
    /// In an open run, nobody has one unless they are told so, even at a renewal.
    pub fn invite_all(
        &self,
        names: &[Name],
        vote: Option<bool>,
        peers: &[Place],
    ) -> Result<Vec<Invitation>, OfficeError> {
        let (standings, knows_all) = (self.standings()?, self.knows_all_volunteers()?);
        let is_open = self.charter().charter().is_open();
        for name in names {
            match (standings.get(name).and_then(|standing| standing.invited), vote) {
                (_, Some(true)) if is_open && stock::number_of(name).is_some() => {
                    return Err(OfficeError::StockName(name.clone()));
                }
                (Some(Deed::Invited), None | Some(false)) if is_open => {
                    return Err(OfficeError::IsTrusted(name.clone()));
                }
                (None, _) if is_open && !knows_all => return Err(OfficeError::SecretsUnknown),
                (None, None) if !knows_all => return Err(OfficeError::VoteUnknown(name.clone())),
                (Some(Deed::InvitedWithoutVote), Some(true)) => return Err(OfficeError::HasNoVote(name.clone())),
                (Some(Deed::Invited), Some(false)) => return Err(OfficeError::HasVote(name.clone())),
                _ => {}
            }
        }
        self.issue(if vote.unwrap_or(!is_open) { Deed::Invited } else { Deed::InvitedWithoutVote }, names, peers)
    }

    fn invite_as(&self, deed: Deed, name: &Name, peers: &[Place]) -> Result<Invitation, OfficeError> {
        Ok(self.issue(deed, from_ref(name), peers)?.remove(0))
    }

    fn issue(&self, deed: Deed, names: &[Name], peers: &[Place]) -> Result<Vec<Invitation>, OfficeError> {
        let (peers, standings) = (self.or_usual(peers)?, self.standings()?);
        let standing = |name: &Name| standings.get(name).copied().unwrap_or_default();
        let new: Vec<_> = names.iter().filter(|name| standing(name).invited.is_none()).collect();
        if !new.is_empty() {
            self.note(deed, &new)?;
        }
        let issue = |name| {
            let Standing { revocations, invited } = standing(name);
            let invitation = match invited.unwrap_or(deed) {
                Deed::Invited => self.organiser.invite(name, revocations),
                _ => self.organiser.invite_without_vote(name, revocations),
            };
            invitation.with_peers(peers.clone())
        };
        Ok(names.iter().map(issue).collect())
    }

    /// Everybody in the list, with whether their open invitation may vote. Those who are revoked have none.
    pub fn volunteers(&self) -> Result<BTreeMap<Name, Option<bool>>, OfficeError> {
        Ok(self
            .standings()?
            .into_iter()
            .map(|(name, it)| (name, it.invited.map(|deed| deed == Deed::Invited)))
            .collect())
    }

    /// False if the folder has been copied or restored, or is known to be out of date.
    pub fn knows_all_volunteers(&self) -> Result<bool, OfficeError> {
        Ok(self.certainty()?.has_all_volunteers)
    }

    /// Whether the list has this very invitation, open or revoked.
    pub fn lists(&self, invitation: &Invitation) -> Result<bool, OfficeError> {
        let id = invitation_id(invitation.volunteer().key);
        Ok(self.names()?.contains_key(&id) || self.revoked()?.contains(&id))
    }

    /// Whether the list has this name.
    pub fn has_heard_of(&self, name: &Name) -> Result<bool, OfficeError> {
        Ok(self.deeds()?.iter().any(|(_, whom)| whom == name))
    }

    /// Takes note that a peer has proved `name`'s open invitation to be revoked. That shows the folder to be out of date.
    pub fn catch_up_with_revocation(&self, name: &Name) -> Result<(), OfficeError> {
        Certainty::default().write(&self.folder)?;
        let key = self.organiser.invite(name, self.standing(name)?.revocations).volunteer().key;
        self.note_delivered([self.revocation_of(key)])?;
        self.note(Deed::Revoked, &[name])
    }

    /// The members that [`Self::keep_members`] was last given, but for those revoked since. They are only hints, so damage
    /// is skipped.
    pub fn members(&self) -> Result<Vec<Member>, OfficeError> {
        let parse = |line: &str| {
            let (address, volunteer) = line.split_once(' ')?;
            Some(Member { address: address.parse().ok()?, volunteer: InvitationId(volunteer.parse().ok()?) })
        };
        let (lines, revoked) = (self.lines(MEMBERS_FILE, |line| Some(parse(line))), self.revoked()?);
        Ok(lines
            .into_iter()
            .flatten()
            .flatten()
            .filter(|it| !revoked.contains(&it.volunteer))
            .take(MAX_PLACES)
            .collect())
    }

    /// Where the first peer last saw others, if its folder is still in this one.
    pub fn seen_by_first_peer(&self) -> Vec<SocketAddr> {
        disk::known_addresses(&self.folder.join(FIRST_PEER_FOLDER))
    }

    /// The invitations that have been revoked here.
    pub fn revoked(&self) -> Result<Vec<InvitationId>, OfficeError> {
        Ok(self.revoked_keys()?.into_iter().map(|(_, key)| invitation_id(key)).collect())
    }

    /// The proofs of that, which the peers in reach may have missed.
    pub fn revocations(&self) -> Result<Vec<Revocation>, OfficeError> {
        Ok(self.revoked_keys()?.into_iter().map(|(_, key)| self.organiser.revoke(key)).collect())
    }

    fn revoked_keys(&self) -> Result<Vec<(Name, VolunteerKey)>, OfficeError> {
        let (mut revoked, mut revocations) = (Vec::new(), BTreeMap::<String, u32>::new());
        for (_, name) in self.deeds()?.into_iter().filter(|(deed, _)| *deed == Deed::Revoked) {
            let serial = revocations.entry(name.to_string()).or_default();
            revoked.push((name.clone(), self.organiser.invite(&name, *serial).volunteer().key));
            *serial += 1;
        }
        Ok(revoked)
    }

    /// Notes members that have answered, for when the usual peers are gone or this machine is offline.
    pub fn keep_members(&self, members: &[Member]) -> Result<(), OfficeError> {
        let lines: String = members.iter().map(|it| format!("{} {}\n", it.address, it.volunteer.0)).collect();
        Ok(file::write(&self.folder.join(MEMBERS_FILE), lines.as_bytes())?)
    }

    /// An invitation with which to call on the swarm, at `peers` or else the usual ones.
    /// It has no vote, and is not noted in the list. It must not leave this process.
    pub fn passing_invitation(&self, peers: &[Place]) -> Result<Invitation, OfficeError> {
        let name = OWN_NAME.parse().expect("it is a plain word");
        let invitation = self.organiser.invite_without_vote(&name, self.standing(&name)?.revocations);
        Ok(invitation.with_peers(self.or_usual(peers)?))
    }

    /// Whose each invitation is that has been given here.
    pub fn names(&self) -> Result<BTreeMap<InvitationId, Name>, OfficeError> {
        let (mut names, mut revocations) = (BTreeMap::new(), BTreeMap::<String, u32>::new());
        for (deed, name) in self.deeds()? {
            let serial = revocations.entry(name.to_string()).or_default();
            match deed {
                Deed::Revoked => *serial += 1,
                _ => _ = names.insert(invitation_id(self.organiser.invite(&name, *serial).volunteer().key), name),
            }
        }
        Ok(names)
    }

    /// Whether the list has an invitation in this name that is not revoked.
    pub fn has_invited(&self, name: &Name) -> Result<bool, OfficeError> {
        Ok(self.standing(name)?.invited.is_some())
    }

    /// Whether an invitation in this name has ever been revoked.
    pub fn has_revoked(&self, name: &Name) -> Result<bool, OfficeError> {
        Ok(self.standing(name)?.revocations > 0)
    }

    /// All the names of which that is so.
    pub fn ever_revoked(&self) -> Result<BTreeSet<Name>, OfficeError> {
        Ok(self.deeds()?.into_iter().filter(|(deed, _)| *deed == Deed::Revoked).map(|(_, name)| name).collect())
    }

    /// Signs the revocation of every invitation that `name` has had, and of the next if none is open: this folder may
    /// be a backup from before that was given. So asking again covers one more, and a copy takes any name.
    pub fn revoke(&self, name: &Name, peers: &[Place]) -> Result<Notice, OfficeError> {
        self.revoke_ahead(name, 0, peers)
    }

    /// The same, with so many `more` of the name's next invitations. All are listed in one write.
    pub fn revoke_ahead(&self, name: &Name, more: usize, peers: &[Place]) -> Result<Notice, OfficeError> {
        let (peers, revocations) = (self.or_usual(peers)?, self.standing(name)?.revocations + more as u32);
        if !self.has_heard_of(name)? && self.knows_all_volunteers()? {
            let (part, name) = (name.as_str().to_lowercase(), name.clone());
            return Err(match self.volunteers()?.into_keys().find(|it| it.as_str().to_lowercase().contains(&part)) {
                Some(like) => OfficeError::Misspelt { name, like },
                None => OfficeError::Unknown { name, list: self.folder.join(VOLUNTEERS_FILE) },
            });
        }
        self.note(Deed::Revoked, &vec![name; 1 + more])?;
        let sign = |serial| self.organiser.revoke(self.organiser.invite(name, serial).volunteer().key);
        let earlier = (0..revocations).map(sign).collect();
        Ok(Notice { run: self.charter().run(), revocation: sign(revocations), earlier, peers })
    }

    /// Makes `peer_folder` that of a peer in `name`'s name, which can start from the folder alone although there is no
    /// swarm yet to give it the charter.
    pub fn prepare_peer(&self, peer_folder: &Path, name: &Name) -> Result<Invitation, OfficeError> {
        let invitation = self.invite_as(Deed::Invited, name, &[])?;
        disk::prepare_peer(peer_folder, self.charter(), &invitation)?;
        Ok(invitation)
    }

    /// `peers` or else the usual ones, for an invitation that must lead somewhere.
    pub fn peers_or(&self, peers: &[Place]) -> Result<Vec<Place>, OfficeError> {
        let peers = Some(self.or_usual(peers)?).filter(|peers| !peers.is_empty());
        peers.ok_or_else(|| OfficeError::NoPeers(self.folder.join(PEERS_FILE)))
    }

    fn or_usual(&self, peers: &[Place]) -> Result<Vec<Place>, OfficeError> {
        bounded(if peers.is_empty() { self.lines(PEERS_FILE, |line| line.parse().ok())? } else { peers.into() })
    }

    fn deeds(&self) -> Result<Vec<(Deed, Name)>, OfficeError> {
        self.lines(VOLUNTEERS_FILE, |line| {
            let (word, whom) = line.split_once(' ')?;
            Some((Deed::ALL.into_iter().find(|deed| deed.word() == word)?, whom.parse().ok()?))
        })
    }

    fn standing(&self, name: &Name) -> Result<Standing, OfficeError> {
        Ok(self.standings()?.remove(name).unwrap_or_default())
    }

    fn standings(&self) -> Result<BTreeMap<Name, Standing>, OfficeError> {
        let mut standings = BTreeMap::<Name, Standing>::new();
        for (deed, name) in self.deeds()? {
            let standing = standings.entry(name).or_default();
            standing.invited = Some(deed).filter(|&deed| deed != Deed::Revoked);
            standing.revocations += u32::from(deed == Deed::Revoked);
        }
        Ok(standings)
    }

    fn note(&self, deed: Deed, names: &[&Name]) -> Result<(), OfficeError> {
        let (mut lines, certainty) = (self.volunteer_lines()?, self.certainty()?);
        lines.extend(names.iter().map(|name| format!("{} {name}\n", deed.word())));
        // First, so that no crash can leave a short list looking whole again.
        certainty.write(&self.folder)?;
        file::write(&self.folder.join(VOLUNTEERS_FILE), lines.concat().as_bytes())?;
        Ok(Certainty { volunteer_lines: lines.len(), ..certainty }.write(&self.folder)?)
    }

    fn volunteer_lines(&self) -> Result<Vec<String>, OfficeError> {
        self.lines(VOLUNTEERS_FILE, |line| Some(format!("{line}\n")))
    }

    /// A folder whose list of volunteers has shrunk is sure of nothing, like a copy.
    fn certainty(&self) -> Result<Certainty, OfficeError> {
        let (certainty, listed) = (Certainty::read(&self.folder)?, self.volunteer_lines()?.len());
        Ok(if listed < certainty.volunteer_lines { Certainty::default() } else { certainty })
    }

    fn lines<T>(&self, name: &str, parse: impl Fn(&str) -> Option<T>) -> Result<Vec<T>, OfficeError> {
        let file = self.folder.join(name);
        let bytes = file::read(&file)?.unwrap_or_default();
        // An editor may have put a byte order mark first, for UTF-8 or UTF-16.
        let (text, ..) = encoding_rs::UTF_8.decode(&bytes);
        let lines = (1..).zip(text.lines().map(str::trim)).filter(|(_, text)| !text.is_empty());
        lines.map(|(line, text)| parse(text).ok_or_else(|| OfficeError::Line { file: file.clone(), line })).collect()
    }
}

fn bounded(peers: Vec<Place>) -> Result<Vec<Place>, OfficeError> {
    (peers.len() <= MAX_PLACES).then_some(peers).ok_or(OfficeError::TooManyPeers)
}

fn lock(folder: &Path) -> Result<File, FolderError> {
    let path = folder.join(LOCK_FILE);
    let file = File::options().write(true).create(true).truncate(false).open(&path);
    file.and_then(|file| file.lock().map(|()| file)).map_err(|cause| FolderError::Io { path, cause })
}
