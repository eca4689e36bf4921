//! Weights as PyTorch's users keep them: a safetensors file with each name of a `state_dict`, in its own type.
//!
//! A run begins from such a file and ends in one. The format cannot say which tensors are tied or must not be trained,
//! so two entries of its metadata do, each in JSON.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufWriter, Write};

use safetensors::{SafeTensorError, SafeTensors};
use serde::de::value::StrDeserializer;
use serde::de::{Deserialize, DeserializeOwned};

use crate::checkpoint::{self, Entry, Header, Metadata};
use crate::model::{FIXED_PLANE, SLOT_PREFIX};
use crate::{Chunk, Dtype, Kind, Model, Place};

/// `{alias: name}`. An alias need not have values of its own in the file.
pub const TIED_KEY: &str = "swarmstep.tied";
/// `[name]`: the frozen parameters and the buffers.
pub const FIXED_KEY: &str = "swarmstep.fixed";

/// A file of weights, parsed but not yet converted.
pub struct Weights<'a> {
    /// Its tensors by name, without any optimizer's slots.
    pub tensors: BTreeMap<String, Values<'a>>,
    /// What its metadata says under [`TIED_KEY`].
    pub tied: BTreeMap<String, String>,
    /// What its metadata says under [`FIXED_KEY`].
    pub fixed: BTreeSet<String>,
}

/// One tensor as it is in a file.
#[derive(PartialEq, Eq)]
pub struct Values<'a> {
    /// The type of its values.
    pub dtype: Dtype,
    /// Its dimensions.
    pub shape: Vec<u64>,
    /// Its values: little-endian, in row-major order.
    pub bytes: &'a [u8],
}

/// Why a file's weights cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum Error {
    #[error("it is not a safetensors file ({0})")]
    Format(#[from] SafeTensorError),
    #[error("the entry {0} of its metadata cannot be understood ({1})")]
    Metadata(&'static str, serde_json::Error),
    #[error("{0:?} is of the type {1}, which a run cannot hold")]
    Dtype(String, safetensors::Dtype),
    #[error("{0:?} is missing, or has another shape than in the run")]
    Missing(String),
    #[error("{0:?} holds a value that float32 cannot hold exactly: NaN, most of float64, or an integer beyond 2^24")]
    Inexact(String),
    #[error("{0:?} holds an infinity, so it cannot be trained")]
    Infinite(String),
}

impl<'a> Weights<'a> {
    /// Parses a whole file.
    pub fn parse(file: &'a [u8]) -> Result<Self, Error> {
        let metadata = SafeTensors::read_metadata(file)?.1.metadata().clone().into_iter().flatten().collect();
        let mut tensors = BTreeMap::new();
        for (name, view) in SafeTensors::deserialize(file)?.tensors() {
            let dtype = Dtype::deserialize(StrDeserializer::<serde_json::Error>::new(&view.dtype().to_string()));
            let dtype = dtype.map_err(|_| Error::Dtype(name.clone(), view.dtype()))?;
            let shape = view.shape().iter().map(|&dimension| dimension as u64).collect();
            tensors.insert(name, Values { dtype, shape, bytes: view.data() });
        }
        tensors.retain(|name, _| !name.starts_with(SLOT_PREFIX));
        Ok(Self { tensors, tied: entry(&metadata, TIED_KEY)?, fixed: entry(&metadata, FIXED_KEY)? })
    }

    /// The state in which `model` begins with these weights. No value is rounded on the way.
    pub fn initial_state(&self, model: &Model) -> Result<Vec<Chunk>, Error> {
        let (mut parameters, mut chunk, mut fixed) = (Vec::new(), Vec::with_capacity(model.chunk_len()), Vec::new());
        for Place { name, shape, kind, .. } in model.places().into_iter().filter(is_own_weight) {
            let found = self.tensors.get(&name).filter(|found| found.shape == shape);
            let Values { dtype, bytes, .. } = found.ok_or_else(|| Error::Missing(name.clone()))?;
            for value in bytes.chunks_exact(dtype.bytes()).map(|bytes| dtype.widen(bytes)) {
                match value {
                    None => return Err(Error::Inexact(name)),
                    Some(value) if kind == Kind::Fixed => fixed.push(value),
                    Some(value) if value.is_infinite() => return Err(Error::Infinite(name)),
                    Some(value) => chunk.push(value),
                }
                if chunk.len() == model.chunk_len() {
                    parameters.push(std::mem::replace(&mut chunk, Vec::with_capacity(model.chunk_len())));
                }
            }
        }
        parameters.extend(Some(chunk).filter(|last| !last.is_empty()));
        let parameters = parameters.into_iter().map(Chunk::from_values).collect();
        Ok(model.initial_state_with(parameters, &fixed).expect("each tensor has the model's shape, and is finite"))
    }
}

fn is_own_weight(place: &Place) -> bool {
    place.tied_to.is_none() && place.kind != Kind::Slot
}

fn entry<T: DeserializeOwned + Default>(metadata: &Metadata, key: &'static str) -> Result<T, Error> {
    let parsed = metadata.get(key).map(|json| serde_json::from_str(json)).transpose();
    Ok(parsed.map_err(|cause| Error::Metadata(key, cause))?.unwrap_or_default())
}

/// Whether a file of weights has the optimizer's slots as well, which a strict `load_state_dict` refuses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Slots {
    Without,
    With,
}

impl Slots {
    /// The indices of the chunks of a state that [`write()`] reads.
    pub fn chunks(self, model: &Model) -> impl Iterator<Item = u32> + use<> {
        let slots = model.gradient_chunks()..model.plane_start(FIXED_PLANE) as u32;
        (0..model.state_chunks()).filter(move |index| self == Self::With || !slots.contains(index))
    }
}

/// Writes a state's weights, a tied tensor under each of its names, and flushes. Of `state` it reads only
/// [`Slots::chunks`], so the others may be empty.
pub fn write(
    writer: impl Write,
    model: &Model,
    state: &[Chunk],
    slots: Slots,
    mut metadata: Metadata,
) -> Result<(), checkpoint::Error> {
    let fits = |index: u32| state.get(index as usize).map(Chunk::len) == Some(model.state_chunk_len(index));
    if !slots.chunks(model).all(fits) {
        return Err(checkpoint::Error::AnotherModel);
    }
    let fixed: Vec<&String> = model.fixed().iter().map(|fixed| &fixed.name).collect();
    metadata.insert(FIXED_KEY.into(), serde_json::json!(fixed).to_string());
    metadata.insert(TIED_KEY.into(), serde_json::json!(model.aliases()).to_string());
    // `transformers` refuses a file that does not say this.
    metadata.insert("format".into(), "pt".into());

    let mut places = model.places();
    places.retain(|place| slots == Slots::With || place.kind != Kind::Slot);
    // With the widest types first, every value is aligned.
    places.sort_by_key(|place| std::cmp::Reverse(place.dtype.bytes()));
    let mut writer = BufWriter::new(writer);
    Header { metadata, entries: Entry::end_to_end(places.clone()) }.write(&mut writer)?;
    let mut bytes = Vec::new();
    for place in places {
        for piece in place.pieces(state) {
            bytes.clear();
            piece.iter().for_each(|&value| place.dtype.narrow(value, &mut bytes));
            writer.write_all(&bytes)?;
        }
    }
    Ok(writer.flush()?)
}
