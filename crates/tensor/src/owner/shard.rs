//! Shards: runs of a gradient's chunks that one owner can optimize alone.
//!
//! Muon ties a matrix together, so a shard ends where a matrix and a chunk end together.
//! [`Model::in_shard_order`] makes that so for the matrices of usual models. Where sizes are odd, a shard has
//! several matrices.

use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};

use super::direction::Averages;
use super::newton_schulz;
use crate::{Feedback, LocalSteps, Model, Muon, Optimizer, OwnersAdam, ParameterGroup, Schedule, Tensor};

/// A shard of several matrices is long from this many chunks on.
const LONG_SHARD_CHUNKS: u64 = 8;
/// Stacks of small matrices, and tensors that can be cut anywhere, are cut into shards of about this share of the model.
const SHARDS_IN_A_MODEL: u64 = 400;
/// Chunks are whole blocks of the codes, unless that makes shards long.
const CHUNK_LEN_UNIT: usize = 256;
/// Adam's first steps on noisy gradients are four times its later ones. So after a shard has lost its state, they rise
/// to their full size over so many. See journal/lost-shards.md.
const WARMUP_STEPS: u64 = 10;
/// Measured by `examples/shard_costs.rs`.
const NANOSECONDS_PER_VALUE: u64 = 8;
/// Measured there too.
const FLOPS_PER_NANOSECOND: u64 = 120;

/// One shard of a model that [steps at its owners](Model::steps_at_owners).
#[derive(Clone, Debug, PartialEq)]
pub struct Shard {
    chunks: Range<u32>,
    /// In order, from its first value on. Averaged buffers come after the last.
    pub(super) pieces: Vec<Piece>,
    warmup_steps: u64,
}

/// What a shard has of one trained tensor, or of one matrix in a stack.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Piece {
    /// Its place among the shard's values.
    pub span: Range<usize>,
    /// See [`ParameterGroup::step_unit`].
    pub unit: f64,
    pub rule: Rule,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Rule {
    Adam(OwnersAdam),
    Muon(Muon, Rows),
    Outer(LocalSteps),
}

/// The rows of a matrix that a piece has values in.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Rows {
    pub count: usize,
    pub width: usize,
    /// How many values of the first are in the shard before.
    pub skip: usize,
}

impl Shard {
    /// The indices of its chunks in a gradient or an update.
    #[inline]
    pub fn chunks(&self) -> Range<u32> {
        self.chunks.clone()
    }

    /// About how many nanoseconds [its step](Model::step_shard) takes on one fast core in `f32`. It is at least 1.
    pub fn cost(&self) -> u64 {
        let flops = |piece: &Piece| match piece.rule {
            Rule::Adam(_) | Rule::Outer(_) => 0,
            Rule::Muon(muon, rows) => newton_schulz::flops(rows.count, rows.width, muon.iterations),
        };
        let flops = self.pieces.iter().map(flops).fold(0, u64::saturating_add);
        1 + self.trained_len() as u64 * NANOSECONDS_PER_VALUE + flops / FLOPS_PER_NANOSECOND
    }

    /// The size of its [state](crate::ShardState).
    pub fn state_bytes(&self) -> u64 {
        let averages: usize = self.pieces.iter().flat_map(Averages::lens_for).sum();
        ((self.trained_len() + averages) * size_of::<f32>()) as u64
    }

    /// As in a run that began before version 3003, where Adam takes full steps right after its state is lost.
    pub fn without_warmup(self) -> Self {
        Self { warmup_steps: 1, ..self }
    }

    /// The share of a full step that a piece takes in the run's step `number`, which is the last of its state's `steps`.
    /// It is 1 for a state that is as old as the run, whose schedule has the warm-up.
    pub(super) fn warmup(&self, piece: &Piece, steps: u64, number: u64) -> f64 {
        match piece.rule {
            Rule::Adam(_) => (steps as f64 / number.min(self.warmup_steps) as f64).min(1.0),
            Rule::Muon(..) | Rule::Outer(_) => 1.0,
        }
    }

