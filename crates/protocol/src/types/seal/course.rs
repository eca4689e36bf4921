//! What a seal says of the organiser's amendments: all that its history has, and when each came into force.
//!
//! So the settings of an update follow from its seal alone. A peer that steps, replays, audits or joins needs nothing else,
//! and no two can differ on them.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::types::bounded;
use crate::types::charter::{Amendment, Amendments, Change, Charter, Halt, MAX_AMENDMENTS, Settings};
use crate::types::ids::Epoch;

/// Where an amendment came into force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Onset {
    /// The first epoch under it.
    pub epoch: Epoch,
    /// How many updates were made before that.
    pub closed: u64,
}

/// The amendments that a seal knows of, the epoch from which each holds, and whether the run has halted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Course {
    amendments: Amendments,
    /// One for each amendment. `None` while its epoch has yet to come.
    #[serde(deserialize_with = "bounded::list::<MAX_AMENDMENTS, _, _, _>")]
    onsets: Arc<[Option<Onset>]>,
    /// It follows from the rest. But seals from before runs could end have none, and went on past their schedule's end.
    halt: Option<Halt>,
}

impl Course {
    /// The amendments that its history has, in force or not.
    pub fn amendments(&self) -> &Amendments {
        &self.amendments
    }

    /// Each of those in the order of signing, with where it came into force if it has.
    pub fn entries(&self) -> impl Iterator<Item = (Amendment, Option<Onset>)> {
        self.amendments.list().iter().copied().zip(self.onsets.iter().copied())
    }

    /// Why no update may follow its seal, if none may.
    pub fn halt(&self) -> Option<Halt> {
        self.halt
    }

    /// Those whose epoch has yet to come and that are not withdrawn, in the order in which they will apply.
    pub fn pending(&self) -> impl Iterator<Item = Amendment> {
        let places = Amendment::in_order(self.amendments.list(), |_| true).into_iter();
        places.filter(|&at| self.onsets[at].is_none()).map(|at| self.amendments.list()[at])
    }

    /// The first epoch that a pending amendment ends the run at.
    pub fn planned_end(&self) -> Option<Epoch> {
        // Of two for one epoch, the later counts.
        let halts = BTreeMap::from_iter(self.pending().filter_map(|it| match it.change {
            Change::Halt(halt) => Some((it.from, halt)),
            _ => None,
        }));
        halts.into_iter().find(|&(_, halt)| halt >= Some(Halt::Ended)).map(|(from, _)| from)
    }

    /// The epoch from which the organiser has let the run go on, if it is halted before that. So it is on a branch that
    /// hears of a pause and of its end together. No update will get it there.
    pub fn resumes_at(&self, charter: &Charter) -> Option<Epoch> {
        self.halt?;
        let list = self.amendments.list();
        let mut halts = Amendment::in_order(list, |_| true);
        halts.retain(|&at| matches!(list[at].change, Change::Halt(_)));
        let (resumes, stops): (Vec<_>, Vec<_>) =
            halts.into_iter().partition(|&at| list[at].change == Change::Halt(None));
        // Version 3000 has no withdrawal, and takes a halt back by a resume for the same epoch.
        let takes_back =
            |at: usize, stop: usize| !charter.original().speaks_3001() && stop < at && list[stop].from == list[at].from;
        let last = resumes.iter().copied().filter(|&at| !stops.iter().any(|&stop| takes_back(at, stop))).max()?;
        let mut standing = stops.iter().filter(|&&stop| !resumes.iter().any(|&at| takes_back(at, stop)));
        let is_last_word = standing.all(|&stop| stop < last || list[stop].from > list[last].from);
        (is_last_word && self.onsets[last].is_none()).then_some(list[last].from)
    }

    /// The settings of update `number` in its seal's history, or of the next.
    pub fn settings(&self, charter: &Charter, number: u64) -> Settings {
        Settings::under(charter, self.amendments.list(), |at| self.began_before(at, number))
    }

