//! A contribution: one peer's summed gradient for one epoch, described by the samples in it.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize, Serializer};
use swarmstep_tensor::{Format, Hash};

use super::charter::Charter;
use super::charter::uploads::Encoding;
use super::ids::{Epoch, PeerKey, Samples};
use super::weight::{Amount, Weight};

/// The most contributions from one peer in one epoch: its first, and top-ups.
pub const MAX_CONTRIBUTIONS: usize = 6;
/// The most spans in one contribution. Each batch that a trainer leaves out costs one. All of a peer's contributions
/// travel in one check-in, so they must fit a message together.
pub const MAX_SPANS: usize = 45_000;
/// The most gaps that trainers may leave in a target's worth of samples. One peer's contributions hold so many, and
/// so does a seal that fits a message.
pub const MAX_GAPS: u64 = 1 << 18;
/// A sum that has the target takes no input that would bring it over so many spans, so that its seal stays small.
const AMPLE_SPANS: usize = 1 << 16;
/// The most samples in one contribution. One that claimed a good part of all ids would shut the others out.
const MAX_SAMPLES: Samples = Samples(1 << 36);

/// Consecutive samples whose gradients were computed on one state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// Their ids.
    pub samples: Range<u64>,
    /// The root of that state.
    pub state: Hash,
}

/// A mean loss, as its trainer reports it. It is for people to watch: nothing checks it or depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss(u32);

impl Loss {
    /// Wraps a mean.
    pub fn new(mean: f32) -> Self {
        Self(mean.to_bits())
    }

    /// The mean, which may be NaN or infinite.
    pub fn get(self) -> f32 {
        f32::from_bits(self.0)
    }

    /// The weighted mean of the finite ones among these losses.
    pub fn mean(losses: impl IntoIterator<Item = (Option<Self>, Weight)>) -> Option<Self> {
        let known = losses.into_iter().filter_map(|(loss, weight)| Some((f64::from(loss?.get()), weight.get())));
        let finite = known.filter(|(loss, _)| loss.is_finite());
        let (sum, weight) = finite.fold((0.0, 0.0), |(sum, weight), (loss, n)| (sum + loss * n, weight + n));
        (weight > 0.0).then(|| Self::new((sum / weight) as f32))
    }
}

/// Why a gradient must not be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unsound {
    /// A value is NaN or infinite.
    NotFinite,
    /// A value is over the charter's limit.
    TooLarge,
}

/// What a trainer says of a batch that it has finished.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Computed {
    /// The ids of the samples in its gradient, in any order. None if the batch is not to count.
    pub ids: Vec<Range<u64>>,
    /// Their mean loss.
    pub loss: Option<Loss>,
    /// What their mean gradient has been multiplied by, if not by their number.
    pub weight: Option<Weight>,
    /// A hash of its gradient, if its ids are the ones on offer and so say nothing of its samples.
    pub fingerprint: Option<u64>,
    /// Why its gradient must not be added to an accumulator, if the trainer has found that.
    pub unsound: Option<Unsound>,
}

impl Computed {
    /// A batch of consecutive ids, with no loss.
    pub fn consecutive(first_sample: u64, samples: u32) -> Self {
        Self { ids: std::iter::once(first_sample..first_sample + u64::from(samples)).collect(), ..Self::default() }
    }

    /// How many samples it has.
    pub fn samples(&self) -> Samples {
        self.ids.iter().map(|ids| Samples(ids.end.saturating_sub(ids.start))).sum()
    }

    /// Its samples and their weight.
    pub fn amount(&self) -> Amount {
        let samples = self.samples();
        Amount { samples, weight: self.weight.filter(|&weight| weight != samples.into()) }
    }
}

/// What a summed gradient is made of. It counts in an epoch whole or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(from = "Stored<Vec<Span>>")]
pub struct Contribution {
    /// Who computed it.
    pub contributor: PeerKey,
    /// The tag that each of its batches got when it was handed to the trainer.
    pub epoch: Epoch,
    /// Its samples, in rising order.
    pub spans: Vec<Span>,
    /// Their mean loss, if the trainer reports one.
    pub loss: Option<Loss>,
    /// The sum of its batches' weights, unless each batch weighs as much as it has samples.
    pub weight: Option<Weight>,
    /// The format that it travels in, if the run's codec leaves a choice. Its gradient and its weight are then both
    /// divided by the format's [discount](Format::discount).
    pub format: Option<Format>,
}

