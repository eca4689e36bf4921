//! Checks that an epoch closes once it could, in a storm too (promise 4).
//!
//! It could if peers that no fault has touched for a long time have offered its target, and share a circle with a dialable
//! one of their kind. While peers download a large state, the bound follows the run's own pace.

use std::collections::{BTreeMap, HashMap};

use super::Promise::CatchingUp;
use super::circles::Circles;
use super::{CALM_S, Findings};
use crate::record::{Digest, Entry, Exit, History, Line, Name};
use crate::scenario::Activity;

/// The longest wait for stragglers, and a round that is given up and begun again.
const CLOSE_S: f64 = 120.0;
/// On top of that, the slowest link may carry so many updates for each peer.
const UPDATES_PER_PEER: f64 = 4.0;
/// And one peer may have to run the optimizer on the whole state, at this pace.
const STEPPED_BYTES_PER_S: f64 = 5e6;
/// From this size on a download outlasts epochs. If the state has the bytes of so many updates, no seal has to wait for one.
const LARGE_STATE_BYTES: u64 = 512_000_000;
const UPDATES_PER_STATE: u64 = 20;
/// Downloads may make an epoch so many times as long as the median of the last few, or this long.
const SLOWING: f64 = 3.0;
const LAST_FEW: usize = 5;
const BESIDE_DOWNLOADS_S: f64 = 30.0;

#[derive(Default)]
struct Peer {
    is_awake: bool,
    has_answered: bool,
    is_waiting: bool,
    is_catching_up: bool,
    /// When it last left, met a fault, or had its link changed, after it had taken part.
    hurt_at_s: Option<f64>,
    /// The cuts and other events that it is under.
    faults: i32,
    /// When any of those, or its link, last changed.
    changed_at_s: f64,
    is_dialable: bool,
    /// The slower way of its link.
    mbit: Option<f64>,
    down_mbit: Option<f64>,
    /// What it has offered since the last seal: when, for which epoch, and how many samples.
    offers: Vec<(f64, u64, u64)>,
}

impl Peer {
    fn follow(&mut self, line: &Line) {
        use Entry::{Cut, DiskFull, Disturbed, Healed, Link, Offline};
        let hurts = matches!(
            line.entry,
            Offline { .. } | Cut { .. } | Healed { .. } | Disturbed { .. } | DiskFull { .. } | Link { .. }
        );
        if hurts && self.has_answered {
            self.hurt_at_s = Some(line.t);
        }
        match line.entry {
            Entry::Doing { activity: Activity::CatchingUp, on } => return self.is_catching_up = on,
            Entry::Offered(ref offered) => return self.offers.push((line.t, offered.epoch, offered.sample_count())),
            Entry::Applied { .. } | Entry::CaughtUp { .. } if !self.has_answered => self.has_answered = true,
            Entry::Online => self.is_awake = true,
            Entry::Offline { how: Exit::Sleep } => self.is_awake = false,
            Entry::Offline { .. } => {
                (self.is_awake, self.has_answered, self.is_waiting, self.offers) = Default::default();
                self.is_catching_up = false;
            }
            Entry::Waiting { wait } => self.is_waiting = wait.is_some_and(|wait| wait.may_excuse()),
            Entry::Cut { .. } => self.faults += 1,
            Entry::Healed { .. } => self.faults -= 1,
            Entry::Disturbed { on, .. } | Entry::DiskFull { on } => self.faults += if on { 1 } else { -1 },
            Entry::Link { up_mbit, down_mbit, reachable, .. } => {
                (self.is_dialable, self.mbit) = (reachable, up_mbit.into_iter().chain(down_mbit).reduce(f64::min));
                self.down_mbit = down_mbit;
            }
            _ => return,
        }
        self.changed_at_s = line.t;
    }

    fn is_steady_since(&self, t: f64) -> bool {
        self.is_awake && self.has_answered && !self.is_waiting && self.faults == 0 && self.changed_at_s < t
    }
}

/// The last few epochs of a run with a large state and small updates.
struct Pace {
    state_mbit: f64,
    median_s: f64,
    since_s: f64,
}

