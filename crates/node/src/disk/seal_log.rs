//! The chain of seals, in a file that is only appended to. A full one is put aside, in place of the one before it.
//!
//! A record is its length, the length's complement (32 bits each, little endian), and a checksummed seal. Seals that have
//! waited for a slow disk share a record, in which each has its length before it.

use std::fs::{self, File, OpenOptions};
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use swarmstep_protocol::UncheckedSeal;
use tracing::warn;

use super::error::FolderError;
use super::file;

/// The file that holds the chain.
pub const SEALS_FILE: &str = "seals.log";
pub(super) const OLDER_SEALS_FILE: &str = "older-seals.log";
/// A folder with a file of this name keeps every seal, however large its log grows.
// Gains an audit and credits of the whole run. Off but for the first peer, since a seal of 800 peers has about 250 KB. Turn it
// on in a second folder that is to give the credits. See journal/missing-seals.md.
pub(super) const KEEP_ALL_FILE: &str = "keep-all-seals";
/// Where the last record was to lie that was too long to be known for a torn one without its header.
const LONG_RECORD_FILE: &str = "long-seal";
/// Over a thousand seals of a swarm of 800.
const FULL_BYTES: u64 = 256_000_000;
pub(super) const HEADER_BYTES: u64 = 8;

pub(crate) struct SealLog {
    path: PathBuf,
    file: File,
    /// Where the last whole record ends.
    end: u64,
    /// That record's length, with its header.
    last_bytes: u64,
    pub(super) full_bytes: u64,
}

/// Has the peer in `folder` keep every seal that it sees, for audits of the whole run.
pub fn keep_all_seals(folder: &Path) -> Result<(), FolderError> {
    file::write(&folder.join(KEEP_ALL_FILE), &[])
}

/// The seals that the peer in `folder` has logged, in order, and the length in bytes of a torn last record, which is
/// left out. Any other damage is an error. After a restart or a change of branch epochs repeat. Where the peer
/// caught up there are gaps, whose seals may come later, newest first.
pub fn read_seals(
    folder: &Path,
) -> Result<(impl Iterator<Item = Result<UncheckedSeal, FolderError>> + use<>, u64), FolderError> {
    let older_path = folder.join(OLDER_SEALS_FILE);
    let older = older_path.exists().then(|| read_log(older_path.clone())).transpose()?;
    let (newer, torn_bytes) = read_log(folder.join(SEALS_FILE))?;
    // A log is put aside only after a whole record.
    let damage =
        older.as_ref().filter(|(_, torn_bytes)| *torn_bytes > 0).map(|_| Err(FolderError::Damaged(older_path)));
    Ok((older.into_iter().flat_map(|(seals, _)| seals).chain(damage).chain(newer), torn_bytes))
}

fn read_log(path: PathBuf) -> Result<(impl Iterator<Item = Result<UncheckedSeal, FolderError>>, u64), FolderError> {
    let mut file = File::open(&path).map_err(FolderError::at(&path))?;
    let (records, torn_bytes) = whole_records(&mut file, &path).map_err(FolderError::at(&path))?;
    let seals = records.into_iter().flat_map(move |record| match read_record(&mut file, &record) {
        Ok(Some(seals)) => seals.into_iter().map(Ok).collect(),
        Ok(None) => vec![Err(FolderError::Damaged(path.clone()))],
        Err(error) => vec![Err(FolderError::at(&path)(error))],
    });
    Ok((seals, torn_bytes))
}

impl SealLog {
    /// Opens the log for appending, and cuts off a torn tail.
    pub(super) fn open(folder: &Path) -> Result<Self, FolderError> {
        let path = folder.join(SEALS_FILE);
        let open = || {
            let mut file = OpenOptions::new().read(true).write(true).create(true).truncate(false).open(&path)?;
            let (records, torn_bytes) = whole_records(&mut file, &path)?;
            let end = records.last().map_or(0, |record| record.end);
            if torn_bytes > 0 {
                warn!("cutting {torn_bytes} unreadable bytes off the end of {}", path.display());
                file.set_len(end)?;
            }
            Ok((file, end, last_bytes(&records)))
        };
        let (file, end, last_bytes) = open().map_err(FolderError::at(&path))?;
        Ok(Self { path, file, end, last_bytes, full_bytes: FULL_BYTES })
    }

