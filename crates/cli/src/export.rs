//! `swarmstep export`: fetches a verified state, and writes it for PyTorch.

use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::process::ExitCode;

use bytesize::ByteSize;
use clap::Args;
use indicatif::{ProgressBar, ProgressStyle};
use swarmstep_node::find_invitation;
use swarmstep_node::trust::Place;
use swarmstep_node::visit::{self, FetchError, Fetched, Tidings, Visit};
use swarmstep_organiser::Destination;
use swarmstep_protocol::{Epoch, VisitError, Wish};
use swarmstep_tensor::weights::Slots;

use crate::Failure;

#[derive(Args)]
pub struct Command {
    /// The safetensors file to write
    file: PathBuf,
    /// An invitation, or a file that holds one [default: $SWARMSTEP_INVITATION, or else the one in DIR]
    #[arg(long)]
    invitation: Option<String>,
    /// A peer's folder, for its invitation and the addresses that it knows. The peer may be running
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Another place to look for the swarm
    #[arg(long = "peer", value_name = "HOST:PORT")]
    peers: Vec<Place>,
    /// Take the newest verified state, although three peers may not have saved it
    #[arg(long)]
    newest: bool,
    /// Ask nobody, and take the newest verified state that is stored in DIR
    #[arg(long, requires = "dir", conflicts_with_all = ["invitation", "peers", "newest"])]
    offline: bool,
    /// Write the optimizer's state too, as __optimizer__.<tensor>.<slot>. A strict load_state_dict refuses those
    #[arg(long)]
    optimizer: bool,
    /// Replace FILE even if it is not an earlier export
    #[arg(long)]
    force: bool,
}

#[derive(Debug, thiserror::Error)]
enum Problem {
    #[error("say which run to export: give --invitation, or a peer's folder with --dir")]
    NoRun,
    #[error("{0} is there already, and is not an earlier export: choose another name, or replace it with --force")]
    Taken(PathBuf),
    #[error("{0}: {remedy}", remedy = remedy(.0))]
    Visit(VisitError),
}

fn remedy(error: &VisitError) -> &'static str {
    match error {
        VisitError::NoAnswer => "name one with --peer HOST:PORT, or read a peer's disk with --dir DIR --offline",
        VisitError::TooFewPeers { .. } => "start more peers, or take the newest verified state with --newest",
        VisitError::NoneSavedYet { .. } => "wait, or take the newest verified state with --newest",
        VisitError::NoLender(_) => "try again later, name a holder with --peer HOST:PORT, or try --newest",
    }
}

impl Command {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let destination = Destination::new(&self.file)?;
        if destination.is_taken() && !self.force {
            return Err(Problem::Taken(self.file).into());
        }
        let slots = if self.optimizer { Slots::With } else { Slots::Without };
        let (fetched, standing) = match &self.dir {
            Some(dir) if self.offline => (visit::read_stored(dir)?, "the newest state on this disk"),
            _ if self.newest => (self.fetch(Wish::Newest, slots)?, "the swarm's newest state"),
            _ => (self.fetch(Wish::Saved, slots)?, "the newest saved checkpoint"),
        };
        destination.write(&fetched, slots)?;
        let (file, Fetched { charter, seal, run_epoch, .. }) = (self.file.display(), fetched);
        println!(
            "Wrote {file}: epoch {} of {:?}, {standing}, verified against seal {:.8}.",
            seal.epoch,
            charter.name,
            seal.hash()
        );
        match run_epoch.map(|epoch| (epoch, epoch.0 - seal.epoch.0)) {
            None => println!("The swarm was not asked, so the run may have gone further."),
            Some((epoch, 0)) => println!("The run is at epoch {epoch} too."),
            Some((epoch, _)) if self.newest => println!("The run has since reached epoch {epoch}."),
            Some((epoch, ahead)) => println!(
                "The run is at epoch {epoch}, which is {ahead} further: --newest takes that. A checkpoint is made \
                 every {} epochs, and is saved only if three peers are online to hold it.",
                charter.checkpoint_every
            ),
        }
        Ok(ExitCode::SUCCESS)
    }

    fn fetch(&self, wish: Wish, slots: Slots) -> Result<Fetched, Failure> {
        let invitation = find_invitation(self.invitation.as_deref())?;
        let empty;
        let folder = match (&self.dir, &invitation) {
            (Some(dir), _) => dir.clone(),
            (None, None) => return Err(Problem::NoRun.into()),
            (None, Some(_)) => {
                empty = tempfile::tempdir()?;
                empty.path().into()
            }
        };
        eprintln!("Asking the swarm what it has.");
        let mut meter = Meter::new();
        let fetched =
            Visit { folder, invitation, peers: self.peers.clone(), wish, slots }.fetch(|news| meter.show(news));
        meter.bar.finish_and_clear();
        fetched.map_err(|error| match error {
            FetchError::Visit(error) => Problem::Visit(error).into(),
            other => other.into(),
        })
    }
}

/// Shows a download: as a bar in a terminal, and elsewhere as a line for each tenth.
struct Meter {
    bar: ProgressBar,
    said: Option<(Epoch, u64)>,
}

impl Meter {
    fn new() -> Self {
        let style = ProgressStyle::with_template("{msg} {wide_bar} {decimal_bytes}/{decimal_total_bytes}, {eta} left");
        Self { bar: ProgressBar::no_length().with_style(style.expect("the template is sound")), said: None }
    }

    fn show(&mut self, tidings: Tidings) {
        match tidings {
            Tidings::Progress { epoch, bytes, total_bytes } if io::stderr().is_terminal() => {
                self.bar.set_length(total_bytes);
                self.bar.set_message(format!("Epoch {epoch}"));
                self.bar.set_position(bytes);
            }
            Tidings::Progress { epoch, bytes, total_bytes } => {
                let reached = (epoch, 10 * bytes / total_bytes);
                if self.said.replace(reached) != Some(reached) {
                    eprintln!("Epoch {epoch}: {}% of {}", 10 * reached.1, ByteSize(total_bytes).display().si());
                }
            }
            Tidings::KeptWaiting => eprintln!(
                "No peer has caught up yet. One that has restarted alone first looks for others, for half a minute or \
                 so. To read its disk instead, use --offline."
            ),
            Tidings::Liar(name, reason) => {
                let whose = name.map_or("a".into(), |name| format!("{name}'s"));
                self.bar.suspend(|| eprintln!("Passing over {whose} peer: {reason}."));
            }
        }
    }
}
