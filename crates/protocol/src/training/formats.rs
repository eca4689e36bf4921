//! Chooses the format of a contribution, where the run's codec leaves a choice.
//!
//! A coarser format arrives sooner, but adds noise and so counts for less. The epoch waits for the typical link, which
//! keeps the update's noise about the same in any swarm. Slower links send what they can in that time.
//! journal/small-codes.md has the measurements behind these numbers.

use std::time::Duration;

use swarmstep_tensor::{Format, Stage};

use crate::types::charter::Charter;
use crate::types::contribution::Contribution;
use crate::types::ids::{BytesPerSecond, Samples};
use crate::types::progress::Outlook;
use crate::types::seal::Update;
use crate::types::time::ms;

/// A link is typical from this share of the roster's median speed up.
const TYPICAL_SPEED: f64 = 0.7;
/// The share of the time from a seal to the next close that a slower link plans to upload for.
const UPLOAD_SHARE: f64 = 0.9;
/// An upload that takes no longer is not worth making smaller.
const SHORT_UPLOAD: Duration = ms(2000);
/// The epoch does not wait for a peer with less than this part of the mean share of the samples. With less than this part
/// of the median too, it sends fewer bytes, in proportion. Beside a few servers, every home is far below the mean.
const FEW_SAMPLES: f64 = 0.5;
/// From this many times the mean share, a second bit buys more than the first does at the mean.
const MANY_SAMPLES: f64 = 4.0;
/// How late a contribution may be that the forecast does not count on.
const UNPLANNED_SLACK: Duration = ms(300);

/// What a peer knows when it plans its next contribution.
pub(crate) struct Situation<F> {
    /// How long its uplink takes for so many bytes.
    pub time_for: F,
    /// Zero if it has not been measured yet. `None` if this peer has nobody to send to.
    pub speed: Option<BytesPerSecond>,
    pub median_speed: BytesPerSecond,
    /// See [`OpenTimes::usual`](super::open_times::OpenTimes::usual).
    pub open_for: Duration,
    /// Its share of the target, if it has been told one.
    pub share: Option<Samples>,
    /// The size of the median contribution to the last update.
    pub median_share: Option<Samples>,
    pub seats: usize,
}

/// The format that the forecast should count on. `None` if the codec leaves no choice.
pub(crate) fn planned(charter: &Charter, situation: &Situation<impl Fn(u64) -> Duration>) -> Option<Format> {
    let mut formats = charter.upload_formats();
    let coarsest = formats.clone().last()?;
    let Some(speed) = situation.speed else { return formats.next() };
    let is_typical = f64::from(speed.0) >= TYPICAL_SPEED * f64::from(situation.median_speed.0);
    let time = situation.open_for.mul_f64(UPLOAD_SHARE).max(SHORT_UPLOAD);
    let mean = charter.target.0 as f64 / situation.seats as f64;
    let [share, median] = [situation.share, situation.median_share].map(|it| it.map_or(mean, |it| it.0 as f64));
    let most_bytes = share / (FEW_SAMPLES * mean.min(median)) * charter.bytes(Stage::Contribution) as f64;
    let is_awaited = is_typical && situation.median_speed.0 > 0 && share >= FEW_SAMPLES * mean;
    let fits = |&format: &Format| {
        let bytes = charter.upload_bytes(Some(format));
        let is_owed = is_awaited && format.added_variance() >= charter.codec.typical_upload().added_variance();
        speed.0 > 0 && bytes as f64 <= most_bytes && (is_owed || (situation.time_for)(bytes) <= time)
    };
    let finer = charter.format_for_many_samples().filter(|_| share >= MANY_SAMPLES * mean);
    Some(finer.into_iter().chain(formats).find(fits).unwrap_or(coarsest))
}

/// See [`Situation::median_share`].
pub(crate) fn median_share(update: &Update) -> Option<Samples> {
    let mut sizes = Vec::from_iter(update.contributions().map(Contribution::samples));
    sizes.sort_unstable();
    sizes.get(sizes.len() / 2).copied()
}

/// How long the upload takes that an epoch waits for, or zero if no link has been measured.
pub(crate) fn typical_upload(charter: &Charter, median_speed: BytesPerSecond) -> Duration {
    let typical = charter.codec.typical_upload();
    let format = charter.upload_formats().find(|format| format.added_variance() >= typical.added_variance());
    if median_speed.0 == 0 { Duration::ZERO } else { median_speed.time_for(charter.upload_bytes(format)) }
}

/// Whether an upload that the forecast counted on is still worth beginning. The forecast is a moment old, and counted on
/// this peer if it could just have made it then.
pub(crate) fn is_in_reach(upload: Duration, within: Duration) -> bool {
    upload <= within + upload / 8 + ms(1200)
}

/// The format of a contribution that is cut now: the planned one, or a coarser one if only that would come in time.
pub(crate) fn for_now(
    charter: &Charter,
    planned: Format,
    outlook: Outlook,
    upload: impl Fn(Format) -> Duration,
) -> Format {
    match outlook {
        Outlook::Due { within, .. } if !is_in_reach(upload(planned), within.get()) => {
            let mut coarser = charter.upload_formats().skip_while(|&format| format != planned);
            coarser.find(|&format| upload(format) <= within.get() + UNPLANNED_SLACK).unwrap_or(planned)
        }
        _ => planned,
    }
}
