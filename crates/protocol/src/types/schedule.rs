//! Plans an epoch whose codec leaves a choice of formats: how long uploads may take, and so who sends what.
//!
//! A longer *window* for uploads lets slow links send finer formats, or take part at all, but may lengthen the epoch.
//! The round's leader tries every window, and takes the one in which the model learns fastest. None of this is trusted
//! for more than timing. journal/one-planner.md has the measurements.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use swarmstep_tensor::{Format, Stage};

use super::charter::Charter;
use super::contribution::Contribution;
use super::ids::{BytesPerSecond, Samples};
use super::time::Millis;
use super::timing::SILENCE;

/// A format's noise costs the optimizer this many times as much as the same variance in the samples.
const NOISE_COST: f64 = 1.5;
/// What an epoch teaches goes as its effective samples to this power, as it does at the critical batch size.
const LEARNING_EXPONENT: f64 = 0.5;
/// With less than this part of both the mean and the median contribution's samples, a peer sends fewer bytes, in
/// proportion. Beside a few servers, every home is far below the mean.
const FEW_SAMPLES: f64 = 0.5;
/// Where there is more compute than an epoch needs, so much of the target is planned for. The rest of the tenth that an
/// epoch may be over is for errors in the members' rates.
const SURPLUS: f64 = 1.08;
/// A peer with a coarse format then computes for no less than this part of the time of one with the finest.
const LEAST_TURN: f64 = 0.6;
/// Uploads and the tail are planned to leave this part of an epoch free. A window that is a moment too long lengthens the
/// epoch, and makes peers cut before the seal, by a forecast that must err on the safe side.
const SLACK: f64 = 0.05;
/// A plan stands until the swarm's compute has grown or shrunk by this factor.
const MOST_CHANGE: f64 = 1.3;
/// Each window that is tried is so many times the last.
const WINDOW_STEP: f64 = 1.03;
/// A larger swarm is planned from an even sample of this many.
const MOST_MEANS: usize = 1024;

/// What one trainer can do, by its own measurements.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Means {
    /// The speed of its uploads.
    pub speed: BytesPerSecond,
    /// What each takes besides.
    pub delay: Millis,
    /// For how much of the window its uplink must pass updates on.
    pub serving: Millis,
    /// Samples a second.
    pub rate: f32,
    /// From a seal until it computes on that seal's state.
    pub lag: Millis,
    /// From the end of its upload to the seal, if it has uploaded lately.
    pub tail: Option<Millis>,
    /// For how long a cut stops its trainer.
    pub encoding: Millis,
    /// Whether it sends only the coarsest format, since it has a monthly cap.
    pub is_capped: bool,
}

impl Means {
    pub(crate) fn is_well_formed(&self) -> bool {
        self.speed.0 > 0 && (0.0..=f32::MAX).contains(&self.rate)
    }

    /// How long a contribution of this size takes to reach its owners.
    pub(crate) fn upload(&self, bytes: u64) -> Duration {
        self.speed.time_for(bytes) + self.delay.get()
    }

    /// Whether it would send a contribution of this size, if it had the time.
    pub(crate) fn affords(&self, ladder: &Ladder, bytes: u64) -> bool {
        !self.is_capped || bytes <= ladder.coarsest().1
    }

    /// The shortest window in which it can send that.
    fn window(&self, bytes: u64) -> Duration {
        self.serving.get() + self.upload(bytes)
    }
}

/// The plan for an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// No upload takes longer, and the epoch takes them for at least so long from the seal before.
    pub window: Millis,
    /// How long the epoch should take, from seal to seal.
    pub epoch: Millis,
    /// About how long a trainer can compute for. Its samples in that time say how many bytes it is worth.
    pub computing: Millis,
    /// How much of that follows the uploads.
    pub tail: Millis,
    /// For how long a peer with the finest format computes, if the epoch has no use for all the compute there is.
    pub turn: Option<Millis>,
    /// How long the round's leader has lately needed for its own share of the sums and steps, as one of the strong owners.
    pub arithmetic: Millis,
    /// How long the trainers of whom the plan knew would need for the target, if none ever stopped.
    pub least_epoch: Millis,
}

