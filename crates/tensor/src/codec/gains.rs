//! Gains: factors by which a decoded block's values are multiplied, to keep the noise of large values off the others.
//!
//! A block's values share their noise, and Adam scales whatever it finds in a coordinate up to the learning rate. So
//! a value that is exactly zero gets a gain of zero. A row that is much smaller than the block's peak is multiplied by
//! a power of two before it is encoded, and gets the inverse as its gain. Gains depend on the values and not on the
//! seed, so the code stays unbiased. See journal/unused-rows.md.
//!
//! Only blocks that need gains have an entry, and the entries follow the chunk's codes in the order of their blocks:
//!
//! | bytes | |
//! | --- | --- |
//! | 2 | the block's index |
//! | 1 | how many runs follow, plus 128 if a mask follows them |
//! | 2 a run | where it begins, and its shift: the gain is `2^-shift` until the next run, and 0 from a shift of 127 up |
//! | 32 | the mask: a [plane](BitPlane) with a bit for each value, which is set if the value is zero |
//!
//! The gain is 1 before the first run. An entry that is cut short or out of order is ignored, with all that follow.

use fearless_simd::prelude::*;
use fearless_simd::{f32x8, i32x8};

use super::block::{BLOCK_LEN, BitPlane, Block, rows};
use super::format::Format;
use crate::chunk;

const HEADER_BYTES: usize = 3;
const RUN_BYTES: usize = 2;
const MASK_BYTES: usize = BLOCK_LEN / 8;
const HAS_MASK: u8 = 128;
/// The shift of values that are zero.
const ZERO: u8 = 127;
/// A block's further rows count as part of this one.
const MAX_ROWS: usize = 65;

/// The longest entry that is ever written.
pub(super) const MAX_ENTRY_BYTES: usize = HEADER_BYTES + MAX_ROWS * RUN_BYTES + MASK_BYTES;

type Shifts = [u8; BLOCK_LEN];

/// Works out the gains of a chunk's blocks, from the first to the last.
pub(super) struct Writer<'a> {
    format: Format,
    /// Those that are in the blocks still to come.
    row_starts: &'a [u32],
    pub bytes: Vec<u8>,
}

impl<'a> Writer<'a> {
    pub fn new(format: Format, row_starts: &'a [u32]) -> Self {
        Self { format, row_starts, bytes: Vec::new() }
    }

    /// Writes the entry of block `index` if it needs one, and enlarges its small rows. From `len` on it is padding.
    #[inline(always)]
    pub fn level<S: Simd>(&mut self, simd: S, index: usize, block: &mut Block, len: usize) {
        let Some(least_shift) = self.format.least_shift() else { return };
        let (first, values) = (index * BLOCK_LEN, &mut block[..len]);
        let mut take_below = |end: usize| {
            let count = self.row_starts.iter().take_while(|&&start| (start as usize) < end).count();
            self.row_starts.split_off(..count).unwrap_or_default()
        };
        let (_, starts) = (take_below(first + 1), take_below(first + values.len()));
        // Only a rotation moves a zero.
        let has_zeros = self.format.rotates() && values.iter().fold(false, |any, &it| any | (it == 0.0));
        if starts.is_empty() && !has_zeros {
            return;
        }
        let peak = chunk::peak(values);
        if peak == 0.0 || !peak.is_finite() {
            return;
        }
        let (mut shifts, mut has_small_rows, mut start) = ([0; BLOCK_LEN], false, 0);
        for end in starts.iter().take(MAX_ROWS - 1).map(|&end| end as usize - first).chain([values.len()]) {
            if let Some(shift) = shift_of(&values[start..end], peak, least_shift) {
                values[start..end].iter_mut().for_each(|value| *value /= gain(shift));
                shifts[start..end].fill(shift);
                has_small_rows = true;
            }
            start = end;
        }
        if has_small_rows || has_zeros {
            self.write(simd, index, &shifts, block, if has_zeros { len } else { 0 });
        }
    }

