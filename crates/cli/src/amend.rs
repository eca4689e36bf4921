//! `swarmstep amend`: changes the settings of a running swarm, or pauses, resumes or ends it.

mod changes;
pub mod words;

use std::process::ExitCode;
use std::time::Duration;

use clap::Args;
use swarmstep_node::office::Office;
use swarmstep_node::text_or_file;
use swarmstep_node::trust::{Request, Subject};
use swarmstep_node::visit::Visit;
use swarmstep_protocol::{Amendment, Amendments, Change, Footing, Quorum, VERSION};

use self::changes::Changes;
use crate::Failure;
use crate::orders::{self, Options};

/// The command gives up once the swarm has shown no quorum for this long. With one, it waits however long the epoch is.
const PATIENCE: Duration = Duration::from_secs(60);

pub const LEAVES_OUT: &str = "  AN EARLIER AMENDMENT IS LEFT OUT: this key has signed one that the swarm did not have when it was \
    asked. If that was never delivered, or another copy of the folder has replaced it, it is given up. If it has been delivered since, \
    this request is stale, and will have no effect.";

#[derive(Args)]
#[command(mut_arg("force", |it| it.help("Go ahead even if that shuts older peers out, or leaves out an earlier amendment")))]
pub struct Command {
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    changes: Changes,
}

#[derive(Debug, thiserror::Error)]
enum Problem {
    #[error(
        "no quorum of the voters is at work, so nothing was signed: wait for them, or run `swarmstep recover` first"
    )]
    NoQuorum,
    #[error("these peers are older, and would have to leave: {0}. Nothing was signed: wait for them, or give --force")]
    OlderPeers(String),
    #[error("that leaves out an earlier amendment, so nothing was signed: to give that up, give --force")]
    LeavesOut,
    #[error(
        "the run has taken another amendment since it was asked, so this one has no effect: run this again, with --force"
    )]
    Outranked,
    #[error(
        "THE AMENDMENT MAY STILL TAKE EFFECT: it is signed, but no quorum has confirmed it. Run `swarmstep amend` with no \
         change, once the swarm is at work, to see whether it has, or to deliver it again"
    )]
    Unconfirmed,
}

impl Command {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let options = &self.options;
        let (mut visit, quorum) = options.visit(None, Visit::quorum)?;
        let charter = visit.charter().charter().clone();
        let footing = match quorum? {
            Quorum::Unknown => return Err(orders::Problem::NoAnswer.into()),
            Quorum::Working | Quorum::InReach => visit.footing(PATIENCE)?,
            _ => None,
        };
        let mut footing = footing.ok_or(Problem::NoQuorum)?;
        options.refuse_overruled_peers(&visit)?;
        let signed = options.office()?.map(|office| office.amendments()).transpose()?.unwrap_or_default();
        if signed.includes(&footing.amendments) {
            footing.amendments = signed.clone();
        }
        let added = self.changes.amendments(&charter, &footing)?;
        let Footing { head, amendments: earlier, run_epoch } = &footing;
        println!("{:?} is at epoch {run_epoch}{}.", charter.name, words::halt(head.halt()));
        if added.is_empty() {
            words::settings(&charter, head).iter().for_each(|line| println!("  {line}"));
        }
        let is_told = |(_, onset): &(_, Option<_>)| added.is_empty() || onset.is_none();
        head.course().entries().filter(is_told).for_each(|entry| println!("  {}", words::entry(entry)));
        let unsealed = &earlier.list()[head.course().amendments().list().len()..];
        for &amendment in unsealed {
            println!("  signed earlier, and delivered now: {}", words::entry((amendment, None)));
        }
        if !earlier.includes(&signed) {
            println!("{LEAVES_OUT}");
            let lost = signed.list().iter().filter(|it| !earlier.list().contains(it));
            lost.for_each(|&amendment| println!("    {}", words::entry((amendment, None))));
            (added.is_empty() || options.force).then_some(()).ok_or(Problem::LeavesOut)?;
        }
        let amendments = match added.is_empty() {
            true if unsealed.is_empty() => return Ok(ExitCode::SUCCESS),
            true => earlier.clone(),
            false => self.sign(&mut visit, &footing, added)?,
        };
        let new = head.course().amendments().list().len()..amendments.list().len();
        eprintln!("Delivering it, and waiting for the next seal. It goes on its way even if this is interrupted.");
        let head = visit.confirm(amendments.clone(), PATIENCE)?.ok_or(Problem::Unconfirmed)?;
        head.course().amendments().includes(&amendments).then_some(()).ok_or(Problem::Outranked)?;
        println!("Confirmed by a quorum. The run is at epoch {}{}.", head.epoch, words::halt(head.halt()));
        head.course().entries().take(new.end).skip(new.start).for_each(|entry| println!("  {}", words::entry(entry)));
        Ok(ExitCode::SUCCESS)
    }

    /// Shows the difference, and asks.
    fn sign(&self, visit: &mut Visit, footing: &Footing, added: Vec<Amendment>) -> Result<Amendments, Failure> {
        let (options, charter) = (&self.options, visit.charter().charter().clone());
        if added.iter().any(|it| matches!(it.change, Change::Version(_))) && !options.force {
            let older = visit.older_than(VERSION)?;
            let name = |peer| visit.name_of(peer).map_or_else(|| format!("peer {peer:.8}"), |name| name.to_string());
            if !older.is_empty() {
                return Err(Problem::OlderPeers(Vec::from_iter(older.iter().map(name)).join(", ")).into());
            }
        }
        println!("{}", words::difference(&charter, &footing.amendments, &added));
        words::consequences(&charter, footing, &added).iter().for_each(|line| println!("  {line}"));
        let subject = Subject::Amendments { earlier: footing.amendments.clone(), added };
        let request = Request { basis: visit.basis(), subject };
        let risk = options.office()?.map(|office| office.risk(&request)).transpose()?.flatten();
        let approval = match options.ask(visit, &request)? {
            Some(line) => text_or_file(&line)?,
            None => Office::open(&options.dir)?.approve(&request, risk)?,
        };
        Ok(request.signed_amendments(&visit.charter().run(), &approval).ok_or(orders::Problem::Forged)?)
    }
}
