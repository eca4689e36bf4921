//! Checks that peers who can reach each other are in step, and on one history, after a minute of calm (promise 4).

use std::collections::{BTreeMap, HashMap, HashSet};

use super::Findings;
use super::Promise::CatchingUp;
use super::circles::Circles;
use crate::record::{Digest, Entry, Exit, History, Line, Name};
use crate::scenario::Deed;

/// After this long without churn, every awake and connected peer is within one epoch of the newest.
pub const CALM_S: f64 = 60.0;
/// A peer with a full disk follows the seals in private. Once it has room, it has this long to write its mark and say so.
const FIND_ROOM_S: f64 = 10.0;
/// Peers are compared whenever a new seal is taken, and at least this often.
const COMPARE_EVERY_S: f64 = 1.0;

#[derive(Default)]
struct Peer {
    exit: Option<Exit>,
    /// What this process last applied or caught up to.
    at: Option<(u64, Digest)>,
    /// Whether its disk has ever seen the swarm, and so knows more addresses than the invitation's.
    has_joined: bool,
    down_mbit: Option<f64>,
    /// A peer that cannot write its mark may not say where it is. Infinite while its disk is full.
    disk_full_until_s: Option<f64>,
    link_changed_at_s: Option<f64>,
}

impl Peer {
    fn epoch(&self) -> u64 {
        self.at.map_or(0, |(epoch, _)| epoch)
    }

    fn download_s(&self, bytes: Option<u64>) -> f64 {
        bytes.zip(self.down_mbit).map_or(0.0, |(bytes, mbit)| bytes as f64 * 8.0 / (mbit * 1e6))
    }
}

struct Swarm<'a> {
    history: &'a History<'a>,
    /// The median time from one seal to the next.
    epoch_s: f64,
    peers: BTreeMap<&'a Name, Peer>,
    circles: Circles<'a>,
    churn_at_s: f64,
    /// Each peer is reported once in a calm.
    blamed: HashSet<&'a Name>,
}

pub(super) fn check<'a>(lines: &'a [Line], history: &'a History<'a>, findings: &mut Findings) {
    let epoch_s = median_epoch_s(history);
    let ((peers, blamed), circles) = (Default::default(), Circles::new(lines));
    let mut swarm = Swarm { history, epoch_s, peers, circles, churn_at_s: f64::MAX, blamed };
    let mut taken = HashSet::new();
    let (mut compare_at_s, mut previous_s) = (f64::MIN, f64::MIN);
    for line in lines {
        // What is compared has held from the previous line until this one.
        let is_due = line.t >= compare_at_s || is_churn(&line.entry);
        if is_due && line.t > previous_s && line.t - swarm.churn_at_s > CALM_S {
            swarm.compare(line.t, findings);
            compare_at_s = line.t + COMPARE_EVERY_S;
        }
        previous_s = line.t;
        swarm.follow(line);
        if let Entry::Applied { seal, .. } | Entry::CaughtUp { seal, .. } = line.entry
            && taken.insert(seal)
        {
            compare_at_s = line.t;
        }
    }
}

fn is_churn(entry: &Entry) -> bool {
    use Entry::{Cut, Disturbed, Healed, Offline, Online};
    matches!(entry, Online | Offline { .. } | Cut { .. } | Healed { .. } | Disturbed { deed: Deed::Readdress, .. })
}

fn median_epoch_s(history: &History) -> f64 {
    let since_parent_s = |seal, parent: Option<_>| Some(history.seal(seal)?.t - history.seal(parent?)?.t);
    let steps = history.seals().filter(|sealed| sealed.is_step());
    let mut times: Vec<f64> = steps.filter_map(|sealed| since_parent_s(sealed.seal, sealed.parent)).collect();
    times.sort_by(f64::total_cmp);
    times.get(times.len() / 2).copied().unwrap_or(f64::MAX)
}

