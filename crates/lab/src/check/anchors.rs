//! Checks the log of anchors: each has a quorum, no floor goes back, and it forks only where its voters cannot bear
//! their old disks (promise 5).

use std::collections::{BTreeSet, HashMap};

use super::Promise::Checkpoints;
use super::quorums::{Quorums, quorum};
use super::{Excuse, Findings, Gaps};
use crate::record::{Anchored, Digest, Entry, Exit, History, Keys, Line, Name, Stewardship};

/// So many voters must have stored a checkpoint before it becomes the floor, or all if there are fewer.
const FLOOR_COPIES: usize = 3;

/// The eras whose logs old disks forked. From then on only what both logs share is final.
#[derive(Default)]
pub(super) struct Forks(HashMap<u64, Fork>);

struct Fork {
    at_s: f64,
    /// When the first anchor was made that has a rival.
    shared_until_s: f64,
}

impl Forks {
    pub fn has(&self, era: u64, t: f64) -> bool {
        self.0.get(&era).is_some_and(|fork| fork.at_s <= t)
    }

    /// Whether by `t` there is a log of this era that lacks the anchors made at `anchored_s`.
    pub fn dispute(&self, era: u64, anchored_s: f64, t: f64) -> bool {
        self.0.get(&era).is_some_and(|fork| fork.at_s <= t && fork.shared_until_s <= anchored_s)
    }

    /// Whether the log is forked at this time, and no order has ended that yet.
    pub fn is_open(&self, history: &History, t: f64) -> bool {
        self.has(history.orders(t).last().map_or(0, |(_, order)| order.era), t)
    }
}

#[derive(Default)]
struct Voter {
    stopped_at_s: Option<f64>,
    has_quit: bool,
    /// When it was last started after it had quit. Its old process may have voted until then.
    back_from_quit_at_s: Option<f64>,
    was_wiped: bool,
    /// When its disk was put back, and to what time.
    restores_s: Vec<(f64, f64)>,
}

#[derive(Default)]
struct Log<'a> {
    /// The first anchor with each era and number, and when it was made.
    anchors: HashMap<(u64, u64), (f64, &'a Anchored)>,
    voters: HashMap<&'a Name, Voter>,
    stored_by: HashMap<Digest, BTreeSet<&'a Name>>,
    keys: Keys<'a>,
}

pub(super) fn check(lines: &[Line], history: &History, gaps: &Gaps, findings: &mut Findings) -> Forks {
    let (mut log, mut forks) = (Log::default(), Forks::default());
    for line in lines {
        let Entry::Anchored(anchor) = &line.entry else {
            log.follow(line);
            continue;
        };
        let (first_s, first) = *log.anchors.entry((anchor.era, anchor.number)).or_insert((line.t, anchor));
        if let Some(fork) = forks.0.get_mut(&anchor.era) {
            if first.anchor != anchor.anchor {
                fork.shared_until_s = fork.shared_until_s.min(first_s);
            }
            continue;
        }
        let mut faults = log.faults(history, gaps, line.t, anchor);
        let epoch = history.seal(anchor.head).map_or(0, |head| head.sealed.epoch);
        if first.anchor != anchor.anchor {
            match log.may_fork(history, first_s, line.t, [first, anchor]) {
                true => {
                    forks.0.insert(anchor.era, Fork { at_s: line.t, shared_until_s: first_s });
                    let old = log.voters.iter().filter(|(_, voter)| !voter.restores_s.is_empty());
                    let old: BTreeSet<_> = old.map(|(name, _)| name).collect();
                    let Anchored { era, number, .. } = **anchor;
                    let evidence = || format!("made a second anchor {era}.{number}, after old disks at {old:?}");
                    findings.let_off(Excuse::Forked, line, epoch, evidence);
                }
                false => {
                    faults.push(format!("conflicts with {:.8}, though its voters bear their old disks", first.anchor))
                }
            }
        }
        for fault in faults {
            findings.blame(Checkpoints, line, epoch, format!("anchor {}.{} {fault}", anchor.era, anchor.number));
        }
    }
    forks
}

impl<'a> Log<'a> {
    fn follow(&mut self, line: &'a Line) {
        self.keys.follow(line);
        let Some(peer) = &line.peer else { return };
        match line.entry {
            Entry::Offline { how } if how != Exit::Sleep => {
                let voter = self.voters.entry(peer).or_default();
                voter.stopped_at_s = Some(line.t);
                voter.has_quit = how == Exit::Quit;
                voter.was_wiped |= how == Exit::Wipe;
            }
            Entry::Online => {
                if let Some(voter) = self.voters.get_mut(peer).filter(|voter| voter.has_quit) {
                    (voter.has_quit, voter.back_from_quit_at_s) = (false, Some(line.t));
                }
            }
            Entry::Restored { age_s } => self.voters.entry(peer).or_default().restores_s.push((line.t, line.t - age_s)),
            // It knows that it has forgotten, and so excuses a fork no more than a wiped one does.
            Entry::Copied => {
                let voter = self.voters.entry(peer).or_default();
                voter.restores_s.pop();
                voter.was_wiped = true;
            }
            Entry::Stored { state, .. } => _ = self.stored_by.entry(state).or_default().insert(peer),
            _ => {}
        }
    }

