//! Makes a run: the organiser's key, the signed charter, and the folder of the peer that has the first weights.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use swarmstep_node::disk::{
    FolderError, IDENTITY_FILE, UNFINISHED, identity, identity_from, keep_all_seals, make_portable_founder, public_key,
    sync_name, write_first_weights,
};
use swarmstep_node::trust::Place;
use swarmstep_protocol::Charter;
use swarmstep_tensor::{StepsBefore, checkpoint};

use crate::office::{FIRST_PEER_FOLDER, KEY_FILE, OWN_NAME, Office, OfficeError};
use crate::{Group, Recipe, RecipeError, Volunteers};

/// A run that is ready to be started.
#[derive(Debug)]
pub struct Founded {
    /// Its rules.
    pub charter: Arc<Charter>,
    /// If it goes on with an optimizer's state from the file of weights, the steps that led to that.
    pub resumed: Option<StepsBefore>,
    /// See [`Recipe::schedule_reached`].
    pub schedule_reached: Option<u64>,
    /// See [`Recipe::differences`].
    pub differences: Vec<String>,
    /// See [`Recipe::fixed_by_weights`].
    pub fixed_by_weights: Vec<String>,
    /// See [`Recipe::is_fine_tuning`].
    pub is_fine_tuning: bool,
    /// See [`Recipe::guessed_roles`].
    pub guessed_roles: usize,
    /// See [`Recipe::volunteers`].
    pub volunteers: Volunteers,
    /// What the organiser has said of those who will take part.
    pub group: Group,
    /// The organiser's secret key. No peer needs it.
    pub key_file: PathBuf,
    /// The folder of the first voter, with the charter, an invitation and the first weights. It works on any machine,
    /// but once it has been copied, the one that is to run must be [claimed](swarmstep_node::disk::claim).
    pub first_peer: PathBuf,
    /// False if it must be claimed even where it is, since its file system would not show that it had been copied.
    pub starts_in_place: bool,
}

/// Why no run was made. Each prints as one line.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum InitError {
    #[error(transparent)]
    Recipe(#[from] RecipeError),
    #[error(transparent)]
    Office(#[from] OfficeError),
    #[error(transparent)]
    Folder(#[from] FolderError),
    #[error("{0} is there already: give the new run a folder of its own")]
    Taken(PathBuf),
    #[error("cannot write the first weights in {folder} ({cause}): put that right, and run this again")]
    Weights { folder: PathBuf, cause: checkpoint::Error },
}

/// Makes in `folder` the run that the TOML file `recipe` describes. Its invitations will name `peers`, unless told
/// otherwise. If the file or its weights are refused, nothing is written. `wants_dht` is asked if the file has no
/// `rendezvous`, and then `describes` if it does not say how many `members` there are. If an earlier call has made the key and not the first peer's folder, this finishes that run.
pub fn init(
    recipe: &Path,
    folder: &Path,
    peers: &[Place],
    wants_dht: impl FnOnce() -> bool,
    describes: impl FnOnce(Group) -> Group,
) -> Result<Founded, InitError> {
    let (key_file, first_peer) = (folder.join(KEY_FILE), folder.join(FIRST_PEER_FOLDER));
    // It gets its name last, so no peer is started from half a folder.
    let unfinished = first_peer.with_extension(UNFINISHED);
    let was_interrupted = unfinished.join(IDENTITY_FILE).exists() && !first_peer.exists();
    if let Some(taken) = [&key_file, &first_peer].into_iter().find(|path| path.exists() && !was_interrupted) {
        return Err(InitError::Taken(taken.clone()));
    }
    let secret = rand::random();
    let founder = if was_interrupted { identity(&unfinished)? } else { public_key(secret) };
    // So a second try draws the weights that the first has signed, and another run draws others.
    let seed = u32::from_le_bytes(*founder.0.first_chunk().expect("a key is longer"));
    let Recipe {
        mut charter,
        rendezvous,
        group,
        initial_state,
        resumed,
        schedule_reached,
        differences,
        fixed_by_weights,
        is_fine_tuning,
        guessed_roles,
        volunteers,
    } = Recipe::load(recipe, seed)?;
    let begun = was_interrupted.then(|| Office::open(folder)).transpose()?;
    charter.founder = founder;
    let answered = begun.as_ref().map(|office| office.charter().charter().clauses.rendezvous);
    charter.clauses.rendezvous = rendezvous.or(answered).unwrap_or_else(wants_dht);
    let group = match &begun {
        Some(office) => group.or_as_in(office.charter().charter()),
        None if group.members.is_none() => describes(group),
        None => group,
    };
    group.apply_to(&mut charter);
    let volunteers =
        Volunteers { trainers: volunteers.trainers.or(group.members.filter(|_| group.is_club())), ..volunteers };
    let charter = Arc::new(charter);
    let office = match begun {
        Some(office) if may_finish(&office, &charter, peers)? => office,
        Some(_) => return Err(InitError::Taken(key_file)),
        None => Office::found(folder, charter.clone(), peers)?,
    };
    identity_from(&unfinished, secret)?;
    office.prepare_peer(&unfinished, &OWN_NAME.parse().expect("it is a plain word"))?;
    keep_all_seals(&unfinished)?;
    write_first_weights(&unfinished, &charter.model, &initial_state)
        .map_err(|cause| InitError::Weights { folder: unfinished.clone(), cause })?;
    let starts_in_place = make_portable_founder(&unfinished)?;
    let named = std::fs::rename(&unfinished, &first_peer).and_then(|()| sync_name(&first_peer));
    named.map_err(|cause| FolderError::Io { path: first_peer.clone(), cause })?;
    Ok(Founded {
        charter,
        resumed,
        schedule_reached,
        differences,
        fixed_by_weights,
        is_fine_tuning,
        guessed_roles,
        volunteers,
        group,
        key_file,
        first_peer,
        starts_in_place,
    })
}

/// Whether an office was made for this very run. A copy of it must not make a second first voter.
fn may_finish(office: &Office, charter: &Charter, peers: &[Place]) -> Result<bool, OfficeError> {
    let is_same = office.charter().charter().id() == charter.id() && office.peers_or(&[]).unwrap_or_default() == peers;
    Ok(is_same && office.knows_all_orders()?)
}
