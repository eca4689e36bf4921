//! Checks that a blackout with intact disks loses at most one epoch, unless the holders of more stay away (promise 6).

use std::collections::{BTreeMap, HashMap, HashSet};

use super::Promise::FreshAnswers;
use super::circles::Circles;
use super::holdings::{Holding, Holdings};
use super::{CALM_S, Excuse, Findings, Forks};
use crate::record::{self, Digest, Entry, Exit, History, Line, Name};
use crate::scenario::Deed;

/// How long a swarm waits for the holders of its newest epochs, once anybody is back.
pub(super) const WAIT_S: f64 = 20.0;
/// What a holder needs, once it is back, to read its disk and be heard.
const HEARD_AFTER_S: f64 = 10.0;

/// The time from when the last awake peer that has a state is stopped, until the swarm goes on.
struct Blackout<'a> {
    at_s: f64,
    /// The most closed epochs that had been told on the anchored branch.
    told: usize,
    /// The same for each peer, and for the newest anchor's head.
    told_by: BTreeMap<&'a Name, usize>,
    anchored: usize,
    /// The most that each peer could bring back.
    kept: BTreeMap<&'a Name, usize>,
    /// For each sleeper that was stopped since: when, and the most that it had on its disk.
    stopped: BTreeMap<&'a Name, (f64, usize)>,
    /// The most that had been told by peers whose disks were not harmed while they had it.
    told_unharmed: usize,
    sleepers: Vec<&'a Name>,
    /// Whether holders had every chance to keep up: no disk was harmed or full in the minute before. A `fill` that
    /// has ended counts only for the minute after its start.
    were_disks_sound: bool,
    first_return_s: Option<f64>,
    /// The first answer since on each branch, by how many updates from before that has.
    first_answers: BTreeMap<usize, &'a Line>,
}

impl<'a> Blackout<'a> {
    /// What a sleeper had only in memory goes with its process.
    fn stop_sleeper(&mut self, watch: &Watch<'a>, line: &Line) {
        for name in self.sleepers.extract_if(.., |name| Some(*name) == line.peer.as_ref()) {
            let on_disk = watch.holdings.peers[name].states().map(|seal| watch.history.closed(seal)).max();
            self.stopped.insert(name, (line.t, on_disk.unwrap_or(0)));
        }
    }

    fn loss(&self, left: usize) -> String {
        let Self { told, at_s, .. } = self;
        format!("went on with {left} of the {told} updates that were told before the blackout at {at_s:.1} s")
    }

    /// How many updates from before it lead to a seal.
    fn left(&self, history: &History, seal: Digest) -> usize {
        let base = history.ancestry(seal).find(|known| known.t <= self.first_return_s.unwrap_or(f64::MAX));
        base.map_or(0, |base| history.closed(base.sealed.seal))
    }
}

/// When a peer was awake, in no partition and with room on its disk, and when its disk was harmed.
#[derive(Default)]
struct Presence {
    cuts: usize,
    spans_s: Vec<(f64, f64)>,
    harmed_at_s: Vec<f64>,
}

impl Presence {
    fn span_s(&self, t: f64) -> Option<(f64, f64)> {
        self.spans_s.iter().copied().find(|(from_s, until_s)| (*from_s..=*until_s).contains(&t))
    }
}

struct Watch<'a> {
    lines: &'a [Line],
    history: &'a History<'a>,
    holdings: Holdings<'a>,
    presence: HashMap<&'a Name, Presence>,
    /// The last seal that each peer told since the last blackout.
    told: HashMap<&'a Name, Digest>,
    /// Those whose disks had what they last told, or the update before, and have been harmed since.
    robbed: HashSet<&'a Name>,
    disk_trouble_s: f64,
}

