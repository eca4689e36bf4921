//! A step, taken band by band on a few threads, which hash each chunk while it is still in their cache.

use std::io;

use swarmstep_protocol::Payload;
use swarmstep_tensor::{Band, Chunk, Clip, Hash, Model, StepError};

use super::cores;
use crate::Counters;
use crate::counters::Labour;
use crate::disk::{Page, Shelf};

/// What becomes of the states before and after: [`Work`](swarmstep_protocol::Work)'s three kinds of step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Manner {
    Copy,
    Rehearse,
    Carry,
}

pub(super) struct Step {
    pub manner: Manner,
    pub state: Vec<Option<Page>>,
    pub update: Vec<Option<Page>>,
    pub number: u64,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum Error {
    #[error(transparent)]
    Step(#[from] StepError),
    #[error("a chunk cannot be read back from the disk: {0}")]
    Read(#[from] io::Error),
}

impl Step {
    pub(super) fn take(
        mut self,
        model: &Model,
        clip_norm: Option<f64>,
        shelf: &Shelf,
        counters: &Counters,
    ) -> Result<Vec<Payload>, Error> {
        if self.state.len() != model.state_chunks() as usize {
            return Err(StepError::StateLayout.into());
        }
        if self.update.len() != model.gradient_chunks() as usize {
            return Err(StepError::UpdateLayout.into());
        }
        // Owners that run the optimizer have clipped already.
        let clip_norm = clip_norm.filter(|_| !model.steps_at_owners());
        let clip = clip_norm.map_or(Ok(Clip::NONE), |max_norm| self.clip(model, max_norm, counters))?;
        let whole = |band: Band| {
            let pages: Vec<_> = band.state().map(|index| self.state[index as usize].take()).collect();
            let update: Option<Vec<_>> = band.gradient().map(|index| self.update[index as usize].take()).collect();
            Some((band, pages.into_iter().collect::<Option<Vec<Page>>>()?, update?))
        };
        let bands: Vec<_> = model.bands().into_iter().filter_map(whole).collect();
        let stepped = cores::map(model, bands, |_, (band, pages, update)| {
            let clipped = |(index, page): (u32, &Page)| Ok(clip.apply(model, index, page.read()?.decode()));
            let decode = || band.gradient().zip(&update).map(clipped).collect::<io::Result<Vec<_>>>();
            let update = counters.charge(Labour::Decode, decode)?;
            let after = counters.charge(Labour::Step, || self.take_band(model, shelf, &band, pages, &update))?;
            Ok(band.state().zip(after))
        });
        // What is left of the state is the fixed tensors.
        let left = |page: Option<Page>| page.map_or_else(|| Payload::hollow(Hash::default()), Payload::new);
        let mut next: Vec<Payload> = self.state.into_iter().map(left).collect();
        for (index, chunk) in stepped.into_iter().collect::<Result<Vec<_>, Error>>()?.into_iter().flatten() {
            next[index as usize] = chunk;
        }
        Ok(next)
    }

    /// Reads the whole update, whichever bands are to be stepped. It is decoded again for the step, to save the memory.
    fn clip(&self, model: &Model, max_norm: f64, counters: &Counters) -> Result<Clip, Error> {
        let pages =
            self.update.iter().map(Option::as_ref).collect::<Option<Vec<_>>>().ok_or(StepError::UpdateLayout)?;
        let squared_norms = cores::map(model, pages, |index, page: &Page| {
            counters.charge(Labour::Decode, || Ok(model.squared_norm(index, &page.read()?.decode())))
        });
        Ok(Clip::to_norm(max_norm, squared_norms.into_iter().collect::<io::Result<Vec<_>>>()?))
    }

    fn take_band(
        &self,
        model: &Model,
        shelf: &Shelf,
        band: &Band,
        pages: Vec<Page>,
        update: &[Chunk],
    ) -> Result<Vec<Payload>, Error> {
        let fetch =
            |page: Page| if self.manner == Manner::Carry { page.take(shelf) } else { Ok(page.read()?.decode()) };
        let before = pages.into_iter().map(fetch).collect::<io::Result<_>>()?;
        let hashed = |chunk: Chunk| match (chunk.hash(), self.manner) {
            (hash, Manner::Rehearse) => Payload::hollow(hash),
            _ => Payload::new(Page::new(chunk)),
        };
        Ok(model.step_band(band, before, update, self.number)?.into_iter().map(hashed).collect())
    }
}

#[cfg(test)]
mod tests {
    use swarmstep_protocol::Contents;
    use swarmstep_tensor::{Moments, Optimizer, ParameterGroup, Schedule, Tensor};

    use super::*;

    /// Three bands, each of chunks `i`, `3 + i` and `6 + i`, with a state in which no two chunks share memory.
    fn example() -> (Model, Vec<Chunk>, Vec<Chunk>) {
        let groups = vec![ParameterGroup::new(Optimizer::AdamW(Moments::default()))];
        let model = Model::new(vec![Tensor::new("w", &[5], 0)], groups, Schedule::constant(0.1)).with_chunk_len(2);
        let update = model.cut(&[1.0, -2.0, 3.0, -4.0, 5.0]);
        let state = model.step(&model.initial_state(update.clone()).unwrap(), &update, 1).unwrap();
        (model, state, update)
    }

    fn pages(state: Vec<Chunk>) -> Vec<Option<Page>> {
        state.into_iter().map(|chunk| Some(Page::new(chunk))).collect()
    }

    fn take(manner: Manner, state: Vec<Option<Page>>) -> Vec<Payload> {
        let ((model, _, update), folder) = (example(), tempfile::tempdir().unwrap());
        let step = Step { manner, state, update: pages(update), number: 2 };
        step.take(&model, None, &Shelf::new(folder.path().into()), &Counters::default()).unwrap()
    }

    fn hashes(state: &[Payload]) -> Vec<Hash> {
        state.iter().map(|chunk| chunk.hash()).collect()
    }

    fn due() -> Vec<Hash> {
        let (model, state, update) = example();
        model.step(&state, &update, 2).unwrap().iter().map(Chunk::hash).collect()
    }

    #[test]
    fn a_carried_state_is_stepped_in_its_own_memory() {
        let (_, state, _) = example();
        let before: Vec<_> = state.iter().map(|chunk| chunk.values().as_ptr()).collect();
        let next = take(Manner::Carry, pages(state));
        let after: Vec<_> =
            next.iter().map(|chunk| chunk.contents::<Page>().read().unwrap().decode().values().as_ptr()).collect();
        assert_eq!((hashes(&next), after), (due(), before));
    }

    #[test]
    fn whoever_still_holds_a_carried_state_finds_it_unchanged_on_the_disk() {
        let held = pages(example().1);
        assert_eq!(hashes(&take(Manner::Carry, held.clone())), due());
        assert!(held.iter().flatten().all(Page::is_shelved));
        assert_eq!(held.iter().flatten().map(|page| page.read().unwrap().decode()).collect::<Vec<_>>(), example().1);
    }

    #[test]
    fn a_missing_chunk_costs_only_its_own_band() {
        let (mut state, mut due) = (pages(example().1), due());
        state[4] = None;
        [1, 4, 7].into_iter().for_each(|index| due[index] = Hash::default());
        assert_eq!(hashes(&take(Manner::Carry, state)), due);
    }

    #[test]
    fn a_missing_chunk_of_the_update_costs_only_its_own_band() {
        let ((model, state, update), folder, mut due) = (example(), tempfile::tempdir().unwrap(), due());
        let mut update = pages(update);
        update[2] = None;
        [2, 5, 8].into_iter().for_each(|index| due[index] = Hash::default());
        let step = Step { manner: Manner::Carry, state: pages(state), update, number: 2 };
        assert_eq!(
            hashes(&step.take(&model, None, &Shelf::new(folder.path().into()), &Counters::default()).unwrap()),
            due
        );
    }

    #[test]
    fn every_manner_of_step_clips_by_the_norm_of_the_whole_update_even_for_some_bands() {
        let ((model, state, update), folder) = (example(), tempfile::tempdir().unwrap());
        let take = |manner, state, update| {
            let step = Step { manner, state, update, number: 2 };
            step.take(&model, Some(0.5), &Shelf::new(folder.path().into()), &Counters::default())
        };
        let clipped = model.step(&state, &model.clipped(update.clone(), Some(0.5)), 2).unwrap();
        let mut clipped = Vec::from_iter(clipped.iter().map(Chunk::hash));
        assert_ne!(clipped, due());
        for manner in [Manner::Copy, Manner::Rehearse, Manner::Carry] {
            assert_eq!(hashes(&take(manner, pages(state.clone()), pages(update.clone())).unwrap()), clipped);
        }
        let (mut state, mut update) = (pages(state), pages(update));
        state[4] = None;
        [1, 4, 7].into_iter().for_each(|index| clipped[index] = Hash::default());
        assert_eq!(hashes(&take(Manner::Carry, state.clone(), update.clone()).unwrap()), clipped);
        update[1] = None;
        assert!(take(Manner::Carry, state, update).is_err());
    }

    #[test]
    fn a_rehearsal_gives_only_hashes_and_leaves_the_state_in_memory() {
        let held = pages(example().1);
        let next = take(Manner::Rehearse, held.clone());
        assert_eq!(hashes(&next), due());
        assert!(next.iter().all(|chunk| chunk.value_count() == 0) && !held.iter().flatten().any(Page::is_shelved));
    }
}
