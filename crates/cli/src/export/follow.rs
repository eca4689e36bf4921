//! `swarmstep export --follow`: a file in a folder for each checkpoint that is saved, until the run ends.

use std::process::ExitCode;
use std::time::Duration;

use swarmstep_node::disk::create_synced_folder;
use swarmstep_node::trust::Place;
use swarmstep_node::visit::{FetchError, Next};
use swarmstep_node::{JoinError, StartError};
use swarmstep_organiser::Destination;
use swarmstep_protocol::{Epoch, Halt, Rank, Wish};

use super::{Command, Problem, source};
use crate::Failure;

const RETRY_AFTER: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
#[error(
    "the run has ended at epoch {0}, but its last state is not saved, which takes three voters and three sound disks. So it \
     is not in the folder: take it with `swarmstep export FILE --newest`"
)]
struct Unsaved(Epoch);

/// What the visits so far have shown.
#[derive(Default)]
struct Seen {
    has_met_swarm: bool,
    /// Where peers last answered. Those that the invitation names may leave.
    places: Vec<Place>,
    /// Whether the run had ended on the last checkpoint that was written, when a peer last answered.
    had_ended: bool,
}

impl Command {
    pub(super) fn follow(&self) -> Result<ExitCode, Failure> {
        create_synced_folder(&self.file).map_err(|cause| Problem::NoFolder(self.file.clone(), cause))?;
        let mut seen = Seen::default();
        loop {
            match self.export_next(&mut seen).map_err(|failure| failure.downcast::<FetchError>()) {
                Ok(true) => {}
                Ok(false) => break,
                Err(Ok(error)) => match *error {
                    FetchError::Visit(_) | FetchError::Start(StartError::Join(JoinError::NoRoute(_)))
                        if seen.has_met_swarm =>
                    {
                        if seen.had_ended {
                            eprintln!("No peer answers any more, so this goes by their last word.");
                            break;
                        }
                        eprintln!("Trying again, since {error}.");
                        std::thread::sleep(RETRY_AFTER);
                    }
                    FetchError::Visit(error) => return Err(source::Problem::Visit(error).into()),
                    other => return Err(other.into()),
                },
                Err(Err(failure)) => return Err(failure),
            }
        }
        println!("The run has ended, and its last checkpoint is in {}.", self.file.display());
        Ok(ExitCode::SUCCESS)
    }

    /// Waits for a saved checkpoint that the folder lacks, and writes it. False if no other will follow.
    fn export_next(&self, seen: &mut Seen) -> Result<bool, Failure> {
        // Two runs, or two histories of one, may share an epoch.
        let path = |saved: Rank| self.file.join(format!("epoch-{:09}-{:.8}.safetensors", saved.epoch.0, saved.seal));
        let (mut visit, _folder) = self.source.visit(&[&self.source.peers[..], &seen.places].concat())?;
        let next = visit.next_saved(|saved, amendments| {
            !path(saved).exists() || Destination::falls_short(&path(saved), self.slots(), amendments)
        })?;
        seen.has_met_swarm = true;
        if let places @ [_, ..] = &visit.places_in_reach()[..] {
            seen.places = places.into();
        }
        seen.had_ended &= !visit.has_answer();
        let (saved, is_last) = match next {
            Next::Saved { checkpoint, is_last } => (checkpoint, is_last),
            Next::Ended => return Ok(false),
            Next::EndedUnsaved(epoch) => return Err(Unsaved(epoch).into()),
            Next::Silence => {
                eprintln!("The peers have gone out of reach, and had not said that the run has ended. Trying again.");
                return Ok(true);
            }
        };
        let destination = Destination::new(&path(saved))?;
        let fetched = visit.fetch(Wish::Epoch(saved.epoch), self.slots())?;
        // An order has come meanwhile.
        if fetched.seal.rank() != saved {
            return Ok(true);
        }
        destination.write(&fetched, self.slots())?;
        println!("Wrote {}: the saved checkpoint of epoch {}.", path(saved).display(), saved.epoch);
        // To resume a run takes a later seal.
        let is_newest_seal = fetched.has_answer && fetched.run_epoch.max(fetched.first.body.reached) <= saved.epoch;
        seen.had_ended |= is_last || is_newest_seal && fetched.seal.halt() >= Some(Halt::Ended);
        Ok(true)
    }
}
