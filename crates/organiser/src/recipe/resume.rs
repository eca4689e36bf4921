//! Where a run begins: at epoch 0, or where the run that its weights are from left off.

use swarmstep_protocol::{Charter, Epoch};
use swarmstep_tensor::weights::Weights;

use super::File;
use super::error::{Flaw, Mistake};
use crate::in_force::InForce;

/// No run gets this far, and JSON readers still count exactly well beyond it.
const MAX_EPOCH: u64 = 1 << 48;

pub(super) struct Start {
    pub resumes: bool,
    pub epoch: Epoch,
    /// The steps of the schedule that are left out. Skip seals and rollbacks make that fewer than the epochs.
    pub schedule_steps: u64,
}

pub(super) fn start(file: &File, weights: &Weights) -> Result<Start, Mistake> {
    let skipped = file.schedule.skip_epochs.as_ref();
    if !file.resume.as_ref().map_or(weights.resumes, |resume| *resume.get_ref()) {
        return Ok(Start { resumes: false, epoch: Epoch(0), schedule_steps: skipped.map_or(0, |it| *it.get_ref()) });
    }
    let (epoch, schedule_steps) =
        weights.epoch.zip(weights.schedule_steps).ok_or_else(|| Mistake::at(&file.weights, Flaw::NotAnExport))?;
    if epoch > MAX_EPOCH {
        return Err(Mistake::at(&file.weights, Flaw::EpochTooHigh(epoch)));
    }
    match skipped.filter(|skipped| *skipped.get_ref() != schedule_steps) {
        Some(skipped) => Err(Mistake::at(skipped, Flaw::SkipsAndResumes(schedule_steps))),
        None => Ok(Start { resumes: true, epoch: Epoch(epoch), schedule_steps }),
    }
}

/// How a run with this charter differs from the one that it resumes. If that was amended, even its own recipe does, which is
/// refused unless the file says that it is meant.
pub(super) fn differences(file: &File, weights: &Weights, charter: &Charter) -> Result<Vec<String>, Mistake> {
    let Some(text) = &weights.settings else { return Ok(Vec::new()) };
    let theirs: InForce = serde_json::from_str(text).map_err(|_| Mistake::at(&file.weights, Flaw::NotAnExport))?;
    let differences = theirs.differences(charter);
    if theirs.is_amended && !differences.is_empty() && !file.change_settings {
        return Err(Mistake::at(&file.weights, Flaw::DropsAmendments(differences.join("; "))));
    }
    Ok(differences)
}