impl<'a> Swarm<'a> {
    fn follow(&mut self, line: &'a Line) {
        let Some(name) = &line.peer else { return };
        if matches!(line.entry, Entry::Doing { .. } | Entry::Offered(_)) {
            return;
        }
        self.circles.follow(line);
        if is_churn(&line.entry) {
            self.churn_at_s = line.t;
            self.blamed.clear();
        }
        let peer = self.peers.entry(name).or_default();
        match line.entry {
            Entry::Online => {
                peer.at = peer.at.filter(|_| peer.exit == Some(Exit::Sleep));
                peer.has_joined &= peer.exit != Some(Exit::Wipe);
            }
            Entry::Offline { how } => peer.exit = Some(how),
            Entry::Link { down_mbit, .. } => (peer.down_mbit, peer.link_changed_at_s) = (down_mbit, Some(line.t)),
            Entry::DiskFull { on } | Entry::Disturbed { deed: Deed::Fill, on, .. } => {
                peer.disk_full_until_s = Some(if on { f64::INFINITY } else { line.t })
            }
            Entry::Applied { epoch, seal, .. } | Entry::CaughtUp { epoch, seal, .. } => {
                peer.at = Some((epoch, seal));
                peer.has_joined |= epoch > 0;
            }
            _ => {}
        }
    }

    fn compare(&mut self, t: f64, findings: &mut Findings) {
        self.circles.advance_to(t);
        let calm_s = t - self.churn_at_s;
        for circle in self.circles.iter() {
            // A newcomer may have had no time to be told anything, so only the invitation is sure to lead it in.
            let members = circle.members.iter().map(|&name| (name, &self.peers[name]));
            let members: Vec<_> = members.filter(|(_, peer)| circle.is_listed || peer.has_joined).collect();
            let newest = members.iter().filter_map(|(name, peer)| Some((peer.at?, *name))).max();
            let Some(((newest, newest_seal), leader)) = newest else { continue };
            let mut parted: HashMap<Digest, Option<f64>> = HashMap::new();
            for (name, peer) in members {
                if self.blamed.contains(name) || !self.is_bound(peer, t) {
                    continue;
                }
                let parted_at_s = peer.at.and_then(|(_, seal)| {
                    *parted.entry(seal).or_insert_with(|| parted_at_s(self.history, seal, newest_seal))
                });
                let fault = match peer.at {
                    None if newest > 1 => "has not caught up".into(),
                    Some((epoch, _)) if newest - epoch > 1 => format!("is at epoch {epoch}"),
                    _ if parted_at_s.is_some_and(|at_s| t - at_s > CALM_S) => "is on another history".into(),
                    _ => continue,
                };
                let evidence = format!("{fault} while {leader} is at epoch {newest}, {calm_s:.1} s after any churn");
                findings.add(CatchingUp, t, Some(name), peer.epoch(), evidence);
                self.blamed.insert(name);
            }
        }
    }

    /// Physics makes three exceptions: a link too thin for an update an epoch or a state a minute, and a full disk.
    fn is_bound(&self, peer: &Peer, t: f64) -> bool {
        let start = self.history.start();
        let update_s = peer.download_s(start.and_then(|start| start.update_bytes));
        let state_s = peer.download_s(start.and_then(|start| start.state_bytes));
        let allowed_s = if state_s > CALM_S { CALM_S + state_s } else { CALM_S };
        let since_s = peer.link_changed_at_s.map_or(self.churn_at_s, |at_s| at_s.max(self.churn_at_s));
        let can_mark = peer.disk_full_until_s.is_none_or(|until_s| t - until_s > FIND_ROOM_S);
        can_mark && update_s <= self.epoch_s && t - since_s > allowed_s
    }
}

/// Since when two seals have been on rival branches. `None` if one descends from the other.
fn parted_at_s(history: &History, a: Digest, b: Digest) -> Option<f64> {
    let mut walks = [history.ancestry(a).peekable(), history.ancestry(b).peekable()];
    let mut first_own_s = [None, None];
    // Every turn takes a seal from one of two finite walks.
    loop {
        let [a, b] = [walks[0].peek()?.sealed, walks[1].peek()?.sealed];
        if a.seal == b.seal {
            return Some(f64::max(first_own_s[0]?, first_own_s[1]?));
        }
        let higher = usize::from(b.epoch > a.epoch);
        first_own_s[higher] = walks[higher].next().map(|known| known.t);
    }
}
