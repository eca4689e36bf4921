//! Tensor data as the protocol sees it: handles that it can keep and pass on, but not look into.

use std::any::Any;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::{Chunk, Coded, Format, Hash};

/// All that the protocol may ask about one chunk. Each answer should be cheap after the first time.
pub trait Contents: Any + Send + Sync {
    /// How many values it has.
    fn value_count(&self) -> usize;
    /// How they are written.
    fn format(&self) -> Format;
    /// Its hash.
    fn hash(&self) -> Hash;
    /// The largest magnitude among its values, or infinity if any is NaN. See [`Format::peak_slack`].
    fn peak(&self) -> f32;
    /// What it has beyond the [size that its format gives](Format::bytes).
    fn gain_bytes(&self) -> usize {
        0
    }
    /// Whether its values are only on the disk just now.
    fn is_shelved(&self) -> bool {
        false
    }
}

impl Contents for Chunk {
    fn value_count(&self) -> usize {
        self.len()
    }
    fn format(&self) -> Format {
        Format::F32
    }
    fn hash(&self) -> Hash {
        Chunk::hash(self)
    }
    fn peak(&self) -> f32 {
        Chunk::peak(self)
    }
}

impl Contents for Coded {
    fn value_count(&self) -> usize {
        Coded::value_count(self)
    }
    fn format(&self) -> Format {
        Coded::format(self)
    }
    fn hash(&self) -> Hash {
        Coded::hash(self)
    }
    fn peak(&self) -> f32 {
        Coded::peak(self)
    }
    fn gain_bytes(&self) -> usize {
        Coded::gain_bytes(self)
    }
}

struct Hollow(Hash);

impl Contents for Hollow {
    fn value_count(&self) -> usize {
        0
    }
    fn format(&self) -> Format {
        Format::F32
    }
    fn hash(&self) -> Hash {
        self.0
    }
    fn peak(&self) -> f32 {
        0.0
    }
}

/// A handle on one chunk. The memory is freed with the last handle, so drivers keep no store of their own.
#[derive(Clone)]
pub struct Payload(Arc<dyn Contents>);

impl Payload {
    /// Wraps a driver's chunk.
    pub fn new(contents: impl Contents) -> Self {
        Self(Arc::new(contents))
    }

    /// A chunk that has a hash and no values.
    pub fn hollow(hash: Hash) -> Self {
        Self::new(Hollow(hash))
    }

    /// Gives the chunk back to the driver that wrapped it.
    ///
    /// # Panics
    /// If it was wrapped as another type.
    pub fn contents<T: Contents>(&self) -> &T {
        (&*self.0 as &dyn Any).downcast_ref().expect("a driver gets back only the payloads that it made")
    }

    /// Gives back a real chunk, in whatever format it has.
    ///
    /// # Panics
    /// If it was wrapped as neither a [`Chunk`] nor a [`Coded`].
    pub fn coded(&self) -> Coded {
        match (&*self.0 as &dyn Any).downcast_ref::<Chunk>() {
            Some(plain) => plain.clone().into(),
            None => self.contents::<Coded>().clone(),
        }
    }

    /// Its size as it travels.
    pub fn bytes(&self) -> u64 {
        (self.format().bytes(self.value_count()) + self.gain_bytes()) as u64
    }
}

impl From<Coded> for Payload {
    /// What is in `f32` is wrapped as a [`Chunk`], however it came.
    fn from(coded: Coded) -> Self {
        if coded.format() == Format::F32 { Self::new(coded.decode()) } else { Self::new(coded) }
    }
}

impl std::ops::Deref for Payload {
    type Target = dyn Contents;
    fn deref(&self) -> &Self::Target {
        &*self.0
    }
}

impl fmt::Debug for Payload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Payload({} values)", self.value_count())
    }
}

/// The hashes of a state's or an update's chunks, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest(pub Arc<[Hash]>);

impl Manifest {
    /// The manifest of these chunks.
    pub fn of(chunks: &[Payload]) -> Self {
        Self(chunks.iter().map(|chunk| chunk.hash()).collect())
    }

    /// The one hash that names the whole.
    pub fn root(&self) -> Hash {
        Hash::root(&self.0)
    }
}
