//! `swarmstep export --hf`: a folder for `from_pretrained`, which python/swarmstep/jobs/publishing.py writes.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{fs, io};

use clap::Args;
use serde_json::{Value, json};
use swarmstep_node::audit::Audit;
use swarmstep_node::disk::{create_synced_folder, read_charter};
use swarmstep_node::visit::Fetched;
use swarmstep_protocol::Charter;

use super::Problem;
use super::source::Source;
use crate::{Failure, credit, in_python};

#[derive(Args)]
pub struct Published {
    /// Write a language model to the folder FILE for from_pretrained, with its tokenizer and a card that credits the volunteers
    #[arg(long, conflicts_with_all = ["follow", "optimizer", "tied_once", "adapter"])]
    pub hf: bool,
    /// With --hf, the tokenizer's folder or name [default: the one that the shards were made with]
    #[arg(long, value_name = "NAME", requires = "hf")]
    tokenizer: Option<String>,
    /// With --hf, the model's config.json, folder or name, if the run has no model under [job]
    #[arg(long, value_name = "NAME", requires = "hf")]
    config: Option<String>,
}

#[derive(Debug, thiserror::Error)]
#[error("{0} is not empty: choose a new folder, or replace the model and the card in it with --force")]
struct NotEmpty(PathBuf);

impl Published {
    pub fn write(&self, source: &Source, out: &Path, force: bool) -> Result<ExitCode, Failure> {
        let python = in_python::module("publishing")?;
        create_synced_folder(out).map_err(|cause| Problem::NoFolder(out.into(), cause))?;
        // Another export may fill the folder during the download.
        let check_empty = || match force || files_in(out)?.iter().all(|it| is_draft(it)) {
            true => Ok::<_, Failure>(()),
            false => Err(NotEmpty(out.into()).into()),
        };
        check_empty()?;
        let model = |charter: &Charter| json!({ "job": charter.clauses.job, "tokenizer": self.tokenizer, "config": self.config });
        let (fetched, weights) = source.fetch_into(out, |charter| python("check", &model(charter)))?;
        check_empty()?;
        let Fetched { charter, seal, .. } = &fetched;
        let facts = json!({
            "name": charter.name,
            "run": charter.id().to_string(),
            "epoch": seal.epoch.0,
            "seal": seal.hash().to_string(),
            "is_saved": fetched.is_saved,
            "credits": credits(source, &fetched)?,
        });
        let (weights, folder) = (weights.to_string_lossy(), out.to_string_lossy());
        python("write", &json!({ "model": model(charter), "facts": facts, "weights": weights, "out": folder }))?;
        // Those of an export that was interrupted would be uploaded with the model.
        for draft in files_in(out)?.into_iter().filter(|it| is_draft(it)) {
            fs::remove_file(&draft).or_else(|_| fs::remove_dir_all(&draft))?;
        }
        source.describe(format!("Wrote {folder}"), &fetched);
        println!("Add the data and the licence to its README.md. `hf upload NAME {folder}` then puts it on the hub.");
        Ok(ExitCode::SUCCESS)
    }
}

fn files_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    folder.read_dir()?.map(|entry| Ok(entry?.path())).collect()
}

/// Both the weights' file and the folder that publishing.py makes are named so.
fn is_draft(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    name.trim_start_matches('.').starts_with("tmp") && name.ends_with(".unfinished")
}

/// For the epochs that have gone into this state, as far as this machine has their seals.
fn credits(source: &Source, Fetched { charter, seal, .. }: &Fetched) -> Result<Option<Value>, Failure> {
    let is_the_runs = |folder: &PathBuf| read_charter(folder).ok().flatten().is_some_and(|it| it.id() == charter.id());
    let Some(folder) = source.peers_folder().filter(is_the_runs) else {
        eprintln!("Note: the card names no volunteer, as that takes the seals: give the first peer's folder as --dir.");
        return Ok(None);
    };
    let mut audit = Audit::of(&folder)?;
    audit.entries.retain(|it| it.seal.epoch <= seal.epoch);
    let mut credits = credit::to_publish(&audit);
    if seal.closed > 0 && audit.kept().last().is_none_or(|last| last.seal.hash() != seal.hash()) {
        eprintln!("Note: {} lacks the seals that lead to this state, so the credits fall short.", folder.display());
        credits["is_partial"] = true.into();
    }
    Ok(Some(credits))
}
