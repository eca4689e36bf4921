//! The settings that a run will have at each epoch to come, by the amendments that are signed.

use swarmstep_protocol::{Amendment, Charter, Course, Epoch, Footing, Halt, Settings};

#[derive(Clone)]
pub struct Forecast<'a> {
    pub charter: &'a Charter,
    /// All that is signed, whether or not a seal has it.
    pub list: Vec<Amendment>,
    /// The newest epoch that anybody is at.
    pub run_epoch: Epoch,
    /// Those of an anchored seal.
    pub course: &'a Course,
    pub epoch: Epoch,
    pub closed: u64,
}

impl<'a> Forecast<'a> {
    pub fn new(charter: &'a Charter, Footing { head, amendments, run_epoch }: &'a Footing) -> Self {
        let (list, course) = (amendments.list().into(), head.course());
        Self { charter, list, run_epoch: *run_epoch, course, epoch: head.epoch, closed: head.closed }
    }

    /// The same once these are signed too.
    pub fn with(&self, added: &[Amendment]) -> Self {
        Self { list: [&self.list, added].concat(), ..*self }
    }

    /// Those that are signed, and that the anchored seal lacks.
    pub fn unsealed(&self) -> &[Amendment] {
        &self.list[self.course.amendments().list().len()..]
    }

    pub fn halt(&self) -> Option<Halt> {
        self.course.halt()
    }

    /// The first epoch that can change with no work lost.
    pub fn soon(&self) -> Epoch {
        if self.halt().is_some() { self.run_epoch.next() } else { self.run_epoch.next().next() }
    }

    /// The protocol version that every peer has.
    pub fn version(&self) -> u32 {
        self.course.settings(self.charter, self.closed + 1).version
    }

    /// Whether every peer knows withdrawals, cool-downs and the schedule's single keys.
    pub fn speaks_3001(&self) -> bool {
        self.version() >= 3001
    }

    /// Whether an end counts over a later pause.
    pub fn speaks_3003(&self) -> bool {
        self.version() >= 3003
    }

    /// How many updates there will be before an epoch, if no number is skipped.
    pub fn closed_before(&self, epoch: Epoch) -> u64 {
        let trained_from = if self.halt().is_some() { self.run_epoch } else { self.epoch }.next();
        self.closed.saturating_add(epoch.0.saturating_sub(trained_from.0))
    }

    /// How many steps of the schedule that makes.
    pub fn steps_before(&self, epoch: Epoch) -> u64 {
        self.closed_before(epoch).saturating_add(self.charter.model.steps_before().schedule)
    }

    pub fn settings_at(&self, epoch: Epoch) -> Settings {
        let onsets = Vec::from_iter(self.course.entries().map(|(_, onset)| onset));
        Settings::under(self.charter, &self.list, |at| {
            let (from, onset) = (self.list[at].from, onsets.get(at).copied().flatten());
            (from <= epoch).then(|| onset.map_or(self.closed_before(from), |onset| onset.closed))
        })
    }

    /// Those whose epoch has yet to close and that are not withdrawn, with their places, in the order in which they will apply.
    pub fn pending(&self) -> impl Iterator<Item = (usize, Amendment)> {
        let places = Amendment::in_order(&self.list, |_| true).into_iter();
        places.map(|at| (at, self.list[at])).filter(|(_, it)| it.from > self.run_epoch)
    }
}
