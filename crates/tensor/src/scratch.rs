//! Working memory that a thread uses again, since fresh pages cost more than most passes over them.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut, Range};

use bytemuck::Pod;

const CACHE_LINE_BYTES: usize = 64;
/// What one thread keeps at most. Muon on 4,096 × 1,024 values fits.
const MOST_KEPT_BYTES: usize = 96 << 20;
/// A sum uses one for each part.
const MOST_KEPT_BUFFERS: usize = 256;

#[derive(Default)]
struct Kept {
    /// The one that was used last comes last.
    buffers: VecDeque<Vec<u8>>,
    bytes: usize,
}

thread_local!(static KEPT: RefCell<Kept> = RefCell::default());

/// A slice that begins at a cache line, so that no vector straddles two. It holds whatever its last user left.
pub(crate) struct Scratch<T> {
    bytes: Vec<u8>,
    used: Range<usize>,
    items: PhantomData<T>,
}

impl<T: Pod> Scratch<T> {
    pub fn new(len: usize) -> Self {
        let size = len * size_of::<T>();
        let needed = size + CACHE_LINE_BYTES;
        let kept = KEPT.with_borrow_mut(|kept| {
            let fits = |buffer: &Vec<u8>| (needed..=needed + needed / 4).contains(&buffer.len());
            let buffer = kept.buffers.remove(kept.buffers.iter().rposition(fits)?)?;
            kept.bytes -= buffer.len();
            Some(buffer)
        });
        let mut bytes = kept.unwrap_or_else(|| vec![0; needed]);
        if cfg!(test) {
            // So that a result which depends on the contents shows it.
            bytes.fill(0x7f);
        }
        let start = bytes.as_ptr().addr().wrapping_neg() % CACHE_LINE_BYTES;
        Self { bytes, used: start..start + size, items: PhantomData }
    }
}

/// From one row of `f32` to the next: an odd number of cache lines, or a column's values would share a few cache sets.
pub(crate) fn stride(width: usize) -> usize {
    let line = CACHE_LINE_BYTES / size_of::<f32>();
    (width.div_ceil(line) | 1) * line
}

impl<T: Pod> Deref for Scratch<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        bytemuck::cast_slice(&self.bytes[self.used.clone()])
    }
}

impl<T: Pod> DerefMut for Scratch<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        bytemuck::cast_slice_mut(&mut self.bytes[self.used.clone()])
    }
}

impl<T> Drop for Scratch<T> {
    fn drop(&mut self) {
        // A thread that is ending keeps nothing.
        let _ = KEPT.try_with(|kept| {
            let mut kept = kept.borrow_mut();
            kept.bytes += self.bytes.len();
            kept.buffers.push_back(std::mem::take(&mut self.bytes));
            while kept.bytes > MOST_KEPT_BYTES || kept.buffers.len() > MOST_KEPT_BUFFERS {
                kept.bytes -= kept.buffers.pop_front().map_or(0, |oldest| oldest.len());
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_aligned_and_used_again_but_never_by_two_at_once() {
        let first = Scratch::<f32>::new(1000).as_ptr();
        let (second, third) = (Scratch::<f32>::new(900), Scratch::<f32>::new(900));
        assert!(second.as_ptr() == first && third.as_ptr() != first);
        assert_eq!((third.len(), third.as_ptr().addr() % CACHE_LINE_BYTES), (900, 0));
    }

    #[test]
    fn a_thread_keeps_only_so_much() {
        drop([(); 3].map(|()| Scratch::<u8>::new(MOST_KEPT_BYTES / 3)));
        assert_eq!(KEPT.with_borrow(|kept| kept.buffers.len()), 2);
    }
}
