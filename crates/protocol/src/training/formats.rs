//! Chooses the format of this peer's contribution, where the run's codec leaves a choice.
//!
//! It follows the epoch's [`Schedule`], and falls to a coarser format if it is late anyway.

use std::time::Duration;

use swarmstep_tensor::Format;

use crate::types::charter::Charter;
use crate::types::contribution::Contribution;
use crate::types::ids::{BytesPerSecond, Samples};
use crate::types::progress::Outlook;
use crate::types::schedule::{Ladder, Means, Schedule};
use crate::types::seal::Update;
use crate::types::time::ms;

/// How late a contribution may be that the forecast does not count on.
const UNPLANNED_SLACK: Duration = ms(300);

/// This peer's part in an epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Part {
    /// The format that the forecast should count on. `None` if the codec leaves no choice.
    pub format: Option<Format>,
    /// Whether even that would not arrive within the window.
    pub sits_out: bool,
    /// How many samples the epoch has use for, if that is known.
    pub samples: Option<Samples>,
    /// The format for what it has computed so far, if that must be set aside.
    pub format_aside: Option<Format>,
}

impl Part {
    /// A peer that has not measured its `means` sends the coarsest format.
    pub fn of(ladder: &Ladder, schedule: Schedule, means: Option<Means>) -> Self {
        let coarsest = Self { format: Some(ladder.coarsest().0), ..Self::default() };
        let Some(means) = means else { return coarsest };
        match schedule.format(ladder, &means) {
            Some(format) => {
                Self { format: Some(format), samples: Some(schedule.samples(ladder, &means, format)), ..coarsest }
            }
            // One batch keeps its pace known, and its user's loop turning.
            None => Self { sits_out: true, samples: Some(Samples(1)), ..coarsest },
        }
    }

    /// The same where no leader has planned the epoch: a run's first, and all of a run before version 3003.
    pub fn unplanned(ladder: &Ladder, window: Duration, share: Option<Samples>, means: Option<Means>) -> Self {
        let fits = |bytes| means.is_some_and(|means| means.upload(bytes) <= window && means.affords(ladder, bytes));
        let (format, _) = ladder.choose(share.map(|share| share.0 as f64), fits).unwrap_or(ladder.coarsest());
        Self { format: Some(format), ..Self::default() }
    }
}

/// The size of the median contribution to an update.
pub(crate) fn median_share(update: &Update) -> Option<Samples> {
    let mut sizes = Vec::from_iter(update.contributions().map(Contribution::samples));
    sizes.sort_unstable();
    sizes.get(sizes.len() / 2).copied()
}

/// How long the median link takes for the codec's typical upload, or zero if no link has been measured.
pub(crate) fn typical_upload(charter: &Charter, median_speed: BytesPerSecond) -> Duration {
    let typical = charter.codec.typical_upload();
    let format = charter.upload_formats().find(|format| format.added_variance() >= typical.added_variance());
    if median_speed.0 == 0 { Duration::ZERO } else { median_speed.time_for(charter.upload_bytes(format)) }
}

/// Whether an upload is still worth beginning. The forecast is a moment old, and counted on this peer if it could just have
/// made it then. While some of a planned `window` is left, the epoch has samples to spare, and would close without it.
pub(crate) fn is_in_reach(upload: Duration, within: Duration, window: Option<Duration>) -> bool {
    let is_needed = window.is_none_or(|left| left.is_zero());
    upload <= within + if is_needed { upload / 8 + ms(1200) } else { upload / 16 + UNPLANNED_SLACK }
}

/// The format of a contribution that is cut now: the planned one, or a coarser one if only that would come in time.
pub(crate) fn for_now(
    charter: &Charter,
    planned: Format,
    (outlook, window): (Outlook, Option<Duration>),
    upload: impl Fn(Format) -> Duration,
) -> Format {
    match outlook {
        Outlook::Due { within, .. } if !is_in_reach(upload(planned), within.get(), window) => {
            let formats = charter.formats_for_many_samples().chain(charter.upload_formats());
            let mut coarser = formats.skip_while(|&format| format != planned);
            coarser.find(|&format| upload(format) <= within.get() + UNPLANNED_SLACK).unwrap_or(planned)
        }
        _ => planned,
    }
}
