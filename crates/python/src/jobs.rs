//! What python/swarmstep/jobs needs: a look at a run before joining it, and a call from `swarmstep init`.

use std::io::{self, Write};
use std::path::{self, PathBuf};
use std::time::Duration;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use serde_json::json;
use swarmstep::{Given, Limits};
use swarmstep_node::visit::{Visit, amended_in};
use swarmstep_node::{Config, MonthlyCap, Node, disk, find_invitation, look_up};
use swarmstep_organiser::{Estimate, Job, USUAL_OWNERS, inner_bytes, memory_bytes};
use swarmstep_protocol::{Change, Charter, JobText, MAX_DATA_SETS, Settings};
use swarmstep_tensor::{Codec, Hash};

use crate::{describe, errors, patience};

/// The first peer has nobody to ask, and a volunteer is waiting.
const VISIT_PATIENCE: Duration = Duration::from_secs(5);
const TEXT_PATIENCE: Duration = Duration::from_secs(20);
/// `swarmstep train` puts the name of the job that it runs here, where a script's own processes find it too.
pub const HELD_JOB: &str = "SWARMSTEP_JOB";
/// What it puts there for a language model, whose job stays the same but for its data.
pub const ANY_JOB: &str = "any";

const NO_TEXT: &str = "the organiser has replaced the run's job, and no peer in reach has the new one: try again later, or ask \
    them to give that amendment again";

/// As JSON: the run's job, who signed it, and what taking part costs. The charter's signature has been checked.
/// Nothing is written, and no peer is started. Unless a peer answers, the traffic is the most that any amendment could make
/// it. The job is the one in force, unless a peer has given the `job_name` of another.
#[pyfunction]
pub fn preview(
    py: Python<'_>,
    invitation: Option<&str>,
    folder: Option<PathBuf>,
    listen: Option<&str>,
    peers: Vec<String>,
    job_name: Option<String>,
) -> PyResult<String> {
    let invitation = find_invitation(invitation).map_err(|error| errors::of_join(&error))?;
    let folder = folder.map_or_else(|| disk::default_folder(invitation.as_ref()), Ok).map_err(errors::of_folder)?;
    let mut config = Config::new(path::absolute(folder)?, invitation);
    config.listen = listen.map(str::parse).transpose().map_err(bad_value)?.unwrap_or(config.listen);
    let peers = peers.iter().map(|peer| peer.parse().map_err(bad_value)).collect::<PyResult<Vec<_>>>()?;
    let caps = Given::default().or_kept_in(&config.folder).map_err(errors::of_folder)?;
    caps.apply_to(&mut config);
    // Looking for the run may use the DHT already.
    if let Some(notice) = swarmstep_node::rendezvous::notice(&config) {
        let _ = writeln!(io::stderr(), "{notice}");
    }
    patience::in_background(py, move || {
        config.bootstrap = look_up(&peers).map_err(bad_value)?;
        let charter = Node::charter(&mut config).map_err(|error| errors::of_start(&error))?;
        let run = config.charter.as_ref().expect("the settings keep the charter").run();
        let is_closed = disk::is_run_closed(&config.folder);
        let asks = charter.clauses.job.is_some() && !is_closed;
        let said = asks.then(|| ask_swarm(&config, &charter, job_name.as_deref())).flatten();
        let Amended { costliest: amended, job: replaced } = said.unwrap_or_default();
        let job = match &replaced {
            None => Job::of(&charter),
            Some((_, Some(text))) => Job::of(&charter).with(text),
            Some((_, None)) => return Err(errors::JobError::new_err(NO_TEXT)),
        };
        let estimate = amended.unwrap_or_else(|| Estimate::of(&charter.model, Codec::F32));
        let preview = json!({
            "name": charter.name,
            "run": run.id.to_string(),
            "organiser": Hash(run.organiser.0).to_string(),
            "job": charter.clauses.job.as_ref().map(|first| replaced.as_ref().map_or(first.clone(), |_| job.description())),
            "job_name": name_of(replaced.map(|(digest, _)| digest)),
            "has_old_loop": job.has_old_loop(),
            "folder": config.folder.to_string_lossy(),
            "parameters": charter.model.trained_values() + charter.model.fixed_values(),
            "target": charter.target.0,
            "state_bytes": estimate.state_bytes,
            "memory_bytes": memory_bytes(&charter, USUAL_OWNERS),
            "has_local_steps": charter.model.local_steps().is_some(),
            "inner_bytes": inner_bytes(&charter.model),
            "is_traffic_known": amended.is_some(),
            "epoch_bytes": estimate.mean_bytes(),
            "monthly_bytes": estimate.monthly(estimate.mean_bytes()),
            "max_monthly_bytes": caps.max_monthly_bytes,
            "is_closed": is_closed,
        });
        Ok(preview.to_string())
    })?
}

