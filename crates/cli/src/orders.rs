//! `swarmstep recover`, `rollback` and `sign`: from the survey of the swarm to the effect of a warrant or an order.

mod spare;

use std::collections::BTreeMap;
use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::Args;
use swarmstep_node::trust::{AmendmentRecord, Approval, Name, Place, Request, Subject, TextError};
use swarmstep_node::visit::{FetchError, Visit};
use swarmstep_node::{JoinError, StartError, text_or_file};
use swarmstep_organiser::office::{Office, Risk};
use swarmstep_protocol::{
    Anchor, AnchorBody, BytesPerSecond, Delivery, Draft, Epoch, InvitationId, NoWarrant, Quorum, Repeat, SealName,
    VisitError, Voter, Wish,
};

use self::spare::Spare;
use crate::amend::through_orders::{Brought, Told};
use crate::join::dht_for;
use crate::meter::Meter;
use crate::warrants::{self, Obstacle};
use crate::{Failure, amend, revoke};

/// How long the new voters get to make an anchor, besides the time to fetch a state over a slow link.
const PATIENCE: Duration = Duration::from_secs(90);
const SLOW_LINK: BytesPerSecond = BytesPerSecond(3_000_000);
/// So many fill half of the longest answer that can be read back.
const CARRIED_REVOCATIONS: usize = 360;

const UNDOES_ORDER: &str = "  AN EARLIER ORDER IS UNDONE, and any SAVED EPOCHS ARE GIVEN UP that came after it: no peer in reach has \
    heard of the last order that this key signed. If that was ever delivered, wait for a peer that has it, or name one with --peer. \
    If its command stopped before the delivery, run `swarmstep sign --abandon`.";

const MAY_UNDO_WARRANT: &str = "  LATER CHECKPOINTS MAY HAVE BEEN SAVED, and would be given up: an earlier recovery has let voters go on \
    who are out of reach now. Wait for one of them, or name it with --peer.";

const MAY_TRAIN_APART: &str = "  If the absent voters come back and meet none of these peers, they may train on without what is \
    saved from now on. That work is given up when they meet.";

const MAY_FORK: &str =
    "  If one of these voters has been put back from a snapshot of its disk, stop: the run could get a second history.";

const OVERRULED: &str = "  THESE PEERS MAY HAVE BEEN OVERRULED: none of them has heard of the last order that this key signed. If that was \
    ever delivered, they are not the run, and the amendment takes its steps from a history that is undone.";

const MAY_SPLIT: &str = "  THE RUN MAY SPLIT IN TWO: the organiser's folder has been copied or restored, so it may have forgotten an order \
    or a recovery that the peers in reach have missed. Peers that have such a one would not follow this, and would warn. If the key \
    has signed one since, wait for a peer that has it. If the folder was only moved, run `swarmstep claim --dir DIR`.";

const REPEATS: &str = "  THE RUN HAS ALREADY BEEN ROLLED BACK to that checkpoint: that order is in force. This one would undo \
    all that has been trained and saved since.";

const MAY_REPEAT: &str = "  THE RUN MAY ALREADY HAVE BEEN ROLLED BACK to that checkpoint: a rollback is in force, and a recovery has \
    followed it. This one would undo all that has been trained and saved since.";

const MAY_NAME_REVOKED: &str = "  A NEW VOTER MAY HAVE BEEN REVOKED: the organiser's folder is a copy, or its list of volunteers is out of date. If a \
    revocation has been signed since and was never delivered, revoke that name again first. If the list is whole, run `swarmstep claim --dir DIR`.";

fn warning(risk: Risk) -> &'static str {
    match risk {
        Risk::FolderIsCopy => MAY_SPLIT,
        Risk::EarlierWarrant => MAY_UNDO_WARRANT,
        Risk::MissedOrder => UNDOES_ORDER,
        Risk::MissedAmendment => amend::LEAVES_OUT,
    }
}

type Answer<T> = Result<T, FetchError>;

/// Whose each invitation is, as far as the organiser's folder says.
pub type Invited = BTreeMap<InvitationId, Name>;

#[derive(Args)]
pub struct Recover {
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    order: OrderOptions,
}

#[derive(Args)]
pub struct Rollback {
    /// The epoch of the saved checkpoint to go on from
    #[arg(long, value_name = "EPOCH", required_unless_present = "seal")]
    to: Option<u64>,
    /// Or the seal of a checkpoint that a peer has set aside, as its warning names it
    #[arg(long, value_name = "SEAL", conflicts_with = "to")]
    seal: Option<SealName>,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    order: OrderOptions,
}

