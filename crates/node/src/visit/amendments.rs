//! The amendments that a run has, which may be more than the seal of a state knows of.

use std::time::Duration;

use swarmstep_protocol::{Amendments, Anchor, AnchorBody, Charter, Course, PeerKey, Proof, Seal, Settings};

use super::{FetchError, Visit};
use crate::Ed25519Verifier;

/// How long a peer that says that it has more amendments gets to show them.
const PATIENCE: Duration = Duration::from_secs(10);

/// What the peers in reach, and the visit's own folder, know of a run's amendments.
#[derive(Clone, Debug, Default)]
pub struct KnownAmendments {
    /// The longest list that has been seen.
    pub newest: Amendments,
    /// The length of the longest that a peer has spoken of. It is more than that list's if the peer has not shown its own.
    pub count: usize,
}

impl KnownAmendments {
    /// Those among the `records` of a peer's log of handovers.
    pub(super) fn on_disk(records: &[Anchor]) -> Self {
        let newest = records.iter().rev().find_map(|record| match &record.proof {
            Proof::Amendments(amendments) => Some(Amendments::clone(amendments)),
            _ => None,
        });
        let newest = newest.unwrap_or_default();
        let ordered = records.iter().rfind(|it| matches!(it.proof, Proof::Order { .. } | Proof::OrderUnder { .. }));
        let ordered = ordered.and_then(Anchor::ordered_amendments).filter(|it| !newest.includes(it));
        Self { newest: ordered.cloned().unwrap_or(newest), count: 0 }
    }

    pub(super) fn add(&mut self, shown: &Amendments) {
        if shown.list().len() > self.newest.list().len() {
            self.newest = shown.clone();
        }
    }

    /// False if a peer has more, and has not shown them.
    pub fn is_whole(&self) -> bool {
        self.newest.list().len() >= self.count
    }

    /// The course on which the run goes on from the state of a seal, by the `first` and the `last` anchor of its log. In a pause
    /// and at a rollback, epochs pass and amendments begin while the state stays that seal's.
    pub(super) fn course_after(&self, charter: &Charter, seal: &Seal, first: &AnchorBody, last: &AnchorBody) -> Course {
        let at_state = [first, last].into_iter().filter(|anchor| anchor.head.closed == seal.closed);
        let epoch = at_state.map(|anchor| anchor.reached).fold(seal.epoch, Ord::max);
        seal.course().next(charter, &self.newest, epoch, seal.closed)
    }
}

impl Visit {
    /// Whether this run's organiser has signed these.
    pub fn are_genuine(&self, amendments: &Amendments) -> bool {
        amendments.check(self.charter.charter(), &PeerKey(self.charter.run().organiser.0), &Ed25519Verifier).is_ok()
    }

    /// The settings of the next epoch, and then of each later one at which they are to change. A cool-down's steps are not worked
    /// out. With them comes whether they are sure: not if no peer answers within `patience`, or one keeps its amendments back.
    pub fn settings_to_come(&mut self, patience: Duration) -> Result<(Vec<Settings>, bool), FetchError> {
        let (clock, deadline) = (self.clock, self.clock.now() + patience);
        let epoch =
            self.until(|visitor| Some(visitor.run_epoch()).filter(|it| it.is_some() || clock.now() > deadline))?;
        let last_here = crate::disk::mark_of(&self.folder);
        let (known, next) = (self.amendments()?, epoch.max(last_here).unwrap_or_default().next());
        let list = known.newest.list();
        let at = |epoch| Settings::under(self.charter.charter(), list, |at| (list[at].from <= epoch).then_some(0));
        let epochs = [next].into_iter().chain(list.iter().map(|it| it.from).filter(|&from| from > next));
        Ok((epochs.map(at).collect(), self.has_answer() && known.is_whole()))
    }

    /// Those of an anchored seal, if a peer shows that within `patience`.
    pub fn anchored_amendments(&mut self, patience: Duration) -> Result<Option<Amendments>, FetchError> {
        let (clock, deadline) = (self.clock, self.clock.now() + patience);
        self.visitor.forget_head();
        self.until(|visitor| Some(visitor.anchored_amendments()).filter(|it| it.is_some() || clock.now() > deadline))
    }

    /// Asks the peers for any amendments that it lacks. That takes no quorum.
    pub fn amendments(&mut self) -> Result<KnownAmendments, FetchError> {
        let (clock, deadline, mut known) = (self.clock, self.clock.now() + PATIENCE, self.amendments.clone());
        self.until(|visitor| {
            let (shown, count) = visitor.amendments_shown();
            known.add(shown);
            known.count = count;
            (known.is_whole() || clock.now() > deadline).then(|| known.clone())
        })
    }
}
