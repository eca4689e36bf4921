//! Checks that a peer which starts tells its user nothing from the past, and one that wakes only as unconfirmed (promise 6).

use std::collections::HashMap;

use super::Promise::FreshAnswers;
use super::confirmations::Confirmations;
use super::{CALM_S, Excuse, Findings, Gaps, Saves};
use crate::record::{Digest, Entry, Exit, History, Line, Name};

/// The checkpoints that were saved by a time, in an era or before. Voters who are cut off from an order of the
/// organiser's go on in the era before, and cannot know what is saved after it.
#[derive(Clone, Copy)]
struct Known {
    by_s: f64,
    era: u64,
}

#[derive(Default)]
struct Peer {
    exit: Option<Exit>,
    /// What it last told in this life or an earlier one.
    told: Option<Digest>,
    /// When it last started.
    born_at_s: f64,
    /// The same, until its first answer.
    started_at_s: Option<f64>,
    /// When it started or woke, and the best seal that had been told as backed by then, until its first backed answer.
    returned: Option<(f64, Option<Digest>)>,
}

struct Answers<'a> {
    history: &'a History<'a>,
    saves: &'a Saves<'a>,
    gaps: &'a Gaps<'a>,
    peers: HashMap<&'a Name, Peer>,
    /// The seal with the most closed epochs that any peer has told as backed since the last anchor, or else its head.
    best: Option<Digest>,
}

pub(super) fn check(lines: &[Line], history: &History, gaps: &Gaps, saves: &Saves, findings: &mut Findings) {
    let mut answers = Answers { history, saves, gaps, peers: HashMap::new(), best: None };
    let mut confirmations = Confirmations::default();
    for line in lines {
        confirmations.follow(line);
        if let Entry::Anchored(anchor) = &line.entry {
            answers.best = Some(anchor.head);
        }
        let Some(name) = &line.peer else { continue };
        let peer = answers.peers.entry(name).or_default();
        let (seal, is_backed) = match line.entry {
            Entry::Applied { seal, backed, .. } | Entry::CaughtUp { seal, backed, .. } => (seal, backed),
            Entry::Backed { on: true } => match peer.told.filter(|_| peer.started_at_s.is_none()) {
                Some(seal) => (seal, true),
                None => continue,
            },
            _ => {
                peer.follow(line, answers.best);
                continue;
            }
        };
        let epoch = history.seal(seal).map_or(0, |known| known.sealed.epoch);
        let Some(evidence) = answers.judge(name, line.t, seal, is_backed) else { continue };
        let has_all_until = |by_s| answers.lacks_saved(seal, Known { by_s, era: u64::MAX }, line.t).is_none();
        if !is_backed && confirmations.unaware_from_s(name).is_some_and(has_all_until) {
            findings.let_off(Excuse::ConfirmedUnaware, line, epoch, || evidence);
        } else {
            findings.blame(FreshAnswers, line, epoch, evidence);
        }
    }
}

impl Peer {
    fn follow(&mut self, line: &Line, best: Option<Digest>) {
        match line.entry {
            Entry::Online => {
                self.returned = Some((line.t, best));
                if self.exit.take() != Some(Exit::Sleep) {
                    (self.started_at_s, self.born_at_s) = (Some(line.t), line.t);
                }
            }
            Entry::Offline { how } => self.exit = Some(how),
            _ => {}
        }
    }
}

impl<'a> Answers<'a> {
    /// Takes in an answer, and says what is wrong with it.
    fn judge(&mut self, name: &'a Name, t: f64, seal: Digest, is_backed: bool) -> Option<String> {
        let backing_era = is_backed.then(|| self.backing_era(seal, t - CALM_S, t)).flatten();
        let peer = self.peers.entry(name).or_default();
        let started_at_s = peer.started_at_s.take();
        peer.told = Some(seal);
        if !is_backed {
            let epoch = self.lacks_saved(seal, Known { by_s: started_at_s?, era: u64::MAX }, t)?;
            return Some(format!("started and answered from below the checkpoint saved at epoch {epoch}"));
        }
        let era = backing_era.unwrap_or(u64::MAX);
        let (returned, born_at_s) = (peer.returned.take(), peer.born_at_s);
        self.best = self.best.into_iter().chain([seal]).max_by_key(|seal| self.history.closed(*seal));
        let is_since_start = || returned.is_none() || self.backing_era(seal, born_at_s, t).is_some();
        returned.and_then(|(by_s, best)| self.judge_first_backed(Known { by_s, era }, best, t, seal)).or_else(|| {
            let is_vouched = backing_era.is_some() && is_since_start() || self.history.anchors(f64::MIN..=t).is_empty();
            (!is_vouched)
                .then(|| "called its epoch backed, though no anchor of the last minute and this life backs it".into())
        })
    }

    /// A swarm may lose unsaved epochs, but only an anchor that was made since the peer's return can tell it so.
    fn judge_first_backed(&self, on_return: Known, best: Option<Digest>, t: f64, seal: Digest) -> Option<String> {
        let fault = "came back and, as if backed, answered";
        if let Some(epoch) = self.lacks_saved(seal, on_return, t) {
            return Some(format!("{fault} from below the checkpoint saved at epoch {epoch}"));
        }
        let (closed, best_closed) = (self.history.closed(seal), self.history.closed(best?));
        (closed + 1 < best_closed && self.backing_era(seal, on_return.by_s, t).is_none())
            .then(|| format!("{fault} with {closed} updates where the swarm had told {best_closed}"))
    }

    /// The epoch of the newest of some saved checkpoints, if a seal does not descend from it.
    fn lacks_saved(&self, seal: Digest, Known { by_s, era }: Known, t: f64) -> Option<u64> {
        let newest = self.saves.newest_up_to(era, by_s, t);
        newest.filter(|saved| !self.history.descends(seal, saved.seal)).map(|saved| saved.epoch)
    }

    /// The era of the last anchor between two times whose head a seal descends from. One in a lost log may be of any era.
    fn backing_era(&self, seal: Digest, from_s: f64, until_s: f64) -> Option<u64> {
        let anchors = self.history.anchors(from_s..=until_s);
        let backing = anchors.iter().rfind(|(_, anchor)| self.history.descends(seal, anchor.head));
        backing
            .map(|(_, anchor)| anchor.era)
            .or_else(|| self.gaps.any_lost_between(from_s, until_s).then_some(u64::MAX))
    }
}