#[derive(Args)]
struct OrderOptions {
    #[command(flatten)]
    told: Told,
    #[command(flatten)]
    spare: Spare,
}

#[derive(Args)]
pub struct Options {
    /// The folder with the organiser's key, or with --offline any peer's folder
    #[arg(long, value_name = "DIR", default_value = ".")]
    pub dir: PathBuf,
    /// Where to look for the swarm. Any one peer will do [default: those in DIR/peers]
    #[arg(long = "peer", value_name = "HOST:PORT")]
    peers: Vec<Place>,
    /// Do not ask first
    #[arg(long)]
    pub yes: bool,
    /// Go ahead even if that gives up saved checkpoints or an earlier order, has too few peers, repeats a rollback, or the voters need no recovery
    #[arg(long)]
    pub force: bool,
    /// The key is on another machine: print a request for `swarmstep sign`, and read its answer from standard input
    #[arg(long, conflicts_with = "yes")]
    offline: bool,
}

#[derive(Args)]
pub struct Sign {
    /// What `amend`, `recover` or `rollback` printed with --offline, given as text or in a file
    #[arg(required_unless_present = "abandon")]
    request: Option<String>,
    /// Sign nothing, and note that the last order was never delivered: its answer was not pasted, or its command stopped early
    #[arg(long, conflicts_with_all = ["request", "force"])]
    abandon: bool,
    /// The folder with the organiser's key
    #[arg(long, value_name = "DIR", default_value = ".")]
    dir: PathBuf,
    /// Do not ask first
    // Off by default, for the same reasons as in `Options` above. So is `force`.
    #[arg(long)]
    yes: bool,
    /// Sign even if that undoes an earlier order, or may
    #[arg(long)]
    force: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum Problem {
    #[error("no peer has answered: name one that is online, and not revoked, with --peer HOST:PORT")]
    NoAnswer,
    #[error("a quorum is making anchors, so the run needs no recovery: to replace its voters anyway, give --force")]
    Working,
    #[error(
        "enough voters are online, so the run should go on by itself within minutes, unless the first peer asks for \
         swarmstep claim. Nothing was signed. If it does not go on, give --force"
    )]
    InReach,
    #[error(
        "{0}. Going on without that could give up saved work, so nothing was signed: if it cannot be helped, give --force"
    )]
    NeedsForce(Obstacle),
    #[error("{0}. Nothing was signed: if they are gone for good, or will find these peers online, give --force")]
    MayStrand(Obstacle),
    #[error("{0}. Nothing was signed: if no disk of those who are online has gone back, give --force")]
    MayFork(Obstacle),
    #[error(
        "{0}. Nothing was signed: if it cannot be helped, give the waiting command --force, and answer it with an empty line"
    )]
    NeedsOrder(Obstacle),
    #[error(
        "the warrant is signed, but the new voters have made no anchor yet. Nothing is lost. `swarmstep status` shows when \
         the run goes on; if it does not, run `swarmstep recover` again"
    )]
    WarrantPending,
    #[error(
        "no peer in reach can vote: start one whose invitation may vote, and name it with --peer HOST:PORT. If every \
         peer's handovers.log is lost or damaged, stop them, delete the file votes in each folder, and start them again"
    )]
    NoVoters,
    #[error("that could give up saved work, so nothing was signed: if it cannot be helped, give --force")]
    Loss,
    #[error(
        "too few peers are in reach for a rollback that is sure to last, so nothing was signed: start more of them, or name \
         them with --peer. If they are gone for good, give --force"
    )]
    TooFewPeers,
    #[error(
        "only {have} of the {needed} peers that should have the checkpoint have a sound copy, so nothing was ordered, and the \
         run is as it was. See that more are online and have room, and that the run has had `swarmstep amend --upgrade`. Or \
         give --force, which keeps a copy here"
    )]
    TooFewCopies { have: usize, needed: usize },
    #[error("{}. Nothing was signed: if it cannot be helped, give --force", Obstacle::Risk(Risk::MissedOrder))]
    Overruled,
    #[error(
        "there is no order to abandon: this folder has signed none, or its last may have reached a peer, or it signed that as a \
         copy. Only another order, with --force, ends such a one. A \
         warrant that was never pasted needs nothing. AN AMENDMENT STAYS SIGNED: to give it up, sign the next with --force"
    )]
    NoOrder,
    #[error("nothing was signed, since the answer was not \"yes\"")]
    Declined,
    #[error("that is not the organiser's approval of this request, so nothing was ordered")]
    Forged,
    #[error(
        "the swarm has changed since it was surveyed, so nothing was ordered: run this again, with the trainers stopped if a quorum is at work"
    )]
    Stale,
    #[error("the swarm has another order that outranks this one, so this one has no effect")]
    Outranked,
    #[error(
        "THE ORDER MAY BE IN FORCE: no peer in reach has it, but one that has gone out of reach may have taken it, or take it when \
         it wakes. So it cannot be abandoned. To find out, run this again without --force once the swarm can be reached: that \
         does not repeat an order that is in force. To settle it without those who are away, run this again with --force"
    )]
    Unconfirmed,
    #[error(
        "{taken} peers have the order and are passing it on, but no anchor has followed yet. That takes {needed} of its \
         voters{missing}. `swarmstep status` shows when the run goes on; if it does not, run `swarmstep recover`"
    )]
    Pending { taken: usize, needed: usize, missing: String },
}

