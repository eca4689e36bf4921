//! A decider's private step with a large state, taken band by band as the keepers' chunks come.
//!
//! The whole step takes most of a second, and would begin only with the draft. Nobody can check those chunks yet, so a
//! band's result counts only if the draft names the very chunks that it was computed from, and only in its own round.

use swarmstep_tensor::{Band, Hash};

use super::Held;
use crate::runtime::context::Context;
use crate::transfer::Exchange;
use crate::types::ids::RoundId;
use crate::types::payload::{Manifest, Payload};
use crate::wire::action::{JobId, Work};

/// A job is begun once one part in so many of the update is new. It takes no more than that, since a shard may soon wait.
const JOBS: usize = 24;

#[cfg_attr(test, derive(Clone))]
pub(super) struct Foresight {
    /// The seal whose state is stepped, and the round.
    of: (Hash, RoundId),
    bands: Vec<Band>,
    /// For each chunk of the update, the hash of the one with which its band was stepped.
    used: Vec<Option<Hash>>,
    /// What each chunk of the state then became.
    next: Vec<Hash>,
    /// The last job, and while it runs the hashes of the chunks that it was given.
    job: Option<(JobId, Option<Vec<Option<Hash>>>)>,
    /// The update at which it last looked, and how much of that it has been through.
    seen: (Hash, f64),
    /// Whether a job has failed. The step is then taken whole, which tells whether the draft is at fault.
    has_failed: bool,
}

impl Foresight {
    pub fn new(cx: &Context, held: &Held, round: RoundId) -> Self {
        Self {
            of: (held.seal.hash(), round),
            bands: cx.charter.model.bands(),
            used: vec![None; cx.charter.model.gradient_chunks() as usize],
            next: held.seal.state.0.to_vec(),
            job: None,
            seen: Default::default(),
            has_failed: false,
        }
    }

    pub fn is_for(&self, held: &Held, round: RoundId) -> bool {
        self.of == (held.seal.hash(), round)
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    pub fn is_running(&self) -> bool {
        matches!(self.job, Some((_, Some(_))))
    }

    /// Goes on with what has come of an update that is not whole yet.
    pub fn advance(&mut self, cx: &mut Context, held: &Held, exchange: &Exchange, root: Hash) {
        let (share, seen) = (exchange.share_of(root), if self.seen.0 == root { self.seen.1 } else { 0.0 });
        let seen = seen + 1.0 / JOBS as f64;
        if share >= seen && !self.is_running() && !self.has_failed {
            self.seen = (root, seen);
            self.step_new_bands(cx, held, &exchange.arrived(root), self.bands.len().div_ceil(JOBS));
        }
    }

    /// Steps what is left of a whole `update`. Once nothing is, gives the last job and the state that they have led to.
    pub fn finish(&mut self, cx: &mut Context, held: &Held, update: &[Payload]) -> Option<(JobId, Manifest)> {
        if !self.is_running() {
            self.step_new_bands(cx, held, &Vec::from_iter(update.iter().cloned().map(Some)), usize::MAX);
        }
        let (job, _) = self.job.as_ref().filter(|_| !self.is_running())?;
        Some((*job, Manifest(self.next[..].into())))
    }

    /// Begins a job for at `most` so many bands that have all their `chunks`, and were not stepped with those.
    fn step_new_bands(&mut self, cx: &mut Context, held: &Held, chunks: &[Option<Payload>], most: usize) {
        let hashes = |chunks: &[Option<Payload>]| Vec::from_iter(chunks.iter().map(|it| Some(it.as_ref()?.hash())));
        let (here, mut update) = (hashes(chunks), vec![None; chunks.len()]);
        let ranges = self.bands.iter().map(|band| band.gradient().start as usize..band.gradient().end as usize);
        let new = ranges.filter(|it| !here[it.clone()].contains(&None) && here[it.clone()] != self.used[it.clone()]);
        new.take(most).for_each(|range| update[range.clone()].clone_from_slice(&chunks[range]));
        if update.iter().any(Option::is_some) {
            let (given, state, number) = (hashes(&update), held.state.clone(), held.seal.closed + 1);
            let charter = held.seal.next_charter(&cx.charter);
            self.job = Some((cx.run(Work::RehearseBands { state, update, number, charter }), Some(given)));
        }
    }

    pub fn on_finished(&mut self, job: JobId, output: Option<&[Payload]>) {
        let Some(given) = self.job.as_mut().filter(|(ours, _)| *ours == job).and_then(|(_, given)| given.take()) else {
            return;
        };
        let Some(output) = output else { return self.has_failed = true };
        self.used.iter_mut().zip(given).for_each(|(used, given)| *used = given.or(*used));
        let stepped = self.next.iter_mut().zip(output).filter(|(_, chunk)| chunk.hash() != Hash::default());
        stepped.for_each(|(next, chunk)| *next = chunk.hash());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{CHARTER, chunks, context, peer};
    use crate::types::seal::Seal;
    use crate::wire::action::Action;

    /// Finishes the job that has been begun, whose bands become their chunks of the update. Says which it had.
    fn work(cx: &mut Context, foresight: &mut Foresight) -> Vec<bool> {
        let Some(Action::Run(job, Work::RehearseBands { update, .. })) = cx.actions.pop_back() else { return vec![] };
        let hash = |chunk: &Option<Payload>| chunk.as_ref().map(|it| it.hash()).unwrap_or_default();
        foresight.on_finished(job, Some(&Vec::from_iter(update.iter().map(hash).map(Payload::hollow))));
        update.iter().map(Option::is_some).collect()
    }

    /// The bands that are stepped for a draft of `chunks(1.0)`, after the first has been with a chunk of this value.
    fn stepped_after(glimpsed: f32) -> Vec<bool> {
        let mut cx = context(peer(0));
        let held = Held { seal: Seal::genesis(&CHARTER), state: chunks(0.0).into(), applied: None };
        let (mut foresight, draft) = (Foresight::new(&cx, &held, RoundId::default()), chunks(1.0));
        foresight.step_new_bands(&mut cx, &held, &[Some(chunks(glimpsed).remove(0)), None], 2);
        assert!(foresight.finish(&mut cx, &held, &draft).is_none());
        assert_eq!(work(&mut cx, &mut foresight), [true, false]);
        assert!(foresight.finish(&mut cx, &held, &draft).is_none());
        let stepped = work(&mut cx, &mut foresight);
        assert_eq!(foresight.finish(&mut cx, &held, &draft).map(|(_, state)| state), Some(Manifest::of(&draft)));
        stepped
    }

    #[test]
    fn a_band_is_stepped_again_only_if_the_draft_names_another_chunk() {
        assert_eq!([stepped_after(1.0), stepped_after(9.0)], [[false, true], [true, true]]);
    }
}
