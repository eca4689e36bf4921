//! The settings that were in force at an export, by a recipe's keys, so that a run that resumes it can be held to them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use swarmstep_node::visit::Fetched;
use swarmstep_protocol::{Amendment, Change, Charter, Halt, Settings, Shape};
use swarmstep_tensor::Schedule;

use crate::replaced_job::Job;

#[derive(Serialize, Deserialize)]
pub(crate) struct InForce {
    keys: BTreeMap<String, Value>,
    /// The peak rate of the first tensor of each parameter group.
    rates: BTreeMap<String, f64>,
    /// The epochs of the amendments that were still to come.
    pending: BTreeSet<u64>,
    /// Whether the run had more amendments, which no peer has shown.
    #[serde(default)]
    lacks_amendments: bool,
    /// The data sets that have been added, whether or not they are still drawn from. python/swarmstep/jobs/evaluation.py reads this.
    #[serde(default)]
    added: Vec<Value>,
    /// Whether the run's own recipe would give something else.
    pub is_amended: bool,
}

impl InForce {
    /// Those of the update after a state.
    pub fn after(fetched: &Fetched) -> Self {
        let Fetched { charter, seal, course, amendments, run_epoch, .. } = fetched;
        let (settings, model) = (course.settings(charter, seal.closed + 1), &charter.model);
        let firsts = BTreeMap::from_iter(model.trained().iter().rev().map(|tensor| (tensor.group, &tensor.name)));
        let rate = |group: usize| settings.schedule.peak_rate * model.groups()[group].rate_scale;
        let would_be_missed = |it: &Amendment| match it.change {
            Change::Version(_) | Change::Halt(None | Some(Halt::Closed)) => false,
            // Whoever resumes a run that has been halted since this state means it to go on.
            Change::Halt(_) => it.from > run_epoch.next() || seal.course().amendments().list().contains(it),
            _ => true,
        };
        let pending = BTreeSet::from_iter(course.pending().filter(would_be_missed).map(|it| it.from.0));
        let (keys, first_keys) = (keys(charter, settings), keys(charter, Settings::of(charter)));
        let added = settings.added.iter().flatten().map(|it| json!({ "index": it.index.to_string(), "rows": it.rows }));
        Self {
            is_amended: keys != first_keys || !pending.is_empty() || !amendments.is_whole(),
            lacks_amendments: !amendments.is_whole(),
            keys,
            added: added.collect(),
            rates: firsts.into_iter().map(|(group, name)| (name.clone(), rate(group))).collect(),
            pending,
        }
    }

    /// The schedule's peak rate.
    pub fn rate(&self) -> Option<f64> {
        self.keys.get("lr")?.as_f64()
    }

    /// What a run with this charter would do differently, in words.
    pub fn differences(&self, charter: &Charter) -> Vec<String> {
        let (ours, model) = (keys(charter, Settings::of(charter)), &charter.model);
        let show = |value: &Value| if value.is_null() { "left out".into() } else { value.to_string() };
        let tell = |what: String, then: &Value, now: &Value| {
            (!are_same(then, now)).then(|| format!("{what} was {}, and is {} here", show(then), show(now)))
        };
        let name = |key: &str| match key {
            "script" => "the SHA-256 of the job's `script`".into(),
            "sources" => "the SHA-256 of the job's `sources`, a line each,".into(),
            "mix" => "the mixture with added data, which `amend --add-data` and `--mix` can give this run too,".into(),
            _ => format!("`{key}`"),
        };
        let keys = self.keys.iter().filter_map(|(key, then)| tell(name(key), then, ours.get(key)?));
        let rates = model.trained().iter().filter_map(|tensor| {
            let (then, scale) = (json!(self.rates.get(&tensor.name)?), model.groups()[tensor.group].rate_scale);
            let follows_lr = scale == 1.0 && self.keys.get("lr") == Some(&then);
            let what = format!("the rate of {:?} (its group's `lr`, or `adam_lr`)", tensor.name);
            tell(what, &then, &json!(scale * model.schedule().peak_rate)).filter(|_| !follows_lr)
        });
        let pending =
            self.pending.iter().map(|epoch| format!("an amendment was set for epoch {epoch}, and none is here"));
        let unseen = "the run had later amendments, which the file lacks (an export with a peer's --dir has them)";
        keys.chain(rates).chain(pending).chain(self.lacks_amendments.then(|| unseen.into())).collect()
    }
}

/// All that these settings have of what is trained, and how.
fn keys(charter: &Charter, settings: Settings) -> BTreeMap<String, Value> {
    // No field is left out by `..`, so that a new one cannot be forgotten here.
    let Settings {
        schedule,
        target,
        codec,
        clip_norm,
        checkpoint_every,
        batch_size,
        loss_tolerance,
        job,
        added,
        weights,
        halt: _,
        version: _,
    } = settings;
    let first_job = Job::of(charter);
    let text = job.or_else(|| Some(first_job.text()?.digest())).map(|digest| digest.to_string());
    let sets = 1 + added.iter().flatten().count();
    let mix = weights[1..].iter().any(|&weight| weight > 0).then(|| &weights[..sets]);
    let Schedule { peak_rate, warmup_steps, decay } = schedule;
    let keys = [
        ("lr", json!(peak_rate)),
        ("warmup_epochs", json!(warmup_steps)),
        ("decay", json!(Shape::of(decay).name())),
        ("stable_epochs", json!(decay.fall().map(|(stable, ..)| stable).filter(|&stable| stable > 0))),
        ("decay_epochs", json!(decay.fall().map(|(_, steps, _)| steps))),
        ("final_lr", json!(decay.fall().map(|(.., share)| share * peak_rate).filter(|&rate| rate > 0.0))),
        ("target_samples", json!(target.0)),
        ("codec", json!(codec.to_string())),
        ("clip_norm", json!(clip_norm)),
        ("checkpoint_every", json!(checkpoint_every)),
        ("batch_size", json!(batch_size)),
        ("loss_tolerance", json!(loss_tolerance)),
        ("script", json!(text.as_ref().filter(|_| first_job.script().is_some()))),
        ("sources", json!(text.as_ref().filter(|_| first_job.has_sources()))),
        ("mix", json!(mix)),
        // No amendment changes it, but it says how many steps each of the schedule's epochs has.
        ("local_steps", json!(charter.model.local_steps().map(|local| local.steps))),
    ];
    keys.map(|(key, value)| (key.into(), value)).into()
}

/// Some rates are kept as shares of the peak, so they may differ by a rounding from the numbers that gave them.
fn are_same(one: &Value, other: &Value) -> bool {
    one == other || one.as_f64().zip(other.as_f64()).is_some_and(|(one, other)| (one - other).abs() <= 1e-14 * one)
}