impl Recover {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        self.order.spare.check(&self.options.dir)?;
        self.attempt(warrants::MAX_IN_A_ROW)
    }

    fn attempt(&self, warrants_left: usize) -> Result<ExitCode, Failure> {
        let options = &self.options;
        let (mut visit, quorum) = options.visit(None, Visit::quorum)?;
        let (quorum, newest, handover) = (quorum?, visit.newest(), visit.basis().handover);
        if quorum == Quorum::Unknown {
            return Err(Problem::NoAnswer.into());
        }
        let office = options.office()?;
        let invited = office.as_ref().map(Office::names).transpose()?.unwrap_or_default();
        let forced = warrants::draft(&visit, &invited, true);
        let risk =
            forced.as_ref().ok().zip(office).map(|(request, office)| office.risk(request)).transpose()?.flatten();
        let had_no_warrant = forced.is_err();
        // The folder's doubts come before those for which `--force` gives nothing up.
        let allowed = forced.and_then(|_| warrants::allow(risk, options.force));
        match allowed.and_then(|()| warrants::draft(&visit, &invited, options.force)) {
            Err(obstacle @ (Obstacle::TwoLogs | Obstacle::Risk(Risk::MissedOrder))) if !options.force => {
                return Err(Problem::NeedsForce(obstacle).into());
            }
            _ if quorum == Quorum::Working && !options.force => return Err(Problem::Working.into()),
            _ if quorum == Quorum::InReach && !options.force => return Err(Problem::InReach.into()),
            Err(obstacle @ Obstacle::ManyAway(_)) => return Err(Problem::MayStrand(obstacle).into()),
            Err(obstacle @ Obstacle::NoneToSpare(_)) => return Err(Problem::MayFork(obstacle).into()),
            Err(obstacle) if !options.force => return Err(Problem::NeedsForce(obstacle).into()),
            Err(obstacle) => println!("It takes an order, since {obstacle}."),
            Ok(request) if options.warrant(&mut visit, &invited, &request, risk)? => return Ok(ExitCode::SUCCESS),
            Ok(_) if visit.basis().handover != handover && warrants_left > 1 => {
                println!("The voters have handed over, but to others who have made no anchor.");
                drop(visit);
                return self.attempt(warrants_left - 1);
            }
            Ok(_) if options.force && (visit.newest() == newest || options.offline && quorum == Quorum::Working) => {
                println!("The warrant has had no effect, so it takes an order.");
            }
            Ok(_) => return Err(Problem::WarrantPending.into()),
        }
        visit.verify(Wish::Best);
        let draft = visit.draft();
        // Voters may come back during the download or the prompt, or the warrant may take effect after all.
        let is_still_stuck = |visit: &Visit| quorum == Quorum::Working || visit.newest() == newest;
        options.order(&self.order, visit, draft, |visit| {
            is_still_stuck(visit) && !(had_no_warrant && visit.warrant(true).is_ok())
        })
    }
}

impl Rollback {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        self.order.spare.check(&self.options.dir)?;
        let wish = self.seal.map_or(Wish::Epoch(Epoch(self.to.unwrap_or_default())), Wish::Seal);
        let (visit, draft) = self.options.visit(Some(wish), Visit::draft)?;
        self.options.order(&self.order, visit, draft, |_| true)
    }
}

