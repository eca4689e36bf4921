//! Values in blocks, each rotated at random and then written as a scale of one byte and a path through the trellis.
//!
//! Neighbouring blocks of one rate make up [tiles](super::tile). Values are dealt to a tile's blocks in turn, so a
//! vector's lanes hold neighbours in memory. A tile's bytes are each block's scale, and then the planes' halves likewise.

use std::borrow::Cow;

use fearless_simd::prelude::*;
use fearless_simd::{dispatch, f32x16, i16x32, i32x16};
use serde::{Deserialize, Serialize};

use super::path::{self, Costs, Levels, Planes};
use super::rates::{MAX_BITS, MEMORY, PERIODS, RATE_COUNT, Rate};
use super::tile::{self, ACROSS, DEVIATION, GAIN, LANES, Side, Signs, TILE_LEN, Tile};
use crate::codec::block::{Aligned, BLOCK_LEN};
use crate::codec::level::level;
use crate::codec::noise::draw;
use crate::codec::packed::Fit;
use crate::scratch::Scratch;

/// Adding this leaves a small number's nearest integer in the low bits.
const ROUNDER: f32 = (3 << 22) as f32;
/// The values are about 1. A block with less energy counts as zeros.
const LEAST_ENERGY: f32 = 1e-30;
/// The deal starts afresh after so many places. Each stretch skips one value more than the last, and deals those at its
/// end. A block would otherwise have only every 32nd column of a matrix.
const STRETCH: usize = 8;

#[derive(Serialize, Deserialize)]
pub(super) struct Blocks<'a> {
    /// What scales are multiples of.
    pub step: f32,
    #[serde(borrow)]
    runs: Vec<Run<'a>>,
}

/// Neighbouring blocks that have one rate.
#[derive(Serialize, Deserialize)]
struct Run<'a> {
    block_bytes: u8,
    #[serde(borrow, serialize_with = "super::as_bytes")]
    blocks: Cow<'a, [u8]>,
}

/// One tile as it is written.
pub(super) struct Written<'a> {
    pub rate: &'static Rate,
    step: f32,
    scales: &'a [u8],
    code: &'a [u8],
}

/// An encoder's working memory.
struct Room {
    values: Scratch<f32>,
    tiles: Scratch<Tile>,
    trail: Scratch<Costs>,
}

impl Blocks<'_> {
    /// No less than the size of so many blocks at each rate.
    pub fn bytes<'r>(counts: impl IntoIterator<Item = (&'r Rate, usize)>) -> usize {
        let runs = counts.into_iter().filter(|&(_, count)| count > 0).map(|(rate, count)| rate.block_bytes() * count);
        size_of::<f32>() + 1 + runs.map(|bytes| 2 + bytes.ilog(128) as usize + bytes).sum::<usize>()
    }

    /// Encodes so many blocks at each rate. `fill` overwrites some blocks' room with the next values.
    pub fn encode(counts: &[(&'static Rate, usize)], fit: Fit, seed: u64, mut fill: impl FnMut(&mut [f32])) -> Self {
        let (mut runs, mut scales) = (Vec::new(), Vec::with_capacity(counts.iter().map(|(_, count)| count).sum()));
        let (values, tiles) = (Scratch::new(TILE_LEN + LANES), Scratch::new(2));
        let mut room = Room { values, tiles, trail: Scratch::new(MAX_BITS * PERIODS / MEMORY) };
        for &(rate, count) in counts.iter().filter(|(_, count)| *count > 0) {
            let mut bytes = vec![0; count * rate.block_bytes()];
            for bytes in bytes.chunks_mut(LANES * rate.block_bytes()) {
                let count = bytes.len() / rate.block_bytes();
                fill(&mut room.values[..count * BLOCK_LEN]);
                let own = room.encode(rate, fit, draw(seed, scales.len() as u64), count, &mut bytes[count..]);
                scales.extend(&own[..count]);
            }
            runs.push((rate, bytes));
        }
        let step = scales.iter().copied().fold(0.0, f32::max) / steps(u8::MAX);
        let places = runs.iter_mut().flat_map(|(rate, bytes)| {
            let block_bytes = rate.block_bytes();
            bytes.chunks_mut(LANES * block_bytes).flat_map(move |tile| tile.split_at_mut(tile.len() / block_bytes).0)
        });
        for ((index, place), scale) in (0..).zip(places).zip(scales) {
            *place = around(scale / step, draw(!seed, index << 32 | u64::from(scale.to_bits())) as u16);
        }
        let runs =
            runs.into_iter().map(|(rate, bytes)| Run { block_bytes: rate.block_bytes() as u8, blocks: bytes.into() });
        Self { step, runs: runs.collect() }
    }

    /// Whether these are whole blocks for `value_count` values. Nothing else may be asked if they are not.
    pub fn hold(&self, value_count: usize) -> bool {
        let count = |run: &Run| {
            let bytes = Rate::with(run.block_bytes)?.block_bytes();
            run.blocks.len().is_multiple_of(bytes).then(|| run.blocks.len() / bytes)
        };
        // Each run begins a tile, and so a run for each block would take 32 times as long to decode.
        self.runs.len() <= RATE_COUNT
            && (0.0..f32::INFINITY).contains(&self.step)
            && self.runs.iter().map(count).sum::<Option<usize>>() == Some(value_count.div_ceil(BLOCK_LEN))
    }

    pub fn tiles(&self) -> impl Iterator<Item = Written<'_>> {
        self.runs.iter().flat_map(move |run| {
            let rate = Rate::with(run.block_bytes).expect("the rates were checked");
            run.blocks.chunks(LANES * rate.block_bytes()).map(move |bytes| {
                let (scales, code) = bytes.split_at(bytes.len() / rate.block_bytes());
                Written { rate, step: self.step, scales, code }
            })
        })
    }

    /// Gives `take` their values, a few at a time, if they were encoded with `seed`. It should be inlined.
    pub fn decode(&self, seed: u64, mut take: impl FnMut(&[f32])) {
        let (mut tile, mut first_block) = (Scratch::<Tile>::new(1), 0);
        let Aligned(planes) = &mut Aligned([[[0; LANES]; MAX_BITS]; 2]);
        let Aligned(values) = &mut Aligned([0.0; (STRETCH + 1) * LANES]);
        for written in self.tiles() {
            let (tile, count, mut scales) = (&mut tile[0], written.scales.len(), [0.0; LANES]);
            written.rotate_back(draw(seed, first_block), planes, tile);
            dispatch!(level(), simd => {
                scales.iter_mut().zip(written.scales()).for_each(|(own, scale)| *own = scale / (DEVIATION * GAIN));
                let scales = load(simd, &scales);
                for (nth, stretch) in tile.as_chunks::<STRETCH>().0.iter().enumerate() {
                    for at in 0..=STRETCH {
                        let (low, high) = i16x32::from_slice(simd, &stretch[(at + STRETCH - 1) % STRETCH]).widen();
                        let own = values[at * count..][..LANES].split_at_mut(16);
                        (low.to_float::<f32x16<_>>() * scales[0]).store_slice(own.0);
                        (high.to_float::<f32x16<_>>() * scales[1]).store_slice(own.1);
                    }
                    take(&values[count - skipped(nth, count)..][..STRETCH * count]);
                }
            });
            first_block += count as u64;
        }
    }
}

