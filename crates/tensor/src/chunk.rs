//! The chunk: the unit in which gradients, updates and states are held, sent and verified.

use std::borrow::Cow;
use std::fmt;
use std::io::{self, Read};
use std::sync::{Arc, OnceLock};

use crate::{Hash, with_widest_vectors};

/// An immutable run of `f32` values. Clones share the values, the hash and the peak.
#[derive(Clone)]
pub struct Chunk(Arc<Shared>);

struct Shared {
    values: Vec<f32>,
    hash: OnceLock<Hash>,
    peak: OnceLock<f32>,
}

impl Chunk {
    /// Takes the values without copying them.
    pub fn from_values(values: Vec<f32>) -> Self {
        Self(Arc::new(Shared { values, hash: OnceLock::new(), peak: OnceLock::new() }))
    }

    /// Reads `len` little-endian values straight into a new chunk.
    /// For asynchronous readers see [`CodedBuffer`](crate::CodedBuffer).
    pub fn read_from(reader: &mut impl Read, len: usize) -> io::Result<Self> {
        let mut buffer = ChunkBuffer::new(len);
        reader.read_exact(buffer.bytes_mut())?;
        Ok(buffer.finish())
    }

    /// The values.
    pub fn values(&self) -> &[f32] {
        &self.0.values
    }

    /// The values, for editing. They are copied only if the chunk has other handles.
    pub fn into_values(self) -> Vec<f32> {
        Arc::try_unwrap(self.0).map_or_else(|shared| shared.values.clone(), |own| own.values)
    }

    /// How many values (not bytes) there are.
    pub fn len(&self) -> usize {
        self.0.values.len()
    }

    /// Whether there are no values.
    pub fn is_empty(&self) -> bool {
        self.0.values.is_empty()
    }

    /// The values as little-endian bytes. Only big-endian machines copy.
    pub fn bytes(&self) -> Cow<'_, [u8]> {
        if cfg!(target_endian = "little") {
            Cow::Borrowed(bytemuck::cast_slice(self.values()))
        } else {
            Cow::Owned(self.values().iter().flat_map(|value| value.to_le_bytes()).collect())
        }
    }

    /// The hash of [`bytes`](Self::bytes), computed once.
    pub fn hash(&self) -> Hash {
        *self.0.hash.get_or_init(|| Hash::of(&self.bytes()))
    }

    /// The largest magnitude, or infinity if any value is NaN, computed once.
    pub fn peak(&self) -> f32 {
        *self.0.peak.get_or_init(|| {
            with_widest_vectors(
                #[inline(always)]
                || peak(self.values()),
            )
        })
    }

    /// The root of the state or update that `chunks` make up.
    pub fn root(chunks: &[Chunk]) -> Hash {
        Hash::root(&chunks.iter().map(Chunk::hash).collect::<Vec<_>>())
    }
}

/// The largest magnitude, or infinity if any value is NaN.
#[inline(always)]
pub fn peak(values: &[f32]) -> f32 {
    // Without its sign a float orders as its bits do, with NaN above infinity. Integer maxima vectorise.
    let magnitudes = values.iter().map(|value| value.to_bits() as i32 & i32::MAX);
    f32::from_bits((magnitudes.fold(0, i32::max) as u32).min(f32::INFINITY.to_bits()))
}

impl AsRef<[f32]> for Chunk {
    fn as_ref(&self) -> &[f32] {
        self.values()
    }
}

impl PartialEq for Chunk {
    /// Equal means the same bits: `0.0` differs from `-0.0`, and a NaN equals itself.
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.bytes() == other.bytes()
    }
}

impl Eq for Chunk {}

impl fmt::Debug for Chunk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Chunk({} values, {:?})", self.len(), self.hash())
    }
}

/// The memory of a chunk to be, for a socket or a file to fill.
pub(crate) struct ChunkBuffer(Vec<f32>);

impl ChunkBuffer {
    /// Room for `len` values.
    pub fn new(len: usize) -> Self {
        Self(vec![0.0; len])
    }

    /// Where the little-endian bytes go.
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        bytemuck::cast_slice_mut(&mut self.0)
    }

    /// Freezes the buffer, without copying it.
    pub fn finish(mut self) -> Chunk {
        for bits in bytemuck::cast_slice_mut::<f32, u32>(&mut self.0) {
            *bits = u32::from_le(*bits);
        }
        Chunk::from_values(self.0)
    }
}
