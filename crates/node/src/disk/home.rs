//! Where a peer's folder is if its user does not say: one for each run, among the user's application data.

use std::fs;
use std::path::PathBuf;

use swarmstep_trust::Invitation;

use super::folder::INVITATION_FILE;

/// The environment variable that moves all default folders elsewhere.
const HOME_VARIABLE: &str = "SWARMSTEP_HOME";

/// Why there is no default folder.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum HomeError {
    #[error("this user has no place for application data: name the peer's folder, or set {HOME_VARIABLE}")]
    Homeless,
    #[error("no run has been joined in {0}: join one with its invitation, or name the peer's folder")]
    NoRun(PathBuf),
    #[error("several runs have been joined, so name the folder of one: {}", listed(.0))]
    SeveralRuns(Vec<PathBuf>),
}

fn listed(folders: &[PathBuf]) -> String {
    folders.iter().map(|folder| folder.display().to_string()).collect::<Vec<_>>().join(", ")
}

/// The folder for `invitation`'s run or, with none, for the only run that has been joined. Nothing is made.
pub fn default_folder(invitation: Option<&Invitation>) -> Result<PathBuf, HomeError> {
    let moved = std::env::var_os(HOME_VARIABLE).filter(|path| !path.is_empty()).map(PathBuf::from);
    let home = moved.or_else(|| Some(dirs::data_local_dir()?.join("swarmstep"))).ok_or(HomeError::Homeless)?;
    if let Some(invitation) = invitation {
        return Ok(home.join(format!("{:.8}", invitation.run().id)));
    }
    let folders = fs::read_dir(&home).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut joined: Vec<PathBuf> = folders.filter(|folder| folder.join(INVITATION_FILE).exists()).collect();
    joined.sort();
    match joined.len() {
        0 => Err(HomeError::NoRun(home)),
        1 => Ok(joined.remove(0)),
        _ => Err(HomeError::SeveralRuns(joined)),
    }
}
