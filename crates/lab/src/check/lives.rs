//! Follows each peer through its restarts: its epoch, and the states that it steps from and to (promises 1, 3 and 4).

use std::collections::{HashMap, HashSet};

use super::Promise::{CatchingUp, EpochsAndTags, SameAverage};
use super::{Excuse, Findings};
use crate::record::{Digest, Entry, Exit, History, Line, Name, Offered, Sealed};
use crate::scenario::Activity;

/// A process that was told to quit may write lines for this long, even if its successor's `online` comes sooner.
const SHUTDOWN_S: f64 = 5.0;
/// How long a peer that comes online, or whose cut heals, may take to find the swarm and tell it its mark.
const GET_IN_TOUCH_S: f64 = 5.0;
/// A first answer may cross the news of an epoch that somebody has reached less than this long before.
const CROSSING_S: f64 = 1.0;

#[derive(Default)]
struct Life {
    /// The highest epoch that it has announced since its disk was last empty.
    mark: u64,
    /// What that has been, and since when.
    marks: Vec<(f64, u64)>,
    /// The highest that it has ever announced, on any disk.
    highest: u64,
    /// If so, nobody takes its word for an epoch.
    is_stranger: bool,
    /// How many partitions it is in.
    cuts: usize,
    /// When it last left one, and when it last came online.
    healed_at_s: f64,
    online_at_s: f64,
    /// The time to which its disk was last put back.
    restored_to_s: f64,
    /// When and how it last went offline.
    exit: Option<(f64, Exit)>,
    /// From when lines are a new process's, which holds nothing yet.
    restarts_at_s: Option<f64>,
    /// Whether this process has told an epoch.
    has_answered: bool,
    /// Whether it has caught up without telling, which lets it sum and no more.
    may_sum: bool,
    /// The state that this process has now.
    state: Option<Digest>,
    /// Every state that this process has had.
    held: HashSet<Digest>,
}

pub(super) fn check(lines: &[Line], history: &History, findings: &mut Findings) {
    let initial_state = history.start().and_then(|start| start.state);
    let mut lives: HashMap<&Name, Life> = HashMap::new();
    let mut attackers = HashSet::new();
    for line in lines {
        attackers.extend(line.peer.as_ref().filter(|_| matches!(line.entry, Entry::Hostile { .. })));
        let Some(peer) = line.peer.as_ref().filter(|peer| !attackers.contains(peer)) else { continue };
        if let Entry::Applied { epoch, .. } | Entry::CaughtUp { epoch, .. } = line.entry {
            check_forgotten_epoch(&lives, peer, line, epoch, findings);
        }
        let life = lives.entry(peer).or_insert_with(|| Life { restarts_at_s: Some(line.t), ..Life::default() });
        if life.restarts_at_s.take_if(|at_s| *at_s <= line.t).is_some() {
            life.restart(initial_state);
        }
        if line.entry == Entry::Online {
            life.online_at_s = line.t;
        }
        match line.entry {
            Entry::Offline { how } => {
                life.exit = Some((line.t, how));
                if how.replaces_disk() {
                    life.marks.push((line.t, 0));
                }
            }
            Entry::Stranger => life.is_stranger = true,
            Entry::Cut { .. } => life.cuts += 1,
            Entry::Healed { .. } => (life.cuts, life.healed_at_s) = (life.cuts.saturating_sub(1), line.t),
            Entry::Restored { age_s } => life.restored_to_s = line.t - age_s,
            Entry::Online => match life.exit.take() {
                None | Some((_, Exit::Sleep)) => {}
                Some((quit_at_s, Exit::Quit)) => life.restarts_at_s = Some(quit_at_s + SHUTDOWN_S),
                Some((_, how)) => {
                    life.mark = match how {
                        Exit::Wipe | Exit::Empty => 0,
                        Exit::Restore => life.mark_at(life.restored_to_s),
                        _ => life.mark,
                    };
                    life.marks.push((line.t, life.mark));
                    life.restart(initial_state);
                }
            },
            Entry::Applied { epoch, seal, update, state, .. } => {
                life.check_applied(line, history, (epoch, seal, update, state), findings);
                life.reach(line, epoch, state, findings);
            }
            Entry::CaughtUp { epoch, seal, state, .. } => {
                let sealed = history.seal(seal).map(|known| known.sealed);
                if !sealed.is_some_and(|sealed| sealed.epoch == epoch && sealed.resulting_state() == Some(state)) {
                    let evidence = format!("caught up to state {state:.8}, which seal {seal:.8} does not name");
                    findings.blame(CatchingUp, line, epoch, evidence);
                }
                life.restarts_at_s = None;
                life.reach(line, epoch, state, findings);
            }
            Entry::CaughtUpInPrivate { seal } => {
                // Only a process that has just started says so.
                life.restart(initial_state);
                life.may_sum = history.seal(seal).is_some();
            }
            Entry::Offered(ref offered) => life.check_offered(line, offered, findings),
            // Votes are not checked: when everybody was off, the skip that brings them up to their marks needs some.
            Entry::Doing { activity: Activity::Reducing, on: true } if life.state.is_none() && !life.may_sum => {
                findings.blame(CatchingUp, line, life.mark, "reduced before it had caught up".into());
            }
            _ => {}
        }
    }
}

