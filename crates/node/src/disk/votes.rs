//! The vote file, and beside it every anchor that has changed the voters, and the warrants.
//!
//! The file says where it was written. Found anywhere else it is a copy, which may be old, and so has lost its vote.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use swarmstep_protocol::{Anchor, Proof, VoteFile};
use tracing::warn;

use super::error::FolderError;
use super::place::{Place, Witness};
use super::token::Tokens;
use super::{file, format};

/// The file that holds the newest anchor, and this peer's votes on the next.
pub const VOTES_FILE: &str = "votes";
/// Each record is a length in four bytes, and a checksummed anchor.
pub(super) const HANDOVERS_FILE: &str = "handovers.log";

/// See [`retire`].
pub(super) const RETIRED: SystemTime = SystemTime::UNIX_EPOCH;

/// Where a vote file is the true one.
#[derive(Serialize, Deserialize)]
enum Home {
    Nowhere,
    /// The only voter is a quorum, and a folder that is left behind never learns that its copy has gone on. So that
    /// voter has a witness too, and once its folder is copied neither of the two has the vote until one is claimed.
    At(Place, Option<Witness>),
    /// Its file system keeps nothing by which to tell.
    Anywhere,
}

/// Gives the peer in `folder` the vote file of the charter's founder, unless it has one.
pub fn make_founder(folder: &Path) -> Result<(), FolderError> {
    if folder.join(VOTES_FILE).exists() {
        return Ok(());
    }
    write_here(folder, &VoteFile::founders(), &mut Tokens::none(), true)
}

/// The same, in a new folder that is likely to be copied to another machine. Where that would leave no trace, the folder
/// has no vote until it is claimed, and this gives false.
pub fn make_portable_founder(folder: &Path) -> Result<bool, FolderError> {
    let shows_copies = Witness::post(folder).is_some();
    match shows_copies {
        true => write_here(folder, &VoteFile::founders(), &mut Tokens::none(), true)?,
        false => _ = write_file(folder, &VoteFile::founders(), rand::random(), |_| Home::Nowhere)?,
    }
    Ok(shows_copies)
}

/// Has this machine forget that the vote file of a peer that is not running is the newest, as a reboot does.
pub fn withdraw_claim(folder: &Path) -> Result<(), FolderError> {
    read_file(folder).map(|found| tokens_of(found.as_ref()).give_up())
}

fn tokens_of(found: Option<&(VoteFile, Option<u64>)>) -> Tokens {
    found.and_then(|(_, number)| *number).map_or_else(Tokens::none, Tokens::take)
}

fn write_here(folder: &Path, votes: &VoteFile, tokens: &mut Tokens, is_vouched: bool) -> Result<(), FolderError> {
    let witness = votes.is_only_voters().then(|| Witness::post(folder)).flatten();
    tokens.pass_on(is_vouched, |number| {
        match write_file(folder, votes, number, |place| Home::At(place, witness.clone()))? {
            true => Ok(()),
            false => write_file(folder, votes, number, |_| Home::Anywhere).map(drop),
        }
    })?;
    if witness.is_none() {
        Witness::dismiss(folder);
    }
    Ok(())
}

/// Says whether the file is still in the same place once it has its name.
fn write_file(
    folder: &Path,
    votes: &VoteFile,
    number: u64,
    home: impl FnOnce(Place) -> Home,
) -> Result<bool, FolderError> {
    let (path, mut written) = (folder.join(VOTES_FILE), None);
    let fill = |file: &mut File| {
        let place = written.insert(Place::of(file, folder)?).clone();
        place.drop_note_of_twin(folder)?;
        // The number comes last, where older programs pass over it.
        file.write_all(&file::checksummed(&(votes, home(place), number.to_le_bytes())))
    };
    // Windows cannot replace a file that is open.
    let before = cfg!(unix).then(|| File::open(&path).ok()).flatten();
    let place = file::replace(&path, fill).and_then(|()| Place::of(&file::patiently(|| File::open(&path))?, folder));
    if let Some(before) = before.filter(|_| place.is_ok()) {
        retire(&before).map_err(FolderError::at(&path))?;
    }
    let place = place.map_err(FolderError::at(&path))?;
    place.note_as_newest(folder);
    Ok(Some(place) == written)
}

