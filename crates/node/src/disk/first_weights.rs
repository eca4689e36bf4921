//! The weights at epoch 0, which no seal can vouch for but the charter does.
//!
//! The organiser's first peer begins with this file. Whoever fetches that state from the swarm writes it too, because
//! until there is a checkpoint it is all that a swarm whose first peer has gone could start again from.

use std::path::Path;

use swarmstep_protocol::Charter;
use swarmstep_tensor::weights::{self, Slots, Weights};
use swarmstep_tensor::{Chunk, Model, checkpoint};
use tracing::warn;

use super::file;

pub(super) const FILE: &str = "first-weights.safetensors";

/// Keeps the state at epoch 0 in a peer's folder, for the peer to begin with.
pub fn write_first_weights(folder: &Path, model: &Model, state: &[Chunk]) -> Result<(), checkpoint::Error> {
    // Slots that no step has been through are zeros.
    let slots = if model.steps_before().optimizer > 0 { Slots::With } else { Slots::Zeros };
    file::replace(&folder.join(FILE), |file| weights::write(file, model, state, slots, Default::default()))
}

/// Clears away what a crash left of them, which may be large and would never be written again.
pub(super) fn clear_fragment(folder: &Path) {
    let _ = std::fs::remove_file(folder.join(FILE).with_extension(file::UNFINISHED));
}

/// The state at epoch 0, if the folder has it and it is the charter's.
pub(crate) fn read_first_weights(folder: &Path, charter: &Charter) -> Option<Vec<Chunk>> {
    let path = folder.join(FILE);
    let bytes = file::read(&path).inspect_err(|error| warn!("{error}")).ok()??;
    let state = Weights::parse(&bytes).and_then(|weights| weights.initial_state(&charter.model)).ok();
    let state = state.filter(|state| Chunk::root(state) == charter.initial_state.root());
    if state.is_none() {
        warn!("{} is damaged, so this peer must get the weights from another", path.display());
    }
    state
}
