//! Says whether a record shows a swarm that only its organiser can help.

use super::holdings::Holdings;
use super::{Findings, Gaps, anchors};
use crate::record::{History, Line};

/// What the protocol cannot get over by itself, if those who are offline stay away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    /// More voters had old disks than the log bears, and it has forked.
    Forked,
    /// No peer that is online has the floor, or a state that descends from it.
    NoState,
    /// The peers that are online do not have a quorum's vote files.
    NoQuorum,
    /// The best state of the peers that are online is over 100 updates short of the backed epoch.
    NoBackedState,
}

/// The limit that the swarm is at, at the end of a merged record of a run that is still going on.
pub fn limit_reached(lines: &[Line]) -> Option<Limit> {
    let history = History::of(lines);
    let forks = anchors::check(lines, &history, &Gaps::of(lines), &mut Findings::default());
    let mut holdings = Holdings::new(&history);
    lines.iter().for_each(|line| holdings.follow(line));
    let online: Vec<_> = holdings.peers.iter().filter(|(_, peer)| peer.is_online()).map(|(name, _)| *name).collect();
    if forks.is_open(&history, f64::MAX) {
        Some(Limit::Forked)
    } else if holdings.lack_state(&online) {
        Some(Limit::NoState)
    } else if holdings.lack_quorum(&online) {
        Some(Limit::NoQuorum)
    } else {
        holdings.lack_backed(&online).then_some(Limit::NoBackedState)
    }
}