impl Sign {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let Some(request) = &self.request else {
            Office::open(&self.dir)?.withhold_last_order()?.then_some(()).ok_or(Problem::NoOrder)?;
            println!("No peer is expected to have the last order now. Destroy its answer, which would still work.");
            return Ok(ExitCode::SUCCESS);
        };
        let request: Request = text_or_file(request)?;
        let office = Office::open(&self.dir)?;
        office.check(&request)?;
        let (risk, knows_all_volunteers) = (office.risk(&request)?, office.knows_all_volunteers()?);
        let charter = office.charter().charter().clone();
        let run = &charter.name;
        let is_order = request.subject.order().is_some();
        let record = if is_order { office.amendment_record()? } else { AmendmentRecord::default() };
        let (confirmed, _) = office.confirmed_amendments()?;
        let revocations = if request.voters().is_some() { office.revocations()? } else { Vec::new() };
        drop(office);
        match &request.subject {
            Subject::Warrant(warrant) => {
                let (signers, next) = (warrant.signers.len(), warrant.next.list().len());
                eprintln!("A recovery of {run:?} that gives up nothing saved: {signers} voters hand over to {next}.");
                warrants::allow(risk, true).map_err(Problem::NeedsOrder)?;
            }
            Subject::Amendments { earlier, added } => {
                eprintln!("{}", amend::words::difference(&charter, earlier, added))
            }
            Subject::Order(order) | Subject::OrderUnder(order, _) => {
                eprintln!("{}", summary(run, order));
                amend::through_orders::warn_of_rival(&request.subject.ordered_amendments(), &confirmed);
                eprintln!(
                    "  Saved checkpoints may be lost by it: the command that made the request has said what is known."
                );
                if let list @ [_, ..] = record.sent.list() {
                    eprintln!(
                        "  If many voters are away, it also delivers those of these amendments that the peers lack:"
                    );
                    list.iter().for_each(|&it| eprintln!("    {}", amend::words::pending(list, it)));
                }
            }
        }
        if !knows_all_volunteers && request.voters().is_some() {
            eprintln!("{MAY_NAME_REVOKED}");
        }
        if let Some(risk) = risk {
            let is_overruled = risk == Risk::MissedOrder && request.voters().is_none();
            eprintln!("{}", if is_overruled { OVERRULED } else { warning(risk) });
            self.force.then_some(()).ok_or(Problem::Loss)?;
        }
        if !self.yes {
            confirm()?;
        }
        let office = Office::open(&self.dir)?;
        let mut approval = office.approve(&request, risk)?;
        if let Subject::Amendments { earlier, .. } = &request.subject {
            office.note_carried(earlier)?;
        }
        approval.record = AmendmentRecord { are_peers_overruled: risk > Some(Risk::FolderIsCopy), ..record };
        if revocations.len() > CARRIED_REVOCATIONS {
            eprintln!(
                "ONLY THE LAST {CARRIED_REVOCATIONS} REVOCATIONS FIT in the answer. Give older ones again if the peers may lack them."
            );
        }
        approval.revocations = revocations.into_iter().rev().take(CARRIED_REVOCATIONS).collect();
        writeln!(io::stdout(), "{approval}")?;
        eprintln!("Not in force yet. Paste that line into the command that made the request, which is waiting for it.");
        if is_order {
            eprintln!("If you do not, or it says that nothing was ordered, run `swarmstep sign --abandon` here.");
        }
        Ok(ExitCode::SUCCESS)
    }
}

impl Options {
    pub fn office(&self) -> Result<Option<Office>, Failure> {
        Ok((!self.offline).then(|| Office::open(&self.dir)).transpose()?)
    }

