//! The `[job]` table, which says what `swarmstep train` is to run. Only the Python package can build a model, so it
//! checks the keys and writes the first weights: see python/swarmstep/jobs/prepare.py.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use serde::Deserialize;
use serde_json::{Value, json};
use swarmstep_protocol::Charter;
use swarmstep_tensor::Role;
use swarmstep_tensor::buffers::UNSAVED_PREFIX;
use swarmstep_tensor::weights::Weights;
use tempfile::TempDir;
use toml::Spanned;

use super::File;
use super::error::{Flaw, Mistake, checked};

pub(super) type JobTable = BTreeMap<String, Spanned<Value>>;

/// Answers a request to prepare a job. Both are JSON.
pub type JobPreparer = fn(request: &str) -> Result<String, String>;

/// Says why no volunteer could train a charter's job from its first weights, if that is so.
pub type JobChecker = fn(charter: &Charter) -> Result<(), String>;

static PREPARER: OnceLock<JobPreparer> = OnceLock::new();
static CHECKER: OnceLock<JobChecker> = OnceLock::new();

/// Lets this process read files that have a `[job]`.
pub fn prepare_jobs_with(preparer: JobPreparer, checker: JobChecker) {
    PREPARER.get_or_init(|| preparer);
    CHECKER.get_or_init(|| checker);
}

/// Refuses a finished charter whose job does not fit its tensors. No amendment can mend that.
pub(super) fn check(charter: &Charter) -> Result<(), Flaw> {
    let checker = CHECKER.get().filter(|_| charter.clauses.job.is_some());
    checker.map_or(Ok(()), |checker| checker(charter).map_err(Flaw::Job))
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Answer {
    Prepared { description: String, rows: Option<u64>, tensors: Tensors },
    Refused { key: String, problem: String },
}

/// What the job's model says of its tensors, under each name that a file of weights may have for them.
#[derive(Deserialize)]
struct Tensors {
    roles: BTreeMap<String, Role>,
    /// Those that the job's loss gives no gradient.
    unreached: Vec<String>,
}

pub(super) struct Job {
    /// For the charter.
    pub description: String,
    pub has_shards: bool,
    tensors: Tensors,
    /// Whether the weights may have been saved from a model with another config.
    has_others_weights: bool,
    /// Holds the first weights, if the file names none.
    _scratch: TempDir,
}

impl Job {
    /// Adds what the job's model says of its tensors. Takes out the tables that follow from a config, such as the rotary
    /// one, so that each volunteer builds the job's.
    pub fn annotate(&self, weights: &mut Weights) {
        weights.roles.extend(self.tensors.roles.clone());
        weights.fixed.extend(self.tensors.unreached.iter().filter(|name| weights.tensors.contains_key(*name)).cloned());
        let is_kept = |name: &String| !(self.has_others_weights && name.starts_with(UNSAVED_PREFIX));
        weights.tensors.retain(|name, _| is_kept(name));
        weights.tied.retain(|name, _| is_kept(name));
        weights.fixed.retain(is_kept);
        weights.averaged.iter_mut().for_each(|averaged| averaged.retain(is_kept));
    }
}

/// What `weights` is in a file that leaves them to its job.
pub(super) fn no_weights() -> Spanned<PathBuf> {
    Spanned::new(0..0, PathBuf::new())
}

/// Prepares the file's job, if it has one, and fills in the `weights` and `rows` that follow from it.
pub(super) fn prepare(file: &mut File, folder: &Path, seed: u32) -> Result<Option<Job>, Mistake> {
    let Some(first) = file.job.values().map(Spanned::span).min_by_key(|span| span.start) else { return Ok(None) };
    let span_of = |key: &str| file.job.get(key).map_or(first.clone(), Spanned::span);
    let refusal = |key: &str, problem: String| Mistake { offset: span_of(key).start, flaw: Flaw::Job(problem) };
    let preparer = PREPARER.get().ok_or(Mistake { offset: first.start, flaw: Flaw::JobNeedsPython })?;

    let scratch = tempfile::tempdir().map_err(|cause| refusal("", format!("no temporary folder: {cause}")))?;
    let weights = scratch.path().join("weights.safetensors");
    let wanted = (file.weights == no_weights()).then(|| weights.to_string_lossy());
    let given = wanted.is_none().then(|| folder.join(file.weights.get_ref()).to_string_lossy().into_owned());
    let folder = folder.to_string_lossy();
    let request =
        json!({ "table": file.job, "folder": folder, "weights": wanted, "given_weights": given, "seed": seed });
    let answer = preparer(&request.to_string()).map_err(|problem| refusal("", problem))?;
    let (description, rows, tensors) =
        match serde_json::from_str(&answer).map_err(|cause| refusal("", cause.to_string()))? {
            Answer::Prepared { description, rows, tensors } => (description, rows, tensors),
            Answer::Refused { key, problem } => return Err(refusal(&key, problem)),
        };
    if weights.exists() {
        file.weights = Spanned::new(span_of("model"), weights);
    }
    if let Some(rows) = rows {
        let rule = "left out, since the job's shards say what the rows are";
        checked(file.rows.as_ref(), "rows", rule, |&given| given == rows)?;
        checked(file.fingerprint.as_ref(), "fingerprint", rule, |_| false)?;
        file.rows = Some(Spanned::new(span_of("shards"), rows));
    }
    Ok(Some(Job {
        description,
        has_shards: rows.is_some(),
        tensors,
        has_others_weights: rows.is_some() && given.is_some(),
        _scratch: scratch,
    }))
}
