//! `swarmstep volunteers`: lists who is invited, who has been seen, and who is revoked.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use swarmstep_node::audit::names_in;
use swarmstep_node::disk::read_charter;
use swarmstep_node::trust::Name;
use swarmstep_organiser::office::{FIRST_PEER_FOLDER, Office};

use crate::{Failure, print, revoke, sheet};

const HEADER: [&str; 4] = ["name", "status", "vote", "machines seen"];

#[derive(Args)]
pub struct Command {
    /// The folder with the organiser's key
    #[arg(long, value_name = "DIR", default_value = ".")]
    dir: PathBuf,
    /// The folder of a peer, which says who has been seen. It may be running [default: DIR/first-peer]
    #[arg(long, value_name = "FOLDER")]
    seen_by: Option<PathBuf>,
    /// Write the list to a file for a spreadsheet, instead of printing it
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
#[error("{0} is not the folder of a peer of this run")]
struct NoPeer(PathBuf);

impl Command {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let office = Office::open(&self.dir)?;
        let (machines, undelivered) = (self.machines(&office)?, office.undelivered_to(&self.peer_folder())?);
        let row = |(name, may_vote): (Name, Option<bool>)| {
            let seen = machines.get(&name).copied().unwrap_or(0);
            let status = match may_vote {
                None if undelivered.contains(&name) => "revoking",
                None => "revoked",
                Some(_) if seen > 0 => "seen",
                Some(_) => "invited",
            };
            let vote = may_vote.map_or("", |may_vote| if may_vote { "yes" } else { "no" });
            [name.to_string(), status.into(), vote.into(), seen.to_string()]
        };
        let rows: Vec<_> = office.volunteers()?.into_iter().map(row).collect();
        let [seen, unseen, revoked] =
            ["seen", "invited", "revoked"].map(|word| rows.iter().filter(|[_, status, ..]| status == word).count());
        let rows = [HEADER.map(String::from)].into_iter().chain(rows);
        // Names come last, as their widths differ from script to script.
        let line = |[name, status, vote, seen]: [String; 4]| format!("{status:<8} {vote:<4} {seen:>13}  {name}\n");
        match &self.csv {
            Some(file) => sheet::write_report(file, &sheet::encode(b',', rows.map(Vec::from)))?,
            None => print(rows.map(line).collect::<String>())?,
        }
        eprintln!("{seen} seen, {unseen} invited and not seen, {revoked} revoked.");
        revoke::warn_of_undelivered(&undelivered);
        Ok(ExitCode::SUCCESS)
    }

    fn peer_folder(&self) -> PathBuf {
        self.seen_by.clone().unwrap_or_else(|| self.dir.join(FIRST_PEER_FOLDER))
    }

    fn machines(&self, office: &Office) -> Result<BTreeMap<Name, usize>, Failure> {
        let folder = self.peer_folder();
        let mut machines = BTreeMap::new();
        if read_charter(&folder)?.is_some_and(|charter| charter.id() == office.charter().charter().id()) {
            names_in(&folder).into_values().for_each(|name| *machines.entry(name).or_default() += 1);
        } else if self.seen_by.is_some() {
            return Err(NoPeer(folder).into());
        } else {
            eprintln!("The first peer's folder is not here, so nobody counts as seen. Name a peer's with --seen-by.");
        }
        Ok(machines)
    }
}
