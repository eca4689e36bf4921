//! Reads the newest state out of a folder that release b89677d or e00b87c wrote. Nothing in the folder is changed.
//!
//! No peer can go on from such a folder, so stored updates are replayed here. Each state, stored or replayed, must
//! have the hash that its seal names.

mod forms;

use std::cmp::Reverse;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use swarmstep_protocol::{Epoch, SealName};
use swarmstep_tensor::weights::Weights;
use swarmstep_tensor::{Chunk, CodedBuffer, Hash, Model, Stage, checkpoint};

use self::forms::{Anchor, Charter, Seal, Standing};
use super::error::FolderError;
use super::file::{self, CHARTER_FILE};
use super::states::if_sound;

/// A verified state from an old folder.
pub struct OldState {
    /// Its run's id.
    pub run: Hash,
    /// Its run's name.
    pub name: String,
    /// Its run's model.
    pub model: Model,
    /// Its seal's epoch.
    pub epoch: Epoch,
    /// How many updates of its run lead to it.
    pub steps: u64,
    /// Its seal's hash.
    pub seal: Hash,
    /// Its chunks.
    pub state: Vec<Chunk>,
    /// How many stored updates were replayed to make it.
    pub replayed: usize,
    /// The files that failed their checks. Without them the state may be older than it could have been.
    pub damaged: Vec<PathBuf>,
    /// The best state that is further on, but that the folder's anchor rules out, as after a rollback.
    pub ruled_out: Option<(Epoch, SealName)>,
}

/// Why no state was taken out of an old folder.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum OldFolderError {
    #[error("{0}. It may be sound: try again, or move it away to do without it")]
    Unreadable(#[from] FolderError),
    #[error("{folder} holds no sound state{} to export: try another peer's folder{}", which(.named), hints(.damaged, .ruled_out))]
    Nothing { folder: PathBuf, named: Option<SealName>, damaged: Vec<PathBuf>, ruled_out: Option<(Epoch, SealName)> },
}

fn which(named: &Option<SealName>) -> String {
    named.map(|name| format!(" of seal {name}")).unwrap_or_default()
}

fn hints(damaged: &[PathBuf], ruled_out: &Option<(Epoch, SealName)>) -> String {
    let damaged = damaged.iter().map(|path| format!(". {} is damaged", path.display()));
    let ruled_out = ruled_out
        .iter()
        .map(|(epoch, name)| format!(". The run has left epoch {epoch} behind, but --seal {name} takes it"));
    damaged.chain(ruled_out).collect()
}

/// Whether these are the bytes of a signed charter of one of the two releases.
pub(super) fn is_old_charter(bytes: &[u8]) -> bool {
    Charter::decode(bytes).is_some()
}

/// The best state in `folder` that its anchor allows, or else the one that is `named`. `None` if it is no old folder.
pub fn read_old_folder(folder: &Path, named: Option<SealName>) -> Result<Option<OldState>, OldFolderError> {
    let charter = file::read(&folder.join(CHARTER_FILE)).ok().flatten().and_then(|bytes| Charter::decode(&bytes));
    let Some(charter) = charter else { return Ok(None) };
    let mut store = Store { folder, charter: &charter, entries: Vec::new(), damaged: Vec::new() };
    let anchor = store.newest_anchor()?;
    store.list()?;
    let standing = |seal: &Seal| anchor.as_ref().map_or(Standing::HasHead, |anchor| anchor.standing(seal));
    let mut seals: Vec<Seal> = store.entries.iter().map(|entry| entry.seal.clone()).collect();
    seals.sort_by_key(|seal| Reverse((standing(seal), seal.rank)));
    seals.dedup_by_key(|seal| seal.rank);
    let name = |seal: &Seal| SealName::of(seal.rank.seal);
    let ruled_out = |steps: u64| {
        let is_listed = |seal: &&Seal| standing(seal) == Standing::RuledOut && seal.rank.closed > steps;
        seals.iter().find(is_listed).map(|seal| (seal.rank.epoch, name(seal)))
    };
    for seal in &seals {
        if named.map_or(standing(seal) > Standing::RuledOut, |named| named == name(seal))
            && let Some((state, replayed)) = store.build(seal)?
        {
            let (epoch, steps, damaged) = (seal.rank.epoch, seal.rank.closed, store.damaged);
            let (ruled_out, seal) = (ruled_out(steps), seal.rank.seal);
            let Charter { id: run, name, model, .. } = charter;
            return Ok(Some(OldState { run, name, model, epoch, steps, seal, state, replayed, damaged, ruled_out }));
        }
    }
    Err(OldFolderError::Nothing { folder: folder.into(), named, damaged: store.damaged, ruled_out: ruled_out(0) })
}

/// A file with a sound seal, whose values have not been read yet.
struct Entry {
    path: PathBuf,
    seal: Seal,
    is_update: bool,
}

struct Store<'a> {
    folder: &'a Path,
    charter: &'a Charter,
    entries: Vec<Entry>,
    damaged: Vec<PathBuf>,
}