/// Judges an answer that is not below the mark on a peer's disk, but below one that it had on an earlier disk.
fn check_forgotten_epoch(lives: &HashMap<&Name, Life>, peer: &Name, line: &Line, epoch: u64, findings: &mut Findings) {
    let Some(own) = lives.get(peer).filter(|own| (own.mark..own.highest).contains(&epoch)) else { return };
    // If everybody had forgotten the number, the swarm may come to it anew in just this moment.
    let has_known = |life: &Life| life.mark.min(life.mark_at(own.online_at_s.max(line.t - CROSSING_S))) >= own.highest;
    let knows_better =
        |life: &Life| life.exit.is_none() && !life.is_stranger && life.cuts + own.cuts == 0 && has_known(life);
    let back_for_s = |life: &Life| line.t - life.online_at_s.max(life.healed_at_s).max(own.healed_at_s);
    let fault = || format!("had told epoch {} before its disk was replaced", own.highest);
    let others = lives.iter().filter(|(_, life)| knows_better(life) && back_for_s(life) >= GET_IN_TOUCH_S);
    // Later answers only follow from the first.
    match others.map(|(name, _)| name).min().filter(|_| !own.has_answered) {
        Some(other) => {
            let (mark, for_s) = (lives[other].mark, back_for_s(&lives[other]));
            let evidence = format!("{}, and {other}, at epoch {mark}, has been in reach for {for_s:.1} s", fault());
            findings.blame(EpochsAndTags, line, epoch, evidence);
        }
        None => findings.let_off(Excuse::EpochForgotten, line, epoch, fault),
    }
}

impl Life {
    /// The initial state follows from the invitation, so a peer that was never further needs no catching up for it.
    fn restart(&mut self, initial_state: Option<Digest>) {
        (self.restarts_at_s, self.has_answered, self.may_sum) = (None, false, false);
        self.state = initial_state.filter(|_| self.mark == 0);
        self.held = self.state.into_iter().collect();
    }

    fn mark_at(&self, t: f64) -> u64 {
        self.marks.iter().rfind(|(since_s, _)| *since_s <= t).map_or(0, |(_, mark)| *mark)
    }

    fn reach(&mut self, line: &Line, epoch: u64, state: Digest, findings: &mut Findings) {
        if epoch < self.mark {
            findings.blame(EpochsAndTags, line, epoch, format!("its epoch fell from {} to {epoch}", self.mark));
        }
        (self.mark, self.highest) = (self.mark.max(epoch), self.highest.max(epoch));
        self.marks.push((line.t, self.mark));
        (self.state, self.has_answered) = (Some(state), true);
        self.held.insert(state);
    }

    fn check_applied(
        &self,
        line: &Line,
        history: &History,
        (epoch, seal, update, state): (u64, Digest, Digest, Digest),
        findings: &mut Findings,
    ) {
        let mut blame = |promise, evidence| findings.blame(promise, line, epoch, evidence);
        let Some(sealed @ &Sealed { update: Some(sealed_update), .. }) = history.seal(seal).map(|known| known.sealed)
        else {
            return blame(SameAverage, format!("applied {seal:.8}, which is no seal with an update"));
        };
        if sealed.epoch != epoch {
            blame(EpochsAndTags, format!("applied the update of epoch {} as that of epoch {epoch}", sealed.epoch));
        }
        if update != sealed_update {
            blame(SameAverage, format!("applied update {update:.8}, but seal {seal:.8} names {sealed_update:.8}"));
        }
        if Some(state) != sealed.state_after {
            blame(SameAverage, format!("stepped to state {state:.8}, which seal {seal:.8} does not name"));
        }
        let parent = sealed.parent.and_then(|parent| history.seal(parent));
        match self.state {
            None => blame(CatchingUp, format!("applied seal {seal:.8} before it had caught up")),
            Some(own) if parent.is_some_and(|parent| parent.sealed.resulting_state() != Some(own)) => {
                blame(SameAverage, format!("applied seal {seal:.8} to state {own:.8}, which is not its parent's"));
            }
            Some(_) => {}
        }
    }

    fn check_offered(&self, line: &Line, offered: &Offered, findings: &mut Findings) {
        let id = &offered.id;
        if self.state.is_none() {
            findings.blame(CatchingUp, line, offered.epoch, format!("offered {id} before it had caught up"));
        } else if let Some(state) = offered.on_states.iter().find(|state| !self.held.contains(state)) {
            let evidence = format!("offered {id}, computed on state {state:.8}, which it had not reached");
            findings.blame(CatchingUp, line, offered.epoch, evidence);
        }
    }
}
