//! Where a forced order keeps its own copy of a state that too few peers have.

use std::io;
use std::path::{Path, PathBuf};

use clap::Args;
use swarmstep_node::disk::create_synced_folder;
use swarmstep_node::visit::Visit;
use swarmstep_organiser::office::FIRST_PEER_FOLDER;
use swarmstep_protocol::Draft;

use crate::Failure;

const USUAL_FOLDER: &str = "spare-states";

#[derive(Args)]
pub struct Spare {
    /// A folder on another disk, for the copy that --force keeps of a state which too few peers have [default: DIR/spare-states]
    #[arg(long = "spare", value_name = "FOLDER", requires = "force")]
    folder: Option<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
pub enum Problem {
    #[error(
        "the only copy of that state in reach is in {0}, and a spare beside it would be lost with the same disk. Nothing was \
         ordered: name a folder on another disk with --spare FOLDER, or start another peer that has the state"
    )]
    BesideTheOnlyCopy(PathBuf),
    #[error("{0} is inside {1}, and would be lost with it: give --spare a folder on another disk")]
    Inside(PathBuf, PathBuf),
    #[error("cannot keep a copy in {0}: {1}")]
    Unwritable(PathBuf, io::Error),
}

impl Spare {
    /// Checks a folder that was named, before anything is signed. `dir` is the command's own.
    pub fn check(&self, dir: &Path) -> Result<(), Problem> {
        let Some(folder) = &self.folder else { return Ok(()) };
        let open = || {
            create_synced_folder(folder)?;
            tempfile::tempfile_in(folder)?;
            folder.canonicalize()
        };
        let whole = open().map_err(|cause| Problem::Unwritable(folder.clone(), cause))?;
        let is_inside = dir.canonicalize().is_ok_and(|dir| whole.starts_with(dir));
        if is_inside { Err(Problem::Inside(folder.clone(), dir.into())) } else { Ok(()) }
    }

    /// The folder for the state of a draft, of which the peers have so many `copies`.
    pub fn folder(&self, dir: &Path, visit: &Visit, draft: &Draft, copies: usize) -> Result<PathBuf, Problem> {
        // A recovery that keeps the floor rules out no state on another disk, so a lost disk costs no more than without it.
        let rules_others_out = draft.order.is_rollback() || draft.order.floor != draft.overruled.floor;
        match (&self.folder, only_holder(dir, visit, draft, copies)) {
            (Some(named), _) => Ok(named.clone()),
            (None, Some(holder)) if rules_others_out => Err(Problem::BesideTheOnlyCopy(holder)),
            (None, _) => Ok(dir.join(USUAL_FOLDER)),
        }
    }

    /// Fetches the state into that folder, and says how to use it.
    pub fn keep(&self, dir: &Path, visit: &mut Visit, draft: &Draft, copies: usize) -> Result<(), Failure> {
        let folder = self.folder(dir, visit, draft, copies)?;
        eprintln!("Only {copies} of the peers have it on their disks, so this keeps a copy before it orders anything.");
        println!(
            "A copy of that state is in {}. If the peers lose theirs, put it into the folder `states` of one of them, and \
             restart that. Delete it once the run has saved again.",
            visit.keep_copy(draft, &folder)?.display()
        );
        if let Some(holder) = only_holder(dir, visit, draft, copies).filter(|it| share_a_file_system(it, &folder)) {
            println!(
                "COPY IT TO ANOTHER DISK NOW: it is on that of {}, which has the only other copy.",
                holder.display()
            );
        }
        Ok(())
    }
}

/// The peer's folder at or in `dir`, if that has the state and no second peer is known to.
fn only_holder(dir: &Path, visit: &Visit, draft: &Draft, copies: usize) -> Option<PathBuf> {
    let mut folders = [dir.into(), dir.join(FIRST_PEER_FOLDER)].into_iter();
    folders.find(|folder: &PathBuf| copies < 2 && visit.is_stored_in(folder, draft.state))
}

#[cfg(unix)]
fn share_a_file_system(one: &Path, other: &Path) -> bool {
    use std::os::unix::fs::MetadataExt;
    let [one, other] = [one, other].map(|path| path.metadata().ok().map(|it| it.dev()));
    one == other
}

/// This goes by the drive's letter.
#[cfg(not(unix))]
fn share_a_file_system(one: &Path, other: &Path) -> bool {
    let [one, other] = [one, other].map(|path| path.canonicalize().unwrap_or_default());
    one.components().next() == other.components().next()
}