    /// Puts the log aside and begins a new one. If that fails half way, the next call finishes it.
    fn turn_over(&mut self) -> io::Result<()> {
        if self.path.exists() {
            file::patiently(|| fs::rename(&self.path, self.path.with_file_name(OLDER_SEALS_FILE)))?;
        }
        (self.file, self.end, self.last_bytes) = (File::create(&self.path)?, 0, 0);
        file::sync_name(&self.path)
    }

    /// Makes one record of them, with three syncs at most.
    pub(crate) fn append_all(&mut self, seals: impl IntoIterator<Item = UncheckedSeal>) -> Result<(), FolderError> {
        if self.end >= self.full_bytes && !self.path.with_file_name(KEEP_ALL_FILE).exists() {
            self.turn_over().map_err(FolderError::at(&self.path))?;
        }
        let encode = |seal| super::format::raise_for_seal(&self.path, &seal).map(|()| file::checksummed(&seal));
        let seals =
            seals.into_iter().map(encode).collect::<io::Result<Vec<_>>>().map_err(FolderError::at(&self.path))?;
        let body = match seals.as_slice() {
            [] => return Ok(()),
            [only] => only.clone(),
            several => several.iter().flat_map(|it| [&(it.len() as u32).to_le_bytes()[..], it].concat()).collect(),
        };
        let len = body.len() as u32;
        let record = [&len.to_le_bytes()[..], &(!len).to_le_bytes(), &body].concat();
        // Without its header, so long a torn record would be taken for damage.
        let (header, rest) = record.split_at(if seals.len() > 1 { HEADER_BYTES as usize } else { 0 });
        if header.is_empty() && record.len() as u64 > likely_bytes(self.last_bytes) {
            let place = (self.end, self.end + record.len() as u64);
            file::write(&self.path.with_file_name(LONG_RECORD_FILE), &file::checksummed(&place))?;
        }
        let written = self.file.seek(SeekFrom::Start(self.end)).and_then(|_| {
            [header, rest].into_iter().filter(|it| !it.is_empty()).try_for_each(|bytes| {
                self.file.write_all(bytes)?;
                self.file.sync_data()
            })
        });
        match written {
            Ok(()) => (self.end, self.last_bytes) = (self.end + record.len() as u64, record.len() as u64),
            Err(_) => _ = self.file.set_len(self.end),
        }
        written.map_err(FolderError::at(&self.path))
    }
}

/// Where the records' bodies lie, and the length of a torn last one. Only the last is read, as only it can be torn,
/// so a long log opens quickly. A stretch without a sound header is given as a record, which will not verify.
fn whole_records(file: &mut File, path: &Path) -> io::Result<(Vec<Range<u64>>, u64)> {
    let file_bytes = file.metadata()?.len();
    let (mut records, mut end) = (Vec::new(), 0);
    while let Some(record) = next_record(file, end..file_bytes)? {
        let header_at = record.start - HEADER_BYTES;
        // Earlier releases appended behind the zeros that a power cut had left of a long record.
        if header_at > end && !is_zeros(file, end..header_at)? {
            records.push(end..header_at);
        }
        end = record.end;
        records.push(record);
    }
    let unsound = match records.last() {
        Some(last) if read_record(file, last)?.is_none() => records.pop(),
        _ => None,
    };
    let tail = records.last().map_or(0, |record| record.end)..file_bytes;
    let is_long_record = || {
        let place = file::read(&path.with_file_name(LONG_RECORD_FILE)).ok().flatten();
        place
            .and_then(|bytes| file::verified(&bytes))
            .is_some_and(|(start, end): (u64, u64)| start == tail.start && end >= tail.end)
    };
    // Each record is synced before the next is begun, so a write tears one at most.
    let is_torn = match (unsound, promised_end(file, &tail)?) {
        // Behind an unsound one it is damage, or each start would cut one more off.
        (Some(record), _) => match records.last() {
            Some(before) if read_record(file, before)?.is_none() => false,
            _ => record.end == file_bytes,
        },
        (None, Some(end)) => end >= file_bytes,
        // Its header is lost, and its length with that.
        (None, None) => tail.end - tail.start <= likely_bytes(last_bytes(&records)) || is_long_record(),
    };
    if is_torn {
        return Ok((records, tail.end - tail.start));
    }
    records.push(tail);
    Ok((records, 0))
}

