//! Symbolic chunks. They hold no values, only what went into them, so that a wrong sum cannot hide.

use std::sync::Arc;

use serde::Serialize;
use swarmstep_protocol::{Charter, Contents, Contribution, Payload, Span, Weight};
use swarmstep_tensor::{Format, Hash, Model, Sender, Stage, shrinking};

use super::amendments::{StepSettings, step_settings};
use super::exposure::{Held, Taint};

/// The magnitude of one sound sample's gradient.
pub const SOUND_PEAK: f32 = 0.01;

/// What a sum of gradients is made of. Every chunk of a whole sum has the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Makeup {
    /// The sum of the contributions' fingerprints: the same in any order, and another if one is there twice.
    pub set: u64,
    /// A fingerprint of the order and nesting of the additions, on which the bits of a real sum depend.
    pub order: u64,
    pub samples: u64,
    /// What those count for in the mean.
    pub weight: Weight,
    /// All that it has been divided by, in units of the mean weight of a sample.
    pub divisor: u64,
}

impl Makeup {
    /// One contribution. Like a real gradient, it does not depend on where its spans are cut.
    pub fn of(contribution: &Contribution) -> Self {
        let print = Hash::of_value("gradient", &(contribution.epoch, joined(&contribution.spans))).prefix();
        Self {
            set: print,
            order: print,
            samples: contribution.samples().0,
            weight: contribution.counted().weight(),
            divisor: 1,
        }
    }

    /// The update that a seal with these groups promises.
    pub fn of_update(groups: &[Vec<Contribution>]) -> Option<Self> {
        let sums = groups.iter().filter_map(|group| group.iter().map(Self::of).reduce(Self::plus));
        sums.reduce(Self::plus).map(|sum| Self { divisor: sum.samples, ..sum })
    }

    fn plus(self, other: Self) -> Self {
        Self {
            set: self.set.wrapping_add(other.set),
            order: mix(self.order, other.order),
            samples: self.samples.saturating_add(other.samples),
            weight: (self.weight.get() + other.weight.get()).try_into().expect("weights are bounded"),
            divisor: self.divisor,
        }
    }
}

/// The same samples in as few spans as can hold them.
pub fn joined(spans: &[Span]) -> Vec<Span> {
    let mut joined: Vec<Span> = Vec::with_capacity(spans.len());
    for span in spans {
        match joined.last_mut() {
            Some(last) if last.samples.end == span.samples.start && last.state == span.state => {
                last.samples.end = span.samples.end;
            }
            _ => joined.push(span.clone()),
        }
    }
    joined
}

/// An order-dependent fingerprint of two others.
fn mix(left: u64, right: u64) -> u64 {
    let product = u128::from(left ^ 0x9e37_79b9_7f4a_7c15) * u128::from(right.rotate_left(29) ^ 0xd6e8_feb8_6659_fd93);
    (product >> 64) as u64 ^ product as u64
}

/// All the updates that led to a state. Every chunk of a whole state has the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Lineage {
    pub steps: u64,
    print: u64,
}

impl Lineage {
    /// That of a state which no updates lead to.
    pub fn made_up(steps: u64) -> Self {
        Self { steps, print: u64::MAX }
    }

    pub fn after(self, update: Makeup) -> Self {
        let print = [update.set, update.order, update.samples, update.divisor].into_iter().fold(self.print, mix);
        Self { steps: self.steps + 1, print }
    }

    /// The same, if its last step had these settings. Those that the run began with leave it as it is.
    pub fn with_settings(self, charter: &Charter, settings: StepSettings) -> Self {
        if settings == step_settings(charter.original(), self.steps) {
            return self;
        }
        let (rate_before, rate, clip_norm) = settings;
        let words = [rate_before, rate, clip_norm.unwrap_or(0.0)].map(f64::to_bits);
        Self { print: words.into_iter().fold(self.print, mix), ..self }
    }
}

