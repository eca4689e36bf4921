//! An allocator with which a large model's peer is resident for what it holds, and not for what it has ever held.
//!
//! glibc keeps freed memory in the pool of the thread that asked for it, and chunks are made on many threads.

#![allow(unsafe_code, reason = "an allocator cannot be written without")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr::{self, NonNull};
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicPtr};

mod inherited;

pub use self::inherited::{has_shed_values, shed_values};

/// The chunks of a large model's state are larger. Coded chunks and the network's buffers are smaller: thousands come
/// and go in a second, and every epoch needs their room again.
const LEAST_RETURNED_BYTES: usize = 256 << 10;
/// A large model's chunk. A step makes and frees thousands, which should not each be faulted in afresh.
const SPARE: Layout = Layout::new::<[f32; 256 << 10]>();

static IS_THRIFTY: AtomicBool = AtomicBool::new(false);
/// Not behind a lock, which a forked child could find taken for ever.
static SPARES: [AtomicPtr<u8>; 32] = [const { AtomicPtr::new(ptr::null_mut()) }; 32];

/// The system's allocator, for a program to name as its `#[global_allocator]`. On Linux, once a node of a large model
/// has started, it hands the pages of freed chunks back to the kernel. Small models keep the speed of reusing them.
pub struct Allocator;

pub(crate) fn be_thrifty() {
    IS_THRIFTY.store(cfg!(target_os = "linux"), Relaxed);
}

// SAFETY: every block comes from `System`, and goes back to it with its own layout. A spare has the layout that is
// asked for, and the exchange that takes it out leaves it to nobody else.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        take_spare(layout).map_or_else(|| inherited::note(unsafe { System.alloc(layout) }, layout), NonNull::as_ptr)
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let Some(spare) = take_spare(layout) else {
            return inherited::note(unsafe { System.alloc_zeroed(layout) }, layout);
        };
        unsafe { spare.write_bytes(0, layout.size()) };
        spare.as_ptr()
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        inherited::forget(block, layout);
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        inherited::note(unsafe { System.realloc(block, layout, new_size) }, new_layout)
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if layout.size() >= LEAST_RETURNED_BYTES && IS_THRIFTY.load(Relaxed) {
            let keep = |place: &AtomicPtr<u8>| place.compare_exchange(ptr::null_mut(), block, AcqRel, Relaxed).is_ok();
            if layout == SPARE && SPARES.iter().any(keep) {
                return;
            }
            #[cfg(target_os = "linux")]
            unsafe {
                return_pages(block, layout.size());
            }
        }
        inherited::forget(block, layout);
        unsafe { System.dealloc(block, layout) }
    }
}

#[inline]
fn take_spare(layout: Layout) -> Option<NonNull<u8>> {
    let places: &[_] = if layout == SPARE { &SPARES } else { &[] };
    places.iter().find_map(|place| NonNull::new(place.swap(ptr::null_mut(), AcqRel)))
}

/// Gives up the pages that lie wholly inside a block. A failure only leaves them resident.
///
/// # Safety
/// The block must be the caller's, and its contents of no more use.
#[cfg(target_os = "linux")]
unsafe fn return_pages(block: *mut u8, size: usize) {
    let page = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
    let before = block.align_offset(page).min(size);
    unsafe { libc::madvise(block.add(before).cast(), (size - before) / page * page, libc::MADV_DONTNEED) };
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn returning_a_blocks_pages_touches_nothing_around_it() {
        let mut bytes = vec![7_u8; 400_000];
        unsafe { return_pages(bytes.as_mut_ptr().add(1001), 300_000) };
        assert!(bytes[..1001].iter().chain(&bytes[301_001..]).all(|&byte| byte == 7));
        assert_eq!(bytes[150_000], 0);
    }

    #[test]
    fn a_freed_chunk_is_used_again_and_is_zeroed_if_that_is_asked() {
        be_thrifty();
        unsafe {
            let first = Allocator.alloc(SPARE);
            first.write_bytes(7, SPARE.size());
            Allocator.dealloc(first, SPARE);
            let [second, third] = [(); 2].map(|()| Allocator.alloc_zeroed(SPARE));
            assert!(second == first && third != first);
            assert!(std::slice::from_raw_parts(second, SPARE.size()).iter().all(|&byte| byte == 0));
            [second, third].into_iter().for_each(|block| Allocator.dealloc(block, SPARE));
        }
    }
}
