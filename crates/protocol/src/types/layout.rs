//! Who owns which chunk of a sum: slices by measured capacity.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::Hash;

use super::ids::{BytesPerSecond, Seat};

/// An owner holds its slice of every input until the epoch is sealed, so memory caps its share where others can help.
const MAX_SHARE: f64 = 1.0 / 6.0;
/// Parts in a fitted codec are small. With this, three or four fast owners leave the slow ones little of a sum to send.
const MAX_SHARE_OF_SMALL_PARTS: f64 = 0.22;
/// In a larger group the same share is more bytes, so there it is at most so many even shares.
const MAX_EVEN_SHARES: f64 = 3.0;
/// With more owners than this it is fewer still. So many members at once overflow the best downlinks (journal/late-owners.md).
const MANY_OWNERS: f64 = 32.0;

/// A second of an owner's uplink counts as so many of its downlink. Its own upload needs it too, and the last chunks of its
/// sum leave while everybody waits.
const SENDING_OVER_TAKING: f64 = 3.0;

/// How many bytes of parts a second a peer can take and sum, on a scale that fits in a few bits. The default is unmeasured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Capacity(pub(super) u8);

impl Capacity {
    pub(super) const BITS: u32 = 5;
    /// The bytes a second of the lowest step, and how many steps double that.
    const SCALE: (f64, f64) = (1e6, 3.0);

    /// The step for this speed, unless this one is within a step of it.
    pub(crate) fn following(self, bytes_per_s: f64) -> Self {
        let step =
            (1.0 + (bytes_per_s / Self::SCALE.0).log2() * Self::SCALE.1).clamp(1.0, f64::from((1 << Self::BITS) - 1));
        if bytes_per_s == 0.0 || (step - f64::from(self.0)).abs() < 1.0 { self } else { Self(step.round() as u8) }
    }

    pub(crate) fn bytes_per_s(self) -> Option<f64> {
        self.0.checked_sub(1).map(|step| Self::SCALE.0 * (f64::from(step) / Self::SCALE.1).exp2())
    }

    /// The `uplink` that an owner with this capacity has a use for, where its sums are `shrinkage` times as large as their parts.
    pub(crate) fn limit(self, uplink: BytesPerSecond, shrinkage: f64) -> BytesPerSecond {
        let bytes_per_s = self.bytes_per_s().unwrap_or(uplink.0.into());
        uplink.min(BytesPerSecond((bytes_per_s * shrinkage * SENDING_OVER_TAKING).ceil() as u32))
    }
}

/// The owner of each chunk.
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub struct Layout(Arc<[Seat]>);

impl PartialEq for Layout {
    /// A leader compares its layout with each follower's copy at every tick.
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0 == other.0
    }
}

/// Names a set of chunks, so that an owner's report is read only against the slice that it was made for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceId(u64);

impl SliceId {
    /// The name of these chunks.
    pub fn of(chunks: &[u32]) -> Self {
        Self(Hash::of_value("slice", chunks).prefix())
    }
}

impl FromIterator<Seat> for Layout {
    fn from_iter<I: IntoIterator<Item = Seat>>(owners: I) -> Self {
        Self(owners.into_iter().collect())
    }
}

impl Layout {
    /// Deals `chunks` among `candidates`, of whom there must be one. A chunk stays with its owner in `before` if that
    /// one is still a candidate, so only a dead owner's chunks are ever sent again.
    pub fn deal(chunks: u32, candidates: &[(Seat, BytesPerSecond)], before: Option<&Self>) -> Self {
        Self::deal_up_to(MAX_SHARE, chunks, candidates, before)
    }

    /// The same, where contributions are in a fitted codec.
    pub fn deal_small_parts(chunks: u32, candidates: &[(Seat, BytesPerSecond)], before: Option<&Self>) -> Self {
        let owners = candidates.len() as f64;
        let max_share = MAX_SHARE_OF_SMALL_PARTS.min(MAX_EVEN_SHARES / owners * (MANY_OWNERS / owners).min(1.0));
        Self::deal_up_to(max_share, chunks, candidates, before)
    }