/// Gives the times at which blackouts began.
pub(super) fn check<'a>(
    lines: &'a [Line],
    history: &'a History<'a>,
    forks: &Forks,
    findings: &mut Findings,
) -> Vec<f64> {
    let (presence, told, robbed) = Default::default();
    let mut watch =
        Watch { lines, history, holdings: Holdings::new(history), presence, told, robbed, disk_trouble_s: f64::MIN };
    let (mut open, mut ended): (Vec<Blackout>, _) = (Vec::new(), Vec::new());
    let mut began_s = Vec::new();
    // An open run goes on from what its trusted peers have.
    let strangers = record::strangers(lines);
    for line in lines.iter().filter(|line| line.peer.as_ref().is_none_or(|peer| !strangers.contains(peer))) {
        let peer = line.peer.as_ref().and_then(|name| watch.holdings.peers.get(name));
        let was_running = peer.is_some_and(Holding::is_running);
        let was_stopped = peer.is_some_and(|peer| peer.exit.is_some_and(|how| how != Exit::Sleep));
        watch.follow(line);
        match line.entry {
            Entry::Offline { how } if !matches!(how, Exit::Sleep | Exit::End | Exit::Lost) => {
                open.iter_mut().for_each(|blackout| blackout.stop_sleeper(&watch, line));
                if was_running && !watch.holdings.peers.values().any(Holding::is_running) {
                    open.push(watch.begin(line.t));
                    began_s.push(line.t);
                }
            }
            Entry::Online => open.iter_mut().for_each(|blackout| _ = blackout.first_return_s.get_or_insert(line.t)),
            Entry::Applied { seal, backed, .. } | Entry::CaughtUp { seal, backed, .. } if !was_stopped => {
                for blackout in &mut open {
                    blackout.first_answers.entry(blackout.left(history, seal)).or_insert(line);
                }
                ended.extend(open.extract_if(.., |_| backed).map(|blackout| (blackout, seal, Some(line.t))));
            }
            // The organiser has chosen what to go on from.
            Entry::Anchored(_) if line.peer.is_none() => open.clear(),
            _ => {}
        }
    }
    // If no answer since is backed, the final history shows what the swarm went on from.
    if let Some(last) = (!open.is_empty()).then(|| history.last().pop()).flatten() {
        ended.extend(open.into_iter().map(|blackout| (blackout, last.sealed.seal, None)));
    }
    for (blackout, seal, backed_at_s) in &ended {
        // Unbacked answers would have yielded to the anchored branch, so a fork counts until one of them is backed.
        let is_forked = |answer: &Line| backed_at_s.iter().chain([&answer.t]).any(|t| forks.is_open(history, *t));
        let left = blackout.left(history, *seal);
        let Some(answer) = blackout.first_answers.get(&left).filter(|answer| !is_forked(answer)) else { continue };
        let epoch = history.seal(*seal).map_or(0, |known| known.sealed.epoch);
        if let Some(evidence) = watch.judge(blackout, answer, left) {
            findings.blame(FreshAnswers, answer, epoch, evidence);
        } else if left + 1 < blackout.told {
            findings.let_off(Excuse::UnsavedGivenUp, answer, epoch, || blackout.loss(left));
        }
    }
    began_s
}

impl<'a> Watch<'a> {
    fn follow(&mut self, line: &'a Line) {
        let before = line.peer.as_ref().and_then(|name| Some((name, self.holdings.peers.get(name)?)));
        let was_full = before.is_some_and(|(_, peer)| peer.is_full);
        if matches!(line.entry, Entry::Offline { how } if how.harms_disk()) || line.entry == Entry::StatesSwapped {
            let closed = |seal| self.history.closed(seal);
            let had_it = |(name, peer): &(&Name, &Holding)| {
                self.told.get(name).is_some_and(|told| peer.on_disk().any(|seal| closed(seal) + 1 >= closed(*told)))
            };
            self.robbed.extend(before.filter(had_it).map(|(name, _)| name));
        }
        self.holdings.follow(line);
        let Some(name) = &line.peer else { return };
        let presence = self.presence.entry(name).or_default();
        match line.entry {
            Entry::Applied { seal, .. } | Entry::CaughtUp { seal, .. } => {
                self.told.insert(name, seal);
                self.robbed.remove(name);
                return;
            }
            Entry::Cut { .. } => presence.cuts += 1,
            Entry::Healed { .. } => presence.cuts = presence.cuts.saturating_sub(1),
            Entry::Offline { how } if how.harms_disk() => presence.harmed_at_s.push(line.t),
            Entry::StatesSwapped => presence.harmed_at_s.push(line.t),
            Entry::Online | Entry::Offline { .. } | Entry::DiskFull { .. } | Entry::Disturbed { .. } => {}
            _ => return,
        }
        let peer = &self.holdings.peers[name];
        let is_fill = matches!(line.entry, Entry::Disturbed { deed: Deed::Fill, .. });
        if presence.harmed_at_s.last() == Some(&line.t) || (was_full && !is_fill) || peer.is_full {
            self.disk_trouble_s = line.t;
        }
        let since_s = presence.spans_s.pop_if(|(_, until_s)| until_s.is_infinite()).map(|(from_s, _)| from_s);
        presence.spans_s.extend(match peer.is_online() && presence.cuts == 0 && !peer.is_full {
            true => Some((since_s.unwrap_or(line.t), f64::INFINITY)),
            false => since_s.map(|from_s| (from_s, line.t)),
        });
    }

