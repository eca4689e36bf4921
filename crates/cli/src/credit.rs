//! `swarmstep credit`: everybody's samples by name, from the audited seals: printed, for a spreadsheet, or as a page.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use html_escape::encode_text;
use indicatif::HumanCount;
use serde::Serialize;
use serde_json::{Value, json};
use swarmstep_node::audit::Audit;
use swarmstep_organiser::Job;

use crate::{Failure, print, sheet};

const HEADER: [&str; 4] = ["name", "samples", "share", "machines"];

#[derive(Args)]
pub struct Command {
    /// A peer's folder, best the first peer's, which keeps all its seals. It is only read, so the peer may be running
    folder: PathBuf,
    /// Write a file for a spreadsheet, instead of printing
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
    /// Write a page to publish, which needs no other file and has no script
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
}

/// All of one volunteer's machines, or one machine whose volunteer the folder does not know.
#[derive(Serialize)]
struct Credit {
    name: String,
    samples: u64,
    share: String,
    machines: u64,
}

impl Command {
    pub fn execute(self) -> Result<ExitCode, Failure> {
        let audit = Audit::of(&self.folder)?;
        let (credits, summary) = (credits(&audit), summary(&audit));
        let cells = |it: &Credit| [it.name.clone(), it.samples.to_string(), it.share.clone(), it.machines.to_string()];
        let rows = || [HEADER.map(String::from)].into_iter().chain(credits.iter().map(cells));
        if let Some(file) = &self.csv {
            sheet::write_report(file, &sheet::encode(b',', rows().map(Vec::from)))?;
        }
        if let Some(file) = &self.html {
            sheet::write_report(file, page(&audit, &summary, &credits).as_bytes())?;
        }
        if self.csv.is_none() && self.html.is_none() {
            let line =
                |[name, samples, share, count]: [String; 4]| format!("{samples:>14} {share:>9} {count:>9}  {name}\n");
            print(rows().map(line).collect::<String>())?;
        }
        eprintln!("{summary}");
        Ok(ExitCode::SUCCESS)
    }
}

/// For a public page or a model's card. It has names and sums, and nothing of any peer's place.
pub fn to_publish(audit: &Audit) -> Value {
    let credits = credits(audit);
    if let Some(Credit { name, .. }) = credits.iter().find(|it| it.name.contains('@')) {
        eprintln!("Note: volunteers are credited by the names on their invitations, and {name} looks like an address.");
    }
    let tokens_per_row = Job::of(&audit.charter).tokens_per_row();
    json!({ "summary": summary(audit), "volunteers": credits, "tokens_per_row": tokens_per_row })
}

fn summary(audit: &Audit) -> String {
    let (seen, closed) = audit.epochs_seen_and_closed();
    let samples = HumanCount(audit.totals().values().map(|it| it.0).sum());
    let mut summary = format!("{samples} samples in {} epochs.", HumanCount(seen));
    if seen < closed {
        let missed = HumanCount(closed - seen);
        summary += &format!(" The run's other {missed} are not counted, as this peer has no seals for them");
        summary += &match audit.epochs_unknown() {
            0 => ".".into(),
            unknown => {
                format!(", or for {} cannot tell whether the run kept those that it has.", HumanCount(unknown))
            }
        };
    }
    summary
}

/// The most samples first.
fn credits(audit: &Audit) -> Vec<Credit> {
    let mut sums = BTreeMap::<String, (u64, u64)>::new();
    for (peer, counted) in audit.totals() {
        // No name has brackets.
        let name = audit.names.get(&peer).map_or_else(|| format!("(peer {peer:.16})"), ToString::to_string);
        let (samples, machines) = sums.entry(name).or_default();
        (*samples, *machines) = (*samples + counted.0, *machines + 1);
    }
    let all: u64 = sums.values().map(|(samples, _)| samples).sum();
    let share = |samples| format!("{:.3}%", 100.0 * samples as f64 / all as f64);
    let credit = |(name, (samples, machines))| Credit { name, samples, share: share(samples), machines };
    let mut credits: Vec<_> = sums.into_iter().map(credit).collect();
    credits.sort_by_key(|credit| Reverse(credit.samples));
    credits
}

fn page(audit: &Audit, summary: &str, credits: &[Credit]) -> String {
    let row = |(place, Credit { name, samples, share, machines }): (u64, &Credit)| {
        let (name, samples) = (encode_text(name), HumanCount(*samples));
        format!("<tr><td>{place}<th scope=row><bdi>{name}</bdi><td>{samples}<td>{share}<td>{machines}\n")
    };
    let last = audit.kept().last().map(|tip| format!("Up to epoch {}, seal {}.", tip.seal.epoch, tip.seal.hash()));
    format!(
        include_str!("credit/page.html"),
        run = encode_text(&audit.charter.name),
        summary = summary,
        rows = (1..).zip(credits).map(row).collect::<String>(),
        id = audit.charter.id(),
        last = last.unwrap_or_default(),
    )
}