    fn deal_up_to(max_share: f64, chunks: u32, candidates: &[(Seat, BytesPerSecond)], before: Option<&Self>) -> Self {
        let weights = weights(candidates, max_share);
        let place = |seat: Seat| candidates.iter().position(|candidate| candidate.0 == seat);
        let kept: Vec<Option<usize>> = (0..chunks).map(|chunk| place(before?.owner(chunk))).collect();
        let mut loads = vec![0.0; candidates.len()];
        kept.iter().flatten().for_each(|&at| loads[at] += 1.0);
        let lightest = || {
            let burden = |at: usize| (loads[at] + 1.0) / weights[at];
            let at = (0..loads.len()).min_by(|&a, &b| burden(a).total_cmp(&burden(b))).expect("there is a candidate");
            loads[at] += 1.0;
            at
        };
        let mut dealt = std::iter::repeat_with(lightest);
        Self(kept.into_iter().filter_map(|at| at.or_else(|| dealt.next())).map(|at| candidates[at].0).collect())
    }

    /// Whether it gives each of `chunks` to one of the first `seats` seats.
    pub fn fits(&self, chunks: u32, seats: usize) -> bool {
        self.0.len() == chunks as usize && self.0.iter().all(|seat| (seat.0 as usize) < seats)
    }

    /// Who owns a chunk.
    pub fn owner(&self, chunk: u32) -> Seat {
        self.0[chunk as usize]
    }

    /// Everyone who owns any.
    pub fn owners(&self) -> BTreeSet<Seat> {
        let mut owners = BTreeSet::new();
        // To collect them would sort them all first.
        owners.extend(self.0.chunk_by(Seat::eq).map(|run| run[0]));
        owners
    }

    /// One seat's chunks.
    pub fn slice_of(&self, seat: Seat) -> Vec<u32> {
        (0..).zip(self.0.iter()).filter(|(_, owner)| **owner == seat).map(|(chunk, _)| chunk).collect()
    }

    /// Each owner's chunks.
    pub fn slices(&self) -> BTreeMap<Seat, Vec<u32>> {
        let mut slices = BTreeMap::<Seat, Vec<u32>>::new();
        (0..).zip(self.0.iter()).for_each(|(chunk, &seat)| slices.entry(seat).or_default().push(chunk));
        slices
    }
}

/// Each candidate's uplink, capped. One that is far slower than the rest gets nothing: it would only add a tail.
fn weights(candidates: &[(Seat, BytesPerSecond)], max_share: f64) -> Vec<f64> {
    let mut measured: Vec<u32> = candidates.iter().map(|(_, uplink)| uplink.0).filter(|&uplink| uplink > 0).collect();
    measured.sort_unstable();
    let median = measured.get(measured.len() / 2).map_or(1.0, |&median| f64::from(median));
    let weight = |(_, uplink): &(Seat, BytesPerSecond)| match f64::from(uplink.0) {
        0.0 => median / 2.0,
        uplink if uplink < median / 10.0 => 0.0,
        uplink => uplink,
    };
    let mut weights: Vec<f64> = candidates.iter().map(weight).collect();
    let total: f64 = weights.iter().sum();
    weights.iter_mut().filter(|weight| **weight < (median / 2.0).min(total / 50.0)).for_each(|weight| *weight = 0.0);
    let share = max_share.max(1.5 / weights.iter().filter(|&&weight| weight > 0.0).count() as f64);
    // Capping the largest lowers the total and so the cap. A few passes come close enough.
    for _ in 0..8 {
        let cap = share * weights.iter().sum::<f64>();
        weights.iter_mut().for_each(|weight| *weight = weight.min(cap));
    }
    weights
}