/// How long a sum may wait for uploads that are under way.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Patience {
    /// For so long, waiting costs nothing.
    pub free: Duration,
    pub schedule: Schedule,
}

/// A contribution that a sum could have.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    /// When its upload should end, from now.
    pub within: Duration,
    pub samples: Samples,
    /// What those are worth in its format.
    pub effective_samples: f64,
}

impl Arrival {
    pub fn of(contribution: &Contribution, within: Duration) -> Self {
        let samples = contribution.samples();
        Self { within, samples, effective_samples: samples.0 as f64 * contribution.format.map_or(1.0, worth) }
    }
}

impl Patience {
    /// How long to wait for these, so that the model learns fastest and the sum has what is `wanted`. The plan's measure
    /// decides, so one slow upload holds nobody up for a few samples, and a server's is waited for.
    pub fn cutoff(self, mut arrivals: Vec<Arrival>, wanted: Samples) -> Duration {
        arrivals.sort_unstable_by_key(|arrival| arrival.within);
        let (mut samples, mut effective) = (Samples(0), 0.0);
        let (epoch, mut best) = (self.schedule.epoch.get(), (0.0, Duration::MAX));
        // Where the swarm needs all its compute, a wait is no loss: the trainers fill the next epoch meanwhile.
        let lost = (1.0 - self.schedule.least_epoch.get().div_duration_f64(epoch)).max(0.0);
        for arrival in arrivals {
            (samples, effective) = (samples + arrival.samples, effective + arrival.effective_samples);
            let epoch_s = epoch.as_secs_f64() + lost * arrival.within.saturating_sub(self.free).as_secs_f64();
            let learning = effective.powf(LEARNING_EXPONENT) / epoch_s;
            if samples >= wanted && learning >= best.0 {
                best = (learning, arrival.within);
            }
        }
        best.1
    }
}

/// The formats that a run's contributions may take, and what decides between them beside time.
pub(crate) struct Ladder {
    /// Each with its size, the finest first.
    rungs: Vec<(Format, u64)>,
    /// The size for a usual contribution that has the time.
    usual_bytes: f64,
    mean_samples: f64,
    median_samples: f64,
}

impl Ladder {
    /// `None` if the codec leaves no choice. `median` is the size of the median contribution to the last update.
    pub fn new(charter: &Charter, seats: usize, median: Option<Samples>) -> Option<Self> {
        charter.upload_formats().next()?;
        let formats = charter.formats_for_many_samples().chain(charter.upload_formats());
        let mean_samples = charter.target.0 as f64 / seats as f64;
        Some(Self {
            rungs: formats.map(|format| (format, charter.upload_bytes(Some(format)))).collect(),
            usual_bytes: charter.bytes(Stage::Contribution) as f64,
            mean_samples,
            median_samples: median.map_or(mean_samples, |median| median.0 as f64),
        })
    }

    pub fn coarsest(&self) -> (Format, u64) {
        self.rungs[self.rungs.len() - 1]
    }

    /// The finest format that is worth its bytes for so many `samples`, or the mean's, and whose size `fits`.
    pub fn choose(&self, samples: Option<f64>, fits: impl Fn(u64) -> bool) -> Option<(Format, u64)> {
        let samples = samples.unwrap_or(self.mean_samples);
        let few = FEW_SAMPLES * self.mean_samples.min(self.median_samples);
        let most_bytes = self.usual_bytes * (samples / few).min(1.0).max(samples / self.mean_samples);
        let most_bytes = self.coarsest().1.max(most_bytes as u64);
        self.rungs.iter().copied().find(|&(_, bytes)| bytes <= most_bytes && fits(bytes))
    }

    /// The format for a top-up of so many samples. Everybody waits for it, so it has no more bytes than its part of them.
    pub fn for_top_up(&self, planned: Format, samples: Samples) -> Format {
        let most_bytes = self.usual_bytes * samples.0 as f64 / self.mean_samples;
        self.no_finer_than(planned, |bytes| bytes as f64 <= most_bytes)
    }

