//! Turns what is left of one host's logs into lines of the record, and says what became of its peers in the gaps.

use std::collections::{BTreeMap, HashSet};

use super::Plan;
use super::log::{Item, Life};
use crate::director::Output;
use crate::record::{Entry, Exit, Line, Name};
use crate::report::{Machine, PeerMeasurements};

/// One host's part of the record. Times are seconds since the start time.
#[derive(Debug, Default)]
pub(super) struct Testimony {
    pub lines: Vec<Line>,
    /// From when until when it did not run.
    pub freezes_s: Vec<(f64, f64)>,
    /// When it was last heard of before each resumption.
    pub power_cuts_s: Vec<f64>,
    /// When its record breaks off, if it does.
    pub lost_at_s: Option<f64>,
    /// In its longest life.
    pub machine: Option<Machine>,
    /// Of each life, by the peers' indices.
    pub peers: Vec<(usize, PeerMeasurements)>,
    /// The peers that have a process, and whether each is awake.
    running: BTreeMap<Name, bool>,
    heard_at_s: f64,
}

impl Testimony {
    /// `lives` are in order, and none but the last is missing.
    pub fn of(plan: &Plan, place: usize, lives: Vec<Life>, destroyed_at_s: Option<f64>) -> Self {
        let (mut testimony, mut longest_s) = (Self::default(), 0.0);
        let (count, has_ended) = (lives.len(), lives.last().is_some_and(Life::has_ended));
        for (number, life) in lives.into_iter().enumerate() {
            let began_s = testimony.heard_at_s;
            if let Some((machine, peers)) = testimony.follow(life) {
                testimony.peers.extend(peers);
                if testimony.heard_at_s - began_s >= longest_s {
                    (testimony.machine, longest_s) = (Some(machine), testimony.heard_at_s - began_s);
                }
            }
            if number + 1 < count {
                testimony.power_cuts_s.push(testimony.heard_at_s);
                testimony.end_all(Exit::PowerCut);
            }
        }
        if !has_ended {
            testimony.break_off(plan, place, destroyed_at_s);
        }
        testimony
    }

    /// Gives the life's last measurements.
    fn follow(&mut self, life: Life) -> Option<(Machine, Vec<(usize, PeerMeasurements)>)> {
        let mut measured = None;
        for item in life.items {
            match item {
                Item::Line(line) => {
                    self.heard_at_s = self.heard_at_s.max(line.t);
                    match (&line.entry, line.peer.clone()) {
                        (Entry::Online, Some(peer)) => _ = self.running.insert(peer, true),
                        (Entry::Offline { how: Exit::Sleep }, Some(peer)) => {
                            self.running.entry(peer).and_modify(|is_awake| *is_awake = false);
                        }
                        (Entry::Offline { .. }, Some(peer)) => _ = self.running.remove(&peer),
                        _ => {}
                    }
                    self.lines.push(line);
                }
                Item::Alive(t) => self.heard_at_s = self.heard_at_s.max(t),
                Item::Frozen(from_s, until_s) => {
                    self.freezes_s.push((from_s, until_s));
                    self.heard_at_s = self.heard_at_s.max(until_s);
                    for (peer, _) in self.running.iter().filter(|(_, is_awake)| **is_awake) {
                        self.lines.push(line(from_s, peer, Entry::Offline { how: Exit::Sleep }));
                        self.lines.push(line(until_s, peer, Entry::Online));
                    }
                }
                Item::Measured(machine, peers) => measured = Some((machine, peers)),
                Item::Ended => {}
            }
        }
        measured
    }

    fn end_all(&mut self, how: Exit) -> Vec<Name> {
        let peers: Vec<_> = std::mem::take(&mut self.running).into_keys().collect();
        self.lines.extend(peers.iter().map(|peer| line(self.heard_at_s, peer, Entry::Offline { how })));
        peers
    }

    /// Until the host is known to be destroyed, its peers may go on unrecorded, and come and go as was planned.
    fn break_off(&mut self, plan: &Plan, place: usize, destroyed_at_s: Option<f64>) {
        self.lost_at_s = Some(self.heard_at_s);
        let mut lost = self.end_all(Exit::Lost);
        let unrecorded_s = self.heard_at_s..destroyed_at_s.map_or(f64::INFINITY, |at_s| at_s.max(self.heard_at_s));
        let share: HashSet<_> = plan.share(place).map(|peer| &peer.name).collect();
        for (at, output) in &plan.schedule.cues {
            if let Output::Line(Line { entry: Entry::Online | Entry::Offline { .. }, peer: Some(peer), .. }) = output
                && unrecorded_s.contains(&at.as_secs_f64())
                && share.contains(peer)
            {
                self.lines.push(line(at.as_secs_f64(), peer, Entry::Offline { how: Exit::Lost }));
                lost.push(peer.clone());
            }
        }
        if destroyed_at_s.is_some() {
            lost.sort();
            lost.dedup();
            let cut = |peer| line(unrecorded_s.end, peer, Entry::Offline { how: Exit::PowerCut });
            self.lines.extend(lost.iter().map(cut));
        }
    }
}

fn line(t: f64, peer: &Name, entry: Entry) -> Line {
    Line { t, entry, peer: Some(peer.clone()) }
}