/// What a chunk stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Meaning {
    /// Part of a contribution, of a group's sum or of an update.
    Gradient(Makeup),
    State(Lineage),
    /// A shard's optimizer state, after the step whose first chunk has this hash.
    Optimizer(Hash),
    /// A sum of things that do not belong together.
    Garbage(u64),
    /// Bytes that a link or a disk has changed.
    Damaged(u64),
}

/// One chunk.
#[derive(Clone, Debug)]
pub struct Symbol {
    pub index: u32,
    pub meaning: Meaning,
    value_count: usize,
    format: Format,
    peak: f32,
    hash: Hash,
    pub taint: Taint,
    _held: Option<Arc<Held>>,
}

impl Contents for Symbol {
    fn value_count(&self) -> usize {
        self.value_count
    }
    fn format(&self) -> Format {
        self.format
    }
    fn hash(&self) -> Hash {
        self.hash
    }
    fn peak(&self) -> f32 {
        self.peak
    }
}

impl Symbol {
    fn payload(index: u32, meaning: Meaning, value_count: usize, format: Format, peak: f32) -> Payload {
        Payload::new(Self::new(index, meaning, value_count, format, peak))
    }

    fn new(index: u32, meaning: Meaning, value_count: usize, format: Format, peak: f32) -> Self {
        let hash = Hash::of_value("symbol", &(index, meaning, peak));
        Self { index, meaning, value_count, format, peak, hash, taint: Taint::default(), _held: None }
    }

    fn with(self, taint: Taint) -> Payload {
        Payload::new(Self { taint, ..self })
    }

    pub fn of(payload: &Payload) -> &Self {
        payload.contents()
    }
}

/// A whole state.
pub fn state(model: &Model, lineage: Lineage) -> Vec<Payload> {
    let chunk = |index| Symbol::payload(index, Meaning::State(lineage), model.state_chunk_len(index), Format::F32, 1.0);
    (0..model.state_chunks()).map(chunk).collect()
}

/// A whole gradient. `poison` is the peak of one of its chunks, so that only that chunk's owner would see it.
pub fn gradient(charter: &Charter, makeup: Makeup, named: Option<Format>, poison: Option<f32>) -> Vec<Payload> {
    let (model, format) = (&charter.model, charter.upload_format(named));
    let poisoned = (makeup.set % u64::from(model.gradient_chunks())) as u32;
    let chunk = |index| {
        let peak = poison.filter(|_| index == poisoned).unwrap_or(SOUND_PEAK * makeup.weight.get() as f32);
        let chunk = Symbol::new(index, Meaning::Gradient(makeup), model.gradient_chunk_len(index), format, peak);
        chunk.with(Taint::honest(makeup.weight.get() as f32))
    };
    (0..model.gradient_chunks()).map(chunk).collect()
}

/// As [`swarmstep_tensor::shrunk`]. A part's length is its peak, and its format's noise.
pub fn shrunk(parts: &[Payload], senders: &[Sender]) -> Vec<Payload> {
    let length = |part: &Payload| f64::from(part.peak() * (1.0 + part.format().added_variance()).sqrt());
    let factors = shrinking(senders, &Vec::from_iter(parts.iter().take(senders.len()).map(length)));
    let shrink = |(part, factor): (&Payload, f32)| match Symbol::of(part) {
        _ if factor == 1.0 => part.clone(),
        it => {
            Symbol::new(it.index, it.meaning, it.value_count, it.format, it.peak * factor).with(it.taint.times(factor))
        }
    };
    parts.iter().zip(factors.into_iter().chain(std::iter::repeat(1.0))).map(shrink).collect()
}

