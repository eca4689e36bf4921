//! Checks that an update which a user was told is backed stays in the history, while voters that had it run (promise 6).
//!
//! What a blackout may lose is for [`blackouts`](super::blackouts) to judge. Other restarts of voters are only an excuse.

use std::collections::{HashMap, HashSet};

use super::Promise::FreshAnswers;
use super::{Excuse, Findings, Forks};
use crate::record::{Anchored, Digest, Entry, Exit, History, Line, Name};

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
        if let Some(voter) = left.signers.iter().find(should_know) {
            let evidence = format!("called an update backed that was left at {left_s:.1} s, though voter {voter} ran");
            findings.blame(FreshAnswers, line, epoch, evidence);
        } else if !is_in_blackout {
            let evidence =
                || format!("called an update backed that restarted voters left at {left_s:.1} s, in no blackout");
            findings.let_off(Excuse::VotersRestarted, line, epoch, evidence);
        }
    }
}

/// When the first peer started after the last time that all were stopped, unless one has had the update since.
fn lost_at_s(lines: &[Line], history: &History, until_s: f64, has_it: impl Fn(Digest) -> bool) -> Option<f64> {
    let (mut alive, mut lost_at_s) = (HashSet::new(), None);
    for line in lines.iter().take_while(|line| line.t <= until_s) {
        let Some(peer) = &line.peer else { continue };
        match line.entry {
            Entry::Online => {
                lost_at_s = alive.is_empty().then_some(line.t).or(lost_at_s);
                alive.insert(peer);
            }
            Entry::Offline { how } if how != Exit::Sleep => _ = alive.remove(peer),
            Entry::Applied { seal, .. } | Entry::CaughtUp { seal, .. } | Entry::Journaled { seal, .. } => {
                lost_at_s.take_if(|_| has_it(seal));
            }
            Entry::Stored { epoch, state } if history.checkpoint(epoch, state).is_some_and(&has_it) => lost_at_s = None,
            _ => {}
        }
    }
    lost_at_s
}