/// The name of the job that has this text in place of the charter's, by which a peer is [held](HELD_JOB) to it.
pub fn name_of(replaced: Option<Hash>) -> String {
    replaced.map_or("first".into(), |digest| digest.to_string())
}

/// What the swarm says, or else the folder.
#[derive(Default)]
struct Amended {
    /// The estimate for the costliest codec that the run has or is set to have, if the swarm says.
    costliest: Option<Estimate>,
    /// The digest of the text that has replaced part of the job, and that text if it is to be had.
    job: Option<(Hash, Option<JobText>)>,
}

/// Takes the job that is `named`, or else that of the next epoch.
fn ask_swarm(config: &Config, charter: &Charter, named: Option<&str>) -> Option<Amended> {
    let places = Vec::from_iter(config.bootstrap.iter().map(|&address| address.into()));
    let mut visit = Visit::begin(&config.folder, config.invitation.clone(), &places, config.dht.clone(), drop).ok()?;
    let (settings, are_sure) = visit.settings_to_come(VISIT_PATIENCE).ok()?;
    let estimates = settings.iter().map(|it| Estimate::of(&charter.model, it.codec));
    let costliest = estimates.max_by_key(Estimate::mean_bytes).filter(|_| are_sure);
    let digest = match named {
        Some(name) => {
            let known = visit.amendments().ok()?.newest;
            let jobs = known.list().iter().filter_map(|it| if let Change::Job(job) = it.change { job } else { None });
            jobs.into_iter().find(|&it| name_of(Some(it)) == name)
        }
        None => settings[0].job,
    };
    Some(Amended { costliest, job: digest.map(|it| (it, visit.job_text(it, TEXT_PATIENCE).ok().flatten())) })
}

/// As JSON, each data set of the job as the peer in `folder` knows it, or nothing if the run has no amendments. Sources
/// that are set for a later epoch count too, since without them that epoch may never come.
#[pyfunction]
pub fn data_sets(py: Python<'_>, folder: PathBuf) -> PyResult<String> {
    let (epoch, amendments, texts) = py.detach(|| amended_in(&folder));
    let list = amendments.list();
    let is_of_data = list.iter().any(|it| matches!(it.change, Change::Job(_) | Change::Data(_)));
    let Some(charter) = is_of_data.then(|| disk::read_charter(&folder).ok()).flatten().flatten() else {
        return Ok("[]".into());
    };
    let soon = Settings::under(&charter, list, |at| (list[at].from <= epoch.next().next()).then_some(0));
    let last = Settings::under(&charter, list, |_| Some(0));
    let text = |digest| texts.iter().find(|it| it.digest() == digest).cloned();
    let describe = |set: usize| {
        let sources_in = |settings: &Settings| match set {
            0 => settings.job.map_or_else(|| Job::of(&charter).text(), text),
            _ => text(settings.added[set]?.sources),
        };
        let sources = String::from_iter([&soon, &last].into_iter().filter_map(sources_in).map(|it| it.0.to_string()));
        // A batch may have been drawn from one that has since been withdrawn.
        let added = list.iter().find_map(|it| match it.change {
            Change::Data(added) if usize::from(added.set) == set => Some(added),
            _ => None,
        });
        json!({
            "index": added.map(|it| it.index.to_string()),
            "rows": added.map(|it| it.rows),
            "sources": Vec::from_iter(sources.lines()),
            "is_drawn": soon.weights[set] > 0 && (set == 0 || soon.added[set].is_some()),
        })
    };
    Ok(json!(Vec::from_iter((0..MAX_DATA_SETS).map(describe))).to_string())
}

/// Has the folder remember what was given. Gives whether it does, and the cache's size if one was ever set.
#[pyfunction]
#[expect(clippy::too_many_arguments, reason = "they are the command's options")]
pub fn keep_limits(
    invitation: Option<&str>,
    folder: PathBuf,
    max_upload_bytes_per_s: Option<u64>,
    max_monthly_bytes: Option<u64>,
    month_starts: Option<u8>,
    history_bytes: Option<u64>,
    cache_bytes: Option<u64>,
    no_upnp: bool,
) -> PyResult<(bool, Option<u64>)> {
    let invitation = find_invitation(invitation).map_err(|error| errors::of_join(&error))?;
    let given = Given { max_upload_bytes_per_s, max_monthly_bytes, month_starts, history_bytes, cache_bytes, no_upnp };
    let limits = given.or_kept_in(&folder).map_err(errors::of_folder)?;
    Ok((limits.keep_before_start(&Config::new(folder, invitation)).map_err(errors::of_folder)?, limits.cache_bytes))
}

