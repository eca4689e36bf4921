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
