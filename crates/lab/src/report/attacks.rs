//! Who has attacked, and how far they got.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Exposure, Participant};
use crate::check::{Promise, Violation};
use crate::record::{self, Entry, Line, Name};
use crate::scenario::Attack;

/// An open run lets a stranger have twice a usual weight and twice a usual length. This leaves as much again.
const LIE_WEIGHT_MAX: f64 = 8.0;
/// An honest peer makes no more in an epoch.
const HELD_CONTRIBUTIONS_MAX: f64 = 6.0;

/// The worst that any honest peer has met.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attacks {
    /// In the order in which they turned.
    pub attackers: Vec<Attacker>,
    /// See [`Exposure::false_share`].
    pub false_share: f64,
    /// See [`Exposure::lie_weight`].
    pub lie_weight: f64,
    /// See [`Exposure::held_bytes`].
    pub held_mb: f64,
    /// See [`Exposure::held_contributions`].
    pub held_contributions: f64,
    /// The longest time in which nothing was saved, from the first attack on.
    pub unsaved_s: f64,
}

/// A peer that has turned hostile.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attacker {
    /// Which.
    pub peer: Name,
    /// When.
    pub t: f64,
    /// In what way.
    pub how: Attack,
}

/// A peer that the swarm has expelled.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Expulsion {
    /// Which.
    pub peer: Name,
    /// When.
    pub t: f64,
    /// Why.
    pub reason: String,
    /// Whether it was hostile.
    pub attacked: bool,
}

impl Attacks {
    pub(super) fn of(lines: &[Line], peers: &[Participant], duration_s: f64) -> Option<Self> {
        let attackers =
            Vec::from_iter(record::attackers(lines).map(|(peer, t, how)| Attacker { peer: peer.clone(), t, how }));
        let first_s = attackers.first()?.t;
        let saves = lines.iter().filter(|line| matches!(line.entry, Entry::Saved { .. }) && line.t > first_s);
        let times_s = Vec::from_iter([first_s].into_iter().chain(saves.map(|line| line.t)).chain([duration_s]));
        let most = |of: fn(&Exposure) -> f64| peers.iter().map(|peer| of(&peer.measured.exposure)).fold(0.0, f64::max);
        Some(Self {
            attackers,
            false_share: most(|it| it.false_share),
            lie_weight: most(|it| it.lie_weight),
            held_mb: most(|it| it.held_bytes as f64 / 1e6),
            held_contributions: most(|it| it.held_contributions),
            unsaved_s: times_s.windows(2).map(|pair| pair[1] - pair[0]).fold(0.0, f64::max),
        })
    }
}

impl fmt::Display for Attacks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { attackers, false_share, lie_weight, held_mb, held_contributions, unsaved_s } = self;
        let (count, percent) = (attackers.len(), 100.0 * false_share);
        writeln!(
            f,
            "Attackers    {count}. At worst, {percent:.0}% of a chunk was false, and a liar counted as {lie_weight:.1} peers;"
        )?;
        write!(
            f,
            "             a peer kept {held_mb:.1} MB for them, and {held_contributions:.1} contributions for one; "
        )?;
        writeln!(f, "nothing was saved for {unsaved_s:.0} s")
    }
}

/// The bounds that attackers have broken at one peer. They are measured over the whole run, and so have its end for a time.
pub(super) fn violations(peer: &Participant, t: f64) -> impl Iterator<Item = Violation> {
    let Exposure { lie_weight, held_contributions, .. } = peer.measured.exposure;
    let broken = [
        (lie_weight > LIE_WEIGHT_MAX)
            .then(|| format!("stepped with a lie that counts as {lie_weight:.0} honest peers")),
        (held_contributions > HELD_CONTRIBUTIONS_MAX)
            .then(|| format!("kept the bytes of {held_contributions:.1} contributions for one invitation")),
    ];
    let (promise, name) = (Promise::AttackersBounded, peer.enrolled.name.clone());
    broken.into_iter().flatten().map(move |evidence| Violation {
        promise,
        peer: Some(name.clone()),
        epoch: 0,
        t,
        evidence,
    })
}
