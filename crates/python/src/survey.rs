//! One reading of a batch's gradient before it is added to a sum, from which nothing can be taken out again.

use numpy::PyReadonlyArray1;
use pyo3::prelude::*;
use swarmstep_tensor::peak;
use twox_hash::XxHash3_64;

use crate::threads;

/// Values that are read at a time, so that the second reading of them is from the cache.
const BLOCK_LEN: usize = 1 << 14;

/// Values with their offsets in the model.
pub type Parts<'py> = Vec<(usize, PyReadonlyArray1<'py, f32>)>;

/// What a gradient is like.
pub struct Survey {
    /// The largest magnitude, or infinity if any value is NaN.
    pub peak: f32,
    /// A hash of all its values, if that was asked for. Zeros have none, since any samples may give them.
    pub fingerprint: Option<u64>,
}

impl Survey {
    /// Reads the `parts`, each given with its offset. The result does not depend on how many threads do.
    pub fn of(parts: &[(usize, &[f32])], is_hashed: bool) -> Self {
        let blocks = parts.iter().flat_map(|&(offset, part)| (offset..).step_by(BLOCK_LEN).zip(part.chunks(BLOCK_LEN)));
        let mut blocks: Vec<_> = blocks.map(|block| (block, (0.0, 0))).collect();
        let values = parts.iter().map(|(_, part)| part.len()).sum();
        threads::for_each(&mut blocks, values, |((offset, values), found)| {
            let hash = || XxHash3_64::oneshot_with_seed(*offset as u64, bytemuck::cast_slice(values));
            *found = (peak(values), if is_hashed { hash() } else { 0 });
        });
        let (peak, hash) = blocks.into_iter().map(|(_, found)| found).fold((0.0, 0), combine);
        Self { peak, fingerprint: (is_hashed && peak > 0.0).then_some(hash) }
    }
}

fn combine(one: (f32, u64), other: (f32, u64)) -> (f32, u64) {
    (one.0.max(other.0), one.1.wrapping_add(other.1))
}

pub fn slices<'a>(parts: &'a Parts<'_>) -> PyResult<Vec<(usize, &'a [f32])>> {
    parts.iter().map(|(offset, values)| Ok((*offset, values.as_slice()?))).collect()
}

/// A gradient's [`Survey`].
#[pyfunction]
pub fn survey(py: Python<'_>, parts: Parts<'_>, is_hashed: bool) -> PyResult<(f32, Option<u64>)> {
    let slices = slices(&parts)?;
    let Survey { peak, fingerprint } = py.detach(|| Survey::of(&slices, is_hashed));
    Ok((peak, fingerprint))
}
