//! Closing a run whose voters have left at its end, so that no quorum is there to confirm it.

use std::process::ExitCode;

use swarmstep_node::trust::{Request, Subject};
use swarmstep_node::visit::Visit;
use swarmstep_organiser::office::Office;
use swarmstep_protocol::{Amendment, Change, Halt, RunEnd};

use super::{PATIENCE, Problem};
use crate::Failure;
use crate::orders::{self, Options};

/// Why the key may have let a run go on that the peers in reach take to have ended.
#[derive(Debug, thiserror::Error)]
enum Doubt {
    #[error(
        "no quorum is at work, and this folder has been copied or restored, so it cannot know that the key has not let the \
         run go on since. Nothing was signed: use the original, or if it was only moved, run `swarmstep claim --dir DIR` first"
    )]
    FolderIsCopy,
    #[error(
        "no quorum is at work, and the peers in reach have other orders or amendments than this folder, so the run may have \
         gone on. Nothing was signed: name more peers with --peer, wait for the voters, or run `swarmstep recover` first"
    )]
    PeersDiffer,
}

/// Closes the run if its end is anchored, and the folder knows that the key has signed nothing since that lets it go on.
pub(super) fn without_quorum(options: &Options, visit: &mut Visit) -> Result<ExitCode, Failure> {
    let (RunEnd::At(last), Some(office)) = (visit.run_end(), options.office()?) else {
        return Err(Problem::NoQuorum.into());
    };
    let (signed, basis, change) = (office.amendments()?, visit.basis(), Change::Halt(Some(Halt::Closed)));
    let is_signed = signed.list().last().is_some_and(|it| it.change == change);
    let has_all =
        (signed.list().len() - usize::from(is_signed)..=signed.list().len()).contains(&visit.amendments_in_reach());
    if !has_all || visit.has_conflict() || office.has_missed_order(&basis)? {
        return Err(Doubt::PeersDiffer.into());
    }
    office.knows_all_orders()?.then_some(()).ok_or(Doubt::FolderIsCopy)?;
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
