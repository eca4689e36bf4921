//! `swarmstep export --follow`: a file in a folder for each checkpoint that is saved, until the run ends.

use std::process::ExitCode;
use std::time::Duration;

use swarmstep_node::visit::FetchError;
use swarmstep_node::{JoinError, StartError};
use swarmstep_organiser::Destination;
use swarmstep_protocol::{Halt, Rank, Wish};

use super::{Command, Problem};
use crate::Failure;

const RETRY_AFTER: Duration = Duration::from_secs(10);

impl Command {
    pub(super) fn follow(&self) -> Result<ExitCode, Failure> {
        std::fs::create_dir_all(&self.file).map_err(|cause| Problem::NoFolder(self.file.clone(), cause))?;
        let mut has_met_swarm = false;
        loop {
            match self.export_next(&mut has_met_swarm).map_err(|failure| failure.downcast::<FetchError>()) {
                Ok(true) => {}
                Ok(false) => break,
                Err(Ok(error)) => match *error {
                    FetchError::Visit(_) | FetchError::Start(StartError::Join(JoinError::NoRoute(_)))
                        if has_met_swarm =>
                    {
                        eprintln!("Trying again, since {error}.");
                        std::thread::sleep(RETRY_AFTER);
                    }
                    FetchError::Visit(error) => return Err(Problem::Visit(error).into()),
                    other => return Err(other.into()),
                },
                Err(Err(failure)) => return Err(failure),
            }
        }
        println!("The run has ended, and its last checkpoint is in {}.", self.file.display());
        Ok(ExitCode::SUCCESS)
    }

    /// Waits for a saved checkpoint that the folder lacks, and writes it. False if no other will follow.
    fn export_next(&self, has_met_swarm: &mut bool) -> Result<bool, Failure> {
        // Two runs, or two histories of one, may share an epoch.
        let path = |saved: Rank| self.file.join(format!("epoch-{:09}-{:.8}.safetensors", saved.epoch.0, saved.seal));
        let (mut visit, _folder) = self.visit()?;
        let saved = visit.next_saved(|saved| !path(saved).exists())?;
        *has_met_swarm = true;
        let Some(saved) = saved else { return Ok(false) };
        let destination = Destination::new(&path(saved))?;
        let fetched = visit.fetch(Wish::Epoch(saved.epoch), self.slots())?;
        // An order has come meanwhile.
        if fetched.seal.rank() != saved {
            return Ok(true);
        }
        destination.write(&fetched, self.slots())?;
        println!("Wrote {}: the saved checkpoint of epoch {}.", path(saved).display(), saved.epoch);
        Ok(fetched.seal.halt() < Some(Halt::Ended))
    }
}