/// A file that has been replaced lives on if a backup has a hard link to it, and could be put back in its very place. So it
/// is marked by its time of modification, which leaves the backup's bytes as they were.
pub(super) fn retire(replaced: &File) -> io::Result<()> {
    #[cfg(unix)]
    if std::os::unix::fs::MetadataExt::nlink(&replaced.metadata()?) == 0 {
        return Ok(());
    }
    replaced.set_modified(RETIRED).and_then(|()| replaced.sync_all())
}

/// The vote file, and its number unless an older program wrote it. `None` if there is no vote file, or a damaged one.
fn read_file(folder: &Path) -> Result<Option<(VoteFile, Option<u64>)>, FolderError> {
    let path = folder.join(VOTES_FILE);
    read_file_at(&path, folder).map_err(FolderError::at(&path))
}

fn read_file_at(path: &Path, folder: &Path) -> io::Result<Option<(VoteFile, Option<u64>)>> {
    let mut bytes = Vec::new();
    let mut file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    file.read_to_end(&mut bytes)?;
    let decoded = file::intact(&bytes).and_then(|bytes| postcard::take_from_bytes::<(VoteFile, Home)>(bytes).ok());
    let Some(((votes, home), rest)) = decoded else {
        warn!("{} is damaged, so this peer votes as a new one", path.display());
        return Ok(None);
    };
    let is_home = match home {
        Home::Nowhere => false,
        Home::At(place, witness) => {
            place == Place::of(&file, folder)?
                && !place.is_superseded(folder)
                && (witness.is_none() || witness == Witness::of(folder))
        }
        Home::Anywhere => true,
    };
    let is_retired = file.metadata()?.modified().is_ok_and(|at| at == RETIRED);
    let number = rest.first_chunk().copied().map(u64::from_le_bytes);
    Ok(Some((if is_home && !is_retired { votes } else { votes.copied() }, number)))
}

/// The vote file in `folder` if it is intact, and the handovers up to the first that is not. Nothing is changed.
pub fn read_votes(folder: &Path) -> Result<(Option<VoteFile>, Vec<Anchor>), FolderError> {
    Ok((read_file(folder)?.map(|(file, _)| file), read_handovers(folder)?.0))
}

/// Those handovers, and where the last of them ends.
fn read_handovers(folder: &Path) -> Result<(Vec<Anchor>, u64), FolderError> {
    let log = file::read(&folder.join(HANDOVERS_FILE))?.unwrap_or_default();
    let (handovers, rest) = split_log(&log);
    Ok((handovers, (log.len() - rest.len()) as u64))
}

/// The handovers up to the first record that is not one, and the rest of the log.
fn split_log(mut rest: &[u8]) -> (Vec<Anchor>, &[u8]) {
    let handovers = std::iter::from_fn(|| {
        let (record, tail) = split_record(rest)?;
        file::verified(record).inspect(|_| rest = tail)
    });
    (handovers.collect(), rest)
}

fn split_record(log: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, tail) = log.split_first_chunk()?;
    tail.split_at_checked(u32::from_le_bytes(*length) as usize)
}

/// Makes older programs refuse the folder if one of these records has a proof that they cannot read. They would take it
/// for a torn one, and cut the log off there or vote as a new peer.
fn raise_format_for<'a>(folder: &Path, records: impl IntoIterator<Item = &'a Anchor>) -> Result<(), FolderError> {
    let needed = |it: &Anchor| match &it.proof {
        _ if it.body.states_stewardship() => Some(8),
        Proof::Charter | Proof::Organiser(_) | Proof::Votes(_) | Proof::Founder(_) | Proof::Overruled(_) => None,
        Proof::Amendments(amendments) => Some(amendments.folder_format()),
        Proof::OrderUnder { .. } | Proof::Job(_) => Some(8),
        _ => Some(5),
    };
    records.into_iter().filter_map(needed).max().map_or(Ok(()), |needed| format::raise(folder, needed))
}

pub(crate) struct Votes {
    folder: PathBuf,
    /// Where the last intact handover ends. Whatever is beyond is written over.
    handover_bytes: u64,
    /// The handovers of writes whose vote file then failed. The next write brings them again.
    appended: Vec<Anchor>,
    pub(super) tokens: Tokens,
}

