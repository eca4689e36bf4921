//! Several of the owners' steps at once. Each band takes them all while it is in the cache, and is hashed only then.

use std::io;
use std::sync::Arc;

use swarmstep_protocol::{Charter, Payload};
use swarmstep_tensor::{Band, Chunk, Model, StepError};

use super::cores;
use super::stepping::Error;
use crate::disk::{Page, Shelf};

/// See [`Work::Replay`](swarmstep_protocol::Work::Replay).
pub(super) struct Replay {
    pub state: Vec<Page>,
    /// Each with its number, and the settings of its epoch.
    pub steps: Vec<(u64, Arc<Charter>, Vec<Page>)>,
}

impl Replay {
    pub(super) fn take(self, model: &Model, shelf: &Shelf) -> Result<Vec<Payload>, Error> {
        if self.state.len() != model.state_chunks() as usize {
            return Err(StepError::StateLayout.into());
        }
        if self.steps.iter().any(|(.., update)| update.len() != model.gradient_chunks() as usize) {
            return Err(StepError::UpdateLayout.into());
        }
        let mut state = Vec::from_iter(self.state.into_iter().map(Some));
        let with_pages = |band: Band| (Vec::from_iter(band.state().filter_map(|at| state[at as usize].take())), band);
        let bands: Vec<_> = model.bands().into_iter().map(with_pages).collect();
        let stepped = cores::map(model, bands, |_, (pages, band): (Vec<Page>, Band)| {
            let mut chunks: Vec<Chunk> = pages.into_iter().map(|page| page.take(shelf)).collect::<io::Result<_>>()?;
            for (number, charter, update) in &self.steps {
                let decoded = band.gradient().map(|index| Ok(update[index as usize].read()?.decode()));
                chunks = charter.model.step_band(&band, chunks, &decoded.collect::<io::Result<Vec<_>>>()?, *number)?;
            }
            chunks.iter().for_each(|chunk| _ = chunk.hash());
            Ok(band.state().zip(chunks))
        });
        for (index, chunk) in stepped.into_iter().collect::<Result<Vec<_>, Error>>()?.into_iter().flatten() {
            state[index as usize] = Some(Page::new(chunk));
        }
        Ok(state.into_iter().flatten().map(Payload::new).collect())
    }
}

#[cfg(test)]
mod tests {
    use swarmstep_protocol::{Manifest, PeerKey, Samples};
    use swarmstep_tensor::{Codec, Schedule};

    use super::*;

    #[test]
    fn steps_that_are_taken_together_give_the_bits_of_the_same_steps_one_by_one() {
        let model = Model::for_owners([("w".into(), vec![32, 32])], Schedule::constant(0.1)).with_chunk_len(256);
        let values = |seed: u64| model.cut(&Vec::from_iter((0..1024).map(|at| ((at * 7 + seed * 13) % 29) as f32)));
        let charter = Arc::new(Charter {
            name: "replay".into(),
            model: model.clone(),
            initial_state: Manifest::default(),
            target: Samples(10),
            rows: None,
            staleness: Default::default(),
            checkpoint_every: 5,
            gradient_limit: 1.0,
            codec: Codec::F32,
            founder: PeerKey([0; 32]),
            go_on_alone: false,
            clauses: Default::default(),
        });
        let first = || model.initial_state(values(0)).unwrap();
        let due = (1..=3).fold(first(), |state, number| model.step(&state, &values(number), number).unwrap());

        let pages = |chunks: Vec<Chunk>| chunks.into_iter().map(Page::new).collect();
        let steps = (1..=3).map(|number| (number, charter.clone(), pages(values(number)))).collect();
        let folder = tempfile::tempdir().unwrap();
        let last = Replay { state: pages(first()), steps }.take(&model, &Shelf::new(folder.path().into())).unwrap();
        assert_eq!(Manifest::of(&last).root(), Chunk::root(&due));
        assert!(due.len() == 4 && due != first());
    }
}
