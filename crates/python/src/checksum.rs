//! A hash of a model's parameters, which is taken after every batch to tell whether the loop has changed them.

use numpy::PyReadonlyArray1;
use pyo3::prelude::*;
use swarmstep_tensor::with_widest_vectors;
use twox_hash::XxHash3_64;

use crate::threads;

/// Threads share the work in blocks of so many bytes.
const BLOCK_BYTES: usize = 1 << 20;
/// So many words are taken side by side.
const LANES: usize = 32;
/// What a lane's key grows by from word to word: 2^64 over the golden ratio.
const KEY_STEP: u64 = 0x9e37_79b9_7f4a_7c15;

/// Of all the `parts`. It does not depend on how many threads read them.
#[pyfunction]
pub fn checksum(py: Python<'_>, parts: Vec<PyReadonlyArray1<'_, u8>>) -> PyResult<u64> {
    let parts = parts.iter().map(|part| part.as_slice()).collect::<Result<Vec<_>, _>>()?;
    let values = parts.iter().map(|part| part.len() / size_of::<f32>()).sum();
    let mut blocks = Vec::from_iter(parts.iter().flat_map(|part| part.chunks(BLOCK_BYTES)).zip(0..));
    // A block's number is its seed, and is replaced by its hash.
    py.detach(|| threads::for_each(&mut blocks, values, |(block, number)| *number = hash(block, *number)));
    Ok(blocks.iter().fold(0, |sum, (_, hash)| hash.wrapping_add(sum)))
}

/// Each word is mixed with a key for its place, and its halves are multiplied. That keeps up with the memory.
fn hash(block: &[u8], seed: u64) -> u64 {
    let (rows, rest) = block.as_chunks::<{ LANES * size_of::<u64>() }>();
    let sums = with_widest_vectors(
        #[inline(always)]
        || {
            let (mut sums, mut key) = ([0u64; LANES], 0u64);
            for row in rows {
                key = key.wrapping_add(KEY_STEP);
                for (sum, word) in sums.iter_mut().zip(row.as_chunks().0) {
                    let mixed = u64::from_le_bytes(*word) ^ key;
                    *sum = sum.wrapping_add(mixed).wrapping_add((mixed & 0xffff_ffff).wrapping_mul(mixed >> 32));
                }
            }
            sums
        },
    );
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot_with_seed(seed, rest), bytemuck::cast_slice(&sums))
}