impl Votes {
    /// A record whose checksum holds is not torn. If it cannot be decoded, another version wrote it, and it must stay.
    pub(super) fn refuse_unknown_records(folder: &Path) -> Result<(), FolderError> {
        let log = file::read(&folder.join(HANDOVERS_FILE))?.unwrap_or_default();
        let unknown = split_record(split_log(&log).1).and_then(|(record, _)| file::intact(record));
        unknown.map_or(Ok(()), |_| Err(FolderError::AnotherVersion(folder.into())))
    }

    pub(super) fn open(folder: &Path) -> Result<(Self, Option<VoteFile>, Vec<Anchor>), FolderError> {
        // The last life may have been killed between naming the file and syncing the name. Its votes may now be sent.
        file::sync_name(&folder.join(VOTES_FILE)).map_err(FolderError::at(folder))?;
        let (found, (handovers, handover_bytes)) = (read_file(folder)?, read_handovers(folder)?);
        let (tokens, file) = (tokens_of(found.as_ref()), found.map(|(file, _)| file));
        let mut votes = Self { folder: folder.into(), handover_bytes, appended: Vec::new(), tokens };
        if file.as_ref().is_some_and(|file| file.claimed().is_some()) {
            // A copy has its original's number.
            votes.tokens.give_up();
            warn!(
                "{0} has been copied or restored, so it votes only once the other voters have seated it again. If they \
                 cannot, and no other copy has run since or ever will, stop this peer and run: swarmstep claim --dir {0}",
                folder.display()
            );
        }
        let log = folder.join(HANDOVERS_FILE);
        if log.metadata().is_ok_and(|it| it.len() > votes.handover_bytes) {
            warn!(
                "{} is torn or damaged, so this peer fetches the rest from the others before it votes. If none of them \
                 has it, delete the file {VOTES_FILE} beside it, and have the organiser run swarmstep recover --force",
                log.display()
            );
        }
        Ok((votes, file, handovers))
    }

    /// The caller holds the folder's lock.
    pub(super) fn claim(folder: &Path) -> Result<bool, FolderError> {
        let Some(file) = read_file(folder)?.and_then(|(file, _)| file.claimed()) else { return Ok(false) };
        withdraw_claim(folder)?;
        // A copy by hard links shares its witness with the original, whose deletion would disturb it.
        Witness::dismiss(folder);
        write_here(folder, &file, &mut Tokens::none(), false).map(|()| true)
    }

    /// Gives the vote file a token, on its user's word. False if this machine has no memory in which to keep one. The
    /// caller holds the folder's lock, and has claimed a copy.
    pub(super) fn vouch(folder: &Path) -> Result<bool, FolderError> {
        let found = read_file(folder)?.filter(|(file, _)| file.claimed().is_none());
        let mut tokens = tokens_of(found.as_ref());
        found.map_or(Ok(()), |(file, _)| write_here(folder, &file, &mut tokens, true))?;
        Ok(tokens.vouch())
    }

    /// The handovers are synced first, since the file's anchor cannot be checked without them.
    pub(crate) fn write(
        &mut self,
        votes: &VoteFile,
        handovers: &[Anchor],
        is_vouched: bool,
    ) -> Result<(), FolderError> {
        raise_format_for(&self.folder, handovers.iter().chain(votes.newest()))?;
        if let Some(format) = votes.format_of_records() {
            format::raise(&self.folder, format)?;
        }
        let new = Vec::from_iter(handovers.iter().filter(|it| !self.appended.contains(it)).cloned());
        if !new.is_empty() {
            let path = self.folder.join(HANDOVERS_FILE);
            self.append(&path, &new).map_err(FolderError::at(&path))?;
            self.appended.extend(new);
        }
        write_here(&self.folder, votes, &mut self.tokens, is_vouched).inspect(|()| self.appended.clear())
    }

    fn append(&mut self, path: &Path, handovers: &[Anchor]) -> io::Result<()> {
        let mut log: File = OpenOptions::new().write(true).create(true).truncate(false).open(path)?;
        log.set_len(self.handover_bytes)?;
        log.seek(SeekFrom::End(0))?;
        for record in handovers.iter().map(file::checksummed) {
            log.write_all(&[&(record.len() as u32).to_le_bytes()[..], &record].concat())?;
        }
        log.sync_all()?;
        file::sync_name(path)?;
        self.handover_bytes = log.stream_position()?;
        Ok(())
    }
}