    /// Begins a visit that verifies the state of any `wish`, and gives it with the answer to its first `question`.
    pub fn visit<T>(
        &self,
        wish: Option<Wish>,
        question: fn(&mut Visit) -> Answer<T>,
    ) -> Result<(Visit, Answer<T>), Failure> {
        self.office()?.map(|office| revoke::deliver_pending(&office, &self.peers)).transpose()?;
        let mut chosen = None;
        // Each further turn takes a revocation that the key has signed, but for one that chooses between two histories.
        loop {
            let office = self.office()?;
            let invitation = office.as_ref().map(|office| office.passing_invitation(&self.peers)).transpose()?;
            let own = invitation.as_ref().map(|invitation| invitation.volunteer().key);
            let revocations = office.map(|office| office.revocations()).transpose()?.unwrap_or_default();
            eprintln!("Asking the swarm what it has.");
            let mut meter = Meter::new();
            let mut visit = Visit::begin(&self.dir, invitation, &self.peers, dht_for(&self.dir), move |tidings| {
                meter.show(tidings)
            })?;
            visit.exclude(revocations);
            chosen.map(|peer| visit.go_by(peer)).transpose()?;
            wish.into_iter().for_each(|wish| visit.verify(wish));
            let answer = question(&mut visit);
            if let Some(peer) = self.peers.first().filter(|_| visit.has_conflict() && chosen.is_none()) {
                println!("The run has two histories. This goes by that of {peer}, the first peer that was named.");
                chosen = Some(peer);
                continue;
            }
            let (Some(own), Err(FetchError::Start(StartError::Join(JoinError::Revoked(name))))) = (own, &answer) else {
                return Ok((visit, answer));
            };
            // Another command may have noted that revocation meanwhile.
            let office = Office::open(&self.dir)?;
            if office.passing_invitation(&self.peers)?.volunteer().key == own {
                eprintln!("The swarm has a revocation of {name} that this folder lacked.");
                office.catch_up_with_revocation(name)?;
            }
        }
    }

    /// Has a warrant signed and delivered. True if it takes effect.
    fn warrant(
        &self,
        visit: &mut Visit,
        invited: &Invited,
        request: &Request,
        risk: Option<Risk>,
    ) -> Result<bool, Failure> {
        let (run, next) = (visit.charter().run(), request.voters().map_or(&[][..], |voters| voters.list()));
        println!("A recovery of {:?}: the voters who are online hand over.", visit.charter().charter().name);
        println!("{}", risk.map_or("  Nothing that is saved is lost.", warning));
        if visit.warrant(false).is_err() {
            println!("{MAY_FORK}");
        }
        if matches!(visit.warrant(false), Err(NoWarrant::ManyAway(_))) {
            println!("{MAY_TRAIN_APART}");
        }
        self.warn_of_revocations()?;
        let brought = Brought::by(self.office()?)?;
        brought.warn();
        println!("  The new voters: {}.", names(visit, invited, next));
        let approval = match self.ask(visit, request)? {
            Some(line) if line.is_empty() && self.force => return Ok(false),
            Some(line) => text_or_file(&line)?,
            // Even a warrant that has no effect stands in the way of the next. With --force an order follows it.
            None if !self.yes && !self.force && !visit.are_signers_there(request)? => return Err(Problem::Stale.into()),
            None => Office::open(&self.dir)?.approve(request, risk)?,
        };
        let warrant = request.signed_warrant(&run, &approval).ok_or(Problem::Forged)?;
        revoke::deliver_carried(visit, &approval.revocations)?;
        visit.bring(brought.record.sent);
        eprintln!("Delivering the warrant, and waiting for the new voters' first anchor.");
        let is_in_effect = visit.deliver_warrant(warrant, patience(visit))?;
        if is_in_effect {
            println!("In effect: the new voters have made an anchor, and the run goes on.");
        }
        Ok(is_in_effect)
    }

    /// Refuses to take the word of peers that have missed the key's last order, unless that is forced.
    pub fn refuse_overruled_peers(&self, visit: &Visit) -> Result<(), Failure> {
        if self.office()?.map(|office| office.has_missed_order(&visit.basis())).transpose()? == Some(true) {
            println!("{OVERRULED}");
            self.force.then_some(()).ok_or(Problem::Overruled)?;
        }
        Ok(())
    }

    fn warn_of_revocations(&self) -> Result<(), Failure> {
        if self.office()?.map(|office| office.knows_all_volunteers()).transpose()? == Some(false) {
            println!("{MAY_NAME_REVOKED}");
        }
        Ok(())
    }

    /// Asks the organiser to agree. If the key is offline, gives the line that is pasted back.
    pub fn ask(&self, visit: &mut Visit, request: &Request) -> Result<Option<String>, Failure> {
        if self.offline {
            println!("{request}");
            eprintln!("Where the key is, run `swarmstep sign <that line> --dir DIR`. Paste its answer here:");
            return Ok(Some(visit.meanwhile(|| read_answer(io::stdin().is_terminal(), read_line))??.trim().into()));
        }
        if !self.yes {
            visit.meanwhile(confirm)??;
        }
        Ok(None)
    }

