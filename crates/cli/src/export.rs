//! `swarmstep export`: fetches a verified state, and writes it for PyTorch.

mod follow;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use swarmstep_node::disk::{OldState, default_folder, read_old_folder};
use swarmstep_node::find_invitation;
use swarmstep_node::trust::Place;
use swarmstep_node::visit::{self, FetchError, Fetched, Visit};
use swarmstep_organiser::{Destination, Occupant};
use swarmstep_protocol::{Epoch, SealName, VisitError, Wish};
use swarmstep_tensor::Hash;
use swarmstep_tensor::weights::Slots;
use tempfile::TempDir;

use crate::Failure;
use crate::join::dht_for;
use crate::meter::Meter;

#[derive(Args)]
pub struct Command {
    /// The safetensors file to write, or with --follow the folder
    file: PathBuf,
    /// Keep running, and write each checkpoint to the folder FILE when it is saved, until the run ends
    #[arg(long, conflicts_with_all = ["epoch", "seal", "newest", "offline", "force"])]
    follow: bool,
    /// An invitation, or a file that holds one [default: $SWARMSTEP_INVITATION, or else the one in DIR]
    #[arg(long)]
    invitation: Option<String>,
    /// A peer's folder, for its invitation, addresses and checkpoints. The peer may be running
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Another place to look for the swarm
    #[arg(long = "peer", value_name = "HOST:PORT")]
    peers: Vec<Place>,
    /// Take the saved checkpoint of this epoch. Older ones are kept at widening intervals
    #[arg(long, value_name = "EPOCH", conflicts_with_all = ["newest", "offline"])]
    epoch: Option<u64>,
    /// Take the state of this seal, as a peer's warning names it for a checkpoint that it has set aside
    #[arg(long, value_name = "SEAL", conflicts_with_all = ["epoch", "newest"])]
    seal: Option<SealName>,
    /// Take the newest verified state, although it may be unconfirmed
    // Gains the epochs since the saved checkpoint, and a model where nothing is saved. That gain was not measured. Off
    // because the swarm may yet discard this state. Turn it on with fewer than three peers, or when a quorum is long
    // gone. See journal/orders.md and journal/bugs/wrong-08-export-calls-older-the-newest.md.
    #[arg(long)]
    newest: bool,
    /// Ask nobody, and take the best verified state that is stored whole in DIR
    // Gives a model with no peer online. Off because one disk may be far behind the swarm; how far was not measured.
    // Turn it on when the swarm is gone. See journal/bugs/wrong-08-export-calls-older-the-newest.md.
    #[arg(long, requires = "dir", conflicts_with_all = ["invitation", "peers", "newest"])]
    offline: bool,
    /// Write the optimizer's state too, as __optimizer__.<tensor>.<slot>. A strict load_state_dict refuses those. A run with
    /// Muon has none to write
    // Lets a new run go on with the moments. What that gains in loss was not measured. Off because the file is larger
    // and fails a strict load. Turn it on to start a run from this one. See journal/first-weights-and-export.md.
    #[arg(long)]
    optimizer: bool,
    /// Write a tied tensor under one of its names, as safetensors.torch.load_model needs it
    // Also saves a tied tensor's size. Off because a strict load_state_dict needs every name, and no file suits both
    // calls. Turn it on for load_model. See journal/real-tensors.md.
    #[arg(long, conflicts_with = "optimizer")]
    tied_once: bool,
    /// Write only what the run changes, and leave out its frozen base
    #[arg(long, conflicts_with_all = ["optimizer", "tied_once"])]
    adapter: bool,
    /// Replace FILE even if it is not an earlier export of this run
    #[arg(long)]
    force: bool,
}

#[derive(Debug, thiserror::Error)]
enum Problem {
    #[error("say which run to export: give --invitation, or a peer's folder with --dir")]
    NoRun,
    #[error("cannot make the folder {0}: {1}")]
    NoFolder(PathBuf, std::io::Error),
    #[error(
        "{0} is there already, and is not an earlier export of this run: choose another name, or replace it with --force"
    )]
    Taken(PathBuf),
    #[error(
        "{file} holds epoch {theirs} of this run, which is later than epoch {ours}, the best that can be had here: choose \
         another name, or replace it with --force"
    )]
    Later { file: PathBuf, theirs: u64, ours: Epoch },
    #[error(
        "{0} was exported after a recovery or a rollback that is unknown here, and that may have undone what can be had \
         here: name a peer that has it with --peer HOST:PORT, choose another name, or replace it with --force"
    )]
    MissedOrder(PathBuf),
    #[error("{0} is a secret key, or is not an ordinary file, and is never replaced: choose another name")]
    Untouchable(PathBuf),
    #[error("{0}: {remedy}", remedy = remedy(.0))]
    Visit(VisitError),
}