impl Store<'_> {
    /// Its peer checked each anchor's signatures before it wrote it, so here the checksum is enough.
    fn newest_anchor(&mut self) -> Result<Option<Anchor>, FolderError> {
        let log = file::read(&self.folder.join("handovers.log"))?.unwrap_or_default();
        let mut rest = &log[..];
        let handovers = std::iter::from_fn(|| file::verified(&read_record(&mut rest).ok()?));
        let mut anchors: Vec<Anchor> = handovers.collect();
        let path = self.folder.join("votes");
        match file::read(&path)?.map(|bytes| file::verified::<(u64, Option<Anchor>)>(&bytes)) {
            Some(Some((_file_id, newest))) => anchors.extend(newest),
            Some(None) => self.damaged.push(path),
            None => {}
        }
        Ok(anchors.into_iter().max_by_key(|anchor| anchor.id))
    }

    fn list(&mut self) -> Result<(), FolderError> {
        for (name, extension, is_update) in [("states", "safetensors", false), ("updates", "update", true)] {
            let folder = self.folder.join(name);
            for path in file::files(&folder, extension).map_err(FolderError::at(&folder))? {
                let header = || {
                    let mut file = File::open(&path)?;
                    if is_update {
                        return Ok(read_record(&mut file)?);
                    }
                    let text = checkpoint::read_metadata(file)?.remove("swarmstep.seal");
                    text.and_then(|text| hex::decode(text).ok()).ok_or(checkpoint::Error::Header)
                };
                let header = if_sound(&path, header())?;
                match header.and_then(|header| (self.charter.check_seal)(file::intact(&header)?)) {
                    Some(seal) => self.entries.push(Entry { path, seal, is_update }),
                    None => self.damaged.push(path),
                }
            }
        }
        Ok(())
    }

    /// The state of `seal`, and how many updates were replayed for it. Files that fail are moved to `damaged`.
    fn build(&mut self, seal: &Seal) -> Result<Option<(Vec<Chunk>, usize)>, FolderError> {
        // Walk back through the updates until there is a state to begin from.
        let (mut root, mut steps, mut updates) = (seal.state, seal.rank.closed, Vec::new());
        let mut state = loop {
            if let Some(state) = self.load(root)? {
                break state;
            }
            let leads_there = |it: &&Entry| it.is_update && (it.seal.state, it.seal.rank.closed) == (root, steps);
            let update = self.entries.iter().filter(leads_there).find_map(|it| Some((it.seal.base?, it.path.clone())));
            let Some((base, path)) = update.filter(|_| steps > 0) else { return Ok(None) };
            (root, steps) = (base, steps - 1);
            updates.push(path);
        };
        for path in updates.iter().rev() {
            let index = self.entries.iter().position(|it| it.path == *path).expect("only states have been removed");
            let seal = &self.entries[index].seal;
            let update = if_sound(path, self.read_update(path))?;
            let next = update.and_then(|update| self.charter.model.step(&state, &update, seal.rank.closed).ok());
            let Some(next) = next.filter(|next| Chunk::root(next) == seal.state) else {
                self.damaged.push(self.entries.remove(index).path);
                return Ok(None);
            };
            state = next;
        }
        Ok(Some((state, updates.len())))
    }

    /// The state with this root, if it is stored whole or is the run's first.
    fn load(&mut self, root: Hash) -> Result<Option<Vec<Chunk>>, FolderError> {
        let model = &self.charter.model;
        while let Some(index) = self.entries.iter().position(|it| !it.is_update && it.seal.state == root) {
            let path = &self.entries[index].path;
            let read = File::open(path).map_err(checkpoint::Error::Io).and_then(|file| checkpoint::read(file, model));
            match if_sound(path, read)?.filter(|read| Chunk::root(&read.state) == root) {
                Some(read) => return Ok(Some(read.state)),
                None => self.damaged.push(self.entries.remove(index).path),
            }
        }
        if root != self.charter.first_state {
            return Ok(None);
        }
        let bytes = file::read(&self.folder.join("first-weights.safetensors"))?;
        let state = bytes.and_then(|bytes| Weights::parse(&bytes).ok()?.initial_state(model).ok());
        Ok(state.filter(|state| Chunk::root(state) == root))
    }

    fn read_update(&self, path: &Path) -> Result<Vec<Chunk>, checkpoint::Error> {
        let (mut file, Charter { model, codec, .. }) = (File::open(path)?, self.charter);
        read_record(&mut file)?;
        let chunk = |index| {
            let buffer = CodedBuffer::new(codec.format(Stage::Update), model.gradient_chunk_len(index), 0);
            let mut buffer = buffer.expect("any format may have no gains");
            file.read_exact(buffer.bytes_mut())?;
            Ok(buffer.finish().decode())
        };
        (0..model.gradient_chunks()).map(chunk).collect()
    }
}

/// A length in four bytes, and then that many, or fewer if the file is torn.
fn read_record(reader: &mut impl Read) -> io::Result<Vec<u8>> {
    let (mut length, mut record) = ([0; 4], Vec::new());
    reader.read_exact(&mut length)?;
    reader.take(u32::from_le_bytes(length).into()).read_to_end(&mut record)?;
    Ok(record)
}
