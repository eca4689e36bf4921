//! Writes a verified state as a file that PyTorch loads.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use swarmstep_node::disk::{IDENTITY_FILE, OldState};
use swarmstep_node::visit::Fetched;
use swarmstep_protocol::{Epoch, Rank};
use swarmstep_tensor::checkpoint::{self, Metadata};
use swarmstep_tensor::weights::{
    self, AVERAGED_KEY, EPOCH_KEY, OPTIMIZER_STEPS_KEY, PUBLISHED_KEY, RESUME_KEY, ROLES_KEY, SCHEDULE_STEPS_KEY,
    SETTINGS_KEY, STEPS_KEY, Slots,
};
use swarmstep_tensor::{Chunk, Hash, Model, Role};
use tempfile::NamedTempFile;

use crate::in_force::InForce;
use crate::office::KEY_FILE;

/// The key of the metadata that names an export's run, as it begins in the file's header.
const RUN_KEY: &str = "\"swarmstep.run\":\"";
/// The key of the rank of the newest checkpoint that is known to be in the file's history for good.
const SAVED_KEY: &str = "swarmstep.saved";
/// The safetensors format allows no more.
const MAX_HEADER_BYTES: u64 = 100_000_000;

/// A file that is to be written. Until it is whole and synced, whatever was at its path stays there.
pub struct Destination {
    path: PathBuf,
}

/// What an export would replace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occupant {
    /// There is no such file.
    Nothing,
    /// An export of the same run.
    EarlierExport,
    /// Any other file, which the user may choose to give up.
    Foreign,
    /// A secret key, or something that is no file, such as a pipe or a device.
    Untouchable,
}

/// Why the file was not written.
#[derive(Debug, thiserror::Error)]
#[error("cannot write {path}: {cause}")]
pub struct ExportError {
    path: PathBuf,
    cause: checkpoint::Error,
}

impl Destination {
    /// Finds out whether `path` can be written, so that no download is wasted on one that cannot.
    pub fn new(path: &Path) -> Result<Self, ExportError> {
        let destination = Self { path: path.into() };
        destination.draft().map_err(|cause| destination.error(cause.into()))?;
        Ok(destination)
    }

    /// What is at the path now. If the `run` is not known yet, any run's export passes for its own.
    pub fn occupant(&self, run: Option<Hash>) -> Occupant {
        let Ok(found) = self.path.symlink_metadata() else { return Occupant::Nothing };
        let is_key = [KEY_FILE, IDENTITY_FILE]
            .iter()
            .any(|key| self.path.file_name().is_some_and(|it| it.eq_ignore_ascii_case(key)));
        if is_key || !found.is_file() && !found.is_symlink() {
            return Occupant::Untouchable;
        }
        let own = format!("{RUN_KEY}{}", run.map(|run| run.to_string()).unwrap_or_default());
        match found.is_file() && self.header().is_ok_and(|header| header.contains(&own)) {
            true => Occupant::EarlierExport,
            false => Occupant::Foreign,
        }
    }

    /// The epoch of the export that is at the path now.
    pub fn epoch(&self) -> Option<u64> {
        self.number("epoch")
    }

    /// The era of the last order that was known when that was written.
    pub fn era(&self) -> Option<u64> {
        self.number("era")
    }

    /// The epoch of a saved checkpoint that the export at the path has, or descends from, and that `fetched` lacks.
    pub fn saved_beyond(&self, Fetched { seal, .. }: &Fetched) -> Option<Epoch> {
        let header: serde_json::Value = serde_json::from_str(&self.header().ok()?).ok()?;
        let fact = |key: &str| header["__metadata__"][key].as_str();
        let saved: Rank = serde_json::from_str(fact(SAVED_KEY)?).ok()?;
        // A lineage forgets only what lies well before an anchor.
        let lacks = !seal.has_behind_it(saved) && seal.lineage.reaches_back_to(saved.epoch);
        (lacks && fact("swarmstep.state_root") != Some(&seal.state_root().to_string())).then_some(saved.epoch)
    }

    /// Whether the export at `path` has less than one that is written now, with these `slots` and so many `amendments`.
    pub fn falls_short(path: &Path, slots: Slots, amendments: usize) -> bool {
        let file = Self { path: path.into() };
        // Older files do not say.
        let has_slots = || file.header().is_ok_and(|header| header.contains("\"__optimizer__."));
        let theirs = file.number("extent").unwrap_or_else(|| if has_slots() { 2 } else { 1 });
        (theirs, file.number("amendments").unwrap_or(0)) < (extent(slots), amendments as u64)
    }

    fn number(&self, key: &str) -> Option<u64> {
        self.header().ok()?.split_once(&format!("\"swarmstep.{key}\":\""))?.1.split_once('"')?.0.parse().ok()
    }

    fn header(&self) -> io::Result<String> {
        let (mut file, mut length) = (File::open(&self.path)?, [0; 8]);
        file.read_exact(&mut length)?;
        io::read_to_string(file.take(u64::from_le_bytes(length).min(MAX_HEADER_BYTES)))
    }

    /// Writes the weights. The metadata says which run, epoch, seal and state they are.
    pub fn write(self, fetched: &Fetched, slots: Slots) -> Result<(), ExportError> {
        self.write_if(fetched, slots, |_| Ok(()))
    }

