//! The step that a decider takes in private before it votes.
//!
//! A machine may miscalculate, so no state is sealed until it has been computed twice with one result: by a majority of
//! three or more deciders, or twice by a sole one. A result counts only in the round for which it was computed, so a
//! wrong one does not outlast that round.

use std::sync::Arc;
use std::time::Duration;

use swarmstep_tensor::Hash;

use super::{Foresight, Replica, Step};
use crate::runtime::context::Context;
use crate::transfer::Exchange;
use crate::types::ids::RoundId;
use crate::types::payload::{Manifest, Payload};
use crate::types::seal::Seal;
use crate::types::time::{Time, ms};
use crate::wire::action::{JobId, Work};
use crate::wire::note::Refusal;

/// A machine whose two results differed tries again after this long.
const RETRY_AFTER: Duration = ms(2000);

/// The step that a decider needs.
#[derive(Clone, Copy)]
pub(crate) struct Rehearsal {
    pub round: RoundId,
    pub update: Hash,
    /// Whether no other decider will check the result.
    pub twice: bool,
}

/// How far a sole decider has got with checking its own step.
#[derive(Clone, PartialEq)]
pub(super) enum Check {
    /// The results agree, or nobody has asked for a second one.
    Passed,
    Running(JobId),
    /// The second result, unless its job failed.
    Computed(Option<Manifest>),
    Failed(Time),
}

impl Step {
    pub(super) fn is_running(&self) -> bool {
        self.result.is_none() || matches!(self.check, Check::Running(_))
    }

    pub(super) fn on_finished(&mut self, job: JobId, output: Option<&[Payload]>) {
        if self.job == job {
            self.result = Some(output.map(|state| (Manifest::of(state), state.into())));
        } else if self.check == Check::Running(job) {
            self.check = Check::Computed(output.map(Manifest::of));
        }
    }

    fn compare(&mut self, cx: &mut Context) {
        let (Some(first), Check::Computed(second)) = (&self.result, &self.check) else { return };
        if first.as_ref().map(|(first, _)| first) == second.as_ref() {
            self.check = Check::Passed;
        } else {
            cx.refuse(None, Refusal::UnrepeatableStep);
            self.check = Check::Failed(cx.now);
        }
    }
}

impl Replica {
    /// The state that follows from `parent` with this update or with none, if this peer has worked it out for `round`.
    pub fn outcome(&self, parent: &Seal, round: RoundId, update: Option<Hash>) -> Option<&Manifest> {
        let held = self.held.as_ref().filter(|held| held.seal.hash() == parent.hash())?;
        let Some(update) = update else { return Some(&held.seal.state) };
        let step = self.step.as_ref().filter(|step| (step.round, step.update) == (Some(round), update))?;
        step.result.as_ref()?.as_ref().filter(|_| step.check == Check::Passed).map(|(manifest, _)| manifest)
    }

    /// Whether the step with this update gave no state in `round`, as when it overflows.
    pub fn has_failed(&self, round: RoundId, update: Hash) -> bool {
        let step = self.step.as_ref().filter(|step| (step.round, step.update) == (Some(round), update));
        step.is_some_and(|step| matches!(step.result, Some(None)) && step.check == Check::Passed)
    }

    /// Begins that step with the part of an `update` that has come, if the state that is held is the round's `parent`.
    pub fn foresee(&mut self, cx: &mut Context, exchange: &Exchange, (parent, round): (&Seal, RoundId), update: Hash) {
        let Some(held) = self.held.as_ref().filter(|held| held.seal.hash() == parent.hash()) else { return };
        self.foresight.take_if(|it| !it.is_for(held, round) && !it.is_running());
        let foresight = self.foresight.get_or_insert_with(|| Foresight::new(cx, held, round));
        if foresight.is_for(held, round) {
            foresight.advance(cx, held, exchange, update);
        }
    }

    /// Takes the step from the state that is held, which is the parent of the round.
    pub(super) fn rehearse(&mut self, cx: &mut Context, exchange: &Exchange, wanted: Rehearsal) {
        self.step.iter_mut().for_each(|step| step.compare(cx));
        let is_useless = |step: &Step| {
            (step.round, step.update) != (Some(wanted.round), wanted.update)
                || matches!(step.check, Check::Failed(at) if cx.now - at >= RETRY_AFTER)
        };
        self.step.take_if(|step| !step.is_running() && is_useless(step));
        if self.step.is_some() {
            return;
        }
        if let (Some(held), Some(update)) = (&self.held, exchange.whole(wanted.update))
            && let Some(foresight) = self.foresight.as_mut().filter(|it| it.is_for(held, wanted.round))
            && !(foresight.has_failed() || wanted.twice)
        {
            self.step = foresight.finish(cx, held, update).map(|(job, state)| Step {
                from: held.seal.hash(),
                update: wanted.update,
                job,
                applied: Manifest::of(update).root(),
                result: Some(Some((state, Arc::default()))),
                round: Some(wanted.round),
                check: Check::Passed,
            });
            return;
        }
        self.begin_step(cx, exchange, wanted.update);
        let (Some(step), Some(held), Some(update)) = (&mut self.step, &self.held, exchange.whole(wanted.update)) else {
            return;
        };
        step.round = Some(wanted.round);
        if wanted.twice {
            let (state, update, number) = (held.state.clone(), update.clone(), held.seal.closed + 1);
            let charter = held.seal.next_charter(&cx.charter);
            step.check = Check::Running(cx.run(Work::Rehearse { state, update, number, charter }));
        }
    }
}
