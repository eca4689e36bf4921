//! What a case may have beside its swarm and its storm. Each feature is drawn from a random stream of its own, so any
//! combination comes up, and a new feature changes nothing else that a seed draws.

use std::collections::BTreeSet;
use std::fmt;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

/// One of those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Feature {
    /// Messages overtake chunks, as over QUIC.
    Overtaking,
    /// Most pairs of peers that cannot be dialled can punch a hole. They do where the dialable uplinks are short.
    Punching,
    /// Peers keep only one state in memory, as those of a large model do.
    OneState,
    /// A codec other than `f32`.
    Codec,
    /// The owners run the optimizer.
    Muon,
    /// If they do, and there is a codec, it is `trellis`, as `init` chooses for a large model.
    Trellis,
    /// The trainers take local steps.
    LocalSteps,
    /// The optimizer is more work than those who can be dialled could do, so others keep shards too.
    UndialableKeepers,
    /// The run takes strangers.
    Open,
    /// If so, it may trust fewer machines than `init` ever advises.
    FewTrusted,
    /// If so, a few more strangers turn hostile, and stay so through the calm.
    Attackers,
    /// The organiser amends the run during the storm.
    Amendments,
    /// If so, a copy of its folder gives peers rivals of the confirmed amendments, unless the storm has a forced recovery.
    RivalAmendments,
    /// The first peer is the steward.
    Steward,
    /// The run begins with an older version of the protocol. If it is amended, it may be upgraded.
    OldVersion,
    /// So many peers that a roster has several groups.
    SeveralGroups,
    /// Epochs are computed faster than the dialable uplinks can pass updates on.
    ShortUplinks,
    /// Up to a quarter of the machines miscalculate their steps for a while.
    WrongSteps,
    /// Peers come back with an empty folder, and so with a new key.
    EmptyFolders,
    /// Peers come back with old disks, as snapshots or copied back, often while the others are away.
    OldDisks,
    /// Disks have no room for new files, while the mark can still be overwritten.
    FullDisks,
    /// Disks hang.
    HungDisks,
    /// One read of a sound file fails, mostly the first after a restart.
    FailedReads,
    /// Pairs of peers cannot reach each other.
    BrokenPairs,
    /// Some classes of peers have a monthly cap, and so sum and serve only where nobody else can.
    Caps,
}

/// The share of the seeds that have each. What most runs have is the usual case.
const CHANCES: &[(Feature, f64)] = &[
    (Feature::Overtaking, 0.8),
    (Feature::Punching, 0.9),
    (Feature::OneState, 0.55),
    (Feature::Codec, 0.7),
    (Feature::Muon, 0.55),
    (Feature::Trellis, 0.75),
    (Feature::LocalSteps, 0.12),
    (Feature::UndialableKeepers, 0.1),
    (Feature::Open, 0.3),
    (Feature::Attackers, 0.6),
    (Feature::Amendments, 0.55),
    (Feature::RivalAmendments, 0.3),
    (Feature::Steward, 0.75),
    (Feature::OldVersion, 0.15),
    (Feature::SeveralGroups, 0.125),
    (Feature::ShortUplinks, 0.4),
    (Feature::WrongSteps, 0.1),
    (Feature::EmptyFolders, 0.1),
    (Feature::OldDisks, 0.6),
    (Feature::FullDisks, 0.1),
    (Feature::FailedReads, 0.1),
    (Feature::HungDisks, 0.08),
    (Feature::BrokenPairs, 0.08),
    (Feature::Caps, 0.15),
    (Feature::FewTrusted, 0.25),
];

/// No run can have both of a pair, so a case with the first goes without the second.
const EXCLUSIONS: &[(Feature, Feature)] = &[
    (Feature::OldVersion, Feature::Trellis),
    (Feature::OldVersion, Feature::LocalSteps),
    (Feature::OldVersion, Feature::UndialableKeepers),
    (Feature::OldVersion, Feature::Open),
    (Feature::SeveralGroups, Feature::UndialableKeepers),
    (Feature::UndialableKeepers, Feature::ShortUplinks),
    (Feature::UndialableKeepers, Feature::LocalSteps),
    (Feature::LocalSteps, Feature::Trellis),
    (Feature::LocalSteps, Feature::Open),
];

impl Feature {
    /// Every one.
    pub fn all() -> impl Iterator<Item = Self> {
        CHANCES.iter().map(|(feature, _)| *feature)
    }

    /// Those that a seed has.
    pub fn drawn_by(seed: u64) -> BTreeSet<Self> {
        let has =
            |(feature, chance): &&(Self, f64)| super::stream(seed, &format!("has {feature}")).random_bool(*chance);
        CHANCES.iter().filter(has).map(|(feature, _)| *feature).collect()
    }

    /// Those of some features that one run can have together.
    pub fn compatible(features: &BTreeSet<Self>) -> BTreeSet<Self> {
        let mut kept = features.clone();
        for (first, second) in EXCLUSIONS {
            if kept.contains(first) {
                kept.remove(second);
            }
        }
        kept
    }

    /// The stream from which its details are drawn.
    pub(super) fn stream(self, seed: u64) -> ChaCha8Rng {
        super::stream(seed, &self.to_string())
    }
}

impl fmt::Display for Feature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
