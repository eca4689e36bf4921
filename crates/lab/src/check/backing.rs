//! Checks that an update which a user was told is backed stays in the history, while voters that had it run (promise 6).
//!
//! Voters that have restarted may give it up after 20 s, and fall back by 100 updates at most from what their disks had. Whom a blackout must wait
//! for is for [`blackouts`](super::blackouts) to judge.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::Promise::FreshAnswers;
use super::blackouts::WAIT_S;
use super::{Findings, Forks};
use crate::record::{Anchored, Digest, Entry, Exit, History, Line, Name};

/// Without an order, no anchor's head has over so many updates fewer than a seal that was told as backed, and was on a disk.
pub(super) const MAX_GIVEN_UP: usize = 100;
/// The anchors show within this long what a voter has on its disk.
const REPORTED_S: f64 = 10.0;

pub(super) fn check(lines: &[Line], history: &History, forks: &Forks, blackouts_s: &[f64], findings: &mut Findings) {
    let kept = Vec::from_iter(history.last().iter().map(|known| known.sealed.seal));
    let Some(&last) = kept.last() else { return };
    let mut seen: HashSet<Digest> = HashSet::from_iter(kept);
    let mut stops_s: HashMap<&Name, Vec<f64>> = HashMap::new();
    for line in lines {
        if let (Some(peer), Entry::Offline { how }) = (&line.peer, &line.entry) {
            stops_s.entry(peer).or_default().extend((*how != Exit::Sleep).then_some(line.t));
        }
    }
    for line in lines {
        let Entry::ToldBacked { epoch, seal } = line.entry else { continue };
        if !seen.insert(seal) {
            continue;
        }
        // A skip that is lost takes no work with it.
        let Some(update) = history.ancestry(seal).find(|known| known.sealed.update.is_some()) else { continue };
        let has_it = |head: Digest| history.descends(head, update.sealed.seal);
        if has_it(last) {
            continue;
        }
        // The quorum has left it at the anchor after the last that had it, or at the first that went past it if none had.
        let anchors = history.anchors(update.t..=f64::MAX);
        let place = anchors.iter().rposition(|(_, anchor)| has_it(anchor.head));
        let (had, after) = place.map_or((None, anchors), |place| (Some(anchors[place].1), &anchors[place + 1..]));
        let leaves = |anchor: &Anchored| match had {
            Some(had) => (anchor.era, anchor.number) > (had.era, had.number),
            None => !history.descends(update.sealed.seal, anchor.head),
        };
        let Some(&(left_s, left)) = after.iter().find(|(_, anchor)| leaves(anchor)) else { continue };
        // An order may give it up, and so may a fork. An order has no signers.
        if had.is_some_and(|had| had.era != left.era) || forks.has(left.era, f64::MAX) {
            continue;
        }
        let (told, kept) = (history.closed(seal), history.closed(left.head));
        let is_far = |on_disk| history.descends(seal, on_disk) && kept + MAX_GIVEN_UP <= history.closed(on_disk);
        let was_on_disk = || keeper(lines, history, had.unwrap_or(left), line.t - REPORTED_S, is_far).is_some();
        if kept + MAX_GIVEN_UP < told && was_on_disk() {
            let evidence = format!("called {told} updates backed, and at {left_s:.1} s the voters fell back to {kept}");
            findings.blame(FreshAnswers, line, epoch, evidence);
            continue;
        }
        let is_in_blackout = blackouts_s.iter().any(|t| (update.t..=left_s).contains(t));
        // An anchor that was locked before a blackout must be finished after it, though nobody has its head any more.
        let is_old_lock = |had: &Anchored| {
            let before = lost_at_s(lines, history, left_s, has_it).and_then(|t| history.anchors(f64::MIN..=t).last());
            before.is_some_and(|(before_s, before)| {
                let is_cut_short = blackouts_s.iter().any(|t| (*before_s..=left_s).contains(t));
                is_cut_short && (had.era, had.number) <= (before.era, before.number + 1)
            })
        };
        if is_in_blackout && had.is_some_and(is_old_lock) {
            continue;
        }
        let has_run = |peer: &Name| !stops_s.get(peer).into_iter().flatten().any(|t| (update.t..=left_s).contains(t));
        let should_know = |peer: &&Name| had.is_none_or(|had| had.signers.contains(peer)) && has_run(peer);
        // A voter may sign while it is still fetching the newest update, and all who have that may then lose it.
        let is_gone = || {
            let is_on_no_disk = had.is_some_and(|had| keeper(lines, history, had, left_s, has_it).is_none());
            !is_in_blackout && is_on_no_disk && !is_in_memory(lines, left_s, has_it)
        };
        if let Some(voter) = left.signers.iter().find(should_know).filter(|_| !is_gone()) {
            let evidence = format!("called an update backed that was left at {left_s:.1} s, though voter {voter} ran");
            findings.blame(FreshAnswers, line, epoch, evidence);
        } else if !is_in_blackout {
            let stops_s = left.signers.iter().filter_map(|voter| stops_s.get(voter)).flatten();
            let waited_s = stops_s.filter(|t| **t >= update.t).map(|t| left_s - t).fold(0.0, f64::max);
            let keeper = had.and_then(|had| keeper(lines, history, had, left_s, has_it));
            if let Some(keeper) = keeper.filter(|_| waited_s < WAIT_S) {
                let evidence =
                    format!("called an update backed that was left after {waited_s:.1} s, though {keeper} had it");
                findings.blame(FreshAnswers, line, epoch, evidence);
            }
        }
    }
}

