//! Taking possession of a folder: first a survey that changes nothing, and only then the writes.

use std::io;
use std::path::{Path, PathBuf};

use swarmstep_protocol::{Anchor, Charter, Epoch, PeerKey, StoredState, UncheckedSeal, VoteFile};
use swarmstep_trust::{CharterError, Invitation, Run, SignedCharter};
use tracing::warn;

use super::addresses::Addresses;
use super::dossier::Dossier;
use super::error::FolderError;
use super::file::{self, CHARTER_FILE};
use super::first_weights;
use super::last_epoch;
use super::lock::{Lock, lock};
use super::mark::Mark;
use super::old_folder::is_old_charter;
use super::outer_mark::OuterMark;
use super::permit;
use super::place::NEWEST_FILE;
use super::seal_log::SealLog;
use super::states::States;
use super::unreadable::Unreadable;
use super::updates::Updates;
use super::votes::{Votes, read_votes};
use crate::keys::Identity;

/// The file that holds a peer's secret key.
pub const IDENTITY_FILE: &str = "identity.key";
/// The file that holds its invitation.
pub const INVITATION_FILE: &str = "invitation";
const KEY_BYTES: u64 = 64;
/// What else a peer replaces or cuts short in its folder. An intact one of these shows that a peer has been there.
const CHECKSUMMED_FILES: [&str; 10] =
    ["mark.0", "mark.1", "votes", "revocations", "passes", "last-epoch", "history", "norms", "traffic", "traffic.1"];
const OTHER_FILES: [&str; 12] = [
    super::download::DOWNLOAD_FILE,
    super::shards::SHARDS_FILE,
    NEWEST_FILE,
    "seals.log",
    "older-seals.log",
    "handovers.log",
    "addresses",
    "port",
    "spare-port",
    "status.port",
    super::closing::FILE,
    "witness",
];

/// The public key of the peer that lives in `folder`. The folder and the key are made if they are missing.
pub fn identity(folder: &Path) -> Result<PeerKey, FolderError> {
    identity_or(folder, &Identity::generate())
}

/// As [`identity`], but a folder that has none gets the one with this secret key.
pub fn identity_from(folder: &Path, secret: [u8; 32]) -> Result<PeerKey, FolderError> {
    identity_or(folder, &Identity::from_secret(secret))
}

/// The public half of a secret key.
pub fn public_key(secret: [u8; 32]) -> PeerKey {
    Identity::from_secret(secret).key()
}

fn identity_or(folder: &Path, fresh: &Identity) -> Result<PeerKey, FolderError> {
    if let Some(identity) = read_identity(folder)? {
        return Ok(identity.key());
    }
    file::create_folder(folder)?;
    let _lock = lock(folder, true)?;
    settle_identity(folder, fresh)
}

/// Gives a folder that was taken for a copy its vote back, on its user's word that it was moved. False if it has lost none.
pub fn claim(folder: &Path) -> Result<bool, FolderError> {
    let _lock = lock(folder, folder.join(IDENTITY_FILE).exists())?;
    // This refuses a folder of another version.
    read_signed_charter(folder)?;
    Votes::claim(folder)
}

/// Calls `work` with other peers locked out, unless a start with this invitation, or the folder's own, would be refused
/// the folder. `None` if there is no such folder or invitation yet.
pub fn while_idle<T>(
    folder: &Path,
    invitation: Option<&Invitation>,
    work: impl FnOnce() -> T,
) -> Result<Option<T>, FolderError> {
    let invitation = invitation.map_or_else(|| read_invitation(folder), |given| Ok(Some(given.clone())))?;
    let Some(invitation) = invitation.filter(|_| folder.is_dir()) else { return Ok(None) };
    let _locked = Survey::of(folder, invitation.run())?;
    refuse_anothers(folder, &invitation)?;
    Ok(Some(work()))
}

/// Lets the folder's next start vote, on its user's word that no later copy has run. False if it needs no such
/// word, since it is not one of fewer than three voters.
pub fn vouch(folder: &Path) -> Result<bool, FolderError> {
    let _lock = lock(folder, folder.join(IDENTITY_FILE).exists())?;
    if !is_of_few_voters(folder)? {
        return Ok(false);
    }
    Votes::vouch(folder)?.then_some(true).ok_or_else(|| FolderError::NoMemoryForClaim(folder.into()))
}

/// The same for a peer that is running. False if it has not taken the word, which it does only if it waits for one.
pub fn vouch_for_running(folder: &Path) -> Result<bool, FolderError> {
    Ok(is_of_few_voters(folder)? && permit::offer(folder)?)
}

fn is_of_few_voters(folder: &Path) -> Result<bool, FolderError> {
    let ((Some(votes), handovers), Some(identity)) = (read_votes(folder)?, read_identity(folder)?) else {
        return Ok(false);
    };
    let voters = handovers.iter().max_by_key(|handover| handover.body.id).and_then(|last| last.body.voters.as_ref());
    Ok(voters.map_or(votes.is_only_voters(), |it| !it.can_save() && it.get(&identity.key()).is_some()))
}