    /// Sees to it that no lost disk takes a signed order's state with it. True if that took a copy on this machine.
    fn secure_state(&self, spare: &Spare, visit: &mut Visit, draft: &Draft, order: &Anchor) -> Result<bool, Failure> {
        eprintln!("Having the peers copy and keep that state. If this is interrupted, the run stays as it is.");
        let (have, needed) = (visit.reserve(order)?, draft.copies);
        if have >= needed {
            return Ok(false);
        }
        self.force.then_some(()).ok_or(Problem::TooFewCopies { have, needed })?;
        spare.keep(&self.dir, visit, draft, have)?;
        Ok(true)
    }

    /// Takes a visit that has tried to draft an order through all the other steps, if that `is_needed` to the end.
    fn order(
        &self,
        given: &OrderOptions,
        mut visit: Visit,
        draft: Answer<Option<Draft>>,
        is_needed: impl Fn(&Visit) -> bool,
    ) -> Result<ExitCode, Failure> {
        let repeat = visit.repeat();
        match repeat {
            Repeat::No => {}
            Repeat::Perhaps => println!("{MAY_REPEAT}"),
            Repeat::Yes => println!("{REPEATS}"),
        }
        let mut draft = match draft {
            Err(FetchError::Visit(VisitError::NoAnswer)) => Err(Problem::NoAnswer)?,
            draft => draft?.ok_or(Problem::NoVoters)?,
        };
        let mut brought = Brought::by(self.office()?)?;
        draft.order.reached = draft.order.reached.max(brought.reached).max(Epoch(given.told.reached.unwrap_or(0)));
        let subject = Subject::of_order(draft.order.clone(), brought.to_name(&mut visit, &draft)?);
        let request = Request { basis: draft.basis.clone(), subject };
        let office = self.office()?;
        let risk = office.as_ref().map(|office| office.risk(&request)).transpose()?.flatten();
        let invited = office.map(|office| office.names()).transpose()?.unwrap_or_default();
        explain(&visit, &invited, &draft, risk);
        self.warn_of_revocations()?;
        if (draft.stakes.is_loss() || repeat != Repeat::No || risk.is_some()) && !self.force {
            return Err(Problem::Loss.into());
        }
        if (draft.stakes.are_many_away || draft.stakes.lacks_peers) && !self.force {
            return Err(Problem::TooFewPeers.into());
        }
        // If a quorum may have gone on without these peers, it may have had more amendments, and come to their epochs.
        let are_many_away = draft.stakes.are_many_away && !draft.is_at_work;
        let settle = |brought: &mut Brought, visit: &mut Visit| -> Result<(), Failure> {
            if are_many_away || brought.record.are_peers_overruled {
                brought.settle(&given.told, &visit.amendments()?, draft.order.reached)?;
            } else {
                // They have all that was ever confirmed, so what they lack was only signed.
                brought.record.sent = brought.confirmed.clone();
            }
            brought.warn();
            Ok(())
        };
        brought.record.are_peers_overruled = risk > Some(Risk::FolderIsCopy);
        settle(&mut brought, &mut visit)?;
        if self.offline && self.force {
            // A refusal after the signing would cost a second trip to the key.
            let copies = visit.copies()?;
            given.spare.folder(&self.dir, &visit, &draft, copies)?;
        }
        let pasted = self.ask(&mut visit, &request)?.map(|line| text_or_file::<Approval>(&line)).transpose()?;
        if let Some(Approval { record, revocations, .. }) = &pasted {
            let are_genuine = record.carried.iter().chain([&record.sent]).all(|it| visit.are_genuine(it));
            are_genuine.then_some(()).ok_or(Problem::Forged)?;
            (brought.record, brought.confirmed) = (record.clone(), visit.amendments()?.newest);
            settle(&mut brought, &mut visit)?;
            revoke::deliver_carried(&mut visit, revocations)?;
        }
        let look_again = |visit: &mut Visit| -> Result<(), Failure> {
            Ok((visit.still_holds(&draft)? && is_needed(visit)).then_some(()).ok_or(Problem::Stale)?)
        };
        look_again(&mut visit)?;
        let approval = pasted.map_or_else(|| Office::open(&self.dir)?.approve_withheld(&request, risk), Ok)?;
        let order = request.signed_order(&visit.charter().run(), &approval).ok_or(Problem::Forged)?;
        let has_own_copy = self.secure_state(&given.spare, &mut visit, &draft, &order)?;
        // Copying may have taken hours.
        look_again(&mut visit)?;
        if !has_own_copy && visit.copies()? < draft.copies {
            return Err(Problem::Stale.into());
        }
        if let Some(office) = self.office()? {
            office.release(order.body.id.era)?;
            // The folder now expects the peers to have the order, so no failure may hold that back.
            office.note_delivering(order.body.id.era).unwrap_or_else(|error| eprintln!("{error}"));
        }
        let epoch = order.body.head.epoch;
        visit.bring(brought.record.sent);
        eprintln!("Delivering the order, and waiting for its voters' first anchor.");
        let patience = patience(&visit);
        match visit.deliver(order, patience)? {
            Delivery::InEffect if request.voters().is_some_and(|voters| voters.list().len() == 1) => {
                println!(
                    "Taken by the only voter, which has made an anchor. UNTIL OTHER PEERS HAVE JOINED IT, THE ORDER IS LOST \
                     IF THAT DISK IS."
                );
                Ok(ExitCode::SUCCESS)
            }
            Delivery::InEffect if draft.is_head_unverified() => {
                println!(
                    "In effect: the new voters have made an anchor, with epoch {epoch} if a holder of that was there."
                );
                Ok(ExitCode::SUCCESS)
            }
            Delivery::InEffect => {
                println!("In effect: the new voters have made an anchor, and the run goes on from epoch {epoch}.");
                Ok(ExitCode::SUCCESS)
            }
            Delivery::Outranked => Err(Problem::Outranked.into()),
            Delivery::Pending { taken: 0, .. } => Err(Problem::Unconfirmed.into()),
            Delivery::Pending { taken, needed, missing } => {
                let missing = match names(&visit, &invited, &missing) {
                    none if none.is_empty() => ", who may be unable to reach each other".into(),
                    names => format!(", and these are out of reach or have no state to go on from: {names}"),
                };
                Err(Problem::Pending { taken, needed, missing }.into())
            }
        }
    }
}