    /// The planned format, or the finest after it whose size `fits`, or else the coarsest.
    pub fn no_finer_than(&self, planned: Format, fits: impl Fn(u64) -> bool) -> Format {
        let mut rungs = self.rungs.iter().skip_while(|(format, _)| *format != planned);
        rungs.find(|&&(_, bytes)| fits(bytes)).unwrap_or(&self.coarsest()).0
    }

    /// The part of [`Schedule::turn`] that falls to a peer with this format.
    fn part_of_turn(&self, format: Format) -> f64 {
        (worth(format) / worth(self.rungs[0].0)).max(LEAST_TURN)
    }
}

/// How many exact samples one in this format is worth.
fn worth(format: Format) -> f64 {
    1.0 / (1.0 + NOISE_COST * f64::from(format.added_variance()))
}

/// One trainer's part in a window that is being tried.
struct Upload {
    rate: f64,
    worth: f64,
    part_of_turn: f64,
    upload_s: f64,
    window_s: f64,
    lag_s: f64,
    encoding_s: f64,
}

/// All that a schedule follows from.
pub(crate) struct Planner<'a> {
    pub ladder: &'a Ladder,
    pub target: Samples,
    pub staleness: u8,
    /// See [`Schedule::arithmetic`].
    pub arithmetic: Duration,
}

impl Planner<'_> {
    /// `None` if nobody computes.
    pub fn plan(&self, means: &[Means]) -> Option<Schedule> {
        let sample = Vec::from_iter(means.iter().step_by(means.len() / MOST_MEANS + 1).filter(|it| it.rate > 0.0));
        let all_rate: f64 = means.iter().map(|it| f64::from(it.rate)).sum();
        let target = self.target.0 as f64 * sample.iter().map(|it| f64::from(it.rate)).sum::<f64>() / all_rate;
        let times = |bytes| sample.iter().map(move |it| it.window(bytes).as_secs_f64().max(0.001));
        let shortest_s = times(self.ladder.coarsest().1).reduce(f64::min)?;
        let longest_s = times(self.ladder.rungs[0].1).reduce(f64::max)?;
        // Quick uploads end well before the last.
        let mut tails = Vec::from_iter(sample.iter().filter_map(|it| it.tail));
        tails.sort_unstable();
        let tail_s = tails.get(tails.len() / 4).map_or(SILENCE, |tail| tail.get()).as_secs_f64();
        let windows = std::iter::successors(Some(shortest_s), |&it| (it < longest_s).then_some(it * WINDOW_STEP));
        let tried = windows.filter_map(|window_s| self.with_window(&sample, target, [window_s, tail_s], all_rate));
        // Of equals, the shortest.
        tried.reduce(|best, next| if next.0 > best.0 { next } else { best }).map(|(_, schedule)| schedule)
    }

    /// Whether so many trainers have come or gone since a `schedule` was made that it should be made again.
    pub fn has_outgrown(&self, schedule: Schedule, means: &[Means]) -> bool {
        let all_rate: f64 = means.iter().map(|it| f64::from(it.rate)).sum();
        let change = all_rate * schedule.least_epoch.get().as_secs_f64() / self.target.0 as f64;
        !(1.0 / MOST_CHANGE..MOST_CHANGE).contains(&change)
    }

    /// How fast the model would learn with this window, and the schedule.
    fn with_window(
        &self,
        means: &[&Means],
        target: f64,
        [window_s, tail_s]: [f64; 2],
        all_rate: f64,
    ) -> Option<(f64, Schedule)> {
        let about_s = (f64::from(self.staleness) * (window_s + tail_s)).max(self.target.0 as f64 / all_rate);
        let upload = |means: &&Means| {
            let (rate, time_s) = (f64::from(means.rate), |bytes| means.window(bytes).as_secs_f64());
            let fits = |bytes| time_s(bytes) <= window_s && means.affords(self.ladder, bytes);
            let (format, bytes) = self.ladder.choose(Some(rate * about_s), fits)?;
            let [upload_s, lag_s, encoding_s] =
                [means.upload(bytes), means.lag.get(), means.encoding.get()].map(|time| time.as_secs_f64());
            let (worth, part_of_turn) = (worth(format), self.ladder.part_of_turn(format));
            Some(Upload { rate, worth, part_of_turn, upload_s, window_s: time_s(bytes), lag_s, encoding_s })
        };
        let uploads = Vec::from_iter(means.iter().filter_map(upload));
        let window_s = uploads.iter().map(|it| it.window_s).reduce(f64::max)?;
        // A trainer idles from its cut until it has a state that is new enough for the next epoch.
        let computing_s = |it: &Upload, epoch_s: f64, turn_s: f64| {
            let fresh_s = f64::from(self.staleness + 1) * epoch_s - it.lag_s - it.upload_s - tail_s;
            (fresh_s.min(epoch_s) - it.encoding_s).min(turn_s * it.part_of_turn).max(0.0)
        };
        let samples =
            |epoch_s, turn_s| uploads.iter().map(|it| it.rate * computing_s(it, epoch_s, turn_s)).sum::<f64>();
        let epoch_s = least_from(window_s + tail_s, |epoch_s| samples(epoch_s, f64::MAX) >= target)?;
        let turn_s = (samples(epoch_s, f64::MAX) > SURPLUS * target)
            .then(|| least_from(0.001, |turn_s| samples(epoch_s, turn_s) >= SURPLUS * target))
            .flatten();
        let effective = |it: &Upload| it.rate * it.worth * computing_s(it, epoch_s, turn_s.unwrap_or(f64::MAX));
        let counted = target / samples(epoch_s, turn_s.unwrap_or(f64::MAX));
        let learning = (counted * uploads.iter().map(effective).sum::<f64>()).powf(LEARNING_EXPONENT)
            / epoch_s.max((window_s + tail_s) / (1.0 - SLACK));
        let millis = |seconds: f64| Duration::try_from_secs_f64(seconds + 0.001).unwrap_or(Duration::MAX).into();
        let [window, epoch, computing, tail] = [window_s, epoch_s, about_s, tail_s].map(millis);
        let least_epoch = millis(self.target.0 as f64 / all_rate);
        let (turn, arithmetic) = (turn_s.map(millis), self.arithmetic.into());
        Some((learning, Schedule { window, epoch, computing, tail, turn, arithmetic, least_epoch }))
    }
}

