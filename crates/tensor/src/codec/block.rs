//! The block: the values that share a scale and a rotation, and so share their noise.

pub(super) const BLOCK_LEN: usize = 256;

/// Sums across a block keep this many running totals, whatever the width of the CPU's vectors.
pub(super) const LANES: usize = 8;

pub(super) type Block = [f32; BLOCK_LEN];

/// One bit for each value of a block: value `i` has bit `i / LANES` of word `i % LANES`.
pub(super) type BitPlane = [u32; LANES];

/// The block at `index`, padded with zeros.
#[inline(always)]
pub(super) fn padded(values: &[f32], index: usize) -> Block {
    let rest = &values[index * BLOCK_LEN..];
    rest.first_chunk().copied().unwrap_or_else(|| std::array::from_fn(|i| rest.get(i).copied().unwrap_or(0.0)))
}

/// The largest magnitude, or infinity if any value is NaN.
#[inline(always)]
pub(super) fn peak(block: &Block) -> f32 {
    let magnitudes = block.iter().map(|value| value.to_bits() as i32 & i32::MAX);
    f32::from_bits((magnitudes.fold(0, i32::max) as u32).min(f32::INFINITY.to_bits()))
}

#[inline(always)]
pub(super) fn dot(left: &Block, right: &Block) -> f32 {
    let mut totals = [0.0; 4 * LANES];
    for (left, right) in left.as_chunks::<{ 4 * LANES }>().0.iter().zip(right.as_chunks::<{ 4 * LANES }>().0) {
        for lane in 0..4 * LANES {
            totals[lane] += left[lane] * right[lane];
        }
    }
    totals.iter().sum()
}