/// One of an anchor's voters that has put the update on its disk by `until_s`, and has not had that disk harmed since.
fn keeper<'a>(
    lines: &'a [Line],
    history: &History,
    anchor: &Anchored,
    until_s: f64,
    has_it: impl Fn(Digest) -> bool,
) -> Option<&'a Name> {
    let mut keepers = BTreeSet::new();
    for line in lines.iter().take_while(|line| line.t <= until_s) {
        let Some(peer) = &line.peer else { continue };
        _ = match line.entry {
            Entry::Journaled { seal, .. } => has_it(seal) && keepers.insert(peer),
            Entry::Stored { epoch, state } => {
                history.checkpoint(epoch, state).is_some_and(&has_it) && keepers.insert(peer)
            }
            Entry::Offline { how } => how.harms_disk() && keepers.remove(peer),
            Entry::StatesSwapped => keepers.remove(peer),
            _ => false,
        };
    }
    keepers.into_iter().find(|peer| anchor.voters.iter().any(|(voter, _)| voter == *peer))
}

/// Whether a peer has had the update since it last started, and still runs at `until_s`.
fn is_in_memory(lines: &[Line], until_s: f64, has_it: impl Fn(Digest) -> bool) -> bool {
    let mut peers = HashSet::new();
    for line in lines.iter().take_while(|line| line.t <= until_s) {
        _ = match line.entry {
            Entry::Applied { seal, .. } | Entry::CaughtUp { seal, .. } => has_it(seal) && peers.insert(&line.peer),
            Entry::Offline { how } => how != Exit::Sleep && peers.remove(&line.peer),
            _ => false,
        };
    }
    !peers.is_empty()
}

/// When the first peer started after the last time that all were stopped, unless one has had the update since. A sleeper
/// that lacks the update counts as stopped.
fn lost_at_s(lines: &[Line], history: &History, until_s: f64, has_it: impl Fn(Digest) -> bool) -> Option<f64> {
    let (mut alive, mut have_had_it, mut lost_at_s) = (HashSet::new(), HashSet::new(), None);
    for line in lines.iter().take_while(|line| line.t <= until_s) {
        let Some(peer) = &line.peer else { continue };
        match line.entry {
            Entry::Online => {
                lost_at_s = alive.is_empty().then_some(line.t).or(lost_at_s);
                alive.insert(peer);
            }
            Entry::Offline { how } if how != Exit::Sleep || !have_had_it.contains(peer) => _ = alive.remove(peer),
            Entry::Applied { seal, .. } | Entry::CaughtUp { seal, .. } | Entry::Journaled { seal, .. }
                if has_it(seal) =>
            {
                have_had_it.insert(peer);
                lost_at_s = None;
            }
            Entry::Stored { epoch, state } if history.checkpoint(epoch, state).is_some_and(&has_it) => {
                have_had_it.insert(peer);
                lost_at_s = None;
            }
            _ => {}
        }
    }
    lost_at_s
}
