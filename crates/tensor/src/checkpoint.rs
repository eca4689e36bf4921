//! A state as a safetensors file, which `safetensors.torch.load_file` reads.
//!
//! Tensors go by their own names, and slots by `__optimizer__.<tensor>.<slot>`. The file's body is exactly the state's
//! chunks end to end, so it streams in both directions with no copy, all of it is `f32`, and a tied tensor is there
//! once. (The `safetensors` crate wants each tensor, and each file that it reads, in one piece; the tests use it to
//! check what is written here.)

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use serde::{Deserialize, Serialize};

use crate::{Chunk, Dtype, Hash, Model, Place};

/// Strings that travel in a checkpoint's header. The keys `swarmstep.root` and `swarmstep.chunk_len` are taken.
pub type Metadata = BTreeMap<String, String>;

const ROOT_KEY: &str = "swarmstep.root";
const CHUNK_LEN_KEY: &str = "swarmstep.chunk_len";
/// The most that the safetensors library reads. A peer keeps a seal in the header, and any that can travel must fit.
const MAX_HEADER_BYTES: u64 = 100_000_000;

/// What a checkpoint file holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    /// The chunks that were written. They match the file's own root; whether a seal names it is the caller's to check.
    pub state: Vec<Chunk>,
    /// The metadata that was written. No hash covers it.
    pub metadata: Metadata,
}

/// Why a checkpoint could not be written or read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum Error {
    #[error("the checkpoint ends too soon")]
    Torn,
    #[error("the checkpoint's header is too large or cannot be understood")]
    Header,
    #[error("the checkpoint is of another model")]
    AnotherModel,
    #[error("the checkpoint's contents do not match its hash")]
    Corrupt,
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::UnexpectedEof { Self::Torn } else { Self::Io(error) }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Header {
    #[serde(rename = "__metadata__")]
    pub metadata: Metadata,
    #[serde(flatten)]
    pub entries: BTreeMap<String, Entry>,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    dtype: Dtype,
    shape: Vec<u64>,
    data_offsets: [u64; 2],
}

/// Writes `state` and flushes. Equal arguments give equal bytes. Syncing and renaming are the caller's business.
pub fn write(writer: impl Write, model: &Model, state: &[Chunk], metadata: &Metadata) -> Result<(), Error> {
    if !model.fits_state(state) {
        return Err(Error::AnotherModel);
    }
    write_each(writer, model, Chunk::root(state), state.iter().cloned().map(Ok), metadata)
}

/// The same, with one chunk in hand at a time. It fails unless they turn out to be a state with this `root`.
pub fn write_each(
    mut writer: impl Write,
    model: &Model,
    root: Hash,
    state: impl IntoIterator<Item = io::Result<Chunk>>,
    metadata: &Metadata,
) -> Result<(), Error> {
    let mut metadata = metadata.clone();
    metadata.insert(ROOT_KEY.into(), root.to_string());
    metadata.insert(CHUNK_LEN_KEY.into(), model.chunk_len().to_string());
    Header { metadata, entries: entries(model) }.write(&mut writer)?;
    let mut hashes = Vec::new();
    for chunk in state {
        let (chunk, index) = (chunk?, hashes.len() as u32);
        if index >= model.state_chunks() || chunk.len() != model.state_chunk_len(index) {
            return Err(Error::AnotherModel);
        }
        writer.write_all(&chunk.bytes())?;
        hashes.push(chunk.hash());
    }
    if hashes.len() != model.state_chunks() as usize || Hash::root(&hashes) != root {
        return Err(Error::Corrupt);
    }
    Ok(writer.flush()?)
}

/// Reads back what [`write()`] wrote, and checks every byte of the state against the root in the header.
pub fn read(reader: impl Read, model: &Model) -> Result<Checkpoint, Error> {
    let mut state = Vec::new();
    let metadata = read_each(reader, model, |chunk| state.push(chunk))?;
    Ok(Checkpoint { state, metadata })
}

/// The same, with one chunk in hand at a time. They are the end of the file, and are sound only if it succeeds.
pub fn read_each(mut reader: impl Read, model: &Model, mut take: impl FnMut(Chunk)) -> Result<Metadata, Error> {
    let mut header = Header::read(&mut reader)?;
    let (root, chunk_len) = header.take_own_keys()?;
    if header.entries != entries(model) || chunk_len != model.chunk_len().to_string() {
        return Err(Error::AnotherModel);
    }
    let mut hashes = Vec::new();
    for index in 0..model.state_chunks() {
        let chunk = Chunk::read_from(&mut reader, model.state_chunk_len(index))?;
        hashes.push(chunk.hash());
        take(chunk);
    }
    let trailing_bytes = io::copy(&mut reader.take(1), &mut io::sink())?;
    if trailing_bytes > 0 || Hash::root(&hashes).to_string() != root {
        return Err(Error::Corrupt);
    }
    Ok(header.metadata)
}

/// Reads the metadata alone. It says nothing of whether the rest of the file is sound.
pub fn read_metadata(mut reader: impl Read) -> Result<Metadata, Error> {
    let mut header = Header::read(&mut reader)?;
    header.take_own_keys()?;
    Ok(header.metadata)
}

impl Header {
    pub(crate) fn write(&self, writer: &mut impl Write) -> Result<(), Error> {
        let mut header = serde_json::to_vec(self).expect("plain data encodes");
        // Readers that map the file need the values aligned.
        header.resize(header.len().next_multiple_of(8), b' ');
        if header.len() as u64 > MAX_HEADER_BYTES {
            return Err(Error::Header);
        }
        writer.write_all(&(header.len() as u64).to_le_bytes())?;
        Ok(writer.write_all(&header)?)
    }

    fn read(reader: &mut impl Read) -> Result<Self, Error> {
        let mut len = [0; 8];
        reader.read_exact(&mut len)?;
        let len = u64::from_le_bytes(len);
        if len > MAX_HEADER_BYTES {
            return Err(Error::Header);
        }
        let mut json = Vec::new();
        if reader.take(len).read_to_end(&mut json)? as u64 != len {
            return Err(Error::Torn);
        }
        serde_json::from_slice(&json).map_err(|_| Error::Header)
    }

    /// Takes the root and the chunk length out of the metadata, which leaves the caller's.
    fn take_own_keys(&mut self) -> Result<(String, String), Error> {
        self.metadata.remove(ROOT_KEY).zip(self.metadata.remove(CHUNK_LEN_KEY)).ok_or(Error::Header)
    }
}

impl Entry {
    /// Where each of `places` lies in a body that has them in this order.
    pub(crate) fn end_to_end(places: impl IntoIterator<Item = Place>) -> BTreeMap<String, Self> {
        let mut start = 0;
        let entry = |place: Place| {
            let data_offsets = [start, start + place.values() * place.dtype.bytes() as u64];
            start = data_offsets[1];
            (place.name, Self { dtype: place.dtype, shape: place.shape, data_offsets })
        };
        places.into_iter().map(entry).collect()
    }
}

/// Where each tensor and slot lies in the body.
fn entries(model: &Model) -> BTreeMap<String, Entry> {
    let mut places = model.places();
    places.retain(|place| place.tied_to.is_none());
    places.iter_mut().for_each(|place| place.dtype = Dtype::F32);
    Entry::end_to_end(places)
}