fn patience(visit: &Visit) -> Duration {
    PATIENCE + SLOW_LINK.time_for(visit.charter().charter().state_bytes())
}

/// What an order says, for somebody who has nothing else to go by.
fn summary(run: &str, order: &AnchorBody) -> String {
    let kind = if order.is_rollback() { "rollback" } else { "recovery" };
    let (head, floor, voters) = (order.head, order.floor.rank, order.voters.as_ref().map_or(0, |it| it.list().len()));
    format!(
        "A {kind} of {run:?}: it goes on from epoch {} (seal {:.8}), never goes back beyond epoch {}, and has {voters} voters.",
        head.epoch, head.seal, floor.epoch
    )
}

/// Says what an order will do, and what will be lost. Whether it undoes an earlier one is known only where the key is.
fn explain(visit: &Visit, invited: &Invited, draft: &Draft, risk: Option<Risk>) {
    let Draft { order, overruled, run_epoch, voters, stakes, .. } = draft;
    println!("{}", summary(&visit.charter().charter().name, order));
    let (epoch, floor, reached) = (order.head.epoch, overruled.floor.rank.epoch, order.reached.max(*run_epoch));
    if order.is_rollback() {
        println!(
            "  ALL TRAINING AFTER EPOCH {epoch} IS UNDONE, saved or not. The run has reached epoch {reached} at least."
        );
    }
    if order.is_rollback() && overruled.has_passed(order.floor.rank) != Some(true) {
        println!(
            "  That checkpoint may be of another history. If so, ALL THAT THE RUN HAS SAVED SINCE THE TWO PARTED IS UNDONE, \
             whatever its epoch. Its newest is that of epoch {floor}."
        );
    }
    if draft.is_head_unverified() {
        println!(
            "  THAT STATE HAS NOT BEEN VERIFIED, and may be out of reach. The new voters wait 20 s for it at most, and then go on from the best \
             that they have, unless that lacks the checkpoint of epoch {floor}. What follows is said of the state of epoch {}.",
            draft.state.epoch
        );
    }
    if stakes.undoes_rollback {
        println!(
            "  THE ROLLBACK MAY BE UNDONE: that state was made before the last rollback. If it has training that the rollback \
             undid, this brings it back and saves it. \
             Wait for a holder of the checkpoint of epoch {floor}, or use `swarmstep rollback` to go to another."
        );
    }
    if let Some(saved) = stakes.given_up {
        println!(
            "  SAVED EPOCHS ARE GIVEN UP: the checkpoint of epoch {saved} was saved, and that state does not descend from \
             it. If a holder of it may come back, wait for that, or name it with --peer."
        );
    }
    if stakes.has_conflict {
        println!(
            "  SAVED EPOCHS ARE GIVEN UP: the run has a second history, which this ends with all that it has saved."
        );
    }
    if let Some(risk) = risk {
        println!("{}", warning(risk));
    }
    if order.is_rollback() && stakes.are_many_away {
        println!(
            "  THE ABSENT VOTERS COULD GO ON WITHOUT THIS ROLLBACK, if they come back and meet none of these peers. Until they \
             do, they train on what it has undone."
        );
    }
    if stakes.lacks_peers {
        println!("  TOO FEW PEERS ARE IN REACH to keep that state and this order safe from a lost disk.");
    }
    // A rollback beside a quorum at work has said that it undoes all that they save.
    if !(stakes.is_complete || order.is_rollback() && draft.is_at_work && stakes.has_quorum) {
        println!(
            "  LATER CHECKPOINTS MAY HAVE BEEN SAVED, and would be given up: those who answered know of none after epoch \
             {floor}, but cannot rule it out. If the other voters are only switched off or cut off, wait for them."
        );
    } else if !order.is_rollback() && !stakes.is_loss() && floor > Epoch(0) {
        println!(
            "  The checkpoint of epoch {floor} is kept. One that is saved while the order is on its way may be given up."
        );
    }
    if let Some(backed) = draft.lacks_backed {
        println!(
            "  BACKED EPOCHS ARE GIVEN UP: users were told that epoch {backed} was backed, and that state lacks updates \
             before it. If a holder may come back, wait for that."
        );
    }
    if !order.is_rollback() && reached > epoch {
        println!("  The run had reached epoch {reached}. What was trained after epoch {epoch} is lost.");
    }
    println!(
        "  Epoch numbers never fall, so the next to close will be above {reached}. Amendments that had begun by then stay in \
         force, if these peers or the key's folder have them."
    );
    let next = names(visit, invited, order.voters.as_ref().map_or(&[][..], |voters| voters.list()));
    println!("  {} of the {voters} voters answered. The new voters: {next}.", voters - stakes.silent.len());
    if !stakes.silent.is_empty() {
        println!("  These did not answer, or have lost their votes: {}.", names(visit, invited, &stakes.silent));
    }
}

