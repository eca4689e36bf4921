//! The last few epochs as this peer lived through them: how long they took, what they cost it in bytes, and whether
//! its samples were in them.

use std::collections::VecDeque;
use std::time::Duration;

use swarmstep_protocol::{BytesPerSecond, PeerKey, Snapshot, Time};
use swarmstep_tensor::Hash;

use super::report::{EpochTime, Warning};

const MAX_BEATS: usize = 64;
const MONTH: Duration = Duration::from_secs(30 * 86_400);
/// Nothing is forecast from fewer epochs than this.
const MIN_FORECAST_EPOCHS: usize = 3;
/// A trainer is warned when so many epochs in a row have closed without it.
pub(super) const UNCOUNTED_EPOCHS: usize = 10;
/// A longer time between two looks means that the process slept, and did not see when the seal came.
const ASLEEP: Duration = Duration::from_secs(5);

/// An epoch of which the peer saw both the beginning and the end.
struct Beat {
    seal: Hash,
    took: Duration,
    time: EpochTime,
    moved_bytes: u64,
    /// Whether the peer had a seat and a state in it and was not held back, and whether it was counted.
    seated: bool,
    counted: bool,
}

/// The epoch that is under way.
struct Current {
    parent: Hash,
    began: Time,
    time: EpochTime,
    /// As of the last look, and when that was.
    stage: (Stage, Time),
    moved_before: u64,
    /// Whether `began` is truly when its parent was sealed, and not just when the peer heard of it.
    exact: bool,
    seated: bool,
}

type Stage = fn(&mut EpochTime) -> &mut f64;

fn stage_of(peer: &Snapshot) -> Stage {
    match peer.round.and_then(|round| round.due_in) {
        Some(Duration::ZERO) => |time| &mut time.closing_s,
        _ if peer.held.as_ref().is_none_or(|held| held.closed < peer.tip.closed) => |time| &mut time.updating_s,
        Some(_) => |time| &mut time.gathering_s,
        None => |time| &mut time.waiting_s,
    }
}

#[derive(Default)]
pub(super) struct Rhythm {
    beats: VecDeque<Beat>,
    current: Option<Current>,
    /// When the peer was last seen in a round.
    in_round_at: Option<Time>,
}

impl Rhythm {
    pub(super) fn look(&mut self, now: Time, peer: &Snapshot, me: PeerKey, moved_bytes: u64) {
        // A tick's look has the time of its start, which is before any seal that was entered during it.
        let now = self.current.as_ref().map_or(now, |current| now.max(current.stage.1));
        let (tip, stage) = (&peer.tip, (stage_of(peer), now));
        if let Some(current) = &mut self.current {
            let (seconds_of, since) = std::mem::replace(&mut current.stage, stage);
            *seconds_of(&mut current.time) += (now - since).as_secs_f64();
        }
        if self.current.as_ref().is_none_or(|current| current.parent != tip.hash()) {
            let present = self.in_round_at.is_some_and(|at| now - at < ASLEEP);
            let ended = self.current.take().filter(|ended| present && ended.parent == tip.parent);
            if let (Some(ended @ Current { exact: true, .. }), Some(update)) = (&ended, &tip.update) {
                self.beats.push_back(Beat {
                    seal: tip.hash(),
                    took: now - ended.began,
                    time: ended.time,
                    moved_bytes: moved_bytes - ended.moved_before,
                    seated: ended.seated,
                    counted: update.contributions().any(|contribution| contribution.contributor == me),
                });
                self.beats.drain(..self.beats.len().saturating_sub(MAX_BEATS));
            }
            let (exact, time) = (ended.is_some(), EpochTime::default());
            self.current = Some(Current {
                parent: tip.hash(),
                began: now,
                time,
                stage,
                moved_before: moved_bytes,
                exact,
                seated: false,
            });
        }
        if let (Some(round), Some(current)) = (peer.round, &mut self.current) {
            self.in_round_at = Some(now);
            let is_in_step = peer.held.as_ref().is_some_and(|held| held.closed + 1 >= tip.closed);
            current.seated |= round.seated && is_in_step && !peer.is_held_back;
        }
    }

    pub(super) fn duration_of(&self, seal: Hash) -> Option<Duration> {
        self.beats.iter().rfind(|beat| beat.seal == seal).map(|beat| beat.took)
    }

    pub(super) fn time_of(&self, seal: Hash) -> Option<EpochTime> {
        self.beats.iter().rfind(|beat| beat.seal == seal).map(|beat| beat.time)
    }

    /// The mean of all but the longest, which may have been a pause or an outage.
    pub(super) fn usual(&self) -> Option<Duration> {
        let rest = self.beats.iter().map(|beat| beat.took).sum::<Duration>() - self.longest()?;
        (self.beats.len() >= MIN_FORECAST_EPOCHS).then(|| rest / (self.beats.len() as u32 - 1))
    }

    /// How long the peer has been in the epoch that is under way.
    pub(super) fn elapsed(&self, now: Time) -> Duration {
        self.current.as_ref().map_or(Duration::ZERO, |current| now - current.began)
    }

    pub(super) fn longest(&self) -> Option<Duration> {
        self.beats.iter().map(|beat| beat.took).max()
    }

    /// Goes by the epochs in which the peer had a seat, so that a first download does not count.
    pub(super) fn expected_monthly_bytes(&self) -> Option<u64> {
        let seated = self.beats.iter().filter(|beat| beat.seated);
        let took: Duration = seated.clone().map(|beat| beat.took).sum();
        let moved_bytes: u64 = seated.clone().map(|beat| beat.moved_bytes).sum();
        (seated.count() >= MIN_FORECAST_EPOCHS).then(|| (moved_bytes as f64 * MONTH.div_duration_f64(took)) as u64)
    }

    /// Why a trainer's samples are not counted, if they have not been for many epochs.
    pub(super) fn uncounted(&self, uplink: BytesPerSecond, contribution_bytes: u64) -> Option<Warning> {
        let last: Vec<&Beat> = self.beats.iter().rev().filter(|beat| beat.seated).take(UNCOUNTED_EPOCHS).collect();
        if last.len() < UNCOUNTED_EPOCHS || last.iter().any(|beat| beat.counted) {
            return None;
        }
        let took: Duration = last.iter().map(|beat| beat.took).sum();
        let needed_bytes_per_s = (contribution_bytes as f64 * last.len() as f64 / took.as_secs_f64()) as u64;
        let bytes_per_s = u64::from(uplink.0);
        // Part of each epoch goes on computing, summing and sealing, so an upload that takes most of one is too late.
        let slow = bytes_per_s > 0 && bytes_per_s / 2 < needed_bytes_per_s;
        let needed_bytes_per_s = needed_bytes_per_s.max(bytes_per_s);
        Some(if slow { Warning::UplinkTooSlow { bytes_per_s, needed_bytes_per_s } } else { Warning::NotCounted })
    }
}