/// A contribution as it is stored and hashed.
#[derive(Serialize, Deserialize)]
struct Stored<Spans> {
    contributor: PeerKey,
    epoch: Epoch,
    spans: Spans,
    summary: Summary,
}

/// A contribution's loss, weight and format. The first two variants are how folder formats 3 and 4 encode an optional loss, so
/// add new ones at the end and change none.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Summary {
    Nothing,
    Loss(Loss),
    Weighted(Option<Loss>, Weight),
    Formatted(Option<Loss>, Option<Weight>, Format),
}

impl Summary {
    pub fn of(contribution: &Contribution) -> Self {
        match (contribution.loss, contribution.weight, contribution.format) {
            (None, None, None) => Self::Nothing,
            (Some(loss), None, None) => Self::Loss(loss),
            (loss, Some(weight), None) => Self::Weighted(loss, weight),
            (loss, weight, Some(format)) => Self::Formatted(loss, weight, format),
        }
    }

    pub fn contribution(self, contributor: PeerKey, epoch: Epoch, spans: Vec<Span>) -> Contribution {
        let (loss, weight, format) = match self {
            Self::Nothing => (None, None, None),
            Self::Loss(loss) => (Some(loss), None, None),
            Self::Weighted(loss, weight) => (loss, Some(weight), None),
            Self::Formatted(loss, weight, format) => (loss, weight, Some(format)),
        };
        Contribution { contributor, epoch, spans, loss, weight, format }
    }
}

impl Serialize for Contribution {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (contributor, epoch, spans) = (self.contributor, self.epoch, &self.spans);
        Stored { contributor, epoch, spans, summary: Summary::of(self) }.serialize(serializer)
    }
}

impl From<Stored<Vec<Span>>> for Contribution {
    fn from(Stored { contributor, epoch, spans, summary }: Stored<Vec<Span>>) -> Self {
        summary.contribution(contributor, epoch, spans)
    }
}

/// Why a set of contributions cannot count toward an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ContributionError {
    /// It is tagged with another epoch.
    #[error("a contribution is tagged with epoch {0}")]
    WrongTag(Epoch),
    /// It has no samples, too many samples or spans, too much weight, or spans out of order.
    #[error("a contribution's samples are malformed")]
    Malformed,
    /// It was computed on a state that the staleness bound rules out.
    #[error("a contribution was computed on state {0:.8}, which is too old or on another branch")]
    WrongState(Hash),
    /// A sample is there twice.
    #[error("sample {0} is counted twice")]
    CountedTwice(u64),
}

impl Contribution {
    /// The name under which its parts are summed.
    pub fn id(&self) -> Hash {
        Self::id_from(self.contributor, self.counted(), self.format, self.digest())
    }

    /// The name under which its parts travel.
    pub(crate) fn digest(&self) -> Hash {
        Hash::of_value("contribution", self)
    }

    /// The id that an owner works out for a part, from its sender and its label. A part from anybody but the contributor,
    /// or with a false count, weight or format, so gets an id that no set names.
    pub(crate) fn id_from(sender: PeerKey, amount: Amount, format: Option<Format>, digest: Hash) -> Hash {
        let digest = format.map_or(digest, |format| Hash::of_value("formatted digest", &(digest, format)));
        amount.bind(Hash::of_value("contribution id", &(sender, amount.samples, digest)))
    }

    /// How many samples it has.
    pub fn samples(&self) -> Samples {
        self.spans.iter().map(|span| Samples(span.samples.end.saturating_sub(span.samples.start))).sum()
    }

    /// Its samples and their weight.
    pub fn amount(&self) -> Amount {
        Amount { samples: self.samples(), weight: self.weight }
    }

    /// Its samples, and its weight in the epoch's mean.
    pub fn counted(&self) -> Amount {
        self.amount().discounted(self.format)
    }

    /// How many exact samples would have as little noise.
    pub(crate) fn effective_samples(&self) -> Samples {
        Samples((self.samples().0 as f64 / f64::from(self.format.map_or(1.0, Format::discount))) as u64)
    }