/// The parts added from left to right; `None` if there are none or their lengths differ, as with real chunks.
pub fn sum(parts: &[Payload], divisor: Option<Weight>, format: Format) -> Option<Payload> {
    let first = Symbol::of(parts.first()?);
    let (mut meaning, mut peak, mut taint) = (first.meaning, first.peak, first.taint);
    for part in parts[1..].iter().map(Symbol::of) {
        if part.value_count != first.value_count {
            return None;
        }
        (peak, taint) = (peak + part.peak, taint.plus(part.taint));
        meaning = match (meaning, part.meaning) {
            (Meaning::Gradient(sum), Meaning::Gradient(next))
                if part.index == first.index && sum.divisor == next.divisor =>
            {
                Meaning::Gradient(sum.plus(next))
            }
            _ => Meaning::Garbage(mix(first.hash.prefix(), part.hash.prefix())),
        };
    }
    if let (Meaning::Gradient(sum), Some(divisor)) = (&mut meaning, divisor.map(Weight::get)) {
        sum.divisor = sum.divisor.saturating_mul((divisor / sum.weight.get() * sum.samples as f64).round() as u64);
        peak /= divisor as f32;
    }
    Some(Symbol::new(first.index, meaning, first.value_count, format, peak).with(taint))
}

/// A shard's chunks of a step, each with its peak, and then its next state. As with real ones, their hashes depend on the
/// state before.
pub fn optimized(mean: &[Payload], peaks: impl Iterator<Item = f32>, state: Option<&Payload>) -> Vec<Payload> {
    let before = state.map(|state| state.hash());
    let step = |(mean, peak): (&Symbol, f32)| Symbol {
        peak,
        hash: Hash::of_value("step", &(mean.hash, peak, before)),
        ..mean.clone()
    };
    let steps: Vec<Symbol> = mean.iter().map(Symbol::of).zip(peaks).map(step).collect();
    let next =
        steps.first().map(|first| Symbol::payload(first.index, Meaning::Optimizer(first.hash), 0, Format::F32, 0.0));
    steps.into_iter().map(Payload::new).chain(next).collect()
}

/// The length of a shard's mean gradient, given its first chunk. It differs by shard and by set.
pub fn length(first: u32, meaning: Meaning) -> f32 {
    (Hash::of_value("length", &(first, meaning)).prefix() % 1000) as f32
}

/// A chunk with the same meaning as `chunk`, for another place. It has no peak, since places differ in their limits.
pub fn sibling(chunk: &Payload, index: u32) -> Payload {
    let chunk = Symbol::of(chunk);
    Symbol::payload(index, chunk.meaning, chunk.value_count, chunk.format, 0.0)
}

/// The chunk with some of its bytes flipped.
pub fn damaged(chunk: &Payload, salt: u64) -> Payload {
    let chunk = Symbol::of(chunk);
    Symbol::payload(
        chunk.index,
        Meaning::Damaged(mix(chunk.hash.prefix(), salt)),
        chunk.value_count,
        chunk.format,
        chunk.peak,
    )
}

/// What a liar sends in the place of `chunk`, as part of a contribution of this makeup.
pub fn lie(chunk: &Payload, makeup: Makeup, peak: f32, liar: usize) -> Payload {
    let Symbol { index, value_count, format, .. } = *Symbol::of(chunk);
    Symbol::new(index, Meaning::Gradient(makeup), value_count, format, peak).with(Taint::lie(peak / SOUND_PEAK, liar))
}

/// A wrong sum that looks like this true one.
pub fn falsified(sum: &Payload) -> Payload {
    let sum = Symbol::of(sum);
    Symbol::payload(sum.index, Meaning::Garbage(sum.hash.prefix()), sum.value_count, sum.format, sum.peak)
}

/// A chunk that fits a stage, and is made of nothing.
pub fn made_up(charter: &Charter, stage: Stage, index: u32) -> Payload {
    Symbol::payload(
        index,
        Meaning::Garbage(0),
        charter.model.gradient_chunk_len(index),
        charter.codec.format(stage),
        0.0,
    )
}

/// The same chunk, whose bytes count as held until its last handle is gone.
pub fn counted(chunk: &Payload, held: Held) -> Payload {
    Payload::new(Symbol { _held: Some(Arc::new(held)), ..Symbol::of(chunk).clone() })
}