fn remedy(error: &VisitError) -> &'static str {
    match error {
        VisitError::NoAnswer => "name one with --peer HOST:PORT, or read a peer's disk with --dir DIR --offline",
        VisitError::TooFewPeers { .. } => "start more peers, or take the newest verified state with --newest",
        VisitError::TooFewVoters { .. } => {
            "start more peers whose invitations may vote, or take the newest verified state with --newest. If three \
             are online, see whether the first peer asks for swarmstep claim"
        }
        VisitError::NoneSavedYet { .. } => "wait, or take the newest verified state with --newest",
        VisitError::NoneKnown => {
            "name another peer with --peer HOST:PORT, or take the best state in reach with --newest. If all are online, \
             see whether the first peer asks for swarmstep claim"
        }
        VisitError::NotKept { .. } => "choose another, or leave out --epoch for the newest",
        VisitError::NoLender { .. } => {
            "try again later, name a holder with --peer HOST:PORT, or try --epoch or --newest"
        }
        VisitError::NoSuchSeal(_) => "name the peer that has it with --peer HOST:PORT, or its folder with --dir DIR",
        VisitError::NoState | VisitError::LogOutOfReach => {
            "try again later, or name another peer with --peer HOST:PORT"
        }
    }
}

impl Command {
    fn slots(&self) -> Slots {
        match (self.optimizer, self.tied_once) {
            (true, _) => Slots::With,
            (false, true) => Slots::WithoutAliases,
            (false, false) if self.adapter => Slots::WithoutFixed,
            (false, false) => Slots::Without,
        }
    }

    pub fn execute(self) -> Result<ExitCode, Failure> {
        if self.follow {
            return self.follow();
        }
        let destination = Destination::new(&self.file)?;
        self.may_replace(&destination, None)?;
        let slots = self.slots();
        let wish = self.epoch.map_or(if self.newest { Wish::Newest } else { Wish::Saved }, |it| Wish::Epoch(Epoch(it)));
        let wish = self.seal.map_or(wish, Wish::Seal);
        if let Some(dir) = self.dir.as_ref().filter(|_| self.offline)
            && let Some(old) = read_old_folder(dir, self.seal)?
        {
            return self.export_old(destination, &old, slots);
        }
        let fetched = match &self.dir {
            Some(dir) if self.offline => visit::read_stored(dir, self.seal)?,
            _ => self.fetch(&destination, wish, slots)?,
        };
        self.may_replace(&destination, Some(fetched.charter.id()))?;
        // Unless the user has named it, an older state is better only if a quorum says so, as after a rollback.
        let is_guarded = matches!(wish, Wish::Saved | Wish::Newest) && !self.force;
        if is_guarded && destination.era().is_some_and(|theirs| !fetched.first.follows_era(theirs)) {
            return Err(Problem::MissedOrder(self.file).into());
        }
        // A forced recovery's voters say nothing of what was saved before it, until they have moved the floor.
        let is_undone = destination.era().is_some_and(|theirs| theirs < fetched.first.body.rollback);
        let may_be_stale = is_guarded && (!fetched.is_current || fetched.is_at_recovery && !is_undone);
        let ours = fetched.seal.epoch;
        if may_be_stale && let Some(theirs) = destination.epoch().filter(|&theirs| theirs > ours.0) {
            return Err(Problem::Later { file: self.file, theirs, ours }.into());
        }
        destination.write(&fetched, slots)?;
        if self.optimizer && fetched.charter.model.steps_at_owners() {
            println!(
                "With Muon a state is only the weights, so a run that goes on from it begins its optimizer afresh."
            );
        }
        self.describe(wish, fetched);
        Ok(ExitCode::SUCCESS)
    }

    /// Writes a state from a folder of a release whose runs this one cannot join.
    fn export_old(self, destination: Destination, old: &OldState, slots: Slots) -> Result<ExitCode, Failure> {
        let OldState { epoch, name, seal, replayed, .. } = old;
        for path in &old.damaged {
            eprintln!("Skipped {}, which is damaged. Another peer's folder may give a later epoch.", path.display());
        }
        self.may_replace(&destination, Some(old.run))?;
        if let Some(theirs) = destination.epoch().filter(|&it| it > epoch.0 && self.seal.is_none() && !self.force) {
            return Err(Problem::Later { file: self.file, theirs, ours: *epoch }.into());
        }
        destination.write_old(old, slots)?;
        let file = self.file.display();
        println!("Wrote {file}: epoch {epoch} of {name:?}, from an old folder, verified against seal {seal:.8}.");
        if *replayed > 0 {
            println!("That took a stored state and the updates after it, {replayed} in all.");
        }
        if let Some((epoch, seal)) = old.ruled_out {
            println!(
                "This disk also has epoch {epoch}, which the run has undone or left behind: --seal {seal} takes it."
            );
        }
        println!("The swarm was not asked, so another peer's folder may have a later epoch, or know of a rollback.");
        let advice = if self.optimizer { "" } else { "export with --optimizer, and " };
        println!(
            "To go on from this epoch, {advice}give the file to `swarmstep init` as `weights` in the old run.toml."
        );
        Ok(ExitCode::SUCCESS)
    }