/// If `swarmstep train` may move no data today: the day on which it may again, and whether that is within the month.
/// With no cap it goes by the folder's.
#[pyfunction]
pub fn cap_renews(folder: PathBuf, max_monthly_bytes: Option<u64>) -> PyResult<Option<(String, bool)>> {
    let limits = Given { max_monthly_bytes, ..Given::default() }.or_kept_in(&folder).map_err(errors::of_folder)?;
    let mut config = Config { spreads_cap: true, ..Config::new(folder, None) };
    limits.apply_to(&mut config);
    Ok(MonthlyCap::barring(&config).map(|cap| (cap.renews.to_string(), cap.is_days_share)))
}

/// Has the status of a stopped peer say why it is. False if no peer has run in `folder`.
#[pyfunction]
pub fn note_absence(folder: PathBuf, reason: String) -> bool {
    swarmstep_node::Status::note_absence(&folder, reason)
}

/// Makes the name of a new file or folder outlast a power cut.
#[pyfunction]
pub fn sync_name(path: PathBuf) -> PyResult<()> {
    Ok(disk::sync_name(&path)?)
}

/// Replaces a small file, so that a crash leaves the old one or the new.
#[pyfunction]
pub fn replace_file(path: PathBuf, text: &str) -> PyResult<()> {
    disk::write_secret(&path, text.as_bytes()).map_err(errors::of_folder)
}

/// The folder for the invitation's run, or else that of the one run that this user has joined.
#[pyfunction]
#[pyo3(signature = (invitation=None))]
pub fn default_folder(invitation: Option<&str>) -> PyResult<PathBuf> {
    let invitation = find_invitation(invitation).map_err(|error| errors::of_join(&error))?;
    disk::default_folder(invitation.as_ref()).map_err(errors::of_folder)
}

/// As JSON, the status of the peer in `folder`, whether it is running or not.
#[pyfunction]
pub fn status_of(py: Python<'_>, folder: PathBuf) -> PyResult<String> {
    let status = py.detach(|| swarmstep_watch::find(&folder)).map_err(errors::of_folder)?;
    Ok(swarmstep_watch::json_with_texts(&status))
}

/// A cap as `swarmstep join` takes it, in bytes or in bytes a second. 0 stands for none.
#[pyfunction]
pub fn parse_cap(text: &str, is_speed: bool) -> PyResult<u64> {
    Limits::parse_cap(text, is_speed).map_err(bad_value)
}

/// A [`swarmstep_organiser::JobPreparer`].
pub fn prepare(request: &str) -> Result<String, String> {
    Python::attach(|py| py.import("swarmstep.jobs.prepare")?.call_method1("answer", (request,))?.extract::<String>())
        .map_err(|error: PyErr| error.to_string())
}

/// A [`swarmstep_organiser::JobChecker`].
pub fn check(charter: &Charter) -> Result<(), String> {
    let texts = (charter.clauses.job.as_deref(), describe::run(charter));
    Python::attach(|py| {
        let checked = py.import("swarmstep.jobs.prepare").and_then(|it| it.call_method1("check_tensors", texts));
        checked.map(drop).map_err(|error| error.value(py).to_string())
    })
}

/// A [`swarmstep_organiser::PartChecker`].
pub fn check_part(request: &str) -> Result<String, String> {
    Python::attach(|py| {
        let checked = py.import("swarmstep.jobs.prepare").and_then(|it| it.call_method1("check_part", (request,)));
        checked.and_then(|it| it.extract::<String>()).map_err(|error| error.value(py).to_string())
    })
}

/// For [`swarmstep::call_python_with`].
pub fn call(module: &str, function: &str, request: &str) -> Result<(), String> {
    Python::attach(|py| {
        let done = py.import(format!("swarmstep.jobs.{module}")).and_then(|it| it.call_method1(function, (request,)));
        done.map(drop).map_err(|error| error.value(py).to_string())
    })
}

fn bad_value(error: impl std::fmt::Display) -> PyErr {
    PyValueError::new_err(error.to_string())
}