fn last_bytes(records: &[Range<u64>]) -> u64 {
    records.last().map_or(0, |record| HEADER_BYTES + record.end - record.start)
}

/// The most that a record usually takes, after one of `last_bytes`. A seal is about as long as the one before it.
fn likely_bytes(last_bytes: u64) -> u64 {
    HEADER_BYTES.max(last_bytes + last_bytes / 2)
}

fn is_zeros(file: &mut File, within: Range<u64>) -> io::Result<bool> {
    file.seek(SeekFrom::Start(within.start))?;
    let mut bytes = BufReader::new(file.take(within.end - within.start)).bytes();
    bytes.try_fold(true, |are_zeros, byte| Ok(byte? == 0 && are_zeros))
}

/// Where the record ends that begins `within` these bytes, if its header is sound.
fn promised_end(file: &mut File, within: &Range<u64>) -> io::Result<Option<u64>> {
    if within.end - within.start < HEADER_BYTES {
        return Ok(None);
    }
    let mut header = [0; HEADER_BYTES as usize];
    file.seek(SeekFrom::Start(within.start))?;
    file.read_exact(&mut header)?;
    let header = u64::from_le_bytes(header);
    let (len, complement) = (header as u32, (header >> 32) as u32);
    Ok((len == !complement).then(|| within.start + HEADER_BYTES + u64::from(len)))
}

/// The body of the first record `within` these bytes. Past a damaged header, only one that verifies will do.
pub(super) fn next_record(file: &mut File, within: Range<u64>) -> io::Result<Option<Range<u64>>> {
    file.seek(SeekFrom::Start(within.start))?;
    let (mut reader, mut window) = (BufReader::new(file), 0u64);
    for start in within.start + 1..=within.end {
        let mut byte = [0];
        reader.read_exact(&mut byte)?;
        window = window >> 8 | u64::from(byte[0]) << 56;
        let (len, complement) = (window as u32, (window >> 32) as u32);
        let (record, read_bytes) = (start..start + u64::from(len), start - within.start);
        if read_bytes >= HEADER_BYTES && len == !complement && record.end <= within.end {
            if read_bytes == HEADER_BYTES || read_record(&mut reader, &record)?.is_some() {
                return Ok(Some(record));
            }
            reader.seek(SeekFrom::Start(start))?;
        }
    }
    Ok(None)
}

pub(super) fn read_record(
    file: &mut (impl Read + Seek),
    record: &Range<u64>,
) -> io::Result<Option<Vec<UncheckedSeal>>> {
    let mut body = vec![0; (record.end - record.start) as usize];
    file.seek(SeekFrom::Start(record.start))?;
    file.read_exact(&mut body)?;
    Ok(file::verified(&body).map(|only| vec![only]).or_else(|| several(&body)))
}

fn several(mut body: &[u8]) -> Option<Vec<UncheckedSeal>> {
    let mut seals = Vec::new();
    while seals.is_empty() || !body.is_empty() {
        let (len, rest) = body.split_first_chunk()?;
        let (seal, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
        seals.push(file::verified(seal)?);
        body = rest;
    }
    Some(seals)
}
