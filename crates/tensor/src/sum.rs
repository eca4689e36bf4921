//! The one sum by which gradients are averaged.

use crate::Chunk;

/// Values summed at a time, so that the running total stays in the fastest cache while the parts stream past.
const BLOCK_LEN: usize = 4096;

/// `((parts[0] + parts[1]) + ...) / divide_by`, value by value, in `f32`.
///
/// # Panics
/// If there are no parts or their lengths differ. Lengths are checked where chunks arrive.
pub fn sum(parts: &[Chunk], divide_by: Option<f32>) -> Chunk {
    let (first, rest) = parts.split_first().expect("a sum has at least one part");
    assert!(rest.iter().all(|part| part.len() == first.len()), "the parts of a sum have one length");
    if rest.is_empty() && divide_by.is_none() {
        return first.clone();
    }
    let mut total = Vec::with_capacity(first.len());
    for block in first.values().chunks(BLOCK_LEN) {
        let start = total.len();
        total.extend_from_slice(block);
        let block = &mut total[start..];
        for part in rest {
            block.iter_mut().zip(&part.values()[start..]).for_each(|(total, value)| *total += value);
        }
        if let Some(divisor) = divide_by {
            block.iter_mut().for_each(|total| *total /= divisor);
        }
    }
    Chunk::from_values(total)
}