    /// The pieces that have values in chunk `index`, and their places in it.
    pub(super) fn pieces_in(
        &self,
        index: u32,
        chunk_len: usize,
    ) -> impl Iterator<Item = (&Piece, Range<usize>)> + Clone {
        let first = (index - self.chunks.start) as usize * chunk_len;
        let pieces = self.pieces.iter().filter(move |it| it.span.start < first + chunk_len && first < it.span.end);
        pieces.map(move |piece| (piece, piece.span.start.saturating_sub(first)..chunk_len.min(piece.span.end - first)))
    }

    fn trained_len(&self) -> usize {
        self.pieces.last().map_or(0, |piece| piece.span.end)
    }
}

impl Piece {
    pub fn feedback(&self) -> Feedback {
        match self.rule {
            Rule::Adam(adam) => adam.feedback,
            Rule::Muon(muon, _) => muon.feedback,
            Rule::Outer(local) => local.feedback,
        }
    }
}

impl Model {
    /// As [`new`](Self::new), but with the order of trained tensors and the length of chunks that give small shards.
    pub fn in_shard_order(mut tensors: Vec<Tensor>, groups: Vec<ParameterGroup>, schedule: Schedule) -> Self {
        let usual = Self::new(tensors.clone(), groups.clone(), schedule);
        let is_matrix = |tensor: &Tensor| groups.get(tensor.group).is_some_and(|it| it.optimizer.muon().is_some());
        let sizes: Vec<u64> = tensors.iter().filter(|tensor| is_matrix(tensor)).map(Tensor::parameters).collect();
        let is_odd = |size: u64, chunk_len: usize| !size.is_multiple_of(chunk_len as u64);
        // A few small matrices of odd sizes are no reason for shorter chunks.
        let odd_percent = |chunk_len| {
            let odd: f64 = sizes.iter().filter(|&&size| is_odd(size, chunk_len)).map(|&size| size as f64).sum();
            (100.0 * odd / usual.parameters() as f64) as u8
        };
        let lens = usual.chunk_len() / 4..=usual.chunk_len();
        let even = lens.clone().step_by(CHUNK_LEN_UNIT).min_by_key(|&len| (odd_percent(len), Reverse(len)));
        let chunk_len = len_for_short_shards(&sizes, even.unwrap_or(usual.chunk_len()), lens);
        // Vectors come last, so that an embedding's rows begin where the codes' blocks do.
        tensors[..usual.trained().len()].sort_by_key(|tensor| match is_matrix(tensor) {
            true => u8::from(is_odd(tensor.parameters(), chunk_len)),
            false => 2 + u8::from(tensor.shape.len() < 2),
        });
        Self::new(tensors, groups, schedule).with_chunk_len(chunk_len)
    }

    /// Its shards, in order. Each chunk of a gradient is in one, and so is each matrix of Muon's.
    pub fn shards(&self) -> Vec<Shard> {
        self.shards_between(&self.shard_cuts(false))
    }

    /// The shards of a run that began before version 3002. A long one ends at the chunk's end that is nearest to a
    /// matrix's, and the rows that this cuts off are stepped as a matrix of their own.
    pub fn shards_cutting_matrices(&self) -> Vec<Shard> {
        self.shards_between(&self.shard_cuts(true))
    }

    fn shards_between(&self, cuts: &[u64]) -> Vec<Shard> {
        let chunk_len = self.chunk_len() as u64;
        let empty = |chunks| Shard { chunks, pieces: Vec::new(), warmup_steps: WARMUP_STEPS };
        let mut shards = Vec::from_iter(cuts.windows(2).map(|cut| empty(cut[0] as u32..cut[1] as u32)));
        for (tensor, values) in self.trained_spans().flat_map(|(tensor, values)| self.unstacked(tensor, values)) {
            let first = cuts.partition_point(|cut| cut * chunk_len <= values.start) - 1;
            for at in (first..shards.len()).take_while(|&at| cuts[at] * chunk_len < values.end) {
                let base = cuts[at] * chunk_len;
                let (start, end) = (values.start.max(base), values.end.min(cuts[at + 1] * chunk_len));
                let group = self.groups()[tensor.group];
                let rule = match group.optimizer {
                    Optimizer::OwnersAdam(adam) => Rule::Adam(adam),
                    Optimizer::Muon(muon) | Optimizer::StackedMuon(muon, _) => {
                        let [_, width] = group.optimizer.matrix_in(tensor);
                        let skip = (start - values.start) % width;
                        let count = (skip + end - start).div_ceil(width) as usize;
                        Rule::Muon(muon, Rows { count, width: width as usize, skip: skip as usize })
                    }
                    Optimizer::Local(local, _) => Rule::Outer(local),
                    _ => continue,
                };
                let span = (start - base) as usize..(end - base) as usize;
                shards[at].pieces.push(Piece { span, unit: group.step_unit(tensor), rule });
            }
        }
        shards
    }

