//! Plays `swarmstep amend`, and works out the settings that each update should have, without the seals' own account of that.

use swarmstep_protocol::{
    Amendment, Amendments, AnchorLog, Change, Charter, Epoch, Event, FakeSigner, Halt, Message, PeerId, Samples, Seal,
    Settings, Signer,
};

use super::audit::Breach;
use super::halt::Cause;
use super::machine::ORGANISER;
use super::world::World;

/// More than any storm has.
const RIVAL_AMENDMENTS: usize = 32;

/// What the organiser has signed, and how much of that the command would have confirmed.
#[derive(Default)]
pub struct Amender {
    pub signed: Amendments,
    pub confirmed: usize,
    /// The most that it has ever seen confirmed.
    ever_confirmed: usize,
    /// See [`Intervention::Rival`](super::Intervention::Rival).
    pub has_rival: bool,
}

/// What a seal's history fixes.
#[derive(Clone, Copy)]
pub struct Due {
    /// How many amendments it has.
    amendments: usize,
    /// The settings of its last update, and of the next.
    last: Settings,
    next: Settings,
}

/// All of the settings that a step's bits depend on, beside its update: the rate before, its own, and the clipping.
pub type StepSettings = (f64, f64, Option<f64>);

pub fn step_settings(charter: &Charter, number: u64) -> StepSettings {
    (charter.model.rate(number.saturating_sub(1)), charter.model.rate(number), charter.clauses.clip_norm)
}

impl Due {
    pub fn at_start(charter: &Charter) -> Self {
        Self { amendments: 0, last: Settings::of(charter), next: Settings::of(charter) }
    }

    /// Those of the next update.
    pub fn step_settings(&self, charter: &Charter, number: u64) -> StepSettings {
        let step = number + charter.model.steps_before().schedule;
        (self.last.schedule.rate(step - 1), self.next.schedule.rate(step), self.next.clip_norm)
    }

    /// The same for a child, if that keeps to it.
    pub fn then(self, charter: &Charter, child: &Seal) -> Result<Self, Breach> {
        let list = child.course().amendments().list();
        let samples =
            child.update.as_ref().map(|update| update.contributions().map(|it| it.samples()).sum::<Samples>());
        let is_allowed =
            |samples| samples >= self.next.target && self.next.halt_after(charter, child.closed - 1).is_none();
        if list.len() < self.amendments || !samples.is_none_or(is_allowed) {
            return Err(Breach::AgainstAmendments(child.hash()));
        }
        // Only a cool-down depends on the step at which it began, and only that is taken from the seal.
        let began = Vec::from_iter(child.course().entries().map(|(_, onset)| onset.map_or(0, |it| it.closed)));
        let next = Settings::under(charter, list, |at| (list[at].from <= child.epoch.next()).then_some(began[at]));
        // Only a resume lifts an end, or a halt that is signed for the end's own epoch.
        let is_end = |it: &Amendment| matches!(it.change, Change::Halt(halt) if halt >= Some(Halt::Ended));
        let lifts = |it: Amendment| {
            it.change == Change::Halt(None) || list.iter().any(|end| is_end(end) && *end != it && end.is_twin_of(&it))
        };
        let mut newly_begun = child.course().entries().filter(|(_, at)| at.is_some_and(|at| at.epoch > child.epoch));
        let is_lifted = self.next.halt >= Some(Halt::Ended) && child.halt() < Some(Halt::Ended);
        if is_lifted && self.next.version >= 3003 && !newly_begun.any(|(it, _)| lifts(it)) {
            return Err(Breach::AgainstAmendments(child.hash()));
        }
        Ok(Self { amendments: list.len(), last: if samples.is_some() { self.next } else { self.last }, next })
    }
}

impl World<'_> {
    /// Signs a change for so many epochs `ahead` of the newest.
    pub fn sign_amendment(&mut self, change: Change, ahead: u64) {
        let amendment = Amendment { from: Epoch(self.newest_epoch + ahead), change };
        let list = [self.organiser.amender.signed.list(), &[amendment]].concat();
        self.organiser.amender.signed = self.signed(&list);
    }

    fn signed(&self, list: &[Amendment]) -> Amendments {
        Amendments::new(list, FakeSigner(ORGANISER).sign(&Amendments::digest(self.invitation.charter.id(), list)))
    }

    /// Those that an order names: the confirmed ones, in a run that began at version 3003.
    pub fn amendments_to_name(&self) -> Amendments {
        let Amender { signed, ever_confirmed, .. } = &self.organiser.amender;
        self.signed(&signed.list()[..if self.invitation.charter.speaks_3003() { *ever_confirmed } else { 0 }])
    }

    /// Goes on from the list that an order's head has `sealed`, if that is a rival of the confirmed one. The command too
    /// names only what the head can still be given, or no peer could go on from it.
    pub fn give_way_to(&mut self, sealed: &Amendments) {
        let (named, count) = (self.amendments_to_name(), sealed.list().len());
        if !named.includes(sealed) && !sealed.includes(&named) {
            let amender = &mut self.organiser.amender;
            (amender.signed, amender.confirmed, amender.ever_confirmed) = (sealed.clone(), count, count);
            amender.has_rival = false;
        }
    }

    /// Called once a second. It reaches those who are cut off too. The rival is the longest list, so a history that has it shows.
    pub fn deliver_rival(&mut self) -> Result<(), Cause> {
        let confirmed = self.amendments_to_name();
        let Some((_, shared)) = confirmed.list().split_last().filter(|_| self.organiser.amender.has_rival) else {
            return Ok(());
        };
        let idle = Amendment { from: Epoch(1), change: Change::BatchSize(None) };
        let rival = self.signed(&[shared, &[idle; RIVAL_AMENDMENTS]].concat());
        for index in 0..self.machines.len() {
            let is_awake = self.machines[index].is_awake();
            let Some(process) = self.machines[index].process.as_mut().filter(|_| is_awake) else { continue };
            if process.peer.anchors().amendments().list().len() <= shared.len() {
                let (from, message) = (PeerId { incarnation: 0, key: ORGANISER }, Message::amendments(rival.clone()));
                process.backlog.push_back(Event::Received { from, message, payload: None });
                self.settle(index)?;
            }
        }
        Ok(())
    }

    /// Called once a second. Once an anchor's head has them they are not sent again, unless a forced recovery follows.
    pub fn deliver_amendments(&mut self) -> Result<(), Cause> {
        let Amender { signed, confirmed, .. } = &self.organiser.amender;
        if *confirmed == signed.list().len() {
            return Ok(());
        }
        let signed = signed.clone();
        let log = self.newest_log().filter(|log| self.organiser.is_known_to(log));
        let anchored = log.and_then(|log| self.audit.due_after(log.newest().head.seal));
        let amender = &mut self.organiser.amender;
        amender.confirmed = anchored.map(|due| due.amendments).filter(|&it| it <= signed.list().len()).unwrap_or(0);
        amender.ever_confirmed = amender.ever_confirmed.max(amender.confirmed);
        self.deliver(&Message::amendments(signed.clone()), |log: &AnchorLog| !log.amendments().includes(&signed))
    }
}

/// A change as JSON text, since one that clears a setting has a null, and TOML has none.
pub mod as_json {
    use serde::{Deserialize, Deserializer, Serializer, de, ser};
    use swarmstep_protocol::Change;

    pub fn serialize<S: Serializer>(change: &Change, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&serde_json::to_string(change).map_err(ser::Error::custom)?)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Change, D::Error> {
        serde_json::from_str(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}