/// The least time from `seconds` up that `is_enough`, to a thousandth. `None` if a week is not.
fn least_from(seconds: f64, is_enough: impl Fn(f64) -> bool) -> Option<f64> {
    if is_enough(seconds) {
        return Some(seconds);
    }
    let (mut short_s, mut long_s) = (seconds, Some(7.0 * 86_400.0).filter(|&week_s| is_enough(week_s))?);
    while long_s > 1.001 * short_s {
        let middle_s = (short_s * long_s).sqrt();
        *(if is_enough(middle_s) { &mut long_s } else { &mut short_s }) = middle_s;
    }
    Some(long_s)
}

impl Schedule {
    /// The format that a peer should send, or `None` if its link carries none in time.
    pub(crate) fn format(&self, ladder: &Ladder, means: &Means) -> Option<Format> {
        let samples = f64::from(means.rate) * self.computing.get().as_secs_f64();
        let chosen = ladder.choose(Some(samples), |bytes| self.fits(means, bytes) && means.affords(ladder, bytes));
        // An epoch that waits for samples takes uploads for longer than its window.
        let has_time = |&(_, bytes): &(Format, u64)| means.window(bytes) + self.tail.get() <= self.epoch.get();
        chosen.or(Some(ladder.coarsest()).filter(has_time)).map(|(format, _)| format)
    }

    /// Whether a peer can send so much within the window.
    pub(crate) fn fits(&self, means: &Means, bytes: u64) -> bool {
        // Its link was measured again since it said what it could do.
        means.window(bytes) <= self.window.get().mul_f64(WINDOW_STEP)
    }

    /// How many samples the epoch has use for from a peer with this format. After a long epoch it could have far more.
    pub(crate) fn samples(&self, ladder: &Ladder, means: &Means, format: Format) -> Samples {
        let turn_s = self.turn.map_or(f64::MAX, |turn| turn.get().as_secs_f64() * ladder.part_of_turn(format));
        let seconds = turn_s.min(SURPLUS * self.epoch.get().as_secs_f64());
        Samples((f64::from(means.rate) * seconds).ceil().max(1.0) as u64)
    }
}
