//! `swarmstep amend`: changes the settings of a running swarm, or pauses, resumes or ends it.

mod changes;
mod close;
mod forecast;
mod job;
#[cfg(test)]
mod tests;
pub mod through_orders;
mod version_3000;
pub mod words;

use std::ops::Range;
use std::process::ExitCode;
use std::time::Duration;

use clap::Args;
use swarmstep_node::text_or_file;
use swarmstep_node::trust::{Request, Subject};
use swarmstep_node::visit::Visit;
use swarmstep_organiser::office::Office;
use swarmstep_protocol::{Amendment, Amendments, Change, Charter, Course, Footing, Quorum, Seal, Settings, VERSION};

use self::changes::{Changes, Mistake, check_fit};
use self::forecast::Forecast;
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
    #[error(
        "that leaves out an earlier amendment, so nothing was signed: to give that up, give --force. To deliver one \
         that was never pasted, run `swarmstep amend` with no change first"
    )]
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
    #[error("the run or its amendments have changed since it was asked, so nothing was signed: run this again")]
    Stale,
    #[error(
        "that cool-down was to have begun by now, and would be cut short, so it was not delivered. Run `swarmstep amend \
         --upgrade`, after which a cool-down counts from when it begins, and ask again. Signing that takes --force"
    )]
    LateCoolDown,
    #[error(
        "IT CAME TOO LATE TO DO WHAT WAS SHOWN: {0}. The run has the amendment, and the rest of it holds. Check the \
         settings with `swarmstep amend`, and give that change again"
    )]
    TooLate(String),
}

impl Command {
    pub fn execute(mut self) -> Result<ExitCode, Failure> {
        let options = &self.options;
        let (mut visit, quorum) = options.visit(None, Visit::quorum)?;
        let charter = visit.charter().charter().clone();
        self.changes.job.read(&charter)?;
        let footing = match quorum? {
            Quorum::Unknown => return Err(orders::Problem::NoAnswer.into()),
            Quorum::Working | Quorum::InReach => visit.footing(PATIENCE)?,
            Quorum::Lacking if self.changes.only_closes() => return close::without_quorum(options, &mut visit),
            Quorum::Lacking => None,
        };
        let signed = options.office()?.map(|office| office.amendments()).transpose()?.unwrap_or_default();
        let theirs = footing.ok_or(Problem::NoQuorum)?;
        // The organiser may have thought better of an answer from `sign`, so no other change takes that along.
        let is_unpasted = !theirs.amendments.includes(&signed)
            && options.office()?.map(|office| office.was_carried()).transpose()? == Some(true);
        let ours = with_signed(theirs.clone(), &signed);
        self.changes.number_data_sets(&Forecast::new(&charter, &ours));
        let (with_ours, count) =
            (Forecast::new(&charter, &ours), ours.amendments.list().len() - theirs.amendments.list().len());
        let is_other = !self.changes.is_empty()
            && !self.changes.repeats_last(&with_ours, count)
            && self.changes.still_to_sign(&with_ours).is_ok();
        let footing = if is_unpasted && is_other { theirs } else { ours };
        self.changes.number_data_sets(&Forecast::new(&charter, &footing));
        options.refuse_overruled_peers(&visit)?;
        let run = Forecast::new(&charter, &footing);
        let to_sign = self.changes.still_to_sign(&run);
        // The amendment may have been delivered without its text.
        if to_sign == Err(Mistake::NoChange) && self.changes.job.text().is_some() {
            println!("The run has that job already, so nothing was signed.");
            return self.changes.job.deliver(&mut visit).map(|()| ExitCode::SUCCESS);
        }
        let added = to_sign.inspect_err(|_| {
            for &amendment in run.unsealed() {
                let change = words::pending(&run.list, amendment);
                eprintln!("Signed earlier, and NOT CONFIRMED: {change}. `swarmstep amend` with no change delivers it.");
            }
        })?;
        let Footing { head, amendments: earlier, run_epoch } = &footing;
        self.note_confirmed(head)?;
        println!("{:?} is at epoch {run_epoch}{}.", charter.name, words::halt(head.halt()));
        if added.is_empty() {
            words::settings(&charter, head).iter().for_each(|line| println!("  {line}"));
        }
        let entries = words::entries(&charter, head.course()).into_iter().zip(head.course().entries());
        entries
            .filter(|(_, (_, onset))| added.is_empty() || onset.is_none())
            .for_each(|(line, _)| println!("  {line}"));
        if self.changes.is_empty() || self.changes.upgrades() {
            job::needs(&mut visit, head, self.changes.upgrades())?.iter().for_each(|line| println!("  {line}"));
        }
        let unsealed = run.unsealed();
        for &amendment in unsealed {
            println!("  signed earlier, and to be delivered now: {}", words::pending(earlier.list(), amendment));
        }
        if !earlier.includes(&signed) {
            println!("{LEAVES_OUT}");
            let lost = signed.list().iter().filter(|it| !earlier.list().contains(it));
            lost.for_each(|&amendment| println!("    {}", words::pending(signed.list(), amendment)));
            (added.is_empty() || options.force).then_some(()).ok_or(Problem::LeavesOut)?;
        }
        let first_own = if added.is_empty() { head.course().amendments() } else { earlier }.list().len();
        let amendments = match added.is_empty() {
            true if unsealed.is_empty() => return Ok(ExitCode::SUCCESS),
            true if is_unpasted && !self.may_deliver(&mut visit)? => {
                println!("Nothing was delivered.");
                return Ok(ExitCode::SUCCESS);
            }
            true => earlier.clone(),
            false => self.sign(&mut visit, &footing, added)?,
        };
        let new = head.course().amendments().list().len()..amendments.list().len();
        eprintln!("Delivering it, and waiting for the next seal. It goes on its way even if this is interrupted.");
        self.changes.job.text().into_iter().for_each(|text| visit.bring_job_text(text.clone()));
        let head = visit.confirm(amendments.clone(), PATIENCE)?.ok_or(Problem::Unconfirmed)?;
        head.course().amendments().includes(&amendments).then_some(()).ok_or(Problem::Outranked)?;
        self.note_confirmed(&head)?;
        check_effect(&self.changes, &charter, head.course(), first_own..new.end)?;
        println!("Confirmed by a quorum. The run is at epoch {}{}.", head.epoch, words::halt(head.halt()));
        words::entries(&charter, head.course())[new].iter().for_each(|line| println!("  {line}"));
        self.changes.job.deliver(&mut visit)?;
        Ok(ExitCode::SUCCESS)
    }

