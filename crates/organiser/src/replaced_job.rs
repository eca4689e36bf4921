//! A run's job with another script, other sources for its shards, or more data, than its charter has.
//!
//! python/swarmstep/jobs/description.py has the form of a job.

use std::path::Path;
use std::sync::OnceLock;

use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use swarmstep_protocol::{AddedData, Charter, JobText};
use swarmstep_tensor::Hash;

const SCRIPT: &str = "/script/text";
const SOURCES: &str = "/language_model/sources";

/// Checks a script or a list of sources as `init` does, and gives it as the job would have it. Both are JSON.
pub type PartChecker = fn(request: &str) -> Result<String, String>;

static CHECKER: OnceLock<PartChecker> = OnceLock::new();

/// Lets this process replace parts of jobs.
pub fn check_job_parts_with(checker: PartChecker) {
    CHECKER.get_or_init(|| checker);
}

/// Why a part of a job cannot be replaced.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)] // The messages say it.
pub enum ReplaceError {
    #[error(
        "this run's job is no script, and cannot become one: give --script only for a run that has `script` under [job]"
    )]
    NoScript,
    #[error(
        "this run's job reads no shards: give --sources or --add-data only for a run that has `shards` under [job]"
    )]
    NoSources,
    #[error("that takes the swarmstep command that comes with the Python package, which checks it")]
    NeedsPython,
    #[error("{0}")]
    Refused(String),
    #[error("that has over {} bytes, which is more than the peers pass on", JobText::MAX_BYTES)]
    TooLong,
}

/// A charter's job.
pub struct Job(Value);

impl Job {
    /// That of a charter. It is empty if there is none.
    pub fn of(charter: &Charter) -> Self {
        Self(charter.clauses.job.as_ref().and_then(|text| serde_json::from_str(text).ok()).unwrap_or_default())
    }

    /// Its script, if it is one.
    pub fn script(&self) -> Option<&str> {
        self.0.pointer(SCRIPT)?.as_str()
    }

    /// Whether it is a language model, which has sources.
    pub fn has_sources(&self) -> bool {
        self.0.pointer(SOURCES).is_some()
    }

    /// The length of its rows, if it is a language model.
    pub fn tokens_per_row(&self) -> Option<u64> {
        self.0.pointer("/language_model/index/tokens_per_row")?.as_u64()
    }

    /// The part of it that an amendment can replace.
    pub fn text(&self) -> Option<JobText> {
        text_of(self.0.pointer(SCRIPT).or(self.0.pointer(SOURCES))?)
    }

    /// The same job with another such part. It stays of its kind.
    pub fn with(mut self, JobText(text): &JobText) -> Self {
        if let Some(script) = self.0.pointer_mut(SCRIPT) {
            *script = json!(**text);
        } else if let Some(sources) = self.0.pointer_mut(SOURCES) {
            *sources = text.lines().collect();
        }
        self
    }

    /// As a charter has it.
    pub fn description(&self) -> String {
        self.0.to_string()
    }

    /// The text that gives it the script in this file.
    pub fn text_for_script(&self, path: &Path) -> Result<JobText, ReplaceError> {
        self.script().ok_or(ReplaceError::NoScript)?;
        bounded(&answer(&json!({ "script": path.to_string_lossy() }))?)
    }

    /// The text that gives it these sources.
    pub fn text_for_sources(&self, sources: &[String]) -> Result<JobText, ReplaceError> {
        self.has_sources().then_some(()).ok_or(ReplaceError::NoSources)?;
        bounded(&answer(&json!({ "sources": sources, "job": self.description() }))?)
    }

    /// The shards in this folder as one more data set, which has yet to get its number, and the text of their sources.
    pub fn added_data(&self, folder: &Path, sources: &[String]) -> Result<(AddedData, JobText), ReplaceError> {
        self.has_sources().then_some(()).ok_or(ReplaceError::NoSources)?;
        let request = json!({ "added": folder.to_string_lossy(), "sources": sources, "job": self.description() });
        let (rows, index, sources) = answer::<(u64, [u8; 32], Value)>(&request)?;
        let text = bounded(&sources)?;
        Ok((AddedData { set: 0, rows, index: Hash(index), sources: text.digest() }, text))
    }

    /// Whether its script seems to run its own backward pass for an `Optimizer`, as releases before version 3003 had it.
    pub fn has_old_loop(&self) -> bool {
        let lines = self.script().unwrap_or_default().lines();
        let code = String::from_iter(lines.map(|line| line.split('#').next().unwrap_or_default()));
        let has = |words: &[&str]| words.iter().any(|word| code.contains(word));
        let has_own_loop = has(&["Optimizer(", "accelerate"]) && has(&[".step(", ".sampler("]);
        let has_own_step = has(&["transformers"]) && !has(&["lightning", "Lightning"]) && has(&["def training_step"]);
        has_own_loop && !has(&[".minimize("]) || has_own_step || has(&[".weigh("])
    }
}

/// A list has a line for each item.
fn text_of(part: &Value) -> Option<JobText> {
    let Some(items) = part.as_array() else { return Some(JobText(part.as_str()?.into())) };
    Some(JobText(items.iter().map(|it| Some(format!("{}\n", it.as_str()?))).collect::<Option<String>>()?.into()))
}

fn answer<T: DeserializeOwned>(request: &Value) -> Result<T, ReplaceError> {
    let answer =
        CHECKER.get().ok_or(ReplaceError::NeedsPython)?(&request.to_string()).map_err(ReplaceError::Refused)?;
    serde_json::from_str(&answer).map_err(|_| ReplaceError::Refused(answer))
}

fn bounded(part: &Value) -> Result<JobText, ReplaceError> {
    let text = text_of(part).ok_or_else(|| ReplaceError::Refused(part.to_string()))?;
    Some(text).filter(|it| it.0.len() <= JobText::MAX_BYTES).ok_or(ReplaceError::TooLong)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn script(text: &str) -> Job {
        Job(json!({ "script": { "name": "loop.py", "text": text } }))
    }

    #[test]
    fn only_a_script_that_steps_an_optimizer_itself_has_the_old_loop() {
        for old in [
            "opt = swarmstep.Optimizer(model)\nloss.backward()\nopt.step()  # not .minimize(",
            "opt = DistributedOptimizer(model)\nDataLoader(data, batch_sampler=opt.sampler(data, 4))",
            "from swarmstep.frameworks import accelerate\nswarm.step()",
            "import transformers\nclass Own(Trainer):\n    def training_step(self): ...",
        ] {
            assert!(script(old).has_old_loop(), "{old}");
        }
        for sound in [
            "opt = swarmstep.Optimizer(model)\nfor loss in opt.minimize(loss, data, 4): bar.step()",
            "peer = swarmstep.Peer(invitation)\npeer.step(gradient, 4)",
            "import lightning, transformers\nclass Own(LightningModule):\n    def training_step(self): ...",
        ] {
            assert!(!script(sound).has_old_loop(), "{sound}");
        }
    }

    #[test]
    fn a_text_replaces_the_part_that_the_job_has_and_never_makes_a_model_a_script() {
        let text = JobText("a\nb\n".into());
        assert_eq!(script("old").with(&text).script(), Some("a\nb\n"));
        let model = Job(json!({ "language_model": { "sources": ["old"], "config": 1 } })).with(&text);
        assert_eq!(model.0, json!({ "language_model": { "sources": ["a", "b"], "config": 1 } }));
        assert_eq!(model.text(), Some(text));
    }
}
