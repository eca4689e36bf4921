//! Cuts a sum into the model's chunks as Python writes it, and passes each on to be encoded.

use std::sync::mpsc::{self, Receiver, SyncSender};

use swarmstep_tensor::Model;

/// So many chunks may wait for the encoders. Then the writer waits.
const WAITING_CHUNKS: usize = 16;

/// If it is dropped before it is finished, the node gets too few chunks, and offers nothing.
pub struct Chunker {
    len: usize,
    chunk_len: usize,
    /// How many values have been written, with those in `open`.
    written: usize,
    /// It leaves when a value follows it, so that the last chunk leaves only with [`finish`](Self::finish).
    open: Vec<f32>,
    outlet: SyncSender<Vec<f32>>,
}

impl Chunker {
    pub fn new(model: &Model) -> (Self, Receiver<Vec<f32>>) {
        let (outlet, chunks) = mpsc::sync_channel(WAITING_CHUNKS);
        let (len, chunk_len) = (model.parameters() as usize, model.chunk_len());
        (Self { len, chunk_len, written: 0, open: Vec::with_capacity(chunk_len), outlet }, chunks)
    }

    /// What lies between the last write and `offset` is zero. False if the values are out of order, or pass the end.
    pub fn write(&mut self, offset: usize, mut values: &[f32]) -> bool {
        if offset < self.written || offset.saturating_add(values.len()) > self.len {
            return false;
        }
        self.append(offset - self.written, |open, count| open.resize(open.len() + count, 0.0));
        self.append(values.len(), |open, count| open.extend_from_slice(values.split_off(..count).unwrap_or_default()));
        true
    }

    /// The rest is zero.
    pub fn finish(mut self) {
        self.write(self.len, &[]);
        self.pass_on();
    }

    fn append(&mut self, mut left: usize, mut extend: impl FnMut(&mut Vec<f32>, usize)) {
        self.written += left;
        while left > 0 {
            if self.open.len() == self.chunk_len {
                self.pass_on();
            }
            let count = left.min(self.chunk_len - self.open.len());
            extend(&mut self.open, count);
            left -= count;
        }
    }

    fn pass_on(&mut self) {
        let full = std::mem::replace(&mut self.open, Vec::with_capacity(self.chunk_len));
        // This fails only if the node no longer wants the sum.
        let _ = self.outlet.send(full);
    }
}