/// How many values stretch `nth` of so many blocks skips.
#[inline(always)]
fn skipped(nth: usize, count: usize) -> usize {
    if nth < count { nth } else { nth % count }
}

impl Written<'_> {
    pub fn value_count(&self) -> usize {
        self.scales.len() * BLOCK_LEN
    }

    pub fn scales(&self) -> impl Iterator<Item = f32> {
        self.scales.iter().map(|&byte| self.step * steps(byte))
    }

    pub fn largest_scale(&self) -> f32 {
        self.step * steps(self.scales.iter().copied().fold(0, u8::max))
    }

    fn rotate_back(&self, seed: u64, planes: &mut Planes, tile: &mut Tile) {
        let (count, mut code) = (self.scales.len(), self.code);
        dispatch!(level(), simd => {
            for (half, size) in halves(self.rate) {
                for plane in &mut planes[half][..self.rate.bits] {
                    let bytes = code.split_off(..size * count).expect("the length was checked");
                    match size {
                        2 => plane.iter_mut().zip(bytes.as_chunks().0).for_each(|(it, two)| *it = i16::from_le_bytes(*two)),
                        _ => plane.iter_mut().zip(bytes).for_each(|(it, &high)| *it = i16::from_le_bytes([0, high])),
                    }
                }
            }
            let signs = Signs::new(seed);
            for lanes in Side::all(simd, count) {
                let levels = Levels::new(lanes, self.rate, planes);
                tile::rotate_back(lanes, &signs, #[inline(always)] |row| levels.row(row), tile);
            }
        });
    }
}

/// The halves of the planes that are written, each with the bytes that it takes of a block's plane.
fn halves(rate: &Rate) -> impl Iterator<Item = (usize, usize)> {
    [(0, 2), (1, rate.periods / 8 - 2)].into_iter().filter(|&(_, size)| size > 0)
}

