//! Hashes and sketches of a data set's rows, at the speed of memory. Fingerprints store what follows from these, so
//! their results must never change. See python/swarmstep/data/summary.py.
//!
//! Rows come as one array of values and their offsets: row `i` is `values[offsets[i]..offsets[i + 1]]`.

use std::ops::{BitOr, Range};
use std::thread;

use bytemuck::Pod;
use numpy::{Element, IntoPyArray, PyArray1, PyReadonlyArray1};
use pyo3::exceptions::{PyTypeError, PyValueError};
use pyo3::prelude::*;
use twox_hash::XxHash3_64;

const _: () = assert!(cfg!(target_endian = "little"), "values are hashed as they lie in memory");

/// More threads than this gain nothing on a desktop's memory.
const MAX_THREADS: usize = 8;
/// A thread is started for no less work than this. A row costs about as much as [`BYTES_PER_ROW`].
const BYTES_PER_THREAD: usize = 1 << 20;
const BYTES_PER_ROW: usize = 64;
const SKETCH_SUMS: usize = 32;
/// A sketch counts in units of 2^-40 of a doubling, which leaves out so many of a float64's bits.
const DROPPED_BITS: u32 = 12;
const MANTISSA: u64 = (1 << 52) - 1;
/// Seeds of the two float types. An integer's seed is its width in bytes.
const F32_SEED: u64 = 32;
const F64_SEED: u64 = 64;

/// Each row's hash, which is 0 for an empty row. It depends on the numbers, and not on the type that holds them.
#[pyfunction]
pub fn hash_rows<'py>(
    values: &Bound<'py, PyAny>,
    offsets: PyReadonlyArray1<'py, i64>,
) -> PyResult<Bound<'py, PyArray1<u64>>> {
    let (py, offsets) = (values.py(), offsets.as_slice()?);
    macro_rules! try_each {
        ($($kind:ty)*) => {$(
            if let Ok(values) = values.extract::<PyReadonlyArray1<'_, $kind>>() {
                let rows = Rows::new(values.as_slice()?, offsets)?;
                return Ok(py.detach(|| rows.hashes()).into_pyarray(py));
            }
        )*};
    }
    try_each!(u8 i64 f32 u16 i32 f64 i16 u32 i8 u64);
    Err(PyTypeError::new_err("rows must be a flat array of integers, float32 or float64"))
}

/// The rows' sketch, how many values are not zero, and how many bits of a mantissa any of them uses.
///
/// Each value is added to one of the sums, with a sign that follows from its row's number and its place in that row. So
/// the sketches of two data sets differ by about the distance between them. What is added is a value's logarithm, so
/// that rounding moves large and small values alike. Below `scale` that is close to linear. Sums wrap.
#[pyfunction]
pub fn sketch_rows(
    py: Python<'_>,
    values: PyReadonlyArray1<'_, f64>,
    offsets: PyReadonlyArray1<'_, i64>,
    numbers: PyReadonlyArray1<'_, i64>,
    scale: f64,
) -> PyResult<([u64; SKETCH_SUMS], u64, u32)> {
    let (rows, numbers) = (Rows::new(values.as_slice()?, offsets.as_slice()?)?, numbers.as_slice()?);
    if numbers.len() != rows.count() {
        return Err(PyValueError::new_err("each row needs a number"));
    }
    let sketch_of = |share: Range<usize>| {
        let mut sketch = Sketch::default();
        share.for_each(|at| sketch.add(rows.get(at), numbers[at] as u64, scale));
        sketch
    };
    let whole = py.detach(|| rows.in_parallel(sketch_of)).into_iter().fold(Sketch::default(), Sketch::merge);
    Ok((whole.sums, whole.nonzero, 52 - whole.mantissas.trailing_zeros().min(52)))
}

struct Rows<'a, T> {
    values: &'a [T],
    offsets: &'a [i64],
}

impl<'a, T: Number> Rows<'a, T> {
    fn new(values: &'a [T], offsets: &'a [i64]) -> PyResult<Self> {
        match (offsets.first(), offsets.last()) {
            (Some(0..), Some(&end)) if offsets.is_sorted() && end as usize <= values.len() => {
                Ok(Self { values, offsets })
            }
            _ => Err(PyValueError::new_err("the rows' offsets must rise, and lie within their values")),
        }
    }

    fn count(&self) -> usize {
        self.offsets.len() - 1
    }

    fn get(&self, at: usize) -> &'a [T] {
        &self.values[self.offsets[at] as usize..self.offsets[at + 1] as usize]
    }

    fn hashes(&self) -> Vec<u64> {
        let hashes_of = |share: Range<usize>| {
            let mut scratch = Scratch::default();
            let rows = share.map(|at| self.get(at));
            rows.map(|row| if row.is_empty() { 0 } else { T::hash(row, &mut scratch) }).collect::<Vec<_>>()
        };
        self.in_parallel(hashes_of).concat()
    }

    /// The results of `work` on consecutive shares of the rows. A share whose thread cannot start is done here.
    fn in_parallel<R: Send>(&self, work: impl Fn(Range<usize>) -> R + Sync) -> Vec<R> {
        let (count, work) = (self.count(), &work);
        let threads = match (size_of_val(self.values) + count * BYTES_PER_ROW) / BYTES_PER_THREAD {
            0 | 1 => 1,
            wanted => wanted.min(MAX_THREADS).min(thread::available_parallelism().map_or(1, usize::from)),
        };
        let share = |index: usize| count * index / threads..count * (index + 1) / threads;
        thread::scope(|scope| {
            let start = |index| (index, thread::Builder::new().spawn_scoped(scope, move || work(share(index))));
            let others: Vec<_> = (1..threads).map(start).collect();
            let mut results = vec![work(share(0))];
            results.extend(others.into_iter().map(|(index, thread)| match thread {
                Ok(thread) => thread.join().expect("hashing cannot panic"),
                Err(_) => work(share(index)),
            }));
            results
        })
    }
}

