//! How large gradients have been, so that a restart neither lets a faulty trainer in nor leaves rare examples out.

use std::path::Path;

use swarmstep_protocol::NormMemory;

use super::Jotting;

pub(crate) fn norms(folder: &Path) -> Jotting<NormMemory> {
    Jotting::new(folder, "norms")
}