impl Room {
    /// Writes the code of the first `count` blocks' values, and gives their scales.
    fn encode(&mut self, rate: &Rate, fit: Fit, seed: u64, count: usize, mut code: &mut [u8]) -> [f32; LANES] {
        let ([tile, levels], trail) = (self.tiles.first_chunk_mut().expect("there are two"), &mut self.trail[..]);
        let Aligned(planes) = &mut Aligned([[[0; LANES]; MAX_BITS]; 2]);
        let values = &self.values[..];
        let deviations = dispatch!(level(), simd => round(simd, values, count, seed, tile));
        dispatch!(level(), simd => {
            let signs = Signs::new(seed);
            for lanes in Side::all(simd, count) {
                tile::rotate(lanes, &signs, tile);
            }
        });
        dispatch!(level(), simd => for lanes in Side::all(simd, count) {
            path::nearest(lanes, rate, tile, trail, planes);
        });
        for (half, size) in halves(rate) {
            for plane in &planes[half][..rate.bits] {
                let bytes = code.split_off_mut(..size * count).expect("the code has a block's size for each block");
                match size {
                    2 => bytes.as_chunks_mut().0.iter_mut().zip(plane).for_each(|(two, it)| *two = it.to_le_bytes()),
                    _ => bytes.iter_mut().zip(plane).for_each(|(high, it)| *high = it.to_le_bytes()[1]),
                }
            }
        }
        dispatch!(level(), simd => {
            for lanes in Side::all(simd, count) {
                let own = Levels::new(lanes, rate, planes);
                for row in 0..16 {
                    lanes.store_line::<ACROSS>(&own.row(row), levels, row);
                }
            }
            let overlaps = dots(tile, levels);
            let energies = if let Fit::Nearest = fit { dots(levels, levels) } else { [0.0; LANES] };
            std::array::from_fn(|lane| match fit {
                _ if overlaps[lane] <= 0.0 => 0.0,
                Fit::Unbiased => deviations[lane] * (BLOCK_LEN as f32 * DEVIATION * DEVIATION) / overlaps[lane],
                Fit::Nearest => deviations[lane] * overlaps[lane] / energies[lane],
            })
        })
    }
}

/// Deals the values to `count` blocks in a tile's integers, and gives the root mean square of each block.
#[inline(always)]
fn round<S: Simd>(simd: S, values: &[f32], count: usize, seed: u64, tile: &mut Tile) -> [f32; LANES] {
    let Aligned(ends) = &mut Aligned([[0.0; 2 * LANES]; BLOCK_LEN / STRETCH]);
    let mut places = [values; BLOCK_LEN];
    for (nth, (end, places)) in ends.iter_mut().zip(places.as_chunks_mut::<STRETCH>().0).enumerate() {
        let (stretch, skipped) = (&values[nth * STRETCH * count..], skipped(nth, count));
        for (at, place) in places.iter_mut().enumerate() {
            *place = &stretch[at * count + skipped..];
        }
        end[..LANES].copy_from_slice(&places[STRETCH - 1][..LANES]);
        end[count - skipped..][..LANES].copy_from_slice(&stretch[..LANES]);
        places[STRETCH - 1] = end;
    }
    let mut energies = [f32x16::splat(simd, 0.0); 2];
    for place in &places {
        for (energy, value) in energies.iter_mut().zip(load(simd, place)) {
            *energy += value * value;
        }
    }
    let deviation = |energy: f32| if energy < LEAST_ENERGY { 0.0 } else { (energy / BLOCK_LEN as f32).sqrt() };
    let deviations: [f32; LANES] = std::array::from_fn(|lane| deviation(energies[lane / 16][lane % 16]));
    let factors = load(simd, &deviations.map(|deviation| if deviation > 0.0 { DEVIATION / deviation } else { 0.0 }));
    // With this the rounding has no bias, and takes off the half that the rotation expects.
    let dither = -f32::from(draw(seed, 0) as u16) / 65536.0;
    for (integers, place) in tile.iter_mut().zip(&places) {
        let [low, high] = load(simd, place);
        let low: i32x16<S> = (low * factors[0] + dither + ROUNDER).bitcast();
        let high: i32x16<S> = (high * factors[1] + dither + ROUNDER).bitcast();
        low.narrow(high).store_slice(integers);
    }
    deviations
}

#[inline(always)]
fn load<S: Simd>(simd: S, values: &[f32]) -> [f32x16<S>; 2] {
    let (low, high) = values[..LANES].split_at(16);
    [f32x16::from_slice(simd, low), f32x16::from_slice(simd, high)]
}

/// The dot product of each lane's two blocks.
#[inline(always)]
fn dots(first: &Tile, second: &Tile) -> [f32; LANES] {
    let mut sums = [0i32; LANES];
    for (first, second) in first.iter().zip(second) {
        for ((sum, &first), &second) in sums.iter_mut().zip(first).zip(second) {
            *sum = sum.wrapping_add(i32::from(first) * i32::from(second));
        }
    }
    sums.map(|sum| sum as f32)
}

/// A scale's byte is a float with four bits of exponent and four of fraction.
fn steps(byte: u8) -> f32 {
    let (exponent, fraction) = (u32::from(byte >> 4), u32::from(byte & 15));
    (if exponent == 0 { fraction } else { (16 + fraction) << (exponent - 1) }) as f32
}

/// One of the two bytes around so many steps, which is right on average if `roll` is 16 even bits.
fn around(steps: f32, roll: u16) -> u8 {
    let shift = (steps as u32 | 16).ilog2() - 4;
    let rounded = f64::from(steps) / f64::from(1u32 << shift) + f64::from(roll) / 65536.0;
    (16 * shift + rounded as u32).min(u8::MAX.into()) as u8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_runs_than_there_are_rates_are_refused() {
        let holds = |count: usize| {
            let runs = (0..count).map(|_| Run { block_bytes: 3, blocks: vec![0; 3].into() }).collect();
            Blocks { step: 1.0, runs }.hold(count * BLOCK_LEN)
        };
        assert!(holds(RATE_COUNT) && !holds(RATE_COUNT + 1));
    }
}