    /// The chunk at which each shard begins, and then the number of chunks.
    fn shard_cuts(&self, may_cut_matrices: bool) -> Vec<u64> {
        let (chunk_len, chunks) = (self.chunk_len() as u64, u64::from(self.gradient_chunks()));
        let (mut cuts, usual_chunks) = (vec![0], chunks.div_ceil(SHARDS_IN_A_MODEL));
        for (tensor, values) in self.trained_spans() {
            if self.groups()[tensor.group].optimizer.muon().is_some() {
                let ends = self.unstacked(tensor, values.clone()).map(|(_, matrix)| matrix.end);
                for end in ends.filter(|&end| end < values.end && end.is_multiple_of(chunk_len)) {
                    if end / chunk_len >= cuts[cuts.len() - 1] + usual_chunks {
                        cuts.push(end / chunk_len);
                    }
                }
                let nearest = (values.end + chunk_len / 2) / chunk_len;
                let is_long = nearest >= cuts[cuts.len() - 1] + LONG_SHARD_CHUNKS;
                if values.end.is_multiple_of(chunk_len) || may_cut_matrices && is_long {
                    cuts.push(nearest);
                }
            } else {
                let inside = values.start.div_ceil(chunk_len)..=values.end / chunk_len;
                cuts.extend(inside.step_by(usual_chunks as usize));
            }
        }
        cuts.extend(self.trained_values().div_ceil(chunk_len)..=chunks);
        cuts.dedup();
        cuts
    }

    /// The place of each matrix in a stack that is at `values`. Any other tensor is in one piece.
    fn unstacked<'a>(&self, tensor: &'a Tensor, values: Range<u64>) -> impl Iterator<Item = (&'a Tensor, Range<u64>)> {
        let [rows, width] = self.groups()[tensor.group].optimizer.matrix_in(tensor);
        values.step_by((rows * width) as usize).map(move |start| (tensor, start..start + rows * width))
    }

    /// Each trained tensor that has values, with their place in a gradient.
    pub(super) fn trained_spans(&self) -> impl Iterator<Item = (&Tensor, Range<u64>)> {
        self.trained().iter().filter(|tensor| tensor.parameters() > 0).scan(0, |end, tensor| {
            *end += tensor.parameters();
            Some((tensor, *end - tensor.parameters()..*end))
        })
    }
}

/// The `preferred` length of chunks, unless matrices of these `sizes` then make a long shard, and one of `lens` a shorter.
fn len_for_short_shards(sizes: &[u64], preferred: usize, lens: RangeInclusive<usize>) -> usize {
    let short = sizes.iter().map(|size| size.saturating_mul(2)).fold(LONG_SHARD_CHUNKS * preferred as u64, u64::max);
    let (mut best, mut shortest) = (preferred, u64::MAX);
    for len in [preferred].into_iter().chain(lens.rev()) {
        let longest = longest_odd_shard(sizes, len as u64);
        if longest <= short {
            return len;
        }
        if longest < shortest {
            (best, shortest) = (len, longest);
        }
    }
    best
}

/// The most values in one shard, of the matrices that are not whole chunks.
fn longest_odd_shard(sizes: &[u64], chunk_len: u64) -> u64 {
    let (mut longest, mut shard) = (0, 0u64);
    for &size in sizes.iter().filter(|size| !size.is_multiple_of(chunk_len)) {
        shard = if shard.is_multiple_of(chunk_len) { size } else { shard.saturating_add(size) };
        longest = longest.max(shard);
    }
    longest
}
