//! Which state of which run `export` and `eval` take, and from where.

use std::path::{Path, PathBuf};

use clap::Args;
use swarmstep_node::disk::{default_folder, read_charter};
use swarmstep_node::find_invitation;
use swarmstep_node::trust::Place;
use swarmstep_node::visit::{self, FetchError, Fetched, Visit};
use swarmstep_organiser::Destination;
use swarmstep_protocol::{Charter, Epoch, SealName, VisitError, Wish};
use swarmstep_tensor::weights::Slots;
use tempfile::{TempDir, TempPath};

use crate::Failure;
use crate::join::dht_for;
use crate::meter::Meter;

#[derive(Args)]
pub struct Source {
    /// An invitation, or a file that holds one [default: $SWARMSTEP_INVITATION, or else the one in DIR]
    #[arg(long)]
    invitation: Option<String>,
    /// A peer's folder, for its invitation, addresses and checkpoints. The peer may be running
    #[arg(long, value_name = "DIR")]
    pub dir: Option<PathBuf>,
    /// Another place to look for the swarm
    #[arg(long = "peer", value_name = "HOST:PORT")]
    pub peers: Vec<Place>,
    /// Take the saved checkpoint of this epoch. Older ones are kept at widening intervals
    #[arg(long, value_name = "EPOCH", conflicts_with_all = ["newest", "offline"])]
    epoch: Option<u64>,
    /// Take the state of this seal, as a peer's warning names it for a checkpoint that it has set aside
    #[arg(long, value_name = "SEAL", conflicts_with_all = ["epoch", "newest"])]
    pub seal: Option<SealName>,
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
    pub offline: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum Problem {
    #[error("say which run: give --invitation, or a peer's folder with --dir")]
    NoRun,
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

impl Source {
    pub fn wish(&self) -> Wish {
        let wish = self.epoch.map_or(if self.newest { Wish::Newest } else { Wish::Saved }, |it| Wish::Epoch(Epoch(it)));
        self.seal.map_or(wish, Wish::Seal)
    }

    /// The folder of this machine's peer in the run, which need not exist.
    pub fn peers_folder(&self) -> Option<PathBuf> {
        self.dir.clone().or_else(|| default_folder(find_invitation(self.invitation.as_deref()).ok()?.as_ref()).ok())
    }

    /// From the peer's folder if that has it, since the swarm may be gone.
    pub fn charter(&self) -> Result<Charter, Failure> {
        match self.dir.as_deref().map(read_charter).transpose()?.flatten() {
            Some(charter) => Ok(charter),
            None => Ok(Charter::clone(self.visit(&self.peers)?.0.charter().charter())),
        }
    }

    /// Begins a visit. With no peer's folder it has an empty one, which must last as long.
    pub fn visit(&self, peers: &[Place]) -> Result<(Visit, Option<TempDir>), Failure> {
        let invitation = find_invitation(self.invitation.as_deref())?;
        let empty = (self.dir.is_none() && invitation.is_some()).then(tempfile::tempdir).transpose()?;
        let folder = self.dir.as_deref().or(empty.as_ref().map(TempDir::path)).ok_or(Problem::NoRun)?;
        // Without --dir, the peer that this machine has in the run says whether the public DHT may be used.
        let dht =
            dht_for(&self.dir.clone().or_else(|| default_folder(invitation.as_ref()).ok()).unwrap_or(folder.into()));
        let mut meter = Meter::new();
        Ok((Visit::begin(folder, invitation, peers, dht, move |tidings| meter.show(tidings))?, empty))
    }

    /// Asks `check` first, so that no download is wasted.
    pub fn fetch(&self, slots: Slots, check: impl Fn(&Charter) -> Result<(), Failure>) -> Result<Fetched, Failure> {
        if let Some(dir) = self.dir.as_ref().filter(|_| self.offline) {
            let fetched = visit::read_stored(dir, self.seal)?;
            return check(&fetched.charter).map(|()| fetched);
        }
        eprintln!("Asking the swarm what it has.");
        let (visit, _folder) = self.visit(&self.peers)?;
        check(visit.charter().charter())?;
        visit.fetch(self.wish(), slots).map_err(|error| match error {
            FetchError::Visit(error) => Problem::Visit(error).into(),
            other => other.into(),
        })
    }

    /// The same, with the weights in a new file in `folder` and no longer in memory.
    pub fn fetch_into(
        &self,
        folder: &Path,
        check: impl Fn(&Charter) -> Result<(), Failure>,
    ) -> Result<(Fetched, TempPath), Failure> {
        let fetched = self.fetch(Slots::Without, check)?;
        let file = tempfile::Builder::new().suffix(".unfinished").tempfile_in(folder)?.into_temp_path();
        Destination::new(&file)?.write(&fetched, Slots::Without)?;
        Ok((Fetched { state: Vec::new(), ..fetched }, file))
    }

    /// What kind of state it has given.
    pub fn standing(&self, fetched: &Fetched) -> &'static str {
        let Fetched { is_saved, is_newest, has_conflict, .. } = *fetched;
        match (self.wish(), is_saved) {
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
        }
    }

    /// Prints that after what was `done` with it, and what the run may have beyond it.
    pub fn describe(&self, done: String, fetched: &Fetched) {
        let Fetched { has_conflict, has_answer, run_epoch, is_newest, is_current, .. } = *fetched;
        let (Fetched { charter, seal, .. }, standing) = (fetched, self.standing(fetched));
        let (epoch, name) = (seal.epoch, &charter.name);
        println!("{done}: epoch {epoch} of {name:?}, {standing}, verified against seal {:.8}.", seal.hash());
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
        if let Some(later) = fetched.later_saved.filter(|_| self.wish() == Wish::Saved) {
            println!("Epoch {later} has been saved meanwhile.");
        } else if !is_current {
            println!("No quorum of the voters has confirmed what is saved, so a newer checkpoint may exist.");
        }
        match run_epoch.0 - epoch.0 {
            0 if is_current => println!("The run is at epoch {run_epoch} too."),
            0 => {}
            _ if !has_answer => println!(
                "The run had reached epoch {run_epoch}. No peer has answered: start one to export anything later."
            ),
            // The difference is no count of updates, since skips and rollbacks pass over epochs.
            _ if self.wish() == Wish::Saved => println!(
                "The run is at epoch {run_epoch}: --newest takes that. A checkpoint is made \
                 every {} epochs, and is saved only if three peers and a quorum of the voters are online.",
                seal.next_charter(charter).checkpoint_every
            ),
            _ => println!("The run has since reached epoch {run_epoch}."),
        }
    }
}