/// Room for one row in another type.
#[derive(Default)]
struct Scratch {
    converted: Vec<u64>,
    integers: Vec<i64>,
}

trait Number: Element + Pod + Sync {
    /// Hashes a row in the narrowest type that holds all of it exactly.
    fn hash(row: &[Self], scratch: &mut Scratch) -> u64;
}

fn hash_as<T: Copy, U: Pod>(row: &[T], seed: u64, room: &mut Vec<u64>, convert: impl Fn(T) -> U) -> u64 {
    room.resize(room.len().max(row.len()), 0);
    let converted = &mut bytemuck::cast_slice_mut::<u64, U>(room)[..row.len()];
    converted.iter_mut().zip(row).for_each(|(to, &from)| *to = convert(from));
    XxHash3_64::oneshot_with_seed(seed, bytemuck::cast_slice(converted))
}

fn hash_integers<T: Pod + BitOr<Output = T>>(row: &[T], room: &mut Vec<u64>, widen: impl Fn(T) -> u64) -> u64 {
    let width = match widen(row.iter().fold(T::zeroed(), |bits, &value| bits | value)) {
        ..0x100 => 1,
        0x100..0x1_0000 => 2,
        0x1_0000..0x1_0000_0000 => 4,
        _ => 8,
    };
    match width {
        _ if width == size_of::<T>() as u64 => XxHash3_64::oneshot_with_seed(width, bytemuck::cast_slice(row)),
        1 => hash_as(row, width, room, |value| widen(value) as u8),
        2 => hash_as(row, width, room, |value| widen(value) as u16),
        4 => hash_as(row, width, room, |value| widen(value) as u32),
        _ => hash_as(row, width, room, widen),
    }
}

fn hash_floats<T: Copy + Into<f64>>(row: &[T], scratch: &mut Scratch) -> u64 {
    let values = || row.iter().map(|&value| value.into());
    if values().all(|value| value as i64 as f64 == value) {
        scratch.integers.clear();
        scratch.integers.extend(values().map(|value| value as i64));
        return hash_integers(&scratch.integers, &mut scratch.converted, |value| value as u64);
    }
    // All NaNs count as one, and so do both zeros.
    if size_of::<T>() == size_of::<f32>() || values().all(|value| f64::from(value as f32) == value || value.is_nan()) {
        let bits = |value: f32| if value.is_nan() { u32::MAX } else { (value + 0.0).to_bits() };
        hash_as(row, F32_SEED, &mut scratch.converted, |value| bits(value.into() as f32))
    } else {
        let bits = |value: f64| if value.is_nan() { u64::MAX } else { (value + 0.0).to_bits() };
        hash_as(row, F64_SEED, &mut scratch.converted, |value| bits(value.into()))
    }
}

macro_rules! integers {
    ($($kind:ty)*) => {$(
        impl Number for $kind {
            fn hash(row: &[Self], scratch: &mut Scratch) -> u64 {
                hash_integers(row, &mut scratch.converted, |value| i128::from(value) as u64)
            }
        }
    )*};
}
integers!(u8 i8 u16 i16 u32 i32 u64 i64);

impl Number for f32 {
    fn hash(row: &[Self], scratch: &mut Scratch) -> u64 {
        hash_floats(row, scratch)
    }
}

impl Number for f64 {
    fn hash(row: &[Self], scratch: &mut Scratch) -> u64 {
        hash_floats(row, scratch)
    }
}

#[derive(Default)]
struct Sketch {
    sums: [u64; SKETCH_SUMS],
    nonzero: u64,
    /// The bits that are set in any value's mantissa.
    mantissas: u64,
}

impl Sketch {
    fn add(&mut self, row: &[f64], number: u64, scale: f64) {
        let seed = mix(number);
        for (block, values) in (0..).zip(row.chunks(SKETCH_SUMS)) {
            let random = mix(seed.wrapping_add(block));
            for (place, &value) in values.iter().enumerate() {
                let value = if value.is_nan() { f64::INFINITY } else { value };
                let level = ((value.abs() + scale).to_bits() - scale.to_bits()) >> DROPPED_BITS;
                let negate = (((random >> place) ^ (value.to_bits() >> 63)) & 1).wrapping_neg();
                let sum = &mut self.sums[(place + (random >> 32) as usize) % SKETCH_SUMS];
                *sum = sum.wrapping_add((level ^ negate).wrapping_sub(negate));
                self.nonzero += u64::from(value != 0.0);
                self.mantissas |= value.to_bits() & MANTISSA;
            }
        }
    }

    fn merge(self, other: Self) -> Self {
        Self {
            sums: std::array::from_fn(|at| self.sums[at].wrapping_add(other.sums[at])),
            nonzero: self.nonzero + other.nonzero,
            mantissas: self.mantissas | other.mantissas,
        }
    }
}

/// SplitMix64's output for this state.
fn mix(state: u64) -> u64 {
    let value = state.wrapping_add(1).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    value ^ (value >> 31)
}
