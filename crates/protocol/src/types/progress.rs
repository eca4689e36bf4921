//! Progress and the forecast of an epoch's close.
//!
//! Each member publishes its pace under its group's key. The key's leader adds them up into a curve: how many samples
//! could be in the owners' hands by when. The round leader adds up the curves, and finds the earliest time that
//! gives the target. Each member then stops computing just early enough for its own uplink. None of this is trusted for
//! more than timing: the seal counts the samples that are really there (promise 2).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::ids::Samples;
use super::time::{Millis, Time, ms};
use super::timing::HEARTBEAT;

/// How far ahead groups forecast until they are told otherwise.
pub(crate) const FIRST_HORIZON: Duration = ms(30_000);
/// The most steps in a curve.
const MAX_STEPS: usize = 128;
/// The most future batches of one peer that are forecast one by one.
const MAX_BATCHES: u32 = 128;
/// A top-up costs a whole upload, so the forecast aims over the target by so many peers' shares of it. Little is needed:
/// those who cut last are the quickest to upload, and make up for whatever was lost before.
const OVERSHOOT_SHARES: f64 = 1.0;
const MAX_OVERSHOOT: f64 = 0.03;
/// In a planned epoch a top-up is small, and the forecast errs late by half a heartbeat anyway.
const MAX_PLANNED_OVERSHOOT: f64 = 0.01;
/// The overshoot is given up if it takes this much longer.
const OVERSHOOT_PATIENCE: Duration = ms(3000);
/// Top-ups are asked for only if they save a quarter of the time, and this much besides.
const TOP_UP_PENALTY: Duration = ms(2000);

/// How a peer's next contribution is coming along.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pace {
    /// What it has computed and not yet offered.
    pub samples: Samples,
    /// The size of its batches.
    pub batch: u32,
    /// How long one takes.
    pub period: Millis,
    /// When the next will be done.
    pub next_in: Millis,
    /// How long a contribution takes to upload.
    pub upload: Millis,
}

impl Pace {
    /// Samples a second. A batch that is overdue counts as a slow one. One that is on time is under two periods away.
    pub(crate) fn rate(self) -> f64 {
        f64::from(self.batch) / self.period.get().max(self.next_in.get() / 2).max(ms(1)).as_secs_f64()
    }

    /// When each of its samples could be delivered, up to `horizon`, if the pace was published `age` ago.
    pub fn arrivals(self, age: Duration, horizon: Duration) -> impl Iterator<Item = (Duration, Samples)> {
        let period = self.period.get().max(ms(1));
        let stride = (horizon.div_duration_f64(period) as u32 / MAX_BATCHES).saturating_add(1);
        let batches = (0..=MAX_BATCHES).map(move |step| {
            let (first, last) = (step.saturating_sub(1).saturating_mul(stride), step.saturating_mul(stride));
            let done_in = (self.next_in.get() + period * last).saturating_sub(age);
            (done_in, Samples(u64::from(self.batch) * u64::from((last - first).max(1))))
        });
        let computed = std::iter::once((Duration::ZERO, self.samples)).chain(batches);
        computed.map(move |(at, samples)| (at + self.upload.get(), samples)).take_while(move |(at, _)| *at <= horizon)
    }
}

/// Samples against the time from now in which they could be delivered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Curve(Vec<(Millis, Samples)>);

impl Curve {
    /// Merges arrivals into a bounded number of steps. A step is dated by its last arrival, so it never flatters.
    pub fn of(mut arrivals: Vec<(Duration, Samples)>) -> Self {
        arrivals.sort_unstable();
        let total: Samples = arrivals.iter().map(|(_, samples)| *samples).sum();
        let (mut steps, mut step) = (Vec::new(), Samples(0));
        for (index, &(at, samples)) in arrivals.iter().enumerate() {
            step += samples;
            // A long gap ends a step early, lest what is nearly there be dated by what comes much later.
            let gap = arrivals.get(index + 1).is_none_or(|(next, _)| *next > at + at / 4 + ms(250));
            if step > Samples(0) && (gap || step.0 > total.0 / MAX_STEPS as u64) {
                steps.push((at.into(), std::mem::take(&mut step)));
            }
        }
        Self(steps)
    }

    /// Whether it is within bounds. Gaps add at most a hundred steps, since each is a quarter later than the last.
    pub fn is_well_formed(&self) -> bool {
        self.0.len() <= 2 * MAX_STEPS
    }

    /// Its steps `age` later, each dated halfway from the one before. That errs early as often as late.
    pub(crate) fn centred(&self, age: Duration) -> impl Iterator<Item = (Duration, Samples)> {
        let starts = self.steps().take(1).chain(self.steps());
        starts
            .zip(self.steps())
            .map(move |((start, _), (end, samples))| (((start + end) / 2).saturating_sub(age), samples))
    }

    /// The samples that could be delivered in this time.
    pub(crate) fn within(&self, time: Duration) -> Samples {
        self.steps().take_while(|&(at, _)| at <= time).map(|(_, samples)| samples).sum()
    }