    /// The anchor so many places before this one in its era, unless the record lacks it.
    fn before(&self, anchor: &Anchored, places: u64) -> Option<(f64, &'a Anchored)> {
        self.anchors.get(&(anchor.era, anchor.number.checked_sub(places)?)).copied()
    }

    fn faults(&self, history: &History, gaps: &Gaps, t: f64, anchor: &Anchored) -> Vec<String> {
        let mut faults = Vec::new();
        if !history.descends(anchor.head, anchor.floor) {
            faults.push("has a head that does not descend from its floor".into());
        }
        let Some((last_s, last)) = self.before(anchor, 1) else { return faults };
        let voters = last.voters.len();
        if !Quorums::after(last, history, &self.keys, t).suffice(|name| anchor.signers.contains(name)) {
            let votes = last.voters.iter().filter(|(name, _)| anchor.signers.contains(name)).count();
            faults.push(format!("has the votes of only {votes} of {voters} voters"));
        }
        // Only lists from version 3003 on have another stewardship.
        let is_ordered = history.warrants(t).any(|(_, it)| it.era == last.era && it.voters == last.voters);
        if last.stewardship != Stewardship::Warrants && anchor.voters.len() < 4 && !is_ordered {
            faults.push(format!("leaves only {} of {voters} voters", anchor.voters.len()));
        }
        if !history.descends(anchor.floor, last.floor) {
            faults.push("has a floor that does not descend from the last one".into());
        }
        let floor = history.seal(anchor.floor).and_then(|floor| floor.sealed.resulting_state());
        let copies = floor.and_then(|state| self.stored_by.get(&state)).map_or(0, BTreeSet::len);
        if anchor.floor != last.floor && copies < FLOOR_COPIES.min(voters) && !gaps.any_lost_between(f64::MIN, t) {
            faults.push(format!("has a new floor that only {copies} peers have stored"));
        }
        // A quorum had the last head. Some of them are in this quorum, and go back on that branch only if they stopped.
        let (voted_from_s, its_voters) = self.before(anchor, 2).unwrap_or((f64::MIN, last));
        let has_stopped = |(name, _): &(Name, u64)| {
            let Some(voter) = self.voters.get(name) else { return false };
            // The record says when a peer was told to quit, and it goes on voting while it leaves.
            let signed_as_it_quit =
                last.signers.contains(name) && voter.back_from_quit_at_s.is_some_and(|at_s| at_s >= last_s);
            signed_as_it_quit || voter.stopped_at_s.is_some_and(|at_s| at_s >= voted_from_s)
        };
        // Or they locked the last as they quit, after signing the one before, and finished it once they were all back.
        let has_restarted = |name: &Name| {
            let back_at_s = self.voters.get(name).and_then(|voter| voter.back_from_quit_at_s);
            its_voters.signers.contains(name) && back_at_s.is_some_and(|at_s| at_s >= voted_from_s)
        };
        if history.descends(last.head, anchor.head)
            && !history.descends(anchor.head, last.head)
            && its_voters.voters == last.voters
            && !last.voters.iter().any(has_stopped)
            && !anchor.signers.iter().all(has_restarted)
        {
            faults.push("has a head that goes back from the last one, though no voter has stopped".into());
        }
        faults
    }

    /// Whether every voter that the rivals' signers must share may have forgotten its vote, and one did so by an old disk. A
    /// wiped voter knows that it has forgotten, so its vote counts only where all vote.
    fn may_fork(&self, history: &History, first_s: f64, t: f64, rivals: [&Anchored; 2]) -> bool {
        let (from_s, voters): (_, Vec<&Name>) = match self.before(rivals[0], 1) {
            Some((at_s, last)) => (at_s, last.voters.iter().map(|(name, _)| name).collect()),
            None => (f64::MIN, rivals[0].signers.iter().collect()),
        };
        // One that could decide alone has no vote on an old disk, unless the organiser has vouched for that.
        if voters.len() < 3 && history.warrants(t).next().is_none() && history.orders(t).next().is_none() {
            return false;
        }
        let is_old = |voter: &Voter| voter.restores_s.iter().any(|(at_s, to_s)| *at_s >= from_s && *to_s <= first_s);
        let have_all_voted = rivals.iter().any(|rival| rival.signers.len() == voters.len());
        let is_empty = |voter: &Voter| have_all_voted && voter.was_wiped;
        let has_signed = |name: &&&Name| rivals.iter().any(|rival| rival.signers.contains(name));
        let disks = || voters.iter().filter(has_signed).filter_map(|name| self.voters.get(name));
        // Fewer than a quorum can sign under a warrant, and then share fewer with the rival.
        let signed = rivals.map(|rival| rival.signers.len().min(quorum(voters.len())));
        let shared = (signed[0] + signed[1]).saturating_sub(voters.len());
        disks().any(is_old) && disks().filter(|voter| is_old(voter) || is_empty(voter)).count() >= shared
    }
}
