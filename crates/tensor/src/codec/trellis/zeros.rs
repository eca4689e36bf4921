//! The exact zeros in rows that are not all zeros. Adam would scale their noise up to the learning rate.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::with_widest_vectors;

/// Values among which a zero is looked for at once.
const STRIP: usize = 64;

/// Runs of zeros in a chunk, in order.
#[derive(Default)]
pub(super) struct Zeros(pub Vec<Range<usize>>);

/// Whichever is shorter.
#[derive(Serialize, Deserialize)]
enum Written<'a> {
    /// How many values come before each run and after the last, and its length.
    Runs(Vec<[u32; 2]>),
    /// A bit for each of the chunk's values, the lowest first.
    Mask(&'a [u8]),
}

impl Zeros {
    /// Adds those of a row that begins at `start`.
    pub fn note(&mut self, start: usize, row: &[f32]) {
        let has_any = |values: &[f32]| values.iter().fold(false, |any, &value| any | (value == 0.0));
        with_widest_vectors(
            #[inline(always)]
            || {
                for (first, strip) in (start..).step_by(STRIP).zip(row.chunks(STRIP)) {
                    if has_any(strip) {
                        (first..).zip(strip).filter(|(_, value)| **value == 0.0).for_each(|(at, _)| self.push(at));
                    }
                }
            },
        );
    }

    fn push(&mut self, at: usize) {
        match self.0.last_mut() {
            Some(run) if run.end == at => run.end += 1,
            _ => self.0.push(at..at + 1),
        }
    }

    /// No bytes if there are none.
    pub fn to_bytes(&self, value_count: usize) -> Vec<u8> {
        if self.0.is_empty() {
            return Vec::new();
        }
        let encoded = |written| postcard::to_stdvec(&written).expect("plain data always encodes");
        let ends = [0].into_iter().chain(self.0.iter().map(|run| run.end));
        let runs = self.0.iter().zip(ends).map(|(run, end)| [(run.start - end) as u32, run.len() as u32]);
        let runs = encoded(Written::Runs(runs.collect()));
        if runs.len() <= value_count / 8 {
            return runs;
        }
        let mut mask = vec![0; value_count.div_ceil(8)];
        self.0.iter().cloned().flatten().for_each(|at| mask[at / 8] |= 1 << (at % 8));
        encoded(Written::Mask(&mask))
    }

    /// `None` unless the bytes are those of zeros among `value_count` values.
    pub fn from_bytes(bytes: &[u8], value_count: usize) -> Option<Self> {
        let (mut zeros, mut end) = (Self::default(), 0usize);
        match (!bytes.is_empty()).then(|| postcard::from_bytes(bytes)).transpose().ok()? {
            None => {}
            Some(Written::Runs(runs)) => {
                for [gap, len] in runs {
                    let start = end.checked_add(gap as usize)?;
                    end = start.checked_add(len as usize).filter(|&end| end <= value_count)?;
                    zeros.0.push(start..end);
                }
            }
            Some(Written::Mask(mask)) => {
                let places = 0..value_count.min(8 * mask.len());
                places.filter(|at| mask[at / 8] >> (at % 8) & 1 == 1).for_each(|at| zeros.push(at));
            }
        }
        Some(zeros)
    }

    /// Lets `change` change the other values only.
    pub fn spare(&self, values: &mut [f32], change: impl FnOnce(&mut [f32])) {
        let spared = Vec::from_iter(self.0.iter().cloned().flatten().map(|at| values[at]));
        change(values);
        self.0.iter().cloned().flatten().zip(spared).for_each(|(at, value)| values[at] = value);
    }
}