pub fn names(visit: &Visit, invited: &Invited, voters: &[Voter]) -> String {
    let name = |voter: &Voter| {
        let name = visit.name_of(&voter.peer).or_else(|| invited.get(&voter.invitation).cloned());
        name.map_or_else(|| format!("peer {:.8}", voter.peer), |name| name.to_string())
    };
    let mut names = Vec::from_iter(voters.iter().map(name));
    names.sort();
    names.join(", ")
}

fn confirm() -> Result<(), Problem> {
    agrees("Sign this?").then_some(()).ok_or(Problem::Declined)
}

pub fn agrees(question: &str) -> bool {
    eprint!("{question} Type yes: ");
    read_line().is_ok_and(|line| line.trim() == "yes")
}

/// Asks again if what is typed cannot be read. The answer fits only this request, and a terminal cuts a long line short.
fn read_answer(is_terminal: bool, mut read_line: impl FnMut() -> io::Result<String>) -> io::Result<String> {
    let mut line = read_line()?;
    while is_terminal
        && !line.trim().is_empty()
        && let Err(TextError::Mistyped(_) | TextError::NoFile(_)) = text_or_file::<Approval>(line.trim())
    {
        eprintln!(
            "That is neither a whole answer nor a file with one. A terminal cuts a long line short, so save the answer in a \
             file, and type that file's name here:"
        );
        match read_line()? {
            end if end.is_empty() => break,
            next if next.trim().is_empty() => {}
            next => line = next,
        }
    }
    Ok(line)
}

fn read_line() -> io::Result<String> {
    let mut line = String::new();
    io::stdin().read_line(&mut line).map(|_| line)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_that_a_terminal_has_cut_short_can_be_given_again_as_a_file() {
        let taken = |is_terminal, lines: &[&str]| {
            let mut lines = lines.iter().copied();
            read_answer(is_terminal, || Ok(lines.next().unwrap_or_default().into())).unwrap()
        };
        let file = tempfile::NamedTempFile::new().unwrap();
        let (cut, file) = ("swarmstep_approval_2633db", file.path().to_str().unwrap());
        assert_eq!(taken(true, &[cut, "\n", "no-such-file", file]), file);
        assert_eq!(taken(true, &[cut]), cut);
        assert_eq!(taken(false, &[cut, file]), cut);
    }
}