    /// Its steps, as they were when it was made.
    pub fn steps(&self) -> impl Iterator<Item = (Duration, Samples)> {
        self.0.iter().map(|&(at, samples)| (at.get(), samples))
    }
}

/// What the swarm expects of an epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outlook {
    /// There is no forecast yet.
    #[default]
    Unknown,
    /// Contributions should be with the owners by then.
    Due {
        /// The time from now.
        within: Millis,
        /// How many samples the first contributions leave lacking, if peers should contribute again.
        top_up: Option<Samples>,
    },
    /// Enough has arrived, and is being summed.
    Closing,
    /// The update exists, and only the seal is missing.
    Drafted,
}

impl Outlook {
    /// The forecast from the arrivals of first contributions, and of the top-ups that could be asked for.
    pub fn forecast(
        target: Samples,
        overshoot: f64,
        mut first: Vec<(Duration, Samples)>,
        extra: Vec<(Duration, Samples)>,
    ) -> Self {
        let goal = target + Samples((target.0 as f64 * overshoot) as u64);
        let plain = due(&mut first, target, goal);
        let topped_up = if extra.is_empty() { None } else { due(&mut [&first[..], &extra].concat(), target, goal) };
        match (plain, topped_up) {
            (plain, Some(sooner)) if plain.is_none_or(|plain| plain > sooner + sooner / 4 + TOP_UP_PENALTY) => {
                let in_time: Samples = first.iter().filter(|(at, _)| *at <= sooner).map(|(_, samples)| *samples).sum();
                Self::Due { within: sooner.into(), top_up: Some(Samples(goal.0.saturating_sub(in_time.0))) }
            }
            (Some(plain), _) => Self::Due { within: plain.into(), top_up: None },
            (None, _) => Self::Unknown,
        }
    }

    /// Puts a request for top-ups off until they are needed, if other uploads take longer than they do. Asked for at once,
    /// they would come from everybody, and far too large, at the next epoch's cost. Their sums need a `head_start`.
    pub(crate) fn just_in_time(self, before: Self, head_start: Duration, mut extra: Vec<(Duration, Samples)>) -> Self {
        let Self::Due { within, top_up: Some(lacking) } = self else { return self };
        let (needs, due_in) = (due(&mut extra, lacking, lacking), within.get().saturating_sub(head_start));
        match needs {
            Some(needs) if needs + HEARTBEAT < due_in && !matches!(before, Self::Due { top_up: Some(_), .. }) => {
                Self::Due { within, top_up: None }
            }
            Some(needs) => Self::Due { within: needs.clamp(due_in, within.get()).into(), top_up: Some(lacking) },
            None => self,
        }
    }

    /// The same outlook, `age` later.
    pub fn aged(self, age: Duration) -> Self {
        match self {
            Self::Due { within, top_up } => Self::Due { within: within.get().saturating_sub(age).into(), top_up },
            other => other,
        }
    }

    /// The time left, if it is known.
    pub fn within(self) -> Option<Duration> {
        match self {
            Self::Unknown => None,
            Self::Due { within, .. } => Some(within.get()),
            Self::Closing | Self::Drafted => Some(Duration::ZERO),
        }
    }

    /// Whether it is worth a message to someone who was told `told`, aged to now.
    pub fn is_news(self, told: Self) -> bool {
        match (self, told) {
            (Self::Due { within: a, top_up }, Self::Due { within: b, top_up: before }) => {
                let lacks_more = top_up.zip(before).is_some_and(|(now, before)| now > before + before);
                top_up.is_some() != before.is_some()
                    || lacks_more
                    || a.get().abs_diff(b.get()) > a.min(b).get() / 10 + ms(150)
            }
            _ => self != told,
        }
    }
}

/// An outlook, and when it was given.
#[derive(Clone, Copy, Default)]
pub(crate) struct Dated(Time, Outlook);

impl Dated {
    pub fn new(now: Time, outlook: Outlook) -> Self {
        Self(now, outlook)
    }

    /// What it has come to by `now`.
    pub fn at(self, now: Time) -> Outlook {
        self.1.aged(now - self.0)
    }
}

/// The part of the target by which a swarm of so many `heads` aims over it.
pub(crate) fn overshoot(heads: usize, is_planned: bool) -> f64 {
    (OVERSHOOT_SHARES / heads as f64).min(if is_planned { MAX_PLANNED_OVERSHOOT } else { MAX_OVERSHOOT })
}

/// When `goal` is reached, or `target` if that is much sooner.
fn due(arrivals: &mut [(Duration, Samples)], target: Samples, goal: Samples) -> Option<Duration> {
    arrivals.sort_unstable();
    let reach = |wanted: Samples| {
        let mut sum = Samples(0);
        let reached = arrivals.iter().find(|(_, samples)| {
            sum += *samples;
            sum >= wanted
        });
        reached.map(|(at, _)| *at)
    };
    let enough = reach(target)?;
    Some(reach(goal).filter(|&ample| ample <= enough + enough / 10 + OVERSHOOT_PATIENCE).unwrap_or(enough))
}
