//! Closing a run whose voters have left at its end, so that no quorum is there to confirm it.

use std::process::ExitCode;

use swarmstep_node::office::Office;
use swarmstep_node::trust::{Request, Subject};
use swarmstep_node::visit::Visit;
use swarmstep_protocol::{Amendment, Change, Halt, RunEnd};

use super::{PATIENCE, Problem};
use crate::Failure;
use crate::orders::{self, Options};

/// Closes the run if its end is anchored, and the folder knows that the key has signed nothing since that lets it go on.
pub(super) fn without_quorum(options: &Options, visit: &mut Visit) -> Result<ExitCode, Failure> {
    let (RunEnd::At(last), Some(office)) = (visit.run_end(), options.office()?) else {
        return Err(Problem::NoQuorum.into());
    };
    let (signed, basis, change) = (office.amendments()?, visit.basis(), Change::Halt(Some(Halt::Closed)));
    let is_signed = signed.list().last().is_some_and(|it| it.change == change);
    let has_all =
        (signed.list().len() - usize::from(is_signed)..=signed.list().len()).contains(&visit.amendments_in_reach());
    if !has_all || visit.has_conflict() || !office.knows_all_orders()? || office.has_missed_order(&basis)? {
        return Err(Problem::NoQuorum.into());
    }
    drop(office);
    println!("{:?} has ended at epoch {}. This closes it.", visit.charter().charter().name, last.epoch);
    let amendments = if is_signed {
        signed
    } else {
        let added = vec![Amendment { from: last.epoch.next(), change }];
        let request = Request { basis, subject: Subject::Amendments { earlier: signed, added } };
        options.ask(visit, &request)?;
        let approval = Office::open(&options.dir)?.approve(&request, None)?;
        request.signed_amendments(&visit.charter().run(), &approval).ok_or(orders::Problem::Forged)?
    };
    visit.hand_over(amendments, PATIENCE)?.then_some(()).ok_or(orders::Problem::NoAnswer)?;
    println!(
        "The peers in reach have it, and will leave. No quorum is there to confirm that: if others come back, run this again."
    );
    Ok(ExitCode::SUCCESS)
}
