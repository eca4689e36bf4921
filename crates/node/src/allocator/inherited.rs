//! A table of the large blocks of `f32` values, so that a forked child can give up its copy of them.
//!
//! A child otherwise keeps each old page as the node overwrites it. See journal/bugs/late-306-workers-copy-the-peers-memory.md.

use std::alloc::Layout;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicU64};

/// The smallest chunks that a model of millions of parameters has.
const LEAST_NOTED_BYTES: usize = 32 << 10;
/// An entry has a block's address in units of 16 bytes, and below that its length in units of 4 kB.
const ADDRESS_SHIFT: u32 = 4;
const LENGTH_SHIFT: u32 = 12;
const LENGTH_BITS: u32 = 20;
const PLACE_BITS: u32 = 17;
/// A block that finds none of so many places free is not noted, and a child keeps it.
const PROBES: usize = 16;

/// Not behind a lock, since a fork may come at any moment. A block is in here only while it is allocated.
static BLOCKS: [AtomicU64; 1 << PLACE_BITS] = [const { AtomicU64::new(0) }; 1 << PLACE_BITS];
static HAS_SHED: AtomicBool = AtomicBool::new(false);

#[inline]
pub(super) fn note(block: *mut u8, layout: Layout) -> *mut u8 {
    entry(block, layout).inspect(|&entry| exchange(entry, 0, entry));
    block
}

#[inline]
pub(super) fn forget(block: *mut u8, layout: Layout) {
    entry(block, layout).inspect(|&entry| exchange(entry, entry, 0));
}

/// A block with this alignment holds no pointer on a 64-bit machine, so a child that drops it follows none.
#[inline]
fn entry(block: *mut u8, layout: Layout) -> Option<u64> {
    let is_kept = cfg!(all(target_os = "linux", target_pointer_width = "64"));
    if !is_kept || layout.size() < LEAST_NOTED_BYTES || layout.align() != align_of::<f32>() || block.is_null() {
        return None;
    }
    let (address, length) = (block.expose_provenance() as u64, layout.size() as u64 >> LENGTH_SHIFT);
    let entry = address >> ADDRESS_SHIFT << LENGTH_BITS | length.min((1 << LENGTH_BITS) - 1);
    (entry >> LENGTH_BITS << ADDRESS_SHIFT == address).then_some(entry)
}

fn exchange(entry: u64, old: u64, new: u64) {
    let first = (entry.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - PLACE_BITS)) as usize;
    let mut places = (first..first + PROBES).map(|at| &BLOCKS[at % BLOCKS.len()]);
    places.any(|place| place.load(Relaxed) == old && place.compare_exchange(old, new, AcqRel, Relaxed).is_ok());
}

/// Gives up the pages of all those blocks, and of the freed ones that the system's allocator has kept.
///
/// # Safety
/// The process must have just been forked, and must never again read values that Rust has allocated before. That
/// includes the codecs' tables, so it cannot run a peer.
pub unsafe fn shed_values() {
    HAS_SHED.store(true, Relaxed);
    #[cfg(target_os = "linux")]
    for entry in BLOCKS.iter().map(|place| place.load(Relaxed)).filter(|&entry| entry != 0) {
        let block = std::ptr::with_exposed_provenance_mut((entry >> LENGTH_BITS << ADDRESS_SHIFT) as usize);
        unsafe { super::return_pages(block, ((entry % (1 << LENGTH_BITS)) << LENGTH_SHIFT) as usize) };
    }
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Whether this process, or one that it was forked from, has called [`shed_values`].
pub fn has_shed_values() -> bool {
    HAS_SHED.load(Relaxed)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::alloc::GlobalAlloc;

    use super::*;
    use crate::Allocator;

    fn is_noted(block: *mut u8, layout: Layout) -> bool {
        BLOCKS.iter().any(|place| Some(place.load(Relaxed)) == entry(block, layout))
    }

    #[test]
    fn a_block_of_values_is_noted_for_just_as_long_as_it_is_allocated_and_one_of_pointers_never() {
        let [small, large] = [50_000, 900_000].map(|len| Layout::array::<f32>(len).unwrap());
        unsafe {
            let first = Allocator.alloc(small);
            assert!(is_noted(first, small) && entry(first, Layout::array::<usize>(50_000).unwrap()).is_none());
            let grown = Allocator.realloc(first, small, large.size());
            assert!(is_noted(grown, large) && !is_noted(first, small));
            Allocator.dealloc(grown, large);
            assert!(!is_noted(grown, large));
        }
    }
}