    /// How its gradient is encoded.
    pub fn encoding(&self, charter: &Charter) -> Encoding {
        let first_sample = self.spans.first().map_or(0, |span| span.samples.start);
        Encoding { rotates_apart: charter.notes_noise(), epoch: self.epoch, first_sample, format: self.format }
    }

    /// What its gradient must be divided by to give a mean. It may be zero.
    pub fn weight(&self) -> Weight {
        self.amount().weight()
    }

    /// This with a batch that was computed on `state`, unless a sample would be in it twice or it would be malformed.
    pub fn with(&self, batch: &Computed, state: Hash) -> Option<Self> {
        let mut spans = self.spans.clone();
        spans.extend(batch.ids.iter().map(|ids| Span { samples: ids.clone(), state }));
        if batch.ids.is_empty() || batch.ids.iter().any(Range::is_empty) {
            return None;
        }
        spans.sort_by_key(|span| span.samples.start);
        spans.dedup_by(|next, last| {
            let joins = last.samples.end == next.samples.start && last.state == next.state;
            if joins {
                last.samples.end = next.samples.end;
            }
            joins
        });
        let loss = Loss::mean([(self.loss, self.weight()), (batch.loss, batch.amount().weight())]);
        Some(Self { spans, loss, weight: (self.amount() + batch.amount()).weight, ..*self })
            .filter(Self::is_well_formed)
    }

    fn is_well_formed(&self) -> bool {
        let ordered = self.spans.windows(2).all(|pair| pair[0].samples.end <= pair[1].samples.start);
        let filled = self.spans.iter().all(|span| !span.samples.is_empty());
        let bounded = self.samples() <= MAX_SAMPLES && self.weight() <= Weight::MAX_IN_CONTRIBUTION;
        (1..=MAX_SPANS).contains(&self.spans.len()) && ordered && filled && bounded
    }

    /// Whether it may count toward `epoch`, whose gradients must be computed on one of `bases`.
    pub fn check(&self, epoch: Epoch, bases: &[Hash]) -> Result<(), ContributionError> {
        if self.epoch != epoch {
            return Err(ContributionError::WrongTag(self.epoch));
        }
        if !self.is_well_formed() {
            return Err(ContributionError::Malformed);
        }
        match self.spans.iter().find(|span| !bases.contains(&span.state)) {
            Some(span) => Err(ContributionError::WrongState(span.state)),
            None => Ok(()),
        }
    }
}

/// Whether a sum that has so many `samples` may take one more input, after which it would have so many `spans`.
pub(crate) fn sum_has_room(samples: Samples, spans: usize, target: Samples) -> bool {
    samples < target || spans <= AMPLE_SPANS
}

/// The samples of a growing set of contributions, which admits none twice.
#[derive(Debug, Default)]
pub struct SampleSet {
    /// Disjoint ranges: the end of each, by its start.
    ranges: BTreeMap<u64, u64>,
    count: Samples,
}

impl SampleSet {
    fn check(&self, contribution: &Contribution) -> Result<(), ContributionError> {
        for Span { samples, .. } in &contribution.spans {
            if let Some((&start, _)) = self.ranges.range(..samples.end).next_back().filter(|r| *r.1 > samples.start) {
                return Err(ContributionError::CountedTwice(start.max(samples.start)));
            }
        }
        Ok(())
    }

    /// Whether a sum of these samples [has room](sum_has_room) for a receipt's contributions.
    pub(crate) fn has_room_for(&self, contributions: &[Contribution], target: Samples) -> bool {
        let more: usize = contributions.iter().map(|contribution| contribution.spans.len()).sum();
        sum_has_room(self.count, self.ranges.len() + more, target)
    }

    /// Adds all of a checked receipt's contributions, or none if any sample is already there.
    pub fn insert_all(&mut self, contributions: &[Contribution]) -> bool {
        contributions.iter().all(|contribution| self.check(contribution).is_ok())
            && contributions.iter().all(|contribution| self.insert(contribution).is_ok())
    }

    /// Adds a checked contribution's samples, or none of them if one is already there.
    pub fn insert(&mut self, contribution: &Contribution) -> Result<(), ContributionError> {
        self.check(contribution)?;
        self.ranges.extend(contribution.spans.iter().map(|span| (span.samples.start, span.samples.end)));
        self.count += contribution.samples();
        Ok(())
    }

    /// How many samples there are.
    pub fn count(&self) -> Samples {
        self.count
    }
}