    /// The zeros among the first `len` values are written as runs or as a mask, whichever is shorter.
    #[inline(always)]
    fn write<S: Simd>(&mut self, simd: S, index: usize, shifts: &Shifts, block: &mut Block, len: usize) {
        let mut with_zeros = *shifts;
        for (shift, &value) in with_zeros.iter_mut().zip(&block[..len]) {
            *shift |= ZERO * u8::from(value == 0.0);
        }
        let has_mask = RUN_BYTES * run_count(&with_zeros) > RUN_BYTES * run_count(shifts) + MASK_BYTES;
        let written = if has_mask { shifts } else { &with_zeros };
        self.bytes.extend(u16::try_from(index).expect("a chunk has at most 4096 blocks").to_le_bytes());
        self.bytes.push(run_count(written) as u8 | if has_mask { HAS_MASK } else { 0 });
        let mut before = 0;
        for (first, sixteen) in (0usize..).step_by(16).zip(written.as_chunks::<16>().0) {
            if *sixteen == [before; 16] {
                continue;
            }
            for (start, &shift) in (first..).zip(sixteen) {
                if shift != std::mem::replace(&mut before, shift) {
                    self.bytes.extend([start as u8, shift]);
                }
            }
        }
        if has_mask {
            let (mut plane, mut mask) = (BitPlane(i32x8::splat(simd, 0)), [0; MASK_BYTES]);
            for row in rows(block) {
                plane.push(f32x8::from_slice(simd, row).simd_eq(0.0));
            }
            plane.write(&mut mask);
            self.bytes.extend(mask);
        }
    }
}

/// How often a row can be doubled without passing its block's `peak`, if that is often enough to be worth an entry.
#[inline(always)]
fn shift_of(row: &[f32], peak: f32, least_shift: u32) -> Option<u8> {
    let own = chunk::peak(row);
    // A float's bits are close to a multiple of its logarithm.
    let shift = (peak.to_bits() - own.to_bits()) >> 23;
    // The fewer the values, the more often all are small by chance.
    (own > 0.0 && shift >= least_shift.max(1 + 16 / row.len() as u32)).then_some(shift.min(u32::from(ZERO) - 1) as u8)
}

#[inline(always)]
fn run_count(shifts: &Shifts) -> usize {
    let changes = shifts.iter().zip(&shifts[1..]).fold(0u8, |count, (before, shift)| count + u8::from(before != shift));
    usize::from(shifts[0] != 0) + usize::from(changes)
}

#[inline(always)]
fn gain(shift: u8) -> f32 {
    f32::from_bits(u32::from(ZERO.saturating_sub(shift)) << 23)
}

/// The entries that have not been read yet. Any bytes will do.
#[derive(Clone, Copy)]
pub(super) struct Reader<'a>(pub &'a [u8]);

/// One block's gains.
pub(super) struct Entry<'a> {
    runs: &'a [[u8; RUN_BYTES]],
    mask: &'a [u8],
}

impl<'a> Reader<'a> {
    /// The next entry, if it is that of block `index`.
    #[inline(always)]
    pub fn take(&mut self, index: usize) -> Option<Entry<'a>> {
        let (&[low, high, contents], rest) = self.0.split_first_chunk()?;
        if usize::from(u16::from_le_bytes([low, high])) != index {
            return None;
        }
        let (runs, rest) = rest.split_at_checked(RUN_BYTES * usize::from(contents & !HAS_MASK))?;
        let (mask, rest) = rest.split_at_checked(if contents & HAS_MASK == 0 { 0 } else { MASK_BYTES })?;
        self.0 = rest;
        Some(Entry { runs: runs.as_chunks().0, mask })
    }
}

impl Entry<'_> {
    /// Multiplies a decoded block by the gains. None is over 1, so the chunk's peak still holds.
    #[inline(always)]
    pub fn apply<S: Simd>(&self, simd: S, block: &mut Block) {
        let mut end = BLOCK_LEN;
        for &[start, shift] in self.runs.iter().rev() {
            let start = usize::from(start).min(end);
            block[start..end].iter_mut().for_each(|value| *value *= gain(shift));
            end = start;
        }
        if !self.mask.is_empty() {
            let mut plane = BitPlane::read(simd, self.mask);
            for row in rows(block) {
                plane.pop().select(f32x8::splat(simd, 0.0), f32x8::from_slice(simd, row)).store_slice(row);
            }
        }
    }
}