    /// One who only wants a listing may have thought better of an answer from `sign`, and never pasted it.
    fn may_deliver(&self, visit: &mut Visit) -> Result<bool, Failure> {
        let is_meant = self.options.yes || !self.changes.is_empty();
        Ok(is_meant || visit.meanwhile(|| orders::agrees("That was never pasted. Deliver it?"))?)
    }

    fn note_confirmed(&self, head: &Seal) -> Result<(), Failure> {
        let office = self.options.office()?;
        Ok(office.map_or(Ok(()), |office| office.note_confirmed(head.course().amendments(), head.epoch))?)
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
        words::consequences(&Forecast::new(&charter, footing), &added).iter().for_each(|line| println!("  {line}"));
        self.changes.job.consequences(&charter).iter().for_each(|line| println!("  {line}"));
        let basis = visit.basis();
        let request = |added| Request {
            basis: basis.clone(),
            subject: Subject::Amendments { earlier: footing.amendments.clone(), added },
        };
        let shown = request(added.clone());
        let risk = options.office()?.map(|office| office.risk(&shown)).transpose()?.flatten().filter(|_| options.force);
        let pasted = options.ask(visit, &shown)?;
        // The run has gone on while the answer was awaited.
        let then = Forecast::new(&charter, footing);
        let (approval, request) = match pasted {
            Some(line) => {
                let is_timely = |now: Footing| {
                    now.run_epoch < added[0].from && now.head.eras.rollback == footing.head.eras.rollback
                };
                if self.changes.cools_down() && !then.speaks_3001() && !visit.footing(PATIENCE)?.is_some_and(is_timely)
                {
                    return Err(Problem::LateCoolDown.into());
                }
                (text_or_file(&line)?, shown)
            }
            None if options.yes => (Office::open(&options.dir)?.approve(&shown, risk)?, shown),
            None => {
                let now = with_signed(visit.footing(PATIENCE)?.ok_or(Problem::NoQuorum)?, &footing.amendments);
                let request = request(redate(&self.changes, &then, &Forecast::new(&charter, &now))?);
                (Office::open(&options.dir)?.approve(&request, risk)?, request)
            }
        };
        Ok(request.signed_amendments(&visit.charter().run(), &approval).ok_or(orders::Problem::Forged)?)
    }
}

/// The footing, with the amendments that are `signed` and have yet to be delivered.
fn with_signed(footing: Footing, signed: &Amendments) -> Footing {
    if signed.includes(&footing.amendments) { Footing { amendments: signed.clone(), ..footing } } else { footing }
}

/// The amendments that were shown for the run as it was `then`, for the epochs that they mean `now`.
fn redate(changes: &Changes, then: &Forecast, now: &Forecast) -> Result<Vec<Amendment>, Failure> {
    (then.list == now.list).then_some(()).ok_or(Problem::Stale)?;
    let (shown, added) = (changes.amendments(then)?, changes.amendments(now)?);
    // Version 3000 signs a cool-down as the steps that it falls on.
    let may_differ = changes.cools_down() && !now.speaks_3001();
    let is_same = shown.iter().map(|it| it.change).eq(added.iter().map(|it| it.change));
    if is_same || may_differ { Ok(added) } else { Err(Problem::Stale.into()) }
}

/// Checks that the amendments at these places of a seal's list do what they say.
fn check_effect(changes: &Changes, charter: &Charter, course: &Course, places: Range<usize>) -> Result<(), Problem> {
    let (list, onsets) = (course.amendments().list(), Vec::from_iter(course.entries().map(|(_, onset)| onset)));
    for (at, onset) in places.filter_map(|at| Some((at, onsets[at]?))) {
        let began = |other: usize| onsets[other].filter(|it| it.epoch <= onset.epoch).map(|it| it.closed);
        let steps = onset.closed.saturating_add(charter.model.steps_before().schedule);
        let flaw = match list[at].change {
            Change::Withdraw(other) => {
                onsets.get(other).copied().flatten().filter(|it| it.epoch < onset.epoch).map(|it| {
                    format!("what it takes back was in force from epoch {} until epoch {}", it.epoch, onset.epoch)
                })
            }
            change if changes.only_holds(change) => None,
            _ if course.is_overtaken(charter, at) => Some(words::entries(charter, course).swap_remove(at)),
            change => {
                check_fit(change, Settings::under(charter, &list[..at], began), steps).err().map(|it| it.to_string())
            }
        };
        flaw.map_or(Ok(()), |flaw| Err(Problem::TooLate(flaw)))?;
    }
    Ok(())
}
