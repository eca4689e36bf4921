//! Walking along a run of chunks as if it were one vector, without ever building that vector.

use crate::Chunk;

/// A position in a run of chunks, none of them empty.
pub(crate) struct Reader<'a, C = Chunk> {
    chunks: &'a [C],
    offset: usize,
}

impl<'a, C: AsRef<[f32]>> Reader<'a, C> {
    pub(crate) fn new(chunks: &'a [C]) -> Self {
        Self { chunks, offset: 0 }
    }

    /// Another reader, from here on.
    pub(crate) fn ahead(&self) -> Self {
        Self { ..*self }
    }

    /// The values from here to the end of the current chunk.
    pub(crate) fn room(&self) -> usize {
        self.chunks[0].as_ref().len() - self.offset
    }

    /// Moves past `len` values, at most [`room`](Self::room), and returns them.
    pub(crate) fn take(&mut self, len: usize) -> &'a [f32] {
        let values = &self.chunks[0].as_ref()[self.offset..][..len];
        self.offset += len;
        if self.room() == 0 {
            *self = Self::new(&self.chunks[1..]);
        }
        values
    }
}

/// Edits a run of chunks from left to right: in place, unless something else holds them.
pub(crate) struct Editor {
    chunks: Vec<Vec<f32>>,
    at: usize,
    offset: usize,
}

impl Editor {
    pub(crate) fn new(chunks: impl Iterator<Item = Chunk>) -> Self {
        Self { chunks: chunks.map(Chunk::into_values).collect(), at: 0, offset: 0 }
    }

    /// The values that have not been edited yet.
    pub(crate) fn ahead(&self) -> Reader<'_, Vec<f32>> {
        Reader { chunks: &self.chunks[self.at..], offset: self.offset }
    }

    /// Moves past `len` values, which lie in one chunk, and returns them for editing.
    pub(crate) fn edit(&mut self, len: usize) -> &mut [f32] {
        let (chunk, start) = (&mut self.chunks[self.at], self.offset);
        (self.at, self.offset) = if start + len == chunk.len() { (self.at + 1, 0) } else { (self.at, start + len) };
        &mut chunk[start..][..len]
    }

    pub(crate) fn finish(self) -> impl Iterator<Item = Chunk> {
        self.chunks.into_iter().map(Chunk::from_values)
    }
}
