//! Measures the uplink from the acknowledgements of chunks. Nobody tells a peer how fast its link is.

use std::collections::VecDeque;
use std::time::Duration;

use crate::runtime::head_of_line::Delay;
use crate::types::ids::BytesPerSecond;
use crate::types::time::{Time, ms};

/// Acknowledgements come in bursts, so a speed is read over this long.
pub(super) const SPAN: Duration = ms(2000);
/// Where they are held up, it is read over longer, or over so many chunks.
const MAX_MARKS: usize = 64;
/// A link that is held to its speed by a token bucket may, after a rest, carry about this much at once.
const BURST_BYTES: u64 = 512 << 10;
/// An estimate from a burst was wrong if more bytes take this many times as long as it says.
const BURST_ERROR: f64 = 3.0;

#[derive(Default)]
pub(super) struct Speedometer {
    bytes_per_s: f64,
    /// Follows the estimate in steps, so that peer infos and layouts do not change with every chunk.
    advertised: BytesPerSecond,
    /// The bytes delivered by each moment of this busy spell, back to `SPAN` ago.
    marks: VecDeque<(Time, u64)>,
    /// When the link last had less to send than it could have.
    slack_at: Time,
    /// When it last delivered at half its speed or better.
    busy_at: Option<Time>,
    /// Whether the link has ever been seen at its limit.
    was_full: bool,
    /// Whether the estimate last rose on fewer bytes than a burst may have.
    rests_on_burst: bool,
    /// How long acknowledgements have waited behind their senders' own chunks, to come all at once.
    bunching: Delay,
}

impl Speedometer {
    /// Begins a busy spell.
    pub fn restart(&mut self, now: Time) {
        self.marks = VecDeque::from([(now, 0)]);
        self.slack_at = now;
    }

    /// Starts again from a far lower speed: the link has delivered only `bytes` since `from`.
    pub fn collapse(&mut self, from: Time, now: Time, bytes: u64) {
        self.bytes_per_s = self.bytes_per_s.min(bytes as f64 / (now - from).max(ms(1)).as_secs_f64());
        (self.advertised, self.was_full) = (self.estimate(), true);
        self.marks = VecDeque::from([(from, 0), (now, bytes)]);
    }

    /// Forgets the spell so far.
    pub fn interrupt(&mut self) {
        self.marks.clear();
    }

    pub fn had_slack(&mut self, now: Time) {
        self.slack_at = now;
    }

    /// An acknowledgement may have been held up for this long.
    pub fn allow_for(&mut self, now: Time, head_of_line: Duration) {
        self.bunching.note(now, head_of_line);
    }

    /// `spell_bytes` is the most that a busy spell can be relied on to send.
    pub fn delivered(&mut self, now: Time, bytes: u64, spell_bytes: u64) {
        let Some(&(last_at, total)) = self.marks.back() else {
            // A link that is always full has no next spell, so measuring begins again in the middle of this one.
            self.slack_at = now;
            return self.marks.push_back((now, bytes));
        };
        self.marks.push_back((now, total + bytes));
        let span = SPAN + 3 * self.bunching.get(now);
        while now - self.marks[1].0 >= span || self.marks.len() > MAX_MARKS && now - self.marks[1].0 >= SPAN {
            self.marks.pop_front();
        }
        let (from, before) = self.marks[0];
        if before > 0 && now - from < SPAN / 2 {
            return;
        }
        let mut sample = (total + bytes - before) as f64 / (now - from).max(ms(1)).as_secs_f64();
        // To believe a burst would open the window to a whole gradient, behind which every message would then wait.
        if self.was_full && now - from < SPAN / 2 && total + bytes < BURST_BYTES.min(spell_bytes) {
            sample = sample.min(self.bytes_per_s);
        }
        // Too high an estimate opens the window so far that the link never seems full, and nothing else would lower it.
        let is_past_burst = total + bytes - before >= BURST_BYTES;
        if is_past_burst && std::mem::take(&mut self.rests_on_burst) && BURST_ERROR * sample < self.bytes_per_s {
            (self.bytes_per_s, self.was_full) = (sample, true);
        }
        self.was_full |= now - self.slack_at >= SPAN;
        // Any other sample from a spell's start is a lower bound. A later one may be high by chance, and says that the
        // link has slowed only if the link was kept full.
        if sample > self.bytes_per_s * if before == 0 { 1.0 } else { 1.25 } {
            (self.bytes_per_s, self.rests_on_burst) = (sample, !is_past_burst);
        } else if sample > self.bytes_per_s || now - self.slack_at >= SPAN {
            self.bytes_per_s += (sample - self.bytes_per_s) * (now - last_at).as_secs_f64().min(1.0);
        }
        if sample >= self.bytes_per_s / 2.0 {
            self.busy_at = Some(now);
        }
        if !(0.85..1.15).contains(&(f64::from(self.advertised.0) / self.bytes_per_s)) {
            self.advertised = self.estimate();
        }
    }

    pub fn is_busy(&self, now: Time) -> bool {
        self.busy_at.is_some_and(|at| now - at < SPAN / 3)
    }

    /// Zero until something has been delivered.
    pub fn estimate(&self) -> BytesPerSecond {
        BytesPerSecond(self.bytes_per_s as u32)
    }

    pub fn advertised(&self) -> BytesPerSecond {
        self.advertised
    }
}