    /// The same if what is at the path passes a `check`. That is made at the last moment, since another export may have
    /// overtaken this one.
    pub fn write_if<E: From<ExportError>>(
        self,
        fetched: &Fetched,
        slots: Slots,
        check: impl Fn(&Self) -> Result<(), E>,
    ) -> Result<(), E> {
        let Fetched { charter, seal, state, first, amendments, is_saved, .. } = fetched;
        let epoch = seal.epoch.max(charter.clauses.first_epoch);
        let mut metadata = facts(charter.id(), &charter.model, (epoch, seal.closed), seal.hash(), seal.state_root());
        metadata.insert("swarmstep.era".into(), first.body.id.era.to_string());
        let saved = if *is_saved { seal.rank() } else { seal.floor };
        metadata.insert(SAVED_KEY.into(), serde_json::json!(saved).to_string());
        metadata.insert(SETTINGS_KEY.into(), serde_json::json!(InForce::after(fetched)).to_string());
        if let count @ 1.. = amendments.count.max(amendments.newest.list().len()) {
            metadata.insert("swarmstep.amendments".into(), count.to_string());
        }
        metadata.insert("swarmstep.extent".into(), extent(slots).to_string());
        if charter.clauses.published_weights {
            metadata.insert(PUBLISHED_KEY.into(), "true".into());
        }
        // The oldest runs fixed all their buffers, so only a later one can say that it has none to average.
        if charter.clauses.version > 0 {
            metadata.insert(AVERAGED_KEY.into(), "[]".into());
        }
        // An older run's roles were guessed, and a new run guesses better.
        if charter.model.steps_at_owners() && charter.original().speaks_3003() {
            metadata.insert(ROLES_KEY.into(), serde_json::json!(roles(&charter.model)).to_string());
        }
        self.write_state(&charter.model, state, slots, metadata, check)
    }

    /// The same for a state from an old folder. Its run cannot go on, so the file says that `init` should resume it.
    pub fn write_old(self, old: &OldState, slots: Slots) -> Result<(), ExportError> {
        let mut metadata = facts(old.run, &old.model, (old.epoch, old.steps), old.seal, Chunk::root(&old.state));
        metadata.insert(RESUME_KEY.into(), "true".into());
        self.write_state(&old.model, &old.state, slots, metadata, |_| Ok(()))
    }

    fn write_state<E: From<ExportError>>(
        self,
        model: &Model,
        state: &[Chunk],
        slots: Slots,
        metadata: Metadata,
        check: impl Fn(&Self) -> Result<(), E>,
    ) -> Result<(), E> {
        let fill = || {
            let mut draft = self.draft()?;
            weights::write(draft.as_file_mut(), model, state, slots, metadata)?;
            draft.as_file().sync_all()?;
            Ok(draft)
        };
        let draft = fill().map_err(|cause| self.error(cause))?;
        // Not every system can lock a folder.
        let lock = draft.path().parent().and_then(|folder| File::open(folder).ok()).filter(|it| it.lock().is_ok());
        check(&self)?;
        let persisted = draft.persist(&self.path).map_err(io::Error::from);
        drop(lock);
        Ok(persisted.and_then(|_| swarmstep_node::disk::sync_name(&self.path)).map_err(|it| self.error(it.into()))?)
    }

    /// A file beside the destination, with the access rights of any new file. It is removed when it is dropped.
    fn draft(&self) -> io::Result<NamedTempFile> {
        let path = std::path::absolute(&self.path)?;
        let folder = path.parent().filter(|_| !path.is_dir()).ok_or(io::ErrorKind::IsADirectory)?;
        tempfile::Builder::new().suffix(".unfinished").make_in(folder, |path| File::create_new(path))
    }

    fn error(&self, cause: checkpoint::Error) -> ExportError {
        ExportError { path: self.path.clone(), cause }
    }
}

/// So that a run which goes on from the file steps each tensor as this one did.
fn roles(model: &Model) -> BTreeMap<&String, Role> {
    model.trained().iter().filter_map(|it| Some((&it.name, Role::shown_by(model.groups()[it.group], it)?))).collect()
}

/// How much of a state a file has: 0 for an adapter, 1 for all the weights, and 2 with the optimizer's state.
fn extent(slots: Slots) -> u64 {
    match slots {
        Slots::WithoutFixed => 0,
        Slots::Without | Slots::WithoutAliases | Slots::Zeros => 1,
        Slots::With => 2,
    }
}

fn facts(run: Hash, model: &Model, (epoch, steps): (Epoch, u64), seal: Hash, state: Hash) -> Metadata {
    let before = model.steps_before();
    let facts = [
        ("swarmstep.run", run.to_string()),
        (EPOCH_KEY, epoch.to_string()),
        (STEPS_KEY, steps.to_string()),
        ("swarmstep.seal_hash", seal.to_string()),
        ("swarmstep.state_root", state.to_string()),
        (OPTIMIZER_STEPS_KEY, before.optimizer.saturating_add(steps).to_string()),
        (SCHEDULE_STEPS_KEY, before.schedule.saturating_add(steps).to_string()),
    ];
    Metadata::from(facts.map(|(key, value)| (key.into(), value)))
}
