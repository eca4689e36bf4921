//! The amendments that a recovery or a rollback brings along, since the peers who are left may have missed some.

use swarmstep_node::office::{Office, OfficeError};
use swarmstep_protocol::{Amendments, Epoch};

use super::words;

#[derive(Default)]
pub struct Brought {
    pub amendments: Amendments,
    /// An order must put the run beyond this epoch, or amendments that had begun would wait for theirs again.
    pub reached: Epoch,
    /// What the organiser should know before agreeing.
    pub warnings: Vec<String>,
}

impl Brought {
    /// A quorum that `is_at_work` has all that was ever confirmed, so what it lacks was only signed, and is left out.
    pub fn by(office: Option<Office>, is_at_work: bool) -> Result<Self, OfficeError> {
        let Some(office) = office else {
            let advice = "If the run has been amended, check afterwards that `swarmstep amend --offline` lists it all as in force.";
            return Ok(Self { warnings: vec![advice.into()], ..Self::default() });
        };
        let (signed, (confirmed, reached)) = (office.amendments()?, office.confirmed_amendments()?);
        if is_at_work || !signed.includes(&confirmed) {
            return Ok(Self { amendments: confirmed, reached, warnings: Vec::new() });
        }
        let warn = |&amendment| {
            let change = words::pending(signed.list(), amendment);
            format!("THIS ALSO DELIVERS AN AMENDMENT that was signed here, and never seen confirmed: {change}.")
        };
        let warnings = signed.list()[confirmed.list().len()..].iter().map(warn).collect();
        Ok(Self { amendments: signed, reached, warnings })
    }
}
