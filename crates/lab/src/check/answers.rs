//! Checks that a peer which starts or wakes tells its user nothing from the past, except as unconfirmed (promise 6).

use std::collections::{HashMap, HashSet};

use super::Promise::FreshAnswers;
use super::{CALM_S, Excuse, Findings, Gaps, Saves};
use crate::record::{Digest, Entry, Exit, History, Line, Name};

/// A peer that calls its epoch backed has had word of every checkpoint that was saved this long before.
const KNOWN_AFTER_S: f64 = CALM_S;
/// With fewer voters than this, one of them may go on alone.
const LONE_VOTERS: usize = 4;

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
    /// What it last told in this life or an earlier one, and until when its process had that state.
    told: Option<(Digest, f64)>,
    /// When it last started.
    born_at_s: f64,
    /// The same, until its first answer.
    started_at_s: Option<f64>,
    /// When it started or woke, and the best seal that had been told as backed by then, until its first backed answer.
    returned: Option<(f64, Option<Digest>)>,
    /// What its disk knows of.
    knows: Option<Known>,
    /// The epoch and the state of the last checkpoint that it has called saved with this disk.
    called_saved: Option<(u64, Digest)>,
}

struct Answers<'a> {
    history: &'a History<'a>,
    saves: &'a Saves<'a>,
    gaps: &'a Gaps<'a>,
    peers: HashMap<&'a Name, Peer>,
    /// The seal with the most closed epochs that any peer has told as backed since the last anchor, or else its head.
    best: Option<Digest>,
    /// Who has been one of fewer than four voters.
    lone_voters: HashSet<&'a Name>,
}

pub(super) fn check(lines: &[Line], history: &History, gaps: &Gaps, saves: &Saves, findings: &mut Findings) {
    let mut answers = Answers { history, saves, gaps, peers: HashMap::new(), best: None, lone_voters: HashSet::new() };
    for line in lines {
        if let Entry::Anchored(anchor) = &line.entry {
            answers.best = Some(anchor.head);
            let are_few = anchor.voters.len() < LONE_VOTERS;
            answers.lone_voters.extend(anchor.voters.iter().map(|(name, _)| name).filter(|_| are_few));
            // The charter's first voter is in no anchor's list if the first anchor hands over.
            answers.lone_voters.extend(anchor.signers.iter().filter(|_| anchor.signers.len() == 1));
        }
        let Some(name) = &line.peer else { continue };
        let peer = answers.peers.entry(name).or_default();
        let (seal, is_backed) = match line.entry {
            Entry::Applied { seal, backed, .. } | Entry::CaughtUp { seal, backed, .. } => (seal, backed),
            Entry::Backed { on: true } => match peer.told.filter(|_| peer.started_at_s.is_none()) {
                Some((seal, _)) => (seal, true),
                None => continue,
            },
            _ => {
                peer.follow(line, answers.best);
                continue;
            }
        };
        let at_start = peer.started_at_s.filter(|_| !is_backed).map(|by_s| Known { by_s, era: u64::MAX });
        let epoch = history.seal(seal).map_or(0, |known| known.sealed.epoch);
        if let Some(evidence) = answers.judge(name, line.t, seal, is_backed) {
            findings.blame(FreshAnswers, line, epoch, evidence);
        } else if let Some(saved) = at_start.and_then(|known| answers.lacks_saved(seal, known, line.t)) {
            let evidence = || format!("started and answered from below the checkpoint saved at epoch {saved}");
            findings.let_off(Excuse::UnbackedBelowSaved, line, epoch, evidence);
        }
    }
}

impl Peer {
    fn follow(&mut self, line: &Line, best: Option<Digest>) {
        match line.entry {
            Entry::Online => {
                self.returned = Some((line.t, best));
                self.called_saved.take_if(|_| self.exit.is_some_and(Exit::replaces_disk));
                if self.exit.take() != Some(Exit::Sleep) {
                    (self.started_at_s, self.born_at_s) = (Some(line.t), line.t);
                }
            }
            Entry::Offline { how } => {
                self.exit = Some(how);
                self.called_saved.take_if(|_| how.replaces_disk());
                if let Some((_, until_s)) = self.told.as_mut().filter(|_| how != Exit::Sleep) {
                    *until_s = until_s.min(line.t);
                }
                self.knows = self.knows.filter(|_| !how.replaces_disk());
            }
            Entry::ToldSaved { epoch, state } => self.called_saved = Some((epoch, state)),
            _ => {}
        }
    }
}

impl<'a> Answers<'a> {
    /// Takes in an answer, and says what is wrong with it.
    fn judge(&mut self, name: &'a Name, t: f64, seal: Digest, is_backed: bool) -> Option<String> {
        let backing_era = is_backed.then(|| self.backing_era(seal, t - CALM_S, t)).flatten();
        let peer = self.peers.entry(name).or_default();
        let (started_at_s, knows) = (peer.started_at_s.take(), peer.knows);
        peer.told = Some((seal, if peer.exit.is_none_or(|how| how == Exit::Sleep) { f64::INFINITY } else { t }));
        if !is_backed {
            return self.judge_unbacked(name, started_at_s?, knows, t, seal);
        }
        let era = backing_era.unwrap_or(u64::MAX);
        let until_s = knows.map_or(f64::MIN, |known| known.by_s).max(t - KNOWN_AFTER_S);
        peer.knows = Some(Known { by_s: until_s, era });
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

    /// A peer that has just started may answer from below a saved checkpoint that it knows nothing of, on a branch that
    /// was running or as one of fewer than four voters.
    fn judge_unbacked(
        &self,
        name: &Name,
        started_at_s: f64,
        knows: Option<Known>,
        t: f64,
        seal: Digest,
    ) -> Option<String> {
        let at_start = Known { by_s: started_at_s, era: u64::MAX };
        let epoch = self.lacks_saved(seal, at_start, t)?;
        let has_left = |&(epoch, state): &(u64, Digest)| {
            let saved = self.history.checkpoint(epoch, state);
            saved.is_some_and(|saved| !self.history.descends(seal, saved) && !self.saves.is_released(saved, t))
        };
        let called_saved = self.peers[name].called_saved.filter(has_left).map(|(epoch, _)| epoch);
        if let Some(epoch) = called_saved.or_else(|| self.lacks_saved(seal, knows?, t)) {
            return Some(format!(
                "started and answered from below the checkpoint saved at epoch {epoch}, which it knew of"
            ));
        }
        let is_running_below = |(other, peer): (&&Name, &Peer)| {
            let told = peer.told.filter(|(_, until_s)| *other != name && *until_s >= started_at_s);
            told.is_some_and(|(seal, _)| self.lacks_saved(seal, at_start, t).is_some())
        };
        let has_old_quorum = || {
            self.backing_era(seal, started_at_s, t)
                .is_some_and(|era| self.lacks_saved(seal, Known { era, ..at_start }, t).is_none())
        };
        (!self.lone_voters.contains(name) && !self.peers.iter().any(is_running_below) && !has_old_quorum())
            .then(|| format!("started a branch from below the checkpoint saved at epoch {epoch}"))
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