/// The charter of the run that `folder` belongs to, if it belongs to one.
pub fn read_charter(folder: &Path) -> Result<Option<Charter>, FolderError> {
    Ok(read_signed_charter(folder)?.map(|signed| Charter::clone(signed.charter())))
}

/// As [`read_charter`], with the organiser's signature.
pub fn read_signed_charter(folder: &Path) -> Result<Option<SignedCharter>, FolderError> {
    let path = folder.join(CHARTER_FILE);
    let refusal = |error, bytes: &[u8]| match error {
        _ if is_old_charter(bytes) => FolderError::OldFormat(folder.into()),
        CharterError::Format => FolderError::AnotherVersion(folder.into()),
        CharterError::Unsigned => FolderError::Damaged(path.clone()),
    };
    file::read(&path)?.map(|bytes| SignedCharter::decode(&bytes).map_err(|error| refusal(error, &bytes))).transpose()
}

/// The invitation that the peer in `folder` was last started with.
pub(crate) fn read_invitation(folder: &Path) -> Result<Option<Invitation>, FolderError> {
    let path = folder.join(INVITATION_FILE);
    let parse = |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).parse();
    // Another version's invitation is not damaged, and the charter says whether it is one.
    let refusal = |_| read_signed_charter(folder).err().unwrap_or(FolderError::Damaged(path.clone()));
    file::read(&path)?.map(|bytes| parse(bytes).map_err(refusal)).transpose()
}

/// A folder that was found fit for a run, and is as yet untouched.
pub(crate) struct Survey {
    /// The folder's, or a new one for it.
    pub identity: Identity,
    /// See [`Config::mark_places`](crate::Config::mark_places).
    pub mark_places: Vec<PathBuf>,
    path: PathBuf,
    lock: Option<Lock>,
}

/// A folder in use, in parts that can go to different threads.
pub(crate) struct Folder {
    /// The folder is this peer's until this is dropped.
    pub lock: Lock,
    pub path: PathBuf,
    pub mark: Mark,
    pub outer_mark: OuterMark,
    /// `None` if it cannot be opened. Only audits read it.
    pub seals: Option<SealLog>,
    pub addresses: Addresses,
    pub states: States,
    pub updates: Updates,
    pub unreadable: Unreadable,
    pub votes: Votes,
    pub found: Found,
}

/// What a folder held when it was opened.
#[derive(Default)]
pub(crate) struct Found {
    pub mark: Epoch,
    pub stored: Vec<StoredState>,
    pub updates: Vec<UncheckedSeal>,
    pub votes: Option<VoteFile>,
    pub handovers: Vec<Anchor>,
    pub is_claimed: bool,
}