    fn begin(&mut self, at_s: f64) -> Blackout<'a> {
        let Self { history, holdings, .. } = &*self;
        let head = holdings.newest().map(|anchor| anchor.head);
        // What is sealed without knowledge of a rollback is undone by it too, though it comes later.
        let rollback = holdings.delivered_rollback();
        let knows_of_it = |seal| history.seal(seal).is_some_and(|it| it.sealed.rollback.unwrap_or(0) >= rollback);
        let closed = |seal: Digest| {
            let is_anchored = head
                .is_none_or(|head| history.descends(seal, head) && knows_of_it(seal) || history.descends(head, seal));
            (is_anchored && holdings.is_admissible(seal)).then(|| history.closed(seal))
        };
        let told_by: BTreeMap<_, _> =
            self.told.iter().filter_map(|(name, seal)| Some((*name, closed(*seal)?))).collect();
        let (told, anchored) = (told_by.values().copied().max().unwrap_or(0), head.and_then(closed).unwrap_or(0));
        let kept =
            holdings.peers.iter().filter_map(|(name, peer)| Some((*name, peer.states().filter_map(closed).max()?)));
        let were_disks_sound = self.disk_trouble_s < at_s - CALM_S && !holdings.peers.values().any(|peer| peer.is_full);
        let unharmed = told_by.iter().filter(|(name, _)| !self.robbed.contains(*name));
        let blackout = Blackout {
            told_unharmed: unharmed.map(|(_, told)| *told).max().unwrap_or(0),
            stopped: BTreeMap::new(),
            at_s,
            told,
            told_by,
            anchored,
            kept: kept.collect(),
            sleepers: holdings.peers.iter().filter(|(_, peer)| peer.at.is_some()).map(|(name, _)| *name).collect(),
            were_disks_sound,
            first_return_s: None,
            first_answers: BTreeMap::new(),
        };
        self.told.clear();
        blackout
    }

    /// Whether two peers had some way of finding each other at a time. It reads the record anew, so it is asked last.
    fn could_meet(&self, peers: [&Name; 2], t: f64) -> bool {
        let mut circles = Circles::new(self.lines);
        self.lines.iter().take_while(|line| line.t <= t).for_each(|line| circles.follow(line));
        circles.advance_to(t.next_up());
        circles.iter().any(|circle| peers.iter().all(|peer| circle.members.contains(peer)))
    }

    /// The swarm has gone on, with this answer and so many updates from before.
    fn judge(&self, blackout: &Blackout, answer: &Line, left: usize) -> Option<String> {
        let (t, own_name) = (answer.t, answer.peer.as_ref()?);
        let Blackout { at_s, told, ref kept, .. } = *blackout;
        if left + 1 >= told {
            return None;
        }
        let loss = blackout.loss(left);
        let is_intact =
            |name: &Name, until_s: f64| !self.presence[name].harmed_at_s.iter().any(|it| (at_s..until_s).contains(it));
        // It waits for what it can know of: the anchored head, and the epochs of those who are back.
        let is_present =
            |name: &Name| self.presence[name].span_s(t - HEARD_AFTER_S).is_some_and(|(_, until_s)| until_s >= t);
        let knows_more = blackout.anchored > left
            || blackout.told_by.iter().any(|(name, told)| *told > left && is_present(name) && is_intact(name, t));
        // A peer that only slept through it has no reason to wait.
        let by_s = if knows_more && !blackout.sleepers.contains(&own_name) {
            f64::max(t, blackout.first_return_s.unwrap_or(t) + WAIT_S)
        } else {
            t
        };
        let own_span_s = self.presence[own_name].span_s(t);
        let listening_from_s = own_span_s.map_or(f64::INFINITY, |(from_s, _)| from_s.max(at_s));
        let is_back = |name: &Name| {
            let is_heard = |(from_s, until_s): &(f64, f64)| {
                let heard_at_s = from_s.max(listening_from_s) + HEARD_AFTER_S;
                heard_at_s <= by_s && *until_s >= t.max(heard_at_s)
            };
            self.presence[name].spans_s.iter().any(is_heard)
                && is_intact(name, by_s)
                && self.could_meet([name, own_name], by_s - HEARD_AFTER_S)
        };
        let mut brought = kept.iter().map(|(name, closed)| match blackout.stopped.get(name) {
            Some((at_s, on_disk)) if *at_s <= t => (name, *closed.min(on_disk)),
            _ => (name, *closed),
        });
        if let Some((name, closed)) = brought.find(|(name, closed)| *closed > left && is_back(name)) {
            return Some(format!("{loss}, though {name} was back in time with {closed}"));
        }
        let most = kept.values().copied().max().unwrap_or(0);
        (most + 1 < blackout.told_unharmed && blackout.were_disks_sound)
            .then(|| format!("{loss}, since no disk had more than {most}"))
    }
}
