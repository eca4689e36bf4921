//! The keys of a run with local steps, and the others that cannot be had with them.

use swarmstep_tensor::LocalSteps;

use super::File;
use super::error::{Flaw, Mistake, checked};
use super::settings::is_share;

/// If there are any, the run's optimizer can [take them](swarmstep_tensor::Model::with_local_steps).
pub(super) fn resolve(file: &File) -> Result<Option<LocalSteps>, Mistake> {
    let (keys, given) = (&file.optimizer, file.local_steps.as_ref());
    let is_count = |steps: &u32| (2..=LocalSteps::MAX_STEPS).contains(steps);
    let Some(steps) = checked(given, "local_steps", "between 2 and 10,000, or left out", is_count)? else {
        let rule = "left out, unless the run has `local_steps`";
        checked(keys.outer_lr.as_ref(), "outer_lr", rule, |_| false)?;
        return checked(keys.outer_momentum.as_ref(), "outer_momentum", rule, |_| false).map(|_| None);
    };
    let rule = "left out, unless `kind` is \"muon\" or \"adamw\"";
    checked(given, "local_steps", rule, |_| keys.is_muon() || keys.is_adamw())?;
    let rule = "the samples of a whole epoch: `local_steps` times those of one step, over all trainers";
    let least = u64::from(steps) * file.batch_size.as_ref().map_or(1, |rows| *rows.get_ref());
    checked(Some(&file.target_samples), "target_samples", rule, |&samples| samples / 2 >= least)?;
    checked(file.staleness.as_ref(), "staleness", "0 with `local_steps`, or left out", |&epochs| epochs == 0)?;
    let rule = "one with two bits or more on the way down with `local_steps`, such as rot2-2, rot2-4 or int8";
    checked(file.codec.as_ref(), "codec", rule, |&codec| LocalSteps::bears(codec))?;
    checked(keys.lookahead.as_ref(), "lookahead", "left out with `local_steps`", |_| false)?;
    checked(keys.cautious.as_ref(), "cautious", "left out with `local_steps`", |&it| !it)?;
    if let Some(name) = file.averaged.iter().flatten().next() {
        return Err(Mistake::at(name, Flaw::AveragedUnderLocalSteps));
    }
    let is_rate = |rate: &f64| (1e-6..=LocalSteps::MAX_RATE).contains(rate);
    let rate = checked(keys.outer_lr.as_ref(), "outer_lr", "above 0, and at most 4", is_rate)?;
    let momentum = checked(keys.outer_momentum.as_ref(), "outer_momentum", "at least 0 and below 1", is_share)?;
    let usual = LocalSteps::of(steps);
    Ok(Some(LocalSteps { rate: rate.unwrap_or(usual.rate), momentum: momentum.unwrap_or(usual.momentum), ..usual }))
}
