//! Checks that an epoch closes once it could, in a storm too (promise 4).
//!
//! It could if peers that no fault has touched for a long time have offered its target, and share a circle with a dialable
//! one of their kind.

use std::collections::{BTreeMap, HashMap};

use super::Findings;
use super::Promise::CatchingUp;
use super::circles::Circles;
use crate::record::{Entry, Exit, History, Line, Name};

/// The longest wait for stragglers, and a round that is given up and begun again.
const CLOSE_S: f64 = 120.0;
/// On top of that, the slowest link may carry so many updates for each peer.
const UPDATES_PER_PEER: f64 = 4.0;
/// And one peer may have to run the optimizer on the whole state, at this pace.
const STEPPED_BYTES_PER_S: f64 = 5e6;

#[derive(Default)]
struct Peer {
    is_awake: bool,
    has_answered: bool,
    is_waiting: bool,
    /// The cuts and other events that it is under.
    faults: i32,
    /// When any of those, or its link, last changed.
    changed_at_s: f64,
    is_dialable: bool,
    /// The slower way of its link.
    mbit: Option<f64>,
    /// What it has offered since the last seal: when, for which epoch, and how many samples.
    offers: Vec<(f64, u64, u64)>,
}

impl Peer {
    fn follow(&mut self, line: &Line) {
        match line.entry {
            Entry::Offered(ref offered) => return self.offers.push((line.t, offered.epoch, offered.sample_count())),
            Entry::Applied { .. } | Entry::CaughtUp { .. } if !self.has_answered => self.has_answered = true,
            Entry::Online => self.is_awake = true,
            Entry::Offline { how: Exit::Sleep } => self.is_awake = false,
            Entry::Offline { .. } => {
                (self.is_awake, self.has_answered, self.is_waiting, self.offers) = Default::default();
            }
            Entry::Waiting { wait } => self.is_waiting = wait.is_some_and(|wait| wait.may_excuse()),
            Entry::Cut { .. } => self.faults += 1,
            Entry::Healed { .. } => self.faults -= 1,
            Entry::Disturbed { on, .. } | Entry::DiskFull { on } => self.faults += if on { 1 } else { -1 },
            Entry::Link { up_mbit, down_mbit, reachable, .. } => {
                (self.is_dialable, self.mbit) = (reachable, up_mbit.into_iter().chain(down_mbit).reduce(f64::min));
            }
            _ => return,
        }
        self.changed_at_s = line.t;
    }

    fn is_steady_since(&self, t: f64) -> bool {
        self.is_awake && self.has_answered && !self.is_waiting && self.faults == 0 && self.changed_at_s < t
    }
}

pub(super) fn check(lines: &[Line], history: &History, findings: &mut Findings) {
    let Some(target) = history.seals().filter_map(|sealed| sealed.target_samples).max() else { return };
    let update_mbit = history.start().and_then(|start| start.update_bytes).unwrap_or(0) as f64 * 8.0 / 1e6;
    let step_s = history.start().and_then(|start| start.state_bytes).unwrap_or(0) as f64 / STEPPED_BYTES_PER_S;
    let (mut peers, mut circles) = (HashMap::<&Name, Peer>::new(), Circles::new(lines));
    let mut look_at_s = f64::INFINITY;
    for line in lines {
        if line.t > look_at_s {
            look_at_s = line.t + 1.0;
            circles.advance_to(line.t);
            for circle in circles.iter() {
                let members = Vec::from_iter(circle.members.iter().map(|name| &peers[name]));
                let slowest_mbit = members.iter().filter_map(|peer| peer.mbit).fold(f64::INFINITY, f64::min);
                let allowed_s = CLOSE_S + step_s + UPDATES_PER_PEER * members.len() as f64 * update_mbit / slowest_mbit;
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
            look_at_s = line.t + CLOSE_S;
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
