//! Keeps amendments in force through a recovery or a rollback, though the peers who are left may have missed some, or the
//! epochs at which they began.

use swarmstep_node::office::{Office, OfficeError};
use swarmstep_node::visit::KnownAmendments;
use swarmstep_protocol::{Amendment, Amendments, Epoch};

use super::words;

pub const MAY_LACK_SOME: &str = "AN AMENDMENT MAY BE LOST: the organiser's folder is a copy. If the key has signed one since, which these \
    peers have missed too, give it again afterwards. `swarmstep amend` lists those that the run has.";

/// What the key's folder adds to all that the peers know.
#[derive(Default)]
pub struct Brought {
    pub amendments: Amendments,
    /// An order must put the run beyond this epoch, or amendments that had begun would wait for theirs again.
    pub reached: Epoch,
    /// What the organiser should know before agreeing.
    pub warnings: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "nothing here shows that the run got beyond epoch {reached}, but those who are away may have. So it is unknown whether these \
     amendments had begun:{}\nNothing was ordered. Give --reached EPOCH with the highest epoch that anybody has seen, as in a \
     trainer's log or in `swarmstep audit` of a peer's folder. Those up to it are then in force at once, and the others wait for their epochs",
    String::from_iter(.changes.iter().map(|change| format!("\n  {change}")))
)]
pub struct MayHaveBegun {
    reached: Epoch,
    changes: Vec<String>,
}

impl Brought {
    /// A quorum that `is_at_work` has all that was ever confirmed, so what it lacks was only signed, and is left out.
    pub fn by(office: Option<Office>, is_at_work: bool) -> Result<Self, OfficeError> {
        let Some(office) = office else { return Ok(Self::default()) };
        let (signed, (confirmed, reached)) = (office.amendments()?, office.confirmed_amendments()?);
        let mut brought = match is_at_work || !signed.includes(&confirmed) {
            true => Self { amendments: confirmed, ..Self::default() },
            false => Self::beyond(&confirmed, signed),
        };
        if !is_at_work && !office.knows_all_volunteers()? {
            brought.warnings.push(MAY_LACK_SOME.into());
        }
        Ok(Self { reached, ..brought })
    }

    /// All that the key has `signed`, with a warning for each amendment that is not `known` to have been delivered.
    pub fn beyond(known: &Amendments, signed: Amendments) -> Self {
        let warn = |&amendment| {
            let change = words::pending(signed.list(), amendment);
            format!("THIS ALSO DELIVERS AN AMENDMENT that the key has signed, and never seen confirmed: {change}.")
        };
        let warnings = signed.list().iter().skip(known.list().len()).map(warn).collect();
        Self { amendments: signed, reached: Epoch(0), warnings }
    }

    /// Checks that no amendment, of these or the peers', is for a later epoch than the run is known to have `reached`.
    pub fn check_all_have_begun(&self, theirs: &KnownAmendments, reached: Epoch) -> Result<(), MayHaveBegun> {
        let list = if self.amendments.includes(&theirs.newest) { &self.amendments } else { &theirs.newest }.list();
        let counted = Amendment::in_order(list, |_| true).into_iter().map(|at| list[at]);
        let later = counted.filter(|it| it.from > reached.next()).map(|it| words::pending(list, it));
        let unseen = (theirs.count > list.len()).then(|| "some that a peer has, and has not shown".into());
        let changes = Vec::from_iter(later.chain(unseen));
        if changes.is_empty() { Ok(()) } else { Err(MayHaveBegun { reached, changes }) }
    }
}