    fn may_replace(&self, destination: &Destination, run: Option<Hash>) -> Result<(), Problem> {
        match destination.occupant(run) {
            Occupant::Untouchable => Err(Problem::Untouchable(self.file.clone())),
            Occupant::Foreign if !self.force => Err(Problem::Taken(self.file.clone())),
            _ => Ok(()),
        }
    }

    fn describe(&self, wish: Wish, fetched: Fetched) {
        let Fetched { has_conflict, has_answer, run_epoch, .. } = fetched;
        let Fetched { charter, seal, is_saved, is_newest, is_current, .. } = fetched;
        let standing = match (wish, is_saved) {
            (Wish::Seal(_), true) => "a saved checkpoint",
            (Wish::Seal(_), false) => "the state that was named, which may be outside the run's history",
            (_, true) if self.offline && !is_newest => "a saved checkpoint",
            (_, false) if self.offline && !is_newest => "a stored state, which is unconfirmed",
            (_, true) if self.offline => "the newest state on this disk, and a saved checkpoint",
            (_, false) if self.offline => "the newest state on this disk, which is unconfirmed",
            (_, true) if has_conflict => "a saved checkpoint of one of the run's two histories",
            (_, false) if has_conflict => "an unconfirmed state of one of the run's two histories",
            (Wish::Saved, true) if is_newest => "the newest saved checkpoint",
            (Wish::Saved | Wish::Epoch(_), true) => "a saved checkpoint",
            (Wish::Saved | Wish::Epoch(_), false) => {
                "an anchored checkpoint, unconfirmed until three holders sign for it"
            }
            (_, true) if !is_newest => "a saved checkpoint",
            (_, false) if !is_newest => "a recent state, which is unconfirmed",
            (_, true) => "the newest state in reach, and a saved checkpoint",
            (_, false) => "the newest state in reach, which is unconfirmed",
        };
        let (file, epoch, name) = (self.file.display(), seal.epoch, &charter.name);
        println!("Wrote {file}: epoch {epoch} of {name:?}, {standing}, verified against seal {:.8}.", seal.hash());
        if self.offline && !is_newest {
            println!(
                "This disk has files of later epochs. To use its journal, start its peer and export with --newest."
            );
        }
        if self.offline {
            return println!("The swarm was not asked, so the run may have gone further.");
        }
        if has_conflict {
            println!("The peers in reach have anchors that conflict, so the other history may have saved more.");
            return;
        }
        if !is_current {
            println!("No quorum of the voters has confirmed what is saved, so a newer checkpoint may exist.");
        }
        match run_epoch.0 - epoch.0 {
            0 if is_current => println!("The run is at epoch {run_epoch} too."),
            0 => {}
            _ if !has_answer => println!(
                "The run had reached epoch {run_epoch}. No peer has answered: start one to export anything later."
            ),
            ahead if wish == Wish::Saved => println!(
                "The run is at epoch {run_epoch}, which is {ahead} further: --newest takes that. A checkpoint is made \
                 every {} epochs, and is saved only if three peers and a quorum of the voters are online.",
                seal.next_charter(&charter).checkpoint_every
            ),
            _ => println!("The run has since reached epoch {run_epoch}."),
        }
    }

    /// Begins a visit. With no peer's folder it has an empty one, which must last as long.
    fn visit(&self, peers: &[Place]) -> Result<(Visit, Option<TempDir>), Failure> {
        let invitation = find_invitation(self.invitation.as_deref())?;
        let empty = (self.dir.is_none() && invitation.is_some()).then(tempfile::tempdir).transpose()?;
        let folder = self.dir.as_deref().or(empty.as_ref().map(TempDir::path)).ok_or(Problem::NoRun)?;
        if !self.follow {
            eprintln!("Asking the swarm what it has.");
        }
        // Without --dir, the peer that this machine has in the run says whether the public DHT may be used.
        let dht =
            dht_for(&self.dir.clone().or_else(|| default_folder(invitation.as_ref()).ok()).unwrap_or(folder.into()));
        let mut meter = Meter::new();
        Ok((Visit::begin(folder, invitation, peers, dht, move |tidings| meter.show(tidings))?, empty))
    }

    fn fetch(&self, destination: &Destination, wish: Wish, slots: Slots) -> Result<Fetched, Failure> {
        let (visit, _folder) = self.visit(&self.peers)?;
        self.may_replace(destination, Some(visit.charter().charter().id()))?;
        visit.fetch(wish, slots).map_err(|error| match error {
            FetchError::Visit(error) => Problem::Visit(error).into(),
            other => other.into(),
        })
    }
}