impl Survey {
    pub(crate) fn of(folder: &Path, run: Run) -> Result<Self, FolderError> {
        let lock = match lock(folder, false) {
            Err(FolderError::Io { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => None,
            lock => Some(lock?),
        };
        // A folder that has lost its charter is still its run's.
        if charter_of(folder, run)?.is_none()
            && read_invitation(folder).is_ok_and(|it| it.is_some_and(|it| it.run() != run))
        {
            return Err(FolderError::AnotherRunsInvitation(folder.join(INVITATION_FILE)));
        }
        refuse_users_files(folder)?;
        Votes::refuse_unknown_records(folder)?;
        Mark::of(folder).read()?;
        let identity = read_identity(folder)?.unwrap_or_else(Identity::generate);
        Ok(Self { identity, mark_places: Vec::new(), path: folder.into(), lock })
    }

    pub(crate) fn former_ports(&self) -> Vec<u16> {
        Addresses::of(&self.path).ports()
    }

    /// Makes what is missing, and repairs what a crash left behind.
    pub(crate) fn occupy(self, charter: &SignedCharter, invitation: &Invitation) -> Result<Folder, FolderError> {
        let folder = &self.path;
        refuse_anothers(folder, invitation)?;
        file::create_folder(folder)?;
        let lock = self.lock.map_or_else(|| lock(folder, true), Ok)?;
        // A new folder had no lock to hold, so another peer may have been here since the survey.
        if settle_identity(folder, &self.identity)? != self.identity.key() {
            return Err(FolderError::InUse(self.path));
        }
        keep_charter(folder, charter)?;
        if read_invitation(folder).ok().flatten().as_ref() != Some(invitation) {
            file::write_secret(&folder.join(INVITATION_FILE), format!("{invitation}\n").as_bytes())?;
        }
        last_epoch::forget(folder)?;
        first_weights::clear_fragment(folder);
        let mark = Mark::of(folder);
        let outer_mark = OuterMark::new(&self.mark_places, charter.run().id, folder, self.identity.key());
        let inner = mark.read()?;
        let marked = inner.max(outer_mark.read());
        permit::void_offer(folder);
        // A peer that cannot write its mark tells no new epoch, and can still serve what it holds.
        mark.repair(marked).unwrap_or_else(|error| warn!("{error}"));
        outer_mark.write(marked);
        let seals = SealLog::open(folder).inspect_err(|error| warn!("no seals are logged for audits: {error}")).ok();
        let mut unreadable = Unreadable::default();
        let (states, stored) = States::open(folder, &mut unreadable.states)?;
        let (updates, journal) = Updates::open(folder, &mut unreadable.updates)?;
        let (mut votes, vote_file, handovers) = Votes::open(folder)?;
        // A token is false if this machine knows that its peer has got further in another folder.
        if inner < marked {
            votes.tokens.give_up();
        }
        let is_claimed = votes.tokens.vouch();
        let found = Found { mark: marked, stored, updates: journal, votes: vote_file, handovers, is_claimed };
        let addresses = Addresses::of(folder);
        Ok(Folder {
            lock,
            path: folder.clone(),
            mark,
            outer_mark,
            seals,
            addresses,
            states,
            updates,
            unreadable,
            votes,
            found,
        })
    }
}

/// Refuses a folder whose key has run under another name. Samples are credited by the key, so they would all pass to this one.
pub(crate) fn refuse_anothers(folder: &Path, invitation: &Invitation) -> Result<(), FolderError> {
    let Ok(Some(identity)) = read_identity(folder) else { return Ok(()) };
    // Its own pass comes first, since the new invitation may have been put in the old one's place.
    let pass = Dossier::borrowed_from(folder).passes().into_iter().find(|pass| pass.peer == identity.key());
    let earlier = pass.map(|pass| pass.volunteer).or_else(|| Some(read_invitation(folder).ok()??.volunteer()));
    match earlier.map(|it| it.name).filter(|name| *name != invitation.volunteer().name) {
        Some(name) => Err(FolderError::AnothersFolder { folder: folder.into(), name: name.to_string() }),
        None => Ok(()),
    }
}

/// Refuses a folder in which no peer has been, if it has a file that a peer would write over.
fn refuse_users_files(folder: &Path) -> Result<(), FolderError> {
    let is_checksummed = |name| {
        let path = folder.join(name);
        path.is_file() && std::fs::read(path).is_ok_and(|bytes| file::intact(&bytes).is_some())
    };
    if folder.join(IDENTITY_FILE).exists() || CHECKSUMMED_FILES.into_iter().any(is_checksummed) {
        return Ok(());
    }
    // The user may have put the invitation there for the peer to find.
    let invitation = Some(INVITATION_FILE).filter(|_| read_invitation(folder).is_err());
    let mut paths = CHECKSUMMED_FILES.into_iter().chain(OTHER_FILES).chain(invitation).map(|name| folder.join(name));
    paths.try_for_each(|path| file::refuse_if_there(&path))?;
    file::refuse_if_there(&folder.join(first_weights::FILE))?;
    let fragment = |name| folder.join(name).with_extension(file::UNFINISHED);
    // The key is written first, so a crash in a new folder can have left only its fragment, empty or whole.
    let is_keys = std::fs::metadata(fragment(IDENTITY_FILE)).is_ok_and(|it| [0, KEY_BYTES].contains(&it.len()));
    let mut names = [CHARTER_FILE, INVITATION_FILE].into_iter().chain((!is_keys).then_some(IDENTITY_FILE));
    names.try_for_each(|name| file::refuse_if_there(&fragment(name)))
}

/// The charter if the folder is this run's, and `None` if it is no run's yet.
pub(crate) fn charter_of(folder: &Path, run: Run) -> Result<Option<SignedCharter>, FolderError> {
    match read_signed_charter(folder)? {
        Some(other) if other.run() != run => {
            let (run, name) = (other.run().id, other.charter().name.clone());
            Err(FolderError::AnotherRun { folder: folder.into(), run, name })
        }
        found => Ok(found),
    }
}

/// Makes the folder this run's, unless it is another's.
pub fn keep_charter(folder: &Path, charter: &SignedCharter) -> Result<(), FolderError> {
    match charter_of(folder, charter.run())? {
        Some(_) => Ok(()),
        None => file::write(&folder.join(CHARTER_FILE), &charter.encode()),
    }
}

fn read_identity(folder: &Path) -> Result<Option<Identity>, FolderError> {
    let path = folder.join(IDENTITY_FILE);
    file::read(&path)?.map(|mut bytes| Identity::from_bytes(&mut bytes).ok_or(FolderError::Damaged(path))).transpose()
}

/// The folder's key, which is `fresh` if it had none. The caller holds the lock.
fn settle_identity(folder: &Path, fresh: &Identity) -> Result<PeerKey, FolderError> {
    match read_identity(folder)? {
        Some(identity) => Ok(identity.key()),
        None => file::write_secret(&folder.join(IDENTITY_FILE), &fresh.to_bytes()).map(|()| fresh.key()),
    }
}