    /// The changes that lead to those, in the order in which they apply.
    pub fn changes(&self, number: u64) -> impl Iterator<Item = Change> {
        let list = self.amendments.list();
        Amendment::in_order(list, |at| self.began_before(at, number).is_some()).into_iter().map(|at| list[at].change)
    }

    fn began_before(&self, at: usize, number: u64) -> Option<u64> {
        self.onsets[at].map(|onset| onset.closed).filter(|&closed| closed < number)
    }

    /// Whether the amendment at this place began too late to give its value, since one for a later epoch counts over it, or a stronger halt.
    pub fn is_overtaken(&self, charter: &Charter, at: usize) -> bool {
        let (list, Some(onset)) = (self.amendments.list(), self.onsets[at]) else { return false };
        let order = Amendment::in_order(list, |other| self.onsets[other].is_some_and(|it| it.epoch <= onset.epoch));
        let mut as_last = order.clone();
        as_last.sort_by_key(|&other| other >= at && list[other].from == list[at].from);
        let [value, meant] = [order, as_last].map(|places| {
            let changes = places.into_iter().filter_map(|other| Some((list[other], self.onsets[other]?.closed)));
            Settings::after(charter, changes).value_of(list[at].change)
        });
        let is_outweighed =
            matches!((list[at].change, value), (Change::Halt(own @ Some(_)), Some(Change::Halt(held))) if own < held);
        value != meant || is_outweighed
    }

    /// The charter with those settings.
    pub fn charter(&self, charter: &Arc<Charter>, number: u64) -> Arc<Charter> {
        charter.amended(self.settings(charter, number), number, self.settings(charter, number.saturating_sub(1)))
    }

    /// That of a child of its seal, whose proposer has `known`. Amendments that leave out its own are ignored.
    pub fn next(&self, charter: &Charter, known: &Amendments, epoch: Epoch, closed: u64) -> Self {
        let amendments = if known.includes(&self.amendments) { known } else { &self.amendments }.clone();
        let next = Self { onsets: self.next_onsets(&amendments, epoch, closed).collect(), amendments, halt: None };
        Self { halt: next.due_halt(charter, closed), ..next }
    }

    fn next_onsets(&self, next: &Amendments, epoch: Epoch, closed: u64) -> impl Iterator<Item = Option<Onset>> {
        let (now, earlier) = (Onset { epoch: epoch.next(), closed }, self.onsets.iter().copied());
        let pairs = next.list().iter().zip(earlier.chain(std::iter::repeat(None)));
        pairs.map(move |(amendment, onset)| onset.or((amendment.from <= now.epoch).then_some(now)))
    }

    fn due_halt(&self, charter: &Charter, closed: u64) -> Option<Halt> {
        self.settings(charter, closed.saturating_add(1)).halt_after(charter, closed)
    }

    /// Whether it can be that of a seal at `epoch` after `closed` updates, whatever the parent.
    pub(super) fn is_well_formed(&self, charter: &Charter, epoch: Epoch, closed: u64) -> bool {
        let is_timely = |(amendment, onset): (Amendment, Option<Onset>)| match onset {
            Some(onset) => (amendment.from..=epoch.next()).contains(&onset.epoch) && onset.closed <= closed,
            None => amendment.from > epoch.next(),
        };
        self.onsets.len() == self.amendments.list().len()
            && self.entries().all(is_timely)
            && (*self == Self::default() || self.halt == self.due_halt(charter, closed))
    }

    /// Whether it can be that of such a seal whose parent has `parent`.
    pub(super) fn follows(&self, parent: &Self, epoch: Epoch, closed: u64) -> bool {
        self.amendments.includes(&parent.amendments)
            && parent.next_onsets(&self.amendments, epoch, closed).eq(self.onsets.iter().copied())
            && (*self != Self::default() || *parent == Self::default())
    }
}
