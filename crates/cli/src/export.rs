//! `swarmstep export`: fetches a verified state, and writes it for PyTorch.

mod follow;
mod published;
pub mod source;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use swarmstep_node::disk::{OldState, read_old_folder};
use swarmstep_node::visit::Fetched;
use swarmstep_organiser::{Destination, Occupant};
use swarmstep_protocol::{Epoch, Wish};
use swarmstep_tensor::Hash;
use swarmstep_tensor::weights::Slots;

use self::published::Published;
use self::source::Source;
use crate::Failure;

#[derive(Args)]
pub struct Command {
    /// The safetensors file to write, or with --follow or --hf the folder
    file: PathBuf,
    /// Keep running, and write each checkpoint to the folder FILE when it is saved, until the run ends
    #[arg(long, conflicts_with_all = ["epoch", "seal", "newest", "offline", "force"])]
    follow: bool,
    #[command(flatten)]
    source: Source,
    #[command(flatten)]
    published: Published,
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
    /// Replace FILE even if it is not an earlier export of this run, or with --hf write into a folder that has files
    #[arg(long)]
    force: bool,
}

#[derive(Debug, thiserror::Error)]
enum Problem {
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
        "{file} has the saved checkpoint of epoch {saved} in it, and epoch {ours}, the best that can be had here, is of a \
         branch that lacks that: choose another name, or replace it with --force"
    )]
    LacksSaved { file: PathBuf, saved: Epoch, ours: Epoch },
    #[error(
        "{0} was exported after a recovery or a rollback that is unknown here, and that may have undone what can be had \
         here: name a peer that has it with --peer HOST:PORT, choose another name, or replace it with --force"
    )]
    MissedOrder(PathBuf),
    #[error("{0} is a secret key, or is not an ordinary file, and is never replaced: choose another name")]
    Untouchable(PathBuf),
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
        if self.published.hf {
            return self.published.write(&self.source, &self.file, self.force);
        }
        let destination = Destination::new(&self.file)?;
        self.may_replace(&destination, None)?;
        let slots = self.slots();
        let source = &self.source;
        if let Some(dir) = source.dir.as_ref().filter(|_| source.offline)
            && let Some(old) = read_old_folder(dir, source.seal)?
        {
            return self.export_old(destination, &old, slots);
        }
        let fetched = source.fetch(slots, |charter| Ok(self.may_replace(&destination, Some(charter.id()))?))?;
        destination.write_if::<Failure>(&fetched, slots, |it| Ok(self.may_replace_by(it, &fetched)?))?;
        if self.optimizer && fetched.charter.model.steps_at_owners() {
            println!(
                "With Muon a state is only the weights, so a run that goes on from it begins its optimizer afresh."
            );
        }
        source.describe(format!("Wrote {}", self.file.display()), &fetched);
        Ok(ExitCode::SUCCESS)
    }

    /// Writes a state from a folder of a release whose runs this one cannot join.
    fn export_old(self, destination: Destination, old: &OldState, slots: Slots) -> Result<ExitCode, Failure> {
        let OldState { epoch, name, seal, replayed, .. } = old;
        for path in &old.damaged {
            eprintln!("Skipped {}, which is damaged. Another peer's folder may give a later epoch.", path.display());
        }
        self.may_replace(&destination, Some(old.run))?;
        if let Some(theirs) =
            destination.epoch().filter(|&it| it > epoch.0 && self.source.seal.is_none() && !self.force)
        {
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

    /// Unless the user has named it, a state that lacks something of the file's is better only if a quorum says so. And only
    /// the organiser's order gives up what is saved.
    fn may_replace_by(&self, destination: &Destination, fetched: &Fetched) -> Result<(), Problem> {
        self.may_replace(destination, Some(fetched.charter.id()))?;
        let (file, ours, era) = (self.file.clone(), fetched.seal.epoch, destination.era());
        if self.force || !matches!(self.source.wish(), Wish::Saved | Wish::Newest) {
            return Ok(());
        }
        if era.is_some_and(|theirs| !fetched.first.follows_era(theirs)) {
            return Err(Problem::MissedOrder(file));
        }
        // A forced recovery's voters say nothing of what was saved before it, until they have moved the floor.
        let is_undone = era.is_some_and(|theirs| theirs < fetched.first.body.rollback);
        let may_be_stale = !fetched.is_current || fetched.is_at_recovery && !is_undone;
        let is_overruled = is_undone || !may_be_stale && era.is_some_and(|theirs| theirs < fetched.first.body.id.era);
        match (destination.epoch().filter(|&it| it > ours.0), destination.saved_beyond(fetched)) {
            (Some(theirs), saved) if may_be_stale || saved.is_some() && !is_overruled => {
                Err(Problem::Later { file, theirs, ours })
            }
            (_, Some(saved)) if !is_overruled => Err(Problem::LacksSaved { file, saved, ours }),
            _ => Ok(()),
        }
    }

    fn may_replace(&self, destination: &Destination, run: Option<Hash>) -> Result<(), Problem> {
        match destination.occupant(run) {
            Occupant::Untouchable => Err(Problem::Untouchable(self.file.clone())),
            Occupant::Foreign if !self.force => Err(Problem::Taken(self.file.clone())),
            _ => Ok(()),
        }
    }
}
