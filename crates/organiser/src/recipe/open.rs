//! Whether a run takes strangers, and the settings under which nothing would bound what they send.

use swarmstep_protocol::{Charter, Samples};

use super::File;
use super::error::{Mistake, checked};

pub(super) fn resolve(file: &File, target: Samples, has_averaged_buffers: bool) -> Result<bool, Mistake> {
    let open = file.open.as_ref().filter(|open| *open.get_ref());
    let rule = "left out with `local_steps`, since a stranger's steps cannot be held to a share of the epoch";
    checked(open, "open", rule, |_| file.local_steps.is_none())?;
    let rule = "left out for a model with averaged buffers, such as BatchNorm's, since one stranger could ruin those";
    checked(open, "open", rule, |_| !has_averaged_buffers)?;
    let rule =
        "left out, unless the data set has 16 times `target_samples` rows, so that each stranger can be dealt its own";
    let has_rows = file.rows.as_ref().is_none_or(|rows| *rows.get_ref() >= Charter::fewest_dealt_rows(target));
    Ok(checked(open, "open", rule, |_| has_rows)?.is_some())
}