impl Pace {
    fn up_to(history: &History, seal: Digest) -> Option<Self> {
        let (state_bytes, update_bytes) = history.start().and_then(|it| it.state_bytes.zip(it.update_bytes))?;
        if state_bytes < LARGE_STATE_BYTES.max(UPDATES_PER_STATE * update_bytes) {
            return None;
        }
        let steps = history.ancestry(seal).filter(|known| known.sealed.is_step());
        let sealed_s = Vec::from_iter(steps.map(|known| known.t).take(LAST_FEW + 1));
        let since_s = *sealed_s.get(LAST_FEW)?;
        let mut epochs_s = Vec::from_iter(sealed_s.windows(2).map(|pair| pair[0] - pair[1]));
        epochs_s.sort_by(f64::total_cmp);
        Some(Self { state_mbit: state_bytes as f64 * 8.0 / 1e6, median_s: epochs_s[LAST_FEW / 2], since_s })
    }

    /// How long the next may take, if some of these `members` are downloading. One whose link can carry the state in a minute
    /// may have that minute. So may a swarm that was `hurt` since it showed this pace.
    fn allowed_s(&self, members: &[&Peer], hurt_at_s: Option<f64>) -> Option<f64> {
        let is_quick = |peer: &&Peer| peer.down_mbit.is_none_or(|mbit| self.state_mbit / mbit <= CALM_S);
        let any_quick = members.iter().filter(|peer| peer.is_catching_up).map(is_quick).max()?;
        let minutes = u8::from(any_quick) + u8::from(hurt_at_s.is_some_and(|at_s| at_s > self.since_s));
        Some((SLOWING * self.median_s).max(BESIDE_DOWNLOADS_S) + CALM_S * f64::from(minutes))
    }
}

pub(super) fn check(lines: &[Line], history: &History, findings: &mut Findings) {
    let Some(target) = history.seals().filter_map(|sealed| sealed.target_samples).max() else { return };
    let update_mbit = history.start().and_then(|start| start.update_bytes).unwrap_or(0) as f64 * 8.0 / 1e6;
    let step_s = history.start().and_then(|start| start.state_bytes).unwrap_or(0) as f64 / STEPPED_BYTES_PER_S;
    let (mut peers, mut circles) = (HashMap::<&Name, Peer>::new(), Circles::new(lines));
    let (mut look_at_s, mut pace) = (f64::INFINITY, None::<Pace>);
    for line in lines {
        if line.t > look_at_s {
            look_at_s = line.t + 1.0;
            circles.advance_to(line.t);
            let hurt_at_s = peers.values().filter_map(|peer| peer.hurt_at_s).reduce(f64::max);
            for circle in circles.iter() {
                let members = Vec::from_iter(circle.members.iter().map(|name| &peers[name]));
                let slowest_mbit = members.iter().filter_map(|peer| peer.mbit).fold(f64::INFINITY, f64::min);
                let allowed_s = CLOSE_S + step_s + UPDATES_PER_PEER * members.len() as f64 * update_mbit / slowest_mbit;
                let beside_downloads_s = pace.as_ref().and_then(|pace| pace.allowed_s(&members, hurt_at_s));
                let allowed_s = allowed_s.min(beside_downloads_s.unwrap_or(f64::INFINITY));
                if let Some(epoch) = offered_epoch(&members, target, line.t - allowed_s) {
                    let evidence = format!("is not made, though steady peers offered its target {allowed_s:.0} s ago");
                    findings.add(CatchingUp, line.t, None, epoch, evidence);
                    look_at_s = f64::INFINITY;
                }
            }
        }
        if let Some(name) = &line.peer {
            circles.follow(line);
            peers.entry(name).or_default().follow(line);
        } else {
            // A seal, or the organiser's order.
            peers.values_mut().for_each(|peer| peer.offers.clear());
            pace = if let Entry::Sealed(sealed) = &line.entry { Pace::up_to(history, sealed.seal) } else { None };
            look_at_s = line.t + if pace.is_some() { BESIDE_DOWNLOADS_S } else { CLOSE_S };
        }
    }
}

/// An epoch whose target was offered before `t` by those of these peers who have been steady since.
fn offered_epoch(members: &[&Peer], target: u64, t: f64) -> Option<u64> {
    let steady = || members.iter().filter(|peer| peer.is_steady_since(t));
    let mut totals = BTreeMap::<u64, u64>::new();
    for (_, epoch, samples) in steady().flat_map(|peer| &peer.offers).filter(|(at_s, ..)| *at_s < t) {
        *totals.entry(*epoch).or_default() += samples;
    }
    let offered = totals.into_iter().find(|(_, samples)| *samples >= target);
    offered.map(|(epoch, _)| epoch).filter(|_| steady().any(|peer| peer.is_dialable))
}
